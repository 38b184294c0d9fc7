//! What a mender remembers from one term to the next. Nothing is lost without it but time.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fabric::{BootId, Time};
use layout::{Bucket, Map, PartitionId, PoolId, Stamp};
use protocol::{CatchUp, Replica};

use crate::config::Report;

/// The part that the catalog keeps too.
#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
struct Memo {
    pool: PoolId,
    addresses: Vec<String>,
    stamps: Vec<Stamp>,
}

/// One replica of one partition.
pub type Target = (PartitionId, Replica);

#[derive(Default)]
pub struct Memory {
    seeds: Vec<String>,
    memo: RefCell<Memo>,
    /// When each box's current boot was first seen.
    booted: RefCell<BTreeMap<String, (BootId, Time)>>,
    /// For each box that does not answer, when the first and the last failed attempt began.
    absent: RefCell<BTreeMap<String, (Time, Time)>>,
    pub report: RefCell<Report>,
    /// The pool that the two fields below speak of.
    pool_of_jobs: Cell<PoolId>,
    /// Where the light and the deep scrub go on.
    pub scrub_cursors: [Cell<Bucket>; 2],
    /// How far each replica has caught up. Only a restart of its own box voids that.
    pub catch_ups: RefCell<BTreeMap<Target, CatchUp>>,
}

impl Memory {
    pub fn new(seeds: &[String]) -> Memory {
        Memory { seeds: seeds.to_vec(), ..Memory::default() }
    }

    /// Every address at which a box of the pool may be.
    pub fn addresses(&self) -> BTreeSet<String> {
        self.seeds.iter().chain(&self.memo.borrow().addresses).cloned().collect()
    }

    /// The members of the last known map, or else the seeds.
    pub fn members(&self) -> Vec<String> {
        let known = &self.memo.borrow().addresses;
        if known.is_empty() { self.seeds.clone() } else { known.clone() }
    }

    /// The highest stamp that each box of this pool is known to have had.
    pub fn stamps(&self, pool: PoolId) -> Vec<Stamp> {
        let memo = self.memo.borrow();
        if memo.pool == pool { memo.stamps.clone() } else { Vec::new() }
    }

    /// Returns the bytes for the catalog to keep.
    pub fn note_down(&self, map: &Map, stamps: Vec<Stamp>) -> Vec<u8> {
        let addresses = map.members().map(|(_, member)| member.address.clone()).collect();
        self.memo.replace(Memo { pool: map.pool(), addresses, stamps });
        layout::seal(&*self.memo.borrow())
    }

    /// Takes in what the catalog has kept, which may be older than what this mender knows.
    pub fn recall(&self, sealed: &[u8]) {
        let Some(mut memo) = layout::unseal::<Memo>(sealed) else { return };
        for (stamp, known) in memo.stamps.iter_mut().zip(self.stamps(memo.pool)) {
            *stamp = known.max(*stamp);
        }
        self.memo.replace(memo);
    }

    /// A proof of catching up names only a generation, and the next pool on these boxes has the same ones.
    pub fn keep_only_jobs_of(&self, pool: PoolId) {
        if self.pool_of_jobs.replace(pool) != pool {
            self.catch_ups.take();
            self.scrub_cursors.iter().for_each(|cursor| cursor.set(Bucket::default()));
        }
    }

    pub fn note_answer(&self, address: &str, boot: BootId, now: Time) {
        let mut booted = self.booted.borrow_mut();
        if booted.get(address).is_none_or(|&(known, _)| known != boot) {
            booted.insert(address.into(), (boot, now));
        }
    }

    /// When the box's current boot was first seen.
    pub fn booted_at(&self, address: &str) -> Time {
        self.booted.borrow().get(address).map_or(Time::ZERO, |&(_, at)| at)
    }

    pub fn note_presence(&self, address: &str) {
        self.absent.borrow_mut().remove(address);
    }

    /// An attempt to reach the box, which began at `tried_at`, has failed.
    pub fn note_absence(&self, address: &str, tried_at: Time) {
        self.absent.borrow_mut().entry(address.into()).or_insert((tried_at, tried_at)).1 = tried_at;
    }

    /// Whether every attempt to reach a box has failed for `span`, counted from no earlier than `from`.
    pub fn has_been_absent(&self, address: &str, from: Time, span: Duration) -> bool {
        self.absent.borrow().get(address).is_some_and(|&(first, last)| last >= first.max(from) + span)
    }
}
