//! Tells without a lock that nobody waits for a key, as is true of nearly all.

use std::hash::BuildHasher;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

use foldhash::fast::FixedState;

const COUNTERS: usize = 4096;

/// Counts the keys that have been added and not removed, by their hashes.
pub struct KeyFilter(Box<[AtomicU32]>);

impl Default for KeyFilter {
    fn default() -> KeyFilter {
        KeyFilter((0..COUNTERS).map(|_| 0.into()).collect())
    }
}

impl KeyFilter {
    fn counter(&self, key: &[u8]) -> &AtomicU32 {
        &self.0[FixedState::default().hash_one(key) as usize % COUNTERS]
    }

    pub fn add(&self, key: &[u8]) {
        self.counter(key).fetch_add(1, SeqCst);
    }

    pub fn remove(&self, key: &[u8]) {
        self.counter(key).fetch_sub(1, SeqCst);
    }

    pub fn may_have(&self, key: &[u8]) -> bool {
        self.counter(key).load(SeqCst) > 0
    }
}
