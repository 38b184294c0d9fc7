//! What the map says of one partition's replicas, and every way in which that may change.
//!
//! Servers learn of a new map at different times, so steps of several maps run at once. Each change here is safe
//! beside the steps of older maps, unless it says that it needs a **fence**. To fence a replica is to make sure
//! that no step of an older generation can reach it any more. The mender does that by grace on the replica's box.

use serde::{Deserialize, Serialize};

use crate::rank::Generation;
use crate::replica::{PerReplica, Replica, ReplicaSet};

/// How far a replica can be believed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Status {
    /// It has every state that was committed with its help.
    Active,
    /// It has forgotten nothing since this generation began. Of earlier ones it may lack anything, because its
    /// box has restarted, perhaps on an old disk, or because it is new. It takes writes like any other.
    CatchingUp {
        /// The generation that began when it was let in.
        since: Generation,
    },
    /// It does not exist, or has been given up.
    #[default]
    Lost,
    /// It is catching up, and its disk counts on an operator's word. So it may lack states that were answered with its
    /// help, though it passes its checks: see [`Fork`](crate::Fork).
    Trusted {
        /// The generation that began when it was let in.
        since: Generation,
    },
}

impl Status {
    /// The generation since which the replica has been catching up.
    pub fn since(self) -> Option<Generation> {
        match self {
            Status::CatchingUp { since } | Status::Trusted { since } => Some(since),
            Status::Active | Status::Lost => None,
        }
    }
}

/// [`Replica::Incoming`] is being built to take over a position. Until it has, the two count as one replica,
/// which answers only if both do and is never the primary. Where that would cost a quorum, a [`Ruling`] frees the old one.
///
/// Switching at once would not be safe: {old, A} and {new, B} have no replica in common.
///
/// A move without an incoming replica is a [retirement](crate::retirement).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Move {
    /// The position that it takes over.
    pub position: Replica,
}

/// What becomes of one **pass**, in which an incoming replica catches up. The box of each position keeps the first
/// ruling that it is asked for, and one that two of them have stands. So a pass never gets both.
///
/// A box forgets its ruling when it restarts. So that begins a [new pass](Membership::restart).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Ruling {
    /// The move does not end by this pass. So under any map that names the pass, a step may act as if the incoming
    /// replica had been [given up](Membership::give_up). To later passes it is like a step from before the move,
    /// so they believe nothing uncommitted that the incoming replica has kept.
    Veto,
    /// The mender may end the move by this pass.
    Consent,
}

impl Ruling {
    /// Whether a ruling stands that the boxes of `replicas` have given.
    pub fn stands_on(replicas: ReplicaSet) -> bool {
        replicas.without(Replica::Incoming).len() >= 2
    }
}

/// The replicas of one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Membership {
    generation: Generation,
    status: PerReplica<Status>,
    /// No step of a generation below this can reach the replica. In a retirement, that of the incoming one names the pass.
    fenced: PerReplica<Generation>,
    moving: Option<Move>,
    /// See [`Membership::await_comparison`].
    uncompared: ReplicaSet,
    /// A [`Reunion`](crate::Reunion) has ended since a replica was last marked as trusted.
    is_reunited: bool,
    /// How often an operator has had buckets salvaged.
    salvages: u32,
    /// The latest time at which that has been, in milliseconds since 1970. It is odd while the partition
    /// [may have lost tethers](Membership::may_have_lost_tethers).
    salvaged_at_ms: u64,
}

impl Membership {
    /// Three active replicas that no step has used yet.
    pub fn new(generation: Generation) -> Membership {
        let status = PerReplica([Status::Active, Status::Active, Status::Active, Status::Lost]);
        Membership {
            generation,
            status,
            fenced: PerReplica([generation; 4]),
            moving: None,
            uncompared: ReplicaSet::EMPTY,
            is_reunited: false,
            salvages: 0,
            salvaged_at_ms: 0,
        }
    }

    /// The only generation in which a step under this map makes or commits states.
    #[inline]
    pub fn generation(&self) -> Generation {
        self.generation
    }

    /// How far a replica can be believed.
    #[inline]
    pub fn status(&self, replica: Replica) -> Status {
        self.status[replica]
    }

    /// The move that is under way.
    #[inline]
    pub fn moving(&self) -> Option<Move> {
        self.moving
    }

    /// The replica that is in [retirement](crate::retirement).
    pub fn retiring(&self) -> Option<Replica> {
        self.moving.filter(|_| self.status[Replica::Incoming] == Status::Lost).map(|it| it.position)
    }

    /// The generation in which the move began its present pass.
    pub fn pass(&self) -> Option<Generation> {
        self.status[Replica::Incoming].since().or(self.retiring().map(|_| self.fenced[Replica::Incoming]))
    }

    /// The replicas that exist.
    #[inline]
    pub fn members(&self) -> ReplicaSet {
        ReplicaSet::of(|replica| self.status[replica] != Status::Lost)
    }

    /// The replicas that have caught up.
    #[inline]
    pub fn active(&self) -> ReplicaSet {
        ReplicaSet::of(|replica| self.status[replica] == Status::Active)
    }

    /// The replicas that are [`Status::Trusted`].
    pub fn trusted(&self) -> ReplicaSet {
        ReplicaSet::of(|replica| matches!(self.status[replica], Status::Trusted { .. }))
    }

    /// Whether all replicas together may lack an answered state, and nobody has made up for that: see [`Reunion`](crate::Reunion).
    #[inline]
    pub fn awaits_reunion(&self) -> bool {
        !self.is_reunited && self.trusted().len() >= 2
    }

    /// Only for the proof [`Reunion`](crate::Reunion).
    pub(crate) fn reunite(&mut self) {
        self.is_reunited = true;
        self.begin_generation();
    }

    /// See [`Membership::await_comparison`].
    pub fn uncompared(&self) -> ReplicaSet {
        self.uncompared
    }

    /// The members that no step of a generation below `generation` can reach.
    #[inline]
    pub fn fenced_at(&self, generation: Generation) -> ReplicaSet {
        self.members() & ReplicaSet::of(|replica| self.fenced[replica] >= generation)
    }

    /// Ends every view of every bucket.
    pub fn begin_generation(&mut self) {
        self.generation = Generation(self.generation.0 + 1);
    }

    /// Ends every view, also those of up to `forgotten` generations that this map does not know of.
    pub fn leap_generations(&mut self, forgotten: u64) {
        self.generation = Generation(self.generation.0 + forgotten);
        self.begin_generation();
    }

    /// Begins the generation in which lost buckets get new states. Those are then above whatever may turn up later.
    pub fn begin_salvage(&mut self, unix_ms: u64) {
        self.begin_generation();
        // Both are bounded, so that a version still fits its 63 bits. The second lasts until the year 2248.
        self.salvages = (self.salvages + 1).min(1 << 12);
        self.salvaged_at_ms = self.salvaged_at_ms.max(unix_ms).min(1 << 43);
        self.accept_loss();
    }

    fn accept_loss(&mut self) {
        self.salvaged_at_ms |= 1;
    }

    /// Whether an operator has accepted a loss of single buckets' states, since each collection was last found to have its
    /// tethers. Meanwhile a missing tether does not show that a collection is dead.
    pub fn may_have_lost_tethers(&self) -> bool {
        self.salvaged_at_ms & 1 == 1
    }

    /// Whether an operator has ever accepted such a loss.
    pub fn has_accepted_a_loss(&self) -> bool {
        self.salvaged_at_ms > 0
    }

    /// Records that a walk which began after the last loss has given each collection its tethers.
    pub fn note_tethers_tied(&mut self) {
        self.salvaged_at_ms += self.salvaged_at_ms & 1;
    }

    /// The seq of a salvaged state, given that of the highest state that can still be read. It leaps, so that no
    /// version of a key comes twice: not one of the states that are gone, nor one from after an earlier salvage.
    ///
    /// Nothing may be left to say how often the bucket was written. But a step takes more than a microsecond, so no
    /// seq outruns the clock. The count of salvages is for a clock that is wrong.
    pub fn seq_after_loss(&self, survivor: u64) -> u64 {
        (survivor + (1 << 32)).max((self.salvaged_at_ms << 10) + (u64::from(self.salvages) << 40))
    }

    /// Lets a replica back in after its box has restarted. That box may have forgotten a veto.
    pub fn restart(&mut self, replica: Replica) {
        assert!(self.members().contains(replica), "a lost replica comes back only through a move");
        self.abandon_retirement();
        self.let_in(replica);
        self.begin_pass();
    }

    /// Marks a replica whose disk counts on an operator's word, in a generation that has just begun. An incoming one is never
    /// believed, so it needs no mark.
    pub fn trust(&mut self, replica: Replica) {
        if replica != Replica::Incoming {
            self.abandon_retirement();
            self.status[replica] = Status::Trusted { since: self.generation };
            self.is_reunited = false;
            self.accept_loss();
        }
    }

    /// Marks positions whose replicas a lost map may have left behind, by a move to a box that shows nothing of it. Such a disk
    /// passes its checks and lacks answered writes. So it is never [believed](crate::Belief), and must catch up beside both others.
    /// No step may reach it before it has been [let in](Membership::restart) again.
    pub fn await_comparison(&mut self, replicas: ReplicaSet) {
        self.uncompared = self.uncompared | (replicas & self.members()).without(Replica::Incoming);
    }

    /// Takes that mark away, on an operator's word. The replica must be [trusted](Membership::trust) instead.
    pub fn vouch_for(&mut self, replica: Replica) {
        self.uncompared = self.uncompared.without(replica);
    }

    /// Has the incoming replica catch up once more, after a veto. It keeps what it has.
    pub fn repeat_pass(&mut self) {
        self.begin_generation();
        self.begin_pass();
    }

    fn begin_pass(&mut self) {
        if self.retiring().is_some() {
            self.fenced[Replica::Incoming] = self.generation;
        } else if self.moving.is_some() {
            self.status[Replica::Incoming] = Status::CatchingUp { since: self.generation };
        }
    }

    /// Whether there are three active replicas, and nothing moves.
    pub fn can_retire(&self) -> bool {
        self.active().len() == 3 && self.moving.is_none()
    }

    /// Makes the two other positions the only quorum. To give up the incoming replica abandons this, like any move.
    pub fn begin_retirement(&mut self, position: Replica) {
        assert!(self.can_retire() && position != Replica::Incoming);
        self.moving = Some(Move { position });
        self.repeat_pass();
    }

    /// A retirement lasts only while all three replicas are active.
    fn abandon_retirement(&mut self) {
        self.moving = self.moving.filter(|_| self.retiring().is_none());
    }

    /// Starts to build a replica that will take over `position`.
    pub fn begin_move(&mut self, position: Replica) {
        assert!(self.moving.is_none() && position != Replica::Incoming);
        self.moving = Some(Move { position });
        self.let_in(Replica::Incoming);
    }

    /// Takes up a move to `position` that a forgotten map has ended, before any step has used that position. Its replica
    /// was complete, so it counts as one that has restarted. A move that was under way has ended, one way or the other.
    pub fn follow_move(&mut self, position: Replica) {
        // It may have moved again.
        let uncompared = self.uncompared;
        self.forget(Replica::Incoming);
        self.forget(position);
        self.let_in(position);
        self.await_comparison(uncompared);
    }

    /// A position for a [blank](Membership::add_blank) replica, if fewer than two are left.
    pub fn place_for_blank(&self) -> Option<Replica> {
        let mut vacant = Replica::POSITIONS.into_iter().filter(|&it| !self.members().contains(it));
        vacant.next().filter(|_| vacant.next().is_some())
    }

    /// Adds a replica that has nothing, or only some of the states, where too few are left for it to catch up. It is like a
    /// trusted disk that has gone back to its very beginning.
    pub fn add_blank(&mut self, position: Replica) {
        assert_eq!(self.place_for_blank(), Some(position));
        self.forget(Replica::Incoming);
        self.let_in(position);
        self.trust(position);
    }

    /// Gives a replica up, whatever that costs. That takes an operator's word.
    pub fn forget(&mut self, replica: Replica) {
        self.abandon_retirement();
        self.status[replica] = Status::Lost;
        self.uncompared = self.uncompared.without(replica);
        if replica == Replica::Incoming {
            self.moving = None;
        }
    }

    fn let_in(&mut self, replica: Replica) {
        self.begin_generation();
        self.status[replica] = match self.status[replica] {
            Status::Trusted { .. } => Status::Trusted { since: self.generation },
            _ => Status::CatchingUp { since: self.generation },
        };
        // Older maps name neither this boot of a box nor this incoming replica, so their steps cannot reach it.
        self.fenced[replica] = self.generation;
    }

    /// Records that no step of a generation below `generation` can reach `replica` any more.
    pub fn fence(&mut self, replica: Replica, generation: Generation) {
        assert!(generation <= self.generation);
        self.fenced[replica] = self.fenced[replica].max(generation);
    }

    /// Whether nothing is lost by giving `replica` up, as far as the map can tell: the two others are active,
    /// and among the replicas that are `reachable`. An incoming replica can always be given up.
    pub fn can_spare(&self, replica: Replica, reachable: ReplicaSet) -> bool {
        replica == Replica::Incoming || (self.active() & reachable).without(replica).len() >= 2
    }

    /// Gives up a replica that no step can use any more. One that serves must [retire](crate::retirement) instead.
    /// Giving up the incoming one abandons the move.
    pub fn give_up(&mut self, replica: Replica) {
        assert!(self.can_spare(replica, ReplicaSet::ALL), "two replicas are never given up");
        self.forget(replica);
    }

    /// Only for the proofs [`CaughtUp`](crate::CaughtUp) and [`Belief`](crate::Belief).
    pub(crate) fn activate(&mut self, replica: Replica) {
        let position = match self.moving {
            Some(Move { position }) if replica == Replica::Incoming => {
                self.fenced[position] = self.fenced[Replica::Incoming];
                self.status[Replica::Incoming] = Status::Lost;
                self.moving = None;
                position
            }
            _ => replica,
        };
        self.status[position] = Status::Active;
        self.uncompared = self.uncompared.without(position);
    }
}
