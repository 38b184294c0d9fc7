//! What a scan has found live, in as little memory as it takes.
//!
//! A **mark** is a run of live bytes, and takes 8. Neighbours are merged as they come. So a box never needs more marks than
//! a quarter of the records that it has room for, if those lie at random, however full it is.

use layout::{Extent, Hole, Plan, Series};

use crate::reach::Run;

/// A segment that was set aside: its word at that moment, and what is live in it.
pub struct Aside {
    pub word: u64,
    /// Each is `start 32 | end 32`, so that they sort as words.
    live: Vec<u64>,
}

pub struct Marks {
    pub first: u32,
    /// From segment `first` on. `None` for one that a server holds.
    pub segments: Vec<Option<Aside>>,
    /// On the whole box.
    pub live_bytes: u64,
    /// Those of the mean active replica, if the box has one.
    pub replica_bytes: Option<u64>,
    /// The word of the box's rollback counter, before any head was read.
    pub(crate) notch: Option<(Series, u64)>,
    count: usize,
    /// The runs of slots in which a head, or a record that points outside itself, could not be read.
    pub(crate) unread: Vec<Run>,
}

fn bounds(mark: u64) -> (u32, u32) {
    ((mark >> 32) as u32, mark as u32)
}

fn mark_of(start: u32, end: u32) -> u64 {
    u64::from(start) << 32 | u64::from(end)
}

impl Aside {
    pub(crate) fn new(word: u64) -> Aside {
        Aside { word, live: Vec::new() }
    }

    pub fn marks(&self) -> usize {
        self.live.len()
    }

    fn add(&mut self, offset: u32, bytes: u32) {
        if self.live.len() == self.live.capacity() {
            self.merge();
            let spare = self.live.len() / 2 + 8;
            self.live.shrink_to(self.live.len() + spare);
            self.live.reserve_exact(spare);
        }
        self.live.push(mark_of(offset, offset + bytes));
    }

    fn merge(&mut self) {
        // This sort makes use of the part that is in order already.
        self.live.sort();
        self.live.dedup_by(|next, last| {
            let ((start, end), (next_start, next_end)) = (bounds(*last), bounds(*next));
            if next_start <= end {
                *last = mark_of(start, end.max(next_end));
            }
            next_start <= end
        });
    }

    pub fn holes(&mut self, segment_bytes: u32) -> Vec<Hole> {
        self.merge();
        let mut holes = Vec::new();
        let mut covered = 0;
        for (start, end) in self.live.iter().copied().map(bounds).chain([(segment_bytes, segment_bytes)]) {
            if start > covered {
                holes.push(Hole { offset: covered, bytes: start - covered });
            }
            covered = end;
        }
        holes
    }
}

impl Marks {
    /// What one takes, with the room that is kept for more.
    pub const BYTES_EACH: u64 = 12;

    pub(crate) fn new(first: u32, segments: Vec<Option<Aside>>) -> Marks {
        Marks {
            first,
            segments,
            live_bytes: 0,
            replica_bytes: None,
            notch: None,
            count: 0,
            unread: Vec::new(),
        }
    }

    /// The first segment that this pass does not cover.
    pub fn end(&self) -> u32 {
        self.first + self.segments.len() as u32
    }

    /// Whether the box has gone back under its connections, if its rollback counter is now this `word`. It may then need
    /// what is not marked.
    pub fn are_outdated_by(&self, word: u64) -> bool {
        self.notch.is_some_and(|(series, before)| {
            series.notch(word).is_some_and(|now| Some(now) < series.notch(before))
        })
    }

    /// Whether every segment has been set aside, and every record read.
    pub fn has_seen_all(&self, plan: &Plan) -> bool {
        self.unread.is_empty() && self.segments.iter().flatten().count() == plan.segments as usize
    }

    /// With more than `marks_max`, it leaves the last segments to another pass.
    pub(crate) fn mark(&mut self, plan: &Plan, extent: Extent, marks_max: usize) {
        let Some((segment, offset)) = plan.segment_of(extent) else { return };
        self.live_bytes += u64::from(extent.bytes);
        if let Some(Some(aside)) =
            segment.checked_sub(self.first).and_then(|it| self.segments.get_mut(it as usize))
        {
            self.count -= aside.marks();
            aside.add(offset, extent.bytes);
            self.count += aside.marks();
        }
        while self.count > marks_max && self.segments.len() > 1 {
            self.count -= self.segments.pop().flatten().map_or(0, |aside| aside.marks());
        }
    }
}

#[cfg(test)]
mod tests {
    use layout::Geometry;

    use super::*;

    fn dice() -> impl FnMut(u32) -> u32 {
        let mut state = 1u64;
        move |sides| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (state >> 33) as u32 % sides
        }
    }

    /// A blob may lie within a record that another head names.
    #[test]
    fn the_holes_are_what_no_mark_covers_however_those_overlap() {
        const WORDS: u32 = 2048;
        let mut roll = dice();
        for count in 0..400 {
            let (mut aside, mut is_free) = (Aside::new(0), [true; WORDS as usize]);
            for _ in 0..count {
                let start = roll(WORDS);
                let end = WORDS.min(start + 1 + roll(24));
                aside.add(start * 8, (end - start) * 8);
                is_free[start as usize..end as usize].fill(false);
            }
            let (mut expected, mut offset) = (Vec::new(), 0);
            for run in is_free.chunk_by(|one, next| one == next) {
                let bytes = run.len() as u32 * 8;
                expected.extend(run[0].then_some(Hole { offset, bytes }));
                offset += bytes;
            }
            assert_eq!(aside.holes(WORDS * 8), expected);
        }
    }

    #[test]
    fn a_box_that_is_four_fifths_full_takes_one_pass_with_a_mark_for_every_other_record() {
        let geometry = Geometry {
            hash_key: [0; 2],
            seed: 0,
            partitions: 1,
            buckets_per_partition: 1,
            arrays: 1,
            segment_bytes: 1 << 20,
        };
        let (plan, mut roll) = (geometry.plan(20 << 20).unwrap(), dice());
        let places = (plan.segment_start(0)..plan.segment_start(plan.segments)).step_by(256);
        let mut records = Vec::from_iter(places.filter(|_| roll(5) != 0));
        records.sort_by_cached_key(|_| roll(u32::MAX));
        let mut marks = Marks::new(0, (0..plan.segments).map(|_| Some(Aside::new(0))).collect());
        records
            .iter()
            .for_each(|&address| marks.mark(&plan, Extent { address, bytes: 256 }, records.len() / 2));
        assert!(marks.has_seen_all(&plan));
    }
}
