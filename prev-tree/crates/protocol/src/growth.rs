//! Doubling a partition's buckets. Each **parent** bucket keeps half of its keys, and a new **child** gets the rest.
//!
//! This is a layer above agreement: it uses only ordinary writes of two buckets, so recovery knows nothing of it.
//! The map names the new buckets in a new generation. Each child is **unborn** until somebody **splits** its parent:
//!
//! ```text
//! the parent's committed state -> Frozen -> (a write that adds keys to the child) -> Taken -> (the parent drops them)
//! ```
//!
//! That may be done in several rounds. The write that adds the last keys is the child's **birth**.
//!
//! # Why no write is lost
//!
//! **One bucket answers for a key.** Steps of the new generation look for a key that moves only in the child, and
//! never answer from an unborn one. Steps of older generations look only in the parent. The child is born only
//! once those can no longer read or commit there.
//!
//! **The child begins where the parent ended.** So the keys that move never change in the parent after it is frozen.
//! The birth is a write on top of an unborn state, and only one such write can be committed.
//!
//! **Any two replicas show a doubling that has keys.** Nobody bears a child or gives it keys before they have seen the
//! doubling **announced**: some child of it has a committed state, if only an empty, unborn one. So if its map is lost,
//! whether it is taken up cannot depend on which two replicas are searched, unless it holds nothing.
//!
//! **A key that had three copies keeps them,** so that a last replica hides none. The parent drops keys as soon as two replicas
//! of the child have them. But no replica [gives up](Heard::may_shed_on) its copy in the parent while its own child lags. It
//! gets the child first, or else lags in both. The doubling ends only once every child is born on every replica.

use serde::{Deserialize, Serialize};

use crate::agreement::{Answer, Heard, Stuck, Write};
use crate::membership::Membership;
use crate::rank::{Generation, Rank};
use crate::replica::Replica;

/// What the map says of a partition's buckets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Growth {
    level: u8,
    is_splitting: bool,
    /// No state that the last doubling has given a child is of an earlier generation.
    since: Generation,
}

impl Growth {
    /// How often the buckets have been doubled.
    #[inline]
    pub fn level(self) -> u8 {
        self.level
    }

    /// Whether some child of the last doubling may still be unborn.
    #[inline]
    pub fn is_splitting(self) -> bool {
        self.is_splitting
    }

    /// Whether the buckets can be doubled now. A replica that is catching up has counted them already.
    pub fn can_begin(self, membership: &Membership) -> bool {
        !self.is_splitting && membership.active().len() == 3 && membership.moving().is_none()
    }

    /// Doubles the buckets. The new generation is what tells a step with an older map that a key may have left.
    pub fn begin(&mut self, membership: &mut Membership) {
        assert!(self.can_begin(membership));
        membership.begin_generation();
        *self = Growth { level: self.level + 1, is_splitting: true, since: membership.generation() };
    }

    /// Takes up a doubling to `level` that only a forgotten map knew of, before any step has run without it. Whether
    /// that doubling had ended does not matter: a child that is born stays so.
    /// The first of the forgotten generations is `since`.
    pub fn resume(&mut self, level: u8, since: Generation, membership: &mut Membership) {
        assert!(level > self.level);
        *self = Growth { level, is_splitting: true, since };
        membership.begin_generation();
    }

    /// For a generation in which a replica is [trusted](crate::Status::Trusted). The birth of a child may be lost with what
    /// that lacks, and the parent that is left then still has the keys.
    pub fn reopen(&mut self) {
        self.is_splitting = self.level > 0;
    }

    /// Call it once every child is [born](Taken::is_born) on every replica.
    pub fn end(&mut self) {
        self.is_splitting = false;
    }

    /// Whether a state of a child is unborn. A write that is no birth, such as a repair, must leave it `is_marked`.
    #[inline]
    pub fn is_unborn(self, rank: Rank, is_marked: bool) -> bool {
        self.is_splitting && (self.is_before_doubling(rank) || is_marked)
    }

    /// Whether a state of a child is from before the doubling. That is its first, or one that a doubling has left on one
    /// replica whose map was forgotten. Its keys count for nothing, for the parent may have taken writes since.
    #[inline]
    pub fn is_before_doubling(self, rank: Rank) -> bool {
        rank.view.generation < self.since
    }
}

/// Proof that a state of a parent has the last word on the keys that move.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Frozen(Rank);

impl Frozen {
    /// Judges the state at `rank`, by what a step has heard whose map has begun the doubling.
    ///
    /// A committed state of the step's generation stops every older step. To make one takes a write, which is not
    /// needed if fences have stopped them, and none has left an uncommitted state behind.
    pub fn shown_by(heard: &Heard, rank: Rank) -> Option<Frozen> {
        let group = heard.group;
        let at_rest = heard.holding(|vote| vote.rank == rank) & group.active() & group.fenced();
        let is_current = rank.view.generation == group.generation() && heard.is_committed(rank);
        let is_unanimous = at_rest.len() == 3 && group.members() == at_rest && heard.latest().is_ok();
        (is_current || is_unanimous).then_some(Frozen(rank))
    }

    /// Makes a write on top of an unborn child fit to add keys. The seq goes on from the parent's, because versions
    /// are made from it and must never go back.
    pub fn bear(self, write: Write) -> Write {
        Write { rank: Rank { seq: write.rank.seq.max(self.0.seq + 1), ..write.rank }, ..write }
    }
}

/// Proof that a child has the keys of one of its states for good, so that the parent may drop those.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Taken {
    is_born: bool,
}

impl Taken {
    /// Judges the child's state at `rank`.
    pub fn shown_by(heard: &Heard, rank: Rank, is_unborn: bool) -> Option<Taken> {
        heard.is_committed(rank).then_some(Taken { is_born: !is_unborn })
    }

    /// Whether the parent may drop all the keys that move.
    pub fn is_born(self) -> bool {
        self.is_born
    }
}

impl Heard {
    /// Whether `replica` may take a state of a parent that lacks keys which move, and which that replica holds. Otherwise it
    /// must first be raised in the child. This is what was heard of the child since that state was made, and
    /// `is_unborn` is said of the replica's own.
    ///
    /// Damage in the child stops nothing, or it would close the parent's keys too. What is lost there is named by a salvage.
    pub fn may_shed_on(&self, replica: Replica, is_unborn: bool) -> Result<bool, Stuck> {
        match (self.answers[replica], self.latest()) {
            (Answer::Silent, _) => Err(Stuck::NoQuorum),
            (Answer::Damaged(_) | Answer::Quarantined(_), _) => Ok(true),
            (Answer::Sound(_), _) if !is_unborn => Ok(true),
            (Answer::Sound(_), Err(Stuck::NoQuorum)) if !self.damaged().is_empty() => Ok(true),
            (Answer::Sound(own), latest) => Ok(own.rank >= latest?),
        }
    }
}
