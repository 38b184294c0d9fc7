//! A thread that compiles long scripts. Lua's compiler cannot be interrupted, and its time can grow with the square of the
//! source. To load what it has made is quick, so a serving thread may do that. Until then a script takes the slow lane.

use std::io;
use std::sync::{Arc, OnceLock, mpsc};

use bytes::Bytes;
use mlua::chunk::ChunkMode;
use mlua::{Lua, LuaOptions, StdLib};

use super::flags::Flagged;
use crate::lua::script_cache::{BYTECODE_FACTOR_MAX, COMPILED_SOURCE_BYTES, Script};

/// A script that finds no place asks again at its next run.
const WAITING_MAX: usize = 64;

/// The name by which errors call a script.
pub const CHUNK_NAME: &str = "@user_script";

/// A source, and the place for its bytecode.
type Order = (Bytes, Arc<OnceLock<Bytes>>);

static ORDERS: OnceLock<mpsc::SyncSender<Order>> = OnceLock::new();

/// The thread inherits the cores of the caller, who must not be pinned.
pub fn start() -> io::Result<()> {
    let (orders, scripts) = mpsc::sync_channel::<Order>(WAITING_MAX);
    std::thread::Builder::new().name("long-scripts".into()).spawn(move || {
        for (source, bytecode) in scripts {
            let is_modest = |bytecode: &Bytes| bytecode.len() <= BYTECODE_FACTOR_MAX * source.len();
            bytecode.get_or_init(|| compile(&source).filter(is_modest).unwrap_or_default());
        }
    })?;
    _ = ORDERS.set(orders);
    Ok(())
}

/// `None` if the script is too long, does not compile, or has yet to be compiled.
pub fn bytecode(script: &Script) -> Option<Bytes> {
    let bytecode = script.bytecode.get().cloned();
    if bytecode.is_none() && COMPILED_SOURCE_BYTES.contains(&script.source.len()) {
        _ = ORDERS.get()?.try_send((script.source.clone(), script.bytecode.clone()));
    }
    bytecode.filter(|bytecode| !bytecode.is_empty())
}

fn compile(source: &[u8]) -> Option<Bytes> {
    let lua = Lua::new_with(StdLib::NONE, LuaOptions::new()).ok()?;
    let chunk = lua.load(Flagged::parse(source).ok()?.body).set_mode(ChunkMode::Text).set_name(CHUNK_NAME);
    Some(chunk.into_function().ok()?.dump(false).into_boxed_slice().into())
}
