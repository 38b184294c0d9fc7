//! Tags that have outgrown their bucket.
//!
//! The bucket of such a tag has an **overflow flag**, for ever, and takes no new key of it. A key that is there stays until it
//! is deleted. Any other has [left](Geometry::has_left), and is **outlying**: it is stored under a name that has the same hash
//! slot, and so the same three boxes, but no tag. To all that lies below the library's calls, that is a key like any other.
//!
//! ```text
//! flag    a hidden value, whose name is the alias of the tag with the tag's hash for a fingerprint
//! name    0xfd | "{}" | sign 8 | the key | 2 bytes that steer the name to the key's hash slot
//! ```
//!
//! A flag is empty at first, and then has the tag's [`Departures`](crate::Departures). The sign comes from the secret key of the
//! hash, so a client cannot make a key that passes for such a name. Half of such a name's fingerprint follows from its tag hash, so
//! its entry shows what it is without its blob.

use bytes::Bytes;
use protocol::Rank;

use crate::geometry::{Fingerprint, Geometry, PartitionId, TagHash};
use crate::hash_slot::{HashSlot, has_tag};
use crate::record::{Blob, Entry, Role, ValueKind, WriteId};

const START: &[u8] = b"\xfd{}";
const STEERING_BYTES: usize = 2;
/// Above any seq.
const OUTLYING_SEQ: u64 = 1 << 54;

impl Entry {
    #[inline]
    pub fn is_overflow_flag(&self) -> bool {
        self.is_hidden() && self.fingerprint.0 == self.tag.0
    }

    /// True for an outlying key, and for one in 2^32 of all others.
    #[inline]
    pub fn may_be_outlying(&self) -> bool {
        self.key_fingerprint().0 as u32 == outlying_mark(self.tag)
    }

    /// Whether this keeps its key in the bucket. An intent may yet bring a value.
    #[inline]
    fn keeps_key(&self) -> bool {
        matches!(self.role, Role::Value | Role::Intent) && !self.is_overflow_flag()
    }
}

/// Each of its bits has one in it that does not choose the bucket. So it tells the keys of a bucket apart like any hash.
#[inline]
fn outlying_mark(TagHash(hash): TagHash) -> u32 {
    (hash ^ hash >> 32) as u32
}

/// What callers see of the rank of a state in which an outlying key was seen. It is above all ranks of its tag's bucket.
pub fn outlying_rank(rank: Rank) -> Rank {
    Rank { seq: rank.seq | OUTLYING_SEQ, ..rank }
}

pub fn is_outlying_rank(rank: Rank) -> bool {
    rank.seq >= OUTLYING_SEQ
}

#[inline]
pub fn has_overflowed(entries: &[Entry], tag: impl Fn() -> TagHash) -> bool {
    entries.iter().any(|entry| entry.is_overflow_flag() && entry.tag == tag())
}

/// The keys of a tag that have not left a bucket with these entries.
pub fn staying_keys(entries: &[Entry], tag: TagHash) -> Vec<Fingerprint> {
    let staying = entries.iter().filter(|entry| entry.keeps_key() && entry.tag == tag && entry.part == 0);
    staying.map(Entry::key_fingerprint).collect()
}

impl Geometry {
    /// Whether the bucket with these entries no longer answers for `key`. Once that is so in a committed state, it is so in
    /// all later ones, and only then is the outlying name used. So no write has to cover both places.
    #[inline]
    pub fn has_left(&self, entries: &[Entry], key: &[u8], fingerprint: Fingerprint) -> bool {
        has_overflowed(entries, || self.tag_hash(key))
            && self.may_leave(key)
            && !entries.iter().any(|entry| entry.keeps_key() && entry.key_fingerprint() == fingerprint)
    }

    /// A key without braces never leaves, even if others name it as their tag.
    #[inline]
    pub fn may_leave(&self, key: &[u8]) -> bool {
        has_tag(key) && !self.is_alias(key)
    }

    /// The name of the overflow flag of a key's tag.
    pub fn overflow_flag(&self, key: &[u8]) -> Bytes {
        let tag = self.tag_hash(key);
        self.alias(tag, Fingerprint(tag.0), HashSlot::of(key))
    }

    /// The flag of a tag of which only the hash is known. Any hash slot of its partition places it right.
    pub fn salvaged_flag(&self, partition: PartitionId, tag: TagHash, write: WriteId) -> (Entry, Blob) {
        let mut slots = (0..HashSlot::COUNT as u16).map(HashSlot);
        let slot = slots.find(|slot| slot.run(self.partitions as usize) == partition.0 as usize);
        let fingerprint = Fingerprint(tag.0);
        let key = self.alias(tag, fingerprint, slot.expect("a partition with a tag has a hash slot"));
        let (kind, key_bytes) = (ValueKind::HIDDEN, key.len() as u16);
        let flag = Entry { fingerprint, tag, write, kind, key_bytes, ..Entry::default() };
        (Entry { checksum: flag.checksum_of(self, &[]), ..flag }, Blob { key, value: Bytes::new() })
    }

    pub fn outlying_name(&self, key: &[u8]) -> Bytes {
        let mut name = [START, &self.outlying_sign(), key].concat();
        name.extend_from_slice(&HashSlot::of(key).steer(&name));
        name.into()
    }

    /// The key that an outlying name stands for.
    #[inline]
    pub fn outlying_key<'a>(&self, name: &'a [u8]) -> Option<&'a [u8]> {
        let rest = name.strip_prefix(START)?.strip_prefix(&self.outlying_sign())?;
        Some(rest.split_last_chunk::<STEERING_BYTES>()?.0)
    }

    /// The key that any stored name stands for.
    #[inline]
    pub fn key_of(&self, name: Bytes) -> Bytes {
        self.outlying_key(&name).map(|key| name.slice_ref(key)).unwrap_or(name)
    }

    /// That of a stored `name`, from its [hash](Geometry::hash).
    #[inline]
    pub(crate) fn fingerprint_from(&self, name: &[u8], (place, own): (u64, u64)) -> Fingerprint {
        let is_outlying = self.outlying_key(name).is_some();
        Fingerprint(if is_outlying { own << 32 | u64::from(outlying_mark(TagHash(place))) } else { own })
    }

    fn outlying_sign(&self) -> [u8; 8] {
        self.hash(&self.hash_key[1].to_le_bytes()).0.to_le_bytes()
    }
}

#[test]
fn an_outlying_name_has_its_keys_slot_and_no_tag_and_only_its_pool_knows_it() {
    let pool = |hash_key| Geometry {
        hash_key,
        seed: 0,
        partitions: 128,
        buckets_per_partition: 1000,
        arrays: 1,
        segment_bytes: 4096,
    };
    let (own, other) = (pool([1, 2]), pool([1, 3]));
    for key in (0..2000).map(|number| Bytes::from(format!("seat:{{show {number}}}:{{{number}}}"))) {
        let name = own.outlying_name(&key);
        assert_eq!((HashSlot::of(&name), own.may_leave(&name)), (HashSlot::of(&key), false));
        let entry = |it| Entry { fingerprint: own.locate(it).1, tag: own.tag_hash(it), ..Entry::default() };
        assert_eq!([&name, &key].map(|it| entry(it).may_be_outlying()), [true, false]);
        assert_eq!(own.fingerprint(&name), own.locate(&name).1);
        assert_eq!((own.key_of(name.clone()), other.key_of(name.clone())), (key.clone(), name));
        assert_eq!(own.locate(&own.overflow_flag(&key)).0, own.locate(&key).0);
    }
}
