//! Decides when a worker busy-polls: between requests that follow each other closely.
//!
//! Waking an idle core costs more than all the rest of a round trip on loopback: polling takes it from
//! 70 to 23 µs. But where threads compete for cores, polling costs a quarter of the throughput. So a
//! worker polls only while at least half of the cores have nothing to run.

use std::cell::Cell;
use std::time::{Duration, Instant};

use fabric::tcp::runnable_threads;

/// How long a worker polls after a reply.
const POLL_FOR: Duration = Duration::from_micros(150);
/// Replies that are further apart than this do not start polling. It allows for the time that waking has taken.
const POLL_WITHIN: Duration = Duration::from_micros(450);
const CHECK_LOAD_EVERY: Duration = Duration::from_millis(20);

pub struct BusyPoll {
    enabled: bool,
    replied_at: Cell<Instant>,
    load_checked_at: Cell<Instant>,
    has_idle_cores: Cell<bool>,
    cores: usize,
}

impl BusyPoll {
    pub fn new(enabled: bool) -> BusyPoll {
        let now = Instant::now();
        BusyPoll {
            enabled,
            replied_at: Cell::new(now),
            load_checked_at: Cell::new(now),
            has_idle_cores: Cell::new(false),
            cores: std::thread::available_parallelism().map_or(1, usize::from),
        }
    }

    pub fn note_reply(&self) {
        let now = Instant::now();
        if !self.enabled || now - self.replied_at.replace(now) >= POLL_WITHIN {
            return;
        }
        if now - self.load_checked_at.get() > CHECK_LOAD_EVERY {
            self.load_checked_at.set(now);
            self.has_idle_cores.set(runnable_threads().is_some_and(|runnable| runnable * 2 <= self.cores));
        }
        if self.has_idle_cores.get() {
            fabric::tcp::stay_awake(POLL_FOR);
        }
    }
}
