//! Bytes in memory that other threads use too. Every access is to a whole word, so none is ever torn.

use std::ops::Range;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicU64, fence};

/// The words that some bytes touch.
#[inline]
pub fn covering(bytes: &Range<usize>) -> Range<usize> {
    if bytes.is_empty() { 0..0 } else { bytes.start / 8..bytes.end.div_ceil(8) }
}

/// Which bytes of word `index` lie in `bytes`: as a range of the word, and as a range of `bytes`.
#[inline]
pub fn overlap(index: usize, bytes: &Range<usize>) -> (Range<usize>, Range<usize>) {
    let start = bytes.start.max(index * 8);
    let end = bytes.end.min(index * 8 + 8);
    (start - index * 8..end - index * 8, start - bytes.start..end - bytes.start)
}

/// `word` with `bytes` in place of its own from `offset` on.
#[inline]
pub fn patched(word: u64, offset: usize, bytes: &[u8]) -> u64 {
    let mut word = word.to_le_bytes();
    word[offset..][..bytes.len()].copy_from_slice(bytes);
    u64::from_le_bytes(word)
}

/// Appends `bytes` of `words` to `out`.
#[inline]
pub fn read(words: &[AtomicU64], bytes: &Range<usize>, out: &mut Vec<u8>) {
    let load_part = |offset: usize, part: &mut [u8]| {
        if !part.is_empty() {
            part.copy_from_slice(&words[offset / 8].load(Relaxed).to_le_bytes()[offset % 8..][..part.len()]);
        }
    };
    let start = out.len();
    out.resize(start + bytes.len(), 0);
    let head_bytes = bytes.len().min(bytes.start.next_multiple_of(8) - bytes.start);
    let (head, rest) = out[start..].split_at_mut(head_bytes);
    let (whole, tail) = rest.as_chunks_mut();
    load_part(bytes.start, head);
    for (copy, word) in whole.iter_mut().zip(&words[bytes.start.div_ceil(8)..]) {
        *copy = word.load(Relaxed).to_le_bytes();
    }
    load_part(bytes.end - tail.len(), tail);
    fence(Acquire);
}

#[inline]
pub fn write(words: &[AtomicU64], offset: usize, bytes: &[u8]) {
    let merge = |offset: usize, part: &[u8]| {
        if !part.is_empty() {
            let _ =
                words[offset / 8].fetch_update(Relaxed, Relaxed, |old| Some(patched(old, offset % 8, part)));
        }
    };
    let (head, rest) = bytes.split_at(bytes.len().min(offset.next_multiple_of(8) - offset));
    let (whole, tail) = rest.as_chunks();
    fence(Release);
    merge(offset, head);
    for (word, new) in words[offset.div_ceil(8)..].iter().zip(whole) {
        word.store(u64::from_le_bytes(*new), Relaxed);
    }
    merge(offset + bytes.len() - tail.len(), tail);
    // Otherwise the connection's next read could take effect first.
    fence(SeqCst);
}

/// Returns the value that the word had before.
#[inline]
pub fn cas(word: &AtomicU64, expected: u64, new: u64) -> u64 {
    word.compare_exchange(expected, new, SeqCst, SeqCst).unwrap_or_else(|found| found)
}
