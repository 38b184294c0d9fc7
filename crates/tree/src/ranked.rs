//! Reads that go by rank.

use std::ops::Range;

use crate::cursor::Cursor;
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
        Walk::new(self, source, ranks, true)
    }

    /// Like [`range`](Self::range), but without the values, so it fetches no large one.
    pub fn keys<'a>(
        &'a self,
        source: &'a dyn Source,
        ranks: Range<u64>,
    ) -> impl DoubleEndedIterator<Item = Result<Vec<u8>>> + 'a {
        Walk::new(self, source, ranks, false).map(|pair| Ok(pair?.0))
    }
}

struct Walk<'a> {
    root: &'a Root,
    source: &'a dyn Source,
    ranks: Range<u64>,
    values: bool,
    front: Option<Cursor<'a>>,
    back: Option<Cursor<'a>>,
}

impl<'a> Walk<'a> {
    fn new(root: &'a Root, source: &'a dyn Source, ranks: Range<u64>, values: bool) -> Walk<'a> {
        Walk { root, source, ranks: ranks.start..ranks.end.min(root.len()), values, front: None, back: None }
    }

    fn advance(&mut self, forward: bool) -> Option<Result<Pair>> {
        let ranks = self.ranks.clone();
        let rank = if forward { self.ranks.next() } else { self.ranks.next_back() }?;
        Some(self.read(rank, forward).map_err(|error| {
            self.ranks = 0..0;
            error.towards(Goal::Ranks { ranks, values: self.values })
        }))
    }

    fn read(&mut self, rank: u64, forward: bool) -> Result<Pair> {
        let cursor = if forward { &mut self.front } else { &mut self.back };
        let entry = match cursor.as_mut().and_then(Cursor::step) {
            Some(entry) => entry,
            None => {
                let cursor = cursor.insert(Cursor::seek(self.root, self.source, rank, forward)?);
                cursor.step().ok_or(Error::Corrupt("the counts lead to no key"))?
            }
        };
        let value = if self.values { resolve(self.source, entry.key, entry.value)? } else { None };
        Ok((entry.key.to_vec(), value.unwrap_or_default()))
    }
}

impl Iterator for Walk<'_> {
    type Item = Result<Pair>;

    fn next(&mut self) -> Option<Result<Pair>> {
        self.advance(true)
    }
}

impl DoubleEndedIterator for Walk<'_> {
    fn next_back(&mut self) -> Option<Result<Pair>> {
        self.advance(false)
    }
}
