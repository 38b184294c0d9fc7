//! The segment table: who may write where in the heap.
//!
//! ```text
//! ready    2 | tier 2 | free bytes / 8: 21 | size class of the listed room 9 | nonce 10 | check 20
//! held     1 | slot 14 | low bits of the key 28                                          | check 20
//! closed   0 | zero 10 | nonce 32                                                        | check 20
//! list     checksum | a word for each hole, the largest first | zero, if there is room
//! ```
//!
//! The check makes every word leave the same remainder when it is divided by a prime. So one or two flipped bits
//! never pass, nor does any damage within 19 adjacent bits. Noise passes less than once in two million.
//!
//! A ready word vouches for one list of holes, whose checksum covers the word's nonce and free bytes. No other list
//! with both the same can be in its place:
//! - A list is durable before its word is, so none of an earlier word is left.
//! - A server keeps the nonce and only uses holes up, so its lists differ in their free bytes.
//! - Meta writes lists for segments that it does not hold, but under the next nonce unless the holes are the same.

use fabric::Pass;

use crate::bits::{bits, checksum, checksum_words, class_bytes, size_class, words};
use crate::geometry::Geometry;
use crate::pieces::room_in;
use crate::scratch::META_SLOT;

const CHECK_BITS: u32 = 20;
const CHECK_PRIME: u64 = 1_000_003;
const NONCE_BITS: u32 = 10;
const KEY_BITS: u32 = 28;

/// How full a box may be, in live bytes, for no call to be refused for lack of room.
pub const FULL_PERCENT: u64 = 80;

/// Who may take a segment. Each tier may also use those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tier {
    Put,
    /// The mender's catch-up and repair. They may fill it for good.
    Repair,
    /// Only changes that shrink a bucket, and their intents, so that a full pool can be emptied.
    Delete,
    /// Whoever must copy a state or change a view before it can answer.
    Settle,
}

impl Tier {
    pub const ALL: [Tier; 4] = [Tier::Put, Tier::Repair, Tier::Delete, Tier::Settle];

    /// The room that is kept back for this tier, on a box with this many segments.
    pub fn reserve_bytes(self, geometry: &Geometry, segments: u32) -> u64 {
        let reserved = match self {
            Tier::Put => 0,
            Tier::Repair => (segments / 128).max(2),
            Tier::Delete => (segments / 128).max(2).max(segments_for_intents(geometry, segments)),
            Tier::Settle => (segments / 128).max(4),
        };
        // An empty segment has a little less room than bytes.
        u64::from(reserved) * u64::from(geometry.segment_bytes) * 15 / 16
    }
}

/// A delete across tags first writes an intent for each key. This is enough for the most keys with the longest names,
/// or else a sixteenth of what a box has beyond its first MiB.
fn segments_for_intents(geometry: &Geometry, segments: u32) -> u32 {
    let segment_bytes = u64::from(geometry.segment_bytes);
    let share_bytes = (u64::from(segments) * segment_bytes).saturating_sub(1 << 20) / 16;
    (share_bytes.min(12 << 20) / segment_bytes) as u32
}

/// Free bytes within a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Hole {
    pub offset: u32,
    pub bytes: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Segment {
    /// On the free list. `free_bytes` counts every hole. `room_bytes` is the [room](room_in) in those that are
    /// listed, rounded down.
    Ready { tier: Tier, free_bytes: u32, room_bytes: u32, nonce: u32 },
    /// The word keeps only a part of the key. If the next lease in that slot has the same, the segment waits for
    /// that one to end as well.
    Held(Pass),
    /// Waiting for a sweep. The nonce tells one closing from the next.
    Closed { nonce: u32 },
}

impl Segment {
    /// The word that offers `holes`, and the list to make durable before it. A whole segment needs no list.
    pub fn offering(
        geometry: &Geometry,
        segment: u32,
        tier: Tier,
        nonce: u32,
        holes: &mut [Hole],
    ) -> (Segment, Vec<u8>) {
        holes.sort_unstable_by_key(|hole| (std::cmp::Reverse(hole.bytes), hole.offset));
        if holes.is_empty() {
            return (Segment::Closed { nonce: 0 }, Vec::new());
        }
        let words_max = geometry.holes_bytes() / 8 - 1;
        let room_bytes: u64 = holes.iter().take(words_max).map(|hole| room_in(hole.bytes)).sum();
        let room_bytes = class_bytes(class_within(room_bytes as u32));
        let free_bytes = holes.iter().map(|hole| hole.bytes).sum();
        if free_bytes == geometry.segment_bytes {
            let nonce = whole_nonce(segment);
            return (Segment::Ready { tier, free_bytes, room_bytes, nonce }, Vec::new());
        }
        let nonce = nonce % (1 << NONCE_BITS);
        let ready = Segment::Ready { tier, free_bytes, room_bytes, nonce };
        let words = holes.iter().map(|hole| u64::from(hole.offset) << 32 | u64::from(hole.bytes)).chain([0]);
        let listed: Vec<u8> = words.take(words_max).flat_map(u64::to_le_bytes).collect();
        let sum = list_checksum(geometry, segment, nonce, free_bytes, &listed);
        (ready, [&sum.to_le_bytes()[..], &listed].concat())
    }

    /// The holes of a ready segment, given the room for its list.
    pub fn holes(self, geometry: &Geometry, segment: u32, room: &[u8]) -> Option<Vec<Hole>> {
        let Segment::Ready { free_bytes, nonce, .. } = self else { return None };
        if free_bytes == geometry.segment_bytes {
            return (nonce == whole_nonce(segment)).then(|| vec![Hole { offset: 0, bytes: free_bytes }]);
        }
        let (&sum, room) = room.split_first_chunk()?;
        let hole = |word: u64| Hole { offset: (word >> 32) as u32, bytes: word as u32 };
        let holes: Vec<_> = words(room).take_while(|&word| word != 0).map(hole).collect();
        let listed = &room[..room.len().min((holes.len() + 1) * 8)];
        let expected = list_checksum(geometry, segment, nonce, free_bytes, listed);
        (u64::from_le_bytes(sum) == expected).then_some(holes)
    }

    /// The nonce under which a sweep that has found `free_bytes` offers this segment.
    pub fn nonce_after_sweep(self, free_bytes: u32) -> u32 {
        match self {
            // Nothing was gained, so the holes are the same.
            Segment::Ready { nonce, free_bytes: before, .. } if before == free_bytes => nonce,
            Segment::Ready { nonce, .. } => nonce + 1,
            // Nobody else changes such a word, so any nonce will do.
            Segment::Held(_) | Segment::Closed { .. } => self.to_word() as u32,
        }
    }

    /// Stands for a word that was damaged, until no lease can hold the segment. No meta holds any, so its slot marks these.
    pub fn disputed(nonce: u64) -> Segment {
        Segment::Held(Pass { slot: META_SLOT, key: nonce })
    }

    pub fn is_disputed(self) -> bool {
        matches!(self, Segment::Held(Pass { slot: META_SLOT, .. }))
    }

    pub fn free_bytes(self) -> u64 {
        if let Segment::Ready { free_bytes, .. } = self { free_bytes.into() } else { 0 }
    }

    /// The room that this segment offers in exactly that tier.
    pub fn room_in(self, wanted: Tier) -> u64 {
        match self {
            Segment::Ready { tier, room_bytes, .. } if tier == wanted => room_bytes.into(),
            _ => 0,
        }
    }

    pub fn to_word(self) -> u64 {
        let fields = match self {
            Segment::Ready { tier, free_bytes, room_bytes, nonce } => {
                let sizes = u64::from(free_bytes / 8) << 9 | class_within(room_bytes);
                2 << 42 | (tier as u64) << 40 | sizes << NONCE_BITS | u64::from(nonce)
            }
            Segment::Held(pass) => 1 << 42 | u64::from(pass.slot) << KEY_BITS | bits(pass.key, 0, KEY_BITS),
            Segment::Closed { nonce } => nonce.into(),
        };
        checked(fields)
    }

    /// A word whose check fails comes out as closed, so nobody takes it. Keep the word itself for a CAS.
    pub fn from_word(word: u64) -> Segment {
        let fields = word >> CHECK_BITS;
        let is_sound = checked(fields) == word;
        match (fields >> 42, Tier::ALL.get(bits(fields, 40, 2) as usize)) {
            (2, Some(&tier)) if is_sound => Segment::Ready {
                tier,
                free_bytes: bits(fields, 19, 21) as u32 * 8,
                room_bytes: class_bytes(bits(fields, NONCE_BITS, 9)),
                nonce: bits(fields, 0, NONCE_BITS) as u32,
            },
            (1, _) if is_sound => Segment::Held(Pass {
                slot: bits(fields, KEY_BITS, 14) as u32,
                key: bits(fields, 0, KEY_BITS),
            }),
            _ => Segment::Closed { nonce: fields as u32 },
        }
    }

    /// False for a word that nobody can have written: its check fails, or a field is out of range.
    pub fn is_plausible(word: u64, geometry: &Geometry, lease_slots: u32) -> bool {
        match Segment::from_word(word) {
            Segment::Ready { free_bytes, room_bytes, .. } => {
                room_bytes <= free_bytes && free_bytes <= geometry.segment_bytes
            }
            Segment::Held(pass) => pass.slot < lease_slots,
            closed => closed.to_word() == word,
        }
    }
}

/// The word that has these fields and leaves a remainder of 1. So a word of zeros is damaged.
fn checked(fields: u64) -> u64 {
    let unchecked = fields << CHECK_BITS;
    unchecked | ((CHECK_PRIME + 1 - unchecked % CHECK_PRIME) % CHECK_PRIME)
}

/// The largest size class that fits.
fn class_within(bytes: u32) -> u64 {
    let class = size_class(bytes);
    class - u64::from(class_bytes(class) > bytes)
}

/// With no list to do it, the nonce ties a whole segment's word to its place in the table. The divisor is a prime,
/// so that a sector written in the wrong place does not pass.
fn whole_nonce(segment: u32) -> u32 {
    segment % 1021
}

fn list_checksum(geometry: &Geometry, segment: u32, nonce: u32, free_bytes: u32, listed: &[u8]) -> u64 {
    checksum(checksum_words(geometry.seed, [segment, nonce, free_bytes].map(u64::from)), listed)
}
