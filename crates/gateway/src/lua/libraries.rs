//! The host's half of the libraries `bit`, `cjson` and `cmsgpack`. The other half of each is its `.lua` file.
//!
//! Nothing here can be interrupted. So a decoder takes only a short input, and a longer one stops the script.

use mlua::{IntoLua, Lua, LuaString, Table, Value};
use rmp::encode::{self, ByteBuf};

/// rmpv counts two levels for each array or map, so this allows about a hundred.
const MSGPACK_DEPTH_MAX: usize = 200;

/// Adds the functions to `host`, and returns the libraries by name.
pub fn load(lua: &Lua, host: &Table, input_bytes_max: usize) -> mlua::Result<Table> {
    let admit = move |input: &LuaString| {
        let is_short = input.as_bytes().len() <= input_bytes_max;
        if is_short { Ok(input.as_bytes()) } else { Err(mlua::Error::runtime("too much to decode")) }
    };
    host.set("null", Value::NULL)?;
    host.set("decode_json", lua.create_function(move |lua, text| decode_json(lua, &admit(&text)?))?)?;
    host.set("unpack_all", lua.create_function(move |lua, packed| unpack_all(lua, &admit(&packed)?))?)?;
    host.set("pack_scalar", lua.create_function(pack_scalar)?)?;
    host.set("pack_header", lua.create_function(pack_header)?)?;
    host.set("operate_on_bits", lua.create_function(operate_on_bits)?)?;

    let libraries = lua.create_table()?;
    for (name, source) in [
        ("bit", include_str!("bit.lua")),
        ("cjson", include_str!("cjson.lua")),
        ("cmsgpack", include_str!("cmsgpack.lua")),
    ] {
        libraries.set(name, lua.load(source).set_name(format!("@{name}")).call::<Table>(host)?)?;
    }
    Ok(libraries)
}

fn operate_on_bits(_: &Lua, (name, subject, other): (LuaString, f64, f64)) -> mlua::Result<i32> {
    let [subject, other] = [subject, other].map(|number| number.round_ties_even() as i64 as u32);
    Ok(match &*name.as_bytes() {
        b"band" => subject & other,
        b"bor" => subject | other,
        b"bxor" => subject ^ other,
        b"lshift" => subject.wrapping_shl(other),
        b"rshift" => subject.wrapping_shr(other),
        b"arshift" => subject.cast_signed().wrapping_shr(other).cast_unsigned(),
        b"rol" => subject.rotate_left(other),
        b"ror" => subject.rotate_right(other),
        b"bswap" => subject.swap_bytes(),
        _ => unreachable!("bit.lua names no other"),
    }
    .cast_signed())
}

/// The value, or what is wrong with the text.
fn decode_json(lua: &Lua, text: &[u8]) -> mlua::Result<(Value, Option<String>)> {
    match serde_json::from_slice(text) {
        Ok(json) => Ok((from_json(lua, json)?, None)),
        Err(error) => Ok((Value::Nil, Some(format!("Cannot decode JSON: {error}")))),
    }
}

fn from_json(lua: &Lua, json: serde_json::Value) -> mlua::Result<Value> {
    use serde_json::Value as Json;
    match json {
        Json::Null => Ok(Value::NULL),
        Json::Bool(truth) => truth.into_lua(lua),
        Json::Number(number) => number.as_f64().into_lua(lua),
        Json::String(text) => text.into_lua(lua),
        Json::Array(items) => {
            let table = lua.create_table_with_capacity(items.len(), 0)?;
            items.into_iter().try_for_each(|item| table.raw_push(from_json(lua, item)?))?;
            Ok(Value::Table(table))
        }
        Json::Object(fields) => {
            let table = lua.create_table()?;
            fields.into_iter().try_for_each(|(name, item)| table.raw_set(name, from_json(lua, item)?))?;
            Ok(Value::Table(table))
        }
    }
}

/// Each number gets the shortest form that keeps its value. What MessagePack has no form for becomes nil.
fn pack_scalar(lua: &Lua, value: Value) -> mlua::Result<LuaString> {
    let mut packed = ByteBuf::new();
    // Writing to memory cannot fail.
    match value {
        Value::Boolean(truth) => _ = encode::write_bool(&mut packed, truth),
        Value::Integer(whole) => _ = encode::write_sint(&mut packed, whole),
        Value::Number(real) if f64::from(real as f32) == real => {
            _ = encode::write_f32(&mut packed, real as f32)
        }
        Value::Number(real) => _ = encode::write_f64(&mut packed, real),
        Value::String(text) => {
            _ = encode::write_str_len(&mut packed, text.as_bytes().len() as u32);
            packed.as_mut_vec().extend_from_slice(&text.as_bytes());
        }
        _ => _ = encode::write_nil(&mut packed),
    }
    lua.create_string(packed.as_slice())
}

fn pack_header(lua: &Lua, (count, is_array): (u32, bool)) -> mlua::Result<LuaString> {
    let mut packed = ByteBuf::new();
    let write = if is_array { encode::write_array_len } else { encode::write_map_len };
    _ = write(&mut packed, count);
    lua.create_string(packed.as_slice())
}

/// All the values in `packed`, and their count. Nothing if it is malformed.
fn unpack_all(lua: &Lua, mut packed: &[u8]) -> mlua::Result<(Option<Table>, usize)> {
    let values = lua.create_table()?;
    let mut count = 0;
    while !packed.is_empty() {
        match rmpv::decode::read_value_with_max_depth(&mut packed, MSGPACK_DEPTH_MAX) {
            Ok(value) if fits_lua(&value) => {
                count += 1;
                values.raw_set(count, from_msgpack(lua, value)?)?;
            }
            _ => return Ok((None, 0)),
        }
    }
    Ok((Some(values), count))
}

/// Lua has no extension types, and no table has nil or NaN as a key.
fn fits_lua(value: &rmpv::Value) -> bool {
    let can_be_key = |key: &rmpv::Value| !key.is_nil() && !key.as_f64().is_some_and(f64::is_nan);
    match value {
        rmpv::Value::Ext(..) => false,
        rmpv::Value::Array(items) => items.iter().all(fits_lua),
        rmpv::Value::Map(pairs) => {
            pairs.iter().all(|(key, item)| can_be_key(key) && fits_lua(key) && fits_lua(item))
        }
        _ => true,
    }
}

fn from_msgpack(lua: &Lua, value: rmpv::Value) -> mlua::Result<Value> {
    use rmpv::Value as Packed;
    match value {
        Packed::Nil | Packed::Ext(..) => Ok(Value::Nil),
        Packed::Boolean(truth) => truth.into_lua(lua),
        Packed::Integer(_) | Packed::F32(_) | Packed::F64(_) => value.as_f64().into_lua(lua),
        Packed::String(text) => lua.create_string(text.as_bytes()).map(Value::String),
        Packed::Binary(bytes) => lua.create_string(bytes).map(Value::String),
        Packed::Array(items) => {
            let table = lua.create_table_with_capacity(items.len(), 0)?;
            for (position, item) in (1..).zip(items) {
                table.raw_set(position, from_msgpack(lua, item)?)?;
            }
            Ok(Value::Table(table))
        }
        Packed::Map(pairs) => {
            let table = lua.create_table()?;
            for (key, item) in pairs {
                table.raw_set(from_msgpack(lua, key)?, from_msgpack(lua, item)?)?;
            }
            Ok(Value::Table(table))
        }
    }
}
