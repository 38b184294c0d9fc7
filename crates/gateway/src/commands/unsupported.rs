//! The error for a command that this gateway lacks. Where the pool has another way, it names that.

use bytes::Bytes;

use crate::resp::reply::{Cause, Reply, quoted};
use crate::resp::words::up_to_zero;

/// Commands that one may try, and what to do instead.
const ADVICE: [(&str, &str); 4] = [
    (
        "bgrewriteaof bgsave lastsave save",
        "every write is durable before its reply; for a backup, run `ppool export`",
    ),
    (
        "failover psync replicaof slaveof sync",
        "the pool keeps three copies by itself; see `ppool status` and `ppool export`",
    ),
    ("latency monitor", "try SLOWLOG, HOTKEYS or `ppool status --watch`"),
    ("shutdown", "stop a gateway with SIGTERM"),
];

/// The other commands of Valkey 9 and Redis 7 that this gateway lacks.
const WITHOUT_ADVICE: &str =
    "clusterscan commandlog debug lolwut migrate module pfdebug pfselftest replconf restore-asking swapdb";

/// For a client's own command. If Redis may have it, the refusal is the gateway's own. A module's commands have a dot.
pub fn refusal(words: &[Bytes]) -> Reply {
    let name = &words[0];
    if advice_for(name).is_some() || is_among(name, WITHOUT_ADVICE) || name.contains(&b'.') {
        Reply::Refused(Cause::Limit, text(words).replace(['\r', '\n'], " ").into())
    } else {
        error(words)
    }
}

pub fn error(words: &[Bytes]) -> Reply {
    Reply::error(format!("ERR {}", text(words)))
}

fn is_among(name: &[u8], names: &str) -> bool {
    names.split(' ').any(|known| name.eq_ignore_ascii_case(known.as_bytes()))
}

fn advice_for(name: &[u8]) -> Option<&'static str> {
    ADVICE.iter().find(|(names, _)| is_among(name, names)).map(|(_, advice)| *advice)
}

fn text(words: &[Bytes]) -> String {
    let name = quoted(up_to_zero(&words[0]));
    if let Some(advice) = advice_for(&words[0]) {
        return format!("unknown command '{name}': {advice}");
    }
    let mut arguments = String::new();
    for word in &words[1..] {
        let Some(room @ 1..) = 128usize.checked_sub(arguments.len()) else { break };
        // Redis quotes it as a string of C.
        let word = up_to_zero(word);
        arguments += &format!("'{}' ", quoted(&word[..word.len().min(room)]));
    }
    format!("unknown command '{name}', with args beginning with: {arguments}")
}
