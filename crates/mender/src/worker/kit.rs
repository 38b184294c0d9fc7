//! What the patrols' jobs have in common.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use protocol::Timeline;
use replica::Node;

use crate::config::{Config, Counts};

/// What a worker brings to a stretch of buckets.
#[derive(Clone, Copy)]
pub struct Kit<'a> {
    pub node: &'a Rc<Node>,
    pub config: &'a Config,
    pub counts: &'a Counts,
    /// Whether this is the leader's thread.
    pub leads: &'a dyn Fn() -> bool,
    /// The timeline in which this thread has [tied all tethers](crate::worker::tethers).
    pub tied_in: &'a Cell<Option<Timeline>>,
}

impl Kit<'_> {
    /// Waits for as long as reading `bytes` takes at this thread's part of the scrub's rate.
    pub async fn pay(self, bytes: u64) {
        let bytes_per_s = self.config.scrub_bytes_per_s.max(1) as f64 / f64::from(self.config.threads);
        self.node.context.host.sleep(Duration::from_secs_f64(bytes as f64 / bytes_per_s)).await;
    }
}
