//! A write that depends on the time takes effect at that time, however long its swap is on its way. To count a time to live is
//! not to depend on the time in this sense: see [`Expiry::After`](crate::Expiry::After).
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
//! [`protocol::guard`] decides which of these a batch does.
//!
//! A guard is no lock. Any write may lift it, and nearly every write does. But readers first wait for about as long as
//! its writer has said that it needs, or they would spoil every try of one that is slower than they are.

use std::cell::Cell;
use std::rc::Rc;

use fabric::Time;
use layout::{Patience, State, Tier};
use protocol::guard::lets_read;
use protocol::{Heard, Rank};
use replica::register::{self, Committed};
use replica::{Fault, Retry, Step};

use crate::shared::Shared;

/// From its guard to its swap a writer copies, checks the clock and prepares. With flushes that takes up to this long.
const SWAP_ROUND_TRIPS: u32 = 8;
/// A bucket that nobody has written for this long is no longer hot.
const NEXT_WRITE_ROUND_TRIPS: u32 = 16;
const LOOKS_MAX: u32 = 2;
/// To lift a guard takes no longer than this many looks.
const LOOKS_FOR_A_WRITE: u32 = 8;

/// A reader looks again before it writes, for the write that it would spoil is usually about to land. But the writer may
/// be dead, and then nobody gets an answer until some reader has kept the time to write.
pub fn may_look_again(step: &Step, looks: u32) -> bool {
    looks < LOOKS_MAX && step.leaves_time_for(LOOKS_FOR_A_WRITE)
}

/// What a writer asks of readers.
pub fn patience(step: &Step) -> Patience {
    Patience::at_least(step.context().round_trip.get() * SWAP_ROUND_TRIPS)
}

/// Since when a reader has been waiting for guards.
#[derive(Default)]
pub struct Wait(Cell<Option<Time>>);

impl Wait {
    /// Pauses, and fails so that the reader looks again, until it is time to lift the guard of `state`. Its writer may be
    /// dead, and no call may fail for that. So most of the time until `deadline` is kept.
    pub async fn give_way(&self, step: &Step, state: &State, deadline: Time) -> Result<(), Fault> {
        let host = &step.context().host;
        let since = self.0.get().unwrap_or(host.now());
        self.0.set(Some(since));
        let waited = host.now() - since;
        let patience = state.patience.time().min(deadline.saturating_sub(since) / 3);
        if waited >= patience || !step.leaves_time_for(LOOKS_FOR_A_WRITE) {
            return Ok(());
        }
        host.sleep((waited / 4).min(step.context().suspect_after())).await;
        Err(Fault::Raced)
    }
}

/// One read of a whole bucket, over all its steps.
#[derive(Default)]
pub struct Listing {
    ceiling: Cell<Option<Rank>>,
    looks: Cell<u32>,
    wait: Wait,
}

impl Listing {
    /// One that gets the room to lift a guard as a get does, even with no meta and no mender.
    pub fn new(shared: &Shared, deadline: Time) -> Listing {
        shared.sweeps.want_until(deadline);
        Listing::default()
    }

    /// A committed state that it may answer from. If a guard stays in its way, it lifts that.
    pub async fn reach(&self, step: &Step) -> Result<(Committed, State), Fault> {
        let (committed, state) = register::read_state(step).await?;
        if step.is_unborn(state.rank, state.unborn) {
            return Err(Fault::Unborn);
        }
        self.ceiling.set(self.ceiling.get().or(step.judge(Heard::ceiling)));
        if !state.guarded || lets_read(state.rank, self.ceiling.get()) {
            return Ok((committed, state));
        }
        if may_look_again(step, self.looks.replace(self.looks.get() + 1)) {
            return Err(Fault::Raced);
        }
        self.wait.give_way(step, &state, step.last_deadline()).await?;
        Box::pin(lift(step)).await
    }
}

async fn lift(step: &Step) -> Result<(Committed, State), Fault> {
    let plan = register::plan(step)?;
    register::advance(step, plan, Tier::Settle, |state| (state.guarded, state.patience) = Default::default())
        .await
}

/// For a writer that has left its guard for the next. If a replica has missed that state, and no next writer comes, it lifts
/// the guard itself. Should another box be lost, a reader would need room for all that the replica has missed.
pub fn lift_if_left(shared: &Rc<Shared>, step: &Step, rank: Rank) {
    if step.judge(|heard| heard.holding(|vote| vote.rank >= rank)).includes(step.group().members()) {
        return;
    }
    let (node, wait) = (shared.node.clone(), step.context().round_trip.get() * NEXT_WRITE_ROUND_TRIPS);
    let retry = Retry::new(&node, step.bucket, shared.host().now() + wait + shared.timeout);
    shared.spawn_awaited(async move {
        node.context.host.sleep(wait).await;
        let lift_if_latest = async |step: &Step| {
            register::look(step).await?;
            if step.heard().latest()? == rank { lift(step).await.map(drop) } else { Ok(()) }
        };
        _ = retry.run(lift_if_latest).await;
    });
}
