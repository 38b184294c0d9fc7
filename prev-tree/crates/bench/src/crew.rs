//! The load threads. Each connects its share of the servers, and then does as it is told.

use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::stream::{self, StreamExt, TryStreamExt};
use indicatif::ProgressBar;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::sync::{mpsc, oneshot};

use crate::actor::{Actor, Audit, Miss};
use crate::args::Part;
use crate::clock::unix_ms;
use crate::driver::{Plan, Setup, drive};
use crate::keys::mix;
use crate::tally::{Findings, Tally};
use crate::traffic::{Kind, Operation, Traffic};

/// What a thread has in flight while it preloads or audits, and how it bears with failures then.
const CHORES_AT_ONCE: usize = 128;
const CHORE_TRIES_MAX: usize = 50;
const CHORE_PAUSE: Duration = Duration::from_millis(100);
const CHORE_KEYS: u64 = 4096;
const CONNECTS_AT_ONCE: usize = 4;

#[derive(Clone)]
enum Order {
    Preload(Arc<Chore>),
    Run(Arc<Plan>),
    Audit(Audit, Arc<Chore>),
}

/// Keys to go through, which the threads take in batches.
struct Chore {
    next: AtomicU64,
    end: u64,
    progress: ProgressBar,
}

impl Chore {
    fn new(keys: Range<u64>, progress: ProgressBar) -> Arc<Chore> {
        progress.set_length(keys.end - keys.start);
        Arc::new(Chore { next: AtomicU64::new(keys.start), end: keys.end, progress })
    }

    /// Does `work` on this thread's share of the keys, again where it fails.
    async fn run(&self, what: &str, work: impl AsyncFn(u64) -> Result<(), Miss>) -> Result<Vec<Tally>> {
        let batches = std::iter::from_fn(|| {
            let start = self.next.fetch_add(CHORE_KEYS, Ordering::Relaxed);
            let batch = (start < self.end).then(|| start..self.end.min(start + CHORE_KEYS));
            batch.inspect(|batch| self.progress.inc(batch.end - batch.start))
        });
        let persist = async |key| {
            for tries in 1.. {
                match work(key).await {
                    Ok(()) => break,
                    Err(Miss::Wrong(wrong)) => return Ok(Some((key, wrong))),
                    Err(Miss::Failed(failure)) if tries == CHORE_TRIES_MAX => {
                        bail!(
                            "a call failed {tries} times, last with {failure:?}; is the store up, and large enough?"
                        )
                    }
                    Err(Miss::Failed(_)) => tokio::time::sleep(CHORE_PAUSE).await,
                }
            }
            Ok(None)
        };
        let mut outcomes = stream::iter(batches.flatten()).map(persist).buffer_unordered(CHORES_AT_ONCE);
        let mut tally = Tally::default();
        while let Some(outcome) = outcomes.try_next().await? {
            if let Some((key, wrong)) = outcome {
                tally.findings.note(wrong, || format!("{what} {key}"));
            }
        }
        Ok(vec![tally])
    }
}

type Answer = Result<Vec<Tally>>;

pub struct Crew {
    pub setup: Arc<Setup>,
    orders: Vec<mpsc::Sender<(Order, oneshot::Sender<Answer>)>>,
    threads: Vec<JoinHandle<()>>,
    holds_data: bool,
}

/// The answers that the threads owe.
pub struct Pending(Vec<oneshot::Receiver<Answer>>);

impl Pending {
    /// The sum of the threads' tallies, for each phase.
    pub fn wait(self) -> Answer {
        let mut sums: Vec<Tally> = Vec::new();
        for answer in self.0 {
            let tallies = answer.blocking_recv().context("a load thread has died")??;
            sums.resize_with(tallies.len(), Tally::default);
            sums.iter_mut().zip(&tallies).for_each(|(sum, tally)| sum.add(tally));
        }
        Ok(sums)
    }
}

impl Crew {
    /// `connect` is given the numbers of one thread's servers, on that thread.
    pub fn start<A: Actor>(
        setup: Setup,
        connect: impl AsyncFn(Range<usize>) -> Result<Vec<A>> + Send + Sync + 'static,
    ) -> Result<Crew> {
        let (setup, connect) = (Arc::new(setup), Arc::new(connect));
        let mut crew = Crew { setup, orders: Vec::new(), threads: Vec::new(), holds_data: A::HOLDS_DATA };
        let (all, mut connected) = (crew.setup.servers(), Vec::new());
        let count = crew.setup.threads.min(all.len()) as u64;
        for index in 0..count {
            let servers = Part { index, count }.of(all.start as u64..all.end as u64);
            let (setup, connect) = (crew.setup.clone(), connect.clone());
            let ((order, orders), (ready, is_ready)) = (mpsc::channel(1), oneshot::channel());
            let work = async move || match connect(servers.start as usize..servers.end as usize).await {
                Ok(actors) => {
                    let _ = ready.send(Ok(Vec::new()));
                    let random = SmallRng::seed_from_u64(mix(setup.workload.seed) ^ servers.start);
                    obey(setup, actors.into_iter().map(Rc::new).collect(), random, orders).await;
                }
                Err(error) => drop(ready.send(Err(error))),
            };
            let thread = std::thread::Builder::new().name(format!("load-{index}"));
            let core = crew.setup.pin.then_some(index as usize);
            crew.threads.push(thread.spawn(move || {
                core.into_iter().for_each(|core| fabric::tcp::pin_thread(core, 96 << 20));
                fabric::tcp::block_on(work())
            })?);
            crew.orders.push(order);
            connected.push(is_ready);
        }
        Pending(connected).wait()?;
        Ok(crew)
    }

    fn order(&self, order: Order) -> Pending {
        let send = |orders: &mpsc::Sender<_>| {
            let (answer, pending) = oneshot::channel();
            let _ = orders.blocking_send((order.clone(), answer));
            pending
        };
        Pending(self.orders.iter().map(send).collect())
    }

    pub fn preload(&self, progress: ProgressBar) -> Result<()> {
        let keys = if self.holds_data { self.setup.part.of(self.setup.workload.preloaded()) } else { 0..0 };
        self.order(Order::Preload(Chore::new(keys, progress))).wait().map(drop).context("cannot preload")
    }

    pub fn run(&self, plan: Plan) -> Pending {
        self.order(Order::Run(Arc::new(plan)))
    }

    /// Reads back every counter that was used, and all that purchases wrote.
    pub fn audit(&self, progress: ProgressBar) -> Result<Findings> {
        let workload = &self.setup.workload;
        let mut audits = Vec::new();
        if workload.has(|mix| mix.incr) {
            audits.push((Audit::Counter, workload.keys));
        }
        if workload.has(|mix| mix.purchase) {
            let orders = self.setup.inserted.orders();
            audits.extend([
                (Audit::Stock, 1),
                (Audit::Buyer, workload.keys),
                (Audit::Order, orders),
                (Audit::Totals, 1),
            ]);
        }
        let mut findings = Findings::default();
        for (audit, count) in audits {
            progress.reset();
            let tallies = self.order(Order::Audit(audit, Chore::new(0..count, progress.clone()))).wait();
            findings.add(&tallies.context("cannot read the counters back")?[0].findings);
        }
        Ok(findings)
    }
}

impl Drop for Crew {
    fn drop(&mut self) {
        self.orders.clear();
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

/// Connects a thread's servers. Thousands of handshakes at once would time out on boxes that share a core.
pub async fn each<A>(servers: Range<usize>, connect: impl AsyncFn(usize) -> Result<A>) -> Result<Vec<A>> {
    stream::iter(servers).map(|server| connect(server)).buffered(CONNECTS_AT_ONCE).try_collect().await
}

async fn obey<A: Actor>(
    setup: Arc<Setup>,
    actors: Vec<Rc<A>>,
    mut random: SmallRng,
    mut orders: mpsc::Receiver<(Order, oneshot::Sender<Answer>)>,
) {
    // Neighbouring keys go to one server, so that its calls batch. Unless they would then wait for each other.
    let run = if A::KEEPS_ORDER { 1 } else { CHORE_KEYS };
    let actor = |key: u64| &actors[(key / run) as usize % actors.len()];
    let first = Traffic::new(&setup.workload, &setup.workload.phases[0], setup.part);
    let preload = async |key| {
        let value_bytes = first.value_bytes(&mut SmallRng::seed_from_u64(mix(setup.workload.seed) ^ key));
        let operation =
            Operation { kind: Kind::Put, key, order: 0, value_bytes, ttl_ms: None, at_ms: unix_ms() };
        actor(key).perform(&operation).await
    };
    while let Some((order, answer)) = orders.recv().await {
        let _ = answer.send(match order {
            Order::Preload(chore) => chore.run("the preload of key", &preload).await,
            Order::Run(plan) => {
                Ok(drive(setup.clone(), plan, &actors, SmallRng::from_rng(&mut random)).await)
            }
            Order::Audit(audit, chore) => {
                chore
                    .run(&format!("at the end, {audit:?}"), async |key| actor(key).audit(audit, key).await)
                    .await
            }
        });
    }
}
