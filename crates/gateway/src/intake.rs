//! Takes a client's commands in, so that its send never waits for long.
//!
//! Many clients send a whole pipeline before they read, give up on a send that blocks, and then send all of it again.
//! So at each tick of its thread a busy connection moves some of what its socket holds to its [`Backlog`]. A long
//! pipeline is read only as fast as its client needs: if it runs faster than that, its length has no limit.

use std::io;

use fabric::Time;
use tokio::io::AsyncRead;

use crate::backlog::{Backlog, Sent};
use crate::input::Input;
use crate::shared::Departure;
use crate::store::Store;

/// More than the sockets at both ends can have buffered.
pub const SOCKETS_BYTES_MAX: u64 = 16 << 20;
/// Until a backlog has this much, it takes whatever comes.
const EAGER_BYTES_MAX: usize = 32 << 20;
/// A blocked send goes on when a third of its socket is free, which is at most 1.4 MiB on Linux. redis-py waits 5 s.
const PACE_BYTES_PER_SECOND: f64 = (1 << 20) as f64;

/// How far a client has taken its replies.
#[derive(Clone, Copy)]
pub struct Replies {
    pub written_bytes: u64,
    pub are_waiting: bool,
}

pub struct Intake<R> {
    pub input: Input<R>,
    pub backlog: Backlog,
    /// Requests that end within this many bytes from the start of the connection are overdue.
    overdue_bytes: u64,
    /// It reads ahead until it has received this much.
    wanted_bytes: u64,
    /// The time of the last tick, and what had been written by then.
    last_tick: (Time, u64),
    /// What had been written when the backlog was last seen empty.
    written_before_bytes: u64,
    failure: Option<io::Error>,
    departure: Option<Departure>,
}

impl<R: AsyncRead + Unpin> Intake<R> {
    pub fn new(input: Input<R>, store: &Store) -> Intake<R> {
        Intake {
            input,
            backlog: Backlog::new(store.worker.shared.backlogs.clone()),
            overdue_bytes: 0,
            wanted_bytes: 0,
            last_tick: (store.worker.now(), 0),
            written_before_bytes: 0,
            failure: None,
            departure: None,
        }
    }

    /// Whether all that has been read has been taken.
    pub fn is_empty(&self) -> bool {
        self.backlog.is_empty() && self.input.unparsed_bytes() == 0
    }

    /// The next command, and whether it is overdue. Of the input it parses at most `limit_bytes`.
    pub fn next(&mut self, limit_bytes: usize, authenticated: bool) -> io::Result<Option<(Sent, bool)>> {
        if self.backlog.is_empty() { self.parse(limit_bytes, authenticated) } else { Ok(self.backlog.pop()) }
    }

    fn parse(&mut self, limit_bytes: usize, authenticated: bool) -> io::Result<Option<(Sent, bool)>> {
        let sent = self.input.parse(limit_bytes, authenticated)?;
        Ok(sent.map(|sent| (sent, self.input.parsed_bytes <= self.overdue_bytes)))
    }

    /// Moves every whole command from the input to the backlog.
    pub fn shelve(&mut self, store: &Store) -> io::Result<()> {
        while let Some((sent, overdue)) = self.parse(usize::MAX, true)? {
            self.backlog.push(sent, overdue);
        }
        store.worker.count_backlogs();
        Ok(())
    }

    pub fn mark_overdue(&mut self) {
        self.overdue_bytes = self.input.received_bytes;
        self.backlog.mark_overdue();
    }

    /// No command is waiting.
    pub fn note_idle(&mut self) {
        self.wanted_bytes = 0;
    }

    /// Runs beside a turn, which an error must not cut short: see [`Intake::check`]. Safe to cancel.
    pub async fn read_ahead(&mut self, store: &Store, replies: Replies) -> ! {
        while self.failure.is_none() {
            store.task.has_lost_client.update(|has_lost| has_lost || self.input.ended);
            self.failure = self.read_on(store, replies).await.err();
        }
        store.task.has_lost_client.set(true);
        std::future::pending().await
    }

    /// The error that reading ahead has met, if any.
    pub fn check(&mut self) -> io::Result<()> {
        self.failure.take().map_or(Ok(()), Err)
    }

    /// Waits until the pace calls for a read, and makes it. Safe to cancel.
    pub async fn read_on(&mut self, store: &Store, replies: Replies) -> io::Result<()> {
        loop {
            if store.task.take_tick() {
                self.set_pace(store.worker.now(), replies);
            }
            let received_bytes = self.input.received_bytes;
            if received_bytes >= self.wanted_bytes || self.input.ended || !store.account.has_room() {
                store.task.tick().await;
                continue;
            }
            Box::pin(self.read_once(store)).await?;
            if self.input.received_bytes > received_bytes || self.input.ended {
                return Ok(());
            }
        }
    }

    async fn read_once(&mut self, store: &Store) -> io::Result<()> {
        self.shelve(store)?;
        if store.account.set_input(self.input.prepare_read()).is_ok() && !self.input.ended {
            tokio::select! {
                biased;
                read = self.input.read() => {
                    if read.is_err() || self.input.ended {
                        self.departure = Some(Departure::new(&store.worker.shared));
                    }
                    read?;
                }
                () = store.task.tick() => {}
            }
        }
        store.task.yield_if_due(store.worker.now()).await;
        Ok(())
    }

    fn set_pace(&mut self, now: Time, replies: Replies) {
        let (then, written_then_bytes) = std::mem::replace(&mut self.last_tick, (now, replies.written_bytes));
        if self.backlog.is_empty() {
            self.written_before_bytes = replies.written_bytes;
        }
        let (held_bytes, limit_bytes) = (self.backlog.held_bytes(), self.backlog.limit_bytes());
        let is_stalled = replies.are_waiting && replies.written_bytes == written_then_bytes;
        // No socket holds so many replies, so this client reads them while it sends. It can wait.
        let reads_along = replies.written_bytes > self.written_before_bytes + SOCKETS_BYTES_MAX;
        self.wanted_bytes = if is_stalled || self.backlog.is_refusing() {
            u64::MAX
        } else if reads_along && held_bytes > limit_bytes / 2 {
            0
        } else {
            let eager_bytes = EAGER_BYTES_MAX.min(limit_bytes / 4).saturating_sub(held_bytes);
            let paced_bytes = (now - then).as_secs_f64().min(1.0) * PACE_BYTES_PER_SECOND;
            self.input.received_bytes + (eager_bytes as u64).max(paced_bytes as u64)
        };
    }
}
