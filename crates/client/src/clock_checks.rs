//! A speed-up: a call that rests on the time [checks the clock](replica::Step::check_clock) in a frame that it sends anyway.
//!
//! It must ask before it knows that it will need the answer. So it asks if this server's calls have lately needed one.
//! A wrong guess costs a small read or a round trip, and decides nothing.
//!
//! | the call | its check must be sent after | so it travels with |
//! |---|---|---|
//! | counts a time to live | the call began | the look |
//! | finds a key alive | the commit of that state | the read of the record |
//! | finds a key alive that was in the cache, and so committed, when it began | the call began | the look |

use std::cell::Cell;

/// A need that is rarer than this does not show in the slowest 1% of calls.
const CALLS_REMEMBERED: u16 = 256;

/// Whether one of the last few calls has needed something.
#[derive(Default)]
pub struct Lately(Cell<u16>);

impl Lately {
    #[inline]
    pub fn note(&self) {
        self.0.set(CALLS_REMEMBERED);
    }

    /// Counts one call, and returns whether that should ask ahead.
    #[inline]
    pub fn asks(&self) -> bool {
        self.0.replace(self.0.get().saturating_sub(1)) > 0
    }
}

#[derive(Default)]
pub struct ClockChecks {
    /// Calls count a time to live.
    pub lifetimes: Lately,
    /// Calls meet a key that has a deadline.
    pub deadlines: Lately,
}
