//! Runs scripts on Lua 5.1, within limits. It knows nothing of keys: a script's commands go to a callback.
//!
//! Each thread has one interpreter, which keeps the scripts that it has compiled. `sandbox.lua` decides what a
//! script can see and do.

mod compiler;
mod flags;
mod frames;
mod json;
mod libraries;
mod numbers;
mod packing;
mod patterns;
pub(crate) mod script_cache;
mod values;
mod watch;

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use mlua::chunk::ChunkMode;
use mlua::{Function, Lua, LuaOptions, LuaString, StdLib, Table, Value};

use self::compiler::CHUNK_NAME;
pub use self::compiler::start as start_compiler;
pub use self::flags::Flagged;
pub use self::numbers::double;
use self::patterns::Search;
use self::script_cache::{Digest, Script};
use self::watch::{SMALL_RUN_BYTES, Watch, processor_time, stop};
use crate::resp::reply::{Protocol, Reply};

/// A script that calls `string.gsub` from within `string.gsub`, as deep as Lua allows, takes about 2 MiB.
pub const STACK_BYTES: usize = 16 << 20;
/// What it costs `string.gsub` to look a match up in a table, or to call a function with it.
const LOOKUP_STEPS: usize = 20;
/// With more of either, the interpreter forgets them all, and compiles them again as they are needed.
const COMPILED_MAX: usize = 256;
const COMPILED_BYTES_MAX: usize = 2 << 20;
const GARBAGE_BYTES_MAX: usize = 256 << 10;
/// Whatever the limits say. Lua's lexer counts in an `int`, which a source of a gigabyte overflows (CVE-2025-46819).
const SOURCE_BYTES_MAX: usize = 64 << 20;
/// These go before any Lua runs, so that not even a mistake in the sandbox can hand them out. With them Lua code could
/// run while the parser does (CVE-2025-49844), or leave something behind for another's script (CVE-2025-46818).
const REMOVED_GLOBALS: [&str; 8] =
    ["collectgarbage", "dofile", "getfenv", "load", "loadfile", "loadstring", "newproxy", "setfenv"];

#[derive(Clone, Copy)]
pub struct Limits {
    /// Of the processor, so that a busy machine does not make a script seem slow.
    pub time: Duration,
    pub memory_bytes: usize,
    /// A longer script runs only once the [`compiler`] has been through it.
    pub source_bytes: usize,
    /// For one call of a library function, at worst. A step is about a nanosecond or two.
    pub library_steps: f64,
    /// For one text that `cjson` or `cmsgpack` decodes.
    pub decoded_bytes: usize,
}

impl Limits {
    /// Whether they are those of a process that serves nobody else.
    fn are_last_resort(self) -> bool {
        self.time == Duration::MAX
    }
}

/// How a run ended.
pub enum Ending {
    Returned(Reply),
    /// It did not compile.
    Invalid(Reply),
    /// It raised an error.
    Failed(Reply),
    /// It needs something that only Redis has.
    Refused(Reply),
    /// It reached a limit, or the callback stopped it.
    Stopped,
}

pub struct Run<'a> {
    pub script: &'a Script,
    pub keys: &'a [Bytes],
    pub arguments: &'a [Bytes],
    /// What earlier scripts have used of [`Limits::time`]. This one's is added.
    pub time_used: &'a mut Duration,
}

pub struct Interpreter {
    lua: Lua,
    limits: Limits,
    globals: Table,
    runner: Function,
    forget: Function,
    compiled: RefCell<HashMap<Digest, Function>>,
    /// What the last collection of garbage left.
    live_bytes: Cell<usize>,
    watch: Watch,
    /// In which the present script sees replies. `redis.setresp` changes it.
    protocol: Rc<Cell<Protocol>>,
}

impl Interpreter {
    pub fn new(limits: Limits) -> Interpreter {
        Interpreter::build(limits).expect("the sandbox is valid Lua")
    }

    fn build(limits: Limits) -> mlua::Result<Interpreter> {
        let lua = Lua::new_with(StdLib::STRING | StdLib::TABLE | StdLib::MATH, LuaOptions::new())?;
        REMOVED_GLOBALS.into_iter().try_for_each(|name| lua.globals().raw_set(name, Value::Nil))?;
        let host = lua.create_table()?;
        host.set("steps_max", limits.library_steps)?;
        host.set("is_last_resort", limits.are_last_resort())?;
        host.set("give_up", lua.create_function(|_, ()| Err::<(), _>(stop()))?)?;
        host.set("afford_search", lua.create_function(move |lua, call| afford_search(lua, call, limits))?)?;
        let sha1hex = |_: &Lua, text: LuaString| Ok(Digest::of(&text.as_bytes()).to_string());
        host.set("sha1hex", lua.create_function(sha1hex)?)?;
        host.set("framed", frames::framer(&lua)?)?;
        host.set("start", frames::starter(&lua)?)?;
        host.set("stamp", frames::stamper(&lua)?)?;
        host.set("is_as_in_redis", lua.create_function(frames::is_as_in_redis)?)?;
        host.set("prefix_at", lua.create_function(frames::prefix_at)?)?;
        host.set("place_of_error", lua.create_function(frames::place_of_error)?)?;
        host.set("is_in_lua", lua.create_function(|_, it: Function| Ok(it.info().what == "Lua"))?)?;
        let protocol = Rc::<Cell<Protocol>>::default();
        let chosen = protocol.clone();
        let use_resp3 = move |_: &Lua, is_wanted: bool| {
            chosen.set(if is_wanted { Protocol::Resp3 } else { Protocol::Resp2 });
            Ok(())
        };
        host.set("use_resp3", lua.create_function(use_resp3)?)?;
        packing::install(&lua, &host, limits.memory_bytes.min(limits.library_steps as usize))?;
        let libraries = libraries::load(&lua, &host, limits.decoded_bytes)?;
        let (globals, runner, forget) =
            lua.load(include_str!("sandbox.lua")).set_name("@sandbox").call((host, libraries))?;

        let (compiled, live_bytes, watch) = Default::default();
        Ok(Interpreter { lua, limits, globals, runner, forget, compiled, live_bytes, watch, protocol })
    }

    /// The error, if `script` does not compile. That is [`Reply::Deferred`] if the limits do not let it tell.
    pub fn check_syntax(&self, script: &Script) -> Result<(), Reply> {
        self.within_memory(|| self.compile(script)).unwrap_or(Err(Reply::Deferred)).map(drop)
    }

    /// `call` answers one of the script's commands, or stops the script by returning `None`.
    pub fn run(&self, run: Run, call: impl FnMut(Vec<Bytes>) -> Option<Reply>) -> Ending {
        let Some(time_left) = self.limits.time.checked_sub(*run.time_used) else { return Ending::Stopped };
        let began_at = processor_time();
        let ending =
            self.within_memory(|| self.watch.over(&self.lua, time_left, || self.try_run(&run, call)));
        *run.time_used += processor_time() - began_at;
        ending.unwrap_or(Ending::Stopped)
    }

    /// On a serving thread, garbage is collected only between runs. Lua's own collector counts allocations and not
    /// their sizes, so it falls far behind a few long strings. And each limit is counted from what is there already.
    fn within_memory<T>(&self, work: impl FnOnce() -> mlua::Result<T>) -> mlua::Result<T> {
        if !self.limits.are_last_resort() {
            self.lua.gc_stop();
        }
        let before_bytes = self.lua.used_memory();
        self.lua.set_memory_limit(before_bytes + self.limits.memory_bytes)?;
        let outcome = work();
        self.lua.set_memory_limit(0)?;
        // A run that was stopped could not do this itself.
        self.forget.call::<()>(())?;
        // Lua keeps equal strings once. So a later run could get a long one that is left here, and the watch would not see it.
        let kept_bytes = (before_bytes + SMALL_RUN_BYTES).min(self.live_bytes.get() + GARBAGE_BYTES_MAX);
        if self.lua.used_memory() > kept_bytes {
            self.lua.gc_collect()?;
            if self.lua.used_memory() > COMPILED_BYTES_MAX {
                self.compiled.borrow_mut().clear();
                self.lua.gc_collect()?;
            }
            self.live_bytes.set(self.lua.used_memory());
        }
        outcome
    }

    /// The outer error is a limit, and the inner one is the script's own fault.
    fn compile(&self, script: &Script) -> mlua::Result<Result<Function, Reply>> {
        let mut compiled = self.compiled.borrow_mut();
        if let Some(function) = compiled.get(&script.digest) {
            return Ok(Ok(function.clone()));
        }
        let load = |code: &[u8], mode| {
            let chunk = self.lua.load(code).set_mode(mode).set_name(CHUNK_NAME);
            chunk.set_environment(self.globals.clone()).into_function()
        };
        let function = if script.source.len() > self.limits.source_bytes.min(SOURCE_BYTES_MAX) {
            load(&compiler::bytecode(script).ok_or_else(stop)?, ChunkMode::Binary)?
        } else {
            let body = match Flagged::parse(&script.source) {
                Ok(flagged) => flagged.body,
                Err(error) => return Ok(Err(error)),
            };
            // Lua does not check bytecode, so a client's own could do anything.
            match load(body, ChunkMode::Text) {
                Err(mlua::Error::SyntaxError { message, .. }) => {
                    return Ok(Err(Reply::error(format!(
                        "ERR Error compiling script (new function): {message}"
                    ))));
                }
                function => function?,
            }
        };
        if compiled.len() == COMPILED_MAX {
            compiled.clear();
        }
        compiled.insert(script.digest, function.clone());
        Ok(Ok(function))
    }

    fn try_run(&self, run: &Run, mut call: impl FnMut(Vec<Bytes>) -> Option<Reply>) -> mlua::Result<Ending> {
        let function = match self.compile(run.script)? {
            Ok(function) => function,
            Err(error) => return Ok(Ending::Invalid(error)),
        };
        self.protocol.set(Protocol::Resp2);
        let room_bytes = self.limits.memory_bytes;
        let keys = values::list(&self.lua, run.keys)?;
        let arguments = values::list(&self.lua, run.arguments)?;
        let (succeeded, result, place, is_refused): (bool, Value, Option<LuaString>, bool) =
            self.lua.scope(|scope| {
                let call = scope.create_function_mut(|lua, (words, count): (Table, usize)| {
                    let reply =
                        match values::command(&words, count, room_bytes, &self.watch).ok_or_else(stop)? {
                            Ok(words) => call(words).ok_or_else(stop)?,
                            Err(error) => error,
                        };
                    values::from_reply(lua, &reply, self.protocol.get())
                })?;
                self.runner.call((function, call, keys, arguments))
            })?;
        if succeeded {
            return values::to_reply(&result, self.protocol.get(), room_bytes, &self.watch)
                .map(Ending::Returned)
                .ok_or_else(stop);
        }
        let digest = run.script.digest;
        let suffix = match place {
            Some(place) => format!(" script: {digest}, on {}.", place.display()),
            None if is_refused => format!(" script: {digest}"),
            None => String::new(),
        };
        let error = values::error(&result, &suffix);
        Ok(if is_refused { Ending::Refused(error) } else { Ending::Failed(error) })
    }
}

/// Stops the script unless this call of the string library will be short. `third` is its start, or its replacement.
fn afford_search(
    lua: &Lua,
    (function, subject, pattern, third): (LuaString, Value, Value, Value),
    limits: Limits,
) -> mlua::Result<()> {
    if limits.are_last_resort() {
        return Ok(());
    }
    // Lua refuses any other arguments at once.
    let Some((subject, pattern)) = lua.coerce_string(subject)?.zip(lua.coerce_string(pattern)?) else {
        return Ok(());
    };
    let subject = subject.as_bytes();
    let from = || {
        let start = lua.coerce_number(third.clone())?.unwrap_or(1.0);
        // What Lua makes of any other number depends on the machine.
        if f64::from(start as i32) != start {
            return Err(stop());
        }
        let offset = if start < 0.0 { subject.len() as f64 + start } else { start - 1.0 };
        Ok((offset as usize).min(subject.len()))
    };
    let search = match &*function.as_bytes() {
        b"match" => Search::Match { from: from()? },
        b"gmatch" => Search::Gmatch,
        b"gsub" => Search::Gsub {
            replacement_steps: third.as_string().map_or(LOOKUP_STEPS, |text| text.as_bytes().len()),
        },
        find => Search::Find { from: from()?, is_plain: find == b"plain" },
    };
    let is_short = patterns::is_short(search, &subject, &pattern.as_bytes(), limits.library_steps as usize);
    if is_short { Ok(()) } else { Err(stop()) }
}

#[cfg(test)]
mod published_holes;
#[cfg(test)]
mod tests;
