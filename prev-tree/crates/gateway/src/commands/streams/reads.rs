//! XREAD and XREADGROUP.

use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use bytes::Bytes;
use smallvec::SmallVec;
use types::Order;
use types::stream::Id;

use super::groups::no_group;
use super::{change, entries, entry, floored, history, ids, list, or_all, read};
use crate::commands::blocking::Wait;
use crate::draft::Draft;
use crate::resp::reply::{Answer, Reply};
use crate::resp::words::{option_name, parse_integer};

/// The keys, and the word that says where to read each. Neither, if the command is malformed.
pub fn keys_and_places(words: &[Bytes]) -> (&[Bytes], &[Bytes]) {
    let mut rest = &words[1..];
    while let [name, later @ ..] = rest {
        let operands = match &option_name(name)[..] {
            b"streams" if later.len().is_multiple_of(2) => return later.split_at(later.len() / 2),
            b"group" => 2,
            b"block" | b"count" => 1,
            b"noack" => 0,
            _ => break,
        };
        rest = later.get(operands..).unwrap_or_default();
    }
    (&[], &[])
}

fn timeout_ms(word: &[u8]) -> Result<u64, Reply> {
    let ms =
        parse_integer(word).ok_or(Reply::fixed_error("ERR timeout is not an integer or out of range"))?;
    ms.try_into().map_err(|_| Reply::fixed_error("ERR timeout is negative"))
}

#[derive(Default)]
struct Reading<'a> {
    /// The group and the consumer.
    reader: Option<[&'a Bytes; 2]>,
    count: u64,
    forgets: bool,
    timeout_ms: Option<u64>,
}

impl Reading<'_> {
    fn parse(words: &[Bytes]) -> Result<Reading<'_>, Reply> {
        let is_for_group = !words[0].eq_ignore_ascii_case(b"xread");
        let (mut reading, mut rest) = (Reading::default(), &words[1..]);
        while let [name, later @ ..] = rest {
            rest = match (&option_name(name)[..], later) {
                (b"block", [timeout, rest @ ..]) => {
                    reading.timeout_ms = Some(timeout_ms(timeout)?);
                    rest
                }
                (b"count", [count, rest @ ..]) => {
                    reading.count = floored(count)?;
                    rest
                }
                (name @ b"group", [_, _, ..]) | (name @ b"noack", _) if !is_for_group => {
                    return Err(Reply::error(format!(
                        "ERR The {} option is only supported by XREADGROUP. You called XREAD instead.",
                        name.to_ascii_uppercase().escape_ascii()
                    )));
                }
                (b"group", [group, consumer, rest @ ..]) => {
                    reading.reader = Some([group, consumer]);
                    rest
                }
                (b"noack", rest) => {
                    reading.forgets = true;
                    rest
                }
                (b"streams", _) if !later.len().is_multiple_of(2) => {
                    let (name, sign) = if is_for_group { ("xreadgroup", '>') } else { ("xread", '$') };
                    return Err(Reply::error(format!(
                        "ERR Unbalanced '{name}' list of streams: for each stream key an ID or '{sign}' must be specified."
                    )));
                }
                (b"streams", [_, ..]) if is_for_group && reading.reader.is_none() => {
                    return Err(Reply::fixed_error("ERR Missing GROUP option for XREADGROUP"));
                }
                (b"streams", [_, ..]) => return Ok(reading),
                _ => break,
            };
        }
        Err(Reply::SYNTAX)
    }

    /// The id after which to read a stream. `None` stands for the last that the group has read.
    fn place(&self, draft: &mut Draft, key: &[u8], word: &[u8]) -> Result<Option<Id>, Reply> {
        let (history, has_group) = read(draft, key, |stream| {
            Ok((stream.history(), self.reader.map_or(Ok(false), |[group, _]| stream.has_group(group))?))
        })?;
        match (word, self.reader) {
            (_, Some([group, _])) if !has_group => {
                Err(no_group(key, group, " in XREADGROUP with GROUP option"))
            }
            (b"$", None) => Ok(Some(history.last_id)),
            (b"+", None) => {
                let newest = read(draft, key, |stream| stream.newest_id())?;
                Ok(Some(newest.and_then(Id::previous).unwrap_or_default()))
            }
            (&[sign @ (b'$' | b'+')], Some(_)) => Err(Reply::error(format!(
                "ERR The {0} ID is meaningless in the context of XREADGROUP: you want to read the history of this consumer \
                 by specifying a proper ID, or use the > ID to get new messages. The {0} ID would just return an empty \
                 result set.",
                char::from(sign)
            ))),
            (b">", Some(_)) => Ok(None),
            (b">", None) => Err(Reply::fixed_error(
                "ERR The > ID can be specified only when calling XREADGROUP using the GROUP <group> <consumer> option.",
            )),
            _ => ids::exact(word).map(|id| Some(id).filter(|&id| id != Id::MAX)),
        }
    }

    /// `None` leaves the stream out of the reply.
    fn serve(&self, draft: &mut Draft, key: &[u8], place: Option<Id>) -> Result<Option<Reply>, Reply> {
        let (later, count) = ((Excluded(place.unwrap_or(Id::MAX)), Unbounded), or_all(self.count));
        let new = match self.reader {
            None => return list(draft, key, later, Order::Ascending, count),
            Some([group, consumer]) if place.is_some() => {
                let own = change(draft, key, |stream| stream.deliver_again(group, consumer, later, count))?;
                return Ok(Some(Reply::Array(
                    own.into_iter().map(|(id, fields)| entry(id, fields)).collect(),
                )));
            }
            Some([group, consumer]) => change(draft, key, |stream| match self.forgets {
                true => stream.deliver_and_forget(group, consumer, count),
                false => stream.deliver(group, consumer, count),
            }),
        };
        Ok(Some(entries(new?)).filter(|new| !new.is_empty()).map(Reply::Array))
    }
}

pub fn read_each(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let (reading, (keys, places)) = (Reading::parse(words)?, keys_and_places(words));
    let places = keys.iter().zip(places).map(|(key, word)| reading.place(draft, key, word));
    let places = places.collect::<Result<SmallVec<[_; 2]>, _>>()?;
    let (savepoint, mut found) = ((keys.len() > 1).then(|| draft.savepoint()), Vec::new());
    for (key, place) in keys.iter().zip(places) {
        match reading.serve(draft, key, place) {
            Ok(None) => {}
            Ok(Some(entries)) => found.extend([Reply::Bulk(key.clone()), entries]),
            Err(error) => {
                savepoint.into_iter().for_each(|savepoint| draft.roll_back(savepoint));
                return Err(error);
            }
        }
    }
    Ok(if found.is_empty() { Reply::NilArray } else { Reply::Sections(found) })
}

/// A read with BLOCK waits, unless it asks for a consumer's own entries.
pub fn wait(words: &[Bytes]) -> Option<Wait> {
    let Reading { reader, timeout_ms, .. } = Reading::parse(words).ok()?;
    let (timeout, places) = (Duration::from_millis(timeout_ms?), keys_and_places(words).1);
    let keys = words.len() - 2 * places.len()..words.len() - places.len();
    let Some([group, _]) = reader else {
        let is_ready = |draft: &mut Draft, key: &[u8]| {
            ![Ok(None), Err(Reply::WRONG_TYPE)].contains(&history(draft, key))
        };
        return Some(Wait { keys, timeout, line: None, is_ready, pin: Some(pin) });
    };
    // It must hear that its group has gone.
    let wait = Wait { keys, timeout, line: Some(group.clone()), is_ready: |_, _| true, pin: None };
    places.iter().all(|place| place == ">").then_some(wait)
}

/// Puts each stream's last id in place of a sign. With `+` it only comes to that if the stream has no entries.
fn pin(draft: &mut Draft, words: &mut [Bytes]) {
    let count = keys_and_places(words).0.len();
    for place in words.len() - count..words.len() {
        if (words[place] == "$" || words[place] == "+")
            && let Ok(history) = history(draft, &words[place - count])
        {
            words[place] = ids::text(history.unwrap_or_default().last_id);
        }
    }
}
