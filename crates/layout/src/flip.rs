//! Finding the one bit that has flipped in a header or a blob, by trying each against the checksum.
//!
//! A checksum has 64 bits and there are at most 2^16 bits to try, so a wrong one passes once in 2^48 searches.

use std::ops::Range;

use crate::geometry::{Bucket, Geometry};
use crate::record::{Entry, FIXED_BYTES, Header, Parsed};

/// The time of a search grows with the square of the length. At this length it takes some tens of milliseconds.
const SEARCHED_BYTES_MAX: usize = 8 << 10;

/// Flips each bit within `range` in turn, and leaves flipped the first that makes `bytes` sound.
pub(crate) fn undo_flip<T>(
    bytes: &mut [u8],
    range: Range<usize>,
    open: impl Fn(&[u8]) -> Option<T>,
) -> Option<T> {
    if range.end > SEARCHED_BYTES_MAX.min(bytes.len()) {
        return None;
    }
    for (byte, bit) in range.flat_map(|byte| (0..8).map(move |bit| (byte, 1 << bit))) {
        bytes[byte] ^= bit;
        if let Some(opened) = open(bytes) {
            return Some(opened);
        }
        bytes[byte] ^= bit;
    }
    None
}

impl Header {
    /// The header of a whole record, in which at most one bit has flipped. That bit is put right in `record`.
    pub fn restore(geometry: &Geometry, bucket: Bucket, head: u64, record: &mut [u8]) -> Option<Header> {
        let parse = |bytes: &[u8]| match Header::parse(geometry, bucket, head, bytes) {
            Parsed::Sound(header) => Some(header),
            Parsed::Longer(_) | Parsed::Damaged => None,
        };
        parse(record).or_else(|| undo_flip(record, 0..FIXED_BYTES, parse)).or_else(|| {
            // The flip is not in the fixed part, so the length that it states is true.
            let Parsed::Longer(length) = Header::parse(geometry, bucket, head, record.get(..FIXED_BYTES)?)
            else {
                return None;
            };
            undo_flip(record, FIXED_BYTES..length, parse)
        })
    }
}

impl Entry {
    /// Whether `blob` begins with this entry's blob, but for at most one flipped bit. That bit is put right.
    pub fn restore(&self, geometry: &Geometry, blob: &mut [u8]) -> bool {
        let blob = blob.get_mut(..self.blob_bytes());
        let Some((key, value)) = blob.map(|it| it.split_at_mut(self.key_bytes.into())) else { return false };
        let restore = |bytes: &mut [u8], is_sound: &dyn Fn(&[u8]) -> bool| {
            is_sound(bytes) || undo_flip(bytes, 0..bytes.len(), |it| is_sound(it).then_some(())).is_some()
        };
        restore(key, &|key| geometry.fingerprint(key) == self.key_fingerprint())
            && restore(value, &|value| self.vouches_for(geometry, value))
    }
}
