//! The start of a region: whose box this is, its vote on the map, and the stamps that expose an old disk.
//!
//! ```text
//! 0       pointer: "ppool" 5 | format version and its check 2 | which copy of the label is current 1
//! 1024    a stamp for each box of the pool
//! 4096    two copies of the label
//! ```

use bytes::{Buf, BufMut};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{BoxId, Map, Term, bits, checksum, checksum_words};

pub const FORMAT_VERSION: u8 = 2;
/// The address of the stamps.
pub const STAMPS: u64 = 1024;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub box_id: BoxId,
    /// The boot under which this was written. If that is still running, the label cannot be an old one.
    pub boot: u64,
    /// No lower term may write here.
    pub promised: Term,
    pub map: Map,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LabelError {
    /// Never formatted.
    Empty,
    Damaged,
    /// Formatted by a release with this other format.
    Format(u8),
}

impl Label {
    pub const POINTER: u64 = 0;

    pub fn room_bytes(region_bytes: u64) -> u64 {
        (region_bytes / 32).clamp(4096, 256 << 10) / 4096 * 4096
    }

    pub fn address(region_bytes: u64, copy: bool) -> u64 {
        4096 + u64::from(copy) * Label::room_bytes(region_bytes)
    }

    pub(crate) fn end(region_bytes: u64) -> u64 {
        4096 + 2 * Label::room_bytes(region_bytes)
    }

    /// Every field is redundant, so that no flipped bit names the stale copy or another format.
    pub fn pointer_to(copy: bool) -> u64 {
        u64::from_le_bytes([
            b'p',
            b'p',
            b'o',
            b'o',
            b'l',
            FORMAT_VERSION,
            Label::format_check(FORMAT_VERSION),
            if copy { 0xf0 } else { 0x0f },
        ])
    }

    /// Not a complement, which the same bit flipped in both bytes would satisfy.
    pub fn format_check(version: u8) -> u8 {
        version.wrapping_mul(167) ^ 0x59
    }

    pub fn copy_named(pointer: u64) -> Result<bool, LabelError> {
        match pointer.to_le_bytes() {
            _ if pointer == 0 => Err(LabelError::Empty),
            _ if pointer == Label::pointer_to(false) => Ok(false),
            _ if pointer == Label::pointer_to(true) => Ok(true),
            [b'p', b'p', b'o', b'o', b'l', other, check, _]
                if other < 64 && check == Label::format_check(other) && other != FORMAT_VERSION =>
            {
                Err(LabelError::Format(other))
            }
            _ => Err(LabelError::Damaged),
        }
    }
}

/// Rises several times a second while a mender runs. Zero is no stamp at all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp {
    pub term: Term,
    pub round: u32,
}

impl Stamp {
    /// A term that has used its rounds gives way to the next.
    pub const ROUNDS: u32 = 1 << 22;

    pub fn to_word(self) -> u64 {
        let payload = u64::from(self.term.0) << 22 | u64::from(self.round);
        payload << 16 | bits(checksum_words(0, [payload]), 0, 16)
    }

    pub fn from_word(word: u64) -> Stamp {
        let stamp = Stamp { term: Term((word >> 38) as u32), round: bits(word, 16, 22) as u32 };
        if stamp.to_word() == word { stamp } else { Stamp::default() }
    }
}

/// `length 8 | checksum 8 | value`, for what is rare enough to be serialised: labels, maps and requests.
pub fn seal(value: &impl Serialize) -> Vec<u8> {
    let body = postcard::to_stdvec(value).expect("plain data always serialises");
    let mut sealed = Vec::with_capacity(16 + body.len());
    sealed.put_u64_le(16 + body.len() as u64);
    sealed.put_u64_le(checksum(FORMAT_VERSION.into(), &body));
    sealed.extend_from_slice(&body);
    sealed
}

pub fn unseal<T: DeserializeOwned>(mut sealed: &[u8]) -> Option<T> {
    let (length, sum) = (sealed.try_get_u64_le().ok()?, sealed.try_get_u64_le().ok()?);
    let body = sealed.get(..usize::try_from(length).ok()?.checked_sub(16)?)?;
    (checksum(FORMAT_VERSION.into(), body) == sum).then(|| postcard::from_bytes(body).ok())?
}
