//! What time it is, when clocks may be wrong.
//!
//! The time is an interval, from the earliest to the latest clock that may be right. **A key is deleted only when the
//! earliest says so, and a new deadline counts from the latest.** So doubt can make a key last longer, but never
//! shorter. A call whose answer would differ within the interval is refused.
//!
//! A [`Timekeeper`] decides which clocks may be right. A majority of machines ends a doubt quickly, and any other ends
//! after a probation. Every clock here is given as its distance from the node's clock since boot, in milliseconds, and
//! so stands still while it runs true. journal/clocks.md has the reasons and the limits.

mod keeper;
mod probation;
mod stamp;
mod votes;

use serde::{Deserialize, Serialize};

pub use keeper::Timekeeper;
pub use stamp::Stamp;
pub use votes::{Vote, Voter, Votes};

/// A node follows a new majority, its first too, only once this many checks in a row have found it, and forgets a tie
/// as slowly. One check can miss voters, or count the last reading of a node that has died.
pub const CHECKS_REMEMBERED: usize = 4;

/// This node's clocks at one instant.
#[derive(Clone, Copy, Debug, Default)]
pub struct Own {
    /// Its clock since boot.
    pub steady_ms: i64,
    /// Its wall clock, less that.
    pub wall_ms: i64,
    /// How far the clock since boot is into its millisecond.
    pub steady_rest_us: u16,
    /// The same for the wall clock.
    pub wall_rest_us: u16,
}

/// A moment by the pool's clocks, in milliseconds since 1970. Only a [`Timekeeper`] makes one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PoolTime {
    earliest_ms: u64,
    /// The latest time by which the pool's deadlines may have been set.
    served_after_ms: u64,
    latest_ms: u64,
    /// The latest in microseconds, or later if a [`Stamp`] asks for that.
    told_us: u64,
    tolerance_ms: u64,
    is_vague: bool,
    is_bounded: bool,
    is_told: bool,
}

impl PoolTime {
    /// The time of a node that has heard no other clock. Any may be right.
    pub const UNKNOWN: PoolTime = PoolTime {
        earliest_ms: 0,
        served_after_ms: u64::MAX,
        latest_ms: 0,
        told_us: 0,
        tolerance_ms: 0,
        is_vague: true,
        is_bounded: false,
        is_told: false,
    };

    /// A time that nobody doubts.
    #[cfg(fuzzing)]
    pub fn exactly(ms: u64) -> PoolTime {
        PoolTime {
            earliest_ms: ms,
            served_after_ms: ms,
            latest_ms: ms,
            told_us: ms * 1000,
            tolerance_ms: 0,
            is_vague: false,
            is_bounded: true,
            is_told: true,
        }
    }

    /// Whether there is a deadline, and it has certainly passed.
    #[inline]
    pub fn has_passed(self, deadline_ms: Option<u64>) -> bool {
        deadline_ms.is_some_and(|deadline_ms| deadline_ms <= self.earliest_ms)
    }

    /// Whether a key with this deadline may be neither deleted nor served.
    #[inline]
    pub fn is_disputed(self, deadline_ms: Option<u64>) -> bool {
        self.is_vague
            && deadline_ms.is_some_and(|deadline_ms| deadline_ms <= self.served_after_ms)
            && !self.has_passed(deadline_ms)
    }

    /// Whether clocks that may be right disagree.
    #[inline]
    pub fn is_vague(self) -> bool {
        self.is_vague
    }

    /// Whether a doubt has come up since `then`, so that what was decided by that must be decided again.
    pub fn is_wider_than(self, then: PoolTime) -> bool {
        self.is_vague && !then.is_vague || !self.is_bounded && then.is_bounded
    }

    /// Where a time to live begins. A node that has just learnt of a pause of all its clocks, or whose step a majority is
    /// about to judge, cannot say until it has looked at the others' again.
    #[inline]
    pub fn start_ms(self) -> Option<u64> {
        self.is_bounded.then_some(self.told_us / 1000)
    }

    /// For a caller that asks for the time, unless that is in doubt. A time to live begins there too.
    #[inline]
    pub fn told_ms(self) -> Option<u64> {
        self.is_told.then_some(self.told_us / 1000)
    }

    /// The latest clock that may be right, for ages and stamps. Do not compare a key's deadline with it.
    #[inline]
    pub fn unix_ms(self) -> u64 {
        self.latest_ms
    }

    /// The earliest clock that may be right.
    pub fn earliest_ms(self) -> u64 {
        self.earliest_ms
    }
}

#[cfg(test)]
mod tests;
