//! What the duties of one term share.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use fabric::{Host, Time};
use layout::{BoxId, Bucket, Map, MapVersion, Partition, PartitionId};
use protocol::{CaughtUp, Generation, Replica, ReplicaSet};
use replica::{Node, Retry, Signal};

use crate::catalog::Catalog;
use crate::config::Config;
use crate::election::council::Council;
use crate::election::memory::Memory;
use crate::plan::tasks::Target;
use crate::setback::Setback;

/// Labels and array tables are looked over for damage this often.
pub const SCRUB_EVERY_ROUNDS: u32 = 32;

/// A pool is quiet once nothing has changed for this long.
const QUIET_AFTER_ROUNDS: u32 = 20;

/// How far the end of a move has got.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Handover {
    /// This pass is finished.
    Due { pass: Generation },
    /// The boxes have [consented](protocol::Ruling::Consent).
    Ready { generation: Generation, is_read_back: bool },
}

pub struct Leader<'a> {
    pub config: &'a Config,
    pub memory: &'a Memory,
    pub catalog: &'a dyn Catalog,
    pub council: Council,
    /// Runs the steps. It has every map that has been shown.
    pub node: Rc<Node>,
    /// Buckets that servers have found damaged.
    pub damaged: RefCell<BTreeSet<Bucket>>,
    /// When a replica last did not fit on each box.
    pub overflowed: RefCell<BTreeMap<BoxId, Time>>,
    /// When a meta was last seen to reach each box that the leader does not.
    pub overheard_at: RefCell<BTreeMap<BoxId, Time>>,
    /// The boxes that have no free array, because they must keep some that the map no longer names.
    pub without_array: RefCell<BTreeSet<BoxId>>,
    /// Since when each box has given its slots too late for a step, while other replicas wait for them.
    pub slow_since: RefCell<BTreeMap<BoxId, Time>>,
    /// In which generation each partition's third box has been [asked for its notes](crate::rejoin::third_notes).
    pub thirds_asked: RefCell<BTreeMap<PartitionId, Generation>>,
    /// Replicas that cannot catch up for now: see [`protocol::Need::Wait`].
    pub waiting: RefCell<BTreeSet<Target>>,
    /// Replicas whose ranges have all been finished.
    pub caught_up: RefCell<BTreeMap<Target, CaughtUp>>,
    /// The incoming replicas that are about to [take over](crate::membership::handover).
    pub handovers: RefCell<BTreeMap<PartitionId, Handover>>,
    /// The guests that are to [retire](crate::membership::retire), because their room is needed.
    pub unwanted_guests: RefCell<BTreeMap<PartitionId, Replica>>,
    /// In which generation all children of each partition have been found born.
    pub borne: RefCell<BTreeMap<PartitionId, Generation>>,
    /// Raised when some duty may have new work.
    pub changed: Signal,
    /// When something was last seen to be written, changed in the map, or out of order.
    pub stirred_at: Cell<Time>,
}

impl<'a> Leader<'a> {
    pub fn new(
        config: &'a Config,
        memory: &'a Memory,
        catalog: &'a dyn Catalog,
        council: Council,
        node: Rc<Node>,
    ) -> Leader<'a> {
        let (damaged, overflowed, waiting, caught_up, changed) = Default::default();
        let stirred_at = council.host.now().into();
        Leader {
            config,
            memory,
            catalog,
            council,
            node,
            damaged,
            overflowed,
            overheard_at: RefCell::default(),
            without_array: RefCell::default(),
            slow_since: RefCell::default(),
            thirds_asked: RefCell::default(),
            waiting,
            caught_up,
            handovers: RefCell::default(),
            unwanted_guests: RefCell::default(),
            borne: RefCell::default(),
            changed,
            stirred_at,
        }
    }

    pub fn host(&self) -> &(dyn Host + 'static) {
        &*self.council.host
    }

    pub fn is_quiet(&self) -> bool {
        self.host().now() > self.stirred_at.get() + self.config.round_every * QUIET_AFTER_ROUNDS
    }

    /// How long a round lasts at present. All duties begin theirs together, so that they share their frames.
    pub fn beat(&self) -> Duration {
        let Config { round_every, quiet_round_every, .. } = *self.config;
        if self.is_quiet() { quiet_round_every.max(round_every) } else { round_every }
    }

    pub async fn next_beat(&self) {
        self.host().sleep_to_beat(self.beat()).await;
    }

    /// The attempts at one bucket.
    pub fn retry(&self, bucket: Bucket) -> Retry {
        Retry::mending(&self.node, bucket, self.config.timeout)
    }

    /// The replicas of a partition whose boxes serve.
    pub fn present(&self, partition: &Partition) -> ReplicaSet {
        partition.on(|box_id| self.council.serving(box_id).is_some())
    }

    /// Agrees on the next map, unless `change` returns false, and only then shows it to the servers.
    pub async fn publish(&self, change: impl FnOnce(&mut Map) -> bool) -> Result<(), Setback> {
        let before = self.council.map().version;
        self.council.agree(change).await?;
        if self.council.map().version != before {
            self.show().await;
        }
        Ok(())
    }

    pub async fn show(&self) {
        self.node.adopt(Map::clone(&*self.council.show().await));
        self.stirred_at.set(self.host().now());
        self.changed.raise();
    }

    /// Ends after a round, or as soon as something has changed since this was called.
    pub fn next_round(&self) -> impl Future<Output = ()> {
        let changed = self.changed.next();
        async move { _ = self.host().timeout(self.host().until_beat(self.beat()), changed).await }
    }

    /// Runs `duty` once in each round, for ever. What fails is tried again.
    pub async fn each_round(&self, mut duty: impl AsyncFnMut() -> Result<(), Setback>) -> Setback {
        loop {
            let next_round = self.next_round();
            match duty().await {
                Ok(()) => next_round.await,
                Err(setback) => {
                    tracing::warn!(%setback, "a job will be tried again");
                    self.host().sleep(self.config.round_every).await;
                }
            }
        }
    }

    /// The one duty that ends, and with it the term.
    pub async fn keep_majority(&self) -> Setback {
        while self.catalog.leads() {
            let before = self.council.kept_ms.get();
            self.council.kept_ms.set(self.node.context.clock.time_for_disks(before));
            if before.is_none() && self.council.kept_ms.get().is_some() {
                // Disks that know no time would let any clock pass after a power loss.
                self.council.sessions().iter().for_each(|(_, session)| session.ticked.set(None));
            }
            if let Err(setback) = self.council.poll().await {
                return setback;
            }
            self.memory.report.borrow_mut().leading = true;
            self.memory.report.borrow_mut().clock_disagrees = self.node.context.clock.disagrees();
            self.memory.report.borrow_mut().term = self.council.term.0;
            self.next_beat().await;
        }
        Setback::Changed("the catalog names another leader")
    }

    /// A duty of its own, because it waits for silent boxes, and the polls must not.
    pub async fn keep_labels(&self) -> Setback {
        loop {
            self.host().sleep(self.config.round_every * SCRUB_EVERY_ROUNDS).await;
            self.council.scrub_labels().await;
        }
    }

    pub async fn keep_heeding_pleas(&self) -> Setback {
        loop {
            let pleas = self.council.heed_pleas().await;
            let ahead = pleas.iter().map(|it| it.0).max().unwrap_or_default();
            // A node that has outlived a restore of the whole pool takes only a map above its own.
            if ahead >= self.council.map().version {
                let leap = |map: &mut Map| {
                    map.version = map.version.max(MapVersion(ahead.0 + 1));
                    true
                };
                // If this fails, the term is over.
                let _ = self.publish(leap).await;
            }
            if let Some(floor) = pleas.iter().filter_map(|it| it.1).max() {
                let _ = self.publish(|map| map.pass_floor(floor)).await;
            }
            self.next_beat().await;
        }
    }

    /// A store may have failed, so each map is stored again at each tick.
    pub async fn keep_memo(&self) -> Setback {
        let mut stored = None;
        loop {
            let (map, now) = (self.council.map(), self.host().now());
            if stored
                .is_none_or(|(version, at)| version != map.version || now >= at + self.config.tick_every())
            {
                stored = Some((map.version, now));
                self.host()
                    .timeout(self.config.round_every, self.catalog.store(self.memory.note_down(&map)))
                    .await;
            }
            self.next_beat().await;
        }
    }
}
