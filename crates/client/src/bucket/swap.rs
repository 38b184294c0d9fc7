//! The swap, the only way in which a replica changes: write a record, flush, CAS the head, flush.

use std::rc::Rc;

use fabric::{Flush, Ticket};
use layout::{Blob, Entry, Extent, Head, Header, SLOT_BYTES, Slot, State, Summary, Tier, View};
use smallvec::SmallVec;

use super::fetch::Record;
use super::step::{Fault, Seat, Step};
use crate::lease::Demand;

/// A swap that has been sent.
pub struct Swap {
    replica: usize,
    expected: u64,
    pub(super) head: u64,
    header: Header,
    cas: Ticket,
    slot: Ticket,
}

impl Swap {
    /// Whether the CAS succeeded, if its answer has come.
    pub(super) fn won(&self) -> Option<bool> {
        Some(self.cas.peek()?.ok()? == self.expected.to_le_bytes())
    }

    pub(super) fn ticket(&self) -> Ticket {
        self.cas.clone()
    }
}

/// Whether a replica keeps this state in its head alone.
pub fn folds(promised: View, state: &State) -> bool {
    // A folded head has no room for a promise, and forgetting one would let a deposed view commit.
    let bare = state.entries.is_empty() && state.trail.marks.is_empty();
    bare && promised == state.rank.view && Head::can_fold(state.rank)
}

impl Step {
    /// The space that `state` takes on a replica: the blobs that this step has, less those that the replica is
    /// known to hold. What was fetched for one that lags must not be charged to one that is full.
    pub(super) fn demand(&self, replica: usize, state: &State, tier: Tier) -> Demand {
        let sight = &self.sights.borrow()[replica];
        let own = sight.record.as_ref().map_or(&[][..], |record| &record.header.state.entries);
        let shares = |entry: &Entry| own.iter().any(|own| own.same_blob(entry) && !self.was_put_again(own));
        let lacks = |entry: &Entry| self.has_blob(entry) && !shares(entry);
        let fresh = |entry: &Entry| if lacks(entry) { entry.extent().bytes } else { 0 };
        let record = Head::round_up(state.header_bytes() + state.entries.first().map_or(0, fresh) as usize);
        Demand::of(state.entries.iter().skip(1).map(fresh).chain([record]), tier)
    }

    pub(super) fn has_blob(&self, entry: &Entry) -> bool {
        self.blobs.borrow().iter().any(|(held, _)| held.same_blob(entry))
    }

    /// Whether the step has the same bytes from a later write. Nobody has checked the old copy, which may be the
    /// very damage that this put is to mend.
    fn was_put_again(&self, own: &Entry) -> bool {
        self.blobs.borrow().iter().any(|(held, _)| held.same_blob(own) && held.version > own.version)
    }

    /// Learns where `replica` keeps the blobs of `state`, and fetches from `source` those that it lacks.
    pub async fn prepare(&self, replica: usize, state: &State, source: usize) -> Result<(), Fault> {
        if state.entries.iter().all(|entry| self.has_blob(entry)) {
            return Ok(());
        }
        let own = match self.heard()[replica] {
            Some(_) => self.record(replica, false).await?,
            None => Rc::default(),
        };
        let lacks = |entry: &&Entry| {
            !self.has_blob(entry) && !own.header.state.entries.iter().any(|own| own.same_blob(entry))
        };
        let lacking: Vec<Entry> = state.entries.iter().filter(lacks).copied().collect();
        if lacking.is_empty() { Ok(()) } else { Box::pin(self.fetch(source, &lacking, None)).await }
    }

    /// Sends a swap of the head last seen on `replica`, which must be [prepared](Step::prepare). Blobs that
    /// the replica has are shared with its old record, unless `renew` asks for a copy that the step holds.
    pub fn swap(
        &self,
        replica: usize,
        (promised, state): (View, &State),
        tier: Tier,
        renew: impl Fn(&Entry) -> bool,
    ) -> Result<Swap, Fault> {
        let (Seat { lease, address }, geometry) = (self.seat(replica)?, self.geometry());
        let (old, mut header) = (self.slot(replica), Header { promised, state: state.clone() });
        let (head, hint) = if folds(promised, state) {
            header = Header::folded(state.rank);
            (Head::Folded(state.rank).to_word(geometry), None)
        } else {
            let head = self.stage(replica, &mut header, tier, renew)?;
            (head, Slot::hint_for(geometry, self.bucket, head, &Summary::of(&header)))
        };
        // The hint changes by CAS too, so that those who lose the race do not spoil the winner's.
        let hint = hint.unwrap_or([old.hint[0], old.hint[1], 0]);
        for (word, (old, new)) in
            (1..).zip(old.hint.into_iter().zip(hint)).filter(|(_, (old, new))| old != new)
        {
            lease.link.cas(address + word * 8, old, new, Flush::Yes);
        }
        let cas = lease.link.cas(*address, old.head, head, Flush::Yes);
        let slot = lease.link.read(*address, SLOT_BYTES, Flush::Yes);
        Ok(Swap { replica, expected: old.head, head, header, cas, slot })
    }

    /// Writes the record and the blobs that it needs, fills in their addresses, and returns the head.
    fn stage(
        &self,
        replica: usize,
        header: &mut Header,
        tier: Tier,
        renew: impl Fn(&Entry) -> bool,
    ) -> Result<u64, Fault> {
        let (lease, geometry) = (&self.seat(replica)?.lease, self.geometry());
        let own = self.sights.borrow()[replica].record.clone();
        let own = own.as_ref().map_or(&[][..], |record| &record.header.state.entries);
        let (blobs, mut fresh) = (self.blobs.borrow(), SmallVec::<[(usize, &Blob); 1]>::new());
        for (index, entry) in header.state.entries.iter_mut().enumerate() {
            let blob = blobs.iter().find(|(held, _)| held.same_blob(entry)).map(|(_, blob)| blob);
            match (own.iter().find(|own| own.same_blob(entry)), blob) {
                (Some(own), Some(blob)) if renew(own) || self.was_put_again(own) => fresh.push((index, blob)),
                (Some(own), _) => entry.address = own.address,
                (None, Some(blob)) => fresh.push((index, blob)),
                // The replica has moved on since it was prepared.
                (None, None) => return Err(Fault::Raced),
            }
        }
        let inline = fresh.first().is_some_and(|&(index, _)| index == 0).then(|| fresh.remove(0).1);
        let header_bytes = header.state.header_bytes();
        let entries = &mut header.state.entries;
        let length = header_bytes + inline.as_ref().map_or(0, |_| entries[0].blob_bytes());
        let room =
            Head::round_up(header_bytes + inline.as_ref().map_or(0, |_| entries[0].extent().bytes as usize));

        let sizes = fresh.iter().map(|&(index, _)| entries[index].extent().bytes).chain([room]);
        let demand = Demand::of(sizes, tier);
        let allocate = |bytes| -> Result<Extent, Fault> {
            lease.allocate(&self.node, bytes, tier).ok_or_else(|| Fault::NoSpace {
                replica,
                lease: lease.clone(),
                demand,
            })
        };
        let append = |blob: &Blob, out: &mut Vec<u8>| {
            [&blob.key, &blob.value].into_iter().for_each(|part| out.extend_from_slice(part))
        };
        for (index, blob) in &fresh {
            let entry = &mut entries[*index];
            entry.address = allocate(entry.extent().bytes)?.address;
            lease.link.stage(entry.address, entry.blob_bytes(), |out| append(blob, out));
        }
        let external = entries.len() > usize::from(inline.is_some());
        let expires = entries.iter().any(|entry| entry.expires_at_ms.is_some());
        let (address, head) = loop {
            let extent = allocate(room)?;
            let head = Head::Record { extent, external, expires }.to_word(geometry);
            // A hint left over from an earlier record at this address must not come true again.
            if !self.slot(replica).may_vouch_for(head) {
                break (extent.address, head);
            }
        };
        if inline.is_some() {
            entries[0].address = address + header_bytes as u64;
        }
        lease.link.stage(address, length, |out| {
            header.encode(geometry, self.bucket, head, out);
            inline.iter().for_each(|blob| append(blob, out));
        });
        Ok(head)
    }

    /// Whether a swap won. If it did, the step now sees the new record; if not, it has asked what is there.
    pub async fn conclude(&self, swap: &mut Swap) -> Result<bool, Fault> {
        let slot = Slot::from_bytes(self.await_answer(swap.replica, &swap.slot).await?);
        let won = swap.won().ok_or(Fault::Silent)?;
        let sight = &mut self.sights.borrow_mut()[swap.replica];
        if won {
            let header = std::mem::take(&mut swap.header);
            (sight.slot, sight.summary) = (Slot { head: swap.head, ..slot }, Some(Summary::of(&header)));
            (sight.record, sight.record_asked) =
                (Some(Rc::new(Record { header, ..Record::default() })), None);
        } else {
            sight.slot_asked = Some(swap.slot.clone());
        }
        Ok(won)
    }
}
