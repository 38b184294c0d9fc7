//! A stream's groups, and their consumers.

use std::ops::Range;

use tree::prefixed;

use super::codec::{Reader, Writer};
use super::entries::{Header, History, Stream};
use super::id::Id;
use crate::collection::{Collection, Key, Order, SEARCH_COST, Write, Writes};
use crate::error::{Error, MEMBER_BYTES_MAX, Result, ensure};

pub(super) const GROUPS: u8 = 1;
pub(super) const CONSUMERS: u8 = 2;
pub(super) const PENDING: u8 = 3;
const PENDING_BY_CONSUMER: u8 = 4;

const LONG_NAME: Error = Error::Limit("the name of a group or a consumer may have 16 KiB");

/// How far a group has read. The default is before the first entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// The entries with higher ids are still to be delivered.
    pub last_id: Id,
    /// How many had been added up to that one, if that is known.
    pub entries_read: Option<u64>,
}

/// Consumers among whom each entry goes to one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Group {
    /// Its name.
    pub name: Vec<u8>,
    /// How far it has read.
    pub progress: Progress,
    /// How many consumers it has.
    pub consumers: u64,
    /// How many entries have been delivered and not acknowledged.
    pub pending: u64,
    /// How many are still to be delivered. As in Redis it is worked out from counts, which removed entries can spoil.
    pub lag: Option<u64>,
}

/// A reader in a group. Times are in milliseconds since 1970.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Consumer {
    /// Its name.
    pub name: Vec<u8>,
    /// When it last asked for entries.
    pub seen_ms: u64,
    /// When it last got any that it has to acknowledge.
    pub active_ms: Option<u64>,
    /// How many of those it has not acknowledged.
    pub pending: u64,
}

/// What the tree holds for a group.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct GroupRecord<'n> {
    pub name: &'n [u8],
    pub number: u64,
    pub progress: Progress,
    /// No higher id is pending, so a first delivery needs no search.
    pub highest_pending: Id,
}

impl<'n> GroupRecord<'n> {
    fn key(name: &[u8]) -> Key {
        Writer::new(GROUPS).bytes(name).0
    }

    pub fn decode(name: &'n [u8], value: &[u8]) -> Option<GroupRecord<'n>> {
        let mut reader = Reader(value);
        let (number, last_id, entries_read) = (reader.number()?, reader.id()?, reader.option()?);
        let progress = Progress { last_id, entries_read };
        Some(GroupRecord { name, number, progress, highest_pending: reader.id()? })
    }

    pub fn write(self, was_there: bool) -> Write<Key> {
        let Progress { last_id, entries_read } = self.progress;
        let value = Writer::default().number(self.number).id(last_id).option(entries_read);
        Write { key: GroupRecord::key(self.name), value: Some(value.id(self.highest_pending).0), was_there }
    }

    pub fn prefix(self, index: u8) -> Writer {
        Writer::new(index).number(self.number)
    }

    /// How the keys of its pending entries begin, or those in the index of the consumer with a number.
    pub fn pending_prefix(self, consumer: Option<u64>) -> Writer {
        consumer
            .map_or_else(|| self.prefix(PENDING), |number| self.prefix(PENDING_BY_CONSUMER).number(number))
    }
}

/// What the tree holds for a consumer.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct ConsumerRecord<'n> {
    pub name: &'n [u8],
    pub number: u64,
    pub seen_ms: u64,
    pub active_ms: Option<u64>,
}

impl<'n> ConsumerRecord<'n> {
    pub fn new(name: &'n [u8], header: &mut Header, seen_ms: u64) -> Result<ConsumerRecord<'n>> {
        ensure(name.len() <= MEMBER_BYTES_MAX, LONG_NAME)?;
        Ok(ConsumerRecord { name, number: header.new_number(), seen_ms, active_ms: None })
    }

    fn key(group: GroupRecord, name: &[u8]) -> Key {
        group.prefix(CONSUMERS).bytes(name).0
    }

    pub fn decode(name: &'n [u8], value: &[u8]) -> Option<ConsumerRecord<'n>> {
        let mut reader = Reader(value);
        let (number, seen_ms, active_ms) = (reader.number()?, reader.number()?, reader.option()?);
        Some(ConsumerRecord { name, number, seen_ms, active_ms })
    }

    pub fn write(self, group: GroupRecord, was_there: bool) -> Write<Key> {
        let value = Writer::default().number(self.number).number(self.seen_ms).option(self.active_ms);
        Write { key: ConsumerRecord::key(group, self.name), value: Some(value.0), was_there }
    }
}

impl History {
    /// How many entries had been added up to `id`, which is known only at the ends of a stream. That has `len` entries,
    /// from `first_id` on.
    pub fn added_up_to(self, id: Id, first_id: Id, len: u64) -> Option<u64> {
        let History { last_id, max_deleted_id, entries_added } = self;
        if entries_added == 0 || (len == 0 && id <= last_id) {
            Some(entries_added)
        } else if id != Id::MIN && id < max_deleted_id {
            None
        } else if id >= last_id {
            (id == last_id).then_some(entries_added)
        } else {
            let is_known = id <= first_id && max_deleted_id < first_id;
            is_known.then(|| entries_added.saturating_sub(len) + u64::from(id == first_id))
        }
    }
}

/// The entries that a group has read are counted as Valkey counts them, which needs no node.
impl Header {
    fn may_have_gap_from(&self, id: Id) -> bool {
        self.len > 0 && self.history.max_deleted_id != Id::MIN && id <= self.history.max_deleted_id
    }

    fn added_up_to(&self, id: Id) -> Option<u64> {
        self.history.added_up_to(id, self.first_id, self.len)
    }

    /// A group's progress once it has read the next entry.
    pub fn advance(&self, Progress { last_id, entries_read }: Progress, id: Id) -> Progress {
        let counted = entries_read.filter(|_| last_id >= self.first_id && !self.may_have_gap_from(last_id));
        let entries_read = counted.map_or_else(|| self.added_up_to(id), |read| read.checked_add(1));
        Progress { last_id: id, entries_read }
    }

    fn lag(&self, Progress { last_id, entries_read }: Progress) -> Option<u64> {
        let read = match entries_read.filter(|_| !self.may_have_gap_from(last_id)) {
            Some(_) if self.len == 0 || last_id < self.first_id => return Some(self.len),
            counted => counted.or_else(|| self.added_up_to(last_id))?,
        };
        Some(self.history.entries_added.saturating_sub(read))
    }
}

impl Stream<'_> {
    fn record<T>(&self, key: &[u8], decode: impl FnOnce(&[u8]) -> Option<T>) -> Result<Option<T>> {
        let Collection { root, nodes, .. } = &self.collection;
        root.read(*nodes, key, |value| decode(value).ok_or(Error::MALFORMED))?.transpose()
    }

    fn find_group<'n>(&self, name: &'n [u8]) -> Result<Option<GroupRecord<'n>>> {
        self.record(&GroupRecord::key(name), |value| GroupRecord::decode(name, value))
    }

    pub(super) fn group_record<'n>(&self, name: &'n [u8]) -> Result<GroupRecord<'n>> {
        self.find_group(name)?.ok_or(Error::NoGroup)
    }

    pub(super) fn find_consumer<'n>(
        &self,
        group: GroupRecord,
        name: &'n [u8],
    ) -> Result<Option<ConsumerRecord<'n>>> {
        self.record(&ConsumerRecord::key(group, name), |value| ConsumerRecord::decode(name, value))
    }

    fn ranks_of(&self, prefix: &Writer) -> Result<Range<u64>> {
        self.collection.spend(2, SEARCH_COST)?;
        Ok(self.collection.root.ranks(self.collection.nodes, prefixed(&prefix.0))?)
    }

    fn count_of(&self, prefix: Writer) -> Result<u64> {
        self.ranks_of(&prefix).map(|ranks| ranks.end - ranks.start)
    }

    /// What `read` makes of the rest of each key that has this prefix, and of its value.
    fn list<T>(&self, prefix: Writer, read: impl Fn(&[u8], &[u8]) -> Result<T>) -> Result<Vec<T>> {
        self.collection.try_walk(self.ranks_of(&prefix)?, Order::Ascending, true, |key, value| {
            read(key.strip_prefix(&prefix.0[..]).ok_or(Error::MALFORMED)?, value)
        })
    }

    /// Whether there is such a group.
    pub fn has_group(&self, name: impl AsRef<[u8]>) -> Result<bool> {
        Ok(self.find_group(name.as_ref())?.is_some())
    }

    /// All groups, in the order of their names.
    pub fn groups(&self) -> Result<Vec<Group>> {
        self.list(Writer::new(GROUPS), |name, value| {
            let group = GroupRecord::decode(name, value).ok_or(Error::MALFORMED)?;
            Ok(Group {
                name: name.to_vec(),
                progress: group.progress,
                consumers: self.count_of(group.prefix(CONSUMERS))?,
                pending: self.count_of(group.pending_prefix(None))?,
                lag: self.header.lag(group.progress),
            })
        })
    }

    /// Makes a group, unless there is one of that name. Says whether it has.
    pub fn create_group(&mut self, name: impl AsRef<[u8]>, progress: Progress) -> Result<bool> {
        self.collection.supersede();
        let (name, mut header) = (name.as_ref(), self.header);
        ensure(name.len() <= MEMBER_BYTES_MAX, LONG_NAME)?;
        if self.has_group(name)? {
            return Ok(false);
        }
        let group = GroupRecord { name, number: header.new_number(), progress, highest_pending: Id::MIN };
        self.write(header, Writes::from_iter([group.write(false)])).map(|()| true)
    }

    /// Has a group read on from another place. Its pending entries stay so.
    pub fn move_group(&mut self, name: impl AsRef<[u8]>, progress: Progress) -> Result<()> {
        let group = GroupRecord { progress, ..self.group_record(name.as_ref())? };
        self.write(self.header, Writes::from_iter([group.write(true)]))
    }

    /// Removes a group, and says whether it was there. It costs the same however much is pending.
    pub fn remove_group(&mut self, name: impl AsRef<[u8]>) -> Result<bool> {
        self.collection.supersede();
        let Some(group) = self.find_group(name.as_ref())? else { return Ok(false) };
        let prefixes = [CONSUMERS, PENDING, PENDING_BY_CONSUMER].map(|index| group.prefix(index));
        // No trim must miss once the first is made.
        prefixes.iter().try_for_each(|prefix| self.ranks_of(prefix).map(drop))?;
        for prefix in prefixes {
            self.collection.trim_and_apply(Some(prefixed(&prefix.0)), Writes::<Key>::new())?;
        }
        self.write(self.header, Writes::from_iter([Write::removal(GroupRecord::key(group.name))]))?;
        Ok(true)
    }

    /// A group's consumers, in the order of their names.
    pub fn consumers(&self, group: impl AsRef<[u8]>) -> Result<Vec<Consumer>> {
        let group = self.group_record(group.as_ref())?;
        self.list(group.prefix(CONSUMERS), |name, value| {
            let ConsumerRecord { number, seen_ms, active_ms, .. } =
                ConsumerRecord::decode(name, value).ok_or(Error::MALFORMED)?;
            let pending = self.count_of(group.pending_prefix(Some(number)))?;
            Ok(Consumer { name: name.to_vec(), seen_ms, active_ms, pending })
        })
    }

    /// Makes a consumer, unless the group has one of that name. Says whether it has. To read or claim makes one too.
    pub fn create_consumer(&mut self, group: impl AsRef<[u8]>, name: impl AsRef<[u8]>) -> Result<bool> {
        self.collection.supersede();
        let (group, mut header) = (self.group_record(group.as_ref())?, self.header);
        if self.find_consumer(group, name.as_ref())?.is_some() {
            return Ok(false);
        }
        let consumer = ConsumerRecord::new(name.as_ref(), &mut header, self.now_ms())?;
        self.write(header, Writes::from_iter([consumer.write(group, false)])).map(|()| true)
    }

    /// Removes a consumer, and says how many entries were pending for it. Nobody can claim those any more.
    pub fn remove_consumer(&mut self, group: impl AsRef<[u8]>, name: impl AsRef<[u8]>) -> Result<u64> {
        self.collection.supersede();
        let group = self.group_record(group.as_ref())?;
        let Some(consumer) = self.find_consumer(group, name.as_ref())? else { return Ok(0) };
        let own = group.pending_prefix(Some(consumer.number));
        let count = self.count_of(own.clone())?;
        let mut writes =
            Writes::<Key>::from_iter([Write::removal(ConsumerRecord::key(group, consumer.name))]);
        if count == self.count_of(group.pending_prefix(None))? {
            self.collection
                .trim_and_apply(Some(prefixed(&group.pending_prefix(None).0)), Writes::<Key>::new())?;
        } else {
            self.collection
                .ensure_room(count, count as usize * group.pending_prefix(None).id(Id::MIN).0.len())?;
            let removal = |id: &[u8], _: &[u8]| Ok(Write::removal(group.pending_prefix(None).bytes(id).0));
            writes.extend(self.list(own.clone(), removal)?);
        }
        self.collection.trim_and_apply(Some(prefixed(&own.0)), writes).map(|()| count)
    }
}
