//! A run: sorted entries, kept and searched in their encoded form. Tails, buffers and leaves are all runs.
//!
//! ```text
//! run      its length in bytes | entries, by ascending key
//! ```
//!
//! The pass that validates a run also builds its index, so the index is never sent or stored.

use std::cmp::Ordering;
use std::ops::Range;

use smallvec::SmallVec;

use crate::codec::{Reader, put_string};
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

/// Undoes an edit: `old` goes back in place of the entries in `range`.
#[derive(Clone, Debug)]
pub(crate) struct Splice {
    range: Range<usize>,
    old: Run,
}

/// Its bytes are always its encoding, so that is one copy. An edit moves all that follows it.
#[derive(Debug, Default)]
pub(crate) struct Run {
    bytes: Vec<u8>,
    slots: Vec<Slot>,
}

/// A copy is made to be changed, so it has room to grow without a second one.
impl Clone for Run {
    fn clone(&self) -> Run {
        let mut copy = Run::with_capacity(self.bytes.len() * 5 / 4, self.len() * 5 / 4);
        copy.bytes.extend_from_slice(&self.bytes);
        copy.slots.extend_from_slice(&self.slots);
        copy
    }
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
        Ok(Run { bytes: bytes.to_vec(), slots })
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        put_string(out, &self.bytes);
    }

    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn all(&self) -> Range<usize> {
        0..self.len()
    }

    /// The encoded bytes of all entries.
    pub fn size(&self) -> usize {
        self.bytes.len()
    }

    /// The encoded bytes of some entries.
    pub fn size_of(&self, range: Range<usize>) -> usize {
        self.start_of(range.end) - self.start_of(range.start)
    }

    fn start_of(&self, index: usize) -> usize {
        self.slots.get(index).map_or(self.size(), |slot| slot.at as usize)
    }

    pub fn memory(&self) -> usize {
        self.bytes.capacity() + self.slots.capacity() * size_of::<Slot>()
    }

    pub fn shrink(&mut self) {
        self.bytes.shrink_to_fit();
        self.slots.shrink_to_fit();
    }

    #[inline]
    fn read(&self, slot: &Slot) -> Entry<'_> {
        Entry::decode(&mut Reader(&self.bytes[slot.at as usize..])).expect("a run holds only valid entries")
    }

    #[inline]
    fn key_of(&self, slot: &Slot) -> &[u8] {
        Entry::decode_key(Reader(&self.bytes[slot.at as usize..])).expect("a run holds only valid entries")
    }

    pub fn entry(&self, index: usize) -> Entry<'_> {
        self.read(&self.slots[index])
    }

    pub fn key(&self, index: usize) -> &[u8] {
        self.key_of(&self.slots[index])
    }

    /// How the key at `index` compares with the one at `at` in another run.
    #[inline]
    pub fn compare(&self, index: usize, other: &Run, at: usize) -> Ordering {
        let (own, theirs) = (&self.slots[index], &other.slots[at]);
        own.prefix.cmp(&theirs.prefix).then_with(|| self.key_of(own).cmp(other.key_of(theirs)))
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
        Some(self.read(slot)).filter(|entry| entry.key == key)
    }

    pub fn find(&self, key: &[u8]) -> Option<Entry<'_>> {
        self.at(self.seek(key), key)
    }

    /// Appends an entry whose key is above all others.
    pub fn push(&mut self, entry: Entry) {
        if entry.matters() {
            let at = u32::try_from(self.size()).expect("a run has less than 4 GiB");
            entry.encode(&mut self.bytes);
            self.slots.push(Slot { prefix: prefix(entry.key), at, sum: self.sum() as i32 + entry.weight() });
        }
    }

    /// Appends entries whose keys are above all others.
    pub fn extend(&mut self, other: &Run, range: Range<usize>) {
        let (from, size) = (other.start_of(range.start) as u32, other.size_of(range.clone()));
        let (to, weight) = (self.bytes.len() as u32, (self.sum() - other.sum_before(range.start)) as i32);
        self.bytes.extend_from_slice(&other.bytes[from as usize..][..size]);
        let moved = |slot: &Slot| Slot { at: slot.at - from + to, sum: slot.sum + weight, ..*slot };
        self.slots.extend(other.slots[range].iter().map(moved));
    }

    pub fn slice(&self, range: Range<usize>) -> Run {
        let mut slice = Run::default();
        slice.extend(self, range);
        slice
    }

    /// Takes some entries out.
    pub fn extract(&mut self, range: Range<usize>) -> Run {
        self.replace(range, None).old
    }

    fn with_capacity(size: usize, len: usize) -> Run {
        Run { bytes: Vec::with_capacity(size), slots: Vec::with_capacity(len) }
    }

    /// One layer that does what `newer` does on top of this one. `dropped` learns of the large values that it ends.
    pub fn merge(&self, newer: &Run, dropped: &mut Vec<NodeId>) -> Result<Run> {
        let mut merged = Run::with_capacity(self.size() + newer.size(), self.len() + newer.len());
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
        let (old, end) = (self.slice(range.clone()), self.size());
        let entry = entry.filter(Entry::matters);
        entry.inspect(|entry| entry.encode(&mut self.bytes));
        let bytes = SmallVec::<[u8; 256]>::from_slice(&self.bytes[end..]);
        self.bytes.truncate(end);
        let slot = entry.map(|entry| Slot { prefix: prefix(entry.key), at: 0, sum: entry.weight() });
        Splice { range: self.put(range, &bytes, slot.as_slice()), old }
    }

    /// The entry that `newer` replaces, if any is at `from` or after it, and what then stands for both.
    fn place<'a>(&self, from: usize, newer: Entry<'a>) -> (Range<usize>, Entry<'a>) {
        let index = self.seek_in(from..self.len(), newer.key);
        match self.at(index, newer.key) {
            Some(old) => (index..index + 1, Entry { existed: old.existed, ..newer }),
            None => (index..index, newer),
        }
    }

    /// Like a [`merge`](Self::merge) with one entry, but in place.
    pub fn overlay(&mut self, newer: Entry) -> Splice {
        let (range, entry) = self.place(0, newer);
        self.replace(range, Some(entry))
    }

    /// The same for entries whose keys ascend.
    pub fn overlay_all<'a>(&mut self, newer: impl ExactSizeIterator<Item = Entry<'a>>) -> Splice {
        let (mut all, mut next) = (Run::with_capacity(self.size(), self.len() + newer.len()), 0);
        for entry in newer {
            let (range, entry) = self.place(next, entry);
            all.extend(self, next..range.start);
            all.push(entry);
            next = range.end;
        }
        all.extend(self, next..self.len());
        Splice { range: all.all(), old: std::mem::replace(self, all) }
    }

    pub fn undo(&mut self, Splice { range, old }: Splice) {
        self.put(range, &old.bytes, &old.slots);
    }

    /// Puts the parts of a run in place of the entries in `range`, and returns their indexes.
    fn put(&mut self, range: Range<usize>, bytes: &[u8], slots: &[Slot]) -> Range<usize> {
        let (at, end) = (self.start_of(range.start), self.start_of(range.end));
        let (before, through) = (self.sum_before(range.start), self.sum_before(range.end));
        let new = range.start..range.start + slots.len();
        splice(&mut self.bytes, at..end, bytes);
        splice(&mut self.slots, range, slots);
        shift(&mut self.slots[new.clone()], at, before);
        let gain = self.sum_before(new.end) - through;
        shift(&mut self.slots[new.end..], (at + bytes.len()).wrapping_sub(end), gain);
        new
    }
}

fn shift(slots: &mut [Slot], bytes: usize, weight: i64) {
    for slot in slots {
        (slot.at, slot.sum) = (slot.at.wrapping_add(bytes as u32), slot.sum.wrapping_add(weight as i32));
    }
}

/// [`Vec::splice`], in two copies of memory.
fn splice<T: Copy>(items: &mut Vec<T>, range: Range<usize>, new: &[T]) {
    let len = items.len();
    items.extend_from_slice(new);
    items.copy_within(range.end..len, range.start + new.len());
    items[range.start..][..new.len()].copy_from_slice(new);
    items.truncate(len + new.len() - range.len());
}
