//! Reads that go by rank.

use std::ops::Range;

use crate::cursor::Cursor;
use crate::entry::Value;
use crate::error::{Error, Goal, Result};
use crate::node::{Source, resolve};
use crate::root::Root;

/// A key and its value.
pub type Pair = (Vec<u8>, Vec<u8>);

impl Root {
    /// The key that has `rank` keys below it, and its value.
    pub fn select(&self, source: &dyn Source, rank: u64) -> Result<Option<Pair>> {
        self.range(source, rank..rank.saturating_add(1)).next().transpose()
    }

    /// The keys that have these ranks, and their values: ascending, or with `rev` descending. Ranks past the last
    /// key are ignored. An error ends it.
    ///
    /// Ask for just the ranks that you will read, and do not cut it short with `take`: after a miss,
    /// [`wanted`](Self::wanted) names the nodes of all that are left.
    pub fn range<'a>(
        &'a self,
        source: &'a dyn Source,
        ranks: Range<u64>,
    ) -> impl DoubleEndedIterator<Item = Result<Pair>> + 'a {
        self.walk(source, ranks, true, |key, value| (key.to_vec(), value.to_vec()))
    }

    /// Like [`range`](Self::range), but without the values, so it fetches no large one.
    pub fn keys<'a>(
        &'a self,
        source: &'a dyn Source,
        ranks: Range<u64>,
    ) -> impl DoubleEndedIterator<Item = Result<Vec<u8>>> + 'a {
        self.walk(source, ranks, false, |key, _| key.to_vec())
    }

    /// Like [`range`](Self::range), but gives what `read` makes of each key and value. Without `values`, those are
    /// shown as empty.
    pub fn walk<'a, T>(
        &'a self,
        source: &'a dyn Source,
        ranks: Range<u64>,
        values: bool,
        read: impl FnMut(&[u8], &[u8]) -> T + 'a,
    ) -> impl DoubleEndedIterator<Item = Result<T>> + 'a {
        let ranks = ranks.start..ranks.end.min(self.len());
        Walk { root: self, source, ranks, values, front: None, back: None, read }
    }
}

struct Walk<'a, Read> {
    root: &'a Root,
    source: &'a dyn Source,
    ranks: Range<u64>,
    values: bool,
    front: Option<Cursor<'a>>,
    back: Option<Cursor<'a>>,
    read: Read,
}

impl<T, Read: FnMut(&[u8], &[u8]) -> T> Walk<'_, Read> {
    fn advance(&mut self, forward: bool) -> Option<Result<T>> {
        let ranks = self.ranks.clone();
        let rank = if forward { self.ranks.next() } else { self.ranks.next_back() }?;
        Some(self.read(rank, forward).map_err(|error| {
            self.ranks = 0..0;
            error.towards(Goal::Ranks { ranks, values: self.values })
        }))
    }

    fn read(&mut self, rank: u64, forward: bool) -> Result<T> {
        let cursor = if forward { &mut self.front } else { &mut self.back };
        if cursor.is_none() {
            *cursor = Cursor::beside_cut(self.root, self.source, rank, forward);
        }
        let entry = match cursor.as_mut().and_then(Cursor::step) {
            Some(entry) => entry,
            None => {
                let cursor = cursor.insert(Cursor::seek(self.root, self.source, rank, forward)?);
                cursor.step().ok_or(Error::Corrupt("the counts lead to no key"))?
            }
        };
        let value = if self.values { entry.value } else { Value::Inline(&[]) };
        let item = resolve(self.source, entry.key, value, |value| (self.read)(entry.key, value))?;
        Ok(item.expect("a cursor steps over removed keys"))
    }
}

impl<T, Read: FnMut(&[u8], &[u8]) -> T> Iterator for Walk<'_, Read> {
    type Item = Result<T>;

    fn next(&mut self) -> Option<Result<T>> {
        self.advance(true)
    }
}

impl<T, Read: FnMut(&[u8], &[u8]) -> T> DoubleEndedIterator for Walk<'_, Read> {
    fn next_back(&mut self) -> Option<Result<T>> {
        self.advance(false)
    }
}
