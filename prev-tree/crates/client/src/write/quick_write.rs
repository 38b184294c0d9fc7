//! A speed-up for the usual write: one call, on healthy boxes. It needs no queued
//! [`Call`](crate::write::call::Call) and no step. Anything else it leaves to [`write`](mod@write), with what it has seen.
//!
//! If another's write is under way, it looks again in each round trip, until that has [absorbed](crate::write::absorb) it, or has made
//! its condition false, or the bucket is at rest. It neither finishes that write nor claims a turn: both are for a step.

use std::rc::Rc;

use fabric::{Link, Ticket, Time};
use futures::future::LocalBoxFuture;
use layout::{Bucket, Entry, State, Summary};
use protocol::guard::{Guard, Next, Run};
use protocol::{Rank, Replica};
use replica::register::{Flat, FlatWrite, Raced, Sequel};
use replica::{Claims, Era, PoolTime};
use smallvec::SmallVec;

use crate::error::Error;
use crate::recall::{self, Recall};
use crate::shared::{Admission, Shared};
use crate::update::{Change, Keys, Needs, Update};
use crate::write::base::Wants;
use crate::write::call::{Origin, Terms};
use crate::write::chain::Handover;
use crate::write::queue::Turn;
use crate::write::rivals::LISTEN_ONE_IN;
use crate::write::{self, Left, Stage, is_old};
use crate::write::{absorb, crowding};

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
    /// See [`Call::swap_by`](crate::write::call::Call::swap_by).
    pub swap_by: Time,
    pub began: Time,
}

/// Passes the turn on if the caller's future is dropped.
struct HeldTurn(Rc<Shared>, Turn);

impl HeldTurn {
    fn has_or_takes(&mut self) -> bool {
        self.1.is_held() || self.0.queues.take_turn(self.1.bucket).map(|turn| self.1 = turn).is_some()
    }

    fn take(&mut self) -> Turn {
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
    /// The heads that were known have been replaced.
    Outdated,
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
    (is_plain && (!has_rivals || may_watch(shared, terms))).then_some(())?;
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
    matches!(terms.needs, Needs::Nothing | Needs::Versions) && shared.is_busy()
}

impl<'a> QuickWrite<'a> {
    /// The call's outcome, as [`Call::outcome`](crate::write::call::Call::outcome) would give it, or else what a step needs.
    ///
    /// It hides the future's type. Otherwise each crate that writes a key would compile it again.
    pub fn run(self, start: Start<'a>) -> LocalBoxFuture<'a, Result<Result<(), Error>, Box<Left>>> {
        Box::pin(self.run_from(start))
    }

    async fn run_from(mut self, start: Start<'a>) -> Result<Result<(), Error>, Box<Left>> {
        let (shared, bucket, era) = (self.shared, self.bucket, self.shared.node.era());
        let (mut turn, mut races, mut ceiling, mut stage) = (start.turn, 0, None, Stage::Unsent(None));
        let flat = Flat::begin(&shared.node, &era, bucket, self.terms.deadline).filter(Flat::may_write);
        let Some(mut flat) = flat else {
            return Err(Box::new(Left { turn: turn.take(), races, ceiling, stage }));
        };
        // A server that never loses knows of no rival, and may be the very one that starves them.
        let mut listens = start.has_rivals || shared.host().random().is_multiple_of(LISTEN_ONE_IN);
        let mut known = shared.heads.take(shared.context(), &era, bucket).filter(|_| !start.has_rivals);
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
            let is_claimed = self.heeds(&claims);
            if let Some(mut write) = flat.write(&mut ceiling) {
                if self.is_absorbed(write.summary(), ceiling) {
                    shared.context().stats().absorbed += 1;
                    write::pass(shared, &mut turn.1, || None);
                    return Ok(Ok(()));
                }
                if !start.has_rivals && races == 0 && shared.queues.has_waiting(bucket) {
                    // One state will do for them all.
                    stage = Stage::Unsent(has_looked.then(|| Box::new(write.legacy())));
                    break;
                }
                let may_race = write.is_at_rest() && !is_claimed && turn.has_or_takes();
                let rank = Some(write.summary().rank());
                if may_race || (self.terms.needs == Needs::Versions && has_run_at != rank) {
                    has_run_at = rank;
                    let attempt = self.attempt(&era, &mut write, check, may_race).await;
                    if !has_looked {
                        self.heeds(&claims);
                    }
                    match attempt {
                        // What was known may be older than the call.
                        Attempt::Answered(_) | Attempt::Lost if !write.flat().has_looked() => continue,
                        Attempt::Outdated => continue,
                        Attempt::Answered(outcome) => {
                            return Ok(self.end(&era, write, &mut turn, outcome));
                        }
                        Attempt::Committed => return Ok(self.end(&era, write, &mut turn, Ok(()))),
                        Attempt::WouldWrite => {}
                        Attempt::Lost => {
                            (races, listens) = (races + 1, true);
                            if races == RACES_MAX || !may_watch(shared, self.terms) {
                                stage = Stage::Lost;
                                break;
                            }
                            shared.hot.note_loss(bucket);
                            shared.hot.note_rival(shared.context(), bucket);
                            continue;
                        }
                        Attempt::Unusual => {
                            stage = Stage::Unsent(has_looked.then(|| Box::new(write.legacy())));
                            break;
                        }
                        Attempt::Unfinished(sequel) => {
                            stage = Stage::Sent(sequel);
                            break;
                        }
                    }
                }
            }
            if has_looked
                && (idle_looks == IDLE_LOOKS_MAX || !may_watch(shared, self.terms) || !flat.goes_on())
            {
                // A step must read a claim for itself.
                stage = Stage::Unsent(flat.legacy().filter(|_| !is_claimed).map(Box::new));
                break;
            }
        }
        Err(Box::new(Left { turn: turn.take(), races, ceiling, stage }))
    }

    /// Whether a rival has claimed the bucket. If so, the next writes look out for it too.
    fn heeds(&self, claims: &Option<Claims>) -> bool {
        let claim = claims.as_ref().and_then(Claims::found);
        claim.inspect(|_| self.shared.hot.note_rival(self.shared.context(), self.bucket)).is_some()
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
        let floor = era.map.partition(self.bucket.partition).floor;
        let (base, mut early_check) = (self.wants().base_from_summary(write.summary(), floor), None);
        if base.is_none() {
            write.ask_base(self.wants().reads_subject(write.summary()));
            let expects_deadline = self.terms.needs.minds_deadlines() && self.shared.meets_deadlines.get();
            early_check = expects_deadline.then(|| write.flat().ask_clock(write.holder()));
            match write.is_current().await {
                Some(true) => {}
                Some(false) => return Attempt::Outdated,
                None => return Attempt::Unusual,
            }
        }
        let Some(made) = self.make(era, write, base, [check, early_check]).await else {
            return Attempt::Unusual;
        };
        if made.next == Next::Answer {
            return Attempt::Answered(made.outcome);
        } else if !may_race {
            return Attempt::WouldWrite;
        }
        let recall = self.terms.recall;
        recall::look(recall.into_iter()).await;
        // The network may have turned out slower than it seemed when the call began.
        let swap_by =
            self.swap_by.min(self.shared.swap_by(self.began, self.terms.deadline, self.terms.origin));
        let is_in_time = self.shared.host().now() < swap_by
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

    /// Runs the call, in the base that has been asked for unless the summary has given `base`. It may have asked for the clocks
    /// with its look, and with the base.
    async fn make(
        &mut self,
        era: &Era,
        write: &mut FlatWrite<'_, '_>,
        base: Option<State>,
        [check, early_check]: [Check; 2],
    ) -> Option<Made> {
        let (shared, mut is_checked) = (self.shared, false);
        let base = match base {
            Some(base) => base,
            None => {
                let is_roomy = |it: &&State| !crowding::may_be_crowded(&shared.node.geometry, &it.entries);
                let base = write.base().await.filter(is_roomy)?.clone();
                let values = self.wants().values_in(&base);
                if !values.is_empty() {
                    write.fetch(&values).await?;
                }
                if self.terms.needs.minds_deadlines() && !base.entries.is_empty() {
                    shared
                        .meets_deadlines
                        .set(base.entries.iter().any(|entry| entry.expires_at_ms.is_some()));
                }
                is_checked = self.wants().meets_deadline(&base);
                if is_checked {
                    write
                        .flat()
                        .hear_clock(early_check.unwrap_or_else(|| write.flat().ask_clock(write.holder())))
                        .await?;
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
        let mut update = Update::new(node, era, self.bucket, &base, blobs, false, self.shared.tag_keys_max);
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
