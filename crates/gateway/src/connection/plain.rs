//! A speed-up: the **plain turn**, for GETs on a connection in which nothing else is going on. It runs them from where they lie
//! in the input, with no request and no place in the pipeline.
//!
//! A GET leaves the input only once it has its reply. So whatever is unusual just ends the turn, and the rest is parsed as ever.

use std::io;
use std::rc::Rc;
use std::sync::LazyLock;
use std::time::Duration;

use client::Database;
use futures::FutureExt;
use smallvec::SmallVec;
use tokio::io::{AsyncRead, AsyncWrite};

use super::output::WRITE_BYTES;
use super::{Connection, WRITE_DELAY_MAX, answers};
use crate::args::Order;
use crate::commands::Request;
use crate::execute::get_batch;
use crate::execute::pipeline::window_beside;
use crate::limits::task::until;
use crate::resp::request::plain_get;
use crate::stats::activity::Label;
use crate::store::session::Muting;
use crate::store::{Access, Store};

/// A pipeline that lasts longer may have to be read ahead, or refused in time.
const PIPELINE_TIME_MAX: Duration = Duration::from_millis(100);
const GETS_MAX: usize = 64;
/// So many GETs make up for one other command.
const GETS_PER_OTHER: i8 = 3;
const LEAD_MAX: i8 = 48;

static GET: LazyLock<u8> =
    LazyLock::new(|| Request::new(vec!["GET".into(), "".into()]).expect("it is a command").place());

/// How far a connection's GETs have lately outnumbered its other commands.
#[derive(Default)]
pub struct Lead(i8);

impl Lead {
    pub fn note(&mut self, is_get: bool) {
        self.0 = (self.0 + if is_get { 1 } else { -GETS_PER_OTHER }).clamp(-LEAD_MAX, LEAD_MAX);
    }
}

impl<R: AsyncRead + Unpin, W: AsyncWrite + Unpin> Connection<R, W> {
    /// Whether the input begins with a GET that a plain turn may take, once the pipeline is empty.
    #[inline]
    pub(super) fn is_plain_get_next(&self) -> bool {
        let (session, Store { worker, declines, .. }) = (&self.session, &self.session.store);
        self.intake.in_place().and_then(plain_get).is_some()
            && self.now < self.intake.lulls[1].until + PIPELINE_TIME_MAX
            && declines.allow_try()
            && session.authenticated
            && session.is_plain()
            && session.mailbox().is_none()
            && session.muting == Muting::Nothing
            && !self.pipeline.is_in_transaction()
            && worker.shared.order != Order::Key
            && worker.budget.is_ample()
            && !worker.has_outage.get()
    }

    /// Whether parsing stops here. Among many writes it does not, for those gain more from each other's company.
    #[inline]
    pub(super) fn leaves_next_to_plain_turn(&self) -> bool {
        self.lead.0 > LEAD_MAX / 2 && self.is_plain_get_next()
    }

    /// Returns whether it has tried any GET.
    pub(super) async fn plain_turn(&mut self) -> io::Result<bool> {
        let Some(server) = self.session.store.worker.server() else { return Ok(false) };
        if self.output.unsent_bytes() >= WRITE_BYTES || !self.would_pass_gate() || !self.take_place() {
            return Ok(false);
        }
        self.begin_commands();
        let (store, began_at) = (&self.session.store, self.now);
        let Store { worker, task, caller, account, .. } = store;
        let (mut keys, mut rest) =
            (SmallVec::<[&[u8]; 8]>::new(), self.intake.in_place().unwrap_or_default());
        let (mut lefts, count_max) =
            (SmallVec::<[usize; 8]>::new(), window_beside(&worker.busy).min(GETS_MAX));
        while keys.len() < count_max
            && let Some((key, after)) = plain_get(rest)
            && Database::is_bare(key)
            && (keys.is_empty() || account.take_spare_calls(1) == 1)
            && self.redirector.redirect([key].into_iter(), false, &mut self.session.known_map).is_none()
        {
            rest = after;
            keys.push(key);
            lefts.push(rest.len());
        }
        if keys.is_empty() {
            return Ok(false);
        }
        caller.wait().note_command(began_at, worker.last_stall());
        task.is_busy.set(true);
        let waited = std::mem::take(&mut self.admission.waited);
        store.begin_turn(began_at, waited, None);
        let (mut replies, busy) = (Vec::with_capacity(keys.len()), Rc::clone(&worker.busy));
        // An ordinary turn goes on writing and reading while it waits.
        let is_late = || task.take_tick() && worker.recently() > began_at + WRITE_DELAY_MAX;
        let has_ended = tokio::select! {
            biased;
            () = get_batch::run(store, store.gets_on(server, began_at), &keys, &mut replies) => true,
            () = until(is_late) => false,
        };
        drop(busy);
        // A refusal is worded for the client's library, which is for an ordinary turn to do.
        replies.truncate(replies.iter().take_while(|reply| !reply.is_unavailable()).count());
        let (now, count) = (worker.now(), replies.len());
        if count == 0 || !has_ended {
            store.declines.note();
            self.admission.waited = waited + (now - began_at);
        }
        for (key, reply) in keys.into_iter().zip(replies) {
            answers::record(&self.session, &Label::new(*GET, Some(key)), Some(false), &reply, began_at, now);
            self.output.push(reply, self.session.protocol, Access::Read, worker.budget.is_ample());
            self.lead.note(true);
        }
        if let Some(&left_bytes) = lefts[..count].last() {
            caller.wait().note_reply(now);
            self.intake.skip_gets(left_bytes);
        }
        self.now = now;
        self.end_turn(false).await?;
        if self.intake.input.is_between_requests() && self.output.is_pending() {
            // This saves a round of the loop.
            self.output.write().now_or_never();
        }
        Ok(true)
    }
}
