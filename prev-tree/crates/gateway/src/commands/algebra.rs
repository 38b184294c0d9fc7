//! Unions, intersections and differences of sets and of sorted sets. A set is a sorted set whose scores are 1.

use bytes::Bytes;
use indexmap::IndexMap;
use types::{Order, Page, Scored, Set, SortedSet, Type};

use super::collections::{self, at_least, bulks};
use super::{scores, sets};
use crate::draft::Draft;
use crate::resp::reply::{Answer, Reply, integer, quoted};
use crate::resp::words::{lowercase, option_name};

const NEGATIVE_LIMIT: &str = "ERR LIMIT can't be negative";

#[derive(Clone, Copy, PartialEq)]
pub enum Operation {
    Union,
    Intersection,
    Difference,
}

/// What becomes of the result.
#[derive(Clone, Copy, PartialEq)]
pub enum Output {
    Listed,
    Stored,
    Counted,
}

#[derive(Clone, Copy)]
struct Operand<'a> {
    key: &'a [u8],
    len: u64,
    weight: f64,
}

type Aggregate = fn(f64, f64) -> f64;

/// Infinity times 0, and the sum of both infinities, count as 0.
fn or_zero(score: f64) -> f64 {
    if score.is_nan() { 0.0 } else { score }
}

fn sum(first: f64, second: f64) -> f64 {
    or_zero(first + second)
}

fn operands<'a>(
    draft: &mut Draft,
    keys: &'a [Bytes],
    may_be_sorted: bool,
) -> Result<Vec<Operand<'a>>, Reply> {
    let open = |key: &'a Bytes| {
        let len = collections::read(draft, key, |collection| match collection.held_type() {
            Some(Type::SortedSet) if may_be_sorted => Ok(SortedSet::open(collection)?.len()),
            _ => Ok(Set::open(collection)?.len()),
        })?;
        Ok(Operand { key, len, weight: 1.0 })
    };
    keys.iter().map(open).collect()
}

impl Operand<'_> {
    /// With their scores weighted.
    fn page(self, draft: &mut Draft, cursor: u64, count: u64) -> Result<Page<Scored>, Reply> {
        let mut page = collections::read(draft, self.key, |collection| match collection.held_type() {
            Some(Type::SortedSet) if cursor == 0 && count >= self.len => Ok(Page {
                next: 0,
                items: SortedSet::open(collection)?.range(0..self.len, Order::Ascending)?,
            }),
            Some(Type::SortedSet) => SortedSet::open(collection)?.scan(cursor, count),
            _ => {
                let Page { next, items } = Set::open(collection)?.scan(cursor, count)?;
                Ok(Page { next, items: items.into_iter().map(|member| (member, 1.0)).collect() })
            }
        })?;
        page.items.iter_mut().for_each(|(_, score)| *score = or_zero(*score * self.weight));
        Ok(page)
    }

    /// Keeps those of `members` for which `next` makes a score of theirs and of this operand's.
    fn sift(
        self,
        draft: &mut Draft,
        members: Vec<Scored>,
        next: impl Fn(f64, Option<f64>) -> Option<f64>,
    ) -> Result<Vec<Scored>, Reply> {
        let names = Vec::from_iter(members.iter().map(|(member, _)| member));
        let own = collections::read(draft, self.key, |collection| match collection.held_type() {
            Some(Type::SortedSet) => SortedSet::open(collection)?.scores(&names),
            _ => {
                Ok(Set::open(collection)?.contains_each(&names)?.iter().map(|is| is.then_some(1.0)).collect())
            }
        })?;
        let weighted = members.into_iter().zip(own.into_iter().map(|own| Some(or_zero(own? * self.weight))));
        Ok(weighted.filter_map(|((member, score), own)| Some((member, next(score, own)?))).collect())
    }
}

/// An intersection stops once it has `enough` members.
fn combine(
    draft: &mut Draft,
    operation: Operation,
    mut operands: Vec<Operand>,
    aggregate: Aggregate,
    enough: u64,
) -> Result<Vec<Scored>, Reply> {
    // That is the least work. It is also the order in which Redis adds the scores, which decides their rounding.
    if operation != Operation::Difference {
        operands.sort_by_key(|operand| operand.len);
    }
    let (first, others) = (operands[0], &operands[1..]);
    match operation {
        Operation::Union => {
            let mut all = IndexMap::<_, _, foldhash::fast::RandomState>::default();
            for operand in &operands {
                for (member, score) in operand.page(draft, 0, u64::MAX)?.items {
                    all.entry(member).and_modify(|held| *held = aggregate(*held, score)).or_insert(score);
                }
            }
            Ok(all.into_iter().collect())
        }
        Operation::Difference => {
            others.iter().try_fold(first.page(draft, 0, u64::MAX)?.items, |left, other| {
                other.sift(draft, left, |score, theirs| theirs.is_none().then_some(score))
            })
        }
        Operation::Intersection => {
            let (mut found, mut cursor, mut count) = (Vec::new(), 0, enough);
            loop {
                let Page { next, items } = first.page(draft, cursor, count)?;
                found.extend(others.iter().try_fold(items, |left, other| {
                    other.sift(draft, left, |score, theirs| Some(aggregate(score, theirs?)))
                })?);
                if next == 0 || found.len() as u64 >= enough {
                    return Ok(found);
                }
                (cursor, count) = (next, count.saturating_mul(2));
            }
        }
    }
}

/// The size of the result, up to a limit unless that is 0.
fn count_result(draft: &mut Draft, operation: Operation, operands: Vec<Operand>, limit: u64) -> Answer {
    let limit = if limit == 0 { u64::MAX } else { limit };
    let found = combine(draft, operation, operands, sum, limit)?;
    Ok(collections::number(limit.min(found.len() as u64)))
}

fn combine_sets(draft: &mut Draft, keys: &[Bytes], operation: Operation) -> Result<Vec<Vec<u8>>, Reply> {
    let operands = operands(draft, keys, false)?;
    Ok(combine(draft, operation, operands, sum, u64::MAX)?.into_iter().map(|(member, _)| member).collect())
}

pub fn list_sets(draft: &mut Draft, words: &[Bytes], operation: Operation) -> Answer {
    Ok(Reply::Set(bulks(sets::in_order(combine_sets(draft, &words[1..], operation)?))))
}

pub fn store_sets(draft: &mut Draft, words: &[Bytes], operation: Operation) -> Answer {
    let members = combine_sets(draft, &words[2..], operation)?;
    collections::store(draft, &words[1], members.len(), |new| Set::open(new)?.add(&members))
}

/// SINTERCARD, SUNIONCARD or SDIFFCARD.
pub fn count_sets(draft: &mut Draft, words: &[Bytes], operation: Operation) -> Answer {
    let count = at_least(1, &words[1], "ERR numkeys should be greater than 0")?;
    let too_many = Reply::fixed_error("ERR Number of keys can't be greater than number of args");
    let (keys, options) = words[2..].split_at_checked(count as usize).ok_or(too_many)?;
    let (mut limit, mut options) = (0, options.iter());
    while let Some(option) = options.next() {
        match &option_name(option)[..] {
            b"limit" => limit = at_least(0, options.next().ok_or(Reply::SYNTAX)?, NEGATIVE_LIMIT)?,
            // The exact count will do.
            b"approx" if operation == Operation::Union => {}
            _ => return Err(Reply::SYNTAX),
        }
    }
    let operands = operands(draft, keys, false)?;
    count_result(draft, operation, operands, limit)
}

/// Any of the commands that combine sorted sets.
pub fn sorted(draft: &mut Draft, words: &[Bytes], operation: Operation, output: Output) -> Answer {
    let rest = &words[if output == Output::Stored { 2 } else { 1 }..];
    let count @ 1.. = integer(&rest[0])? else {
        let name = lowercase(&words[0]);
        return Err(Reply::error(format!(
            "ERR at least 1 input key is needed for '{}' command",
            quoted(&name)
        )));
    };
    let (keys, options) = rest[1..].split_at_checked(count as usize).ok_or(Reply::SYNTAX)?;
    let mut operands = operands(draft, keys, true)?;
    let (mut aggregate, mut with_scores, mut limit): (Aggregate, _, _) = (sum, false, 0);
    let makes_scores = operation != Operation::Difference && output != Output::Counted;
    let mut options = options.iter();
    while let Some(option) = options.next() {
        match &option_name(option)[..] {
            b"weights" if makes_scores && options.len() >= operands.len() => {
                for (operand, word) in operands.iter_mut().zip(&mut options) {
                    let weight = scores::parse(word);
                    operand.weight = weight.ok_or(Reply::fixed_error("ERR weight value is not a float"))?;
                }
            }
            b"aggregate" if makes_scores => {
                aggregate = match &option_name(options.next().ok_or(Reply::SYNTAX)?)[..] {
                    b"sum" => sum,
                    b"min" => f64::min,
                    b"max" => f64::max,
                    _ => return Err(Reply::SYNTAX),
                };
            }
            b"withscores" if output == Output::Listed => with_scores = true,
            b"limit" if output == Output::Counted => {
                limit = at_least(0, options.next().ok_or(Reply::SYNTAX)?, NEGATIVE_LIMIT)?;
            }
            _ => return Err(Reply::SYNTAX),
        }
    }
    if output == Output::Counted {
        return count_result(draft, operation, operands, limit);
    }
    let mut members = combine(draft, operation, operands, aggregate, u64::MAX)?;
    if output == Output::Stored {
        return collections::store(draft, &words[1], members.len(), |new| {
            SortedSet::open(new)?.add(&members)
        });
    }
    // Adding 0 makes both zeros the same.
    members.sort_unstable_by(|left, right| {
        (left.1 + 0.0).total_cmp(&(right.1 + 0.0)).then_with(|| left.0.cmp(&right.0))
    });
    Ok(scores::listing(members, with_scores))
}
