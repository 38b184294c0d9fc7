//! Makes a function that is written in Lua fail as one in C does, and finds the lines that Redis would name in an error.
//!
//! Redis's libraries are in C. Their errors have the script's line, and the name by which it called them, and a script
//! may store that text. A tail call to Lua leaves no trace of either, so it takes a real frame in C. `mlua`'s safe
//! functions cannot raise a plain text, nor take as many arguments as a call can have.

#![allow(unsafe_code)]

use std::ffi::c_int;

use mlua::ffi::{self, lua_State};
use mlua::{Function, Lua};

/// Returns the Lua function `framed(work, explain)`, which makes a function in C that calls `work`. If that fails,
/// `explain` gets the error. It raises it again, or returns a text, and the position of the argument that is to blame.
pub fn framer(lua: &Lua) -> mlua::Result<Function> {
    // SAFETY: `framed` keeps the rules of Lua's stack, and owns nothing that an error could jump over.
    unsafe { lua.create_c_function(framed) }
}

unsafe extern "C-unwind" fn framed(state: *mut lua_State) -> c_int {
    // SAFETY: Lua calls this with 20 free places on its stack.
    unsafe {
        ffi::lua_settop(state, 2);
        ffi::lua_pushcclosure(state, call_work, 2);
    }
    1
}

unsafe extern "C-unwind" fn call_work(state: *mut lua_State) -> c_int {
    // SAFETY: Lua calls this with 20 free places on its stack, and with the two upvalues of `framed`. The text stays on
    // the stack while it is read. Nothing here has a destructor that an error could jump over.
    unsafe {
        let arguments = ffi::lua_gettop(state);
        ffi::lua_pushvalue(state, ffi::lua_upvalueindex(1));
        ffi::lua_insert(state, 1);
        if ffi::lua_pcall(state, arguments, ffi::LUA_MULTRET, 0) == ffi::LUA_OK {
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

/// One level of Lua's stack.
#[derive(Clone, Copy, PartialEq)]
enum Frame {
    /// A function of the script, at this line.
    Script(usize),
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
                Frame::Script(_) => false,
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

/// Whether all functions at these levels of the stack are the script's. Others have other frames than in Redis.
pub fn are_the_scripts(lua: &Lua, (first, last): (usize, usize)) -> mlua::Result<bool> {
    Ok(stack(lua, first).take(last + 1 - first).all(|frame| matches!(frame, Frame::Script(_) | Frame::Tail)))
}

/// For the sandbox's `error`, in the slow lane: what Redis would put before the text of an error of this level.
pub fn prefix_at(lua: &Lua, level: usize) -> mlua::Result<String> {
    Ok(match stack_in_redis(lua, 0).nth(level) {
        Some(Frame::Script(line)) => format!("user_script:{line}: "),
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
