//! Where a swap puts its record and its blobs, how much room that takes, and which reserve it may come from.

use std::rc::Rc;

use layout::{
    Blob, Bucket, Entry, Excerpt, Extent, FULL_PERCENT, Geometry, Head, Header, Slot, State, Tier, room_for,
};
use protocol::Replica;
use smallvec::SmallVec;

use crate::node::heap::Demand;
use crate::node::lease::Lease;
use crate::node::outlook::Outlook;
use crate::step::{Fault, Record, Step};

/// How a step would put a state on one replica. It is made afresh after each wait, since the replica may have moved on.
pub(crate) struct Placement<'a> {
    step: &'a Step,
    replica: Replica,
    /// The record whose blobs the next one may point to. Nothing of a damaged replica is used again.
    own: Option<Rc<Record>>,
}

/// What an entry's address will hold.
enum Stored<'a> {
    Whole(&'a Blob),
    /// The list of a blob's pieces, which have been written.
    List(Vec<u8>),
}

impl Stored<'_> {
    #[inline]
    fn append_to(&self, out: &mut Vec<u8>) {
        match self {
            Stored::Whole(blob) => {
                out.extend_from_slice(&blob.key);
                out.extend_from_slice(&blob.value);
            }
            Stored::List(list) => out.extend_from_slice(list),
        }
    }
}

/// The room for a header and some blobs, whatever the holes are.
#[inline]
pub(crate) fn room_for_swap<'a>(state: &State, fresh: impl Iterator<Item = &'a Entry>) -> u64 {
    let header_bytes = Head::round_up(state.header_bytes()) as usize;
    room_for(header_bytes) + fresh.map(|entry| room_for(entry.whole_bytes() as usize)).sum::<u64>()
}

impl<'a> Placement<'a> {
    #[inline]
    pub fn on(step: &'a Step, replica: Replica) -> Placement<'a> {
        let own = step.sights.borrow()[replica].record.clone().filter(|_| !step.is_damaged(replica));
        Placement { step, replica, own }
    }

    /// The entry under which the replica's record has the blob of `entry`.
    #[inline]
    pub fn kept(&self, entry: &Entry) -> Option<&Entry> {
        self.own.as_ref()?.header.state.entries.iter().find(|own| own.same_blob(entry))
    }

    /// The space that `state` takes on the replica: the blobs that this step has, less those that the replica is
    /// known to hold. What was fetched for one that lags must not be charged to one that is full.
    pub fn demand(&self, state: &State, tier: Tier) -> Demand {
        let is_fresh = |entry: &&Entry| self.step.has_blob(entry) && self.kept(entry).is_none();
        let mut fresh = state.entries.iter().filter(is_fresh);
        let demand = Demand { bytes: room_for_swap(state, fresh.clone()), tier };
        match self.step.route(self.replica) {
            Ok(route) if tier == Tier::Delete && fresh.next().is_none() => {
                Demand { tier: route.lease.tier_for_header(demand), ..demand }
            }
            _ => demand,
        }
    }

    /// The tier for the mender's copy to a replica that lags. A bucket can be so large that its old and its new state fit
    /// side by side only with the reserves. The copy may use them all, if the values that it replaces will refill them.
    pub fn raise_tier(&self, state: &State, least: Tier) -> Result<Tier, Fault> {
        let plan = &self.step.route(self.replica)?.lease.plan;
        let reserved_bytes: u64 =
            Tier::ALL.iter().map(|tier| tier.reserve_bytes(&plan.geometry, plan.segments)).sum();
        let old_entries = self.own.iter().flat_map(|own| &own.header.state.entries);
        let replaced = old_entries.filter(|old| !state.entries.iter().any(|new| new.same_blob(old)));
        let freed_bytes: u64 = replaced.map(|old| old.blob_bytes() as u64).sum();
        Ok(if freed_bytes >= reserved_bytes { Tier::Settle } else { self.copy_tier(state, least) })
    }

    /// The tier for giving a prepared replica a state that another has already. It is `least`, but a copy that frees
    /// more than it takes may use the reserve for deletes. So a full box that lags gets its deletes first.
    #[inline]
    pub fn copy_tier(&self, state: &State, least: Tier) -> Tier {
        let shrinks =
            self.own.as_ref().is_some_and(|own| state.total_bytes() < own.header.state.total_bytes());
        if shrinks { least.max(Tier::Delete) } else { least }
    }

    /// Whether a prepared replica needs only a new header, which frees as much as it takes.
    #[inline]
    pub fn has_all_blobs(&self, state: &State) -> bool {
        state.entries.iter().all(|entry| self.kept(entry).is_some())
    }

    /// Whether a write should do without the replica, which has no room at hand, if the others are enough.
    /// Nobody waits for the sake of one that is still catching up.
    pub fn may_skip(&self, lease: &Lease, demand: Demand) -> bool {
        let adds_nothing = demand.tier >= Tier::Delete;
        !self.step.group().active().contains(self.replica)
            || (lease.is_worth_skipping(demand)
                && !self.stands_in_line(lease, demand)
                && (adds_nothing || self.could_catch_up(lease, demand)))
    }

    /// Servers are taking turns at the segments of all the bucket's boxes, so to skip this one would not help.
    pub fn stands_in_line(&self, lease: &Lease, demand: Demand) -> bool {
        let mut routes = self.step.usable().iter().filter_map(|other| self.step.route(other).ok());
        lease.awaits_turn(demand) && routes.all(|route| route.lease.is_crowded())
    }

    /// Whether a box would have room if it held only current states, judging by the boxes of the other replicas.
    /// One that is simply too small must not be skipped. It would lag for good, and after the loss of another box
    /// its keys could be neither read nor deleted.
    fn could_catch_up(&self, lease: &Lease, demand: Demand) -> bool {
        let replicas_on = |lease: &Lease| self.step.map().replicas_on(lease.box_id).count().max(1) as u64;
        let routes = self.step.group().active().iter().filter_map(|other| self.step.route(other).ok());
        let others = routes.map(|route| &route.lease).filter(|other| other.box_id != lease.box_id);
        let replica_bytes = others.map(|other| other.used_bytes.get() / replicas_on(other)).max();
        let share_bytes = replica_bytes.unwrap_or(0) * replicas_on(lease);
        let capacity_bytes = lease.plan.capacity_bytes();
        // The share is a guess, so it gets a wide margin, unless the box is known to lack only a sweep.
        let once_swept =
            Outlook { unused_bytes: capacity_bytes.saturating_sub(share_bytes), ..Outlook::default() };
        share_bytes <= capacity_bytes * FULL_PERCENT / 100
            || (lease.is_unswept(demand) && once_swept.room_bytes(&lease.plan, demand.tier) >= demand.bytes)
    }

    /// [Stages](Staging::stage) a record. Blobs that the replica has are shared with its old record, but for those in `renew`.
    pub fn stage(&self, header: &mut Header, tier: Tier, renew: &[Entry]) -> Result<u64, Fault> {
        let (step, replica) = (self.step, self.replica);
        let lease = &step.route(replica)?.lease;
        let kept = |entry: &Entry| {
            let kept = self.kept(entry).filter(|_| !renew.iter().any(|renewed| renewed.same_blob(entry)));
            kept.copied().or_else(|| step.written_ahead(lease, entry))
        };
        let staging =
            Staging { lease, geometry: step.geometry(), bucket: step.bucket, old: step.slot(replica) };
        staging.stage(header, tier, kept, &step.blobs.borrow()).map_err(|why| match why {
            // The replica has moved on since it was prepared.
            Unstaged::NoBlob => Fault::Raced,
            Unstaged::NoSpace(demand) => Fault::NoSpace { replica, lease: lease.clone(), demand },
        })
    }
}

/// The box and the slot for which a record is made.
#[derive(Clone, Copy)]
pub(crate) struct Staging<'a> {
    pub lease: &'a Rc<Lease>,
    pub geometry: &'a Geometry,
    pub bucket: Bucket,
    pub old: Slot,
}

/// Why a record has not been written.
pub(crate) enum Unstaged {
    NoBlob,
    NoSpace(Demand),
}

impl Staging<'_> {
    /// Writes the record and the blobs that it needs, fills in their addresses, and returns the head. `kept` finds
    /// a blob that the box has already.
    pub fn stage(
        &self,
        header: &mut Header,
        tier: Tier,
        kept: impl Fn(&Entry) -> Option<Entry>,
        blobs: &[(Entry, Blob)],
    ) -> Result<u64, Unstaged> {
        let (lease, mut fresh) = (self.lease, SmallVec::<[(usize, &Blob); 1]>::new());
        for (index, entry) in header.state.entries.iter_mut().enumerate() {
            match (kept(entry), blobs.iter().find(|(held, _)| held.same_blob(entry))) {
                (Some(kept), _) => (entry.address, entry.list_bytes) = (kept.address, kept.list_bytes),
                (None, Some((_, blob))) => fresh.push((index, blob)),
                (None, None) => return Err(Unstaged::NoBlob),
            }
        }
        let fresh_entries = fresh.iter().map(|&(index, _)| &header.state.entries[index]);
        let bytes = room_for_swap(&header.state, fresh_entries.clone());
        let largest_bytes = fresh_entries.map(Entry::whole_bytes).max().unwrap_or(0);
        let largest_bytes = Head::round_up(header.state.header_bytes() + largest_bytes as usize);

        let tier = if fresh.is_empty() { lease.tier_for_header(Demand { bytes, tier }) } else { tier };
        // A reserve is not touched for the sake of its larger holes.
        let is_enough = |&least: &Tier| least <= tier && lease.heap.borrow().room_bytes(least) >= bytes;
        let least = Tier::ALL.into_iter().find(is_enough);
        let Some(head) = least.and_then(|least| self.place(lease, header, &fresh, least)) else {
            // A caller that does not wait for space would otherwise never learn that some has come.
            let demand = Demand { bytes, tier };
            lease.start_refill(demand);
            return Err(Unstaged::NoSpace(demand));
        };
        lease.note_use(bytes, largest_bytes);
        Ok(head)
    }

    /// Writes the `fresh` blobs, each given with the index of its entry, and then the record. Returns the head.
    #[inline]
    fn place(&self, lease: &Lease, header: &mut Header, fresh: &[(usize, &Blob)], tier: Tier) -> Option<u64> {
        let header_bytes = header.state.header_bytes();
        let may_inline = header.state.inlines();
        let is_passing = header.state.has_only_stamp() || header.state.posts.is_some();
        // Gets can do without it, so it takes no room from a reserve.
        let excerpt = Excerpt::of(&header.state).filter(|_| tier == Tier::Put && !fabric::tries!("noexcerpt"));
        let entries = &mut header.state.entries;
        let has_hole = |bytes| lease.heap.borrow().has_hole(bytes, tier);
        let record_bytes = |first: &Entry| Head::round_up(header_bytes + first.extent().bytes as usize);
        let mut inline = None;
        // The first comes last, so that the hole which it finds is still there for the record.
        for &(index, blob) in fresh.iter().rev() {
            let entry = &mut entries[index];
            let fits_inline = |entry: &Entry| index == 0 && may_inline && has_hole(record_bytes(entry));
            entry.list_bytes = 0;
            let mut stored = Stored::Whole(blob);
            if fits_inline(entry) {
                inline = Some(stored);
                break;
            }
            if !has_hole(entry.whole_bytes()) {
                let scattered = lease.scatter(entry.blob_bytes(), tier)?;
                lease.stage_pieces(&scattered.pieces, &[&blob.key[..], &blob.value].concat());
                entry.list_bytes = scattered.list.len() as u8;
                stored = Stored::List(scattered.list);
                if fits_inline(entry) {
                    inline = Some(stored);
                    break;
                }
            }
            entry.address = lease.heap.borrow_mut().allocate(entry.extent().bytes, tier)?;
            lease.link.stage(entry.address, entry.stored_bytes(), |out| stored.append_to(out));
        }

        let external =
            entries.len() > usize::from(inline.is_some()) || entries.iter().any(Entry::is_in_pieces);
        let expires = is_passing || entries.iter().any(Entry::may_lapse);
        let filled_bytes = header_bytes + inline.as_ref().map_or(0, |_| entries[0].extent().bytes as usize);
        let room_with =
            |excerpt: Option<Excerpt>| Head::round_up(filled_bytes + excerpt.map_or(0, Excerpt::bytes));
        let excerpt =
            excerpt.filter(|&it| Head::can_name(room_with(Some(it))) && has_hole(room_with(Some(it))));
        let whole_bytes = room_with(excerpt);
        let scattered = match inline.is_some() || has_hole(whole_bytes) {
            true => None,
            false => Some(lease.scatter(header_bytes, tier)?),
        };
        let bytes = scattered.as_ref().map_or(whole_bytes, |it| it.list.len() as u32);
        let external = external || scattered.is_some();
        let (address, head) = loop {
            let extent = Extent { address: lease.heap.borrow_mut().allocate(bytes, tier)?, bytes };
            let head = Head::Record { extent, external, expires }.to_word(self.geometry, self.bucket);
            // A summary left over from an earlier record at this address must not come true again.
            if !self.old.may_vouch_for(head) {
                break (extent.address, head);
            }
        };
        let mut length = header_bytes;
        if inline.is_some() {
            entries[0].address = address + header_bytes as u64;
            length += entries[0].stored_bytes();
        }
        let encode = |out: &mut Vec<u8>| {
            header.encode(self.geometry, self.bucket, head, out);
            inline.iter().for_each(|stored| stored.append_to(out));
        };
        let Some(scattered) = scattered else {
            let mut tail = None;
            lease.link.stage(address, length, |out| {
                encode(out);
                tail =
                    excerpt.map(|it| it.encode(self.geometry, self.bucket, head, &out[out.len() - length..]));
            });
            if let Some(tail) = tail {
                let start = address + u64::from(bytes) - tail.len() as u64;
                lease.link.stage(start, tail.len(), |out| out.extend_from_slice(&tail));
            }
            return Some(head);
        };
        let mut encoded = Vec::with_capacity(length);
        encode(&mut encoded);
        lease.stage_pieces(&scattered.pieces, &encoded);
        lease.link.stage(address, scattered.list.len(), |out| out.extend_from_slice(&scattered.list));
        Some(head)
    }
}
