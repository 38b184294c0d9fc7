//! Which keyspace events a command sends. They follow from its name, and from what it has done to each of its keys.
//! Where that does not tell them, the command [names](Draft::name_event) them.

use bytes::Bytes;

use crate::draft::{Draft, Effect};
use crate::resp::words::{lowercase, parse_integer};

/// The letter of each type's class.
const GENERIC: char = 'g';
const STRING: char = '$';

/// `effects` are those on the keys that the command has changed, in the order in which it names them.
pub fn send(draft: &mut Draft, command: &str, words: &[Bytes], effects: &[Effect]) {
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
    for effect @ Effect { key, before, after, named } in effects {
        let own = named.is_empty().then(|| own_event(command, words, effect)).flatten();
        if let Some((class, event)) = &own {
            draft.send_event(*class, event, key);
        }
        named.iter().for_each(|&(class, event)| draft.send_event(class, event, key));
        let may_set_deadline = named.is_empty() && own.is_none_or(|(_, event)| event == "set");
        if !after.is_present && before.is_present && !command.starts_with("rename") {
            draft.send_event(GENERIC, "del", key);
        } else if may_set_deadline && after.deadline_ms.is_some() && after.deadline_ms != before.deadline_ms {
            draft.send_event(GENERIC, "expire", key);
        }
    }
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
        "set" | "setnx" | "setex" | "psetex" | "getset" | "mset" | "msetex" | "msetnx" | "bitop" => {
            (STRING, "set")
        }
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
        // Unless they name events, they have only ended fields whose time had come.
        "hexpire" | "hpexpire" | "hexpireat" | "hpexpireat" | "hpersist" | "hsetex" | "hgetex"
        | "hgetdel" => ('h', "hexpired"),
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
        "xdel" | "xtrim" | "xsetid" => ('t', command),
        "xgroup" => return Some(('t', format!("xgroup-{}", String::from_utf8_lossy(&lowercase(&words[1]))))),
        // The commands on these types begin with the letter of their class.
        _ => (command.chars().next().filter(|&letter| "lshz".contains(letter))?, command),
    };
    let is_target_of_move = event.ends_with("pop") && !is_first && !command.ends_with("pop");
    (!is_target_of_move).then(|| (class, event.into()))
}
