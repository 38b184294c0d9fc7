//! Commands on a value of any type: TYPE, OBJECT, MEMORY and COPY.

use bytes::Bytes;
use client::internal::Collection as Stored;
use client::{Start, ValueKind};
use types::{Collection, List, Result as Typed, Set, SortedSet, Type};

use super::collections;
use super::sets::{SORTED_INTEGERS_MAX, are_few_integers};
use super::subcommand::check_subcommand;
use super::{dump, hashes};
use crate::draft::Draft;
use crate::resp::reply::{Answer, Reply, integer};
use crate::resp::words::{lowercase, option_name, parse_integer};

/// With its default settings, Redis packs a collection of up to this many elements.
const PACKED_MAX: u64 = 128;
const EMBEDDED_BYTES_MAX: usize = 44;

/// The name of a stored value's type.
pub fn type_name(kind: ValueKind, value: &[u8]) -> Result<&'static str, Reply> {
    Ok(match kind {
        ValueKind::STRING => "string",
        ValueKind::HASH => "hash",
        _ => Type::of(Stored::decode(value)?.root()).ok_or(client::Error::Corrupt)?.name(),
    })
}

pub fn kind(draft: &mut Draft, words: &[Bytes]) -> Answer {
    Ok(Reply::Status(match draft.kind(&words[1]) {
        Some(kind @ (ValueKind::STRING | ValueKind::HASH)) => type_name(kind, &[])?,
        _ => collections::read(draft, &words[1], |held| Ok(held.held_type()))?.map_or("none", Type::name),
    }))
}

/// Returns whether there was something to copy.
pub fn copy(draft: &mut Draft, from: &Bytes, to: &Bytes) -> Result<bool, Reply> {
    let Some(value) = draft.get(from) else { return Ok(false) };
    if hashes::has_leftovers(draft, from) {
        // Those would count against what one step may write.
        let mut own_ms = value.expires_at_ms;
        let living = collections::read(draft, from, |held| rdb::Value::of(held, &mut own_ms))?;
        dump::store_collection(draft, to, &living)?;
        hashes::set_own_deadline(draft, to, own_ms)?;
    } else if value.kind == ValueKind::COLLECTION {
        // Two roots must share neither nodes nor an id.
        let contents = collections::read(draft, from, |collection| collection.contents())?;
        collections::change_from(draft, to, Start::Replacing, |new| new.fill(contents))?;
        draft.expire(to, value.expires_at_ms);
    } else {
        draft.store(to, value);
    }
    Ok(true)
}

/// The name that Redis has for a collection of this type and length.
fn encoding(collection: Collection) -> Typed<&'static str> {
    let (len, unpacked) = match collection.held_type() {
        Some(Type::List) => (List::open(collection)?.len(), "quicklist"),
        Some(Type::SortedSet) => (SortedSet::open(collection)?.len(), "skiplist"),
        Some(Type::Set) => match Set::open(collection)? {
            set if set.len() <= SORTED_INTEGERS_MAX && are_few_integers(&set.members()?) => {
                return Ok("intset");
            }
            set => (set.len(), "hashtable"),
        },
        Some(Type::Stream) => return Ok("stream"),
        _ => return Ok("hashtable"),
    };
    Ok(if len <= PACKED_MAX { "listpack" } else { unpacked })
}

pub fn object(draft: &mut Draft, words: &[Bytes]) -> Answer {
    check_subcommand("object", words)?;
    let key = &words[2];
    match (&lowercase(&words[1])[..], draft.kind(key)) {
        (_, None) => Ok(Reply::Nil),
        (b"refcount", _) => Ok(Reply::Integer(1)),
        (b"encoding", Some(ValueKind::STRING)) => {
            Ok(Reply::bulk(match draft.get(key).unwrap_or_default().bytes {
                string if parse_integer(&string).is_some() => "int",
                string if string.len() <= EMBEDDED_BYTES_MAX => "embstr",
                _ => "raw",
            }))
        }
        (b"encoding", Some(ValueKind::HASH)) => Ok(Reply::bulk("listpack")),
        (b"encoding", _) => collections::read(draft, key, encoding).map(Reply::bulk),
        _ => Err(Reply::beyond_limit("the pool does not track when or how often a key is used")),
    }
}

/// MEMORY USAGE: the bytes of a key and its value.
pub fn memory_usage(draft: &mut Draft, words: &[Bytes]) -> Answer {
    check_subcommand("memory", words)?;
    for option in words[3..].chunks(2) {
        match option {
            [name, count] if &option_name(name)[..] == b"samples" && integer(count)? >= 0 => {}
            _ => return Err(Reply::SYNTAX),
        }
    }
    let key = &words[2];
    let bytes = match draft.kind(key) {
        None => return Ok(Reply::Nil),
        Some(ValueKind::COLLECTION) => {
            collections::read(draft, key, |collection| collection.estimate_bytes())?
        }
        Some(_) => draft.value_bytes(key) as u64,
    };
    Ok(collections::number(key.len() as u64 + bytes))
}
