//! Which bucket a key is in, and where a region has its slots.
//!
//! ```text
//! region   first page | label x 2 | array table | arrays of slots | location hints | segment table | hole lists | heap
//! heap     segments ... | level 2 | level 1
//! level    for each array: the slots of the buckets that it adds | their location hints
//!          in format 6 the word of a location hint may hold a commit note instead
//! alias    0xff | sign 7 | tag hash 8 | fingerprint 8 | hash slot 2        stands for a long key in a transaction
//! ```

use std::fmt;
use std::ops::Range;

use crc::{CRC_16_XMODEM, Crc};
use serde::Deserialize;
use siphasher::sip128::SipHasher13;

use crate::bits::{bits, number};

pub const SLOT_BYTES: u64 = 32;
const HASH_SLOTS: u64 = 16_384;
const HASH_SLOT_CRC: Crc<u16> = Crc::<u16>::new(&CRC_16_XMODEM);

#[derive(Clone, Copy, Deserialize)]
pub struct Geometry {
    #[serde(skip)]
    pub format: u64,
    pub hash_key: [u64; 2],
    /// Keys every checksum, and names the pool.
    pub seed: u64,
    pub partitions: u32,
    /// Before any doubling.
    pub buckets_per_partition: u32,
    pub arrays: u32,
    pub segment_bytes: u32,
}

#[derive(Clone, Copy)]
pub struct Bucket {
    pub partition: u32,
    pub index: u32,
}

impl Bucket {
    pub fn to_word(self) -> u64 {
        u64::from(self.partition) << 32 | u64::from(self.index)
    }
}

/// As the former release's `check` and `salvage` name it.
impl fmt::Display for Bucket {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "bucket {}:{}", self.partition, self.index)
    }
}

pub fn label_room_bytes(region_bytes: u64) -> u64 {
    (region_bytes / 32).clamp(4096, 256 << 10) / 4096 * 4096
}

fn tag(key: &[u8]) -> &[u8] {
    let Some(open) = key.iter().position(|&byte| byte == b'{') else { return key };
    match key[open + 1..].iter().position(|&byte| byte == b'}') {
        Some(length) if length > 0 => &key[open + 1..][..length],
        _ => key,
    }
}

impl Geometry {
    fn hash(&self, bytes: &[u8]) -> (u64, u64) {
        SipHasher13::new_with_keys(self.hash_key[0], self.hash_key[1]).hash(bytes).as_u64()
    }

    fn is_alias(&self, key: &[u8]) -> bool {
        let sign = || self.hash(&self.hash_key[0].to_le_bytes()).0 << 8 | 0xff;
        key.len() == 26 && key[0] == 0xff && number(&key[..8]) == sign() && number(&key[24..]) < HASH_SLOTS
    }

    /// Tells the keys of one bucket apart.
    pub fn fingerprint(&self, key: &[u8]) -> u64 {
        if self.is_alias(key) { number(&key[16..24]) } else { self.hash(key).1 }
    }

    /// A key's partition, and the hash of its tag.
    pub fn place(&self, key: &[u8]) -> (u32, u64) {
        let (hash_slot, tag_hash) = match self.is_alias(key) {
            true => (number(&key[24..]), number(&key[8..16])),
            false => (u64::from(HASH_SLOT_CRC.checksum(tag(key))) % HASH_SLOTS, self.hash(tag(key)).0),
        };
        ((hash_slot * u64::from(self.partitions) / HASH_SLOTS) as u32, tag_hash)
    }

    /// The index of a tag's bucket, after `level` doublings.
    pub fn index_at(&self, level: u8, tag_hash: u64) -> u32 {
        let first = (bits(tag_hash, 0, 32) * u64::from(self.buckets_per_partition)) >> 32;
        first as u32 + bits(tag_hash, 32, level.into()) as u32 * self.buckets_per_partition
    }

    /// The buckets that a level adds. Their slots lie side by side.
    pub fn added_at(&self, level: u8) -> Range<u32> {
        let end = self.buckets_per_partition << level;
        if level == 0 { 0..end } else { end / 2..end }
    }

    /// The level that added a bucket, and its place among those that it added.
    fn level_and_place(&self, index: u32) -> (u8, u64) {
        let level = (u32::BITS - (index / self.buckets_per_partition).leading_zeros()) as u8;
        (level, (index - self.added_at(level).start).into())
    }

    /// What an array's slots and location hints take at level 0.
    fn array_bytes(&self) -> (u64, u64) {
        let buckets = u64::from(self.buckets_per_partition);
        let hints = if self.format == 4 { buckets.div_ceil(3) } else { buckets };
        (buckets * SLOT_BYTES, hints * 8)
    }

    /// `None` if a region of this size has no room for a heap.
    pub fn plan(&self, region_bytes: u64) -> Option<Plan> {
        let aligned = |address: u64| address.next_multiple_of(4096);
        let (arrays, segment_bytes) = (u64::from(self.arrays), u64::from(self.segment_bytes));
        let array_table = 4096 + 2 * label_room_bytes(region_bytes);
        let deeds = if self.format == 4 { 0 } else { arrays };
        let slots = aligned(array_table + (arrays + 1 + deeds) * 8);
        let (slots_bytes, hints_bytes) = self.array_bytes();
        let segment_table = aligned(slots + arrays * (slots_bytes + hints_bytes));
        let table_bytes_per_segment = 8 + (segment_bytes / 128).clamp(128, 16 << 10);
        let room = region_bytes.min(8 << 39).checked_sub(segment_table + 4096)?;
        let segments = room / (segment_bytes + table_bytes_per_segment);
        let heap = aligned(segment_table + segments * table_bytes_per_segment);
        Some(Plan { geometry: *self, array_table, slots, heap_end: heap + segments * segment_bytes })
    }
}

/// The addresses in one region.
pub struct Plan {
    geometry: Geometry,
    array_table: u64,
    slots: u64,
    heap_end: u64,
}

impl Plan {
    /// It says which replica the array holds.
    pub fn array_word(&self, array: u32) -> u64 {
        self.array_table + u64::from(array) * 8
    }

    pub fn level_word(&self) -> u64 {
        self.array_word(self.geometry.arrays)
    }

    /// The first page that begins after the slots of level 0.
    pub fn page_after_slots(&self) -> u64 {
        self.starts(0, 0).1.next_multiple_of(4096)
    }

    pub fn slot(&self, array: u32, index: u32) -> u64 {
        let (level, place) = self.geometry.level_and_place(index);
        self.starts(array, level).0 + place * SLOT_BYTES
    }

    pub fn commit_note(&self, array: u32, index: u32) -> u64 {
        let (level, place) = self.geometry.level_and_place(index);
        self.starts(array, level).1 + place * 8
    }

    /// Where an array has the slots of a level, and their location hints.
    fn starts(&self, array: u32, level: u8) -> (u64, u64) {
        let (geometry, array) = (&self.geometry, u64::from(array));
        let (slots_bytes, hints_bytes) = geometry.array_bytes();
        if level == 0 {
            let hints = self.slots + u64::from(geometry.arrays) * slots_bytes;
            return (self.slots + array * slots_bytes, hints + array * hints_bytes);
        }
        let first_level_bytes = (slots_bytes + hints_bytes).next_multiple_of(SLOT_BYTES);
        let levels_bytes = u64::from(geometry.arrays) * first_level_bytes * ((1 << level) - 1);
        let segments = levels_bytes / u64::from(geometry.segment_bytes) + u64::from(level);
        let start = self.heap_end.saturating_sub(segments * u64::from(geometry.segment_bytes));
        let slots = start + array * (first_level_bytes << (level - 1));
        (slots, slots + (slots_bytes << (level - 1)))
    }
}
