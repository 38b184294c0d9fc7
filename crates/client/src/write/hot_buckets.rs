//! What a server remembers of the buckets on which it has lost races.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::time::Duration;

use fabric::Time;
use foldhash::fast::FixedState;
use layout::{Bucket, Sign};
use replica::Context;

use crate::write::posts::sign::Served;

/// How long a server looks out for claims, and makes no [chain](crate::write::chain), once it has met a rival.
const RIVALS_ROUND_TRIPS: u32 = 32;
const HOT_BUCKETS_MAX: usize = 1024;
/// How long it looks for the sign and the board at once, once it has met a log of posts.
const LOG_MEMORY: Duration = Duration::from_secs(2);

#[derive(Default)]
struct Hot {
    losses: u64,
    log_until: Time,
    /// The sign that it has last seen up, and until when that is news.
    served: Option<(Served, Time)>,
    /// How many of its [rounds](crate::write::serve::round) go on.
    rounds: u32,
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

    #[inline]
    pub fn has_log(&self, context: &Context, bucket: Bucket) -> bool {
        self.with(bucket, |hot| hot.log_until > context.tick_at.get()).unwrap_or(false)
    }

    pub fn note_log(&self, context: &Context, bucket: Bucket) {
        self.with_place(bucket, |hot| hot.log_until = context.host.now() + LOG_MEMORY);
    }

    pub fn note_served(&self, context: &Context, bucket: Bucket, served: Served) {
        self.note_log(context, bucket);
        self.with(bucket, |hot| hot.served = Some((served, context.host.now() + context.round_trip.get())));
    }

    /// The sign of another server, if that has just been seen.
    #[inline]
    pub fn served(&self, context: &Context, bucket: Bucket) -> Option<Served> {
        let seen = self.with(bucket, |hot| hot.served.filter(|_| hot.rounds == 0)).flatten();
        seen.filter(|&(_, until)| until > context.host.now()).map(|(served, _)| served)
    }

    /// What a new round can go on from.
    pub fn last_sign(&self, context: &Context, bucket: Bucket) -> Sign {
        let seen = self.with(bucket, |hot| hot.served).flatten();
        let is_recent = |&(_, at): &(Served, Time)| {
            at + context.round_trip.get() * RIVALS_ROUND_TRIPS > context.host.now()
        };
        seen.filter(is_recent).map(|(served, _)| served.sign).unwrap_or_default()
    }

    pub fn count_round(&self, bucket: Bucket, change: i32) {
        self.with_place(bucket, |hot| hot.rounds = hot.rounds.saturating_add_signed(change));
    }

    /// Whether this server is the one that serves the bucket's posts.
    #[inline]
    pub fn serves(&self, bucket: Bucket) -> bool {
        self.with(bucket, |hot| hot.rounds > 0).unwrap_or(false)
    }

    pub fn losses(&self) -> Vec<(Bucket, u64)> {
        let mut all: Vec<_> = self.0.borrow().iter().map(|(&bucket, hot)| (bucket, hot.losses)).collect();
        all.sort_by_key(|&(bucket, losses)| (std::cmp::Reverse(losses), bucket));
        all
    }
}
