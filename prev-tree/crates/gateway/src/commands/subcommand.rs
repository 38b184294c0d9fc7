//! The error for a subcommand that is unknown, or has the wrong number of words.

use bytes::Bytes;

use crate::resp::reply::{Reply, quoted};

pub fn bad_subcommand(command: &str, subcommand: &[u8], known: &[&str]) -> Reply {
    if let Some(name) = known.iter().find(|name| subcommand.eq_ignore_ascii_case(name.as_bytes())) {
        return Reply::wrong_arity(&format!("{command}|{name}"));
    }
    let subcommand = quoted(subcommand);
    let known = known.join(", ");
    Reply::error(format!("ERR unknown subcommand '{subcommand}'. This gateway's {command} has: {known}."))
}

/// Each subcommand that there is, with its [arity](super::Command::arity) in Redis.
const ARITIES: &[(&str, &[(&str, i64)])] = &[
    (
        "client",
        &[
            ("id", 2),
            ("getname", 2),
            ("setname", 3),
            ("setinfo", 4),
            ("patient", 3),
            ("no-evict", 3),
            ("no-touch", 3),
            ("info", 2),
            ("list", -2),
            ("unblock", -3),
            ("kill", -3),
            ("reply", 3),
            ("tracking", -3),
        ],
    ),
    ("cluster", &[("slots", 2), ("shards", 2), ("nodes", 2), ("info", 2), ("myid", 2), ("keyslot", 3)]),
    ("command", &[("count", 2), ("list", -2), ("docs", -2), ("info", -2), ("getkeys", -3)]),
    ("config", &[("get", -3), ("set", -4)]),
    ("function", &[("flush", -2), ("list", -2)]),
    ("memory", &[("usage", -3)]),
    ("object", &[("encoding", 3), ("refcount", 3), ("idletime", 3), ("freq", 3)]),
    (
        "pubsub",
        &[("channels", -2), ("numsub", -2), ("numpat", 2), ("shardchannels", -2), ("shardnumsub", -2)],
    ),
    ("script", &[("load", 3), ("exists", -3), ("flush", -2), ("kill", 2)]),
    ("slowlog", &[("get", -2), ("len", 2), ("reset", 2)]),
    ("xgroup", &[("create", -5), ("setid", -5), ("destroy", 4), ("createconsumer", 5), ("delconsumer", 5)]),
    ("xinfo", &[("stream", -3), ("groups", 3), ("consumers", 4)]),
];

/// Redis finds these errors as it queues a command, and then applies nothing of the transaction.
pub fn check_subcommand(command: &str, words: &[Bytes]) -> Result<(), Reply> {
    let Some(((_, known), subcommand)) = ARITIES.iter().find(|it| it.0 == command).zip(words.get(1)) else {
        return Ok(());
    };
    let count = words.len() as i64;
    let fits = |&(name, arity): &(&str, i64)| {
        subcommand.eq_ignore_ascii_case(name.as_bytes()) && (count == arity || (arity < 0 && count >= -arity))
    };
    if known.iter().any(fits) {
        return Ok(());
    }
    Err(bad_subcommand(command, subcommand, &Vec::from_iter(known.iter().map(|it| it.0))))
}
