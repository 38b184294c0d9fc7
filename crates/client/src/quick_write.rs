//! A speed-up for the usual write: one call, on healthy boxes. It runs in its caller's own future, with no
//! [`Call`](crate::call::Call), task or step. Anything else it leaves to [`write`](mod@write), with what it has seen.
//!
//! If another's write is under way, it looks again in each round trip, until that has [absorbed](crate::absorb) it, or has made
//! its condition false, or the bucket is at rest. It neither finishes that write nor claims a turn: both are for a step.

use std::rc::Rc;

use fabric::{Link, Ticket, Time};
use futures::future::LocalBoxFuture;
use layout::{Bucket, Entry, State, Summary};
use protocol::guard::{Guard, Next, Run};
use protocol::{Rank, Replica};
use replica::register::{Flat, FlatWrite, Raced, Sequel};
use replica::{Claims, Era, Legacy, PoolTime};
use smallvec::SmallVec;

use crate::base::Wants;
use crate::call::Origin;
use crate::chain::Handover;
use crate::error::Error;
use crate::once::Terms;
use crate::queue::Turn;
use crate::recall::{self, Recall};
use crate::rivals::LISTEN_ONE_IN;
use crate::shared::{Admission, Shared};
use crate::update::{Change, Keys, Needs, Update};
use crate::write::{self, is_old};
use crate::{absorb, crowding};

/// It leaves its call to a step once it has looked this often,
const LOOKS_MAX: u32 = 16;
/// or this many looks in a row have shown no progress,
const IDLE_LOOKS_MAX: u32 = 3;
/// or it has lost this many races.
const RACES_MAX: u32 = 2;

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
    /// The bucket's turn, if the call has it.
    pub turn: HeldTurn,
    pub races: u32,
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
    fn has_or_takes(&mut self) -> bool {
        self.1.is_held() || self.0.queues.take_turn(self.1.bucket).map(|turn| self.1 = turn).is_some()
    }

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

enum Attempt {
    /// The call has changed nothing.
    Answered(Result<(), Error>),
    Committed,
    /// The call would change something, but may not race yet.
    WouldWrite,
    Lost,
    /// Nothing has been sent, and only a step can go on.
    Unusual,
    Unfinished(Box<Sequel>),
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

/// What a call may be quick with.
pub struct Start<'a> {
    turn: HeldTurn,
    has_rivals: bool,
    _watch: Option<Admission<'a>>,
}

/// `None` if a call is for a step from the start.
#[inline]
pub fn start<'a>(shared: &'a Rc<Shared>, bucket: Bucket, keys: &Keys, terms: &Terms) -> Option<Start<'a>> {
    let is_plain = matches!(terms.origin, Origin::Write | Origin::Counter)
        && !matches!(terms.needs, Needs::Intents { .. } | Needs::AllNotes)
        && terms.waited.is_zero()
        && !keys.iter().any(|(key, _)| shared.stewards.is_at_work(key));
    let has_rivals = shared.hot.has_rivals(shared.context(), bucket) || shared.overtaking.has_score(bucket);
    (is_plain && !replica::trial(b'W') && (!has_rivals || may_watch(shared, terms))).then_some(())?;
    let (turn, _watch) = match shared.queues.take_turn(bucket) {
        Some(turn) => (turn, None),
        // Without rivals, to share the next batch is quicker.
        None if has_rivals && !shared.queues.has_waiting(bucket) => {
            (Turn::none(bucket), Some(shared.begin_watch()?))
        }
        None => return None,
    };
    Some(Start { turn: HeldTurn(shared.clone(), turn), has_rivals, _watch })
}

/// Whether a call waits out others' writes. That pays for one which may need no swap, if its looks need no frames of their own.
#[inline]
fn may_watch(shared: &Shared, terms: &Terms) -> bool {
    matches!(terms.needs, Needs::Nothing | Needs::Versions) && shared.is_busy() && !replica::trial(b'C')
}

impl<'a> QuickWrite<'a> {
    /// The call's outcome, as [`Call::outcome`](crate::call::Call::outcome) would give it, or else what a step needs.
    ///
    /// It hides the future's type. Otherwise each crate that writes a key would compile it again.
    pub fn run(self, start: Start<'a>) -> LocalBoxFuture<'a, Result<Result<(), Error>, Box<Left>>> {
        Box::pin(self.run_from(start))
    }

    async fn run_from(mut self, start: Start<'a>) -> Result<Result<(), Error>, Box<Left>> {
        let (shared, bucket, era) = (self.shared, self.bucket, self.shared.node.era());
        let mut left = Left { turn: start.turn, races: 0, ceiling: None, stage: Stage::Unsent(None) };
        let flat = Flat::begin(&shared.node, &era, bucket, self.terms.deadline).filter(Flat::may_write);
        let Some(mut flat) = flat else { return Err(Box::new(left)) };
        // A server that never loses knows of no rival, and may be the very one that starves them.
        let mut listens = start.has_rivals || shared.host().random().is_multiple_of(LISTEN_ONE_IN);
        let mut known = shared.heads.take(shared.context(), &era, bucket).filter(|_| !listens && !replica::trial(b'K'));
        let (mut idle_looks, mut has_run_at) = (0, None);
        for _ in 0..LOOKS_MAX {
            // For a time to live, any check of the clock will do that is sent after its call began.
            let check = shared.counts_lifetimes.asks().then(|| flat.ask_clock(Replica::A));
            let (claims, heads) = (listens.then(|| flat.ask_claims()), flat.heads());
            let has_looked = known.take().map(|slots| flat.recall(slots)).is_none();
            if has_looked && flat.look(Link::read).await.is_none() {
                break;
            }
            idle_looks = if flat.heads() == heads { idle_looks + 1 } else { 0 };
            let is_claimed = claims.as_ref().and_then(Claims::found).is_some();
            if is_claimed {
                shared.hot.note_rival(shared.context(), bucket);
            }
            // What is known may be older than the call, so it gives no ceiling and no answer.
            let mut no_ceiling = None;
            if let Some(mut write) = flat.write(if has_looked { &mut left.ceiling } else { &mut no_ceiling })
            {
                if self.is_absorbed(write.summary(), left.ceiling) {
                    shared.context().stats().absorbed += 1;
                    write::pass(shared, &mut left.turn.1, || None);
                    return Ok(Ok(()));
                }
                let may_race = write.is_at_rest() && !is_claimed && left.turn.has_or_takes();
                let rank = Some(write.summary().rank());
                if may_race || (self.terms.needs == Needs::Versions && has_run_at != rank) {
                    has_run_at = rank;
                    match self.attempt(&era, &mut write, check, may_race).await {
                        Attempt::Answered(_) | Attempt::Lost if !has_looked => continue,
                        Attempt::Answered(outcome) => {
                            return Ok(self.end(&era, write, &mut left.turn, outcome));
                        }
                        Attempt::Committed => return Ok(self.end(&era, write, &mut left.turn, Ok(()))),
                        Attempt::WouldWrite => {}
                        Attempt::Lost => {
                            (left.races, listens) = (left.races + 1, true);
                            if left.races == RACES_MAX || !may_watch(shared, self.terms) {
                                left.stage = Stage::Lost;
                                break;
                            }
                            shared.hot.note_loss(bucket);
                            shared.hot.note_rival(shared.context(), bucket);
                            continue;
                        }
                        Attempt::Unusual => {
                            left.stage = Stage::Unsent(has_looked.then(|| Box::new(write.legacy())));
                            break;
                        }
                        Attempt::Unfinished(sequel) => {
                            left.stage = Stage::Sent(sequel);
                            break;
                        }
                    }
                }
            }
            if has_looked
                && (idle_looks == IDLE_LOOKS_MAX || !may_watch(shared, self.terms) || !flat.goes_on())
            {
                // A step must read a claim for itself.
                left.stage = Stage::Unsent(flat.legacy().filter(|_| !is_claimed).map(Box::new));
                break;
            }
        }
        Err(Box::new(left))
    }

    fn is_absorbed(&self, other: &Summary, ceiling: Option<Rank>) -> bool {
        self.terms.needs == Needs::Nothing
            && absorb::stands_in(other, self.keys[0].1, ceiling, self.terms.recall.is_some())
    }

    /// Leaves what it knows to the bucket's next write.
    fn end<T>(&self, era: &Era, mut write: FlatWrite, turn: &mut HeldTurn, outcome: T) -> T {
        let is_at_rest = write.is_at_rest();
        if let Some(slots) = write.flat().slots().filter(|_| is_at_rest) {
            self.shared.heads.note(self.shared.context(), era, self.bucket, slots);
        }
        write::pass(self.shared, &mut turn.1, || {
            is_at_rest.then(|| Handover::of_finished_step(write.legacy()))
        });
        outcome
    }

    fn wants(&self) -> impl Wants<'_> {
        std::iter::once((self.terms.needs, self.keys))
    }

    /// Runs the call in the base of `write`, and if it `may_race` swaps in what it has made.
    async fn attempt(
        &mut self,
        era: &Era,
        write: &mut FlatWrite<'_, '_>,
        check: Check,
        may_race: bool,
    ) -> Attempt {
        let Some(made) = self.make(era, write, check).await else { return Attempt::Unusual };
        if made.next == Next::Answer {
            return Attempt::Answered(made.outcome);
        } else if !may_race {
            return Attempt::WouldWrite;
        }
        let recall = self.terms.recall;
        recall::look(recall.into_iter()).await;
        let is_in_time = self.shared.host().now() < self.swap_by
            && !made
                .time_used
                .is_some_and(|then| is_old(self.shared.context(), then, |_| Default::default()));
        if !is_in_time || !recall.is_none_or(Recall::may_send) {
            return Attempt::Unusual;
        }
        // It may stand in for other puts of its key.
        let is_subject = made.entries.first().is_some_and(|it| it.fingerprint == self.keys[0].1);
        let in_vain = match write.race(made.entries, self.terms.needs == Needs::Nothing && is_subject).await {
            Raced::Committed => return Attempt::Committed,
            Raced::Unfinished(sequel) => return Attempt::Unfinished(sequel),
            Raced::Unsent => Attempt::Unusual,
            Raced::Lost => Attempt::Lost,
        };
        recall.into_iter().for_each(Recall::note_in_vain);
        in_vain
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
