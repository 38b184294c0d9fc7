//! The roll, in a box's scratch space: which states were lately replaced there, and who has made those that were copied there.
//!
//! ```text
//! voucher     the author, in three places that hashes of the bucket and the rank pick, each XORed with another such hash
//! row         8 words. A hash of the bucket and the rank picks a signature's row, and the author the place in it
//! signature   another such hash 52 | the author's lowest bits 12
//! note        the rank of a combiner's attempt, in half a row that its permit picks
//! ```
//!
//! A voucher proves that a follower has held that very state. Only a state that has won on its primary is signed, so two
//! signatures of one rank prove that it was given twice. Later words overwrite both, so their absence proves nothing.

use protocol::{BoxId, Mark, Rank};

use crate::bits::{bits, checksum_words, words};
use crate::combining::Permit;
use crate::geometry::{Bucket, Geometry};

const AUTHOR_BITS: u32 = 12;
/// A writer that finds none of its vouchers ends unknown. With this many on each follower, that takes a long stall.
const VOUCHER_PLACES: u64 = 3;

#[derive(Clone, Copy, Debug)]
pub struct Roll {
    pub start: u64,
    pub(crate) rows: u64,
}

/// One state's word in a roll.
#[derive(Clone, Copy, Debug)]
pub struct Signature {
    pub row: u64,
    pub address: u64,
    pub word: u64,
}

impl Roll {
    pub const ROW_BYTES: usize = 64;

    pub fn bytes(self) -> u64 {
        self.rows * Roll::ROW_BYTES as u64
    }

    /// The address and the word of each voucher for a state. The places differ by box, so that no one write takes all.
    ///
    /// All states of one rank have the same places, and their words differ just as their authors do.
    pub fn vouchers(
        self,
        geometry: &Geometry,
        box_id: BoxId,
        bucket: Bucket,
        Mark { rank: Rank { view, seq }, author }: Mark,
    ) -> impl Iterator<Item = (u64, u64)> {
        let hash = checksum_words(geometry.seed, [2, bucket.to_word(), view.generation.0, view.number, seq]);
        (0..VOUCHER_PLACES).filter_map(move |turn| {
            let place = checksum_words(hash, [box_id.0.into(), turn]).checked_rem(self.bytes() / 8)?;
            Some((self.start + place * 8, author ^ checksum_words(hash, [turn])))
        })
    }

    /// Where the [note](Permit::note) of a permit is.
    pub fn note_of(self, permit: Permit) -> Option<u64> {
        let bytes = Permit::NOTE_BYTES as u64;
        Some(self.start + permit.0.checked_rem(self.bytes() / bytes)? * bytes)
    }

    /// `None` if the author is not known, or the box has no room for a roll.
    pub fn signature(self, geometry: &Geometry, bucket: Bucket, mark: Mark) -> Option<Signature> {
        let Mark { rank: Rank { view, seq }, author } = mark;
        let hash = |salt| {
            checksum_words(geometry.seed, [salt, bucket.to_word(), view.generation.0, view.number, seq])
        };
        let row = self.start + hash(0).checked_rem(self.rows)? * Roll::ROW_BYTES as u64;
        let word = hash(1) << AUTHOR_BITS | bits(author, 0, AUTHOR_BITS);
        (author != 0).then_some(Signature { row, address: row + bits(author, AUTHOR_BITS, 3) * 8, word })
    }
}

impl Signature {
    /// Whether `row` has it already.
    pub fn is_in(self, row: &[u8]) -> bool {
        words(row).nth((self.address - self.row) as usize / 8) == Some(self.word)
    }

    /// Whether another author has signed for the same rank in `row`.
    pub fn is_contested_in(self, row: &[u8]) -> bool {
        words(row).any(|word| word != self.word && word >> AUTHOR_BITS == self.word >> AUTHOR_BITS)
    }
}
