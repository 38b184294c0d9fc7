//! What the mender does to a bucket on which no call waits.

use futures::future::join_all;
use layout::{Entry, Header, State, Tier};
use protocol::{Heard, Rank, Replica, ReplicaSet, Round};

use super::propose::advance;
use super::read::{Committed, look};
use crate::place::Placement;
use crate::rounds::{Interest, settle};
use crate::step::{Fault, Step};

/// Commits the latest state, and sees to it that each of `replicas` is [past](protocol::Vote::is_past) its seq.
pub async fn raise(step: &Step, replicas: ReplicaSet) -> Result<(), Fault> {
    let top = look(step).await?;
    let rank = Box::pin(settle(step, top, Interest::Mender)).await?;
    let short = || replicas & step.judge(|heard| heard.short_of(top));
    // The write or its mark may be on its way.
    step.ask(short());
    step.hear(short() | step.unread()).await;
    let mut outcome = if rank.seq >= top { Ok(()) } else { return Err(Fault::Raced) };
    for replica in replicas.iter() {
        let raised = match step.summary(replica) {
            Some(held) if held.vote.is_past(top) => continue,
            Some(_) => Box::pin(raise_one(step, replica, rank, Tier::Repair, u64::MAX)).await,
            None if step.is_damaged(replica) => Err(Fault::Damaged),
            None => Err(Fault::Silent),
        };
        outcome = raised.and(outcome);
    }
    outcome
}

/// Gives the committed state at `rank` to a replica that is [short of it](Heard::short_of).
/// If that state's values take more than `bytes_max`, it only returns their size.
pub(crate) async fn raise_one(
    step: &Step,
    replica: Replica,
    rank: Rank,
    tier: Tier,
    bytes_max: u64,
) -> Result<Option<u64>, Fault> {
    let head = step.slot(replica).head;
    step.ask_record(replica, false);
    let (holder, record) = step.record_at(rank, true).await?;
    let state = &record.header.state;
    let bytes = state.entries.iter().map(|entry| entry.blob_bytes() as u64).sum();
    if bytes > bytes_max {
        return Ok(Some(bytes));
    }
    if step.summary(replica).is_some() {
        step.record(replica, false).await?;
    }
    step.prepare(replica, state, holder).await?;
    if step.slot(replica).head != head {
        return Err(Fault::Raced);
    }
    let tier = Placement::on(step, replica).raise_tier(state, tier)?;
    step.replace(replica, state, Round::DECIDED, tier, &[]).await.map(|()| None)
}

/// Finishes what writers have left undone, and raises replicas that lag.
pub async fn tend(step: &Step) -> Result<(), Fault> {
    let raised = raise(step, step.judge(Heard::sound) & step.group().active()).await;
    let latest = Committed(step.judge(Heard::committed).ok_or(Fault::Raced)?);
    let (_, record) = step.record_at(latest.rank(), false).await?;
    if record.header.state.entries.iter().any(|entry| step.is_left_over(entry)) {
        advance(step, latest, Tier::Settle, |_| ()).await?;
    }
    raised
}

/// Gives a sound replica the vote that it has, in a new record. The blobs of `renew`, which the step must hold, get
/// new places too. A state that [is ready](is_ready_to_fold) is folded.
pub async fn rewrite(step: &Step, replica: Replica, renew: &[Entry]) -> Result<(), Fault> {
    let state = &step.record(replica, false).await?.header.state;
    let round = step.summary(replica).ok_or(Fault::Raced)?.vote.round;
    match state.folded_rank().filter(|_| is_ready_to_fold(step, replica, state)) {
        Some(rank) => step.replace(replica, &Header::folded(rank).state, round, Tier::Repair, &[]).await,
        None => step.replace(replica, state, round, Tier::Repair, renew).await,
    }
}

/// Whether the `state` that a replica holds needs no record any more: it is committed and empty, and every author that
/// could ask for its id has had its time.
pub fn is_ready_to_fold(step: &Step, replica: Replica, state: &State) -> bool {
    step.summary(replica).is_some_and(|it| it.vote.is_decided())
        && state.folded_rank().is_some()
        && step.context().has_had_its_time(state.emptied_at_s)
}

/// Folds a committed state at once, if it is empty. That is for one about which no author can be in doubt.
pub(crate) async fn fold(step: &Step, state: &State) {
    let Some(folded) = state.folded_rank().map(|rank| Header::folded(rank).state) else { return };
    let holders = step.judge(|heard| heard.holding(|vote| *vote == state.vote(Round::DECIDED)));
    join_all(holders.iter().map(|it| step.replace(it, &folded, Round::DECIDED, Tier::Put, &[]))).await;
}

/// For a salvage: puts `state` on `replicas`, all of which are quarantined. Its seq must be above all that any
/// replica has had.
pub async fn overwrite(step: &Step, replicas: ReplicaSet, state: &State) -> Result<(), Fault> {
    for replica in replicas.iter() {
        step.replace(replica, state, Round::DECIDED, Tier::Repair, &[]).await?;
    }
    Ok(())
}
