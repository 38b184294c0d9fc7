//! Counts a partition's keys, each once, though they may be moving from parents to children meanwhile.

use std::collections::BTreeMap;

use layout::{Entry, Fingerprint};
use protocol::Rank;
use replica::Step;

/// The keys in one state of a bucket.
#[derive(Default)]
pub struct Household {
    index: u32,
    own: Vec<Fingerprint>,
    /// With the index of the child that is to take them.
    leaving: Vec<(u32, Fingerprint)>,
    is_unborn: bool,
}

impl Household {
    pub fn of(step: &Step, rank: Rank, is_marked_unborn: bool, entries: &[Entry]) -> Household {
        let is_unborn = step.is_unborn(rank, is_marked_unborn);
        let mut household = Household { index: step.bucket.index, is_unborn, ..Household::default() };
        for entry in
            entries.iter().filter(|entry| entry.is_key() && !entry.is_hidden() && !step.is_void(rank))
        {
            let index = step.geometry().index_of(step.partition().growth.level(), entry);
            if index == step.bucket.index {
                household.own.push(entry.fingerprint);
            } else if step.map().parent(layout::Bucket { index, ..step.bucket }) == Some(step.bucket) {
                household.leaving.push((index, entry.fingerprint));
            }
        }
        household
    }
}

/// It must be given parents before their children, and all at one level.
#[derive(Default)]
pub struct Census {
    settled: u64,
    /// What parents held for children that have not been seen yet.
    awaited: BTreeMap<u32, Vec<Fingerprint>>,
}

impl Census {
    pub fn add(&mut self, Household { index, own, leaving, is_unborn }: Household) {
        let awaited = self.awaited.remove(&index).filter(|_| is_unborn).unwrap_or_default();
        self.settled += (own.len() + awaited.iter().filter(|key| !own.contains(key)).count()) as u64;
        leaving.into_iter().for_each(|(child, key)| self.awaited.entry(child).or_default().push(key));
    }

    /// Whether this bucket matters even if it is empty.
    pub fn awaits(&self, index: u32) -> bool {
        self.awaited.contains_key(&index)
    }

    pub fn keys(&self) -> u64 {
        self.settled + self.awaited.values().map(|keys| keys.len() as u64).sum::<u64>()
    }
}
