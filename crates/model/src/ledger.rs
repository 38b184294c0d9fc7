//! What no step can see: every state that was ever made, and which of them anybody has taken for committed.
//!
//! A bucket is linearizable if the committed states form one chain, and no step answers from a state below the
//! one that was last committed when it began. A write is made into one state at most, so it is in that chain
//! at most once.

use protocol::{Fate, Mark, Rank, doubt};
use smallvec::{SmallVec, smallvec};

/// A promise that is broken. The worst come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Violation {
    /// Two states were taken for committed, and neither descends from the other. A write is lost.
    Fork,
    /// A quorum did not show a state that was committed before the step began.
    StaleRead,
    /// A ceiling was below a state that was committed before the step began. A put is absorbed by an older one.
    LowCeiling,
    /// A call beside an export would answer, and leave a later state for somebody else to commit.
    WriteLeftOpen,
    /// A write in doubt would be told the wrong fate.
    WrongFate,
    /// The map gave up the last replica that had a committed state.
    LastCopyGivenUp,
    /// A replica has retired, and a committed state is not on both that stay.
    SecondCopyGivenUp,
    /// Two states have one rank.
    RankGivenTwice,
    /// A swap took a replica back to a lower rank.
    WentBack,
    /// Only single bits have flipped, and yet a replica is quarantined. That may take an operator to undo.
    NeedlessQuarantine,
    /// A fresh step that hears two sound and active positions cannot read or cannot write.
    Unavailable,
}

/// Names a state by its place in the ledger, because a broken rule may give two states one rank.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StateId(u8);

impl StateId {
    /// The empty bucket that every replica starts with.
    pub const INITIAL: StateId = StateId(0);
}

/// A set of states.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct StateSet(u16);

impl StateSet {
    pub fn with(self, state: StateId) -> StateSet {
        StateSet(self.0 | 1 << state.0)
    }

    pub fn union(self, other: StateSet) -> StateSet {
        StateSet(self.0 | other.0)
    }

    pub fn contains(self, state: StateId) -> bool {
        self.0 & 1 << state.0 != 0
    }

    pub fn iter(self) -> impl Iterator<Item = StateId> {
        let end = u16::BITS - self.0.leading_zeros();
        (0..end as u8).map(StateId).filter(move |&state| self.contains(state))
    }
}

impl From<StateId> for StateSet {
    fn from(state: StateId) -> StateSet {
        StateSet::default().with(state)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Entry {
    rank: Rank,
    /// The state itself and all its ancestors.
    line: StateSet,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Ledger {
    entries: SmallVec<[Entry; 4]>,
    committed: StateId,
}

impl Ledger {
    pub fn new() -> Ledger {
        let initial = Entry { rank: Rank::default(), line: StateId::INITIAL.into() };
        Ledger { entries: smallvec![initial], committed: StateId::INITIAL }
    }

    /// How many states have been made.
    pub fn writes(&self) -> usize {
        self.entries.len() - 1
    }

    pub fn states(&self) -> impl Iterator<Item = StateId> + use<> {
        (0..self.entries.len() as u8).map(StateId)
    }

    pub fn rank(&self, state: StateId) -> Rank {
        self.entries[usize::from(state.0)].rank
    }

    fn line(&self, state: StateId) -> StateSet {
        self.entries[usize::from(state.0)].line
    }

    /// The latest state that anybody has taken for committed.
    pub fn committed(&self) -> StateId {
        self.committed
    }

    pub fn descends(&self, state: StateId, ancestor: StateId) -> bool {
        self.line(state).contains(ancestor)
    }

    /// The rank of the state that this one was made from.
    pub fn base_rank(&self, state: StateId) -> Rank {
        self.line(state).iter().filter(|&it| it != state).map(|it| self.rank(it)).max().unwrap_or_default()
    }

    pub fn has_rank(&self, rank: Rank) -> bool {
        self.entries.iter().any(|entry| entry.rank == rank)
    }

    pub fn make(&mut self, rank: Rank, parent: StateId) -> StateId {
        let state = StateId(self.entries.len() as u8);
        self.entries.push(Entry { rank, line: self.line(parent).with(state) });
        state
    }

    /// Somebody takes `state` for committed: it acknowledges a write, or answers a read.
    pub fn commit(&mut self, state: StateId) -> Result<(), Violation> {
        if self.descends(state, self.committed) {
            self.committed = state;
        }
        if self.descends(self.committed, state) { Ok(()) } else { Err(Violation::Fork) }
    }

    /// Every answer of [`doubt::fate`] that a writer could get now, each with the true one.
    ///
    /// Any writer may be in doubt, and may see any committed state with any part of its view history. Since
    /// the committed states form one chain, what is true of such a state stays true.
    pub fn fates(&self, mut each: impl FnMut(Fate, Fate)) {
        let mark = |state: StateId| Mark { rank: self.rank(state), author: u64::from(state.0) + 1 };
        for committed in self.line(self.committed).iter() {
            let line: SmallVec<[Mark; 8]> = self.line(committed).iter().map(mark).collect();
            let mut judge = |own: Mark, won: bool| {
                let truth = if line.contains(&own) { Fate::Applied } else { Fate::Dropped };
                if own.rank <= self.rank(committed) {
                    for_each_history(&line, |committed, ancestors| {
                        each(doubt::fate(own, won, committed, ancestors), truth);
                    });
                }
            };
            for state in self.states() {
                judge(mark(state), true);
                judge(mark(state), false);
                // An attempt that aimed at the same rank and lost its swap.
                judge(Mark { rank: self.rank(state), author: u64::MAX }, false);
            }
        }
    }
}

/// The last mark of `line` with each subset of the others, once with their authors and once without.
fn for_each_history(line: &[Mark], mut each: impl FnMut(Mark, &[Mark])) {
    let (&last, ancestors) = line.split_last().expect("a line holds its own state");
    // No view history is longer than this, and the subsets of a long line would take too long.
    let ancestors = &ancestors[ancestors.len().saturating_sub(5)..];
    for subset in 0..1u32 << ancestors.len() {
        let chosen = (0..ancestors.len()).filter(|index| subset & 1 << index != 0);
        let mut marks: SmallVec<[Mark; 8]> = chosen.map(|index| ancestors[index]).collect();
        each(last, &marks);
        marks.iter_mut().for_each(|mark| mark.author = 0);
        each(Mark { author: 0, ..last }, &marks);
    }
}
