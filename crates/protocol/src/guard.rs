//! What a batch of calls does once it has run in a committed state, if a guard or the time is involved.
//!
//! A write that depends on the time builds only on a guarded state. A reader answers from a guarded state only if that was
//! committed after the reader began, and otherwise writes, so that a late swap loses. The client's `guard.rs` has the argument.

use crate::Rank;

/// What one run of a batch has done.
#[derive(Clone, Copy, Debug, Default)]
pub struct Run {
    /// It has changed some entry.
    pub has_changed: bool,
    /// Some change depends on the time. To count a time to live is not enough for that.
    pub rests_on_time: bool,
    /// Some call has learnt more of the time than that a deadline is still ahead.
    pub told_time: bool,
    /// It has left a newer [stamp](crate::clock::Stamp).
    pub has_stamped: bool,
    /// An earlier run has lost a race.
    pub has_raced: bool,
    /// Some call supersedes, and the state has not [outrun](crate::give_up::has_outrun) what was given up before it.
    pub must_supersede: bool,
}

/// The guard of the state that a batch has run in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    /// The state has none.
    Absent,
    /// It was committed after all the calls began.
    New,
    /// Its writer may have read the clock before some call began.
    Old,
}

/// What the batch does next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Next {
    /// It answers from the state.
    Answer,
    /// It answers once a quorum has shown again that the state is the latest, now that the clock has been read.
    Confirm,
    /// It has changed nothing, but a guard bars its answer. It writes, if that guard stays.
    Lift {
        /// It would write without the guard too, so to look again saves nothing.
        writes_anyway: bool,
    },
    /// It only sets a guard, and then runs again.
    Guard,
    /// It writes what it has made.
    Write,
}

/// Whether a call may answer from the committed, guarded state at `rank`. No state above its `ceiling` was committed
/// when it began.
pub fn lets_read(rank: Rank, ceiling: Option<Rank>) -> bool {
    ceiling.is_some_and(|ceiling| rank > ceiling)
}

impl Guard {
    /// That of the state at `rank`, for calls with these ceilings.
    pub fn of(is_guarded: bool, rank: Rank, mut ceilings: impl Iterator<Item = Option<Rank>>) -> Guard {
        if !is_guarded {
            Guard::Absent
        } else if ceilings.all(|ceiling| lets_read(rank, ceiling)) {
            Guard::New
        } else {
            Guard::Old
        }
    }
}

impl Run {
    /// How many states in a row have only superseded, once this run has written. So many had up to its base.
    pub fn unchanged_after(self, before: u32) -> u32 {
        if self.must_supersede && !self.has_changed { before.wrapping_add(1) } else { 0 }
    }

    /// What follows this run in a state with that `guard`.
    pub fn next(self, guard: Guard) -> Next {
        if self.has_changed {
            return if self.rests_on_time && guard == Guard::Absent { Next::Guard } else { Next::Write };
        }
        // On a bucket that keeps changing, only a swap can tie a state to a time.
        let writes_anyway = self.has_stamped || self.must_supersede || (self.told_time && self.has_raced);
        let is_barred = guard == Guard::Old || (guard == Guard::New && self.told_time);
        if is_barred {
            Next::Lift { writes_anyway }
        } else if writes_anyway {
            Next::Write
        } else if self.told_time {
            Next::Confirm
        } else {
            Next::Answer
        }
    }
}
