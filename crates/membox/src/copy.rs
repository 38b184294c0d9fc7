//! The other way to keep unflushed changes, built to be measured against the overlay: verbs work on a
//! volatile copy of the whole region, a bitmap marks the changed lines, and a flush copies those to the file.

use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, Release, SeqCst};

use crate::mapping::Mapping;

const LINE_BYTES: usize = 64;
const PAGE_BYTES: usize = 64 * LINE_BYTES;
const LOCKS: usize = 4096;

pub struct FullCopy {
    pub volatile: Mapping,
    /// For each page, a bit for each line. Set before a change and cleared after its copy.
    dirty: Box<[AtomicU64]>,
    /// Keep a slow flush from putting an old word over a newer one.
    locks: Box<[Mutex<()>]>,
}

/// The pages that `bytes` touch, with the part of `bytes` in each and its lines as a mask.
fn pages(bytes: &Range<usize>) -> impl Iterator<Item = (usize, Range<usize>, u64)> {
    let pages =
        if bytes.is_empty() { 0..0 } else { bytes.start / PAGE_BYTES..bytes.end.div_ceil(PAGE_BYTES) };
    pages.map(|page| {
        let part = bytes.start.max(page * PAGE_BYTES)..bytes.end.min((page + 1) * PAGE_BYTES);
        let (first, last) = (part.start / LINE_BYTES % 64, (part.end - 1) / LINE_BYTES % 64);
        (page, part, u64::MAX << first & u64::MAX >> (63 - last))
    })
}

impl FullCopy {
    pub fn new(durable: &[AtomicU64]) -> FullCopy {
        let volatile = Mapping::anonymous(size_of_val(durable));
        volatile.words().iter().zip(durable).for_each(|(to, from)| to.store(from.load(Relaxed), Relaxed));
        let dirty = (0..size_of_val(durable) / PAGE_BYTES).map(|_| AtomicU64::new(0)).collect();
        FullCopy { volatile, dirty, locks: (0..LOCKS).map(|_| Mutex::new(())).collect() }
    }

    pub fn prefetch(&self, offset: usize) {
        self.dirty.get(offset / PAGE_BYTES).into_iter().for_each(crate::mapping::prefetch);
    }

    /// Calls `change` for each page's part of `bytes`.
    pub fn change(&self, bytes: &Range<usize>, mut change: impl FnMut(Range<usize>)) {
        for (page, part, lines) in pages(bytes) {
            let _locked = self.locks[page % LOCKS].lock();
            self.dirty[page].fetch_or(lines, SeqCst);
            change(part);
        }
    }

    pub fn is_dirty(&self, bytes: &Range<usize>) -> bool {
        pages(bytes).any(|(page, _, lines)| self.dirty[page].load(SeqCst) & lines != 0)
    }

    pub fn flush(&self, bytes: &Range<usize>, durable: &[AtomicU64]) {
        for (page, _, lines) in pages(bytes) {
            let _locked = self.locks[page % LOCKS].lock();
            let dirty = self.dirty[page].load(Relaxed);
            let mut left = dirty & lines;
            while left != 0 {
                let first = (page * PAGE_BYTES + left.trailing_zeros() as usize * LINE_BYTES) / 8;
                let line = self.volatile.words()[first..first + 8].iter().zip(&durable[first..first + 8]);
                line.for_each(|(from, to)| to.store(from.load(Relaxed), Relaxed));
                left &= left - 1;
            }
            self.dirty[page].store(dirty & !lines, Release);
        }
    }
}
