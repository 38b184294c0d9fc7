//! Moving keys between a pool and a real Redis or Valkey.

mod backups;
mod damage;
mod follow;
mod follow_anywhere;
mod follow_endings;
mod follow_sources;
mod follower;
mod marks;
mod mirrors;
mod sale;
mod snapshots;
mod tight_targets;

use std::collections::BTreeMap;
use std::process::Command;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use testkit::*;

use crate::gateway::start_patient;

type Words = Vec<Vec<u8>>;

/// The programs to try. `PPOOL_PEERS` names others, with spaces between.
fn peers() -> Vec<String> {
    let named = std::env::var("PPOOL_PEERS").unwrap_or("redis-server valkey-server".into());
    named.split(' ').filter(|it| installed(it, &[it, "--version"]).is_some()).map(String::from).collect()
}

/// A pool, and a peer that keeps its files in the pool's directory.
struct Pair {
    pool: Pool,
    program: String,
    address: String,
}

impl Pair {
    fn start(program: &str) -> Pair {
        let mut pair = Pair { pool: start_patient(&[]), program: program.into(), address: free_address() };
        pair.start_peer();
        pair
    }

    fn start_peer(&mut self) {
        self.start_server("peer", &self.address.clone(), &[]);
    }

    /// Starts a replica of the peer, and returns its address once it has the peer's keys.
    fn start_replica(&mut self) -> String {
        let (address, primary) = (free_address(), self.address.clone());
        let (host, port) = primary.rsplit_once(':').unwrap();
        self.start_server("replica", &address, &["--dbfilename", "replica.rdb", "--replicaof", host, port]);
        eventually("the replica is online", || info(&primary, "replication").contains("state=online"));
        eventually("it has loaded", || info(&address, "replication").contains("master_link_status:up"));
        address
    }

    fn server_command(&self, address: &str) -> Command {
        let (mut command, (host, port)) = (Command::new(&self.program), address.rsplit_once(':').unwrap());
        command.args(["--bind", host, "--port", port, "--save", "", "--dir", &self.pool.path("")]);
        command.args([
            "--repl-diskless-sync-delay",
            "0",
            "--repl-backlog-size",
            "64mb",
            "--repl-timeout",
            "600",
        ]);
        command
    }

    fn start_server(&mut self, name: &str, address: &str, flags: &[&str]) {
        self.pool.spawn_server(name, self.server_command(address).args(flags), address);
        eventually("it has loaded its keys", || {
            !Redis::connect(address).call(&["DBSIZE"]).is_error("LOADING")
        });
    }

    fn theirs(&self) -> Redis {
        Redis::connect(&self.address)
    }

    /// Sends the peer commands, which commas part. All must succeed.
    #[track_caller]
    fn tell(&self, commands: &str) {
        for reply in self.theirs().pipeline(commands.split(", ").map(words)) {
            assert!(!reply.is_error(""), "{reply:?}");
        }
    }

    #[track_caller]
    fn assert_equal(&self) {
        assert_same(contents(&mut self.pool.redis()), contents(&mut self.theirs()));
    }

    #[track_caller]
    fn assert_equal_in(&self, databases: &[&str]) {
        let addresses = [self.pool.node("gateway0").addr, self.address.clone()];
        for database in databases {
            let [ours, theirs] = addresses.each_ref().map(|it| contents(&mut in_database(it, database)));
            assert_same(ours, theirs);
        }
    }

    /// In place of the peer, one that has more databases than a pool.
    fn start_with_more_databases(&mut self) {
        self.address = free_address();
        self.start_server("wide", &self.address.clone(), &["--databases", "20"]);
    }
}

fn in_database(address: &str, number: &str) -> Redis {
    let mut redis = Redis::connect(address);
    assert!(redis.call(&["SELECT", number]).is_ok());
    redis
}

fn info(address: &str, section: &str) -> String {
    String::from_utf8(text(Redis::connect(address).call(&["INFO", section]))).unwrap()
}

fn words(command: &str) -> Words {
    command.split_whitespace().map(Vec::from).collect()
}

/// For commands that may be repeated, as a busy machine can make necessary.
fn patiently(redis: &mut Redis, commands: impl IntoIterator<Item = Words>) -> Vec<Reply> {
    let commands = Vec::from_iter(commands);
    let mut replies = redis.pipeline(commands.clone());
    for (reply, command) in replies.iter_mut().zip(commands) {
        eventually("the command is answered", || {
            let has_failed = reply.is_error("UNAVAILABLE") || reply.is_error("UNKNOWN");
            if has_failed {
                *reply = redis.pipeline([command.clone()]).remove(0);
            }
            !has_failed
        });
    }
    replies
}

#[track_caller]
fn items(reply: Reply) -> Vec<Reply> {
    let Reply::Array(items) = reply else { panic!("{reply:?}") };
    items
}

#[track_caller]
fn text(reply: Reply) -> Vec<u8> {
    let Reply::Text(text) = reply else { panic!("{reply:?}") };
    text
}

type Contents = BTreeMap<Vec<u8>, (String, bool, Vec<Reply>)>;

/// Each key with its type, whether it expires, and its value.
fn contents(redis: &mut Redis) -> Contents {
    let keys = Vec::from_iter(items(patiently(redis, [words("KEYS *")]).remove(0)).into_iter().map(text));
    let on = |key: &Vec<u8>, command: &str| {
        Vec::from_iter(words(command).into_iter().map(|word| if word == b"_" { key.clone() } else { word }))
    };
    let kinds = patiently(redis, keys.iter().map(|key| on(key, "TYPE _"))).into_iter();
    let kinds =
        Vec::from_iter(kinds.map(|it| if let Reply::Status(kind) = it { kind } else { panic!("{it:?}") }));
    let lives = patiently(redis, keys.iter().map(|key| on(key, "TTL _")));
    let read = |(key, kind): (_, &String)| match &kind[..] {
        "list" => on(key, "LRANGE _ 0 -1"),
        "set" => on(key, "SMEMBERS _"),
        "zset" => on(key, "ZRANGE _ 0 -1 WITHSCORES"),
        "hash" => on(key, "HGETALL _"),
        "stream" => on(key, "XINFO STREAM _ FULL COUNT 0"),
        _ => on(key, "MGET _"),
    };
    let values = patiently(redis, keys.iter().zip(&kinds).map(read));
    let described = kinds.into_iter().zip(lives).zip(values).map(|((kind, life), value)| {
        let value = comparable(&kind, items(value));
        (kind, life != Reply::Integer(-1), value)
    });
    keys.into_iter().zip(described).collect()
}

/// Without what servers may differ in: some orders, the spelling of scores, and a stream's times and inner counts.
fn comparable(kind: &str, value: Vec<Reply>) -> Vec<Reply> {
    let sorted = |width| {
        let mut parts = Vec::from_iter(value.chunks(width));
        parts.sort_by_cached_key(|part| text(part[0].clone()));
        parts.concat()
    };
    let bits =
        |score: &Reply| String::from_utf8(text(score.clone())).unwrap().parse::<f64>().unwrap().to_bits();
    let of_stream = |pair: &[Reply]| {
        let each = |change: fn(Vec<Reply>) -> Vec<Reply>| {
            Reply::Array(
                items(pair[1].clone()).into_iter().map(items).map(change).map(Reply::Array).collect(),
            )
        };
        match &text(pair[0].clone())[..] {
            b"length" | b"last-generated-id" | b"entries" | b"name" | b"last-delivered-id" => {
                Some(pair[1].clone())
            }
            b"groups" | b"consumers" => Some(each(|fields| comparable("stream", fields))),
            b"pending" => Some(each(|it| [&it[..it.len() - 2], &it[it.len() - 1..]].concat())),
            _ => None,
        }
    };
    match kind {
        "set" => sorted(1),
        "hash" => sorted(2),
        "zset" => {
            value.chunks(2).flat_map(|it| [it[0].clone(), Reply::Integer(bits(&it[1]) as i64)]).collect()
        }
        "stream" => value.chunks(2).filter_map(of_stream).collect(),
        _ => value,
    }
}

/// Keys of each type in each of its encodings, with words of each length and integers of each width.
fn specimens(largest: usize) -> Vec<Words> {
    let integers = (0..63).flat_map(|bit| [1i64 << bit, (1 << bit) - 1, -(1 << bit), !(1 << bit)]);
    let integers = Vec::from_iter(integers.map(|it| it.to_string()));
    let texts = [1, 63, 64, 122, 123, 125, 126, 253, 254, 4095, 4096, 16_377, 16_378, 16_379, 16_384]
        .map(|it| "t".repeat(it));
    let many = Vec::from_iter((0..largest).map(|it| format!("{it:040}")));
    let mut commands = vec![vec!["SET".into(), vec![0, 0xff, b'\n'], Vec::new()]];
    for (name, members) in
        [&integers[..3], &integers[..100], &integers, &texts[..3], &texts, &many].iter().enumerate()
    {
        for (at, member) in members.iter().enumerate() {
            // Valkey 9.1.0 cannot read a word of this length in anybody else's stream.
            let is_portable = |command: &&str| member.len() != 16_378 || !command.starts_with('X');
            let score = ["-inf", "0.1", "-7", "1e300", "4294967296", "inf"][at % 6];
            let each = format!(
                "RPUSH l@ _,SADD s@ _,ZADD z@ {score} _,HSET h@ _ _,XADD x@ {}-{} f{} _",
                at + 1,
                at % 7,
                at % 5 / 4
            );
            commands.extend(
                each.replace('@', &name.to_string())
                    .replace('_', member)
                    .split(',')
                    .filter(is_portable)
                    .map(words),
            );
        }
    }
    let strings = integers.iter().step_by(5).chain(&texts).enumerate();
    commands.extend(strings.map(|(at, string)| words(&format!("SET v{at} {string}"))));
    let rest = "PEXPIREAT v1 9000000000000,PEXPIREAT z5 9000000000001,XDEL x2 2-1 150-2,XGROUP CREATE x2 g 0,\
                XGROUP CREATE x2 idle $,XREADGROUP GROUP g ada COUNT 5 STREAMS x2 >,XACK x2 g 3-2,\
                XREADGROUP GROUP g bob COUNT 2 STREAMS x2 >,XCLAIM x2 g bob 0 4-3,XDEL x2 5-4,XGROUP CREATE empty g $ MKSTREAM";
    commands.into_iter().chain(rest.split(',').map(words)).collect()
}

/// Writes of many kinds on few keys. Most would show if they were lost, repeated or out of order. In a kind, `#` stands
/// for a digit, and `|` for a comma that parts no commands.
fn traffic(seed: u64, count: usize) -> Vec<Words> {
    let kinds = "INCRBY n# #;APPEND t# #;SET t# #;SET t# # EX 900#;SETEX t# 900# #;PERSIST t#;EXPIRE n# 900#;DEL t# l#;\
                 MSET t# # n# #;RENAME t# t#;GETSET t# #;INCRBYFLOAT f# #.5;SETBIT b# ## 1;SETRANGE t# # x;\
                 RPUSH l# # #;LPOP l#;RPOPLPUSH l# l#;LTRIM l# 0 5#;SADD s# # ##;SPOP s#;SPOP s# 2;SUNIONSTORE s# s# s#;\
                 ZINCRBY z# # m#;ZPOPMIN z#;HINCRBY h# i# #;HINCRBYFLOAT h# f# #.25;HDEL h# i#;PUBLISH news #;\
                 XADD y# MAXLEN ~ 2# * f #;XGROUP CREATE y1 g 0 MKSTREAM;XADD y1 * g #,XREADGROUP GROUP g c# COUNT 2 STREAMS y1 >;\
                 MULTI,DECRBY n# 7,INCRBY n# 7,LPUSH l# #,EXEC;EVAL redis.call('RPUSH'|'l#'|redis.call('INCR'|'n#')) 0";
    let (kinds, mut dice) = (Vec::from_iter(kinds.split(';')), SmallRng::seed_from_u64(seed));
    let draw = |_| {
        let kind = kinds.choose(&mut dice).unwrap().chars();
        let commands =
            String::from_iter(kind.map(|it| if it == '#' { dice.random_range('1'..='9') } else { it }));
        Vec::from_iter(commands.split(',').map(|command| words(&command.replace('|', ","))))
    };
    (0..count).flat_map(draw).collect()
}

#[track_caller]
fn assert_same(ours: Contents, theirs: Contents) {
    if let Some(key) = ours.keys().chain(theirs.keys()).find(|&key| ours.get(key) != theirs.get(key)) {
        let [ours, theirs] = [&ours, &theirs].map(|it| format!("{:?}", it.get(key)));
        let same = ours
            .bytes()
            .zip(theirs.bytes())
            .take_while(|(one, other)| one == other)
            .count()
            .saturating_sub(100);
        panic!("{} differs:\n{:.500}\n{:.500}", key.escape_ascii(), &ours[same..], &theirs[same..]);
    }
}
