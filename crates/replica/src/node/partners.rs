//! A box's **partners** are those that it shares a partition with.
//!
//! A hot key makes all three of its boxes slow, while most others are quick. To do without one of the three gains nothing, and
//! multiplies their frames. So no box counts as late for being as slow as two of its partners (journal/late-boxes.md).

use std::cmp::Reverse;
use std::time::Duration;

use layout::{BoxId, Map};
use protocol::BoxSet;
use smallvec::SmallVec;

/// By box.
pub(crate) struct Partners(Vec<BoxSet>);

/// The boxes' usual round trips, the slowest first.
pub(crate) struct Ranking(SmallVec<[(Reverse<u64>, BoxId); 32]>);

impl Partners {
    pub fn of(map: &Map) -> Partners {
        let mut all = Vec::new();
        for partition in &map.partitions {
            let boxes: BoxSet = partition.replicas().map(|(_, site)| site.box_id).collect();
            for box_id in boxes.iter() {
                all.resize(all.len().max(box_id.index() + 1), BoxSet::EMPTY);
                all[box_id.index()] = all[box_id.index()] | boxes.without(box_id);
            }
        }
        Partners(all)
    }

    /// The round trip of a box's second slowest partner, or zero.
    pub fn round_trip(&self, box_id: BoxId, ranking: &Ranking) -> Duration {
        let partners = self.0.get(box_id.index()).copied().unwrap_or_default();
        let second = ranking.0.iter().filter(|&&(_, other)| partners.contains(other)).nth(1);
        second.map_or(Duration::ZERO, |&(Reverse(nanos), _)| Duration::from_nanos(nanos))
    }
}

impl Ranking {
    pub fn of(round_trips: impl Iterator<Item = (BoxId, Duration)>) -> Ranking {
        let mut all = SmallVec::from_iter(round_trips.map(|(id, it)| (Reverse(it.as_nanos() as u64), id)));
        all.sort_unstable();
        Ranking(all)
    }
}

#[test]
fn only_two_slow_partners_excuse_a_box() {
    // Boxes 0 to 2 share a partition, and so do 2 to 4.
    let lists: [&[u8]; 5] = [&[1, 2], &[0, 2], &[0, 1, 3, 4], &[2, 4], &[2, 3]];
    let partners = Partners(lists.map(|list| list.iter().copied().map(BoxId).collect()).into());
    let excuses = |millis: [u64; 5]| {
        let ranking = Ranking::of((0..).map(BoxId).zip(millis.map(Duration::from_millis)));
        [0, 1, 2, 3, 4].map(|it| partners.round_trip(BoxId(it), &ranking).as_millis())
    };
    assert_eq!(excuses([30, 20, 25, 1, 1]), [20, 25, 20, 1, 1]);
    assert_eq!(excuses([30, 1, 1, 30, 1]), [1, 1, 30, 1, 1]);
}
