//! Runs a connection's waiting commands as concurrently as their order allows.
//!
//! Under [`Order::Strict`], every command takes effect at an instant no earlier than that of the command
//! before it, so no client can tell the pipeline from one command at a time. Each **turn** begins after
//! the last has ended, and is one of these:
//!
//! - A **fold**: neighbouring commands on one tag run in order inside one update.
//! - A **pass**: neighbouring reads are all looked up at once. The turn before has glanced at their keys, and
//!   a read that finds nothing beyond that [`Horizon`] had its value at the instant when this turn began. So
//!   the leading reads that are covered take effect at that instant, and one more takes effect at its own
//!   look, which is later. The rest wait for the next pass.
//! - Any other command, by itself.
//!
//! Writes on different tags never overlap: a write may be seen as soon as it is sent.
//! `journal/pipelines.md` has the costs.

use std::cell::Cell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::time::Instant;

use bytes::Bytes;
use client::Horizon;
use futures::FutureExt;
use futures::future::join_all;
use smallvec::SmallVec;

use crate::commands::Request;
use crate::execute;
use crate::reply::Reply;
use crate::request::footprint_bytes;
use crate::session::Session;
use crate::worker::Worker;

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
    /// As it was known before this turn began.
    horizon: Cell<Option<Horizon>>,
}

impl Waiting {
    fn only_key(&self) -> Option<&Bytes> {
        self.request.as_ref().ok()?.only_key()
    }

    fn as_read(&self) -> Option<&Request> {
        let request = self.request.as_ref().ok()?;
        (request.writes() == Some(false) && request.only_key().is_some()).then_some(request)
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
            vec![Reply::of(session.execute(first.request).await)]
        } else if session.worker.gateway.args.order == Order::Key {
            self.by_tag(session).await
        } else {
            let tag = self.waiting[0].only_key().map(|key| client::tag(key));
            let on_tag = |waiting: &&Waiting| waiting.only_key().map(|key| client::tag(key)) == tag;
            let foldable = self.waiting.iter().take(FOLD_MAX).take_while(on_tag).count();
            let reads = self.leading_reads();
            if reads > foldable {
                self.pass(session, reads).await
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

    fn leading_reads(&self) -> usize {
        self.waiting.iter().take(self.window).map_while(Waiting::as_read).count()
    }

    fn take(&mut self, count: usize) -> impl Iterator<Item = Request> {
        self.waiting.drain(..count).map(|waiting| waiting.request.expect("it has a key"))
    }

    async fn fold(&mut self, session: &Session, count: usize) -> Vec<Reply> {
        let fold = execute::folded(&session.worker.server, self.take(count).collect());
        self.glancing(session, 0, fold).await
    }

    async fn pass(&mut self, session: &Session, reads: usize) -> Vec<Reply> {
        let Worker { server, restless, .. } = &*session.worker;
        // No read after one without a horizon could be answered.
        let count =
            1 + self.waiting.range(..reads - 1).take_while(|read| read.horizon.get().is_some()).count();
        let look = async |waiting: &Waiting| {
            let look = execute::look(server, waiting.as_read().expect("a read")).await;
            look.inspect(|look| session.account.charge(look.reply.footprint_bytes()))
        };
        let looks = join_all(self.waiting.range(..count).map(look));
        let mut looks = self.glancing(session, count, looks).await.into_iter();
        let mut replies = Vec::with_capacity(count);
        for look in looks.by_ref() {
            let read = self.waiting.pop_front().expect("a look has a read");
            // A read that failed saw nothing, so it fits in anywhere.
            let changed =
                look.as_ref().is_ok_and(|look| read.horizon.get().is_some_and(|it| !it.covers(look.witness)));
            replies.push(look.map_or_else(Reply::from, |look| look.reply));
            if changed {
                restless.note(read.only_key().expect("a read has a key"));
                break;
            }
        }
        if replies.len() < count {
            // Among keys that change, looks far ahead would be repeated many times.
            self.window = self.window.min(2 * replies.len()).max(WINDOW_MIN);
        } else if count == self.window {
            self.widen(&replies);
        }
        for (read, look) in self.waiting.iter().zip(looks) {
            read.horizon.update(|old| old.and(look.ok()).map(|look| Horizon::of(look.witness)));
        }
        replies
    }

    /// While `work` lasts, learns the horizons for a pass that would begin at `first`.
    async fn glancing<T>(&self, session: &Session, first: usize, work: impl Future<Output = T>) -> T {
        let Worker { server, restless, .. } = &*session.worker;
        let reads = || self.waiting.range(first..).take(self.window).take_while(|it| it.as_read().is_some());
        // The last read of a pass needs none, and a key that would be found changed may as well be the last.
        let mut glances: SmallVec<[_; WINDOW_START]> = (reads().zip(reads().skip(1)))
            .map_while(|(read, _)| Some((read, read.only_key().filter(|key| !restless.expects(key))?)))
            .map(|(read, key)| (read, server.glance(key)))
            .collect();
        let mut work = pin!(work);
        poll_fn(|context| {
            glances.retain(|(read, glance)| {
                glance.poll_unpin(context).map(|it| read.horizon.set(it)).is_pending()
            });
            work.poll_unpin(context)
        })
        .await
    }

    /// A turn under [`Order::Key`]: one fold for each tag, all at once.
    async fn by_tag(&mut self, session: &Session) -> Vec<Reply> {
        let groups =
            execute::group_by_tag(self.waiting.iter().take(self.window).map_while(Waiting::only_key));
        let count = groups.iter().map(Vec::len).sum();
        let mut requests: Vec<_> = self.take(count).map(Some).collect();
        let fold = async |requests| {
            let replies = execute::folded(&session.worker.server, requests).await;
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
