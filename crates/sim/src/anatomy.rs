//! Reads a box's bytes directly, as no node can, and says what they mean.
//!
//! The random search knows the layout and the map's fields only through this module.

mod chances;
mod maps;
mod plant;
mod states;

use std::ops::Range;

use fabric::wire::{LEASE_SLOT_BYTES, SCRATCH, Verb};
use layout::{
    Bucket, Extent, Head, Header, Label, Notice, Parsed, Plan, SLOT_BYTES, STAMPS, Scratch, Segment, Stamp,
};

pub use self::chances::Chances;
pub use self::maps::{
    LabelFacts, MapFacts, ReplicaFacts, describe_label, has_request_at, stamp_in_image, stamp_term,
    stamps_written,
};
pub use self::plant::{Age, Organ, checksum_blinder};
pub use self::states::{StateFacts, is_withdrawal};
use crate::machine::ModelBox;

/// What is at an address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    LabelPointer,
    Stamp { box_id: u64 },
    Label,
    ArrayWord { array: u32 },
    Head { array: u32, index: u32 },
    Hint { array: u32, index: u32 },
    Signpost,
    SegmentWord { segment: u32 },
    Holes { segment: u32 },
    Heap { segment: u32, offset: u32 },
    LeaseKey { slot: u64 },
    LeaseEpoch { slot: u64 },
    Notice,
    Scratch { offset: u64 },
}

impl Place {
    pub fn is_metas_lease(self) -> bool {
        self == Place::LeaseKey { slot: layout::META_SLOT.into() }
    }

    pub fn is_menders_lease(self) -> bool {
        self == Place::LeaseKey { slot: layout::MENDER_SLOT.into() }
    }
}

#[derive(Clone, Copy)]
pub struct Anatomy<'a> {
    pub model: &'a ModelBox,
    pub plan: &'a Plan,
}

pub fn span(extent: Extent) -> Range<u64> {
    extent.address..extent.address + u64::from(extent.bytes)
}

impl Anatomy<'_> {
    pub fn place(self, address: u64) -> Place {
        let (plan, geometry) = (self.plan, &self.plan.geometry);
        let divide =
            |start: u64, size: u64| (((address - start) / size) as u32, ((address - start) % size) as u32);
        let notice = Scratch::of(self.model.greeting()).notice;
        if address == notice {
            Place::Notice
        } else if address > notice {
            Place::Scratch { offset: address - notice }
        } else if let Some(offset) = address.checked_sub(SCRATCH) {
            let slot = offset / LEASE_SLOT_BYTES;
            if offset % LEASE_SLOT_BYTES == 0 { Place::LeaseKey { slot } } else { Place::LeaseEpoch { slot } }
        } else if address >= plan.segment_start(0) {
            let (segment, offset) = divide(plan.segment_start(0), geometry.segment_bytes.into());
            Place::Heap { segment, offset }
        } else if address >= plan.holes(0) {
            Place::Holes { segment: divide(plan.holes(0), geometry.holes_bytes() as u64).0 }
        } else if address >= plan.segment_table {
            Place::SegmentWord { segment: divide(plan.segment_table, 8).0 }
        } else if address >= plan.signpost(0, 0) {
            Place::Signpost
        } else if address >= plan.slot(0, 0) {
            let (array, offset) = divide(plan.slot(0, 0), geometry.array_bytes());
            let index = offset / SLOT_BYTES as u32;
            if offset % SLOT_BYTES as u32 == 0 {
                Place::Head { array, index }
            } else {
                Place::Hint { array, index }
            }
        } else if address >= plan.array_table {
            Place::ArrayWord { array: divide(plan.array_table, 8).0 }
        } else if address >= Label::address(self.model.greeting().region_bytes, false) {
            Place::Label
        } else if address >= STAMPS {
            Place::Stamp { box_id: (address - STAMPS) / 8 }
        } else {
            Place::LabelPointer
        }
    }

    /// The bucket of a slot, if its array is in use.
    pub fn bucket(self, array: u32, index: u32) -> Option<Bucket> {
        let partition = layout::array_owner(self.model.word(self.plan.array_word(array)))?;
        Some(Bucket { partition, index }).filter(|&bucket| self.plan.geometry.contains(bucket))
    }

    /// The arrays that a verb frees, gives to another partition, or writes over.
    pub fn arrays_destroyed_by(self, verb: Verb) -> Vec<u32> {
        let Verb::Write { address, bytes, .. } = verb else { return Vec::new() };
        match self.place(address) {
            Place::Head { array, .. } | Place::Hint { array, .. } => vec![array],
            Place::ArrayWord { array: first } => {
                let changes = |&(array, word): &(u32, u64)| {
                    self.bucket(array, 0).is_some_and(|it| Some(it.partition) != layout::array_owner(word))
                };
                (first..).zip(layout::words(bytes)).filter(changes).map(|(array, _)| array).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Every slot in use, with its address.
    pub fn slots(self) -> impl Iterator<Item = (Bucket, u64)> {
        let geometry = &self.plan.geometry;
        let all = (0..geometry.arrays)
            .flat_map(|array| (0..geometry.buckets_per_partition).map(move |index| (array, index)));
        all.filter_map(move |(array, index)| Some((self.bucket(array, index)?, self.plan.slot(array, index))))
    }

    /// The addresses at which this box has `bucket`. A move may leave it in two arrays for a while.
    pub fn slots_of(self, bucket: Bucket) -> impl Iterator<Item = u64> {
        let arrays =
            (0..self.plan.geometry.arrays).filter(move |&it| self.bucket(it, bucket.index) == Some(bucket));
        arrays.map(move |array| self.plan.slot(array, bucket.index))
    }

    /// The header that the word `head` names, if both are sound.
    pub fn header(self, bucket: Bucket, head: u64) -> Option<Header> {
        let extent = match Head::from_word(head, &self.plan.geometry)? {
            Head::Folded(rank) => return Some(Header::folded(rank)),
            Head::Record { extent, .. } => self.plan.segment_of(extent).map(|_| extent)?,
        };
        let parse = |bytes: &[u8]| Header::parse(&self.plan.geometry, bucket, head, bytes);
        match self.model.peek(extent.address, extent.bytes as usize, parse) {
            Parsed::Sound(header) => Some(header),
            Parsed::Longer(_) | Parsed::Damaged => None,
        }
    }

    /// The record that `head` names, and the blobs outside it.
    pub fn reach(self, bucket: Bucket, head: u64) -> impl Iterator<Item = Extent> {
        let (record, header) = match Head::from_word(head, &self.plan.geometry) {
            Some(Head::Record { extent, external, .. }) => {
                (Some(extent), external.then(|| self.header(bucket, head)).flatten())
            }
            _ => (None, None),
        };
        let entries = header.into_iter().flat_map(|header| header.state.entries);
        record.into_iter().chain(entries.map(|entry| entry.extent()))
    }

    pub fn segments(self) -> impl Iterator<Item = Segment> {
        (0..self.plan.segments)
            .map(move |segment| Segment::from_word(self.model.word(self.plan.segment_word(segment))))
    }

    /// The bytes that `word` offers in a segment.
    pub fn holes(self, segment: u32, word: Segment) -> Vec<Range<u64>> {
        let (geometry, start) = (&self.plan.geometry, self.plan.segment_start(segment));
        let holes = self.model.peek(self.plan.holes(segment), geometry.holes_bytes(), |list| {
            word.holes(geometry, segment, list)
        });
        let extent =
            |hole: layout::Hole| Extent { address: start + u64::from(hole.offset), bytes: hole.bytes };
        holes.into_iter().flatten().map(extent).map(span).collect()
    }

    /// What `word` would mean at `address`.
    pub fn describe(self, address: u64, word: u64) -> String {
        match self.place(address) {
            Place::Head { array, index } => {
                let header = self.bucket(array, index).and_then(|bucket| self.header(bucket, word));
                let place =
                    self.reach(Bucket { partition: 0, index }, word).next().map(|it| self.place(it.address));
                header.map_or(format!("unsound {word:#x}"), |Header { promised, state }| {
                    let (view, seq, entries) = (state.rank.view.0, state.rank.seq, state.entries.len());
                    let at = place.map_or("folded".into(), |place| format!("{place:?}"));
                    format!(
                        "({view},{seq}) promised {} by {:04x}, {entries} entries, {at}",
                        promised.0, state.author as u16
                    )
                })
            }
            Place::SegmentWord { .. } => format!("{:?}", Segment::from_word(word)),
            Place::Stamp { .. } => format!("{:?}", Stamp::from_word(word)),
            Place::Notice => format!("{:?}", Notice::from_word(word)),
            _ => format!("{word}"),
        }
    }
}
