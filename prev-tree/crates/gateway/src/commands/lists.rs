//! Commands on lists.

use bytes::Bytes;
use types::{End, List, Result as Typed};

use super::collections::{
    self, Stretch, at_least, bulk_or_nil, bulks, is_first_of, number, ranks, signed_count,
};
use crate::draft::Draft;
use crate::resp::reply::{Answer, Form, Reply, integer, quoted};
use crate::resp::words::{lowercase, option_name};

const ENDS: [&str; 2] = ["left", "right"];

fn read<T>(draft: &mut Draft, key: &[u8], call: impl FnOnce(&List) -> Typed<T>) -> Result<T, Reply> {
    collections::read(draft, key, |collection| call(&List::open(collection)?))
}

fn change<T>(draft: &mut Draft, key: &[u8], call: impl FnOnce(&mut List) -> Typed<T>) -> Result<T, Reply> {
    collections::change(draft, key, |collection| call(&mut List::open(collection)?))
}

fn end(is_left: bool) -> End {
    if is_left { End::Front } else { End::Back }
}

pub fn len(draft: &mut Draft, key: &[u8]) -> Result<u64, Reply> {
    read(draft, key, |list| Ok(list.len()))
}

/// A negative index counts from the end. One before the first element comes out as past the last.
fn index(word: &[u8], len: u64) -> Result<u64, Reply> {
    integer(word).map(|index| if index < 0 { index + len as i64 } else { index } as u64)
}

pub fn length(draft: &mut Draft, words: &[Bytes]) -> Answer {
    len(draft, &words[1]).map(number)
}

pub fn push(draft: &mut Draft, words: &[Bytes], end: End) -> Answer {
    change(draft, &words[1], |list| list.push(end, &words[2..])).map(number)
}

pub fn push_if_present(draft: &mut Draft, words: &[Bytes], end: End) -> Answer {
    if draft.contains(&words[1]) { push(draft, words, end) } else { Ok(number(0)) }
}

pub fn pop(draft: &mut Draft, words: &[Bytes], end: End) -> Answer {
    match &words[2..] {
        [] => change(draft, &words[1], |list| Ok(list.pop(end, 1)?.pop())).map(bulk_or_nil),
        [count] => {
            let (count, was_there) = (collections::pop_count(count)?, draft.contains(&words[1]));
            let elements = change(draft, &words[1], |list| list.pop(end, count))?;
            Ok(if was_there { Reply::Array(bulks(elements)) } else { Reply::NilArray })
        }
        _ => Err(Reply::wrong_arity(&quoted(&lowercase(&words[0])))),
    }
}

/// LMPOP.
pub fn pop_any(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let (keys, is_left, count) = collections::multi_pop(words, ENDS)?;
    let Some(key) = keys.iter().find(|key| draft.contains(key)) else { return Ok(Reply::NilArray) };
    let elements = change(draft, key, |list| list.pop(end(is_left), count))?;
    Ok(Reply::Array(vec![Reply::Bulk(key.clone()), Reply::Array(bulks(elements))]))
}

/// LMOVE, or without its options RPOPLPUSH.
pub fn move_element(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let (from, to) = match &words[3..] {
        [from, to] => (end(is_first_of(ENDS, from)?), end(is_first_of(ENDS, to)?)),
        _ => (End::Back, End::Front),
    };
    let outermost = |list: &List| list.get(if from == End::Front { 0 } else { list.len().saturating_sub(1) });
    let Some(element) = read(draft, &words[1], outermost)? else { return Ok(Reply::Nil) };
    // The push goes first, as it may be refused. And a list of one that moves onto itself keeps its deadline.
    change(draft, &words[2], |list| list.push(to, &[&element]))?;
    change(draft, &words[1], |list| {
        list.keep(if from == End::Front { 1..list.len() } else { 0..list.len() - 1 })
    })?;
    Ok(Reply::bulk(element))
}

pub fn get(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let len @ 1.. = len(draft, &words[1])? else { return Ok(Reply::Nil) };
    let index = index(&words[2], len)?;
    read(draft, &words[1], |list| list.get(index)).map(bulk_or_nil)
}

pub fn set(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let len @ 1.. = len(draft, &words[1])? else { return Err(Reply::fixed_error("ERR no such key")) };
    let index = index(&words[2], len)?;
    let is_set = change(draft, &words[1], |list| list.set(index, &words[3]))?;
    if is_set { Ok(Reply::OK) } else { Err(Reply::fixed_error("ERR index out of range")) }
}

pub fn range(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let ends = [integer(&words[2])?, integer(&words[3])?];
    collections::read(draft, &words[1], |collection| {
        let stretch = Stretch::new(ranks(ends, List::open(collection.view())?.len()), Form::Array);
        stretch.list(collection, |collection, indexes| List::open(collection)?.range(indexes).map(bulks))
    })
}

pub fn trim(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let ends = [integer(&words[2])?, integer(&words[3])?];
    change(draft, &words[1], |list| list.keep(ranks(ends, list.len()))).map(|()| Reply::OK)
}

pub fn insert(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let is_after = is_first_of(["after", "before"], &words[2])?;
    change(draft, &words[1], |list| match list.find(&words[3], End::Front, 1, u64::MAX)?[..] {
        [pivot] => list.insert(pivot + u64::from(is_after), &words[4]).map(number),
        _ => Ok(Reply::Integer(if list.is_empty() { 0 } else { -1 })),
    })
}

pub fn remove(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let (is_negative, count) = signed_count(&words[2])?;
    change(draft, &words[1], |list| list.remove(&words[3], end(!is_negative), or_all(count))).map(number)
}

fn or_all(count: u64) -> u64 {
    if count == 0 { u64::MAX } else { count }
}

/// LPOS.
pub fn find(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let (mut rank, mut count, mut depth) = ((false, 1), None, 0);
    for option in words[3..].chunks(2) {
        let [name, operand] = option else { return Err(Reply::SYNTAX) };
        match &option_name(name)[..] {
            b"rank" => rank = signed_count(operand)?,
            b"count" => count = Some(at_least(0, operand, "ERR COUNT can't be negative")?),
            b"maxlen" => depth = at_least(0, operand, "ERR MAXLEN can't be negative")?,
            _ => return Err(Reply::SYNTAX),
        }
        if rank.1 == 0 {
            return Err(Reply::fixed_error(
                "ERR RANK can't be zero: use 1 to start from the first match, 2 from the second ... or use negative to \
                 start from the end of the list",
            ));
        }
    }
    let (from, skipped) = (end(!rank.0), rank.1 - 1);
    let wanted = skipped.saturating_add(count.map_or(1, or_all));
    let found = read(draft, &words[1], |list| list.find(&words[2], from, wanted, or_all(depth)))?;
    let mut found = found.into_iter().skip(skipped as usize).map(number);
    Ok(if count.is_some() { Reply::Array(found.collect()) } else { found.next().unwrap_or(Reply::Nil) })
}
