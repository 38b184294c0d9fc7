//! When a link's verbs wait for others. A network runs out of packets before bytes.
//!
//! A few links send in [`Rounds`] (journal/frames-in-rounds.md). No round should wait for the slowest of many boxes, so in a
//! large pool each **group** of boxes that hold the same keys has rounds of its own. The server then works on one group's
//! replies while another's frames are away.
//!
//! A cluster's gateway has the keys of only a few boxes, however large the pool is. Such a **narrow** server fills its frames
//! in far less than a long round trip, so they leave at a fixed pace and wait for no reply (journal/scale-window.md).

use std::cell::RefCell;
use std::time::Duration;

use fabric::{Link, Rounds, Time};
use layout::Map;
use protocol::BoxSet;

pub(super) const SMALL_POOL_BOXES: usize = 5;
const LARGE_POOL_BOXES: usize = 12;
/// Whether a server is narrow is judged each time that it has sent this much.
pub(super) const SAMPLE_BYTES: u64 = 256 << 10;
/// A tick that finds a narrow server's last frame this old sends the next. So one leaves at every second tick.
const NARROW_GAP: Duration = Duration::from_micros(1500);
const NARROW_FRAMES_MAX: usize = 32;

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
        ..=SMALL_POOL_BOXES => usize::MAX,
        LARGE_POOL_BOXES.. => 1,
        _ => 2,
    });
}

/// The same for a narrow server, whose ticks must also [hasten] the link.
pub(super) fn pace_narrow(link: &Link, boxes: usize, rounds: Option<&Rounds>) {
    pace(link, boxes.min(LARGE_POOL_BOXES - 1), rounds);
}

pub(super) fn hasten(link: &Link, now: Time) {
    if !link.greeting().on_disk {
        link.send_if_none_since(now.saturating_sub(NARROW_GAP), NARROW_FRAMES_MAX);
    }
}

/// By the bytes that a server has `sent` to each box. A box with a small share counts for little.
pub(super) fn is_narrow(sent: impl Iterator<Item = u64>) -> bool {
    let (sum, squares) =
        sent.map(|it| it as f64).fold((0.0, 0.0), |(sum, squares), it| (sum + it, squares + it * it));
    (sum * sum / squares).round() as usize <= SMALL_POOL_BOXES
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

#[test]
fn a_server_is_narrow_only_if_few_boxes_get_nearly_all_its_bytes() {
    let beside = |busy: &[u64], other| is_narrow(busy.iter().copied().chain([other; 21]));
    assert!(beside(&[1000, 900, 900], 10));
    assert!(!beside(&[1000, 900, 900], 300));
}
