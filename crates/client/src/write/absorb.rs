//! A speed-up: puts that need not be written, because a concurrent put of the same key stands in for them.
//!
//! Such a put is ordered just before the other, where nobody can see it. That moment lies within the call if the
//! other was not yet committed when the call began, and is committed when it ends.
//!
//! Usually not even the other's base [may have been committed](may_absorb) by then. A put that depends on the time takes effect
//! just after the commit of its base. And the other may be the caller's own earlier put, which it has given up on its way.

use std::cell::Cell;
use std::rc::Rc;

use layout::{Bucket, Fingerprint, State, Summary};
use protocol::give_up::may_absorb;
use protocol::{Heard, Rank};
use replica::register;
use replica::{Fault, Step};

use crate::update::Needs;
use crate::write::call::{Batch, Call, RunAgain, succeed_when_confirmed};

/// From this score on, each point halves the share of puts that try to swap without watching first.
const WATCH_FROM: u8 = 3;
const SCORE_MAX: u8 = 8;
/// A race for a bucket is won about every second round trip.
const WATCH_ROUNDS: usize = 4;

/// A score for each of a few buckets, which rises while more than two in three batches there are absorbed.
#[derive(Default)]
pub struct Overtaking([Cell<Score>; 32]);

#[derive(Clone, Copy, Default)]
struct Score {
    bucket: Bucket,
    points: u8,
    /// The last batch that began was absorbed.
    was_absorbed: bool,
}

impl Overtaking {
    fn place(&self, bucket: Bucket) -> (&Cell<Score>, u8) {
        let place = &self.0[bucket.index as usize % self.0.len()];
        (place, if place.get().bucket == bucket { place.get().points } else { 0 })
    }

    /// Whether a batch has lately been absorbed there.
    #[inline]
    pub fn has_score(&self, bucket: Bucket) -> bool {
        self.place(bucket).1 > 0
    }

    /// Whether nearly all batches have been, so that there are several other servers at it.
    pub fn is_crowded(&self, bucket: Bucket) -> bool {
        self.place(bucket).1 == SCORE_MAX
    }

    fn note_absorbed(&self, bucket: Bucket) {
        let (place, points) = self.place(bucket);
        place.set(Score { bucket, points: SCORE_MAX.min(points + 1), was_absorbed: true });
    }

    fn note_not_absorbed(&self, bucket: Bucket) {
        if let (place, points @ 1..) = self.place(bucket) {
            place.set(Score { bucket, points: points.saturating_sub(2), was_absorbed: false });
        }
    }

    /// Notes that a batch begins. Returns whether it is so likely to be overtaken that it should wait for that.
    /// Some server must still write, so each leaves that to chance. A server whose frames leave anyway races, which
    /// is quicker.
    #[inline]
    pub fn begin(&self, step: &Step, batch: &Batch) -> bool {
        match self.place(step.bucket) {
            (_, 0) => return false,
            (place, _) if place.get().was_absorbed => place.set(Score { was_absorbed: false, ..place.get() }),
            _ => self.note_not_absorbed(step.bucket),
        }
        let odds = self.place(step.bucket).1.saturating_sub(WATCH_FROM - 1);
        let has_open_frame =
            |replica| step.route(replica).is_ok_and(|route| route.lease.link.has_open_frame());
        odds > 0
            && batch.iter().all(|call| call.needs == Needs::Nothing)
            && !step.reachable().iter().any(has_open_frame)
            && !step.context().host.random().is_multiple_of(1 << odds)
    }
}

/// Lets `state` stand in for other puts, if the batch has one. The batch must be in the order in which it ran.
pub fn offer(batch: &Batch, state: &mut State) {
    let puts = || batch.iter().rev().filter(|call| call.needs == Needs::Nothing);
    // Only puts of the subject can be absorbed, so a write of another key in the batch must not take its place.
    if let Some(last) = puts().next().filter(|_| batch.len() > 1) {
        state.entries.sort_by_key(|entry| entry.fingerprint != last.keys[0].1);
    }
    let subject = state.entries.first().map(|entry| entry.fingerprint);
    let has_put_subject = |call: &Rc<Call>| Some(call.keys[0].1) == subject && call.is_effective();
    state.blind = puts().any(has_put_subject);
}

/// Hears a quorum, and then one replica again and again: about four exchanges, where a lost race takes ten.
/// Unless every call has been overtaken, the step has begun to hear the bucket anew.
pub async fn watch(
    overtaking: &Overtaking,
    step: &Step,
    batch: &mut Batch,
    run_again: &RunAgain,
) -> Result<(), Fault> {
    step.hear_quorum().await?;
    note_ceiling(step, batch);
    for _ in 0..WATCH_ROUNDS {
        let (holder, _) = step.holder(step.heard().latest()?)?;
        step.ask(holder.into());
        step.hear(holder.into()).await;
        absorb(overtaking, step, batch, run_again).await?;
        if batch.is_empty() {
            return Ok(());
        }
    }
    overtaking.note_not_absorbed(step.bucket);
    step.hear_all().await;
    Ok(())
}

fn note_ceiling(step: &Step, batch: &Batch) {
    let ceiling = register::ceiling(step);
    batch.iter().for_each(|call| call.ceiling.set(call.ceiling.get().or(ceiling)));
}

/// A put that has been posted is never absorbed. Whoever has read its letter could still apply it, after its call had ended.
fn absorbs(other: &Summary, call: &Call) -> bool {
    call.needs == Needs::Nothing
        && call.posted.is_none()
        && stands_in(other, call.keys[0].1, call.ceiling.get(), call.recall.is_some())
}

/// Whether the committed state `other` stands in for a put of `key` without a condition.
#[inline]
pub fn stands_in(other: &Summary, key: Fingerprint, ceiling: Option<Rank>, may_give_up: bool) -> bool {
    // A put that may be given up is never posted, and so gains little by trusting a summary that an earlier build may have made.
    let is_sure = other.is_sure() && !may_give_up;
    other.blind && other.subject == Some(key) && may_absorb(other.rank(), is_sure, ceiling)
}

/// Ends the puts without a condition that another such put of their key has overtaken, and drops them.
pub async fn absorb(
    overtaking: &Overtaking,
    step: &Step,
    batch: &mut Batch,
    run_again: &RunAgain,
) -> Result<(), Fault> {
    note_ceiling(step, batch);
    // Most batches have no put that could have been overtaken.
    let top = step.judge(Heard::top);
    if !batch.iter().any(|call| call.needs == Needs::Nothing && call.ceiling.get() < top) {
        return Ok(());
    }
    let absorb_into = |batch: &mut Batch, committed, other: &Summary| {
        let absorbed: Batch = batch.iter().filter(|call| absorbs(other, call)).cloned().collect();
        batch.retain(|call| call.is_open() && !absorbs(other, call));
        step.context().stats().absorbed += absorbed.len() as u64;
        succeed_when_confirmed(step, committed, absorbed, run_again);
    };
    for (committed, other) in register::committed_summaries(step) {
        if batch.iter().any(|call| absorbs(&other, call)) {
            absorb_into(batch, committed, &other);
        }
    }
    if let Some(rank) = register::unfinished(step)? {
        let (_, latest) = step.holder(rank)?;
        if !batch.is_empty() && batch.iter().all(|call| absorbs(&latest, call)) {
            let committed = Box::pin(register::finish(step, rank)).await?;
            absorb_into(batch, committed, &step.holder(committed.rank())?.1);
        }
    }
    if batch.is_empty() {
        overtaking.note_absorbed(step.bucket);
    }
    Ok(())
}
