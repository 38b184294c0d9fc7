//! Slows down whoever guesses passwords, and tells the operator.
//!
//! Delaying the answer to a wrong guess would not do: a guesser need not wait for it, and can open many
//! connections. So the checks themselves take turns. After a wrong one, the next from that address waits.

use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::time::Duration;

use prometheus_client::metrics::counter::Counter;
use tokio::sync::Mutex;
use tokio::time::Instant;

/// Addresses share this many queues by a secret hash, which bounds the memory, and the guesses of a crowd.
const QUEUES: usize = 64;
/// Short enough for a client to get its turn in time behind all other strangers, as it must if a
/// balancer gives them all one address.
const PAUSE_AFTER_WRONG: Duration = Duration::from_millis(5);
const LOG_INTERVAL: Duration = Duration::from_secs(10);

pub struct Guesses {
    /// When each queue may have its next check. A mutex serves its waiters in order.
    queues: [Mutex<Instant>; QUEUES],
    hasher: RandomState,
    wrong: Counter,
    next_log_at: Mutex<Instant>,
}

impl Guesses {
    pub fn new(wrong: Counter) -> Guesses {
        let now = Instant::now();
        Guesses {
            queues: std::array::from_fn(|_| Mutex::new(now)),
            hasher: RandomState::new(),
            wrong,
            next_log_at: Mutex::new(now),
        }
    }

    /// Asks `is_right` when it is the turn of `source`.
    pub async fn check(&self, source: IpAddr, is_right: impl FnOnce() -> bool) -> bool {
        let mut next_check_at = self.queues[self.hasher.hash_one(source) as usize % QUEUES].lock().await;
        if *next_check_at > Instant::now() {
            tokio::time::sleep_until(*next_check_at).await;
        }
        if is_right() {
            return true;
        }
        let now = Instant::now();
        *next_check_at = now + PAUSE_AFTER_WRONG;
        self.wrong.inc();
        if let Ok(mut next_log_at) = self.next_log_at.try_lock()
            && now >= *next_log_at
        {
            *next_log_at = now + LOG_INTERVAL;
            tracing::warn!(%source, since_start = self.wrong.get(), "a client gave a wrong password");
        }
        false
    }
}
