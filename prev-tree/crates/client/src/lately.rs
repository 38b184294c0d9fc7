//! A call must ask for some things before it knows that it will need them. It does if this server's calls lately have.
//! A wrong guess costs a small read or a round trip, and decides nothing.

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
