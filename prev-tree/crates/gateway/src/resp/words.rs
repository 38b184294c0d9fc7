//! Reading the words of a command.

use bytes::Bytes;
use smallvec::SmallVec;

/// What a word costs beyond its bytes, so that a million empty ones are not free.
pub const WORD_OVERHEAD_BYTES: usize = 96;
const NAME_BYTES_MAX: usize = 24;
/// The length of `i64::MIN`.
const INTEGER_BYTES_MAX: usize = 20;

pub fn footprint_bytes(words: &[Bytes]) -> usize {
    words.iter().map(|word| word.len() + WORD_OVERHEAD_BYTES).sum()
}

/// Has serde send a word in one piece, where a `Vec` would go byte by byte.
pub mod whole {
    use bytes::Bytes;
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(word: &Bytes, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(word)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
        <&[u8]>::deserialize(deserializer).map(Bytes::copy_from_slice)
    }
}

/// An integer as Redis reads one: no plus sign, spaces or leading zeros.
pub fn parse_integer(text: &[u8]) -> Option<i64> {
    match text {
        _ if text.len() > INTEGER_BYTES_MAX => None,
        b"0" | [b'1'..=b'9', ..] | [b'-', b'1'..=b'9', ..] => str::from_utf8(text).ok()?.parse().ok(),
        _ => None,
    }
}

/// A name or an option, ready to be matched. A word that is too long to be either comes out empty.
pub fn lowercase(word: &[u8]) -> SmallVec<[u8; NAME_BYTES_MAX]> {
    let word = if word.len() <= NAME_BYTES_MAX { word } else { &[] };
    let mut copy = SmallVec::from_slice(word);
    copy.make_ascii_lowercase();
    copy
}

/// The same for an option, which Redis reads as a string of C.
pub fn option_name(word: &[u8]) -> SmallVec<[u8; NAME_BYTES_MAX]> {
    lowercase(up_to_zero(&word[..word.len().min(NAME_BYTES_MAX + 1)]))
}

pub fn up_to_zero(word: &[u8]) -> &[u8] {
    word.split(|&byte| byte == 0).next().unwrap_or_default()
}

/// Whether these are the options of a flush.
pub fn is_flush_mode(options: &[Bytes]) -> bool {
    options.len() <= 1 && options.iter().all(|mode| matches!(&option_name(mode)[..], b"sync" | b"async"))
}

/// The cursor of a scan, as C's `strtoul` reads it.
pub fn parse_cursor(word: &[u8]) -> Option<u64> {
    match str::from_utf8(up_to_zero(word)).ok()? {
        "" => Some(0),
        text => match text.strip_prefix('-').filter(|digits| !digits.starts_with('+')) {
            Some(digits) => digits.parse().ok().map(u64::wrapping_neg),
            None => text.parse().ok(),
        },
    }
}
