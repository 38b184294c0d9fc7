//! A time that no call outlasts, for a writer whose right to write ends unless it is renewed.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use fabric::Time;

/// Clones share it, also across the threads of a process. A new one has begun already.
#[derive(Clone, Default)]
pub struct Curfew {
    at_ms: Arc<AtomicU64>,
}

impl Curfew {
    /// Lets the calls that begin from now on last until `time`.
    pub fn put_off(&self, time: Time) {
        self.at_ms.fetch_max(time.as_millis() as u64, Relaxed);
    }

    pub(crate) fn time_left(&self, now: Time) -> Duration {
        Duration::from_millis(self.at_ms.load(Relaxed)).saturating_sub(now)
    }
}
