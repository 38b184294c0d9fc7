//! One version of the map, with what the steps under it can reach and may have heard.

use protocol::{Generation, Group, Membership, PerReplica, Replica, ReplicaSet, Ruling, Vote};

use crate::ledger::{StateId, StateSet};

/// An index into the world's disks.
pub type DiskId = usize;

/// One version of the map.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Map {
    pub membership: Membership,
    /// The disks that steps under this map can still reach. A restart or a fence takes a disk away.
    pub disks: PerReplica<Option<DiskId>>,
    /// What steps under this map may have heard from each replica.
    pub held: PerReplica<Held>,
    /// The ruling that stands on its pass, as far as the boxes that it names remember.
    pub ruling: Option<Ruling>,
}

impl Map {
    /// The model's bucket has index 0. Another index only renames the positions, and faults strike each of them.
    pub fn group(&self) -> Group {
        Group::new(&self.membership, 0)
    }

    pub fn reachable(&self) -> ReplicaSet {
        ReplicaSet::of(|replica| self.disks[replica].is_some())
    }

    pub fn disk(&self, replica: Replica) -> DiskId {
        self.disks[replica].expect("the replica can be reached")
    }

    /// One replica, or none.
    pub fn replicas_on(&self, disk: DiskId) -> ReplicaSet {
        ReplicaSet::of(|replica| self.disks[replica] == Some(disk))
    }

    pub fn cut_off(&mut self, disk: DiskId) {
        self.replicas_on(disk).iter().for_each(|replica| self.disks[replica] = None);
    }
}

/// No configuration has more views in one generation.
const VIEWS_MAX: usize = 7;

/// What one replica has held under one map: a set of states, each with its promise.
///
/// A promise is kept as the number of a view of the map's generation. An older promise means nothing to a step
/// under that map, and a newer one could only stop it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Held([StateSet; VIEWS_MAX + 1]);

impl Held {
    pub fn insert(&mut self, state: StateId, vote: Vote, generation: Generation) {
        let has_promise = vote.promised > vote.rank.view && vote.promised.generation == generation;
        let index = if has_promise { vote.promised.number as usize + 1 } else { 0 };
        self.0[index] = self.0[index].with(state);
    }

    pub fn iter(self) -> impl Iterator<Item = (StateId, Option<u64>)> {
        let with_promise =
            |(states, index): (StateSet, u64)| states.iter().map(move |state| (state, index.checked_sub(1)));
        self.0.into_iter().zip(0..).flat_map(with_promise)
    }
}
