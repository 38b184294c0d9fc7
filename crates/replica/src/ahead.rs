//! Writing a bucket that is too large for one step, as it can be over a slow link.
//!
//! A lease acknowledges an epoch behind all that it has sent, so a swap that brought all values with it would lose its
//! lease to the next grace. Instead they are written **ahead** in batches, over as many steps as that takes, and the swap
//! only points to them. Until then their segments stay held, so no sweep takes them for garbage.

use std::rc::Rc;

use fabric::Flush;
use fabric::wire::SCRATCH;
use layout::{Blob, Entry, State, Tier, room_for};
use protocol::Replica;

use crate::lease::Lease;
use crate::place::Placement;
use crate::step::{Fault, Step};

/// The blobs that have been written under one lease, and to which no record points yet.
pub(crate) struct Ahead {
    lease: Rc<Lease>,
    entries: Vec<Entry>,
}

impl Ahead {
    pub fn count(&self) -> usize {
        self.entries.len()
    }

    fn segment_of(&self, entry: &Entry) -> u32 {
        self.lease.plan.segment_of(entry.extent()).expect("it was allocated in a segment").0
    }

    /// Does nothing unless the blob fits in one hole.
    fn write(&mut self, entry: &Entry, blob: &Blob, tier: Tier) {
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

impl Step {
    /// Where the blob of `entry` has been written ahead, if that was under this very lease.
    pub(crate) fn written_ahead(&self, lease: &Rc<Lease>, entry: &Entry) -> Option<Entry> {
        let haul = self.haul.borrow();
        let ahead = haul.ahead.as_ref().filter(|it| Rc::ptr_eq(&it.lease, lease))?;
        ahead.entries.iter().find(|it| it.same_blob(entry)).copied()
    }

    /// Writes most of the blobs of `state` that a [prepared](Step::prepare) replica lacks, if they are many.
    /// It leaves all to the swap unless they have room outside the last reserves, which nobody may hold for long.
    pub(crate) async fn write_ahead(&self, replica: Replica, state: &State, tier: Tier) -> Result<(), Fault> {
        let (lease, tier) = (&self.route(replica)?.lease, tier.min(Tier::Repair));
        let placement = Placement::on(self, replica);
        let is_lacking =
            |it: &&Entry| placement.kept(it).is_none() && self.written_ahead(lease, it).is_none();
        let mut lacking = Vec::from_iter(state.entries.iter().filter(is_lacking));
        let room =
            |entries: &[&Entry]| entries.iter().map(|it| room_for(it.whole_bytes() as usize)).sum::<u64>();
        let (context, mut written_bytes) = (self.context(), 0);
        let until = context.host.now() + context.timing.step_limit / 2;
        while room(&lacking) > self.small_read_bytes() as u64
            && room(&lacking) <= lease.heap.borrow().room_bytes(tier)
        {
            // Over a slow link a step may last longer than a grace waits.
            if context.host.now() > until {
                self.note_slow_read();
                return Err(Fault::Silent);
            }
            let end = written_bytes + self.batch_bytes(written_bytes);
            while written_bytes < end
                && let Some(entry) = lacking.pop()
            {
                self.write_one_ahead(lease, entry, tier)?;
                written_bytes += entry.blob_bytes();
            }
            let arrival = lease.link.read(SCRATCH, 0, Flush::No);
            self.answer(replica, &arrival).await.inspect_err(|_| self.note_slow_read())?;
        }
        Ok(())
    }

    fn write_one_ahead(&self, lease: &Rc<Lease>, entry: &Entry, tier: Tier) -> Result<(), Fault> {
        let (blobs, ahead) = (self.blobs.borrow(), &mut self.haul.borrow_mut().ahead);
        let (_, blob) = blobs.iter().find(|(held, _)| held.same_blob(entry)).ok_or(Fault::Raced)?;
        ahead.take_if(|it| !Rc::ptr_eq(&it.lease, lease));
        let begin = || Box::new(Ahead { lease: lease.clone(), entries: Vec::new() });
        ahead.get_or_insert_with(begin).write(entry, blob, tier);
        Ok(())
    }
}
