//! A thread's guess at which keys are written all the time. A wrong guess costs only time.

use std::cell::Cell;
use std::hash::BuildHasher;

use foldhash::fast::FixedState;

const COUNTERS: usize = 4096;
/// A key that was found changed counts as hot for this many reads. Then it gets another chance.
const HOT_READS: u8 = 32;

pub struct HotKeys {
    reads_left: Box<[Cell<u8>]>,
    hasher: FixedState,
}

impl HotKeys {
    pub fn new(seed: u64) -> HotKeys {
        HotKeys { reads_left: vec![Cell::new(0); COUNTERS].into(), hasher: FixedState::with_seed(seed) }
    }

    fn counter(&self, key: &[u8]) -> &Cell<u8> {
        &self.reads_left[self.hasher.hash_one(key) as usize % COUNTERS]
    }

    pub fn note_change(&self, key: &[u8]) {
        self.counter(key).set(HOT_READS);
    }

    /// Counts one read of the key, and returns whether it is hot.
    pub fn note_read(&self, key: &[u8]) -> bool {
        let counter = self.counter(key);
        counter.replace(counter.get().saturating_sub(1)) > 0
    }
}
