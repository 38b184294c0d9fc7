//! Raising the floors of a map. [`protocol::floor`] has the rules.

use protocol::{Floor, Timeline};

use crate::bits::checksum_words;
use crate::map::{Map, Partition};

impl Map {
    /// For a map that follows none: that of a new pool, or of `recover-map`. Each partition's generation must be new.
    pub fn raise_all_floors(&mut self, unix_ms: u64) {
        self.raise_floors(unix_ms, |_, _| true);
    }

    /// Every other map goes through here before it is agreed.
    pub fn raise_floors_after(&mut self, before: &Map, unix_ms: u64) {
        self.raise_floors(unix_ms, |index, it| {
            Floor::must_rise(&before.partitions[index].membership, &it.membership)
        });
    }

    /// Like each partition's, it never falls from one map to the next.
    pub fn highest_floor(&self) -> Floor {
        self.partitions.iter().map(|it| it.floor).max().unwrap_or_default()
    }

    /// The highest floor of an `earlier` map that this one has fallen below.
    pub fn floor_to_pass(&self, earlier: &Map) -> Option<u64> {
        let floors = self
            .partitions
            .iter()
            .zip(&earlier.partitions)
            .map(|(now, then)| (now.floor, then.floor.plus(0)));
        floors.filter(|&(now, then)| now.above(then, Default::default()).is_some()).map(|it| it.1).max()
    }

    /// Raises the floors that are below a `lost` one. Returns whether there were any.
    pub fn pass_floor(&mut self, lost: u64) -> bool {
        let before = self.timeline;
        for Partition { membership, floor, .. } in &mut self.partitions {
            let mut next = *membership;
            next.begin_generation();
            if let Some(above) = floor.above(lost, next.generation()) {
                (*membership, *floor) = (next, above);
                self.timeline = Timeline(checksum_words(before.0, [lost]));
            }
        }
        self.timeline != before
    }

    /// For a salvage, which like a restore may undo what servers have learnt.
    pub fn begin_timeline(&mut self, unix_ms: u64) {
        self.timeline = Timeline(self.random(unix_ms));
    }

    fn random(&self, unix_ms: u64) -> u64 {
        // Boot ids are random, and no restore brings one back.
        let start = checksum_words(self.timeline.0, [self.version.0, unix_ms]);
        self.members().fold(start, |sum, (_, member)| checksum_words(sum, [member.boot]))
    }

    fn raise_floors(&mut self, unix_ms: u64, is_due: impl Fn(usize, &Partition) -> bool) {
        let random = self.random(unix_ms);
        for (_, partition) in self.partitions.iter_mut().enumerate().filter(|(index, it)| is_due(*index, it))
        {
            partition.floor = partition.floor.raised(partition.membership.generation(), unix_ms, random);
            self.timeline = Timeline(random);
        }
    }
}
