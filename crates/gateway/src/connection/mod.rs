//! One client's byte stream: reads requests, runs them, and writes their replies in as few writes as possible.
//!
//! Each round of its loop is a bounded step: parse a little, and then run one turn, or read or write once. Before
//! a step it declares its memory, waits until the budget has room, and lets other connections run if it is time.
//!
//! Stock clients send again whatever got no reply. So a connection **delivers what has been applied, and refuses what
//! has not begun**: every wait also writes, and every end goes through [`ending`].

mod admission;
mod answers;
mod ending;
mod feed;
pub(crate) mod input;
pub(crate) mod intake;
mod memory;
pub(crate) mod output;
mod overlap;
mod parking;
mod pause;
mod plain;
mod rights;

use std::future::poll_fn;
use std::io;
use std::task::Poll;
use std::time::Duration;

use fabric::Time;
use futures::FutureExt;
use tokio::io::{AsyncRead, AsyncWrite};

use self::admission::Admission;
use self::answers::Turn;
use self::ending::{Stop, Waiting};
use self::feed::Feed;
use self::input::{Input, PARSE_BYTES_MAX};
use self::intake::{Intake, Replies, SOCKETS_BYTES_MAX, Taken};
use self::output::{Output, WRITE_BYTES};
use self::pause::REFILL_TIME;
use self::plain::Lead;
use crate::cluster::Redirector;
use crate::commands::Request;
use crate::execute::pipeline::{Pipeline, TOO_FAR_AHEAD};
use crate::limits::budget::RESERVE_BYTES;
use crate::limits::door;
use crate::limits::task::until;
use crate::resp::reply::Reply;
use crate::store::Store;
use crate::store::session::Session;

/// Replies are sent once there are `WRITE_BYTES`, or the pipeline is empty, or they have waited this long.
const WRITE_DELAY_MAX: Duration = Duration::from_millis(10);
/// With this much unsent, no more commands run.
const UNSENT_BYTES_MAX: usize = 2 * WRITE_BYTES;
/// The same while memory is short.
const SHORT_UNSENT_BYTES_MAX: usize = RESERVE_BYTES / 8;
/// A connection that is stopping, or whose replies wait, goes round its loop at the first tick after this long.
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(100);

// These are short, for there may be millions.
const TOO_SLOW: Reply = Reply::unavailable(
    "the pipeline takes too long; send this again. To wait instead, use CLIENT PATIENT ON or ppool gateway --patient",
);
const TOO_LONG: Reply = Reply::unavailable(
    "the pipeline is longer than this gateway can hold; send this again. To wait instead, use CLIENT PATIENT ON or ppool gateway --patient",
);

struct Connection<R, W> {
    intake: Intake<R>,
    pipeline: Pipeline,
    redirector: Redirector,
    session: Session,
    output: Output<W>,
    /// Read after every wait.
    now: Time,
    written_at: Time,
    may_await_close_at: Time,
    /// What waited through any pause before this has been marked overdue.
    reviewed_at: Time,
    /// When the client was last seen to take replies or to have none waiting, and what had been written by then.
    taken: (Time, u64),
    /// The pool has refused its replies, and is not asked again before this.
    may_park_at: Time,
    /// Since the last turn.
    waited_for_room: Duration,
    stop: Option<Stop>,
    waiting: Waiting,
    admission: Admission,
    /// What the commands that are being refused by count are told, unless they have found no room.
    refusal: Option<Reply>,
    lead: Lead,
}

pub async fn serve(
    stream: impl AsyncRead + AsyncWrite,
    unanswered: Vec<u8>,
    waited: Duration,
    session: Session,
) -> io::Result<()> {
    let (reader, writer) = tokio::io::split(stream);
    let now = session.store.worker.now();
    // The first commands may have waited in the lobby, or through a pause in the listener's queue.
    let has_waited_long = waited >= session.store.worker.timeout / 4;
    let waited_at_door = if unanswered.is_empty() {
        Duration::ZERO
    } else {
        waited.min(door::wait_max(session.store.worker.timeout))
    };
    let mut connection = Connection {
        intake: Intake::new(
            Input::new(reader, unanswered, session.store.worker.budget.clone()),
            &session.store,
        ),
        pipeline: Pipeline::new(),
        redirector: Redirector::default(),
        output: Output::new(writer),
        now,
        written_at: now,
        may_await_close_at: now,
        reviewed_at: if has_waited_long { now.saturating_sub(waited) } else { now },
        taken: (now, 0),
        may_park_at: now,
        waited_for_room: Duration::ZERO,
        stop: None,
        waiting: Waiting::default(),
        admission: Admission::after(waited_at_door),
        refusal: None,
        lead: Lead::default(),
        session,
    };
    let (worker, caller) = (connection.session.store.worker.clone(), connection.session.store.caller.clone());
    if waited >= worker.timeout * 3 / 4
        || worker.has_resumed_after(now.saturating_sub(waited + worker.timeout))
    {
        caller.wait().note_hold_up(now + REFILL_TIME);
    }
    let work = async {
        _ = connection.session.client().waker.set(poll_fn(|it| Poll::Ready(it.waker().clone())).await);
        connection.run().await?;
        connection.admission.leave();
        Box::pin(connection.close()).await
    };
    let outcome = tokio::select! {
        biased;
        never = ending::watch_for_close(&caller, &worker) => never,
        outcome = work => outcome,
    };
    connection.output.parking.clear();
    outcome
}

impl<R: AsyncRead + Unpin, W: AsyncWrite + Unpin> Connection<R, W> {
    async fn run(&mut self) -> io::Result<()> {
        while !self.session.quitting {
            self.session.store.task.yield_if_due(self.now).await;
            self.follow_rights();
            if let Err(gap) = Feed::of(&self.session).fill(&mut self.output) {
                tracing::warn!(peer = self.session.client().address, "closed a connection: {gap}");
                break;
            }
            self.make_room().await?;
            if self.session.store.worker.has_resumed_after(self.reviewed_at) {
                Box::pin(self.review_pause()).await?;
            }
            if let Some(stopping_for) = self.session.store.worker.stopping_for() {
                Box::pin(self.follow_stop(stopping_for)).await?;
            }
            self.follow_close()?;
            self.refuse_stuck_backlog();
            self.refuse_rest_if_late();
            if self.pipeline.is_empty() && self.is_plain_get_next() && self.plain_turn().await? {
                continue;
            }
            let is_memory_ample = self.session.store.worker.budget.is_ample();
            let unsent_bytes_max = if is_memory_ample { UNSENT_BYTES_MAX } else { SHORT_UNSENT_BYTES_MAX };
            let may_parse = self.session.login.is_none() || self.review_rights().await?;
            let may_parse_more = !may_parse || self.parse(is_memory_ample);
            if !self.pipeline.is_empty() && self.output.unsent_bytes() <= unsent_bytes_max {
                if self.pass_gate() {
                    self.turn().await?;
                } else {
                    Box::pin(self.wait_at_gate()).await?;
                }
            } else if self.pipeline.is_empty() && may_parse_more {
                self.read_clock().await?;
            } else if self.pipeline.is_empty() && self.intake.input.ended {
                break;
            } else {
                self.transfer().await?;
            }
        }
        Ok(())
    }

    /// Comes before commands are taken from the input.
    fn begin_commands(&mut self) {
        let is_between_pipelines = self.pipeline.is_empty() && !self.output.is_pending();
        if is_between_pipelines {
            self.written_at = self.now;
        }
        if let Some(cluster) = &self.session.shared().cluster {
            self.redirector.follow(cluster, self.now, is_between_pipelines);
        }
    }

    /// Moves requests into the pipeline. Returns whether it stopped only because it had done enough for one step.
    fn parse(&mut self, is_memory_ample: bool) -> bool {
        let was_empty = self.pipeline.is_empty();
        self.begin_commands();
        let has_more_than_a_step = self.intake.input.unparsed_bytes() > PARSE_BYTES_MAX;
        let step_end = self.intake.input.parsed_bytes + PARSE_BYTES_MAX as u64;
        let authenticated = self.session.authenticated;
        // The next request may be AUTH, which changes the limits for the one after it.
        let parses_ahead = authenticated && self.would_pass_gate();
        while self.pipeline.free_places(is_memory_ample) > 0
            && (self.pipeline.is_empty()
                || (parses_ahead
                    && !self.pipeline.holds_next(&self.session)
                    && !self.leaves_next_to_plain_turn()))
        {
            let limit_bytes = step_end.saturating_sub(self.intake.input.parsed_bytes) as usize;
            let Some(Taken { sent, is_overdue, came_at }) = self.intake.next(limit_bytes, authenticated)
            else {
                break;
            };
            let request = sent.and_then(Request::new);
            self.lead.note(request.as_ref().is_ok_and(|it| it.command.name == "get"));
            let request = match request {
                Ok(request) if authenticated => {
                    self.pipeline.admit(&self.session, request).and_then(|it| self.route(it))
                }
                request => request,
            };
            self.pipeline.push(request, self.session.tracking.as_deref(), self.now, came_at, is_overdue);
        }
        // A turn may take all that the pipeline holds, so these may be the first whose age anybody sees.
        if was_empty {
            self.refuse_rest_if_late();
        }
        if self.pipeline.is_empty()
            && let Some(refused) =
                self.intake.backlog.pop_refused(self.pipeline.free_places(is_memory_ample) as u64)
        {
            let error = match &self.refusal {
                _ if self.stop.is_some() => &Reply::STOPPING,
                Some(refusal) => refusal,
                None if self.intake.habits.reply_wait_max().is_some() || self.intake.has_pipe_ended() => {
                    &TOO_LONG
                }
                None => &TOO_FAR_AHEAD,
            };
            let switches = self.pipeline.push_refused(refused, error, &self.session, self.now);
            self.session.note_refused(switches);
            if !self.intake.backlog.is_refusing() {
                self.refusal = None;
            }
        }
        if was_empty && !self.pipeline.is_empty() {
            let Store { caller, worker, .. } = &self.session.store;
            caller.wait().note_command(self.now, worker.last_stall());
        }
        has_more_than_a_step
    }

    /// Since when the first command has waited, other than behind a blocked one.
    fn waiting_since(&self) -> Option<Time> {
        Some(self.pipeline.waiting_since()?.max(self.session.store.task.unblocked_at.get()))
    }

    fn turn_due_at(&self) -> Option<Time> {
        self.intake.turn_due_at(self.waiting_since()?, || self.pipeline.will_write())
    }

    /// Ends the turn's work in time for a client that would send its pipeline again.
    fn limit_turn(&self) {
        let (store, due_at) = (&self.session.store, self.turn_due_at());
        let walk_until = self.intake.habits.silence_max().map(|limit| self.now + limit).or(due_at);
        store.walk_until.set(walk_until.filter(|_| self.intake.may_pipeline_have_written()));
        store.calls_until.set(self.intake.calls_end_at(
            self.now,
            self.waiting_since().unwrap_or(self.now),
            due_at,
        ));
    }

    fn refuse_rest_if_late(&mut self) {
        if self.turn_due_at().is_some_and(|due_at| self.now >= due_at) {
            self.refuse_rest(TOO_SLOW);
        }
    }

    /// Refuses all that has come and has not begun, and what follows until those refusals have had their turn.
    fn refuse_rest(&mut self, refusal: Reply) {
        self.intake.backlog.refuse_all(self.pipeline.refuse_after(0));
        self.pipeline.refuse_in_place(&refusal);
        self.intake.shelve();
        self.refusal = self.intake.backlog.is_refusing().then_some(refusal);
    }

    /// Replaces a command that belongs to another gateway by the error that says so.
    fn route(&mut self, request: Request) -> Result<Request, Reply> {
        let Some(writes) = request.writes() else {
            self.redirector.note(request.command.name);
            return Ok(request);
        };
        let moved =
            self.redirector.redirect(request.keys().map(|key| &key[..]), writes, &mut self.session.known_map);
        moved.map_or(Ok(request), |moved| Err(Reply::error(moved)))
    }

    async fn turn(&mut self) -> io::Result<()> {
        self.make_room().await?;
        if self.pipeline.is_empty() {
            // An eviction has refused its commands.
            return Ok(());
        }
        self.session.store.task.is_busy.set(true);
        let was_overdue = self.pipeline.overdue_since();
        self.session.store.begin_turn(self.now, std::mem::take(&mut self.admission.waited), was_overdue);
        self.limit_turn();
        let (is_last, is_tried) = (self.pipeline.has_one_command(), self.pipeline.is_next_tried());
        let taken = Replies { written_bytes: self.output.written_bytes, are_waiting: false };
        let (worker, task) = (self.session.store.worker.clone(), self.session.store.task.clone());
        let (may_block, feed) = (self.pipeline.may_next_block(), Feed::of(&self.session));
        let write_when_due = async {
            if may_block {
                until(|| task.is_blocked.get()).await;
                self.admission.leave();
                feed.while_blocked(&mut self.output).await;
            }
            until(|| worker.recently() > self.written_at + WRITE_DELAY_MAX).await;
            self.output.write_meanwhile().await
        };
        let replies = tokio::select! {
            biased;
            never = self.intake.read_ahead(taken) => never,
            replies = self.pipeline.turn(&mut self.session) => replies,
            never = write_when_due => never,
        };
        let Some(replies) = replies else { return Box::pin(self.overlap()).await };
        let began_at = std::mem::replace(&mut self.now, worker.now());
        self.session.store.caller.wait().note_reply(self.now);
        let has_failed = is_tried && replies.iter().any(Reply::is_unavailable_or_unknown);
        self.answer(replies, Turn { is_last, may_block, began_at });
        self.end_turn(has_failed).await
    }

    /// Comes once a turn's replies are in the output.
    async fn end_turn(&mut self, has_failed: bool) -> io::Result<()> {
        self.waited_for_room = Duration::ZERO;
        self.follow_waiting()?;
        let store = &self.session.store;
        // This comes before the replies are written, so that what the client sends in answer is not overdue.
        if store.end_turn(self.now, has_failed) {
            store.caller.wait().note_hold_up(self.now + REFILL_TIME);
            if store.is_overdue() {
                Box::pin(self.read_backlog(self.intake.input.parsed_bytes)).await?;
                self.mark_overdue();
            }
        }
        if self.output.unsent_bytes() >= WRITE_BYTES || self.now > self.written_at + WRITE_DELAY_MAX {
            self.make_room().await?;
            self.output.write().now_or_never();
            self.written_at = self.now;
        }
        self.intake.check()
    }

    /// Waits until something has been written, or read while no command waits.
    async fn transfer(&mut self) -> io::Result<()> {
        self.admission.leave();
        let reading = self.pipeline.is_empty() && !self.intake.input.is_closed;
        let is_lull = self.pipeline.is_empty() && self.intake.input.is_between_requests();
        let is_held_up = !self.session.refused_switches.is_empty() && !self.session.quitting;
        if is_lull && is_held_up && self.intake.may_be_ended() {
            // A client that goes on regardless sets all that again on a new connection.
            self.session.quitting = true;
            return Ok(());
        } else if is_lull {
            self.session.store.note_idle();
            self.intake.note_idle();
            self.pipeline.shrink();
            self.admission.has_begun = false;
        }
        if reading {
            self.intake.input.prepare_read();
        }
        let was_short = self.make_room().await?;
        let writing = self.output.is_pending();
        // An eviction may have changed what there is to do.
        if was_short || !(reading || writing) {
            return Ok(());
        }
        let Store { worker, task, caller, account, .. } = &self.session.store;
        task.is_busy.set(writing);
        let has_seen_stop = self.stop.is_some() || self.intake.habits.is_watching;
        let look_again_at = worker.recently() + LOOK_AGAIN_AFTER;
        // The thread's tick wakes every connection that is busy, and all after a pause or at a stop.
        let must_look_again = || {
            let is_stopping = worker.shared.is_stopping() && !self.session.quitting;
            (is_stopping && !has_seen_stop)
                || self.session.client().is_killed()
                || (self.session.have_rights_changed() && !self.session.quitting)
                || worker.has_resumed_after(self.reviewed_at)
                || ((is_stopping || writing) && worker.recently() >= look_again_at)
        };
        let taken = Replies { written_bytes: self.output.written_bytes, are_waiting: true };
        let read =
            async { if reading { self.intake.input.read().await } else { self.intake.read_on(taken).await } };
        let (feed, unsent_bytes) = (Feed::of(&self.session), self.output.unsent_bytes());
        tokio::select! {
            biased;
            () = self.output.write(), if writing => {}
            read = read => read?,
            () = account.eviction() => {}
            () = feed.news(unsent_bytes) => {}
            () = until(must_look_again) => {}
        }
        fabric::tcp::expect_more();
        if !self.pipeline.is_empty() {
            caller.wait().note_slow_reader(worker.now());
        }
        self.read_clock().await?;
        if is_lull {
            self.intake.lulls[1].until = self.now;
        }
        Ok(())
    }

    /// Between turns.
    async fn read_clock(&mut self) -> io::Result<()> {
        let worker = &self.session.store.worker;
        self.now = worker.now();
        if worker.has_resumed_after(self.now.saturating_sub(2 * REFILL_TIME)) {
            Box::pin(self.review_pause()).await?;
        }
        Ok(())
    }

    /// Reads what is there, up to what the sockets can hold beyond the first `from_bytes`.
    async fn read_backlog(&mut self, from_bytes: u64) -> io::Result<()> {
        while self.prepare_backlog_read(from_bytes).await?
            && self.intake.input.read().now_or_never().transpose()?.is_some()
        {}
        Ok(())
    }

    /// Returns whether more of a backlog may be read.
    async fn prepare_backlog_read(&mut self, from_bytes: u64) -> io::Result<bool> {
        self.intake.prepare_read_ahead();
        self.make_room().await?;
        let input = &self.intake.input;
        Ok(!input.ended && input.received_bytes - from_bytes < SOCKETS_BYTES_MAX)
    }

    fn mark_overdue(&mut self) {
        self.intake.mark_overdue();
        self.pipeline.mark_overdue(self.now);
    }
}
