//! The invariant of a list, on every small layout of racks, through every order in which boxes go and come back.

use std::collections::BTreeSet;

use layout::WitnessBox;
use protocol::Witnesses;

use super::*;
use crate::plan::placement::tests::bare_map;

const MEMBERS_MAX: usize = 8;
const GONE_MAX: usize = 3;

/// Each way to put `boxes` in racks of at most `largest`, as the rack of each box.
fn layouts(boxes: usize, largest: usize) -> Vec<Vec<usize>> {
    let with_a_rack_of = |size: usize| {
        layouts(boxes - size, size).into_iter().map(move |rest| [vec![boxes; size], rest].concat())
    };
    if boxes == 0 { vec![Vec::new()] } else { (1..=largest.min(boxes)).flat_map(with_a_rack_of).collect() }
}

fn add_witness(map: &mut Map) {
    let new = WitnessBox { address: String::new(), rack: String::new(), draining: false };
    map.witness_boxes.insert(free_id(map).expect("the pool is small"), new);
}

/// One box of a pool, some of whose other boxes are gone.
#[derive(Clone)]
struct Case {
    map: Map,
    box_id: BoxId,
    gone: BoxSet,
}

impl Case {
    fn list(&self) -> BoxSet {
        self.seats().boxes()
    }

    fn seats(&self) -> List {
        self.map.member(self.box_id).expect("it is a member").witnesses.current()
    }

    fn present(&self) -> BoxSet {
        BoxSet::from_iter(self.map.addresses().map(|it| it.0)).minus(self.gone)
    }

    fn outlasts(&self, lost: BoxSet) -> bool {
        self.seats().can_note(self.list().minus(lost))
    }

    fn other_racks(&self) -> Vec<BoxSet> {
        racks(&self.map).into_iter().filter(|rack| !rack.contains(self.box_id)).collect()
    }

    fn outsiders(&self) -> usize {
        self.other_racks().into_iter().map(|rack| (rack & self.list()).len()).sum()
    }

    /// Changes the list as the leader would, until it is at rest.
    fn settled(mut self) -> Case {
        for _ in 0..4 {
            let next = revise(&self.map, self.box_id, self.present(), |it| self.gone.contains(it));
            if next == self.seats() || !Witnesses::of(self.seats()).join(next).can_note(self.present()) {
                return self;
            }
            self.map.member_mut(self.box_id).expect("it is a member").witnesses = Witnesses::of(next);
        }
        panic!("the list never rests: {self}");
    }
}

impl std::fmt::Display for Case {
    fn fmt(&self, output: &mut std::fmt::Formatter) -> std::fmt::Result {
        let ids = |boxes: BoxSet| Vec::from_iter(boxes.iter().map(|it| it.0));
        let racks = Vec::from_iter(racks(&self.map).into_iter().map(ids));
        let (gone, list) = (ids(self.gone), ids(self.list()));
        write!(output, "in {racks:?} without {gone:?}, box {} has {list:?}", self.box_id.0)
    }
}

/// Calls `check` with a new pool, and with each case that it can come to.
fn for_each_case(check: impl Fn(&Case, &Case)) {
    for layout in (3..=MEMBERS_MAX).flat_map(|boxes| layouts(boxes, boxes)) {
        let mut map = bare_map(&Vec::from_iter(layout.iter().map(|&rack| (rack, 1))));
        while map.addresses().count() <= MEMBERS_MAX && map.witness_boxes.len() <= 2 {
            let firsts = racks(&map).into_iter().filter_map(|rack| rack.iter().next());
            for box_id in firsts.filter(|&it| map.member(it).is_some()) {
                let mut new = Case { map: map.clone(), box_id, gone: BoxSet::EMPTY };
                new.map.member_mut(box_id).expect("it is a member").witnesses =
                    Witnesses::of(choose(&map, box_id, |_| true, |_| false));
                let (mut open, mut seen) = (vec![new.clone()], BTreeSet::new());
                while let Some(case) = open.pop() {
                    if !seen.insert([case.list(), case.gone].map(|it| Vec::from_iter(it.iter()))) {
                        continue;
                    }
                    check(&new, &case);
                    let singles = new.present().without(box_id).iter().map(|it| BoxSet::EMPTY.with(it));
                    let events = singles.chain(new.other_racks());
                    let events = events.flat_map(|boxes| [case.gone | boxes, case.gone.minus(boxes)]);
                    let events = events.filter(|&gone| gone != case.gone && gone.len() <= GONE_MAX);
                    open.extend(events.map(|gone| Case { gone, ..case.clone() }.settled()));
                }
            }
            add_witness(&mut map);
        }
    }
}

#[test]
fn no_death_leaves_a_box_to_the_word_of_its_own_rack() {
    for_each_case(|new, case| {
        assert!(case.outsiders() >= new.outsiders().min(3), "{case}");
        assert!(case.list().len() >= new.list().len().min(3), "{case}");
    });
}

#[test]
fn no_death_gives_another_rack_most_of_a_list() {
    let is_spread = |case: &Case| case.other_racks().into_iter().all(|rack| case.outlasts(rack));
    for_each_case(|new, case| assert!(is_spread(case) || !is_spread(new), "{case}"));
}

#[test]
fn a_list_outlasts_a_rack_and_two_boxes_with_the_witnesses_that_are_asked_for() {
    for_each_case(|_, case| {
        let all = case.map.members_that(|_, _| true);
        let members = all.minus(case.gone);
        if !case.gone.minus(all).is_empty() || members.len() < 3 || !case.outlasts(case.gone) {
            return;
        }
        let mut case = case.clone();
        while lacks_witnesses(&case.map, case.present()) {
            assert!(case.map.witness_boxes.len() < 5, "no witnesses are enough: {case}");
            add_witness(&mut case.map);
            case = case.settled();
        }
        // No box has replicas here, and a list grows only by those that have.
        let grown = choose(&case.map, case.box_id, |it| !case.gone.contains(it), |_| false);
        let others = members.without(case.box_id);
        let pairs =
            others.iter().flat_map(|one| others.iter().map(move |it| BoxSet::EMPTY.with(one).with(it)));
        let pairs = pairs.filter(|_| grown.boxes().len() <= case.list().len());
        for lost in pairs.chain(case.other_racks()).filter(|&lost| members.minus(lost).len() >= 2) {
            assert!(case.outlasts(case.gone | lost), "{case}, and loses {lost:?}");
        }
    });
}

/// Whether it has just died, or has been given up and the list has changed.
#[test]
fn one_death_keeps_no_restarted_box_from_passing_unless_it_leaves_only_one_other_rack() {
    for_each_case(|new, case| {
        let racks = new.other_racks();
        if racks.len() < 2 || case.gone.len() != 1 || (racks.len() == 2 && racks.contains(&case.gone)) {
            return;
        }
        for it in [new, case] {
            assert!(it.seats().can_expose(it.list().minus(case.gone)), "{it}, and loses {:?}", case.gone);
        }
    });
}

#[test]
fn status_asks_for_a_witness_while_a_box_has_four_seats() {
    let mut map = bare_map(&[0, 0, 0, 1, 1, 2].map(|rack| (rack, 1)));
    let present = |map: &Map| map.addresses().map(|it| it.0).collect();
    assert_eq!(choose(&map, BoxId(5), |_| true, |_| false).seats(), 4);
    assert!(lacks_witnesses(&map, present(&map)));
    add_witness(&mut map);
    assert!(!lacks_witnesses(&map, present(&map)));
}

#[test]
fn no_box_that_is_gone_holds_up_a_drain() {
    for_each_case(|_, case| {
        let members = case.map.members_that(|it, _| !case.gone.contains(it));
        let can_leave = |&it: &BoxId| members.without(it).len() >= 3 && case.outlasts(case.gone);
        for leaving in case.list().iter().filter(can_leave) {
            let mut case = case.clone();
            case.map.member_mut(leaving).into_iter().for_each(|it| it.draining = true);
            case.map.witness_boxes.entry(leaving).and_modify(|it| it.draining = true);
            let case = case.settled();
            assert!(!case.list().contains(leaving), "{case}, though {leaving:?} is drained");
        }
    });
}

#[test]
fn a_new_series_has_a_witness_though_only_a_box_that_is_leaving_is_in_reach() {
    let mut map = bare_map(&[(0, 1), (1, 1), (2, 1), (2, 1)]);
    let (leaving, new) = (BoxId(2), BoxId(3));
    map.member_mut(leaving).expect("it is a member").draining = true;
    assert_eq!(begin_among(&map, new, BoxSet::from_iter([leaving, new])), BoxSet::EMPTY.with(leaving).into());
}
