//! Writing a bucket that is too large for one step, as it can be over a slow link.
//!
//! A lease acknowledges an epoch behind all that it has sent, so a swap that brought all values with it would lose its
//! lease to the next grace. Instead they are written **ahead** in batches, over as many steps as that takes, and the swap
//! only points to them. Until then their segments stay held, so no sweep takes them for garbage.

use std::rc::Rc;

use layout::{Blob, Entry, Tier};

use crate::node::lease::Lease;

/// The blobs that have been written under one lease, and to which no record points yet.
pub(crate) struct Ahead {
    lease: Rc<Lease>,
    entries: Vec<Entry>,
}

impl Ahead {
    pub fn new(lease: &Rc<Lease>) -> Ahead {
        Ahead { lease: lease.clone(), entries: Vec::new() }
    }

    pub fn is_under(&self, lease: &Rc<Lease>) -> bool {
        Rc::ptr_eq(&self.lease, lease)
    }

    pub fn find(&self, entry: &Entry) -> Option<Entry> {
        self.entries.iter().find(|it| it.same_blob(entry)).copied()
    }

    pub fn count(&self) -> usize {
        self.entries.len()
    }

    fn segment_of(&self, entry: &Entry) -> u32 {
        self.lease.plan.segment_of(entry.extent()).expect("it was allocated in a segment").0
    }

    /// Does nothing unless the blob fits in one hole.
    pub fn write(&mut self, entry: &Entry, blob: &Blob, tier: Tier) {
        let mut heap = self.lease.heap.borrow_mut();
        let Some(address) = heap.allocate(entry.whole_bytes(), tier) else { return };
        let entry = Entry { address, list_bytes: 0, ..*entry };
        self.lease.link.stage(address, entry.stored_bytes(), |out| {
            out.extend_from_slice(&blob.key);
            out.extend_from_slice(&blob.value);
        });
        heap.pinned.push(self.segment_of(&entry));
        self.entries.push(entry);
    }
}

impl Drop for Ahead {
    fn drop(&mut self) {
        let pinned = &mut self.lease.heap.borrow_mut().pinned;
        for entry in &self.entries {
            let place = pinned.iter().position(|&it| it == self.segment_of(entry));
            pinned.swap_remove(place.expect("each entry has pinned its segment"));
        }
    }
}
