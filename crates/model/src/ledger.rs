//! What no step can see: every state that was ever made, and which of them anybody has taken for committed.
//!
//! A bucket is linearizable if the committed states form one chain, and no step answers from a state below the
//! one that was last committed when it began. A write is made into one state at most, so it is in that chain
//! at most once.

use protocol::{Credits, Fate, Rank, Round, Vote};
use smallvec::{SmallVec, smallvec};

/// A promise that is broken. The worst come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Violation {
    /// Two states were taken for committed, and neither descends from the other. A write is lost.
    Fork,
    /// A ceiling was below a state that was committed before the step began.
    StaleRead,
    /// A step built on a state, answered from it or copied it as decided, though nobody had seen it committed.
    TakenForCommitted,
    /// A write in doubt would be told the wrong fate.
    WrongFate,
    /// The map gave up the last replica that had a committed state.
    LastCopyGivenUp,
    /// A swap took a replica back to a lower level.
    WentBack,
    /// Only single bits have flipped, and yet a replica is quarantined. That may take an operator to undo.
    NeedlessQuarantine,
    /// A replica whose disk has passed cannot rejoin, because another is full.
    RejoinWaits,
    /// A step that is left alone with a quorum cannot read or cannot write.
    Unavailable,
}

/// Names a state by its place in the ledger.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StateId(u8);

impl StateId {
    /// The empty bucket that every replica starts with.
    pub const INITIAL: StateId = StateId(0);

    pub fn id(self) -> u64 {
        self.0.into()
    }
}

/// A set of states.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct StateSet(u16);

impl StateSet {
    pub fn with(self, state: StateId) -> StateSet {
        StateSet(self.0 | 1 << state.0)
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
    leap: u8,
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
        let initial = Entry { rank: Rank::default(), leap: 0, line: StateId::INITIAL.into() };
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

    pub fn is_committed(&self, state: StateId) -> bool {
        self.descends(self.committed, state)
    }

    /// Whether a rival of the state, or of one of its ancestors, has been committed.
    pub fn has_lost(&self, vote: Vote) -> bool {
        let state = StateId(vote.id as u8);
        !self.is_committed(state) && !self.descends(state, self.committed)
    }

    pub fn leap(&self, state: StateId) -> u64 {
        self.entries[usize::from(state.0)].leap.into()
    }

    /// The state that is made next.
    pub fn next(&self) -> StateId {
        StateId(self.entries.len() as u8)
    }

    /// Each birth has seen the parent at a later seq than the one before.
    pub fn make(&mut self, rank: Rank, parent: StateId, is_birth: bool) {
        let state = self.next();
        let leap = if is_birth { 10 * state.0 } else { 0 };
        self.entries.push(Entry { rank, leap, line: self.line(parent).with(state) });
    }

    /// Somebody takes `state` for committed: it acknowledges a write, or answers a read.
    pub fn commit(&mut self, state: StateId) -> Result<(), Violation> {
        if self.descends(state, self.committed) {
            self.committed = state;
        }
        if self.descends(self.committed, state) { Ok(()) } else { Err(Violation::Fork) }
    }

    /// Every answer of [`Credits::fate`] that an author could get now, each with the true one, and with whether any
    /// credit has been dropped.
    ///
    /// The author has not seen its commit, and any of the others may have. It may see any committed state, folded or not.
    pub fn fates(&self, mut each: impl FnMut(Fate, Fate, bool)) {
        let vote = |state: StateId| Vote { rank: self.rank(state), id: state.id(), round: Round::DECIDED };
        for own in self.states().skip(1) {
            let truth = if self.is_committed(own) { Fate::Applied } else { Fate::Dropped };
            let mut lists = vec![(Credits::default(), false)];
            for state in self.line(self.committed).iter() {
                let seq = self.rank(state).seq.max(self.leap(state));
                let folded = Credits { since: seq, given: Vec::new() };
                if self.rank(state).seq >= self.rank(own).seq {
                    for (credits, is_cut) in &lists {
                        each(credits.fate(vote(own), vote(state)), truth, *is_cut);
                    }
                    each(
                        folded.fate(vote(own), Vote::decided_at(Rank { seq, ..self.rank(state) })),
                        truth,
                        true,
                    );
                }
                lists.push((folded, true));
                for (credits, is_cut) in std::mem::take(&mut lists) {
                    for (author_knows, count) in
                        [(false, usize::MAX), (false, 1), (false, 0), (state != own, usize::MAX)]
                    {
                        let mut credits = credits.clone();
                        credits.build_on(vote(state), author_knows, || 0);
                        credits.keep(count);
                        let list = (credits, is_cut || count != usize::MAX);
                        lists.extend((!lists.contains(&list)).then_some(list));
                    }
                }
            }
        }
    }
}
