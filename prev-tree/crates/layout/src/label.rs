//! The start of a region: whose box this is, its vote on the map, and the counters that expose an old disk.
//!
//! ```text
//! 0       "ppool" 5 | format version 1 | its check 1 | zero 1
//! 8       the notch
//! 504     an import's limit on the index
//! 512     the nameplate, twice
//! 2048    notes of other boxes' notches
//! 4096    the label, twice
//! ```
//!
//! A witness-only box has no notch and no label, and nothing beyond.

use fabric::FORMAT_VERSION;
use protocol::{BoxId, BoxSet, History, Term};
use serde::{Deserialize, Serialize};

use crate::geometry::{LABELS_START, PoolId, label_room_bytes};
use crate::map::{Map, MapVersion};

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

    /// What counts of this second copy, if it was written after the `first`. Its write may never have ended, so it
    /// does not vouch for its boot.
    pub fn overrule(self, first: &Label) -> Option<Label> {
        let age = |label: &Label| (label.map.history, label.promised, label.map.term, label.map.version);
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
    /// Judges a region by its first word. `has_nameplate` says that it has a sound nameplate in this format.
    pub fn of(first_word: u64, has_nameplate: bool) -> LabelError {
        match first_word.to_le_bytes() {
            _ if first_word == 0 => LabelError::Empty,
            [b'p', b'p', b'o', b'o', b'l', 1, 0 | 0xfe, _] if !has_nameplate => LabelError::Format(1),
            [b'p', b'p', b'o', b'o', b'l', format, check, _]
                if format != FORMAT_VERSION && check == format_check(format) && !has_nameplate =>
            {
                LabelError::Format(format)
            }
            _ => LabelError::Damaged,
        }
    }
}

/// Says whose disk this is, so that a box with a damaged label is still recognised. The leader writes it at each tick.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Nameplate {
    pub pool: PoolId,
    pub history: History,
    pub box_id: BoxId,
    /// The leader's term, and a count within it. While they rise, that leader is at work.
    pub heartbeat: (Term, u64),
    /// The leader's map, and its members. They tell `recover-map` of boxes that only lost labels knew.
    pub map: MapVersion,
    pub members: BoxSet,
    /// See [`Member::series`](crate::Member::series).
    pub series: MapVersion,
    /// The pool's time, if its nodes were on several machines. The first of them to come back is not believed at once.
    pub kept_ms: Option<u64>,
}

impl Nameplate {
    pub const PLACE: Twin = Twin::at(512, 512);

    pub fn of(map: &Map, box_id: BoxId, heartbeat: (Term, u64), kept_ms: Option<u64>) -> Nameplate {
        let series = map.member(box_id).map_or(MapVersion::default(), |member| member.series);
        let members = map.members_that(|_, _| true);
        Nameplate {
            pool: map.pool(),
            history: map.history,
            box_id,
            heartbeat,
            map: map.version,
            members,
            series,
            kept_ms,
        }
    }
}
