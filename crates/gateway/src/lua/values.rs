//! Between Lua's values and Redis's, by Redis's rules for RESP2.
//!
//! A small Lua value can stand for a huge one, by naming one table or string many times. So whatever leaves Lua
//! is counted against some room, and `None` means that it did not fit.

use bytes::Bytes;
use mlua::{Lua, LuaString, Table, Value};

use crate::reply::Reply;

/// Encoding and dropping a reply are recursive.
const DEPTH_MAX: usize = 64;
/// Longer errors and status lines are cut.
const LINE_BYTES_MAX: usize = 1024;

pub fn list(lua: &Lua, words: &[Bytes]) -> mlua::Result<Table> {
    let table = lua.create_table_with_capacity(words.len(), 0)?;
    words.iter().try_for_each(|word| table.raw_push(lua.create_string(word)?))?;
    Ok(table)
}

/// The words of a `redis.call`, or the error that it is answered with.
///
/// They come in a table, because Rust cannot hold as many of Lua's strings at once as a call can have.
pub fn command(arguments: &Table, count: usize, mut room_bytes: usize) -> Option<Result<Vec<Bytes>, Reply>> {
    let mut words = Vec::with_capacity(count);
    for index in 1..=count {
        let word = match arguments.raw_get(index).ok()? {
            Value::String(text) => Bytes::copy_from_slice(&text.as_bytes()),
            Value::Integer(number) => number.to_string().into(),
            Value::Number(number) => number.to_string().into(),
            _ => {
                let error = "ERR Lua redis lib command arguments must be strings or integers";
                return Some(Err(Reply::fixed_error(error)));
            }
        };
        room_bytes = room_bytes.checked_sub(word.len())?;
        words.push(word);
    }
    let error = Reply::fixed_error("ERR Please specify at least one argument for this redis lib call");
    Some(if words.is_empty() { Err(error) } else { Ok(words) })
}

pub fn from_reply(lua: &Lua, reply: &Reply) -> mlua::Result<Value> {
    let field = |name: &str, text: &str| lua.create_table_from([(name, text)]).map(Value::Table);
    match reply {
        Reply::Status(text) => field("ok", text),
        Reply::Error(text) => field("err", text),
        Reply::Integer(number) => Ok(Value::Number(*number as f64)),
        Reply::Bulk(bytes) => lua.create_string(bytes).map(Value::String),
        Reply::Array(items) | Reply::Pairs(items) => {
            let table = lua.create_table_with_capacity(items.len(), 0)?;
            items.iter().try_for_each(|item| table.raw_push(from_reply(lua, item)?))?;
            Ok(Value::Table(table))
        }
        // No command that a script may call answers with any other kind.
        _ => Ok(Value::Boolean(false)),
    }
}

/// This is part of the script's time, so it also gives up once it `is_late`.
pub fn to_reply(value: &Value, mut room_bytes: usize, is_late: &dyn Fn() -> bool) -> Option<Reply> {
    to_reply_at(value, 0, &mut room_bytes, is_late)
}

fn to_reply_at(
    value: &Value,
    depth: usize,
    room_bytes: &mut usize,
    is_late: &dyn Fn() -> bool,
) -> Option<Reply> {
    let reply = match value {
        Value::Boolean(true) => Reply::Integer(1),
        Value::Integer(number) => Reply::Integer(*number),
        Value::Number(number) => Reply::Integer(*number as i64),
        Value::String(text) => Reply::Bulk(Bytes::copy_from_slice(&text.as_bytes())),
        Value::Table(_) if is_late() => return None,
        Value::Table(_) if depth == DEPTH_MAX => Reply::fixed_error("ERR reached lua stack limit"),
        Value::Table(table) => match (text_field(table, "err"), text_field(table, "ok")) {
            (Some(error), _) => Reply::error(error),
            (None, Some(status)) => Reply::Line(status.replace(['\r', '\n'], " ")),
            (None, None) => {
                *room_bytes = room_bytes.checked_sub(size_of::<Reply>())?;
                let items = table
                    .sequence_values()
                    .map(|item| to_reply_at(&item.ok()?, depth + 1, room_bytes, is_late));
                return items.collect::<Option<_>>().map(Reply::Array);
            }
        },
        _ => Reply::Nil,
    };
    *room_bytes = room_bytes.checked_sub(reply.footprint_bytes())?;
    Some(reply)
}

/// What a script has raised, as the text of an error reply.
pub fn error_text(raised: &Value) -> String {
    let text = match raised {
        Value::String(text) => Some(format!("ERR {}", line(text))),
        Value::Table(table) => text_field(table, "err"),
        _ => None,
    };
    text.unwrap_or_else(|| "ERR unknown error".into())
}

fn text_field(table: &Table, name: &str) -> Option<String> {
    table.raw_get::<Value>(name).ok()?.as_string().map(line)
}

fn line(text: &LuaString) -> String {
    let bytes = text.as_bytes();
    String::from_utf8_lossy(&bytes[..bytes.len().min(LINE_BYTES_MAX)]).into()
}
