//! What a server remembers of the buckets on which it has lost races.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::time::Duration;

use fabric::Time;
use foldhash::fast::FixedState;
use layout::{Bucket, State};
use replica::{Context, Step};

/// How long a server looks out for claims, and makes no [chain](crate::write::chain), once it has met a rival.
const RIVALS_ROUND_TRIPS: u32 = 32;
const HOT_BUCKETS_MAX: usize = 1024;
/// A log that has been used this long ago will [outlast](replica::register::is_spent) a post.
const LOG_AGE_S_MAX: u32 = 1;
const LOG_MEMORY: Duration = Duration::from_secs(1);

/// What a server knows of a bucket's log of posts.
#[derive(Clone, Copy)]
pub struct SeenLog {
    /// That of a state which had it.
    pub seq: u64,
    /// When that was the latest.
    pub seen_at: Time,
    /// See [`layout::Letter::floor`].
    pub floor: u64,
    pub receipts: usize,
    lasts_until: Time,
}

#[derive(Default)]
struct Hot {
    losses: u64,
    log: Option<SeenLog>,
    /// Its last post there was worth it.
    prefers_posts: bool,
    rivals_until: Time,
}

/// The buckets on which this server has lost most races, and the most losses that it has forgotten of any other.
#[derive(Default)]
pub struct HotBuckets(RefCell<HashMap<Bucket, Hot, FixedState>>, Cell<u64>);

impl HotBuckets {
    fn with<T>(&self, bucket: Bucket, look: impl FnOnce(&mut Hot) -> T) -> Option<T> {
        self.0.borrow_mut().get_mut(&bucket).map(look)
    }

    /// The same for a bucket that may not be there yet. To make room, the eighth with the fewest losses goes. The new bucket
    /// begins with as many as the last of those had, so that it is not the next to go.
    fn with_place<T>(&self, bucket: Bucket, look: impl FnOnce(&mut Hot) -> T) -> T {
        let mut all = self.0.borrow_mut();
        if all.len() >= HOT_BUCKETS_MAX && !all.contains_key(&bucket) {
            let mut order = Vec::from_iter(all.iter().map(|(&bucket, hot)| (hot.losses, bucket)));
            let (coldest, &mut (losses, _), _) = order.select_nth_unstable(HOT_BUCKETS_MAX / 8);
            coldest.iter().for_each(|(_, bucket)| _ = all.remove(bucket));
            self.1.set(losses);
        }
        look(all.entry(bucket).or_insert_with(|| Hot { losses: self.1.get(), ..Hot::default() }))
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

    /// `None` unless a write may be posted.
    #[inline]
    pub fn log(&self, context: &Context, bucket: Bucket) -> Option<SeenLog> {
        self.with(bucket, |hot| hot.log).flatten().filter(|it| it.lasts_until > context.host.now())
    }

    /// `state` must be committed.
    #[inline]
    pub fn note_log(&self, step: &Step, state: &State) {
        let context = step.context();
        if let Some(posts) = state.posts.as_ref().filter(|it| context.age_s(it.used_at_s) <= LOG_AGE_S_MAX) {
            let (seen_at, floor) = (context.host.now(), step.partition().floor.plus(0));
            let (seq, receipts, lasts_until) =
                (state.rank.seq, posts.log.receipts.len(), seen_at + LOG_MEMORY);
            self.with_place(step.bucket, |hot| {
                hot.log = Some(SeenLog { seq, seen_at, floor, receipts, lasts_until })
            });
        }
    }

    /// A post that left `at` some time has been served, and the bucket has just been seen at `seq`.
    pub fn note_reply(&self, context: &Context, bucket: Bucket, at: Time, seq: u64) {
        let (seen_at, lasts_until) = (context.host.now(), at + LOG_MEMORY);
        self.with(bucket, |hot| {
            hot.log = hot.log.map(|it| SeenLog { seq: seq.max(it.seq), seen_at, lasts_until, ..it })
        });
    }

    pub fn note_post(&self, bucket: Bucket, was_worthwhile: bool) {
        self.with(bucket, |hot| hot.prefers_posts = was_worthwhile);
    }

    /// Whether a write is posted without a race first.
    #[inline]
    pub fn prefers_posts(&self, context: &Context, bucket: Bucket) -> bool {
        self.with(bucket, |hot| hot.prefers_posts) == Some(true) && self.log(context, bucket).is_some()
    }

    pub fn losses(&self) -> Vec<(Bucket, u64)> {
        let mut all: Vec<_> = self.0.borrow().iter().map(|(&bucket, hot)| (bucket, hot.losses)).collect();
        all.sort_by_key(|&(bucket, losses)| (std::cmp::Reverse(losses), bucket));
        all
    }
}
