//! Commands on a stream's entries.

use bytes::Bytes;
use types::stream::{History, Id, Keep, NewId, References, Removal, Stream};
use types::{Order, Result as Typed};

use super::groups::has_group;
use super::{NO_KEY, change, floored, history, ids, list, or_all, read};
use crate::commands::collections::{at_least, number};
use crate::draft::Draft;
use crate::resp::reply::{Answer, Reply, integer};
use crate::resp::words::option_name;

fn not_negative(word: &[u8], error: &'static str) -> Result<u64, Reply> {
    integer(word)?.try_into().map_err(|_| Reply::fixed_error(error))
}

fn references_named(option: &[u8]) -> Option<References> {
    match option {
        b"keepref" => Some(References::Keep),
        b"delref" => Some(References::Drop),
        b"acked" => Some(References::Respect),
        _ => None,
    }
}

/// The options of XTRIM, and those of XADD.
#[derive(Default)]
struct Options {
    keep: Option<Keep>,
    is_rough: bool,
    limit: Option<u64>,
    needs_stream: bool,
    references: Option<References>,
}

impl Options {
    const USUAL_LIMIT: u64 = 10_000;

    /// Takes them from the front of `words`.
    fn take(words: &mut &[Bytes], is_add: bool) -> Result<Options, Reply> {
        let mut options = Options::default();
        while let [name, rest @ ..] = *words {
            *words = match (&option_name(name)[..], rest) {
                (b"maxlen" | b"minid", [_, ..]) if options.keep.is_some() => {
                    return Err(Reply::fixed_error(
                        "ERR syntax error, MAXLEN and MINID options at the same time are not compatible",
                    ));
                }
                (name @ (b"maxlen" | b"minid"), [sign, later @ ..]) => {
                    let has_sign = !later.is_empty() && matches!(&sign[..], b"~" | b"=");
                    let rest = if has_sign { later } else { rest };
                    options.is_rough = has_sign && sign == "~";
                    options.keep = Some(match name {
                        b"maxlen" => {
                            Keep::Last(not_negative(&rest[0], "ERR The MAXLEN argument must be >= 0.")?)
                        }
                        _ => Keep::From(ids::exact(&rest[0])?),
                    });
                    &rest[1..]
                }
                (b"limit", [limit, rest @ ..]) => {
                    options.limit = Some(not_negative(limit, "ERR The LIMIT argument must be >= 0.")?);
                    rest
                }
                (b"nomkstream", _) if is_add => {
                    options.needs_stream = true;
                    rest
                }
                (name, _) if options.references.is_none() && references_named(name).is_some() => {
                    options.references = references_named(name);
                    rest
                }
                _ => break,
            };
        }
        Ok(options)
    }

    fn check(&self, is_add: bool) -> Result<(), Reply> {
        Err(Reply::fixed_error(match (self.keep, self.limit) {
            (None, Some(1..)) => {
                "ERR syntax error, LIMIT cannot be used without specifying a trimming strategy"
            }
            (None, _) if !is_add => "ERR syntax error, XTRIM must be called with a trimming strategy",
            (_, Some(_)) if !self.is_rough => {
                "ERR syntax error, LIMIT cannot be used without the special ~ option"
            }
            _ => return Ok(()),
        }))
    }

    fn trim(&self, stream: &mut Stream) -> Typed<u64> {
        let count_max = if self.is_rough { self.limit.map_or(Self::USUAL_LIMIT, or_all) } else { u64::MAX };
        match (self.keep, self.references.unwrap_or_default()) {
            (None, _) => Ok(0),
            (Some(keep), References::Keep) if self.is_rough => stream.trim_roughly(keep, count_max),
            (Some(keep), references) => stream.trim_with(keep, count_max, references),
        }
    }
}

pub fn add(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let mut rest = &words[2..];
    let options = Options::take(&mut rest, true)?;
    let id = rest.split_off_first().map_or(Ok(NewId::Auto), |word| ids::new(word))?;
    options.check(true)?;
    let (fields @ [_, ..], []) = rest.as_chunks() else { return Err(Reply::wrong_arity("xadd")) };
    if id == NewId::Exactly(Id::MIN) {
        return Err(Reply::fixed_error("ERR The ID specified in XADD must be greater than 0-0"));
    } else if options.needs_stream && !draft.contains(&words[1]) {
        return Ok(Reply::Nil);
    }
    let (id, trimmed) =
        change(draft, &words[1], |stream| Ok((stream.add(id, fields)?, options.trim(stream)?)))?;
    draft.name_event('t', "xadd");
    if trimmed > 0 {
        draft.name_event('t', "xtrim");
    }
    Ok(ids::reply(id))
}

pub fn trim(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let mut rest = &words[2..];
    let options = Options::take(&mut rest, false)?;
    if rest.is_empty() { options.check(false) } else { Err(Reply::SYNTAX) }?;
    change(draft, &words[1], |stream| options.trim(stream)).map(number)
}

pub fn remove(draft: &mut Draft, words: &[Bytes]) -> Answer {
    if history(draft, &words[1])?.is_none() {
        return Ok(number(0));
    }
    let ids = ids::each(&words[2..])?;
    change(draft, &words[1], |stream| stream.remove(&ids)).map(number)
}

/// The options of XDELEX and XACKDEL, and the words that are ids.
fn removal_options(mut words: &[Bytes]) -> Result<(References, &[Bytes]), Reply> {
    let (mut references, mut ids) = (None, None);
    while let [name, rest @ ..] = words {
        words = match (&option_name(name)[..], rest) {
            (b"ids", [count, rest @ ..]) => {
                let count = at_least(1, count, "ERR Number of IDs must be a positive integer")?;
                let mismatch = "ERR The `numids` parameter must match the number of arguments";
                let (named, rest) =
                    rest.split_at_checked(count as usize).ok_or(Reply::fixed_error(mismatch))?;
                ids = Some(named);
                rest
            }
            (name, _) if references.is_none() => {
                references = Some(references_named(name).ok_or(Reply::SYNTAX)?);
                rest
            }
            _ => return Err(Reply::SYNTAX),
        };
    }
    Ok((references.unwrap_or_default(), ids.ok_or(Reply::fixed_error("ERR IDS option is required"))?))
}

/// XDELEX, or with a group XACKDEL.
pub fn remove_each(draft: &mut Draft, words: &[Bytes], group: Option<&Bytes>) -> Answer {
    let key = &words[1];
    let has_any = match group {
        Some(group) => has_group(draft, key, group)?,
        None => history(draft, key)?.is_some(),
    };
    let (references, named) = removal_options(&words[2 + usize::from(group.is_some())..])?;
    let mut fates = vec![Removal::Absent; named.len()];
    if has_any {
        let ids = ids::each(named)?;
        let is_shorter;
        (fates, is_shorter) = change(draft, key, |stream| {
            let len = stream.len();
            let fates = match group {
                Some(group) => stream.acknowledge_and_remove(group, &ids, references)?,
                None => stream.remove_each(&ids, references)?,
            };
            Ok((fates, stream.len() < len))
        })?;
        if is_shorter {
            draft.name_event('t', "xdel");
        }
    }
    let code = |fate| match fate {
        Removal::Absent => -1,
        Removal::Removed => 1,
        Removal::Needed => 2,
    };
    Ok(Reply::Array(fates.into_iter().map(code).map(Reply::Integer).collect()))
}

pub fn length(draft: &mut Draft, words: &[Bytes]) -> Answer {
    read(draft, &words[1], |stream| Ok(number(stream.len())))
}

pub fn range(draft: &mut Draft, words: &[Bytes], order: Order) -> Answer {
    let (start, end) = if order == Order::Ascending { (2, 3) } else { (3, 2) };
    let (ids, mut count) = (ids::start(&words[start])?..=ids::end(&words[end])?, u64::MAX);
    for option in words[4..].chunks(2) {
        match option {
            [name, operand] if &option_name(name)[..] == b"count" => count = floored(operand)?,
            _ => return Err(Reply::SYNTAX),
        }
    }
    let nothing =
        if count == 0 && draft.contains(&words[1]) { Reply::NilArray } else { Reply::Array(Vec::new()) };
    Ok(list(draft, &words[1], ids, order, count)?.unwrap_or(nothing))
}

/// XSETID.
pub fn set_history(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let (last_id, mut entries_added, mut max_deleted_id) = (ids::exact(&words[2])?, None, Id::MIN);
    for option in words[3..].chunks(2) {
        let [name, operand] = option else { return Err(Reply::SYNTAX) };
        match &option_name(name)[..] {
            b"entriesadded" => {
                entries_added = Some(not_negative(operand, "ERR entries_added must be positive")?)
            }
            b"maxdeletedid" => max_deleted_id = ids::exact(operand)?,
            _ => return Err(Reply::SYNTAX),
        }
        if last_id < max_deleted_id {
            return Err(Reply::fixed_error(
                "ERR The ID specified in XSETID is smaller than the provided max_deleted_entry_id",
            ));
        }
    }
    let old = history(draft, &words[1])?.ok_or(NO_KEY)?;
    if last_id < old.max_deleted_id {
        return Err(Reply::fixed_error(
            "ERR The ID specified in XSETID is smaller than current max_deleted_entry_id",
        ));
    }
    let history = History {
        last_id,
        max_deleted_id: if max_deleted_id == Id::MIN { old.max_deleted_id } else { max_deleted_id },
        entries_added: entries_added.unwrap_or(old.entries_added),
    };
    change(draft, &words[1], |stream| stream.set_history(history)).map(|()| Reply::OK)
}
