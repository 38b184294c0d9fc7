//! What a batch of writes does about other servers that want its bucket. This is the only place where the plain path
//! of [`write`](crate::write) meets [`absorb`], [`posts`](crate::write::posts) and claims.
//!
//! A write that keeps losing races [claims](replica::Claim) the bucket, and says how long it has waited. Those who
//! have waited less stand back. So a crowd takes turns, about in the order in which it came.

use std::rc::Rc;
use std::time::Duration;

use fabric::Time;
use layout::{Bucket, State};
use protocol::{Heard, Rank};
use replica::{Claim, ClaimWord, Claims, Fault, Retry, Step, register};

use crate::shared::Shared;
use crate::update::Needs;
use crate::write::absorb;
use crate::write::call::{Batch, Call, Origin};
use crate::write::posts::TO_BE_POSTED;
use crate::write::posts::posted::Zeal;
#[cfg(doc)]
use crate::write::posts::sign::Served;
use crate::write::posts::sign::{Awaited, Glance};

/// Most losers need no swap after all: their put is absorbed, their condition fails, or their write is posted.
const CLAIM_AFTER_RACES: u32 = 2;
/// A writer renews its claim with each attempt. One that stays the same for this many round trips has been left behind.
const CLAIM_ROUND_TRIPS: u32 = 8;
/// About how long a post has waited by the time that a batch has it.
const POST_ROUND_TRIPS: u32 = 12;
/// A put loses so many more races than other writes, before it wishes for posts.
const PUT_RACES: u32 = 2;
/// Among few servers only increments wish for posts, and writes that have lost so many.
const STARVING_RACES: u32 = 10;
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
    /// Some server would like to post its write.
    pub is_log_wished: bool,
    /// See [`Served::put_waits`].
    awaited: Option<Awaited>,
    /// The sign once more, just before a race.
    last_glance: Option<Glance>,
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
            shared.hot.note_rival(context, bucket);
            // The winner reads the board.
            let yields = |call: &&Rc<Call>| {
                call.posted.as_ref().is_some_and(|posted| posted.zeal.get() != Zeal::Insists)
            };
            batch
                .iter()
                .filter(yields)
                .filter(|_| self.senior.is_none())
                .for_each(|call| call.fail(TO_BE_POSTED));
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
            // The senior may serve the post in a moment.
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
        // A batch lasts for as long as new calls replace those that are absorbed. They have not waited with it.
        let oldest = batch.iter().filter(|call| call.is_open()).map(|call| call.began).min();
        let since = self.losing_since.zip(oldest).map_or(now, |(losing, oldest)| losing.max(oldest));
        let again = batch.iter().filter(|call| call.is_open() && !call.waited.is_zero());
        let ages = again.map(|call| call.waited + (now - call.began));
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
        if self.races == 0
            && !shared.hot.has_log(shared.context(), step.bucket)
            && shared.overtaking.begin(step, batch)
        {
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
        let glance = batch.iter().any(can_post).then(|| Glance::of(step));
        register::look(step).await?;
        absorb::absorb(&shared.overtaking, step, batch, &shared.run_again).await?;
        if let Some(glance) = glance {
            // The step may have gone on from a look that was made before it began.
            let may_have_log = step
                .judge(Heard::top)
                .and_then(|top| step.holder(top).ok())
                .is_some_and(|(_, it)| it.read_record);
            if may_have_log && batch.iter().any(|call| call.origin.is_postable()) {
                shared.host().timeout(step.context().patience(), glance.answered(step)).await;
            }
            self.heed_sign(shared, step, batch, &glance)?;
        }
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

    /// If the bucket's sign is up, it sends back the writes that are to be posted. An error means that the rest wait to be
    /// absorbed. If it is not, it wishes for a log for those that keep losing.
    fn heed_sign(
        &mut self,
        shared: &Shared,
        step: &Step,
        batch: &mut Batch,
        glance: &Glance,
    ) -> Result<(), Fault> {
        let (context, bucket, floor) = (step.context(), step.bucket, step.partition().floor.plus(0));
        let goes = |call: &Call| call.origin.is_postable() && is_served(shared, call);
        let Some(served) = glance.served_in(step) else {
            let wishes = batch.iter().any(|call| goes(call) && wants_posts(shared, bucket, call));
            if wishes {
                glance.wish(context, bucket, floor);
            }
            self.is_log_wished = wishes || glance.shows_wish(context, bucket, floor);
            return Ok(());
        };
        if shared.hot.serves(bucket) {
            return Ok(());
        }
        shared.hot.note_served(context, bucket, served);
        let puts_wait =
            !self.awaited.get_or_insert_with(|| served.put_waits(context, false)).is_over(context, served);
        let going = batch.iter().filter(|call| goes(call) && !(puts_wait && call.needs == Needs::Nothing));
        going.for_each(|call| call.fail(TO_BE_POSTED));
        batch.retain(|call| call.is_open());
        if !batch.is_empty() && batch.iter().all(|call| goes(call)) {
            self.own = None;
            return Err(Fault::Raced);
        }
        Ok(())
    }

    /// Whether a batch should read the letters, though its server does not serve the bucket. A crowd that did would read them all
    /// for each that wins, and a winner reads them anyway for its next state. But one that only takes its turn may have no next.
    pub fn carries_posts(&self, shared: &Shared, batch: &Batch) -> bool {
        let takes_turn = |call: &Rc<Call>| match &call.posted {
            Some(posted) => posted.zeal.get() != Zeal::Asks,
            None => !call.origin.is_postable(),
        };
        let may_be_next = self.senior.is_none() && (self.own.is_some() || batch.iter().any(takes_turn));
        // One that only asks for its fate would have to wait until the others' posts had won a race.
        let asks = |call: &Rc<Call>| call.posted.as_ref().is_some_and(|it| it.zeal.get() == Zeal::Asks);
        may_be_next || !(batch.iter().any(asks) || shared.outbox.company.is_large(&shared.node))
    }

    /// Comes before the read of a base that may have a log. A server may have put up its sign since the look.
    pub fn glance_again(&mut self, shared: &Shared, step: &Step, batch: &Batch, base: Rank) {
        let has_log = step.holder(base).is_ok_and(|(_, summary)| summary.read_record);
        self.last_glance = (has_log && batch.iter().any(can_post) && !shared.hot.serves(step.bucket))
            .then(|| Glance::of(step));
    }

    /// An error if to win would only rob such a server of its round.
    pub fn spare_round(&mut self, shared: &Shared, step: &Step, batch: &Batch) -> Result<(), Fault> {
        let is_up = self.last_glance.take().is_some_and(|glance| glance.served_in(step).is_some());
        if is_up && batch.iter().all(|call| is_served(shared, call)) { Err(Fault::Raced) } else { Ok(()) }
    }

    /// Leaves a mark in `state` for other servers' puts. An error means that another server goes first.
    pub fn advise(&self, state: &mut State, batch: &Batch) -> Result<(), Fault> {
        absorb::offer(batch, state);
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
            // A post can no longer be absorbed meanwhile, and others wait with it.
            let slowness = if has_posts(batch) { Duration::ZERO } else { senior.waited() / 2 };
            let patience = (round_trip * CLAIM_ROUND_TRIPS).max(slowness);
            // Its maker may also be dead, and no call may fail for that.
            let time_left = batch.iter().map(|call| call.deadline.saturating_sub(since)).min();
            if now - since <= patience.min(time_left.unwrap_or_default() / 4) {
                (self.senior, self.own) = (Some((senior, since)), None);
                return;
            }
        }
        // If the claim simply ended, all would race for the next, and the youngest would win as often as the oldest.
        // But whoever has only waited for a claim that was left behind leaves none.
        // Nor does the time that a post has lain on its board show a line.
        let raced = self.losing_since.map_or(Duration::ZERO, |since| waited.min(now - since));
        let has_rivals = senior.is_none() && raced > round_trip * CLAIM_ROUND_TRIPS * 2;
        let all_post = batch.iter().all(can_post);
        let next = if has_rivals && !all_post { raced * 3 / 4 } else { Duration::ZERO };
        let has_lost_enough = self.races + u32::from(has_posts(batch)) >= CLAIM_AFTER_RACES;
        self.own = has_lost_enough.then(|| claims.make(waited, next));
    }
}

/// The servers that have posted writes have lost their races before that, so such a batch has a head start.
fn has_posts(batch: &Batch) -> bool {
    batch.iter().any(|call| call.posted.is_some())
}

/// Whether a call has lost enough to wish for a log.
fn wants_posts(shared: &Shared, bucket: Bucket, call: &Call) -> bool {
    let (races, is_increment) = (call.races.get(), call.needs == Needs::Values);
    let is_starving = || races >= STARVING_RACES && shared.host().now() - call.began > shared.timeout / 16;
    races >= shared.combine_after_races
        && (is_increment
            || is_starving()
            // Each look of a server that has no other calls takes frames of its own, and a post needs the fewest.
            || (shared.outbox.company.was_small() && !shared.is_busy() && shared.overtaking.is_crowded(bucket))
            || (shared.outbox.company.is_large(&shared.node)
                // A put needs no win once it is absorbed.
                && (call.origin != Origin::Put || races - shared.combine_after_races >= PUT_RACES)))
}

fn can_post(call: &Rc<Call>) -> bool {
    call.origin.is_postable() || call.posted.is_some()
}

/// Whether the server whose sign is up would carry the call out.
fn is_served(shared: &Shared, call: &Call) -> bool {
    match &call.posted {
        Some(posted) => posted.zeal.get() == Zeal::Asks,
        None => call.origin.is_postable() && shared.host().now() < shared.post_by(call.deadline),
    }
}
