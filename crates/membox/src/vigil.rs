//! Keeps a worker awake between requests that follow each other closely.
//!
//! Waking an idle core costs more than all the rest of a round trip on loopback: polling takes it from
//! 70 to 23 µs. But where threads compete for cores, polling costs a quarter of the throughput. So a
//! worker polls only while at least half of the cores have nothing to run.

use std::cell::Cell;
use std::time::{Duration, Instant};

use tokio::sync::Notify;

/// How long a worker polls after a reply. A longer pause between requests does not start it.
const POLL_FOR: Duration = Duration::from_micros(150);
const LOOK_AROUND_EVERY: Duration = Duration::from_millis(20);

pub struct Vigil {
    enabled: bool,
    replied_at: Cell<Instant>,
    wanted: Notify,
}

impl Vigil {
    pub fn new(enabled: bool) -> Vigil {
        Vigil { enabled, replied_at: Cell::new(Instant::now()), wanted: Notify::new() }
    }

    pub fn note_reply(&self) {
        let now = Instant::now();
        if self.enabled && now - self.replied_at.replace(now) < POLL_FOR {
            self.wanted.notify_one();
        }
    }

    /// Runs for ever, beside the worker's connections.
    pub async fn keep(&self) {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        loop {
            self.wanted.notified().await;
            if !fabric::trial!("box-spin") && runnable_threads().is_none_or(|runnable| runnable * 2 > cores) {
                tokio::time::sleep(LOOK_AROUND_EVERY).await;
                continue;
            }
            let until = Instant::now() + LOOK_AROUND_EVERY;
            while Instant::now() < until {
                if self.replied_at.get().elapsed() < POLL_FOR {
                    // With a task ready, the runtime polls its sockets and does not sleep.
                    tokio::task::yield_now().await;
                } else {
                    self.wanted.notified().await;
                }
            }
        }
    }
}

/// On the whole machine, at this moment.
fn runnable_threads() -> Option<usize> {
    let load = std::fs::read_to_string("/proc/loadavg").ok()?;
    load.split([' ', '/']).nth(3)?.parse().ok()
}
