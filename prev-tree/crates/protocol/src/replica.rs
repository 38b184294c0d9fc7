//! Names for a partition's replicas, and sets of them.

use std::ops::{BitAnd, BitOr, Index, IndexMut};

use serde::{Deserialize, Serialize};

/// One of a partition's three positions, or the replica that is being built to take over one of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Replica {
    A,
    B,
    C,
    /// Exists only during a [`Move`](crate::Move).
    Incoming,
}

impl Replica {
    /// The three positions.
    pub const POSITIONS: [Replica; 3] = [Replica::A, Replica::B, Replica::C];
    /// The three positions and the incoming replica.
    pub const ALL: [Replica; 4] = [Replica::A, Replica::B, Replica::C, Replica::Incoming];
}

/// A set of replicas.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReplicaSet(u8);

#[allow(missing_docs)]
impl ReplicaSet {
    pub const EMPTY: ReplicaSet = ReplicaSet(0);
    pub const ALL: ReplicaSet = ReplicaSet(0b1111);

    /// The replicas for which `belongs` is true.
    #[inline]
    pub fn of(belongs: impl Fn(Replica) -> bool) -> ReplicaSet {
        let add = |set: ReplicaSet, replica| if belongs(replica) { set.with(replica) } else { set };
        Replica::ALL.into_iter().fold(ReplicaSet::EMPTY, add)
    }

    #[inline]
    pub fn contains(self, replica: Replica) -> bool {
        self.0 & 1 << replica as u8 != 0
    }

    #[inline]
    pub fn includes(self, other: ReplicaSet) -> bool {
        self & other == other
    }

    #[inline]
    pub fn with(self, replica: Replica) -> ReplicaSet {
        ReplicaSet(self.0 | 1 << replica as u8)
    }

    #[inline]
    pub fn without(self, replica: Replica) -> ReplicaSet {
        self.minus(replica.into())
    }

    #[inline]
    pub fn minus(self, other: ReplicaSet) -> ReplicaSet {
        ReplicaSet(self.0 & !other.0)
    }

    #[inline]
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    #[inline]
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    #[inline]
    pub fn iter(self) -> impl Iterator<Item = Replica> + Clone {
        Replica::ALL.into_iter().filter(move |&replica| self.contains(replica))
    }
}

impl From<Replica> for ReplicaSet {
    #[inline]
    fn from(replica: Replica) -> ReplicaSet {
        ReplicaSet::EMPTY.with(replica)
    }
}

impl BitAnd for ReplicaSet {
    type Output = ReplicaSet;

    #[inline]
    fn bitand(self, other: ReplicaSet) -> ReplicaSet {
        ReplicaSet(self.0 & other.0)
    }
}

impl BitOr for ReplicaSet {
    type Output = ReplicaSet;

    #[inline]
    fn bitor(self, other: ReplicaSet) -> ReplicaSet {
        ReplicaSet(self.0 | other.0)
    }
}

/// One value for each of [`Replica::ALL`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PerReplica<T>(pub [T; 4]);

impl<T> Index<Replica> for PerReplica<T> {
    type Output = T;

    #[inline]
    fn index(&self, replica: Replica) -> &T {
        &self.0[replica as usize]
    }
}

impl<T> IndexMut<Replica> for PerReplica<T> {
    #[inline]
    fn index_mut(&mut self, replica: Replica) -> &mut T {
        &mut self.0[replica as usize]
    }
}
