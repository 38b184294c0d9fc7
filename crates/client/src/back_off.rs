//! A speed-up: backing off from a bucket that many servers read, modify and write.
//!
//! The right pause depends on how many are racing, which no server knows. If each adapts a pause of its
//! own, the lucky ones shorten theirs and the unlucky starve. So the pause is part of the state: each winner
//! lengthens it for everybody if it had to lose more than once, and shortens it if it did not lose at all.

use std::cell::RefCell;
use std::time::Duration;

use fabric::Time;
use layout::{Bucket, Contention, State};
use replica::Context;

use crate::call::{Batch, Origin};
use crate::error::Error;

const LEVEL_MAX: u32 = 56;
/// A combiner never backs off, so an increment that went on racing one could starve.
const UNSERVED_RACES: u32 = 3;
const HOT_BUCKETS_MAX: usize = 16;
const COMBINE_MEMORY: Duration = Duration::from_millis(500);

/// The advice for the next writer, from one that has lost this many races. `state` still has that of its base.
pub fn next_contention(state: &State, batch: &Batch, races: u32) -> Contention {
    let level = (u32::from(state.contention.level) + races.min(6)).saturating_sub(1).min(LEVEL_MAX) as u8;
    // A combining server that has one post and no rival lets the others go their own way again.
    let posts = batch.iter().filter(|call| call.origin == Origin::Combined).count();
    // Puts without a condition are absorbed, so they need not keep out of each other's way.
    Contention { level: if state.blind { 0 } else { level }, combined: posts > usize::from(races == 0) }
}

/// Whether the batch has a call that does not back off.
pub fn is_urgent(batch: &Batch) -> bool {
    batch.iter().any(|call| matches!(call.origin, Origin::Get | Origin::Combined))
}

/// Sends the increments of a batch back, to be [combined](crate::combine). Returns whether there were any.
pub fn divert_counters(batch: &mut Batch, races: u32) -> bool {
    let before = batch.len();
    let goes = |origin| origin == Origin::Counter || (origin == Origin::Unserved && races >= UNSERVED_RACES);
    batch.iter().filter(|call| goes(call.origin)).for_each(|call| call.fail(Error::Busy));
    batch.retain(|call| !goes(call.origin));
    batch.len() < before
}

/// Attempts are spread over this long. It doubles with every fourth level.
pub fn window(contention: Contention) -> Duration {
    let level = u32::from(contention.level).min(LEVEL_MAX);
    Duration::from_micros((u64::from(4 + level % 4) << (level / 4)) * 4 - 16)
}

#[derive(Default)]
struct Hot {
    bucket: Bucket,
    losses: u64,
    courteous_until: Time,
    combine_until: Time,
}

/// The buckets on which this server has lost most races.
pub struct HotBuckets {
    all: RefCell<Vec<Hot>>,
    combine_from_round_trips: u32,
}

impl HotBuckets {
    pub fn new(combine_from_round_trips: u32) -> HotBuckets {
        HotBuckets { all: RefCell::default(), combine_from_round_trips }
    }

    /// Notes the contention that a step met. If that is high, the bucket's increments are combined from now on.
    pub fn note(&self, context: &Context, bucket: Bucket, contention: Contention, lost: bool) {
        let now = context.host.now();
        let large = context.round_trip.get() * self.combine_from_round_trips;
        // On a slow network the window never gets that long.
        let large = large.min(window(Contention { level: LEVEL_MAX as u8, combined: false }) / 2);
        let mut all = self.all.borrow_mut();
        if all.len() < HOT_BUCKETS_MAX && all.iter().all(|hot| hot.bucket != bucket) {
            all.push(Hot { bucket, ..Hot::default() });
        }
        let hot = all.iter_mut().min_by_key(|hot| (hot.bucket != bucket, hot.losses)).expect("there is one");
        if hot.bucket != bucket {
            *hot = Hot { bucket, losses: hot.losses, ..Hot::default() };
        }
        hot.losses += u64::from(lost);
        hot.courteous_until = now + window(contention);
        if contention.combined || window(contention) > large {
            hot.combine_until = now + COMBINE_MEMORY;
        }
    }

    fn with<T>(&self, bucket: Bucket, look: impl FnOnce(&mut Hot) -> T) -> Option<T> {
        self.all.borrow_mut().iter_mut().find(|hot| hot.bucket == bucket).map(look)
    }

    /// The pause before a first attempt: a server that has just had its turn waits like the others.
    #[inline]
    pub fn courtesy(&self, context: &Context, bucket: Bucket) -> Option<Duration> {
        let window = self.with(bucket, |hot| hot.courteous_until)?.checked_sub(context.host.now())?;
        Some(context.host.jitter(window))
    }

    pub fn combines(&self, bucket: Bucket, now: Time) -> bool {
        self.with(bucket, |hot| hot.combine_until > now).unwrap_or(false)
    }

    /// Goes on combining, or stops.
    pub fn keep_combining(&self, bucket: Bucket, worthwhile: bool, now: Time) {
        self.with(bucket, |hot| hot.combine_until = if worthwhile { now + COMBINE_MEMORY } else { now });
    }

    pub fn losses(&self) -> Vec<(Bucket, u64)> {
        let mut all: Vec<_> = self.all.borrow().iter().map(|hot| (hot.bucket, hot.losses)).collect();
        all.sort_by_key(|&(_, losses)| std::cmp::Reverse(losses));
        all
    }
}
