//! The usual get: healthy boxes, sound hints, a committed state and a value in one part. It keeps none of a
//! step's books, changes nothing and judges no damage. Anything else it leaves to a step, with what it heard.
//!
//! Like a step it stays in one era, so nothing that it has seen a head point to is reused.

use std::future::poll_fn;
use std::ops::Range;
use std::task::Poll;

use fabric::{Flush, Ticket, Time};
use layout::{Bucket, Entry, Extent, Fingerprint, Head, Header, Parsed, SLOT_BYTES, Signpost, Slot};
use layout::{Status, Summary};

use super::quorum;
use crate::Found;
use crate::lease::Lease;
use crate::node::{Era, Node};

pub(super) struct Quick<'a> {
    pub node: &'a Node,
    pub era: &'a Era,
    pub bucket: Bucket,
    pub fingerprint: Fingerprint,
    pub deadline: Time,
    pub slots: [Option<Slot>; 3],
}

#[derive(Clone, Copy)]
struct Source<'a> {
    replica: usize,
    lease: &'a Lease,
    array: u32,
}

/// A read of the start of a record, or of all of it.
struct Reading<'a> {
    source: Source<'a>,
    extent: Extent,
    ticket: Ticket,
}

impl<'a> Quick<'a> {
    /// With `share`, the value may be a slice of the reply that brought it.
    pub async fn get(&mut self, key: &[u8], share: bool) -> Option<Found> {
        let (node, view) = (self.node, self.node.cache.view(self.bucket));
        let arbiter = quorum::arbiter(self.bucket, view.unwrap_or_default());
        let mut sources = (1..=3).filter_map(|place| self.source((arbiter + place) % 3));
        let (first, second) = (sources.next()?, sources.next()?);

        // A slot costs nothing to ask for in a frame that leaves anyway. Otherwise the second slot waits for
        // the first, and then travels with the record: two exchanges instead of three, in the same time.
        let in_turn = !second.lease.link.has_open_frame()
            && [first.replica, second.replica] == Signpost::replicas(self.bucket)
            && view.is_none()
            && !node.cache.holds(self.bucket);
        let asked = self.ask(first);
        let (one, asked, mut early) = if in_turn {
            let address = first.lease.plan.signpost(first.array, self.bucket.index);
            let signpost = first.lease.link.read(address, 8, Flush::No);
            let one = self.hear(first, asked).await?;
            let signpost = layout::words(self.answer(first, &signpost).await?).next()?;
            // The slot goes first. Only if its head names the record is that known to be there.
            let asked = self.ask(second);
            let early = match Signpost(signpost).extent(one.rank) {
                _ if !one.may_hold(self.fingerprint) => None,
                Some(extent) => self.read(second, extent, &one),
                None => self.read(first, self.extent(first)?, &one),
            };
            (one, asked, early)
        } else {
            let next = self.ask(second);
            (self.hear(first, asked).await?, next, None)
        };
        let other = self.hear(second, asked).await?;

        let (mut heard, top) = ([None; 3], if other.rank > one.rank { other } else { one });
        (heard[first.replica], heard[second.replica]) = (Some(one), Some(other));
        if !quorum::is_committed(self.bucket, &heard, top.rank) {
            return None;
        }
        if !top.may_hold(self.fingerprint) {
            return Some(Found::absent_at(top.rank));
        }
        let cache_key = self.era.cache_key(self.bucket, top.rank);
        if let Some((entry, value)) = node.cache.value(cache_key, self.fingerprint) {
            node.stats().cache_hits += 1;
            return Some(Found::present(&entry, value));
        }

        let holds_top = |source: Source| heard[source.replica].is_some_and(|it| it.rank == top.rank);
        if early.take_if(|it| !holds_top(it.source) || self.extent(it.source) != Some(it.extent)).is_some() {
            // That cost a round trip, and on a bucket that changes so fast it would again.
            node.cache.note_view(self.bucket, top.rank.view);
        }
        let mut reading = match early {
            Some(reading) => reading,
            None => {
                // Which replica is tried first spreads the reading of records over the boxes.
                let order = if top.rank.seq.is_multiple_of(2) { [first, second] } else { [second, first] };
                let source = order.into_iter().find(|&source| holds_top(source))?;
                self.read(source, self.extent(source)?, &top)?
            }
        };
        let Some((entry, value)) = self.value(&mut reading, key).await? else {
            return Some(Found::absent_at(top.rank));
        };
        let keep = node.cache.meet(cache_key);
        let value = reading.ticket.share(value);
        let value = if share && !keep { value } else { bytes::Bytes::copy_from_slice(&value) };
        if keep {
            node.cache.remember(cache_key, (entry, value.clone()), None);
        }
        Some(Found::present(&entry, value))
    }

    #[inline]
    fn source(&self, replica: usize) -> Option<Source<'a>> {
        let placed = &self.era.map.partitions[self.bucket.partition as usize][replica];
        let lease = self.era.lease(placed.box_id).filter(|_| placed.status == Status::Active)?;
        let healthy = lease.lateness().is_none() && lease.link.broken().is_none();
        healthy.then_some(Source { replica, lease, array: placed.array })
    }

    /// A head is evidence only once it is durable.
    #[inline]
    fn ask(&self, Source { lease, array, .. }: Source) -> Ticket {
        lease.link.read(lease.plan.slot(array, self.bucket.index), SLOT_BYTES, Flush::Yes)
    }

    #[inline]
    fn answer<'t>(&self, source: Source, ticket: &'t Ticket) -> impl Future<Output = Option<&'t [u8]>> {
        poll_fn(move |context| match ticket.peek() {
            None if source.lease.lateness().is_none() && self.node.pulse_at.get() < self.deadline => {
                source.lease.nudge_by(self.deadline);
                ticket.subscribe(context.waker());
                Poll::Pending
            }
            answer => Poll::Ready(answer.and_then(Result::ok)),
        })
    }

    async fn hear(&mut self, source: Source<'a>, asked: Ticket) -> Option<Summary> {
        let slot = Slot::from_bytes(self.answer(source, &asked).await?);
        self.slots[source.replica].insert(slot).summary(&self.node.geometry, self.bucket)
    }

    /// The record that a replica's head named.
    #[inline]
    fn extent(&self, source: Source) -> Option<Extent> {
        match Head::from_word(self.slots[source.replica]?.head, &self.node.geometry)? {
            Head::Record { extent, .. } => Some(extent),
            Head::Folded(_) => None,
        }
    }

    /// Reads all of the subject's record, or for a neighbour enough for most headers.
    #[inline]
    fn read(&self, source: Source<'a>, extent: Extent, summary: &Summary) -> Option<Reading<'a>> {
        source.lease.plan.segment_of(extent)?;
        let (room, is_subject) = (extent.bytes as usize, summary.subject == Some(self.fingerprint));
        let length = if is_subject { room } else { room.min(Header::GUESS_BYTES) };
        if length >= self.node.geometry.part_bytes() {
            // The value is probably in parts.
            return None;
        }
        Some(Reading { source, extent, ticket: source.lease.link.read(extent.address, length, Flush::No) })
    }

    /// The key's entry if it has one, and where its checked value is in the answer that `reading` then has.
    async fn value(&self, reading: &mut Reading<'a>, key: &[u8]) -> Option<Option<(Entry, Range<usize>)>> {
        let (source, geometry) = (reading.source, &self.node.geometry);
        let (head, link) = (self.slots[source.replica]?.head, &source.lease.link);
        let entry = loop {
            match Header::parse(geometry, self.bucket, head, self.answer(source, &reading.ticket).await?) {
                Parsed::Sound(header) => {
                    let mut parts = header.state.parts(self.fingerprint);
                    let Some(&entry) = parts.next() else { return Some(None) };
                    break parts.next().is_none().then_some(entry)?;
                }
                Parsed::Longer(length) if length <= reading.extent.bytes as usize => {
                    reading.ticket = link.read(reading.extent.address, length, Flush::No);
                }
                _ => return None,
            }
        };
        let mut start = entry.address.wrapping_sub(reading.extent.address) as usize;
        if start.saturating_add(entry.blob_bytes()) > reading.ticket.peek()?.ok()?.len() {
            (start, reading.ticket) = (0, link.read(entry.address, entry.blob_bytes(), Flush::No));
        }
        let end = start + entry.blob_bytes();
        let value = self.answer(source, &reading.ticket).await?[start..end].strip_prefix(key)?;
        entry.vouches_for(geometry, value).then(|| Some((entry, end - value.len()..end)))
    }
}
