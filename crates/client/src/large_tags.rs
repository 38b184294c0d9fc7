//! What a server knows of the tags that have overflowed. A key never comes back to its tag's bucket, so all that can put
//! this in the wrong is a restore or a salvage.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use foldhash::fast::FixedState;
use layout::{Fingerprint, Map, PartitionId, TagHash};
use protocol::Timeline;

/// Each takes about 2 KiB. One that has been forgotten costs a call in vain, and a look.
const TAGS_MAX: usize = 4096;

/// The keys that a tag's bucket had at some time after the tag had overflowed.
pub struct Staying {
    pub timeline: Timeline,
    pub keys: Vec<Fingerprint>,
    pub partition: PartitionId,
    /// No key that had left by then has had a version from this seq or a higher one there.
    pub free_seq: u64,
}

#[derive(Default)]
pub struct LargeTags {
    tags: RefCell<HashMap<u64, Staying, FixedState>>,
    /// The highest [`Staying::free_seq`] of each partition. A call may still need it when its tag has been forgotten.
    free_seqs: RefCell<BTreeMap<PartitionId, u64>>,
}

impl LargeTags {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.tags.borrow().is_empty()
    }

    /// The lowest seq from which this server may make a version of an outlying key, if it has ever known of one there.
    #[inline]
    pub fn free_seq(&self, partition: PartitionId) -> Option<u64> {
        self.free_seqs.borrow().get(&partition).copied()
    }

    /// The outlying name of `key`, if it is known to have left in the timeline of `map`.
    #[inline]
    pub fn name_of(&self, map: &Map, key: &[u8]) -> Option<Bytes> {
        let (tags, geometry) = (self.tags.borrow(), &map.geometry);
        if tags.is_empty() || !geometry.may_leave(key) {
            return None;
        }
        let staying = tags.get(&geometry.tag_hash(key).0)?;
        let has_left = staying.timeline == map.timeline && !staying.keys.contains(&geometry.fingerprint(key));
        has_left.then(|| geometry.outlying_name(key))
    }

    /// It keeps all of `found`, for one call may need them together.
    pub fn note(&self, found: impl IntoIterator<Item = (TagHash, Staying)>) {
        let (mut tags, mut free_seqs) = (self.tags.borrow_mut(), self.free_seqs.borrow_mut());
        if tags.len() > TAGS_MAX {
            tags.clear();
        }
        for (tag, staying) in found {
            let highest = free_seqs.entry(staying.partition).or_default();
            *highest = staying.free_seq.max(*highest);
            tags.insert(tag.0, staying);
        }
    }
}
