//! Which branches of the rules a search has reached. A search that passes proves nothing about the others.
//!
//! These are the model's "sometimes" properties. They are kept beside the worlds and not in them, because
//! remembering the last branch would multiply the number of worlds.

use std::sync::atomic::{AtomicU32, Ordering};

use protocol::{Fate, Heard, Need, Next, Stuck};

macro_rules! branches {
    ($($name:ident),* $(,)?) => {
        /// One outcome of one rule.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Branch { $($name),* }

        impl Branch {
            pub const ALL: &[Branch] = &[$(Branch::$name),*];
        }
    };
}

branches! {
    StuckWithoutQuorum, StuckOnOldMap, StuckUndecided,
    Done, CalmCommit, FirmCommit, PairCommits, Fills, Advances, PairAdvances, HearsAgain,
    GetFromTwo, ZoneIsCalmed, Folds,
    FateApplied, FateDropped, FateUnknown,
    CatchUpPasses, CatchUpRaises, CatchUpCommits, CatchUpQuarantines, CatchUpWaits, CatchUpRestores, PassesBesideFullBox,
    RejoinEnds, MoveEnds, PassRepeats, DiskBelieved, OldDiskBelieved, RepairReplaces,
}

impl Branch {
    pub fn of_stuck(stuck: Stuck) -> Branch {
        match stuck {
            Stuck::NoQuorum => Branch::StuckWithoutQuorum,
            Stuck::OldMap => Branch::StuckOnOldMap,
            Stuck::Undecided => Branch::StuckUndecided,
        }
    }

    pub fn of_next(next: Next, heard: &Heard) -> Branch {
        match next {
            Next::Done(_) => Branch::Done,
            Next::Commit { seal, .. } if !seal.is_empty() => Branch::PairCommits,
            Next::Commit { .. } if heard.holding(|vote| vote.round.is_firm).is_empty() => Branch::CalmCommit,
            Next::Commit { .. } => Branch::FirmCommit,
            Next::Swap { seal, .. } if !seal.is_empty() => Branch::PairAdvances,
            Next::Swap { vote, .. } if heard.holding(|it| *it == vote).is_empty() => Branch::Advances,
            Next::Swap { .. } => Branch::Fills,
            Next::Hear(_) => Branch::HearsAgain,
        }
    }

    pub fn of_need(need: &Need) -> Branch {
        match need {
            Need::Nothing(_) => Branch::CatchUpPasses,
            Need::Raise(_) => Branch::CatchUpRaises,
            Need::Commit(_) => Branch::CatchUpCommits,
            Need::Quarantine(_) => Branch::CatchUpQuarantines,
            Need::Wait => Branch::CatchUpWaits,
        }
    }

    pub fn of_fate(fate: Fate) -> Branch {
        match fate {
            Fate::Applied => Branch::FateApplied,
            Fate::Dropped => Branch::FateDropped,
            Fate::Unknown => Branch::FateUnknown,
        }
    }
}

#[derive(Default)]
pub struct Coverage(AtomicU32);

impl Coverage {
    pub fn note(&self, branch: Branch) {
        // Nearly every call finds the bit set, and a read does not make the cores fight for the word.
        if !self.has(branch) {
            self.0.fetch_or(1 << branch as u32, Ordering::Relaxed);
        }
    }

    pub fn has(&self, branch: Branch) -> bool {
        self.0.load(Ordering::Relaxed) & 1 << branch as u32 != 0
    }
}
