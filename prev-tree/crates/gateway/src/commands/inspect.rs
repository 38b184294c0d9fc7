//! CLIENT, ROLE, SLOWLOG and HOTKEYS: who is connected to this gateway, and what they do.

use bytes::Bytes;
use fabric::Time;

use super::kill::kill;
use super::local::client_name;
use super::name_at;
use super::subcommand::bad_subcommand;
use crate::patience::library::parse_switch;
use crate::pubsub::waiters::Unblock;
use crate::resp::reply::{Answer, Reply, integer};
use crate::resp::words::lowercase;
use crate::stats::activity::{Client, SlowCommand};
use crate::store::session::{Muting, Session};

/// How many entries SLOWLOG GET and HOTKEYS give unless asked for another number.
const ENTRIES_BY_DEFAULT: usize = 10;

/// No gateway sees all writes, so none could tell a client when its cache is stale.
pub const NO_TRACKING: Reply = Reply::fixed_error(
    "ERR CLIENT TRACKING is not supported: Passive Pool sends no invalidations; turn the client's cache off",
);

pub fn client(session: &mut Session, words: &[Bytes]) -> Answer {
    let own = session.client();
    let now = session.store.worker.now();
    match (&lowercase(&words[1])[..], &words[2..]) {
        (b"id", []) => Ok(Reply::Integer(own.id as i64)),
        (b"getname", []) => {
            Ok(Some(own.name()).filter(|name| !name.is_empty()).map_or(Reply::Nil, Reply::Bulk))
        }
        (b"setname", [name]) => {
            own.set_name(client_name(name)?);
            Ok(Reply::OK)
        }
        (b"reply", [mode]) => {
            session.muting = match &lowercase(mode)[..] {
                b"on" => Muting::Nothing,
                // Its own reply is left out too.
                b"skip" if session.muting != Muting::All => Muting::Next(2),
                b"skip" | b"off" => Muting::All,
                _ => return Err(Reply::SYNTAX),
            };
            Ok(Reply::OK)
        }
        (b"kill", filters @ [_, ..]) => kill(session, filters),
        (b"tracking", [switch]) if switch.eq_ignore_ascii_case(b"off") => Ok(Reply::OK),
        // Nothing is evicted, and no read is recorded.
        (b"no-evict" | b"no-touch", [switch]) => parse_switch(switch).map(|_| Reply::OK).ok_or(Reply::SYNTAX),
        (b"tracking", [_, ..]) => Err(NO_TRACKING),
        // The connection has heeded these two as they arrived.
        (b"setinfo", [_, _]) => Ok(Reply::OK),
        (b"patient", [switch]) => parse_switch(switch).map(|_| Reply::OK).ok_or(Reply::SYNTAX),
        (b"info", []) => Ok(Reply::Text(describe_client(session, own, now))),
        (b"list", []) => {
            let clients = session.shared().activity.clients.list();
            Ok(Reply::Text(clients.iter().map(|client| describe_client(session, client, now)).collect()))
        }
        // In a transaction it cannot wait for a run to end, and a client whose command runs is not blocked.
        (b"unblock", _) => {
            let (client, how) = whom_to_unblock(words)?;
            Ok(session.shared().mesh.waiters.try_unblock(client, how).unwrap_or(false).into())
        }
        _ => Err(bad_subcommand(
            "client",
            &words[1],
            &[
                "id", "getname", "setname", "setinfo", "patient", "info", "list", "unblock", "kill",
                "tracking", "reply", "no-evict", "no-touch",
            ],
        )),
    }
}

/// Every gateway takes writes, and has no replicas.
pub fn role(_: &mut Session, _: &[Bytes]) -> Answer {
    Ok(Reply::Array(vec![Reply::bulk("master"), Reply::Integer(0), Reply::Array(Vec::new())]))
}

/// The words of CLIENT UNBLOCK.
pub fn whom_to_unblock(words: &[Bytes]) -> Result<(u64, Unblock), Reply> {
    let how = match &words[2..] {
        [_] => Unblock::Timeout,
        [_, how] if how.eq_ignore_ascii_case(b"timeout") => Unblock::Timeout,
        [_, how] if how.eq_ignore_ascii_case(b"error") => Unblock::Error,
        [_, _] => return Err(Reply::fixed_error("ERR CLIENT UNBLOCK reason should be TIMEOUT or ERROR")),
        _ => return Err(Reply::wrong_arity("client|unblock")),
    };
    Ok((integer(&words[2])? as u64, how))
}

fn describe_client(session: &Session, client: &Client, now: Time) -> String {
    let mesh = &session.shared().mesh;
    let flag = match client.id {
        id if mesh.waiters.is_blocked(id) => 'b',
        id if mesh.is_subscriber(id) => 'P',
        _ => 'N',
    };
    format!(
        "id={} addr={} name={} age={} idle={} flags={} db=0 cmd={} user=default\n",
        client.id,
        client.address,
        String::from_utf8_lossy(&client.name()),
        now.saturating_sub(client.connected_at).as_secs(),
        client.idle_for(now).as_secs(),
        flag,
        name_at(client.last_command()).unwrap_or("NULL"),
    )
}

/// A negative count asks for all.
fn entry_count(word: Option<&Bytes>) -> Result<usize, Reply> {
    word.map_or(Ok(ENTRIES_BY_DEFAULT), |word| Ok(integer(word)?.try_into().unwrap_or(usize::MAX)))
}

pub fn slow_log(session: &mut Session, words: &[Bytes]) -> Answer {
    let log = &session.shared().activity.slow_log;
    match (&lowercase(&words[1])[..], &words[2..]) {
        (b"get", [] | [_]) => {
            let entries = log.newest(entry_count(words.get(2))?);
            Ok(Reply::Array(entries.into_iter().map(describe_slow_command).collect()))
        }
        (b"len", []) => Ok(Reply::Integer(log.newest(usize::MAX).len() as i64)),
        (b"reset", []) => {
            log.clear();
            Ok(Reply::OK)
        }
        _ => Err(bad_subcommand("slowlog", &words[1], &["get", "len", "reset"])),
    }
}

fn describe_slow_command(entry: SlowCommand) -> Reply {
    let name = Reply::bulk(name_at(entry.label.command).unwrap_or("(invalid)"));
    let key = entry.label.first_key.map(|key| Reply::bulk(key.into_vec()));
    Reply::Array(vec![
        Reply::Integer(entry.number as i64),
        Reply::Integer((entry.unix_ms / 1000) as i64),
        Reply::Integer(entry.microseconds as i64),
        Reply::Array([name].into_iter().chain(key).collect()),
        Reply::bulk(entry.address),
        Reply::Bulk(entry.client_name),
    ])
}

pub fn hot_keys(session: &mut Session, words: &[Bytes]) -> Answer {
    if words.len() > 2 {
        return Err(Reply::wrong_arity("hotkeys"));
    }
    let hottest = session.shared().activity.hottest_keys().into_iter().take(entry_count(words.get(1))?);
    let pairs =
        hottest.flat_map(|(key, commands)| [Reply::bulk(key.into_vec()), Reply::Integer(commands as i64)]);
    Ok(Reply::Pairs(pairs.collect()))
}
