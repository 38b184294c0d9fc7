//! Committing a state by copying it to the followers.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::task::Poll;

use futures::future::maybe_done;
use layout::{State, Tier};
use protocol::{Copying, Heard, Rank, Replica, ReplicaSet};

use crate::agreement::commit_note::{self, has_note};
use crate::agreement::twin::{self, Identity, Inquiry};
use crate::step::place::Placement;
use crate::step::voucher;
use crate::step::{Fault, Record, Step};

/// Copies a state that is durable on its primary to every follower, in [order](twin).
///
/// `taken` runs once the first follower has it, or the second in its place. `committed` runs once it is committed, and no prompt follower has
/// anything against it. The copy to a slow second follower goes on behind that call.
pub async fn commit(
    step: &Step,
    state: &State,
    taken: impl FnOnce(),
    committed: impl FnOnce(),
) -> Result<(), Fault> {
    let (is_committed, spoiled) = (Cell::new(false), Cell::new(ReplicaSet::EMPTY));
    let (proved, is_refused) = (Cell::new(ReplicaSet::EMPTY), Cell::new(false));
    let group = step.group();
    let [first, second] = group.followers(state.rank.view);
    let copy_to = async |follower, tier| {
        let copied = copy(step, follower, state, tier).await;
        // A mere promise on a replica that is moving in undoes nothing that the followers have taken.
        let has_say =
            follower != Replica::Incoming || step.summary(follower).is_some_and(|it| it.rank() >= state.rank);
        is_refused.update(|so_far| so_far || (has_say && matches!(copied, Err(Fault::Raced))));
        if copied? == Copied::MayHaveSpoiled {
            spoiled.update(|spoiled| spoiled.with(follower));
        }
        proved.update(|proved| proved.with(follower));
        is_committed.set(step.judge(|heard| heard.is_committed_by(proved.get(), state.rank)));
        Ok(())
    };
    let opposition = || {
        let refusal = is_refused.get().then_some(Fault::Raced);
        step.has_met_twin.get().then_some(Fault::Damaged).or(refusal)
    };
    let led = copy_to(first, Tier::Put).await;
    opposition().map_or(Ok(()), Err)?;
    if awaits_segment(&led) {
        // The second follower must wait.
        return led;
    }
    if led.is_err() {
        // Its record travels with the choice, and its box's check with the primary's. Both will be needed.
        step.ask_record(second, false);
        Box::pin(commit_note::choose(step, Identity::of(state))).await?;
        let primary = Box::pin(step.check_afresh(group.primary(state.rank.view).into()));
        // Nothing rests on it yet. If it is out, the first follower's last reserve or an incoming replica may still serve.
        let early = Box::pin(step.check_afresh(group.pair_in(second.into()) & step.usable()));
        let early = step.context().host.timeout(step.context().patience(), early);
        futures::join!(primary, early).0?;
    }
    let mut taken = Some(taken);
    let mut tell_if_taken = || taken.take_if(|_| is_committed.get()).map(|taken| taken());
    tell_if_taken();
    let incoming = async {
        let follows = group.following(state.rank.view).contains(Replica::Incoming);
        if follows { Box::pin(copy_to(Replica::Incoming, Tier::Put)).await } else { Ok(()) }
    };
    let mut copies = pin!(maybe_done(async {
        let (rest, incoming) = futures::join!(copy_to(second, Tier::Put), incoming);
        (led, rest, incoming)
    }));
    poll_fn(|task| match copies.as_mut().poll(task) {
        Poll::Pending if !is_committed.get() => Poll::Pending,
        _ => Poll::Ready(()),
    })
    .await;
    step.context().host.timeout(step.context().patience(), copies.as_mut()).await;
    // Its slot looks as if it had the state, so no caller would ask the note. But it may have come by a twin.
    let is_unproved =
        !proved.get().contains(second) && !step.judge(|heard| heard.second_may_lack(state.rank));
    let chosen = match is_unproved && opposition().is_none() {
        true => Box::pin(commit_note::choose(step, Identity::of(state))).await,
        false => Ok(()),
    };
    let opposition = || opposition().or(chosen.clone().err());
    let mut committed = Some(committed);
    if let Some(committed) = committed.take_if(|_| is_committed.get() && opposition().is_none()) {
        tell_if_taken();
        committed();
    }
    copies.as_mut().await;
    let outcomes: [_; 3] = copies.take_output().expect("they have ended").into();
    if let Some(committed) = committed {
        opposition().map_or(Ok(()), Err)?;
        let faults = outcomes.into_iter().filter_map(Result::err).collect();
        Box::pin(commit_from_reserve(step, state, proved.get(), faults)).await?;
        committed();
    }
    for follower in spoiled.get().iter() {
        // Until the bucket's next write, each get would have to read this follower's record.
        let _ = Box::pin(step.mend_summary(follower, Tier::Put)).await;
    }
    Ok(())
}

/// Whether a copy has failed on a box that is neither out nor full: the node has no segment at hand there yet.
fn awaits_segment(copied: &Result<(), Fault>) -> bool {
    matches!(copied, Err(fault @ Fault::NoSpace { .. }) if !fault.is_drought())
}

/// Takes the room for a copy's blobs from the last reserve, if no follower can do without. `faults` are those of the plain copies.
/// A box that lags and is full would spend its whole reserve on copies that nobody needs.
async fn commit_from_reserve(
    step: &Step,
    state: &State,
    mut proved: ReplicaSet,
    mut faults: Vec<Fault>,
) -> Result<(), Fault> {
    if let Some(refilling) = faults.iter().find(|it| matches!(it, Fault::NoSpace { .. }) && !it.is_drought())
    {
        return Err(refilling.clone());
    }
    let need = |fault: Fault| match fault {
        Fault::NoSpace { replica, demand, .. } => Some((demand.bytes, replica)),
        _ => None,
    };
    let mut needs: Vec<_> = faults.extract_if(.., |fault| fault.is_drought()).filter_map(need).collect();
    needs.sort_unstable();
    for (_, follower) in needs {
        match copy(step, follower, state, Tier::Settle).await {
            _ if step.has_met_twin.get() => return Err(Fault::Damaged),
            Ok(_) if step.judge(|it| it.is_committed_by(proved.with(follower), state.rank)) => return Ok(()),
            Ok(_) => proved = proved.with(follower),
            Err(fault @ Fault::NoSpace { .. }) if !fault.is_drought() => return Err(fault),
            Err(fault) => faults.push(fault),
        }
    }
    // Report the fault that the caller can do most about: wait for space, or change the view.
    let usefulness = |fault: &Fault| match fault {
        Fault::NoSpace { .. } => 2,
        Fault::Raced | Fault::Damaged | Fault::OldMap | Fault::Unborn => 1,
        Fault::Silent | Fault::Revoked => 0,
    };
    Err(faults.into_iter().max_by_key(usefulness).unwrap_or(Fault::Raced))
}

/// What a copy has done to its follower's summary.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Copied {
    Cleanly,
    MayHaveSpoiled,
}

/// Ends well once `follower` is proved to hold `state`, or to have come by it.
async fn copy(step: &Step, follower: Replica, state: &State, tier: Tier) -> Result<Copied, Fault> {
    let primary = step.group().primary(state.rank.view);
    let mut copied = Copied::Cleanly;
    let (mut inquiry, mut proof) = (None, Ok::<_, Fault>(()));
    let sign = || Inquiry::sign(step, follower, state.mark());
    // Every lost race raises the follower, so this ends.
    loop {
        if !step.usable().contains(follower) {
            return Err(Fault::Silent);
        }
        if step.summary(follower).is_none() {
            step.ask(follower.into());
        }
        step.hear(follower.into()).await;
        step.summary(follower).ok_or(Fault::Silent)?;
        match step.judge(|heard| heard.copy(follower, state.rank)) {
            Copying::Done => {
                inquiry = inquiry.or_else(sign);
                proof = Box::pin(twin::prove_exactly(step, follower, Identity::of(state))).await;
                break;
            }
            Copying::Refused => return Err(Fault::Raced),
            Copying::Swap => {}
        }
        let head = step.slot(follower).head;
        twin::rule_out_second_start(step, state).await?;
        // What the copy replaces gets its vouchers, and decides whether the copy may use a reserve.
        // If it is damaged, the copy mends that.
        step.sound_record(follower, false).await?;
        step.prepare(follower, state, primary).await?;
        if step.slot(follower).head == head && step.summary(follower).is_some() {
            let placement = Placement::on(step, follower);
            let tier =
                if placement.has_all_blobs(state) { Tier::Settle } else { placement.copy_tier(state, tier) };
            inquiry = inquiry.or_else(sign);
            let mut swap = step.swap(follower, state, state.rank.view, tier, &[])?;
            let has_won = step.conclude(&mut swap).await?;
            if swap.is_torn() {
                copied = Copied::MayHaveSpoiled;
            }
            if has_won {
                break;
            }
        }
    }
    if let Some(inquiry) = inquiry
        && inquiry.finds_twin(step).await?
    {
        return Err(Box::pin(twin::meet(step, state.rank)).await);
    }
    proof?;
    Ok(copied)
}

/// Sees to it that some state at `rank`, which the step has heard, is committed. Returns the highest rank that a
/// follower was then heard with, for what the primary had may be a [twin] of what the followers have come by.
pub async fn settle(step: &Step, rank: Rank) -> Result<Rank, Fault> {
    // Its author gets a round trip to commit it, which is nearly always enough.
    let followers = step.group().following(rank.view);
    let committed = || step.judge(Heard::watermark).filter(|it| it.view == rank.view && *it >= rank);
    for look_again in [false, true] {
        if look_again {
            step.ask(followers & step.willing());
        }
        while committed().is_none() && step.hear_one(followers).await {}
        if let Some(committed) = committed() {
            return Ok(committed);
        }
    }
    let (_, record) = step.record_at(rank, true).await?;
    Box::pin(commit(step, &record.header.state, || (), || ())).await?;
    if step.judge(|heard| heard.second_may_lack(rank)) {
        Box::pin(commit_note::choose(step, Identity::of(&record.header.state))).await?;
    }
    voucher::vouch_for_late(step, &record.header.state);
    committed().ok_or(Fault::Raced)
}

/// What a reader keeps of its time, to do the work of an author that does not come.
const AUTHORS_ROUND_TRIPS: u32 = 16;

/// Waits while the latest state is on its way to the followers: a look costs one exchange, and its author's work a dozen.
/// Returns the committed rank that the second follower then has, which is no lower. `None` if a replica is out, the view
/// is changing, or the author is too late.
pub async fn await_author(step: &Step) -> Option<Rank> {
    let rank = step.judge(Heard::latest).ok()?;
    let (context, [first, second]) = (step.context(), step.group().followers(rank.view));
    let held = |follower| step.summary(follower).map(|it| it.rank());
    let is_calm = || {
        let has_all = (step.usable() & step.judge(Heard::sound)).includes(step.group().members());
        has_all && step.judge(Heard::lowest_open_view) == rank.view
    };
    let look_at = async |follower: Replica| {
        step.ask(follower.into());
        step.hear(follower.into()).await;
    };
    let work = context.round_trip.get() * AUTHORS_ROUND_TRIPS;
    let spare = step.last_deadline().saturating_sub(context.host.now() + work);
    let mut time_left = spare.min(context.timing.step_limit) / 4;
    for pause in [context.round_trip.get() * 2, context.patience() / 2, context.patience()] {
        if !is_calm() || held(second) >= Some(rank) || pause > time_left {
            break;
        }
        time_left -= pause;
        context.host.sleep(pause).await;
        look_at(second).await;
    }
    let rank = held(second).filter(|&held| held >= rank && is_calm())?;
    // It gets its copy before the second, so it has only been heard too early.
    if held(first) < Some(rank) {
        look_at(first).await;
    }
    step.judge(|heard| heard.is_committed(rank)).then_some(rank)
}

/// The second follower, if an answer from the committed state at `rank` must wait for it. See [`twin`].
#[inline]
pub fn straggler(step: &Step, rank: Rank) -> Option<Replica> {
    step.judge(|heard| heard.straggler(rank)).filter(|&second| step.usable().contains(second))
}

/// Whether the second follower has promised a later view without the committed state at `rank`. Only the first then keeps
/// that view from leaving it out, so the view change must be seen through before anybody answers.
#[inline]
pub fn is_disputed(step: &Step, rank: Rank) -> bool {
    let second = straggler(step, rank).and_then(|second| step.summary(second));
    second.is_some_and(|held| held.vote.promised > rank.view)
}

/// Returns a rank to answer from in place of the committed `rank`: one that the second follower has, unless that is out.
pub async fn await_second(step: &Step, rank: Rank) -> Result<Rank, Fault> {
    let Some(second) = straggler(step, rank) else { return Ok(rank) };
    let record = Box::pin(look_again(step, second, rank)).await?;
    match step.summary(second).map(|held| held.rank()) {
        Some(held) if held.view == rank.view && held >= rank => Ok(held),
        _ => Box::pin(bring_along(step, second, &record.header.state)).await.map(|()| rank),
    }
}

/// The same for calls that have run on the state at `rank` already. It fails unless the second follower comes by that very state.
pub async fn confirm_on_second(step: &Step, rank: Rank) -> Result<(), Fault> {
    let Some(second) = straggler(step, rank) else { return Ok(()) };
    let record = Box::pin(look_again(step, second, rank)).await?;
    Box::pin(bring_along(step, second, &record.header.state)).await
}

/// Whether `follower` has been heard, lacks the state at `rank`, and is free to take it.
pub(crate) fn would_take(step: &Step, follower: Replica, rank: Rank) -> bool {
    step.summary(follower).is_some() && step.judge(|heard| heard.copy(follower, rank)) == Copying::Swap
}

/// Copies the state at `rank`, which the second follower has, to the first, unless that is out or full.
pub(crate) async fn bring_first_along(step: &Step, first: Replica, rank: Rank) -> Result<(), Fault> {
    // It gets its copy before the second, so it may only have been heard too early.
    let record = look_again(step, first, rank).await?;
    if would_take(step, first, rank) { bring_along(step, first, &record.header.state).await } else { Ok(()) }
}

/// Gives the author of the state at `rank` a round trip for its last copy, and reads that state meanwhile.
async fn look_again(step: &Step, second: Replica, rank: Rank) -> Result<Rc<Record>, Fault> {
    step.ask(second.into());
    let (_, record) = step.record_at(rank, false).await?;
    step.hear(second.into()).await;
    Ok(record)
}

async fn bring_along(step: &Step, second: Replica, state: &State) -> Result<(), Fault> {
    // A note says that somebody has done without a box already.
    if step.summary(second).is_some_and(|held| held.rank() < state.rank) && has_note(step, state.rank).await {
        return Ok(());
    }
    match copy(step, second, state, Tier::Put).await {
        Ok(_) => {}
        Err(fault) if step.has_met_twin.get() || matches!(fault, Fault::Raced) => return Err(fault),
        Err(fault @ Fault::NoSpace { .. }) if !fault.is_drought() => return Err(fault),
        Err(_) => {}
    }
    Ok(())
}
