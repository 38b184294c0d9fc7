//! The latest estimate of the pool's keys, which all threads share so that frequent INFOs cost the pool little.

use std::sync::Mutex;
use std::time::Duration;

use client::Server;
use client::internal::Census;
use fabric::Time;

use super::lock;

const INTERVAL: Duration = Duration::from_secs(1);
/// INFO waits for the count, and must answer promptly also while the pool does not.
const TIME_MAX: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct KeyCount {
    latest: Mutex<Option<Census>>,
    due_at: Mutex<Time>,
}

impl KeyCount {
    pub fn latest(&self) -> Option<Census> {
        *lock(&self.latest)
    }

    /// Counts again, unless that was tried lately. If the pool does not answer, the last count stays.
    pub async fn refresh(&self, server: &Server, now: Time) {
        if self.take_turn(now)
            && let Ok(census) = server.with_timeout(TIME_MAX).census().await
        {
            *lock(&self.latest) = Some(census);
        }
    }

    fn take_turn(&self, now: Time) -> bool {
        let mut due_at = lock(&self.due_at);
        let is_due = now >= *due_at;
        if is_due {
            *due_at = now + INTERVAL;
        }
        is_due
    }
}
