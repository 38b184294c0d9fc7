//! Commands on strings, counters and keys.

use bytes::Bytes;
use client::{Item, Update, VALUE_BYTES_MAX};

use super::expiry::{Clock, has_passed, set_deadline};
use super::{integer, lowercase};
use crate::reply::{Answer, REPLY_BYTES_MAX, Reply, quoted};

pub const OVERFLOW: Reply = Reply::fixed_error("ERR increment or decrement would overflow");
const TOO_LONG: Reply = Reply::fixed_error("ERR string exceeds maximum allowed size (proto-max-bulk-len)");

#[derive(Clone, Copy, PartialEq)]
enum Only<'a> {
    Absent,
    Present,
    Equal(&'a Bytes),
}

#[derive(Clone, Copy, PartialEq)]
enum Lifetime<'a> {
    Keep,
    Forever,
    Until(Clock, &'a Bytes),
}

/// The options of SET, or of GETEX.
#[derive(Default)]
struct Options<'a> {
    only: Option<Only<'a>>,
    lifetime: Option<Lifetime<'a>>,
    get: bool,
}

impl<'a> Options<'a> {
    /// As in Redis, an option may be repeated but not contradicted.
    fn parse(words: &'a [Bytes], for_set: bool) -> Result<Options<'a>, Reply> {
        let (mut options, mut words) = (Options::default(), words.iter());
        while let Some(word) = words.next() {
            let mut operand = || words.next().ok_or(Reply::SYNTAX);
            let mut only = |new| options.only.replace(new).is_none_or(|old| old == new);
            let mut lifetime = |new| match (options.lifetime.replace(new), new) {
                (Some(Lifetime::Until(old, _)), Lifetime::Until(new, _)) => old == new,
                (old, new) => old.is_none_or(|old| old == new),
            };
            let agrees = match (&lowercase(word)[..], for_set) {
                (b"nx", true) => only(Only::Absent),
                (b"xx", true) => only(Only::Present),
                (b"ifeq", true) => options.only.replace(Only::Equal(operand()?)).is_none(),
                (b"get", true) => {
                    options.get = true;
                    true
                }
                (b"keepttl", true) => lifetime(Lifetime::Keep),
                (b"persist", false) => lifetime(Lifetime::Forever),
                (other, _) => {
                    lifetime(Lifetime::Until(Clock::of_option(other).ok_or(Reply::SYNTAX)?, operand()?))
                }
            };
            if !agrees {
                return Err(Reply::SYNTAX);
            }
        }
        Ok(options)
    }

    fn deadline_ms(&self, now_ms: u64, command: &[u8]) -> Result<Option<u64>, Reply> {
        let Some(Lifetime::Until(clock, time)) = self.lifetime else { return Ok(None) };
        clock.positive_deadline_ms(time, now_ms, command).map(Some)
    }
}

/// If this SET neither depends on the old value nor reports it, and so is a plain put: its deadline.
pub fn plain_set(words: &[Bytes], now_ms: u64) -> Option<Option<u64>> {
    let options = Options::parse(&words[3..], true).ok()?;
    let deadline_ms = options.deadline_ms(now_ms, &words[0]).ok()?;
    let blind = options.only.is_none() && !options.get && options.lifetime != Some(Lifetime::Keep);
    (blind && deadline_ms.is_none_or(|deadline_ms| deadline_ms > now_ms)).then_some(deadline_ms)
}

pub fn get(update: &mut Update, words: &[Bytes]) -> Answer {
    Ok(update.get(&words[1]).into())
}

pub fn set(update: &mut Update, words: &[Bytes]) -> Answer {
    let options = Options::parse(&words[3..], true)?;
    let mut deadline_ms = options.deadline_ms(update.unix_ms(), &words[0])?;
    let old = update.get(&words[1]);
    let allowed = options.only.is_none_or(|only| match only {
        Only::Absent => old.is_none(),
        Only::Present => old.is_some(),
        Only::Equal(value) => old.as_ref().is_some_and(|old| old.value == value),
    });
    if options.lifetime == Some(Lifetime::Keep) {
        deadline_ms = old.as_ref().and_then(|old| old.expires_at_ms);
    }
    if allowed {
        if has_passed(update, deadline_ms) {
            update.delete(&words[1]);
        } else {
            update.put(&words[1], words[2].clone(), deadline_ms);
        }
    }
    Ok(match (options.get, allowed) {
        (true, _) => old.into(),
        (false, true) => Reply::OK,
        (false, false) => Reply::Nil,
    })
}

pub fn set_expiring(update: &mut Update, words: &[Bytes], clock: Clock) -> Answer {
    let deadline_ms = clock.positive_deadline_ms(&words[2], update.unix_ms(), &words[0])?;
    update.put(&words[1], words[3].clone(), Some(deadline_ms));
    Ok(Reply::OK)
}

pub fn get_and_set(update: &mut Update, words: &[Bytes]) -> Answer {
    let old = update.get(&words[1]);
    update.put(&words[1], words[2].clone(), None);
    Ok(old.into())
}

pub fn get_and_delete(update: &mut Update, words: &[Bytes]) -> Answer {
    let old = update.get(&words[1]);
    update.delete(&words[1]);
    Ok(old.into())
}

pub fn get_and_expire(update: &mut Update, words: &[Bytes]) -> Answer {
    let options = Options::parse(&words[2..], false)?;
    let deadline_ms = options.deadline_ms(update.unix_ms(), &words[0])?;
    let Some(item) = update.get(&words[1]) else { return Ok(Reply::Nil) };
    if options.lifetime.is_some() && deadline_ms != item.expires_at_ms {
        set_deadline(update, &words[1], deadline_ms);
    }
    Ok(Reply::Bulk(item.value))
}

pub fn get_many(update: &mut Update, words: &[Bytes]) -> Answer {
    if words[1..].iter().map(|key| update.value_bytes(key)).sum::<usize>() > REPLY_BYTES_MAX {
        return Err(Reply::TOO_LARGE);
    }
    Ok(Reply::Array(words[1..].iter().map(|key| update.get(key).into()).collect()))
}

pub fn pairs(words: &[Bytes]) -> Result<&[[Bytes; 2]], Reply> {
    match words[1..].as_chunks() {
        (pairs, []) => Ok(pairs),
        _ => Err(Reply::wrong_arity(&quoted(&lowercase(&words[0])))),
    }
}

pub fn set_many(update: &mut Update, words: &[Bytes]) -> Answer {
    pairs(words)?.iter().for_each(|[key, value]| update.put(key, value.clone(), None));
    Ok(Reply::OK)
}

/// SETNX and MSETNX.
pub fn set_if_absent(update: &mut Update, words: &[Bytes]) -> Answer {
    let all_absent = pairs(words)?.iter().all(|[key, _]| update.version(key).is_none());
    if all_absent {
        set_many(update, words)?;
    }
    Ok(all_absent.into())
}

/// A key's value and deadline, where an absent key counts as empty.
fn contents(item: Option<Item>) -> (Bytes, Option<u64>) {
    item.map(|item| (item.value, item.expires_at_ms)).unwrap_or_default()
}

pub fn length(update: &mut Update, words: &[Bytes]) -> Answer {
    Ok(Reply::Integer(update.value_bytes(&words[1]) as i64))
}

pub fn append(update: &mut Update, words: &[Bytes]) -> Answer {
    let end = update.value_bytes(&words[1]);
    overwrite(update, &words[1], end, &words[2])
}

pub fn set_range(update: &mut Update, words: &[Bytes]) -> Answer {
    match usize::try_from(integer(&words[2])?) {
        Err(_) => Err(Reply::fixed_error("ERR offset is out of range")),
        Ok(_) if words[3].is_empty() => length(update, words),
        Ok(offset) => overwrite(update, &words[1], offset, &words[3]),
    }
}

fn overwrite(update: &mut Update, key: &[u8], offset: usize, patch: &[u8]) -> Answer {
    let end = offset.checked_add(patch.len()).filter(|&end| end <= VALUE_BYTES_MAX).ok_or(TOO_LONG)?;
    let (old, deadline_ms) = contents(update.get(key));
    let length = end.max(old.len());
    let mut value = vec![0; length];
    value[..old.len()].copy_from_slice(&old);
    value[offset..end].copy_from_slice(patch);
    update.put(key, value.into(), deadline_ms);
    Ok(Reply::Integer(length as i64))
}

pub fn get_range(update: &mut Update, words: &[Bytes]) -> Answer {
    let (first, last) = (integer(&words[2])?, integer(&words[3])?);
    let (value, _) = contents(update.get(&words[1]));
    let position = |index: i64| if index < 0 { (index + value.len() as i64).max(0) } else { index } as usize;
    let (start, end) = (position(first), (position(last) + 1).min(value.len()));
    let empty = start >= end || (first < 0 && first > last);
    // A copy, so that a short reply does not pin a long value.
    Ok(Reply::Bulk(if empty { Bytes::new() } else { Bytes::copy_from_slice(&value[start..end]) }))
}

/// What INCR, DECR, INCRBY or DECRBY adds.
pub fn step(words: &[Bytes]) -> Result<i64, Reply> {
    let amount = words.get(2).map_or(Ok(1), |word| integer(word))?;
    if lowercase(&words[0]).starts_with(b"decr") {
        amount.checked_neg().ok_or(Reply::fixed_error("ERR decrement would overflow"))
    } else {
        Ok(amount)
    }
}

pub fn increment(update: &mut Update, words: &[Bytes]) -> Answer {
    let (step, old) = (step(words)?, update.get(&words[1]));
    let sum = old.as_ref().map_or(Ok(0), |old| integer(&old.value))?.checked_add(step).ok_or(OVERFLOW)?;
    update.put(&words[1], sum.to_string().into(), contents(old).1);
    Ok(Reply::Integer(sum))
}

pub fn increment_float(update: &mut Update, words: &[Bytes]) -> Answer {
    let float = |word: &[u8]| {
        let number = str::from_utf8(word).ok().and_then(|text| text.parse::<f64>().ok());
        number.filter(|number| !number.is_nan()).ok_or(Reply::fixed_error("ERR value is not a valid float"))
    };
    let old = update.get(&words[1]);
    let (before, step) = (old.as_ref().map_or(Ok(0.0), |old| float(&old.value))?, float(&words[2])?);
    // Redis's wider floats hide the binary rounding in 0.1 + 0.2. Here, a sum is rounded to the decimal
    // places of its terms instead.
    let places = |term: f64| term.to_string().split_once('.').map_or(0, |(_, fraction)| fraction.len());
    let sum = float(format!("{:.*}", places(before).max(places(step)).min(17), before + step).as_bytes());
    let not_finite = Reply::fixed_error("ERR increment would produce NaN or Infinity");
    let sum = sum.ok().filter(|sum| sum.is_finite()).ok_or(not_finite)?;
    let text = Bytes::from(if sum == 0.0 { "0".to_string() } else { sum.to_string() });
    update.put(&words[1], text.clone(), contents(old).1);
    Ok(Reply::Bulk(text))
}

pub fn delete(update: &mut Update, words: &[Bytes]) -> Answer {
    Ok(Reply::Integer(words[1..].iter().filter(|key| update.delete(key)).count() as i64))
}

pub fn delete_if_equal(update: &mut Update, words: &[Bytes]) -> Answer {
    let equal = update.get(&words[1]).is_some_and(|item| item.value == words[2]);
    Ok((equal && update.delete(&words[1])).into())
}

pub fn exists(update: &mut Update, words: &[Bytes]) -> Answer {
    Ok(Reply::Integer(words[1..].iter().filter_map(|key| update.version(key)).count() as i64))
}

pub fn kind(update: &mut Update, words: &[Bytes]) -> Answer {
    Ok(Reply::Status(if update.version(&words[1]).is_some() { "string" } else { "none" }))
}

pub fn rename(update: &mut Update, words: &[Bytes]) -> Answer {
    let item = update.get(&words[1]).ok_or(Reply::fixed_error("ERR no such key"))?;
    if words[1] != words[2] {
        update.delete(&words[1]);
        update.put(&words[2], item.value, item.expires_at_ms);
    }
    Ok(Reply::OK)
}

pub fn rename_if_absent(update: &mut Update, words: &[Bytes]) -> Answer {
    if update.version(&words[1]).is_some() && update.version(&words[2]).is_some() {
        return Ok(false.into());
    }
    rename(update, words).map(|_| true.into())
}
