//! Commands on a range of a sorted set. Each turns its bounds into ranks first.

use std::ops::{Bound, Range};

use bytes::Bytes;
use types::{Order, Result as Typed, SortedSet};

use super::collections::{self, Stretch, number};
use super::scores;
use super::sorted_sets::{change, read};
use crate::draft::Draft;
use crate::resp::reply::{Answer, Reply, integer};
use crate::resp::words::option_name;

/// What the bounds of a range are.
#[derive(Clone, Copy, PartialEq)]
pub enum By {
    Rank,
    Score,
    Member,
}

enum Bounds<'a> {
    /// They count in the order of the walk.
    Ranks([i64; 2]),
    Scores(Bound<f64>, Bound<f64>),
    Members(Bound<&'a [u8]>, Bound<&'a [u8]>),
    /// From above all members, or up to below all.
    Nothing,
}

impl<'a> Bounds<'a> {
    fn parse(by: By, low: &'a [u8], high: &'a [u8]) -> Result<Bounds<'a>, Reply> {
        let score = |word: &[u8]| {
            let bound = match word {
                [b'(', rest @ ..] => scores::parse_loosely(rest).map(Bound::Excluded),
                _ => scores::parse_loosely(word).map(Bound::Included),
            };
            bound.ok_or(Reply::fixed_error("ERR min or max is not a float"))
        };
        let member = |word: &'a [u8]| match word {
            b"-" | b"+" => Ok(Bound::Unbounded),
            [b'(', rest @ ..] => Ok(Bound::Excluded(rest)),
            [b'[', rest @ ..] => Ok(Bound::Included(rest)),
            _ => Err(Reply::fixed_error("ERR min or max not valid string range item")),
        };
        Ok(match by {
            By::Rank => Bounds::Ranks([integer(low)?, integer(high)?]),
            By::Score => Bounds::Scores(score(low)?, score(high)?),
            By::Member => match (member(low)?, member(high)?) {
                _ if low == b"+" || high == b"-" => Bounds::Nothing,
                (low, high) => Bounds::Members(low, high),
            },
        })
    }

    fn ranks(self, set: &SortedSet, order: Order) -> Typed<Range<u64>> {
        match self {
            Bounds::Ranks(ends) => {
                let Range { start, end } = collections::ranks(ends, set.len());
                Ok(order.narrow(0..set.len(), start, end - start))
            }
            Bounds::Scores(low, high) => set.ranks_by_score((low, high)),
            Bounds::Members(low, high) => set.ranks_by_member(low, high),
            Bounds::Nothing => Ok(0..0),
        }
    }
}

pub fn count(draft: &mut Draft, words: &[Bytes], by: By) -> Answer {
    let bounds = Bounds::parse(by, &words[2], &words[3])?;
    read(draft, &words[1], |set| bounds.ranks(set, Order::Ascending))
        .map(|ranks| number(ranks.end - ranks.start))
}

pub fn remove(draft: &mut Draft, words: &[Bytes], by: By) -> Answer {
    let bounds = Bounds::parse(by, &words[2], &words[3])?;
    change(draft, &words[1], |set| set.remove_range(bounds.ranks(set, Order::Ascending)?)).map(number)
}

/// What a command's name says of its range. Options may say the rest.
#[derive(Clone, Copy, Default)]
struct Query {
    by: Option<By>,
    order: Option<Order>,
    is_stored: bool,
}

/// `words` begin with the key. Returns the ranks, their order, and whether scores are asked for.
fn select(draft: &mut Draft, words: &[Bytes], mut query: Query) -> Result<(Range<u64>, Order, bool), Reply> {
    let (mut with_scores, mut offset, mut limit) = (false, 0, -1);
    let mut options = words[3..].iter();
    while let Some(option) = options.next() {
        match (&option_name(option)[..], options.as_slice()) {
            (b"withscores", _) if !query.is_stored => with_scores = true,
            (b"rev", _) if query.order.is_none() => query.order = Some(Order::Descending),
            (b"byscore", _) if query.by.is_none() => query.by = Some(By::Score),
            (b"bylex", _) if query.by.is_none() => query.by = Some(By::Member),
            (b"limit", [first, second, rest @ ..]) => {
                (offset, limit, options) = (integer(first)?, integer(second)?, rest.iter());
            }
            _ => return Err(Reply::SYNTAX),
        }
    }
    let (by, order) = (query.by.unwrap_or(By::Rank), query.order.unwrap_or(Order::Ascending));
    if by == By::Rank && limit != -1 {
        return Err(Reply::fixed_error(
            "ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX",
        ));
    } else if by == By::Member && with_scores {
        return Err(Reply::fixed_error(
            "ERR syntax error, WITHSCORES not supported in combination with BYLEX",
        ));
    }
    let (bounds, offset) = match (by, order) {
        (By::Rank, _) => (Bounds::parse(by, &words[1], &words[2])?, 0),
        (_, Order::Ascending) => (Bounds::parse(by, &words[1], &words[2])?, offset),
        (_, Order::Descending) => (Bounds::parse(by, &words[2], &words[1])?, offset),
    };
    // A negative offset skips all, and a negative limit takes all.
    let ranks = read(draft, &words[0], |set| bounds.ranks(set, order))?;
    Ok((order.narrow(ranks, offset as u64, limit as u64), order, with_scores))
}

fn list_selected(draft: &mut Draft, words: &[Bytes], query: Query) -> Answer {
    let (ranks, order, with_scores) = select(draft, &words[1..], query)?;
    let stretch = Stretch { order, ..Stretch::new(ranks, scores::form(with_scores)) };
    collections::read(draft, &words[1], |collection| {
        stretch.list(collection, move |collection, ranks| {
            Ok(scores::items(SortedSet::open(collection)?.range(ranks, order)?, with_scores))
        })
    })
}

/// ZRANGE.
pub fn list(draft: &mut Draft, words: &[Bytes]) -> Answer {
    list_selected(draft, words, Query::default())
}

/// Its older kin, whose names stand for its options.
pub fn list_by(draft: &mut Draft, words: &[Bytes], by: By, order: Order) -> Answer {
    list_selected(draft, words, Query { by: Some(by), order: Some(order), is_stored: false })
}

pub fn store(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let (ranks, order, _) = select(draft, &words[2..], Query { is_stored: true, ..Query::default() })?;
    let members = read(draft, &words[2], |set| set.range(ranks, order))?;
    collections::store(draft, &words[1], members.len(), |new| SortedSet::open(new)?.add(&members))
}
