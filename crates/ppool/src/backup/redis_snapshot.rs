//! Turns the keys of a Redis snapshot into records, and names each that a pool cannot hold as it is.

use std::io::Read;

use anyhow::Result;
use client::internal::pieces_of;
use client::{Bytes, KEY_BYTES_MAX, VALUE_BYTES_MAX, ValueKind};
use rdb::Value;
use tree::{CollectionId, Root};
use types::Collection;

use super::file::Entry;

const OTHER_DATABASES: &str = "keys of databases other than 0";

/// Is told of each key that is left out, and what kind of keys that is among.
pub type Leave<'a> = &'a dyn Fn(&[u8], &'static str);

pub fn entries(input: impl Read, leave: Leave) -> Result<impl Iterator<Item = Result<Entry>>> {
    let mut reader = rdb::Reader::new(input, u64::MAX)?;
    Ok(std::iter::from_fn(move || reader.next_key().transpose()).flat_map(move |key| match key {
        Ok(rdb::Key { database, name, expires_at_ms, value }) => {
            let name = Bytes::from(name);
            let records =
                if database == 0 { records(&name, expires_at_ms, value) } else { Err(OTHER_DATABASES) };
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
        Value::String(string) if string.len() > VALUE_BYTES_MAX => return Err("values larger than 1 MiB"),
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
        Ok(None) if root.is_empty() => Ok((ValueKind::COLLECTION, Vec::new())),
        Ok(None) => Ok((ValueKind::COLLECTION, pieces_of(&root))),
        Err(types::Error::NotANumber) => Err("sorted sets with scores that are not numbers"),
        Err(types::Error::Refused(_)) => Err("streams whose ids are out of order"),
        Err(_) => Err("collections of over 2 GiB, or with members above 16 KiB or values above 992 KiB"),
    }
}
