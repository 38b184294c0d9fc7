//! Which keyspace events a command sends. They follow from its name, and from what it has done to each of its keys.

use bytes::Bytes;

use super::hashes;
use crate::draft::{Draft, Effect};
use crate::reply::{Answer, Reply};
use crate::words::{lowercase, parse_integer};

/// The letter of each type's class.
const GENERIC: char = 'g';
const STRING: char = '$';

/// `effects` are those on the keys that the command has changed, in the order in which it names them.
pub fn send(draft: &mut Draft, command: &str, words: &[Bytes], answer: &Answer, effects: &[Effect]) {
    for effect in effects {
        draft.send_deadline(effect);
        if !effect.before.is_present && effect.after.is_present {
            draft.send_event('n', "new", effect.key);
        }
    }
    let is_move = command.ends_with("lmove") || command.ends_with("rpoplpush");
    if is_move && !effects.is_empty() {
        let is_right = command.ends_with("lmove") && words[4].eq_ignore_ascii_case(b"right");
        draft.send_event('l', if is_right { "rpush" } else { "lpush" }, &words[2]);
    }
    for effect @ Effect { key, before, after } in effects {
        let mut own = own_event(command, words, effect);
        if let Some(events) = events_of_fields(draft, command, words, answer) {
            events.iter().for_each(|event| draft.send_event('h', event, key));
            own = None;
        }
        if let Some((class, event)) = &own {
            draft.send_event(*class, event, key);
        }
        let may_set_deadline = own.map_or(!command.starts_with('h'), |(_, event)| event == "set");
        if !after.is_present && before.is_present && !command.starts_with("rename") {
            draft.send_event(GENERIC, "del", key);
        } else if may_set_deadline && after.deadline_ms.is_some() && after.deadline_ms != before.deadline_ms {
            draft.send_event(GENERIC, "expire", key);
        }
    }
}

/// Those of a command that may give fields a deadline. One that has passed deletes them, as in Redis.
fn events_of_fields(
    draft: &mut Draft,
    command: &str,
    words: &[Bytes],
    answer: &Answer,
) -> Option<&'static [&'static str]> {
    if matches!(command, "hexpire" | "hpexpire" | "hexpireat" | "hpexpireat") {
        let has_deleted = matches!(answer, Ok(Reply::Array(each)) if each.contains(&Reply::Integer(2)));
        return Some(if has_deleted { &["hdel"] } else { &["hexpire"] });
    }
    let sets = matches!(command, "hsetex" | "hgetex").then_some(command == "hsetex")?;
    let place = 2 + words[2..].iter().position(|word| word.eq_ignore_ascii_case(b"fields"))?;
    let fields = Vec::from_iter(words.get(place + 2..)?.iter().step_by(1 + usize::from(sets)).cloned());
    let deadlines = hashes::read(draft, &words[1], |hash| hash.deadlines(&fields)).ok()?;
    let keeps = words[2..place].iter().any(|word| word.eq_ignore_ascii_case(b"keepttl"));
    Some(match (sets, deadlines.into_iter().flatten().next()) {
        (true, None) => &["hset", "hdel"],
        (true, Some(Some(_))) if !keeps => &["hset", "hexpire"],
        (true, Some(_)) => &["hset"],
        (false, None) => &["hdel"],
        (false, Some(Some(_))) => &["hexpire"],
        (false, Some(None)) => &["hpersist"],
    })
}

/// The class and the name of the event that comes before a `del` or an `expire`.
fn own_event(command: &str, words: &[Bytes], Effect { key, after, .. }: &Effect) -> Option<(char, String)> {
    let is_at = |place: usize, word: &str| {
        words.get(place).is_some_and(|it| it.eq_ignore_ascii_case(word.as_bytes()))
    };
    let pops_at = |end: &str| {
        let place = if command.starts_with('b') { 2 } else { 1 };
        parse_integer(&words[place]).is_some_and(|keys| is_at(place + 1 + keys as usize, end))
    };
    let is_first = words[1] == **key;
    let stores =
        command.ends_with("store") || command.starts_with("georadius") || matches!(command, "sort" | "bitop");
    let (class, event) = match command {
        _ if stores && !after.is_present => return None,
        "persist" | "getex" if after.is_present && after.deadline_ms.is_none() => (GENERIC, "persist"),
        "rename" | "renamenx" => (GENERIC, if is_first { "rename_from" } else { "rename_to" }),
        "copy" => (GENERIC, "copy_to"),
        "restore" => (GENERIC, command),
        "set" | "setnx" | "setex" | "psetex" | "getset" | "mset" | "msetnx" | "bitop" => (STRING, "set"),
        "incr" | "decr" | "incrby" | "decrby" => (STRING, "incrby"),
        "append" | "setrange" | "incrbyfloat" => (STRING, command),
        "setbit" | "bitfield" => (STRING, "setbit"),
        "pfadd" | "pfmerge" => (STRING, "pfadd"),
        "lpush" | "lpushx" | "rpush" | "rpushx" => ('l', &command[..5]),
        "lpop" | "blpop" | "rpop" | "brpop" => ('l', command.trim_start_matches('b')),
        "lmove" | "blmove" => ('l', if is_at(3, "left") { "lpop" } else { "rpop" }),
        "rpoplpush" | "brpoplpush" => ('l', "rpop"),
        "lmpop" | "blmpop" => ('l', if pops_at("left") { "lpop" } else { "rpop" }),
        "sort" => ('l', "sortstore"),
        "smove" => ('s', if is_first { "srem" } else { "sadd" }),
        "hmset" | "hsetnx" => ('h', "hset"),
        "hgetdel" => ('h', "hdel"),
        "zadd"
            if words[2..]
                .iter()
                .take_while(|word| word.iter().all(u8::is_ascii_alphabetic))
                .any(|word| word.eq_ignore_ascii_case(b"incr")) =>
        {
            ('z', "zincr")
        }
        "zincrby" => ('z', "zincr"),
        "zmpop" | "bzmpop" => ('z', if pops_at("min") { "zpopmin" } else { "zpopmax" }),
        "bzpopmin" | "bzpopmax" => ('z', &command[1..]),
        "geoadd" => ('z', "zadd"),
        "georadius" | "georadiusbymember" => ('z', "georadiusstore"),
        "geosearchstore" => ('z', command),
        "xadd" | "xdel" | "xtrim" | "xsetid" => ('t', command),
        "xgroup" => return Some(('t', format!("xgroup-{}", String::from_utf8_lossy(&lowercase(&words[1]))))),
        // The commands on these types begin with the letter of their class.
        _ => (command.chars().next().filter(|&letter| "lshz".contains(letter))?, command),
    };
    let is_target_of_move = event.ends_with("pop") && !is_first && !command.ends_with("pop");
    (!is_target_of_move).then(|| (class, event.into()))
}
