//! Makes a function that is written in Lua fail as one in C does, and finds the lines that Redis would name in an error.
//!
//! Redis's libraries are in C. Their errors have the script's line, and the name by which it called them, and a script
//! may store that text. A tail call to Lua leaves no trace of either, so it takes a real frame in C. `mlua`'s safe
//! functions cannot raise a plain text, nor take as many arguments as a call can have.

#![allow(unsafe_code)]

use std::ffi::c_int;

use mlua::ffi::{self, lua_State};
use mlua::{Function, Lua};

const HANDLER: &str = "@err_handler_def";

/// Returns the Lua function `framed(work, explain, is_leaf)`, which makes a function in C that calls `work`. If that fails,
/// `explain` gets the error. It raises it again, or returns a text, and the position of the argument that is to blame.
/// With no `explain`, errors pass through.
///
/// Lua allows 200 nested calls from C, and one of Redis's functions makes none. So those within a leaf do not count. A leaf
/// must never call a script's function, or nothing would bound the stack.
pub fn framer(lua: &Lua) -> mlua::Result<Function> {
    // SAFETY: `framed` keeps the rules of Lua's stack, and owns nothing that an error could jump over.
    unsafe { lua.create_c_function(framed) }
}

unsafe extern "C" {
    /// Copies the count of nested calls from C. It is part of Lua 5.1, but `mlua` does not declare it.
    fn lua_setlevel(from: *mut lua_State, to: *mut lua_State);
}

unsafe extern "C-unwind" fn framed(state: *mut lua_State) -> c_int {
    // SAFETY: Lua calls this with 20 free places on its stack.
    unsafe {
        let is_leaf = ffi::lua_toboolean(state, 3) != 0;
        ffi::lua_settop(state, 2);
        if is_leaf {
            // These never run. The count of one stays 0, and the other keeps the script's during a call.
            ffi::lua_newthread(state);
            ffi::lua_newthread(state);
        }
        ffi::lua_pushcclosure(state, call_work, ffi::lua_gettop(state));
    }
    1
}

unsafe extern "C-unwind" fn call_work(state: *mut lua_State) -> c_int {
    // SAFETY: Lua calls this with 20 free places on its stack, and with the upvalues of `framed`. The text stays on
    // the stack while it is read. Nothing here has a destructor that an error could jump over.
    unsafe {
        let arguments = ffi::lua_gettop(state);
        ffi::lua_pushvalue(state, ffi::lua_upvalueindex(1));
        ffi::lua_insert(state, 1);
        if ffi::lua_isnil(state, ffi::lua_upvalueindex(2)) != 0 {
            ffi::lua_call(state, arguments, ffi::LUA_MULTRET);
            return ffi::lua_gettop(state);
        }
        let [ground, kept] = [3, 4].map(|place| ffi::lua_tothread(state, ffi::lua_upvalueindex(place)));
        if !kept.is_null() {
            lua_setlevel(state, kept);
            lua_setlevel(ground, state);
        }
        let status = ffi::lua_pcall(state, arguments, ffi::LUA_MULTRET, 0);
        if !kept.is_null() {
            lua_setlevel(kept, state);
        }
        if status == ffi::LUA_OK {
            return ffi::lua_gettop(state);
        }
        ffi::lua_pushvalue(state, ffi::lua_upvalueindex(2));
        ffi::lua_insert(state, 1);
        ffi::lua_call(state, 1, 2);
        let text = ffi::luaL_checkstring(state, 1);
        if ffi::lua_isnumber(state, 2) == 0 {
            ffi::luaL_error(state, c"%s".as_ptr(), text)
        } else {
            ffi::luaL_argerror(state, ffi::lua_tonumber(state, 2) as c_int, text)
        }
    }
}

/// Returns the Lua function `xpcall(script, handler)`, but for one result. The calls from C that lead to it do not count,
/// so the script may nest just as many as in Redis. No script must get it.
pub fn starter(lua: &Lua) -> mlua::Result<Function> {
    // SAFETY: this pushes three values, and leaves one. The threads serve as those of a leaf do.
    unsafe {
        lua.exec_raw((), |state| {
            ffi::lua_newthread(state);
            ffi::lua_newthread(state);
            ffi::lua_pushcclosure(state, start, 2);
        })
    }
}

unsafe extern "C-unwind" fn start(state: *mut lua_State) -> c_int {
    // SAFETY: Lua calls this with 20 free places on its stack, and no error passes through it.
    unsafe {
        let [ground, kept] = [1, 2].map(|place| ffi::lua_tothread(state, ffi::lua_upvalueindex(place)));
        ffi::lua_settop(state, 2);
        ffi::lua_insert(state, 1);
        lua_setlevel(state, kept);
        lua_setlevel(ground, state);
        let status = ffi::lua_pcall(state, 0, 1, 1);
        lua_setlevel(kept, state);
        ffi::lua_pushboolean(state, (status == ffi::LUA_OK).into());
        ffi::lua_replace(state, 1);
    }
    2
}

/// Returns the Lua function `stamp(problem, source, line)`. It writes a place into an error, at the lines at which Redis's
/// handler does, for the error's metamethods can name those.
pub fn stamper(lua: &Lua) -> mlua::Result<Function> {
    let lines = ["local problem, source, line = ...", "problem.source = source", "problem.line = line"];
    lua.load("\n".repeat(8) + &lines.join("\n")).set_name(HANDLER).into_function()
}

/// One level of Lua's stack.
#[derive(Clone, Copy, PartialEq)]
enum Frame {
    /// A function of the script, at this line.
    Script(usize),
    /// The [`stamper`]'s function, at this line.
    Handler(usize),
    /// A function that has made a tail call, and has left no other trace.
    Tail,
    Native,
    Sandbox,
}

/// The stack from level `first` outwards.
fn stack(lua: &Lua, first: usize) -> impl Iterator<Item = Frame> {
    let classify = |frame: &mlua::debug::Debug| {
        let source = frame.source();
        match (source.what, source.source.as_deref()) {
            ("tail", _) => Frame::Tail,
            ("C", _) => Frame::Native,
            (_, Some("@user_script")) => Frame::Script(frame.current_line().unwrap_or_default()),
            (_, Some(HANDLER)) => Frame::Handler(frame.current_line().unwrap_or_default()),
            _ => Frame::Sandbox,
        }
    };
    (first..).map_while(move |level| lua.inspect_stack(level, classify))
}

/// The same as it would be in Redis, where a library's function is one native frame. So this leaves out the sandbox, what
/// it has called in C, and its tail calls. That is right only if each such function is framed, as in the slow lane.
fn stack_in_redis(lua: &Lua, first: usize) -> impl Iterator<Item = Frame> {
    let (mut frames, mut callee) = (stack(lua, first).peekable(), Frame::Native);
    std::iter::from_fn(move || {
        loop {
            let frame = frames.next()?;
            let is_hidden = match frame {
                Frame::Script(_) | Frame::Handler(_) => false,
                Frame::Tail => callee == Frame::Sandbox,
                Frame::Native => frames.peek() == Some(&Frame::Sandbox),
                Frame::Sandbox => true,
            };
            callee = if frame == Frame::Tail { callee } else { frame };
            if !is_hidden {
                return Some(frame);
            }
        }
    })
}

/// For the sandbox's `error`, on a serving thread: whether Lua finds the same line at this level as it would in Redis.
/// That takes frames of the script alone. But a native caller has no line either way.
pub fn is_as_in_redis(lua: &Lua, level: usize) -> mlua::Result<bool> {
    /// Before it lie this function, `error` and its frame.
    const RAISER: usize = 3;
    let is_plain = |(index, frame)| match frame {
        Frame::Script(_) | Frame::Tail => true,
        Frame::Native => (index, level) == (1, 2),
        Frame::Sandbox | Frame::Handler(_) => false,
    };
    Ok(stack(lua, RAISER).take(level).enumerate().all(is_plain))
}

/// For the sandbox's `error`, in the slow lane: what Redis would put before the text of an error of this level.
pub fn prefix_at(lua: &Lua, level: usize) -> mlua::Result<String> {
    Ok(match stack_in_redis(lua, 0).nth(level) {
        Some(Frame::Script(line)) => format!("user_script:{line}: "),
        Some(Frame::Handler(line)) => format!("{}:{line}: ", &HANDLER[1..]),
        _ => String::new(),
    })
}

/// For the handler of an error that ends a script: the place that Redis would name. That is the function which raised it,
/// or its caller if it is native. Unless `all_are_framed`, only the usual stacks tell it, and the others give `None`.
pub fn place_of_error(lua: &Lua, all_are_framed: bool) -> mlua::Result<Option<String>> {
    use Frame::{Native, Sandbox, Script};
    /// Before it lie this function and the handler.
    const RAISER: usize = 2;
    let frames = if all_are_framed {
        Vec::from_iter(stack_in_redis(lua, RAISER).take(2))
    } else {
        Vec::from_iter(stack(lua, RAISER).take(4))
    };
    Ok(match frames[..] {
        [Script(line), ..]
        | [Native, Script(line), ..]
        | [Native, Sandbox, Script(line), ..]
        | [Native, Sandbox, Native, Script(line)] => Some(format!("@user_script:{line}")),
        _ => all_are_framed.then(|| "=[C]:-1".into()),
    })
}
