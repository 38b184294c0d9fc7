//! How long each box takes over a label or a nameplate. Either is two flushed writes in a row, as a swap is.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use fabric::Host;
use layout::BoxId;
use protocol::BoxSet;

/// The last two times of each box. They outlast its sessions, for a slow box loses many.
#[derive(Default)]
pub struct Paces(RefCell<BTreeMap<BoxId, [Duration; 2]>>);

impl Paces {
    pub async fn time<T>(&self, host: &dyn Host, box_id: BoxId, write: impl Future<Output = T>) -> T {
        let began = host.now();
        let outcome = write.await;
        let mut paces = self.0.borrow_mut();
        let times = paces.entry(box_id).or_default();
        *times = [times[1], host.now() - began];
        outcome
    }

    /// Those of `boxes` that have twice in a row taken longer than `limit`, and far longer than is usual among them.
    pub fn late_among(&self, boxes: BoxSet, limit: Duration) -> BoxSet {
        let pace = |box_id| self.0.borrow().get(&box_id).map_or(Duration::ZERO, |it| it[0].min(it[1]));
        let limit = limit.max(median(boxes.iter().map(pace)) * 4);
        boxes.iter().filter(|&box_id| pace(box_id) > limit).collect()
    }
}

/// The lower one of an even number, and zero of none.
pub fn median(times: impl Iterator<Item = Duration>) -> Duration {
    let mut times = Vec::from_iter(times);
    times.sort();
    times.get(times.len().saturating_sub(1) / 2).copied().unwrap_or_default()
}
