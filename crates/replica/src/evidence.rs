//! What a node has seen flushed on one box. It outlasts the node's leases there, and a right disk lacks none of it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use fabric::BootId;
use layout::{BoxId, Bucket, MapVersion, NotchNote, Site};
use protocol::Rank;

/// How many buckets' ranks are remembered from reads of what all replicas have. Each costs five small reads when the node connects.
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
    /// Reads of states that another replica may lack, each with its turn. None is forgotten until a notch stands for it.
    scarce: RefCell<BTreeMap<Bucket, (u64, Sighting)>>,
    /// The latest notch that the node has seen to.
    note: Cell<Option<NotchNote>>,
    notched_in: Cell<BootId>,
    /// What it has last noted of that on each other box, and in which boot of that box.
    told: RefCell<BTreeMap<BoxId, (BootId, NotchNote)>>,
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

    pub fn note_scarce(&self, sighting: Sighting) {
        let mut scarce = self.scarce.borrow_mut();
        let is_later =
            |(_, known): &(u64, Sighting)| known.site == sighting.site && known.rank > sighting.rank;
        if !scarce.get(&sighting.bucket).is_some_and(is_later) {
            scarce.insert(sighting.bucket, (self.next_turn(), sighting));
        }
    }

    pub fn awaits_notch(&self) -> bool {
        !self.scarce.borrow().is_empty()
    }

    /// The notch has risen since this `turn`.
    pub fn note_notch(&self, turn: u64, note: NotchNote, boot: BootId) {
        if self.note().is_none_or(|old| (old.of.cleared, old.notch) <= (note.of.cleared, note.notch)) {
            self.note.set(Some(note));
            self.notched_in.set(boot);
        }
        self.scarce.borrow_mut().retain(|_, (seen, _)| *seen > turn);
    }

    pub fn note(&self) -> Option<NotchNote> {
        self.note.get()
    }

    /// The boot of that note.
    pub fn notched_in(&self) -> BootId {
        self.notched_in.get()
    }

    pub fn told(&self, other: BoxId, boot: BootId) -> Option<NotchNote> {
        self.told.borrow().get(&other).filter(|it| it.0 == boot).map(|it| it.1)
    }

    pub fn note_told(&self, other: BoxId, boot: BootId, note: NotchNote) {
        self.told.borrow_mut().insert(other, (boot, note));
    }

    pub fn is_empty(&self) -> bool {
        self.note().is_none() && self.sightings().is_empty()
    }

    pub fn sightings(&self) -> Vec<Sighting> {
        let swap = self.last_swap.get().map(|(_, sighting)| sighting);
        let adds_something = |read: &Sighting| {
            read.rank > Rank::default()
                && swap.is_none_or(|swap| {
                    (swap.site, swap.bucket) != (read.site, read.bucket) || swap.rank < read.rank
                })
        };
        let scarce = self.scarce.borrow();
        let reads = self.reads.iter().filter_map(Cell::get).chain(scarce.values().map(|&(_, it)| it));
        reads.filter(adds_something).chain(swap).collect()
    }
}
