//! A speed-up for the usual get: healthy boxes, sound summaries and a value in one part. It changes nothing, and takes no
//! step. Anything else it leaves to one, with the slots that it has read.

use std::ops::Range;

use bytes::Bytes;
use fabric::{Flush, Link, Ticket};
use layout::{Bucket, Entry, Extent, Fingerprint, Header, Parsed, intent_on};
use protocol::Replica;
use replica::Era;
use replica::register::{Flat, Latest};

use crate::read::large_reads::Room;
use crate::shared::Shared;
use crate::types::Found;

pub struct QuickGet<'a> {
    pub shared: &'a Shared,
    pub era: &'a Era,
    pub key: &'a [u8],
    pub bucket: Bucket,
    pub fingerprint: Fingerprint,
    /// The value may be a slice of the reply that brought it.
    pub shares_reply: bool,
}

/// A read of the start of a record, or of all of it.
struct Reading<'a> {
    holder: Replica,
    extent: Extent,
    ticket: Ticket,
    room: Room<'a>,
}

impl<'a> QuickGet<'a> {
    /// If the key has a deadline, the clock has been checked since it was read.
    #[inline]
    pub async fn get(&self, flat: &mut Flat<'_>) -> Option<Found> {
        let Shared { cache, heads, reads_deadlines, same_reads, .. } = self.shared;
        let read = |link: &Link, address, length, flush| same_reads.read(link, address, length, flush);
        let Latest { committed, holder, summary, is_at_rest } =
            flat.read(read, self.shared.is_busy()).await?;
        if is_at_rest {
            heads.note(self.shared.context(), self.era, self.bucket, flat.slots()?);
        }
        let (rank, is_subject) = (committed.rank(), summary.subject == Some(self.fingerprint));
        if !summary.may_hold(self.fingerprint) {
            // An empty child may be unborn, which is for a step to judge.
            return self.era.map.parent(self.bucket).is_none().then(|| Found::absent_at(rank));
        }
        let mut check = None;
        let (entry, value) = if let Some(cached) = cache.value(self.era, self.bucket, rank, self.fingerprint)
        {
            self.shared.context().stats().cache_hits += 1;
            cached
        } else {
            let mut reading = self.read(flat, holder, is_subject)?;
            check =
                (!(is_subject && summary.plain) && reads_deadlines.asks()).then(|| flat.ask_clock(holder));
            let Some((entry, value)) = self.value(flat, &mut reading).await? else {
                return Some(Found::absent_at(rank));
            };
            let (keeps, value) = (cache.meet(self.bucket, rank), reading.ticket.share(value));
            let value = if self.shares_reply && !keeps { value } else { Bytes::copy_from_slice(&value) };
            if keeps {
                cache.remember(self.era, self.bucket, rank, entry, value.clone());
            }
            (entry, value)
        };
        if self.shared.seems_alive(entry.expires_at_ms) {
            reads_deadlines.note();
            flat.hear_clock(check.unwrap_or_else(|| flat.ask_clock(holder))).await?;
        }
        Some(Found::present(&entry, value, rank))
    }

    /// Reads all of the subject's record, or for a neighbour enough for most headers.
    #[inline]
    fn read(&self, flat: &Flat, holder: Replica, is_subject: bool) -> Option<Reading<'a>> {
        let extent = flat.extent(holder)?;
        let length = (extent.bytes as usize).min(if is_subject { usize::MAX } else { Header::GUESS_BYTES });
        if length >= self.shared.node.geometry.part_bytes() {
            // The value is probably in parts.
            return None;
        }
        let room = self.shared.large_reads.try_reserve(length)?;
        let ticket =
            self.shared.same_reads.read(flat.lease(holder).reader(), extent.address, length, Flush::No);
        Some(Reading { holder, extent, room, ticket })
    }

    /// The key's entry if it has one, and where its checked value is in the answer that `reading` then has.
    #[inline]
    async fn value(
        &self,
        flat: &Flat<'_>,
        reading: &mut Reading<'a>,
    ) -> Option<Option<(Entry, Range<usize>)>> {
        let (holder, geometry) = (reading.holder, &self.shared.node.geometry);
        let link = flat.lease(holder).reader();
        let entry = loop {
            let bytes = flat.answer(holder, &reading.ticket).await?;
            match &flat.parse(holder, bytes) {
                Parsed::Sound(header) if header.state.guarded => return None,
                Parsed::Sound(header) if intent_on(&header.state.entries, self.fingerprint).is_none() => {
                    let mut parts = header.state.parts(self.fingerprint);
                    let Some(&entry) = parts.next() else {
                        let has_left = geometry.has_left(&header.state.entries, self.key, self.fingerprint);
                        return (!has_left).then_some(None);
                    };
                    break (parts.next().is_none() && !entry.is_in_pieces()).then_some(entry)?;
                }
                &Parsed::Longer(length) if length <= reading.extent.bytes as usize => {
                    reading.ticket = link.read(reading.extent.address, length, Flush::No);
                }
                _ => return None,
            }
        };
        let mut start = entry.address.wrapping_sub(reading.extent.address) as usize;
        if start.saturating_add(entry.blob_bytes()) > reading.ticket.peek()?.ok()?.len() {
            reading.room = self.shared.large_reads.try_reserve(entry.blob_bytes())?;
            (start, reading.ticket) =
                (0, self.shared.same_reads.read(link, entry.address, entry.blob_bytes(), Flush::No));
        }
        let end = start + entry.blob_bytes();
        let value = flat.answer(holder, &reading.ticket).await?[start..end].strip_prefix(self.key)?;
        entry.vouches_for(geometry, value).then(|| Some((entry, end - value.len()..end)))
    }
}
