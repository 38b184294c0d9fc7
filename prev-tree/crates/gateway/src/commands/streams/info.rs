//! XINFO.

use bytes::Bytes;
use types::stream::{Consumer, Group, Pending, Stream};
use types::{Order, Result as Typed};

use super::groups::{bad_options, has_group, no_group_at};
use super::{NO_KEY, entries, history, ids, or_all, read};
use crate::commands::collections::number;
use crate::commands::subcommand::check_subcommand;
use crate::draft::Draft;
use crate::resp::reply::{Answer, Reply, integer};
use crate::resp::words::{lowercase, option_name};

const USUAL_COUNT: u64 = 10;
/// With its default settings, Redis keeps so many entries under one key of its radix tree.
const ENTRIES_PER_KEY: u64 = 100;

type Field = (&'static str, Reply);

fn map(fields: impl IntoIterator<Item = Field>) -> Reply {
    Reply::Pairs(fields.into_iter().flat_map(|(name, value)| [Reply::bulk(name), value]).collect())
}

fn array<T>(items: Vec<T>, reply: impl Fn(T) -> Typed<Reply>) -> Typed<Reply> {
    items.into_iter().map(reply).collect::<Typed<_>>().map(Reply::Array)
}

pub fn info(draft: &mut Draft, words: &[Bytes]) -> Answer {
    check_subcommand("xinfo", words)?;
    let key = &words[2];
    history(draft, key)?.ok_or(NO_KEY)?;
    let is = |word: &[u8], name: &str| &option_name(word)[..] == name.as_bytes();
    match (&lowercase(&words[1])[..], &words[3..]) {
        (b"consumers", [group]) if !has_group(draft, key, group)? => Err(no_group_at(key, group)),
        (b"consumers", [group]) => read(draft, key, |stream| consumers(stream, group)),
        (b"groups", _) => read(draft, key, groups),
        (_, []) => read(draft, key, outline),
        (_, [full]) if is(full, "full") => read(draft, key, |stream| whole(stream, USUAL_COUNT)),
        (_, [full, name, count]) if is(full, "full") && is(name, "count") => {
            let count = integer(count)?.try_into().map_or(USUAL_COUNT, or_all);
            read(draft, key, |stream| whole(stream, count))
        }
        _ => Err(bad_options(words)),
    }
}

fn or_never(ms: Option<u64>) -> Reply {
    ms.map_or(Reply::Integer(-1), number)
}

fn consumers(stream: &Stream, group: &[u8]) -> Typed<Reply> {
    let age = |ms| stream.now_ms().saturating_sub(ms);
    array(stream.consumers(group)?, |Consumer { name, seen_ms, active_ms, pending }| {
        Ok(map([
            ("name", Reply::bulk(name)),
            ("pending", number(pending)),
            ("idle", number(age(seen_ms))),
            ("inactive", or_never(active_ms.map(age))),
        ]))
    })
}

fn progress(group: &Group) -> [Field; 3] {
    [
        ("last-delivered-id", ids::reply(group.progress.last_id)),
        ("entries-read", group.progress.entries_read.map_or(Reply::Nil, number)),
        ("lag", group.lag.map_or(Reply::Nil, number)),
    ]
}

fn groups(stream: &Stream) -> Typed<Reply> {
    array(stream.groups()?, |group| {
        let (progress, name) = (progress(&group), Reply::bulk(group.name));
        let counts =
            [("name", name), ("consumers", number(group.consumers)), ("pending", number(group.pending))];
        Ok(map(counts.into_iter().chain(progress)))
    })
}

fn counts(stream: &Stream) -> impl Iterator<Item = Field> {
    let (history, keys) = (stream.history(), stream.len().div_ceil(ENTRIES_PER_KEY));
    IntoIterator::into_iter([
        ("length", number(stream.len())),
        ("radix-tree-keys", number(keys)),
        ("radix-tree-nodes", number(keys + 1)),
        ("last-generated-id", ids::reply(history.last_id)),
        ("max-deleted-entry-id", ids::reply(history.max_deleted_id)),
        ("entries-added", number(history.entries_added)),
        ("recorded-first-entry-id", ids::reply(stream.first_id().unwrap_or_default())),
    ])
}

fn outline(stream: &Stream) -> Typed<Reply> {
    let end = |order| stream.range(.., order, 1).map(|found| entries(found).pop().unwrap_or(Reply::Nil));
    Ok(map(counts(stream).chain([
        ("groups", number(stream.groups()?.len() as u64)),
        ("first-entry", end(Order::Ascending)?),
        ("last-entry", end(Order::Descending)?),
    ])))
}

/// It lists `count` entries, and as many pending ones for each group and each consumer.
fn whole(stream: &Stream, count: u64) -> Typed<Reply> {
    let pending = |group: &[u8], owner: Option<&[u8]>, total| {
        let row = |Pending { id, consumer, delivered_ms, deliveries }| {
            let start = [ids::reply(id)].into_iter().chain(owner.is_none().then(|| Reply::bulk(consumer)));
            Ok(Reply::Array(start.chain([delivered_ms, deliveries].map(number)).collect()))
        };
        let rows = array(stream.pending(group, owner, .., 0, count)?, row);
        rows.map(|rows| [("pel-count", number(total)), ("pending", rows)])
    };
    let groups = array(stream.groups()?, |group| {
        let consumers = array(stream.consumers(&group.name)?, |it| {
            let pending = pending(&group.name, Some(&it.name), it.pending)?;
            let times = [("seen-time", number(it.seen_ms)), ("active-time", or_never(it.active_ms))];
            Ok(map([("name", Reply::bulk(it.name))].into_iter().chain(times).chain(pending)))
        })?;
        let rest = progress(&group).into_iter().chain(pending(&group.name, None, group.pending)?);
        Ok(map([("name", Reply::bulk(group.name))].into_iter().chain(rest).chain([("consumers", consumers)])))
    })?;
    let entries = Reply::Array(entries(stream.range(.., Order::Ascending, count)?));
    Ok(map(counts(stream).chain([("entries", entries), ("groups", groups)])))
}
