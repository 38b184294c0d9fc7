//! Running the calls of a batch on a state.

use std::rc::Rc;

use layout::{Entry, State, Tier};
use replica::{PoolTime, Step};
use smallvec::SmallVec;

use crate::call::{Batch, Call, Origin};
use crate::shared::Shared;
use crate::update::{Change, Needs, Update};
use crate::{crowding, guard};

/// What a batch has made of a state.
pub struct Applied {
    pub entries: SmallVec<[Entry; 2]>,
    /// See [`State::leap`].
    pub leap: u64,
    /// The space that they may use.
    pub tier: Tier,
    /// A call that has failed may still have expired a key.
    pub has_changed: bool,
    /// See [`Update::has_told_time`].
    pub told_time: bool,
    pub time_used: Option<PoolTime>,
    pub rests_on_time: bool,
}

/// Runs the calls, one after another, on the entries of `base`.
///
/// If `base` is `answerable`, it first ends those that change nothing in `base`, such as a put whose condition is false.
/// They need not wait until the others have won a race.
pub fn apply(
    shared: &Shared,
    step: &Step,
    batch: &mut Batch,
    base: &State,
    full: bool,
    answerable: bool,
    own_guard: Option<u64>,
) -> Applied {
    let leap = leap(shared, step, batch, base);
    let mut update = Update::new(step, base, leap, full, shared.tag_keys_max);
    if own_guard == Some(base.rank.seq) {
        update.overlook_guard();
    }
    let may_answer = |call: &&Rc<Call>| answerable && call.needs != Needs::Nothing && may_read(call, base);
    for call in batch.iter().filter(may_answer) {
        let only_reads = |change: &mut Change| update.only_reads(&call.keys, call.needs, change);
        let is_done = call.change.borrow_mut().as_mut().is_some_and(only_reads);
        if is_done {
            call.succeed();
        }
    }
    batch.retain(|call| call.is_open());
    // The calls are concurrent, so any order will do. This one lets other servers' puts be absorbed.
    batch.sort_by_key(|call| call.needs != Needs::Nothing);
    for call in batch.iter() {
        let mut change = call.change.borrow_mut();
        let change = change.as_mut().expect("an open call has its change");
        call.run.set(update.apply(&call.keys, call.needs, change));
        call.grows.set(update.has_grown());
    }
    let grows = batch.iter().any(|call| call.grows.get());
    // A get cannot answer until its expired key has been deleted, so it may use the last reserve. So may any
    // reader that lifts a guard.
    let (has_changed, told_time) = (update.has_changed_bucket(), update.has_told_time());
    let is_for_reader = batch.iter().any(|call| call.origin == Origin::Get) || (base.guarded && !has_changed);
    let reserve = if is_for_reader { Tier::Settle } else { update.reserve() };
    // Such a batch may write its base again, which must then be whole and not made from a summary.
    assert!(!told_time || batch.iter().any(|call| !matches!(call.needs, Needs::Nothing | Needs::Versions)));
    let (time_used, rests_on_time) = (update.time_used(), update.rests_on_time());
    let entries = update.finish(step);
    crowding::report(step, &entries, batch, shared.asks_for_index_early.get());
    Applied {
        entries,
        leap: if has_changed { leap } else { 0 },
        tier: if grows { Tier::Put } else { reserve },
        has_changed,
        told_time,
        time_used,
        rests_on_time,
    }
}

/// The seq to which the bucket must leap, so that the batch's [outlying](crate::outlying) keys get higher versions than they
/// have had in the buckets of their tags. Zero if it has counted far enough.
#[inline]
fn leap(shared: &Shared, step: &Step, batch: &Batch, base: &State) -> u64 {
    let mut names = batch.iter().flat_map(|call| &call.keys);
    let free_seq = shared.large_tags.free_seq(step.bucket.partition).filter(|&seq| seq > base.next_seq());
    free_seq.filter(|_| names.any(|(name, _)| step.geometry().outlying_key(name).is_some())).unwrap_or(0)
}

/// Whether no [`guard`] keeps a call from answering from `base`, once that is committed.
pub fn may_read(call: &Call, base: &State) -> bool {
    !base.guarded || guard::lets_read(base.rank, call.ceiling.get())
}
