//! Commands on strings, counters and keys.

use bytes::Bytes;
use client::{Condition, Expiry, VALUE_BYTES_MAX, ValueKind};

use super::collections::at_least;
use super::conditions::Comparison;
use super::expiry::{Clock, set_deadline};
use super::floats::Float;
use crate::draft::{Draft, Value};
use crate::resp::reply::{Answer, REPLY_BYTES_MAX, Reply, integer, quoted};
use crate::resp::words::{lowercase, option_name};
use crate::store::PutCondition;

pub const TOO_LONG: Reply = Reply::limit("string exceeds maximum allowed size (proto-max-bulk-len) of 1 MiB");
/// Redis refuses a longer string too. So that fails only its own command, and a script may catch it.
pub const BYTES_MAX_IN_REDIS: usize = 512 << 20;
const TOO_LONG_FOR_REDIS: Reply =
    Reply::fixed_error("ERR string exceeds maximum allowed size (proto-max-bulk-len)");

#[derive(Clone, Copy, PartialEq)]
enum Only<'a> {
    Absent,
    Present,
    If(Comparison<'a>),
}

impl Only<'_> {
    fn allows(self, draft: &mut Draft, key: &[u8]) -> Result<bool, Reply> {
        match self {
            Only::Absent => Ok(!draft.contains(key)),
            Only::Present => Ok(draft.contains(key)),
            Only::If(comparison) => comparison.holds(draft, key),
        }
    }
}

/// A command that takes [`Options`].
#[derive(Clone, Copy)]
enum Taker {
    Set,
    SetMany,
    Get,
}

#[derive(Clone, Copy, PartialEq)]
enum Lifetime<'a> {
    Keep,
    Forever,
    Until(Clock, &'a Bytes),
}

/// The options of SET, MSETEX or GETEX.
#[derive(Default)]
struct Options<'a> {
    only: Option<Only<'a>>,
    lifetime: Option<Lifetime<'a>>,
    get: bool,
}

impl<'a> Options<'a> {
    /// As in Redis, an option may be repeated but not contradicted.
    fn parse(words: &'a [Bytes], taker: Taker) -> Result<Options<'a>, Reply> {
        let mut options = Options::default();
        let mut words = words.iter();
        while let Some(word) = words.next() {
            let mut operand = || words.next().ok_or(Reply::SYNTAX);
            let mut only = |new| options.only.replace(new).is_none_or(|old| old == new);
            let mut lifetime = |new| match (options.lifetime.replace(new), new) {
                (Some(Lifetime::Until(old, _)), Lifetime::Until(new, _)) => old == new,
                (old, new) => old.is_none_or(|old| old == new),
            };
            let agrees = match (&option_name(word)[..], taker) {
                (b"nx", Taker::Set | Taker::SetMany) => only(Only::Absent),
                (b"xx", Taker::Set | Taker::SetMany) => only(Only::Present),
                (name @ [b'i', b'f', ..], Taker::Set) => {
                    let comparison = Comparison::of_option(name, operand()?).ok_or(Reply::SYNTAX)?;
                    options.only.replace(Only::If(comparison)).is_none()
                }
                (b"get", Taker::Set) => {
                    options.get = true;
                    true
                }
                (b"keepttl", Taker::Set | Taker::SetMany) => lifetime(Lifetime::Keep),
                (b"persist", Taker::Get) => lifetime(Lifetime::Forever),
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

    /// Whether a SET with these options neither depends on the old value nor reports it.
    fn is_blind(&self) -> bool {
        self.only.is_none() && !self.get && self.lifetime != Some(Lifetime::Keep)
    }

    /// Asks for the time only if it counts from it.
    fn deadline_in(&self, draft: &Draft, command: &[u8]) -> Result<Option<u64>, Reply> {
        let Some(Lifetime::Until(clock, _)) = self.lifetime else { return Ok(None) };
        self.deadline_ms(clock.read(draft), command)
    }

    fn put(&self, draft: &mut Draft, command: &[u8], key: &[u8], value: &Bytes) -> Result<(), Reply> {
        let deadline_ms = match self.lifetime {
            Some(Lifetime::Keep) => super::hashes::own_deadline(draft, key)?,
            _ => self.deadline_in(draft, command)?,
        };
        // Even if the key is gone at once, for a WATCH must notice the write.
        draft.put(key, value.clone(), deadline_ms);
        if draft.has_passed(deadline_ms) {
            draft.delete(key);
        }
        Ok(())
    }

    /// `None` if the time is bad, or only an update can tell what it means.
    fn expiry(&self, now_ms: u64, command: &[u8]) -> Option<Expiry> {
        let Some(Lifetime::Until(clock, _)) = self.lifetime else { return Some(Expiry::Never) };
        clock.expiry(self.deadline_ms(now_ms, command).ok()??, now_ms)
    }

    fn deadline_ms(&self, now_ms: u64, command: &[u8]) -> Result<Option<u64>, Reply> {
        let Some(Lifetime::Until(clock, time)) = self.lifetime else { return Ok(None) };
        clock.positive_deadline_ms(time, now_ms, command).map(Some)
    }
}

/// If this SET neither depends on the old value nor reports it, and so is a plain put: its expiry.
pub fn plain_set(words: &[Bytes], now_ms: u64) -> Option<Expiry> {
    let options = Options::parse(&words[3..], Taker::Set).ok().filter(Options::is_blind)?;
    options.expiry(now_ms, &words[0])
}

/// If this SET is a plain put but for NX, XX or IFEQ: its expiry and that condition.
pub fn conditional_set(words: &[Bytes], now_ms: u64) -> Option<(Expiry, PutCondition)> {
    let mut options = Options::parse(&words[3..], Taker::Set).ok()?;
    let condition = match options.only.take()? {
        Only::Absent => PutCondition::Is(Condition::Absent),
        Only::Present => PutCondition::Is(Condition::Present),
        Only::If(comparison) => PutCondition::Equals(comparison.wanted_value()?.clone()),
    };
    Some((options.is_blind().then(|| options.expiry(now_ms, &words[0]))??, condition))
}

/// The same for SETEX and PSETEX, unless their time is bad.
pub fn plain_set_expiring(words: &[Bytes], now_ms: u64) -> Option<Expiry> {
    let clock = if words[0].eq_ignore_ascii_case(b"setex") { Clock::SECONDS } else { Clock::MILLISECONDS };
    clock.expiry(clock.positive_deadline_ms(&words[2], now_ms, &words[0]).ok()?, now_ms)
}

fn bulk_or_nil(value: Option<Value>) -> Reply {
    value.map_or(Reply::Nil, |value| Reply::Bulk(value.bytes))
}

pub fn get(draft: &mut Draft, words: &[Bytes]) -> Answer {
    Ok(bulk_or_nil(draft.get_string(&words[1])?))
}

pub fn set(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let options = Options::parse(&words[3..], Taker::Set)?;
    // A bad time is an error in any case. But a SET that loses needs no clock, and is answered sooner without.
    options.deadline_ms(0, &words[0])?;
    let old = if options.get { draft.get_string(&words[1])? } else { None };
    let allowed = options.only.map_or(Ok(true), |only| only.allows(draft, &words[1]))?;
    if allowed {
        options.put(draft, &words[0], &words[1], &words[2])?;
    }
    Ok(match (options.get, allowed) {
        (true, _) => bulk_or_nil(old),
        (false, true) => Reply::OK,
        (false, false) => Reply::Nil,
    })
}

pub fn set_expiring(draft: &mut Draft, words: &[Bytes], clock: Clock) -> Answer {
    let deadline_ms = clock.positive_deadline_ms(&words[2], draft.start_ms(), &words[0])?;
    draft.put(&words[1], words[3].clone(), None);
    set_deadline(draft, &words[1], Some(deadline_ms))?;
    Ok(Reply::OK)
}

pub fn get_and_set(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let old = draft.get_string(&words[1])?;
    draft.put(&words[1], words[2].clone(), None);
    Ok(bulk_or_nil(old))
}

pub fn get_and_delete(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let old = draft.get_string(&words[1])?;
    draft.delete(&words[1]);
    Ok(bulk_or_nil(old))
}

pub fn get_and_expire(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let options = Options::parse(&words[2..], Taker::Get)?;
    options.deadline_ms(0, &words[0])?;
    let Some(item) = draft.get_string(&words[1])? else { return Ok(Reply::Nil) };
    if options.lifetime.is_some() {
        let deadline_ms = options.deadline_in(draft, &words[0])?;
        // To set the same deadline again is a write, as for EXPIRE. To clear none is not.
        if deadline_ms.or(item.expires_at_ms).is_some() {
            set_deadline(draft, &words[1], deadline_ms)?;
        }
    }
    Ok(Reply::Bulk(item.bytes))
}

pub fn get_many(draft: &mut Draft, words: &[Bytes]) -> Answer {
    if words[1..].iter().map(|key| draft.value_bytes(key)).sum::<usize>() > REPLY_BYTES_MAX {
        return Err(Reply::TOO_LARGE);
    }
    Ok(Reply::Array(
        words[1..].iter().map(|key| bulk_or_nil(draft.get_string(key).unwrap_or(None))).collect(),
    ))
}

pub fn pairs(words: &[Bytes]) -> Result<&[[Bytes; 2]], Reply> {
    match words[1..].as_chunks() {
        (pairs, []) => Ok(pairs),
        _ => Err(Reply::wrong_arity(&quoted(&lowercase(&words[0])))),
    }
}

pub fn set_many(draft: &mut Draft, words: &[Bytes]) -> Answer {
    pairs(words)?.iter().for_each(|[key, value]| draft.put(key, value.clone(), None));
    Ok(Reply::OK)
}

/// The keys and values of MSETEX, and its options.
pub fn numbered_pairs(words: &[Bytes]) -> Result<(&[Bytes], &[Bytes]), Reply> {
    const BAD_COUNT: &str = "ERR invalid numkeys value or out of range";
    let count =
        i32::try_from(at_least(1, &words[1], BAD_COUNT)?).map_err(|_| Reply::fixed_error(BAD_COUNT))?;
    words[2..].split_at_checked(2 * count as usize).ok_or(Reply::SYNTAX)
}

/// MSETEX. It sets all keys or none.
pub fn set_many_expiring(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let (pairs, options) = numbered_pairs(words)?;
    let (pairs, options) = (pairs.as_chunks().0, Options::parse(options, Taker::SetMany)?);
    options.deadline_ms(0, &words[0])?;
    for [key, _] in pairs {
        if !options.only.map_or(Ok(true), |only| only.allows(draft, key))? {
            return Ok(false.into());
        }
    }
    pairs.iter().try_for_each(|[key, value]| options.put(draft, &words[0], key, value))?;
    Ok(true.into())
}

/// SETNX and MSETNX.
pub fn set_if_absent(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let all_absent = pairs(words)?.iter().all(|[key, _]| !draft.contains(key));
    if all_absent {
        set_many(draft, words)?;
    }
    Ok(all_absent.into())
}

pub fn length(draft: &mut Draft, words: &[Bytes]) -> Answer {
    draft.require_kind(&words[1], ValueKind::STRING)?;
    Ok(Reply::Integer(draft.value_bytes(&words[1]) as i64))
}

pub fn append(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let end = draft.value_bytes(&words[1]);
    overwrite(draft, &words[1], end, &words[2])
}

pub fn set_range(draft: &mut Draft, words: &[Bytes]) -> Answer {
    match usize::try_from(integer(&words[2])?) {
        Err(_) => Err(Reply::fixed_error("ERR offset is out of range")),
        Ok(_) if words[3].is_empty() => length(draft, words),
        Ok(offset) => overwrite(draft, &words[1], offset, &words[3]),
    }
}

fn overwrite(draft: &mut Draft, key: &[u8], offset: usize, patch: &[u8]) -> Answer {
    draft.require_kind(key, ValueKind::STRING)?;
    let end = offset.saturating_add(patch.len());
    if end > VALUE_BYTES_MAX {
        return Err(if end > BYTES_MAX_IN_REDIS { TOO_LONG_FOR_REDIS } else { TOO_LONG });
    }
    draft.overwrite(key, offset, patch);
    Ok(Reply::Integer(draft.value_bytes(key) as i64))
}

pub fn get_range(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let first = integer(&words[2])?;
    let last = integer(&words[3])?;
    let value = draft.get_string(&words[1])?.unwrap_or_default().bytes;
    let position = |index: i64| if index < 0 { (index + value.len() as i64).max(0) } else { index } as usize;
    let start = position(first);
    let end = (position(last) + 1).min(value.len());
    if start >= end || (first < 0 && first > last) || !draft.spend(end - start) {
        return Ok(Reply::Bulk(Bytes::new()));
    }
    // A copy, so that a short reply does not pin a long value.
    Ok(Reply::Bulk(Bytes::copy_from_slice(&value[start..end])))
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

pub fn increment(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let step = step(words)?;
    let old = draft.get_string(&words[1])?;
    let sum =
        old.as_ref().map_or(Ok(0), |old| integer(&old.bytes))?.checked_add(step).ok_or(Reply::OVERFLOW)?;
    draft.put(&words[1], sum.to_string().into(), old.and_then(|old| old.expires_at_ms));
    Ok(Reply::Integer(sum))
}

pub fn increment_float(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let old = draft.get_string(&words[1])?;
    let before = old.as_ref().map_or(Ok(Float::default()), |old| Float::parse(&old.bytes))?;
    let sum = before.plus(Float::parse(&words[2])?)?;
    draft.put(&words[1], sum.clone(), old.and_then(|old| old.expires_at_ms));
    Ok(Reply::Bulk(sum))
}

pub fn delete(draft: &mut Draft, words: &[Bytes]) -> Answer {
    Ok(Reply::Integer(words[1..].iter().filter(|key| draft.delete(key)).count() as i64))
}

pub fn exists(draft: &mut Draft, words: &[Bytes]) -> Answer {
    Ok(Reply::Integer(words[1..].iter().filter(|key| draft.contains(key)).count() as i64))
}

pub fn rename(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let item = draft.get(&words[1]).ok_or(Reply::fixed_error("ERR no such key"))?;
    if words[1] != words[2] {
        draft.delete(&words[1]);
        draft.store(&words[2], item);
    }
    Ok(Reply::OK)
}

pub fn rename_if_absent(draft: &mut Draft, words: &[Bytes]) -> Answer {
    if draft.contains(&words[1]) && draft.contains(&words[2]) {
        return Ok(false.into());
    }
    rename(draft, words).map(|_| true.into())
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, SystemTime};

    use super::*;

    #[test]
    fn a_plain_set_leaves_a_time_to_live_for_its_write_to_count() {
        let expiry = |option, time| plain_set(&["SET", "key", "value", option, time].map(Bytes::from), 1000);
        assert_eq!(expiry("PX", "100"), Some(Expiry::After(Duration::from_millis(100))));
        assert_eq!(expiry("EXAT", "2"), Some(Expiry::At(SystemTime::UNIX_EPOCH + Duration::from_secs(2))));
        assert_eq!((expiry("EXAT", "1"), expiry("EX", "0")), (None, None));
    }
}
