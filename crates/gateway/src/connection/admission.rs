//! How a connection passes its thread's [gate](crate::limits::gate).
//!
//! Until it has a place it parses one command at a time, so those who wait cost little. What has waited for half the
//! timeout is refused. A pipeline that has begun takes turns with the others, and is never refused here.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use fabric::Time;
use tokio::io::{AsyncRead, AsyncWrite};

use super::Connection;
use crate::connection::intake::Replies;
use crate::execute::pipeline::OVERLOADED;
use crate::limits::budget::RESERVE_BYTES;
use crate::limits::gate::Ticket;
use crate::limits::task::until;
use crate::store::Store;

/// After this long a pipeline lets somebody else have its place.
const STAY_MAX: Duration = Duration::from_millis(100);
/// It goes on after this long at the latest, for silence would make its client send all of it again.
const ABSENCE_MAX: Duration = Duration::from_secs(1);
/// A client that has closed its side may still be listening. It has given up only if it has also waited this long.
const CLOSED_WAIT_MAX: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Admission {
    ticket: Option<Ticket>,
    /// When it took the ticket, or last waited with it.
    placed_at: Time,
    joined_at: Time,
    /// For the place of its next turn. That counts against the turn's deadline.
    pub waited: Duration,
    /// It has had a place since every command was last answered.
    pub has_begun: bool,
}

impl Admission {
    pub fn after(waited: Duration) -> Admission {
        Admission { waited, ..Admission::default() }
    }

    pub fn is_waiting(&self) -> bool {
        self.ticket.as_ref().is_some_and(|ticket| !ticket.has_place())
    }

    pub fn leave(&mut self) {
        self.ticket = None;
    }
}

impl<R: AsyncRead + Unpin, W: AsyncWrite + Unpin> Connection<R, W> {
    pub(super) fn would_pass_gate(&self) -> bool {
        self.session.store.worker.gate.has_room()
            || self.admission.ticket.as_ref().is_some_and(Ticket::has_place)
    }

    /// Whether the next turn may run now.
    pub(super) fn pass_gate(&mut self) -> bool {
        if !self.pipeline.is_next_for_pool() {
            return true;
        }
        let (worker, admission) = (&self.session.store.worker, &mut self.admission);
        let is_out = |key: &Bytes| worker.server().is_some_and(|server| server.is_out_of_reach(key));
        if worker.has_outage.get() && self.pipeline.next_key().is_some_and(is_out) {
            admission.leave();
            admission.has_begun = true;
            return true;
        }
        self.take_place()
    }

    /// Returns whether it has one. If not, it has joined those who wait.
    pub(super) fn take_place(&mut self) -> bool {
        let (Store { worker, task, .. }, admission) = (&self.session.store, &mut self.admission);
        let has_stayed = self.now >= admission.placed_at + STAY_MAX;
        admission.ticket.take_if(|ticket| has_stayed && ticket.has_place());
        let ticket = admission.ticket.get_or_insert_with(|| {
            (admission.joined_at, admission.placed_at) =
                (self.now.saturating_sub(admission.waited), self.now);
            worker.gate.join(task)
        });
        let has_place = ticket.has_place();
        admission.has_begun |= has_place;
        ticket.begin_turn();
        has_place
    }

    /// One step of the wait for a place.
    pub(super) async fn wait_at_gate(&mut self) -> io::Result<()> {
        let input = &mut self.intake.input;
        // A short request is followed at once, to see its client's close. A long one is read at the usual pace.
        let watches = !input.is_closed && input.unparsed_bytes() < RESERVE_BYTES / 4;
        if watches {
            input.only_watches = true;
            input.shrink();
            input.prepare_read();
        }
        if !self.make_room().await? {
            self.wait_for_news(watches).await?;
        }
        self.intake.input.only_watches = false;
        self.read_clock().await?;
        self.admission.placed_at = self.now;
        let ticket = self.admission.ticket.as_ref().expect("it has joined");
        self.admission.waited = self.now.min(self.wait_ends_at()) - self.admission.joined_at;
        if self.now < self.wait_ends_at() {
            return Ok(());
        }
        if self.admission.has_begun {
            ticket.push_in();
        } else {
            self.turn_away();
        }
        Ok(())
    }

    async fn wait_for_news(&mut self, watches: bool) -> io::Result<()> {
        let time_left = self.wait_ends_at().saturating_sub(self.now).min(ABSENCE_MAX);
        let Store { worker, task, account, .. } = &self.session.store;
        task.is_busy.set(true);
        let taken = Replies { written_bytes: self.output.written_bytes, are_waiting: false };
        let read =
            async { if watches { self.intake.input.read().await } else { self.intake.read_on(taken).await } };
        tokio::select! {
            biased;
            never = self.output.write_meanwhile() => never,
            () = until(|| self.admission.ticket.as_ref().is_some_and(Ticket::has_place)) => {}
            read = read => read.inspect_err(|_| worker.gate.note_leaver())?,
            () = account.eviction() => {}
            () = worker.host.sleep(time_left) => {}
        }
        Ok(())
    }

    fn wait_ends_at(&self) -> Time {
        let patience = self.session.store.worker.timeout / 2;
        self.admission.joined_at
            + match (self.admission.has_begun, self.intake.input.is_closed) {
                (true, _) => patience.min(ABSENCE_MAX),
                (false, true) => patience.min(CLOSED_WAIT_MAX),
                (false, false) => patience,
            }
    }

    fn turn_away(&mut self) {
        if self.intake.input.is_closed {
            self.session.store.worker.gate.note_leaver();
            // One refusal stands for all. It is hardly listening, and to count them would use the thread up.
            self.intake.input.end();
        }
        self.admission = Admission::default();
        self.refuse_rest(OVERLOADED);
    }
}
