//! What the patrols' jobs have in common.

use std::rc::Rc;
use std::time::Duration;

use layout::WorkBoard;
use replica::Node;

use crate::config::{Config, Counts};
use crate::window::Work;

/// What a worker brings to a stretch of buckets.
#[derive(Clone, Copy)]
pub struct Kit<'a> {
    pub node: &'a Rc<Node>,
    pub config: &'a Config,
    pub counts: &'a Counts,
    /// Whether this is the leader's thread.
    pub leads: &'a dyn Fn() -> bool,
}

impl Kit<'_> {
    /// Waits for as long as reading `bytes` takes at this thread's part of the scrub's rate, and of the operator's cap.
    /// No worker knows how many others there are, so the leader's thread has all that the cap leaves to the patrols.
    pub async fn pay(self, bytes: u64) {
        let host = &self.node.context.host;
        let (mut owed_bytes, mut since) = (bytes as f64, host.now());
        let bytes_per_s = self.config.scrub_bytes_per_s.max(1) as f64 / f64::from(self.config.threads);
        let mut wait_s = owed_bytes / bytes_per_s;
        loop {
            host.sleep(Duration::from_secs_f64(wait_s)).await;
            let (map, now) = (self.node.map(), host.now());
            let Some(cap) = map.mending.bytes_per_s else { return };
            let share =
                if (self.leads)() { Work::Patrols.share(&map) / WorkBoard::PATROLS as f64 } else { 0.0 };
            owed_bytes -= cap as f64 * share * now.saturating_sub(since).as_secs_f64();
            if owed_bytes < 1.0 {
                return;
            }
            since = now;
            // The cap may change, and so may the leader.
            wait_s = (owed_bytes / (cap as f64 * share)).min(self.config.round_every.as_secs_f64());
        }
    }
}
