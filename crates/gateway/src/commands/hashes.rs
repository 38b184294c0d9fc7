//! Commands on hashes.

use bytes::Bytes;
use client::{Start, ValueKind};
use tree::Pair;
use types::{Collection, Hash, Result as Typed};

use super::collections::{self, Stretch, bulk_or_nil, bulks, number};
use super::floats::{BEYOND_FLOATS, Float};
use crate::draft::{Draft, Value};
use crate::resp::reply::{Answer, Form, Reply, integer, quoted};
use crate::resp::words::{lowercase, parse_integer};

/// The key's value if that is a flat hash, and an empty one if the key is absent.
fn flat(draft: &mut Draft, key: &[u8]) -> Option<Value> {
    draft.get_kind(key, ValueKind::HASH).ok().map(Option::unwrap_or_default)
}

/// False for any other type too, and for a root that is damaged.
fn has_deadlines(draft: &mut Draft, key: &[u8]) -> bool {
    draft.kind(key) == Some(ValueKind::COLLECTION)
        && collections::read(draft, key, |held| Ok(Hash::open(held, &[])?.has_deadlines())) == Ok(true)
}

/// Whether it is a hash whose tree still has fields that have lapsed.
pub fn has_leftovers(draft: &mut Draft, key: &[u8]) -> bool {
    has_deadlines(draft, key) && read(draft, key, |hash| Ok(hash.has_ranks())) == Ok(false)
}

/// For a hash that the draft has made itself, with deadlines that may have passed. A stored one needs no such call.
pub fn drop_passed_fields(draft: &mut Draft, key: &[u8]) -> Result<(), Reply> {
    if has_deadlines(draft, key) {
        let now_ms = draft.passed_ms();
        let next_ms = change(draft, key, |hash| hash.lapse(now_ms))?;
        // This refuses the run if some clock has reached that.
        draft.has_passed(next_ms);
    }
    Ok(())
}

/// The number of all fields if some have a deadline, and otherwise 0. It changes whenever any lapses.
pub fn count_if_expiring(draft: &mut Draft, key: &[u8]) -> u64 {
    if has_deadlines(draft, key) { read(draft, key, |hash| hash.count()).unwrap_or(0) } else { 0 }
}

/// The deadline that a key of any type was given. A hash may be stored with that of its last field instead.
pub fn own_deadline(draft: &mut Draft, key: &[u8]) -> Result<Option<u64>, Reply> {
    let stored_ms = draft.deadline_ms(key);
    if stored_ms.is_none() || !has_deadlines(draft, key) {
        return Ok(stored_ms);
    }
    collections::read(draft, key, |held| Ok(Hash::open(held, &[])?.own_deadline(stored_ms)))
}

pub fn set_own_deadline(draft: &mut Draft, key: &[u8], mut deadline_ms: Option<u64>) -> Result<(), Reply> {
    if has_deadlines(draft, key) {
        deadline_ms =
            collections::change(draft, key, |held| Hash::open(held, &[])?.key_deadline(deadline_ms))?;
    }
    draft.expire(key, deadline_ms);
    Ok(())
}

pub fn read<T>(draft: &mut Draft, key: &[u8], call: impl FnOnce(&Hash) -> Typed<T>) -> Result<T, Reply> {
    match flat(draft, key) {
        Some(flat) => collections::read_nothing(draft, |nothing| call(&Hash::open(nothing, &flat.bytes)?)),
        None => collections::read(draft, key, |collection| call(&Hash::open(collection, &[])?)),
    }
}

pub fn change<T>(
    draft: &mut Draft,
    key: &[u8],
    call: impl FnOnce(&mut Hash) -> Typed<T>,
) -> Result<T, Reply> {
    let (start, old) =
        flat(draft, key).map_or((Start::Held, Value::default()), |flat| (Start::Converting, flat));
    let stored_ms = draft.deadline_ms(key);
    let (output, key_ms, flat) = collections::change_from(draft, key, start, |collection| {
        let mut hash = Hash::open(collection, &old.bytes)?;
        let own_ms = hash.own_deadline(stored_ms);
        Ok((call(&mut hash)?, hash.key_deadline(own_ms)?, hash.into_flat()))
    })?;
    if key_ms != stored_ms {
        draft.expire(key, key_ms);
    }
    match flat {
        Some(bytes) if bytes.is_empty() => _ = draft.delete(key),
        Some(bytes) => draft.store(key, Value { bytes: bytes.into(), kind: ValueKind::HASH, ..old }),
        None => {}
    }
    Ok(output)
}

fn flatten(pairs: Vec<Pair>) -> Vec<Reply> {
    bulks(pairs.into_iter().flat_map(|(field, value)| [field, value]))
}

/// Answers with the number of new fields.
pub fn set(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let (pairs, []) = words[2..].as_chunks::<2>() else {
        return Err(Reply::wrong_arity(&quoted(&lowercase(&words[0]))));
    };
    change(draft, &words[1], |hash| hash.set(pairs)).map(number)
}

pub fn set_if_absent(draft: &mut Draft, words: &[Bytes]) -> Answer {
    if read(draft, &words[1], |hash| hash.contains(&words[2]))? {
        Ok(false.into())
    } else {
        set(draft, words)
    }
}

fn value(draft: &mut Draft, words: &[Bytes]) -> Result<Option<Vec<u8>>, Reply> {
    read(draft, &words[1], |hash| hash.get(&words[2]))
}

pub fn get(draft: &mut Draft, words: &[Bytes]) -> Answer {
    value(draft, words).map(bulk_or_nil)
}

pub fn get_many(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let values = read(draft, &words[1], |hash| hash.get_each(&words[2..]))?;
    Ok(Reply::Array(values.into_iter().map(bulk_or_nil).collect()))
}

/// Lists what `items` makes of all fields and, if asked for, their values.
fn list(
    draft: &mut Draft,
    key: &[u8],
    form: Form,
    values: bool,
    items: fn(Vec<Pair>) -> Vec<Reply>,
) -> Answer {
    let at_once = |hash: &Hash| Ok(form.of(items(hash.pairs_at(0..u64::MAX, values)?)));
    if flat(draft, key).is_some() {
        return read(draft, key, at_once);
    }
    let list = |collection: Collection| {
        let hash = Hash::open(collection.view(), &[])?;
        if !hash.has_ranks() {
            return at_once(&hash);
        }
        let stretch = Stretch { field_values: values, ..Stretch::new(0..hash.count()?, form) };
        stretch.list(collection, move |collection, ranks| {
            Hash::open(collection, &[])?.pairs_at(ranks, values).map(items)
        })
    };
    read(draft, key, |hash| hash.with_ranks(list))
}

pub fn get_all(draft: &mut Draft, words: &[Bytes]) -> Answer {
    list(draft, &words[1], Form::Pairs, true, flatten)
}

pub fn names(draft: &mut Draft, words: &[Bytes]) -> Answer {
    list(draft, &words[1], Form::Array, false, |pairs| bulks(pairs.into_iter().map(|(field, _)| field)))
}

pub fn values(draft: &mut Draft, words: &[Bytes]) -> Answer {
    list(draft, &words[1], Form::Array, true, |pairs| bulks(pairs.into_iter().map(|(_, value)| value)))
}

pub fn count(draft: &mut Draft, words: &[Bytes]) -> Answer {
    read(draft, &words[1], |hash| hash.count()).map(number)
}

pub fn exists(draft: &mut Draft, words: &[Bytes]) -> Answer {
    read(draft, &words[1], |hash| hash.contains(&words[2])).map(Reply::from)
}

pub fn length(draft: &mut Draft, words: &[Bytes]) -> Answer {
    Ok(Reply::Integer(value(draft, words)?.map_or(0, |value| value.len() as i64)))
}

pub fn delete(draft: &mut Draft, words: &[Bytes]) -> Answer {
    change(draft, &words[1], |hash| hash.remove(&words[2..])).map(number)
}

pub fn increment(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let step = integer(&words[3])?;
    let old = value(draft, words)?.map_or(Some(0), |old| parse_integer(&old));
    let old = old.ok_or(Reply::fixed_error("ERR hash value is not an integer"))?;
    let sum = old.checked_add(step).ok_or(Reply::OVERFLOW)?;
    change(draft, &words[1], |hash| {
        hash.set_keeping_deadlines(&[[&words[2][..], sum.to_string().as_bytes()]])
    })?;
    Ok(Reply::Integer(sum))
}

pub fn increment_float(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let step = Float::parse(&words[3])?;
    if step.is_infinite() {
        return Err(Reply::fixed_error("ERR value is NaN or Infinity"));
    }
    let old = value(draft, words)?.map_or(Ok(Float::default()), |old| Float::parse(&old));
    let no_float = Reply::fixed_error("ERR hash value is not a float");
    let sum = old.map_err(|error| if error == BEYOND_FLOATS { error } else { no_float })?.plus(step)?;
    change(draft, &words[1], |hash| hash.set_keeping_deadlines(&[[&words[2], &sum]]))?;
    Ok(Reply::Bulk(sum))
}

pub fn sample(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let (draw, with_values) = collections::draw_of_pairs(draft, words, b"withvalues")?;
    let mut pairs = read(draft, &words[1], |hash| hash.sample(draw, with_values))?;
    Ok(match words.len() {
        2 => bulk_or_nil(pairs.pop().map(|(field, _)| field)),
        3 => Reply::Array(bulks(pairs.into_iter().map(|(field, _)| field))),
        _ => Reply::Couples(flatten(pairs)),
    })
}

pub fn scan(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let page = |draft: &mut Draft, cursor, count| read(draft, &words[1], |hash| hash.scan(cursor, count));
    collections::scan(draft, words, page, |(field, value)| (field, Some(value)))
}
