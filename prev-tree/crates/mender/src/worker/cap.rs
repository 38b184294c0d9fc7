//! The operator's cap on what the menders read and copy.
//!
//! Workers share catching up by their claims. The other jobs have none, so under a cap only the leader's thread does them.
//! What keeps writes from being refused is not capped: reaping, and a doubling that a writer has asked for.

use std::time::Duration;

use fabric::Time;
use futures::lock::Mutex;
use layout::Map;
use replica::Node;

use crate::plan::tasks::has_laggards;

/// Time that was left unused may be made up for this long.
const BURST: Duration = Duration::from_millis(20);
/// Whoever waits looks this often whether the cap, or its share, has changed.
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// The kinds of work that share the cap, the most urgent first.
#[derive(Clone, Copy)]
pub enum Work {
    CatchUp,
    Doubling,
    Scrub,
}

impl Work {
    /// Its part of the cap. Each kind leaves a little to those after it, for it may be waiting for them.
    pub fn share(self, map: &Map) -> f64 {
        const LEFT: f64 = 1.0 / 16.0;
        let left_by = |is_busy| if is_busy { LEFT } else { 1.0 };
        let is_splitting = || map.partitions.iter().any(|it| it.growth.is_splitting());
        match self {
            Work::CatchUp => 1.0 - LEFT,
            Work::Doubling => left_by(has_laggards(map)) * (1.0 - LEFT),
            Work::Scrub => left_by(has_laggards(map)) * left_by(is_splitting()),
        }
    }
}

pub fn is_capped(node: &Node) -> bool {
    node.map().mending.bytes_per_s.is_some()
}

/// The bytes that one job has used beyond its share, and when that was.
#[derive(Default)]
pub struct Debt(Mutex<(f64, Time)>);

impl Debt {
    /// Waits until a `share` of the cap has allowed for `bytes` more. Callers take turns.
    pub async fn pay(&self, node: &Node, mut bytes: u64, share: impl Fn(&Map) -> f64) {
        if !is_capped(node) {
            return;
        }
        let (host, mut debt) = (&node.context.host, self.0.lock().await);
        let (owed_bytes, since) = &mut *debt;
        while let Some(cap) = node.map().mending.bytes_per_s {
            let bytes_per_s = cap as f64 * share(&node.map());
            let burst_bytes = bytes_per_s * BURST.as_secs_f64();
            let passed = host.now().saturating_sub(std::mem::replace(since, host.now()));
            *owed_bytes = (*owed_bytes - bytes_per_s * passed.as_secs_f64()).max(-burst_bytes);
            *owed_bytes += std::mem::take(&mut bytes) as f64;
            // Many short sleeps would cost more than the work, and leave the frames empty.
            if *owed_bytes <= burst_bytes / 2.0 {
                return;
            }
            host.sleep(Duration::from_secs_f64((*owed_bytes / bytes_per_s).min(LOOK_EVERY.as_secs_f64())))
                .await;
        }
        *owed_bytes = 0.0;
    }
}
