//! Reads and writes that go by key. A write first reads its key, so that its entry has an exact weight.

use std::ops::{Bound, Range, RangeBounds};

use crate::entry::{Entry, Value};
use crate::error::{Error, Goal, MAX_KEY, Result, check_lengths, ensure};
use crate::layer::Cut;
use crate::node::{Source, resolve};
use crate::root::{Root, Undo};

/// Up to this many changes are made sooner one by one.
const FEW_CHANGES: usize = 8;

/// The bounds of all keys that begin with `prefix`, for [`Root::ranks`] and [`Root::trim`].
pub fn prefixed(prefix: &[u8]) -> (Bound<Vec<u8>>, Bound<Vec<u8>>) {
    let end = match prefix.iter().rposition(|&byte| byte < 255) {
        Some(last) => Bound::Excluded([&prefix[..last], &[prefix[last] + 1]].concat()),
        None => Bound::Unbounded,
    };
    (Bound::Included(prefix.to_vec()), end)
}

/// The lowest key above `key`.
pub(crate) fn successor(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}

/// The same keys as an interval that has its start and lacks its end. No key is longer than [`MAX_KEY`], so what
/// follows one byte more of a bound decides nothing, and need not burden the root.
fn half_open(bounds: impl RangeBounds<Vec<u8>>) -> (Vec<u8>, Option<Vec<u8>>) {
    let clip = |key: &[u8]| key[..key.len().min(MAX_KEY + 1)].to_vec();
    let start = match bounds.start_bound() {
        Bound::Included(key) => clip(key),
        Bound::Excluded(key) => successor(&clip(key)),
        Bound::Unbounded => Vec::new(),
    };
    let end = match bounds.end_bound() {
        Bound::Included(key) => Some(successor(&clip(key))),
        Bound::Excluded(key) => Some(clip(key)),
        Bound::Unbounded => None,
    };
    (start, end)
}

/// A write for [`Root::apply`].
#[derive(Clone, Copy, Debug)]
pub struct Change<'a> {
    /// The key.
    pub key: &'a [u8],
    /// Its new value. `None` removes it.
    pub value: Option<&'a [u8]>,
    /// Whether the collection has the key. A wrong claim damages the collection.
    pub was_there: bool,
}

impl Root {
    /// The value of `key`.
    pub fn get(&self, source: &dyn Source, key: &[u8]) -> Result<Option<Vec<u8>>> {
        self.read(source, key, <[u8]>::to_vec)
    }

    /// What `read` makes of the value of `key`.
    pub fn read<T>(
        &self,
        source: &dyn Source,
        key: &[u8],
        read: impl FnOnce(&[u8]) -> T,
    ) -> Result<Option<T>> {
        let value = self.newest(source, key, |value| resolve(source, key, value, read));
        value.flatten().map_err(|error| error.towards(Goal::Value(key.to_vec())))
    }

    /// Whether `key` is there. It fetches no large value.
    pub fn contains(&self, source: &dyn Source, key: &[u8]) -> Result<bool> {
        self.newest(source, key, |value| value != Value::Removed)
    }

    /// The number of keys below `key`, which itself need not be there.
    pub fn rank(&self, source: &dyn Source, key: &[u8]) -> Result<u64> {
        let rank = self.tail.rank(key, self.rank_under_tail(source, key)?);
        ensure((0..=self.count()).contains(&rank), "a rank is out of range")?;
        Ok(rank as u64)
    }

    /// The ranks of the keys within `bounds`: count them, narrow them by an offset and a limit, or give them to
    /// [`range`](Self::range). Bounds that are the wrong way round have none.
    pub fn ranks(&self, source: &dyn Source, bounds: impl RangeBounds<Vec<u8>>) -> Result<Range<u64>> {
        let (start, end) = half_open(bounds);
        let start = if start.is_empty() { 0 } else { self.rank(source, &start)? };
        let end = end.map_or(Ok(self.len()), |end| self.rank(source, &end))?;
        Ok(start..end.max(start))
    }

    /// Sets the value of `key`, and says whether the key is new.
    pub fn insert(&mut self, source: &dyn Source, key: &[u8], value: &[u8]) -> Result<bool> {
        check_lengths(key, value)?;
        Ok(!self.write(source, key, Value::Inline(value))?)
    }

    /// Removes `key`, and says whether it was there. If not, the version stays.
    pub fn remove(&mut self, source: &dyn Source, key: &[u8]) -> Result<bool> {
        self.write(source, key, Value::Removed)
    }

    /// Makes writes whose caller knows which of their keys are there, so it reads no node. The keys must ascend. Many
    /// cost one pass over the tail together, where each [`insert`](Self::insert) costs one.
    pub fn apply<'a>(&mut self, changes: impl ExactSizeIterator<Item = Change<'a>> + Clone) -> Result<()> {
        changes.clone().try_for_each(|change| check_lengths(change.key, change.value.unwrap_or_default()))?;
        if !changes.clone().is_sorted_by(|left, right| left.key < right.key) {
            return Err(Error::OutOfOrder);
        }
        let entries = changes.map(|Change { key, value, was_there }| Entry {
            key,
            value: value.map_or(Value::Removed, Value::Inline),
            existed: was_there,
        });
        if entries.len() > FEW_CHANGES {
            let splice = self.tail.run.overlay_all(entries);
            self.changed(Undo::Entries(splice));
        } else {
            for entry in entries {
                let splice = self.tail.run.overlay(entry);
                self.changed(Undo::Entries(splice));
            }
        }
        Ok(())
    }

    /// Removes all keys within `bounds`, and says how many there were. If none, the version stays.
    ///
    /// However many they are, it reads only the paths to the two ends and adds only the bounds to the tail. Keys
    /// may be inserted between them afterwards. To trim by rank, take the bounds from [`keys`](Self::keys).
    pub fn trim(&mut self, source: &dyn Source, bounds: impl RangeBounds<Vec<u8>>) -> Result<u64> {
        let (start, end) = half_open(bounds);
        let end = match end {
            Some(end) => end,
            None => match self.keys(source, self.len().saturating_sub(1)..self.len()).next() {
                Some(last) => successor(&last?),
                None => return Ok(0),
            },
        };
        if start >= end {
            return Ok(0);
        }
        let from = if start.is_empty() { 0 } else { self.rank_under_tail(source, &start)? };
        let to = self.rank_under_tail(source, &end)?;
        let removed = self.tail.rank(&end, to) - self.tail.rank(&start, from);
        ensure((0..=self.count()).contains(&removed), "a rank is out of range")?;
        if removed > 0 {
            let entries = self.tail.run.between(&start, &end);
            let cuts = self.tail.cuts_with(Cut { start, end, from, to })?;
            let cuts = std::mem::replace(&mut self.tail.cuts, cuts);
            self.changed(Undo::Cuts(cuts));
            let splice = self.tail.run.replace(entries, None);
            self.changed(Undo::Entries(splice));
        }
        Ok(removed as u64)
    }

    /// Says whether the key was there.
    fn write(&mut self, source: &dyn Source, key: &[u8], value: Value) -> Result<bool> {
        let was_there = self.contains(source, key)?;
        if was_there || value != Value::Removed {
            let splice = self.tail.run.overlay(Entry { key, value, existed: was_there });
            self.changed(Undo::Entries(splice));
        }
        Ok(was_there)
    }

    /// Shows `read` what the newest layer that knows of `key` says.
    fn newest<T>(&self, source: &dyn Source, key: &[u8], read: impl FnOnce(Value) -> T) -> Result<T> {
        if let Some(entry) = self.tail.run.find(key) {
            return Ok(read(entry.value));
        }
        if self.tail.hides(key) {
            return Ok(read(Value::Removed));
        }
        if let Some(entry) = self.sealed.run.find(key) {
            return Ok(read(entry.value));
        }
        let mut next = self.top.filter(|_| !self.sealed.hides(key));
        while let Some(link) = next {
            let node = link.load(source).map_err(|error| error.towards(Goal::Path(key.to_vec())))?;
            if let Some(entry) = node.find(key) {
                return Ok(read(entry.value));
            }
            next = node.child_for(key).map(|child| child.link);
        }
        Ok(read(Value::Removed))
    }

    fn rank_under_tail(&self, source: &dyn Source, key: &[u8]) -> Result<i64> {
        let (mut rank, mut next) = (0, self.top);
        while let Some(link) = next {
            let node = link.load(source).map_err(|error| error.towards(Goal::Path(key.to_vec())))?;
            let child = node.child_for(key);
            rank += node.run.sum_before(node.seek(key)) + child.map_or(0, |child| child.before);
            next = child.map(|child| child.link);
        }
        Ok(self.sealed.rank(key, rank))
    }
}
