//! The replicas of one bucket under one map: which sets of them are a quorum, and in which order they stand.

use crate::membership::Membership;
use crate::rank::Generation;
use crate::replica::{Replica, ReplicaSet};

/// What a step needs to know of the map.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Group {
    generation: Generation,
    bucket: u32,
    members: ReplicaSet,
    active: ReplicaSet,
    unchecked: ReplicaSet,
    fenced: ReplicaSet,
    moving: Option<Replica>,
}

impl Group {
    /// The group of the bucket that has this index in its partition.
    #[inline]
    pub fn new(membership: &Membership, bucket: u32) -> Group {
        Group {
            generation: membership.generation(),
            bucket,
            members: membership.members(),
            active: membership.active(),
            unchecked: ReplicaSet::EMPTY,
            fenced: membership.fenced_at(membership.generation()),
            moving: membership.moving().map(|moving| moving.position),
        }
    }

    /// The group of another bucket of the same partition.
    #[inline]
    pub fn of_bucket(self, bucket: u32) -> Group {
        Group { bucket, ..self }
    }

    /// The group for a step that cannot [secure](crate::witness) anything on `replicas`. They count only among three.
    #[inline]
    pub fn with_unchecked(self, replicas: ReplicaSet) -> Group {
        let moved = self.moving.filter(|_| replicas.contains(Replica::Incoming));
        let unchecked = moved.map_or(replicas, |position| replicas.with(position));
        Group { active: self.active.minus(unchecked), unchecked, ..self }
    }

    /// See [`Group::with_unchecked`].
    #[inline]
    pub fn unchecked(self) -> ReplicaSet {
        self.unchecked
    }

    /// That of the states which the step makes.
    #[inline]
    pub fn generation(self) -> Generation {
        self.generation
    }

    /// The bucket's index in its partition.
    #[inline]
    pub fn bucket(self) -> u32 {
        self.bucket
    }

    /// The replicas that exist.
    #[inline]
    pub fn members(self) -> ReplicaSet {
        self.members
    }

    /// The replicas that have caught up, and count as one of two.
    #[inline]
    pub fn active(self) -> ReplicaSet {
        self.active
    }

    /// The replicas that only steps of this generation can reach.
    #[inline]
    pub fn fenced(self) -> ReplicaSet {
        self.fenced
    }

    /// The replicas that stand for a position: two while it is being moved, and otherwise one.
    #[inline]
    pub fn at(self, position: Replica) -> ReplicaSet {
        let replicas = ReplicaSet::from(position);
        if self.moving == Some(position) { replicas.with(Replica::Incoming) } else { replicas }
    }

    /// The positions whose replicas are all in `set`.
    #[inline]
    pub fn positions_in(self, set: ReplicaSet) -> ReplicaSet {
        let set = set & self.members;
        if !self.is_moving() {
            return set.without(Replica::Incoming);
        }
        ReplicaSet::of(|position| position != Replica::Incoming && set.includes(self.at(position)))
    }

    /// Whether `set` has, for every committed state, a replica that helped to commit it and still remembers.
    ///
    /// A committed state was on two positions. Two active positions include one of those. All three positions
    /// include both, and at most one has forgotten.
    #[inline]
    pub fn is_quorum(self, set: ReplicaSet) -> bool {
        let positions = self.positions_in(set);
        (positions & self.active).len() >= 2 || positions.len() == 3
    }

    /// Whether `set` has all three positions.
    #[inline]
    pub fn is_three(self, set: ReplicaSet) -> bool {
        self.positions_in(set).len() == 3
    }

    /// `set` without the half of a moving position, which counts for nothing alone.
    pub fn whole_positions_in(self, set: ReplicaSet) -> ReplicaSet {
        self.positions_in(set).iter().fold(ReplicaSet::EMPTY, |whole, position| whole | self.at(position))
    }

    /// Whether a position has two replicas.
    #[inline]
    pub fn is_moving(self) -> bool {
        self.moving.is_some()
    }

    /// The positions, in the order in which they break a tie. Buckets take turns, which spreads the work over the boxes.
    /// A moving position comes last, for its two replicas may differ.
    #[inline]
    pub fn order(self) -> [Replica; 3] {
        let first = self.moving.map_or(self.bucket as usize, |moving| moving as usize + 1);
        let at = |place| Replica::POSITIONS[(first + place) % 3];
        [at(0), at(1), at(2)]
    }
}
