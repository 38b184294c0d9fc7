//! Between Lua's values and Redis's, by Redis's rules.
//!
//! A small Lua value can stand for a huge one, by naming one table or string many times. So whatever leaves Lua
//! is counted against some room, and `None` means that it did not fit.

use bytes::Bytes;
use mlua::{IntoLua, Lua, Table, Value};

use super::numbers;
use super::watch::Watch;
use crate::resp::reply::{Protocol, Reply};
use crate::resp::words::up_to_zero;

/// Encoding and dropping a reply are recursive.
const DEPTH_MAX: usize = 64;

// The errors of a call that makes no command.
const NO_WORD: Reply = Reply::fixed_error("ERR Lua redis lib command arguments must be strings or integers");
const NO_COMMAND: Reply =
    Reply::fixed_error("ERR Please specify at least one argument for this redis lib call");

pub fn list(lua: &Lua, words: &[Bytes]) -> mlua::Result<Table> {
    let table = lua.create_table_with_capacity(words.len(), 0)?;
    words.iter().try_for_each(|word| table.raw_push(lua.create_string(word)?))?;
    Ok(table)
}

/// The words of a `redis.call`, or the error that it is answered with.
///
/// They come in a table, because Rust cannot hold as many of Lua's strings at once as a call can have.
pub fn command(
    arguments: &Table,
    count: usize,
    mut room_bytes: usize,
    watch: &Watch,
) -> Option<Result<Vec<Bytes>, Reply>> {
    let mut words = Vec::with_capacity(count);
    for index in 1..=count {
        let word = match arguments.raw_get(index).ok()? {
            Value::String(text) => Bytes::copy_from_slice(&text.as_bytes()),
            Value::Integer(number) => numbers::argument(number as f64).into(),
            // Its digits can take ten microseconds to find.
            Value::Number(number) => watch.check().map(|()| numbers::argument(number).into()).ok()?,
            _ => return Some(Err(NO_WORD)),
        };
        room_bytes = room_bytes.checked_sub(word.len())?;
        words.push(word);
    }
    Some(if words.is_empty() { Err(NO_COMMAND) } else { Ok(words) })
}

pub fn from_reply(lua: &Lua, reply: &Reply, protocol: Protocol) -> mlua::Result<Value> {
    let is_resp3 = protocol == Protocol::Resp3;
    let convert = |item: &Reply| from_reply(lua, item, protocol);
    // In RESP3 a nil leaves a hole.
    let list = |items: &[Reply]| {
        let table = lua.create_table_with_capacity(items.len(), 0)?;
        (1..).zip(items).try_for_each(|(place, item)| table.raw_set(place, convert(item)?))?;
        mlua::Result::Ok(Value::Table(table))
    };
    match reply {
        Reply::Status(text) => wrapped(lua, "ok", *text),
        Reply::Line(text) => wrapped(lua, "ok", &**text),
        Reply::Error(text) if [NO_WORD, NO_COMMAND].contains(reply) => wrapped(lua, "err", &**text),
        Reply::Error(_) | Reply::Refused(..) => {
            let table = lua.create_table_from([("err", reply.error_text().as_deref())])?;
            // A script that walks or encodes the error sees this field in Redis.
            table.raw_set("ignore_error_stats_update", true)?;
            Ok(Value::Table(table))
        }
        Reply::Integer(number) => Ok(Value::Number(*number as f64)),
        Reply::Marked(b',', digits) if is_resp3 => {
            wrapped(lua, "double", str::from_utf8(digits).ok().and_then(|it| it.parse::<f64>().ok()))
        }
        Reply::Bulk(bytes) | Reply::Marked(_, bytes) => lua.create_string(bytes).map(Value::String),
        Reply::Map(pairs) => convert(&Reply::Pairs(
            pairs.iter().flat_map(|(name, it)| [Reply::bulk(*name), it.clone()]).collect(),
        )),
        Reply::Pairs(items) | Reply::Sections(items) if is_resp3 => {
            let map = lua.create_table()?;
            items
                .as_chunks()
                .0
                .iter()
                .try_for_each(|[name, item]| map.raw_set(convert(name)?, convert(item)?))?;
            wrapped(lua, "map", map)
        }
        Reply::Set(members) if is_resp3 => {
            let set = lua.create_table()?;
            members.iter().try_for_each(|member| set.raw_set(convert(member)?, true))?;
            wrapped(lua, "set", set)
        }
        Reply::Couples(items) if !is_resp3 => list(items),
        Reply::Couples(items) | Reply::Sections(items) => lua
            .create_sequence_from(mlua::Result::<Vec<_>>::from_iter(items.chunks(2).map(list))?)
            .map(Value::Table),
        Reply::Array(items)
        | Reply::Pairs(items)
        | Reply::Set(items)
        | Reply::Push(items)
        | Reply::Several(items) => list(items),
        Reply::Text(text) => text.as_str().into_lua(lua),
        Reply::Listing(listing) => convert(&listing.whole()),
        Reply::Nil | Reply::NilArray if is_resp3 => Ok(Value::Nil),
        Reply::Nil | Reply::NilArray => Ok(Value::Boolean(false)),
        Reply::Deferred => unreachable!("it ends the script that has called"),
    }
}

/// A table with one field.
fn wrapped(lua: &Lua, name: &str, contents: impl IntoLua) -> mlua::Result<Value> {
    lua.create_table_from([(name, contents)]).map(Value::Table)
}

/// This is part of the script's time, so it also gives up once that is up.
pub fn to_reply(value: &Value, protocol: Protocol, mut room_bytes: usize, watch: &Watch) -> Option<Reply> {
    to_reply_at(value, protocol, 0, &mut room_bytes, watch)
}

fn to_reply_at(
    value: &Value,
    protocol: Protocol,
    depth: usize,
    room_bytes: &mut usize,
    watch: &Watch,
) -> Option<Reply> {
    let reply = match value {
        Value::Boolean(truth) if protocol == Protocol::Resp3 => {
            Reply::Marked(b'#', if *truth { "t" } else { "f" }.into())
        }
        Value::Boolean(true) => Reply::Integer(1),
        Value::Integer(number) => Reply::Integer(*number),
        Value::Number(number) if number.abs() < -(i64::MIN as f64) => Reply::Integer(*number as i64),
        // So does C on x86-64.
        Value::Number(_) => Reply::Integer(i64::MIN),
        Value::String(text) => Reply::Bulk(Bytes::copy_from_slice(&text.as_bytes())),
        Value::Table(_) if watch.check().is_err() => return None,
        Value::Table(_) if depth == DEPTH_MAX => Reply::fixed_error("ERR reached lua stack limit"),
        Value::Table(table) => match scalar_in(table) {
            Some(reply) => reply,
            None => {
                *room_bytes = room_bytes.checked_sub(size_of::<Reply>())?;
                return collection_in(table, |item| {
                    to_reply_at(&item, protocol, depth + 1, room_bytes, watch)
                });
            }
        },
        _ => Reply::Nil,
    };
    *room_bytes = room_bytes.checked_sub(reply.footprint_bytes())?;
    Some(reply)
}

/// A table with one of these fields stands for a reply that Lua has no type for.
fn scalar_in(table: &Table) -> Option<Reply> {
    let field = |table: &Table, name| table.raw_get::<Value>(name).ok();
    let string = |table: &Table, name| Some(field(table, name)?.as_string()?.as_bytes().to_vec());
    let double = || {
        let number = field(table, "double")?;
        let number = number.as_number().or(number.as_integer().map(|whole| whole as f64))?;
        Some(Reply::Marked(b',', numbers::double(number).into()))
    };
    let big_number = || {
        let digits = string(table, "big_number")?.into_iter();
        Some(Reply::Marked(b'(', digits.map(unbreak).collect()))
    };
    let verbatim = || {
        let parts = field(table, "verbatim_string")?;
        let (mut format, text) = (string(parts.as_table()?, "format")?, string(parts.as_table()?, "string")?);
        format.resize(3, b' ');
        Some(Reply::Marked(b'=', [&format[..], b":", &text].concat().into()))
    };
    let c_string =
        |name| Some(Vec::from_iter(string(table, name)?.into_iter().take_while(|&byte| byte != 0)));
    let error = c_string("err").map(|text| {
        let breaks = text.iter().rev().take_while(|byte| b"\r\n".contains(byte)).count();
        line(b'-', &text[..text.len() - breaks], Reply::error)
    });
    error
        .or_else(|| Some(line(b'+', &c_string("ok")?, Reply::Line)))
        .or_else(double)
        .or_else(big_number)
        .or_else(verbatim)
}

fn collection_in(table: &Table, mut convert: impl FnMut(Value) -> Option<Reply>) -> Option<Reply> {
    let mut items = Vec::new();
    if let Value::Table(map) = table.raw_get("map").ok()? {
        for pair in map.pairs() {
            let (name, item) = pair.ok()?;
            items.extend([convert(name)?, convert(item)?]);
        }
        Some(Reply::Pairs(items))
    } else if let Value::Table(set) = table.raw_get("set").ok()? {
        set.pairs::<Value, Value>().map(|pair| convert(pair.ok()?.0)).collect::<Option<_>>().map(Reply::Set)
    } else {
        table.sequence_values().map(|item| convert(item.ok()?)).collect::<Option<_>>().map(Reply::Array)
    }
}

/// An error or a status with this marker, which need not be UTF-8.
fn line(marker: u8, text: &[u8], as_text: fn(String) -> Reply) -> Reply {
    let text = String::from_utf8(text.iter().copied().map(unbreak).collect());
    text.map_or_else(|raw| Reply::Marked(marker, raw.into_bytes().into()), as_text)
}

fn unbreak(byte: u8) -> u8 {
    if b"\r\n".contains(&byte) { b' ' } else { byte }
}

/// The reply of a script that has raised an error with this text. As in Redis, that ends at a zero byte.
pub fn error(text: &Value, suffix: &str) -> Reply {
    let text = text.as_string().map(|text| text.as_bytes().to_vec()).unwrap_or_default();
    line(b'-', &[up_to_zero(&text), suffix.as_bytes()].concat(), Reply::error)
}
