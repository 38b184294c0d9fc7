//! Commands on hashes. A hash is [one value](types::flat), so every change rewrites it, and it holds at most 1 MiB.

use bytes::Bytes;
use client::{VALUE_BYTES_MAX, ValueKind};
use indexmap::IndexMap;
use types::flat::{self, Named, pair_bytes, pairs_in, put_pair};

use super::floats::{BEYOND_FLOATS, Float};
use super::strings::OVERFLOW;
use crate::draft::{Draft, Value};
use crate::glob::{self, Glob};
use crate::reply::{Answer, REPLY_BYTES_MAX, Reply, integer, quoted};
use crate::words::{WORD_OVERHEAD_BYTES, lowercase, option_name, parse_cursor, parse_integer};

pub const TOO_LARGE: Reply = Reply::fixed_error("ERR a hash holds at most 1 MiB; split it over several keys");
pub const IN_A_TREE: Reply = Reply::fixed_error(
    "ERR the library has made this a large hash, or given its fields deadlines; only the library can read or change its fields",
);

type Fields = IndexMap<Bytes, Bytes>;

/// The stored form of a hash. No field may come twice.
pub fn encode_hash<Word: AsRef<[u8]>>(fields: impl IntoIterator<Item = (Word, Word)>) -> Bytes {
    let mut encoded = Vec::new();
    for (field, value) in fields {
        put_pair(&mut encoded, field.as_ref(), Some(value.as_ref()));
    }
    encoded.into()
}

/// The fields of a stored hash, with their values.
fn decode_hash(encoded: Bytes) -> impl Iterator<Item = (Bytes, Bytes)> {
    let share = |(field, value)| (encoded.slice_ref(field), encoded.slice_ref(value));
    Vec::from_iter(pairs_in(&encoded).map(share)).into_iter()
}

/// An absent key is a hash without fields.
fn read(draft: &mut Draft, key: &[u8]) -> Result<Bytes, Reply> {
    if draft.kind(key) == Some(ValueKind::COLLECTION) && draft.type_name(key)? == "hash" {
        return Err(IN_A_TREE);
    }
    let stored = draft.get_kind(key, ValueKind::HASH)?.unwrap_or_default().bytes;
    // This stands for the time that it takes to go through the hash, and for one copy of it.
    Ok(if draft.spend(stored.len()) { stored } else { Bytes::new() })
}

fn read_all(draft: &mut Draft, key: &[u8]) -> Result<Fields, Reply> {
    let stored = read(draft, key)?;
    let is_affordable = draft.spend(pairs_in(&stored).count() * WORD_OVERHEAD_BYTES);
    Ok(if is_affordable { decode_hash(stored).collect() } else { Fields::new() })
}

fn value_in<'a>(stored: &'a [u8], wanted: &[u8]) -> Option<&'a [u8]> {
    pairs_in(stored).find(|(field, _)| *field == wanted).map(|(_, value)| value)
}

fn read_one(draft: &mut Draft, words: &[Bytes]) -> Result<Option<Bytes>, Reply> {
    let stored = read(draft, &words[1])?;
    Ok(value_in(&stored, &words[2]).map(|value| stored.slice_ref(value)))
}

/// Each stored field is only compared with a single name, but looked up among several. This stands for that time.
fn can_search(draft: &mut Draft, stored: &[u8], named: &Named) -> bool {
    draft.spend(if named.len() > 1 { 2 * stored.len() } else { 0 })
}

/// Sets the named fields, and removes those without a value. Returns how many of them the hash had.
///
/// Keeps the key's deadline. A hash that has lost its last field is deleted.
fn change(draft: &mut Draft, key: &[u8], stored: &[u8], named: Named) -> Result<usize, Reply> {
    let new_bytes = named.iter().map(|(field, new)| new.map_or(0, |new| pair_bytes(field, new))).sum();
    if new_bytes > VALUE_BYTES_MAX {
        return Err(TOO_LARGE);
    } else if !draft.spend(new_bytes) || !can_search(draft, stored, &named) {
        return Ok(0);
    }
    let (encoded, found) = flat::change(stored, named, new_bytes);
    if encoded.len() > VALUE_BYTES_MAX {
        return Err(TOO_LARGE);
    } else if encoded.is_empty() {
        draft.delete(key);
    } else if found > 0 || new_bytes > 0 {
        let expires_at_ms = draft.get(key).and_then(|old| old.expires_at_ms);
        draft.store(key, Value { bytes: encoded.into(), kind: ValueKind::HASH, expires_at_ms });
    }
    Ok(found as usize)
}

fn set_one(draft: &mut Draft, words: &[Bytes], stored: &[u8], value: &[u8]) -> Result<usize, Reply> {
    change(draft, &words[1], stored, Named::from([(&words[2][..], Some(value))]))
}

fn without_values(fields: &[Bytes]) -> Named<'_> {
    fields.iter().map(|field| (&field[..], None)).collect()
}

/// A copy, so that a short reply does not keep a large hash in memory.
fn bulk_or_nil(draft: &mut Draft, word: Option<&[u8]>) -> Reply {
    let affordable = word.filter(|word| draft.spend(word.len()));
    affordable.map_or(Reply::Nil, |word| Reply::Bulk(Bytes::copy_from_slice(word)))
}

/// Answers with the number of new fields.
pub fn set(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let (pairs, []) = words[2..].as_chunks::<2>() else {
        return Err(Reply::wrong_arity(&quoted(&lowercase(&words[0]))));
    };
    let stored = read(draft, &words[1])?;
    let named = Named::from_iter(pairs.iter().map(|[field, value]| (&field[..], Some(&value[..]))));
    let count = named.len();
    let found = change(draft, &words[1], &stored, named)?;
    Ok(Reply::Integer(count.saturating_sub(found) as i64))
}

pub fn set_if_absent(draft: &mut Draft, words: &[Bytes]) -> Answer {
    if read_one(draft, words)?.is_some() { Ok(false.into()) } else { set(draft, words) }
}

pub fn get(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let value = read_one(draft, words)?;
    Ok(bulk_or_nil(draft, value.as_deref()))
}

pub fn get_many(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let stored = read(draft, &words[1])?;
    let mut named = without_values(&words[2..]);
    if can_search(draft, &stored, &named) {
        for (field, value) in pairs_in(&stored) {
            if let Some(wanted) = named.get_mut(field) {
                *wanted = Some(value);
            }
        }
    }
    let values = words[2..].iter().map(|field| named[&field[..]]);
    if values.clone().flatten().map(<[u8]>::len).sum::<usize>() > REPLY_BYTES_MAX {
        return Err(Reply::TOO_LARGE);
    }
    Ok(Reply::Array(values.map(|value| bulk_or_nil(draft, value)).collect()))
}

pub fn get_all(draft: &mut Draft, words: &[Bytes]) -> Answer {
    Ok(Reply::Pairs(flatten(read_all(draft, &words[1])?)))
}

fn flatten(fields: impl IntoIterator<Item = (Bytes, Bytes)>) -> Vec<Reply> {
    fields.into_iter().flat_map(|(field, value)| [field, value]).map(Reply::Bulk).collect()
}

pub fn names(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let fields = read_all(draft, &words[1])?;
    Ok(Reply::Array(fields.keys().map(|field| bulk_or_nil(draft, Some(field))).collect()))
}

pub fn values(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let fields = read_all(draft, &words[1])?;
    Ok(Reply::Array(fields.values().map(|value| bulk_or_nil(draft, Some(value))).collect()))
}

pub fn count(draft: &mut Draft, words: &[Bytes]) -> Answer {
    Ok(Reply::Integer(pairs_in(&read(draft, &words[1])?).count() as i64))
}

pub fn exists(draft: &mut Draft, words: &[Bytes]) -> Answer {
    Ok(read_one(draft, words)?.is_some().into())
}

pub fn length(draft: &mut Draft, words: &[Bytes]) -> Answer {
    Ok(Reply::Integer(read_one(draft, words)?.map_or(0, |value| value.len() as i64)))
}

pub fn delete(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let stored = read(draft, &words[1])?;
    let found = change(draft, &words[1], &stored, without_values(&words[2..]))?;
    Ok(Reply::Integer(found as i64))
}

pub fn increment(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let step = integer(&words[3])?;
    let stored = read(draft, &words[1])?;
    let old = value_in(&stored, &words[2]).map_or(Some(0), parse_integer);
    let old = old.ok_or(Reply::fixed_error("ERR hash value is not an integer"))?;
    let sum = old.checked_add(step).ok_or(OVERFLOW)?;
    set_one(draft, words, &stored, sum.to_string().as_bytes())?;
    Ok(Reply::Integer(sum))
}

pub fn increment_float(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let step = Float::parse(&words[3])?;
    if step.is_infinite() {
        return Err(Reply::fixed_error("ERR value is NaN or Infinity"));
    }
    let stored = read(draft, &words[1])?;
    let old = value_in(&stored, &words[2]).map_or(Ok(Float::default()), Float::parse);
    let no_float = Reply::fixed_error("ERR hash value is not a float");
    let sum = old.map_err(|error| if error == BEYOND_FLOATS { error } else { no_float })?.plus(step)?;
    set_one(draft, words, &stored, &sum)?;
    Ok(Reply::Bulk(sum))
}

/// The whole hash is one page, as a small one is in Redis.
pub fn scan(draft: &mut Draft, words: &[Bytes]) -> Answer {
    parse_cursor(&words[2]).ok_or(Reply::BAD_CURSOR)?;
    let mut fields = read_all(draft, &words[1])?;
    let mut pattern = None;
    // Redis does not look at the options for a key that is absent.
    for option in words[3..].chunks(2).filter(|_| !fields.is_empty()) {
        let [name, operand] = option else { return Err(Reply::SYNTAX) };
        match &option_name(name)[..] {
            b"count" if integer(operand)? > 0 => {}
            b"match" => pattern = Some(operand),
            _ => return Err(Reply::SYNTAX),
        }
    }
    if let Some(pattern) = pattern.filter(|_| draft.spend(glob::COST_BYTES)) {
        let wanted = Glob::new(pattern)?;
        // This stands for the time that matching takes.
        fields.retain(|field, _| draft.spend(4 * field.len()) && wanted.matches(field));
    }
    let page = fields.iter().flat_map(|(field, value)| [field, value]);
    let page = page.map(|word| bulk_or_nil(draft, Some(word))).collect();
    Ok(Reply::Array(vec![Reply::bulk("0"), Reply::Array(page)]))
}
