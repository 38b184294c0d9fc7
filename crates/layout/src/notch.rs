//! A count on each box that nodes raise, and the notes of it that they leave on others. An image from before a raise
//! has a lower count, so one number stands for all that a node had seen flushed there until then.
//!
//! ```text
//! notch     count 42 | checksum 22
//! note      count 42 | boot 6 | checksum 16
//! ```

use std::ops::Range;

use protocol::{BOXES_MAX, BoxId};

use crate::bits::{bits, checksum_words};
use crate::geometry::PoolId;
use crate::label::{Label, StampTable};
use crate::map::{Believed, BootMark, MapVersion};

/// How often a box has been notched.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Notch(pub u64);

impl Notch {
    pub const ADDRESS: u64 = 8;
    const MAX: u64 = (1 << 42) - 1;

    pub fn next(self) -> Notch {
        Notch((self.0 + 1).min(Notch::MAX))
    }

    /// Never zero.
    pub fn to_word(self, pool: PoolId) -> u64 {
        self.0 << 22 | bits(checksum_words(pool.0, [self.0]), 0, 22) | 1
    }

    /// One flipped bit is undone. A word that is damaged worse, or has never been written, counts as no notch at all.
    pub fn from_word(word: u64, pool: PoolId) -> Notch {
        let sound = |word: u64| Some(Notch(word >> 22)).filter(|notch| notch.to_word(pool) == word);
        let mended = || (0..u64::BITS).filter(|_| word != 0).find_map(|bit| sound(word ^ 1 << bit));
        sound(word).or_else(mended).unwrap_or_default()
    }
}

/// A box, for as long as its disk has not been [cleared](crate::Member::cleared) again. Notes of earlier times are void.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Notched {
    pub pool: PoolId,
    pub box_id: BoxId,
    pub cleared: MapVersion,
}

/// Says that a box had flushed a notch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NotchNote {
    pub of: Notched,
    pub notch: Notch,
    /// The boot in which it had.
    pub boot: BootMark,
}

impl NotchNote {
    /// Where a box keeps its notes, in a pool whose ids are below `boxes`. The first 32 follow the two tables of stamps.
    /// Any others take the end of the [label's room](Label::room_bytes).
    pub fn rows(region_bytes: u64, boxes: usize) -> impl Iterator<Item = Range<u64>> {
        let starts = StampTable::PLACE.addresses.map(|table| table + StampTable::PLACE.room_bytes);
        let label = Label::place(region_bytes);
        let far =
            [Label::room_bytes(region_bytes, boxes), label.room_bytes].map(|it| label.addresses[1] + it);
        let rows = starts.map(|start| start..start + StampTable::NOTES_IN_A_ROW * 8);
        rows.into_iter().chain(std::iter::once(far[0]..far[1])).filter(|row| !row.is_empty())
    }

    /// Where another box, of this size, keeps its note of a box.
    pub fn address(region_bytes: u64, box_id: BoxId) -> u64 {
        let mut places = NotchNote::rows(region_bytes, BOXES_MAX).flat_map(|row| row.step_by(8));
        places.nth(box_id.index()).expect("each box has a place")
    }

    pub fn to_word(self) -> u64 {
        let Notched { pool, box_id, cleared } = self.of;
        let fields = self.notch.0 << 6 | self.boot.0;
        fields << 16 | bits(checksum_words(pool.0, [fields, box_id.0.into(), cleared.0]), 0, 16)
    }

    /// `None` if there is none, or it is damaged, void or of another box.
    pub fn from_word(word: u64, of: Notched) -> Option<NotchNote> {
        let note = NotchNote { of, notch: Notch(word >> 22), boot: BootMark(bits(word, 16, 6)) };
        (word != 0 && note.to_word() == word).then_some(note)
    }
}

impl Believed {
    /// Whether the disk was old, given the `word` in which another box has its note of this one.
    pub fn is_refuted_by(self, word: u64, pool: PoolId) -> bool {
        let note = NotchNote::from_word(word, Notched { pool, box_id: self.box_id, cleared: self.cleared });
        note.is_some_and(|note| note.notch > Notch(self.notch) && Some(note.boot) != self.boot)
    }
}
