//! Finding the one bit that has flipped in a header, a list of pieces or a blob.
//!
//! Every sweep looks at each damaged header and list, and a box may have millions. So the last 16 bits of their checksum
//! are a **locator**, which tells the bit. In a blob each bit is tried: at most 2^16, against a checksum of 64 bits.

use crate::bits::{LOCATOR_BITS, words};
use crate::geometry::{Bucket, Geometry};
use crate::record::{Entry, Header, LENGTH_BITS, Parsed, header_checksum};

/// The time of a search grows with the square of the length. At this length it takes some tens of milliseconds.
const SEARCHED_BYTES_MAX: usize = 8 << 10;

/// The bits of which one may have flipped, if `bytes` begin with the [locating checksum](crate::bits::locating_checksum) of their rest, which is now `found`.
pub(crate) fn suspects(bytes: &[u8], found: u64) -> impl Iterator<Item = usize> + use<> {
    let difference = words(bytes).next().unwrap_or_default() ^ found;
    let in_rest = (64 + usize::from(difference as u16)..bytes.len() * 8).step_by(1 << LOCATOR_BITS);
    [difference.trailing_zeros() as usize].into_iter().chain(in_rest)
}

/// Flips each of `bits` in turn, and leaves flipped the first that makes `bytes` sound.
pub(crate) fn undo_flip<T>(
    bytes: &mut [u8],
    bits: impl Iterator<Item = usize>,
    open: impl Fn(&[u8]) -> Option<T>,
) -> Option<T> {
    let length = bytes.len();
    for (byte, bit) in bits.map(|bit| (bit / 8, 1 << (bit % 8))).filter(|&(byte, _)| byte < length) {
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
        parse(record).or_else(|| undo_flip(record, LENGTH_BITS, parse)).or_else(|| {
            // The length that it states is true, then.
            let header = record.get(..Header::stated_bytes(record)?)?;
            let suspects = suspects(header, header_checksum(geometry, bucket, head, &header[8..]));
            undo_flip(record, suspects, parse)
        })
    }
}

impl Entry {
    /// Whether `blob` begins with this entry's blob, but for at most one flipped bit. That bit is put right.
    pub fn restore(&self, geometry: &Geometry, blob: &mut [u8]) -> bool {
        let blob = blob.get_mut(..self.blob_bytes());
        let Some((key, value)) = blob.map(|it| it.split_at_mut(self.key_bytes.into())) else { return false };
        let restore = |bytes: &mut [u8], is_sound: &dyn Fn(&[u8]) -> bool| {
            let bits = 0..if bytes.len() > SEARCHED_BYTES_MAX { 0 } else { bytes.len() * 8 };
            is_sound(bytes) || undo_flip(bytes, bits, |it| is_sound(it).then_some(())).is_some()
        };
        // An absence has a fingerprint, and no key.
        restore(key, &|key| self.is_absence() || geometry.fingerprint(key) == self.key_fingerprint())
            && restore(value, &|value| self.vouches_for(geometry, value))
    }
}
