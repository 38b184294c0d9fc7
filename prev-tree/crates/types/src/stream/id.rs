//! The ids of a stream's entries.

use std::fmt;

use crate::error::{Error, Result};

/// Names an entry. Ids rise from each entry to the next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Id {
    /// Unless its writer chose it, about when the entry was added, in milliseconds since 1970.
    pub ms: u64,
    /// Tells the entries of one millisecond apart.
    pub seq: u64,
}

impl Id {
    /// Below that of any entry.
    pub const MIN: Id = Id { ms: 0, seq: 0 };
    /// The highest that there can be.
    pub const MAX: Id = Id { ms: u64::MAX, seq: u64::MAX };

    fn offset(self, step: i128) -> Option<Id> {
        let number = (u128::from(self.ms) << 64 | u128::from(self.seq)).checked_add_signed(step)?;
        Some(Id { ms: (number >> 64) as u64, seq: number as u64 })
    }

    /// The lowest id above this one.
    pub fn next(self) -> Option<Id> {
        self.offset(1)
    }

    /// The highest id below this one.
    pub fn previous(self) -> Option<Id> {
        self.offset(-1)
    }
}

impl fmt::Display for Id {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}-{}", self.ms, self.seq)
    }
}

/// Which id a new entry is to get.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NewId {
    /// The first of the present millisecond, or the next if the stream has got that far.
    Auto,
    /// The next of this millisecond.
    Within(u64),
    /// This one.
    Exactly(Id),
}

impl NewId {
    pub(super) fn after(self, last: Id, now_ms: impl FnOnce() -> u64) -> Result<Id> {
        let next = last.next().ok_or(Error::Refused(
            "The stream has exhausted the last possible ID, unable to add more items",
        ))?;
        match self {
            NewId::Auto => Ok(next.max(Id { ms: now_ms(), seq: 0 })),
            NewId::Within(ms) if ms >= next.ms => Ok(next.max(Id { ms, seq: 0 })),
            NewId::Exactly(id) if id >= next => Ok(id),
            _ => Err(Error::Refused(
                "The ID specified in XADD is equal or smaller than the target stream top item",
            )),
        }
    }
}
