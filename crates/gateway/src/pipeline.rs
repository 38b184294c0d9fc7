//! Runs a connection's waiting commands as concurrently as their order allows.
//!
//! Under [`Order::Strict`], every command takes effect at an instant no earlier than that of the command
//! before it, so no client can tell the pipeline from one command at a time. Each **turn** begins after
//! the last has ended, and is one of these:
//!
//! - A **fold**: neighbouring commands on one tag run in order inside one update.
//! - A **pass**: neighbouring reads are all looked up at once. A read whose key has the same witness as at
//!   a look in an *earlier* turn had that value at the instant when this turn began. So the leading reads
//!   with unchanged witnesses take effect at that instant, and one more takes effect at its own look,
//!   which is later. The rest wait for the next pass. A pass thus answers one read at worst, and a run of
//!   reads that nobody disturbs takes two.
//! - Any other command, by itself.
//!
//! Writes on different tags never overlap: a write may be seen as soon as it is sent.
//! `journal/pipelines.md` has the costs.

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Instant;

use bytes::Bytes;
use client::{Error, Version};
use futures::future::{join, join_all};

use crate::commands::Request;
use crate::execute::{self, Look};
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
    /// The key's witness at a look in an earlier turn.
    seen: Option<Version>,
    missed: bool,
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
        self.waiting.push_back(Waiting { request, seen: None, missed: false });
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
        // Meanwhile the reads that follow get their first look, which saves them a pass. The last needs none.
        let ahead = self.leading_reads().saturating_sub(1);
        if ahead == 0 {
            return fold.await;
        }
        let (replies, looks) = join(fold, self.look(session, ahead)).await;
        self.remember(looks.into_iter());
        replies
    }

    async fn pass(&mut self, session: &Session, mut count: usize) -> Vec<Reply> {
        if self.waiting.range(..count - 1).any(|waiting| waiting.seen.is_none()) {
            // This pass cannot answer the last read, and the next can without a first look.
            count -= 1;
        }
        let mut looks = self.look(session, count).await.into_iter();
        let (mut replies, mut disturbed) = (Vec::with_capacity(count), false);
        for look in looks.by_ref() {
            let seen = self.waiting.pop_front().and_then(|waiting| waiting.seen);
            // A read that failed saw nothing, so it fits in anywhere.
            let (reply, witness) =
                look.map_or_else(|error| (error.into(), seen), |look| (look.reply, Some(look.witness)));
            replies.push(reply);
            if witness != seen {
                disturbed = seen.is_some();
                break;
            }
        }
        if disturbed {
            // Among hot keys, looks far ahead would be repeated many times.
            self.window = self.window.min(2 * replies.len()).max(WINDOW_MIN);
        } else if replies.len() == self.window {
            self.widen(&replies);
        }
        self.remember(looks);
        replies
    }

    async fn look(&self, session: &Session, count: usize) -> Vec<Result<Look, Error>> {
        let look = async |waiting: &Waiting| {
            let look =
                execute::look(&session.worker.server, waiting.as_read().expect("a read"), waiting.missed);
            look.await.inspect(|look| session.account.charge(look.reply.footprint_bytes()))
        };
        join_all(self.waiting.range(..count).map(look)).await
    }

    fn remember(&mut self, looks: impl Iterator<Item = Result<Look, Error>>) {
        for (waiting, look) in self.waiting.iter_mut().zip(looks) {
            waiting.missed = look.as_ref().is_ok_and(|look| look.reply == Reply::Nil);
            waiting.seen = look.ok().map(|look| look.witness);
        }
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
