//! The commands that turn one value into another, for a server that is kept up through Redis's protocol.
//!
//! Each is small, so that any server takes it. They leave the key's own deadline to the caller.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use types::stream::{Entry, Id, Pending};

use crate::input::Word;
use crate::stream::{Group, Log};
use crate::value::Value;

/// A command has more only if it has one element.
const COMMAND_BYTES: usize = 32 << 10;
const COMMAND_ELEMENTS_MAX: usize = 256;

/// What the key holds now.
#[derive(Clone, Copy)]
pub struct Former<'a> {
    pub value: &'a Value,
    /// For a list: an index in it and one in the new value from which both may run alike. A wrong guess only costs commands.
    pub overlap: (usize, usize),
}

/// Hands `send` each command. Without a `former` value, the key may hold anything.
pub fn patch(key: &[u8], former: Option<Former>, new: &Value, send: &mut dyn FnMut(&[&[u8]])) {
    let mut out = Out { key, send };
    if former.is_some_and(|former| out.amend(former, new)) {
        return;
    }
    let mut start = match new {
        Value::String(string) => return out.one("SET", &[string]),
        Value::List(_) => Value::List(Vec::new()),
        Value::Set(_) => Value::Set(Vec::new()),
        Value::SortedSet(_) => Value::SortedSet(Vec::new()),
        Value::Hash(_) | Value::ExpiringHash(_) => Value::Hash(Vec::new()),
        Value::Stream(_) => Value::Stream(Log::default()),
        Value::Foreign(kind) | Value::TooLarge(kind) => unreachable!("a pool has no such {kind}"),
    };
    out.one("DEL", &[]);
    if let Value::Stream(log) = new {
        // The one way to make a stream without an entry that leaves no trace.
        out.group("CREATE", &[b"", b"0", b"MKSTREAM"]);
        out.group("DESTROY", &[b""]);
        if let Some(ahead) = log.pending_ahead() {
            assert!(out.stream(&Log::default(), &ahead, true), "it has no entries");
            start = Value::Stream(ahead);
        }
    }
    assert!(out.amend(Former { value: &start, overlap: (0, 0) }, new), "anything can be made from nothing");
}

struct Out<'a> {
    key: &'a [u8],
    send: &'a mut dyn FnMut(&[&[u8]]),
}

fn text(number: impl ToString) -> Word {
    number.to_string().into_bytes()
}

impl Out<'_> {
    fn one(&mut self, name: &str, words: &[&[u8]]) {
        (self.send)(&[&[name.as_bytes(), self.key], words].concat());
    }

    fn group(&mut self, action: &str, words: &[&[u8]]) {
        (self.send)(&[&[b"XGROUP", action.as_bytes(), self.key], words].concat());
    }

    /// As few commands as it takes for these elements, each of `N` words. Each command begins with the words of `start`.
    fn many<W: AsRef<[u8]>, const N: usize>(
        &mut self,
        name: &str,
        start: &[&[u8]],
        elements: impl Iterator<Item = [W; N]>,
    ) {
        let bytes_of = |element: &[W; N]| element.iter().map(|word| word.as_ref().len()).sum::<usize>();
        let mut elements = elements.peekable();
        while let Some(first) = elements.next() {
            let (mut bytes, mut some) = (bytes_of(&first), vec![first]);
            while some.len() < COMMAND_ELEMENTS_MAX
                && let Some(next) = elements.next_if(|next| bytes + bytes_of(next) <= COMMAND_BYTES)
            {
                bytes += bytes_of(&next);
                some.push(next);
            }
            self.one(
                name,
                &Vec::from_iter(start.iter().copied().chain(some.iter().flatten().map(W::as_ref))),
            );
        }
    }

    /// Returns false, and sends nothing, if the new value must be made from nothing.
    fn amend(&mut self, Former { value, overlap }: Former, new: &Value) -> bool {
        match (value, new) {
            (Value::List(old), Value::List(new)) => return self.list(old, new, overlap),
            (Value::Stream(old), Value::Stream(new)) => return self.stream(old, new, false),
            (Value::Set(old), Value::Set(new)) => {
                let (changed, gone) = compare(old, new, |member| member);
                self.many("SADD", &[], changed.map(|member| [member]));
                self.many("SREM", &[], gone.into_iter().map(|member| [member]));
            }
            (Value::SortedSet(old), Value::SortedSet(new)) => {
                let (changed, gone) = compare(old, new, |(member, _)| member);
                // It is the shortest text that reads back as the same number.
                self.many(
                    "ZADD",
                    &[],
                    changed.map(|(member, score)| [text(format_args!("{score:?}")), member.clone()]),
                );
                self.many("ZREM", &[], gone.into_iter().map(|member| [member]));
            }
            (Value::Hash(old), Value::Hash(new)) => {
                let (changed, gone) = compare(old, new, |[field, _]| field);
                self.many("HSET", &[], changed.map(|pair| pair.each_ref()));
                self.many("HDEL", &[], gone.into_iter().map(|field| [field]));
            }
            (Value::Hash(old), Value::ExpiringHash(fields)) if old.is_empty() => {
                self.many("HSET", &[], fields.iter().map(|(pair, _)| pair.each_ref()));
                for ([field, _], deadline_ms) in fields {
                    deadline_ms
                        .iter()
                        .for_each(|ms| self.one("HPEXPIREAT", &[&text(ms), b"FIELDS", b"1", field]));
                }
            }
            _ => return false,
        }
        true
    }

    /// It keeps one run of the old elements, and pushes the others on either side.
    fn list(&mut self, old: &[Word], new: &[Word], (in_old, in_new): (usize, usize)) -> bool {
        let (Some(old_rest), Some(new_rest)) = (old.get(in_old..), new.get(in_new..)) else { return false };
        let kept = old_rest.iter().zip(new_rest).take_while(|(old, new)| old == new).count();
        if kept == 0 && !old.is_empty() {
            return false;
        } else if kept < old.len() {
            self.one("LTRIM", &[&text(in_old), &text(in_old + kept - 1)]);
        }
        self.many("LPUSH", &[], new[..in_new].iter().rev().map(|element| [element]));
        self.many("RPUSH", &[], new_rest[kept..].iter().map(|element| [element]));
        true
    }

    /// An id can be claimed only while it has its entry. So entries come first and go last, and a pending id whose entry has
    /// been deleted gets one for that time. Above the last id that `may_be_ahead` only if no entry stays, for XSETID goes
    /// below an id that was trimmed, but not below one that was deleted.
    fn stream(&mut self, old: &Log, new: &Log, may_be_ahead: bool) -> bool {
        fn by_id(log: &Log) -> BTreeMap<Id, Option<&Entry>> {
            log.entries.iter().map(|entry| (entry.id, Some(entry))).collect()
        }
        let (before, after) = (by_id(old), by_id(new));
        let claims = Vec::from_iter(new.groups.iter().map(|group| claims(old.group(&group.name), group)));
        let mut needed = after.clone();
        claims.iter().flatten().for_each(|pending| _ = needed.entry(pending.id).or_default());
        let is_at_hand = |(id, entry): (&Id, &Option<&Entry>)| {
            before.get(id).is_some_and(|it| entry.is_none() || it == entry)
        };
        let is_ahead = needed.last_key_value().is_some_and(|(id, _)| *id > new.history.last_id);
        if (is_ahead && !may_be_ahead)
            || new.history.last_id < old.history.last_id
            || !needed.range(..=old.history.last_id).all(is_at_hand)
        {
            return false;
        }
        for (id, entry) in needed.iter().filter(|(id, _)| **id > old.history.last_id) {
            let fields =
                entry.map(|it| it.fields.iter().flat_map(|(field, value)| [&field[..], value]).collect());
            self.one("XADD", &[vec![&text(id)[..]], fields.unwrap_or(vec![b"", b""])].concat());
        }
        old.groups
            .iter()
            .filter(|it| new.group(&it.name).is_none())
            .for_each(|it| self.group("DESTROY", &[&it.name]));

        let gone =
            BTreeSet::from_iter(before.keys().chain(needed.keys()).filter(|id| !after.contains_key(id)));
        for (group, claims) in new.groups.iter().zip(claims) {
            self.consumers(old.group(&group.name), group, claims);
        }
        let first = new.entries.first().map(|entry| entry.id);
        match first {
            _ if gone.is_empty() => {}
            Some(first) => self.one("XTRIM", &[b"MINID", &text(first)]),
            None => self.one("XTRIM", &[b"MAXLEN", b"0"]),
        }
        self.many(
            "XDEL",
            &[],
            gone.into_iter().filter(|&&id| first.is_some_and(|first| id > first)).map(|id| [text(id)]),
        );
        let history = new.history;
        let [last, added, deleted] =
            [text(history.last_id), text(history.entries_added), text(history.max_deleted_id)];
        self.one("XSETID", &[&last, b"ENTRIESADDED", &added, b"MAXDELETEDID", &deleted]);
        // A server may bound what a group has read by what has been added, so this comes after that.
        for Group { name, progress, .. } in &new.groups {
            if old.group(name).is_none_or(|it| it.progress != *progress) {
                let read =
                    progress.entries_read.map_or(text(-1), |read| text(read.min(history.entries_added)));
                self.group("SETID", &[name, &text(progress.last_id), b"ENTRIESREAD", &read]);
            }
        }
        true
    }

    fn consumers(&mut self, old: Option<&Group>, new: &Group, claims: Vec<&Pending>) {
        fn names(group: Option<&Group>) -> BTreeSet<&Word> {
            group.iter().flat_map(|it| &it.consumers).map(|(consumer, _)| &consumer.name).collect()
        }
        let (name, before, after) = (&new.name[..], names(old), names(Some(new)));
        if old.is_none() {
            self.group("CREATE", &[name, b"0"]);
        }
        after.difference(&before).for_each(|consumer| self.group("CREATECONSUMER", &[name, consumer]));
        for Pending { id, consumer, delivered_ms, deliveries } in claims {
            let [id, time, count] = [text(id), text(delivered_ms), text(deliveries)];
            self.one(
                "XCLAIM",
                &[name, consumer, b"0", &id, b"TIME", &time, b"RETRYCOUNT", &count, b"FORCE", b"JUSTID"],
            );
        }
        let still = pending_in(Some(new));
        self.many(
            "XACK",
            &[name],
            pending_in(old).into_keys().filter(|id| !still.contains_key(id)).map(|id| [text(id)]),
        );
        before.difference(&after).for_each(|consumer| self.group("DELCONSUMER", &[name, consumer]));
    }
}

/// The new elements that are not among the old, and the names that only old ones have.
fn compare<'a, T: PartialEq>(
    old: &'a [T],
    new: &'a [T],
    name: fn(&T) -> &Word,
) -> (impl Iterator<Item = &'a T>, Vec<&'a Word>) {
    let mut left = HashMap::<_, _>::from_iter(old.iter().map(|element| (name(element), element)));
    let changed = Vec::from_iter(new.iter().filter(|&element| left.remove(name(element)) != Some(element)));
    (changed.into_iter(), left.into_keys().collect())
}

fn pending_in(group: Option<&Group>) -> BTreeMap<Id, &Pending> {
    group.iter().flat_map(|it| &it.consumers).flat_map(|(_, pending)| pending).map(|it| (it.id, it)).collect()
}

/// The pending ids of a group that are not as they were.
fn claims<'a>(old: Option<&Group>, new: &'a Group) -> Vec<&'a Pending> {
    let before = pending_in(old);
    pending_in(Some(new)).into_values().filter(|it| before.get(&it.id) != Some(it)).collect()
}

impl Log {
    /// An empty stream with just those pending ids that XSETID has left above the last id, if there are any.
    fn pending_ahead(&self) -> Option<Log> {
        let is_ahead = |pending: &Pending| pending.id > self.history.last_id;
        self.groups.iter().any(|group| pending_in(Some(group)).into_values().any(is_ahead)).then(|| {
            let mut groups = self.groups.clone();
            for group in &mut groups {
                group.progress.entries_read = None;
                group.consumers.iter_mut().for_each(|(_, pending)| pending.retain(is_ahead));
            }
            Log { groups, ..Log::default() }
        })
    }

    fn group(&self, name: &[u8]) -> Option<&Group> {
        self.groups.iter().find(|group| group.name == name)
    }
}
