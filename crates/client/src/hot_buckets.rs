//! What a server remembers of the buckets on which it has lost races.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use fabric::Time;
use layout::Bucket;
use replica::Context;

/// How long a server makes no [chain](crate::chain) once it has met a rival.
const RIVALS_ROUND_TRIPS: u32 = 32;
/// How much longer it looks out for claims. Its puts may be absorbed for long without losing a race, and one that
/// then swaps unawares costs the claimant its turn.
const LISTENING_ROUND_TRIPS: u32 = 1024;
const HOT_BUCKETS_MAX: usize = 1024;
const COMBINE_MEMORY: Duration = Duration::from_secs(3);

#[derive(Default)]
struct Hot {
    losses: u64,
    combine_until: Time,
    rivals_until: Time,
}

/// The buckets on which this server has lost most races.
#[derive(Default)]
pub struct HotBuckets(RefCell<BTreeMap<Bucket, Hot>>);

impl HotBuckets {
    fn with<T>(&self, bucket: Bucket, look: impl FnOnce(&mut Hot) -> T) -> Option<T> {
        self.0.borrow_mut().get_mut(&bucket).map(look)
    }

    /// The same, but a bucket that is not there takes the place of the one with the fewest losses.
    fn with_place<T>(&self, bucket: Bucket, look: impl FnOnce(&mut Hot) -> T) -> T {
        let mut all = self.0.borrow_mut();
        if all.len() >= HOT_BUCKETS_MAX && !all.contains_key(&bucket) {
            let (&coldest, hot) = all.iter().min_by_key(|(_, hot)| hot.losses).expect("there is one");
            let heir = Hot { losses: hot.losses, ..Hot::default() };
            all.remove(&coldest);
            all.insert(bucket, heir);
        }
        look(all.entry(bucket).or_default())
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

    pub fn has_had_rivals(&self, context: &Context, bucket: Bucket) -> bool {
        let memory = || context.round_trip.get() * LISTENING_ROUND_TRIPS;
        self.with(bucket, |hot| hot.rivals_until + memory() > context.host.now()).unwrap_or(false)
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
        let mut all: Vec<_> = self.0.borrow().iter().map(|(&bucket, hot)| (bucket, hot.losses)).collect();
        all.sort_by_key(|&(_, losses)| std::cmp::Reverse(losses));
        all
    }
}
