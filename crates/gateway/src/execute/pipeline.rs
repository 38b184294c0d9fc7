//! Runs a connection's waiting commands as concurrently as their order allows.
//!
//! Except under [`Order::Key`], every command takes effect at an instant no earlier than that of the command
//! before it, so no client can tell the pipeline from one command at a time. Each **turn** begins after
//! the last has ended, and is one of these:
//!
//! - A **fold**: neighbouring commands on one tag run in order inside one update.
//! - A **read batch**: neighbouring reads run at once, and [`read_batch`] proves that they took effect in order.
//!   A [`get_batch`] does the same for plain GETs, mostly in one round trip.
//! - A [`write_batch`]: a long run of writes on many tags, which commit together.
//! - Neighbouring PUBLISHes, whose messages travel together.
//! - A [`script_batch`].
//! - Any other command, by itself.
//!
//! Otherwise writes on different tags never overlap: a write may be seen as soon as it is sent. `journal/pipelines.md` has the costs.
//!
//! Under [`Order::Key`] the commands that [keep to their tag](Waiting::sole_key) take turns [`by_tag`].
//! Some may then have run ahead of the first. Any other command begins once all before it have ended, and none behind it has begun.

pub mod by_tag;

use std::cell::Cell;
use std::collections::VecDeque;
use std::pin::pin;
use std::rc::Rc;

use bytes::Bytes;
use client::HashSlot;
use client::internal::Watermark;
use fabric::Time;
use smallvec::SmallVec;

use crate::args::Order;
use crate::commands::keyspace::Walk;
use crate::commands::{Action, Request, databases, pubsub, rights, tracking};
use crate::execute;
use crate::execute::read_batch::{self, Read};
use crate::execute::transaction::Transaction;
use crate::execute::write_batch::{self, Pace};
use crate::execute::{dispatch, functions, get_batch, script_batch};
use crate::limits::backlog::Refused;
use crate::limits::budget::RESERVE_BYTES;
use crate::resp::reply::Reply;
use crate::resp::request::is_of_skipped_watch;
use crate::resp::switches::Switches;
use crate::resp::words::footprint_bytes;
use crate::stats::activity::Label;
use crate::store::session::{Session, Tracking};
use crate::store::{Access, Store};
use crate::users::Context;

const COMMANDS_MAX: usize = 256;
const HELD_BYTES_MAX: usize = 1 << 20;
/// While memory is short it holds no more than this, or one command.
const SHORT_BYTES_MAX: usize = RESERVE_BYTES / 4;
const ENTRY_BYTES: usize = size_of::<Waiting>() + size_of::<Arrival>();
/// Refusing a command of up to this much would save no memory to speak of.
const SMALL_REQUEST_BYTES: usize = 1 << 10;
const FOLD_MAX: usize = 64;
const WINDOW_MIN: usize = 4;
const WINDOW_START: usize = 16;
/// Shared among a thread's busy pipelines, so that deep ones cannot use up the server's calls.
const THREAD_WINDOW: usize = 2048;
/// The window shrinks until the values read in one turn come to about this much.
const TURN_BYTES: usize = 1 << 20;

pub const OVERLOADED: Reply =
    Reply::unavailable("this gateway is overloaded; nothing was changed, try again later");
pub const TOO_FAR_AHEAD: Reply = Reply::unavailable(
    "the pipeline is longer than this gateway can hold; nothing was changed, send this command again",
);

/// A reply, and what the metrics want to know of its command.
pub struct Done {
    pub reply: Reply,
    pub writes: Option<bool>,
    pub arrived_at: Time,
    pub label: Label,
}

struct Waiting {
    /// Or its reply, if it has been refused, or has run ahead of its turn.
    request: Result<Request, Reply>,
    /// Which word is its only key. Each turn asks this and the next of many commands.
    key_at: Option<u32>,
    is_timeless_read: bool,
    watermark: Cell<Option<Watermark>>,
    /// That of its sole key, once [`by_tag`] has asked.
    hash_slot: Option<HashSlot>,
    /// A [`by_tag::Fold`] has its request.
    is_running: bool,
}

impl Waiting {
    fn new(request: Result<Request, Reply>) -> Waiting {
        let valid = request.as_ref().ok();
        let key_at = valid.and_then(|it| it.words.element_offset(it.only_key()?)).map(|place| place as u32);
        let is_timeless_read = valid.is_some_and(Request::is_timeless_read);
        Waiting {
            request,
            key_at,
            is_timeless_read,
            watermark: Cell::new(None),
            hash_slot: None,
            is_running: false,
        }
    }

    fn only_key(&self) -> Option<&Bytes> {
        Some(&self.request.as_ref().ok()?.words[self.key_at? as usize])
    }

    /// Its only key, if it uses no other.
    fn sole_key(&self) -> Option<&Bytes> {
        self.only_key().filter(|_| self.request.as_ref().is_ok_and(|it| !it.may_use_other_keys()))
    }

    fn tag(&self) -> Option<&[u8]> {
        self.only_key().map(|key| client::tag(key))
    }

    fn as_publish(&self) -> Option<&[Bytes]> {
        let request = self.request.as_ref().ok()?;
        matches!(request.command.action, Action::Publish).then_some(&request.words)
    }

    fn as_read(&self) -> Option<Read<'_>> {
        let request = self.request.as_ref().ok()?;
        self.is_timeless_read.then_some(Read { request, watermark: &self.watermark })
    }
}

/// What is remembered of a command until it has its reply.
struct Arrival {
    writes: Option<bool>,
    at: Time,
    /// Before any wait in the backlog.
    came_at: Time,
    label: Label,
    bytes: usize,
    t: (Time, Time, usize), //TEMP
}

pub struct Pipeline {
    waiting: VecDeque<Waiting>,
    arrivals: VecDeque<Arrival>,
    held_bytes: usize,
    /// How many commands one turn may have in flight.
    window: usize,
    /// How many the present turn has memory for. That is at most the window.
    calls_max: usize,
    /// How many of the first commands are overdue (see [`Store`]), and since when.
    overdue_count: usize,
    overdue_since: Time,
    transaction: Transaction,
    pace: Pace,
    /// Under [`Order::Key`], some of this many first commands have begun already.
    begun_count: usize,
    finished_count: usize,
    /// How many replies have come [`by_tag`] since the window was last fitted, and their bytes.
    since_widening: (usize, usize),
    /// The last batch of reads had no room for its first value, so that read now runs by itself.
    is_cramped: bool,
    /// Whether it has ever been given a command that writes. Until then, all may be sent twice without harm.
    pub has_had_write: bool,
    /// Some command that waits may be an FCALL.
    has_functions: bool,
}

impl Pipeline {
    pub fn new() -> Pipeline {
        Pipeline {
            waiting: VecDeque::new(),
            arrivals: VecDeque::new(),
            held_bytes: 0,
            window: WINDOW_START,
            calls_max: 1,
            overdue_count: 0,
            overdue_since: Time::ZERO,
            transaction: Transaction::default(),
            pace: Pace::default(),
            begun_count: 0,
            finished_count: 0,
            since_widening: (0, 0),
            is_cramped: false,
            has_had_write: false,
            has_functions: false,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn is_in_transaction(&self) -> bool {
        self.transaction.is_open()
    }

    pub fn has_one_command(&self) -> bool {
        self.waiting.len() == 1
    }

    /// Whether the first command names keys.
    pub fn is_next_for_pool(&self) -> bool {
        self.arrivals.front().is_some_and(|first| first.writes.is_some())
    }

    /// Whether the first command has yet to run, and is in time for that.
    pub fn is_next_tried(&self) -> bool {
        self.overdue_count == 0 && self.waiting.front().is_some_and(|first| first.request.is_ok())
    }

    /// Whether the next turn may apply a write. To queue one in a transaction is not that.
    pub fn will_write(&self) -> bool {
        let has_write = || self.arrivals.iter().any(|arrival| arrival.writes == Some(true));
        let Some(Ok(first)) = self.waiting.front().map(|first| &first.request) else {
            return self.waiting.front().is_some_and(|first| first.is_running) && has_write();
        };
        self.overdue_count == 0
            && match first.command.action {
                Action::Exec => self.transaction.queued().iter().any(|it| it.writes() == Some(true)),
                _ if self.transaction.is_open() || first.writes().is_none() => false,
                _ => has_write(),
            }
    }

    /// Whether the first command is still to be run, and might do what its user may not. MULTI stands among refusals too.
    pub fn needs_rights_next(&self) -> bool {
        let first = self.waiting.front().and_then(|first| first.request.as_ref().ok());
        first.is_some_and(|request| !matches!(request.command.action, Action::Multi))
    }

    /// Whether the first command may wait for other clients.
    pub fn may_next_block(&self) -> bool {
        let first = self.waiting.front().and_then(|first| first.request.as_ref().ok());
        first.is_some_and(|request| request.wait().is_some())
    }

    /// Checks a command that is about to be pushed, and puts its keys in their database. It must not be [held](Pipeline::holds_next).
    #[inline]
    pub fn admit(&self, session: &Session, request: Request) -> Result<Request, Reply> {
        let switched_to = self.transaction.switched_to();
        let may_leave_cluster = databases::may_leave(&request) && session.is_in_cluster();
        if session.is_plain() && switched_to.is_none() && !may_leave_cluster {
            return Ok(request);
        }
        rights::admit(session, request, switched_to.unwrap_or(session.database()), || self.context())
    }

    /// Checks the commands that wait, after their user's rights have changed.
    pub fn check_again(&mut self, session: &Session) {
        let (database, context) =
            (self.transaction.switched_to().unwrap_or(session.database()), self.context());
        for waiting in &mut self.waiting {
            if let Ok(request) = &mut waiting.request
                && let Err(error) = rights::check(session, request, database, || context)
            {
                *waiting = Waiting::new(Err(error));
            }
        }
    }

    /// Of a command behind those that wait.
    fn context(&self) -> Context {
        let opens = |waiting: &Waiting| match waiting.request.as_ref().ok()?.command.action {
            Action::Multi => Some(true),
            Action::Exec | Action::Discard => Some(false),
            _ => None,
        };
        if self.waiting.iter().rev().find_map(opens).unwrap_or(self.transaction.is_open()) {
            Context::Transaction
        } else {
            Context::Alone
        }
    }

    /// Whether the next command's user, rights or database are known only once those that wait have run. Rights may change
    /// while a command is blocked.
    #[inline]
    pub fn holds_next(&self, session: &Session) -> bool {
        let holds = |it: &Request| it.command.switches || (session.login.is_some() && it.wait().is_some());
        let last = self.waiting.back();
        last.is_some_and(|last| {
            self.transaction.switched_to().is_some() || last.request.as_ref().is_ok_and(holds)
        })
    }

    /// About when the first command was read.
    pub fn waiting_since(&self) -> Option<Time> {
        self.arrivals.front().map(|first| first.came_at)
    }

    /// The first key of the first command.
    pub fn next_key(&self) -> Option<&Bytes> {
        self.waiting.front()?.request.as_ref().ok()?.keys().next()
    }

    /// About how many more commands it takes.
    pub fn free_places(&self, is_memory_ample: bool) -> usize {
        let bytes_max = if is_memory_ample { HELD_BYTES_MAX } else { SHORT_BYTES_MAX };
        let places = bytes_max.saturating_sub(self.held_bytes) / ENTRY_BYTES;
        places.min(COMMANDS_MAX.max(self.pace.size())).saturating_sub(self.waiting.len())
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes + self.waiting.capacity() * ENTRY_BYTES + self.transaction.held_bytes()
    }

    /// The part of that which no refusal can free, because of commands that have run ahead.
    pub fn owed_bytes(&self) -> usize {
        let begun = self.arrivals.iter().take(self.begun_count);
        let owed_bytes = |(arrival, waiting): (&Arrival, &Waiting)| {
            let has_written = waiting.request.is_err() && arrival.writes == Some(true);
            ENTRY_BYTES + if has_written { arrival.bytes } else { arrival.bytes.min(SMALL_REQUEST_BYTES) }
        };
        begun.zip(&self.waiting).map(owed_bytes).sum()
    }

    pub fn shrink(&mut self) {
        self.waiting.shrink_to_fit();
        self.arrivals.shrink_to_fit();
    }

    /// If a command is `overdue`, so are all before it.
    pub fn push(
        &mut self,
        mut request: Result<Request, Reply>,
        tracking: Option<&Tracking>,
        now: Time,
        came_at: Time,
        overdue: bool,
    ) {
        if let Some(tracking) = tracking {
            tracking::mark(tracking, request.as_mut().ok(), || self.context() == Context::Transaction);
        }
        let writes = request.as_ref().ok().and_then(Request::writes);
        let has_effect =
            |it: &Request| matches!(it.command.action, Action::Keyspace(Walk::Flush) | Action::Publish);
        self.has_had_write |= writes == Some(true) || request.as_ref().is_ok_and(has_effect);
        self.has_functions |= request.as_ref().is_ok_and(Request::is_function);
        let bytes = bytes_of(&request);
        self.held_bytes += bytes;
        if overdue {
            self.overdue_count = self.waiting.len() + 1;
        }
        let label = request.as_ref().map_or(Label::INVALID, Request::label);
        self.arrivals.push_back(Arrival { writes, at: now, came_at, label, bytes, t: Default::default() });
        self.waiting.push_back(Waiting::new(request));
    }

    /// Nothing may be waiting, for the transaction changes at once. Returns what will not be switched.
    pub fn push_refused(
        &mut self,
        refused: Refused,
        error: &Reply,
        session: &Session,
        now: Time,
    ) -> Switches {
        let switches = self.transaction.pass_over(&refused, session.refused_switches);
        for place in 0..refused.count {
            let is_multi = refused.multi_at == Some(place);
            self.push(
                if is_multi { Request::new(vec!["MULTI".into()]) } else { Err(error.clone()) },
                session.tracking.as_deref(),
                now,
                now,
                false,
            );
        }
        switches
    }

    /// Refuses the large commands that wait, and a large transaction that is open. Returns whether a write was among them.
    pub fn refuse_large(&mut self) -> bool {
        let mut refuses_write = self.transaction.held_bytes() > SHORT_BYTES_MAX;
        if refuses_write {
            self.transaction.give_memory_back();
        }
        for (waiting, arrival) in self.waiting.iter_mut().zip(&mut self.arrivals) {
            if let Ok(request) = &waiting.request
                && matches!(
                    request.command.action,
                    Action::Keyed { .. } | Action::Local(_) | Action::Scripts | Action::Publish
                )
                && arrival.bytes > SMALL_REQUEST_BYTES
                && Switches::of(&request.words).is_empty()
            {
                refuses_write |= arrival.writes == Some(true);
                *waiting = Waiting::new(Err(Reply::NO_MEMORY));
                self.held_bytes -= std::mem::take(&mut arrival.bytes);
            }
        }
        self.shrink();
        refuses_write
    }

    /// Takes out the commands that wait, to be refused. It keeps those before one that has run ahead, and the first if
    /// that is small. So a turn comes, however often this is called.
    pub fn refuse_waiting(&mut self) -> Refused {
        let is_first_small = self.arrivals.front().is_some_and(|first| first.bytes <= SMALL_REQUEST_BYTES);
        self.refuse_after(is_first_small.into())
    }

    /// Takes out all but the first `count` commands, and those before one that has run ahead.
    pub fn refuse_after(&mut self, count: usize) -> Refused {
        let kept_count = self.begun_count.max(count);
        let mut refused = Refused::default();
        for waiting in self.waiting.drain(kept_count..) {
            refused.add(waiting.request.as_ref().map(|request| &request.words[..]));
        }
        self.held_bytes -= self.arrivals.drain(kept_count..).map(|arrival| arrival.bytes).sum::<usize>();
        self.overdue_count = self.overdue_count.min(kept_count);
        self.shrink();
        refused
    }

    /// Refuses the commands that [`Pipeline::refuse_after`] has had to keep, since others behind them have run.
    pub fn refuse_in_place(&mut self, error: &Reply) {
        let unrun = self.waiting.iter_mut().take(self.begun_count).filter(|waiting| waiting.request.is_ok());
        unrun.for_each(|waiting| *waiting = Waiting::new(Err(error.clone())));
    }

    /// Puts an error in the place of each large reply to a command with this `access` that has run ahead.
    pub fn drop_replies(&mut self, access: Access) {
        for (waiting, arrival) in self.waiting.iter_mut().zip(&mut self.arrivals).take(self.begun_count) {
            if let Err(reply) = &mut waiting.request
                && !reply.is_small()
                && arrival.writes == Some(access == Access::Write)
            {
                *reply = access.error_for_dropped_reply();
                self.held_bytes -= std::mem::take(&mut arrival.bytes);
            }
        }
    }

    pub fn mark_overdue(&mut self, now: Time) {
        self.overdue_count = self.waiting.len();
        self.overdue_since = now;
    }

    /// Present if the commands of the next turn are overdue.
    pub fn overdue_since(&self) -> Option<Time> {
        (self.overdue_count > 0).then_some(self.overdue_since)
    }

    /// Runs some of the first commands, and returns their replies in order. Each must be [finished](Pipeline::finish).
    /// `None` if they are to run [`by_tag`] instead.
    pub async fn turn(&mut self, session: &mut Session) -> Option<Vec<Reply>> {
        if self.has_functions || session.tracking.is_some() {
            Box::pin(self.prepare(session)).await;
        }
        if session.store.doubts_events() && self.may_use_events() {
            Box::pin(session.store.learn_events()).await;
        }
        let is_ordinary = session.authenticated && !self.transaction.is_open() && !session.is_subscriber();
        let goes_to_pool = is_ordinary && session.refused_switches.is_empty();
        if goes_to_pool && session.shared().order == Order::Key && self.waiting[0].sole_key().is_some() {
            return None;
        }
        let (busy, may_block) = (&session.store.worker.busy, self.may_next_block());
        self.window = self.window.min(window_beside(busy));
        let _busy = (!may_block).then(|| busy.clone());
        let runs_alone = !goes_to_pool || self.waiting[0].only_key().is_none();
        let spare_calls = if std::mem::take(&mut self.is_cramped) || runs_alone {
            0
        } else {
            self.window.min(self.waiting.len()) - 1
        };
        self.calls_max = 1 + session.store.account.take_spare_calls(spare_calls);
        let replies = if is_ordinary && let count @ 1.. = self.leading_refusals() {
            Vec::from_iter(self.waiting.drain(..count).filter_map(|waiting| waiting.request.err()))
        } else if runs_alone && goes_to_pool && self.waiting[0].as_publish().is_some() {
            let commands = self.candidates(COMMANDS_MAX).map_while(Waiting::as_publish);
            let replies = Box::pin(pubsub::publish(&session.store, commands)).await;
            self.waiting.drain(..replies.len());
            replies
        } else if runs_alone
            && goes_to_pool
            && let count @ 2.. = self.leading_scripts()
        {
            let requests = Vec::from_iter(self.take(count));
            let replies = Box::pin(script_batch::run(&session.store, &requests)).await;
            self.put_back(requests, replies.len());
            replies
        } else if runs_alone {
            let first = self.waiting.pop_front().expect("a command is waiting");
            vec![match first.request {
                Err(reply) if self.begun_count > 0 => reply,
                request => Reply::of(Box::pin(dispatch::run(session, &mut self.transaction, request)).await),
            }]
        } else if let count @ 1.. = self.leading_writes(&session.store) {
            let requests = Vec::from_iter(self.take(count));
            let replies = Box::pin(write_batch::run(&session.store, &requests, &mut self.pace)).await;
            self.put_back(requests, replies.len());
            replies
        } else {
            let on_tag = |waiting: &&Waiting| waiting.tag() == self.waiting[0].tag();
            let foldable = 1 + self.candidates(FOLD_MAX).skip(1).take_while(on_tag).count();
            let reads = self.candidates(self.calls_max.min(foldable + 1)).map_while(Waiting::as_read).count();
            if let Some(replies) = self.get_batch(&session.store, foldable).await {
                replies
            } else if reads > foldable {
                Box::pin(self.read_batch(&session.store)).await
            } else {
                self.fold(&session.store, foldable).await
            }
        };
        self.pace.note_replies(replies.len());
        self.note_answered(replies.len());
        Some(replies)
    }

    fn note_answered(&mut self, count: usize) {
        self.overdue_count = self.overdue_count.saturating_sub(count);
        self.begun_count = self.begun_count.saturating_sub(count);
    }

    /// Finds the functions that a turn may call, and has the keys tracked that it may read.
    async fn prepare(&mut self, session: &mut Session) {
        self.has_functions =
            self.waiting.iter().any(|it| it.request.as_ref().is_ok_and(Request::is_function));
        if self.has_functions && session.authenticated && !self.transaction.is_open() {
            let libraries = functions::current(session).await;
            functions::bind(&libraries, self.waiting.iter_mut().flat_map(|it| &mut it.request));
        }
        let is_exec = |it: &Request| matches!(it.command.action, Action::Exec);
        if self.transaction.is_open() {
            let queued = if self.waiting[0].request.as_ref().is_ok_and(is_exec) {
                self.transaction.queued()
            } else {
                &[]
            };
            tracking::prepare(session, queued.iter().map(|request| (0, request)), |_| false).await;
        } else {
            let requests = self.waiting.iter().take(self.reach()).enumerate();
            let requests = requests.filter_map(|(place, it)| Some((place, it.request.as_ref().ok()?)));
            let has_run = |place: usize| place < self.begun_count && self.waiting[place].request.is_err();
            tracking::prepare(session, requests, has_run).await;
        }
    }

    /// No turn runs more of the first commands. One that may use other keys shares a turn only with its neighbours on one tag.
    /// To read the keys of those behind would hold the turn up, for its whole time if their boxes are out.
    fn reach(&self) -> usize {
        fn first_tag(waiting: &Waiting) -> Option<&[u8]> {
            waiting.request.as_ref().ok()?.keys().next().map(|key| client::tag(key))
        }
        let goes_far = |it: &Waiting| it.request.as_ref().is_ok_and(Request::may_use_other_keys);
        let tag = first_tag(&self.waiting[0]);
        let on_tag =
            1 + self.waiting.iter().skip(1).take_while(|it| tag.is_some() && first_tag(it) == tag).count();
        let others = self.waiting.iter().skip(on_tag).take_while(|it| !goes_far(it)).count();
        if goes_far(&self.waiting[0]) { on_tag } else { on_tag + others }
    }

    /// Whether a command that waits goes by the setting of keyspace events.
    fn may_use_events(&self) -> bool {
        let mut requests = self.waiting.iter().flat_map(|it| &it.request);
        requests.any(|it| it.writes() == Some(true) || matches!(it.command.name, "exec" | "config"))
    }

    pub fn finish(&mut self, reply: Reply) -> Done {
        let arrival = self.arrivals.pop_front().expect("a reply has a command");
        self.held_bytes -= arrival.bytes;
        self.finished_count = self.finished_count.wrapping_add(1);
        Done { reply, writes: arrival.writes, arrived_at: arrival.at, label: arrival.label }
    }

    /// Whether a write that waits may have begun already.
    pub fn has_write_ahead(&self) -> bool {
        let of_waiting = self.arrivals.iter().skip(self.arrivals.len() - self.waiting.len());
        self.begun_count > 0 && of_waiting.take(self.begun_count).any(|arrival| arrival.writes == Some(true))
    }

    /// Up to `count` of the first commands. Those that are overdue never share a turn with those that are not.
    fn candidates(&self, count: usize) -> impl Iterator<Item = &Waiting> {
        self.waiting.iter().take(if self.overdue_count > 0 { count.min(self.overdue_count) } else { count })
    }

    /// How many of the first commands have been refused unrun. They must cost little, so they share a turn.
    fn leading_refusals(&self) -> usize {
        // The transaction must hear of a WATCH that was skipped.
        let is_refusal = |error: &Reply| error.is_unavailable() && !is_of_skipped_watch(error);
        let is_refused = |it: &&Waiting| it.request.as_ref().is_err_and(is_refusal);
        if self.begun_count > 0 { 0 } else { self.waiting.iter().take_while(is_refused).count() }
    }

    fn leading_reads(&self) -> SmallVec<[Read<'_>; WINDOW_START]> {
        self.candidates(self.calls_max).map_while(Waiting::as_read).collect()
    }

    /// How many of the first commands are worth a [`write_batch`]. It takes the memory for their calls.
    fn leading_writes(&mut self, store: &Store) -> usize {
        // One is the worker's own.
        let is_worth_a_look = self.waiting.len() >= write_batch::WRITES_MIN
            && self.arrivals[0].writes == Some(true)
            && self.overdue_count == 0
            && store.worker.shared.order == Order::Strict
            && Rc::strong_count(&store.worker.busy) <= 1 + write_batch::PIPELINES_MAX
            // Events would be sent in the order of the tags.
            && !store.worker.shared.mesh.events().are_on();
        if !is_worth_a_look {
            return 0;
        }
        let fits = |it: &Waiting| it.key_at.is_some() && it.request.as_ref().is_ok_and(write_batch::takes);
        // A write that begins a fold is one that would have to wait for the last. The others cost a batch more than they save.
        let (mut count, mut writes, mut reads, mut last_tag) = (0, 0, 0, None);
        for (place, waiting) in self.candidates(self.pace.size()).take_while(|it| fits(it)).enumerate() {
            let is_new_tag = std::mem::replace(&mut last_tag, waiting.tag()) != last_tag;
            writes += usize::from(is_new_tag && !waiting.is_timeless_read);
            reads += usize::from(is_new_tag && waiting.is_timeless_read);
            if reads > 2 * writes {
                break;
            } else if !waiting.is_timeless_read {
                count = place + 1;
            }
        }
        if writes < write_batch::WRITES_MIN {
            return 0;
        }
        self.calls_max += store.account.take_spare_calls(count.saturating_sub(self.calls_max));
        if self.calls_max < write_batch::WRITES_MIN { 0 } else { count.min(self.calls_max) }
    }

    /// Those of the leading reads that are for a [`get_batch`].
    fn leading_gets(&self, store: &Store) -> impl Iterator<Item = Read<'_>> {
        let count = if store.declines.allow_try() { self.calls_max } else { 0 };
        self.candidates(count).map_while(Waiting::as_read).take_while(|it| it.request.command.name == "get")
    }

    /// How many of the first commands can share a [`script_batch`].
    fn leading_scripts(&self) -> usize {
        let requests = || self.candidates(script_batch::SCRIPTS_MAX).map_while(|it| it.request.as_ref().ok());
        let Some(key) = requests().next().and_then(script_batch::first_key) else { return 0 };
        requests().take_while(|request| script_batch::first_key(request) == Some(key)).count()
    }

    /// Undoes [`Pipeline::take`] for all but the first `answered`.
    fn put_back(&mut self, requests: Vec<Request>, answered: usize) {
        for request in requests.into_iter().skip(answered).rev() {
            self.waiting.push_front(Waiting::new(Ok(request)));
        }
    }

    /// Binds their scripts in their order, so all must be taken before any runs.
    fn take(&mut self, count: usize) -> impl Iterator<Item = Request> {
        self.waiting.drain(..count).map(|waiting| waiting.request.expect("it has a key").bound())
    }

    async fn fold(&mut self, store: &Store, count: usize) -> Vec<Reply> {
        let requests = Vec::from_iter(self.take(count));
        let replies = {
            let fold = pin!(execute::folded(store, &requests, store.turn_reply_bytes_max()));
            // GETs have their own way to keep their order.
            let reads = if self.leading_gets(store).next().is_some() {
                SmallVec::new()
            } else {
                self.leading_reads()
            };
            read_batch::prepare(store, &reads, fold).await
        };
        self.put_back(requests, replies.len());
        replies
    }

    /// `None` if a fold of `foldable` commands does more, or the first command needs another way.
    async fn get_batch(&mut self, store: &Store, foldable: usize) -> Option<Vec<Reply>> {
        let keys: SmallVec<[_; 8]> = self.leading_gets(store).map(|it| &it.request.words[1][..]).collect();
        let (count, mut replies) = (keys.len(), Vec::new());
        (count > foldable || (count, foldable) == (1, 1)).then_some(())?;
        match store.begin_gets().await {
            Ok(gets) => get_batch::run(store, gets, &keys, &mut replies).await,
            Err(error) => replies.push(error),
        }
        drop(keys);
        self.waiting.drain(..replies.len());
        if replies.len() == self.window {
            self.widen(&replies);
        }
        Some(replies).filter(|replies| !replies.is_empty())
    }

    async fn read_batch(&mut self, store: &Store) -> Vec<Reply> {
        let reads = self.leading_reads();
        let count = reads.len();
        let replies = read_batch::run(store, &reads, store.turn_reply_bytes_max()).await;
        drop(reads);
        self.is_cramped = replies.is_empty();
        self.waiting.drain(..replies.len());
        if replies.len() < count {
            // Among keys that change, reads far ahead would be repeated many times.
            self.window = self.window.min(2 * replies.len()).max(WINDOW_MIN);
        } else if count == self.window {
            self.widen(&replies);
        }
        replies
    }

    /// After a whole window has been answered: doubles it, as far as the size of these replies allows.
    fn widen(&mut self, replies: &[Reply]) {
        self.fit_window(replies.len(), replies.iter().map(Reply::footprint_bytes).sum());
    }

    fn fit_window(&mut self, replies: usize, bytes: usize) {
        self.window = (replies * TURN_BYTES / bytes).min(2 * self.window).clamp(WINDOW_MIN, COMMANDS_MAX);
    }
}

/// How many commands a turn may have in flight, beside the thread's other pipelines that are `busy`.
pub fn window_beside(busy: &Rc<()>) -> usize {
    (THREAD_WINDOW / Rc::strong_count(busy)).max(WINDOW_MIN)
}

fn bytes_of(request: &Result<Request, Reply>) -> usize {
    request.as_ref().map_or_else(Reply::footprint_bytes, |request| footprint_bytes(&request.words))
}

#[test]
fn a_watch_that_was_skipped_for_want_of_memory_shares_no_turn_with_other_refusals() {
    use crate::resp::request::{Parsed, Parser};

    let mut parser = Parser::default();
    _ = parser.next(&mut &b"*2\r\n$5\r\nWATCH\r\n"[..], true);
    assert!(parser.abandon());
    let Ok(Some(Parsed::TooLarge(skipped))) = parser.next(&mut &b"$1\r\nk\r\n"[..], true) else {
        panic!("it was not skipped")
    };
    let mut pipeline = Pipeline::new();
    for error in [TOO_FAR_AHEAD, OVERLOADED, skipped, OVERLOADED] {
        pipeline.push(Err(error), None, Time::ZERO, Time::ZERO, false);
    }
    assert_eq!(pipeline.leading_refusals(), 2);
}
