//! The table of commands. To add one, write its function and give it a line here and in `docs/redis.md`.
//!
//! A command on keys is one function over a [`Draft`], whether it runs alone, folded with its
//! neighbours in a pipeline, or inside MULTI. It may run several times, so it touches nothing else.

pub mod acl;
mod algebra;
mod bits;
pub mod blocking;
mod bounded;
pub mod cluster;
mod collections;
mod conditions;
pub mod config;
pub mod databases;
mod dump;
mod events;
pub mod expiry;
mod field_expiry;
mod floats;
mod gaps;
mod geo;
pub mod hashes;
mod hyperloglog;
pub mod info;
pub mod inspect;
pub mod keyspace;
mod kill;
mod lcs;
mod lists;
pub mod local;
mod objects;
pub mod pubsub;
mod ranges;
pub mod replay;
pub mod rights;
mod scores;
pub mod scripts;
mod sets;
pub mod settings;
mod sort;
pub mod sorted_sets;
mod streams;
pub mod strings;
mod subcommand;
mod superseding;
pub mod tracking;
mod unsupported;

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use client::Database;
use types::End::{Back, Front};
use types::Order::{Ascending, Descending};

use self::algebra::Operation::{Difference, Intersection, Union};
use self::algebra::Output;
use self::blocking::{Form, Wait};
use self::expiry::Clock;
pub use self::gaps::check_supported;
use self::geo::search::{Operands, search};
use self::ranges::By;
use self::rights::{PLAIN, Scope};
use self::scripts::{Binding, Naming};
pub use self::subcommand::{bad_subcommand, check_subcommand};
use crate::draft::Draft;
use crate::lua::script_cache::CacheDraft;
use crate::pubsub::message::Kind;
use crate::resp::reply::{self, Answer, Listing, REPLY_BYTES_MAX, Reply};
use crate::resp::words::{WORD_OVERHEAD_BYTES, lowercase, parse_integer};
use crate::stats::activity::Label;
use crate::store::session::Session;
use crate::store::{Access, Needs};
use crate::tracker::Trail;

/// `words[0]` is the command's name, and the number of words suits its arity.
type OnKeys = fn(draft: &mut Draft, words: &[Bytes]) -> Answer;
type OnSession = fn(session: &mut Session, words: &[Bytes]) -> Answer;
/// `None` if these words do not ask to wait, or are bad.
type Waits = fn(words: &[Bytes]) -> Option<Wait>;

pub struct Command {
    pub name: &'static str,
    /// As in Redis: the number of words, name included, or if negative the least number.
    pub arity: i64,
    pub action: Action,
    waits: Option<Waits>,
    /// It may change how the commands behind it are admitted: their user, rights, database, functions or tracking.
    pub switches: bool,
}

#[derive(Clone, Copy)]
pub enum Action {
    Keyed {
        keys: Keys,
        writes: bool,
        run: Run,
    },
    /// Answered without the pool.
    Local(OnSession),
    /// SCRIPT.
    Scripts,
    /// FUNCTION.
    Functions,
    Keyspace(keyspace::Walk),
    Publish,
    Multi,
    Exec,
    Discard,
    Watch,
    Unwatch,
    Reset,
}

#[derive(Clone, Copy)]
pub enum Run {
    Function(OnKeys),
    /// The one that the request is [bound](Request::bind) to.
    Script(Naming),
}

/// Which arguments are keys.
#[derive(Clone, Copy, PartialEq)]
pub enum Keys {
    First,
    /// The one after a subcommand.
    Second,
    /// All but the first, which names an operation.
    FromSecond,
    FirstTwo,
    /// As in COPY: the same, but the second may be of another database.
    Copied,
    /// As in MOVE: the first, and the same name in another database, which is added to the words.
    Moved,
    /// The last is a timeout.
    AllButLast,
    /// The first says how many of those after it are keys.
    Numbered,
    /// A timeout, and then as [`Numbered`](Keys::Numbered).
    NumberedSecond,
    /// A key, and then as [`Numbered`](Keys::Numbered).
    FirstAndNumbered,
    /// The first says how many pairs of a key and a value follow.
    NumberedPairs,
    /// As in SORT: the first, and the one after the option STORE if it has that. Its patterns lead to others.
    Sorted {
        stores: bool,
    },
    /// As in GEORADIUS: the same, or after STOREDIST. The options begin at this place.
    FirstAndRadiusStore {
        options: usize,
    },
    /// As in EVAL: the third word says how many of those after it are keys.
    Counted,
    /// As in XREAD: the first half of those after the option STREAMS.
    Streams,
    /// Every `step`th.
    Every {
        step: usize,
    },
}

const fn command(name: &'static str, arity: i64, action: Action) -> Command {
    Command { name, arity, action, waits: None, switches: false }
}

const fn read(name: &'static str, arity: i64, run: OnKeys) -> Command {
    command(name, arity, Action::Keyed { keys: Keys::First, writes: false, run: Run::Function(run) })
}

const fn write(name: &'static str, arity: i64, run: OnKeys) -> Command {
    command(name, arity, Action::Keyed { keys: Keys::First, writes: true, run: Run::Function(run) })
}

const fn script(name: &'static str, writes: bool, naming: Naming) -> Command {
    command(name, -3, Action::Keyed { keys: Keys::Counted, writes, run: Run::Script(naming) })
}

impl Command {
    fn is_about_channels(&self) -> bool {
        ["subscribe", "publish", "pubsub"].iter().any(|end| self.name.ends_with(end))
    }

    /// Anybody may send it, whatever the rules say.
    pub fn needs_no_login(&self) -> bool {
        matches!(self.name, "auth" | "hello" | "quit" | "reset")
    }

    const fn switching(mut self) -> Command {
        self.switches = true;
        self
    }

    const fn blocking(mut self, waits: Waits) -> Command {
        self.waits = Some(waits);
        self
    }

    const fn on_keys(self, step: usize) -> Command {
        self.with_keys(Keys::Every { step })
    }

    const fn with_keys(mut self, which: Keys) -> Command {
        if let Action::Keyed { keys, .. } = &mut self.action {
            *keys = which;
        }
        self
    }
}

pub static COMMANDS: &[Command] = &[
    read("get", 2, strings::get),
    write("set", -3, strings::set),
    write("setnx", 3, strings::set_if_absent),
    write("setex", 4, |draft, words| strings::set_expiring(draft, words, Clock::SECONDS)),
    write("psetex", 4, |draft, words| strings::set_expiring(draft, words, Clock::MILLISECONDS)),
    write("getset", 3, strings::get_and_set),
    write("getdel", 2, strings::get_and_delete),
    write("getex", -2, strings::get_and_expire),
    read("mget", -2, strings::get_many).on_keys(1),
    write("mset", -3, strings::set_many).on_keys(2),
    write("msetnx", -3, strings::set_if_absent).on_keys(2),
    write("msetex", -4, strings::set_many_expiring).with_keys(Keys::NumberedPairs),
    write("append", 3, strings::append),
    read("strlen", 2, strings::length),
    read("getrange", 4, strings::get_range),
    read("substr", 4, strings::get_range),
    write("setrange", 4, strings::set_range),
    write("incr", 2, strings::increment),
    write("decr", 2, strings::increment),
    write("incrby", 3, strings::increment),
    write("decrby", 3, strings::increment),
    write("incrbyfloat", 3, strings::increment_float),
    write("increx", -2, bounded::increment),
    read("digest", 2, conditions::digest),
    read("lcs", -3, lcs::lcs).with_keys(Keys::FirstTwo),
    read("getbit", 3, bits::get),
    write("setbit", 4, bits::set),
    read("bitcount", -2, bits::count),
    read("bitpos", -3, bits::position),
    write("bitfield", -2, bits::fields),
    read("bitfield_ro", -2, bits::read_fields),
    write("bitop", -4, bits::combine).with_keys(Keys::FromSecond),
    write("del", -2, strings::delete).on_keys(1),
    write("unlink", -2, strings::delete).on_keys(1),
    write("delifeq", 3, conditions::delete_if_equal),
    write("delex", -2, conditions::delete_if),
    read("exists", -2, strings::exists).on_keys(1),
    read("touch", -2, strings::exists).on_keys(1),
    read("type", 2, objects::kind),
    read("memory", -3, objects::memory_usage).with_keys(Keys::Second),
    read("object", -2, objects::object).with_keys(Keys::Second),
    write("rename", 3, strings::rename).on_keys(1),
    write("renamenx", 3, strings::rename_if_absent).on_keys(1),
    write("copy", -3, databases::copy).with_keys(Keys::Copied),
    write("move", 3, databases::move_key).with_keys(Keys::Moved),
    read("dump", 2, dump::dump),
    write("restore", -4, dump::restore),
    write("expire", -3, |draft, words| expiry::expire(draft, words, Clock::SECONDS)),
    write("pexpire", -3, |draft, words| expiry::expire(draft, words, Clock::MILLISECONDS)),
    write("expireat", -3, |draft, words| expiry::expire(draft, words, Clock::UNIX_SECONDS)),
    write("pexpireat", -3, |draft, words| expiry::expire(draft, words, Clock::UNIX_MILLISECONDS)),
    read("ttl", 2, |draft, words| expiry::tell(draft, words, Clock::SECONDS)),
    read("pttl", 2, |draft, words| expiry::tell(draft, words, Clock::MILLISECONDS)),
    read("expiretime", 2, |draft, words| expiry::tell(draft, words, Clock::UNIX_SECONDS)),
    read("pexpiretime", 2, |draft, words| expiry::tell(draft, words, Clock::UNIX_MILLISECONDS)),
    write("persist", 2, expiry::persist),
    write("hset", -4, hashes::set),
    write("hmset", -4, |draft, words| hashes::set(draft, words).map(|_| Reply::OK)),
    write("hsetnx", 4, hashes::set_if_absent),
    write("hdel", -3, hashes::delete),
    write("hincrby", 4, hashes::increment),
    write("hincrbyfloat", 4, hashes::increment_float),
    read("hget", 3, hashes::get),
    read("hmget", -3, hashes::get_many),
    read("hgetall", 2, hashes::get_all),
    read("hkeys", 2, hashes::names),
    read("hvals", 2, hashes::values),
    read("hlen", 2, hashes::count),
    read("hexists", 3, hashes::exists),
    read("hstrlen", 3, hashes::length),
    read("hscan", -3, hashes::scan),
    read("hrandfield", -2, hashes::sample),
    write("hexpire", -6, |draft, words| field_expiry::expire(draft, words, Clock::SECONDS)),
    write("hpexpire", -6, |draft, words| field_expiry::expire(draft, words, Clock::MILLISECONDS)),
    write("hexpireat", -6, |draft, words| field_expiry::expire(draft, words, Clock::UNIX_SECONDS)),
    write("hpexpireat", -6, |draft, words| field_expiry::expire(draft, words, Clock::UNIX_MILLISECONDS)),
    read("httl", -5, |draft, words| field_expiry::tell(draft, words, Clock::SECONDS)),
    read("hpttl", -5, |draft, words| field_expiry::tell(draft, words, Clock::MILLISECONDS)),
    read("hexpiretime", -5, |draft, words| field_expiry::tell(draft, words, Clock::UNIX_SECONDS)),
    read("hpexpiretime", -5, |draft, words| field_expiry::tell(draft, words, Clock::UNIX_MILLISECONDS)),
    write("hpersist", -5, field_expiry::persist),
    write("hgetex", -5, field_expiry::get_and_expire),
    write("hgetdel", -5, field_expiry::get_and_delete),
    write("hsetex", -6, field_expiry::set_and_expire),
    write("lpush", -3, |draft, words| lists::push(draft, words, Front)),
    write("rpush", -3, |draft, words| lists::push(draft, words, Back)),
    write("lpushx", -3, |draft, words| lists::push_if_present(draft, words, Front)),
    write("rpushx", -3, |draft, words| lists::push_if_present(draft, words, Back)),
    write("lpop", -2, |draft, words| lists::pop(draft, words, Front)),
    write("rpop", -2, |draft, words| lists::pop(draft, words, Back)),
    write("lmpop", -4, lists::pop_any).with_keys(Keys::Numbered),
    write("lmove", 5, lists::move_element).with_keys(Keys::FirstTwo),
    write("rpoplpush", 3, lists::move_element).with_keys(Keys::FirstTwo),
    write("lset", 4, lists::set),
    write("ltrim", 4, lists::trim),
    write("linsert", 5, lists::insert),
    write("lrem", 4, lists::remove),
    read("llen", 2, lists::length),
    read("lindex", 3, lists::get),
    read("lrange", 4, lists::range),
    read("lpos", -3, lists::find),
    write("sadd", -3, sets::add),
    write("srem", -3, sets::remove),
    write("spop", -2, sets::pop),
    write("smove", 4, sets::move_member).with_keys(Keys::FirstTwo),
    read("scard", 2, sets::count),
    read("sismember", 3, sets::contains),
    read("smismember", -3, sets::contains_each),
    read("smembers", 2, sets::members),
    read("srandmember", -2, sets::sample),
    read("sscan", -3, sets::scan),
    read("sunion", -2, |draft, words| algebra::list_sets(draft, words, Union)).on_keys(1),
    read("sinter", -2, |draft, words| algebra::list_sets(draft, words, Intersection)).on_keys(1),
    read("sdiff", -2, |draft, words| algebra::list_sets(draft, words, Difference)).on_keys(1),
    write("sunionstore", -3, |draft, words| algebra::store_sets(draft, words, Union)).on_keys(1),
    write("sinterstore", -3, |draft, words| algebra::store_sets(draft, words, Intersection)).on_keys(1),
    write("sdiffstore", -3, |draft, words| algebra::store_sets(draft, words, Difference)).on_keys(1),
    read("sintercard", -3, |draft, words| algebra::count_sets(draft, words, Intersection))
        .with_keys(Keys::Numbered),
    read("sunioncard", -3, |draft, words| algebra::count_sets(draft, words, Union)).with_keys(Keys::Numbered),
    read("sdiffcard", -3, |draft, words| algebra::count_sets(draft, words, Difference))
        .with_keys(Keys::Numbered),
    write("zadd", -4, |draft, words| sorted_sets::add(draft, words, false)),
    write("zincrby", 4, |draft, words| sorted_sets::add(draft, words, true)),
    write("zrem", -3, sorted_sets::remove),
    write("zpopmin", -2, |draft, words| sorted_sets::pop(draft, words, Ascending)),
    write("zpopmax", -2, |draft, words| sorted_sets::pop(draft, words, Descending)),
    write("zmpop", -4, sorted_sets::pop_any).with_keys(Keys::Numbered),
    read("zcard", 2, sorted_sets::count),
    read("zscore", 3, sorted_sets::score),
    read("zmscore", -3, sorted_sets::score_each),
    read("zrank", -3, |draft, words| sorted_sets::rank(draft, words, Ascending)),
    read("zrevrank", -3, |draft, words| sorted_sets::rank(draft, words, Descending)),
    read("zrandmember", -2, sorted_sets::sample),
    read("zscan", -3, sorted_sets::scan),
    read("zrange", -4, ranges::list),
    read("zrevrange", -4, |draft, words| ranges::list_by(draft, words, By::Rank, Descending)),
    read("zrangebyscore", -4, |draft, words| ranges::list_by(draft, words, By::Score, Ascending)),
    read("zrevrangebyscore", -4, |draft, words| ranges::list_by(draft, words, By::Score, Descending)),
    read("zrangebylex", -4, |draft, words| ranges::list_by(draft, words, By::Member, Ascending)),
    read("zrevrangebylex", -4, |draft, words| ranges::list_by(draft, words, By::Member, Descending)),
    write("zrangestore", -5, ranges::store).with_keys(Keys::FirstTwo),
    read("zcount", 4, |draft, words| ranges::count(draft, words, By::Score)),
    read("zlexcount", 4, |draft, words| ranges::count(draft, words, By::Member)),
    write("zremrangebyrank", 4, |draft, words| ranges::remove(draft, words, By::Rank)),
    write("zremrangebyscore", 4, |draft, words| ranges::remove(draft, words, By::Score)),
    write("zremrangebylex", 4, |draft, words| ranges::remove(draft, words, By::Member)),
    read("zunion", -3, |draft, words| algebra::sorted(draft, words, Union, Output::Listed))
        .with_keys(Keys::Numbered),
    read("zinter", -3, |draft, words| algebra::sorted(draft, words, Intersection, Output::Listed))
        .with_keys(Keys::Numbered),
    read("zdiff", -3, |draft, words| algebra::sorted(draft, words, Difference, Output::Listed))
        .with_keys(Keys::Numbered),
    read("zintercard", -3, |draft, words| algebra::sorted(draft, words, Intersection, Output::Counted))
        .with_keys(Keys::Numbered),
    write("zunionstore", -4, |draft, words| algebra::sorted(draft, words, Union, Output::Stored))
        .with_keys(Keys::FirstAndNumbered),
    write("zinterstore", -4, |draft, words| algebra::sorted(draft, words, Intersection, Output::Stored))
        .with_keys(Keys::FirstAndNumbered),
    write("zdiffstore", -4, |draft, words| algebra::sorted(draft, words, Difference, Output::Stored))
        .with_keys(Keys::FirstAndNumbered),
    write("blpop", -3, |draft, words| blocking::pop_element(draft, words, Front))
        .with_keys(Keys::AllButLast)
        .blocking(|words| Form::Keys.on_lists(words)),
    write("brpop", -3, |draft, words| blocking::pop_element(draft, words, Back))
        .with_keys(Keys::AllButLast)
        .blocking(|words| Form::Keys.on_lists(words)),
    write("blmove", 6, blocking::move_element)
        .with_keys(Keys::FirstTwo)
        .blocking(|words| Form::Move.on_lists(words)),
    write("brpoplpush", 4, blocking::move_element)
        .with_keys(Keys::FirstTwo)
        .blocking(|words| Form::Move.on_lists(words)),
    write("blmpop", -5, blocking::pop_elements)
        .with_keys(Keys::NumberedSecond)
        .blocking(|words| Form::Numbered.on_lists(words)),
    write("bzpopmin", -3, |draft, words| blocking::pop_member(draft, words, Ascending))
        .with_keys(Keys::AllButLast)
        .blocking(|words| Form::Keys.on_sorted_sets(words)),
    write("bzpopmax", -3, |draft, words| blocking::pop_member(draft, words, Descending))
        .with_keys(Keys::AllButLast)
        .blocking(|words| Form::Keys.on_sorted_sets(words)),
    write("bzmpop", -5, blocking::pop_members)
        .with_keys(Keys::NumberedSecond)
        .blocking(|words| Form::Numbered.on_sorted_sets(words)),
    write("geoadd", -5, geo::add),
    read("geopos", -2, geo::positions),
    read("geohash", -2, geo::hashes),
    read("geodist", -4, geo::distance),
    read("geosearch", -7, |draft, words| search(draft, words, Operands::Key, false)),
    write("geosearchstore", -8, |draft, words| search(draft, words, Operands::TargetAndKey, true))
        .with_keys(Keys::FirstTwo),
    write("georadius", -6, |draft, words| search(draft, words, Operands::AroundPlace, true))
        .with_keys(Keys::FirstAndRadiusStore { options: 6 }),
    write("georadiusbymember", -5, |draft, words| search(draft, words, Operands::AroundMember, true))
        .with_keys(Keys::FirstAndRadiusStore { options: 5 }),
    read("georadius_ro", -6, |draft, words| search(draft, words, Operands::AroundPlace, false)),
    read("georadiusbymember_ro", -5, |draft, words| search(draft, words, Operands::AroundMember, false)),
    write("pfadd", -2, hyperloglog::add),
    read("pfcount", -2, hyperloglog::count).on_keys(1),
    write("pfmerge", -2, hyperloglog::merge).on_keys(1),
    write("xadd", -5, streams::entries::add),
    write("xtrim", -4, streams::entries::trim),
    write("xdel", -3, streams::entries::remove),
    write("xdelex", -5, |draft, words| streams::entries::remove_each(draft, words, None)),
    write("xackdel", -6, |draft, words| streams::entries::remove_each(draft, words, Some(&words[2]))),
    write("xsetid", -3, streams::entries::set_history),
    read("xlen", 2, streams::entries::length),
    read("xrange", -4, |draft, words| streams::entries::range(draft, words, Ascending)),
    read("xrevrange", -4, |draft, words| streams::entries::range(draft, words, Descending)),
    read("xread", -4, streams::reads::read_each).with_keys(Keys::Streams).blocking(streams::reads::wait),
    write("xreadgroup", -7, streams::reads::read_each)
        .with_keys(Keys::Streams)
        .blocking(streams::reads::wait),
    write("xgroup", -2, streams::groups::manage).with_keys(Keys::Second),
    write("xack", -4, streams::groups::acknowledge),
    read("xpending", -3, streams::groups::pending),
    write("xclaim", -6, streams::claims::claim),
    write("xautoclaim", -6, streams::claims::claim_from),
    read("xinfo", -2, streams::info::info).with_keys(Keys::Second),
    write("sort", -2, |draft, words| sort::sort(draft, words, true)).with_keys(Keys::Sorted { stores: true }),
    read("sort_ro", -2, |draft, words| sort::sort(draft, words, false))
        .with_keys(Keys::Sorted { stores: false }),
    script("eval", true, Naming::Source),
    script("evalsha", true, Naming::Digest),
    script("eval_ro", false, Naming::Source),
    script("evalsha_ro", false, Naming::Digest),
    command("script", -2, Action::Scripts),
    script("fcall", true, Naming::Function),
    script("fcall_ro", false, Naming::Function),
    command("function", -2, Action::Functions).switching(),
    command(
        "subscribe",
        -2,
        Action::Local(|session, words| pubsub::subscribe(session, words, Kind::Channel)),
    ),
    command(
        "psubscribe",
        -2,
        Action::Local(|session, words| pubsub::subscribe(session, words, Kind::Pattern)),
    ),
    command("ssubscribe", -2, Action::Local(|session, words| pubsub::subscribe(session, words, Kind::Shard))),
    command(
        "unsubscribe",
        -1,
        Action::Local(|session, words| pubsub::unsubscribe(session, words, Kind::Channel)),
    ),
    command(
        "punsubscribe",
        -1,
        Action::Local(|session, words| pubsub::unsubscribe(session, words, Kind::Pattern)),
    ),
    command(
        "sunsubscribe",
        -1,
        Action::Local(|session, words| pubsub::unsubscribe(session, words, Kind::Shard)),
    ),
    command("publish", 3, Action::Publish),
    command("spublish", 3, Action::Publish),
    command("pubsub", -2, Action::Local(pubsub::inspect)),
    command("scan", -2, Action::Keyspace(keyspace::Walk::Page)),
    command("keys", 2, Action::Keyspace(keyspace::Walk::List)),
    command("randomkey", 1, Action::Keyspace(keyspace::Walk::Draw)),
    command("dbsize", 1, Action::Keyspace(keyspace::Walk::Count)),
    command("flushall", -1, Action::Keyspace(keyspace::Walk::Flush)),
    command("flushdb", -1, Action::Keyspace(keyspace::Walk::Flush)),
    command("multi", 1, Action::Multi),
    command("exec", 1, Action::Exec),
    command("discard", 1, Action::Discard),
    command("watch", -2, Action::Watch),
    command("unwatch", 1, Action::Unwatch),
    command("ping", -1, Action::Local(local::ping)),
    command("echo", 2, Action::Local(local::echo)),
    command("time", 1, Action::Local(local::time)),
    command("info", -1, Action::Local(info::info)),
    command("hello", -1, Action::Local(local::hello)).switching(),
    command("auth", -2, Action::Local(local::auth)).switching(),
    command("acl", -2, Action::Local(acl::acl)).switching(),
    command("role", 1, Action::Local(inspect::role)),
    command("wait", 3, Action::Local(local::wait)),
    command("waitaof", 4, Action::Local(local::wait_for_disks)),
    command("select", 2, Action::Local(databases::select)).switching(),
    command("client", -2, Action::Local(inspect::client)).switching(),
    command("slowlog", -2, Action::Local(inspect::slow_log)),
    command("hotkeys", -1, Action::Local(inspect::hot_keys)),
    command("config", -2, Action::Local(config::config)),
    command("command", -1, Action::Local(describe_commands)),
    command("cluster", -2, Action::Local(cluster::cluster)),
    command("readonly", 1, Action::Local(cluster::acknowledge)),
    command("readwrite", 1, Action::Local(cluster::acknowledge)),
    command("asking", 1, Action::Local(cluster::acknowledge)),
    command("reset", 1, Action::Reset).switching(),
    command("quit", -1, Action::Local(local::quit)),
];

/// No command that is answered without the pool needs more. Each word can cost work and memory in its reply.
const LOCAL_WORDS_MAX: usize = 128;
/// A user may have so many rules.
const ACL_WORDS_MAX: usize = 2048;

pub fn find(name: &[u8]) -> Option<&'static Command> {
    static BY_NAME: LazyLock<HashMap<&[u8], &Command, foldhash::fast::RandomState>> =
        LazyLock::new(|| COMMANDS.iter().map(|command| (command.name.as_bytes(), command)).collect());
    BY_NAME.get(&lowercase(name)[..]).copied()
}

/// The name of the command at a [`Label`]'s place in the table.
pub fn name_at(place: u8) -> Option<&'static str> {
    Some(COMMANDS.get(usize::from(place))?.name)
}

/// More than one command's description takes, in memory or on the wire.
const DESCRIPTION_BYTES: usize = 640;

fn describe_commands(_: &mut Session, words: &[Bytes]) -> Answer {
    let (subcommand, names) = words[1..].split_first().map_or((&b"info"[..], &[][..]), |(a, b)| (a, b));
    match (&lowercase(subcommand)[..], names) {
        (b"count", []) => Ok(Reply::Integer(COMMANDS.len() as i64)),
        (b"list", []) => Ok(Reply::Array(COMMANDS.iter().map(|command| Reply::bulk(command.name)).collect())),
        (b"docs", _) => Ok(Reply::Map(Vec::new())),
        (b"info", []) => {
            // All at once they are hundreds of small blocks, which take more memory than they are charged.
            let page = |places: Range<u64>| Ok(places.map(|at| describe(&COMMANDS[at as usize])).collect());
            Ok(Listing::reply(
                reply::Form::Array,
                COMMANDS.len() as u64,
                COMMANDS.len() * DESCRIPTION_BYTES,
                Arc::new(page),
            ))
        }
        (b"info", _) => {
            Ok(Reply::Array(names.iter().map(|name| find(name).map_or(Reply::Nil, describe)).collect()))
        }
        (b"getkeys", [_, ..]) => keys_of(names),
        _ => Err(subcommand::bad_subcommand(
            "command",
            subcommand,
            &["count", "list", "docs", "info", "getkeys"],
        )),
    }
}

/// Cluster clients ask this to route a command whose keys have no fixed place.
fn keys_of(words: &[Bytes]) -> Answer {
    find(&words[0]).ok_or(Reply::fixed_error("ERR Invalid command specified"))?;
    let bad_arity = |_| Reply::fixed_error("ERR Invalid number of arguments specified for command");
    let request = Request::new(words.to_vec()).map_err(bad_arity)?;
    let named = request.keys().take(if request.command.name == "move" { 1 } else { usize::MAX });
    match Vec::from_iter(named.map(databases::name_of).map(Reply::Bulk)) {
        _ if request.writes().is_none() => Err(Reply::fixed_error("ERR The command has no key arguments")),
        keys if keys.is_empty() && !request.is_script() => {
            Err(Reply::fixed_error("ERR Invalid arguments specified for command"))
        }
        keys => Ok(Reply::Array(keys)),
    }
}

/// Name, arity, flags, and the first key, last key and step. The four later fields of Redis 7 are empty.
fn describe(command: &Command) -> Reply {
    let (flags, positions) = match command.action {
        Action::Keyed { keys, writes, .. } => {
            let access = if writes { "write" } else { "readonly" };
            let last = if command.arity > 0 { command.arity - 1 } else { -1 };
            match keys {
                Keys::First | Keys::Moved | Keys::Sorted { stores: false } => (vec![access], [1; 3]),
                Keys::Second => (vec![access], [2, 2, 1]),
                Keys::FromSecond => (vec![access], [2, -1, 1]),
                Keys::FirstTwo | Keys::Copied => (vec![access], [1, 2, 1]),
                Keys::Every { step } => (vec![access], [1, last, step as i64]),
                Keys::AllButLast => (vec![access], [1, -2, 1]),
                Keys::Numbered | Keys::NumberedSecond | Keys::NumberedPairs | Keys::Streams => {
                    (vec![access, "movablekeys"], [0; 3])
                }
                Keys::FirstAndNumbered | Keys::Sorted { stores: true } | Keys::FirstAndRadiusStore { .. } => {
                    (vec![access, "movablekeys"], [1; 3])
                }
                Keys::Counted => (vec!["movablekeys"], [0; 3]),
            }
        }
        Action::Watch => (Vec::new(), [1, -1, 1]),
        _ if command.name == "spublish" => (vec!["pubsub"], [1; 3]),
        _ if matches!(command.name, "ssubscribe" | "sunsubscribe") => (vec!["pubsub"], [1, -1, 1]),
        _ if command.is_about_channels() => (vec!["pubsub"], [0; 3]),
        _ => (Vec::new(), [0; 3]),
    };
    let flags = flags.into_iter().chain(command.waits.map(|_| "blocking"));
    let flags = Reply::Array(flags.map(Reply::Status).collect());
    let fields = [Reply::bulk(command.name), Reply::Integer(command.arity), flags].into_iter();
    let empty = std::iter::repeat_n(Reply::Array(Vec::new()), 4);
    Reply::Array(fields.chain(positions.map(Reply::Integer)).chain(empty).collect())
}

/// A known command with the right number of words. Its keys are [as they are stored](databases).
#[derive(Clone)]
pub struct Request {
    pub command: &'static Command,
    pub words: Vec<Bytes>,
    /// Present once a script has been [bound](Request::bind).
    pub binding: Option<Binding>,
    /// Only a script may have one.
    pub scope: Option<Arc<Scope>>,
    /// Present if its connection tracks keys, and must know which it has read or written.
    pub trail: Option<Arc<Trail>>,
}

impl Request {
    pub fn new(words: Vec<Bytes>) -> Result<Request, Reply> {
        let command = find(&words[0]).ok_or_else(|| unsupported::error(&words))?;
        let count = words.len() as i64;
        if matches!(command.action, Action::Local(_) | Action::Scripts | Action::Functions)
            && words.len() > if command.name == "acl" { ACL_WORDS_MAX } else { LOCAL_WORDS_MAX }
            && !command.is_about_channels()
        {
            Err(Reply::wrong_arity(command.name))
        } else if count == command.arity || (command.arity < 0 && count >= -command.arity) {
            let mut request = Request { command, words, binding: None, scope: None, trail: None };
            databases::place_new(&mut request);
            Ok(request)
        } else {
            Err(Reply::wrong_arity(command.name))
        }
    }

    /// Settles which script it runs, unless it runs none or that has been settled.
    pub fn bind(&mut self, cache: &mut CacheDraft) {
        if let Action::Keyed { run: Run::Script(naming), .. } = self.command.action {
            self.binding.get_or_insert_with(|| scripts::bind(cache, naming, &self.words));
        }
    }

    /// The same outside a transaction, where the cache changes at once.
    pub fn bound(mut self) -> Request {
        if self.is_script() {
            let mut cache = CacheDraft::default();
            self.bind(&mut cache);
            cache.commit();
        }
        self
    }

    pub fn keys(&self) -> impl Iterator<Item = &Bytes> {
        let words = &self.words[..];
        // With a bad number it names no keys, and fails before it looks at any.
        let numbered = |place: usize| {
            let count = parse_integer(&words[place]).and_then(|count| usize::try_from(count).ok());
            count.and_then(|count| words[place + 1..].get(..count)).unwrap_or_default()
        };
        let keys = if let Action::Keyed { keys, .. } = self.command.action { Some(keys) } else { None };
        let (run, step, before) = match keys {
            Some(Keys::First | Keys::Sorted { stores: false }) => (&words[1..2], 1, None),
            Some(Keys::Second) => (&words[2..words.len().min(3)], 1, None),
            Some(Keys::FromSecond) => (&words[2..], 1, None),
            Some(Keys::FirstTwo | Keys::Copied) => (&words[1..3], 1, None),
            Some(Keys::Moved) => (&words[1..], 2, None),
            Some(Keys::Numbered) => (numbered(1), 1, None),
            Some(Keys::NumberedPairs) => (strings::numbered_pairs(words).unwrap_or_default().0, 2, None),
            Some(Keys::FirstAndNumbered) => (numbered(2), 1, Some(&words[1])),
            Some(Keys::Sorted { stores: true }) => {
                (sort::target(words).map_or(&[][..], std::slice::from_ref), 1, Some(&words[1]))
            }
            Some(Keys::AllButLast) => (&words[1..words.len() - 1], 1, None),
            Some(Keys::FirstAndRadiusStore { options }) => (
                geo::search::target(&words[options..]).map_or(&[][..], std::slice::from_ref),
                1,
                Some(&words[1]),
            ),
            Some(Keys::Counted | Keys::NumberedSecond) => (numbered(2), 1, None),
            Some(Keys::Streams) => (streams::reads::keys_and_places(words).0, 1, None),
            Some(Keys::Every { step }) => (&words[1..], step, None),
            None => (&words[..0], 1, None),
        };
        before.into_iter().chain(run.iter().step_by(step))
    }

    /// With those of a WATCH.
    pub fn all_keys(&self) -> impl Iterator<Item = &Bytes> {
        let watched = if matches!(self.command.action, Action::Watch) { &self.words[1..] } else { &[] };
        self.keys().chain(watched)
    }

    /// Of its command in [`COMMANDS`].
    pub fn place(&self) -> u8 {
        COMMANDS.element_offset(self.command).expect("every command is in the table") as u8
    }

    pub fn label(&self) -> Label {
        Label::new(self.place(), self.keys().next().map(|key| &key[..]))
    }

    /// `None` also if it may wait, for then it shares its turn with no other command.
    pub fn only_key(&self) -> Option<&Bytes> {
        let mut keys = self.keys();
        keys.next().filter(|_| keys.next().is_none() && self.wait().is_none())
    }

    #[inline]
    pub fn wait(&self) -> Option<Wait> {
        self.command.waits?(&self.words)
    }

    /// `None` if it names no keys.
    pub fn writes(&self) -> Option<bool> {
        if let Action::Keyed { writes, .. } = self.command.action { Some(writes) } else { None }
    }

    /// Whether it reads one key, which is its first argument, and its reply does not show the time. Only such reads
    /// may overlap and still seem to be in order.
    pub fn is_timeless_read(&self) -> bool {
        let is_read = matches!(
            self.command.action,
            Action::Keyed { keys: Keys::First | Keys::Every { .. } | Keys::Sorted { .. }, writes: false, .. }
        );
        is_read
            && self.only_key().is_some()
            && !self.may_use_other_keys()
            && !matches!(self.command.name, "ttl" | "pttl" | "httl" | "hpttl" | "xpending")
    }

    /// Whether it may look at what a key holds, or at its deadline. If none does, a transaction fetches no values.
    pub fn reads_values(&self) -> bool {
        let is_blind = match self.command.name {
            "set" => strings::plain_set(&self.words, 0).is_some(),
            name => {
                matches!(name, "setex" | "psetex" | "mset" | "msetnx" | "del" | "unlink" | "exists" | "touch")
            }
        };
        self.writes().is_some() && !is_blind
    }

    pub fn is_script(&self) -> bool {
        matches!(self.command.action, Action::Keyed { keys: Keys::Counted, .. })
    }

    pub fn is_function(&self) -> bool {
        matches!(self.command.action, Action::Keyed { run: Run::Script(Naming::Function), .. })
    }

    /// Whether it may use keys that it does not name. It then answers [`Reply::Deferred`] for want of one, and no command
    /// on another tag may overlap with it. Each way of naming keys must say so here.
    pub fn may_use_other_keys(&self) -> bool {
        let Action::Keyed { keys, .. } = self.command.action else { return false };
        match keys {
            Keys::Counted => true,
            Keys::Sorted { .. } => sort::has_patterns(&self.words),
            Keys::First
            | Keys::Second
            | Keys::FromSecond
            | Keys::FirstTwo
            | Keys::Copied
            | Keys::Moved
            | Keys::AllButLast
            | Keys::Numbered
            | Keys::NumberedSecond
            | Keys::FirstAndNumbered
            | Keys::NumberedPairs
            | Keys::FirstAndRadiusStore { .. }
            | Keys::Streams
            | Keys::Every { .. } => false,
        }
    }

    /// Whether a transaction or a script runs it on its draft. TIME must tell the instant at which keys were seen.
    pub fn runs_on_draft(&self) -> bool {
        self.writes().is_some()
            || self.command.name == "time"
            || matches!(self.command.action, Action::Publish)
    }

    /// Runs a command that [runs on a draft](Request::runs_on_draft), which must cover all its keys.
    pub fn apply(&self, draft: &mut Draft) -> Reply {
        match self.trail.as_deref().filter(|_| self.may_use_other_keys()) {
            Some(trail) => tracking::follow_keys(trail, draft, |draft| self.run_on(draft)),
            None => self.run_on(draft),
        }
    }

    fn run_on(&self, draft: &mut Draft) -> Reply {
        let (run, writes) = match self.command.action {
            Action::Keyed { run, writes, .. } => (run, writes),
            Action::Publish => (Run::Function(pubsub::publish_on_commit), false),
            _ => return local::time_at(draft.tell_time()),
        };
        // Each word may name a key, which takes a search and a place in the reply.
        if !draft.spend(self.words.len() * WORD_OVERHEAD_BYTES) {
            return Reply::Nil;
        }
        draft.begin_command(self.keys());
        let reply = Reply::of(match run {
            Run::Function(run) if writes && draft.events.are_on() => {
                let (answer, effects) = draft.observe(self.keys(), |draft| run(draft, &self.words));
                events::send(draft, self.command.name, &self.words, &effects);
                answer
            }
            Run::Function(run) => run(draft, &self.words),
            Run::Script(naming) => {
                let binding = self.binding.as_ref().expect("a script is bound before it runs");
                draft.move_time_on();
                let access = if writes { Access::Write } else { Access::Read };
                let scope = self.scope.as_deref().unwrap_or(&PLAIN);
                let mut database = scope.database;
                let call = |draft: &mut Draft, access, words| {
                    call_from_script(draft, access, words, scope, &mut database)
                };
                let run = |draft: &mut Draft| scripts::run(draft, binding, naming, &self.words, access, call);
                tracking::observe(self.trail.as_deref().filter(|_| writes), draft, run)
            }
        });
        draft.supersedes |=
            writes && !self.is_script() && !matches!(reply, Reply::Error(_)) && self.supersedes();
        reply
    }
}

pub fn needs_of(requests: &[Request]) -> Needs {
    let writes = requests.iter().any(|request| request.writes() == Some(true));
    let access = if writes { Access::Write } else { Access::Read };
    Needs { access, values: requests.iter().any(Request::reads_values) }
}

/// Whether a command has failed with this reply that Redis would have carried out.
fn is_own_limit(reply: &Reply) -> bool {
    matches!(reply, Reply::Refused(..) | Reply::Deferred)
}

/// Runs those of `requests` that run on a draft, in order. After an error the draft has no changes.
///
/// As in Redis, they go on past a command that fails. But if Redis would have carried that out, or a part of it, all
/// of them fail. The others alone might be half of a transfer.
pub fn apply_all(requests: &[Request], draft: &mut Draft) -> Result<Vec<Reply>, Reply> {
    let mut replies = Vec::with_capacity(requests.len());
    let mut reply_bytes = 0;
    for request in requests.iter().filter(|request| request.runs_on_draft()) {
        let reply = request.apply(draft);
        reply_bytes += reply.footprint_bytes();
        // A script may return any error, and keeps its writes then.
        let fails_all = if request.is_script() { draft.differs_from_redis } else { is_own_limit(&reply) };
        if fails_all || reply_bytes > REPLY_BYTES_MAX {
            draft.discard_changes();
            return Err(if fails_all { reply } else { Reply::TOO_LARGE });
        }
        replies.push(reply);
    }
    // A long reply is made while it is sent. By then the writes could not be taken back, which may have removed what it shows.
    if needs_of(requests).access == Access::Write && !draft.is_void() {
        replies.iter().try_for_each(Reply::rehearse).inspect_err(|_| draft.discard_changes())?;
    }
    Ok(replies)
}

/// See [`scripts::run`]. A SELECT changes `database` for the rest of the script.
fn call_from_script(
    draft: &mut Draft,
    access: Access,
    words: Vec<Bytes>,
    scope: &Scope,
    database: &mut Database,
) -> Answer {
    if access == Access::Read
        && let Some(Action::Keyed { writes: true, .. }) = find(&words[0]).map(|command| command.action)
    {
        return Ok(Reply::fixed_error("ERR Write commands are not allowed from read-only scripts."));
    }
    if words.iter().any(|word| word.len() > client::VALUE_BYTES_MAX) {
        return Err(Reply::fixed_error("ERR too large: a value may have 1 MiB"));
    }
    let command = find(&words[0]).ok_or_else(|| unsupported::error(&words))?;
    if command.name == "object" && words.get(1).is_some_and(|word| word.eq_ignore_ascii_case(b"help")) {
        check_subcommand("object", &words)?;
    }
    if command.name == "memory" && words.get(1).is_some_and(|word| !word.eq_ignore_ascii_case(b"usage")) {
        return Err(subcommand::bad_subcommand("memory", &words[1], &["usage"]));
    }
    let Ok(mut request) = Request::new(words) else {
        return Ok(Reply::fixed_error("ERR Wrong number of args calling Redis command from script"));
    };
    databases::place(&mut request, *database);
    if let Err(denial) = scope.check(&request, *database) {
        return Ok(denial);
    }
    match (request.command.name, &request.words[..]) {
        ("ping", [_]) => Ok(Reply::Status("PONG")),
        ("ping" | "echo", [_, message]) => Ok(Reply::Bulk(message.clone())),
        ("select", [_, number]) => {
            Ok(Reply::of(databases::to_select(number, scope.is_in_cluster).map(|chosen| {
                *database = chosen;
                Reply::OK
            })))
        }
        ("ping", _) => Ok(Reply::wrong_arity("ping")),
        _ if request.is_script() || !request.runs_on_draft() => {
            Err(Reply::fixed_error("ERR This Redis command is not allowed from script"))
        }
        _ if !request.keys().all(|key| draft.admit(key)) => Err(Reply::Deferred),
        _ => {
            let reply = request.apply(draft).whole();
            if is_own_limit(&reply) || expiry::misquotes(&reply) { Err(reply) } else { Ok(reply) }
        }
    }
}

#[test]
fn every_command_is_documented() {
    assert!(COMMANDS.len() <= usize::from(Label::INVALID.command), "a label cannot tell so many apart");
    let page = include_str!("../../../../docs/redis.md");
    for Command { name, .. } in COMMANDS {
        assert!(page.contains(&format!("`{}`", name.to_uppercase())), "docs/redis.md lacks {name}");
    }
}
