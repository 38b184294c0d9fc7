//! What a mender remembers from one term to the next. Nothing is lost without it but time.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fabric::{BootId, Time};
use layout::{Map, MapVersion, PoolId};
use protocol::History;

use crate::config::Report;
use crate::election::absence::{Absence, Attempt};

/// The part that the catalog keeps too.
#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
struct Memo {
    pool: PoolId,
    history: History,
    addresses: Vec<String>,
    voters: Vec<String>,
    /// Of the latest map that is known to have been agreed.
    version: MapVersion,
}

#[derive(Default)]
pub struct Memory {
    /// The boxes that this mender knows without its catalog.
    pub seeds: RefCell<Vec<String>>,
    memo: RefCell<Memo>,
    /// When each box's current boot was first seen.
    booted: RefCell<BTreeMap<String, (BootId, Time)>>,
    absent: RefCell<BTreeMap<String, Absence>>,
    /// The boxes on which heirs have been seen that the map has yet to follow.
    pub with_heirs: RefCell<BTreeSet<String>>,
    pub report: RefCell<Report>,
}

impl Memory {
    /// Every address at which a box of the pool may be.
    pub fn addresses(&self) -> BTreeSet<String> {
        self.seeds.borrow().iter().chain(&self.memo.borrow().addresses).cloned().collect()
    }

    /// The voters of the last known map, or else the seeds.
    pub fn voters(&self) -> Vec<String> {
        let known = &self.memo.borrow().voters;
        if known.is_empty() { self.seeds.borrow().clone() } else { known.clone() }
    }

    /// The latest map that is known to have been agreed in the pool and the history of `map`. `None` if a restore is known
    /// to have given that history up.
    pub fn agreed(&self, map: &Map) -> Option<MapVersion> {
        let memo = self.memo.borrow();
        if memo.pool != map.pool() || memo.history < map.history {
            return Some(MapVersion::default());
        }
        (memo.history == map.history).then_some(memo.version)
    }

    /// Whether that map has no box which `map` lacks.
    pub fn knows_only_boxes_of(&self, map: &Map) -> bool {
        self.memo.borrow().addresses.iter().all(|address| map.find_any(address).is_some())
    }

    /// Returns the bytes for the catalog to keep.
    pub fn note_down(&self, map: &Map) -> Vec<u8> {
        let addresses = map.addresses().map(|(_, address)| address.clone()).collect();
        let voters = map.voters.all().iter().filter_map(|it| Some(map.member(it)?.address.clone())).collect();
        self.memo.replace(Memo {
            pool: map.pool(),
            history: map.history,
            addresses,
            voters,
            version: map.version,
        });
        layout::seal(&*self.memo.borrow())
    }

    /// Takes in what the catalog has kept, which may be older than what this mender knows.
    pub fn recall(&self, sealed: &[u8]) {
        let Some(mut memo) = layout::unseal::<Memo>(sealed) else { return };
        let known = self.memo.take();
        if known.pool == memo.pool {
            (memo.history, memo.version) = (memo.history, memo.version).max((known.history, known.version));
        }
        self.memo.replace(memo);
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

    /// The box has answered. Its absences so far still count.
    pub fn note_presence(&self, address: &str, now: Time) {
        self.absent.borrow_mut().get_mut(address).into_iter().for_each(|absence| absence.note_answer(now));
    }

    /// The box serves, and all of its replicas are active.
    pub fn note_recovery(&self, address: &str) {
        self.absent.borrow_mut().remove(address);
    }

    pub fn note_absence(&self, address: &str, failed: Attempt, now: Time) {
        self.absent.borrow_mut().entry(address.into()).or_default().note_failure(failed, now);
    }

    /// Whether a box is out now, and has been for `span` in all, counted from no earlier than `from`.
    pub fn has_been_absent(&self, address: &str, from: Time, span: Duration) -> bool {
        self.absent.borrow().get(address).is_some_and(|absence| absence.has_lasted(from, span))
    }
}
