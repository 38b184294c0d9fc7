//! Turns the keys of a Redis snapshot into records, and names each that a pool cannot hold as it is.

use std::io::Read;

use anyhow::Result;
use client::{KEY_BYTES_MAX, VALUE_BYTES_MAX, ValueKind};
use indexmap::IndexMap;
use rdb::{Key, Value};

use super::file::Entry;

/// No value that fits in a pool takes so much memory while it is read.
const ROOM_BYTES: u64 = 16 * VALUE_BYTES_MAX as u64;
const TOO_LARGE: &str = "values larger than 1 MiB";

/// Is told of each key that is left out, and what kind of keys that is among.
pub type Leave<'a> = &'a dyn Fn(&[u8], &'static str);

pub fn entries(input: impl Read, leave: Leave) -> Result<impl Iterator<Item = Result<Entry>>> {
    let mut reader = rdb::Reader::new(input, ROOM_BYTES)?;
    let keys = std::iter::from_fn(move || reader.next_key().transpose());
    Ok(keys.filter_map(move |key| match key {
        Ok(key) => entry(&key).inspect_err(|kind| leave(&key.name, kind)).ok().map(Ok),
        Err(error) => Some(Err(error.into())),
    }))
}

/// The error says what kind of keys this is among, which a pool cannot hold.
fn entry(&Key { database, ref name, expires_at_ms, ref value }: &Key) -> Result<Entry, &'static str> {
    let (kind, value): (_, bytes::Bytes) = match value {
        _ if database != 0 => return Err("keys of databases other than 0"),
        Value::String(string) => (ValueKind::STRING, string.clone().into()),
        Value::Hash(pairs) if pairs.is_empty() => return Err("hashes without fields"),
        Value::Hash(pairs) => {
            let distinct = IndexMap::<_, _>::from_iter(pairs.iter().map(|[field, value]| (field, value)));
            let mut encoded = Vec::new();
            distinct
                .into_iter()
                .for_each(|(field, value)| types::flat::put_pair(&mut encoded, field, Some(value)));
            (ValueKind::HASH, encoded.into())
        }
        Value::TooLarge("strings" | "hashes") => return Err(TOO_LARGE),
        other => return Err(other.kind()),
    };
    if name.len() > KEY_BYTES_MAX {
        Err("keys longer than 1 KiB")
    } else if value.len() > VALUE_BYTES_MAX {
        Err(TOO_LARGE)
    } else if expires_at_ms.is_some_and(|deadline| layout::Entry::clamp_deadline(deadline) < deadline) {
        Err("keys that expire after the year 10889")
    } else {
        Ok(Entry { key: name.clone().into(), value, kind, expires_at_ms })
    }
}

#[test]
fn a_hash_of_the_smallest_fields_is_taken_up_to_the_size_of_a_value() {
    // A pool stores 10 bytes beside each field and its value.
    for (count, is_taken) in [(VALUE_BYTES_MAX / 13, true), (VALUE_BYTES_MAX / 13 + 1, false)] {
        let pair = |index: usize| [&[3], &index.to_le_bytes()[..3], &[0]].concat();
        let pairs = Vec::from_iter((0..count).flat_map(pair));
        let file = [&b"REDIS0011\x04\x01h\x80"[..], &(count as u32).to_be_bytes(), &pairs, b"\xff", &[0; 8]]
            .concat();
        let left = std::cell::Cell::new(None);
        let taken = entries(&file[..], &|_, kind| left.set(Some(kind))).unwrap().map(Result::unwrap).count();
        assert_eq!((taken, left.get()), if is_taken { (1, None) } else { (0, Some(TOO_LARGE)) });
    }
}
