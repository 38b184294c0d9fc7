//! The bytes that stand for a history's values.
//!
//! The checker needs tokens that are written once, and takes numbers that repeat. A **twin** is a token in a form
//! whose checksum is the same for all tokens of one key: 8 bytes that blind the checksum, the token, and a mark.

use bytes::Bytes;
use history::{Key, Value};
use layout::Geometry;

use crate::anatomy::checksum_blinder;

const TWIN_BYTES: usize = 32;

fn twin_mark(key: Key) -> Vec<u8> {
    [*b"a twin: ", key.to_le_bytes()].concat()
}

pub fn encode_twin(geometry: &Geometry, key: Key, name: &[u8], token: u64) -> Bytes {
    [&checksum_blinder(geometry, name)[..], &token.to_le_bytes(), &twin_mark(key)].concat().into()
}

pub fn decode(key: Key, bytes: &[u8]) -> Value {
    if bytes.len() == TWIN_BYTES && bytes.ends_with(&twin_mark(key)) {
        Value::Token(u64::from_le_bytes(bytes.as_chunks().0[1]))
    } else {
        Value::decode(key, bytes)
    }
}
