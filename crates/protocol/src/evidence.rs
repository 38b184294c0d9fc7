//! What a step owes for doing without a replica.
//!
//! Two replicas are a quorum, and a step goes on with two as soon as the third is a little late. That is its own
//! choice, so it must cost no answer. [`Heard::lack`] says what such a step needs besides its two slots.
//!
//! **One of the two may have forgotten a write that the other never got.** So whoever answers from a state that a replica
//! may lack first leaves a **commit note** of its rank, apart from the slots ([`Heard::note_takers`]). Any two replicas then
//! show that state or its note, even if one slot has gone back. A step that finds only the note must hear the third.
//!
//! **The third may hold a write that is still open.** A primary keeps a state that nobody has copied, and whoever hears
//! it next commits it. That is harmless but for an export: a write from before its announcement has kept nothing, so it
//! counts as before the [cut](crate::cut), whenever it is committed. No call may therefore miss it after the cut, and
//! leave it open. A committed state of a later view takes it in, or leaves it out for good.

use crate::agreement::Heard;
use crate::rank::Rank;
use crate::replica::{PerReplica, Replica, ReplicaSet};

/// What a step has read of a bucket's commit notes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Notes {
    read: ReplicaSet,
    ranks: PerReplica<Option<Rank>>,
}

impl FromIterator<(Replica, Option<Rank>)> for Notes {
    /// Each replica whose note was read, with the rank in it if it had one.
    fn from_iter<I: IntoIterator<Item = (Replica, Option<Rank>)>>(each: I) -> Notes {
        let mut notes = Notes::default();
        for (replica, noted) in each {
            (notes.read, notes.ranks[replica]) = (notes.read.with(replica), noted);
        }
        notes
    }
}

impl Notes {
    fn name(&self, is_wanted: impl Fn(Rank) -> bool) -> bool {
        self.ranks.0.into_iter().flatten().any(is_wanted)
    }

    /// Whether they show that the state at `rank` is committed, and [secured](crate::witness).
    pub fn vouch_for(&self, rank: Rank) -> bool {
        self.name(|noted| noted.view == rank.view && noted >= rank)
    }
}

/// Whether neither of two states can descend from the other, because the one of the later view has not got further.
/// Both are committed only if a replica has forgotten its promise. A step that finds the note of such a rival, where it
/// would leave its own, must not answer.
pub fn are_rivals(one: Rank, other: Rank) -> bool {
    let (earlier, later) = (one.min(other), one.max(other));
    earlier != later && earlier.generation() == later.generation() && earlier.seq >= later.seq
}

/// What a step must see to before it goes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lack {
    /// It must read the notes of these replicas.
    Notes(ReplicaSet),
    /// It must hear the [missing](Heard::missing) replica, unless it has only read the slots too early.
    Third,
    /// It must commit a state on the replicas that it has heard, which ends any view that the other one leads.
    NewState,
}

impl Heard {
    /// The replicas that exist, and have not been heard sound.
    #[inline]
    pub fn missing(&self) -> ReplicaSet {
        self.group.members().minus(self.sound())
    }

    /// What a step that has heard a quorum still lacks, before it answers from the latest state or builds on it.
    /// `beside_cut` is the committed rank that it would answer from, if an export's cut may have been made.
    #[inline]
    pub fn lack(&self, notes: Notes, beside_cut: Option<Rank>) -> Option<Lack> {
        let (missing, top) = (self.missing(), self.top()?);
        let unread = self.sound().minus(notes.read).without(Replica::Incoming);
        // A later view has begun with a promise of a replica that was heard, or with a new generation.
        let is_open = |rank: Rank| {
            self.lowest_open_view() > rank.view
                || !(missing & self.group.at(self.group.primary(rank.view))).is_empty()
        };
        if missing.is_empty() {
            None
        } else if !unread.is_empty() {
            Some(Lack::Notes(unread))
        } else if notes.name(|noted| noted > top || are_rivals(noted, top)) {
            Some(Lack::Third)
        } else {
            beside_cut.is_some_and(is_open).then_some(Lack::NewState)
        }
    }

    /// The replicas that need the note of the state at `rank`, which two hold, before a call answers from it. Those are
    /// its holders. If one of them is not `in_reach`, nobody knows that it has the note, so the replica that lags gets one.
    /// `None` if too few are in reach.
    pub fn note_takers(&self, rank: Rank, in_reach: ReplicaSet) -> Option<ReplicaSet> {
        let holders = self.holding(|vote| vote.rank.view == rank.view && vote.rank >= rank);
        let choices = [holders, self.sound()].map(|replicas| self.group.positions_in(replicas & in_reach));
        let positions = choices.into_iter().find(|positions| positions.len() >= 2)?;
        Some(positions.iter().fold(ReplicaSet::EMPTY, |set, position| set | self.group.at(position)))
    }
}
