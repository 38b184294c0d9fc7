//! A write that depends on the time takes effect at that time, however long its swap is on its way.
//!
//! Boxes have no clock, so they cannot refuse a swap that is late. Another write makes it lose, but a reader leaves no
//! trace, and would miss at a later time what then takes effect. So such a write first **guards** its bucket:
//!
//! 1. It builds only on a state that is [guarded](layout::State::guarded), and it reads the clock only once that state
//!    is committed.
//! 2. A reader answers from a guarded state only if that was committed after the reader began. Whoever builds on it then
//!    reads a later time, so the reader comes first.
//! 3. Any other reader writes. Either the late swap has won, and the reader sees it, or it loses.
//!
//! A guard is no lock. Any write may lift it, and nearly every write does.

use std::cell::Cell;

use layout::{State, Tier};
use protocol::{Heard, Rank, Read, View};
use replica::commit::settle;
use replica::{Fault, Step, write};

const LOOKS_MAX: u32 = 2;
/// To lift a guard takes no longer than this many looks.
const LOOKS_FOR_A_WRITE: u32 = 8;

/// A reader looks again before it writes, for the write that it would spoil is usually about to land. But the writer may
/// be dead, and then nobody gets an answer until some reader has kept the time to write.
pub fn may_look_again(step: &Step, looks: u32) -> bool {
    looks < LOOKS_MAX && step.leaves_time_for(LOOKS_FOR_A_WRITE)
}

/// Whether a call with this [ceiling](crate::call::Call::ceiling) may answer from the committed, guarded state at `rank`.
pub fn lets_read(rank: Rank, ceiling: Option<Rank>) -> bool {
    ceiling.is_some_and(|ceiling| rank > ceiling)
}

/// Whether the guarded state at `rank` is committed, if need be by this step's copy.
pub async fn stands(step: &Step, rank: Rank) -> bool {
    match step.judge(Heard::read) {
        Ok(Read::Committed(latest)) => latest == rank,
        Ok(Read::Copy(latest)) => latest == rank && settle(step, rank).await.is_ok(),
        _ => false,
    }
}

/// One read of a whole bucket, over all its steps.
#[derive(Default)]
pub struct Listing {
    ceiling: Cell<Option<Rank>>,
    looks: Cell<u32>,
}

impl Listing {
    /// A committed state that it may answer from. If a guard stays in its way, it lifts that.
    pub async fn reach(&self, step: &Step) -> Result<State, Fault> {
        let state = write::reach(step, Rank::default()).await?;
        if step.is_unborn(state.rank, state.unborn) {
            return Err(Fault::Unborn);
        }
        self.ceiling.set(self.ceiling.get().or(step.judge(Heard::ceiling)));
        if !state.guarded || lets_read(state.rank, self.ceiling.get()) {
            return Ok(state);
        }
        if may_look_again(step, self.looks.replace(self.looks.get() + 1)) {
            return Err(Fault::Raced);
        }
        let plan = write::plan(step, View::default())?;
        Box::pin(write::advance(step, plan, Tier::Settle, |state| state.guarded = false)).await
    }
}
