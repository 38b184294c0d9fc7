use layout::{Member, Site};

use super::*;
use crate::plan::placement::tests::new_map;
use crate::plan::placement::{Move, moves, racks, shares_a_rack};

/// A pool of equal boxes, which are dealt out to three racks.
struct Model {
    map: Map,
    replica_bytes: u64,
    gone: BoxSet,
}

impl Model {
    fn new(boxes: usize, percent: u64) -> Model {
        let map = new_map(&Vec::from_iter((0..boxes).map(|index| (index % 3, 64 << 20))));
        let mut model = Model { map, replica_bytes: 0, gone: BoxSet::EMPTY };
        model.fill(percent);
        model
    }

    /// As full as each box would be if none were gone.
    fn fill(&mut self, percent: u64) {
        let capacity_bytes = self.map.geometry.plan(64 << 20).unwrap().capacity_bytes();
        self.replica_bytes = capacity_bytes * percent / 100 / 48;
    }

    fn weights(&self) -> Weights {
        Weights::of(&self.map, |box_id| (!self.gone.contains(box_id)).then_some(self.replica_bytes))
    }

    /// Does what the mender would, until nothing is left. Returns how many moves that took.
    fn settle(&mut self) -> usize {
        let gone = self.gone;
        let presence = |box_id| if gone.contains(box_id) { Presence::Gone } else { Presence::Here };
        let mut count = 0;
        loop {
            for (id, guest) in to_shed(&self.map, &presence, &self.weights()) {
                self.map.partition_mut(id).membership.give_up(guest);
            }
            let moves = moves(&self.map, presence, &self.weights());
            count += moves.len();
            assert!(count < 10_000, "the moves go round in a circle");
            if moves.is_empty() {
                return count;
            }
            for Move { partition: id, position, to } in moves {
                let old = self.map.partition(id);
                let site = |at| {
                    if at == position {
                        Site { box_id: to, ..Site::default() }
                    } else {
                        old.site(at).unwrap()
                    }
                };
                let mut new = Partition::new(Replica::POSITIONS.map(site));
                for at in Replica::POSITIONS {
                    let berth = old.distant_berth(at).or(absent_berth(&self.map, old, at, &presence));
                    new.set_berth(at, berth.filter(|&berth| berth != site(at).box_id));
                }
                *self.map.partition_mut(id) = new;
            }
        }
    }

    fn short_partitions(&self) -> usize {
        self.map.partitions.iter().filter(|it| it.on(|box_id| !self.gone.contains(box_id)).len() < 3).count()
    }

    fn is_over(&self, percent: u64) -> bool {
        let (weights, replicas) = (self.weights(), |box_id| self.map.replicas_on(box_id).count() as u32);
        self.map
            .members()
            .any(|(id, _)| !self.gone.contains(id) && weights.exceeds(id, replicas(id), percent))
    }

    fn places(&self) -> Vec<Vec<BoxId>> {
        self.map.partitions.iter().map(|it| it.replicas().map(|(_, site)| site.box_id).collect()).collect()
    }

    /// Returns the new box.
    fn replace(&mut self, old: BoxId, rack: &str) -> BoxId {
        let new = Member { rack: rack.into(), ..self.map.member(old).unwrap().clone() };
        let heir = BoxId(self.map.boxes.len() as u8);
        self.map.boxes.push(Some(new));
        bequeath(&mut self.map, old, Some(heir));
        heir
    }
}

/// One box, two of a rack, and the whole rack, in pools of several sizes and fills.
fn each_loss(check: impl Fn(Model, BoxSet)) {
    for (boxes, percents) in [(6, &[10, 52, 70][..]), (9, &[10, 40, 60, 78]), (24, &[52, 70])] {
        for &percent in percents {
            let rack = racks(&Model::new(boxes, 0).map)[0];
            for count in [1, 2, rack.len()] {
                check(Model::new(boxes, percent), rack.iter().take(count).collect());
            }
        }
    }
}

#[test]
fn a_loss_is_rebuilt_in_full_exactly_when_that_was_forecast_and_fills_no_box() {
    each_loss(|mut model, lost| {
        let forecast = model.weights().could_rebuild(&model.map, model.map.members_that(|_, _| true), lost);
        model.gone = lost;
        model.settle();
        assert_eq!(forecast, Some(model.short_partitions() == 0));
        assert!(!model.is_over(HOSTING_PERCENT));
    });
}

#[test]
fn guests_make_way_as_the_pool_fills_up_and_no_other_replica_does() {
    each_loss(|mut model, lost| {
        model.gone = lost;
        let hit = model.short_partitions();
        for percent in [0, 79, 83, 95] {
            model.settle();
            model.fill(percent);
            model.settle();
            assert!(!model.is_over(SHEDDING_PERCENT.max(percent)) && model.short_partitions() <= hit);
        }
        assert_eq!(model.short_partitions(), hit);
    });
}

#[test]
fn every_replica_goes_back_when_its_box_is_back() {
    each_loss(|mut model, lost| {
        let before = model.places();
        model.gone = lost;
        let rebuilt = model.settle();
        model.gone = BoxSet::EMPTY;
        assert!(model.settle() <= rebuilt && model.places() == before);
    });
}

#[test]
fn boxes_that_are_replaced_one_by_one_are_each_emptied_and_leave_the_same_triples() {
    each_loss(|mut model, lost| {
        let mut expected = model.places();
        model.gone = lost;
        model.settle();
        for old in lost.iter() {
            let heir = model.replace(old, "rack0");
            model.settle();
            assert_eq!(model.map.replicas_on(old).count(), 0);
            expected.iter_mut().flatten().filter(|it| **it == old).for_each(|it| *it = heir);
        }
        let racks = racks(&model.map);
        assert!(!model.map.partitions.iter().any(|it| shares_a_rack(it, &racks)));
        assert!(model.places() == expected);
    });
}

#[test]
fn a_full_box_keeps_its_own_replicas_when_its_heir_dies() {
    let mut model = Model::new(6, 88);
    let heir = model.replace(BoxId(0), "rack0");
    model.gone = BoxSet::EMPTY.with(heir);
    model.settle();
    assert_eq!(model.short_partitions(), 0);
}

#[test]
fn a_smaller_heir_inherits_only_its_share() {
    let mut model = Model::new(9, 40);
    model.map.boxes.push(model.map.boxes[0].clone().map(|it| Member { region_bytes: 16 << 20, ..it }));
    bequeath(&mut model.map, BoxId(0), Some(BoxId(9)));
    let is_inherited = |it: &&Partition| Replica::POSITIONS.into_iter().any(|at| it.berth(at) == BoxId(9));
    assert_eq!(model.map.partitions.iter().filter(is_inherited).count(), 12);
}

#[test]
fn no_rack_gets_a_second_replica_for_boxes_that_others_still_reach() {
    let model = Model::new(6, 10);
    let presence = |box_id: BoxId| if box_id.0.is_multiple_of(3) { Presence::CutOff } else { Presence::Here };
    assert_eq!(moves(&model.map, presence, &model.weights()), []);
}
