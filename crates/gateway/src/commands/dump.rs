//! DUMP and RESTORE. Their payloads are Redis's, so keys can move between it and a pool.

use bytes::Bytes;
use client::{Start, VALUE_BYTES_MAX, ValueKind};

use super::collections::{self};
use super::expiry::{Clock, set_deadline};
use super::hashes;
use super::strings::TOO_LONG;
use crate::draft::{Draft, Value};
use crate::resp::reply::{Answer, Reply, integer};
use crate::resp::words::option_name;

/// No collection that one command may write takes more memory once it is unpacked.
const UNPACKED_BYTES_MAX: u64 = 16 << 20;
const BAD_FORMAT: Reply = Reply::fixed_error("ERR Bad data format");

pub fn dump(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let key = &words[1];
    let value = match draft.kind(key) {
        None => return Ok(Reply::Nil),
        Some(ValueKind::STRING) => rdb::Value::String(draft.get(key).unwrap_or_default().bytes.into()),
        Some(ValueKind::HASH) => rdb::Value::of_flat_hash(&draft.get(key).unwrap_or_default().bytes),
        Some(_) => collections::read(draft, key, |held| rdb::Value::of(held, &mut None))?,
    };
    let payload = rdb::dump(&value);
    draft.spend(payload.len());
    Ok(Reply::bulk(payload))
}

/// Whether the key may be there, and how its time is meant.
fn options(words: &[Bytes]) -> Result<(bool, Clock), Reply> {
    let (mut replaces, mut clock) = (false, Clock::MILLISECONDS);
    let (mut words, mut idle, mut frequency) = (words.iter(), None, None);
    while let Some(word) = words.next() {
        let mut operand = || integer(words.next().ok_or(Reply::SYNTAX)?);
        match &option_name(word)[..] {
            b"replace" => replaces = true,
            b"absttl" => clock = Clock::UNIX_MILLISECONDS,
            b"idletime" if frequency.is_none() => idle = Some(operand()?),
            b"freq" if idle.is_none() => frequency = Some(operand()?),
            _ => return Err(Reply::SYNTAX),
        }
        if idle.is_some_and(i64::is_negative) {
            return Err(Reply::fixed_error("ERR Invalid IDLETIME value, must be >= 0"));
        } else if !matches!(frequency, None | Some(0..=255)) {
            return Err(Reply::fixed_error("ERR Invalid FREQ value, must be >= 0 and <= 255"));
        }
    }
    Ok((replaces, clock))
}

/// Puts a new collection in place of whatever the key holds. It has no deadline of its own.
pub fn store_collection(draft: &mut Draft, key: &[u8], value: &rdb::Value) -> Result<(), Reply> {
    // A hash ends with its last field.
    let mut lent_ms = None;
    if let Some(flat) =
        collections::change_from(draft, key, Start::Replacing, |new| value.fill(new, &mut lent_ms))?
    {
        draft.store(key, Value { bytes: flat.into(), kind: ValueKind::HASH, expires_at_ms: None });
    }
    draft.expire(key, lent_ms);
    hashes::drop_passed_fields(draft, key)
}

pub fn restore(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let (key, (replaces, clock)) = (&words[1], options(&words[4..])?);
    if !replaces && draft.contains(key) {
        return Err(Reply::fixed_error("BUSYKEY Target key name already exists."));
    }
    let deadline_ms = match integer(&words[2])? {
        ..0 => return Err(Reply::fixed_error("ERR Invalid TTL value, must be >= 0")),
        0 => None,
        _ => Some(clock.positive_deadline_ms(&words[2], clock.read(draft), &words[0])?),
    };
    let mut room = rdb::Room(UNPACKED_BYTES_MAX);
    let value = rdb::restore(&words[3], &mut room);
    if !draft.spend((UNPACKED_BYTES_MAX - room.0) as usize) {
        return Ok(Reply::Nil);
    }
    match value.ok_or(Reply::fixed_error("ERR DUMP payload version or checksum are wrong"))? {
        Ok(rdb::Value::String(string)) if string.len() > VALUE_BYTES_MAX => return Err(TOO_LONG),
        Ok(rdb::Value::String(string)) => draft.put(key, string.into(), None),
        Ok(rdb::Value::Foreign(kind)) => return Err(Reply::beyond_limit(format!("the pool has no {kind}"))),
        Ok(value) if value.is_empty() => return Err(BAD_FORMAT),
        Ok(value) => store_collection(draft, key, &value)?,
        Err(rdb::Error::TooLarge) => {
            return Err(Reply::beyond_limit("RESTORE writes at most 1 MiB; use `ppool import`"));
        }
        Err(_) => return Err(BAD_FORMAT),
    }
    if deadline_ms.is_some() {
        set_deadline(draft, key, deadline_ms)?;
    }
    Ok(Reply::OK)
}
