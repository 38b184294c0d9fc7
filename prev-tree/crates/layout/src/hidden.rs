//! The names of **hidden keys**, which hold the parts of large collections.
//!
//! ```text
//! name   0xfe | sign, 16 hex digits | label, in hex | 2 bytes that steer the name to its hash slot
//! ```
//!
//! A name has no `{tag}`, and is placed like any other key: on the boxes of its hash slot, and in a bucket of its own. The
//! sign comes from the secret key of the hash, so a client cannot make a key that passes for a hidden one.

use bytes::Bytes;

use crate::geometry::Geometry;
use crate::hash_slot::HashSlot;

const FIRST_BYTE: u8 = 0xfe;
const STEERING_BYTES: usize = 2;

impl Geometry {
    /// The name in `slot` for a label.
    pub fn hidden_key(&self, slot: HashSlot, label: &[u8]) -> Bytes {
        let mut name = self.hidden_prefix();
        name.extend_from_slice(hex::encode(label).as_bytes());
        name.extend_from_slice(&slot.steer(&name));
        name.into()
    }

    /// The label of a hidden key's name.
    pub fn hidden_label(&self, key: &[u8]) -> Option<Vec<u8>> {
        let (label, _) = key.strip_prefix(&self.hidden_prefix()[..])?.split_last_chunk::<STEERING_BYTES>()?;
        hex::decode(label).ok()
    }

    fn hidden_prefix(&self) -> Vec<u8> {
        let sign = self.hash(&self.hash_key[1].to_le_bytes()).1;
        [&[FIRST_BYTE], hex::encode(sign.to_le_bytes()).as_bytes()].concat()
    }
}

#[test]
fn a_hidden_key_is_in_the_slot_that_was_asked_for_and_only_its_pool_knows_it() {
    let pool = |hash_key| Geometry {
        hash_key,
        seed: 0,
        partitions: 128,
        buckets_per_partition: 1000,
        arrays: 1,
        segment_bytes: 4096,
    };
    let (own, other) = (pool([1, 2]), pool([1, 3]));
    for slot in (0..HashSlot::COUNT as u16).map(HashSlot) {
        let label = [b"{tag}", &slot.0.wrapping_mul(40_503).to_le_bytes()[..]].concat();
        let key = own.hidden_key(slot, &label);
        assert_eq!((HashSlot::of(&key), crate::tag(&key)), (slot, &key[..]));
        assert_eq!((own.hidden_label(&key), other.hidden_label(&key)), (Some(label), None));
    }
}
