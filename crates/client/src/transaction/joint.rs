//! A transaction that is made of updates on one tag each, its **legs**, which know nothing of each other. They take effect
//! together, so nobody can tell in which order they ran. That lets a pipeline's writes overlap.
//!
//! ```text
//! the anchor's tag   run, pending, intents                 commit, apply         | remove the decision
//! each other tag                            run, intents                  apply |
//!                                                                        answer ^
//! ```
//!
//! A leg runs in the very write that stages its changes, so nothing is read beforehand, and it never runs on keys that have
//! moved. It is a speed-up, and its caller can make the updates one by one instead. So it waits for no rival, and for no box
//! for long, and neither begins nor commits while any box is out or late.
//!
//! If two boxes of the anchor fail meanwhile, its other keys wait for them, as those of any transaction do. Its legs leave no
//! receipts, so a salvage of the anchor's bucket could drop one that has not been applied. Until then a leg does not count as done.
//!
//! A leg that has found a deadline still ahead is right only until then. So it must close its keys, as all others must, and
//! the transaction commits only if that deadline is still ahead once all have. A leg that is told the time does not fit.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fabric::Time;
use protocol::Fate;
use protocol::transaction::Verdict;

use super::attempt::{Attempt, Ending};
use super::{Coordinator, Reading};
use crate::error::Error;
use crate::intents::meet::{Errand, Place};
use crate::reach::prompt_replicas;
use crate::recall::Recall;
use crate::shared::Shared;
use crate::types::CALL_KEYS_MAX;
use crate::update::desk::Desk;
use crate::update::{LAPSED, Needs, ShortValues, Staged, Update, short_values};

/// The legs have this share of the time.
const LEGS_SHARE: u32 = 8;

/// The run of one leg. It may be repeated, on any thread. `None` calls the transaction off.
pub type LegChange<T> = Box<dyn FnMut(&mut Update) -> Option<T> + Send>;

/// One update of a joint transaction.
pub struct Leg<T> {
    /// They are distinct, and have one tag, which no other leg has.
    pub keys: Vec<Bytes>,
    /// See [`Reading::values`].
    pub reads_values: bool,
    /// What it does.
    pub change: LegChange<T>,
}

/// Why a joint transaction has changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Apart {
    /// A leg has met a deadline, and would fit one that closes its keys.
    Deadline,
    /// A leg has met a rival, or cannot be staged, or has called it off.
    Unfit,
    /// A box has not answered in time.
    Late,
}

const MEETS_DEADLINE: Error = Error::Invalid("a leg rests on a deadline, and has not closed its keys");

/// The outputs of the legs, and for each whether it has certainly taken effect. Of the others, nobody knows.
pub type Joined<T> = (Vec<T>, Vec<bool>);

/// Starts the job that the collection at a key wants.
type Summon = fn(&Rc<Shared>, &Bytes);

/// See [`Server::update_jointly`](crate::Server::update_jointly).
pub async fn run_jointly<T: Send + 'static>(
    shared: &Rc<Shared>,
    legs: Vec<Leg<T>>,
    closes: bool,
    (deadline, recall): (Time, Option<Recall>),
    may_commit: impl FnOnce(&[T]) -> bool,
    summon: Summon,
) -> Result<Joined<T>, Apart> {
    let fits = |leg: &Leg<T>| (1..=CALL_KEYS_MAX).contains(&leg.keys.len());
    if legs.is_empty() || !legs.iter().all(fits) || !is_pool_whole(shared) {
        return Err(Apart::Unfit);
    }
    let tags = legs.iter().map(|leg| leg.keys.clone()).collect();
    let mut coordinator = Coordinator::of_tags(shared, tags, Reading::all(), deadline);
    (coordinator.recall, coordinator.is_joint) = (recall, true);
    let attempt = coordinator.new_attempt(Duration::ZERO).map_err(|_| Apart::Unfit)?;
    attempt.closes.set(closes);
    shared.context().stats().transactions += 1;

    let time_for_legs = deadline.saturating_sub(coordinator.began) / LEGS_SHARE;
    let (mut outputs, mut sent, mut refusal) = (Vec::new(), Vec::new(), None);
    let mut right_until_ms = None;
    for (number, outcome) in
        coordinator.stage_legs(&attempt, legs, time_for_legs).await.into_iter().enumerate()
    {
        match outcome {
            Ok(staged) => {
                let values = short_values(&coordinator.tags[number].keys, &staged.changes);
                sent.push(Sent { number, values, due: staged.due });
                right_until_ms = right_until_ms.into_iter().chain(staged.right_until_ms).min();
                outputs.push(staged.output);
            }
            Err(error) => {
                sent.extend((error == Error::Unknown).then(|| Sent { number, ..Sent::default() }));
                refusal = refusal.or(Some(error));
            }
        }
    }
    if refusal.is_none() && right_until_ms.is_some() {
        let now = coordinator.agreed_time().await;
        refusal = (now.has_passed(right_until_ms) || now.is_disputed(right_until_ms))
            .then_some(Error::ClocksDisagree);
    }
    let refusal = match refusal {
        None if is_pool_whole(shared) && may_commit(&outputs) => match coordinator.commit(&attempt).await {
            Ok(Ending::Committed) => {
                let are_applied = coordinator.end_legs(&attempt, sent, Fate::Applied, deadline, summon).await;
                return Ok((outputs, are_applied));
            }
            Err(Error::Unknown) => {
                sent.iter().for_each(|it| attempt.note_sent(it.number, Arc::default()));
                coordinator.tidy_up(&attempt, Fate::Unknown);
                return Ok((outputs, vec![false; sent.len()]));
            }
            outcome => outcome.err(),
        },
        refusal => refusal,
    };
    // The caller's next writes would otherwise meet these intents.
    coordinator
        .end_legs(&attempt, sent, Fate::Dropped, deadline.min(shared.host().now() + time_for_legs), summon)
        .await;
    Err(match refusal {
        Some(MEETS_DEADLINE) => Apart::Deadline,
        Some(Error::Unavailable | Error::Unknown) => Apart::Late,
        _ => Apart::Unfit,
    })
}

/// Whether all replicas are active, and none of their boxes is out or late.
fn is_pool_whole(shared: &Shared) -> bool {
    let era = shared.node.era();
    era.map.partitions.iter().all(|partition| prompt_replicas(&era, partition) >= 3)
}

/// A leg that may have intents.
#[derive(Default)]
struct Sent {
    number: usize,
    values: ShortValues,
    /// The keys of the collections that will want a job.
    due: Vec<Bytes>,
}

impl Coordinator {
    /// If the first fails, it has no other outcome.
    async fn stage_legs<T: Send + 'static>(
        &self,
        attempt: &Attempt,
        legs: Vec<Leg<T>>,
        time: Duration,
    ) -> Vec<Result<Staged<T>, Error>> {
        let mut errand = self.errand();
        errand.deadline = self.began + time;
        let (id, wording, closes) = (attempt.id, attempt.wording.clone(), attempt.closes.get());
        let stage = async move |errand: Errand, _, (leg, decision_note): (Leg<T>, Option<Bytes>)| {
            let Leg { keys, reads_values, mut change } = leg;
            let (desk, wording) = (Desk::new(&errand.shared.stock), wording.clone());
            let write = move |update: &mut Update| {
                let staged = update.stage_run(id, &wording, closes, &desk, &mut change)?;
                if staged.right_until_ms.is_some() && !closes {
                    update.fail(MEETS_DEADLINE);
                }
                decision_note.iter().for_each(|note| update.begin_transaction(id, note.clone()));
                Some(staged)
            };
            let needs = Needs::Intents { values: reads_values, notes: false };
            Ok(errand.call(keys, needs, None, write).await?.expect("a run that is not staged fails"))
        };
        // An intent that came before its decision would be taken for that of an aborted transaction.
        let mut note = Some(attempt.decision_note.clone());
        let mut legs = legs.into_iter().map(|leg| (leg.keys[0].clone(), (leg, note.take())));
        let mut outcomes = errand.at_homes(legs.next(), stage.clone()).await;
        if outcomes[0].is_ok() {
            outcomes.extend(errand.at_homes(legs, stage).await);
        }
        outcomes
    }

    /// Applies or discards the intents of the legs that were `sent`, and has the rest tidied up. Says which are applied.
    async fn end_legs(
        &self,
        attempt: &Attempt,
        sent: Vec<Sent>,
        fate: Fate,
        deadline: Time,
        summon: Summon,
    ) -> Vec<bool> {
        let (id, anchor, mut errand) = (attempt.id, self.tags[0].keys[0].clone(), self.errand());
        let verdict = if fate == Fate::Applied { Verdict::Apply } else { Verdict::Discard };
        errand.deadline = deadline;
        let end = async move |errand: Errand, key, Sent { number, values, due }| {
            let place = Place { key, trail: None, staged: values };
            // The commit has applied the anchor's.
            let mut outcome =
                if (number, verdict) == (0, Verdict::Apply) { Ok(verdict) } else { Err(Error::Busy) };
            while outcome == Err(Error::Busy) {
                outcome = errand.carry_out((id, &anchor), place.clone(), verdict, true).await;
                if (&outcome, verdict) == (&Err(LAPSED), Verdict::Apply) {
                    outcome = errand.carry_out_anew((id, &anchor), &place.key).await;
                }
                if outcome == Err(Error::Busy) {
                    errand.pause(errand.shared.context().timing.tick).await;
                }
            }
            due.iter().filter(|_| outcome == Ok(Verdict::Apply)).for_each(|key| summon(errand.shared, key));
            outcome
        };
        let numbers = Vec::from_iter(sent.iter().map(|it| it.number));
        let outcomes =
            errand.at_homes(sent.into_iter().map(|it| (self.tags[it.number].keys[0].clone(), it)), end).await;
        let left = numbers.into_iter().zip(&outcomes).filter(|(_, outcome)| outcome.is_err());
        left.for_each(|(number, _)| attempt.note_sent(number, Arc::default()));
        self.tidy_up(attempt, fate);
        outcomes.into_iter().map(|outcome| outcome == Ok(Verdict::Apply)).collect()
    }
}
