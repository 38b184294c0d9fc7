//! Turns the keys of a Redis snapshot into records, and names each that a pool cannot hold as it is.

use std::io::Read;

use anyhow::Result;
use client::internal::pieces_of;
use client::{Bytes, Database, KEY_BYTES_MAX, VALUE_BYTES_MAX, ValueKind};
use rdb::Value;
use tree::{CollectionId, Root};
use types::Collection;

use super::file::Entry;

/// No value that fits in a pool takes so much memory while it is read.
const STRING_ROOM_BYTES: u64 = 4 * VALUE_BYTES_MAX as u64;
const COLLECTION_ROOM_BYTES: u64 = 8 << 30;

const OTHER_DATABASES: &str = "keys of databases above 15";
const LARGE_STRINGS: &str = "strings larger than 1 MiB";
const LARGE_COLLECTIONS: &str =
    "collections of over 2 GiB, or with a member, field or value that is too long";

/// Is told of each key that is left out, and what kind of keys that is among.
pub type Leave<'a> = &'a dyn Fn(&[u8], &'static str);

/// It reads past the values that are far too large.
pub fn reader<R: Read>(input: R) -> Result<rdb::Reader<R>> {
    Ok(rdb::Reader::new(input, COLLECTION_ROOM_BYTES)?.with_strings_of(STRING_ROOM_BYTES))
}

pub fn entries(input: impl Read, leave: Leave) -> Result<impl Iterator<Item = Result<Entry>>> {
    let mut reader = reader(input)?;
    Ok(std::iter::from_fn(move || reader.next_key().transpose()).flat_map(move |key| match key {
        Ok(rdb::Key { database, name, expires_at_ms, value }) => {
            let records = match Database::new(database).map(|database| database.key(&name)) {
                Some(key) => records(&key, expires_at_ms, value),
                None => Err(OTHER_DATABASES),
            };
            records.inspect_err(|kind| leave(&name, kind)).unwrap_or_default().into_iter().map(Ok).collect()
        }
        Err(error) => vec![Err(error.into())],
    }))
}

/// The error says what kind of keys this is among, which a pool cannot hold.
pub fn records(
    key: &Bytes,
    mut expires_at_ms: Option<u64>,
    value: Value,
) -> Result<Vec<Entry>, &'static str> {
    let (kind, values) = match value {
        _ if key.len() > KEY_BYTES_MAX => return Err("keys longer than 1 KiB"),
        _ if expires_at_ms.is_some_and(|deadline| layout::Entry::clamp_deadline(deadline) < deadline) => {
            return Err("keys that expire after the year 10889");
        }
        Value::ExpiringHash(fields)
            if fields.iter().any(|&(_, deadline_ms)| deadline_ms >= Some(1 << 47)) =>
        {
            return Err("hashes with fields that expire after the year 6429");
        }
        Value::Foreign(kind) => return Err(kind),
        Value::TooLarge("strings") => return Err(LARGE_STRINGS),
        Value::TooLarge(_) => return Err(LARGE_COLLECTIONS),
        Value::String(string) if string.len() > VALUE_BYTES_MAX => return Err(LARGE_STRINGS),
        Value::String(string) => (ValueKind::STRING, vec![string.into()]),
        value => collection(&value, &mut expires_at_ms)?,
    };
    Ok(values.into_iter().map(|value| Entry { key: key.clone(), value, kind, expires_at_ms }).collect())
}

/// Its kind, and the value of each of its records.
fn collection(
    value: &Value,
    expires_at_ms: &mut Option<u64>,
) -> Result<(ValueKind, Vec<Bytes>), &'static str> {
    let mut root = Root::new(CollectionId(0));
    match value.fill(Collection::in_memory(&mut root), expires_at_ms) {
        Ok(Some(flat)) => Ok((ValueKind::HASH, vec![flat.into()])),
        // Redis drops an empty one too.
        Ok(None) if value.is_empty() => Ok((ValueKind::COLLECTION, Vec::new())),
        Ok(None) => Ok((ValueKind::COLLECTION, pieces_of(&root))),
        Err(types::Error::NotANumber) => Err("sorted sets with scores that are not numbers"),
        Err(types::Error::Refused(_)) => Err("streams whose ids are out of order"),
        Err(_) => Err(LARGE_COLLECTIONS),
    }
}

#[test]
fn a_hash_of_the_smallest_fields_is_taken_up_to_the_size_of_a_value_and_beyond() {
    // A flat hash has 10 bytes beside each field and its value.
    for count in [VALUE_BYTES_MAX / 13, VALUE_BYTES_MAX / 13 + 1] {
        let pair = |index: usize| [&[3], &index.to_le_bytes()[..3], &[0]].concat();
        let pairs = Vec::from_iter((0..count).flat_map(pair));
        let file = [&b"REDIS0011\x04\x01h\x80"[..], &(count as u32).to_be_bytes(), &pairs, b"\xff", &[0; 8]]
            .concat();
        let records = entries(&file[..], &|_, kind| panic!("{kind}")).unwrap();
        let mut root =
            client::internal::root_of(&Vec::from_iter(records.map(|it| it.unwrap().value))).unwrap();
        let value = Value::of(Collection::in_memory(&mut root), &mut None).unwrap();
        assert!(matches!(value, Value::Hash(pairs) if pairs.len() == count));
    }
}
