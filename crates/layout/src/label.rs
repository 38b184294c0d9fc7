//! The start of a region: whose box this is, its vote on the map, and the stamps that expose an old disk.
//!
//! ```text
//! 0       "ppool" 5 | format version 1 | its check 1 | zero 1
//! 8       the notch
//! 64      the table of stamps, twice, each followed by notes of other boxes' notches
//! 4096    the label, twice, and in a pool of over 32 boxes the notes of the others
//! ```

use fabric::FORMAT_VERSION;
use protocol::{BOXES_MAX, BoxId, Stamp, Term};
use serde::{Deserialize, Serialize};

use crate::geometry::{LABELS_START, PoolId, label_room_bytes};
use crate::map::Map;

/// The first word of a region. It is read only to explain why there is no label.
pub const MAGIC: [u8; 8] = [b'p', b'p', b'o', b'o', b'l', FORMAT_VERSION, format_check(FORMAT_VERSION), 0];

/// So that a flipped bit does not pass for another format. Every release since format 2 checks it.
const fn format_check(version: u8) -> u8 {
    version.wrapping_mul(167) ^ 0x59
}

/// The place of a [sealed](crate::seal()) value that is kept twice. A write goes to one copy and then to the other,
/// and is done when both are durable. So a torn write or a flipped bit leaves a copy that is recent enough.
#[derive(Clone, Copy, Debug)]
pub struct Twin {
    pub addresses: [u64; 2],
    pub room_bytes: u64,
}

impl Twin {
    const fn at(start: u64, room_bytes: u64) -> Twin {
        Twin { addresses: [start, start + room_bytes], room_bytes }
    }
}

/// A box's part in the agreement on the map.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub box_id: BoxId,
    /// The boot under which this was written. If that is still running, the label cannot be an old one.
    pub boot: u64,
    /// No lower term may write here.
    pub promised: Term,
    pub map: Map,
}

impl Label {
    pub fn place(region_bytes: u64) -> Twin {
        Twin::at(LABELS_START, label_room_bytes(region_bytes))
    }

    /// How long it may be in a pool whose ids are below `boxes`. A large one needs the rest for [notes](crate::NotchNote::rows).
    pub fn room_bytes(region_bytes: u64, boxes: usize) -> u64 {
        let near = 2 * StampTable::NOTES_IN_A_ROW;
        label_room_bytes(region_bytes) - if boxes as u64 > near { (BOXES_MAX as u64 - near) * 8 } else { 0 }
    }

    /// What counts of this second copy, if it was written after the `first`. Its write may never have ended, so it
    /// does not vouch for its boot.
    pub fn overrule(self, first: &Label) -> Option<Label> {
        let age = |label: &Label| (label.promised, label.map.term, label.map.version);
        let is_later = self.map.geometry.pool() == first.map.geometry.pool() && age(&self) > age(first);
        is_later.then_some(Label { boot: first.boot, ..self })
    }
}

/// Why a region has no label.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LabelError {
    /// Never formatted.
    Empty,
    Damaged,
    /// Formatted by a release with this other format.
    Format(u8),
}

impl LabelError {
    /// Judges a region by its first word. `has_stamps` says that it has a sound table of stamps in this format.
    pub fn of(first_word: u64, has_stamps: bool) -> LabelError {
        match first_word.to_le_bytes() {
            _ if first_word == 0 => LabelError::Empty,
            [b'p', b'p', b'o', b'o', b'l', 1, 0 | 0xfe, _] if !has_stamps => LabelError::Format(1),
            [b'p', b'p', b'o', b'o', b'l', format, check, _]
                if format != FORMAT_VERSION && check == format_check(format) && !has_stamps =>
            {
                LabelError::Format(format)
            }
            _ => LabelError::Damaged,
        }
    }
}

/// A box's own stamp, and the stamps that the other boxes were known to have. It also says whose disk this is,
/// so a box with a damaged label is still recognised.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StampTable {
    pub pool: PoolId,
    pub box_id: BoxId,
    /// By box.
    pub stamps: Vec<Stamp>,
    /// The pool's time, if its nodes were on several machines. The first of them to come back is not believed at once.
    pub kept_ms: Option<u64>,
}

impl StampTable {
    /// After each table there is room for this many [notes of notches](crate::NotchNote).
    pub(crate) const NOTES_IN_A_ROW: u64 = 16;
    pub const PLACE: Twin = {
        let halves = Twin::at(64, (LABELS_START - 64) / 2);
        Twin { room_bytes: halves.room_bytes - StampTable::NOTES_IN_A_ROW * 8, ..halves }
    };

    pub fn own(&self) -> Stamp {
        self.stamps.get(self.box_id.index()).copied().unwrap_or_default()
    }
}
