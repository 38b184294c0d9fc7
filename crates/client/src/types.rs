//! What calls take and return.

use std::time::SystemTime;

use bytes::Bytes;
use layout::{Entry, Version};
use protocol::Rank;

use crate::expiry::{from_unix_ms, to_unix_ms};

pub const KEY_BYTES_MAX: usize = 1024;
pub const VALUE_BYTES_MAX: usize = 1 << 20;
/// This many keys can share a `{tag}`, and one update can name as many.
pub const TAG_KEYS_MAX: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Item {
    pub value: Bytes,
    pub version: Version,
    pub expires_at: Option<SystemTime>,
}

impl Item {
    pub(crate) fn new(entry: &Entry, value: Bytes) -> Item {
        Item { value, version: entry.version, expires_at: entry.expires_at_ms.map(from_unix_ms) }
    }

    /// The deadline in milliseconds since 1970.
    #[doc(hidden)]
    pub fn expires_at_ms(&self) -> Option<u64> {
        self.expires_at.map(to_unix_ms)
    }
}

/// What a get found. An absent key has a [witness](crate::Update::witness) too.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Found {
    Present(Item),
    Absent(Version),
}

impl Found {
    pub(crate) fn present(entry: &Entry, value: Bytes) -> Found {
        Found::Present(Item::new(entry, value))
    }

    pub(crate) fn absent_at(rank: Rank) -> Found {
        Found::Absent(absent_after(last_version_of(rank.seq)))
    }

    pub fn witness(&self) -> Version {
        match *self {
            Found::Present(Item { version, .. }) | Found::Absent(version) => version,
        }
    }

    pub fn item(self) -> Option<Item> {
        if let Found::Present(item) = self { Some(item) } else { None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    Absent,
    Present,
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

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Increment {
    /// The new value.
    Done(i64),
    /// The sum would have left the bounds, or overflowed. This is the unchanged value.
    OutOfBounds(i64),
    NotANumber,
}

/// Sets the witness of an absent key apart from every version.
pub(crate) const ABSENT: u64 = 1 << 63;

/// The witness of a key that is absent after the change with this version.
pub(crate) fn absent_after(last_change: Version) -> Version {
    Version(ABSENT | last_change.0)
}

pub(crate) fn last_version_of(seq: u64) -> Version {
    Version(Version::first_of(seq + 1).0 - 1)
}
