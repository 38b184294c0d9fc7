//! Reading and copying a bucket that is too large for one step, as it can be over a slow link.
//!
//! A step must end soon, or it holds up grace. But a value has a checksum and the id of its write, so what one step has
//! read is as good in the next. A **haul** is what is handed on.

use std::rc::Rc;

use fabric::Flush;
use fabric::wire::SCRATCH;
use layout::{BoxId, Entry, State, Tier, room_for};
use protocol::Replica;

use crate::node::lease::Lease;
use crate::step::ahead::Ahead;
use crate::step::place::Placement;
use crate::step::{Fault, Haul, Step};

/// One batch of reads has room for the largest value. On a slow link it has this many parts, so that it ends within a step.
const SLOW_BATCH_PARTS: usize = 4;

impl Haul {
    /// It rises as long as the reading or the [writing](crate::step::ahead) gets on.
    pub(crate) fn progress(&self) -> usize {
        self.checked.len() + self.ahead.as_ref().map_or(0, |ahead| ahead.count())
    }
}

impl Step {
    /// Whether a large read has run out of time. If the step now fails, the next one goes on from there.
    pub fn is_hauling(&self) -> bool {
        self.haul.borrow().is_slow
    }

    /// Reads of at most this many bytes are simply made again.
    pub(crate) fn small_read_bytes(&self) -> usize {
        SLOW_BATCH_PARTS * self.geometry().part_bytes()
    }

    /// Whatever has been asked for when a step ends keeps the link busy in vain, and the next steps wait behind it.
    /// So where that matters, a batch is no larger than the `read_bytes` of those before it.
    pub(crate) fn batch_bytes(&self, read_bytes: usize) -> usize {
        let geometry = self.geometry();
        let bytes_max = geometry.value_bytes_max() + geometry.part_bytes();
        if self.is_hauling() {
            read_bytes.clamp(geometry.part_bytes(), self.small_read_bytes())
        } else if self.haul.borrow().is_wary {
            read_bytes.clamp(self.small_read_bytes(), bytes_max)
        } else {
            bytes_max
        }
    }

    pub(crate) fn be_wary(&self) {
        self.haul.borrow_mut().is_wary = true;
    }

    pub(crate) fn note_slow_read(&self) {
        self.haul.borrow_mut().is_slow = true;
    }

    pub(crate) fn note_checked(&self, box_id: BoxId, own: Entry) {
        self.haul.borrow_mut().checked.push((box_id, own));
    }

    /// Whether an earlier step has read this very blob on this box.
    pub(crate) fn has_checked(&self, box_id: BoxId, own: &Entry) -> bool {
        self.is_hauling() && self.haul.borrow().checked.contains(&(box_id, *own)) && self.has_blob(own)
    }

    /// `None` if there is nothing to hand on. A bucket that changes faster than it is read must not fill the memory.
    pub(crate) fn take_haul(&self) -> Option<Haul> {
        let haul = Haul { blobs: self.blobs.take(), ..self.haul.take() };
        (haul.is_slow && haul.progress() <= self.geometry().entries_max() * 8).then_some(haul)
    }

    pub(crate) fn resume(&self, mut haul: Haul) {
        self.blobs.replace(std::mem::take(&mut haul.blobs));
        self.haul.replace(haul);
    }

    /// Where the blob of `entry` has been written ahead, if that was under this very lease.
    pub(crate) fn written_ahead(&self, lease: &Rc<Lease>, entry: &Entry) -> Option<Entry> {
        let haul = self.haul.borrow();
        haul.ahead.as_ref().filter(|it| it.is_under(lease))?.find(entry)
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
        ahead.take_if(|it| !it.is_under(lease));
        let begin = || Box::new(Ahead::new(lease));
        ahead.get_or_insert_with(begin).write(entry, blob, tier);
        Ok(())
    }
}
