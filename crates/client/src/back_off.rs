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

const LEVEL_MAX: u32 = 56;
/// With the right pause, a crowd makes a write about once in this many round trips.
const WRITE_ROUND_TRIPS: u32 = 4;
/// How long a server looks out for claims, and makes no [chain](crate::chain), once it has met a rival.
const RIVALS_ROUND_TRIPS: u32 = 32;
const HOT_BUCKETS_MAX: usize = 64;
const COMBINE_MEMORY: Duration = Duration::from_millis(500);

/// Attempts are spread over this long. It doubles with every fourth level.
fn window(level: u32) -> Duration {
    Duration::from_micros((u64::from(4 + level % 4) << (level / 4)) * 4 - 16)
}

/// By how many levels the pause is too long, if a bucket has had only this many `writes` in all that `time`.
fn idle_levels(context: &Context, writes: u64, time: Duration) -> u32 {
    let needed_ns = (context.round_trip.get() * WRITE_ROUND_TRIPS).as_nanos() * u128::from(writes);
    match time.as_nanos() / needed_ns.max(1) {
        // That may be chance.
        ..4 => 0,
        times_too_long => 4 * times_too_long.ilog2(),
    }
}

#[derive(Default)]
struct Hot {
    bucket: Bucket,
    losses: u64,
    /// The seq of the last state that this server built on, and when that was.
    met: Option<(u64, Time)>,
    courteous_until: Time,
    combine_until: Time,
    rivals_until: Time,
}

/// The buckets on which this server has lost most races.
#[derive(Default)]
pub struct HotBuckets(RefCell<Vec<Hot>>);

impl HotBuckets {
    fn with<T>(&self, bucket: Bucket, look: impl FnOnce(&mut Hot) -> T) -> Option<T> {
        self.0.borrow_mut().iter_mut().find(|hot| hot.bucket == bucket).map(look)
    }

    /// The same, but a bucket that is not there takes the place of the one with the fewest losses.
    fn with_place<T>(&self, bucket: Bucket, look: impl FnOnce(&mut Hot) -> T) -> T {
        let mut all = self.0.borrow_mut();
        if all.len() < HOT_BUCKETS_MAX && all.iter().all(|hot| hot.bucket != bucket) {
            all.push(Hot { bucket, ..Hot::default() });
        }
        let hot = all.iter_mut().min_by_key(|hot| (hot.bucket != bucket, hot.losses)).expect("there is one");
        if hot.bucket != bucket {
            *hot = Hot { bucket, losses: hot.losses, ..Hot::default() };
        }
        look(hot)
    }

    pub fn note_loss(&self, bucket: Bucket) {
        self.with_place(bucket, |hot| hot.losses += 1);
    }

    pub fn note_rival(&self, context: &Context, bucket: Bucket) {
        let until = context.host.now() + context.round_trip.get() * RIVALS_ROUND_TRIPS;
        self.with_place(bucket, |hot| hot.rivals_until = until);
    }

    pub fn has_rivals(&self, context: &Context, bucket: Bucket) -> bool {
        self.with(bucket, |hot| hot.rivals_until > context.host.now()).unwrap_or(false)
    }

    /// The advice for the next writer, from one that has lost this many races. `state` still has that of its base,
    /// which this server will follow whether it wins or loses.
    #[inline]
    pub fn advise(
        &self,
        context: &Context,
        bucket: Bucket,
        state: &State,
        batch: &Batch,
        races: u32,
    ) -> Contention {
        let mut level = u32::from(state.contention.level).min(LEVEL_MAX);
        if level > 0 {
            let now = context.host.now();
            self.with_place(bucket, |hot| {
                // One step a write would leave a long pause in force long after the crowd has gone.
                if let Some((seq, then)) = hot.met.replace((state.rank.seq, now)).filter(|_| races == 0) {
                    level = level.saturating_sub(idle_levels(
                        context,
                        state.rank.seq.saturating_sub(seq),
                        now - then,
                    ));
                }
                hot.courteous_until = now + window(level);
            });
        }
        let level = (level + races.min(6)).saturating_sub(1).min(LEVEL_MAX) as u8;
        // A combining server that has one post and no rival lets the others go their own way again.
        let posts = batch.iter().filter(|call| call.origin == Origin::Combined).count();
        // Puts without a condition are absorbed, so they need not keep out of each other's way.
        Contention { level: if state.blind { 0 } else { level }, combined: posts > usize::from(races == 0) }
    }

    /// The time over which the next attempt is spread. A server that has just had its turn waits like the others.
    #[inline]
    pub fn window(&self, context: &Context, bucket: Bucket) -> Option<Duration> {
        let until =
            self.with(bucket, |hot| hot.courteous_until).filter(|&until| until > context.tick_at.get())?;
        until.checked_sub(context.host.now())
    }

    pub fn combines(&self, bucket: Bucket, now: Time) -> bool {
        self.with(bucket, |hot| hot.combine_until > now).unwrap_or(false)
    }

    /// Begins or goes on combining, or stops.
    pub fn keep_combining(&self, bucket: Bucket, worthwhile: bool, now: Time) {
        self.with_place(bucket, |hot| {
            hot.combine_until = if worthwhile { now + COMBINE_MEMORY } else { now }
        });
    }

    pub fn losses(&self) -> Vec<(Bucket, u64)> {
        let mut all: Vec<_> = self.0.borrow().iter().map(|hot| (hot.bucket, hot.losses)).collect();
        all.sort_by_key(|&(_, losses)| std::cmp::Reverse(losses));
        all
    }
}
