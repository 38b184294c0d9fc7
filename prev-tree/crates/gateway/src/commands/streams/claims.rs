//! XCLAIM and XAUTOCLAIM.

use bytes::Bytes;
use types::Result as Typed;
use types::stream::{Claim, Id, Stream, Sweep};

use super::groups::require_group;
use super::{change, entry, ids};
use crate::draft::Draft;
use crate::resp::reply::{Answer, Reply, quoted};
use crate::resp::words::{option_name, parse_integer, up_to_zero};

const USUAL_COUNT: u64 = 100;

fn operand(word: &[u8], what: &str, command: &str) -> Result<i64, Reply> {
    parse_integer(word).ok_or_else(|| Reply::error(format!("ERR Invalid {what} argument for {command}")))
}

fn only_ids(ids: Vec<Id>) -> Reply {
    Reply::Array(ids.into_iter().map(ids::reply).collect())
}

/// A claim that counts as no delivery shows no fields.
fn claimed(stream: &Stream, ids: Vec<Id>, terms: Claim) -> Typed<Reply> {
    if terms.is_uncounted {
        return Ok(only_ids(ids));
    }
    Ok(Reply::Array(
        stream.get_each(&ids)?.into_iter().zip(ids).map(|(fields, id)| entry(id, fields)).collect(),
    ))
}

pub fn claim(draft: &mut Draft, words: &[Bytes]) -> Answer {
    require_group(draft, &words[1], &words[2])?;
    let operand = |word: &[u8], what| operand(word, what, "XCLAIM");
    let mut terms = Claim { idle_ms: operand(&words[4], "min-idle-time")?.max(0) as u64, ..Claim::default() };
    let ids = Vec::from_iter(words[5..].iter().map_while(|word| ids::exact(word).ok()));
    let mut rest = words[5 + ids.len()..].iter();
    while let Some(name) = rest.next() {
        let unknown =
            || Reply::error(format!("ERR Unrecognized XCLAIM option '{}'", quoted(up_to_zero(name))));
        let mut next = || rest.next().ok_or_else(unknown);
        match &option_name(name)[..] {
            b"force" => terms.is_forced = true,
            b"justid" => terms.is_uncounted = true,
            b"idle" => {
                terms.delivered_ms = draft.start_ms().checked_sub(operand(next()?, "IDLE option")? as u64)
            }
            b"time" => terms.delivered_ms = operand(next()?, "TIME option")?.try_into().ok(),
            b"retrycount" => terms.deliveries = operand(next()?, "RETRYCOUNT option")?.try_into().ok(),
            b"lastid" => terms.last_id = ids::exact(next()?)?,
            _ => return Err(unknown()),
        }
    }
    change(draft, &words[1], |stream| {
        let ids = stream.claim(&words[2], &words[3], &ids, terms)?;
        claimed(stream, ids, terms)
    })
}

/// XAUTOCLAIM.
pub fn claim_from(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let idle_ms = operand(&words[4], "min-idle-time", "XAUTOCLAIM")?.max(0) as u64;
    let (start, mut terms) = (ids::start(&words[5])?, Claim { idle_ms, ..Claim::default() });
    let (mut count, mut rest) = (USUAL_COUNT, words[6..].iter());
    while let Some(name) = rest.next() {
        match &option_name(name)[..] {
            b"justid" => terms.is_uncounted = true,
            b"count" => {
                let given = parse_integer(rest.next().ok_or(Reply::SYNTAX)?);
                let given = given.filter(|count| (1..=i64::MAX / 16).contains(count));
                count = given.ok_or(Reply::fixed_error("ERR COUNT must be > 0"))? as u64;
            }
            _ => return Err(Reply::SYNTAX),
        }
    }
    require_group(draft, &words[1], &words[2])?;
    change(draft, &words[1], |stream| {
        let Sweep { next, claimed: ids, gone } =
            stream.claim_from(&words[2], &words[3], start, count, terms)?;
        Ok(Reply::Array(vec![
            ids::reply(next.unwrap_or_default()),
            claimed(stream, ids, terms)?,
            only_ids(gone),
        ]))
    })
}
