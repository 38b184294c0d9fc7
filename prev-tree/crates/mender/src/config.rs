//! A mender's settings, and what it counts.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use replica::Timing;

#[derive(Clone, Debug)]
pub struct Config {
    /// How long a box may be away before its replicas are rebuilt on the others.
    pub rebuild_after: Duration,
    /// How long restarted replicas wait for a third box that answers too slowly to catch up from.
    pub wait_for_third: Duration,
    /// Workers share a replica out in ranges of at least this many buckets.
    pub range_buckets: u32,
    /// The index doubles once more than this share of its buckets hold a key, and at most so often.
    pub occupied_share_max: f64,
    pub levels_max: u8,
    /// How long an import that has stopped keeps its room from the index, so that it can be run again. `None` heeds no import.
    pub import_grace: Option<Duration>,
    /// How many workers this mender has. They share its `scrub_bytes_per_s`.
    pub threads: u16,
    /// What each patrol may read.
    pub scrub_bytes_per_s: u64,
    /// The rest between two passes of a patrol.
    pub scrub_rest: Duration,
    /// The same, while nothing is written and the last pass has left nothing to do.
    pub quiet_rest: Duration,
    /// How often boxes are polled, absent ones sought, and the map reconsidered.
    pub round_every: Duration,
    /// The same, while all boxes serve and nothing is written.
    pub quiet_round_every: Duration,
    /// How long a box may take to answer, and a server to acknowledge an epoch.
    pub patience: Duration,
    /// How long the work on one bucket may take.
    pub timeout: Duration,
    /// For the node that runs the mender's steps.
    pub timing: Timing,
}

impl Config {
    /// How often the page of each notch is turned.
    pub fn tick_every(&self) -> Duration {
        self.round_every * 10
    }

    /// How often a worker looks for a new map, and the leader for finished ranges.
    pub(crate) fn look_every(&self) -> Duration {
        (self.round_every / 10).min(self.timing.poll_every)
    }
}

impl Default for Config {
    fn default() -> Config {
        Config {
            rebuild_after: Duration::from_secs(60),
            wait_for_third: Duration::from_secs(3),
            range_buckets: 2048,
            // That is about 1.1 keys for each bucket.
            occupied_share_max: 2.0 / 3.0,
            levels_max: layout::LEVEL_MAX,
            import_grace: Some(Duration::from_secs(24 * 3600)),
            threads: 1,
            scrub_bytes_per_s: 32 << 20,
            scrub_rest: Duration::from_secs(1),
            quiet_rest: Duration::from_secs(300),
            round_every: Duration::from_millis(100),
            quiet_round_every: Duration::from_millis(250),
            patience: Duration::from_secs(1),
            timeout: Duration::from_secs(5),
            // Grace waits for the idlest node.
            timing: Timing { poll_every: Duration::from_millis(25), ..Timing::default() },
        }
    }
}

/// What all workers of one mender have done. [`Report`] has the meanings.
#[derive(Default)]
pub(crate) struct Counts {
    pub ranges_finished: AtomicU64,
    pub repaired: AtomicU64,
    pub unrepaired: AtomicU64,
    pub expired: AtomicU64,
    pub scrub_passes: AtomicU64,
}

impl Counts {
    pub fn add(counter: &AtomicU64, more: u64) {
        counter.fetch_add(more, Ordering::Relaxed);
    }

    pub fn complete(&self, report: Report) -> Report {
        let read = |counter: &AtomicU64| counter.load(Ordering::Relaxed);
        Report {
            ranges_finished: read(&self.ranges_finished),
            repaired: read(&self.repaired),
            unrepaired: read(&self.unrepaired),
            expired: read(&self.expired),
            scrub_passes: read(&self.scrub_passes),
            ..report
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Report {
    pub leading: bool,
    pub term: u64,
    pub clock_disagrees: bool,
    /// Replicas that have caught up after a restart, a rebuild or a move.
    pub replicas_joined: u64,
    /// Ranges that its workers have finished, as a leader or a standby.
    pub ranges_finished: u64,
    pub repaired: u64,
    /// Visits that found a bucket damaged, and had to leave it so.
    pub unrepaired: u64,
    pub expired: u64,
    /// Passes that have read every value.
    pub scrub_passes: u64,
}
