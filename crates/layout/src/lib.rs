//! The bytes on a box, and nothing about how they get there. ARCHITECTURE.md has the pictures.
//!
//! Every decoder here takes bytes that may be damaged, torn or stale, and answers `None` for them.

mod geometry;
mod label;
mod map;
mod record;
mod relay;
mod scratch;
mod segment;
mod slot;

pub use geometry::{Bucket, Fingerprint, Geometry, Plan, array_owner, array_word, tag};
pub use label::{FORMAT_VERSION, Label, LabelError, STAMPS, Stamp, seal, unseal};
pub use map::{BOXES_MAX, BoxId, Map, Member, Partition, Replica, Status, Term};
pub use record::{Blob, Crowd, Entry, Header, Mark, PARTS_MAX, Parsed, Rank, State, Trail, Version, View};
pub use relay::{Order, Post, Receipt};
pub use scratch::{Epoch, MENDER_SLOT, META_SLOT, Notice, SERVER_SLOTS_START, Scratch};
pub use segment::{Hole, SEGMENT_KEY_BITS, Segment, Tier};
pub use slot::{Extent, Head, SLOT_BYTES, Signpost, Slot, Summary};

/// The little-endian words of `bytes`.
pub fn words(bytes: &[u8]) -> impl ExactSizeIterator<Item = u64> {
    bytes.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word))
}

/// The `count` bits of `word` that begin at bit `start`.
const fn bits(word: u64, start: u32, count: u32) -> u64 {
    (word >> start) & ((1 << count) - 1)
}

#[inline]
fn checksum(seed: u64, bytes: &[u8]) -> u64 {
    twox_hash::XxHash3_64::oneshot_with_seed(seed, bytes)
}

#[inline]
fn checksum_words<const N: usize>(seed: u64, words: [u64; N]) -> u64 {
    checksum(seed, words.map(u64::to_le_bytes).as_flattened())
}
