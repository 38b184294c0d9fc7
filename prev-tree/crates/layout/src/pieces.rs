//! A blob or a header for which no hole is large enough lies in **pieces**, and a list takes its place.
//!
//! ```text
//! list    nested 1, checksum 63 | a word for each piece, in order
//! piece   address / 8: 39 | bytes 25
//! ```
//!
//! A list for which no hole is large enough lies in pieces too, and the list of those is *nested*. So any bytes fit
//! in any holes, and free space is one number.

use crate::bits::{bits, locating_checksum, words};
use crate::flip::{suspects, undo_flip};
use crate::geometry::{Extent, Plan};
use crate::head::RECORD_BYTES_MAX;

/// Smaller holes are left until a neighbour is freed. Each must hold more than the words that list it.
pub const HOLE_BYTES_MIN: u32 = 32;
/// What a hole may lose to lists, with nesting.
const HOLE_LOSS_BYTES: u32 = 16;
const NESTED_BIT: usize = 63;
/// What one blob or header may lose to the checksums of its lists, and to the end of its last hole.
const ITEM_LOSS_BYTES: u64 = 48;

/// A hole's **room**: the bytes that it is sure to take, however they are cut up.
pub fn room_in(hole_bytes: u32) -> u64 {
    if hole_bytes < HOLE_BYTES_MIN { 0 } else { (hole_bytes - HOLE_LOSS_BYTES).into() }
}

/// The room that is enough for a blob or a header of this length.
pub fn room_for(bytes: usize) -> u64 {
    bytes as u64 + ITEM_LOSS_BYTES
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Piece {
    pub address: u64,
    /// A multiple of 8, but for the last piece.
    pub bytes: u32,
}

impl From<Extent> for Piece {
    fn from(Extent { address, bytes }: Extent) -> Piece {
        Piece { address, bytes }
    }
}

impl Piece {
    pub fn extent(self) -> Extent {
        Extent { address: self.address, bytes: self.bytes.next_multiple_of(8) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PieceList {
    pub pieces: Vec<Piece>,
    /// The pieces hold another list.
    pub nested: bool,
}

impl PieceList {
    /// The longest list that an entry or a head names. An entry has five bits for its words.
    pub const OUTERMOST_BYTES_MAX: usize = 31 * 8;
    /// More lists than the longest item needs in the smallest holes.
    pub const DEPTH_MAX: usize = 10;

    pub fn encode(&self, plan: &Plan) -> Vec<u8> {
        let word = |piece: &Piece| (piece.address / 8) << 25 | u64::from(piece.bytes);
        let listed: Vec<u8> = self.pieces.iter().flat_map(|piece| word(piece).to_le_bytes()).collect();
        [&first_word(plan, self.nested, &listed).to_le_bytes()[..], &listed].concat()
    }

    /// The list that is in `bytes`, but for at most one flipped bit. That bit is put right.
    pub fn restore(plan: &Plan, bytes: &mut [u8]) -> Option<PieceList> {
        let parse = |bytes: &[u8]| PieceList::parse(plan, bytes);
        parse(bytes).or_else(|| {
            let (&first, listed) = bytes.split_first_chunk()?;
            let found = first_word(plan, u64::from_le_bytes(first) >> NESTED_BIT == 1, listed);
            undo_flip(bytes, suspects(bytes, found).chain([NESTED_BIT]), parse)
        })
    }

    /// The same, but the bit stays as it is. This is for a sweep, which must keep the pieces until the list is restored.
    pub fn parse_through_flip(plan: &Plan, bytes: &[u8]) -> Option<PieceList> {
        PieceList::parse(plan, bytes).or_else(|| PieceList::restore(plan, &mut bytes.to_vec()))
    }

    /// `None` unless `bytes` are exactly one list.
    pub fn parse(plan: &Plan, bytes: &[u8]) -> Option<PieceList> {
        let (&first, listed) = bytes.split_first_chunk()?;
        let first = u64::from_le_bytes(first);
        let nested = first >> NESTED_BIT == 1;
        if first != first_word(plan, nested, listed) {
            return None;
        }
        let piece = |word: u64| Piece { address: (word >> 25) * 8, bytes: bits(word, 0, 25) as u32 };
        let pieces: Vec<_> = words(listed).map(piece).collect();
        let total_bytes: u64 = pieces.iter().map(|piece| u64::from(piece.bytes)).sum();
        let is_in_heap = |piece: &Piece| plan.segment_of(piece.extent()).is_some();
        let is_possible = total_bytes <= plan.geometry.segment_bytes.min(RECORD_BYTES_MAX).into()
            && pieces.iter().all(is_in_heap);
        is_possible.then_some(PieceList { pieces, nested })
    }
}

fn first_word(plan: &Plan, nested: bool, listed: &[u8]) -> u64 {
    let sum = locating_checksum(plan.geometry.seed ^ u64::from(nested), listed);
    u64::from(nested) << NESTED_BIT | bits(sum, 0, NESTED_BIT as u32)
}
