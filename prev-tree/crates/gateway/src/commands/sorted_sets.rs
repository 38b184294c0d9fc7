//! Commands on the members of a sorted set. Others are in [`ranges`](super::ranges) and [`algebra`](super::algebra).

use bytes::Bytes;
use smallvec::SmallVec;
use types::{Order, Result as Typed, SortedSet};

use super::collections::{self, bulk_or_nil, number};
use super::scores;
use crate::draft::Draft;
use crate::resp::reply::{Answer, Reply, quoted};
use crate::resp::words::{lowercase, option_name};

pub fn read<T>(draft: &mut Draft, key: &[u8], call: impl FnOnce(&SortedSet) -> Typed<T>) -> Result<T, Reply> {
    collections::read(draft, key, |collection| call(&SortedSet::open(collection)?))
}

pub fn change<T>(
    draft: &mut Draft,
    key: &[u8],
    call: impl FnOnce(&mut SortedSet) -> Typed<T>,
) -> Result<T, Reply> {
    collections::change(draft, key, |collection| call(&mut SortedSet::open(collection)?))
}

/// ZADD, or if it `increments` without being told, ZINCRBY.
pub fn add(draft: &mut Draft, words: &[Bytes], mut increments: bool) -> Answer {
    let [mut only_new, mut only_old, mut only_higher, mut only_lower, mut counts_changes] = [false; 5];
    let mut rest = &words[2..];
    while let [option, later @ ..] = rest {
        match &option_name(option)[..] {
            b"nx" => only_new = true,
            b"xx" => only_old = true,
            b"gt" => only_higher = true,
            b"lt" => only_lower = true,
            b"ch" => counts_changes = true,
            b"incr" => increments = true,
            _ => break,
        }
        rest = later;
    }
    let (pairs @ [_, ..], []) = rest.as_chunks::<2>() else { return Err(Reply::SYNTAX) };
    if only_new && only_old {
        return Err(Reply::fixed_error("ERR XX and NX options at the same time are not compatible"));
    } else if u8::from(only_new) + u8::from(only_higher) + u8::from(only_lower) > 1 {
        return Err(Reply::fixed_error("ERR GT, LT, and/or NX options at the same time are not compatible"));
    } else if increments && pairs.len() > 1 {
        return Err(Reply::fixed_error("ERR INCR option supports a single increment-element pair"));
    }
    let members = pairs.iter().map(|[score, member]| Some((member, scores::parse(score)?)));
    let members = members.collect::<Option<SmallVec<[_; 1]>>>();
    let members = members.ok_or(Reply::fixed_error("ERR value is not a valid float"))?;
    let mut last = None;
    let choose = |old: Option<f64>, given: f64| {
        let new = old.filter(|_| increments).map_or(given, |old| old + given);
        let is_barred =
            old.map_or(only_old, |old| only_new || (only_higher && new <= old) || (only_lower && new >= old));
        last = Some(new).filter(|_| !is_barred);
        last
    };
    let added = change(draft, &words[1], |set| set.add_with(&members, choose))?;
    Ok(match increments {
        true => last.map_or(Reply::Nil, scores::reply),
        false => number(added.new + if counts_changes { added.changed } else { 0 }),
    })
}

pub fn remove(draft: &mut Draft, words: &[Bytes]) -> Answer {
    change(draft, &words[1], |set| set.remove(&words[2..])).map(number)
}

pub fn count(draft: &mut Draft, words: &[Bytes]) -> Answer {
    read(draft, &words[1], |set| Ok(number(set.len())))
}

pub fn score(draft: &mut Draft, words: &[Bytes]) -> Answer {
    Ok(read(draft, &words[1], |set| set.score(&words[2]))?.map_or(Reply::Nil, scores::reply))
}

pub fn score_each(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let found = read(draft, &words[1], |set| set.scores(&words[2..]))?;
    Ok(Reply::Array(found.into_iter().map(|score| score.map_or(Reply::Nil, scores::reply)).collect()))
}

pub fn rank(draft: &mut Draft, words: &[Bytes], order: Order) -> Answer {
    let with_score = match &words[3..] {
        [] => false,
        [option] if &option_name(option)[..] == b"withscore" => true,
        [_] => return Err(Reply::SYNTAX),
        _ => return Err(Reply::wrong_arity(&quoted(&lowercase(&words[0])))),
    };
    read(draft, &words[1], |set| {
        let Some((rank, score)) = set.rank(&words[2])? else {
            return Ok(if with_score { Reply::NilArray } else { Reply::Nil });
        };
        let rank = number(order.narrow(0..set.len(), rank, 1).start);
        Ok(if with_score { Reply::Array(vec![rank, scores::reply(score)]) } else { rank })
    })
}

pub fn pop(draft: &mut Draft, words: &[Bytes], order: Order) -> Answer {
    let mut pop = |count| change(draft, &words[1], |set| set.pop(count, order));
    match &words[2..] {
        [] => Ok(Reply::Array(pop(1)?.into_iter().flat_map(scores::couple).collect())),
        [count] => Ok(scores::listing(pop(collections::pop_count(count)?)?, true)),
        _ => Err(Reply::SYNTAX),
    }
}

/// ZMPOP.
pub fn pop_any(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let (keys, is_lowest, count) = collections::multi_pop(words, ["min", "max"])?;
    let Some(key) = keys.iter().find(|key| draft.contains(key)) else { return Ok(Reply::NilArray) };
    let order = if is_lowest { Order::Ascending } else { Order::Descending };
    let members = change(draft, key, |set| set.pop(count, order))?.into_iter();
    let members = members.map(|member| Reply::Array(scores::couple(member).into()));
    Ok(Reply::Array(vec![Reply::Bulk(key.clone()), Reply::Array(members.collect())]))
}

pub fn sample(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let (draw, with_scores) = collections::draw_of_pairs(draft, words, b"withscores")?;
    let mut members = read(draft, &words[1], |set| set.sample(draw))?;
    Ok(match words.len() {
        2 => bulk_or_nil(members.pop().map(|(member, _)| member)),
        _ => scores::listing(members, with_scores),
    })
}

pub fn scan(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let page = |draft: &mut Draft, cursor, count| read(draft, &words[1], |set| set.scan(cursor, count));
    collections::scan(draft, words, page, |(member, score)| (member, Some(scores::text(score))))
}
