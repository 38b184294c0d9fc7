//! Which branches of the rules a search has reached. A search that passes proves nothing about the others.
//!
//! These are the model's "sometimes" properties. They are kept beside the worlds and not in them, because
//! remembering the last branch would multiply the number of worlds.

use std::sync::atomic::{AtomicU32, Ordering};

use protocol::{Copying, Fate, Need, Read, Stuck, Write};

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
    StuckWithoutQuorum, StuckOnOldMap, StuckOvertaken,
    ReadCommitted, ReadCopies, ReadProposesAgain,
    WriteContinuesView, ViewChangeOnFences, ViewChangeWithOnePromise, ViewChangeWithMorePromises,
    CopyDone, CopySwaps, CopyRefused,
    FateApplied, FateDropped, FateUnknown,
    CatchUpPasses, CatchUpRaises, CatchUpCommits, CatchUpQuarantines, CatchUpWaits, CatchUpRestores,
    RejoinEnds, MoveEnds, RetirementEnds, PassRepeats, DiskBelieved, OldDiskBelieved, RepairReplaces,
}

impl Branch {
    pub fn of_stuck(stuck: Stuck) -> Branch {
        match stuck {
            Stuck::NoQuorum => Branch::StuckWithoutQuorum,
            Stuck::OldMap => Branch::StuckOnOldMap,
            Stuck::Overtaken => Branch::StuckOvertaken,
        }
    }

    pub fn of_read(read: Read) -> Branch {
        match read {
            Read::Committed(_) => Branch::ReadCommitted,
            Read::Copy(_) => Branch::ReadCopies,
            Read::ProposeAgain(_) => Branch::ReadProposesAgain,
        }
    }

    pub fn of_write(write: Write) -> Branch {
        match write.promises.len() {
            0 if write.rank.view == write.base.view => Branch::WriteContinuesView,
            0 => Branch::ViewChangeOnFences,
            1 => Branch::ViewChangeWithOnePromise,
            _ => Branch::ViewChangeWithMorePromises,
        }
    }

    pub fn of_copy(copying: Copying) -> Branch {
        match copying {
            Copying::Done => Branch::CopyDone,
            Copying::Swap => Branch::CopySwaps,
            Copying::Refused => Branch::CopyRefused,
        }
    }

    pub fn of_need(need: &Need) -> Branch {
        match need {
            Need::Nothing(_) => Branch::CatchUpPasses,
            Need::Raise(_) => Branch::CatchUpRaises,
            Need::Commit => Branch::CatchUpCommits,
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
