//! The pages of a region on a disk that have changed, and are not yet durable.
//!
//! They are copies. The mapping is only read, and the [syncer](crate::syncer) writes the copies to the file. A store to
//! the mapping would cost a page fault after every sync, and an interrupt for each core to make that so, which together
//! make a sync half as long again (`journal/disk.md`).
//!
//! A page is read from its copy for as long as that is being written, so nobody sees the file's page half changed.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use crate::header::HEADER_BYTES;
use crate::words;

pub const PAGE_BYTES: usize = 4096;
/// A flush waits only for changes within the same granules.
const GRANULE_BYTES: usize = PAGE_BYTES / u128::BITS as usize;

/// The number of a sync. Round 0 has always ended.
pub type Round = u64;

struct Page {
    bytes: Vec<u8>,
    /// A bit for each granule.
    changed: u128,
}

/// The pages of one sync, by their number in the region.
#[derive(Default)]
pub struct Batch(BTreeMap<usize, Page>);

impl Batch {
    pub fn write_to(&self, file: &File) -> io::Result<()> {
        let offset = |number: usize| HEADER_BYTES + (number * PAGE_BYTES) as u64;
        self.0.iter().try_for_each(|(&number, page)| file.write_all_at(&page.bytes, offset(number)))
    }

    fn has_changed(&self, bytes: &Range<usize>) -> bool {
        let mut pages = self.0.range(pages_of(bytes));
        pages.any(|(&number, page)| page.changed & granules(&part_in(number, bytes)) != 0)
    }
}

/// `region` is always the mapping, less the file's header.
#[derive(Default)]
pub struct Unsynced {
    /// The last round that has begun.
    begun: Round,
    /// The pages of that round, until it has ended.
    syncing: Arc<Batch>,
    /// The pages of the next round.
    waiting: Batch,
}

impl Unsynced {
    pub fn read(&self, region: &[AtomicU64], bytes: &Range<usize>, out: &mut Vec<u8>) {
        for number in pages_of(bytes) {
            let part = part_in(number, bytes);
            match self.waiting.0.get(&number).or_else(|| self.syncing.0.get(&number)) {
                Some(page) => out.extend_from_slice(&page.bytes[part]),
                None => words::read(&region[number * PAGE_BYTES / 8..], &part, out),
            }
        }
    }

    pub fn write(&mut self, region: &[AtomicU64], offset: usize, mut new: &[u8]) {
        let bytes = offset..offset + new.len();
        for number in pages_of(&bytes) {
            if !self.waiting.0.contains_key(&number) {
                let mut copy = Vec::with_capacity(PAGE_BYTES);
                self.read(region, &(number * PAGE_BYTES..(number + 1) * PAGE_BYTES), &mut copy);
                self.waiting.0.insert(number, Page { bytes: copy, changed: 0 });
            }
            let page = self.waiting.0.get_mut(&number).expect("it was just made");
            let part = part_in(number, &bytes);
            page.changed |= granules(&part);
            page.bytes[part.clone()].copy_from_slice(&new[..part.len()]);
            new = &new[part.len()..];
        }
    }

    /// The round that makes `bytes` durable as they are now.
    pub fn round_for(&self, bytes: &Range<usize>) -> Round {
        if self.waiting.has_changed(bytes) {
            self.next_round()
        } else if self.syncing.has_changed(bytes) {
            self.begun
        } else {
            0
        }
    }

    pub fn next_round(&self) -> Round {
        self.begun + 1
    }

    pub fn waiting_bytes(&self) -> usize {
        self.waiting.0.len() * PAGE_BYTES
    }

    /// The round before must have ended.
    pub fn begin_round(&mut self) -> Arc<Batch> {
        assert!(self.syncing.0.is_empty());
        self.begun += 1;
        self.syncing = Arc::new(std::mem::take(&mut self.waiting));
        self.syncing.clone()
    }

    /// The round's pages are durable in the file, and so the mapping shows them.
    pub fn end_round(&mut self) {
        self.syncing = Arc::default();
    }
}

/// The pages that some bytes touch.
pub fn pages_of(bytes: &Range<usize>) -> Range<usize> {
    if bytes.is_empty() { 0..0 } else { bytes.start / PAGE_BYTES..bytes.end.div_ceil(PAGE_BYTES) }
}

/// Which bytes of page `number` lie in `bytes`, counted from the start of the page.
fn part_in(number: usize, bytes: &Range<usize>) -> Range<usize> {
    let start = number * PAGE_BYTES;
    bytes.start.max(start) - start..bytes.end.min(start + PAGE_BYTES) - start
}

/// A bit for each granule that `part` of a page touches. It is not empty.
fn granules(part: &Range<usize>) -> u128 {
    let (first, last) = (part.start / GRANULE_BYTES, (part.end - 1) / GRANULE_BYTES);
    (u128::MAX << first) & (u128::MAX >> (u128::BITS as usize - 1 - last))
}
