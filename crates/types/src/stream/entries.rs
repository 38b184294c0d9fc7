//! A stream, and its entries.
//!
//! ```text
//! header   type | length | first id | last id | highest deleted id | entries added | numbers given to groups and consumers
//! ```

use std::collections::BTreeSet;
use std::ops::{Bound, Range, RangeBounds};

use tree::{Pair, gather};

use super::codec::{IDS_START, Reader, Writer};
use super::id::{Id, NewId};
use crate::collection::{Collection, Key, Order, SEARCH_COST, STEP_COST, Type, Write, Writes};
use crate::error::{Error, Result, ensure};

pub(super) const EXISTS: u8 = 0;
/// A rough trim removes entries in runs of this many, as Redis does with its default settings.
const ROUGH_STEP: u64 = 100;

/// Tells the time in milliseconds since 1970. Only the calls that need it ask.
pub type Clock<'a> = &'a dyn Fn() -> u64;

/// One entry of a stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// Its id.
    pub id: Id,
    /// Its fields and their values, as they were given.
    pub fields: Vec<Pair>,
}

/// What a stream remembers of entries that it may have lost since.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct History {
    /// New entries must have higher ids.
    pub last_id: Id,
    /// The highest that [`Stream::remove`] has removed.
    pub max_deleted_id: Id,
    /// How many there have ever been.
    pub entries_added: u64,
}

/// The entries that a trim leaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Keep {
    /// So many of the newest.
    Last(u64),
    /// Those with this id or a higher one.
    From(Id),
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Header {
    pub len: u64,
    /// That of the oldest entry, or the lowest if there is none.
    pub first_id: Id,
    pub history: History,
    pub numbers: u64,
}

impl Header {
    pub fn decode(bytes: &[u8]) -> Option<Header> {
        let mut reader = Reader(bytes.get(1..)?);
        let (len, first_id) = (reader.number()?, reader.id()?);
        let (last_id, max_deleted_id) = (reader.id()?, reader.id()?);
        let history = History { last_id, max_deleted_id, entries_added: reader.number()? };
        Some(Header {
            len,
            first_id,
            history,
            numbers: reader.number().filter(|&numbers| numbers < u64::MAX / 2)?,
        })
    }

    pub fn encode(self) -> Key {
        let History { last_id, max_deleted_id, entries_added } = self.history;
        let start = Writer::new(Type::Stream as u8).number(self.len).id(self.first_id);
        start.id(last_id).id(max_deleted_id).number(entries_added).number(self.numbers).0
    }

    /// A number that no group or consumer has had.
    pub fn new_number(&mut self) -> u64 {
        self.numbers += 1;
        self.numbers
    }
}

fn key_of(id: Id) -> Key {
    Writer::default().id(id).0
}

/// Entries in the order of their ids. Unlike other collections, it goes on existing when it has lost them all.
pub struct Stream<'a> {
    pub(super) collection: Collection<'a>,
    pub(super) header: Header,
    pub(super) clock: Clock<'a>,
}

impl<'a> Stream<'a> {
    /// Fails if the collection is of another type.
    pub fn open(collection: Collection<'a>, clock: Clock<'a>) -> Result<Stream<'a>> {
        let collection = collection.require(Type::Stream)?;
        let header = match collection.root.len() {
            0 => Some(Header::default()),
            keys => Header::decode(collection.root.header()).filter(|header| header.len < keys),
        };
        Ok(Stream { collection, header: header.ok_or(Error::MALFORMED)?, clock })
    }

    /// Whether there is a stream. Any write makes one.
    pub fn exists(&self) -> bool {
        !self.collection.root.is_empty()
    }

    /// The number of entries.
    pub fn len(&self) -> u64 {
        self.header.len
    }

    /// Whether there is no entry.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The time by which this call makes ids and judges how long entries have been pending.
    pub fn now_ms(&self) -> u64 {
        (self.clock)()
    }

    /// Its last id and its counts.
    pub fn history(&self) -> History {
        self.header.history
    }

    /// Fails if that contradicts the entries.
    pub fn set_history(&mut self, history: History) -> Result<()> {
        ensure(
            self.newest_id()? <= Some(history.last_id),
            Error::Refused("The ID specified in XSETID is smaller than the target stream top item"),
        )?;
        ensure(
            self.len() <= history.entries_added,
            Error::Refused("The entries_added specified in XSETID is smaller than the target stream length"),
        )?;
        self.write(Header { history, ..self.header }, Writes::new())
    }

    pub(super) fn write(&mut self, header: Header, mut writes: Writes<Key>) -> Result<()> {
        let is_new = !self.exists();
        if is_new {
            writes.push(Write { key: Writer::new(EXISTS).0, value: Some(Key::new()), was_there: false });
        }
        self.collection.trim_and_apply(None, writes)?;
        if is_new || header != self.header {
            self.collection.root.writable()?.set_header(&header.encode());
            self.header = header;
        }
        Ok(())
    }

    /// Adds an entry, and returns its id. That must be above all that the stream has had.
    pub fn add(&mut self, id: NewId, fields: &[[impl AsRef<[u8]>; 2]]) -> Result<Id> {
        ensure(!fields.is_empty(), Error::Refused("an entry must have a field"))?;
        let mut header = self.header;
        let id = id.after(header.history.last_id, self.clock)?;
        header.first_id = self.first_id().unwrap_or(id);
        header.len += 1;
        header.history.last_id = id;
        header.history.entries_added = header.history.entries_added.saturating_add(1);
        let value = fields.as_flattened().iter().fold(Writer::default(), |out, word| out.word(word.as_ref()));
        let write = Write { key: key_of(id), value: Some(value.0), was_there: false };
        self.write(header, Writes::from_iter([write])).map(|()| id)
    }

    fn all_ranks(&self) -> Range<u64> {
        let end = self.collection.root.len();
        end.saturating_sub(self.len())..end
    }

    /// The places of the entries with these ids, for [`at`](Self::at). They hold until the next write.
    pub fn ranks(&self, ids: impl RangeBounds<Id>) -> Result<Range<u64>> {
        let (all, last) = (self.all_ranks(), key_of(self.history().last_id));
        let Some([start, end]) = Writer::default().interval(ids) else { return Ok(all.start..all.start) };
        let rank = |key: Key| match &key[..] {
            [IDS_START, 0 | 1] => Ok(all.start),
            _ if key > last => Ok(all.end),
            key => self.collection.root.rank(self.collection.nodes, key),
        };
        Ok(rank(start)?..rank(end)?)
    }

    /// Fails only if the fields are malformed, or too many for the meter.
    fn fields_in(&self, value: &[u8]) -> Result<Vec<Pair>> {
        let (mut reader, mut fields) = (Reader(value), Vec::new());
        while !reader.0.is_empty() {
            let (field, value) = reader.word().zip(reader.word()).ok_or(Error::MALFORMED)?;
            fields.push((field.to_vec(), value.to_vec()));
        }
        self.collection.spend(2 * fields.len() as u64, STEP_COST).map(|()| fields)
    }

    /// The fields of the entry with each of these ids.
    pub fn get_each(&self, ids: &[Id]) -> Result<Vec<Option<Vec<Pair>>>> {
        let Collection { root, nodes, .. } = &self.collection;
        self.collection.spend(ids.len() as u64, SEARCH_COST)?;
        let read = |value: &[u8]| self.collection.spend(1, value.len()).and_then(|()| self.fields_in(value));
        gather(ids.iter().map(|&id| root.read(*nodes, &key_of(id), read).map(Option::transpose)))?
    }

    /// Whether it has an entry with this id.
    pub fn contains(&self, id: Id) -> tree::Result<bool> {
        self.collection.root.contains(self.collection.nodes, &key_of(id))
    }

    /// The first `count` entries in this order, of those with these ids.
    pub fn range(&self, ids: impl RangeBounds<Id>, order: Order, count: u64) -> Result<Vec<Entry>> {
        self.at(order.narrow(self.ranks(ids)?, 0, count), order)
    }

    /// The entries with some of the [`ranks`](Self::ranks).
    pub fn at(&self, ranks: Range<u64>, order: Order) -> Result<Vec<Entry>> {
        self.collection.try_walk(
            ranks.start.max(self.all_ranks().start)..ranks.end,
            order,
            true,
            |key, value| {
                Ok(Entry { id: Reader(key).id().ok_or(Error::MALFORMED)?, fields: self.fields_in(value)? })
            },
        )
    }

    /// The id of the oldest entry.
    pub fn first_id(&self) -> Option<Id> {
        Some(self.header.first_id).filter(|_| !self.is_empty())
    }

    pub(super) fn ids_at(&self, ranks: Range<u64>) -> Result<Vec<Id>> {
        self.collection.walk(ranks, Order::Ascending, false, |key, _| Reader(key).id())
    }

    pub(super) fn id_at(&self, rank: Range<u64>) -> Result<Option<Id>> {
        Ok(self.ids_at(rank)?.pop())
    }

    /// The id of the newest entry.
    pub fn newest_id(&self) -> Result<Option<Id>> {
        self.id_at(Order::Descending.narrow(self.all_ranks(), 0, 1))
    }

    /// Removes entries, and says how many were there. Those that are pending stay so.
    pub fn remove(&mut self, ids: &[Id]) -> Result<u64> {
        self.collection.supersede();
        let ids = Vec::from_iter(self.present_among(ids)?);
        let (Some(&highest), mut header) = (ids.last(), self.header) else { return Ok(0) };
        header.len = header.len.checked_sub(ids.len() as u64).ok_or(Error::MALFORMED)?;
        if ids[0] == header.first_id {
            let oldest = self.ids_at(Order::Ascending.narrow(self.all_ranks(), 0, ids.len() as u64 + 1))?;
            header.first_id =
                oldest.into_iter().find(|id| ids.binary_search(id).is_err()).unwrap_or_default();
        }
        header.history.max_deleted_id = header.history.max_deleted_id.max(highest);
        self.write(header, ids.iter().map(|&id| Write::removal(key_of(id))).collect())?;
        Ok(ids.len() as u64)
    }

    pub(super) fn present_among(&self, ids: &[Id]) -> Result<BTreeSet<Id>> {
        let ids = self.distinct(ids)?;
        let found: Vec<bool> = gather(ids.iter().map(|&id| self.contains(id)))?;
        Ok(ids.into_iter().zip(found).filter_map(|(id, is_present)| is_present.then_some(id)).collect())
    }

    /// In order and each once. It pays for a search of each.
    pub(super) fn distinct(&self, ids: &[Id]) -> Result<Vec<Id>> {
        self.collection.spend(ids.len() as u64, SEARCH_COST)?;
        let mut ids = ids.to_vec();
        ids.sort_unstable();
        ids.dedup();
        Ok(ids)
    }

    /// Removes the oldest entries, and says how many. It costs the same however many go.
    pub fn trim(&mut self, keep: Keep) -> Result<u64> {
        self.collection.supersede();
        self.remove_oldest(self.excess(keep)?)
    }

    /// Like [`trim`](Self::trim), but it removes at most `count_max`, and may leave 99 too many. So most calls do nothing.
    pub fn trim_roughly(&mut self, keep: Keep, count_max: u64) -> Result<u64> {
        self.collection.supersede();
        let count = self.excess(keep)?.min(count_max);
        let gone_by_then = self.history().entries_added.saturating_sub(self.len() - count);
        let spared = if count == self.len() { 0 } else { gone_by_then % ROUGH_STEP };
        self.remove_oldest(count.saturating_sub(spared))
    }

    pub(super) fn excess(&self, keep: Keep) -> Result<u64> {
        let kept = match keep {
            Keep::Last(count) => count,
            Keep::From(id) => self.ranks(id..)?.count() as u64,
        };
        Ok(self.len().saturating_sub(kept))
    }

    pub(super) fn remove_oldest(&mut self, count: u64) -> Result<u64> {
        if count == 0 {
            return Ok(0);
        }
        let first_kept = self.id_at(Order::Ascending.narrow(self.all_ranks(), count, 1))?;
        let end = first_kept.map_or(Bound::Unbounded, |id| Bound::Excluded(key_of(id).to_vec()));
        let (nodes, root) = (self.collection.nodes, self.collection.root.writable()?);
        ensure(root.trim(nodes, (Bound::Included(vec![IDS_START]), end))? == count, Error::MALFORMED)?;
        let header =
            Header { len: self.len() - count, first_id: first_kept.unwrap_or_default(), ..self.header };
        self.write(header, Writes::new()).map(|()| count)
    }
}
