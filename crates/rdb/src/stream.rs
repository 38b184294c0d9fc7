//! Streams. Their encoding has had five editions, each of which adds to the last.
//!
//! ```text
//! stream   count | (first id 16 | node)* | length | last id | from 2: first id, highest deleted id, entries added
//!          | count | group* | from 4: the ids that producers have given
//! node     a listpack: live | deleted | count | shared field* | 0 | entry*
//! entry    flags | its id less the node's | value*, or count and (field | value)* | the number of these words
//! group    name | last id | from 2: entries read | count | (id 16 | time 8 | deliveries)* | count | consumer*
//!          | from 5: the ids that have no consumer
//! consumer name | seen 8 | from 3: active 8 | count | (id 16)*
//! ```

use std::collections::BTreeMap;
use std::io::Read;

use types::stream::{Consumer, Entry, History, Id, NewId, Pending, Progress, Stream};
use types::{Collection, Order};

use crate::error::{Error, Result};
use crate::input::{Input, Room, Word, number, put_each, put_length, put_string};
use crate::packed::{Listpack, listpack};

const DELETED: i64 = 1;
const SHARES_FIELDS: i64 = 2;
/// Redis's own default.
const NODE_ENTRIES: usize = 100;
const MALFORMED: &str = "a stream is malformed";

/// All that a stream holds.
#[derive(Debug, Default, PartialEq)]
pub struct Log {
    pub(crate) entries: Vec<Entry>,
    pub(crate) history: History,
    pub(crate) groups: Vec<Group>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Group {
    pub name: Word,
    pub progress: Progress,
    pub consumers: Vec<(Consumer, Vec<Pending>)>,
}

impl Log {
    pub fn of(collection: Collection) -> types::Result<Log> {
        let stream = Stream::open(collection, &|| 0)?;
        let mut groups = Vec::new();
        for types::stream::Group { name, progress, .. } in stream.groups()? {
            let mut consumers = Vec::new();
            for consumer in stream.consumers(&name)? {
                let pending = stream.pending(&name, Some(&consumer.name), .., 0, u64::MAX)?;
                consumers.push((consumer, pending));
            }
            groups.push(Group { name, progress, consumers });
        }
        Ok(Log { entries: stream.range(.., Order::Ascending, u64::MAX)?, history: stream.history(), groups })
    }

    /// Whether edition 2 can hold it, whose readers take each consumer for last active when it was last seen.
    pub(crate) fn fits_edition_2(&self) -> bool {
        let mut consumers = self.groups.iter().flat_map(|group| &group.consumers);
        consumers.all(|(consumer, _)| consumer.active_ms == Some(consumer.seen_ms))
    }

    pub fn fill(&self, collection: Collection) -> types::Result<()> {
        let mut stream = Stream::open(collection, &|| 0)?;
        let bytes = |entry: &Entry| {
            entry.fields.iter().fold(32, |sum, (field, value)| sum + field.len() + value.len() + 8)
        };
        if self.entries.iter().map(bytes).sum::<usize>() > 2 << 30 {
            return Err(types::Error::Limit("a stream of over 2 GiB cannot be put together in memory"));
        }
        // The groups come first in the root too, so that none of them moves the entries.
        for Group { name, progress, consumers } in &self.groups {
            stream.create_group(name, *progress)?;
            for (consumer, pending) in consumers {
                stream.restore_consumer(name, consumer, pending)?;
            }
        }
        for Entry { id, fields } in &self.entries {
            stream.add(
                NewId::Exactly(*id),
                &Vec::from_iter(fields.iter().map(|(field, value)| [field, value])),
            )?;
        }
        stream.set_history(self.history)
    }
}

fn id_of(bytes: [u8; 16]) -> Id {
    let number = u128::from_be_bytes(bytes);
    Id { ms: (number >> 64) as u64, seq: number as u64 }
}

fn bytes_of(id: Id) -> [u8; 16] {
    (u128::from(id.ms) << 64 | u128::from(id.seq)).to_be_bytes()
}

fn read_id(input: &mut Input<impl Read>) -> Result<Id> {
    Ok(Id { ms: input.length()?, seq: input.length()? })
}

fn put_id(out: &mut Vec<u8>, id: Id) {
    put_length(out, id.ms);
    put_length(out, id.seq);
}

/// `None` if a pending entry has no consumer, which a pool cannot express.
pub fn read(input: &mut Input<impl Read>, edition: u8) -> Result<Option<Log>> {
    let mut entries = Vec::new();
    input.each(|it| {
        let (first, node) = (it.string()?, it.string()?);
        it.in_room(|room| {
            let first = id_of(first.try_into().map_err(|_| Error::Damaged(MALFORMED))?);
            read_node(first, listpack(&node, room)?, room, &mut entries)
        })
    })?;
    let (length, last_id) = (input.length()?, read_id(input)?);
    let mut history = History { last_id, max_deleted_id: Id::MIN, entries_added: length };
    if edition >= 2 {
        (_, history.max_deleted_id, history.entries_added) =
            (read_id(input)?, read_id(input)?, input.length()?);
    }
    let mut groups = input.each(|it| read_group(it, edition))?;
    if edition < 2 {
        // Redis 6 did not count what a group had read. Its successors work that out where they can.
        let first_id = entries.first().map_or(Id::MIN, |entry| entry.id);
        for Group { progress, .. } in groups.iter_mut().flatten() {
            progress.entries_read = history.added_up_to(progress.last_id, first_id, length);
        }
    }
    if edition >= 4 {
        input.skip_lengths(2)?;
        input.each(|it| it.string().and_then(|_| it.each(|it| it.string().and_then(|_| read_id(it)))))?;
        input.skip_lengths(2)?;
    }
    Ok(Option::from_iter(groups).map(|groups| Log { entries, history, groups }))
}

fn read_node(first: Id, words: Vec<Word>, room: &mut Room, entries: &mut Vec<Entry>) -> Result<()> {
    let mut words = words.into_iter();
    let mut next = || words.next().ok_or(Error::Damaged(MALFORMED));
    let count = number::<u64>(&next()?)?.saturating_add(number(&next()?)?);
    let shared: Vec<Word> = (0..number::<u64>(&next()?)?).map(|_| next()).collect::<Result<_>>()?;
    next()?;
    for _ in 0..count {
        let [flags, ms, seq]: [i64; 3] = [number(&next()?)?, number(&next()?)?, number(&next()?)?];
        let fields: Result<_> = match flags & SHARES_FIELDS {
            0 => (0..number::<u64>(&next()?)?).map(|_| Ok((next()?, next()?))).collect(),
            _ => shared.iter().map(|field| Ok((room.copy(field)?, next()?))).collect(),
        };
        let id = Id { ms: first.ms.wrapping_add_signed(ms), seq: first.seq.wrapping_add_signed(seq) };
        entries.extend((flags & DELETED == 0).then_some(Entry { id, fields: fields? }));
        next()?;
    }
    Ok(())
}

fn read_group(input: &mut Input<impl Read>, edition: u8) -> Result<Option<Group>> {
    let (name, last_id) = (input.string()?, read_id(input)?);
    let entries_read =
        if edition >= 2 { Some(input.length()?).filter(|&count| count != u64::MAX) } else { None };
    let deliveries =
        input.each(|it| Ok((id_of(it.array()?), (it.time_ms()?.max(0) as u64, it.length()?))))?;
    let mut unowned = BTreeMap::from_iter(deliveries);
    let consumers = input.each(|it| {
        let (name, seen_ms) = (it.string()?, it.time_ms()?.max(0) as u64);
        let active_ms = if edition >= 3 { it.time_ms()?.try_into().ok() } else { Some(seen_ms) };
        let pending = it.each(|it| {
            let id = id_of(it.array()?);
            let (delivered_ms, deliveries) =
                it.in_room(|_| unowned.remove(&id).ok_or(Error::Damaged(MALFORMED)))?;
            Ok(Pending { id, consumer: it.in_room(|room| room.copy(&name))?, delivered_ms, deliveries })
        })?;
        Ok((Consumer { name, seen_ms, active_ms, pending: pending.len() as u64 }, pending))
    })?;
    if edition >= 5 {
        input.each(Input::array::<16>)?;
    }
    Ok(unowned.is_empty().then_some(Group { name, progress: Progress { last_id, entries_read }, consumers }))
}

/// Writes `edition` 2 or 3.
pub fn put(out: &mut Vec<u8>, Log { entries, history, groups }: &Log, edition: u8) {
    put_each(out, &Vec::from_iter(entries.chunks(NODE_ENTRIES)), |out, entries| {
        put_string(out, &bytes_of(entries[0].id));
        put_string(out, &node_of(entries));
    });
    put_length(out, entries.len() as u64);
    for id in [history.last_id, entries.first().map_or(Id::MIN, |it| it.id), history.max_deleted_id] {
        put_id(out, id);
    }
    put_length(out, history.entries_added);
    put_each(out, groups, |out, group| put_group(out, group, history, edition));
}

fn node_of(entries: &[Entry]) -> Vec<u8> {
    let (mut node, first) = (Listpack::default(), &entries[0]);
    let shared = || first.fields.iter().map(|(field, _)| field);
    [entries.len(), 0, first.fields.len()].into_iter().for_each(|count| node.integer(count as i64));
    shared().for_each(|field| node.text(field));
    node.integer(0);
    for Entry { id, fields } in entries {
        let (shares, count) = (fields.iter().map(|(field, _)| field).eq(shared()), fields.len() as i64);
        node.integer(if shares { SHARES_FIELDS } else { 0 });
        node.integer(id.ms.wrapping_sub(first.id.ms) as i64);
        node.integer(id.seq.wrapping_sub(first.id.seq) as i64);
        if shares {
            fields.iter().for_each(|(_, value)| node.text(value));
        } else {
            node.integer(count);
            fields.iter().flat_map(|(field, value)| [field, value]).for_each(|word| node.text(word));
        }
        node.integer(if shares { count + 3 } else { 2 * count + 4 });
    }
    node.finish()
}

fn put_group(out: &mut Vec<u8>, Group { name, progress, consumers }: &Group, history: &History, edition: u8) {
    put_string(out, name);
    put_id(out, progress.last_id);
    // A client may set any count, but Redis 8.10 refuses a whole snapshot for one that is too high.
    put_length(out, progress.entries_read.map_or(u64::MAX, |count| count.min(history.entries_added)));
    let mut pending = Vec::from_iter(consumers.iter().flat_map(|(_, pending)| pending));
    pending.sort_unstable_by_key(|it| it.id);
    put_each(out, &pending, |out, it| {
        out.extend(bytes_of(it.id));
        out.extend(it.delivered_ms.to_le_bytes());
        put_length(out, it.deliveries);
    });
    put_each(out, consumers, |out, (consumer, pending)| {
        put_string(out, &consumer.name);
        out.extend(consumer.seen_ms.to_le_bytes());
        if edition >= 3 {
            out.extend(consumer.active_ms.unwrap_or(u64::MAX).to_le_bytes());
        }
        put_each(out, pending, |out, it| out.extend(bytes_of(it.id)));
    });
}

#[test]
fn no_group_is_written_as_having_read_more_than_was_added() {
    let log = |entries_read| {
        let group = Group {
            name: b"g".into(),
            progress: Progress { last_id: Id::MIN, entries_read },
            consumers: vec![],
        };
        Log {
            entries: vec![],
            history: History { entries_added: 3, ..History::default() },
            groups: vec![group],
        }
    };
    for (kept, written) in [(Some(7), Some(3)), (Some(2), Some(2)), (None, None)] {
        let mut bytes = Vec::new();
        put(&mut bytes, &log(kept), 2);
        assert_eq!(
            read(&mut Input { source: &bytes[..], room: Some(Room(u64::MAX)) }, 2).unwrap(),
            Some(log(written))
        );
    }
}

#[test]
fn the_groups_of_redis_6_have_read_what_its_successors_say() {
    let entries = [1, 2, 3].map(|ms| Entry { id: Id { ms, seq: 0 }, fields: vec![("f".into(), "v".into())] });
    let mut bytes = vec![1];
    put_string(&mut bytes, &bytes_of(entries[0].id));
    put_string(&mut bytes, &node_of(&entries));
    // The length, the last id, and four groups without consumers.
    bytes.extend([3, 3, 0, 4]);
    (0..4).for_each(|last_ms| bytes.extend([1, b'a' + last_ms, last_ms, 0, 0, 0]));
    let log = read(&mut Input { source: &bytes[..], room: Some(Room(u64::MAX)) }, 1).unwrap().unwrap();
    let counts = Vec::from_iter(log.groups.iter().map(|group| group.progress.entries_read));
    assert_eq!(counts, [Some(0), Some(1), None, Some(3)]);
}
