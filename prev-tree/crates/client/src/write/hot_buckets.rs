//! What a server remembers of the buckets on which it has lost races.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::time::Duration;

use fabric::Time;
use foldhash::fast::FixedState;
use layout::Bucket;
use replica::Context;

/// How long a server looks out for claims, and makes no [chain](crate::write::chain), once it has met a rival.
const RIVALS_ROUND_TRIPS: u32 = 32;
const HOT_BUCKETS_MAX: usize = 1024;
const COMBINE_MEMORY: Duration = Duration::from_secs(3);

#[derive(Default)]
struct Hot {
    losses: u64,
    combine_until: Time,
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
        all.sort_by_key(|&(bucket, losses)| (std::cmp::Reverse(losses), bucket));
        all
    }
}
