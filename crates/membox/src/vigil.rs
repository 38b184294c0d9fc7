//! Keeps a worker awake between requests that follow each other closely.
//!
//! Waking an idle core costs more than all the rest of a round trip on loopback: polling takes it from
//! 70 to 23 µs. But where threads compete for cores, polling costs a quarter of the throughput. So a
//! worker polls only while at least half of the cores have nothing to run.

use std::cell::Cell;
use std::time::{Duration, Instant};

/// How long a worker polls after a reply. A longer pause between requests does not start it.
const POLL_FOR: Duration = Duration::from_micros(150);
const LOOK_AROUND_EVERY: Duration = Duration::from_millis(20);

pub struct Vigil {
    enabled: bool,
    replied_at: Cell<Instant>,
    /// When the machine was last looked at, and whether it had cores to spare.
    looked: Cell<(Instant, bool)>,
    cores: usize,
}

impl Vigil {
    pub fn new(enabled: bool) -> Vigil {
        let (now, cores) = (Instant::now(), std::thread::available_parallelism().map_or(1, usize::from));
        Vigil { enabled, replied_at: Cell::new(now), looked: Cell::new((now, false)), cores }
    }

    pub fn note_reply(&self) {
        let now = Instant::now();
        if !self.enabled || now - self.replied_at.replace(now) >= POLL_FOR {
            return;
        }
        if now - self.looked.get().0 > LOOK_AROUND_EVERY {
            self.looked.set((now, runnable_threads().is_some_and(|runnable| runnable * 2 <= self.cores)));
        }
        if self.looked.get().1 {
            fabric::tcp::stay_awake(POLL_FOR);
        }
    }
}

/// On the whole machine, at this moment.
fn runnable_threads() -> Option<usize> {
    let load = std::fs::read_to_string("/proc/loadavg").ok()?;
    load.split([' ', '/']).nth(3)?.parse().ok()
}
