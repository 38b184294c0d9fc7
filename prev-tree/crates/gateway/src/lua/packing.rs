//! The host's half of the `struct` library, which turns values into bytes and back by a format.
//!
//! Sizes, the byte order, and what becomes of a number that fits no integer, are those of Redis on x86-64.
//! Nothing here can be interrupted, so each call has a budget, and one that exceeds it stops the script.

use mlua::{Lua, LuaString, Table, Value};

use super::watch::stop;
use crate::resp::words::up_to_zero;

const INTEGER_BYTES_MAX: usize = 32;
/// What one letter of a format costs. A byte that is read or written costs 1.
const LETTER_STEPS: usize = 64;
/// Lua's stack has 8,000 places.
const RESULTS_MAX: usize = 7996;

/// Why a call has no result.
enum Fault {
    /// An error for the script, with the position of the argument that is to blame.
    Raised(String, Option<usize>),
    Limit(mlua::Error),
}

impl From<mlua::Error> for Fault {
    fn from(error: mlua::Error) -> Fault {
        Fault::Limit(error)
    }
}

fn blame(position: usize, problem: impl Into<String>) -> Fault {
    Fault::Raised(problem.into(), Some(position))
}

fn raise(problem: impl Into<String>) -> Fault {
    Fault::Raised(problem.into(), None)
}

/// What `struct.lua` gets: a result, or else a problem and whom to blame.
type Outcome<T> = mlua::Result<(Option<T>, Option<LuaString>, Option<usize>)>;

fn outcome<T>(lua: &Lua, result: Result<T, Fault>) -> Outcome<T> {
    match result {
        Ok(result) => Ok((Some(result), None, None)),
        Err(Fault::Raised(problem, position)) => {
            // It may quote any byte of a format, as a character.
            let bytes = Vec::from_iter(problem.chars().map(|character| character as u8));
            Ok((None, Some(lua.create_string(bytes)?), position))
        }
        Err(Fault::Limit(error)) => Err(error),
    }
}

/// Adds the functions to `host`. Each call may take `steps_max`.
pub fn install(lua: &Lua, host: &Table, steps_max: usize) -> mlua::Result<()> {
    let pack = move |lua: &Lua, (format, arguments): (LuaString, Table)| {
        outcome(lua, pack(lua, Format::new(&format.as_bytes(), steps_max), &arguments))
    };
    let unpack = move |lua: &Lua, (format, packed, start): (LuaString, LuaString, usize)| {
        outcome(lua, unpack(lua, Format::new(&format.as_bytes(), steps_max), &packed.as_bytes(), start - 1))
    };
    let size =
        move |lua: &Lua, format: LuaString| outcome(lua, size(Format::new(&format.as_bytes(), steps_max)));
    host.set("pack_struct", lua.create_function(pack)?)?;
    host.set("unpack_struct", lua.create_function(unpack)?)?;
    host.set("measure_struct", lua.create_function(size)?)
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Signed,
    Unsigned,
    Float,
    Padding,
    /// With a width of 0, it is as long as its argument, or as the number before it says.
    Characters,
    /// It ends with a zero.
    Terminated,
    /// Any other letter: see [`Format::obey`].
    Setting(u8),
}

struct Field {
    kind: Kind,
    /// Where it begins, once it is aligned.
    start: usize,
    width: usize,
}

/// What is left of a format, and what its settings are so far.
struct Format<'a> {
    rest: &'a [u8],
    is_big_endian: bool,
    alignment: usize,
    steps_left: usize,
}

impl Format<'_> {
    fn new(letters: &[u8], steps_left: usize) -> Format<'_> {
        // No more of it than this could be paid for.
        let rest = up_to_zero(&letters[..letters.len().min(steps_left.saturating_add(1))]);
        Format { rest, is_big_endian: false, alignment: 1, steps_left }
    }

    fn spend(&mut self, steps: usize) -> Result<(), Fault> {
        self.steps_left = self.steps_left.checked_sub(steps).ok_or_else(stop)?;
        Ok(())
    }

    fn number_or(&mut self, usual: usize) -> Result<usize, Fault> {
        let (digits, rest) =
            self.rest.split_at(self.rest.iter().take_while(|it| it.is_ascii_digit()).count());
        self.rest = rest;
        self.spend(digits.len())?;
        let append = |sum: i32, digit: &u8| sum.checked_mul(10)?.checked_add(i32::from(digit - b'0'));
        let number = digits.iter().try_fold(0, append).ok_or_else(|| raise("integral size overflow"))?;
        Ok(if digits.is_empty() { usual } else { number as usize })
    }

    /// The field that follows `end`.
    fn next(&mut self, end: usize) -> Result<Option<Field>, Fault> {
        let Some(&letter) = self.rest.split_off_first() else { return Ok(None) };
        self.spend(LETTER_STEPS)?;
        let integer = if letter.is_ascii_lowercase() { Kind::Signed } else { Kind::Unsigned };
        let (kind, width) = match letter {
            b'b' | b'B' => (integer, 1),
            b'h' | b'H' => (integer, 2),
            b'l' | b'L' | b'T' => (integer, 8),
            b'i' | b'I' => (integer, self.number_or(4)?),
            b'f' => (Kind::Float, 4),
            b'd' => (Kind::Float, 8),
            b'x' => (Kind::Padding, 1),
            b'c' => return Ok(Some(Field { kind: Kind::Characters, start: end, width: self.number_or(1)? })),
            b's' => (Kind::Terminated, 0),
            _ => (Kind::Setting(letter), 0),
        };
        if width > INTEGER_BYTES_MAX {
            return Err(raise(format!("integral size {width} is larger than limit of {INTEGER_BYTES_MAX}")));
        }
        // For a width that is no power of 2 this aligns nothing, but it is where Redis puts the field.
        let unit = width.clamp(1, self.alignment);
        Ok(Some(Field { kind, start: end + ((unit - (end & (unit - 1))) & (unit - 1)), width }))
    }

    fn obey(&mut self, letter: u8) -> Result<(), Fault> {
        match letter {
            b' ' => {}
            b'<' | b'>' => self.is_big_endian = letter == b'>',
            b'!' => match self.number_or(8)? {
                bytes if bytes.is_power_of_two() => self.alignment = bytes,
                bytes => return Err(raise(format!("alignment {bytes} is not a power of 2"))),
            },
            _ => return Err(blame(1, format!("invalid format option '{}'", char::from(letter)))),
        }
        Ok(())
    }

    /// Turns a number's bytes from the order of this format to the lowest first, or back.
    fn reorder(&self, bytes: &mut [u8]) {
        if self.is_big_endian {
            bytes.reverse();
        }
    }

    /// A string counts as the number that it spells.
    fn number_in(&mut self, lua: &Lua, value: Value) -> Result<Option<f64>, Fault> {
        self.spend(value.as_string().map_or(0, |text| text.as_bytes().len()))?;
        Ok(lua.coerce_number(value)?)
    }
}

fn integer_bits(number: f64) -> u64 {
    if number.is_nan() {
        1 << 63
    } else if number < 0.0 {
        (number as i64).cast_unsigned()
    } else if number < u64::MAX as f64 {
        number as u64
    } else {
        0
    }
}

fn wrong_type(position: usize, expected: &str, value: &Value) -> Fault {
    let found = match value.type_name() {
        "lightuserdata" => "userdata",
        name => name,
    };
    blame(position, format!("{expected} expected, got {found}"))
}

/// The format is the first of `arguments`.
fn pack(lua: &Lua, mut format: Format, arguments: &Table) -> Result<LuaString, Fault> {
    let (mut packed, mut position) = (Vec::new(), 1);
    while let Some(Field { kind, start, width }) = format.next(packed.len())? {
        packed.resize(start, 0);
        if let Kind::Setting(letter) = kind {
            format.obey(letter)?;
            continue;
        } else if kind == Kind::Padding {
            packed.push(0);
            continue;
        }
        position += 1;
        let value: Value = arguments.raw_get(position)?;
        if let Kind::Characters | Kind::Terminated = kind {
            let text =
                lua.coerce_string(value.clone())?.ok_or_else(|| wrong_type(position, "string", &value))?;
            let text = text.as_bytes();
            // Redis blames the argument after it.
            let part = if width == 0 {
                &text
            } else {
                text.get(..width).ok_or_else(|| blame(position + 1, "string too short"))?
            };
            format.spend(part.len())?;
            packed.extend_from_slice(part);
            packed.extend((kind == Kind::Terminated).then_some(0));
        } else {
            let number = format
                .number_in(lua, value.clone())?
                .ok_or_else(|| wrong_type(position, "number", &value))?;
            let bits = match (kind, width) {
                (Kind::Float, 4) => (number as f32).to_bits().into(),
                (Kind::Float, _) => number.to_bits(),
                _ => integer_bits(number),
            };
            packed.extend(bits.to_le_bytes());
            packed.resize(start + width, 0);
            format.reorder(&mut packed[start..]);
        }
    }
    Ok(lua.create_string(packed)?)
}

fn number_of(format: &Format, kind: Kind, bytes: &[u8]) -> f64 {
    let mut ordered = [0; INTEGER_BYTES_MAX];
    ordered[..bytes.len()].copy_from_slice(bytes);
    format.reorder(&mut ordered[..bytes.len()]);
    let bits = u64::from_le_bytes(*ordered.first_chunk().expect("it has more than eight bytes"));
    let sign = u64::MAX.wrapping_shl((8 * bytes.len() as u32).wrapping_sub(1));
    match (kind, bytes.len()) {
        (Kind::Float, 4) => f32::from_bits(bits as u32).into(),
        (Kind::Float, _) => f64::from_bits(bits),
        (Kind::Signed, _) if bits & sign != 0 => (bits | sign).cast_signed() as f64,
        _ => bits as f64,
    }
}

/// The values from `end` on, and last the place after them, which counts from 1.
fn unpack(lua: &Lua, mut format: Format, packed: &[u8], mut end: usize) -> Result<Table, Fault> {
    let part = |start: usize, width: usize| {
        packed
            .get(start..)
            .and_then(|rest| rest.get(..width))
            .ok_or_else(|| blame(2, "data string too short"))
    };
    let mut values = Vec::new();
    while let Some(Field { kind, start, width }) = format.next(end)? {
        let mut bytes = part(start, width)?;
        if values.len() == RESULTS_MAX {
            return Err(stop().into());
        }
        match kind {
            Kind::Setting(letter) => format.obey(letter)?,
            Kind::Padding => {}
            Kind::Signed | Kind::Unsigned | Kind::Float => {
                values.push(Value::Number(number_of(&format, kind, bytes)))
            }
            Kind::Characters | Kind::Terminated => {
                if kind == Kind::Terminated {
                    let rest = &packed[start..];
                    let affordable = &rest[..rest.len().min(format.steps_left.saturating_add(1))];
                    bytes = up_to_zero(affordable);
                    if bytes.len() == rest.len() {
                        return Err(raise("unfinished string in data"));
                    }
                } else if width == 0 {
                    let length = format.number_in(lua, values.pop().unwrap_or(Value::Nil))?;
                    let length = length.ok_or_else(|| raise("format 'c0' needs a previous size"))?;
                    bytes = part(start, integer_bits(length) as usize)?;
                }
                format.spend(bytes.len())?;
                values.push(Value::String(lua.create_string(bytes)?));
            }
        }
        end = start + bytes.len() + usize::from(kind == Kind::Terminated);
    }
    values.push(Value::Number((end + 1) as f64));
    Ok(lua.create_sequence_from(values)?)
}

fn size(mut format: Format) -> Result<usize, Fault> {
    let mut end = 0;
    while let Some(Field { kind, start, width }) = format.next(end)? {
        match kind {
            Kind::Terminated => return Err(blame(1, "option 's' has no fixed size")),
            Kind::Characters if width == 0 => return Err(blame(1, "option 'c0' has no fixed size")),
            // Here Redis passes over the letters and digits that it does not know.
            Kind::Setting(letter) if !letter.is_ascii_alphanumeric() => format.obey(letter)?,
            _ => end = start + width,
        }
    }
    Ok(end)
}
