//! Hashes. One is [flat] until it grows large, and from then on an [index by member](crate::members).

mod deadlines;
mod living;

use std::borrow::Cow;
use std::ops::Range;

use tree::Pair;

pub(crate) use self::deadlines::rescue;
use self::deadlines::{REMOVALS_MAX, Timing};
use crate::collection::{Collection, STEP_COST, Type};
use crate::error::{Error, Result};
use crate::flat::{self, Named, pair_bytes, pairs_in};
use crate::members::{Draw, Page};

/// The most that one value can hold. A hash stays flat up to this if it has a field or a value that no tree takes.
const FLAT_BYTES_MAX: usize = 1 << 20;

/// Every change rewrites a flat hash. This covers all whose order Redis keeps with its default settings.
fn stays_flat(encoded: &[u8]) -> bool {
    encoded.len() <= 8 << 10 || (encoded.len() <= 64 << 10 && pairs_in(encoded).nth(128).is_none())
}

/// Fields and their values.
pub struct Hash<'a> {
    collection: Collection<'a>,
    /// `None` if the fields are in the tree.
    flat: Option<Cow<'a, [u8]>>,
    timing: Timing,
}

impl<'a> Hash<'a> {
    /// Fails if the collection is of another type. If the key holds a flat hash, `flat` has its bytes and the
    /// collection is empty.
    pub fn open(collection: Collection<'a>, flat: &'a [u8]) -> Result<Hash<'a>> {
        let flat = collection.root.is_empty().then_some(flat.into());
        let collection = collection.require(Type::Hash)?;
        Ok(Hash { timing: Timing::of(&collection).ok_or(Error::MALFORMED)?, collection, flat })
    }

    /// The bytes to store in place of the root, if the hash is flat and has changed. Without any, the key is to go.
    pub fn into_flat(self) -> Option<Vec<u8>> {
        if let Some(Cow::Owned(encoded)) = self.flat { Some(encoded) } else { None }
    }

    /// The bytes of a flat hash, once it is paid for to look for so many fields in them.
    fn flat_for(&self, fields: usize) -> Result<Option<&[u8]>> {
        let Some(flat) = &self.flat else { return Ok(None) };
        // Each stored field is only compared with a single name, but looked up among several.
        self.collection.spend(if fields > 1 { 3 } else { 1 }, flat.len()).map(|()| Some(&flat[..]))
    }

    /// The fields in the tree, with those that have lapsed and are still to be removed. They come before all its other keys.
    fn stored(&self) -> u64 {
        self.collection.root.len().saturating_sub(2 * self.timing.timed)
    }

    /// The number of fields.
    pub fn count(&self) -> Result<u64> {
        let in_tree = self.stored().saturating_sub(self.timing.lapsed);
        Ok(self.flat_for(0)?.map_or(in_tree, |flat| pairs_in(flat).count() as u64))
    }

    /// Whether the field is there.
    pub fn contains(&self, field: impl AsRef<[u8]>) -> Result<bool> {
        match self.flat_for(1)? {
            Some(flat) => Ok(pairs_in(flat).any(|(held, _)| held == field.as_ref())),
            None if self.timing.lapsed > 0 => Ok(self.deadlines(&[field])?[0].is_some()),
            None => self.collection.has_member(field.as_ref()),
        }
    }

    /// A field's value.
    pub fn get(&self, field: impl AsRef<[u8]>) -> Result<Option<Vec<u8>>> {
        let Some(flat) = self.flat_for(1)? else { return Ok(self.get_each(&[field])?.pop().flatten()) };
        pairs_in(flat)
            .find(|(held, _)| *held == field.as_ref())
            .map(|(_, value)| self.copy(value))
            .transpose()
    }

    /// The value of each of these fields.
    pub fn get_each(&self, fields: &[impl AsRef<[u8]>]) -> Result<Vec<Option<Vec<u8>>>> {
        let Some(flat) = self.flat_for(fields.len())? else {
            return self.read_living(fields, |value| self.copy(value));
        };
        let mut named = Named::from_iter(fields.iter().map(|field| (field.as_ref(), None)));
        for (field, value) in pairs_in(flat) {
            if let Some(wanted) = named.get_mut(field) {
                *wanted = Some(value);
            }
        }
        fields.iter().map(|field| named[field.as_ref()].map(|value| self.copy(value)).transpose()).collect()
    }

    fn copy(&self, word: &[u8]) -> Result<Vec<u8>> {
        self.collection.spend(1, word.len()).map(|()| word.to_vec())
    }

    /// All fields. For a large hash, use [`scan`](Self::scan).
    pub fn fields(&self) -> Result<Vec<Vec<u8>>> {
        Ok(self.pairs_at(0..u64::MAX, false)?.into_iter().map(|(field, _)| field).collect())
    }

    /// All fields, with their values.
    pub fn pairs(&self) -> Result<Vec<Pair>> {
        self.pairs_at(0..u64::MAX, true)
    }

    /// Whether [`pairs_at`](Self::pairs_at) is quick. It has to list all fields while lapsed ones are still stored.
    pub fn has_ranks(&self) -> bool {
        self.timing.lapsed == 0
    }

    /// Those that have these places among the [`pairs`](Self::pairs). Without `values`, those are left empty.
    pub fn pairs_at(&self, ranks: Range<u64>, values: bool) -> Result<Vec<Pair>> {
        let pair =
            |field: &[u8], value: &[u8]| (field.to_vec(), if values { value.to_vec() } else { Vec::new() });
        let in_tree =
            |ranks| self.collection.members_at(ranks, values, |field, value| Some(pair(field, value)));
        let (start, end) = (ranks.start as usize, ranks.end as usize);
        match self.flat_for(0)? {
            None if self.has_ranks() => in_tree(ranks.start..ranks.end.min(self.stored())),
            None => Ok(self.living_pairs(values)?.into_iter().take(end).skip(start).collect()),
            Some(flat) => {
                self.collection.spend(pairs_in(flat).count() as u64, STEP_COST)?;
                Ok(pairs_in(flat).take(end).skip(start).map(|(field, value)| pair(field, value)).collect())
            }
        }
    }

    /// About `count` fields with their values, from `cursor` on.
    pub fn scan(&self, cursor: u64, count: u64) -> Result<Page<Pair>> {
        if self.flat.is_some() {
            return Ok(Page { next: 0, items: self.pairs()? });
        }
        let pair = |field: &[u8], value: &[u8]| Some((field.to_vec(), value.to_vec()));
        let Page { next, items } = self.collection.scan_members(0..self.stored(), cursor, count, pair)?;
        Ok(Page { next, items: self.living(items, |it| &it.0)? })
    }

    /// Fields chosen by chance, each as likely as any other. Without `values`, those are left empty.
    pub fn sample(&self, draw: Draw, values: bool) -> Result<Vec<Pair>> {
        // To remove the lapsed fields from a copy pays only for a draw that is larger than that work.
        if self.has_ranks() || draw.count <= REMOVALS_MAX {
            return self.sample_as_stored(draw, values);
        }
        self.with_ranks(|collection| Hash::open(collection, &[])?.sample_as_stored(draw, values))
    }

    fn sample_as_stored(&self, draw: Draw, values: bool) -> Result<Vec<Pair>> {
        let all = match self.flat_for(0)? {
            Some(flat) => Vec::from_iter(pairs_in(flat)),
            None if self.has_ranks() => return self.collection.draw_members(0..self.stored(), draw, values),
            None => return self.pairs_of(self.draw_living(draw)?, values),
        };
        let drawn = draw.indexes(all.len() as u64, &self.collection)?.into_iter().map(|index| all[index]);
        drawn
            .map(|(field, value)| Ok((self.copy(field)?, self.copy(if values { value } else { &[] })?)))
            .collect()
    }

    /// Sets fields, and says how many are new. They lose their deadlines.
    pub fn set(&mut self, pairs: &[[impl AsRef<[u8]>; 2]]) -> Result<u64> {
        self.put(pairs, false)
    }

    /// The same, but they keep those.
    pub fn set_keeping_deadlines(&mut self, pairs: &[[impl AsRef<[u8]>; 2]]) -> Result<u64> {
        self.put(pairs, true)
    }

    fn put(&mut self, pairs: &[[impl AsRef<[u8]>; 2]], keeps_deadlines: bool) -> Result<u64> {
        self.collection.supersede();
        let named = pairs.iter().map(|[field, value]| (field.as_ref(), Some(value.as_ref())));
        let Some(stored) = self.flat_for(pairs.len())? else {
            let retimed = self.without_deadlines(named.clone().map(|(field, _)| field), keeps_deadlines)?;
            return Ok(self.collection.write_members(Type::Hash, named)? + self.retime(retimed)?);
        };
        let new_bytes = pairs.iter().map(|[field, value]| pair_bytes(field.as_ref(), value.as_ref())).sum();
        self.collection.spend(1, new_bytes)?;
        let named = Named::from_iter(named);
        let count = named.len() as u64;
        let (encoded, found) = flat::change(stored, named, new_bytes);
        match (!stays_flat(&encoded)).then(|| self.move_to_tree(&encoded)) {
            None | Some(Err(Error::Limit(_))) if encoded.len() <= FLAT_BYTES_MAX => {
                self.flat = Some(encoded.into())
            }
            moved => _ = moved.transpose()?,
        }
        Ok(count.saturating_sub(found))
    }

    fn move_to_tree(&mut self, encoded: &[u8]) -> Result<()> {
        let pairs = Vec::from_iter(pairs_in(encoded).map(|(field, value)| (field, Some(value))));
        self.collection.write_members(Type::Hash, pairs.into_iter()).map(|_| self.flat = None)
    }

    /// Removes fields, and says how many were there.
    pub fn remove(&mut self, fields: &[impl AsRef<[u8]>]) -> Result<u64> {
        self.collection.supersede();
        let named = fields.iter().map(|field| (field.as_ref(), None));
        let Some(stored) = self.flat_for(fields.len())? else {
            let retimed = self.without_deadlines(fields.iter().map(AsRef::as_ref), false)?;
            let (removed, lapsed) =
                (self.collection.write_members(Type::Hash, named)?, self.retime(retimed)?);
            return self.note(self.timing).map(|()| removed.saturating_sub(lapsed));
        };
        let (encoded, found) = flat::change(stored, named.collect(), 0);
        if found > 0 {
            self.flat = Some(encoded.into());
        }
        Ok(found)
    }
}
