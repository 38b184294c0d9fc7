//! A small hash, which is a value of its own kind and no tree. It keeps the order of its fields, as it does in Redis.
//!
//! ```text
//! hash   (field | value)*, in the order in which the fields were first set
//! word   0xff | length u32, little-endian | bytes
//! ```
//!
//! The first byte keeps a hash from ever looking like a number to an increment.

use indexmap::IndexMap;

const MARKER: u8 = 0xff;
const WORD_HEADER_BYTES: usize = 5;

/// The fields that a call names, each with a value or none.
pub type Named<'a> = IndexMap<&'a [u8], Option<&'a [u8]>>;

/// A field without a value is left out.
pub fn put_pair(encoded: &mut Vec<u8>, field: &[u8], value: Option<&[u8]>) {
    let Some(value) = value else { return };
    for word in [field, value] {
        encoded.push(MARKER);
        encoded.extend_from_slice(&(word.len() as u32).to_le_bytes());
        encoded.extend_from_slice(word);
    }
}

/// What a field and its value take.
pub fn pair_bytes(field: &[u8], value: &[u8]) -> usize {
    2 * WORD_HEADER_BYTES + field.len() + value.len()
}

/// The fields of a small hash, with their values.
pub fn pairs_in(mut encoded: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    let mut take_word = move || {
        let ([_marker, length @ ..], rest) = encoded.split_first_chunk::<WORD_HEADER_BYTES>()?;
        encoded = rest;
        encoded.split_off(..u32::from_le_bytes(*length) as usize)
    };
    std::iter::from_fn(move || take_word().zip(take_word()))
}

/// Sets the named fields, which add at most `new_bytes`, and removes those without a value. Also returns how many of
/// them the hash had.
pub fn change(stored: &[u8], mut named: Named, new_bytes: usize) -> (Vec<u8>, u64) {
    let mut encoded = Vec::with_capacity(stored.len() + new_bytes);
    let (mut found, mut copied, mut start) = (0, 0, 0);
    for (field, old) in pairs_in(stored) {
        let end = start + pair_bytes(field, old);
        if let Some(new) = named.get_mut(field) {
            encoded.extend_from_slice(&stored[copied..start]);
            put_pair(&mut encoded, field, new.take());
            found += 1;
            copied = end;
        }
        start = end;
    }
    encoded.extend_from_slice(&stored[copied..start]);
    for (field, new) in named {
        put_pair(&mut encoded, field, new);
    }
    (encoded, found)
}
