//! The mender: a compute-side worker that is never on the path of a get or a put.
//!
//! One mender leads for a **term**, which begins with an election on the boxes' labels (`council`, `canvass`, `examine`, `session`).
//! It then runs these duties side by side, until it loses its majority:
//!
//! | module | duty |
//! |---|---|
//! | `admit`, `vet`, `surpass`, `forgotten` | finds boxes that are back, and lets them in |
//! | `tick`, `lists` | turns each notch's page, keeps its notes, and chooses its witnesses |
//! | `activate` | fences old generations, and activates replicas |
//! | `slow`, `pace` | finds a third box that is too slow to wait for |
//! | `tally` | gathers the proofs of the workers, and reports on their progress |
//! | `relocate`, `placement` | starts and abandons moves, which also rebuild lost replicas, and changes the voters |
//! | `refound` | gives a second replica to a partition that an operator has left with fewer |
//! | `grow`, `widen` | doubles the index when it gets crowded |
//! | `stand_in` | sweeps a box whose reserves run out while meta is down |
//! | `requests`, `salvage` | does what operators ask |
//!
//! Leading or not, each of its threads is a **worker**. The workers of all menders share these jobs:
//!
//! | module | job |
//! |---|---|
//! | `worker`, `tasks`, `catch_up`, `window` | takes restarted and new replicas through their buckets |
//! | `bear` | splits buckets while the index doubles |
//! | `patrol`, `scrub` | finds and repairs damage, and raises replicas that lag |
//! | `patrol`, `reap` | deletes keys that have expired |
//!
//! They share the operator's `cap`. The mender changes a bucket only through the steps of the `replica` crate, as a server does.

mod abandoned;
mod absence;
mod activate;
pub mod admin;
mod admit;
mod bear;
mod canvass;
mod cap;
pub mod catalog;
mod catch_up;
mod config;
mod council;
mod deeds;
mod disowned;
mod examine;
mod forgotten;
mod grow;
mod handover;
mod jobs;
mod kit;
mod leader;
mod lists;
mod memory;
mod missed;
mod outliers;
mod pace;
mod patrol;
mod placement;
mod reap;
mod refill;
mod refound;
mod relocate;
mod requests;
mod salvage;
mod scrub;
mod search;
mod session;
mod setback;
mod slow;
mod spare_slots;
mod stand_in;
mod surpass;
mod tally;
mod tasks;
mod third_notes;
mod tick;
mod vet;
mod wall;
mod widen;
mod window;
mod worker;
mod wreck;
mod write_off;

use std::convert::Infallible;
use std::rc::Rc;

use fabric::Host;
use futures::FutureExt;
use futures::future::{LocalBoxFuture, join_all};
use futures::stream::{FuturesUnordered, StreamExt};
use layout::Term;

pub use crate::catalog::Catalog;
pub use crate::config::{Config, Report};
use crate::council::{Council, Latecomers};
use crate::leader::Leader;
pub use crate::lists::witness_boxes_needed;
use crate::memory::Memory;
use crate::session::Identity;
use crate::setback::Setback;
pub use crate::worker::Crew;
use crate::worker::Worker;

/// A leader resigns once its elections have failed for this many times its patience.
const RESIGN_AFTER_PATIENCES: u32 = 2;

pub struct Mender {
    host: Rc<dyn Host>,
    catalog: Rc<dyn Catalog>,
    config: Config,
    memory: Memory,
    /// That of this thread. Its node also runs the leader's steps, and keeps its leases from term to term.
    worker: Worker,
}

impl Mender {
    pub fn new(host: Rc<dyn Host>, addresses: &[String], catalog: Rc<dyn Catalog>, config: Config) -> Mender {
        let worker = Worker::new(host.clone(), Crew::new(addresses, config.clone()));
        Mender { host, catalog, config, memory: Memory::default(), worker }
    }

    pub fn report(&self) -> Report {
        self.worker.crew.counts.complete(self.memory.report.borrow().clone())
    }

    /// Like [`admin::compare`], with the leases that this mender has anyway.
    pub async fn compare(&self, buckets_max: u64) -> admin::Comparison {
        match self.worker.node() {
            Some(node) => admin::compare_on(&node, buckets_max).await,
            None => admin::Comparison::default(),
        }
    }

    /// What each of its other [threads](Config::threads) needs.
    pub fn crew(&self) -> Crew {
        self.worker.crew.clone()
    }

    /// Runs for ever.
    pub fn run(&self) -> LocalBoxFuture<'_, ()> {
        Box::pin(async move {
            // A leader gets the map from its election.
            let find_pool = self.worker.find_pool(|| !self.catalog.leads());
            let report = admin::report_failures(&*self.host, &*self.catalog, || self.worker.addresses());
            let leads = || self.catalog.leads();
            let parts = [
                self.campaign().boxed_local(),
                find_pool.boxed_local(),
                self.worker.work(true, &leads).boxed_local(),
                report.boxed_local(),
            ];
            FuturesUnordered::from_iter(parts).next().await;
        })
    }

    /// Leads whenever the catalog says so.
    async fn campaign(&self) {
        let (mut said, mut latecomers) = (String::new(), Latecomers::default());
        loop {
            self.catalog.campaign().await;
            if let Some(memo) = self.catalog.load().await {
                self.memory.recall(&memo);
            }
            let mut failing_since = self.host.now();
            while self.catalog.leads() {
                let Err(setback) = self.lead(&latecomers).await;
                let has_led = std::mem::take(&mut self.memory.report.borrow_mut().leading);
                self.memory.report.borrow_mut().clock_disagrees = false;
                if std::mem::replace(&mut said, setback.to_string()) != said {
                    tracing::info!(%setback, "holding a new election");
                }
                latecomers = latecomers.after_failure();
                if has_led {
                    (failing_since, latecomers) = (self.host.now(), Latecomers::default());
                } else if self.host.now() > failing_since + self.config.patience * RESIGN_AFTER_PATIENCES {
                    // A standby may reach boxes that this mender does not. If there is none, it soon leads again.
                    self.catalog.resign();
                }
                match setback {
                    Setback::Deposed => self.wait_for_rival().await,
                    // An operator's `restore` may be at work, and each election takes its sessions.
                    Setback::Outdated(_) => self.host.sleep(self.config.patience).await,
                    _ => {}
                }
                self.host.sleep(self.host.jitter(self.config.round_every)).await;
            }
        }
    }

    /// Two menders with different catalogs would depose each other for ever. So the one that has lost waits for as long
    /// as the other goes on ticking, which it can only while it has a majority.
    async fn wait_for_rival(&self) {
        const LOOKS: u32 = 4;
        let span = self.config.patience * 2 + self.config.quiet_round_every + self.config.tick_every();
        let (mut highest, mut unchanged) = (self.heartbeat().await, 0);
        while self.catalog.leads() && unchanged < LOOKS {
            self.host.sleep(span / LOOKS).await;
            let beat = self.heartbeat().await;
            unchanged = if beat > highest { 0 } else { unchanged + 1 };
            highest = highest.max(beat);
        }
    }

    /// On the voters that answer. It takes no session, which would depose the leader.
    async fn heartbeat(&self) -> Option<(Term, u64)> {
        let read = async |address: &str| {
            let link = self.host.connect(address).await.ok()?;
            let visit = admin::visit(&*self.host, &link, Identity::read(&link));
            Some(
                self.host.unless_silent(&link, self.config.patience, visit).await?.ok()?.nameplate?.heartbeat,
            )
        };
        join_all(self.memory.voters().iter().map(|address| read(address))).await.into_iter().flatten().max()
    }

    /// Leads for one term.
    async fn lead(&self, latecomers: &Latecomers) -> Result<Infallible, Setback> {
        self.memory.seeds.replace(self.worker.addresses());
        let council = Council::elect(&self.host, &self.config, &self.memory, latecomers).await?;
        admit::begin_term(&council, &self.config, &self.memory, &*self.catalog).await?;
        let map = council.map();
        tracing::info!(term = council.term.0, map = map.version.0, "leading");
        let node = self.worker.node_with((*map).clone());

        let leader = &Leader::new(&self.config, &self.memory, &*self.catalog, council, node);
        let kit = kit::Kit {
            node: &leader.node,
            config: &self.config,
            counts: &self.worker.crew.counts,
            leads: &|| true,
        };
        let duties = [
            leader.keep_majority().boxed_local(),
            leader.keep_labels().boxed_local(),
            leader.keep_memo().boxed_local(),
            leader.keep_heeding_pleas().boxed_local(),
            admit::seek_absent(leader).boxed_local(),
            admit::run(leader).boxed_local(),
            vet::run(leader).boxed_local(),
            activate::keep_fencing(leader).boxed_local(),
            activate::run(leader).boxed_local(),
            handover::run(leader).boxed_local(),
            slow::run(leader).boxed_local(),
            third_notes::run(leader).boxed_local(),
            tick::run(leader).boxed_local(),
            tally::run(leader).boxed_local(),
            refill::run(leader).boxed_local(),
            relocate::run(leader).boxed_local(),
            grow::run(leader).boxed_local(),
            requests::run(leader).boxed_local(),
            stand_in::run(leader).boxed_local(),
            scrub::mend_reported(leader, kit).boxed_local(),
        ];
        let mut duties: FuturesUnordered<_> = duties.into_iter().collect();
        let setback = duties.next().await.expect("there are duties");
        if leader.council.has_been_deposed() {
            return Err(Setback::Deposed);
        }
        Err(setback)
    }
}
