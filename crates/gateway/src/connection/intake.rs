//! Takes a client's commands in, so that its send never waits for long.
//!
//! Many clients send a whole pipeline before they read, give up on a send that blocks, and then send all of it again.
//! So at each tick of its thread a busy connection moves some of what its socket holds to its [`Backlog`]. A long
//! pipeline is read only as fast as its client needs: if it runs faster than that, its length has no limit.
//! A client that gives the whole send one timeout needs all of it read soon, so what finds no room is then refused.
//! One that gives all replies one timeout needs them soon, so what has waited for too long is refused.

use std::io;
use std::rc::Rc;
use std::time::Duration;

use fabric::Time;
use futures::FutureExt;
use tokio::io::AsyncRead;

use crate::connection::input::Input;
use crate::limits::backlog::{Backlog, Refused, Sent};
use crate::limits::budget::{Account, RESERVE_BYTES};
use crate::limits::task::Task;
use crate::patience::arrivals::Arrivals;
use crate::patience::library::{Habits, ends_pipe};
use crate::store::Store;
use crate::worker::Worker;

/// More than the sockets at both ends can have buffered.
pub const SOCKETS_BYTES_MAX: u64 = 16 << 20;
/// Until a backlog has this much it takes whatever comes, even if the backlogs' memory is no longer ample.
const EAGER_BYTES_MAX: usize = 32 << 20;
/// A blocked send goes on when a third of its socket is free, which is at most 1.4 MiB on Linux. redis-py waits 5 s.
const PACE_BYTES_PER_SECOND: f64 = (1 << 20) as f64;
/// What a slow client needs to read one refusal, and the time that is kept for those anyway.
const REFUSAL_TIME: Duration = Duration::from_micros(5);
const REFUSALS_TIME_KEPT: Duration = Duration::from_millis(500);
/// A call that begins at the last moment gets this share of the time that it may have waited.
const LAST_CALL_SHARE: u32 = 4;
/// A client is taken to have sent all of a pipeline once nothing has come for this long.
pub const QUIET_TIME: Duration = Duration::from_millis(500);
/// redis-py sends a pipeline of up to this much in one piece.
pub const ONE_PIECE_BYTES: u64 = 6000;
/// Redis reads this much at once, and runs it before it can notice a close.
const SHORT_PIPELINE_BYTES: u64 = 16 << 10;
/// Beside turns that overlap, the input takes whatever comes until it has this much.
const PROMPT_BYTES_MAX: usize = 64 << 10;

/// How far a client has taken its replies.
#[derive(Clone, Copy)]
pub struct Replies {
    pub written_bytes: u64,
    pub are_waiting: bool,
}

#[derive(Clone, Copy, Default)]
pub struct Lull {
    pub since: Time,
    pub until: Time,
    pub received_bytes: u64,
    follows_write: bool,
}

/// A command on its way to the pipeline.
pub struct Taken {
    pub sent: Sent,
    pub is_overdue: bool,
    /// About when it was read.
    pub came_at: Time,
}

pub struct Intake<R> {
    pub input: Input<R>,
    pub backlog: Backlog,
    /// Present once the gateway is stopping: the commands that have come since.
    pub latecomers: Option<Refused>,
    /// The last two times that every command had been answered, the later one last.
    pub lulls: [Lull; 2],
    /// Since the last lull.
    pub has_written: bool,
    pub has_ever_written: bool,
    pub habits: Habits,
    /// When its bytes were read, and the commands of the backlog.
    byte_arrivals: Arrivals,
    backlog_arrivals: Arrivals,
    /// When it last read ahead.
    heard_at: Time,
    /// The last tick that found the client taking none of its replies.
    stalled_at: Time,
    /// The end of a `redis-cli --pipe`, behind refused commands. Without its reply that would wait for half a minute.
    pipe_mark: Option<Taken>,
    /// The first tick since the last lull.
    busy_since: Option<Time>,
    worker: Rc<Worker>,
    task: Rc<Task>,
    account: Rc<Account>,
    /// Requests that end within this many bytes from the start of the connection are overdue.
    overdue_bytes: u64,
    /// It reads ahead until it has received this much.
    wanted_bytes: u64,
    /// The time of the last tick, and what had been written by then.
    last_tick: (Time, u64),
    /// What had been written when the backlog was last seen empty.
    written_before_bytes: u64,
    failure: Option<io::Error>,
}

impl<R: AsyncRead + Unpin> Intake<R> {
    pub fn new(input: Input<R>, store: &Store) -> Intake<R> {
        let (now, shared) = (store.worker.now(), &store.worker.shared);
        Intake {
            input,
            backlog: Backlog::new(store.worker.shared.backlogs.clone()),
            latecomers: None,
            lulls: [Lull { since: now, until: now, ..Lull::default() }; 2],
            has_written: false,
            has_ever_written: false,
            habits: Habits::new(shared.is_patient, shared.cluster.is_some(), store.worker.timeout),
            byte_arrivals: Arrivals::default(),
            backlog_arrivals: Arrivals::default(),
            heard_at: now,
            stalled_at: now,
            pipe_mark: None,
            busy_since: None,
            worker: store.worker.clone(),
            task: store.task.clone(),
            account: store.account.clone(),
            overdue_bytes: 0,
            wanted_bytes: 0,
            last_tick: (now, 0),
            written_before_bytes: 0,
            failure: None,
        }
    }

    /// The next command. Of the input it parses at most `limit_bytes`.
    pub fn next(&mut self, limit_bytes: usize, authenticated: bool) -> Option<Taken> {
        if !self.backlog.is_empty() {
            let (sent, is_overdue) = self.backlog.pop()?;
            let came_at = self.backlog_arrivals.time_of(self.backlog.taken_count());
            return Some(Taken { sent, is_overdue, came_at });
        }
        self.pipe_mark
            .take()
            .or_else(|| self.latecomers.is_none().then(|| self.parse(limit_bytes, authenticated))?)
    }

    fn parse(&mut self, limit_bytes: usize, authenticated: bool) -> Option<Taken> {
        self.byte_arrivals.note(self.input.received_bytes, self.worker.recently());
        let sent = self.input.parse(limit_bytes, authenticated);
        let (end, came_at) = (self.input.parsed_bytes, self.byte_arrivals.time_of(self.input.parsed_bytes));
        sent.iter().flatten().for_each(|words| self.habits.note(words));
        Some(Taken { sent: sent?, is_overdue: end <= self.overdue_bytes, came_at })
    }

    /// The bytes of the next commands, if those are still in the input, and none is overdue or to be refused.
    #[inline]
    pub fn in_place(&self) -> Option<&[u8]> {
        let is_next = self.backlog.is_empty() && self.pipe_mark.is_none() && self.latecomers.is_none();
        self.input.in_place().filter(|_| is_next && self.input.parsed_bytes >= self.overdue_bytes)
    }

    /// Takes GETs off those, so that `left_bytes` are left.
    pub fn skip_gets(&mut self, left_bytes: usize) {
        self.input.skip_until(left_bytes);
        self.habits.note_get();
    }

    /// Moves every whole command from the input to the backlog, or to the latecomers.
    pub fn shelve(&mut self) {
        while let Some(taken) = self.parse(usize::MAX, true) {
            // It was not the last after all, and replies keep their order.
            self.pipe_mark.take().iter().for_each(|mark| self.backlog.refuse(&mark.sent));
            match &mut self.latecomers {
                Some(latecomers) => latecomers.add(taken.sent.as_deref()),
                None if self.backlog.is_refusing() && taken.sent.as_deref().is_ok_and(ends_pipe) => {
                    self.pipe_mark = Some(taken);
                }
                None if self.worker.budget.is_overdrawn() => self.backlog.refuse(&taken.sent),
                None => {
                    self.backlog.push(taken.sent, taken.is_overdue);
                    self.backlog_arrivals.note(self.backlog.packed_count, taken.came_at);
                }
            }
        }
        self.worker.count_backlogs();
    }

    /// Whether [`Intake::next`] may have a command.
    pub fn has_unadmitted(&self) -> bool {
        self.backlog.taken_count() < self.backlog.packed_count || self.input.unparsed_bytes() > 0
    }

    /// Whether the client has turned out to be `redis-cli --pipe`, when some of its commands were refused already.
    pub fn has_pipe_ended(&self) -> bool {
        self.pipe_mark.is_some()
    }

    pub fn mark_overdue(&mut self) {
        self.overdue_bytes = self.overdue_bytes.max(self.input.received_bytes);
        self.backlog.mark_overdue();
    }

    /// So is all that comes until the connection has caught up. What has come must have been marked.
    pub fn stay_overdue(&mut self) {
        self.overdue_bytes = u64::MAX;
    }

    fn stays_overdue(&self) -> bool {
        self.overdue_bytes == u64::MAX
    }

    fn note_caught_up(&mut self) {
        self.overdue_bytes = self.overdue_bytes.min(self.input.received_bytes);
    }

    /// No command is waiting.
    pub fn note_idle(&mut self) {
        (self.wanted_bytes, self.busy_since, self.habits.changes_replies) = (0, None, false);
        let received_bytes = self.input.received_bytes;
        self.note_caught_up();
        if received_bytes > self.lulls[1].received_bytes && self.latecomers.is_none() {
            let (now, follows_write) = (self.worker.recently(), self.may_pipeline_have_written());
            self.lulls = [self.lulls[1], Lull { since: now, until: now, received_bytes, follows_write }];
            self.has_written = false;
        }
    }

    /// The same as [`Intake::may_pipeline_have_written`], but also once all of that pipeline has run.
    pub fn may_latest_pipeline_have_written(&self) -> bool {
        let Lull { received_bytes, follows_write, .. } = self.lulls[1];
        self.may_pipeline_have_written() || (follows_write && received_bytes == self.input.received_bytes)
    }

    /// Whether the gateway may end the connection of its own accord. Any lull may lie amid a pipeline whose rest is late, and
    /// its client would then send all of that again.
    pub fn may_be_ended(&self) -> bool {
        !self.has_ever_written || !self.habits.may_repeat_answered()
    }

    /// A short lull may lie between two pieces of one pipeline, if those would not have fitted in one.
    pub fn may_pipeline_have_written(&self) -> bool {
        let [earlier, last] = self.lulls;
        let may_go_on = last.until < last.since + QUIET_TIME
            && self.input.received_bytes - earlier.received_bytes > ONE_PIECE_BYTES;
        self.has_written || (last.follows_write && may_go_on)
    }

    /// When a command that `came_at` must have had its turn, lest its client send again what has been applied, or what it
    /// `will_write`. The time in which the client itself takes no replies does not count.
    pub fn turn_due_at(&self, came_at: Time, will_write: impl FnOnce() -> bool) -> Option<Time> {
        // One that has closed has either given up, or sends nothing again.
        let wait_max = self.habits.reply_wait_max().filter(|_| !self.input.is_closed)?;
        let is_old = self.worker.recently() >= came_at + wait_max / LAST_CALL_SHARE;
        if !(self.may_pipeline_have_written() || (is_old && will_write())) {
            return None;
        }
        // While more comes, the client has not begun to wait, and may yet turn out to be `redis-cli --pipe`.
        let has_all = self.worker.recently() >= self.heard_at + QUIET_TIME;
        let refusals_time =
            REFUSAL_TIME.mul_f64(if has_all { self.backlog.command_count() as f64 } else { 0.0 });
        Some(
            came_at.max(self.stalled_at)
                + wait_max.saturating_sub(refusals_time.saturating_sub(REFUSALS_TIME_KEPT)),
        )
    }

    /// When the calls of a turn must end, which begins `now` and was `due_at` the latest. A box that fails must not keep the client
    /// waiting until it sends all again.
    pub fn calls_end_at(&self, now: Time, came_at: Time, due_at: Option<Time>) -> Option<Time> {
        let has_written = self.may_pipeline_have_written();
        let Some((due_at, wait_max)) = due_at.zip(self.habits.reply_wait_max()) else {
            return self.habits.call_time_max().filter(|_| has_written).map(|limit| now + limit);
        };
        let ends_at = due_at + wait_max / LAST_CALL_SHARE;
        Some(if has_written { ends_at } else { ends_at.max(came_at + self.worker.timeout) })
    }

    /// About how long ago the commands since the last lull began to come.
    fn busy_for(&self) -> Duration {
        self.busy_since.map_or(Duration::ZERO, |since| self.worker.recently() - since)
    }

    /// Runs beside a turn, which an error must not cut short: see [`Intake::check`]. Safe to cancel.
    pub async fn read_ahead(&mut self, replies: Replies) -> ! {
        while self.failure.is_none() {
            self.failure = self.read_on(replies).await.err();
        }
        std::future::pending().await
    }

    /// The same, but it ends after one read. If new commands `may_begin`, that is made as soon as they come.
    pub async fn read_beside_turn(&mut self, replies: Replies, may_begin: bool) {
        let is_prompt =
            may_begin && self.backlog.is_empty() && self.input.unparsed_bytes() < PROMPT_BYTES_MAX;
        if self.failure.is_some() {
            std::future::pending().await
        } else if is_prompt && !self.input.is_closed {
            self.failure = self.input.read().await.err();
            self.byte_arrivals.note(self.input.received_bytes, self.worker.now());
        } else {
            self.failure = self.read_on(replies).await.err();
        }
    }

    /// Whether no more commands will come than are here.
    pub fn has_ended(&self) -> bool {
        self.input.ended || self.failure.is_some()
    }

    /// The error that reading ahead has met, if any.
    pub fn check(&mut self) -> io::Result<()> {
        self.failure.take().map_or(Ok(()), Err)
    }

    /// Waits until the pace calls for a read, and makes it. Safe to cancel.
    pub async fn read_on(&mut self, replies: Replies) -> io::Result<()> {
        loop {
            if self.task.take_tick() {
                self.set_pace(replies);
            }
            let received_bytes = self.input.received_bytes;
            let is_wanted = received_bytes < self.wanted_bytes
                || self.stays_overdue()
                || (self.wanted_bytes > 0 && self.backlog.is_memory_ample());
            if !is_wanted || self.input.is_closed || !self.account.has_room() {
                self.task.tick().await;
                continue;
            }
            Box::pin(self.read_once()).await?;
            if self.input.received_bytes > received_bytes || self.input.is_closed {
                return Ok(());
            }
        }
    }

    pub fn prepare_read_ahead(&mut self) {
        // A few commands can wait where they are, even if the backlogs are full.
        if self.input.unparsed_bytes() >= RESERVE_BYTES / 4 {
            self.shelve();
        }
        self.input.prepare_read();
    }

    async fn read_once(&mut self) -> io::Result<()> {
        self.prepare_read_ahead();
        self.account.set_input(self.input.held_bytes());
        if !self.account.is_evicted() {
            let task = self.task.clone();
            tokio::select! {
                biased;
                read = self.read() => {
                    read?;
                    self.heard_at = self.worker.now();
                    self.byte_arrivals.note(self.input.received_bytes, self.heard_at);
                }
                () = task.tick() => {}
            }
        }
        self.task.yield_if_due(self.worker.now()).await;
        Ok(())
    }

    /// What waited through a pause has all come once the socket runs dry between two requests.
    async fn read(&mut self) -> io::Result<()> {
        if self.stays_overdue() {
            if let Some(read) = self.input.read().now_or_never() {
                return read;
            }
            self.shelve();
            if self.input.is_between_requests() {
                self.note_caught_up();
            }
        }
        self.input.read().await
    }

    /// For a client that is gone, and has never waited for replies. It counts on its commands, as it could in Redis. A long
    /// pipeline goes on only for as long as one call might take.
    pub fn may_run_on(&self, now: Time) -> bool {
        let Lull { until, received_bytes, .. } = self.lulls[1];
        self.input.received_bytes - received_bytes < SHORT_PIPELINE_BYTES || now < until + self.worker.timeout
    }

    fn set_pace(&mut self, replies: Replies) {
        let now = self.worker.now();
        let (then, written_then_bytes) = std::mem::replace(&mut self.last_tick, (now, replies.written_bytes));
        if self.backlog.is_empty() {
            self.written_before_bytes = replies.written_bytes;
        }
        let (held_bytes, limit_bytes) = (self.backlog.held_bytes(), self.backlog.limit_bytes());
        let is_stalled = replies.are_waiting && replies.written_bytes == written_then_bytes;
        // No socket holds so many replies, so this client reads them while it sends. It can wait.
        let reads_along = replies.written_bytes > self.written_before_bytes + SOCKETS_BYTES_MAX;
        self.busy_since.get_or_insert(now);
        if is_stalled {
            self.stalled_at = now;
        }
        let send_wait_max = self.habits.send_wait_max(self.may_pipeline_have_written(), reads_along);
        let cannot_wait = is_stalled || send_wait_max.is_some_and(|limit| self.busy_for() >= limit);
        let keeps_nothing = self.backlog.is_refusing() || self.latecomers.is_some() || self.input.ended;
        self.wanted_bytes = if cannot_wait || keeps_nothing {
            u64::MAX
        } else if (reads_along || self.habits.sends_patiently()) && held_bytes > limit_bytes / 2 {
            0
        } else {
            let eager_bytes = EAGER_BYTES_MAX.min(limit_bytes / 4).saturating_sub(held_bytes);
            let paced_bytes = (now - then).as_secs_f64().min(1.0) * PACE_BYTES_PER_SECOND;
            self.input.received_bytes + (eager_bytes as u64).max(paced_bytes as u64)
        };
    }
}
