//! What a batch of writes does about other servers that want its bucket. This is the only place where the plain path
//! of [`write`](crate::write) meets [`absorb`], [`back_off`](crate::back_off), [`combine`](crate::combine) and claims.
//!
//! Nobody backs off from puts that are absorbed, nor does a [chain](crate::chain). So beside those, a write that must
//! swap could lose for ever. It then [claims](replica::Claim) the bucket, and those who have waited less stand back.

use std::rc::Rc;
use std::time::Duration;

use fabric::Time;
use layout::{Bucket, State};
use protocol::{Heard, View};
use replica::{Claim, ClaimWord, Claims, Fault, Retry, Step, write};

use crate::absorb;
use crate::call::{Batch, Call, Origin};
use crate::error::Error;
use crate::shared::Shared;
use crate::update::Needs;

/// Most losers need no swap after all: their put is absorbed, their condition fails, or their increment is combined.
const CLAIM_AFTER_RACES: u32 = 2;
/// A crowd that pauses for longer than this many round trips takes turns without claims.
const CLAIM_BELOW_ROUND_TRIPS: u32 = 16;
/// A writer renews its claim with each attempt. One that stays the same for this many round trips has been left behind.
const CLAIM_ROUND_TRIPS: u32 = 8;
/// About how long an increment has waited by the time that a combiner has it.
const POST_ROUND_TRIPS: u32 = 12;
/// The share of other writes that look for a claim.
const LISTEN_ONE_IN: u64 = 8;
/// The longest pause of a writer that has stood back.
const STAND_BACK_ROUND_TRIPS: u32 = 2;
/// A bucket that nobody has written for this many round trips has no crowd.
const QUIET_ROUND_TRIPS: u32 = 32;

/// An older claim, and when it was first seen.
type Senior = (ClaimWord, Time);

/// What one batch knows of its rivals.
#[derive(Default)]
pub struct Rivals {
    races: u32,
    losing_since: Option<Time>,
    /// The claim that this batch stands back for.
    senior: Option<Senior>,
    own: Option<Claim>,
}

impl Rivals {
    /// Comes before each attempt. It waits if the bucket is contended.
    pub async fn give_way(&mut self, shared: &Shared, retry: &Retry, batch: &Batch) {
        let (context, bucket) = (shared.context(), retry.bucket());
        if std::mem::replace(&mut self.races, retry.races()) < retry.races() {
            self.losing_since.get_or_insert(context.host.now());
            shared.hot.note_loss(bucket);
            if !batch.iter().any(|call| call.origin == Origin::Combined) {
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
        let open = batch.iter().filter(|call| call.is_open());
        // A get is never made to wait, an increment stops racing soon enough, and a put that has lost is
        // usually absorbed or finds its condition false.
        let is_patient = |call: &Rc<Call>| {
            call.origin == Origin::Write && matches!(call.needs, Needs::Entries | Needs::Values)
        };
        let backs_off = self.own.is_none() && open.clone().any(is_patient);
        // Whoever has lost many races tries more often, so that nobody is unlucky for long.
        let window = shared.hot.window(context, bucket).filter(|_| backs_off).map(|it| it / (self.races + 1));
        let standing_back = self.senior.map(|_| context.round_trip.get() * STAND_BACK_ROUND_TRIPS);
        if let Some(window) = window.max(standing_back)
            && let Some(deadline) = open.map(|call| call.deadline).min()
        {
            let time_left = deadline.saturating_sub(context.host.now());
            Box::pin(pause(shared, bucket, context.host.jitter(window.min(time_left / 4)))).await;
        }
    }

    /// Like [`write::look`], but it ends the puts that another server's put stands in for, and drops them from `batch`.
    pub async fn look(&mut self, shared: &Shared, step: &Step, batch: &mut Batch) -> Result<(), Fault> {
        if step.has_inherited() {
            // States above those that it has heard of may have been committed before its calls began.
            return write::look(step).await;
        }
        if self.races == 0 && shared.overtaking.begin(step, batch) {
            Box::pin(absorb::watch(&shared.overtaking, step, batch, shared.views.guess(step.bucket))).await?;
            if batch.is_empty() {
                return Ok(());
            }
        }
        let has_rivals = self.races > 0 || shared.hot.has_rivals(shared.context(), step.bucket);
        // A server that never loses knows of no rival, and may be the very one that starves them.
        let listens = has_rivals || shared.host().random().is_multiple_of(LISTEN_ONE_IN);
        let claims = listens.then(|| step.ask_claims()).flatten();
        write::look(step).await?;
        absorb::absorb(&shared.overtaking, step, batch).await?;
        let seen_before = self.senior.take();
        if let Some(claims) = claims.filter(|_| !batch.is_empty()) {
            self.heed(shared, step, batch, claims, seen_before);
        }
        // A call that may turn out to change nothing is in nobody's way, so it gets to run first. A
        // condition that held may have ceased to, so the others also run now and then.
        let must_swap = |call: &Rc<Call>| call.needs == Needs::Nothing || call.has_changed();
        let is_worth_running = self.races.is_multiple_of(4) || !batch.iter().all(must_swap);
        if self.senior.is_some() && !is_worth_running { Err(Fault::Raced) } else { Ok(()) }
    }

    /// Takes the advice that the last writer has left in `state`, and leaves its own for the next. An error means that
    /// the state must not be written: another server goes first, or some calls have left the batch.
    pub fn advise(
        &mut self,
        shared: &Shared,
        step: &Step,
        state: &mut State,
        batch: &Batch,
    ) -> Result<(), Fault> {
        let (context, bucket) = (shared.context(), step.bucket);
        absorb::offer(batch, state);
        // Winning this race would cost the combining server a turn, and all who wait on it.
        if state.contention.combined && send_back(batch, |call| call.origin == Origin::Counter) {
            return Err(Fault::Raced);
        }
        state.contention = shared.hot.advise(context, bucket, state, batch, self.races);
        if self.senior.is_some() { Err(Fault::Raced) } else { Ok(()) }
    }

    /// Stands back for a server that has waited longer, or else claims the bucket if it is time to.
    fn heed(
        &mut self,
        shared: &Shared,
        step: &Step,
        batch: &Batch,
        claims: Claims,
        seen_before: Option<Senior>,
    ) {
        let context = shared.context();
        let (now, round_trip) = (context.host.now(), context.round_trip.get());
        // The servers whose increments are combined have lost their races before they posted them.
        let head_start = u32::from(batch.iter().any(|call| call.origin == Origin::Combined));
        let waited = now - self.losing_since.unwrap_or(now) + round_trip * POST_ROUND_TRIPS * head_start;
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
        let has_rivals = senior.is_none() && waited > round_trip * CLAIM_ROUND_TRIPS * 2;
        let next = if has_rivals { waited / 2 } else { Duration::ZERO };
        let takes_turns =
            shared.hot.window(context, step.bucket) > Some(round_trip * CLAIM_BELOW_ROUND_TRIPS);
        self.own =
            (self.races + head_start >= CLAIM_AFTER_RACES && !takes_turns).then(|| claims.make(waited, next));
    }
}

/// Waits for `length`, or for less if the crowd that called for it has gone.
async fn pause(shared: &Shared, bucket: Bucket, length: Duration) {
    let (host, quiet_for) = (shared.host(), shared.context().round_trip.get() * QUIET_ROUND_TRIPS);
    let end = host.now() + length;
    let latest = async || {
        let step = Retry::new(&shared.node, bucket, end).step();
        step.hear_quorum(View::default()).await.ok().and(step.judge(Heard::top))
    };
    if length > quiet_for * 2 {
        let before = latest().await;
        host.sleep(quiet_for).await;
        if before.is_some() && latest().await == before {
            return;
        }
    }
    host.sleep(end.saturating_sub(host.now())).await;
}

/// Whether an increment should stop racing. Nobody may start to wait for a combiner too late to be served.
fn has_raced_enough(shared: &Shared, call: &Call, batch: &Batch) -> bool {
    let enough = match call.origin {
        // A race that serves many calls is worth running more often.
        Origin::Counter => shared.combine_after_races.saturating_add(batch.len().ilog2()),
        // It would go on costing the combiner turns.
        Origin::Unserved => 3,
        // Its own server must have the receipt before it gives up, or it could only say "unknown". It began with
        // twice that server's patience.
        Origin::Combined => return call.deadline < shared.host().now() + shared.post_patience() * 3 / 2,
        Origin::Write | Origin::Get | Origin::Transaction => return false,
    };
    call.races.get() >= enough
}

/// Ends some increments as `Busy`, which has them posted for a combiner. Returns whether there were any.
fn send_back(batch: &Batch, goes: impl Fn(&Call) -> bool) -> bool {
    batch.iter().filter(|call| call.is_open() && goes(call)).map(|call| call.fail(Error::Busy)).count() > 0
}
