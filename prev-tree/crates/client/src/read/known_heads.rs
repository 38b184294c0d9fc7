//! A speed-up: the slots that this server has just read or written. A write that follows a get of its key, or another write,
//! then needs no look. Old slots only make its swap lose, and nothing is answered from them.

use std::cell::Cell;

use fabric::Time;
use layout::{Bucket, Slot};
use replica::{Context, Era};

const PLACE_BITS: u32 = 9;
/// After this long another server may well have written, and a swap that loses costs more than a look.
const ROUND_TRIPS_MAX: u32 = 8;

#[derive(Clone, Copy, Default)]
struct Known {
    /// The bucket, and the era in which it was seen. Only in that era is an equal head the same state.
    what: Option<(Bucket, u64)>,
    at: Time,
    slots: [Slot; 3],
}

pub struct KnownHeads(Box<[Cell<Known>]>);

impl Default for KnownHeads {
    fn default() -> KnownHeads {
        KnownHeads(vec![Cell::default(); 1 << PLACE_BITS].into())
    }
}

impl KnownHeads {
    #[inline]
    fn place(&self, bucket: Bucket) -> &Cell<Known> {
        &self.0[(bucket.to_word().wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - PLACE_BITS)) as usize]
    }

    /// For a bucket that is at rest.
    #[inline]
    pub fn note(&self, context: &Context, era: &Era, bucket: Bucket, slots: &[Slot; 3]) {
        self.place(bucket).set(Known {
            what: Some((bucket, era.number)),
            at: context.tick_at.get(),
            slots: *slots,
        });
    }

    /// They serve only one write, which replaces them.
    #[inline]
    pub fn take(&self, context: &Context, era: &Era, bucket: Bucket) -> Option<[Slot; 3]> {
        let (place, lifetime) =
            (self.place(bucket), context.round_trip.get() * ROUND_TRIPS_MAX + context.timing.tick);
        let Known { what, at, slots } = place.get();
        (what == Some((bucket, era.number))).then(|| place.take())?;
        (context.tick_at.get() <= at + lifetime).then_some(slots)
    }
}
