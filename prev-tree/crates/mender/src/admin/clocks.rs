//! What `status` says of the nodes' clocks, from the readings that they leave on the boxes.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use fabric::{ClockId, Host, Link};
use futures::future::join_all;
use layout::ClockReading;
use replica::{CLOCK_BOARDS, ClockConfig, read_clocks};

use super::common::look_at;

/// The dead leave their readings behind. One that is this far from the present is taken for such.
const READING_AGE_MS_MAX: u64 = 5000;

pub struct Clocks {
    /// Those on which nodes run.
    pub machines: u32,
    /// Why the time is in doubt, if some live node says that it is.
    pub dispute: Option<String>,
}

pub async fn look(host: &(dyn Host + 'static), serving: &[&str]) -> Clocks {
    let machines = RefCell::new(BTreeSet::new());
    let live_readings = async |link: &Link| {
        let before = read_clocks(link).await?;
        let recent = before.iter().flatten().filter(|it| !it.is_reminder() && is_recent(host, it));
        machines.borrow_mut().extend(recent.map(|reading| reading.id.machine));
        before.iter().flatten().find(|reading| reading.is_vague)?;
        // A doubt is told only if the reading shows its node to be alive.
        host.sleep(ClockConfig::default().beat * 2).await;
        let after = read_clocks(link).await?;
        let changed = after.into_iter().zip(before).filter(|(new, old)| new != old);
        Some(Vec::from_iter(changed.filter_map(|(new, _)| new)))
    };
    let boards = serving.iter().take(CLOCK_BOARDS).map(|address| look_at(host, address, live_readings));
    let readings = join_all(boards).await.into_iter().flatten().flatten();
    let readings = readings.map(|reading| (reading.id, reading)).collect();
    Clocks { machines: machines.take().len() as u32, dispute: dispute(&readings) }
}

#[expect(clippy::disallowed_methods, reason = "it decides only whether advice is shown")]
fn is_recent(host: &dyn Host, reading: &ClockReading) -> bool {
    let mut times_ms = reading.kept_ms.into_iter().chain([reading.unix_ms]);
    times_ms.any(|time_ms| time_ms.abs_diff(host.unix_ms()) < READING_AGE_MS_MAX)
}

fn dispute(readings: &BTreeMap<ClockId, ClockReading>) -> Option<String> {
    let doubting = readings.values().filter(|reading| reading.is_vague).count();
    let walls = readings.values().map(|reading| reading.unix_ms);
    let apart_s = |one_ms: u64, other_ms: u64| (one_ms.abs_diff(other_ms) + 500) / 1000;
    let walls_s = apart_s(walls.clone().min()?, walls.max()?);
    let set_s = readings.values().filter_map(|it| Some(apart_s(it.kept_ms?, it.unix_ms))).max();
    let tolerance_s = ClockConfig::default().tolerance.as_secs();
    let why = match set_s {
        _ if walls_s > tolerance_s => format!("their wall clocks are {walls_s} s apart, with no majority"),
        Some(set_s) if set_s > tolerance_s => {
            format!("their wall clock is {set_s} s from the time that the pool has kept")
        }
        _ => "no second machine has confirmed a clock that is far from the pool's last known time".into(),
    };
    (doubting > 0).then(|| {
        format!(
            "clocks disagree, and {doubting} nodes doubt the time: {why}. Keys expire late, and calls that need the \
             exact time may be refused. This ends by itself within 10 minutes, so set a wrong clock right before then"
        )
    })
}
