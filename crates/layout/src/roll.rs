//! The roll, in a box's scratch space: who has made the states that were lately copied there.
//!
//! ```text
//! row         8 signatures. A hash of the bucket and the rank picks the row, and the author the place in it
//! signature   another such hash 52 | the author's lowest bits 12
//! ```
//!
//! Only a state that has won on its primary is signed. So two signatures of one rank prove that it was given twice.
//! Later ones overwrite them, so their absence proves nothing.

use protocol::{Mark, Rank};

use crate::bits::{bits, checksum_words, words};
use crate::geometry::{Bucket, Geometry};

const AUTHOR_BITS: u32 = 12;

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
    /// Whether another author has signed for the same rank in `row`.
    pub fn is_contested_in(self, row: &[u8]) -> bool {
        words(row).any(|word| word != self.word && word >> AUTHOR_BITS == self.word >> AUTHOR_BITS)
    }
}
