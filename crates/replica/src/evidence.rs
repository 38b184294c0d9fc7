//! What a node has seen flushed on one box. It outlasts the node's leases there, and a right disk lacks none of it.

use std::cell::Cell;

use layout::{Bucket, MapVersion, Site};
use protocol::Rank;

/// How many buckets' ranks are remembered from reads. Each costs five small reads when the node connects.
const READS_KEPT: usize = 32;

/// A replica had this rank under the map of this version.
#[derive(Clone, Copy)]
pub(crate) struct Sighting {
    pub version: MapVersion,
    pub site: Site,
    pub bucket: Bucket,
    pub rank: Rank,
}

#[derive(Default)]
pub(crate) struct Evidence {
    /// Steps take their answers in any order, so swaps are numbered as they are sent.
    sent: Cell<u64>,
    /// The last swap that raised a rank. An image is of one instant, so it stands for all before it.
    last_swap: Cell<Option<(u64, Sighting)>>,
    /// A read does not tell when its state was written, so none stands for another.
    reads: [Cell<Option<Sighting>>; READS_KEPT],
}

impl Evidence {
    pub fn next_turn(&self) -> u64 {
        self.sent.replace(self.sent.get() + 1)
    }

    pub fn note_swap(&self, turn: u64, sighting: Sighting) {
        if self.last_swap.get().is_none_or(|(last, _)| last < turn) {
            self.last_swap.set(Some((turn, sighting)));
        }
    }

    #[inline]
    pub fn note_read(&self, sighting: Sighting) {
        let Bucket { partition, index } = sighting.bucket;
        self.reads[(index as usize + partition.0 as usize * 7) % READS_KEPT].set(Some(sighting));
    }

    pub fn sightings(&self) -> Vec<Sighting> {
        let swap = self.last_swap.get().map(|(_, sighting)| sighting);
        let adds_something = |read: &Sighting| {
            read.rank > Rank::default()
                && swap.is_none_or(|swap| {
                    (swap.site, swap.bucket) != (read.site, read.bucket) || swap.rank < read.rank
                })
        };
        self.reads.iter().filter_map(Cell::get).filter(adds_something).chain(swap).collect()
    }
}
