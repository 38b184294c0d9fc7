//! Backing off from a bucket that many servers read, modify and write.
//!
//! The right pause depends on how many are racing, which no server knows. If each adapts a pause of its
//! own, the lucky ones shorten theirs and the unlucky starve. So the pause is part of the state: each winner
//! lengthens it for everybody if it had to lose more than once, and shortens it if it did not lose at all.

use std::cell::RefCell;
use std::time::Duration;

use fabric::Time;
use layout::{Bucket, Crowd};

use crate::node::Node;

const LEVEL_MAX: u32 = 56;
const HOT_BUCKETS_MAX: usize = 16;
const RELAY_MEMORY: Duration = Duration::from_millis(500);

/// The level of the state that a writer makes after losing this many races.
pub fn next_level(crowd: Crowd, races: u32) -> u8 {
    (u32::from(crowd.level) + races.min(6)).saturating_sub(1).min(LEVEL_MAX) as u8
}

/// Attempts are spread over this long. It doubles with every fourth level.
pub fn window(crowd: Crowd) -> Duration {
    let level = u32::from(crowd.level).min(LEVEL_MAX);
    Duration::from_micros((u64::from(4 + level % 4) << (level / 4)) * 4 - 16)
}

#[derive(Default)]
struct Hot {
    bucket: Bucket,
    losses: u64,
    courteous_until: Time,
    relay_until: Time,
}

/// The buckets on which this server has lost most races.
#[derive(Default)]
pub struct HotBuckets(RefCell<Vec<Hot>>);

impl HotBuckets {
    /// Notes the crowd that a step met. Its increments go through a [relay](crate::relay) from now on if the
    /// crowd is large.
    pub fn note(&self, node: &Node, bucket: Bucket, crowd: Crowd, lost: bool) {
        let (now, large) = (node.host.now(), node.round_trip.get() * node.config.relay_from_round_trips);
        // On a slow network the window never gets that long.
        let large = large.min(window(Crowd { level: LEVEL_MAX as u8, relayed: false }) / 2);
        let mut all = self.0.borrow_mut();
        if all.len() < HOT_BUCKETS_MAX && all.iter().all(|hot| hot.bucket != bucket) {
            all.push(Hot { bucket, ..Hot::default() });
        }
        let hot = all.iter_mut().min_by_key(|hot| (hot.bucket != bucket, hot.losses)).expect("there is one");
        if hot.bucket != bucket {
            *hot = Hot { bucket, losses: hot.losses, ..Hot::default() };
        }
        hot.losses += u64::from(lost);
        hot.courteous_until = now + window(crowd);
        if crowd.relayed || window(crowd) > large {
            hot.relay_until = now + RELAY_MEMORY;
        }
    }

    fn with<T>(&self, bucket: Bucket, look: impl FnOnce(&mut Hot) -> T) -> Option<T> {
        self.0.borrow_mut().iter_mut().find(|hot| hot.bucket == bucket).map(look)
    }

    /// The window for a first attempt: a server that has just had its turn waits like the others.
    pub fn courtesy(&self, bucket: Bucket, now: impl FnOnce() -> Time) -> Option<Duration> {
        self.with(bucket, |hot| hot.courteous_until)?.checked_sub(now())
    }

    pub fn relays(&self, bucket: Bucket, now: Time) -> bool {
        self.with(bucket, |hot| hot.relay_until > now).unwrap_or(false)
    }

    /// Goes on relaying, or stops.
    pub fn relay(&self, bucket: Bucket, worthwhile: bool, now: Time) {
        self.with(bucket, |hot| hot.relay_until = if worthwhile { now + RELAY_MEMORY } else { now });
    }

    pub fn losses(&self) -> Vec<(Bucket, u64)> {
        let mut all: Vec<_> = self.0.borrow().iter().map(|hot| (hot.bucket, hot.losses)).collect();
        all.sort_by_key(|&(_, losses)| std::cmp::Reverse(losses));
        all
    }
}
