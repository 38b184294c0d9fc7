//! XGROUP, XACK and XPENDING.

use bytes::Bytes;
use types::stream::{Id, Pending, Progress};

use super::{change, floored, history, ids, read};
use crate::commands::collections::number;
use crate::commands::subcommand::check_subcommand;
use crate::draft::Draft;
use crate::resp::reply::{Answer, Reply, integer, quoted};
use crate::resp::words::{lowercase, option_name, up_to_zero};

pub fn no_group(key: &[u8], group: &[u8], suffix: &str) -> Reply {
    let [key, group] = [key, group].map(up_to_zero).map(quoted);
    Reply::error(format!("NOGROUP No such key '{key}' or consumer group '{group}'{suffix}"))
}

/// The same, where the key is known to be there.
pub fn no_group_at(key: &[u8], group: &[u8]) -> Reply {
    let [key, group] = [key, group].map(up_to_zero).map(quoted);
    Reply::error(format!("NOGROUP No such consumer group '{group}' for key name '{key}'"))
}

/// For a subcommand that exists, with options that do not.
pub fn bad_options(words: &[Bytes]) -> Reply {
    let (command, subcommand) = (quoted(&words[0]).to_uppercase(), quoted(&words[1]));
    Reply::error(format!(
        "ERR unknown subcommand or wrong number of arguments for '{subcommand}'. Try {command} HELP."
    ))
}

pub fn has_group(draft: &mut Draft, key: &[u8], group: &[u8]) -> Result<bool, Reply> {
    read(draft, key, |stream| stream.has_group(group))
}

pub fn require_group(draft: &mut Draft, key: &[u8], group: &[u8]) -> Result<(), Reply> {
    if has_group(draft, key, group)? { Ok(()) } else { Err(no_group(key, group, "")) }
}

/// Whether to make the stream, and how many entries the group has read.
fn options(words: &[Bytes], creates: bool) -> Result<(bool, Option<u64>), Reply> {
    let (mut makes_stream, mut entries_read, mut rest) = (false, -1, words.iter().skip(5));
    while let Some(name) = rest.next() {
        match &option_name(name)[..] {
            b"mkstream" if creates => makes_stream = true,
            b"entriesread" => entries_read = integer(rest.next().ok_or_else(|| bad_options(words))?)?,
            _ => return Err(bad_options(words)),
        }
        if entries_read < -1 {
            return Err(Reply::fixed_error("ERR value for ENTRIESREAD must be positive or -1"));
        }
    }
    Ok((makes_stream, entries_read.try_into().ok()))
}

/// XGROUP.
pub fn manage(draft: &mut Draft, words: &[Bytes]) -> Answer {
    check_subcommand("xgroup", words)?;
    let (subcommand, key, group) = (&lowercase(&words[1])[..], &words[2], &words[3]);
    let (makes_stream, entries_read) = options(words, subcommand == b"create")?;
    let history = history(draft, key)?.or(makes_stream.then(Default::default)).ok_or(Reply::fixed_error(
        "ERR The XGROUP subcommand requires the key to exist. Note that for CREATE you may want to use the MKSTREAM \
         option to create an empty stream automatically.",
    ))?;
    let progress = |word: &[u8], id: Result<Id, Reply>| {
        Ok::<_, Reply>(Progress { last_id: if word == b"$" { history.last_id } else { id? }, entries_read })
    };
    match (subcommand, &words[4..]) {
        (b"create", [id, ..]) if words.len() <= 8 => {
            let progress = progress(id, ids::exact(id))?;
            let is_new = change(draft, key, |stream| stream.create_group(group, progress))?;
            is_new
                .then_some(Reply::OK)
                .ok_or(Reply::fixed_error("BUSYGROUP Consumer Group name already exists"))
        }
        (b"create", _) => Err(bad_options(words)),
        (b"destroy", _) => change(draft, key, |stream| stream.remove_group(group)).map(Reply::from),
        _ if !has_group(draft, key, group)? => Err(no_group_at(key, group)),
        (b"setid", [id] | [id, _, _]) => {
            let progress = progress(id, ids::bound(id, 0))?;
            change(draft, key, |stream| stream.move_group(group, progress)).map(|()| Reply::OK)
        }
        (b"createconsumer", [name]) => {
            change(draft, key, |it| it.create_consumer(group, name)).map(Reply::from)
        }
        (b"delconsumer", [name]) => {
            change(draft, key, |stream| stream.remove_consumer(group, name)).map(number)
        }
        _ => Err(bad_options(words)),
    }
}

pub fn acknowledge(draft: &mut Draft, words: &[Bytes]) -> Answer {
    if !has_group(draft, &words[1], &words[2])? {
        return Ok(number(0));
    }
    let ids = ids::each(&words[3..])?;
    change(draft, &words[1], |stream| stream.acknowledge(&words[2], &ids)).map(number)
}

pub fn pending(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let (key, group) = (&words[1], &words[2]);
    let (idle_ms, rest) = match &words[3..] {
        [] => return require_group(draft, key, group).and_then(|()| summary(draft, key, group)),
        rest if !(3..=6).contains(&rest.len()) => return Err(Reply::SYNTAX),
        [name, idle, rest @ ..] if &option_name(name)[..] == b"idle" => (floored(idle)?, rest),
        rest => (0, rest),
    };
    let [start, end, count, consumer @ ..] = rest else { return Err(Reply::SYNTAX) };
    let (count, ids) = (floored(count)?, ids::start(start)?..=ids::end(end)?);
    require_group(draft, key, group)?;
    read(draft, key, |stream| {
        let found = stream.pending(group, consumer.first().map(|name| &name[..]), ids, idle_ms, count)?;
        let row = |Pending { id, consumer, delivered_ms, deliveries }| {
            let idle_ms = stream.now_ms().saturating_sub(delivered_ms);
            Reply::Array(vec![ids::reply(id), Reply::bulk(consumer), number(idle_ms), number(deliveries)])
        };
        Ok(Reply::Array(found.into_iter().map(row).collect()))
    })
}

fn summary(draft: &mut Draft, key: &[u8], group: &[u8]) -> Answer {
    read(draft, key, |stream| {
        let Some((first, last)) = stream.pending_ends(group)? else {
            return Ok(Reply::Array(vec![number(0), Reply::Nil, Reply::Nil, Reply::NilArray]));
        };
        let consumers = stream.consumers(group)?;
        let total = consumers.iter().map(|consumer| consumer.pending).sum();
        let busy = consumers.into_iter().filter(|consumer| consumer.pending > 0);
        let rows =
            busy.map(|it| Reply::Array(vec![Reply::bulk(it.name), Reply::bulk(it.pending.to_string())]));
        Ok(Reply::Array(vec![
            number(total),
            ids::reply(first),
            ids::reply(last),
            Reply::Array(rows.collect()),
        ]))
    })
}
