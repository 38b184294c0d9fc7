//! How a connection ends: at a QUIT, a malformed request, its client's close or the gateway's stop.
//!
//! At a stop it runs what it has received, for as long as there is time, and refuses the rest. Commands that come
//! later are **latecomers**, and never run. If they are a new request it is kinder to leave them unanswered, for their
//! client then takes them to another gateway by itself. But they may be the rest of a pipeline, which would then be sent
//! again whole. In that case the connection listens until no more come, and refuses each.
//!
//! A connection that watches keys is served until its EXEC has come. ioredis would send that on a new one, unguarded.

use std::io;
use std::time::Duration;

use fabric::Time;
use futures::FutureExt;
use tokio::io::{AsyncRead, AsyncWrite};

use super::Connection;
use crate::connection::intake::{Intake, ONE_PIECE_BYTES, QUIET_TIME};
use crate::limits::backlog::Refused;
use crate::patience::caller::Caller;
use crate::patience::library::Library;
use crate::patience::parting::Close;
use crate::shared::{Departure, WORK_AFTER_STOP_MAX};
use crate::store::Store;
use crate::store::session::Muting;
use crate::worker::Worker;

/// This long after a stop, it is not waited for any more.
const LISTEN_MAX: Duration = Duration::from_secs(7);
/// What a slow client needs to read one refusal. A stop leaves it that time.
const REFUSAL_TIME: Duration = Duration::from_micros(20);
/// How long a client must have sent nothing before its socket is closed.
const LINGER: Duration = Duration::from_millis(200);

#[derive(Clone, Copy)]
pub struct Stop {
    /// Where the client's latest pipeline began, as far as can be told.
    pipeline_from_bytes: u64,
    /// When something last came, and how much had come by then.
    heard_at: Time,
    heard_bytes: u64,
    has_refused: bool,
}

/// What the connection has last told its [`Caller`], whose lock it would otherwise take in each turn.
#[derive(Default)]
pub struct Waiting {
    has_waited: bool,
    is_muted: bool,
}

/// Runs beside a connection. It must see the close before the client has acknowledged any later reply, which would hide
/// when that came.
pub async fn watch_for_close(caller: &Caller, worker: &Worker) -> ! {
    caller.delivery.closed().await;
    note_close(caller, worker);
    let _departure = Departure::new(&worker.shared);
    std::future::pending().await
}

fn note_close(caller: &Caller, worker: &Worker) {
    let now = worker.now();
    let close = caller.delivery.close(now).unwrap_or(Close::seen_at(now));
    caller.wait().note_close(close, worker.last_stall());
}

impl<R: AsyncRead + Unpin, W: AsyncWrite + Unpin> Connection<R, W> {
    /// Finds out whether the client [waits for its replies](crate::patience::parting). It must come before a turn's replies
    /// are written, or the next command could be in the socket already.
    pub(super) fn follow_waiting(&mut self) -> io::Result<()> {
        let (caller, is_muted) = (&self.session.store.caller, self.session.muting != Muting::Nothing);
        if std::mem::replace(&mut self.waiting.is_muted, is_muted) != is_muted {
            caller.wait().note_muting(is_muted);
        }
        let Intake { input, backlog, .. } = &mut self.intake;
        if !self.waiting.has_waited
            && self.pipeline.is_empty()
            && backlog.is_empty()
            && input.is_between_requests()
            && input.read().now_or_never().transpose()?.is_none()
        {
            self.waiting.has_waited = true;
            caller.wait().note_all_answered();
        }
        Ok(())
    }

    /// Comes before each step. Fails if the client is gone, and its commands must not run on.
    pub(super) fn follow_close(&mut self) -> io::Result<()> {
        let Store { caller, worker, .. } = &self.session.store;
        let is_gone = self.output.is_broken || self.intake.input.is_reset;
        // TLS can end a stream whose socket stays open.
        if is_gone || self.intake.input.is_closed {
            note_close(caller, worker);
        }
        self.follow_kill()?;
        let caller = &self.session.store.caller;
        if is_gone && (caller.wait().has_given_up() || !self.intake.may_run_on(self.now)) {
            return Err(io::ErrorKind::ConnectionReset.into());
        }
        Ok(())
    }

    /// Fails after a CLIENT KILL. The client gets those of its replies that its socket takes at once.
    pub(super) fn follow_kill(&mut self) -> io::Result<()> {
        if !self.session.client().is_killed() {
            return Ok(());
        }
        self.output.write().now_or_never();
        Err(io::Error::other("it was killed"))
    }

    /// Comes before each step while the gateway is stopping.
    pub(super) async fn follow_stop(&mut self, stopping_for: Duration) -> io::Result<()> {
        if self.stop.is_none() {
            self.read_backlog(self.intake.input.parsed_bytes).await?;
            self.intake.shelve();
            if self.intake.habits.is_watching && self.has_time_to_work(stopping_for) {
                return Ok(());
            }
        }
        let mut stop = self.stop.unwrap_or_else(|| self.begin_stop());
        if self.intake.latecomers.is_some() {
            self.listen(&mut stop, stopping_for).await?;
        }
        if !stop.has_refused && !self.has_time_to_work(stopping_for) {
            stop.has_refused = true;
            self.refuse_waiting();
        }
        self.stop = Some(stop);
        Ok(())
    }

    fn has_time_to_work(&self, stopping_for: Duration) -> bool {
        stopping_for + REFUSAL_TIME.mul_f64(self.intake.backlog.command_count() as f64) < WORK_AFTER_STOP_MAX
    }

    fn begin_stop(&mut self) -> Stop {
        self.intake.latecomers = Some(Refused::default());
        let (now, heard_bytes) = (self.session.store.worker.now(), self.intake.input.received_bytes);
        let [earlier, last] = self.intake.lulls;
        // A lull may only mean that the gateway has kept up with a pipeline.
        let (lull, heard_at) =
            if last.received_bytes == heard_bytes { (earlier, last.since) } else { (last, now) };
        Stop { pipeline_from_bytes: lull.received_bytes, heard_at, heard_bytes, has_refused: false }
    }

    /// Counts the latecomers, and ends the input once it is clear what they are.
    async fn listen(&mut self, stop: &mut Stop, stopping_for: Duration) -> io::Result<()> {
        self.read_backlog(self.intake.input.parsed_bytes).await?;
        self.intake.shelve();
        let (now, input) = (self.session.store.worker.now(), &self.intake.input);
        let has_more_come = input.received_bytes > stop.heard_bytes;
        if has_more_come {
            (stop.heard_at, stop.heard_bytes) = (now, input.received_bytes);
        }
        let is_one_piece = input.received_bytes - stop.pipeline_from_bytes <= ONE_PIECE_BYTES;
        let is_new_request = has_more_come && is_one_piece && input.is_between_requests();
        let has_only_read = !self.pipeline.has_had_write && self.intake.backlog.is_empty();
        let may_be_sent_again =
            is_new_request || has_only_read || self.intake.habits.library == Library::Node;
        let is_quiet = now >= stop.heard_at + QUIET_TIME && input.is_between_requests();
        if may_be_sent_again || is_quiet || input.ended || stopping_for >= LISTEN_MAX {
            let latecomers = self.intake.latecomers.take().filter(|_| !may_be_sent_again);
            self.intake.backlog.push_refused(latecomers.unwrap_or_default());
            self.intake.input.end();
        }
        Ok(())
    }

    /// Delivers the last replies. If a socket is closed with input unread, or gets more afterwards, the kernel resets
    /// the connection and drops what it has not sent. So this reads on until the client has left, or has everything.
    pub(super) async fn close(&mut self) -> io::Result<()> {
        (self.session.quitting, self.session.subscription) = (true, None);
        self.intake.input.end();
        self.refuse_waiting();
        self.make_room().await?;
        while self.output.is_pending() {
            self.session.store.task.yield_if_due(self.now).await;
            self.follow_kill()?;
            self.transfer().await?;
        }
        self.make_room().await?;
        let (store, input) = (&self.session.store, &mut self.intake.input);
        let linger = async {
            while !input.is_closed {
                let read = store.worker.host.timeout(LINGER, input.read()).await.transpose()?;
                if read.is_none() && store.caller.delivery.is_complete() {
                    break;
                }
                store.yield_if_due().await;
            }
            Ok(())
        };
        futures::try_join!(self.output.shutdown(), linger).map(drop)
    }
}
