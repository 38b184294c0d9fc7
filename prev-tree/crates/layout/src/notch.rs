//! A box's [notch](protocol::witness), and the notes of it on its witnesses.
//!
//! ```text
//! notch, note     page 32 | count 12 | checksum 19 | one 1
//! ```

use protocol::{BOXES_MAX, BoxId, History, Notch};

use crate::bits::{bits, checksum_words};
use crate::geometry::PoolId;
use crate::map::{Map, MapVersion};

/// One series of one box's notches. The words of any other count as damaged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Series {
    pub pool: PoolId,
    pub history: History,
    pub box_id: BoxId,
    /// The map that began it.
    pub since: MapVersion,
}

impl Map {
    pub fn series(&self, box_id: BoxId) -> Option<Series> {
        Some(Series { pool: self.pool(), history: self.history, box_id, since: self.member(box_id)?.series })
    }
}

impl Series {
    pub const NOTCH_ADDRESS: u64 = 8;
    /// Each box has room for a note of each other.
    pub const NOTES: std::ops::Range<u64> = 2048..2048 + BOXES_MAX as u64 * 8;

    /// Where each witness keeps its note.
    pub fn note_address(self) -> u64 {
        Series::NOTES.start + u64::from(self.box_id.0) * 8
    }

    /// The word that `keeper` has for a notch. That is the box itself, or a witness.
    pub fn word(self, keeper: BoxId, notch: Notch) -> u64 {
        let fields = u64::from(notch.page) << 12 | u64::from(notch.count);
        let covered = [fields, self.box_id.0.into(), keeper.0.into(), self.since.0, self.history.to_word()];
        let sum = checksum_words(self.pool.0, covered);
        fields << 20 | bits(sum, 0, 20) | 1
    }

    /// `None` if the word is missing or damaged.
    pub fn note(self, keeper: BoxId, word: u64) -> Option<Notch> {
        let notch = Notch { page: (word >> 32) as u32, count: bits(word, 20, 12) as u16 };
        (self.word(keeper, notch) == word).then_some(notch)
    }

    /// The same for the box's own word, which has no second copy. So one flipped bit is undone.
    pub fn notch(self, word: u64) -> Option<Notch> {
        let sound = |word: u64| self.note(self.box_id, word);
        sound(word).or_else(|| (0..u64::BITS).filter(|_| word != 0).find_map(|bit| sound(word ^ 1 << bit)))
    }
}
