//! The mender: a compute-side worker that is never on the path of a get or a put.
//!
//! One mender leads for a **term**, which begins with an election on the boxes' labels (`election`, `boxes`).
//! It then runs these duties side by side, until it loses its majority:
//!
//! | module | duty |
//! |---|---|
//! | `rejoin` | finds boxes that are back, lets them in, fences old generations and activates replicas |
//! | `membership` | starts and ends moves, which also rebuild lost replicas, chooses voters and witnesses, and takes operators' requests |
//! | `growth` | doubles the index when it gets crowded |
//! | `repair` | salvages what is lost, and sweeps a box whose reserves run out while meta is down |
//!
//! Leading or not, each of its threads is a **worker**. The workers of all menders share the jobs in `worker`: they take restarted and
//! new replicas through their buckets, split buckets, repair damage and delete keys that have expired. `plan` says what is due.
//!
//! They share the operator's `cap`. The mender changes a bucket only through the steps of the `replica` crate, as a server does.

pub mod admin;
mod boxes;
pub mod catalog;
mod config;
mod election;
mod growth;
mod jobs;
mod membership;
mod plan;
mod rejoin;
mod repair;
mod setback;
mod wall;
mod worker;

use std::convert::Infallible;
use std::rc::Rc;

use fabric::Host;
use futures::FutureExt;
use futures::future::{LocalBoxFuture, join_all};
use futures::stream::{FuturesUnordered, StreamExt};
use layout::Term;

use crate::boxes::session::Identity;
pub use crate::catalog::Catalog;
pub use crate::config::{Config, Report};
use crate::election::council::{Council, Latecomers};
use crate::election::leader::Leader;
use crate::election::memory::Memory;
pub use crate::plan::lists::witness_boxes_needed;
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
        rejoin::admit::begin_term(&council, &self.config, &self.memory, &*self.catalog).await?;
        let map = council.map();
        tracing::info!(term = council.term.0, map = map.version.0, "leading");
        let node = self.worker.node_with((*map).clone());

        let leader = &Leader::new(&self.config, &self.memory, &*self.catalog, council, node);
        let kit = worker::kit::Kit {
            node: &leader.node,
            config: &self.config,
            counts: &self.worker.crew.counts,
            leads: &|| true,
            tied_in: &self.worker.tied_in,
        };
        let duties = [
            leader.keep_majority().boxed_local(),
            leader.keep_labels().boxed_local(),
            leader.keep_memo().boxed_local(),
            leader.keep_heeding_pleas().boxed_local(),
            rejoin::admit::seek_absent(leader).boxed_local(),
            rejoin::admit::run(leader).boxed_local(),
            membership::vet::run(leader).boxed_local(),
            rejoin::activate::keep_fencing(leader).boxed_local(),
            rejoin::activate::run(leader).boxed_local(),
            membership::handover::run(leader).boxed_local(),
            rejoin::slow::run(leader).boxed_local(),
            rejoin::third_notes::run(leader).boxed_local(),
            membership::tick::run(leader).boxed_local(),
            membership::tally::run(leader).boxed_local(),
            rejoin::refill::run(leader).boxed_local(),
            membership::relocate::run(leader).boxed_local(),
            membership::retire::run(leader).boxed_local(),
            growth::grow::run(leader).boxed_local(),
            membership::requests::run(leader).boxed_local(),
            repair::stand_in::run(leader).boxed_local(),
            repair::stand_in::look_ahead(leader).boxed_local(),
            worker::tethers::record(leader, kit).boxed_local(),
            growth::crumbs::run(leader).boxed_local(),
            worker::scrub::mend_reported(leader, kit).boxed_local(),
        ];
        let mut duties: FuturesUnordered<_> = duties.into_iter().collect();
        let setback = duties.next().await.expect("there are duties");
        if leader.council.has_been_deposed() {
            return Err(Setback::Deposed);
        }
        Err(setback)
    }
}
