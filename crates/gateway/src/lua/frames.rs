//! Makes a function that is written in Lua fail as one in C does.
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

/// Whether all functions at these levels of the stack are the script's. Others have other frames than in Redis.
pub fn are_the_scripts(lua: &Lua, (first, last): (usize, usize)) -> mlua::Result<bool> {
    let is_the_scripts = |frame: &mlua::debug::Debug| {
        let source = frame.source();
        source.what == "tail" || source.source.as_deref() == Some("@user_script")
    };
    Ok((first..=last).map_while(|level| lua.inspect_stack(level, is_the_scripts)).all(|it| it))
}
