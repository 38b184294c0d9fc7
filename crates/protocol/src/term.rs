//! How leaders, maps and disks are ordered in time.

use serde::{Deserialize, Serialize};

/// One spell of one mender's leadership.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Term(pub u64);

impl Term {
    /// The term of a leader that has found these on the boxes.
    pub fn after(found: impl Iterator<Item = Term>) -> Term {
        Term(found.max().unwrap_or_default().0 + 1)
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

/// Rises several times a second while a mender leads. The default is no stamp at all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Stamp {
    /// The term that gave it.
    pub term: Term,
    /// Rises within that term.
    pub round: u64,
}

impl Stamp {
    /// Whether a disk with this stamp is as new as anybody knows it to have been. `noted` is the highest note of the
    /// box's stamp that has been found, and `lowest` is from the map that last had the box formatted.
    pub fn is_good(self, noted: Stamp, lowest: Stamp) -> bool {
        self > Stamp::default() && self >= noted && self >= lowest
    }
}
