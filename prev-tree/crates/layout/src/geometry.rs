//! Where things are: which bucket a key belongs to, and how a region is divided.

use std::fmt;

use serde::{Deserialize, Serialize};
use siphasher::sip128::SipHasher13;

use crate::bits::{bits, majority, thrice};
use crate::hash_slot::{HashSlot, tag};

pub const SLOT_BYTES: usize = 32;
/// One copy of a [`CommitNote`](crate::CommitNote).
pub const NOTE_BYTES: usize = 24;
/// The most parts that a value has.
pub const PARTS_MAX: usize = 32;
pub(crate) const ENTRY_BYTES: usize = 56;
/// More than a header takes besides its entries.
const HEADER_REST_BYTES: usize = 384;
/// See [`State::inlines`](crate::State::inlines).
pub(crate) const INLINING_HEADER_BYTES_MAX: usize = 1024;
pub(crate) const LABELS_START: u64 = 4096;
/// A head has 39 bits for an address, in units of 8 bytes.
const ADDRESS_LIMIT: u64 = 8 << 39;

/// The room for each of the two copies of a box's label.
pub fn label_room_bytes(region_bytes: u64) -> u64 {
    (region_bytes / 32).clamp(4096, 256 << 10) / 4096 * 4096
}

/// A run of bytes in a box's heap. Both fields are multiples of 8.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    pub address: u64,
    pub bytes: u32,
}

/// A run of buckets whose replicas are on the same three boxes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PartitionId(pub u32);

/// One of a box's arrays of slots. Each holds one replica of one partition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Array(pub u32);

/// The hash of a key's [`tag`], which chooses its bucket.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TagHash(pub u64);

/// Tells one pool from another, for as long as it lives and however it grows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PoolId(pub u64);

/// The shape of a pool, fixed when it is formatted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Geometry {
    /// Keys the hash of user-chosen keys, so that nobody can aim at one bucket.
    pub hash_key: [u64; 2],
    /// Keys every checksum, and tells this pool's bytes from another's.
    pub seed: u64,
    pub partitions: u32,
    /// Before the index has grown.
    pub buckets_per_partition: u32,
    /// How many arrays of slots, and so replicas, each box has room for.
    pub arrays: u32,
    /// A power of two, from 1 KiB to 8 MiB.
    pub segment_bytes: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Bucket {
    pub partition: PartitionId,
    pub index: u32,
}

/// Tells the keys of one bucket apart. It is independent of the bits that chose the bucket.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Fingerprint(pub u64);

impl Bucket {
    pub fn to_word(self) -> u64 {
        u64::from(self.partition.0) << 32 | u64::from(self.index)
    }

    pub fn from_word(word: u64) -> Bucket {
        Bucket { partition: PartitionId((word >> 32) as u32), index: word as u32 }
    }
}

/// As `ppool salvage` takes it.
impl fmt::Display for Bucket {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}:{}", self.partition.0, self.index)
    }
}

impl Geometry {
    /// The seed is drawn at random and never changes, so it serves as the pool's id.
    pub fn pool(&self) -> PoolId {
        PoolId(self.seed)
    }

    #[inline]
    pub(crate) fn hash(&self, bytes: &[u8]) -> (u64, u64) {
        SipHasher13::new_with_keys(self.hash_key[0], self.hash_key[1]).hash(bytes).as_u64()
    }

    /// The partition follows from the key's hash slot, and the bucket within it from the keyed hash.
    /// This is where it is until the index grows: see [`Map::locate`](crate::Map::locate).
    #[inline]
    pub fn locate(&self, key: &[u8]) -> (Bucket, Fingerprint) {
        self.locate_at(key, |_| 0)
    }

    #[inline]
    pub(crate) fn locate_at(&self, key: &[u8], level: impl Fn(PartitionId) -> u8) -> (Bucket, Fingerprint) {
        let (place, fingerprint, slot) = self.open_alias(key).unwrap_or_else(|| self.hashes(key));
        let partition = PartitionId(slot.run(self.partitions as usize) as u32);
        (Bucket { partition, index: self.index_at(level(partition), place) }, fingerprint)
    }

    #[inline]
    fn hashes(&self, key: &[u8]) -> (TagHash, Fingerprint, HashSlot) {
        let tag = tag(key);
        let of_tag = self.hash(tag);
        let of_key = if tag.len() == key.len() { of_tag } else { self.hash(key) };
        (TagHash(of_tag.0), self.fingerprint_from(key, of_key), HashSlot::of_tag(tag))
    }

    pub fn tag_hash(&self, key: &[u8]) -> TagHash {
        self.open_alias(key).map_or_else(|| TagHash(self.hash(tag(key)).0), |(tag, ..)| tag)
    }

    pub fn fingerprint(&self, key: &[u8]) -> Fingerprint {
        self.open_alias(key).map_or_else(|| self.fingerprint_from(key, self.hash(key)), |(_, it, _)| it)
    }

    /// Longer values are stored in parts, so that each fits in a segment.
    pub fn part_bytes(&self) -> usize {
        (self.segment_bytes as usize / 4).min(32 << 10)
    }

    /// How many entries a value of this length takes.
    pub fn parts(&self, value_bytes: usize) -> usize {
        value_bytes.div_ceil(self.part_bytes()).max(1)
    }

    pub fn value_bytes_max(&self) -> usize {
        self.part_bytes() * PARTS_MAX
    }

    /// The most entries that the values of one bucket take.
    pub fn entries_max(&self) -> usize {
        self.record_entries_max().min(1024)
    }

    /// The most entries in one record. With a view history and one part beside them, they fit in a segment. What values
    /// may not take is for transactions: one that replaces a full tag needs 800.
    pub fn record_entries_max(&self) -> usize {
        ((self.segment_bytes as usize * 3 / 4 - HEADER_REST_BYTES) / ENTRY_BYTES).min(2048)
    }

    pub fn array_bytes(&self) -> u64 {
        u64::from(self.buckets_per_partition) * SLOT_BYTES as u64
    }

    /// What the [commit notes](crate::CommitNote) of one array take, before the index has grown.
    pub(crate) fn notes_bytes(&self) -> u64 {
        u64::from(self.buckets_per_partition) * NOTE_BYTES as u64
    }

    /// The room for one segment's list of holes.
    pub fn holes_bytes(&self) -> usize {
        (self.segment_bytes as usize / 128).clamp(128, 16 << 10)
    }

    /// How a region of this size is divided, if there is room for a heap.
    pub fn plan(&self, region_bytes: u64) -> Option<Plan> {
        let aligned = |address: u64| address.next_multiple_of(4096);
        let array_table = LABELS_START + 2 * label_room_bytes(region_bytes);
        let arrays = aligned(array_table + u64::from(2 * self.arrays + 1) * 8);
        let notes = arrays + u64::from(self.arrays) * self.array_bytes();
        let segment_table = aligned(notes + u64::from(self.arrays) * self.notes_bytes());
        let room = region_bytes.min(ADDRESS_LIMIT).checked_sub(segment_table + 4096)?;
        let segments = room / (u64::from(self.segment_bytes) + 8 + self.holes_bytes() as u64);
        let holes = segment_table + segments * 8;
        let heap = aligned(holes + segments * self.holes_bytes() as u64);
        let segments = u32::try_from(segments).ok().filter(|&segments| segments >= 16)?;
        Some(Plan { geometry: *self, array_table, arrays, notes, segment_table, holes, heap, segments })
    }
}

/// The replica that an array holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Owner {
    pub partition: PartitionId,
    /// The low bits of the generation in which the replica began. It tells an old disk's earlier replica of the same
    /// partition from this one. That one may hold a state that was never committed, where a follower would prove it.
    pub birth: u8,
}

/// `birth 8 | partition plus one 13`, three times: damage must not free an array. A free one has birth 1 and no partition, so
/// that a word which is wiped does not pass for it.
pub fn array_word(owner: Option<Owner>) -> u64 {
    let once = |owner: Owner| u64::from(owner.birth) << 13 | u64::from(owner.partition.0 + 1);
    thrice(owner.map_or(1 << 13, once))
}

/// Whether a word is that of a free array, but for damage to one of its copies.
pub fn is_free_array(word: u64) -> bool {
    majority(word) == majority(array_word(None))
}

pub fn array_owner(word: u64) -> Option<Owner> {
    let majority = majority(word);
    let partition = PartitionId((bits(majority, 0, 13) as u32).checked_sub(1)?);
    Some(Owner { partition, birth: (majority >> 13) as u8 })
}

/// The addresses on one box.
#[derive(Clone, Copy, Debug)]
pub struct Plan {
    pub geometry: Geometry,
    /// An [`array_word`] for each array, the box's [`level_word`](crate::level_word), and a [`Deed`](crate::Deed) for each array.
    pub array_table: u64,
    arrays: u64,
    notes: u64,
    /// A [`Segment`](crate::Segment) word for each segment.
    pub segment_table: u64,
    holes: u64,
    heap: u64,
    pub segments: u32,
}

impl Plan {
    #[inline]
    pub fn slot(&self, array: Array, index: u32) -> u64 {
        if index >= self.geometry.buckets_per_partition {
            return self.added_slot(array, index);
        }
        self.arrays + u64::from(array.0) * self.geometry.array_bytes() + u64::from(index) * SLOT_BYTES as u64
    }

    #[inline]
    pub fn note(&self, array: Array, index: u32) -> u64 {
        if index >= self.geometry.buckets_per_partition {
            return self.added_note(array, index);
        }
        self.notes + u64::from(array.0) * self.geometry.notes_bytes() + u64::from(index) * NOTE_BYTES as u64
    }

    pub fn array_word(&self, array: Array) -> u64 {
        self.array_table + u64::from(array.0) * 8
    }

    pub fn level_word(&self) -> u64 {
        self.array_word(Array(self.geometry.arrays))
    }

    pub fn deed_word(&self, array: Array) -> u64 {
        self.level_word() + 8 + u64::from(array.0) * 8
    }

    pub fn segment_word(&self, segment: u32) -> u64 {
        self.segment_table + u64::from(segment) * 8
    }

    pub fn holes(&self, segment: u32) -> u64 {
        self.holes + u64::from(segment) * self.geometry.holes_bytes() as u64
    }

    pub fn segment_start(&self, segment: u32) -> u64 {
        self.heap + u64::from(segment) * u64::from(self.geometry.segment_bytes)
    }

    /// The segment that holds all of these bytes, and their offset in it.
    #[inline]
    pub fn segment_of(&self, extent: Extent) -> Option<(u32, u32)> {
        let size = self.geometry.segment_bytes;
        let within_heap = extent.address.checked_sub(self.heap)?;
        let (segment, offset) = (within_heap >> size.trailing_zeros(), within_heap as u32 & (size - 1));
        (segment < u64::from(self.segments) && extent.bytes <= size - offset)
            .then_some((segment as u32, offset))
    }

    pub fn capacity_bytes(&self) -> u64 {
        u64::from(self.segments) * u64::from(self.geometry.segment_bytes)
    }
}
