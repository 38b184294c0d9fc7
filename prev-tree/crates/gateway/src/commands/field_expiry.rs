//! Commands on the deadlines of a hash's fields.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use types::{Hash, Result as Typed};

use super::collections::{at_least, bulk_or_nil};
use super::expiry::Clock;
use super::hashes::{change, read};
use crate::draft::Draft;
use crate::resp::reply::{Answer, Reply, integer};
use crate::resp::words::option_name;

const NO_FIELD: i64 = -2;
const NO_DEADLINE: i64 = -1;

/// What a command does to the fields that it names.
#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Keep,
    Until(Option<u64>),
    Remove,
}

impl Fate {
    fn at(draft: &mut Draft, clock: Clock, time: &[u8], command: &[u8]) -> Result<Fate, Reply> {
        let time @ 0.. = integer(time)? else {
            return Err(Reply::fixed_error("ERR invalid expire time, must be >= 0"));
        };
        let deadline_ms = Some(clock.deadline_ms(time, clock.read(draft), command)?);
        Ok(if draft.has_passed(deadline_ms) { Fate::Remove } else { Fate::Until(deadline_ms) })
    }

    /// For a command that has given this fate to a field.
    fn name_event(self, draft: &mut Draft) {
        match self {
            Fate::Keep => {}
            Fate::Until(Some(_)) => draft.name_event('h', "hexpire"),
            Fate::Until(None) => draft.name_event('h', "hpersist"),
            Fate::Remove => draft.name_event('h', "hdel"),
        }
    }

    fn befall(self, hash: &mut Hash, fields: &[impl AsRef<[u8]>]) -> Typed<()> {
        match self {
            Fate::Keep => Ok(()),
            Fate::Until(deadline_ms) => hash.set_deadline(fields, deadline_ms),
            Fate::Remove => hash.remove(fields).map(drop),
        }
    }
}

/// The words after FIELDS and its count, `width` for each field.
fn fields(words: &[Bytes], width: u64) -> Result<&[Bytes], Reply> {
    match words {
        [name, count, rest @ ..] if &option_name(name)[..] == b"fields" => {
            let count = at_least(1, count, "ERR Parameter `numFields` should be greater than 0")?;
            let mismatch =
                Reply::fixed_error("ERR The `numfields` parameter must match the number of arguments");
            Some(rest).filter(|rest| rest.len() as u64 == count * width).ok_or(mismatch)
        }
        _ => Err(Reply::fixed_error("ERR Mandatory argument FIELDS is missing or not at the right position")),
    }
}

/// Gives `fate` to each field for whose deadline `judge` has a positive answer, and lists the answers.
fn judge_each(
    draft: &mut Draft,
    key: &[u8],
    fields: &[Bytes],
    fate: Fate,
    judge: impl Fn(Option<u64>) -> i64,
) -> Answer {
    let (answers, is_any_chosen) = change(draft, key, |hash| {
        // A field may come twice.
        let (mut chosen, mut answers) = (BTreeMap::new(), Vec::new());
        for (field, stored) in fields.iter().zip(hash.deadlines(fields)?) {
            let answer = chosen.get(field).copied().unwrap_or(stored).map_or(NO_FIELD, &judge);
            if answer > 0 {
                chosen.insert(field, if let Fate::Until(ms) = fate { Some(ms) } else { None });
            }
            answers.push(Reply::Integer(answer));
        }
        let chosen = Vec::from_iter(chosen.into_keys());
        fate.befall(hash, &chosen).map(|()| (answers, !chosen.is_empty()))
    })?;
    if is_any_chosen {
        fate.name_event(draft);
    }
    Ok(Reply::Array(answers))
}

pub fn expire(draft: &mut Draft, words: &[Bytes], clock: Clock) -> Answer {
    let condition =
        Some(option_name(&words[3])).filter(|name| matches!(&name[..], b"nx" | b"xx" | b"gt" | b"lt"));
    let fields = fields(&words[3 + usize::from(condition.is_some())..], 1)?;
    let fate = Fate::at(draft, clock, &words[2], &words[0])?;
    let (new_ms, done) = if let Fate::Until(Some(ms)) = fate { (ms, 1) } else { (0, 2) };
    judge_each(draft, &words[1], fields, fate, |old_ms| {
        let is_allowed = match condition.as_deref() {
            Some(b"nx") => old_ms.is_none(),
            Some(b"xx") => old_ms.is_some(),
            Some(b"gt") => old_ms.is_some_and(|old_ms| new_ms > old_ms),
            Some(_) => old_ms.is_none_or(|old_ms| new_ms < old_ms),
            None => true,
        };
        if is_allowed { done } else { 0 }
    })
}

pub fn persist(draft: &mut Draft, words: &[Bytes]) -> Answer {
    judge_each(draft, &words[1], fields(&words[2..], 1)?, Fate::Until(None), |old| {
        old.map_or(NO_DEADLINE, |_| 1)
    })
}

pub fn tell(draft: &mut Draft, words: &[Bytes], clock: Clock) -> Answer {
    let fields = fields(&words[2..], 1)?;
    let deadlines = read(draft, &words[1], |hash| hash.deadlines(fields))?;
    let tell = |deadline_ms: Option<u64>| deadline_ms.map_or(NO_DEADLINE, |ms| clock.rounded_up(draft, ms));
    Ok(Reply::Array(deadlines.into_iter().map(|it| Reply::Integer(it.map_or(NO_FIELD, tell))).collect()))
}

/// The options of HSETEX, or of HGETEX.
struct Options<'a> {
    fate: Option<Fate>,
    /// Whether all fields must be there, or none.
    must_exist: Option<bool>,
    /// The same for the key.
    key_must_exist: Option<bool>,
    fields: &'a [Bytes],
}

impl<'a> Options<'a> {
    fn parse(draft: &mut Draft, words: &'a [Bytes], sets: bool) -> Result<Options<'a>, Reply> {
        let (mut fate, mut must_exist, mut key_must_exist, mut rest) = (None, None, None, &words[2..]);
        while let [name, operand, ..] = rest {
            let name = &option_name(name)[..];
            match (name, Clock::of_option(name)) {
                (b"fields", _) => break,
                (b"fnx" | b"fxx", _) if sets && must_exist.is_none() => must_exist = Some(name == b"fxx"),
                (b"nx" | b"xx", _) if sets && key_must_exist.is_none() => {
                    key_must_exist = Some(name == b"xx")
                }
                (b"keepttl", _) if sets && fate.is_none() => fate = Some(Fate::Keep),
                (b"persist", _) if !sets && fate.is_none() => fate = Some(Fate::Until(None)),
                (_, Some(clock)) if fate.is_none() => {
                    (fate, rest) = (Some(Fate::at(draft, clock, operand, &words[0])?), &rest[1..]);
                }
                _ => return Err(Reply::SYNTAX),
            }
            rest = &rest[1..];
        }
        Ok(Options { fate, must_exist, key_must_exist, fields: fields(rest, 1 + u64::from(sets))? })
    }
}

fn get_before(fate: Fate, draft: &mut Draft, key: &[u8], fields: &[Bytes]) -> Answer {
    let (values, meets_any) = change(draft, key, |hash| {
        let meets_any = match fate {
            Fate::Until(None) => hash.deadlines(fields)?.iter().any(|found| found.flatten().is_some()),
            _ => true,
        };
        // A field may come twice.
        let (values, mut removed) = (hash.get_each(fields)?.into_iter().zip(fields), BTreeSet::new());
        let values =
            values.map(|(value, field)| value.filter(|_| fate != Fate::Remove || removed.insert(field)));
        fate.befall(hash, fields).map(|()| (Vec::from_iter(values), meets_any))
    })?;
    if meets_any && values.iter().any(Option::is_some) {
        fate.name_event(draft);
    }
    Ok(Reply::Array(values.into_iter().map(bulk_or_nil).collect()))
}

pub fn get_and_expire(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let Options { fate, fields, .. } = Options::parse(draft, words, false)?;
    get_before(fate.unwrap_or(Fate::Keep), draft, &words[1], fields)
}

pub fn get_and_delete(draft: &mut Draft, words: &[Bytes]) -> Answer {
    get_before(Fate::Remove, draft, &words[1], fields(&words[2..], 1)?)
}

pub fn set_and_expire(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let Options { fate, must_exist, key_must_exist, fields } = Options::parse(draft, words, true)?;
    if let Some(must_exist) = key_must_exist
        && must_exist != (read(draft, &words[1], |hash| hash.count())? > 0)
    {
        return Ok(false.into());
    }
    let (pairs, names) = (fields.as_chunks().0, Vec::from_iter(fields.iter().step_by(2)));
    let is_set = change(draft, &words[1], |hash| {
        if let Some(must_exist) = must_exist
            && hash.deadlines(&names)?.iter().any(|found| found.is_some() != must_exist)
        {
            return Ok(false);
        }
        hash.set_keeping_deadlines(pairs)?;
        fate.unwrap_or(Fate::Until(None)).befall(hash, &names).map(|()| true)
    })?;
    if is_set {
        draft.name_event('h', "hset");
        fate.unwrap_or(Fate::Keep).name_event(draft);
    }
    Ok(is_set.into())
}
