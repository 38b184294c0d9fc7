//! An index that grows. Each **level** doubles the buckets, and takes its slots from the end of the heap.
//!
//! ```text
//! heap     segments ... | level 3 | level 2 | level 1
//! level    for each array: the slots of the new buckets | their commit notes
//! ```
//!
//! So a slot's address is arithmetic, and there is no directory to read or to damage. Level 0 is the arrays that
//! `init` made. A box has each of its levels for all of its arrays.

use std::ops::Range;

use crate::bits::{bits, majority, thrice};
use crate::geometry::{Array, Geometry, NOTE_BYTES, Plan, SLOT_BYTES, TagHash};

/// A tag's hash has this many bits to spare.
pub const LEVEL_MAX: u8 = 20;
/// The index of a bucket has at most this many bits.
pub(crate) const INDEX_BITS: u32 = 30;

/// The word in which a box keeps its level.
pub fn level_word(level: u8) -> u64 {
    thrice(u64::from(level) * 0x1041)
}

/// 0 if the word is damaged beyond what its three copies correct.
pub fn level_in(word: u64) -> u8 {
    let level = bits(majority(word), 0, 5) as u8;
    if level <= LEVEL_MAX && majority(word) == majority(level_word(level)) { level } else { 0 }
}

/// Whether [`level_in`] says 0 only because of damage.
pub fn is_level_lost(word: u64) -> bool {
    level_in(word) == 0 && majority(word) != 0
}

impl Geometry {
    /// How many buckets a partition has at this level.
    #[inline]
    pub fn buckets_at(&self, level: u8) -> u32 {
        self.buckets_per_partition << level
    }

    /// The index of a tag's bucket. At the next level it is the same, or higher by the number of buckets at this one.
    #[inline]
    pub fn index_at(&self, level: u8, TagHash(hash): TagHash) -> u32 {
        let first = (bits(hash, 0, 32) * u64::from(self.buckets_per_partition)) >> 32;
        first as u32 + bits(hash, 32, level.into()) as u32 * self.buckets_per_partition
    }

    /// The buckets that a level adds.
    #[inline]
    pub fn added_at(&self, level: u8) -> Range<u32> {
        level.checked_sub(1).map_or(0, |before| self.buckets_at(before))..self.buckets_at(level)
    }

    #[inline]
    pub(crate) fn level_of(&self, index: u32) -> u8 {
        (u32::BITS - (index / self.buckets_per_partition).leading_zeros()) as u8
    }

    /// Cuts `indexes` into runs of at most `length_max` buckets, whose slots lie side by side.
    pub fn runs(&self, indexes: Range<u32>, length_max: u32) -> impl Iterator<Item = Range<u32>> + use<> {
        let (geometry, mut first) = (*self, indexes.start);
        std::iter::from_fn(move || {
            let end = indexes.end.min(geometry.buckets_at(geometry.level_of(first))).min(first + length_max);
            Some(std::mem::replace(&mut first, end)..end).filter(|run| !run.is_empty())
        })
    }

    /// How many buckets of a box come before this one, if they are counted by level, and then by array.
    pub(crate) fn ordinal(&self, array: Array, index: u32) -> u64 {
        let added = self.added_at(self.level_of(index));
        u64::from(self.arrays) * u64::from(added.start)
            + u64::from(array.0) * added.len() as u64
            + u64::from(index - added.start)
    }

    /// What one array takes at level 1. It is twice as much at each further level.
    #[inline]
    fn first_level_bytes(&self) -> u64 {
        (self.array_bytes() + self.notes_bytes()).next_multiple_of(SLOT_BYTES as u64)
    }
}

/// What is at an address within the levels.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LevelPlace {
    pub array: Array,
    /// The bucket, and the offset in its slot. `None` among the notes, and after the last array.
    pub slot: Option<(u32, u32)>,
}

impl Plan {
    /// What all levels up to this one take from the heap. One more segment for each gives it whole ones of its own.
    #[inline]
    pub fn level_bytes(&self, level: u8) -> u64 {
        let bytes = u64::from(self.geometry.arrays) * self.geometry.first_level_bytes() * ((1 << level) - 1);
        let shift = self.geometry.segment_bytes.trailing_zeros();
        ((bytes >> shift) + u64::from(level)) << shift
    }

    /// Whether the index may grow to this level on this box. It never takes more than a third of the heap.
    pub fn allows(&self, level: u8) -> bool {
        level <= LEVEL_MAX
            && u64::from(self.geometry.buckets_per_partition) << level <= 1 << INDEX_BITS
            && self.level_bytes(level) <= self.capacity_bytes() / 3
    }

    /// The segments that hold no records, once the box has this level.
    pub fn index_segments(&self, level: u8) -> Range<u32> {
        let count = self.level_bytes(level) / u64::from(self.geometry.segment_bytes);
        self.segments - count.min(self.segments.into()) as u32..self.segments
    }

    #[inline]
    fn level_start(&self, level: u8, array: Array) -> u64 {
        let before = u64::from(array.0) * (self.geometry.first_level_bytes() << (level - 1));
        self.segment_start(self.segments).saturating_sub(self.level_bytes(level)) + before
    }

    pub(crate) fn added_slot(&self, array: Array, index: u32) -> u64 {
        let level = self.geometry.level_of(index);
        self.level_start(level, array)
            + u64::from(index - self.geometry.added_at(level).start) * SLOT_BYTES as u64
    }

    pub(crate) fn added_note(&self, array: Array, index: u32) -> u64 {
        let level = self.geometry.level_of(index);
        let slots_bytes = self.geometry.array_bytes() << (level - 1);
        self.level_start(level, array)
            + slots_bytes
            + u64::from(index - self.geometry.added_at(level).start) * NOTE_BYTES as u64
    }

    /// `None` for an address below the levels of a box that has `level`.
    pub fn level_place(&self, level: u8, address: u64) -> Option<LevelPlace> {
        let level = (1..=level).find(|&level| address >= self.level_start(level, Array(0)))?;
        let offset = address - self.level_start(level, Array(0));
        let array_bytes = self.geometry.first_level_bytes() << (level - 1);
        let (array, offset) = (Array((offset / array_bytes) as u32), offset % array_bytes);
        let index = self
            .geometry
            .added_at(level)
            .nth((offset / SLOT_BYTES as u64) as usize)
            .filter(|_| array.0 < self.geometry.arrays);
        Some(LevelPlace { array, slot: index.map(|index| (index, (offset % SLOT_BYTES as u64) as u32)) })
    }
}
