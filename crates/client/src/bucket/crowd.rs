//! Backing off from a bucket that many servers read, modify and write.
//!
//! The right pause depends on how many are racing, which no server knows. If each adapts a pause of its
//! own, the lucky ones shorten theirs and the unlucky starve. So the pause is part of the state: each winner
//! lengthens it for everybody if it had to lose more than once, and shortens it if it did not lose at all.

use std::cell::RefCell;
use std::time::Duration;

use fabric::Time;
use layout::Bucket;

const CROWD_MAX: u32 = 56;
const HOT_BUCKETS_MAX: usize = 16;

/// The crowd of the state that a writer makes after losing this many races.
pub fn next(crowd: u8, races: u32) -> u8 {
    (u32::from(crowd) + races.min(6)).saturating_sub(1).min(CROWD_MAX) as u8
}

/// Attempts are spread over this long. It doubles with every fourth step of the crowd.
pub fn window(crowd: u8) -> Duration {
    let crowd = u32::from(crowd).min(CROWD_MAX);
    Duration::from_micros((u64::from(4 + crowd % 4) << (crowd / 4)) * 4 - 16)
}

struct Hot {
    bucket: Bucket,
    losses: u64,
    crowd: u8,
    seen_at: Time,
}

/// The buckets on which this server has lost most races.
#[derive(Default)]
pub struct HotBuckets(RefCell<Vec<Hot>>);

impl HotBuckets {
    pub fn note_loss(&self, bucket: Bucket, crowd: u8, now: Time) {
        let mut all = self.0.borrow_mut();
        let hot = |losses| Hot { bucket, losses, crowd, seen_at: now };
        if let Some(known) = all.iter_mut().find(|known| known.bucket == bucket) {
            *known = hot(known.losses + 1);
        } else if all.len() < HOT_BUCKETS_MAX {
            all.push(hot(1));
        } else if let Some(coldest) = all.iter_mut().min_by_key(|known| known.losses) {
            *coldest = hot(coldest.losses + 1);
        }
    }

    pub fn note_win(&self, bucket: Bucket, crowd: u8, now: Time) {
        if let Some(known) = self.0.borrow_mut().iter_mut().find(|known| known.bucket == bucket) {
            (known.crowd, known.seen_at) = (crowd, now);
        }
    }

    /// The window for a first attempt: a server that has just had its turn waits like the others.
    pub fn courtesy(&self, bucket: Bucket, now: impl FnOnce() -> Time) -> Option<Duration> {
        let all = self.0.borrow();
        let known = all.iter().find(|known| known.bucket == bucket && known.crowd > 0)?;
        window(known.crowd).checked_sub(now() - known.seen_at)
    }

    pub fn losses(&self) -> Vec<(u64, u64)> {
        self.0.borrow().iter().map(|known| (known.bucket.to_word(), known.losses)).collect()
    }
}
