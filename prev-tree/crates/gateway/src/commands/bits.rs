//! Commands on the bits of a string. Bit 0 is the highest of the first byte, and the bits past the end are 0.

use std::ops::Range;

use bytes::Bytes;
use client::{VALUE_BYTES_MAX, ValueKind};

use super::strings::{BYTES_MAX_IN_REDIS, TOO_LONG};
use crate::draft::Draft;
use crate::resp::reply::{Answer, Reply, integer};
use crate::resp::words::{option_name, parse_integer, up_to_zero};

/// Counting bits takes about as long as copying an eighth as many bytes.
const BYTES_PER_COST: usize = 8;

/// An integer somewhere in a string.
#[derive(Clone, Copy)]
struct Field {
    offset: usize,
    width: usize,
    is_signed: bool,
}

#[derive(Clone, Copy)]
enum Overflow {
    Wrap,
    Saturate,
    Fail,
}

#[derive(Clone, Copy)]
enum Edit {
    Set(i64),
    Add(i64),
}

fn checked_offset(offset: Option<i64>) -> Result<usize, Reply> {
    let offset = offset.and_then(|it| usize::try_from(it).ok()).filter(|it| it / 8 < BYTES_MAX_IN_REDIS);
    offset.ok_or(Reply::fixed_error("ERR bit offset is not an integer or out of range"))
}

impl Field {
    fn bit(offset: &[u8]) -> Result<Field, Reply> {
        Ok(Field { offset: checked_offset(parse_integer(offset))?, width: 1, is_signed: false })
    }

    /// From words such as `u8 #3`, which is the fourth byte.
    fn parse(kind: &[u8], offset: &[u8]) -> Result<Field, Reply> {
        let kind = up_to_zero(kind).split_first().map(|(sign, width)| (sign, parse_integer(width)));
        let (is_signed, width) = match kind {
            Some((b'i', Some(width @ 1..=64))) => (true, width),
            Some((b'u', Some(width @ 1..=63))) => (false, width),
            _ => {
                return Err(Reply::fixed_error(
                    "ERR Invalid bitfield type. Use something like i16 u8. Note that u64 is not supported but i64 is.",
                ));
            }
        };
        let offset = match offset {
            [b'#', index @ ..] => parse_integer(index).and_then(|index| index.checked_mul(width)),
            _ => parse_integer(offset),
        };
        Ok(Field { offset: checked_offset(offset)?, width: width as usize, is_signed })
    }

    fn bytes(self) -> Range<usize> {
        self.offset / 8..(self.offset + self.width).div_ceil(8)
    }

    /// Its bytes as one number, and how many bits of that follow the field.
    fn window(self, string: &[u8]) -> (i128, usize) {
        let bytes = self.bytes().map(|index| string.get(index).map_or(0, |&byte| i128::from(byte)));
        (bytes.fold(0, |window, byte| window << 8 | byte), 8 * self.bytes().end - self.offset - self.width)
    }

    fn mask(self) -> i128 {
        (1 << self.width) - 1
    }

    fn least(self) -> i128 {
        if self.is_signed { -1 << (self.width - 1) } else { 0 }
    }

    fn wrap(self, number: i128) -> i128 {
        ((number - self.least()) & self.mask()) + self.least()
    }

    fn fit(self, number: i128, overflow: Overflow) -> Option<i128> {
        match overflow {
            Overflow::Wrap => Some(self.wrap(number)),
            Overflow::Saturate => Some(number.clamp(self.least(), self.least() + self.mask())),
            Overflow::Fail => Some(number).filter(|&number| self.wrap(number) == number),
        }
    }

    fn read(self, draft: &mut Draft, key: &[u8]) -> Result<i128, Reply> {
        let (window, after) = self.window(&draft.get_string(key)?.unwrap_or_default().bytes);
        Ok(self.wrap(window >> after))
    }

    /// To write what is there already is no change, so it trips no `WATCH`.
    fn write(self, draft: &mut Draft, key: &[u8], number: i128) {
        let (old, after) = self.window(&draft.get(key).unwrap_or_default().bytes);
        let new = old & !(self.mask() << after) | (number & self.mask()) << after;
        if new != old {
            draft.overwrite(key, self.bytes().start, &new.to_be_bytes()[16 - self.bytes().len()..]);
        }
    }
}

/// Makes the key a string of at least this length.
fn grow(draft: &mut Draft, key: &[u8], length: usize) -> Result<(), Reply> {
    draft.require_kind(key, ValueKind::STRING)?;
    if length > VALUE_BYTES_MAX {
        return Err(TOO_LONG);
    } else if length > draft.value_bytes(key) {
        draft.overwrite(key, length, &[]);
    }
    Ok(())
}

pub fn get(draft: &mut Draft, words: &[Bytes]) -> Answer {
    Ok(Reply::Integer(Field::bit(&words[2])?.read(draft, &words[1])? as i64))
}

pub fn set(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let field = Field::bit(&words[2])?;
    let Some(bit @ (0 | 1)) = parse_integer(&words[3]) else {
        return Err(Reply::fixed_error("ERR bit is not an integer or out of range"));
    };
    grow(draft, &words[1], field.bytes().end)?;
    let old = field.read(draft, &words[1])?;
    field.write(draft, &words[1], bit.into());
    Ok(Reply::Integer(old as i64))
}

/// The part of a string from one byte or bit to another. A negative index counts from the end.
struct Span {
    first: i64,
    last: i64,
    unit_bits: usize,
}

impl Span {
    const ALL: Span = Span { first: 0, last: -1, unit_bits: 8 };

    fn unit_bits(word: Option<&Bytes>) -> Result<usize, Reply> {
        match word.map(|word| option_name(word)).as_deref() {
            None | Some(b"byte") => Ok(8),
            Some(b"bit") => Ok(1),
            _ => Err(Reply::SYNTAX),
        }
    }

    /// Its bits, once the time to look at them is paid for.
    fn bits_of(&self, string: &[u8], draft: &mut Draft) -> Range<usize> {
        let units = 8 * string.len() / self.unit_bits;
        let position = |index: i64| if index < 0 { (index + units as i64).max(0) } else { index } as usize;
        let (start, end) = (position(self.first), (position(self.last) + 1).min(units));
        let is_wanted = start < end && draft.spend((end - start) * self.unit_bits / 8 / BYTES_PER_COST);
        if is_wanted { start * self.unit_bits..end * self.unit_bits } else { 0..0 }
    }
}

/// The bits before the first whole byte, the whole bytes, and the bits after them.
fn split_at_bytes(bits: Range<usize>) -> [Range<usize>; 3] {
    let start = bits.start.next_multiple_of(8).min(bits.end);
    let end = (bits.end / 8 * 8).max(start);
    [bits.start..start, start / 8..end / 8, end..bits.end]
}

fn is_set(string: &[u8], bit: usize) -> bool {
    string[bit / 8] & 0x80 >> (bit % 8) != 0
}

pub fn count(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let span = match &words[2..] {
        [] => Span::ALL,
        [first, last] | [first, last, _] => {
            Span { first: integer(first)?, unit_bits: Span::unit_bits(words.get(4))?, last: integer(last)? }
        }
        _ => return Err(Reply::SYNTAX),
    };
    let string = draft.get_string(&words[1])?.unwrap_or_default().bytes;
    if span.first < 0 && span.first > span.last {
        return Ok(Reply::Integer(0));
    }
    let [before, bytes, after] = split_at_bytes(span.bits_of(&string, draft));
    let (longs, bytes) = string[bytes].as_chunks();
    let longs = longs.iter().map(|long| u64::from_ne_bytes(*long).count_ones());
    let bits = before.chain(after).map(|bit| is_set(&string, bit).into());
    Ok(Reply::Integer(
        longs.chain(bytes.iter().map(|byte| byte.count_ones())).chain(bits).sum::<u32>().into(),
    ))
}

pub fn position(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let (wanted, other_byte) = match integer(&words[2])? {
        0 => (false, 0xff),
        1 => (true, 0),
        _ => return Err(Reply::fixed_error("ERR The bit argument must be 1 or 0.")),
    };
    if words.len() > 6 {
        return Err(Reply::SYNTAX);
    }
    let index = |place: usize, otherwise| words.get(place).map_or(Ok(otherwise), |word| integer(word));
    let span = Span { first: index(3, 0)?, unit_bits: Span::unit_bits(words.get(5))?, last: index(4, -1)? };
    let Some(string) = draft.get_string(&words[1])?.map(|value| value.bytes) else {
        return Ok(Reply::Integer(-i64::from(wanted)));
    };
    let bits = span.bits_of(&string, draft);
    let [before, bytes, _] = split_at_bytes(bits.clone());
    let skipped = string[bytes].iter().take_while(|&&byte| byte == other_byte).count();
    let rest = before.end + 8 * skipped..bits.end;
    let past_the_end = Some(bits.end).filter(|_| !wanted && words.len() < 5 && !bits.is_empty());
    let found = before.chain(rest).find(|&bit| is_set(&string, bit) == wanted).or(past_the_end);
    Ok(Reply::Integer(found.map_or(-1, |bit| bit as i64)))
}

/// One step of a BITFIELD.
struct Step {
    field: Field,
    edit: Option<Edit>,
    overflow: Overflow,
}

fn parse_steps(mut words: &[Bytes]) -> Result<Vec<Step>, Reply> {
    let (mut steps, mut overflow) = (Vec::new(), Overflow::Wrap);
    while let [name, operands @ ..] = words {
        words = match (&option_name(name)[..], operands) {
            (b"get", [kind, offset, rest @ ..]) => {
                steps.push(Step { field: Field::parse(kind, offset)?, edit: None, overflow });
                rest
            }
            (name @ (b"set" | b"incrby"), [kind, offset, number, rest @ ..]) => {
                let (field, number) = (Field::parse(kind, offset)?, integer(number)?);
                let edit = Some(if name == b"set" { Edit::Set(number) } else { Edit::Add(number) });
                steps.push(Step { field, edit, overflow });
                rest
            }
            (b"overflow", [rule, rest @ ..]) => {
                overflow = match &option_name(rule)[..] {
                    b"wrap" => Overflow::Wrap,
                    b"sat" => Overflow::Saturate,
                    b"fail" => Overflow::Fail,
                    _ => return Err(Reply::fixed_error("ERR Invalid OVERFLOW type specified")),
                };
                rest
            }
            _ => return Err(Reply::SYNTAX),
        };
    }
    Ok(steps)
}

fn run_steps(draft: &mut Draft, key: &[u8], steps: Vec<Step>) -> Answer {
    draft.require_kind(key, ValueKind::STRING)?;
    let run = |Step { field, edit, overflow }| {
        let old = field.read(draft, key)?;
        let wanted = match edit {
            None => return Ok(Reply::Integer(old as i64)),
            Some(Edit::Add(step)) => old + i128::from(step),
            Some(Edit::Set(number)) if field.is_signed => number.into(),
            // So to Redis a negative number is too high for it.
            Some(Edit::Set(number)) => (number as u64).into(),
        };
        let Some(new) = field.fit(wanted, overflow) else { return Ok(Reply::Nil) };
        field.write(draft, key, new);
        Ok(Reply::Integer(if let Some(Edit::Set(_)) = edit { old } else { new } as i64))
    };
    steps.into_iter().map(run).collect::<Result<_, _>>().map(Reply::Array)
}

pub fn fields(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let steps = parse_steps(&words[2..])?;
    let edited = steps.iter().filter(|step| step.edit.is_some());
    if let Some(length) = edited.map(|step| step.field.bytes().end).max() {
        grow(draft, &words[1], length)?;
    }
    run_steps(draft, &words[1], steps)
}

pub fn read_fields(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let steps = parse_steps(&words[2..])?;
    if steps.iter().any(|step| step.edit.is_some()) {
        return Err(Reply::fixed_error("ERR BITFIELD_RO only supports the GET subcommand"));
    }
    run_steps(draft, &words[1], steps)
}

/// BITOP.
pub fn combine(draft: &mut Draft, words: &[Bytes]) -> Answer {
    fn merge(result: &mut [u8], operand: &[u8], operation: impl Fn(u8, u8) -> u8) {
        let (shared, rest) = result.split_at_mut(operand.len());
        shared.iter_mut().zip(operand).for_each(|(byte, &other)| *byte = operation(*byte, other));
        rest.iter_mut().for_each(|byte| *byte = operation(*byte, 0));
    }
    type Merge = fn(&mut [u8], &[u8]);
    let exclusive: Merge = |result, operand| merge(result, operand, |a, b| a ^ b);
    let (start, operation): (u8, Merge) = match (&option_name(&words[1])[..], &words[3..]) {
        (b"and", _) => (0xff, |result, operand| merge(result, operand, |a, b| a & b)),
        (b"or", _) => (0, |result, operand| merge(result, operand, |a, b| a | b)),
        (b"xor", _) => (0, exclusive),
        (b"not", [_]) => (0xff, exclusive),
        (b"not", _) => {
            return Err(Reply::fixed_error("ERR BITOP NOT must be called with a single source key."));
        }
        _ => return Err(Reply::SYNTAX),
    };
    let length = words[3..].iter().map(|key| draft.value_bytes(key)).max().unwrap_or(0);
    let mut result = Vec::new();
    for key in &words[3..] {
        let operand = draft.get_string(key)?.unwrap_or_default().bytes;
        if !draft.spend(if result.is_empty() { length } else { length / BYTES_PER_COST }) {
            return Ok(Reply::Nil);
        }
        result.resize(length, start);
        operation(&mut result, &operand);
    }
    if result.is_empty() {
        draft.delete(&words[2]);
    } else {
        draft.put(&words[2], result.into(), None);
    }
    Ok(Reply::Integer(length as i64))
}
