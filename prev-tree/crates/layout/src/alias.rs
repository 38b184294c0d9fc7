//! An **alias** stands for a long key in what a large transaction writes. It has all that places the key, so a call that
//! names it meets the same entries as one that names the key. No key's value is ever stored under it.
//!
//! ```text
//! alias   0xff | sign 7 | tag hash 8 | fingerprint 8 | hash slot 2
//! ```
//!
//! The sign comes from the secret key of the hash, so a client cannot make a key that passes for an alias.

use bytes::{Buf, BufMut, Bytes};

use crate::geometry::{Fingerprint, Geometry, TagHash};
use crate::hash_slot::HashSlot;

const ALIAS_BYTES: usize = 26;
/// No text begins with it, so hardly any key costs the hash that makes the sign.
const FIRST_BYTE: u8 = 0xff;

impl Geometry {
    /// The key's alias, unless the key is no longer than that.
    pub fn abbreviate(&self, key: &Bytes) -> Bytes {
        if key.len() <= ALIAS_BYTES {
            return key.clone();
        }
        self.alias(self.tag_hash(key), self.fingerprint(key), HashSlot::of(key))
    }

    pub(crate) fn alias(&self, tag: TagHash, fingerprint: Fingerprint, slot: HashSlot) -> Bytes {
        let mut alias = Vec::with_capacity(ALIAS_BYTES);
        alias.put_u64_le(self.sign());
        alias.put_u64_le(tag.0);
        alias.put_u64_le(fingerprint.0);
        alias.put_u16_le(slot.0);
        alias.into()
    }

    pub fn is_alias(&self, key: &[u8]) -> bool {
        self.open_alias(key).is_some()
    }

    #[inline]
    pub(crate) fn open_alias(&self, mut key: &[u8]) -> Option<(TagHash, Fingerprint, HashSlot)> {
        if key.len() != ALIAS_BYTES || key[0] != FIRST_BYTE || key.get_u64_le() != self.sign() {
            return None;
        }
        let (tag, fingerprint) = (TagHash(key.get_u64_le()), Fingerprint(key.get_u64_le()));
        let slot = HashSlot(key.get_u16_le());
        (slot.index() < HashSlot::COUNT).then_some((tag, fingerprint, slot))
    }

    fn sign(&self) -> u64 {
        self.hash(&self.hash_key[0].to_le_bytes()).0 << 8 | u64::from(FIRST_BYTE)
    }
}

#[test]
fn only_an_alias_of_this_pool_passes_for_its_key() {
    let pool = |hash_key| Geometry {
        hash_key,
        seed: 0,
        partitions: 128,
        buckets_per_partition: 1000,
        arrays: 1,
        segment_bytes: 4096,
    };
    let (own, other) = (pool([1, 2]), pool([1, 3]));
    for key in ["{cart}", "cart", "{}"].map(|front| Bytes::from(format!("{front}{:0>30}", 7))) {
        let alias = own.abbreviate(&key);
        assert_eq!((own.locate(&alias), own.tag_hash(&alias)), (own.locate(&key), own.tag_hash(&key)));
        assert_eq!(own.abbreviate(&alias), alias);
        assert!(!other.is_alias(&alias) && !own.is_alias(&alias[..ALIAS_BYTES - 1]));
        for bit in 0..ALIAS_BYTES * 8 {
            let mut changed = alias.to_vec();
            changed[bit / 8] ^= 1 << (bit % 8);
            assert!(bit >= 64 || !own.is_alias(&changed));
            assert!(own.locate(&changed).0.partition.0 < own.partitions);
        }
    }
}
