//! Reading the states of many buckets in one step, for the jobs that go through all of them.
//!
//! It reads what a step on each bucket would, and checks it in the same way. But it judges nothing: a state that is large,
//! lies in pieces or is damaged is simply left out, and its bucket then needs a step of its own.

use fabric::{Flush, Ticket};
use layout::{Bucket, Entry, Extent, Head, Header, Parsed, Slot};
use protocol::Replica;
use smallvec::SmallVec;

use crate::step::{Blobs, Fault, Step};

/// Beside so many bytes, a step of their own costs little.
pub const BULK_RECORD_BYTES_MAX: u32 = 16 << 10;

/// A slot of one of the step's partition's buckets, as it was read in the step's era.
#[derive(Clone, Copy)]
pub struct Wanted {
    pub bucket: Bucket,
    pub replica: Replica,
    pub slot: Slot,
}

/// A sound record, with each of its blobs.
pub struct Whole {
    pub header: Header,
    pub blobs: Blobs,
}

/// Where each entry's blob is coming: the read, and the blob's offset in its answer.
type Coming = SmallVec<[(Ticket, usize); 2]>;

impl Step {
    /// Reads what each slot names, in two round trips. It reads at most `outside_bytes` of the blobs that lie outside their
    /// records. `take` gets each state that is whole, with its place in `wanted`, and in that order.
    pub async fn read_wholes(
        &self,
        wanted: &[Wanted],
        mut outside_bytes: usize,
        mut take: impl FnMut(usize, Whole) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        let records = Vec::from_iter(wanted.iter().map(|it| self.ask_whole_record(it)));
        let mut parsed = Vec::with_capacity(wanted.len());
        for (place, (it, record)) in wanted.iter().zip(records).enumerate() {
            let Some((extent, record)) = record else { continue };
            let bytes = self.answer(it.replica, &record).await?;
            if let Parsed::Sound(header) = Header::parse(self.geometry(), it.bucket, it.slot.head, bytes)
                && !it.slot.disowns(self.geometry(), it.bucket, &header)
                && let Some(coming) =
                    self.ask_blobs(it.replica, &header, (extent, &record), &mut outside_bytes)
            {
                parsed.push((place, header, coming));
            }
        }
        'records: for (place, header, coming) in parsed {
            let mut blobs = Blobs::new();
            for (entry, (read, start)) in header.state.entries.iter().zip(coming) {
                self.answer(wanted[place].replica, &read).await?;
                let bytes = read.share(start..start + entry.blob_bytes());
                let Some(blob) = entry.open(self.geometry(), bytes, None) else { continue 'records };
                blobs.push((*entry, blob));
            }
            take(place, Whole { header, blobs })?;
        }
        Ok(())
    }

    fn ask_whole_record(&self, Wanted { bucket, replica, slot }: &Wanted) -> Option<(Extent, Ticket)> {
        let Head::Record { extent, .. } = slot.sound_head(self.geometry(), *bucket)? else { return None };
        let lease = &self.route(*replica).ok()?.lease;
        (extent.bytes <= BULK_RECORD_BYTES_MAX && lease.plan.segment_of(extent).is_some())
            .then(|| (extent, lease.reader().read(extent.address, extent.bytes as usize, Flush::No)))
    }

    fn ask_blobs(
        &self,
        replica: Replica,
        header: &Header,
        (extent, record): (Extent, &Ticket),
        outside_bytes: &mut usize,
    ) -> Option<Coming> {
        let (entries, lease) = (&header.state.entries, &self.route(replica).ok()?.lease);
        let inside = |entry: &Entry| {
            let start = entry.address.checked_sub(extent.address)?;
            (start + entry.blob_bytes() as u64 <= extent.bytes.into()).then_some(start as usize)
        };
        let bytes = entries.iter().filter(|it| inside(it).is_none()).map(Entry::blob_bytes).sum();
        if bytes > BULK_RECORD_BYTES_MAX as usize || entries.iter().any(Entry::is_in_pieces) {
            return None;
        }
        *outside_bytes = outside_bytes.checked_sub(bytes)?;
        let ask = |entry: &Entry| match inside(entry) {
            Some(start) => (record.clone(), start),
            None => (lease.reader().read(entry.address, entry.blob_bytes(), Flush::No), 0),
        };
        Some(entries.iter().map(ask).collect())
    }
}
