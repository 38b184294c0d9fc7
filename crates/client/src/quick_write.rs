//! A speed-up for the usual write: one call, on a bucket that is at rest and has no rivals. It runs in its caller's own future,
//! with no [`Call`](crate::call::Call), task or step. Anything else it leaves to [`write`], with what it has seen.

use std::rc::Rc;

use fabric::{Link, Ticket, Time};
use futures::future::LocalBoxFuture;
use layout::{Bucket, Entry, State};
use protocol::guard::{Guard, Next, Run};
use protocol::{Rank, Replica};
use replica::register::{Flat, FlatWrite, Raced, Sequel};
use replica::{Claims, Era, Legacy, PoolTime};
use smallvec::SmallVec;

use crate::base::Wants;
use crate::call::Origin;
use crate::error::Error;
use crate::once::Terms;
use crate::queue::Turn;
use crate::rivals::LISTEN_ONE_IN;
use crate::shared::Shared;
use crate::update::{Change, Keys, Needs, Update};
use crate::write::{self, is_old};
use crate::{chain, crowding, recall};

/// One call.
pub struct QuickWrite<'a> {
    pub shared: &'a Rc<Shared>,
    pub bucket: Bucket,
    pub keys: &'a Keys,
    pub terms: &'a Terms<'a>,
    pub change: &'a mut Change,
    /// See [`Call::swap_by`](crate::call::Call::swap_by).
    pub swap_by: Time,
}

/// Where a quick write has left its call.
pub struct Left {
    /// The bucket's turn, which the call still has.
    pub turn: HeldTurn,
    /// See [`Call::ceiling`](crate::call::Call::ceiling).
    pub ceiling: Option<Rank>,
    pub stage: Stage,
}

pub enum Stage {
    /// Nothing has been sent. It may have seen the bucket, during the call.
    Unsent(Option<Box<Legacy>>),
    Lost,
    Sent(Box<Sequel>),
}

/// Passes the turn on if the caller's future is dropped.
pub struct HeldTurn(Rc<Shared>, Turn);

impl HeldTurn {
    pub fn take(&mut self) -> Turn {
        let none = Turn::none(self.1.bucket);
        std::mem::replace(&mut self.1, none)
    }
}

impl Drop for HeldTurn {
    fn drop(&mut self) {
        write::pass_from_destructor(&self.0, &mut self.1);
    }
}

/// What a change has made of its base.
struct Made {
    entries: SmallVec<[Entry; 2]>,
    next: Next,
    outcome: Result<(), Error>,
    time_used: Option<PoolTime>,
}

/// A read of a box's table of clocks.
type Check = Option<(Replica, Ticket)>;

/// The bucket's turn, if a call may be quick.
#[inline]
pub fn take_turn(shared: &Rc<Shared>, bucket: Bucket, keys: &Keys, terms: &Terms) -> Option<HeldTurn> {
    let is_plain = matches!(terms.origin, Origin::Write | Origin::Counter)
        && !matches!(terms.needs, Needs::Intents { .. } | Needs::AllNotes)
        && terms.waited.is_zero();
    let has_rivals = || {
        shared.hot.has_rivals(shared.context(), bucket)
            || shared.overtaking.has_score(bucket)
            || keys.iter().any(|(key, _)| shared.stewards.is_at_work(key))
    };
    (is_plain && !has_rivals())
        .then(|| shared.queues.take_turn(bucket))?
        .map(|it| HeldTurn(shared.clone(), it))
}

impl<'a> QuickWrite<'a> {
    /// The call's outcome, as [`Call::outcome`](crate::call::Call::outcome) would give it, or else what a step needs.
    ///
    /// It hides the future's type. Otherwise each crate that writes a key would compile it again.
    pub fn run(self, turn: HeldTurn) -> LocalBoxFuture<'a, Result<Result<(), Error>, Box<Left>>> {
        Box::pin(self.run_with(turn))
    }

    async fn run_with(mut self, mut turn: HeldTurn) -> Result<Result<(), Error>, Box<Left>> {
        let (shared, era) = (self.shared, self.shared.node.era());
        let flat = Flat::begin(&shared.node, &era, self.bucket, self.terms.deadline).filter(Flat::may_write);
        let Some(mut flat) = flat else {
            return Err(Box::new(Left { turn, ceiling: None, stage: Stage::Unsent(None) }));
        };
        // A server that never loses knows of no rival, and may be the very one that starves them.
        let claims = shared.host().random().is_multiple_of(LISTEN_ONE_IN).then(|| flat.ask_claims());
        let mut known = shared.heads.take(shared.context(), &era, self.bucket).filter(|_| claims.is_none());
        let (stage, has_looked) = loop {
            // For a time to live, any check of the clock will do that is sent after its call began.
            let check = shared.counts_lifetimes.asks().then(|| flat.ask_clock(Replica::A));
            let has_looked = known.take().map(|slots| flat.recall(slots)).is_none();
            if has_looked && flat.look(Link::read).await.is_none() {
                break (Stage::Unsent(None), false);
            }
            if claims.as_ref().and_then(Claims::found).is_some() {
                shared.hot.note_rival(shared.context(), self.bucket);
                break (Stage::Unsent(None), true);
            }
            let Some(mut write) = flat.write() else {
                if has_looked {
                    break (Stage::Unsent(flat.legacy().map(Box::new)), true);
                }
                continue;
            };
            match self.attempt(&era, &mut write, check).await {
                // What is known may be older than the call.
                Ok((_, Next::Answer)) | Err(Stage::Lost) if !has_looked => {}
                Ok((outcome, _)) => {
                    write::pass(shared, &mut turn.1, || {
                        Some(chain::Handover::of_finished_step(write.legacy()))
                    });
                    flat.slots()
                        .into_iter()
                        .for_each(|it| shared.heads.note(shared.context(), &era, self.bucket, it));
                    return Ok(outcome);
                }
                Err(Stage::Unsent(_)) => {
                    break (Stage::Unsent(has_looked.then(|| Box::new(write.legacy()))), has_looked);
                }
                Err(stage) => break (stage, has_looked),
            }
        };
        let ceiling = flat.ceiling().filter(|_| has_looked && !matches!(stage, Stage::Sent(_)));
        Err(Box::new(Left { turn, ceiling, stage }))
    }

    fn wants(&self) -> impl Wants<'_> {
        std::iter::once((self.terms.needs, self.keys))
    }

    /// Ends with [`Next::Answer`] if the call has changed nothing, or with [`Next::Write`] once that is committed.
    async fn attempt(
        &mut self,
        era: &Era,
        write: &mut FlatWrite<'_, '_>,
        check: Check,
    ) -> Result<(Result<(), Error>, Next), Stage> {
        let made = self.make(era, write, check).await.ok_or(Stage::Unsent(None))?;
        if made.next == Next::Answer {
            return Ok((made.outcome, made.next));
        }
        let recall = self.terms.recall;
        recall::look(recall.into_iter()).await;
        let is_in_time = self.shared.host().now() < self.swap_by
            && !made
                .time_used
                .is_some_and(|then| is_old(self.shared.context(), then, |_| Default::default()));
        if !is_in_time || !recall.is_none_or(recall::Recall::may_send) {
            return Err(Stage::Unsent(None));
        }
        // It may stand in for other puts of its key: see `absorb`.
        let is_subject = made.entries.first().is_some_and(|it| it.fingerprint == self.keys[0].1);
        let stage = match write.race(made.entries, self.terms.needs == Needs::Nothing && is_subject).await {
            Raced::Committed => return Ok((Ok(()), made.next)),
            Raced::Unfinished(sequel) => return Err(Stage::Sent(sequel)),
            Raced::Unsent => Stage::Unsent(None),
            Raced::Lost => Stage::Lost,
        };
        recall.into_iter().for_each(recall::Recall::note_in_vain);
        Err(stage)
    }

    /// Reads what the call needs of the base, and runs it.
    async fn make(&mut self, era: &Era, write: &mut FlatWrite<'_, '_>, check: Check) -> Option<Made> {
        let (shared, floor) = (self.shared, era.map.partition(self.bucket.partition).floor);
        let mut is_checked = false;
        let base = match self.wants().base_from_summary(write.summary(), floor) {
            Some(base) => base,
            None => {
                write.ask_base(self.wants().reads_subject(write.summary()));
                let minds_deadlines = self.terms.needs.minds_deadlines();
                let ask_clock = |write: &FlatWrite| write.flat().ask_clock(write.holder());
                let early_check = (minds_deadlines && shared.meets_deadlines.get()).then(|| ask_clock(write));
                let base = write
                    .base()
                    .await
                    .filter(|it| !crowding::may_be_crowded(&shared.node.geometry, &it.entries))?
                    .clone();
                let values = self.wants().values_in(&base);
                if !values.is_empty() {
                    write.fetch(&values).await?;
                }
                if minds_deadlines && !base.entries.is_empty() {
                    shared
                        .meets_deadlines
                        .set(base.entries.iter().any(|entry| entry.expires_at_ms.is_some()));
                }
                is_checked = self.wants().meets_deadline(&base);
                if is_checked {
                    write.flat().hear_clock(early_check.unwrap_or_else(|| ask_clock(write))).await?;
                }
                base
            }
        };
        let made = self.apply(era, write, base)?;
        if let Some(then) = made.time_used.filter(|_| !is_checked) {
            shared.counts_lifetimes.note();
            write.flat().hear_clock(check.unwrap_or_else(|| write.flat().ask_clock(Replica::A))).await?;
            (!shared.context().clock.now().is_wider_than(then)).then_some(())?;
        }
        Some(made)
    }

    /// `None` if the run rests on the time in any way but that it counts a time to live.
    fn apply(&mut self, era: &Era, write: &mut FlatWrite, base: State) -> Option<Made> {
        let (node, blobs) = (&self.shared.node, std::mem::take(&mut write.blobs));
        let mut update = Update::new(node, era, self.bucket, &base, blobs, false);
        let outcome = update.apply(self.keys, self.terms.needs, self.change).map(drop);
        let (has_changed, time_used) = (update.has_changed_bucket(), update.time_used());
        let run = Run {
            has_changed,
            rests_on_time: update.rests_on_time(),
            told_time: update.has_told_time(),
            has_stamped: update.stamp().is_some(),
            has_raced: false,
        };
        let next = run.next(Guard::Absent);
        let is_usual = matches!((next, outcome), (Next::Answer, _) | (Next::Write, Ok(())))
            && !run.told_time
            && !run.has_stamped
            && !time_used.is_some_and(PoolTime::is_vague);
        is_usual.then_some(())?;
        let entries;
        (entries, write.blobs) = update.finish();
        (!crowding::may_be_crowded(&node.geometry, &entries)).then_some(Made {
            entries,
            next,
            outcome,
            time_used,
        })
    }
}
