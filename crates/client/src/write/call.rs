//! A write that a caller waits for, and the rule that it ends by its deadline in one of three ways.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Poll, Waker};
use std::time::Duration;

use fabric::Time;
use layout::{Bucket, Tier};
use protocol::Rank;
use replica::register::Committed;
use replica::{Fault, Legacy, Retry, Step};
use smallvec::SmallVec;

use crate::error::Error;
use crate::recall::Recall;
use crate::update::{BLOCKED, CROWDED, Change, Keys, MOVED, Needs, Update};
use crate::write::posts::posted::Posted;

/// Where a call comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    Write,
    /// A write that would rather be [posted](crate::write::posts) than race many others. It is sent back for that.
    Postable,
    /// The same for a put, which needs no post once another has absorbed it or made its condition false.
    Put,
    /// A post of this server, whose reply has not come.
    Inquiry,
    /// A post from a board. It lasts for one attempt.
    Mail,
    /// It changes nothing, and only has its batch read the board. It lasts for one attempt.
    Round,
    /// A get or a scan that has found an intent, or its key past its deadline.
    Get,
    /// One of the calls that make up a transaction, or that deal with an intent for a write.
    Transaction,
    /// The same, for a transaction of many tags. Most of those are at rest, so it begins as a quick write, and has no [`Trail`].
    Spread,
}

impl Origin {
    pub fn is_postable(self) -> bool {
        matches!(self, Origin::Postable | Origin::Put)
    }

    /// Whether no caller waits for the call here.
    pub fn is_for_others(self) -> bool {
        matches!(self, Origin::Mail | Origin::Round)
    }
}

/// What the last step of a transaction on some bucket knew. Its next step there begins with that, and saves a look.
pub type Trail = Rc<Cell<Option<Legacy>>>;

/// What a write is, apart from its change.
#[derive(Clone, Copy)]
pub struct Terms<'a> {
    pub needs: Needs,
    pub origin: Origin,
    pub deadline: Time,
    pub recall: Option<&'a Recall>,
    /// See [`Call::waited`].
    pub waited: Duration,
}

/// The calls that share one step.
pub type Batch = SmallVec<[Rc<Call>; 2]>;

pub struct Call {
    pub keys: Keys,
    pub needs: Needs,
    /// Dropped as the call ends, unless it is blocked, with all that it holds of the caller's. The call itself may be kept for longer.
    pub change: RefCell<Option<Change>>,
    pub began: Time,
    pub deadline: Time,
    /// A swap that left after this might not be committed by the deadline, and the call would end unknown.
    pub swap_by: Time,
    /// The level of the index at which its bucket was chosen.
    pub level: Cell<u8>,
    /// No state above this was committed when the call began.
    pub ceiling: Cell<Option<Rank>>,
    /// How the last run of `change` went, and whether it changed anything.
    pub run: Cell<Result<bool, Error>>,
    /// That run made a change which may not use the reserves.
    pub grows: Cell<bool>,
    /// The last reserve that its last run may use.
    pub reserve: Cell<Tier>,
    /// It made no change but to delete expired keys.
    pub only_reads: Cell<bool>,
    /// A swap that carries the call's change has been sent, and is not known to have come to nothing.
    pub sent: Cell<bool>,
    /// What the call is waiting for, as the error that it ends with if its time runs out.
    pub obstacle: Cell<Error>,
    /// How many races it has lost.
    pub races: Cell<u32>,
    /// The last run of its batch has used the time, or met a deadline.
    pub uses_time: Cell<bool>,
    /// How old the time of its last run was when the swap was ready.
    pub time_aged: Cell<Duration>,
    /// Its last run has read the time.
    pub saw_time: Cell<bool>,
    /// When it began, before any wait for the clocks.
    pub arrived: Time,
    /// How long its caller had waited before it began, in runs that were void. It keeps that place among its [rivals](crate::write::rivals).
    pub waited: Duration,
    pub origin: Origin,
    pub trail: Option<Trail>,
    /// It counts this call for as long as `sent` is set.
    pub recall: Option<Recall>,
    /// The post that it stands for, if any.
    pub posted: Option<Rc<Posted>>,
    outcome: Cell<Option<Result<(), Error>>>,
    waker: Cell<Option<Waker>>,
}

impl Call {
    pub fn new(keys: Keys, needs: Needs, origin: Origin, change: Change, deadline: Time) -> Call {
        Call {
            keys,
            needs,
            change: RefCell::new(Some(change)),
            deadline,
            began: deadline,
            swap_by: deadline,
            level: Cell::new(0),
            ceiling: Cell::new(None),
            run: Cell::new(Ok(false)),
            grows: Cell::new(false),
            reserve: Cell::new(Tier::Settle),
            only_reads: Cell::new(true),
            sent: Cell::new(false),
            obstacle: Cell::new(Error::Unavailable),
            races: Cell::new(0),
            uses_time: Cell::new(false),
            time_aged: Cell::default(),
            saw_time: Cell::new(false),
            arrived: Time::ZERO,
            waited: Duration::ZERO,
            origin,
            trail: None,
            recall: None,
            posted: None,
            outcome: Cell::new(None),
            waker: Cell::new(None),
        }
    }

    pub fn is_open(&self) -> bool {
        self.outcome.get().is_none()
    }

    /// Whether the last run of `change` changed anything.
    pub fn has_changed(&self) -> bool {
        self.run.get() == Ok(true)
    }

    /// The same, but a receipt alone does not count.
    pub fn is_effective(&self) -> bool {
        self.has_changed() && self.posted.as_ref().is_none_or(|posted| posted.is_effective())
    }

    /// Runs its `change`, and notes how that went.
    #[inline]
    pub fn note_run(&self, update: &mut Update, change: &mut Change) -> Result<bool, Error> {
        self.run.set(update.apply(&self.keys, self.needs, change));
        self.grows.set(update.has_grown());
        self.reserve.set(update.reserve_of_call());
        self.saw_time.set(update.has_seen_time());
        self.only_reads.set(update.has_only_read);
        self.run.get()
    }

    /// A swap with the last run is about to be sent. Returns false, and refuses the call, if it has been called off.
    pub fn begin_swap(&self) -> bool {
        if self.has_changed() && !self.recall.as_ref().is_none_or(Recall::may_send) {
            self.time_out();
            return false;
        }
        self.sent.set(self.has_changed());
        true
    }

    /// That swap has certainly not applied the call's change, and never will.
    pub fn note_swap_in_vain(&self) {
        if self.sent.take() {
            self.recall.iter().for_each(Recall::note_in_vain);
        }
    }

    /// Notes why the call's step has failed.
    pub fn note_fault(&self, retry: &Retry, fault: &Fault) {
        // A guard may find a small hole. That ends a drought, but only the next search can tell whether the box has room.
        let is_searching = matches!(fault, Fault::NoSpace { .. }) && !fault.is_drought();
        // Nor does the wait for a new lease tell anything of that.
        let tells = !is_searching && !matches!(fault, Fault::Revoked);
        if tells || !matches!(self.obstacle.get(), Error::Full | Error::Reclaiming) {
            self.obstacle.set(retry.obstacle(fault).into());
        }
        self.races.update(|races| races + u32::from(matches!(fault, Fault::Raced)));
    }

    fn end(&self, outcome: Result<(), Error>) {
        if self.is_open() {
            self.outcome.set(Some(outcome));
            if !matches!(outcome, Err(BLOCKED | CROWDED | MOVED)) {
                drop(self.change.take());
            }
            self.posted.iter().filter(|_| outcome.is_ok()).for_each(|posted| posted.reply());
            self.waker.take().into_iter().for_each(Waker::wake);
        }
    }

    /// The state that the call last ran in is committed.
    pub fn finish(&self) {
        self.end(self.run.get().map(drop));
    }

    /// The same, in the step that has just committed it.
    pub fn finish_in(&self, step: &Step) {
        self.trail.iter().for_each(|trail| trail.set(Some(step.legacy())));
        self.finish();
    }

    /// The call is done, and has needed no write of its own.
    pub fn succeed(&self) {
        self.end(Ok(()));
    }

    /// Once a swap has been sent, a refusal would be a lie.
    pub fn fail(&self, error: Error) {
        let error = if self.sent.get() { Error::Unknown } else { error };
        // The callers of the others wait for a post, or are elsewhere.
        if self.is_open() && self.posted.is_none() && matches!(error, Error::Unavailable | Error::Unknown) {
            let (origin, needs, races) = (self.origin, self.needs, self.races.get());
            tracing::debug!(target: "failed_call", ?error, ?origin, ?needs, races, "a write is given up");
        }
        self.end(Err(error));
    }

    pub fn time_out(&self) {
        self.fail(self.obstacle.get());
    }

    /// Ends the call if its time is up, and returns whether it is still open.
    pub fn outlives(&self, now: Time) -> bool {
        if now >= self.deadline {
            self.time_out();
        }
        self.is_open()
    }

    /// Refuses the call if `swap_at` is too late for its swap, and returns whether it is still open.
    pub fn can_swap_at(&self, swap_at: Time) -> bool {
        if swap_at >= self.swap_by {
            self.time_out();
        }
        self.is_open()
    }

    /// Whether it has little more than the time that is kept for its commit.
    pub fn is_pressed(&self, now: Time) -> bool {
        self.deadline.saturating_sub(now) < (self.deadline - self.swap_by) * 3
    }

    pub async fn outcome(&self) -> Result<(), Error> {
        poll_fn(|context| match self.outcome.get() {
            Some(outcome) => Poll::Ready(outcome),
            None => {
                self.waker.set(Some(context.waker().clone()));
                Poll::Pending
            }
        })
        .await
    }
}

/// Queues a call anew.
pub type RunAgain = Rc<dyn Fn(Bucket, Rc<Call>)>;

/// Ends calls that need no write, once the state that they rest on is [confirmed](Committed::confirm).
/// The rest of their batch does not wait for that. If that state can no longer be confirmed, they `run_again`.
pub fn succeed_when_confirmed(step: &Step, committed: Committed, calls: Batch, run_again: &RunAgain) {
    let Some(deadline) = calls.iter().map(|call| call.deadline).max() else { return };
    if committed.is_confirmed(step) {
        return calls.iter().for_each(|call| call.succeed());
    }
    let (retry, floor) = (Retry::new(step.node(), step.bucket, deadline), step.partition().floor);
    let (mut legacy, bucket, run_again) = (Some(step.legacy()), step.bucket, run_again.clone());
    step.context().host.spawn(Box::pin(async move {
        let confirm = async |step: &Step| {
            // After a fork its rank may be another state's.
            if step.partition().floor != floor {
                return Ok(false);
            }
            legacy.take().into_iter().for_each(|legacy| step.inherit(legacy));
            if !step.has_inherited() {
                step.hear_quorum().await?;
            }
            match committed.confirm(step).await {
                Err(Fault::Raced) => Ok(false),
                outcome => outcome.map(|()| true),
            }
        };
        match retry.run(confirm).await {
            Ok(true) => calls.iter().for_each(|call| call.succeed()),
            Ok(false) => {
                for call in calls.into_iter().filter(|call| call.is_open()) {
                    // Or else the same state would absorb it again.
                    call.ceiling.set(None);
                    run_again(bucket, call);
                }
            }
            Err(error) => calls.iter().for_each(|call| call.fail(error.into())),
        }
    }));
}
