//! The bytes of keys and values.
//!
//! A value is a header, then noise that depends on all of the header, the key and the length, so any
//! changed byte shows. From [`FULL_BYTES`] on the header is `nonce | key | stamp | expiry`. A shorter value
//! gives half of its bytes, eight at most, to the low end of the stamp.

use std::sync::LazyLock;

use bytes::{Buf, BufMut, Bytes};

use super::ledger::{GENERATION_BITS, Turn};
use crate::actor::Wrong;
use crate::keys::{key_bytes, key_bytes_min, mix};

const DIGITS: &[u8; 64] = b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz-_";
const HEADER_BYTES: usize = 32;
const FULL_BYTES: usize = HEADER_BYTES + 8;
const PAD_BYTES: usize = 4096;
const TURN_BITS: u32 = GENERATION_BITS + 1;
pub const AUTHOR_BITS: u32 = 64 - TURN_BITS;

static PAD: LazyLock<Vec<u8>> =
    LazyLock::new(|| (0..PAD_BYTES as u64 / 8).flat_map(|index| mix(index).to_le_bytes()).collect());

/// `prefix`, the digits of `key`, and filler up to its length.
pub fn name(prefix: &[u8], key: u64, bounds: (usize, usize)) -> Vec<u8> {
    let digits = key_bytes_min(key + 1);
    let length = key_bytes(bounds, key).max(prefix.len() + digits);
    let mut name = Vec::with_capacity(length);
    name.extend_from_slice(prefix);
    name.extend((0..digits).map(|place| DIGITS[(key >> (6 * place)) as usize % 64]));
    name.resize(length, b'.');
    name
}

/// What a value says about the write that made it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    Full(Header),
    /// Only the low `bits` of the turn are known.
    Short {
        turn: u64,
        bits: u32,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub nonce: u64,
    pub turn: Turn,
    /// The process that wrote it.
    pub author: u64,
    /// The earliest time at which it can expire.
    pub expires_at_ms: Option<u64>,
}

pub fn encode(key: u64, header: Header, length: usize) -> Bytes {
    let mut value = vec![0; length];
    let (mut head, body) = value.split_at_mut(header_bytes(length));
    let seed = if length >= FULL_BYTES {
        let stamp = header.author << TURN_BITS | header.turn.pack();
        let words = [key, stamp, header.expires_at_ms.unwrap_or(0)];
        head.put_u64_le(header.nonce);
        words.iter().zip(masks(header.nonce)).for_each(|(word, mask)| head.put_u64_le(word ^ mask));
        words.into_iter().fold(header.nonce, |seed, word| mix(seed ^ word))
    } else {
        let stamp = (header.nonce << TURN_BITS | header.turn.pack()) ^ mix(key);
        head.copy_from_slice(&stamp.to_le_bytes()[..head.len()]);
        mix(mix(key) ^ low_word(head))
    };
    for (block, mask) in body.chunks_mut(PAD_BYTES).zip(masks(seed ^ length as u64)) {
        let (words, tail) = block.as_chunks_mut();
        for (word, pad) in words.iter_mut().zip(PAD.as_chunks().0) {
            *word = (u64::from_le_bytes(*pad) ^ mask).to_le_bytes();
        }
        tail.copy_from_slice(&mask.to_le_bytes()[..tail.len()]);
    }
    value.into()
}

/// Checks that `value` is whole and was written for `key`. A short value of another key looks torn.
pub fn decode(key: u64, value: &[u8]) -> Result<Origin, Wrong> {
    let (mut head, body) = value.split_at(header_bytes(value.len()));
    let (origin, owner, seed) = if value.len() >= FULL_BYTES {
        let nonce = head.get_u64_le();
        let mut words = [0; 3];
        words.iter_mut().zip(masks(nonce)).for_each(|(word, mask)| *word = head.get_u64_le() ^ mask);
        let [owner, stamp, expiry] = words;
        let expires_at_ms = (expiry != 0).then_some(expiry);
        let header = Header { nonce, turn: Turn::unpack(stamp), author: stamp >> TURN_BITS, expires_at_ms };
        (Origin::Full(header), owner, words.into_iter().fold(nonce, |seed, word| mix(seed ^ word)))
    } else {
        let origin = Origin::Short { turn: low_word(head) ^ mix(key), bits: head.len() as u32 * 8 };
        (origin, key, mix(mix(key) ^ low_word(head)))
    };
    let mut differences = 0;
    for (block, mask) in body.chunks(PAD_BYTES).zip(masks(seed ^ value.len() as u64)) {
        let (words, tail) = block.as_chunks();
        for (word, pad) in words.iter().zip(PAD.as_chunks().0) {
            differences |= u64::from_le_bytes(*word) ^ u64::from_le_bytes(*pad) ^ mask;
        }
        differences |= u64::from(tail != &mask.to_le_bytes()[..tail.len()]);
    }
    match (differences, owner == key) {
        (0, true) => Ok(origin),
        (0, false) => Err(Wrong::Foreign),
        _ => Err(Wrong::Torn),
    }
}

fn header_bytes(length: usize) -> usize {
    if length >= FULL_BYTES { HEADER_BYTES } else { (length / 2).min(8) }
}

fn masks(seed: u64) -> impl Iterator<Item = u64> {
    (0..).map(move |index| mix(seed.wrapping_add(index << 40)))
}

fn low_word(bytes: &[u8]) -> u64 {
    bytes.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte))
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    fn header(nonce: u64) -> Header {
        let turn = Turn { generation: 9, alone: true };
        Header { nonce: mix(nonce), turn, author: 77, expires_at_ms: Some(5) }
    }

    #[test]
    fn any_changed_byte_or_length_shows() {
        for length in (8..100).chain([4127, 4128, 4129, 9000]) {
            let value = encode(3, header(1), length);
            assert_eq!(value.len(), length);
            assert_eq!(decode(3, &value).unwrap() == Origin::Full(header(1)), length >= FULL_BYTES);
            assert!(decode(4, &value).is_err() && decode(3, &value[..length - 1]).is_err());
            for index in 0..length {
                let mut torn = value.to_vec();
                torn[index] ^= 1;
                assert_eq!(decode(3, &torn), Err(Wrong::Torn), "byte {index} of {length}");
            }
        }
    }

    #[test]
    fn no_word_repeats_within_or_between_values() {
        let values = [encode(3, header(1), 1 << 16), encode(3, header(2), 1 << 16)].concat();
        assert_eq!(values.chunks(8).collect::<HashSet<_>>().len(), values.len() / 8);
    }

    #[test]
    fn names_are_distinct_and_within_their_bounds() {
        assert_eq!(key_bytes_min(4096), 2);
        let names: HashSet<_> = (0..4096).map(|key| name(b"", key, (1, 5))).collect();
        assert_eq!(names.len(), 4096);
        assert_eq!(names.iter().map(Vec::len).collect::<HashSet<_>>(), (1..=5).collect());
    }
}
