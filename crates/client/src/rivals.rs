//! What a batch of writes does about other servers that want its bucket. This is the only place where the plain path
//! of [`write`](crate::write) meets the speed-ups [`absorb`], [`back_off`](crate::back_off) and [`combine`](crate::combine).

use layout::{Bucket, State};
use replica::{Fault, Step, write};

use crate::absorb;
use crate::call::{Batch, Call, Origin};
use crate::error::Error;
use crate::shared::Shared;

/// Comes before each attempt of a batch that has lost this many `races`. It waits if the bucket is contended.
pub async fn give_way(shared: &Shared, bucket: Bucket, batch: &Batch, races: u32) {
    if races > 0 {
        shared.hot.note_loss(bucket);
        if !batch.iter().any(|call| call.origin == Origin::Combined) {
            shared.hot.note_rival(shared.context(), bucket);
        }
        send_back(shared, bucket, batch, |call| has_raced_enough(shared, call, batch));
    }
    if crate::trial("no-back-off") {
        return;
    }
    let Some(window) = shared.hot.window(shared.context(), bucket) else { return };
    let open = batch.iter().filter(|call| call.is_open());
    // Others wait for a combined increment, and a get is never made to wait.
    let is_urgent = open.clone().any(|call| matches!(call.origin, Origin::Get | Origin::Combined));
    let Some(deadline) = open.map(|call| call.deadline).min().filter(|_| !is_urgent) else { return };
    let time_left = deadline.saturating_sub(shared.host().now());
    // Whoever has lost many races tries more often, so that nobody is unlucky for long.
    let pause = shared.host().jitter((window / (races + 1)).min(time_left / 4));
    Box::pin(shared.host().sleep(pause)).await;
}

/// Like [`write::look`], but it ends the puts that another server's put stands in for, and drops them from `batch`.
pub async fn look(shared: &Shared, step: &Step, batch: &mut Batch, races: u32) -> Result<(), Fault> {
    if step.has_inherited() {
        // States above those that it has heard of may have been committed before its calls began.
        return write::look(step).await;
    }
    if races == 0
        && !crate::trial("no-watch")
        && !crate::trial("no-absorb")
        && shared.overtaking.begin(step, batch)
    {
        Box::pin(absorb::watch(&shared.overtaking, step, batch, shared.views.guess(step.bucket))).await?;
        if batch.is_empty() {
            return Ok(());
        }
    }
    write::look(step).await?;
    if crate::trial("no-absorb") {
        return Ok(());
    }
    absorb::absorb(&shared.overtaking, step, batch).await
}

/// Takes the advice that the last writer has left in `state`, and leaves its own for the next. An error means that
/// some calls have left the batch, so that the state must not be written.
pub fn advise(
    shared: &Shared,
    step: &Step,
    state: &mut State,
    batch: &Batch,
    races: u32,
) -> Result<(), Fault> {
    state.blind = absorb::is_blind(batch, state);
    // Winning this race would cost the combining server a turn, and all who wait on it.
    if state.contention.combined
        && send_back(shared, step.bucket, batch, |call| call.origin == Origin::Counter)
    {
        return Err(Fault::Raced);
    }
    state.contention = shared.hot.advise(shared.context(), step.bucket, state, batch, races);
    Ok(())
}

/// Whether an increment should stop racing. Nobody may start to wait for a combiner too late to be served.
fn has_raced_enough(shared: &Shared, call: &Call, batch: &Batch) -> bool {
    let enough = match call.origin {
        // A race that serves many calls is worth running more often.
        Origin::Counter => shared.combine_after_races.saturating_add(batch.len().ilog2()),
        // A combiner never backs off, so an increment that went on racing one could starve.
        Origin::Unserved => 3,
        // Its own server must have the receipt before it gives up, or it could only say "unknown".
        Origin::Combined => 8,
        Origin::Write | Origin::Get => return false,
    };
    call.races.get() >= enough
}

/// Ends some increments as `Busy`, which has them posted for a combiner. Returns whether there were any.
fn send_back(shared: &Shared, bucket: Bucket, batch: &Batch, goes: impl Fn(&Call) -> bool) -> bool {
    let leaving = batch.iter().filter(|call| call.is_open() && goes(call) && !crate::trial("no-combine"));
    let are_any = leaving.map(|call| call.fail(Error::Busy)).count() > 0;
    if are_any {
        shared.hot.keep_combining(bucket, true, shared.host().now());
    }
    are_any
}
