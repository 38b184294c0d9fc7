//! The latest estimate of the gateway's keys, which all threads share so that frequent INFOs cost the pool little.

use std::sync::Mutex;
use std::time::Duration;

use client::Server;
use client::internal::{Census, Share};
use fabric::{Host, Time};

use super::lock;

const PAUSE_MIN: Duration = Duration::from_secs(1);
/// A count of a nearly empty index reads all of it. So the pause after a count is this many times its length.
const PAUSE_FACTOR: u32 = 10;

#[derive(Default)]
pub struct KeyCount {
    latest: Mutex<Option<Census>>,
    /// When the next count may begin. [`Time::MAX`] while one runs.
    due_at: Mutex<Time>,
}

impl KeyCount {
    pub fn latest(&self) -> Option<Census> {
        *lock(&self.latest)
    }

    /// Whether it is time for a count. If so, the caller must run [`KeyCount::count`] to its end.
    pub fn take_turn(&self, now: Time) -> bool {
        let mut due_at = lock(&self.due_at);
        let is_due = now >= *due_at;
        if is_due {
            *due_at = Time::MAX;
        }
        is_due
    }

    /// If the pool does not answer, the last count stays.
    pub async fn count(&self, server: &Server, share: Share, host: &dyn Host) {
        let began_at = host.now();
        if let Ok(census) = server.census(share).await {
            *lock(&self.latest) = Some(census);
        }
        let pause = PAUSE_MIN.max((host.now() - began_at) * PAUSE_FACTOR);
        *lock(&self.due_at) = host.now() + pause;
    }
}
