//! Reading many buckets in one step, for the jobs that walk the pool.
//!
//! This is only a shortcut. It writes nothing, mends nothing and reports nothing. Whatever is not as plain as can be, it
//! leaves to a step of that bucket's own.

use bytes::Bytes;
use fabric::{Flush, Ticket};
use layout::{Blob, Bucket, Entry, Extent, Head, Header, Parsed, Slot, State, Summary};
use protocol::Replica;
use smallvec::SmallVec;

use crate::hear::Slots;
use crate::register;
use crate::step::Step;

/// No more than this is read of one record, or of one bucket's blobs. So a step's reads are bounded by its buckets.
const BYTES_MAX: usize = 8 << 10;

/// What the slots of a bucket tell a reader by themselves.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Glimpse {
    /// A read would find no entry.
    Empty,
    /// A read would answer from the record of this replica, if that is not guarded.
    Settled(Replica),
    Unsure,
}

/// How much of a bucket is read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Detail {
    /// Only the users' keys, and only if no transaction has an entry there. Their values are left empty.
    Keys,
    /// Every blob.
    Values,
}

/// What one replica holds for a bucket. All of it has passed its checksum.
pub struct Contents {
    /// With only those entries that the [`Detail`] asks for.
    pub state: State,
    /// One for each entry.
    pub blobs: SmallVec<[Blob; 2]>,
}

fn bucket_at(step: &Step, offset: u32) -> Bucket {
    Bucket { index: step.bucket.index + offset, ..step.bucket }
}

/// Each method takes the step that read the slots, and the offset of a bucket from that step's.
impl Slots {
    pub fn glimpse(&self, step: &Step, offset: u32) -> Glimpse {
        let bucket = bucket_at(step, offset);
        let may_be_unborn = step.map().parent(bucket).is_some();
        let heard = self.heard(step, offset).filter(|_| !may_be_unborn);
        let Some((latest, holder)) = heard.and_then(|it| register::known_committed(&it, self.replicas()))
        else {
            return Glimpse::Unsure;
        };
        let summaries = self.at(offset).filter_map(|(_, slot)| slot.summary(step.geometry(), bucket));
        // A state with no key has "neighbours" if it is guarded.
        let is_bare = |summary: Summary| summary.subject.is_none() && !summary.neighbours;
        if summaries.filter(|summary| summary.rank() == latest.rank()).all(is_bare) {
            Glimpse::Empty
        } else if self.replicas().includes(step.group().members()) {
            Glimpse::Settled(holder)
        } else {
            // Only a step can tell whether a replica may be done without.
            Glimpse::Unsure
        }
    }

    /// Whether all replicas that answered have the same sound head, and that names no record.
    pub fn is_blank(&self, step: &Step, offset: u32) -> bool {
        let mut heads =
            self.at(offset).map(|(_, slot)| slot.sound_head(step.geometry(), bucket_at(step, offset)));
        let first = heads.next().flatten();
        matches!(first, Some(Head::Folded(_))) && heads.all(|head| head == first)
    }

    /// What some of the slots name, in at most three round trips. `None` for one that is large, in pieces, damaged or
    /// out of reach.
    pub async fn contents(
        &self,
        step: &Step,
        wanted: impl Iterator<Item = (u32, Replica)>,
        detail: Detail,
    ) -> Vec<Option<Contents>> {
        let begin = |(offset, replica)| {
            let (_, slot) = self.at(offset).find(|&(own, _)| own == replica)?;
            Reading::begin(step, bucket_at(step, offset), replica, slot, detail)
        };
        let mut readings = Vec::from_iter(wanted.map(begin));
        // Each loop sends all its reads before the next waits for any.
        for reading in readings.iter_mut().flatten() {
            reading.lengthen().await;
        }
        let mut asked = Vec::with_capacity(readings.len());
        for reading in &readings {
            asked.push(async { reading.as_ref()?.ask_for_blobs().await }.await);
        }
        let mut found = Vec::with_capacity(readings.len());
        for (reading, asked) in readings.iter().zip(asked) {
            found.push(async { reading.as_ref()?.finish(asked?).await }.await);
        }
        found
    }
}

/// The read of one record.
struct Reading<'a> {
    step: &'a Step,
    bucket: Bucket,
    replica: Replica,
    slot: Slot,
    detail: Detail,
    record: Extent,
    start: Ticket,
}

/// A state, and for each of its entries the read of the blob, unless that has come with the header.
type Asked = (State, SmallVec<[Option<Ticket>; 2]>);

impl<'a> Reading<'a> {
    fn begin(step: &'a Step, bucket: Bucket, replica: Replica, slot: Slot, detail: Detail) -> Option<Self> {
        let Head::Record { extent: record, .. } = slot.sound_head(step.geometry(), bucket)? else {
            return None;
        };
        let length = match detail {
            Detail::Keys => Header::GUESS_BYTES.min(record.bytes as usize),
            Detail::Values => record.bytes as usize,
        };
        let start = read(step, replica, record, length)?;
        Some(Reading { step, bucket, replica, slot, detail, record, start })
    }

    /// Asks again if the header is longer than was guessed.
    async fn lengthen(&mut self) -> Option<()> {
        let start = self.step.answer(self.replica, &self.start).await.ok()?;
        let length = Header::stated_bytes(start).filter(|&length| length > start.len())?;
        self.start = read(self.step, self.replica, self.record, length)?;
        Some(())
    }

    fn length_of(&self, entry: &Entry) -> usize {
        if self.detail == Detail::Keys { entry.key_bytes.into() } else { entry.blob_bytes() }
    }

    async fn ask_for_blobs(&self) -> Option<Asked> {
        let Reading { step, bucket, replica, slot, .. } = *self;
        let start = step.answer(replica, &self.start).await.ok()?;
        let mut state = match Header::parse(step.geometry(), bucket, slot.head, start) {
            Parsed::Sound(header) if !slot.disowns(step.geometry(), bucket, &header) => header.state,
            _ => return None,
        };
        if self.detail == Detail::Keys {
            // An intent may stand for the delete of one of the keys, or for a further one.
            (!state.has_transactions()).then_some(())?;
            state.entries.retain(|entry| entry.is_key() && !entry.is_hidden());
        }
        let bytes: usize = state.entries.iter().map(|entry| self.length_of(entry)).sum();
        if bytes > BYTES_MAX || state.entries.iter().any(Entry::is_in_pieces) {
            return None;
        }
        let ask = |entry: &Entry| match entry.address.checked_sub(self.record.address) {
            Some(offset) if offset as usize + self.length_of(entry) <= start.len() => Some(None),
            _ => read(step, replica, entry.extent(), self.length_of(entry)).map(Some),
        };
        let tickets = state.entries.iter().map(ask).collect::<Option<_>>()?;
        Some((state, tickets))
    }

    async fn finish(&self, (state, tickets): Asked) -> Option<Contents> {
        let (geometry, mut blobs) = (self.step.geometry(), SmallVec::new());
        for (entry, ticket) in state.entries.iter().zip(tickets) {
            let bytes = match ticket {
                Some(ticket) => self.step.shared_answer(self.replica, ticket).await.ok()?,
                None => {
                    let offset = (entry.address - self.record.address) as usize;
                    self.start.share(offset..offset + self.length_of(entry))
                }
            };
            blobs.push(match self.detail {
                Detail::Values => entry.open(geometry, bytes, None)?,
                Detail::Keys if geometry.fingerprint(&bytes) != entry.fingerprint => return None,
                Detail::Keys => Blob { key: bytes, value: Bytes::new() },
            });
        }
        Some(Contents { state, blobs })
    }
}

/// Asks for the first `length` bytes of an extent.
fn read(step: &Step, replica: Replica, extent: Extent, length: usize) -> Option<Ticket> {
    let lease = &step.route(replica).ok()?.lease;
    let is_plausible =
        length <= BYTES_MAX.min(extent.bytes as usize) && lease.plan.segment_of(extent).is_some();
    is_plausible.then(|| lease.reader().read(extent.address, length, Flush::No))
}
