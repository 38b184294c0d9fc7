//! One connection's way to the pool. Every call goes through here, so three rules have no exceptions.
//!
//! **Place.** A call on a key is made by this thread, or by the key's [home](crate::threads::homes).
//!
//! **Memory.** What a call returns is charged to the connection. If that is evicted, a read is dropped. An update is
//! charged while it runs, before it makes anything: a small one to its connection, and a large one to the
//! thread's workspace, for which it waits its turn. A write is sent only once its reply has a [`Promise`].
//!
//! **Time.** A call ends within the timeout, which includes its waits for a place, for the pool and for the workspace. Once
//! calls that failed have held a pipeline up for about that long, or the gateway has been paused, or a batch is in doubt, the commands
//! behind them are **overdue**: their client may have given up, and written something newer by another way. An
//! overdue write is refused. An overdue read can do no harm and gets a short try, so healthy boxes still answer. However short
//! the wait, no write leaves for a [caller](crate::patience::caller) that has given up.

pub(crate) mod hearer;
mod joint;
pub(crate) mod quick_gets;
pub(crate) mod session;
mod unsent;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use client::internal::{Found, PoolTime, Reading, Recall, Recency, Sendings, Share, Watermark};
use client::{Condition, Error, Expiry, Increment, Server, UPDATE_KEYS_MAX, Update};
use fabric::Time;
use futures::FutureExt;
use futures::future::{Either, OptionFuture};
use smallvec::SmallVec;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::draft::{Allowance, Draft, News, Snapshot};
use crate::limits::budget::{Account, CALL_BYTES, RESERVE_BYTES};
use crate::limits::promise::Promise;
use crate::limits::task::Task;
use crate::patience::caller::Caller;
use crate::pubsub::mesh::{NOT_JOINED, UNWARNED};
use crate::pubsub::message::Message;
use crate::resp::reply::{Reply, TURN_REPLY_BYTES_MAX};
use crate::resp::words::footprint_bytes;
use crate::shared::WORK_AFTER_STOP_MAX;
use crate::store::quick_gets::Declines;
pub use crate::store::unsent::Unsent;
use crate::threads::post::TimedOut;
use crate::worker::Worker;

/// An update that needs more than this uses the workspace.
const SMALL_UPDATE_BYTES: usize = 64 << 10;
/// What a transaction keeps for each key, besides its value.
const TRANSACTION_KEY_BYTES: usize = 2 << 10;
/// A transaction also has a call in flight for each tag. A very large one pays for only so many, or it would never fit.
const TRANSACTION_CALLS_CHARGED_MAX: usize = 32;
/// A value of up to this much needs no room in the post.
const SMALL_VALUE_BYTES: usize = 8 << 10;
/// An update that ran short waits for this many times what it had come to, since the rest is not known.
const WORKSPACE_HEADROOM: usize = 8;
/// The replies of a turn leave when it ends. After five silent seconds, redis-py sends its whole pipeline again.
const TURN_TIME_MAX: Duration = Duration::from_millis(500);
/// An overdue read gets the timeout divided by this.
const OVERDUE_READ_DIVISOR: u32 = 20;
/// A write waits for the setting of events for at most its time divided by this.
const EVENTS_WAIT_DIVISOR: u32 = 4;
/// A write that has left by [`Store::calls_until`] is followed up for the timeout divided by this. A client that sends its pipeline
/// again must have the reply by then, also if a box fails. Ruby's waits for 400 ms more, and go-redis for 500.
const FOLLOW_UP_DIVISOR: u32 = 8;
const FOLLOW_UP_MAX: Duration = Duration::from_millis(250);
/// A read waits for blocked clients for at most the timeout divided by this.
const YIELD_DIVISOR: u32 = 20;

const OVERDUE: Reply = Reply::unavailable(
    "the command was held up for too long before its turn; nothing was changed, try again",
);
const GIVEN_UP: Reply = Reply::unavailable(
    "the command was held up, and its client has closed its side of the connection; nothing was changed",
);
const OVERLOADED: Reply =
    Reply::unavailable("this gateway has too many large commands at once; nothing was changed, try again");
const WALK_TOO_LONG: Reply = Reply::unavailable(
    "walking the index takes too long for a pipeline that has written; send this command by itself",
);
const TOO_MUCH_AT_ONCE: Reply = Reply::limit(
    "too many bytes of values in one atomic step; use fewer, or raise --memory-mib as far as 192 for each thread",
);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Access {
    Read,
    Write,
}

impl Access {
    /// What a command is answered whose reply could not be kept.
    pub fn error_for_dropped_reply(self) -> Reply {
        if self == Access::Read { Reply::NO_MEMORY } else { Reply::DROPPED }
    }
}

/// What an update does to its keys.
#[derive(Clone, Copy)]
pub struct Needs {
    pub access: Access,
    /// See [`Reading::values`].
    pub values: bool,
}

impl From<Access> for Needs {
    fn from(access: Access) -> Needs {
        Needs { access, values: true }
    }
}

/// What a put can demand of its key with no update.
pub enum PutCondition {
    Is(Condition),
    Equals(Bytes),
}

/// What an update may return.
pub trait Footprint {
    fn footprint_bytes(&self) -> usize;
}

impl Footprint for Reply {
    fn footprint_bytes(&self) -> usize {
        Reply::footprint_bytes(self)
    }
}

impl<T: Footprint> Footprint for Vec<T> {
    fn footprint_bytes(&self) -> usize {
        self.iter().map(T::footprint_bytes).sum()
    }
}

impl<T: Footprint> Footprint for Option<T> {
    fn footprint_bytes(&self) -> usize {
        self.as_ref().map_or(0, T::footprint_bytes)
    }
}

impl<T: Footprint> Footprint for Result<T, Reply> {
    fn footprint_bytes(&self) -> usize {
        self.as_ref().map_or_else(Reply::footprint_bytes, T::footprint_bytes)
    }
}

impl<T: Footprint> Footprint for (T, News) {
    fn footprint_bytes(&self) -> usize {
        self.0.footprint_bytes() + self.1.messages.iter().map(Message::footprint_bytes).sum::<usize>()
    }
}

/// The right to make one call.
struct Call {
    server: Server,
    time_left: Duration,
    /// For a write that may be [cut short](Store::calls_until).
    leaves_by: Option<Time>,
}

pub struct Store {
    pub worker: Rc<Worker>,
    pub task: Rc<Task>,
    pub caller: Arc<Caller>,
    pub account: Rc<Account>,
    turn_began_at: Cell<Time>,
    /// How long it had waited for a place by then.
    turn_waited: Cell<Duration>,
    /// This turn has begun a write.
    pub turn_wrote: Cell<bool>,
    /// A walk of the index makes many calls in one turn. If it went on after this, its client would send a pipeline
    /// again of which some has been applied.
    pub walk_until: Cell<Option<Time>>,
    /// For the same reason, no read of this turn lasts beyond this, and no write leaves after it.
    pub calls_until: Cell<Option<Time>>,
    /// How long earlier turns that failed have held up the commands that are waiting.
    lost_time: Cell<Duration>,
    /// Present while the running commands are overdue: since when they have been.
    overdue_since: Cell<Option<Time>>,
    pub declines: Rc<Declines>,
    /// What this turn has spent on gets that were declined.
    declined_time: Cell<Duration>,
}

impl Store {
    pub fn new(worker: Rc<Worker>, task: Rc<Task>, caller: Arc<Caller>, account: Account) -> Store {
        Store {
            worker,
            task,
            caller,
            account: Rc::new(account),
            turn_began_at: Cell::default(),
            turn_waited: Cell::default(),
            turn_wrote: Cell::new(false),
            walk_until: Cell::new(None),
            calls_until: Cell::new(None),
            lost_time: Cell::default(),
            overdue_since: Cell::new(None),
            declines: Rc::default(),
            declined_time: Cell::default(),
        }
    }

    /// For a part of the present turn that goes on while later turns begin.
    pub fn for_fold(&self) -> Store {
        Store {
            worker: self.worker.clone(),
            task: self.task.clone(),
            caller: self.caller.clone(),
            account: Rc::new(self.account.for_fold()),
            turn_began_at: self.turn_began_at.clone(),
            turn_waited: self.turn_waited.clone(),
            turn_wrote: Cell::new(false),
            walk_until: Cell::new(None),
            calls_until: self.calls_until.clone(),
            lost_time: Cell::default(),
            overdue_since: self.overdue_since.clone(),
            declines: self.declines.clone(),
            declined_time: self.declined_time.clone(),
        }
    }

    /// Makes the present turn one with that of a `fold`, so that [its end](Store::end_turn) counts the time of both.
    pub fn reach_back_to(&self, fold: &Store) {
        if fold.turn_began_at.get() < self.turn_began_at.get() {
            self.turn_began_at.set(fold.turn_began_at.get());
            self.turn_waited.set(fold.turn_waited.get());
        }
        self.overdue_since.update(|since| since.or(fold.overdue_since.get()));
    }

    pub fn begin_turn(&self, now: Time, waited: Duration, overdue_since: Option<Time>) {
        self.turn_waited.set(waited);
        self.turn_began_at.set(now);
        self.turn_wrote.set(false);
        self.calls_until.set(None);
        self.overdue_since.set(overdue_since);
        self.declines.begin_turn();
        self.declined_time.take();
    }

    /// Then a turn that has a reply begins no further call.
    pub fn is_turn_long(&self) -> bool {
        self.worker.recently() >= self.turn_began_at.get() + TURN_TIME_MAX
    }

    /// A turn that begins now takes no further command once its replies have this much.
    pub fn turn_reply_bytes_max(&self) -> usize {
        (self.worker.budget.free_bytes() / 4).clamp(RESERVE_BYTES / 4, TURN_REPLY_BYTES_MAX)
    }

    /// Returns whether the commands behind the turn have now been held up for long. It `has_failed` if one of its replies says so:
    /// a speed-up that has come to nothing leaves no trace.
    pub fn end_turn(&self, now: Time, has_failed: bool) -> bool {
        let is_slow = self.is_slow(now, if has_failed { self.lost_time.get() } else { Duration::ZERO });
        if is_slow {
            self.lost_time.take();
            self.overdue_since.update(|since| since.or(has_failed.then_some(now)));
        } else if has_failed {
            self.lost_time.update(|lost| lost + (now - self.turn_began_at.get()));
        }
        is_slow
    }

    /// No command is waiting, so none has been held up.
    pub fn note_idle(&self) {
        self.lost_time.take();
    }

    /// Calls end a little before their timeout, so this allows less.
    pub fn is_slow(&self, now: Time, lost_before: Duration) -> bool {
        lost_before + self.turn_waited.get() + (now - self.turn_began_at.get()) >= self.worker.timeout * 3 / 4
    }

    pub fn is_overdue(&self) -> bool {
        self.overdue_since.get().is_some() || self.worker.has_resumed_after(self.turn_began_at.get())
    }

    /// Charges the connection for something that it keeps until the turn ends.
    pub fn charge(&self, bytes: usize) -> Result<(), Reply> {
        self.account.charge(bytes).map_err(|_| Reply::NO_MEMORY)
    }

    /// Charges for what a call has returned. A write has been applied by now, so it cannot be refused.
    pub fn keep<T: Footprint>(&self, access: Access, output: T) -> Result<T, Reply> {
        match access {
            Access::Read => self.charge(output.footprint_bytes())?,
            Access::Write => self.account.owe(output.footprint_bytes()),
        }
        Ok(output)
    }

    pub async fn yield_if_due(&self) {
        self.task.yield_if_due(self.worker.now()).await;
    }

    pub async fn find(&self, key: &[u8]) -> Result<Found, Reply> {
        if self.declines.allow_try()
            && let Some(seen) = self.take(self.begin_gets().await?.ask(key).await)?
        {
            return Ok(seen.found);
        }
        let t = self.worker.now(); //TEMP
        let r = Box::pin(self.find_and(key, |_, _| ())).await; //TEMP
        client::tl("slowget", (self.worker.now() - t).as_secs_f64() * 1e3); //TEMP
        Ok(r?.0)
    }

    /// Also returns what `tell` makes of it on the server that has found it.
    pub async fn find_and<T: Send + 'static>(
        &self,
        key: &[u8],
        tell: fn(&Server, &Found) -> T,
    ) -> Result<(Found, T), Reply> {
        let copy = Key::from_slice(key);
        let thread = self.worker.meters.thread;
        let find = async move |server: &Server, home: &Worker| {
            let found = server.find(&copy).await?;
            let (found, in_post) = match &found {
                Found::Present(item, _)
                    if item.value.len() > SMALL_VALUE_BYTES && home.meters.thread != thread =>
                {
                    let bytes = item.value.len();
                    Box::pin(hand_over(found, bytes, server, &copy, home)).await?
                }
                _ => (found, None),
            };
            Ok((tell(server, &found), found, in_post))
        };
        let (told, found, _in_post) = self.at_home(Access::Read, key, None, find).await?;
        if let Found::Present(item, _) = &found {
            self.charge(item.value.len())?;
        }
        Ok((found, told))
    }

    /// Asks for the key's commit watermark, at once. The answer may never come.
    pub fn watermark(&self, key: &[u8], recency: Recency) -> impl Future<Output = Option<Watermark>> + Unpin {
        let worker = &self.worker;
        let Some(home) = worker.other_home_of(key, false) else {
            let query = worker.server().map(|server| server.known_committed(key, recency));
            return Either::Left(OptionFuture::from(query).map(Option::flatten));
        };
        // It goes the same way as the key's reads, and so stays behind one that has just begun.
        let key = Key::from_slice(key);
        let glance = async move |home: Rc<Worker>| home.server()?.known_committed(&key, recency).await;
        Either::Right(worker.post.send(home, Time::MAX, glance).map(|outcome| outcome.ok().flatten()))
    }

    pub async fn put(&self, key: &Bytes, value: Bytes, expiry: Expiry) -> Result<(), Reply> {
        let owned = key.clone();
        self.at_home(Access::Write, key, None, async move |server, _| {
            server.put_expiring(owned, value, expiry).await
        })
        .await
        .inspect(|()| self.worker.note_write())
    }

    /// Returns whether the `condition` held, or `None` if the key is of a kind that it cannot judge.
    pub async fn put_if(
        &self,
        key: &Bytes,
        value: Bytes,
        expiry: Expiry,
        condition: PutCondition,
    ) -> Result<Option<bool>, Reply> {
        let owned = key.clone();
        let put = async move |server: &Server, _: &Worker| match condition {
            PutCondition::Is(it) => Ok(Some(server.put_if(owned, value, expiry, it).await?.is_some())),
            PutCondition::Equals(expected) => server.put_if_equal(owned, value, expiry, expected).await,
        };
        let has_held = self.at_home(Access::Write, key, None, put).await?;
        if has_held == Some(true) {
            self.worker.note_write();
        }
        Ok(has_held)
    }

    pub async fn delete(&self, key: &Bytes) -> Result<bool, Reply> {
        let owned = key.clone();
        let was_there =
            self.at_home(Access::Write, key, None, async move |server, _| server.delete(owned).await).await?;
        if was_there {
            self.worker.note_write();
        }
        Ok(was_there)
    }

    pub async fn increment(&self, key: &Bytes, by: i64) -> Result<Increment, Reply> {
        let owned = key.clone();
        let bounds = i64::MIN..=i64::MAX;
        self.at_home(Access::Write, key, None, async move |server, _| {
            server.increment(owned, by, bounds).await
        })
        .await
        .inspect(|_| self.worker.note_write())
    }

    /// Makes one call, here or at the home of `key`.
    async fn at_home<T: Send + 'static>(
        &self,
        access: Access,
        key: &[u8],
        waited_since: Option<Time>,
        work: impl AsyncFnOnce(&Server, &Worker) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Reply> {
        let call = self.begin_call(access, waited_since).await?;
        let Some(home) = self.worker.other_home_of(key, access == Access::Write) else {
            return work(&self.for_caller(access, call), &self.worker)
                .await
                .map_err(|error| self.fail(error));
        };
        let deadline = self.worker.now() + call.time_left;
        // The home gives up first, because it can often say that a write was not applied.
        let home_deadline = deadline - call.time_left / 20;
        let recall = (access == Access::Write).then(Sendings::default);
        let for_home = recall.clone().map(|sendings| (Arc::downgrade(&self.caller), sendings));
        let leaves_by = call.leaves_by;
        let errand = async move |home: Rc<Worker>| {
            let time_left = home_deadline.checked_sub(home.host.now()).ok_or(Error::Unavailable)?;
            let server = home.server().expect("a thread takes errands once it has connected");
            let recall = for_home.map(|(caller, sendings)| Recall {
                caller: home.lookout.watch(caller, leaves_by),
                sendings: Some(sendings),
            });
            work(&server.with_timeout(time_left).with_recall(recall), &home).await
        };
        // A read that nobody waits for would go on taking memory, for which nobody is charged.
        let receipt = self.worker.post.send(home, deadline, errand).calling_off(access == Access::Read);
        let outcome = match receipt.await {
            Ok(outcome) => outcome,
            // A busy home is late even with a refusal. But a write that it has sent cannot be called off.
            Err(TimedOut) if recall.is_some_and(|it| !it.call_off()) => Err(Error::Unknown),
            Err(TimedOut) => Err(Error::Unavailable),
        };
        outcome.map_err(|error| self.fail(error))
    }

    /// For a call that this thread makes.
    fn for_caller(&self, access: Access, Call { server, leaves_by, .. }: Call) -> Server {
        let watch = || self.worker.lookout.watch(Arc::downgrade(&self.caller), leaves_by);
        server.with_recall((access == Access::Write).then(|| Recall { caller: watch(), sendings: None }))
    }

    /// One page of keys, and the next cursor. The caller refunds their footprint when it drops them.
    pub async fn scan(&self, share: Share, cursor: u64, count: usize) -> Result<(u64, Vec<Bytes>), Reply> {
        let began_at = self.worker.now();
        if self.walk_until.get().is_some_and(|until| began_at >= until) {
            return Err(WALK_TOO_LONG);
        }
        if self.caller.wait().has_given_up() {
            return Err(GIVEN_UP);
        }
        self.caller.wait().note_advance(began_at);
        let _permit = self.wait(began_at, self.worker.scan_pages.acquire(), OVERLOADED).await?;
        let call = self.begin_call(Access::Read, Some(began_at)).await?;
        let (next, keys) =
            call.server.scan_share(share, cursor, count).await.map_err(|error| match error {
                Error::Unavailable if self.is_cut_short(began_at) => WALK_TOO_LONG,
                error => self.fail(error),
            })?;
        self.charge(footprint_bytes(&keys))?;
        Ok((next, keys))
    }

    /// Waits until fewer than a few commands walk the whole index. The walk may go on while it holds the result.
    pub async fn begin_walk(&self) -> Result<impl Sized, Reply> {
        self.wait(self.worker.now(), self.worker.walks.acquire(), OVERLOADED).await
    }

    /// Fails if a write could not even be sent now. A command that writes in parts asks before the first.
    pub async fn check_writable(&self) -> Result<(), Reply> {
        self.begin_call(Access::Write, None).await.map(drop)
    }

    /// Reads and changes keys, atomically. `change` may run several times.
    pub async fn update<'a, T: Footprint + Send + 'static>(
        &self,
        needs: Needs,
        keys: impl Iterator<Item = &'a Bytes>,
        change: impl Fn(&mut Draft) -> T + Send + Sync + 'static,
    ) -> Result<T, Reply> {
        self.update_any(needs, &distinct(keys), None, change).await
    }

    /// Whether the writes of this turn must first [learn](Store::learn_events) the pool's setting of keyspace events.
    #[inline]
    pub fn doubts_events(&self) -> bool {
        let shared = &self.worker.shared;
        !shared.mesh.knows_events(self.worker.recently()) && shared.shows_card()
    }

    /// The wait comes out of the time of this turn's calls.
    pub async fn learn_events(&self) {
        let Worker { shared, host, .. } = &*self.worker;
        let began_at = self.worker.now();
        if self.worker.server().is_none() {
            // No card can be read before that, and no write made.
            host.timeout(self.time_left(began_at) / 2, self.worker.connected.notified()).await;
        }
        shared.mesh.learn_events(&**host, self.time_left(began_at) / EVENTS_WAIT_DIVISOR).await;
        self.turn_waited.update(|waited| waited + (self.worker.now() - began_at));
    }

    /// In Redis a push and its waiter's pop are one step, so a read after the push lets the pop go first.
    async fn yield_to_waiters(&self, keys: &[Bytes]) {
        let Worker { shared, host, timeout, .. } = &*self.worker;
        let served = async {
            for key in keys {
                shared.mesh.waiters.until_served(key).await;
            }
        };
        host.timeout(*timeout / YIELD_DIVISOR, served).await;
    }

    /// Tells those who wait or listen what a committed update has done. If that has only read, its messages are all that
    /// it does, and may be refused as a write may.
    pub async fn announce<T>(&self, access: Access, (output, news): (T, News)) -> Result<T, Reply> {
        if access == Access::Write && news.has_changed_keys {
            self.worker.note_write();
        }
        let Worker { shared, host, .. } = &*self.worker;
        news.keys.iter().for_each(|key| shared.mesh.tell_of_change(key));
        match access {
            _ if news.messages.is_empty() => {}
            Access::Read => _ = Box::pin(self.publish(&news.messages)).await?,
            Access::Write => Box::pin(shared.mesh.publish_committed(&**host, &news.messages)).await?,
        }
        Ok(output)
    }

    /// Returns how many subscribers each message has.
    pub async fn publish(&self, messages: &[Message]) -> Result<Vec<u64>, Reply> {
        self.check_writable().await?;
        let Worker { shared, host, .. } = &*self.worker;
        shared.mesh.publish(&**host, messages).await.map_err(|error| self.fail(error))
    }

    /// For an update that [`Unsent::with_news`] has undone.
    async fn wait_to_publish(&self, unsent: &Unsent, began_at: Time) -> Result<(), Reply> {
        let Worker { shared, host, .. } = &*self.worker;
        self.wait(began_at, shared.mesh.until_it_may_publish(&**host), NOT_JOINED).await?;
        self.wait(began_at, unsent.until_warned(), UNWARNED).await
    }

    /// `keys` are sorted and distinct. If its command has made another call already, its time runs from `waited_since`.
    async fn update_since<T: Footprint + Send + 'static>(
        &self,
        needs: Needs,
        keys: &[Bytes],
        waited_since: Option<Time>,
        change: impl Fn(&mut Draft) -> T + Send + Sync + 'static,
    ) -> Result<T, Reply> {
        let began_at = waited_since.unwrap_or_else(|| self.worker.now());
        let promise = (needs.access == Access::Write).then(|| Promise::new(&self.worker.budget.debts));
        let change = move |draft: &mut Draft| promise_or_undo(change(draft), promise.as_ref(), draft);
        let job = Arc::new((keys.to_vec(), change));
        if needs.access == Access::Read
            && job.0.iter().any(|key| self.worker.shared.mesh.waiters.may_await(key))
        {
            Box::pin(self.yield_to_waiters(&job.0)).await;
        }
        let (hot_key, _counted) = self.worker.shared.demand.hottest(&job.0, needs.access == Access::Write);
        let sent_job = job.clone();
        let attempt = async move |server: &Server, home: &Worker| {
            let grant = Rc::new(Grant::new(home, None));
            let outcome = run_granted(server, sent_job, needs, grant.clone()).await?;
            // The output keeps its room in the home's workspace until it has been charged here.
            let room = grant.permit.take().filter(|_| outcome.is_ok());
            Ok((outcome, room))
        };
        let (outcome, _room) = self.at_home(needs.access, hot_key, waited_since, attempt).await?;
        match outcome {
            Ok(output) => self.keep(needs.access, output)?,
            Err(_) => Box::pin(self.update_here(needs, job, began_at)).await?,
        }
    }

    /// Runs an update for which its home had no memory at hand. Here it can be charged, and wait its turn.
    async fn update_here<T: Footprint + 'static>(
        &self,
        needs: Needs,
        job: Arc<(Vec<Bytes>, impl Fn(&mut Draft) -> T + 'static)>,
        began_at: Time,
    ) -> Result<T, Reply> {
        let attempt = async |server: &Server, grant| run_granted(server, job.clone(), needs, grant).await;
        self.with_grant(needs.access, began_at, attempt).await
    }

    /// See [`Server::update_slowly`]. `keys` are sorted and distinct. If memory runs short, all three parts run again.
    pub async fn update_slowly<Seen, Thought, T: Footprint>(
        &self,
        keys: &[Bytes],
        began_at: Time,
        unsent: &Unsent,
        look: impl Fn(&mut Draft) -> Seen,
        think: impl AsyncFn(Seen) -> Thought,
        change: impl Fn(&mut Draft, Thought) -> T,
    ) -> Result<Option<T>, Reply> {
        let promise = Promise::new(&self.worker.budget.debts);
        let mesh = &self.worker.shared.mesh;
        let attempt = async |server: &Server, grant: Rc<Grant>| {
            let keys_bytes = transaction_bytes(keys);
            if !grant.covers(keys_bytes) {
                return Ok(Err(keys_bytes));
            }
            let look = |update: &mut Update| Draft::run(update, keys, &*grant, &look);
            let think = async |seen: Result<Seen, usize>| Ok(think(seen?).await);
            let change = |update: &mut Update, thought: Result<Thought, usize>| {
                let thought = thought?;
                Draft::run(update, keys, &*grant, |draft| {
                    let output = change(draft, thought);
                    promise_or_undo(unsent.with_news(output, draft, mesh), Some(&promise), draft)
                })
            };
            let reading = reading(&grant, Access::Write.into(), keys_bytes);
            let waited = self.worker.now() - began_at;
            let outcome = server.update_slowly(keys.to_vec(), reading, waited, look, think, change).await;
            grant.explain(outcome.map(Option::transpose), keys_bytes)
        };
        let outcome = self.with_grant(Access::Write, began_at, attempt).await;
        let Some(done) = outcome.inspect_err(|error| unsent.fail(error, mesh))? else { return Ok(None) };
        match done? {
            Some(done) => {
                unsent.finish(&done.1);
                self.announce(Access::Write, done).await.map(Some)
            }
            None => self.wait_to_publish(unsent, began_at).await.map(|()| None),
        }
    }

    /// Makes a call on this thread, with more memory each time that it says that it would have needed more.
    async fn with_grant<T: Footprint>(
        &self,
        access: Access,
        began_at: Time,
        attempt: impl AsyncFn(&Server, Rc<Grant>) -> Result<Result<T, usize>, Error>,
    ) -> Result<T, Reply> {
        let grant = Rc::new(Grant::new(&self.worker, Some(self.account.clone())));
        loop {
            let call = self.begin_call(access, Some(began_at)).await?;
            let outcome = attempt(&self.for_caller(access, call), grant.clone()).await;
            let outcome = outcome.map_err(|error| self.fail(error));
            grant.release();
            let needed_bytes = match outcome? {
                Ok(output) => return self.keep(access, output),
                Err(needed_bytes) if needed_bytes > self.worker.workspace_bytes => {
                    return Err(TOO_MUCH_AT_ONCE);
                }
                Err(needed_bytes) => needed_bytes,
            };
            let wanted_bytes = (WORKSPACE_HEADROOM * needed_bytes).min(self.worker.workspace_bytes);
            let turn = self.worker.workspace.clone().acquire_many_owned(wanted_bytes as u32);
            // With less time left, it would use the workspace in vain, and might end unknown.
            let patience = self.time_left(began_at) / 2;
            let turn = self.worker.host.timeout(patience, turn);
            let permit = Box::pin(self.wait(began_at, turn, OVERLOADED)).await?;
            grant.permit.replace(permit.ok_or_else(|| self.fail(OVERLOADED))?.ok());
        }
    }

    /// Like [`Store::update`]. `keys` are sorted and distinct, and may be none, as for a script that only computes.
    /// If its command has made another call already, its time runs from `waited_since`.
    pub async fn update_any<T: Footprint + Send + 'static>(
        &self,
        needs: Needs,
        keys: &[Bytes],
        waited_since: Option<Time>,
        change: impl Fn(&mut Draft) -> T + Send + Sync + 'static,
    ) -> Result<T, Reply> {
        let mesh = self.worker.shared.mesh.clone();
        let (events, began_at) = (mesh.events(), waited_since.unwrap_or_else(|| self.worker.now()));
        let needs = Needs { values: needs.values || events.are_on(), ..needs };
        let change = move |draft: &mut Draft, unsent: &Unsent| {
            draft.audience = Some(mesh.clone());
            draft.events = events;
            unsent.with_news(change(draft), draft, &mesh)
        };
        let job = Arc::new((change, Unsent::default()));
        let mut waited_since = waited_since;
        loop {
            let sent_job = job.clone();
            let change = move |draft: &mut Draft| sent_job.0(draft, &sent_job.1);
            let (access, done) = if keys.is_empty() {
                let nothing = Snapshot { values: Vec::new(), time: self.pool_time() };
                let ran = Draft::run_on_snapshot(nothing, &[], self.worker.workspace_bytes, change);
                (Access::Read, self.keep(Access::Read, ran.map_err(|void| void.reply(TOO_MUCH_AT_ONCE))?.0)?)
            } else {
                let outcome = self.update_since(needs, keys, waited_since, change).await;
                (needs.access, outcome.inspect_err(|error| job.1.fail(error, &self.worker.shared.mesh))?)
            };
            if let Some(done) = done {
                job.1.finish(&done.1);
                return self.announce(access, done).await;
            }
            Box::pin(self.wait_to_publish(&job.1, began_at)).await?;
            waited_since = Some(began_at);
        }
    }

    /// The time by which keys expire.
    pub fn pool_time(&self) -> PoolTime {
        self.worker.server().as_ref().map_or(PoolTime::UNKNOWN, Server::pool_time)
    }

    /// If the call has had to wait already, its time runs from `waited_since`.
    async fn begin_call(&self, access: Access, waited_since: Option<Time>) -> Result<Call, Reply> {
        if access == Access::Write {
            // This notices a pause that has only just ended.
            let now = self.worker.now();
            self.caller.wait().note_advance(now);
        }
        let (server, time_left, leaves_by) = match self.worker.server() {
            Some(server) if waited_since.is_none() && self.has_whole_timeout() => {
                (server, self.worker.timeout, None)
            }
            _ => {
                let time_left = Box::pin(self.time_left_once_connected(access, waited_since)).await?;
                (
                    self.worker.server().expect("it has connected").with_timeout(time_left),
                    time_left,
                    self.calls_until.get().filter(|_| access == Access::Write),
                )
            }
        };
        if self.account.is_evicted() {
            return Err(Reply::NO_MEMORY);
        } else if self.worker.stopping_for() >= Some(WORK_AFTER_STOP_MAX) {
            return Err(Reply::STOPPING);
        } else if access == Access::Write && self.caller.wait().forbids_writes() {
            return Err(GIVEN_UP);
        }
        self.turn_wrote.update(|wrote| wrote || access == Access::Write);
        Ok(Call { server, time_left, leaves_by })
    }

    async fn time_left_once_connected(
        &self,
        access: Access,
        waited_since: Option<Time>,
    ) -> Result<Duration, Reply> {
        let began_at = waited_since.unwrap_or_else(|| self.worker.now());
        if self.worker.server().is_none() {
            self.wait(began_at, self.worker.connected.notified(), Reply::NOT_CONNECTED).await?;
        }
        let time_left = self.time_left(began_at);
        if time_left.is_zero() || (access == Access::Write && self.is_overdue()) {
            return Err(self.fail(OVERDUE));
        }
        let follow_up = (self.worker.timeout / FOLLOW_UP_DIVISOR).min(FOLLOW_UP_MAX);
        Ok(if access == Access::Write { self.time_left_with(began_at, follow_up) } else { time_left })
    }

    fn has_whole_timeout(&self) -> bool {
        self.time_spent().is_zero() && !self.is_overdue() && !self.is_cut_short(self.worker.recently())
    }

    /// Whether a call that `began_at` must end before its timeout, for its pipeline's sake.
    fn is_cut_short(&self, began_at: Time) -> bool {
        self.calls_until.get().is_some_and(|until| until < began_at + self.worker.timeout)
    }

    /// What each call of this turn has lost of its timeout before it begins.
    fn time_spent(&self) -> Duration {
        self.turn_waited.get() + self.declined_time.get()
    }

    fn time_left(&self, began_at: Time) -> Duration {
        self.time_left_with(began_at, Duration::ZERO)
    }

    /// The same for a call that may go on for `follow_up` beyond [`Store::calls_until`].
    fn time_left_with(&self, began_at: Time, follow_up: Duration) -> Duration {
        let timeout = self.worker.timeout;
        let deadline = match self.overdue_since.get() {
            None => (began_at + timeout).saturating_sub(self.time_spent()),
            // However many are overdue, all have their answer within one more timeout.
            Some(since) => (began_at + timeout / OVERDUE_READ_DIVISOR).min(since + timeout),
        };
        let cut_at = self.calls_until.get().map_or(Time::MAX, |until| until + follow_up);
        deadline.min(cut_at).saturating_sub(self.worker.now())
    }

    /// Waits for `event` as part of a call that began at `began_at`.
    pub async fn wait<T>(
        &self,
        began_at: Time,
        event: impl Future<Output = T>,
        error: Reply,
    ) -> Result<T, Reply> {
        tokio::select! {
            biased;
            outcome = self.worker.host.timeout(self.time_left(began_at), event) => {
                outcome.ok_or_else(|| self.fail(error))
            }
            // The thread's other connections wait for this one's memory.
            () = self.account.eviction_in_fold() => Err(Reply::NO_MEMORY),
        }
    }

    /// Notes a failure, which makes the rest of a slow turn overdue.
    pub fn fail(&self, error: impl Into<Reply>) -> Reply {
        let error = error.into();
        let now = self.worker.now();
        if self.is_slow(now, Duration::ZERO) {
            self.overdue_since.update(|since| since.or(Some(now)));
        }
        if error == Error::Unavailable.into() && self.caller.wait().forbids_writes() {
            GIVEN_UP
        } else {
            error
        }
    }
}

/// A copy of a key for another thread. That costs less than sharing its memory.
type Key = SmallVec<[u8; 48]>;

/// Makes room for a large value on its way to another thread, where it will be charged. If that thread lags, the value
/// is dropped, and read again once there is room. The sender keeps the deadline, and calls the wait off.
async fn hand_over(
    found: Found,
    bytes: usize,
    server: &Server,
    key: &[u8],
    home: &Worker,
) -> Result<(Found, Option<OwnedSemaphorePermit>), Error> {
    if let Ok(room) = home.values_in_post.clone().try_acquire_many_owned(bytes as u32) {
        return Ok((found, Some(room)));
    }
    drop(found);
    let room = home.values_in_post.clone().acquire_many_owned(bytes as u32).await.ok();
    Ok((server.find(key).await?, room))
}

/// Undoes the changes of a `draft` if there is no room for its `output`.
fn promise_or_undo<T: Footprint>(
    output: T,
    promise: Option<&Promise>,
    draft: &mut Draft,
) -> Result<T, Reply> {
    if promise.is_some_and(|promise| !promise.covers(output.footprint_bytes())) {
        draft.discard_changes();
        return Err(Reply::NO_MEMORY);
    }
    Ok(output)
}

/// Runs an update within its grant. The inner error is the least memory that it would have needed.
async fn run_granted<T: 'static>(
    server: &Server,
    job: Arc<(Vec<Bytes>, impl Fn(&mut Draft) -> T + 'static)>,
    needs: Needs,
    grant: Rc<Grant>,
) -> Result<Result<T, usize>, Error> {
    let keys = job.0.clone();
    // A transaction keeps what it has read of each tag until it ends, and so must ask before it has read all.
    let is_across_tags = keys[1..].iter().any(|key| client::tag(key) != client::tag(&keys[0]))
        || (keys.len() > 1 && keys.iter().any(|key| server.knows_of_leaving(key)));
    let keys_bytes = if is_across_tags { transaction_bytes(&keys) } else { 0 };
    if is_across_tags && !grant.covers(keys_bytes) {
        return Ok(Err(keys_bytes));
    }
    let reading = || reading(&grant, needs, keys_bytes);
    let run_grant = grant.clone();
    let run = move |update: &mut Update| Draft::run(update, &job.0, &*run_grant, &job.1);
    grant.explain(server.update_reading(keys, reading, run).await, keys_bytes)
}

/// What a transaction takes besides its values.
fn transaction_bytes(keys: &[Bytes]) -> usize {
    let calls_bytes = keys.len().min(TRANSACTION_CALLS_CHARGED_MAX) * CALL_BYTES;
    calls_bytes + keys.len().min(UPDATE_KEYS_MAX) * TRANSACTION_KEY_BYTES
}

/// Has a transaction ask its grant before it keeps values.
fn reading(grant: &Rc<Grant>, needs: Needs, keys_bytes: usize) -> Reading {
    let grant = grant.clone();
    let may_keep = move |value_bytes| {
        let is_covered = grant.covers(keys_bytes + value_bytes);
        grant
            .refused_bytes
            .set((!is_covered).then_some(keys_bytes + value_bytes).or(grant.refused_bytes.get()));
        is_covered
    };
    Reading {
        values: needs.values,
        tells_versions: false,
        may_write: needs.access == Access::Write,
        may_keep: Box::new(may_keep),
    }
}

/// Sorted, and each once.
pub fn distinct<'a>(keys: impl Iterator<Item = &'a Bytes>) -> Vec<Bytes> {
    let mut keys = SmallVec::<[_; 16]>::from_iter(keys);
    keys.sort_unstable();
    keys.dedup();
    keys.into_iter().cloned().collect()
}

/// The memory that one update has been given so far.
struct Grant {
    workspace: Arc<Semaphore>,
    workspace_bytes: usize,
    /// Where a small update is charged. Without one, all comes from the workspace.
    account: Option<Rc<Account>>,
    charged_bytes: Cell<usize>,
    /// What a transaction asked for in vain.
    refused_bytes: Cell<Option<usize>>,
    permit: RefCell<Option<OwnedSemaphorePermit>>,
}

impl Grant {
    fn new(worker: &Worker, account: Option<Rc<Account>>) -> Grant {
        Grant {
            workspace: worker.workspace.clone(),
            workspace_bytes: worker.workspace_bytes,
            account,
            charged_bytes: Cell::new(0),
            refused_bytes: Cell::new(None),
            permit: RefCell::new(None),
        }
    }

    /// Turns a transaction's lack of memory into the least that it would have needed.
    fn explain<T>(
        &self,
        outcome: Result<Result<T, usize>, Error>,
        keys_bytes: usize,
    ) -> Result<Result<T, usize>, Error> {
        match (outcome, self.refused_bytes.take()) {
            (Err(Reading::REFUSED), needed_bytes) => Ok(Err(needed_bytes.unwrap_or(keys_bytes))),
            (outcome, _) => outcome,
        }
    }

    fn release(&self) {
        self.account.iter().for_each(|account| account.refund(self.charged_bytes.take()));
        self.permit.take();
    }
}

impl Allowance for Grant {
    fn covers(&self, total_bytes: usize) -> bool {
        if let Some(account) = self.account.as_ref().filter(|_| total_bytes <= SMALL_UPDATE_BYTES) {
            let more_bytes = total_bytes.saturating_sub(self.charged_bytes.get());
            self.charged_bytes.update(|bytes| bytes + more_bytes);
            return account.charge(more_bytes).is_ok();
        }
        let mut held = self.permit.borrow_mut();
        let more_bytes =
            total_bytes.saturating_sub(held.as_ref().map_or(0, OwnedSemaphorePermit::num_permits));
        // This never overtakes an update that is waiting.
        let Ok(more) = self.workspace.clone().try_acquire_many_owned(more_bytes as u32) else {
            return false;
        };
        match &mut *held {
            Some(held) => held.merge(more),
            None => *held = Some(more),
        }
        true
    }

    fn limit_bytes(&self) -> usize {
        self.workspace_bytes
    }
}
