//! A whole pool of the real client, meta and mender, on the simulated machinery.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use client::Server;
use fabric::{BootId, BoxEntry, Greeting, Host};
use layout::{Map, Plan};
use mender::Mender;
use meta::Meta;

use crate::anatomy::Anatomy;
use crate::audit::{ActivationAudit, Auditor};
use crate::catalog::SharedCatalog;
use crate::exports::keep_exporting;
pub use crate::kinds::Role;
use crate::machine::{Clock, ModelBox, Network, Process, World};
use crate::recipe::{Recipe, ms};
use crate::scans::Scans;
use crate::trace::Tracer;
use crate::workload::{Caller, Workload};

#[derive(Clone)]
pub enum Software {
    Connecting,
    Server(Server),
    Meta(Meta),
    Mender(Rc<Mender>),
}

/// One run of one compute-side process.
pub struct Node {
    pub id: u32,
    pub role: Role,
    pub process: Rc<Process>,
    pub software: RefCell<Software>,
}

/// How often each thing happened.
pub type Counts = BTreeMap<String, u64>;

pub struct Pool {
    pub world: Rc<World>,
    pub network: Rc<Network>,
    pub recipe: Recipe,
    pub plan: Plan,
    pub catalog: Rc<SharedCatalog>,
    pub workload: Workload,
    pub scans: Scans,
    pub auditor: Rc<Auditor>,
    /// The nodes that are alive.
    pub nodes: RefCell<Vec<Rc<Node>>>,
    pub counts: RefCell<Counts>,
    /// While this is set, servers make random calls.
    pub calling: Cell<bool>,
    nodes_started: Cell<u32>,
}

impl Node {
    pub fn caller(&self) -> Option<Caller> {
        let Software::Server(server) = &*self.software.borrow() else { return None };
        Some(Caller { id: self.id, server: server.clone(), process: self.process.clone() })
    }
}

impl Pool {
    pub fn new(world: Rc<World>, recipe: Recipe) -> Rc<Pool> {
        let Recipe { region_bytes, scratch_bytes, lease_slots, on_disk, .. } = recipe;
        let bulk_bytes = if recipe.copies_notes { (region_bytes / 4).next_multiple_of(4096) } else { 0 };
        let (boot, scratch_bytes) = (BootId::default(), scratch_bytes + bulk_bytes);
        let greeting = Greeting { boot, region_bytes, scratch_bytes, bulk_bytes, lease_slots, on_disk };
        let model = |index| ModelBox::new(&world, format!("box{index}"), greeting, recipe.card);
        let witness = |index| ModelBox::new(&world, format!("witness{index}"), greeting, recipe.card);
        let (boxes, witnesses) =
            ((0..recipe.boxes + recipe.spares).map(model), (0..recipe.witness_boxes()).map(witness));
        let network = Network::new(world.clone(), boxes.collect(), witnesses.collect());
        let plan = recipe.geometry.plan(region_bytes).expect("a recipe leaves room for a heap");
        if world.is_traced() {
            network.add_observer(Rc::new(Tracer { world: world.clone(), plan }));
        }
        let auditor =
            Rc::new(Auditor::new(world.clone(), plan, network.boxes.clone(), network.witnesses.clone()));
        network.add_observer(Rc::new(ActivationAudit::new(auditor.clone())));
        Rc::new(Pool {
            catalog: SharedCatalog::new(world.clone()),
            workload: Workload::new(auditor.clone(), recipe.mix.clone(), &recipe.client),
            scans: Scans::default(),
            auditor,
            nodes: RefCell::default(),
            counts: RefCell::default(),
            calling: Cell::new(false),
            nodes_started: Cell::new(0),
            world,
            network,
            recipe,
            plan,
        })
    }

    /// Formats the boxes, and starts the metas and menders.
    pub async fn init(self: &Rc<Self>) -> Result<(), String> {
        let entry = |address: &String| BoxEntry { address: address.clone(), rack: self.rack_of(address) };
        let entries: Vec<_> = self.addresses()[..self.recipe.boxes].iter().map(entry).collect();
        let witnesses = Vec::from_iter(self.network.witnesses.iter().map(|model| entry(&model.address)));
        let formatted =
            mender::admin::init_with(self.operator(), &entries, &witnesses, self.recipe.geometry).await;
        formatted.map_err(|error| format!("init failed: {error}"))?;
        if let Some(age) = self.recipe.age {
            self.network.boxes[..self.recipe.boxes]
                .iter()
                .for_each(|model| self.anatomy(model).plant_age(age));
            self.auditor.begin_with(self.map().expect("the pool has been formatted"));
        }
        (0..self.recipe.metas).for_each(|_| drop(self.start(Role::Meta)));
        (0..self.recipe.menders).for_each(|_| drop(self.start(Role::Mender)));
        Ok(())
    }

    /// Every box, as a pool file that is kept up to date would list them.
    pub fn addresses(&self) -> Vec<String> {
        self.network.boxes.iter().map(|model| model.address.clone()).collect()
    }

    pub fn rack_of(&self, address: &str) -> String {
        let index = self.network.boxes.iter().position(|model| model.address == address);
        let is_extra = |index| self.recipe.has_larger_first_rack && index + 1 == self.recipe.boxes;
        let rack =
            index.and_then(|index| if is_extra(index) { 0 } else { index }.checked_rem(self.recipe.racks));
        rack.map_or(String::new(), |rack| format!("rack{rack}"))
    }

    pub fn operator(&self) -> Rc<dyn Host> {
        self.network.host(&Process::new("operator", Clock::TRUE))
    }

    pub fn anatomy<'a>(&'a self, model: &'a ModelBox) -> Anatomy<'a> {
        Anatomy { model, plan: &self.plan }
    }

    pub fn count(&self, what: &str, times: u64) {
        *self.counts.borrow_mut().entry(what.into()).or_default() += times;
    }

    pub fn with_role(&self, role: Role) -> Vec<Rc<Node>> {
        self.nodes.borrow().iter().filter(|node| node.role == role).cloned().collect()
    }

    pub fn start(self: &Rc<Self>, role: Role) -> Rc<Node> {
        self.launch(role, &self.recipe)
    }

    pub fn start_meta(self: &Rc<Self>, meta: meta::Config) -> Rc<Node> {
        self.launch(Role::Meta, &Recipe { meta, ..self.recipe.clone() })
    }

    /// Starts a meta or a mender with settings of its own.
    pub fn launch(self: &Rc<Self>, role: Role, recipe: &Recipe) -> Rc<Node> {
        let id = self.nodes_started.get();
        let name = format!("{role:?}{id}").to_lowercase();
        let dice = self.world.dice_of(&format!("clock of {name}"));
        self.nodes_started.set(id + 1);
        let mut clock = Clock {
            rate: if recipe.drift { dice.within(48..=96) as u64 } else { Clock::TRUE.rate },
            wall_skew_ms: dice.within(0..=2 * recipe.wall_skew_ms) as i64 - recipe.wall_skew_ms as i64,
        };
        if let Some((_, off_ms)) = recipe.wrong_clock.filter(|&(its_role, _)| its_role == role)
            && self.nodes.borrow().iter().all(|node| node.process.clock.wall_skew_ms != off_ms)
        {
            clock.wall_skew_ms = off_ms;
        }
        let process = Process::new(name, clock);
        process.machine.set(recipe.machine);
        if recipe.clock_wanders && clock.wall_skew_ms.unsigned_abs() > recipe.wall_skew_ms as u64 {
            self.operator().spawn(Box::pin(self.clone().set_clock_now_and_then(process.clone())));
        }
        let (host, addresses) = (self.network.host(&process), self.addresses());
        let software = match role {
            Role::Server => Software::Connecting,
            Role::Meta => Software::Meta(Meta::new(host.clone(), &addresses, recipe.meta.clone())),
            Role::Mender => {
                let catalog = self.catalog.open(&process);
                Software::Mender(Rc::new(Mender::new(
                    host.clone(),
                    &addresses,
                    catalog,
                    recipe.mender.clone(),
                )))
            }
        };
        let node = Rc::new(Node { id, role, process, software: RefCell::new(software.clone()) });
        self.nodes.borrow_mut().push(node.clone());
        let (pool, started) = (self.clone(), node.clone());
        host.spawn(Box::pin(async move {
            match software {
                Software::Meta(meta) => meta.run().await,
                Software::Mender(mender) => mender.run().await,
                _ => pool.serve(&started).await,
            }
        }));
        node
    }

    /// While calls go on, sets a wrong clock right, and wrong again: by a jump, or by steps within the tolerance.
    async fn set_clock_now_and_then(self: Rc<Self>, process: Rc<Process>) {
        let (world, wrong_ms) = (&self.world, process.clock.wall_skew_ms);
        let dice = world.dice_of(&format!("clock of {}", process.name));
        while process.is_alive() {
            world.sleep(dice.up_to(ms(300))).await;
            if !self.calling.get() {
                continue;
            }
            let from_ms = process.stepped_ms.get();
            let by_ms = if from_ms == 0 { -wrong_ms } else { wrong_ms };
            let steps = dice.pick(&[1, 1000]);
            self.count("wrong clocks set", 1);
            for step in 1..=steps {
                process.stepped_ms.set(from_ms + by_ms * step / steps);
                world.sleep(ms(1) / 10).await;
            }
        }
    }

    async fn serve(&self, node: &Node) {
        let (name, hearing) = (&node.process.name, &self.auditor.hearing);
        let has_wrong_clock =
            node.process.clock.wall_skew_ms.unsigned_abs() > self.recipe.wall_skew_ms as u64;
        let server = loop {
            if has_wrong_clock {
                hearing.watch(name);
            }
            let host = self.network.host(&node.process);
            let node_cache = client::NodeCache::new(self.recipe.node_cache_bytes);
            let config = client::Config { node_cache, ..self.recipe.client.clone() };
            match Server::connect(host, &self.addresses(), config).await {
                // Nothing could tell this one that its clock is wrong. So it makes no call, and connects again.
                Ok(_) if hearing.was_alone(name, self.world.now()) => {
                    self.count("lone servers with a wrong clock", 1)
                }
                Ok(server) => break server,
                Err(_) => self.world.sleep(ms(5)).await,
            }
        };
        node.software.replace(Software::Server(server));
        let caller = node.caller().expect("it has just connected");
        let callers = (0..self.recipe.callers_per_server)
            .map(|_| self.workload.keep_calling(&caller, || !self.calling.get()));
        let scans = async {
            if self.recipe.scans {
                self.scans.keep_scanning(&self.world, &caller, &self.calling, self.recipe.servers).await;
            }
        };
        let is_oldest = || self.with_role(Role::Server).first().is_some_and(|it| it.id == caller.id);
        let (goes_on, count) = (|| self.recipe.exports && self.calling.get(), || self.count("exports", 1));
        let exports = keep_exporting(&self.world, &self.workload, &caller, goes_on, is_oldest, count);
        let glances = self.workload.keep_glancing(&caller, || !(self.recipe.scans && self.calling.get()));
        futures::join!(futures::future::join_all(callers), scans, glances, exports);
    }

    pub fn kill(&self, node: &Rc<Node>) {
        self.nodes.borrow_mut().retain(|alive| !Rc::ptr_eq(alive, node));
        self.workload.history.borrow_mut().excuse(node.id);
        self.tally(node);
        self.world.kill(&node.process);
    }

    fn tally(&self, node: &Node) {
        let counts = match node.software.replace(Software::Connecting) {
            Software::Connecting => Vec::new(),
            Software::Server(server) => {
                let stats = server.stats();
                vec![
                    ("view changes", stats.view_changes),
                    ("absorbed puts", stats.absorbed),
                    ("increments combined", stats.combined),
                    ("lost races", stats.lost_races),
                    ("transactions", stats.transactions),
                    ("transactions folded", stats.transactions_folded),
                    ("transactions repeated", stats.transactions_repeated),
                    ("writes in doubt", stats.doubts),
                    ("cache hits", stats.cache_hits),
                    ("writes in pieces", stats.scattered),
                    ("copies skipped", stats.copies_skipped),
                    ("leases lost", stats.leases_lost),
                    ("damage met by servers", stats.damage_found),
                ]
            }
            Software::Meta(meta) => vec![("sweeps", meta.report().iter().map(|report| report.sweeps).sum())],
            Software::Mender(mender) => {
                let report = mender.report();
                vec![
                    ("replicas rejoined", report.replicas_joined),
                    ("ranges caught up", report.ranges_finished),
                    ("repairs", report.repaired),
                    ("keys expired by the mender", report.expired),
                ]
            }
        };
        counts.into_iter().for_each(|(what, times)| self.count(what, times));
    }

    /// The map that a box shows.
    pub fn map_on(&self, model: &ModelBox) -> Option<Map> {
        self.anatomy(model).shown_map()
    }

    /// The newest map that a running box shows.
    pub fn map(&self) -> Option<Map> {
        let version = |model: &&Rc<ModelBox>| self.anatomy(model).shown_version();
        self.map_on(self.network.boxes.iter().filter(|model| model.process().is_alive()).max_by_key(version)?)
    }

    /// Looks every so often until `attempt` succeeds, and gives its last complaint if `limit` passes first.
    pub async fn eventually<T>(
        &self,
        limit: Duration,
        mut attempt: impl AsyncFnMut() -> Result<T, String>,
    ) -> Result<T, String> {
        let began = self.world.now();
        loop {
            match attempt().await {
                Err(_) if self.world.now() - began < limit => {
                    self.world.sleep(ms(10) + (self.world.now() - began) / 8).await
                }
                outcome => return outcome,
            }
        }
    }

    /// Stops every node, so that all is counted and all memory is freed.
    pub fn end(&self) {
        self.nodes.take().iter().for_each(|node| self.tally(node));
        self.count("frames", self.network.frames.get());
        self.count("frames of revoked leases", self.network.refused_frames.get());
        self.network.end();
    }
}
