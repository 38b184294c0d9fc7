//! What the workers had heard when they marked their ranges as finished.
//!
//! A finished range outlives its worker and its leader. So a later leader may activate a replica on the word of the
//! work board, without having reached the other replicas itself.

use std::cell::RefCell;
use std::collections::BTreeMap;

use fabric::Time;
use fabric::wire::Verb;
use layout::{Map, TaskState, WorkBoard};

use crate::anatomy::{Place, ReplicaFacts};
use crate::machine::{Access, ModelBox};

/// By box: when a verb of one mender last reached it.
type Reach = BTreeMap<String, Time>;

#[derive(Default)]
pub struct Boards {
    /// By mender.
    reaches: RefCell<BTreeMap<String, Reach>>,
    /// By boot id and the address of a range's word: the reach of the mender that finished it, at that moment.
    finished: RefCell<BTreeMap<(u64, u64), Reach>>,
}

impl Boards {
    /// Takes in a verb of a mender.
    pub fn note(&self, &Access { sender, target, verb, .. }: &Access, place: Place, now: Time) {
        let mut reaches = self.reaches.borrow_mut();
        let reach = reaches.entry(sender.name.clone()).or_default();
        reach.insert(target.address.clone(), now);
        let (Verb::Cas { address, expected, new, .. }, Place::WorkBoard) = (verb, place) else { return };
        if target.word(address) != expected {
            return;
        }
        let range = (target.greeting().boot.0, address);
        if new >> 61 == TaskState::Finished as u64 {
            self.finished.borrow_mut().insert(range, reach.clone());
        } else {
            self.finished.borrow_mut().remove(&range);
        }
    }

    /// Whether every range of a replica on `model` is finished, each by a worker that had reached the box at `other`
    /// since `model` started.
    pub fn have_heard(&self, map: &Map, replica: &ReplicaFacts, model: &ModelBox, other: &str) -> bool {
        let board = WorkBoard::of(model.greeting(), &map.geometry);
        let buckets = map.buckets(replica.owner.partition);
        let range_buckets = map.mending.range_buckets.max(buckets.div_ceil(board.ranges_max));
        let finished = self.finished.borrow();
        (0..u64::from(buckets.div_ceil(range_buckets))).all(|index| {
            let reach = finished.get(&(model.greeting().boot.0, board.row(replica.array) + index * 8));
            reach.and_then(|reach| reach.get(other)) >= Some(&model.booted_at.get())
        })
    }
}
