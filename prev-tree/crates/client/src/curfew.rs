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

    /// The timeout of a call that begins `now`, and would have this one without a curfew.
    pub(crate) fn shorten(curfew: Option<&Curfew>, timeout: Duration, now: Time) -> Duration {
        let time_left = |it: &Curfew| Duration::from_millis(it.at_ms.load(Relaxed)).saturating_sub(now);
        curfew.map_or(timeout, |it| time_left(it).min(timeout))
    }
}
