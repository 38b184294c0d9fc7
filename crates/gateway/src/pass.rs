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

use client::{Error, Horizon};
use foldhash::fast::RandomState;
use futures::FutureExt;
use futures::future::{MaybeDone, maybe_done};

use crate::commands::Request;
use crate::execute::{self, Look};
use crate::reply::Reply;
use crate::session::Session;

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

/// What a pass needs of the pool.
pub trait Source {
    async fn look(&self, request: &Request) -> Result<Look, Error>;
    fn glance(&self, key: &[u8], followers: usize) -> impl Future<Output = Option<Horizon>> + Unpin;
    fn restless(&self) -> &Restless;
}

impl Source for Session {
    fn look(&self, request: &Request) -> impl Future<Output = Result<Look, Error>> {
        execute::look(self, request)
    }

    fn glance(&self, key: &[u8], followers: usize) -> impl Future<Output = Option<Horizon>> + Unpin {
        self.worker.server.glance(key, followers)
    }

    fn restless(&self) -> &Restless {
        &self.worker.restless
    }
}

/// Answers one or more of the first `reads`.
pub async fn run(source: &impl Source, reads: &[Read<'_>]) -> Vec<Reply> {
    let (mut replies, mut looks) = (Vec::with_capacity(reads.len()), VecDeque::with_capacity(reads.len()));
    let (mut glances, mut glanced) = (Vec::new(), 0);
    poll_fn(|context| {
        take_in(&mut glances, context);
        looks.iter_mut().for_each(|look: &mut MaybeDone<_>| _ = look.poll_unpin(context));
        loop {
            let begun = replies.len() + looks.len();
            if let Some(look) = looks.front_mut().and_then(|look| Pin::new(look).take_output()) {
                let (read, look): (_, Result<Look, _>) = (reads[replies.len()], look);
                // A read that failed saw nothing, so it fits in anywhere.
                let beyond = |horizon: Horizon| look.as_ref().is_ok_and(|look| !horizon.covers(look.witness));
                let changed = read.horizon.get().is_some_and(beyond);
                looks.pop_front();
                replies.push(look.map_or_else(Reply::from, |look| look.reply));
                if changed {
                    source.restless().note(read.key());
                }
                if changed || replies.len() == reads.len() {
                    return Poll::Ready(());
                }
            } else if begun < reads.len() && (looks.is_empty() || reads[begun - 1].horizon.get().is_some()) {
                let mut look = maybe_done(Box::pin(source.look(reads[begun].request)));
                _ = look.poll_unpin(context);
                looks.push_back(look);
            } else if begun < reads.len() && glanced < begun {
                let (last, calm) = (&reads[begun - 1], calm(source, &reads[begun..]));
                let asked = [(last, 2)].into_iter().chain(calm.iter().map(|read| (read, 1)));
                glances.extend(asked.map(|(read, followers)| (*read, source.glance(read.key(), followers))));
                take_in(&mut glances, context);
                glanced = begun + calm.len();
            } else {
                return Poll::Pending;
            }
        }
    })
    .await;
    // For the reads that must run again, these are stale by now.
    reads.iter().for_each(|read| read.horizon.set(None));
    replies
}

/// While `work` lasts, learns the horizons that a pass over `reads` begins with.
pub async fn prepare<W: Future + Unpin>(source: &impl Source, reads: &[Read<'_>], mut work: W) -> W::Output {
    let mut glances = calm(source, reads).iter().map(|read| (*read, source.glance(read.key(), 1))).collect();
    poll_fn(|context| {
        take_in(&mut glances, context);
        work.poll_unpin(context)
    })
    .await
}

/// The leading reads whose horizons are worth asking for in advance. Nothing waits for the last one's.
fn calm<'a>(source: &impl Source, reads: &'a [Read<'a>]) -> &'a [Read<'a>] {
    let waited_for = &reads[..reads.len().saturating_sub(1)];
    &reads[..waited_for.iter().take_while(|read| !source.restless().expects(read.key())).count()]
}

fn take_in(glances: &mut Vec<(Read, impl Future<Output = Option<Horizon>> + Unpin)>, context: &mut Context) {
    // A horizon that a later read has relied on must stay as it is.
    glances.retain_mut(|(read, glance)| {
        glance.poll_unpin(context).map(|new| read.horizon.update(|old| old.or(new))).is_pending()
    });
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

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::pin::pin;
    use std::task::Waker;

    use client::Version;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    /// At each instant at most one key is written, and gets that instant as its version and value. Answers are
    /// taken and delivered after any delays.
    struct Model {
        now: Cell<usize>,
        written: Vec<u8>,
        delays: RefCell<std::iter::Cycle<std::vec::IntoIter<usize>>>,
        restless: Restless,
    }

    impl Model {
        fn version(&self, key: u8, instant: usize) -> u64 {
            self.written
                .iter()
                .take(instant)
                .rposition(|&written| written == key)
                .map_or(0, |at| at as u64 + 1)
        }

        fn ask(&self, key: &[u8]) -> impl Future<Output = Version> + Unpin {
            let delay = || self.delays.borrow_mut().next().unwrap();
            let (taken, key) = (self.now.get() + delay(), key[0]);
            let delivered = taken + delay();
            poll_fn(move |_| {
                if self.now.get() < delivered {
                    Poll::Pending
                } else {
                    Version(self.version(key, taken)).into()
                }
            })
        }
    }

    impl Source for Model {
        async fn look(&self, request: &Request) -> Result<Look, Error> {
            let witness = self.ask(&request.words[1]).await;
            Ok(Look { reply: Reply::Integer(witness.0 as i64), witness })
        }

        fn glance(&self, key: &[u8], _: usize) -> impl Future<Output = Option<Horizon>> + Unpin {
            self.ask(key).map(|version| (version.0 % 7 != 1).then_some(Horizon(version)))
        }

        fn restless(&self) -> &Restless {
            &self.restless
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 5_000, ..ProptestConfig::default() })]

        #[test]
        fn reads_take_effect_in_order(keys in vec(0..6u8, 1..12), written in vec(0..12u8, 100), delays in vec(0..8usize, 50)) {
            let delays = RefCell::new(delays.into_iter().cycle());
            let model = Model { now: Cell::new(0), written, delays, restless: Restless::new() };
            let get = |&key: &u8| (Request::new(vec!["GET".into(), vec![key].into()]).unwrap(), Cell::new(None));
            let waiting = Vec::from_iter(keys.iter().map(get));
            let reads = Vec::from_iter(waiting.iter().map(|(request, horizon)| Read { request, horizon }));
            let mut all = pin!(async {
                prepare(&model, &reads, model.ask(b"other")).await;
                let (began, mut replies) = (model.now.get(), Vec::new());
                while replies.len() < reads.len() {
                    replies.extend(run(&model, &reads[replies.len()..]).await);
                }
                (began, replies)
            });
            let (mut instant, replies) = loop {
                match all.poll_unpin(&mut Context::from_waker(Waker::noop())) {
                    Poll::Ready(done) => break done,
                    Poll::Pending => model.now.update(|now| now + 1),
                }
            };
            for (&key, reply) in keys.iter().zip(replies) {
                let Reply::Integer(version) = reply else { unreachable!() };
                instant = instant.max(version as usize);
                prop_assert_eq!(model.version(key, instant), version as u64);
            }
        }
    }
}
