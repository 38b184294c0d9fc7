//! Reads a box's bytes directly, as no node can, and says what they mean.
//!
//! The random search knows the layout and the map's fields only through this module.

mod labels;
mod maps;
mod plant;
mod states;

use std::ops::Range;

use fabric::wire::{Flush, LEASE_SLOT_BYTES, SCRATCH, Verb};
use layout::{
    Array, Bucket, Entry, Extent, Head, Header, LevelPlace, Nameplate, Parsed, Piece, PieceList, Plan,
    SLOT_BYTES, Scratch, Segment, Shown, Slot, Tier,
};

pub use self::labels::{has_request_at, notch_in_image};
pub use self::maps::{MapFacts, ReplicaFacts, describe_label};
pub use self::plant::{Age, Organ, checksum_blinder};
pub use self::states::StateFacts;
use crate::machine::{Access, ModelBox};

/// What is at an address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    Magic,
    /// The box's own, or a note of another's.
    Notch,
    Nameplate,
    Label,
    ArrayWord {
        array: Array,
    },
    Level,
    Deed,
    Head {
        array: Array,
        index: u32,
    },
    Summary {
        array: Array,
        index: u32,
    },
    CommitNote,
    CommitNoteCopy,
    SegmentWord {
        segment: u32,
    },
    Holes {
        segment: u32,
    },
    Heap {
        segment: u32,
        offset: u32,
    },
    LeaseKey {
        slot: u64,
    },
    LeaseEpoch {
        slot: u64,
    },
    Epoch,
    Shown,
    StagedMap,
    WorkBoard,

    Scratch {
        offset: u64,
    },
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

/// A header or a blob, with the pieces that it was joined from.
#[derive(Default)]
pub struct Behind {
    pub bytes: Vec<u8>,
    pub pieces: Vec<Piece>,
    /// A bit has flipped in a list. Only a sweep and a restore look through that.
    pub has_flipped_list: bool,
}

pub fn span(extent: Extent) -> Range<u64> {
    extent.address..extent.address + u64::from(extent.bytes)
}

impl Anatomy<'_> {
    pub fn place(self, address: u64) -> Place {
        self.place_at_level(self.level(), address)
    }

    pub fn place_at_level(self, level: u8, address: u64) -> Place {
        let (plan, geometry) = (self.plan, &self.plan.geometry);
        let divide =
            |start: u64, size: u64| (((address - start) / size) as u32, ((address - start) % size) as u32);
        let scratch = Scratch::of(self.model.greeting());
        if address == scratch.epoch {
            Place::Epoch
        } else if address == scratch.shown {
            Place::Shown
        } else if address >= scratch.notes_start {
            Place::CommitNoteCopy
        } else if address >= scratch.map(false) {
            Place::StagedMap
        } else if address > scratch.epoch {
            Place::Scratch { offset: address - scratch.epoch }
        } else if address >= fabric::wire::lease_address(self.model.greeting().lease_slots) {
            Place::WorkBoard
        } else if let Some(offset) = address.checked_sub(SCRATCH) {
            let slot = offset / LEASE_SLOT_BYTES;
            if offset % LEASE_SLOT_BYTES == 0 { Place::LeaseKey { slot } } else { Place::LeaseEpoch { slot } }
        } else if let Some(LevelPlace { array, slot }) = plan.level_place(level, address) {
            match slot {
                Some((index, 0)) => Place::Head { array, index },
                Some((index, _)) => Place::Summary { array, index },
                None => Place::CommitNote,
            }
        } else if address >= plan.segment_start(0) {
            let (segment, offset) = divide(plan.segment_start(0), geometry.segment_bytes.into());
            Place::Heap { segment, offset }
        } else if address >= plan.holes(0) {
            Place::Holes { segment: divide(plan.holes(0), geometry.holes_bytes() as u64).0 }
        } else if address >= plan.segment_table {
            Place::SegmentWord { segment: divide(plan.segment_table, 8).0 }
        } else if address >= plan.note(Array(0), 0) {
            Place::CommitNote
        } else if address >= plan.slot(Array(0), 0) {
            let (array, offset) = divide(plan.slot(Array(0), 0), geometry.array_bytes());
            let array = Array(array);
            let index = offset / SLOT_BYTES as u32;
            if offset % SLOT_BYTES as u32 == 0 {
                Place::Head { array, index }
            } else {
                Place::Summary { array, index }
            }
        } else if address >= plan.deed_word(Array(0)) {
            Place::Deed
        } else if address >= plan.level_word() {
            Place::Level
        } else if address >= plan.array_table {
            Place::ArrayWord { array: Array(divide(plan.array_table, 8).0) }
        } else if address >= self.label_place().addresses[0] {
            Place::Label
        } else if Nameplate::PLACE
            .addresses
            .iter()
            .any(|&it| (it..it + Nameplate::PLACE.room_bytes).contains(&address))
        {
            Place::Nameplate
        } else if address >= layout::Series::NOTCH_ADDRESS {
            Place::Notch
        } else {
            Place::Magic
        }
    }

    /// The same, but a read of a record where the index now is counts as a read of the heap. Slots are read with a
    /// flush, and a location hint is one word.
    pub fn place_meant_by(self, access: &Access) -> Place {
        let address = access.verb.span().0;
        // The shortest record is one word, as long as a head or a hint.
        let is_no_hint = access.whole.span().1 > 8 || matches!(self.place(address), Place::Head { .. });
        let reads_record = matches!(access.whole, Verb::Read { flush: Flush::No, .. }) && is_no_hint;
        match self.plan.segment_of(Extent { address, bytes: 0 }) {
            Some((segment, offset)) if reads_record => Place::Heap { segment, offset },
            _ => self.place(address),
        }
    }

    /// The level of the index that the box has slots for.
    pub fn level(self) -> u8 {
        layout::level_in(self.model.word(self.plan.level_word()))
    }

    /// How many slots each of its arrays has.
    pub fn buckets(self) -> u32 {
        self.plan.geometry.buckets_at(self.level())
    }

    /// The end of the heap, which the index has taken.
    pub fn index_span(self) -> Range<u64> {
        let segments = self.plan.index_segments(self.level());
        self.plan.segment_start(segments.start)..self.plan.segment_start(segments.end)
    }

    pub fn owner(self, array: Array) -> Option<layout::Owner> {
        layout::array_owner(self.model.word(self.plan.array_word(array)))
    }

    /// The bucket of a slot, if its array is in use.
    pub fn bucket(self, array: Array, index: u32) -> Option<Bucket> {
        let partition = self.owner(array)?.partition;
        (partition.0 < self.plan.geometry.partitions && index < self.buckets())
            .then_some(Bucket { partition, index })
    }

    /// The arrays that a verb frees, gives to another partition, or writes over.
    pub fn arrays_destroyed_by(self, verb: Verb) -> Vec<Array> {
        let Verb::Write { address, bytes, .. } = verb else { return Vec::new() };
        match self.place(address) {
            // Its tables say nothing of what a node means to do.
            _ if self.model.mishandles_sectors.get() => Vec::new(),
            Place::Head { array, .. } | Place::Summary { array, .. } => vec![array],
            Place::ArrayWord { array: first } => {
                let changes = |&(array, word): &(Array, u64)| {
                    self.bucket(array, 0).is_some() && self.owner(array) != layout::array_owner(word)
                };
                (first.0..self.plan.geometry.arrays)
                    .map(Array)
                    .zip(layout::words(bytes))
                    .filter(changes)
                    .map(|(array, _)| array)
                    .collect()
            }
            _ => Vec::new(),
        }
    }

    /// Every slot in use, with its address.
    pub fn slots(self) -> impl Iterator<Item = (Bucket, u64)> {
        let buckets = self.buckets();
        let arrays =
            (0..self.plan.geometry.arrays).map(Array).filter_map(move |it| Some((it, self.bucket(it, 0)?)));
        arrays.flat_map(move |(array, first)| {
            (0..buckets).map(move |index| (Bucket { index, ..first }, self.plan.slot(array, index)))
        })
    }

    /// The addresses at which this box has `bucket`. A move may leave it in two arrays for a while.
    pub fn slots_of(self, bucket: Bucket) -> impl Iterator<Item = u64> {
        let arrays = (0..self.plan.geometry.arrays)
            .map(Array)
            .filter(move |&it| self.bucket(it, bucket.index) == Some(bucket));
        arrays.map(move |array| self.plan.slot(array, bucket.index))
    }

    /// The slot at this address, as it would be with `head` in it.
    fn slot_with(self, slot: u64, head: u64) -> Slot {
        Slot { head, ..self.model.peek(slot, SLOT_BYTES, Slot::from_bytes) }
    }

    /// Whether the word `head` takes a replica out of a bucket's agreement until it is repaired.
    pub fn is_quarantined(self, head: u64) -> bool {
        Slot { head, ..Slot::default() }.is_quarantined()
    }

    /// `head` if it is sound, and otherwise what it was before it was quarantined or had a bit flipped.
    pub fn readable_head(self, bucket: Bucket, slot: u64, head: u64) -> Option<u64> {
        self.slot_with(slot, head).readable_head(&self.plan.geometry, bucket)
    }

    /// The header that the word `head` names, if both are sound.
    pub fn header(self, bucket: Bucket, head: u64) -> Option<Header> {
        self.header_and_pieces(bucket, head).0
    }

    fn header_and_pieces(self, bucket: Bucket, head: u64) -> (Option<Header>, Vec<Piece>) {
        let extent = match Head::from_word(head, &self.plan.geometry, bucket) {
            Some(Head::Folded(rank)) => return (Some(Header::folded(rank)), Vec::new()),
            Some(Head::Record { extent, .. }) if self.plan.segment_of(extent).is_some() => extent,
            _ => return (None, Vec::new()),
        };
        let parse = |bytes: &[u8]| match Header::parse(&self.plan.geometry, bucket, head, bytes) {
            Parsed::Sound(header) => Some(header),
            Parsed::Longer(_) | Parsed::Damaged => None,
        };
        if let whole @ Some(_) = self.model.peek(extent.address, extent.bytes as usize, parse) {
            return (whole, Vec::new());
        }
        let Behind { bytes, pieces, .. } = self.behind(extent);
        (parse(&bytes), pieces)
    }

    /// What the list at `list` leads to. Nothing, if that is no list.
    fn behind(self, list: Extent) -> Behind {
        let mut behind = Behind::default();
        if list.bytes as usize > PieceList::OUTERMOST_BYTES_MAX || self.plan.segment_of(list).is_none() {
            return behind;
        }
        let mut bytes = self.model.peek(list.address, list.bytes as usize, <[u8]>::to_vec);
        while let Some(PieceList { pieces, nested }) = PieceList::parse_through_flip(self.plan, &bytes) {
            behind.has_flipped_list |= PieceList::parse(self.plan, &bytes).is_none();
            let read = |piece: &Piece| self.model.peek(piece.address, piece.bytes as usize, <[u8]>::to_vec);
            bytes = pieces.iter().flat_map(read).collect();
            behind.pieces.extend(pieces);
            if !nested {
                return Behind { bytes, ..behind };
            }
        }
        behind
    }

    /// An entry's blob, and the pieces that it and its nested lists lie in.
    pub fn blob(self, entry: &Entry) -> Behind {
        if entry.is_in_pieces() {
            return self.behind(entry.extent());
        }
        Behind {
            bytes: self.model.peek(entry.address, entry.blob_bytes(), <[u8]>::to_vec),
            ..Behind::default()
        }
    }

    /// The record that `head` names, and the blobs and pieces outside it.
    pub fn reach(self, bucket: Bucket, head: u64) -> impl Iterator<Item = Extent> {
        let mut extents = Vec::new();
        if let Some(Head::Record { extent, external, .. }) =
            Head::from_word(head, &self.plan.geometry, bucket)
        {
            extents.push(extent);
            if external {
                let (header, mut pieces) = self.header_and_pieces(bucket, head);
                for entry in header.iter().flat_map(|header| &header.state.entries) {
                    extents.push(entry.extent());
                    if entry.is_in_pieces() {
                        pieces.extend(self.behind(entry.extent()).pieces);
                    }
                }
                extents.extend(pieces.into_iter().map(Piece::extent));
            }
        }
        extents.into_iter()
    }

    /// All that the heads reach, even the quarantined ones.
    pub fn reached(self) -> impl Iterator<Item = (Bucket, Extent)> {
        let heads = self.slots().filter_map(move |(bucket, slot)| {
            Some((bucket, self.readable_head(bucket, slot, self.model.word(slot))?))
        });
        heads.flat_map(move |(bucket, head)| self.reach(bucket, head).map(move |extent| (bucket, extent)))
    }

    /// What is [reached](Anatomy::reached) in the heap, and what the index has taken.
    pub fn live_bytes(self) -> u64 {
        let live = self.reached().map(|(_, extent)| extent);
        // Noise may be one bit from a head that names bytes outside the heap. A slot above its partition's level keeps it.
        let mut live: Vec<_> = live.filter(|&it| self.plan.segment_of(it).is_some()).map(span).collect();
        // A segment's word that has gone back may have offered the spare bytes of the index, which count already.
        let was_offered = |segment| {
            let word = self.plan.segment_word(segment);
            self.model.mishandles_sectors.get() && self.model.was_harmed_in(word..word + 8)
        };
        for segment in self.plan.index_segments(self.level()).filter(|&it| was_offered(it)) {
            let bytes = self.plan.segment_start(segment)..self.plan.segment_start(segment + 1);
            live.retain(|it| !bytes.contains(&it.start));
        }
        live.sort_by_key(|span| (span.start, std::cmp::Reverse(span.end)));
        live.dedup_by(|inner, outer| inner.end <= outer.end);
        live.iter().map(|span| span.end - span.start).sum::<u64>() + self.plan.level_bytes(self.level())
    }

    pub fn segments(self) -> impl Iterator<Item = Segment> {
        (0..self.plan.segments)
            .map(move |segment| Segment::from_word(self.model.word(self.plan.segment_word(segment))))
    }

    /// The room on the free list, in `last_tier` and those before it.
    pub fn room_bytes(self, last_tier: Tier) -> u64 {
        let tiers = &Tier::ALL[..=last_tier as usize];
        self.segments().flat_map(|segment| tiers.iter().map(move |&tier| segment.room_in(tier))).sum()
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
                let Some(bucket) = self.bucket(array, index) else { return format!("{word:#x}") };
                let readable = self.readable_head(bucket, address, word).unwrap_or(word);
                let health = match (self.is_quarantined(word), readable == word) {
                    (true, _) => "quarantined ",
                    (false, true) => "",
                    (false, false) => "flipped ",
                };
                let Some(Header { promised, state }) = self.header(bucket, readable) else {
                    return format!("{health}unsound {word:#x}");
                };
                let place = self.reach(bucket, readable).next().map(|it| self.place(it.address));
                let at = place.map_or("folded".into(), |place| format!("{place:?}"));
                let author = state.author as u16;
                let entries = state.entries.len();
                format!("{health}{} promised {promised} by {author:04x}, {entries} entries, {at}", state.rank)
            }
            Place::SegmentWord { .. } => format!("{:?}", Segment::from_word(word)),
            Place::Shown => format!("{:?}", Shown::from_word(word)),
            _ => format!("{word}"),
        }
    }
}
