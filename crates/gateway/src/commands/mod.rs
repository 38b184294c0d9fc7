//! The table of commands. To add one, write its function and give it a line here and in `docs/redis.md`.
//!
//! A command on keys is one function over a [`Draft`], whether it runs alone, folded with its
//! neighbours in a pipeline, or inside MULTI. It may run several times, so it touches nothing else.

pub mod cluster;
mod config;
pub mod expiry;
mod floats;
mod gaps;
pub mod hashes;
pub mod info;
mod inspect;
pub mod keyspace;
pub mod local;
pub mod scripts;
pub mod strings;
mod subcommand;
mod unsupported;

use std::collections::HashMap;
use std::sync::LazyLock;

use bytes::Bytes;

use self::expiry::Clock;
pub use self::gaps::check_supported;
use self::scripts::{Binding, Naming};
pub use self::subcommand::{bad_subcommand, check_subcommand};
use crate::activity::Label;
use crate::draft::Draft;
use crate::glob;
use crate::reply::{Answer, REPLY_BYTES_MAX, Reply};
use crate::script_cache::CacheDraft;
use crate::session::Session;
use crate::store::{Access, Needs};
use crate::words::{WORD_OVERHEAD_BYTES, lowercase};

/// `words[0]` is the command's name, and the number of words suits its arity.
type OnKeys = fn(draft: &mut Draft, words: &[Bytes]) -> Answer;
type OnSession = fn(session: &mut Session, words: &[Bytes]) -> Answer;

pub struct Command {
    pub name: &'static str,
    /// As in Redis: the number of words, name included, or if negative the least number.
    pub arity: i64,
    pub action: Action,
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
    Keyspace(keyspace::Walk),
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
    /// As in EVAL: the third word says how many of those after it are keys.
    Counted,
    /// Every `step`th.
    Every {
        step: usize,
    },
}

const fn command(name: &'static str, arity: i64, action: Action) -> Command {
    Command { name, arity, action }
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
    const fn on_keys(mut self, step: usize) -> Command {
        if let Action::Keyed { keys, .. } = &mut self.action {
            *keys = Keys::Every { step };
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
    write("del", -2, strings::delete).on_keys(1),
    write("unlink", -2, strings::delete).on_keys(1),
    write("delifeq", 3, strings::delete_if_equal),
    read("exists", -2, strings::exists).on_keys(1),
    read("touch", -2, strings::exists).on_keys(1),
    read("type", 2, strings::kind),
    command(
        "memory",
        -3,
        Action::Keyed { keys: Keys::Second, writes: false, run: Run::Function(strings::memory_usage) },
    ),
    write("rename", 3, strings::rename).on_keys(1),
    write("renamenx", 3, strings::rename_if_absent).on_keys(1),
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
    script("eval", true, Naming::Source),
    script("evalsha", true, Naming::Digest),
    script("eval_ro", false, Naming::Source),
    script("evalsha_ro", false, Naming::Digest),
    command("script", -2, Action::Scripts),
    command("function", -2, Action::Local(scripts::function)),
    command("scan", -2, Action::Keyspace(keyspace::Walk::Page)),
    command("keys", 2, Action::Keyspace(keyspace::Walk::List)),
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
    command("hello", -1, Action::Local(local::hello)),
    command("auth", -2, Action::Local(local::auth)),
    command("wait", 3, Action::Local(local::wait)),
    command("select", 2, Action::Local(local::select)),
    command("client", -2, Action::Local(inspect::client)),
    command("slowlog", -2, Action::Local(inspect::slow_log)),
    command("hotkeys", -1, Action::Local(inspect::hot_keys)),
    command("config", -2, Action::Local(config::config)),
    command("command", -1, Action::Local(describe_commands)),
    command("cluster", -2, Action::Local(cluster::cluster)),
    command("readonly", 1, Action::Local(cluster::acknowledge)),
    command("readwrite", 1, Action::Local(cluster::acknowledge)),
    command("asking", 1, Action::Local(cluster::acknowledge)),
    command("reset", 1, Action::Reset),
    command("quit", -1, Action::Local(local::quit)),
];

/// No command that is answered without the pool needs more. Each word can cost work and memory in its reply.
const LOCAL_WORDS_MAX: usize = 128;

pub fn find(name: &[u8]) -> Option<&'static Command> {
    static BY_NAME: LazyLock<HashMap<&[u8], &Command, foldhash::fast::RandomState>> =
        LazyLock::new(|| COMMANDS.iter().map(|command| (command.name.as_bytes(), command)).collect());
    BY_NAME.get(&lowercase(name)[..]).copied()
}

/// The name of the command at a [`Label`]'s place in the table.
fn name_at(place: u8) -> Option<&'static str> {
    Some(COMMANDS.get(usize::from(place))?.name)
}

fn describe_commands(_: &mut Session, words: &[Bytes]) -> Answer {
    let (subcommand, names) = words[1..].split_first().map_or((&b"info"[..], &[][..]), |(a, b)| (a, b));
    match (&lowercase(subcommand)[..], names) {
        (b"count", []) => Ok(Reply::Integer(COMMANDS.len() as i64)),
        (b"list", []) => Ok(Reply::Array(COMMANDS.iter().map(|command| Reply::bulk(command.name)).collect())),
        (b"docs", _) => Ok(Reply::Map(Vec::new())),
        (b"info", []) => Ok(Reply::Array(COMMANDS.iter().map(describe).collect())),
        (b"info", _) => {
            Ok(Reply::Array(names.iter().map(|name| find(name).map_or(Reply::Nil, describe)).collect()))
        }
        _ => Err(subcommand::bad_subcommand("command", subcommand, &["count", "list", "docs", "info"])),
    }
}

/// Name, arity, flags, and the first key, last key and step. The four later fields of Redis 7 are empty.
fn describe(command: &Command) -> Reply {
    let (flag, positions) = match command.action {
        Action::Keyed { keys: Keys::Second, .. } => (Some("readonly"), [2, 2, 1]),
        Action::Keyed { keys: Keys::Counted, .. } => (Some("movablekeys"), [0; 3]),
        Action::Keyed { keys, writes, .. } => {
            let last = if command.arity > 0 { command.arity - 1 } else { -1 };
            let positions = if let Keys::Every { step } = keys { [1, last, step as i64] } else { [1; 3] };
            (Some(if writes { "write" } else { "readonly" }), positions)
        }
        Action::Watch => (None, [1, -1, 1]),
        _ => (None, [0; 3]),
    };
    let flags = Reply::Array(flag.map(Reply::Status).into_iter().collect());
    let fields = [Reply::bulk(command.name), Reply::Integer(command.arity), flags].into_iter();
    let empty = std::iter::repeat_n(Reply::Array(Vec::new()), 4);
    Reply::Array(fields.chain(positions.map(Reply::Integer)).chain(empty).collect())
}

/// A known command with the right number of words.
#[derive(Clone)]
pub struct Request {
    pub command: &'static Command,
    pub words: Vec<Bytes>,
    /// Present once a script has been [bound](Request::bind).
    pub binding: Option<Binding>,
}

impl Request {
    pub fn new(words: Vec<Bytes>) -> Result<Request, Reply> {
        let command = find(&words[0]).ok_or_else(|| unsupported::error(&words))?;
        let count = words.len() as i64;
        if matches!(command.action, Action::Local(_) | Action::Scripts) && words.len() > LOCAL_WORDS_MAX {
            Err(Reply::wrong_arity(command.name))
        } else if count == command.arity || (command.arity < 0 && count >= -command.arity) {
            Ok(Request { command, words, binding: None })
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
        let (range, step) = match self.command.action {
            Action::Keyed { keys: Keys::First, .. } => (1..2, 1),
            Action::Keyed { keys: Keys::Second, .. } => (2..3, 1),
            Action::Keyed { keys: Keys::Counted, .. } => {
                (3..3 + scripts::key_count(&self.words).unwrap_or(0), 1)
            }
            Action::Keyed { keys: Keys::Every { step }, .. } => (1..self.words.len(), step),
            _ => (0..0, 1),
        };
        self.words[range].iter().step_by(step)
    }

    /// Of its command in [`COMMANDS`].
    pub fn place(&self) -> u8 {
        COMMANDS.element_offset(self.command).expect("every command is in the table") as u8
    }

    pub fn label(&self) -> Label {
        Label::new(self.place(), self.keys().next().map(|key| &key[..]))
    }

    pub fn only_key(&self) -> Option<&Bytes> {
        let mut keys = self.keys();
        keys.next().filter(|_| keys.next().is_none())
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
            Action::Keyed { keys: Keys::First | Keys::Every { .. }, writes: false, .. }
        );
        is_read && self.only_key().is_some() && !matches!(self.command.name, "ttl" | "pttl")
    }

    /// Whether it may look at what a key holds, or at its deadline. If none does, a transaction fetches no values.
    fn reads_values(&self) -> bool {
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

    /// Whether a transaction or a script runs it on its draft. TIME must tell the instant at which keys were seen.
    pub fn runs_on_draft(&self) -> bool {
        self.writes().is_some() || self.command.name == "time"
    }

    /// Runs a command that [runs on a draft](Request::runs_on_draft), which must cover all its keys.
    pub fn apply(&self, draft: &mut Draft) -> Reply {
        let Action::Keyed { run, writes, .. } = self.command.action else {
            return local::time_at(draft.tell_time());
        };
        // Each word may name a key, which takes a search and a place in the reply.
        if !draft.spend(self.words.len() * WORD_OVERHEAD_BYTES) {
            return Reply::Nil;
        }
        draft.begin_command();
        Reply::of(match run {
            Run::Function(run) => run(draft, &self.words),
            Run::Script(naming) => {
                let binding = self.binding.as_ref().expect("a script is bound before it runs");
                draft.move_time_on();
                let call = if writes { call_from_script } else { read_from_script };
                scripts::run(draft, binding, naming, &self.words, call)
            }
        })
    }
}

pub fn needs_of(requests: &[Request]) -> Needs {
    let writes = requests.iter().any(|request| request.writes() == Some(true));
    let access = if writes { Access::Write } else { Access::Read };
    Needs { access, values: requests.iter().any(Request::reads_values) }
}

/// Whether a command has failed with this reply that Redis would have carried out.
fn is_own_limit(reply: &Reply) -> bool {
    [
        Reply::TOO_LARGE,
        strings::TOO_LONG,
        floats::BEYOND_FLOATS,
        hashes::TOO_LARGE,
        hashes::IN_A_TREE,
        expiry::TOO_LATE,
        glob::TOO_LONG,
    ]
    .contains(reply)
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
    Ok(replies)
}

/// A [`scripts::Call`].
fn call_from_script(draft: &mut Draft, declared: &[Bytes], words: Vec<Bytes>) -> Answer {
    if words.iter().any(|word| word.len() > client::VALUE_BYTES_MAX) {
        return Err(Reply::fixed_error("ERR too large: a value may have 1 MiB"));
    }
    let command = find(&words[0]).ok_or_else(|| unsupported::error(&words))?;
    if command.name == "memory" && words.get(1).is_some_and(|word| !word.eq_ignore_ascii_case(b"usage")) {
        return Err(subcommand::bad_subcommand("memory", &words[1], &["usage"]));
    }
    let Ok(request) = Request::new(words) else {
        return Ok(Reply::fixed_error("ERR Wrong number of args calling Redis command from script"));
    };
    match (request.command.name, &request.words[..]) {
        ("ping", [_]) => Ok(Reply::Status("PONG")),
        ("ping" | "echo", [_, message]) => Ok(Reply::Bulk(message.clone())),
        ("ping", _) => Ok(Reply::wrong_arity("ping")),
        _ if request.is_script() || !request.runs_on_draft() => {
            Err(Reply::fixed_error("ERR This Redis command is not allowed from script"))
        }
        _ if !request.keys().all(|key| declared.binary_search(key).is_ok()) => {
            Err(Reply::fixed_error("ERR a script may use only the keys that it is given in KEYS"))
        }
        _ => {
            let reply = request.apply(draft);
            if is_own_limit(&reply) || expiry::misquotes(&reply) { Err(reply) } else { Ok(reply) }
        }
    }
}

fn read_from_script(draft: &mut Draft, declared: &[Bytes], words: Vec<Bytes>) -> Answer {
    if let Some(Action::Keyed { writes: true, .. }) = find(&words[0]).map(|command| command.action) {
        return Ok(Reply::fixed_error("ERR Write commands are not allowed from read-only scripts."));
    }
    call_from_script(draft, declared, words)
}

#[test]
fn every_command_is_documented() {
    assert!(COMMANDS.len() <= usize::from(Label::INVALID.command), "a label cannot tell so many apart");
    let page = include_str!("../../../../docs/redis.md");
    for Command { name, .. } in COMMANDS {
        assert!(page.contains(&format!("`{}`", name.to_uppercase())), "docs/redis.md lacks {name}");
    }
}
