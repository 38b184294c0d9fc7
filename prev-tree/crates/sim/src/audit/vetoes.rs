//! The vetoes that servers have got against moves. Unlike the boxes, this forgets none.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use fabric::wire::Verb;
use layout::{Array, Map, PartitionId, RulingWord, WorkBoard};
use protocol::{Generation, Replica, Ruling};

use crate::anatomy::Anatomy;
use crate::machine::Access;

#[derive(Default)]
pub struct Vetoes {
    /// The boxes that have vetoed each pass.
    vetoes: RefCell<BTreeMap<(PartitionId, Generation), BTreeSet<String>>>,
    consents: RefCell<BTreeSet<(PartitionId, Generation)>>,
}

impl Vetoes {
    /// Returns whether the verb sets a ruling.
    pub fn note(&self, &Access { target, verb, .. }: &Access, anatomy: Anatomy) -> bool {
        let Verb::Cas { address, expected, new, .. } = verb else { return false };
        let geometry = &anatomy.plan.geometry;
        let board = WorkBoard::of(target.greeting(), geometry);
        let array = (0..geometry.arrays).map(Array).find(|&array| board.ruling(array) == address);
        let Some(owner) = array.and_then(|array| anatomy.owner(array)) else { return false };
        let word = RulingWord::from_word(new, geometry, owner.partition);
        let Some(word) = word.filter(|_| target.word(address) == expected) else { return false };
        let pass = (owner.partition, word.pass);
        match word.ruling {
            Ruling::Veto => self.vetoes.borrow_mut().entry(pass).or_default().insert(target.address.clone()),
            Ruling::Consent => self.consents.borrow_mut().insert(pass),
        }
    }

    fn is_vetoed(&self, map: &Map, id: PartitionId) -> bool {
        let pass = map.partition(id).membership.pass();
        pass.is_some_and(|pass| self.vetoes.borrow().get(&(id, pass)).is_some_and(|boxes| boxes.len() >= 2))
    }

    /// Whether a mender has begun to end a partition's move, so that a veto may come too late.
    pub fn has_consent(&self, map: &Map, id: PartitionId) -> bool {
        map.partition(id).membership.pass().is_some_and(|pass| self.consents.borrow().contains(&(id, pass)))
    }

    /// The map as a server may use it.
    pub fn applied_to(&self, mut map: Map) -> Map {
        for id in (0..map.geometry.partitions).map(PartitionId) {
            if self.is_vetoed(&map, id) {
                map.partition_mut(id).membership.give_up(Replica::Incoming);
            }
        }
        map
    }

    pub fn flaw(&self, map: &Map, before: &Map) -> Option<&'static str> {
        let has_ended = |id| {
            let (was, is) = (before.partition(id), map.partition(id));
            was.membership.moving().is_some_and(|it| is.site(it.position) == was.site(Replica::Incoming))
        };
        let is_next = before.version.0 + 1 == map.version.0;
        let mut vetoed = before.each_partition().map(|(id, _)| id).filter(|&id| self.is_vetoed(before, id));
        (is_next && vetoed.any(has_ended)).then_some("ends a move that was vetoed")
    }
}
