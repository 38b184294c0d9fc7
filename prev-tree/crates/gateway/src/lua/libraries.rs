//! The host's half of the libraries `bit`, `cjson`, `cmsgpack` and `math`. The other half of each is its `.lua` file.
//!
//! Nothing here can be interrupted. So a decoder takes only a short input, and a longer one stops the script.

use std::hash::{BuildHasher, RandomState};

use bytes::Buf;
use mlua::{Lua, LuaString, Table, Value};
use rmp::Marker;
use rmp::encode::{self, ByteBuf};

use super::json::{self, Halt};

/// Deeper nesting stops the script. `cmsgpack.pack` makes no more than 16 levels.
const MSGPACK_DEPTH_MAX: usize = 1000;

/// Adds the functions to `host`, and returns the libraries by name.
pub fn load(lua: &Lua, host: &Table, input_bytes_max: usize) -> mlua::Result<Table> {
    let admit = move |input: &LuaString| {
        let is_short = input.as_bytes().len() <= input_bytes_max;
        if is_short { Ok(input.as_bytes()) } else { Err(mlua::Error::runtime("too much to decode")) }
    };
    host.set("null", Value::NULL)?;
    host.set("decode_json", lua.create_function(move |lua, text| json::decode(lua, &admit(&text)?))?)?;
    host.set("unpack_all", lua.create_function(move |lua, packed| unpack_all(lua, &admit(&packed)?))?)?;
    host.set("pack_scalar", lua.create_function(pack_scalar)?)?;
    host.set("pack_header", lua.create_function(pack_header)?)?;
    host.set("operate_on_bits", lua.create_function(operate_on_bits)?)?;
    host.set("next_random_state", lua.create_function(|_, state| Ok(next_random_state(state)))?)?;

    let libraries = lua.create_table()?;
    for (name, source) in [
        ("bit", include_str!("bit.lua")),
        ("cjson", include_str!("cjson.lua")),
        ("cmsgpack", include_str!("cmsgpack.lua")),
        ("math", include_str!("math.lua")),
        ("struct", include_str!("struct.lua")),
    ] {
        // By this name `sandbox.lua` knows their errors.
        libraries.set(name, lua.load(source).set_name("@sandbox").call::<Table>(host)?)?;
    }
    Ok(libraries)
}

/// One step of POSIX's `lrand48`. A script that has not seeded it begins anywhere.
fn next_random_state(state: Option<u64>) -> u64 {
    let state = state.unwrap_or_else(|| RandomState::new().hash_one(()));
    state.wrapping_mul(0x5_deec_e66d).wrapping_add(11) % (1 << 48)
}

fn operate_on_bits(_: &Lua, (name, subject, other): (LuaString, f64, f64)) -> mlua::Result<i32> {
    // Redis rounds in this way, which matters for very large numbers.
    let [subject, other] = [subject, other].map(|number| (number + (3u64 << 51) as f64).to_bits() as u32);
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

/// Each number gets the shortest form that keeps its value. What MessagePack has no form for becomes nil.
fn pack_scalar(lua: &Lua, value: Value) -> mlua::Result<LuaString> {
    let mut packed = ByteBuf::new();
    // Writing to memory cannot fail.
    match value {
        Value::Boolean(truth) => _ = encode::write_bool(&mut packed, truth),
        Value::Integer(whole) => _ = encode::write_sint(&mut packed, whole),
        Value::Number(0.0) => _ = encode::write_sint(&mut packed, 0),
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

/// All the values in `packed` and their count, or else what is wrong with it.
fn unpack_all(lua: &Lua, mut packed: &[u8]) -> mlua::Result<(Table, usize, Option<String>)> {
    let values = lua.create_table()?;
    let mut count = 0;
    while !packed.is_empty() {
        count += 1;
        match unpack(lua, &mut packed, 0) {
            Ok(value) => values.raw_set(count, value)?,
            Err(Halt::Malformed(problem)) => return Ok((values, 0, Some(problem))),
            Err(Halt::Limit(error)) => return Err(error),
        }
    }
    Ok((values, count, None))
}

fn unpack(lua: &Lua, packed: &mut &[u8], depth: usize) -> Result<Value, Halt> {
    if depth > MSGPACK_DEPTH_MAX {
        return Err(mlua::Error::runtime("too deep to decode").into());
    }
    let missing = || Halt::Malformed("Missing bytes in input.".into());
    let mut take = |bytes| packed.try_get_uint(bytes).map_err(|_| missing());
    let marker = Marker::from_u8(take(1)? as u8);
    let number = |number: f64| Ok(Value::Number(number));
    let length = match marker {
        Marker::Null => return Ok(Value::Nil),
        Marker::True | Marker::False => return Ok(Value::Boolean(marker == Marker::True)),
        Marker::FixPos(whole) => return number(whole.into()),
        Marker::FixNeg(whole) => return number(whole.into()),
        Marker::U8 => return number(take(1)? as f64),
        Marker::U16 => return number(take(2)? as f64),
        Marker::U32 => return number(take(4)? as f64),
        Marker::I8 => return number((take(1)? as i8).into()),
        Marker::I16 => return number((take(2)? as i16).into()),
        Marker::I32 => return number((take(4)? as i32).into()),
        // Redis reads both as signed.
        Marker::U64 | Marker::I64 => return number(take(8)? as i64 as f64),
        Marker::F32 => return number(f32::from_bits(take(4)? as u32).into()),
        Marker::F64 => return number(f64::from_bits(take(8)?)),
        Marker::FixStr(length) | Marker::FixArray(length) | Marker::FixMap(length) => length.into(),
        Marker::Str8 => take(1)?,
        Marker::Str16 | Marker::Array16 | Marker::Map16 => take(2)?,
        Marker::Str32 | Marker::Array32 | Marker::Map32 => take(4)?,
        // Redis knows neither binary strings nor extensions.
        _ => return Err(Halt::Malformed("Bad data format in input.".into())),
    };
    if let Marker::FixStr(_) | Marker::Str8 | Marker::Str16 | Marker::Str32 = marker {
        let bytes = packed.split_off(..length as usize).ok_or_else(missing)?;
        return Ok(Value::String(lua.create_string(bytes)?));
    }
    let is_map = matches!(marker, Marker::FixMap(_) | Marker::Map16 | Marker::Map32);
    let table = lua.create_table()?;
    for position in 1..=length {
        let key = if is_map { unpack(lua, packed, depth + 1)? } else { Value::Number(position as f64) };
        let item = unpack(lua, packed, depth + 1)?;
        match key {
            Value::Nil => return Err(Halt::Malformed("table index is nil".into())),
            Value::Number(real) if real.is_nan() => return Err(Halt::Malformed("table index is NaN".into())),
            key => table.raw_set(key, item)?,
        }
    }
    Ok(Value::Table(table))
}
