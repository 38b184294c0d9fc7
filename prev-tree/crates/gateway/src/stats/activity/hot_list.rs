//! The commonest keys of a stream, in bounded memory, by the algorithm of Misra and Gries.
//!
//! When a new key finds no place, every count is lowered by one instead. So a count is too low by at most one
//! in `KEYS_MAX` of all samples, and a key that is commoner than that is never lost.

use std::collections::BTreeMap;
use std::time::Duration;

use fabric::Time;

use super::KeyName;

const KEYS_MAX: usize = 256;
/// Counts are halved this often, so that keys which have cooled make way.
const HALF_LIFE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct HotList {
    counts: BTreeMap<KeyName, u64>,
    halved_at: Time,
}

impl HotList {
    pub fn add(&mut self, key: &KeyName) {
        if let Some(count) = self.counts.get_mut(key) {
            *count += 1;
        } else if self.counts.len() < KEYS_MAX {
            self.counts.insert(key.clone(), 1);
        } else {
            self.lower(|count| count - 1);
        }
    }

    pub fn age(&mut self, now: Time) {
        if now >= self.halved_at + HALF_LIFE {
            self.halved_at = now;
            self.lower(|count| count / 2);
        }
    }

    fn lower(&mut self, lower: fn(u64) -> u64) {
        self.counts.retain(|_, count| {
            *count = lower(*count);
            *count > 0
        });
    }

    /// A key that was sampled only once says nothing, and is left out.
    pub fn hottest(&self) -> Vec<(KeyName, u64)> {
        let repeated = self.counts.iter().filter(|&(_, &count)| count > 1);
        let mut hottest = Vec::from_iter(repeated.map(|(key, &count)| (key.clone(), count)));
        hottest.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
        hottest
    }
}

#[test]
fn a_hot_key_stands_out_among_many_and_is_forgotten_once_it_has_cooled() {
    let mut list = HotList::default();
    let hot = KeyName::from_slice(b"hot");
    for index in 0..100_000u32 {
        list.add(&if index % 50 == 49 { hot.clone() } else { KeyName::from_slice(&index.to_le_bytes()) });
    }
    assert!(list.counts.len() <= KEYS_MAX);
    assert!(matches!(&list.hottest()[..], [(key, 1600..=2000)] if *key == hot));
    (1..=11).for_each(|halvings| list.age(HALF_LIFE * halvings));
    assert!(list.hottest().is_empty());
}
