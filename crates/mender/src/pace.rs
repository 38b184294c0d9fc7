//! How long each box takes over a label or a nameplate. Either is two flushed writes in a row, as a swap is.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use fabric::{Host, Time};
use layout::BoxId;
use protocol::BoxSet;

const WRITES_KEPT: usize = 8;

/// When the last writes of each box began, and how long they took, the latest first. They outlast its sessions, for a slow box loses many.
#[derive(Default)]
pub struct Paces(RefCell<BTreeMap<BoxId, VecDeque<(Time, Duration)>>>);

impl Paces {
    pub async fn time<T>(&self, host: &dyn Host, box_id: BoxId, write: impl Future<Output = T>) -> T {
        let began = host.now();
        let outcome = write.await;
        let mut paces = self.0.borrow_mut();
        let times = paces.entry(box_id).or_default();
        times.push_front((began, host.now() - began));
        times.truncate(WRITES_KEPT);
        outcome
    }

    /// Those of `boxes` that have twice in a row taken longer than `limit`, and far longer than is usual among them, and
    /// since when each has.
    pub fn late_among(&self, boxes: BoxSet, limit: Duration) -> BTreeMap<BoxId, Time> {
        let paces = self.0.borrow();
        let writes = |box_id| paces.get(&box_id).into_iter().flatten();
        let pace = |box_id| writes(box_id).take(2).map(|it| it.1).min().unwrap_or_default();
        let limit = limit.max(median(boxes.iter().map(pace)) * 4);
        let since = |box_id| writes(box_id).take_while(|it| it.1 > limit).skip(1).last();
        boxes.iter().filter_map(|box_id| Some((box_id, since(box_id)?.0))).collect()
    }
}

/// The lower one of an even number, and zero of none.
pub fn median(times: impl Iterator<Item = Duration>) -> Duration {
    let mut times = Vec::from_iter(times);
    times.sort();
    times.get(times.len().saturating_sub(1) / 2).copied().unwrap_or_default()
}
