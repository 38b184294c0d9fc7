//! One version of the map, with what the steps under it can reach and may have heard.

use protocol::{Group, Membership, PerReplica, Replica, ReplicaSet, Ruling};
use smallvec::SmallVec;

use crate::slot::{DiskId, Slot};

/// One version of the map, with one set of connections.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Map {
    pub membership: Membership,
    /// The disks that steps under this map can still reach. A restart, a return or a fence takes a disk away.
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

/// A head that a replica has had, with all that may have been heard beside it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Sighting {
    pub slot: Slot,
    pub is_marked: bool,
    /// A bit for each calm that the replica has shown while it had this head.
    pub steady: u8,
    /// The same, for those that it has shown then or earlier.
    pub calms: u8,
}

/// What one replica has held under one map, in the order of slots.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Held(pub SmallVec<[Sighting; 4]>);

impl Held {
    pub fn insert(&mut self, now: Sighting) {
        let calms = self.0.iter().fold(now.calms, |calms, earlier| calms | earlier.calms);
        match self.0.binary_search_by_key(&now.slot, |it| it.slot) {
            Ok(index) => self.0[index] = Sighting { steady: self.0[index].steady | now.steady, calms, ..now },
            Err(index) => self.0.insert(index, Sighting { calms, ..now }),
        }
    }
}
