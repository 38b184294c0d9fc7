//! A run: sorted entries, kept and searched in their encoded form. Tails, buffers and leaves are all runs.
//!
//! ```text
//! run      its length in bytes | entries, by ascending key
//! ```
//!
//! The pass that validates a run also builds its index, so the index is never sent or stored.

use std::ops::Range;

use crate::codec::{Reader, put_number};
use crate::entry::Entry;
use crate::error::{Result, ensure};
use crate::id::NodeId;

/// An entry's place in the index.
#[derive(Clone, Copy, Debug)]
struct Slot {
    /// It settles most comparisons.
    prefix: u64,
    at: u32,
    /// The weights up to this entry, and with it.
    sum: i32,
}

/// A key's first eight bytes, padded with zeros. A lower prefix means a lower key.
pub(crate) fn prefix(key: &[u8]) -> u64 {
    match key.first_chunk() {
        Some(first) => u64::from_be_bytes(*first),
        None => key.iter().enumerate().map(|(i, &byte)| u64::from(byte) << (56 - 8 * i)).sum(),
    }
}

/// An edit of a run's index. To apply one returns the edit that undoes it.
#[derive(Clone, Debug)]
pub(crate) struct Splice {
    range: Range<usize>,
    slots: smallvec::SmallVec<[Slot; 1]>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Run {
    bytes: Vec<u8>,
    slots: Vec<Slot>,
    /// The bytes of the entries that `slots` points to.
    size: usize,
    /// After an edit in place, `bytes` is out of order and has entries that no slot points to.
    scattered: bool,
}

impl Run {
    pub fn decode(reader: &mut Reader) -> Result<Run> {
        let bytes = reader.string()?;
        ensure(bytes.len() <= i32::MAX as usize, "a run is too long")?;
        let (mut entries, mut slots) = (Reader(bytes), Vec::with_capacity(bytes.len() / 32));
        let (mut last, mut sum) = (None, 0);
        while !entries.0.is_empty() {
            let at = (bytes.len() - entries.0.len()) as u32;
            let entry = Entry::decode(&mut entries)?;
            let prefix = prefix(entry.key);
            ensure(last < Some((prefix, entry.key)), "keys are out of order")?;
            ensure(entry.matters(), "an entry removes nothing")?;
            (last, sum) = (Some((prefix, entry.key)), sum + entry.weight());
            slots.push(Slot { prefix, at, sum });
        }
        Ok(Run { bytes: bytes.to_vec(), slots, size: bytes.len(), scattered: false })
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        put_number(out, self.size as u64);
        if self.scattered {
            self.slots.iter().for_each(|slot| out.extend_from_slice(self.read(slot).1));
        } else {
            out.extend_from_slice(&self.bytes);
        }
    }

    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn all(&self) -> Range<usize> {
        0..self.len()
    }

    /// The encoded bytes of all entries.
    pub fn size(&self) -> usize {
        self.size
    }

    /// The encoded bytes of some entries.
    pub fn size_of(&self, range: Range<usize>) -> usize {
        if self.scattered {
            return self.slots[range].iter().map(|slot| self.read(slot).1.len()).sum();
        }
        let start = |index: usize| self.slots.get(index).map_or(self.size, |slot| slot.at as usize);
        start(range.end) - start(range.start)
    }

    pub fn memory(&self) -> usize {
        self.bytes.capacity() + self.slots.capacity() * size_of::<Slot>()
    }

    pub fn shrink(&mut self) {
        self.bytes.shrink_to_fit();
        self.slots.shrink_to_fit();
    }

    /// Whether edits in place have left more dead bytes than live ones.
    pub fn is_wasteful(&self) -> bool {
        self.bytes.len() > 2 * self.size + 1024
    }

    #[inline]
    fn read(&self, slot: &Slot) -> (Entry<'_>, &[u8]) {
        let bytes = &self.bytes[slot.at as usize..];
        let mut reader = Reader(bytes);
        let entry = Entry::decode(&mut reader).expect("a run holds only valid entries");
        (entry, &bytes[..bytes.len() - reader.0.len()])
    }

    #[inline]
    fn key_of(&self, slot: &Slot) -> &[u8] {
        Entry::decode_key(Reader(&self.bytes[slot.at as usize..])).expect("a run holds only valid entries")
    }

    pub fn entry(&self, index: usize) -> Entry<'_> {
        self.read(&self.slots[index]).0
    }

    pub fn key(&self, index: usize) -> &[u8] {
        self.key_of(&self.slots[index])
    }

    pub fn entries(&self, range: Range<usize>) -> impl Iterator<Item = Entry<'_>> {
        range.map(|index| self.entry(index))
    }

    pub fn prefixes(&self) -> impl Iterator<Item = u64> {
        self.slots.iter().map(|slot| slot.prefix)
    }

    /// The nodes in which entries keep their values.
    pub fn aparts(&self) -> impl Iterator<Item = NodeId> {
        self.entries(self.all()).filter_map(|entry| entry.apart())
    }

    /// The weights of the entries before `index`.
    pub fn sum_before(&self, index: usize) -> i64 {
        index.checked_sub(1).map_or(0, |last| self.slots[last].sum.into())
    }

    pub fn sum(&self) -> i64 {
        self.sum_before(self.len())
    }

    /// The first index in `within` whose key is not below `key`, or else its end.
    pub fn seek_in(&self, within: Range<usize>, key: &[u8]) -> usize {
        let (start, prefix) = (within.start, prefix(key));
        let slots = &self.slots[within];
        let first = slots.partition_point(|slot| slot.prefix < prefix);
        if slots.get(first).is_none_or(|slot| slot.prefix > prefix || self.key_of(slot) >= key) {
            return start + first;
        }
        start
            + first
            + slots[first..].partition_point(|slot| slot.prefix == prefix && self.key_of(slot) < key)
    }

    pub fn seek(&self, key: &[u8]) -> usize {
        self.seek_in(self.all(), key)
    }

    /// The indexes of the keys from `start` up to `end`.
    pub fn between(&self, start: &[u8], end: &[u8]) -> Range<usize> {
        let first = self.seek(start);
        first..self.seek_in(first..self.len(), end)
    }

    /// The entry at `index`, if it has this key.
    pub fn at(&self, index: usize, key: &[u8]) -> Option<Entry<'_>> {
        let slot = self.slots.get(index).filter(|slot| slot.prefix == prefix(key))?;
        Some(self.read(slot).0).filter(|entry| entry.key == key)
    }

    pub fn find(&self, key: &[u8]) -> Option<Entry<'_>> {
        self.at(self.seek(key), key)
    }

    /// Stores an entry's bytes, and makes the slot that it would have at `index`.
    fn store(&mut self, index: usize, entry: Entry) -> Slot {
        let at = u32::try_from(self.bytes.len()).expect("a run has less than 4 GiB");
        entry.encode(&mut self.bytes);
        Slot { prefix: prefix(entry.key), at, sum: self.sum_before(index) as i32 + entry.weight() }
    }

    /// Appends an entry whose key is above all others.
    pub fn push(&mut self, entry: Entry) {
        if entry.matters() {
            let slot = self.store(self.len(), entry);
            self.size += self.bytes.len() - slot.at as usize;
            self.slots.push(slot);
        }
    }

    /// Appends entries whose keys are above all others.
    pub fn extend(&mut self, other: &Run, range: Range<usize>) {
        if other.scattered || range.is_empty() {
            return other.entries(range).for_each(|entry| self.push(entry));
        }
        let (from, size) = (other.slots[range.start].at, other.size_of(range.clone()));
        let (to, weight) = (self.bytes.len() as u32, (self.sum() - other.sum_before(range.start)) as i32);
        self.bytes.extend_from_slice(&other.bytes[from as usize..][..size]);
        let moved = |slot: &Slot| Slot { at: slot.at - from + to, sum: slot.sum + weight, ..*slot };
        self.slots.extend(other.slots[range].iter().map(moved));
        self.size += size;
    }

    pub fn slice(&self, range: Range<usize>) -> Run {
        let mut slice = Run::default();
        slice.extend(self, range);
        slice
    }

    /// Takes some entries out, and leaves no dead bytes.
    pub fn extract(&mut self, range: Range<usize>) -> Run {
        let mut rest = Run::with_capacity(self.size, self.len());
        rest.extend(self, 0..range.start);
        rest.extend(self, range.end..self.len());
        std::mem::replace(self, rest).slice(range)
    }

    fn with_capacity(size: usize, len: usize) -> Run {
        Run { bytes: Vec::with_capacity(size), slots: Vec::with_capacity(len), ..Run::default() }
    }

    /// One layer that does what `newer` does on top of this one. `dropped` learns of the large values that it ends.
    pub fn merge(&self, newer: &Run, dropped: &mut Vec<NodeId>) -> Result<Run> {
        let mut merged = Run::with_capacity(self.size + newer.size, self.len() + newer.len());
        let mut next = 0;
        for mut entry in newer.entries(newer.all()) {
            let index = self.seek_in(next..self.len(), entry.key);
            merged.extend(self, next..index);
            next = index;
            if let Some(old) = self.at(index, entry.key) {
                ensure(entry.existed == old.exists(), "an entry has the wrong weight")?;
                entry.existed = old.existed;
                dropped.extend(old.apart());
                next += 1;
            }
            merged.push(entry);
        }
        merged.extend(self, next..self.len());
        Ok(merged)
    }

    /// Fails unless the run could be a leaf, below which there is nothing.
    pub fn ensure_lowest(&self) -> Result<()> {
        ensure(self.sum() == self.len() as i64, "an entry replaces one that is not there")
    }

    /// Puts `entry`, or nothing, in place of the entries in `range`.
    pub fn replace(&mut self, range: Range<usize>, entry: Option<Entry>) -> Splice {
        self.scattered = true;
        let slots = entry.filter(Entry::matters).map(|entry| self.store(range.start, entry));
        self.apply(Splice { range, slots: slots.into_iter().collect() })
    }

    pub fn apply(&mut self, Splice { range, slots }: Splice) -> Splice {
        let (old_sum, new) = (self.sum_before(range.end), range.start..range.start + slots.len());
        self.size -= self.size_of(range.clone());
        let old = self.slots.splice(range, slots).collect();
        self.size += self.size_of(new.clone());
        let gain = (self.sum_before(new.end) - old_sum) as i32;
        self.slots[new.end..].iter_mut().for_each(|slot| slot.sum += gain);
        Splice { range: new, slots: old }
    }
}
