//! EVAL, EVALSHA and SCRIPT.
//!
//! A script is a command on keys like any other: one function over a [`Draft`]. So it is atomic, and however often a
//! lost race runs it, only its last run counts.
//!
//! It runs on a thread that serves others, so its limits are [`TIGHT`]. One that reaches them is undone and answers
//! [`Reply::Deferred`]. Then the slow lane runs it again in a process of its own, under [`WIDE`] limits. One that
//! uses a key which its draft does not [admit](Draft::admit) gives the same answer.

use std::cell::OnceCell;
use std::time::Duration;

use bytes::Bytes;

use super::subcommand::bad_subcommand;
use crate::draft::Draft;
use crate::lua::{Ending, Flagged, Interpreter, Limits, Run};
use crate::reply::{Answer, REPLY_BYTES_MAX, Reply, integer, quoted};
use crate::script_cache::{self, Digest, Script};
use crate::session::Session;
use crate::store::Access;
use crate::words::{footprint_bytes, is_flush_mode, lowercase};

pub const TIGHT: Limits = Limits {
    time: Duration::from_millis(1),
    memory_bytes: 1 << 20,
    source_bytes: 8 << 10,
    library_steps: 250e3,
    decoded_bytes: 64 << 10,
};

/// The operating system limits the time.
const WIDE: Limits = Limits {
    time: Duration::MAX,
    memory_bytes: REPLY_BYTES_MAX,
    source_bytes: usize::MAX,
    library_steps: f64::INFINITY,
    decoded_bytes: 2 << 20,
};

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

pub fn eval(draft: &mut Draft, words: &[Bytes], access: Access, call: Call) -> Answer {
    if !draft.spend(words[1].len()) {
        return Ok(Reply::Nil);
    }
    let script = Script::new(&words[1]);
    script_cache::remember(&script);
    run(draft, &script, words, access, call)
}

pub fn eval_by_digest(draft: &mut Draft, words: &[Bytes], access: Access, call: Call) -> Answer {
    let unknown = Reply::fixed_error("NOSCRIPT No matching script. Please use EVAL.");
    let script = script_cache::find(&words[1]);
    // Redis may have had it: it was given to another gateway, or this one has forgotten it.
    draft.has_refused_script |= script.is_none() && Digest::parse(&words[1]).is_some();
    run(draft, &script.ok_or(unknown)?, words, access, call)
}

fn run(draft: &mut Draft, script: &Script, words: &[Bytes], access: Access, call: Call) -> Answer {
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
    draft.has_refused_script |= refusal.is_some() || matches!(ending, Ending::Refused(_));
    let error = match ending {
        Ending::Returned(reply) => {
            draft.spend(reply.footprint_bytes());
            return Ok(reply);
        }
        Ending::Failed(error) | Ending::Refused(error) => error,
        Ending::Stopped => refusal.unwrap_or(Reply::Deferred),
    };
    draft.roll_back(before);
    draft.spend(error.footprint_bytes());
    Err(error)
}

pub fn script(_: &mut Session, words: &[Bytes]) -> Answer {
    match (&lowercase(&words[1])[..], &words[2..]) {
        (b"load", [source]) => {
            let script = Script::new(source);
            with_interpreter(|interpreter| interpreter.check_syntax(&script))?;
            script_cache::remember(&script);
            Ok(Reply::bulk(script.digest.to_string()))
        }
        (b"exists", names @ [_, ..]) => {
            Ok(Reply::Array(names.iter().map(|name| script_cache::find(name).is_some().into()).collect()))
        }
        (b"flush", options) if is_flush_mode(options) => {
            script_cache::flush();
            Ok(Reply::OK)
        }
        (b"flush", _) => Err(Reply::fixed_error("ERR SCRIPT FLUSH only support SYNC|ASYNC option")),
        // No script keeps a gateway busy.
        (b"kill", []) => Err(Reply::fixed_error("NOTBUSY No scripts in execution right now.")),
        _ => Err(bad_subcommand("script", &words[1], &["load", "exists", "flush", "kill"])),
    }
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
