//! Commands on one set, or that move a member. Those that combine sets are in [`algebra`](super::algebra).

use bytes::Bytes;
use types::{Page, Result as Typed, Set};

use super::collections::{self, Stretch, bulk_or_nil, bulks, number};
use crate::draft::Draft;
use crate::resp::reply::{Answer, Form, Reply};
use crate::resp::words::parse_integer;

/// Redis lists a set of up to this many integers in their order, and programs have come to rely on that.
pub const SORTED_INTEGERS_MAX: u64 = 512;

fn read<T>(draft: &mut Draft, key: &[u8], call: impl FnOnce(&Set) -> Typed<T>) -> Result<T, Reply> {
    collections::read(draft, key, |collection| call(&Set::open(collection)?))
}

fn change<T>(draft: &mut Draft, key: &[u8], call: impl FnOnce(&mut Set) -> Typed<T>) -> Result<T, Reply> {
    collections::change(draft, key, |collection| call(&mut Set::open(collection)?))
}

pub fn are_few_integers(members: &[Vec<u8>]) -> bool {
    members.len() as u64 <= SORTED_INTEGERS_MAX
        && members.iter().all(|member| parse_integer(member).is_some())
}

pub fn in_order(mut members: Vec<Vec<u8>>) -> Vec<Vec<u8>> {
    if are_few_integers(&members) {
        members.sort_by_cached_key(|member| parse_integer(member));
    }
    members
}

pub fn add(draft: &mut Draft, words: &[Bytes]) -> Answer {
    change(draft, &words[1], |set| set.add(&words[2..])).map(number)
}

pub fn remove(draft: &mut Draft, words: &[Bytes]) -> Answer {
    change(draft, &words[1], |set| set.remove(&words[2..])).map(number)
}

pub fn count(draft: &mut Draft, words: &[Bytes]) -> Answer {
    read(draft, &words[1], |set| Ok(number(set.len())))
}

pub fn contains(draft: &mut Draft, words: &[Bytes]) -> Answer {
    read(draft, &words[1], |set| set.contains(&words[2])).map(Reply::from)
}

pub fn contains_each(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let found = read(draft, &words[1], |set| set.contains_each(&words[2..]))?;
    Ok(Reply::Array(found.into_iter().map(Reply::from).collect()))
}

pub fn members(draft: &mut Draft, words: &[Bytes]) -> Answer {
    collections::read(draft, &words[1], |collection| {
        let stretch = Stretch::new(0..Set::open(collection.view())?.len(), Form::Set);
        stretch.list(collection, |collection, ranks| {
            Set::open(collection)?.members_at(ranks).map(in_order).map(bulks)
        })
    })
}

pub fn move_member(draft: &mut Draft, words: &[Bytes]) -> Answer {
    if !draft.contains(&words[1]) {
        return Ok(false.into());
    }
    read(draft, &words[2], |_| Ok(()))?;
    let is_member = read(draft, &words[1], |set| set.contains(&words[3]))?;
    if is_member && words[1] != words[2] {
        change(draft, &words[2], |set| set.add(&words[3..]))?;
        change(draft, &words[1], |set| set.remove(&words[3..]))?;
    }
    Ok(is_member.into())
}

pub fn pop(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let seed = draft.random();
    let mut pop = |count| change(draft, &words[1], |set| set.pop(count, seed));
    match &words[2..] {
        [] => Ok(bulk_or_nil(pop(1)?.pop())),
        [count] => Ok(Reply::Set(bulks(in_order(pop(collections::pop_count(count)?)?)))),
        _ => Err(Reply::SYNTAX),
    }
}

pub fn sample(draft: &mut Draft, words: &[Bytes]) -> Answer {
    if words.len() > 3 {
        return Err(Reply::SYNTAX);
    }
    let draw = collections::draw(draft, words.get(2))?;
    let mut members = read(draft, &words[1], |set| set.sample(draw))?;
    Ok(if words.len() == 2 { bulk_or_nil(members.pop()) } else { Reply::Array(bulks(members)) })
}

pub fn scan(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let page = |draft: &mut Draft, cursor, count| {
        let Page { next, items } = read(draft, &words[1], |set| set.scan(cursor, count))?;
        Ok(Page { next, items: in_order(items) })
    };
    collections::scan(draft, words, page, |member| (member, None))
}
