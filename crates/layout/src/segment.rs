//! The segment table: who may write where in the heap.
//!
//! ```text
//! ready    2 | tier 2 | free bytes / 8: 21 | size class of the largest hole 9 | checksum of the list of holes 30
//! held     1 | slot 14 | key 48
//! closed   0 | check 30 | nonce 32
//! ```
//!
//! A ready word vouches for one list of holes. So a list that is torn, not yet durable or meant for a later
//! word is never used, and the word and its list can be written in either order.

use fabric::Pass;

use crate::bits::{bits, checksum, checksum_words, class_bytes, size_class, words};
use crate::geometry::Geometry;

/// A lease's key must fit in a held word.
pub const SEGMENT_KEY_BITS: u32 = 48;

/// Who may take a segment. Each tier may also use those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tier {
    Put,
    /// Deletes and the mender, so that a full pool can be emptied.
    Delete,
    /// Whoever must copy a state or change a view before it can answer.
    Settle,
}

impl Tier {
    pub const ALL: [Tier; 3] = [Tier::Put, Tier::Delete, Tier::Settle];

    /// The free bytes that are kept back for this tier, on a box with this many segments.
    pub fn reserve_bytes(self, geometry: &Geometry, segments: u32) -> u64 {
        let reserved = match self {
            Tier::Put => 0,
            Tier::Delete => (segments / 64).max(4),
            Tier::Settle => (segments / 128).max(4),
        };
        u64::from(reserved) * u64::from(geometry.segment_bytes)
    }
}

/// Free bytes within a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Hole {
    pub offset: u32,
    pub bytes: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Segment {
    /// On the shelf. `free_bytes` includes holes too small to be listed; `largest_bytes` is rounded down.
    Ready {
        tier: Tier,
        free_bytes: u32,
        largest_bytes: u32,
        checksum: u32,
    },
    Held(Pass),
    /// Waiting for a sweep. The nonce tells one closing from the next.
    Closed {
        nonce: u32,
    },
}

impl Segment {
    /// The word that shelves `holes`, and the list to write beside it. A whole segment needs no list.
    pub fn shelve(geometry: &Geometry, segment: u32, tier: Tier, holes: &mut [Hole]) -> (Segment, Vec<u8>) {
        holes.sort_unstable_by_key(|hole| (std::cmp::Reverse(hole.bytes), hole.offset));
        let Some(largest) = holes.first() else { return (Segment::Closed { nonce: 0 }, Vec::new()) };
        let free_bytes = holes.iter().map(|hole| hole.bytes).sum();
        let mut list = Vec::new();
        if free_bytes < geometry.segment_bytes {
            let words =
                holes.iter().map(|hole| u64::from(hole.offset) << 32 | u64::from(hole.bytes)).chain([0]);
            list.extend(words.take(geometry.holes_bytes() / 8).flat_map(u64::to_le_bytes));
        }
        let largest_bytes = class_bytes(class_within(largest.bytes));
        (
            Segment::Ready {
                tier,
                free_bytes,
                largest_bytes,
                checksum: list_checksum(geometry, segment, &list),
            },
            list,
        )
    }

    /// The holes of a ready segment, given the room for its list.
    pub fn holes(self, geometry: &Geometry, segment: u32, room: &[u8]) -> Option<Vec<Hole>> {
        let Segment::Ready { free_bytes, checksum, .. } = self else { return None };
        if free_bytes == geometry.segment_bytes {
            let whole = Hole { offset: 0, bytes: free_bytes };
            return (checksum == list_checksum(geometry, segment, &[])).then(|| vec![whole]);
        }
        let listed = words(room).take_while(|&word| word != 0);
        let holes: Vec<_> =
            listed.map(|word| Hole { offset: (word >> 32) as u32, bytes: word as u32 }).collect();
        let list = &room[..room.len().min((holes.len() + 1) * 8)];
        (checksum == list_checksum(geometry, segment, list)).then_some(holes)
    }

    pub fn free_bytes(self) -> u64 {
        if let Segment::Ready { free_bytes, .. } = self { free_bytes.into() } else { 0 }
    }

    pub fn to_word(self) -> u64 {
        match self {
            Segment::Ready { tier, free_bytes, largest_bytes, checksum } => {
                let sizes = u64::from(free_bytes / 8) << 9 | class_within(largest_bytes);
                2 << 62 | (tier as u64) << 60 | sizes << 30 | u64::from(checksum)
            }
            Segment::Held(pass) => 1 << 62 | u64::from(pass.slot) << SEGMENT_KEY_BITS | pass.key,
            Segment::Closed { nonce } => {
                (checksum_words(0, [nonce.into()]) >> 34 | 1) << 32 | u64::from(nonce)
            }
        }
    }

    /// A damaged word may come out as anything. Keep the word itself for a CAS.
    pub fn from_word(word: u64) -> Segment {
        match (word >> 62, Tier::ALL.get(bits(word, 60, 2) as usize)) {
            (2, Some(&tier)) => Segment::Ready {
                tier,
                free_bytes: bits(word, 39, 21) as u32 * 8,
                largest_bytes: class_bytes(bits(word, 30, 9)),
                checksum: bits(word, 0, 30) as u32,
            },
            (1, _) => Segment::Held(Segment::pass_in(word)),
            _ => Segment::Closed { nonce: word as u32 },
        }
    }

    /// False for a word that nobody can have written, such as all zeros, all ones, or most of a sector of noise.
    pub fn is_plausible(word: u64, geometry: &Geometry, lease_slots: u32) -> bool {
        match Segment::from_word(word) {
            Segment::Ready { free_bytes, largest_bytes, .. } => {
                largest_bytes <= free_bytes && free_bytes <= geometry.segment_bytes
            }
            Segment::Held(pass) => pass.slot < lease_slots,
            closed => closed.to_word() == word,
        }
    }

    /// The pass that `word` names, if it is or was a held word.
    pub fn pass_in(word: u64) -> Pass {
        Pass { slot: bits(word, SEGMENT_KEY_BITS, 14) as u32, key: bits(word, 0, SEGMENT_KEY_BITS) }
    }
}

/// The largest size class that fits. The hole that a record leaves must be seen to fit another like it.
fn class_within(bytes: u32) -> u64 {
    let class = size_class(bytes);
    class - u64::from(class_bytes(class) > bytes)
}

fn list_checksum(geometry: &Geometry, segment: u32, list: &[u8]) -> u32 {
    checksum(geometry.seed.wrapping_add(segment.into()), list) as u32 >> 2
}
