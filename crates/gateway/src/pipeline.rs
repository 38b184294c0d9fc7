//! Runs a connection's waiting commands as concurrently as their order allows.
//!
//! Under [`Order::Strict`], every command takes effect at an instant no earlier than that of the command
//! before it, so no client can tell the pipeline from one command at a time. Each **turn** begins after
//! the last has ended, and is one of these:
//!
//! - A **fold**: neighbouring commands on one tag run in order inside one update.
//! - A **pass**: neighbouring reads run at once, and [`pass`] proves that they took effect in order.
//! - Any other command, by itself.
//!
//! Writes on different tags never overlap: a write may be seen as soon as it is sent.
//! `journal/pipelines.md` has the costs.

use std::cell::Cell;
use std::collections::VecDeque;
use std::pin::pin;
use std::rc::Rc;
use std::time::Instant;

use bytes::Bytes;
use client::Horizon;
use futures::future::join_all;
use smallvec::SmallVec;

use crate::commands::Request;
use crate::execute;
use crate::pass::{self, Read};
use crate::reply::Reply;
use crate::request::footprint_bytes;
use crate::session::Session;

const COMMANDS_MAX: usize = 256;
const HELD_BYTES_MAX: usize = 1 << 20;
const FOLD_MAX: usize = 64;
const WINDOW_MIN: usize = 4;
const WINDOW_START: usize = 16;
/// Shared among a thread's busy pipelines, so that deep ones cannot use up the server's calls.
const THREAD_WINDOW: usize = 2048;
/// The window shrinks until the values read in one turn come to about this much.
const TURN_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Order {
    /// A connection's commands take effect in the order sent, as in Redis
    Strict,
    /// Only commands on the same key or {tag} keep their order; deep pipelines are faster
    Key,
}

/// A reply, and what the metrics want to know of its command.
pub struct Done {
    pub reply: Reply,
    pub writes: Option<bool>,
    pub arrived_at: Instant,
}

struct Waiting {
    request: Result<Request, Reply>,
    horizon: Cell<Option<Horizon>>,
}

impl Waiting {
    fn only_key(&self) -> Option<&Bytes> {
        self.request.as_ref().ok()?.only_key()
    }

    fn as_read(&self) -> Option<Read<'_>> {
        let request = self.request.as_ref().ok()?;
        (request.writes() == Some(false) && request.only_key().is_some())
            .then_some(Read { request, horizon: &self.horizon })
    }
}

pub struct Pipeline {
    waiting: VecDeque<Waiting>,
    /// For each command that has no reply yet: whether it writes, when it came, and its size.
    arrivals: VecDeque<(Option<bool>, Instant, usize)>,
    held_bytes: usize,
    /// How many commands one turn may have in flight.
    window: usize,
}

impl Pipeline {
    pub fn new() -> Pipeline {
        Pipeline { waiting: VecDeque::new(), arrivals: VecDeque::new(), held_bytes: 0, window: WINDOW_START }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.waiting.len() >= COMMANDS_MAX || self.held_bytes >= HELD_BYTES_MAX
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes + self.waiting.capacity() * 2 * size_of::<Waiting>()
    }

    pub fn push(&mut self, request: Result<Request, Reply>, now: Instant) {
        let (writes, bytes) =
            request.as_ref().map_or((None, 0), |request| (request.writes(), footprint_bytes(&request.words)));
        self.held_bytes += bytes;
        self.arrivals.push_back((writes, now, bytes));
        self.waiting.push_back(Waiting { request, horizon: Cell::new(None) });
    }

    /// Runs one or more of the first commands, and returns their replies in order.
    pub async fn turn(&mut self, session: &mut Session) -> impl Iterator<Item = Done> + use<'_> {
        let busy = session.worker.busy.clone();
        self.window = self.window.min(THREAD_WINDOW / (Rc::strong_count(&busy) - 1)).max(WINDOW_MIN);
        let replies = if !session.is_ordinary() || self.waiting[0].only_key().is_none() {
            let first = self.waiting.pop_front().expect("a command is waiting");
            vec![Reply::of(Box::pin(session.execute(first.request)).await)]
        } else if session.worker.gateway.args.order == Order::Key {
            Box::pin(self.by_tag(session)).await
        } else {
            let tag = self.waiting[0].only_key().map(|key| client::tag(key));
            let on_tag = |waiting: &&Waiting| waiting.only_key().map(|key| client::tag(key)) == tag;
            let foldable = self.waiting.iter().take(FOLD_MAX).take_while(on_tag).count();
            // Is the run of reads longer than that?
            if self.waiting.iter().take(self.window.min(foldable + 1)).map_while(Waiting::as_read).count()
                > foldable
            {
                self.pass(session).await
            } else {
                self.fold(session, foldable).await
            }
        };
        replies.into_iter().map(|reply| {
            let (writes, arrived_at, bytes) = self.arrivals.pop_front().expect("a reply has a command");
            self.held_bytes -= bytes;
            Done { reply, writes, arrived_at }
        })
    }

    fn leading_reads(&self) -> SmallVec<[Read<'_>; WINDOW_START]> {
        self.waiting.iter().take(self.window).map_while(Waiting::as_read).collect()
    }

    fn take(&mut self, count: usize) -> impl Iterator<Item = Request> {
        self.waiting.drain(..count).map(|waiting| waiting.request.expect("it has a key"))
    }

    async fn fold(&mut self, session: &Session, count: usize) -> Vec<Reply> {
        let fold = pin!(execute::folded(session, self.take(count).collect()));
        pass::prepare(session, &self.leading_reads(), fold).await
    }

    async fn pass(&mut self, session: &Session) -> Vec<Reply> {
        let reads = self.leading_reads();
        let (count, replies) = (reads.len(), pass::run(session, &reads).await);
        drop(reads);
        self.waiting.drain(..replies.len());
        if replies.len() < count {
            // Among keys that change, looks far ahead would be repeated many times.
            self.window = self.window.min(2 * replies.len()).max(WINDOW_MIN);
        } else if count == self.window {
            self.widen(&replies);
        }
        replies
    }

    /// A turn under [`Order::Key`]: one fold for each tag, all at once.
    async fn by_tag(&mut self, session: &Session) -> Vec<Reply> {
        let groups =
            execute::group_by_tag(self.waiting.iter().take(self.window).map_while(Waiting::only_key));
        let count = groups.iter().map(Vec::len).sum();
        let mut requests: Vec<_> = self.take(count).map(Some).collect();
        let fold = async |requests| {
            let replies = execute::folded(session, requests).await;
            session.account.charge(replies.iter().map(Reply::footprint_bytes).sum());
            replies
        };
        let folds =
            groups.iter().map(|group| fold(group.iter().filter_map(|&at| requests[at].take()).collect()));
        let mut replies = vec![Reply::Nil; count];
        for (&position, reply) in groups.iter().flatten().zip(join_all(folds).await.into_iter().flatten()) {
            replies[position] = reply;
        }
        if count == self.window {
            self.widen(&replies);
        }
        replies
    }

    /// After a whole window has been answered: doubles it, as far as the size of these replies allows.
    fn widen(&mut self, replies: &[Reply]) {
        let fitting = replies.len() * TURN_BYTES / replies.iter().map(Reply::footprint_bytes).sum::<usize>();
        self.window = fitting.min(2 * self.window).clamp(WINDOW_MIN, COMMANDS_MAX);
    }
}
