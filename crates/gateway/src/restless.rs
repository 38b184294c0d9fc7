//! Which keys are written so often that a read will find them changed since its glance. Only a guess.

use std::cell::Cell;
use std::hash::BuildHasher;

use foldhash::fast::RandomState;

const SLOTS: usize = 4096;
/// After being found changed, a key is expected to be so this many times. Then it gets another chance.
const SKIPS: u8 = 8;

pub struct Restless {
    skips_left: Box<[Cell<u8>]>,
    hasher: RandomState,
}

impl Restless {
    pub fn new() -> Restless {
        Restless { skips_left: vec![Cell::new(0); SLOTS].into(), hasher: RandomState::default() }
    }

    fn slot(&self, key: &[u8]) -> &Cell<u8> {
        &self.skips_left[self.hasher.hash_one(key) as usize % SLOTS]
    }

    pub fn note(&self, key: &[u8]) {
        self.slot(key).set(SKIPS);
    }

    pub fn expects(&self, key: &[u8]) -> bool {
        let slot = self.slot(key);
        slot.replace(slot.get().saturating_sub(1)) > 0
    }
}
