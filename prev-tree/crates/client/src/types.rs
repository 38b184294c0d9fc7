//! What calls take and return.

use std::time::SystemTime;

use bytes::Bytes;
use layout::{Entry, Lift, ValueKind, Version, outlying_rank};
use protocol::{Rank, Timeline};

use crate::expiry::{from_unix_ms, to_unix_ms};

/// The length of the longest key.
pub const KEY_BYTES_MAX: usize = 1024;
/// The length of the longest value.
pub const VALUE_BYTES_MAX: usize = 1 << 20;
/// One update can name this many keys.
pub const UPDATE_KEYS_MAX: usize = 16 << 10;
/// An update across tags can read values of this length in all, and write as much.
pub const UPDATE_BYTES_MAX: usize = 16 << 20;
/// This many keys of a `{tag}` share one bucket, and change together in one write. With more, the tag **overflows**: from
/// then on each new key has a bucket of its own on the same boxes, and an update of several takes a transaction.
pub const TAG_KEYS_MAX: usize = 256;
/// A `{tag}` also overflows if its values are longer than this together. A tag at both limits takes under half of its bucket.
pub const TAG_VALUE_BYTES_MAX: usize = 8 << 20;
/// The most keys of one tag that a bucket ever has, or that a call can name there.
pub const CALL_KEYS_MAX: usize = 2 * TAG_KEYS_MAX;

/// What a key holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Item {
    /// The bytes that were stored, if it is a string. Read any other kind by the calls of [`typed`](crate::api::typed).
    pub value: Bytes,
    /// Names this write of the key, for [`Condition::At`].
    pub version: Version,
    /// When the key expires, if ever.
    pub expires_at: Option<SystemTime>,
    /// A string, a small hash or another collection.
    pub kind: ValueKind,
}

impl Item {
    pub(crate) fn new(entry: &Entry, value: Bytes) -> Item {
        Item {
            value,
            version: entry.version,
            kind: entry.kind,
            expires_at: entry.expires_at_ms.map(from_unix_ms),
        }
    }

    /// The deadline in milliseconds since 1970.
    #[doc(hidden)]
    pub fn expires_at_ms(&self) -> Option<u64> {
        self.expires_at.map(to_unix_ms)
    }
}

/// Where a read has found its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sight {
    /// That of the state which it read.
    pub rank: Rank,
    /// The key's, if it was present.
    pub version: Option<Version>,
    /// That of the read's step, or a later one.
    pub timeline: Timeline,
}

/// What a get found, and the rank of the state in which it did.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Found {
    /// The key has a value.
    Present(Item, Rank),
    /// It has none.
    Absent(Rank),
}

impl Found {
    pub(crate) fn present(entry: &Entry, value: Bytes, rank: Rank) -> Found {
        Found::Present(Item::new(entry, value), rank)
    }

    pub(crate) fn absent_at(rank: Rank) -> Found {
        Found::Absent(rank)
    }

    /// What callers see of what was found under an [outlying](crate::intents::outlying) name.
    pub(crate) fn outlying(self, lift: Lift) -> Found {
        match self {
            Found::Present(item, rank) => {
                Found::Present(Item { version: lift.raise(item.version), ..item }, outlying_rank(rank))
            }
            Found::Absent(rank) => Found::Absent(outlying_rank(rank)),
        }
    }

    pub(crate) fn sight(&self, timeline: Timeline) -> Sight {
        match *self {
            Found::Present(Item { version, .. }, rank) => Sight { rank, version: Some(version), timeline },
            Found::Absent(rank) => Sight { rank, version: None, timeline },
        }
    }

    /// The item, if the key is present.
    pub fn item(self) -> Option<Item> {
        if let Found::Present(item, _) = self { Some(item) } else { None }
    }
}

/// What must be true of a key for a conditional write to happen. An expired key is absent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    /// The key has no value.
    Absent,
    /// The key has a value.
    Present,
    /// The key has a value, and has not been written since it got this version.
    At(Version),
}

impl Condition {
    pub(crate) fn holds(self, version: Option<Version>) -> bool {
        match self {
            Condition::Absent => version.is_none(),
            Condition::Present => version.is_some(),
            Condition::At(expected) => version == Some(expected),
        }
    }
}

/// How an increment ended. Only [`Increment::Done`] has changed the key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Increment {
    /// The new value.
    Done(i64),
    /// The sum would have left the bounds, or overflowed. This is the unchanged value.
    OutOfBounds(i64),
    /// The value is not the decimal text of an `i64`.
    NotANumber,
}
