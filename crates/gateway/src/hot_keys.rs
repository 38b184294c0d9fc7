//! A thread's guess at which keys are written all the time. A wrong guess costs only time.

use std::cell::Cell;
use std::hash::BuildHasher;

use foldhash::fast::FixedState;

const COUNTERS: usize = 4096;
/// A key that was found changed counts as hot for this many questions. Then it gets another chance.
const HOT_READS: u8 = 48;
/// Cached watermarks are worth using while fewer than one in so many is stale.
const READS_FOR_A_STALE_ONE: u32 = 32;
/// So many stale ones in a row may be chance.
const STALE_IN_A_ROW_MAX: u32 = 32;
const UNREST_MAX: u32 = READS_FOR_A_STALE_ONE * STALE_IN_A_ROW_MAX;

pub struct HotKeys {
    /// Each stale watermark adds to it, and each read takes one away.
    unrest: Cell<u32>,
    reads_left: Box<[Cell<u8>]>,
    hasher: FixedState,
}

impl HotKeys {
    pub fn new(seed: u64) -> HotKeys {
        let reads_left = vec![Cell::new(0); COUNTERS].into();
        HotKeys { unrest: Cell::new(0), reads_left, hasher: FixedState::with_seed(seed) }
    }

    fn counter(&self, key: &[u8]) -> &Cell<u8> {
        &self.reads_left[self.hasher.hash_one(key) as usize % COUNTERS]
    }

    pub fn note_change(&self, key: &[u8]) {
        // Many reads of one hot key fail together, and say no more than the first.
        if self.counter(key).replace(HOT_READS) == 0 {
            self.unrest.update(|unrest| (unrest + READS_FOR_A_STALE_ONE).min(2 * UNREST_MAX));
        }
    }

    /// Counts one read, and returns whether what the cache has of its key is likely to be the latest. It is not while
    /// other gateways write the same keys.
    #[inline]
    pub fn trusts_cache(&self, key: &[u8]) -> bool {
        self.unrest.replace(self.unrest.get().saturating_sub(1)) < UNREST_MAX && !self.note_read(key)
    }

    /// Counts one read of the key, and returns whether it is hot.
    #[inline]
    pub fn note_read(&self, key: &[u8]) -> bool {
        let counter = self.counter(key);
        counter.replace(counter.get().saturating_sub(1)) > 0
    }
}

#[test]
fn the_cache_is_passed_over_for_a_while_when_many_keys_are_stale_but_not_for_one() {
    let hot_keys = HotKeys::new(0);
    (0..1000).for_each(|_| hot_keys.note_change(b"hot"));
    assert!(hot_keys.trusts_cache(b"cold") && !hot_keys.trusts_cache(b"hot"));
    (0..100u8).for_each(|key| hot_keys.note_change(&[key]));
    assert!(!hot_keys.trusts_cache(b"cold"));
    assert!((0..2 * UNREST_MAX).any(|_| hot_keys.trusts_cache(b"cold")));
}
