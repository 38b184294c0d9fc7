//! Writes one value.

use crate::input::{put_each, put_length, put_string};
use crate::stream;
use crate::value::Value;

/// That of Redis 5.
pub const VERSION_MIN: u16 = 9;

/// Whose encoding a hash with fields that expire gets. Neither reads the other's. All else is the same for both.
#[derive(Clone, Copy, PartialEq)]
pub enum Dialect {
    Redis,
    Valkey,
}

impl Value {
    /// The encoding that is written, and the first version that has it.
    pub(crate) fn encoding(&self, dialect: Dialect) -> (u8, u16) {
        match self {
            Value::String(_) => (0, VERSION_MIN),
            Value::List(_) => (1, VERSION_MIN),
            Value::Set(_) => (2, VERSION_MIN),
            Value::Hash(_) => (4, VERSION_MIN),
            Value::SortedSet(_) => (5, VERSION_MIN),
            Value::ExpiringHash(_) if dialect == Dialect::Valkey => (22, 80),
            Value::ExpiringHash(_) => (24, 12),
            Value::Stream(_) => (19, 10),
            Value::Foreign(kind) | Value::TooLarge(kind) => unreachable!("a pool has no such {kind}"),
        }
    }

    pub(crate) fn put(&self, out: &mut Vec<u8>, dialect: Dialect) {
        match self {
            Value::String(string) => put_string(out, string),
            Value::List(words) | Value::Set(words) => put_each(out, words, |out, word| put_string(out, word)),
            Value::Hash(pairs) => {
                put_each(out, pairs, |out, pair| pair.iter().for_each(|it| put_string(out, it)))
            }
            Value::SortedSet(members) => put_each(out, members, |out, (member, score)| {
                put_string(out, member);
                out.extend(score.to_le_bytes());
            }),
            Value::ExpiringHash(fields) if dialect == Dialect::Valkey => {
                put_each(out, fields, |out, (pair, ms)| {
                    pair.iter().for_each(|it| put_string(out, it));
                    out.extend(ms.unwrap_or(u64::MAX).to_le_bytes());
                })
            }
            Value::ExpiringHash(fields) => {
                let earliest_ms = fields.iter().filter_map(|&(_, ms)| ms).min().unwrap_or_default();
                out.extend(earliest_ms.to_le_bytes());
                put_each(out, fields, |out, (pair, ms)| {
                    put_length(out, ms.map_or(0, |ms| ms - earliest_ms + 1));
                    pair.iter().for_each(|it| put_string(out, it));
                });
            }
            Value::Stream(log) => stream::put(out, log),
            Value::Foreign(kind) | Value::TooLarge(kind) => unreachable!("a pool has no such {kind}"),
        }
    }
}
