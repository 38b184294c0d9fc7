//! Fields that expire. A hash that has any is a tree, with two more indexes behind its fields.
//!
//! ```text
//! key      2 | the field's hash, 4 bytes | field → its deadline
//! key      3 | deadline, 8 bytes | field
//! header   type | the numbers of `Timing`, 8 bytes each
//! ```
//!
//! This code has no clock. Its caller gives the time to [`Hash::lapse`] before anything else, and stores the outcome
//! even if it only reads. So a field that was seen gone stays gone. That changes only the header, and so takes no room.
//! The lapsed fields stay in the tree, unseen, until somebody [removes](Hash::remove_lapsed) them.

use std::collections::BTreeMap;
use std::ops::Range;

use tree::{Root, gather};

use super::Hash;
use crate::collection::{Collection, Key, Order, SEARCH_COST, Type, Write, Writes};
use crate::error::{Error, Result, ensure};
use crate::members;

pub(super) const BY_FIELD: u8 = 2;
const BY_DEADLINE: u8 = 3;
const NEVER: u64 = u64::MAX;
/// One call removes at most so many lapsed fields, and about so many bytes of their names. The others stay, unseen.
pub(super) const REMOVALS_MAX: u64 = 256;
const REMOVED_BYTES_MAX: usize = 16 << 10;
const TOO_LATE: Error = Error::Limit("a deadline may be in the year 6429 at the latest");

/// Times are in milliseconds since 1970.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Timing {
    /// How many of the stored fields have a deadline.
    pub timed: u64,
    /// How many of those have lapsed. They are the ones with deadlines up to `lapsed_ms`.
    pub lapsed: u64,
    lapsed_ms: u64,
    /// No other deadline is earlier.
    next_ms: u64,
    /// A key expires with its last field. If its deadline is `lent_ms`, it has that from there, and its own is `own_ms`.
    lent_ms: u64,
    own_ms: u64,
}

impl Timing {
    pub fn of(collection: &Collection) -> Option<Timing> {
        let bytes = collection.root.header().get(1..).filter(|_| !collection.root.is_empty());
        let numbers: [[u8; 8]; 6] = match bytes.unwrap_or_default() {
            [] => return Some(Timing::default()),
            bytes => bytes.as_chunks().0.try_into().ok()?,
        };
        let [timed, lapsed, lapsed_ms, next_ms, lent_ms, own_ms] = numbers.map(u64::from_be_bytes);
        let is_sound = lapsed <= timed && timed <= collection.root.len() / 3;
        is_sound.then_some(Timing { timed, lapsed, lapsed_ms, next_ms, lent_ms, own_ms })
    }

    fn header(self) -> Key {
        let Timing { timed, lapsed, lapsed_ms, next_ms, lent_ms, own_ms } = self;
        let numbers = [timed, lapsed, lapsed_ms, next_ms, lent_ms, own_ms].map(u64::to_be_bytes);
        [Type::Hash as u8].into_iter().chain(numbers.into_iter().filter(|_| timed > 0).flatten()).collect()
    }

    fn has_lapsed(self, deadline_ms: Option<u64>) -> bool {
        self.lapsed > 0 && deadline_ms.is_some_and(|ms| ms <= self.lapsed_ms)
    }
}

fn key_by_field(field: &[u8]) -> Key {
    let mut key = members::key_of(field);
    key[0] = BY_FIELD;
    key
}

fn key_by_deadline(deadline_ms: u64, field: &[u8]) -> Key {
    [BY_DEADLINE].iter().chain(&deadline_ms.to_be_bytes()).chain(field).copied().collect()
}

/// See [`rescue`](crate::rescue()). Either key of a deadline has all of it. A field that has lost both no longer expires.
pub(crate) fn rescue(damaged: &Collection, mut pairs: tree::Pairs) -> Result<(Vec<u8>, tree::Pairs)> {
    let old = Timing::of(damaged).ok_or(Error::MALFORMED)?;
    let mut deadlines = BTreeMap::new();
    // Those by field come last, for a field has only one of them.
    for (key, value) in pairs.split_off(&[BY_FIELD][..]).into_iter().rev() {
        let found = match key.split_first() {
            Some((&BY_DEADLINE, rest)) => rest.split_first_chunk(),
            _ => value.first_chunk().zip(key.get(members::PREFIX_BYTES..)),
        };
        deadlines.extend(found.map(|(ms, field)| (field.to_vec(), u64::from_be_bytes(*ms))));
    }
    let mut timing = Timing { timed: 0, lapsed: 0, next_ms: NEVER, ..old };
    for (field, deadline_ms) in deadlines {
        if old.has_lapsed(Some(deadline_ms)) {
            pairs.remove(&members::key_of(&field)[..]);
        } else if pairs.contains_key(&members::key_of(&field)[..]) {
            pairs.insert(key_by_field(&field).to_vec(), deadline_ms.to_be_bytes().to_vec());
            pairs.insert(key_by_deadline(deadline_ms, &field).to_vec(), Vec::new());
            (timing.timed, timing.next_ms) = (timing.timed + 1, timing.next_ms.min(deadline_ms));
        }
    }
    Ok((timing.header().to_vec(), pairs))
}

/// Distinct fields, each with its stored deadline and its new one.
pub(super) type Retimed<'f> = BTreeMap<&'f [u8], (Option<u64>, Option<u64>)>;

impl Hash<'_> {
    /// Whether any field has a deadline, so that [`lapse`](Self::lapse) must come first.
    pub fn has_deadlines(&self) -> bool {
        self.timing.timed > 0
    }

    /// The same for a root of any type, or of none: a program may keep a bare tree, with a header of its own.
    pub fn are_deadlines_in(root: &Root) -> bool {
        Type::of(root) == Some(Type::Hash) && root.header().len() == 1 + size_of::<Timing>()
    }

    fn stored_deadlines<'f>(
        &self,
        fields: impl ExactSizeIterator<Item = &'f [u8]>,
    ) -> Result<Vec<Option<u64>>> {
        let Collection { root, nodes, .. } = &self.collection;
        if !self.has_deadlines() {
            return Ok(vec![None; fields.len()]);
        }
        self.collection.spend(fields.len() as u64, SEARCH_COST)?;
        let read = |value: &[u8]| value.try_into().map(u64::from_be_bytes).map_err(|_| Error::MALFORMED);
        gather(fields.map(|field| root.read(*nodes, &key_by_field(field), read).map(Option::transpose)))?
    }

    /// Drops the items whose fields have lapsed.
    pub(super) fn living<T>(&self, mut items: Vec<T>, field: impl Fn(&T) -> &[u8]) -> Result<Vec<T>> {
        if self.timing.lapsed > 0 {
            let mut deadlines = self.stored_deadlines(items.iter().map(field))?.into_iter();
            items.retain(|_| !self.timing.has_lapsed(deadlines.next().flatten()));
        }
        Ok(items)
    }

    /// What `read` makes of the value of each of these fields in the tree, unless that has lapsed.
    pub(super) fn read_living<T>(
        &self,
        fields: &[impl AsRef<[u8]>],
        read: impl Fn(&[u8]) -> Result<T>,
    ) -> Result<Vec<Option<T>>> {
        let found = self.collection.read_members(fields, read)?;
        if self.timing.lapsed == 0 {
            return Ok(found);
        }
        let found = found.into_iter().zip(self.stored_deadlines(fields.iter().map(AsRef::as_ref))?);
        Ok(found.map(|(it, deadline_ms)| it.filter(|_| !self.timing.has_lapsed(deadline_ms))).collect())
    }

    /// For each of these fields that is there, its deadline if it has one, in milliseconds since 1970.
    pub fn deadlines(&self, fields: &[impl AsRef<[u8]>]) -> Result<Vec<Option<Option<u64>>>> {
        let present = match self.flat {
            Some(_) => self.get_each(fields)?.into_iter().map(|value| value.map(drop)).collect(),
            None => self.read_living(fields, |_| Ok(()))?,
        };
        let deadlines = self.stored_deadlines(fields.iter().map(AsRef::as_ref))?;
        Ok(present.into_iter().zip(deadlines).map(|(present, ms)| present.map(|()| ms)).collect())
    }

    /// Sets or clears the deadline of those of these fields that are there. One in the past takes effect with the next call.
    pub fn set_deadline(&mut self, fields: &[impl AsRef<[u8]>], deadline_ms: Option<u64>) -> Result<()> {
        self.collection.supersede();
        ensure(deadline_ms < Some(1 << 47), TOO_LATE)?;
        if self.timing.has_lapsed(deadline_ms) {
            return self.remove(fields).map(drop);
        }
        let olds = fields.iter().map(AsRef::as_ref).zip(self.deadlines(fields)?);
        let changed = olds
            .filter_map(|(field, old)| Some((field, (old.filter(|&old| old != deadline_ms)?, deadline_ms))));
        let changed = Retimed::from_iter(changed);
        if let Some(flat) = self.flat.as_deref().filter(|_| !changed.is_empty()).map(<[u8]>::to_vec) {
            self.move_to_tree(&flat)?;
        }
        self.retime(changed).map(drop)
    }

    /// Fills an empty hash in one pass, however many different deadlines its fields have.
    pub fn fill(&mut self, fields: &[([impl AsRef<[u8]>; 2], Option<u64>)]) -> Result<()> {
        ensure(fields.iter().all(|&(_, deadline_ms)| deadline_ms < Some(1 << 47)), TOO_LATE)?;
        let pairs = fields.iter().map(|([field, value], _)| (field.as_ref(), Some(value.as_ref())));
        self.collection.write_members(Type::Hash, pairs)?;
        self.flat = None;
        let timed = fields.iter().filter(|(_, deadline_ms)| deadline_ms.is_some());
        self.retime(timed.map(|([field, _], ms)| (field.as_ref(), (None, *ms))).collect()).map(drop)
    }

    /// What takes the deadlines from these fields, or only from those of them that have lapsed.
    pub(super) fn without_deadlines<'f>(
        &self,
        fields: impl ExactSizeIterator<Item = &'f [u8]> + Clone,
        only_lapsed: bool,
    ) -> Result<Retimed<'f>> {
        if !self.has_deadlines() {
            return Ok(Retimed::new());
        }
        let olds = fields.clone().zip(self.stored_deadlines(fields)?);
        let goes = |old: Option<u64>| if only_lapsed { self.timing.has_lapsed(old) } else { old.is_some() };
        Ok(olds.filter(|&(_, old)| goes(old)).map(|(field, old)| (field, (old, None))).collect())
    }

    /// Says how many of the fields had lapsed.
    pub(super) fn retime(&mut self, fields: Retimed) -> Result<u64> {
        let (mut timing, mut writes, mut lapsed) = (self.timing, Writes::<Key>::new(), 0);
        if fields.is_empty() {
            return Ok(0);
        }
        for (field, (old, new)) in fields {
            let value = new.map(|ms| Key::from_slice(&ms.to_be_bytes()));
            writes.push(Write { key: key_by_field(field), value, was_there: old.is_some() });
            writes.extend(old.map(|ms| Write::removal(key_by_deadline(ms, field))));
            writes.extend(new.map(|ms| Write {
                key: key_by_deadline(ms, field),
                value: Some(Key::new()),
                was_there: false,
            }));
            timing.next_ms = new.unwrap_or(NEVER).min(if timing.timed == 0 { NEVER } else { timing.next_ms });
            timing.timed = (timing.timed + u64::from(new.is_some())).saturating_sub(old.is_some().into());
            lapsed += u64::from(self.timing.has_lapsed(old));
        }
        timing.lapsed = timing.lapsed.checked_sub(lapsed).ok_or(Error::MALFORMED)?;
        self.collection.trim_and_apply(None, writes)?;
        self.note(timing).map(|()| lapsed)
    }

    /// Stores the header. Or if no field is left but lapsed ones, it removes those.
    pub(super) fn note(&mut self, timing: Timing) -> Result<()> {
        if timing != self.timing {
            self.collection.root.writable()?.set_header(&timing.header());
            self.timing = if timing.timed == 0 { Timing::default() } else { timing };
        }
        if self.timing.lapsed > 0 && self.count()? == 0 {
            self.collection.clear()?;
            self.collection.root.writable()?.set_header(&[]);
            self.timing = Timing::default();
        }
        Ok(())
    }

    /// The deadlines that have these places in their order, and their fields.
    pub(super) fn by_deadline(&self, places: Range<u64>) -> Result<Vec<(u64, Vec<u8>)>> {
        let first = self.collection.root.len().saturating_sub(self.timing.timed);
        self.collection.walk(first + places.start..first + places.end, Order::Ascending, false, |key, _| {
            let (ms, field) = key.strip_prefix(&[BY_DEADLINE])?.split_first_chunk()?;
            Some((u64::from_be_bytes(*ms), field.to_vec()))
        })
    }

    /// Ends the fields whose deadlines are `now_ms` or earlier, and changes nothing if there are none. Returns a time before
    /// which no other will end.
    pub fn lapse(&mut self, now_ms: u64) -> Result<Option<u64>> {
        let mut next_ms = self.timing.next_ms;
        if self.has_deadlines() && now_ms >= next_ms {
            let (Collection { root, nodes, .. }, lapsed_ms) = (&self.collection, now_ms.min(NEVER - 1));
            let later = root.len() - root.rank(*nodes, &key_by_deadline(lapsed_ms + 1, &[]))?;
            let lapsed = self.timing.timed.checked_sub(later).ok_or(Error::MALFORMED)?;
            next_ms = self.by_deadline(lapsed..lapsed + 1)?.pop().map_or(NEVER, |(ms, _)| ms);
            if lapsed > self.timing.lapsed {
                self.note(Timing { lapsed, lapsed_ms, next_ms, ..self.timing })?;
            }
        }
        Ok(Some(next_ms).filter(|&ms| self.has_deadlines() && ms != NEVER))
    }

    /// Takes some hundreds of the lapsed fields out of the tree. No call can tell, but by its cost.
    #[doc(hidden)]
    pub fn remove_lapsed(&mut self) -> Result<()> {
        let (oldest, mut bytes) = (self.by_deadline(0..self.timing.lapsed.min(REMOVALS_MAX))?, 0);
        let fitting = oldest.into_iter().map(|(_, field)| field).take_while(|field| {
            bytes += field.len();
            bytes <= REMOVED_BYTES_MAX
        });
        self.remove(&Vec::from_iter(fitting)).map(drop)
    }

    /// The deadline that the key was given, from the one that it is stored with.
    pub fn own_deadline(&self, stored_ms: Option<u64>) -> Option<u64> {
        let Timing { lent_ms, own_ms, .. } = self.timing;
        if lent_ms > 0 && stored_ms == Some(lent_ms) {
            Some(own_ms).filter(|&ms| ms != NEVER)
        } else {
            stored_ms
        }
    }

    /// The deadline to store the key with, after any change: its own, unless all its fields end earlier.
    pub fn key_deadline(&mut self, own_ms: Option<u64>) -> Result<Option<u64>> {
        let timed @ 1.. = self.timing.timed else { return Ok(own_ms) };
        let last = if timed == self.stored() { self.by_deadline(timed - 1..timed)?.pop() } else { None };
        let lent_ms = last.map(|(ms, _)| ms.max(1)).filter(|&ms| ms < own_ms.unwrap_or(NEVER));
        let noted = lent_ms.map_or((0, 0), |lent_ms| (lent_ms, own_ms.unwrap_or(NEVER)));
        self.note(Timing { lent_ms: noted.0, own_ms: noted.1, ..self.timing }).map(|()| lent_ms.or(own_ms))
    }
}
