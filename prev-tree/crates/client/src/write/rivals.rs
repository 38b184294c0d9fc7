//! What a batch of writes does about other servers that want its bucket. This is the only place where the plain path
//! of [`write`](crate::write) meets [`absorb`], [`combine`](crate::combine) and claims.
//!
//! A write that keeps losing races [claims](replica::Claim) the bucket, and says how long it has waited. Those who
//! have waited less stand back. So a crowd takes turns, about in the order in which it came.

use std::rc::Rc;
use std::time::Duration;

use fabric::Time;
use layout::State;
use protocol::{Heard, Rank};
use replica::{Claim, ClaimWord, Claims, Fault, Retry, Step, register};

use crate::error::Error;
use crate::shared::Shared;
use crate::update::Needs;
use crate::write::absorb;
use crate::write::call::{Batch, Call, Origin};

/// Most losers need no swap after all: their put is absorbed, their condition fails, or their increment is combined.
const CLAIM_AFTER_RACES: u32 = 2;
/// A writer renews its claim with each attempt. One that stays the same for this many round trips has been left behind.
const CLAIM_ROUND_TRIPS: u32 = 8;
/// About how long an increment has waited by the time that a combiner has it.
const POST_ROUND_TRIPS: u32 = 12;
/// The share of other writes that look for a claim.
pub const LISTEN_ONE_IN: u64 = 8;
/// A writer that stands back looks again within about this many round trips, once its turn is near.
const STAND_BACK_ROUND_TRIPS: u32 = 2;

/// An older claim, and when it was first seen.
type Senior = (ClaimWord, Time);

/// What one batch knows of its rivals.
#[derive(Default)]
pub struct Rivals {
    races: u32,
    losing_since: Option<Time>,
    /// Up to a quarter of its wait is not counted, in 1,024ths. It is drawn at random, so that
    /// a crowd that came all at once still has an order. It fades as the batch's time runs out.
    discount: u8,
    /// The claim that this batch stands back for.
    senior: Option<Senior>,
    own: Option<Claim>,
}

impl Rivals {
    /// Comes before each attempt. It waits if the bucket is contended.
    pub async fn give_way(&mut self, shared: &Shared, retry: &Retry, batch: &Batch) {
        let (context, bucket) = (shared.context(), retry.bucket());
        if std::mem::replace(&mut self.races, retry.races()) < retry.races() {
            if self.losing_since.is_none() {
                (self.losing_since, self.discount) = (Some(context.host.now()), context.host.random() as u8);
            }
            shared.hot.note_loss(bucket);
            if !has_posts(batch) {
                shared.hot.note_rival(context, bucket);
            }
            send_back(batch, |call| has_raced_enough(shared, call, batch));
            if batch.iter().any(|call| !call.is_open() && call.origin == Origin::Counter) {
                shared.hot.keep_combining(bucket, true, context.host.now());
            }
        } else {
            // Nobody else should wait while this batch waits for a box or for space.
            self.own = None;
        }
        let deadline = batch.iter().filter(|call| call.is_open()).map(|call| call.deadline).min();
        if let Some(((senior, since), deadline)) = self.senior.zip(deadline) {
            // Its turn comes when it has waited about as long as the senior has. Until then it need not look often.
            let now = context.host.now();
            let turn_in = senior.waited().saturating_sub(self.waited(shared, batch, now));
            // But a put needs no turn once it is overtaken, or its condition is false. It looks out for that.
            let has_put = batch.iter().any(|call| matches!(call.needs, Needs::Nothing | Needs::Versions));
            // The senior may also be a call of this server, which will come back to the queue behind this batch.
            let turn_in = if has_put || shared.fetching.get() > 0 { Duration::ZERO } else { turn_in };
            // Many servers wait for a combiner, and it is only one that looks. The senior may be done in a moment.
            let turn_in = if has_posts(batch) { Duration::ZERO } else { turn_in };
            // Nor may it sleep for long past the moment at which it would take the claim for one that was left behind.
            let turn_in = turn_in.min((senior.waited() / 2).saturating_sub(now - since));
            let longest = turn_in.max(context.round_trip.get() * STAND_BACK_ROUND_TRIPS);
            let pause = context.host.jitter(longest.min(deadline.saturating_sub(now) / 4));
            Box::pin(context.host.sleep(pause)).await;
        }
    }

    fn waited(&self, shared: &Shared, batch: &Batch, now: Time) -> Duration {
        let head_start = shared.context().round_trip.get() * POST_ROUND_TRIPS * u32::from(has_posts(batch));
        // An increment that has been posted is as old as its deadline shows.
        let posted = batch.iter().filter(|call| call.origin.has_been_posted());
        let left = posted.map(|call| call.deadline.saturating_sub(now) + shared.post_margin());
        let ages = left.map(|left| shared.timeout.saturating_sub(left));
        // A batch lasts for as long as new calls replace those that are absorbed. They have not waited with it.
        let oldest = batch.iter().filter(|call| call.is_open()).map(|call| call.began).min();
        let since = self.losing_since.zip(oldest).map_or(now, |(losing, oldest)| losing.max(oldest));
        let again = batch.iter().filter(|call| call.is_open() && !call.waited.is_zero());
        let ages = ages.chain(again.map(|call| call.waited + (now - call.began)));
        let waited = ages.fold(now - since, Duration::max);
        // Plain puts may yet be absorbed and need no turn, so the others go first.
        let waited = if batch.iter().all(|call| call.needs == Needs::Nothing) { waited / 2 } else { waited };
        let swap_by = batch.iter().filter(|call| call.is_open()).map(|call| call.swap_by).min();
        let time_left = swap_by.unwrap_or_default().saturating_sub(now);
        waited - waited.min(time_left) * u32::from(self.discount) / 1024 + head_start
    }

    /// Like [`register::look`], but it ends the puts that another server's put stands in for, and drops them from `batch`.
    /// `own_guard` is the last [guard](crate::guard) that the batch has set.
    pub async fn look(
        &mut self,
        shared: &Shared,
        step: &Step,
        batch: &mut Batch,
        own_guard: Option<Rank>,
    ) -> Result<(), Fault> {
        if step.has_inherited() {
            // States above those that it has heard of may have been committed before its calls began.
            return register::look(step).await;
        }
        if self.races == 0 && shared.overtaking.begin(step, batch) {
            Box::pin(absorb::watch(&shared.overtaking, step, batch, &shared.run_again)).await?;
            if batch.is_empty() {
                return Ok(());
            }
        }
        let has_rivals = self.races > 0 || shared.hot.has_rivals(shared.context(), step.bucket);
        // A server that never loses knows of no rival, and may be the very one that starves them.
        // That holds most of all for one that runs a collection's jobs: a rival whose runs are void never makes it lose.
        let runs_jobs =
            || batch.iter().flat_map(|call| &call.keys).any(|(key, _)| shared.stewards.is_at_work(key));
        let listens = has_rivals || runs_jobs() || shared.host().random().is_multiple_of(LISTEN_ONE_IN);
        let claims = listens.then(|| step.ask_claims()).flatten();
        register::look(step).await?;
        absorb::absorb(&shared.overtaking, step, batch, &shared.run_again).await?;
        let seen_before = self.senior.take();
        // A turn that began with a guard lasts while that stands. The claim may be a reader's, which waits for this batch.
        let has_turn = own_guard.is_some() && step.judge(Heard::top) == own_guard;
        if let Some(claims) = claims.filter(|_| !batch.is_empty() && !has_turn) {
            self.heed(shared, batch, claims, seen_before);
        }
        // A call that may turn out to change nothing is in nobody's way, so it gets to run first. A
        // condition that held may have ceased to, so the others also run now and then.
        let must_swap = |call: &Rc<Call>| call.needs == Needs::Nothing || call.has_changed();
        let is_worth_running = self.races.is_multiple_of(4) || !batch.iter().all(must_swap);
        if self.senior.is_some() && !is_worth_running { Err(Fault::Raced) } else { Ok(()) }
    }

    /// Leaves marks in `state` for other servers' puts and increments. An error means that the state must not be
    /// written: another server goes first, or some calls have left the batch.
    pub fn advise(&self, state: &mut State, batch: &Batch) -> Result<(), Fault> {
        absorb::offer(batch, state);
        // Winning this race would cost the combining server a turn, and all who wait on it.
        if state.combined && send_back(batch, |call| call.origin == Origin::Counter) {
            return Err(Fault::Raced);
        }
        // A combining server that has one post and no rival lets the others go their own way again.
        let posts = batch.iter().filter(|call| call.origin == Origin::Combined).count();
        state.combined = posts > usize::from(self.races == 0);
        self.may_write()
    }

    /// An error if another server goes first.
    pub fn may_write(&self) -> Result<(), Fault> {
        if self.senior.is_some() { Err(Fault::Raced) } else { Ok(()) }
    }

    /// Stands back for a server that has waited longer, or else claims the bucket if it is time to.
    fn heed(&mut self, shared: &Shared, batch: &Batch, claims: Claims, seen_before: Option<Senior>) {
        let context = shared.context();
        let (now, round_trip) = (context.host.now(), context.round_trip.get());
        let waited = self.waited(shared, batch, now);
        let senior = claims.found().filter(|claim| claim.waited() > waited);
        if let Some(senior) = senior {
            let since = seen_before.filter(|&(claim, _)| claim == senior).map_or(now, |(_, since)| since);
            // Its attempts may be slow for other reasons than the network, but two have fitted in its wait.
            let patience = (round_trip * CLAIM_ROUND_TRIPS).max(senior.waited() / 2);
            // Its maker may also be dead, and no call may fail for that.
            let time_left = batch.iter().map(|call| call.deadline.saturating_sub(since)).min();
            if now - since <= patience.min(time_left.unwrap_or_default() / 4) {
                (self.senior, self.own) = (Some((senior, since)), None);
                return;
            }
        }
        // If the claim simply ended, all would race for the next, and the youngest would win as often as the oldest.
        // But whoever has only waited for a claim that was left behind leaves none.
        // Nor does the time that a post has lain with a combiner show a line.
        let raced = self.losing_since.map_or(Duration::ZERO, |since| waited.min(now - since));
        let has_rivals = senior.is_none() && raced > round_trip * CLAIM_ROUND_TRIPS * 2;
        let next = if has_rivals { raced * 3 / 4 } else { Duration::ZERO };
        let has_lost_enough = self.races + u32::from(has_posts(batch)) >= CLAIM_AFTER_RACES;
        self.own = has_lost_enough.then(|| claims.make(waited, next));
    }
}

/// The servers that have posted increments have lost their races before that, so such a batch has a head start.
fn has_posts(batch: &Batch) -> bool {
    batch.iter().any(|call| call.origin == Origin::Combined)
}

/// Whether an increment should stop racing. Nobody may start to wait for a combiner too late to be served.
fn has_raced_enough(shared: &Shared, call: &Call, batch: &Batch) -> bool {
    let enough = match call.origin {
        // A race that serves many calls is worth running more often.
        Origin::Counter => shared.combine_after_races.saturating_add(batch.len().ilog2()),
        // It would go on costing the combiner turns.
        Origin::Unserved => 3,
        Origin::Combined | Origin::Write | Origin::Get | Origin::Transaction => return false,
    };
    call.races.get() >= enough && shared.host().now() < shared.post_by(call.deadline)
}

/// Ends some increments as `Busy`, which has them posted for a combiner. Returns whether there were any.
fn send_back(batch: &Batch, goes: impl Fn(&Call) -> bool) -> bool {
    batch.iter().filter(|call| call.is_open() && goes(call)).map(|call| call.fail(Error::Busy)).count() > 0
}
