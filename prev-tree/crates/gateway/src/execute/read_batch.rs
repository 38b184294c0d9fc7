//! Runs neighbouring reads of one connection at once, so that they still take effect in their order.
//!
//! A key's **commit watermark** ([`Watermark`]) is a version up to which its writes are known to be committed.
//! A read begins when the watermark of each unanswered read before it is known, which takes one round trip for
//! any number of keys. If those reads then find only what their watermarks cover, each has a value that was
//! committed before the later reads began. So every read can take effect when it began or when its value was
//! committed, whichever is later, and those instants are in order. A read that finds more is the last of its
//! batch, and those after it run again.
//!
//! A key that is written all the time would always have moved beyond a watermark that was asked for in advance.
//! Its watermark is asked for just behind its own read, which costs the reads after it a round trip.

use std::cell::Cell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll};

use client::internal::{Recency, Watermark};
use futures::FutureExt;
use futures::future::{MaybeDone, maybe_done};

use crate::commands::Request;
use crate::execute::{self, Witnessed};
use crate::resp::reply::Reply;
use crate::store::Store;
use crate::threads::hot_keys::HotKeys;

#[derive(Clone, Copy)]
pub struct Read<'a> {
    pub request: &'a Request,
    pub watermark: &'a Cell<Option<Watermark>>,
}

impl Read<'_> {
    fn key(&self) -> &[u8] {
        &self.request.words[1]
    }

    /// Whether the read found something newer than the reads after it have relied on.
    fn is_beyond_watermark(&self, found: &Witnessed) -> bool {
        self.watermark.get().is_some_and(|watermark| !watermark.covers(found.sight))
    }
}

/// What a batch needs of the pool.
pub trait Source {
    async fn read(&self, request: &Request) -> Result<Witnessed, Reply>;
    fn watermark(&self, key: &[u8], recency: Recency) -> impl Future<Output = Option<Watermark>> + Unpin;
    fn hot_keys(&self) -> &HotKeys;
    fn is_evicted(&self) -> bool;
    fn is_turn_long(&self) -> bool;
}

impl Source for Store {
    fn read(&self, request: &Request) -> impl Future<Output = Result<Witnessed, Reply>> {
        execute::read(self, request)
    }

    fn watermark(&self, key: &[u8], recency: Recency) -> impl Future<Output = Option<Watermark>> + Unpin {
        Store::watermark(self, key, recency)
    }

    fn hot_keys(&self) -> &HotKeys {
        &self.worker.hot_keys
    }

    fn is_evicted(&self) -> bool {
        self.account.is_evicted()
    }

    fn is_turn_long(&self) -> bool {
        Store::is_turn_long(self)
    }
}

/// Answers some of the first `reads`, until their replies have `bytes_max`. After an eviction that may be none.
pub async fn run(source: &impl Source, reads: &[Read<'_>], bytes_max: usize) -> Vec<Reply> {
    let mut replies = Vec::with_capacity(reads.len());
    let mut running = VecDeque::with_capacity(reads.len());
    let mut queries = Vec::new();
    // How many of the first reads have had their watermarks asked for.
    let mut queried = 0;
    let (mut count, mut answered_bytes) = (reads.len(), 0);
    poll_fn(|context| {
        collect_watermarks(&mut queries, context);
        // Once the values fill a turn, the batch ends. The reads after that run again.
        let mut bytes = answered_bytes;
        let filling = running.iter_mut().position(|read: &mut MaybeDone<_>| {
            _ = read.poll_unpin(context);
            if let Some(Ok::<Witnessed, _>(found)) = Pin::new(read).output_mut() {
                bytes += found.reply.footprint_bytes();
            }
            bytes >= bytes_max
        });
        if let Some(place) = filling {
            running.truncate(place + 1);
            count = replies.len() + running.len();
        }
        loop {
            let begun = replies.len() + running.len();
            if source.is_evicted() {
                // The values that have come out of turn are dropped at once.
                return Poll::Ready(());
            } else if let Some(outcome) = running.front_mut().and_then(|read| Pin::new(read).take_output()) {
                let outcome: Result<Witnessed, Reply> = outcome;
                let read = reads[replies.len()];
                // A read that failed saw nothing, so it fits in anywhere.
                let changed = outcome.as_ref().is_ok_and(|found| read.is_beyond_watermark(found));
                running.pop_front();
                let reply = Reply::of(outcome.map(|found| found.reply));
                answered_bytes += reply.footprint_bytes();
                replies.push(reply);
                if changed {
                    source.hot_keys().note_change(read.key());
                }
                if changed || replies.len() == count || answered_bytes >= bytes_max {
                    return Poll::Ready(());
                }
            } else if !replies.is_empty() && source.is_turn_long() {
                return if running.is_empty() { Poll::Ready(()) } else { Poll::Pending };
            } else if begun < count && (running.is_empty() || reads[begun - 1].watermark.get().is_some()) {
                let mut read = maybe_done(Box::pin(source.read(reads[begun].request)));
                _ = read.poll_unpin(context);
                running.push_back(read);
            } else if begun < count && queried < begun {
                let last_begun = &reads[begun - 1];
                let cold = leading_cold(source, &reads[begun..]);
                queries.push((*last_begun, source.watermark(last_begun.key(), Recency::Latest)));
                queries
                    .extend(cold.iter().map(|read| (*read, source.watermark(read.key(), Recency::Cheapest))));
                collect_watermarks(&mut queries, context);
                queried = begun + cold.len();
            } else {
                return Poll::Pending;
            }
        }
    })
    .await;
    // For the reads that must run again, these are stale by now.
    reads.iter().for_each(|read| read.watermark.set(None));
    replies
}

/// While `work` lasts, learns the watermarks that a batch of `reads` begins with.
pub async fn prepare<W: Future + Unpin>(source: &impl Source, reads: &[Read<'_>], mut work: W) -> W::Output {
    let cold = leading_cold(source, reads);
    let mut queries =
        cold.iter().map(|read| (*read, source.watermark(read.key(), Recency::Cheapest))).collect();
    poll_fn(|context| {
        collect_watermarks(&mut queries, context);
        work.poll_unpin(context)
    })
    .await
}

/// The leading reads whose watermarks are worth asking for in advance. Nothing waits for the last one's.
fn leading_cold<'a>(source: &impl Source, reads: &'a [Read<'a>]) -> &'a [Read<'a>] {
    let waited_for = &reads[..reads.len().saturating_sub(1)];
    &reads[..waited_for.iter().take_while(|read| !source.hot_keys().note_read(read.key())).count()]
}

fn collect_watermarks(
    queries: &mut Vec<(Read, impl Future<Output = Option<Watermark>> + Unpin)>,
    context: &mut Context,
) {
    // A watermark that a later read has relied on must stay as it is.
    queries.retain_mut(|(read, query)| {
        query.poll_unpin(context).map(|new| read.watermark.update(|old| old.or(new))).is_pending()
    });
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::pin::pin;
    use std::task::Waker;

    use client::Version;
    use client::internal::{Rank, Sight};
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    /// At each instant at most one key is written, and gets that instant as its version and value. Answers are
    /// taken and delivered after any delays.
    struct Model {
        now: Cell<usize>,
        written: Vec<u8>,
        delays: RefCell<std::iter::Cycle<std::vec::IntoIter<usize>>>,
        hot_keys: HotKeys,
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
            let key = key[0];
            let taken = self.now.get() + delay();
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
        async fn read(&self, request: &Request) -> Result<Witnessed, Reply> {
            let version = self.ask(&request.words[1]).await;
            Ok(Witnessed {
                reply: Reply::Integer(version.0 as i64),
                sight: Sight {
                    rank: Rank { seq: u64::MAX, ..Rank::default() },
                    version: Some(version),
                    timeline: Default::default(),
                },
            })
        }

        fn watermark(&self, key: &[u8], _: Recency) -> impl Future<Output = Option<Watermark>> + Unpin {
            self.ask(key).map(|version| {
                (version.0 % 7 != 1).then_some(Watermark {
                    rank: Rank::default(),
                    version: Some(version),
                    timeline: Default::default(),
                })
            })
        }

        fn hot_keys(&self) -> &HotKeys {
            &self.hot_keys
        }

        fn is_evicted(&self) -> bool {
            self.now.get() == 40
        }

        fn is_turn_long(&self) -> bool {
            self.now.get().is_multiple_of(29)
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 5_000, ..ProptestConfig::default() })]

        #[test]
        fn reads_take_effect_in_order(keys in vec(0..6u8, 1..12), written in vec(0..12u8, 100), delays in vec(0..8usize, 50)) {
            let delays = RefCell::new(delays.into_iter().cycle());
            let model = Model { now: Cell::new(0), written, delays, hot_keys: HotKeys::new(0) };
            let get = |&key: &u8| (Request::new(vec!["GET".into(), vec![key].into()]).unwrap(), Cell::new(None));
            let waiting = Vec::from_iter(keys.iter().map(get));
            let reads = Vec::from_iter(waiting.iter().map(|(request, watermark)| Read { request, watermark }));
            let mut all = pin!(async {
                prepare(&model, &reads, model.ask(b"other")).await;
                let (began, mut replies) = (model.now.get(), Vec::new());
                while replies.len() < reads.len() {
                    replies.extend(run(&model, &reads[replies.len()..], usize::MAX).await);
                    crate::limits::task::until(|| !model.is_evicted()).await;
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
