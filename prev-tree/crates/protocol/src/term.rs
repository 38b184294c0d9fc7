//! How leaders and maps are ordered in time.

use serde::{Deserialize, Serialize};

/// One spell of one mender's leadership.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Term(pub u64);

impl Term {
    /// The term of a leader that has found these on the boxes.
    pub fn after(found: impl Iterator<Item = Term>) -> Term {
        Term(found.max().unwrap_or_default().0 + 1)
    }

    /// A term above those of boxes that are left out, and may be up to `ahead` terms further. They may have leapt too,
    /// but at an earlier time, and an election takes more than a millisecond.
    pub fn leap(self, ahead: u64, unix_ms: u64) -> Term {
        // A clock beyond the year 2248 must not use up the terms.
        Term((self.0 + ahead).max(unix_ms.min(1 << 43)))
    }
}

/// Of two maps, an election takes the one with the higher ballot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ballot {
    /// The term that made the map.
    pub term: Term,
    /// One more than that of the map that it was made from.
    pub version: u64,
}

impl Ballot {
    /// Whether an election that finds this map the newest has missed one of the version that is known to have been
    /// `agreed`. A true majority never does. The voters that an operator has given up can be a false one.
    pub fn is_behind(self, agreed: u64) -> bool {
        self.version < agreed
    }
}
