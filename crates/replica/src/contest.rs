//! The buckets for which a node has lately had to race. A swap there takes care not to spoil the winner's summary.

use std::cell::Cell;
use std::time::Duration;

use fabric::Time;
use layout::Bucket;

/// Losing another race in this time keeps a bucket contested.
const REMEMBERED_FOR: Duration = Duration::from_secs(1);
const PLACE_BITS: u32 = 8;

/// Each with the time until which it counts. A bucket may push out another.
pub(crate) struct Contested([Cell<(Bucket, Time)>; 1 << PLACE_BITS]);

impl Default for Contested {
    fn default() -> Contested {
        Contested(std::array::from_fn(|_| Cell::default()))
    }
}

impl Contested {
    #[inline]
    fn place(&self, bucket: Bucket) -> &Cell<(Bucket, Time)> {
        &self.0[(bucket.to_word().wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - PLACE_BITS)) as usize]
    }

    pub fn note(&self, bucket: Bucket, now: Time) {
        self.place(bucket).set((bucket, now + REMEMBERED_FOR));
    }

    #[inline]
    pub fn includes(&self, bucket: Bucket, now: Time) -> bool {
        let (noted, until) = self.place(bucket).get();
        noted == bucket && now < until
    }
}
