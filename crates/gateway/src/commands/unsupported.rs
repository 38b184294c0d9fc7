//! The error for a command that this gateway lacks. Where a whole family is left out on purpose, it says so,
//! and where the pool has another way, it names that.

use bytes::Bytes;

use crate::reply::{Reply, quoted};
use crate::words::{lowercase, up_to_zero};

const FAMILIES: [(&str, &str); 6] = [
    (
        "lists",
        "blmove blmpop blpop brpop brpoplpush lindex linsert llen lmove lmpop lpop lpos lpush lpushx lrange lrem \
         lset ltrim rpop rpoplpush rpush rpushx",
    ),
    (
        "sets",
        "sadd scard sdiff sdiffstore sinter sintercard sinterstore sismember smembers smismember smove spop \
         srandmember srem sscan sunion sunionstore",
    ),
    (
        "sorted sets",
        "bzmpop bzpopmax bzpopmin zadd zcard zcount zdiff zdiffstore zincrby zinter zintercard zinterstore \
         zlexcount zmpop zmscore zpopmax zpopmin zrandmember zrange zrangebylex zrangebyscore zrangestore zrank \
         zrem zremrangebylex zremrangebyrank zremrangebyscore zrevrange zrevrangebylex zrevrangebyscore zrevrank \
         zscan zscore zunion zunionstore",
    ),
    (
        "streams",
        "xack xadd xautoclaim xclaim xdel xgroup xinfo xlen xpending xrange xread xreadgroup xrevrange xtrim",
    ),
    (
        "publish and subscribe",
        "psubscribe publish pubsub punsubscribe spublish ssubscribe subscribe sunsubscribe unsubscribe",
    ),
    ("functions", "fcall fcall_ro"),
];

/// Commands that an operator may try, and what to do instead.
const ADVICE: [(&str, &str); 4] = [
    (
        "bgrewriteaof bgsave lastsave save",
        "every write is durable before its reply; for a backup, run `ppool export`",
    ),
    (
        "failover psync replicaof role slaveof sync",
        "the pool keeps three copies by itself; see `ppool status` and `ppool export`",
    ),
    ("latency monitor", "try SLOWLOG, HOTKEYS or `ppool status --watch`"),
    ("shutdown", "stop a gateway with SIGTERM"),
];

pub fn error(words: &[Bytes]) -> Reply {
    let name = quoted(up_to_zero(&words[0]));
    let lowercase = lowercase(&words[0]);
    let has_it = |names: &str| names.split(' ').any(|known| known.as_bytes() == &lowercase[..]);
    if let Some((family, _)) = FAMILIES.iter().find(|(_, names)| has_it(names)) {
        return Reply::error(format!(
            "ERR unknown command '{name}': Passive Pool has strings, hashes and scripts, and {family} are not a goal"
        ));
    }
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
