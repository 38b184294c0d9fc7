//! The replicas of one bucket under one map: which sets of them are a quorum, and who is the primary.

use crate::membership::Membership;
use crate::rank::{Generation, View};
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
    awaits_reunion: bool,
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
            awaits_reunion: membership.awaits_reunion(),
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

    /// The only generation in which the step makes or commits states.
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

    /// The replicas that stand for a position: two while it is being moved, and otherwise one. If it retires, the second
    /// never answers.
    #[inline]
    pub fn at(self, position: Replica) -> ReplicaSet {
        let replicas = ReplicaSet::from(position);
        if self.moving == Some(position) { replicas.with(Replica::Incoming) } else { replicas }
    }

    /// The positions whose replicas are all in `set`.
    #[inline]
    pub fn positions_in(self, set: ReplicaSet) -> ReplicaSet {
        let set = set & self.members;
        ReplicaSet::of(|position| position != Replica::Incoming && set.includes(self.at(position)))
    }

    /// Whether `set` has, for every committed state, a replica that helped to commit it and still remembers.
    ///
    /// A committed state was on two positions. Two active positions include one of those. All three positions
    /// include both, and at most one has forgotten. Where two may have, they first need a [`Reunion`](crate::Reunion).
    #[inline]
    pub fn is_quorum(self, set: ReplicaSet) -> bool {
        let positions = self.positions_in(set);
        (positions & self.active).len() >= 2 || (positions.len() == 3 && !self.awaits_reunion)
    }

    /// Whether there are three replicas, all are active, and none moves.
    #[inline]
    pub fn is_whole(self) -> bool {
        self.active == ReplicaSet::ALL.without(Replica::Incoming) && !self.is_moving()
    }

    /// Whether a position is being moved, or retires.
    #[inline]
    pub fn is_moving(self) -> bool {
        self.moving.is_some()
    }

    /// Whether `set` leaves out a member, or a position has lost its replica.
    #[inline]
    pub fn lacks_one_in(self, set: ReplicaSet) -> bool {
        !set.includes(self.members | ReplicaSet::ALL.without(Replica::Incoming))
    }

    /// The replicas on which a step rests that has heard only `set`, if that has no more than two positions.
    #[inline]
    pub fn pair_in(self, set: ReplicaSet) -> ReplicaSet {
        let set = set.without(Replica::Incoming);
        if set.len() < 3 { set & self.active } else { ReplicaSet::EMPTY }
    }

    /// The position that makes the states of `view`. Buckets take turns, which spreads that work over the boxes.
    #[inline]
    pub fn primary(self, view: View) -> Replica {
        self.position_after(view, 0)
    }

    /// The two positions that take copies in `view`.
    #[inline]
    pub fn followers(self, view: View) -> [Replica; 2] {
        [self.position_after(view, 1), self.position_after(view, 2)]
    }

    /// The replicas at those two positions.
    #[inline]
    pub fn following(self, view: View) -> ReplicaSet {
        self.members.minus(self.at(self.primary(view)))
    }

    #[inline]
    fn position_after(self, view: View, places: u64) -> Replica {
        Replica::POSITIONS[((u64::from(self.bucket) + view.number + places) % 3) as usize]
    }

    /// One CAS must decide a race, so a position that has two replicas cannot be the primary.
    #[inline]
    pub fn can_be_primary(self, position: Replica) -> bool {
        self.moving != Some(position)
    }
}
