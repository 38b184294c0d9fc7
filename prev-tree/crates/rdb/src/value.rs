//! A value, whatever its encoding was.

use types::{Collection, End, Hash, List, Order, Scored, Set, SortedSet, Type};

use crate::input::Word;
use crate::stream::Log;

#[derive(Debug, PartialEq)]
pub enum Value {
    String(Word),
    List(Vec<Word>),
    Set(Vec<Word>),
    SortedSet(Vec<Scored>),
    Hash(Vec<[Word; 2]>),
    /// Each field has its deadline, or none. At least one has one.
    ExpiringHash(Vec<([Word; 2], Option<u64>)>),
    Stream(Log),
    /// One that a pool cannot hold, and what such values are called. It cannot be written.
    Foreign(&'static str),
    /// One of this [kind](Value::kind) that was read past, for want of room. It cannot be written either.
    TooLarge(&'static str),
}

impl Value {
    /// What such values are called.
    pub fn kind(&self) -> &'static str {
        match self {
            Value::String(_) => "strings",
            Value::List(_) => "lists",
            Value::Set(_) => "sets",
            Value::SortedSet(_) => "sorted sets",
            Value::Hash(_) => "hashes",
            Value::ExpiringHash(_) => "hashes with fields that expire",
            Value::Stream(_) => "streams",
            Value::Foreign(kind) | Value::TooLarge(kind) => kind,
        }
    }

    pub fn of_flat_hash(flat: &[u8]) -> Value {
        Value::Hash(
            types::flat::pairs_in(flat).map(|(field, value)| [field.to_vec(), value.to_vec()]).collect(),
        )
    }

    pub(crate) fn of_fields(fields: Vec<([Word; 2], Option<u64>)>) -> Value {
        match fields.iter().any(|(_, deadline_ms)| deadline_ms.is_some()) {
            true => Value::ExpiringHash(fields),
            false => Value::Hash(fields.into_iter().map(|(pair, _)| pair).collect()),
        }
    }

    /// Reads all of a collection. It turns the deadline that its key is stored with into the key's own.
    pub fn of(collection: Collection, expires_at_ms: &mut Option<u64>) -> types::Result<Value> {
        match collection.held_type().ok_or(types::Error::WrongType)? {
            Type::List => List::open(collection).and_then(|it| it.range(0..it.len())).map(Value::List),
            Type::Set => Set::open(collection)?.members().map(Value::Set),
            Type::SortedSet => SortedSet::open(collection)
                .and_then(|it| it.range(0..it.len(), Order::Ascending))
                .map(Value::SortedSet),
            Type::Hash => {
                let hash = Hash::open(collection, &[])?;
                *expires_at_ms = hash.own_deadline(*expires_at_ms);
                let pairs = hash.pairs()?;
                let deadlines = match hash.has_deadlines() {
                    true => hash.deadlines(&Vec::from_iter(pairs.iter().map(|(field, _)| field)))?,
                    false => vec![None; pairs.len()],
                };
                Ok(Value::of_fields(
                    pairs.into_iter().zip(deadlines).map(|(pair, ms)| (pair.into(), ms.flatten())).collect(),
                ))
            }
            Type::Stream => Log::of(collection).map(Value::Stream),
        }
    }

    /// Whether it is a collection without elements, which no key holds. A stream may have none.
    pub fn is_empty(&self) -> bool {
        match self {
            Value::List(words) | Value::Set(words) => words.is_empty(),
            Value::SortedSet(members) => members.is_empty(),
            Value::Hash(pairs) => pairs.is_empty(),
            _ => false,
        }
    }

    /// Fills an empty collection. For a hash that stays flat, it returns the bytes instead. It turns the key's own deadline into
    /// the one to store it with.
    pub fn fill(&self, new: Collection, expires_at_ms: &mut Option<u64>) -> types::Result<Option<Vec<u8>>> {
        match self {
            Value::List(elements) => List::open(new)?.push(End::Back, elements).map(|_| None),
            Value::Set(members) => Set::open(new)?.add(members).map(|_| None),
            Value::SortedSet(members) => SortedSet::open(new)?.add(members).map(|_| None),
            Value::Hash(pairs) => {
                let mut hash = Hash::open(new, &[])?;
                hash.set(pairs)?;
                Ok(hash.into_flat().filter(|flat| !flat.is_empty()))
            }
            Value::ExpiringHash(fields) => {
                let mut hash = Hash::open(new, &[])?;
                hash.fill(fields)?;
                *expires_at_ms = hash.key_deadline(*expires_at_ms)?;
                Ok(None)
            }
            Value::Stream(log) => log.fill(new).map(|()| None),
            Value::String(_) | Value::Foreign(_) | Value::TooLarge(_) => Err(types::Error::WrongType),
        }
    }
}
