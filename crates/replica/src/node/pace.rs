//! When a link's verbs wait for others. A network runs out of packets before bytes.
//!
//! A few links send in [`Rounds`] (journal/frames-in-rounds.md). No round should wait for the slowest of many boxes, so in a
//! large pool each **group** of boxes that hold the same keys has rounds of its own. The server then works on one group's
//! replies while another's frames are away.

use std::cell::RefCell;

use fabric::{Link, Rounds};
use layout::Map;
use protocol::BoxSet;

const LARGE_POOL_BOXES: usize = 12;

/// One server's rounds, by group.
#[derive(Default)]
pub struct Pacer(RefCell<Vec<Rounds>>);

impl Pacer {
    /// The rounds for a box of that `group`, in a pool of so many `boxes`.
    pub fn rounds(&self, boxes: usize, group: Option<usize>) -> Option<Rounds> {
        let group = if boxes < LARGE_POOL_BOXES { 0 } else { group? };
        let mut all = self.0.borrow_mut();
        let count = all.len().max(group + 1);
        all.resize_with(count, Rounds::default);
        Some(all[group].clone())
    }
}

/// The more `boxes` the verbs are spread over, the emptier the frames are, and so the fewer may be unanswered. No round waits
/// for a disk.
pub fn pace(link: &Link, boxes: usize, rounds: Option<&Rounds>) {
    link.send_in(rounds.filter(|_| !link.greeting().on_disk));
    link.set_window(match boxes {
        ..6 => usize::MAX,
        6..LARGE_POOL_BOXES => 2,
        _ => knob("WINDOW", 1),
    });
}

pub fn knob(name: &'static str, default: usize) -> usize {
    thread_local!(static ALL: RefCell<std::collections::BTreeMap<&'static str, usize>> = RefCell::default());
    ALL.with(|it| *it.borrow_mut().entry(name).or_insert_with(|| std::env::var(name).map_or(default, |v| v.parse().unwrap())))
}

pub fn hasten(link: &Link, now: fabric::Time, tick: std::time::Duration) {
    let is_far = link.waiting_since().is_some_and(|since| since + link.last_reply().1 > now + tick);
    if is_far && !link.greeting().on_disk {
        link.send_if_it_has(knob("FULL", 1 << 30), knob("FRAMES", 8));
    }
}

/// Each box that has a replica is in one group: that of its first partition.
pub(super) fn groups(map: &Map) -> Vec<BoxSet> {
    disjoint(map.partitions.iter().map(|it| it.replicas().map(|(_, site)| site.box_id).collect()))
}

fn disjoint(sets: impl Iterator<Item = BoxSet>) -> Vec<BoxSet> {
    let mut seen = BoxSet::default();
    let unseen = sets.map(|set| {
        let unseen = set.minus(seen);
        seen = seen | set;
        unseen
    });
    unseen.filter(|set| !set.is_empty()).collect()
}

#[test]
fn boxes_that_hold_the_same_keys_are_a_group_and_none_is_in_two() {
    let set = |boxes: &[u8]| BoxSet::from_iter(boxes.iter().copied().map(layout::BoxId));
    let partitions = [set(&[0, 4, 8]), set(&[0, 4, 8]), set(&[1, 5, 9]), set(&[1, 4, 10]), set(&[0, 5, 10])];
    assert_eq!(disjoint(partitions.into_iter()), [set(&[0, 4, 8]), set(&[1, 5, 9]), set(&[10])]);
}
