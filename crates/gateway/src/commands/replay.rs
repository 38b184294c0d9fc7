//! The commands of a gateway for `ppool follow`, which applies writes that Redis has already made.
//!
//! A write is **repeated** only if its words and its keys leave one result, in any server. Otherwise that is **copied**.

use std::sync::LazyLock;

use bytes::Bytes;
use client::{Database, Expiry, Update, VALUE_BYTES_MAX};
use foldhash::HashSet;
use types::{Order, SortedSet};

use crate::commands::{Action, Keys, Request, databases, hashes, sorted_sets, streams, strings};
use crate::draft::{Draft, Fixed};
use crate::resp::reply::Reply;
use crate::resp::words::{option_name, parse_integer};

/// What one [replay] may use.
const WORKSPACE_BYTES: usize = 64 << 20;

/// What HPEXPIRETIME says of such a field. For an absent one it says -2.
const NO_DEADLINE: i64 = -1;

/// These need no look at their words. A command that is new to the pool is copied until it is listed here.
static ALWAYS_REPEATED: LazyLock<HashSet<&str>> = LazyLock::new(|| NAMES.split(' ').collect());
const NAMES: &str = "\
    set setnx setex psetex getset getdel getex mset msetnx msetex append setrange incr decr incrby decrby \
    setbit bitfield bitop del unlink delifeq rename renamenx copy restore expire pexpire expireat pexpireat \
    persist hset hmset hsetnx hdel hincrby hexpireat hpexpireat hpersist hgetdel hsetex lpush rpush lpushx \
    rpushx lpop rpop lmpop lmove rpoplpush lset ltrim linsert lrem sadd srem smove sunionstore sinterstore \
    sdiffstore zadd zincrby zrem zpopmin zpopmax zmpop zdiffstore zremrangebyrank zremrangebyscore \
    zremrangebylex geoadd pfadd pfmerge xdel xsetid xgroup xack xackdel xdelex delex";

/// A command that has written to keys which it names.
pub struct Write(Manner);

/// What a write removes: some fields of a key, or else all of it.
#[derive(Clone)]
pub struct Removal {
    pub key: Bytes,
    fields: Vec<Bytes>,
}

enum Manner {
    Repeated(Request),
    /// The keys that it may have changed.
    Copied(Vec<Bytes>),
}

impl Write {
    /// The words come back if the pool does not know their keys. A script may have others than it names.
    pub fn new(database: Database, words: Vec<Bytes>) -> Result<Write, Vec<Bytes>> {
        let is_write = |request: &Request| {
            matches!(request.command.action, Action::Keyed { keys, writes: true, .. } if keys != Keys::Counted)
                && request.keys().next().is_some()
        };
        let Some(mut request) = Request::new(words.clone()).ok().filter(is_write) else { return Err(words) };
        databases::place(&mut request, database);
        let is_repeatable = make_repeatable(&mut request);
        let write = Write(Manner::Repeated(request));
        Ok(if is_repeatable { write } else { Write::copy_of(write.written_keys().cloned().collect()) })
    }

    /// One that has changed at most these keys, in a way that is not known.
    pub fn copy_of(keys: Vec<Bytes>) -> Write {
        Write(Manner::Copied(keys))
    }

    fn request(&self) -> Option<&Request> {
        if let Manner::Repeated(request) = &self.0 { Some(request) } else { None }
    }

    fn name(&self) -> &'static str {
        self.request().map_or("", |request| request.command.name)
    }

    pub fn is_copied(&self) -> bool {
        self.request().is_none()
    }

    pub fn keys(&self) -> impl Iterator<Item = &Bytes> {
        let copied = if let Manner::Copied(keys) = &self.0 { &keys[..] } else { &[] };
        self.request().into_iter().flat_map(Request::keys).chain(copied)
    }

    /// Without those that it only reads.
    pub fn written_keys(&self) -> impl Iterator<Item = &Bytes> {
        let (skipped, taken) = match self.name() {
            "sort" | "georadius" | "georadiusbymember" | "copy" => (1, 1),
            name if name.ends_with("store") || matches!(name, "bitop" | "pfmerge") => (0, 1),
            _ => (0, usize::MAX),
        };
        self.keys().skip(skipped).take(taken)
    }

    /// Whether it leaves the same in its keys, whatever they have held.
    pub fn is_blind(&self) -> bool {
        matches!(self.name(), "del" | "unlink" | "mset" | "setex" | "psetex") || self.as_put().is_some()
    }

    /// `None` unless Redis sends such a write when a key or some fields expire.
    pub fn as_removal(&self) -> Option<Removal> {
        match (self.name(), &self.request()?.words[1..]) {
            ("del" | "unlink", [key]) => Some(Removal { key: key.clone(), fields: Vec::new() }),
            ("hdel", [key, fields @ ..]) => Some(Removal { key: key.clone(), fields: fields.to_vec() }),
            _ => None,
        }
    }

    /// The value and the expiry, if it is a plain SET.
    pub fn as_put(&self) -> Option<(&Bytes, Expiry)> {
        let Request { command, words, .. } = self.request()?;
        let value = words.get(2).filter(|value| command.name == "set" && value.len() <= VALUE_BYTES_MAX)?;
        Some((value, strings::plain_set(words, 0)?))
    }
}

/// Says whether the request now has one result only.
fn make_repeatable(Request { command, words, .. }: &mut Request) -> bool {
    let has = |words: &[Bytes], option: &[u8]| words.iter().any(|word| word.eq_ignore_ascii_case(option));
    match command.name {
        "xadd" | "xtrim" => make_exact(words),
        // As Redis passes it on, it does not depend on the time.
        "xclaim" => words[4] == "0" && has(&words[5..], b"time"),
        // A sum of three depends on their order, and servers differ in the product of infinity and zero.
        "zunionstore" | "zinterstore" => {
            let count = parse_integer(&words[2]).unwrap_or(0) as usize;
            let options = words[3..].get(count..).unwrap_or_default();
            !has(options, b"weights") && (count <= 2 || has(options, b"min") || has(options, b"max"))
        }
        // Servers differ in a range by members where the scores differ, and in odd limits.
        "zrangestore" => !has(&words[5..], b"bylex") && !has(&words[5..], b"limit"),
        name => ALWAYS_REPEATED.contains(name),
    }
}

/// Redis turns a rough trim into the exact one that it has made, but leaves its LIMIT there, which a replica ignores.
/// Says whether the trim and the id are exact.
fn make_exact(words: &mut Vec<Bytes>) -> bool {
    let mut at = 2;
    while let [option, rest @ ..] = &words[at.min(words.len())..] {
        match (&option_name(option)[..], rest.first().map(|word| &word[..])) {
            (b"maxlen" | b"minid", Some(b"~")) => return false,
            (b"maxlen" | b"minid", sign) => at += if sign == Some(b"=") { 3 } else { 2 },
            (b"nomkstream" | b"keepref" | b"delref" | b"acked", _) => at += 1,
            (b"limit", Some(_)) => drop(words.drain(at..at + 2)),
            _ => return !option.ends_with(b"*"),
        }
    }
    true
}

/// The keys of an update. As on a replica, none of them expires between two writes.
pub struct Replay<'a, 'b>(&'a mut Draft<'b>);

impl Replay<'_, '_> {
    pub fn contains(&self, key: &[u8]) -> bool {
        self.0.contains(key)
    }

    pub fn has_deadline(&self, key: &[u8]) -> bool {
        self.0.deadline_ms(key).is_some()
    }

    /// The number of fields of a hash in which some expire. For any other key it is 0.
    pub fn fields(&mut self, key: &[u8]) -> u64 {
        hashes::count_if_expiring(self.0, key)
    }

    /// Whether all that it names is absent, or has a deadline of at most `by_ms`.
    pub fn is_due(&mut self, Removal { key, fields }: &Removal, by_ms: u64) -> bool {
        if !self.contains(key) || self.0.deadline_ms(key).is_some_and(|ms| ms <= by_ms) {
            return true;
        } else if fields.is_empty() {
            return false;
        }
        let (name, count) = (databases::name_of(key), fields.len().to_string().into());
        let start = ["HPEXPIRETIME".into(), name, "FIELDS".into(), count];
        let mut question = Request::new([&start, &fields[..]].concat()).expect("it is well formed");
        databases::place(&mut question, Database::of(key).unwrap_or_default().0);
        let is_due =
            |time: &Reply| matches!(*time, Reply::Integer(ms) if ms != NO_DEADLINE && ms <= by_ms as i64);
        matches!(question.apply(self.0), Reply::Array(times) if times.iter().all(is_due))
    }

    fn has_one_result(&mut self, request: &Request) -> bool {
        let has_one_score = |set: &SortedSet| {
            let score = |rank: u64| {
                set.range(rank..rank + 1, Order::Ascending).map(|it| it.first().map(|&(_, score)| score))
            };
            Ok(set.len() < 2 || score(0)? == score(set.len() - 1)?)
        };
        let verdict = match request.command.name {
            // Which members lie between two others is defined only if all have one score.
            "zremrangebylex" => sorted_sets::read(self.0, &request.words[1], has_one_score),
            // Redis 6.2 keeps a deleted entry pending, and its successors drop it.
            "xclaim" => streams::claims::names_only_entries(self.0, &request.words),
            _ => Ok(true),
        };
        // If it cannot be read, the command says so.
        verdict.unwrap_or(true)
    }

    /// The error names the command, and has its reply.
    pub fn apply(&mut self, write: &Write) -> Result<(), String> {
        let request =
            write.request().filter(|it| self.has_one_result(it)).ok_or("it may have another result here")?;
        match request.apply(self.0).error_text() {
            // A run that lacks nodes goes on, to find all that it lacks.
            Some(text) if !self.0.is_void() => {
                Err(format!("{} was answered: {text}", request.command.name.to_uppercase()))
            }
            _ => Ok(()),
        }
    }
}

/// Runs `change` on `keys`, which are sorted and distinct. If it fails, nothing is written.
pub fn replay<T>(
    update: &mut Update,
    keys: &[Bytes],
    change: impl FnOnce(&mut Replay) -> Result<T, String>,
) -> Result<T, String> {
    let run = |draft: &mut Draft| {
        draft.keeps_expired = true;
        change(&mut Replay(draft)).inspect_err(|_| draft.discard_changes())
    };
    Draft::run(update, keys, &Fixed(WORKSPACE_BYTES), run)
        .unwrap_or_else(|_| Err("it reads too much for one atomic step".into()))
}

#[test]
fn only_a_write_with_one_result_is_repeated_and_of_others_only_the_target_is_copied() {
    let text = |words: &[Bytes]| String::from_utf8(words.join(&b' ')).unwrap();
    for (sent, expected) in [
        ("SET k v PXAT 5", "SET k v PXAT 5"),
        ("XADD k MAXLEN = 9 LIMIT 100 1-1 limit *", "XADD k MAXLEN = 9 1-1 limit *"),
        ("XADD k NOMKSTREAM ACKED MINID 3 LIMIT 5 4-1 f v", "XADD k NOMKSTREAM ACKED MINID 3 4-1 f v"),
        ("XTRIM k MINID = 2-0 limit 0", "XTRIM k MINID = 2-0"),
        ("XTRIM k MAXLEN ~ 9", "copy k"),
        ("XADD k 5-* f v", "copy k"),
        ("XCLAIM k g c 0 1-1 TIME 7 FORCE", "XCLAIM k g c 0 1-1 TIME 7 FORCE"),
        ("XCLAIM k g c 50 1-1", "copy k"),
        ("ZUNIONSTORE to 2 a b", "ZUNIONSTORE to 2 a b"),
        ("ZUNIONSTORE to 3 a b max", "copy to"),
        ("ZINTERSTORE to 3 a b c AGGREGATE MAX", "ZINTERSTORE to 3 a b c AGGREGATE MAX"),
        ("ZINTERSTORE to 2 a b WEIGHTS 0 1", "copy to"),
        ("GEOSEARCHSTORE to from FROMMEMBER m BYRADIUS 1 km COUNT 3 ANY", "copy to"),
        ("GEORADIUS from 1 1 1 km STOREDIST to", "copy to"),
        ("SORT from ALPHA STORE to", "copy to"),
        ("SPOP k", "copy k"),
        ("INCRBYFLOAT k 0.1", "copy k"),
        ("EVAL return 1 k", "unknown"),
        ("JSON.SET k . 1", "unknown"),
    ] {
        let found = match Write::new(Database::FIRST, sent.split(' ').map(Bytes::from).collect()) {
            Ok(Write(Manner::Repeated(request))) => text(&request.words),
            Ok(Write(Manner::Copied(keys))) => format!("copy {}", text(&keys)),
            Err(_) => "unknown".into(),
        };
        assert_eq!(found, expected);
    }
}
