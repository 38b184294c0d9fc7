//! What an attempt to write must do about the time: [check its clock](crate::clock_checks), and not swap too late.

use std::rc::Rc;
use std::time::Duration;

use fabric::Ticket;
use layout::State;
use protocol::Replica;
use replica::{Fault, PoolTime, Step};

use super::apply::Applied;
use crate::call::{Batch, Call};
use crate::shared::Shared;

/// One attempt's check of the clock. Its methods are called in their order here.
pub struct ClockCheck<'a> {
    shared: &'a Shared,
    step: &'a Step,
    with_look: Option<(Replica, Ticket)>,
    with_record: Option<(Replica, Ticket)>,
    meets_deadline: bool,
    is_done: bool,
}

impl<'a> ClockCheck<'a> {
    pub fn beside_look(shared: &'a Shared, step: &'a Step) -> ClockCheck<'a> {
        let with_look = shared.clock_checks.lifetimes.asks().then(|| step.ask_clock()).flatten();
        ClockCheck { shared, step, with_look, with_record: None, meets_deadline: false, is_done: false }
    }

    /// The record is about to be read from `source`.
    pub fn beside_record(&mut self, batch: &Batch, source: Replica) {
        let may_meet_deadline = batch.iter().any(|call| call.needs.minds_deadlines());
        if has_used_time(batch) || (may_meet_deadline && self.shared.clock_checks.deadlines.asks()) {
            self.with_record = self.step.ask_clock_on(source);
        }
    }

    pub async fn before_run(&mut self, batch: &Batch, base: &State) -> Result<(), Fault> {
        self.meets_deadline = meets_deadline(batch, base);
        if self.meets_deadline {
            self.shared.clock_checks.deadlines.note();
        }
        self.is_done = self.meets_deadline || has_used_time(batch);
        if self.is_done { self.step.finish_check_of_clock(self.with_record.take()).await } else { Ok(()) }
    }

    /// Fails if the run has used a time that turns out to be in doubt. One that `needs_guard` is repeated anyway.
    pub async fn after_run(&mut self, batch: &Batch, run: &Applied, needs_guard: bool) -> Result<(), Fault> {
        if run.time_used.is_some_and(PoolTime::is_vague) {
            Box::pin(await_new_doubt(self.step, batch)).await?;
        }
        let uses_time = self.meets_deadline || run.told_time || (needs_guard && run.time_used.is_some());
        batch.iter().for_each(|call| call.uses_time.set(uses_time));
        let Some(then) = run.time_used.filter(|_| !self.is_done && !needs_guard) else { return Ok(()) };
        self.shared.clock_checks.lifetimes.note();
        let asked = self.with_look.take().filter(|_| !run.told_time).or(self.with_record.take());
        self.step.finish_check_of_clock(asked).await?;
        if self.step.context().clock.now().is_wider_than(then) { Err(Fault::Raced) } else { Ok(()) }
    }
}

fn has_used_time(batch: &Batch) -> bool {
    batch.iter().any(|call| call.uses_time.get())
}

/// Whether some call must know if its key has expired.
fn meets_deadline(batch: &Batch, base: &State) -> bool {
    let asks = |call: &&Rc<Call>| call.needs.minds_deadlines();
    let is_asked_for =
        |key| batch.iter().filter(asks).flat_map(|call| &call.keys).any(|&(_, named)| named == key);
    base.entries.iter().any(|entry| entry.expires_at_ms.is_some() && is_asked_for(entry.fingerprint))
}

/// For a batch that has run in a doubt about the time. If that has come up since one of its calls began, the call has not
/// waited for the other clocks. Then it does so here, and the batch must run again.
async fn await_new_doubt(step: &Step, batch: &Batch) -> Result<(), Fault> {
    let began = batch.iter().map(|call| call.began).min().unwrap_or_default();
    let swap_by = batch.iter().map(|call| call.swap_by).min().unwrap_or_default();
    if step.context().clock.await_late_agreement(began, swap_by).await { Err(Fault::Raced) } else { Ok(()) }
}

/// A call that has been refused in the meantime must not be applied after all. Nor must one whose time is up,
/// which no tick has seen yet if the thread was paused, or one that could end unknown.
pub fn is_in_time(shared: &Shared, batch: &Batch) -> bool {
    let now = shared.host().now();
    // The network may have turned out slower than it seemed when the call began.
    batch
        .iter()
        .filter(|call| call.has_changed() && now >= shared.swap_by(call))
        .for_each(|call| call.time_out());
    batch.iter().all(|call| if call.has_changed() { call.can_swap_at(now) } else { call.outlives(now) })
}

/// Whether the time at which a batch ran is too long ago for its swap, as after a pause. A time to live would have lost
/// that much. The next run is given longer, in case the run itself is slow.
pub fn is_old(step: &Step, batch: &Batch, then: PoolTime) -> bool {
    let context = step.context();
    let age = Duration::from_millis(context.clock.now().unix_ms().saturating_sub(then.unix_ms()));
    let before = batch.iter().map(|call| call.time_aged.replace(age)).max().unwrap_or_default();
    age > (context.suspect_after() + before * 2).min(context.timing.clock.tolerance / 2)
}
