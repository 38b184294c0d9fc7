//! Runs neighbouring reads of one connection at once, so that they still take effect in their order.
//!
//! A read begins when the [`Horizon`] of each unanswered read before it is known, which takes one round trip
//! for any number of keys. If those reads then find only what their horizons cover, each has a value that was
//! committed before the later reads began. So every read can take effect when it began or when its value was
//! committed, whichever is later, and those instants are in order. A read that finds more is the last of its
//! pass, and those after it run again.
//!
//! A key that is written all the time would always have moved beyond a horizon that was asked for in advance.
//! Its horizon is asked for just behind its own look, which costs the reads after it a round trip.

use std::cell::Cell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::hash::BuildHasher;
use std::pin::Pin;
use std::task::{Context, Poll};

use client::{Glance, Horizon};
use foldhash::fast::RandomState;
use futures::FutureExt;
use futures::future::{MaybeDone, maybe_done};

use crate::commands::Request;
use crate::execute;
use crate::reply::Reply;
use crate::session::Session;
use crate::worker::Worker;

const RESTLESS_SLOTS: usize = 4096;
/// A key that was found changed is taken to be restless for this many reads. Then it gets another chance.
const RESTLESS_READS: u8 = 32;

#[derive(Clone, Copy)]
pub struct Read<'a> {
    pub request: &'a Request,
    pub horizon: &'a Cell<Option<Horizon>>,
}

impl Read<'_> {
    fn key(&self) -> &[u8] {
        &self.request.words[1]
    }
}

/// Answers one or more of the first `reads`.
pub async fn run(session: &Session, reads: &[Read<'_>]) -> Vec<Reply> {
    let worker = &*session.worker;
    let (mut replies, mut looks) = (Vec::with_capacity(reads.len()), VecDeque::with_capacity(reads.len()));
    let (mut glances, mut glanced) = (Glances { worker, open: Vec::new() }, 0);
    poll_fn(|context| {
        glances.poll(context);
        looks.iter_mut().for_each(|look: &mut MaybeDone<_>| _ = look.poll_unpin(context));
        loop {
            let begun = replies.len() + looks.len();
            if let Some(look) = looks.front_mut().and_then(|look| Pin::new(look).take_output()) {
                let (read, look): (_, Result<execute::Look, _>) = (reads[replies.len()], look);
                // A read that failed saw nothing, so it fits in anywhere.
                let changed = read
                    .horizon
                    .get()
                    .zip(look.as_ref().ok())
                    .is_some_and(|(it, look)| !it.covers(look.witness));
                looks.pop_front();
                replies.push(look.map_or_else(Reply::from, |look| look.reply));
                if changed {
                    worker.restless.note(read.key());
                }
                if changed || replies.len() == reads.len() {
                    return Poll::Ready(());
                }
            } else if begun < reads.len() && (looks.is_empty() || reads[begun - 1].horizon.get().is_some()) {
                let mut look = maybe_done(Box::pin(execute::look(session, reads[begun].request)));
                let _ = look.poll_unpin(context);
                looks.push_back(look);
            } else if begun < reads.len() && glanced < begun {
                glances.ask(reads[begun - 1], 2);
                glanced = begun + glances.ask_ahead(&reads[begun..]);
                glances.poll(context);
            } else {
                return Poll::Pending;
            }
        }
    })
    .await;
    replies
}

/// While `work` lasts, learns the horizons that a pass over `reads` begins with.
pub async fn prepare<T>(
    worker: &Worker,
    reads: &[Read<'_>],
    mut work: Pin<&mut impl Future<Output = T>>,
) -> T {
    let mut glances = Glances { worker, open: Vec::new() };
    glances.ask_ahead(reads);
    poll_fn(|context| {
        glances.poll(context);
        work.poll_unpin(context)
    })
    .await
}

struct Glances<'a> {
    worker: &'a Worker,
    open: Vec<(&'a Cell<Option<Horizon>>, Glance<'a>)>,
}

impl<'a> Glances<'a> {
    fn ask(&mut self, read: Read<'a>, followers: usize) {
        self.open.push((read.horizon, self.worker.server.glance(read.key(), followers)));
    }

    /// Asks up to the first restless key, and returns for how many. Nothing waits for the last read.
    fn ask_ahead(&mut self, reads: &[Read<'a>]) -> usize {
        let (restless, reads) = (&self.worker.restless, &reads[..reads.len().saturating_sub(1)]);
        let calm = reads.iter().take_while(|read| !restless.expects(read.key())).count();
        self.open.reserve(calm);
        reads[..calm].iter().for_each(|&read| self.ask(read, 1));
        calm
    }

    fn poll(&mut self, context: &mut Context) {
        // A horizon that a later read has relied on must stay as it is.
        self.open.retain_mut(|(horizon, glance)| {
            glance.poll_unpin(context).map(|new| horizon.update(|old| old.or(new))).is_pending()
        });
    }
}

/// A thread's guess at which keys are written all the time.
pub struct Restless {
    reads_left: Box<[Cell<u8>]>,
    hasher: RandomState,
}

impl Restless {
    pub fn new() -> Restless {
        Restless { reads_left: vec![Cell::new(0); RESTLESS_SLOTS].into(), hasher: RandomState::default() }
    }

    fn slot(&self, key: &[u8]) -> &Cell<u8> {
        &self.reads_left[self.hasher.hash_one(key) as usize % RESTLESS_SLOTS]
    }

    fn note(&self, key: &[u8]) {
        self.slot(key).set(RESTLESS_READS);
    }

    fn expects(&self, key: &[u8]) -> bool {
        let slot = self.slot(key);
        slot.replace(slot.get().saturating_sub(1)) > 0
    }
}
