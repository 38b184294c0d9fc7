//! The error for a command that this gateway lacks. Where the pool has another way, it names that.

use bytes::Bytes;

use crate::resp::reply::{Reply, quoted};
use crate::resp::words::{lowercase, up_to_zero};

/// Commands that one may try, and what to do instead.
const ADVICE: [(&str, &str); 5] = [
    ("fcall fcall_ro", "there are no functions; use EVAL"),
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

pub fn error(words: &[Bytes]) -> Reply {
    let name = quoted(up_to_zero(&words[0]));
    let lowercase = lowercase(&words[0]);
    let has_it = |names: &str| names.split(' ').any(|known| known.as_bytes() == &lowercase[..]);
    if let Some((_, advice)) = ADVICE.iter().find(|(names, _)| has_it(names)) {
        return Reply::error(format!("ERR unknown command '{name}': {advice}"));
    }
    let mut arguments = String::new();
    for word in &words[1..] {
        let Some(room @ 1..) = 128usize.checked_sub(arguments.len()) else { break };
        // Redis quotes it as a string of C.
        let word = up_to_zero(word);
        arguments += &format!("'{}' ", quoted(&word[..word.len().min(room)]));
    }
    Reply::error(format!("ERR unknown command '{name}', with args beginning with: {arguments}"))
}
