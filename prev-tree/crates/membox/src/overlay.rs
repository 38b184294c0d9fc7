//! Changes to the region that no flush has covered yet. They die with the process.
//!
//! Servers send nearly every change with its flush, so this is nearly always empty, and it is built to be
//! plain, not fast: see `journal/unflushed-writes.md`.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::words::{covering, overlap, patched};

/// Beyond 32 MiB the box writes changes back unasked, as a processor's cache does.
const WORDS_MAX: usize = 4 << 20;

/// New values of words, by their index in the region.
#[derive(Default)]
pub struct Overlay(BTreeMap<usize, u64>);

impl Overlay {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn is_overfull(&self) -> bool {
        self.0.len() > WORDS_MAX
    }

    pub fn touches(&self, bytes: &Range<usize>) -> bool {
        self.0.range(covering(bytes)).next().is_some()
    }

    /// `stored` gives a word as it is without the overlay.
    pub fn word(&self, stored: impl Fn(usize) -> u64, index: usize) -> u64 {
        self.0.get(&index).copied().unwrap_or_else(|| stored(index))
    }

    /// Brings `out`, which was read from `bytes` of the region, up to date.
    pub fn patch(&self, bytes: &Range<usize>, out: &mut [u8]) {
        for (&index, word) in self.0.range(covering(bytes)) {
            let (of_word, of_out) = overlap(index, bytes);
            out[of_out].copy_from_slice(&word.to_le_bytes()[of_word]);
        }
    }

    pub fn write(&mut self, stored: impl Fn(usize) -> u64, offset: usize, new: &[u8]) {
        let bytes = offset..offset + new.len();
        for index in covering(&bytes) {
            let (of_word, of_new) = overlap(index, &bytes);
            self.0.insert(index, patched(self.word(&stored, index), of_word.start, &new[of_new]));
        }
    }

    /// Removes the words that `bytes` touch, and yields each with its index.
    pub fn take(&mut self, bytes: &Range<usize>) -> impl Iterator<Item = (usize, u64)> {
        self.0.extract_if(covering(bytes), |_, _| true)
    }
}
