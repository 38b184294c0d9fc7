//! EVAL and EVALSHA.
//!
//! A script is a command on keys like any other: one function over a [`Draft`]. So it is atomic, and however often a
//! lost race runs it, only its last run counts. Which script that is has been settled before: see [`Binding`].
//!
//! It runs on a thread that serves others, so its limits are [`TIGHT`]. One that reaches them is undone and answers
//! [`Reply::Deferred`]. Then the slow lane runs it again in a process of its own, under [`WIDE`] limits. One that
//! uses a key which its draft does not [admit](Draft::admit) gives the same answer.

use std::cell::OnceCell;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::draft::Draft;
use crate::lua::script_cache::{COMPILED_SOURCE_BYTES, CacheDraft, Digest, Script};
use crate::lua::{Ending, Flagged, Interpreter, Limits, Run};
use crate::resp::reply::{Answer, REPLY_BYTES_MAX, Reply, integer, quoted};
use crate::resp::words::{footprint_bytes, is_flush_mode, lowercase};
use crate::store::Access;
use crate::store::session::Session;

pub const TIGHT: Limits = Limits {
    time: Duration::from_millis(1),
    memory_bytes: 1 << 20,
    source_bytes: *COMPILED_SOURCE_BYTES.start(),
    library_steps: 250e3,
    decoded_bytes: 64 << 10,
};

/// The operating system limits the time.
pub const WIDE: Limits = Limits {
    time: Duration::MAX,
    memory_bytes: REPLY_BYTES_MAX,
    source_bytes: usize::MAX,
    library_steps: f64::INFINITY,
    decoded_bytes: 2 << 20,
};

pub const NO_SCRIPT: Reply = Reply::fixed_error("NOSCRIPT No matching script. Please use EVAL.");

thread_local! {
    static INTERPRETER: OnceCell<Interpreter> = const { OnceCell::new() };
}

/// For a thread that serves nobody else. Call it before any script has run there.
pub fn widen_limits() {
    INTERPRETER.with(|interpreter| _ = interpreter.set(Interpreter::new(WIDE)));
}

fn with_interpreter<T>(work: impl FnOnce(&Interpreter) -> T) -> T {
    INTERPRETER.with(|interpreter| work(interpreter.get_or_init(|| Interpreter::new(TIGHT))))
}

/// Answers one command of a script.
///
/// An error that Redis would give too is a reply, which the script may catch. Any other ends the script: it would
/// otherwise go on by a branch that it never takes in Redis, and store what it never stores there.
pub type Call = fn(draft: &mut Draft, access: Access, words: Vec<Bytes>) -> Answer;

/// How many of the words after the first three are keys.
pub fn key_count(words: &[Bytes]) -> Result<usize, Reply> {
    match usize::try_from(integer(&words[2])?) {
        Err(_) => Err(Reply::fixed_error("ERR Number of keys can't be negative")),
        Ok(count) if count > words.len() - 3 => {
            Err(Reply::fixed_error("ERR Number of keys can't be greater than number of args"))
        }
        Ok(count) => Ok(count),
    }
}

/// What the second word of a command is.
#[derive(Clone, Copy, PartialEq)]
pub enum Naming {
    Source,
    Digest,
}

/// Which script a request runs. That is settled once, in the order of the connection's commands, before any of a turn
/// or a transaction runs. Runs may then overlap, be repeated, or move to the slow lane, and none touches the cache.
#[derive(Clone, Serialize, Deserialize)]
pub enum Binding<Held = Arc<Script>, Error = Box<Reply>> {
    Script(Held),
    /// Redis would run none either.
    Failed(Error),
    /// Redis might have run one.
    Refused(Error),
}

impl<Held, Error> Binding<Held, Error> {
    pub fn map<H, E>(self, script: impl FnOnce(Held) -> H, error: impl FnOnce(Error) -> E) -> Binding<H, E> {
        match self {
            Binding::Script(held) => Binding::Script(script(held)),
            Binding::Failed(reply) => Binding::Failed(error(reply)),
            Binding::Refused(reply) => Binding::Refused(error(reply)),
        }
    }
}

pub fn bind(cache: &mut CacheDraft, naming: Naming, words: &[Bytes]) -> Binding {
    if naming == Naming::Digest && words[1].len() != Digest::TEXT_BYTES {
        return Binding::Failed(NO_SCRIPT.into());
    } else if let Err(error) = key_count(words) {
        return Binding::Failed(error.into());
    }
    let script = match naming {
        Naming::Source => Some(of_source(cache, &words[1])).inspect(|script| cache.remember(script)),
        Naming::Digest => match cache.find(&words[1]) {
            None if cache.is_flushed() || Digest::parse(&words[1]).is_none() => {
                return Binding::Failed(NO_SCRIPT.into());
            }
            // Redis may have had it: it was given to another gateway, or this one has forgotten it.
            found => found,
        },
    };
    script.map_or_else(|| Binding::Refused(NO_SCRIPT.into()), Binding::Script)
}

pub fn of_source(cache: &CacheDraft, source: &Bytes) -> Arc<Script> {
    let script = Script::new(source);
    cache.get(script.digest).unwrap_or_else(|| script.into())
}

/// See [`Interpreter::check_syntax`].
pub fn check_syntax(script: &Script) -> Result<(), Reply> {
    with_interpreter(|interpreter| interpreter.check_syntax(script))
}

/// Whether the compiler's error is one of those in which it is stricter than Redis's.
pub fn may_compile_in_redis(error: &Reply) -> bool {
    let Reply::Error(text) = error else { return false };
    // What follows may quote a megabyte of the source.
    let complaint = text.split(" near '").next().unwrap_or_default();
    ["nesting of [[...]] is deprecated", "chunk has too many syntax levels"]
        .iter()
        .any(|it| complaint.ends_with(it))
}

pub fn run(
    draft: &mut Draft,
    binding: &Binding,
    naming: Naming,
    words: &[Bytes],
    access: Access,
    call: Call,
) -> Answer {
    draft.differs_from_redis |= matches!(binding, Binding::Refused(_));
    let script = match binding {
        Binding::Script(script) => script,
        Binding::Failed(error) | Binding::Refused(error) => return Err(Reply::clone(error)),
    };
    let (keys, arguments) = words[3..].split_at(key_count(words)?);
    let access = match Flagged::parse(&script.source)?.writes {
        Some(true) if access == Access::Read => {
            return Err(Reply::fixed_error(
                "ERR Can not execute a script with write flag using *_ro command.",
            ));
        }
        Some(false) => Access::Read,
        _ => access,
    };
    let before = draft.savepoint();
    let mut time_used = draft.script_time;
    let run = Run { script, keys, arguments, time_used: &mut time_used };
    let mut refusal = None;
    let answer_command = |words: Vec<Bytes>| {
        draft.spend(footprint_bytes(&words));
        let reply = call(draft, access, words).map_err(|error| refusal = Some(error)).ok()?;
        (!draft.is_void()).then_some(reply)
    };
    let ending = with_interpreter(|interpreter| interpreter.run(run, answer_command));
    draft.script_time = time_used;
    let (error, is_as_in_redis) = match ending {
        Ending::Returned(reply) => {
            draft.spend(reply.footprint_bytes());
            return Ok(reply);
        }
        Ending::Invalid(_) if naming == Naming::Digest => (NO_SCRIPT, false),
        Ending::Invalid(error) if may_compile_in_redis(&error) => (error, false),
        Ending::Invalid(error) => (error, true),
        // Redis keeps what the script has written so far.
        Ending::Failed(error) => (error, !draft.has_written_since(&before)),
        Ending::Refused(error) => (error, false),
        Ending::Stopped => (refusal.unwrap_or(Reply::Deferred), false),
    };
    draft.differs_from_redis |= !is_as_in_redis;
    draft.roll_back(before);
    draft.spend(error.footprint_bytes());
    Err(error)
}

/// There are no functions, so there are none to list or to flush. Tools ask all the same.
pub fn function(_: &mut Session, words: &[Bytes]) -> Answer {
    match &lowercase(&words[1])[..] {
        b"flush" if is_flush_mode(&words[2..]) => Ok(Reply::OK),
        b"flush" if words.len() > 3 => Err(Reply::error(format!(
            "ERR unknown subcommand or wrong number of arguments for '{}'. Try FUNCTION HELP.",
            quoted(&words[1])
        ))),
        b"flush" => Err(Reply::fixed_error("ERR FUNCTION FLUSH only supports SYNC|ASYNC option")),
        b"list" => Ok(Reply::Array(Vec::new())),
        _ => Err(Reply::fixed_error("ERR functions are not supported; use EVAL or EVALSHA")),
    }
}
