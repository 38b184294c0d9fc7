//! A quick get's reads of one replica's record: as little of it as the slot says will do.

use bytes::Bytes;
use fabric::{Flush, Ticket};
use layout::{Entry, Excerpt, Extent, Head, Header, Parsed, State, Summary};
use protocol::Replica;
use replica::register::Flat;

use crate::read::large_reads::Room;
use crate::shared::Shared;

/// A shorter record is read whole, for that takes one verb and perhaps one round trip less.
const EXCERPTED_BYTES_MIN: usize = 2 * Header::GUESS_BYTES;
/// An excerpt with one entry, and the marks of one view change.
const LONE_TAIL_BYTES: usize = 128;

pub struct Reading<'a> {
    shared: &'a Shared,
    replica: Replica,
    extent: Extent,
    /// The era within which its reads are shared for as long as they are on their way, if the bucket is crowded.
    era: Option<u64>,
    /// Of the start of the record, or of all of it. A crowd can share a read for as long as some get keeps it.
    front: Ticket,
    /// Of the end of its room, if an [`Excerpt`] may be there.
    tail: Option<Ticket>,
    /// Of a blob that has not come with the front.
    blob: Option<Ticket>,
    _room: Room<'a>,
}

/// How much of a record's start and of its end to read. The reader `wants_subject`, or else only the header.
#[inline]
fn lengths(head: Head, summary: &Summary, wants_subject: bool) -> (usize, Option<usize>) {
    let Head::Record { extent, external, expires } = head else { return (0, None) };
    let room = extent.bytes as usize;
    let may_have_excerpt = !fabric::tries!("noexcerpt") && summary.read_record && expires && room > EXCERPTED_BYTES_MIN;
    match (may_have_excerpt, external, summary.neighbours) {
        (true, true, true) => (Header::GUESS_BYTES, Some(Header::GUESS_BYTES)),
        (true, true, false) => (Excerpt::FRONT_BYTES, Some(LONE_TAIL_BYTES)),
        _ if wants_subject => (room, None),
        (true, false, _) => (Header::GUESS_BYTES, Some(LONE_TAIL_BYTES)),
        _ if summary.read_record && room <= EXCERPTED_BYTES_MIN => (room, None),
        (false, false, false) if !summary.read_record => (room.min(Header::LONE_BYTES), None),
        _ => (room.min(Header::GUESS_BYTES), None),
    }
}

impl<'a> Reading<'a> {
    /// `None` if that would read more than `bytes_max`, or if the value is probably in parts.
    #[inline]
    pub fn begin(
        shared: &'a Shared,
        flat: &Flat,
        (replica, summary): (Replica, &Summary),
        wants_subject: bool,
        bytes_max: usize,
    ) -> Option<Reading<'a>> {
        let (head, extent) = flat.record(replica)?;
        let (length, tail) = lengths(head, summary, wants_subject);
        (length < shared.node.geometry.part_bytes() && length <= bytes_max).then_some(())?;
        let _room = shared.large_reads.try_reserve(length)?;
        let era = (summary.read_record && !fabric::tries!("noheld")).then(|| flat.era_number());
        let read = |address, length| read(shared, flat, replica, era, address, length);
        let front = read(extent.address, length);
        let tail = tail.map(|length| read(end_of(extent) - length as u64, length));
        Some(Reading { shared, replica, extent, era, front, tail, blob: None, _room })
    }

    #[inline]
    fn read(&self, flat: &Flat, address: u64, length: usize) -> Ticket {
        read(self.shared, flat, self.replica, self.era, address, length)
    }

    /// What `take` makes of the record's state, which has passed a checksum. It may lack its log.
    #[inline]
    pub async fn state<T>(&mut self, flat: &Flat<'_>, take: impl FnOnce(&State) -> Option<T>) -> Option<T> {
        let mut tail = self.tail.clone();
        loop {
            let front = flat.answer(self.replica, &self.front).await?;
            let length = match &flat.parse(self.replica, front) {
                Parsed::Sound(header) => return take(&header.state),
                &Parsed::Longer(length) if length <= self.extent.bytes as usize => length,
                _ => return None,
            };
            if let Some(tail) = tail.take()
                && let Some(header) = Box::pin(self.excerpt(flat, front, tail)).await
            {
                return take(&header.state);
            }
            self.front = self.read(flat, self.extent.address, length);
        }
    }

    async fn excerpt(&self, flat: &Flat<'_>, front: &[u8], mut tail: Ticket) -> Option<Box<Header>> {
        let excerpt = Excerpt::expected(front)?;
        loop {
            match flat.parse_excerpt(self.replica, excerpt, front, flat.answer(self.replica, &tail).await?) {
                Parsed::Sound(header) => return Some(Box::new(header)),
                Parsed::Longer(length) if length <= self.extent.bytes as usize => {
                    tail = self.read(flat, end_of(self.extent) - length as u64, length);
                }
                _ => return None,
            }
        }
    }

    /// The checked value of one of the [state](Reading::state)'s entries. It keeps the buffer of its whole reply alive.
    #[inline]
    pub async fn value(&mut self, flat: &Flat<'_>, entry: &Entry, key: &[u8]) -> Option<Bytes> {
        let mut start = entry.address.wrapping_sub(self.extent.address) as usize;
        if start.saturating_add(entry.blob_bytes()) > self.front.peek()?.ok()?.len() {
            self._room = self.shared.large_reads.try_reserve(entry.blob_bytes())?;
            (start, self.blob) = (0, Some(self.read(flat, entry.address, entry.blob_bytes())));
        }
        let (ticket, end) = (self.blob.as_ref().unwrap_or(&self.front), start + entry.blob_bytes());
        let value = flat.answer(self.replica, ticket).await?[start..end].strip_prefix(key)?;
        entry.vouches_for(&self.shared.node.geometry, value).then(|| ticket.share(end - value.len()..end))
    }
}

fn end_of(extent: Extent) -> u64 {
    extent.address + u64::from(extent.bytes)
}

#[inline]
fn read(
    shared: &Shared,
    flat: &Flat,
    from: Replica,
    era: Option<u64>,
    address: u64,
    length: usize,
) -> Ticket {
    let link = flat.lease(from).reader();
    match era {
        Some(era) => shared.same_reads.read_in_era(era, link, address, length),
        None => shared.same_reads.read(link, address, length, Flush::No),
    }
}
