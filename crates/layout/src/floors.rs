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
