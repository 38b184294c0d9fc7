//! Sorted sets. Each member has two keys: one in the [index by member](crate::members), whose value is the score, and
//! this one, which sorts before all of those. So its rank in the tree is the member's.
//!
//! ```text
//! key      0 | score, 8 bytes that sort as the numbers do | member
//! ```

use std::ops::{Bound, Range, RangeBounds};

use smallvec::SmallVec;
use tree::gather;

use crate::collection::{Collection, Key, Order, SEARCH_COST, Type, Write, Writes};
use crate::error::{Error, MEMBER_BYTES_MAX, Result, ensure};
use crate::members::{self, BY_MEMBER, Draw, ONE_PAGE_MAX, PREFIX_BYTES, Page};

const BY_SCORE: u8 = 0;
const HEADER: &[u8] = &[Type::SortedSet as u8];
const SIGN: u64 = 1 << 63;

/// A member and its score.
pub type Scored = (Vec<u8>, f64);

/// A score's bytes, or none.
type Value = SmallVec<[u8; 8]>;

/// Both zeros are the same score.
fn ordinal(score: f64) -> u64 {
    if score < 0.0 { !score.to_bits() } else { score.to_bits() | SIGN }
}

fn score_in(bytes: &[u8]) -> Option<f64> {
    let ordinal = u64::from_be_bytes(bytes.try_into().ok()?);
    Some(f64::from_bits(if ordinal & SIGN == 0 { !ordinal } else { ordinal ^ SIGN }))
}

fn key_at(ordinal: u64, member: &[u8]) -> Key {
    let mut key = Key::with_capacity(9 + member.len());
    key.push(BY_SCORE);
    key.extend_from_slice(&ordinal.to_be_bytes());
    key.extend_from_slice(member);
    key
}

fn scored(member: &[u8], score: &[u8]) -> Option<Scored> {
    Some((member.to_vec(), score_in(score)?))
}

/// What a change of scores did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Added {
    /// The members that were not there.
    pub new: u64,
    /// The times that a member got another score.
    pub changed: u64,
}

/// Distinct members, ordered by their scores, and then as bytes. Ranks count from 0 at the lowest.
pub struct SortedSet<'a>(Collection<'a>);

impl<'a> SortedSet<'a> {
    /// Fails if the collection is of another type.
    pub fn open(collection: Collection<'a>) -> Result<SortedSet<'a>> {
        collection.require(Type::SortedSet).map(SortedSet)
    }

    /// The number of members.
    pub fn len(&self) -> u64 {
        self.0.root.len() / 2
    }

    /// Whether there is no member, and so no key.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// A member's score.
    pub fn score(&self, member: impl AsRef<[u8]>) -> Result<Option<f64>> {
        self.score_at(&members::key_of(member.as_ref()))?
    }

    fn score_at(&self, key: &[u8]) -> tree::Result<Result<Option<f64>>> {
        Ok(self.0.root.read(self.0.nodes, key, |value| score_in(value).ok_or(Error::MALFORMED))?.transpose())
    }

    /// The score of each of these.
    pub fn scores(&self, members: &[impl AsRef<[u8]>]) -> Result<Vec<Option<f64>>> {
        self.0.read_members(members, |value| score_in(value).ok_or(Error::MALFORMED))
    }

    /// A member's rank and score.
    pub fn rank(&self, member: impl AsRef<[u8]>) -> Result<Option<(u64, f64)>> {
        let Some(score) = self.score(&member)? else { return Ok(None) };
        Ok(Some((self.rank_at(ordinal(score), member.as_ref())?, score)))
    }

    fn rank_at(&self, ordinal: u64, member: &[u8]) -> Result<u64> {
        Ok(self.0.root.rank(self.0.nodes, &key_at(ordinal, member))?)
    }

    /// The ranks of the members whose scores are within `bounds`.
    pub fn ranks_by_score(&self, bounds: impl RangeBounds<f64>) -> Result<Range<u64>> {
        self.ranks_within(bounds.start_bound(), bounds.end_bound(), |&score, is_after| {
            match (score, is_after) {
                (f64::NEG_INFINITY, false) => Ok(0),
                (f64::INFINITY, true) => Ok(self.len()),
                _ if score.is_nan() => Err(Error::NotANumber),
                _ => self.rank_at(ordinal(score) + u64::from(is_after), &[]),
            }
        })
    }

    /// The ranks of the members that are within these bounds as bytes. That needs the order of the ranks to be the
    /// order of the bytes too, as it is if all have one score.
    pub fn ranks_by_member(&self, start: Bound<&[u8]>, end: Bound<&[u8]>) -> Result<Range<u64>> {
        let Some(last) = self.len().checked_sub(1) else { return Ok(0..0) };
        let (lowest, highest) = (self.at(0)?.1, self.at(last)?.1);
        self.ranks_within(start, end, |member, is_after| {
            let bound = [member, if is_after { &[0] } else { &[] }].concat();
            if lowest == highest {
                return self.rank_at(ordinal(lowest), &bound);
            }
            let mut ranks = 0..self.len();
            while !ranks.is_empty() {
                let middle = ranks.start.midpoint(ranks.end);
                ranks = if self.at(middle)?.0 < bound { middle + 1..ranks.end } else { ranks.start..middle };
            }
            Ok(ranks.start)
        })
    }

    /// `rank` counts the members before a bound, or those up to just after it.
    fn ranks_within<T>(
        &self,
        start: Bound<T>,
        end: Bound<T>,
        rank: impl Fn(T, bool) -> Result<u64>,
    ) -> Result<Range<u64>> {
        let place = |bound, is_end: bool| match bound {
            Bound::Included(bound) => rank(bound, is_end),
            Bound::Excluded(bound) => rank(bound, !is_end),
            Bound::Unbounded => Ok(if is_end { self.len() } else { 0 }),
        };
        let (start, end) = (place(start, false)?, place(end, true)?);
        Ok(start..end.max(start))
    }

    fn at(&self, rank: u64) -> Result<Scored> {
        self.range(rank..rank + 1, Order::Ascending)?.pop().ok_or(Error::MALFORMED)
    }

    /// The members with these ranks. Ranks past the last are ignored.
    pub fn range(&self, ranks: Range<u64>, order: Order) -> Result<Vec<Scored>> {
        self.0.walk(ranks.start..ranks.end.min(self.len()), order, false, |key, _| {
            let (score, member) = key.strip_prefix(&[BY_SCORE])?.split_at_checked(8)?;
            scored(member, score)
        })
    }

    /// About `count` members, from `cursor` on.
    pub fn scan(&self, cursor: u64, count: u64) -> Result<Page<Scored>> {
        if cursor == 0 && self.len() <= ONE_PAGE_MAX {
            return Ok(Page { next: 0, items: self.range(0..self.len(), Order::Ascending)? });
        }
        self.0.scan_members(self.len()..2 * self.len(), cursor, count, scored)
    }

    /// Members chosen by chance, each as likely as any other.
    pub fn sample(&self, draw: Draw) -> Result<Vec<Scored>> {
        let drawn = self.0.draw_members(self.len()..2 * self.len(), draw, true)?.into_iter();
        drawn.map(|(member, score)| Ok((member, score_in(&score).ok_or(Error::MALFORMED)?))).collect()
    }

    /// Gives each member its score.
    pub fn add(&mut self, members: &[(impl AsRef<[u8]>, f64)]) -> Result<Added> {
        self.add_with(members, |_, given| Some(given))
    }

    /// Adds to a member's score, or to 0, and returns the sum.
    pub fn increment(&mut self, member: impl AsRef<[u8]>, step: f64) -> Result<f64> {
        let sum = self.score(&member)?.map_or(step, |old| old + step);
        self.add(&[(member, sum)]).map(|_| sum)
    }

    /// Gives each member the score that `choose` makes of its present one and the given one. `None` leaves it as it is.
    pub fn add_with(
        &mut self,
        members: &[(impl AsRef<[u8]>, f64)],
        mut choose: impl FnMut(Option<f64>, f64) -> Option<f64>,
    ) -> Result<Added> {
        let mut added = Added::default();
        self.rescore(members.iter().map(|(member, score)| (member.as_ref(), *score)), |old, given| {
            let Some(new) = choose(old, given) else { return old };
            added.new += u64::from(old.is_none());
            added.changed += u64::from(old.is_some_and(|old| old != new));
            Some(new)
        })?;
        Ok(added)
    }

    /// Removes members, and says how many were there.
    pub fn remove(&mut self, members: &[impl AsRef<[u8]>]) -> Result<u64> {
        let before = self.len();
        self.rescore(members.iter().map(|member| (member.as_ref(), 0.0)), |_, _| None)?;
        Ok(before - self.len())
    }

    /// Lets `next` turn each member's score, or its lack of one, into another.
    fn rescore<'m>(
        &mut self,
        members: impl ExactSizeIterator<Item = (&'m [u8], f64)>,
        mut next: impl FnMut(Option<f64>, f64) -> Option<f64>,
    ) -> Result<()> {
        self.0.spend(members.len() as u64, SEARCH_COST)?;
        let keyed = members::sorted(members);
        let groups = keyed.chunk_by(|left, right| left.0 == right.0);
        let olds: Result<SmallVec<[_; 1]>> = gather(groups.clone().map(|group| self.score_at(&group[0].0)))?;
        let mut writes = Writes::<Value>::new();
        for (group, old) in groups.zip(olds?) {
            let (key, new) = (&group[0].0, group.iter().fold(old, |score, (_, given)| next(score, *given)));
            let member = &key[PREFIX_BYTES..];
            if new != old {
                ensure(member.len() <= MEMBER_BYTES_MAX, Error::LONG_MEMBER)?;
                ensure(!new.is_some_and(f64::is_nan), Error::NotANumber)?;
                let (old, new) = (old.map(ordinal), new.map(ordinal));
                let value = new.map(|new| new.to_be_bytes().into());
                writes.extend(old.map(|old| Write::removal(key_at(old, member))));
                writes.extend(new.map(|new| Write {
                    key: key_at(new, member),
                    value: Some(Value::new()),
                    was_there: false,
                }));
                writes.push(Write { key: Key::from_slice(key), value, was_there: old.is_some() });
            }
        }
        self.0.write(HEADER, writes)
    }

    /// Removes the first `count` members in this order, and returns them.
    pub fn pop(&mut self, count: u64, order: Order) -> Result<Vec<Scored>> {
        let ranks = order.narrow(0..self.len(), 0, count);
        let mut members = self.range(ranks.clone(), Order::Ascending)?;
        if members.len() as u64 == self.len() {
            self.0.clear()?;
        } else {
            self.remove_neighbours(ranks, &members)?;
        }
        if order == Order::Descending {
            members.reverse();
        }
        Ok(members)
    }

    /// Removes the members with these ranks, and says how many there were.
    pub fn remove_range(&mut self, ranks: Range<u64>) -> Result<u64> {
        let len = self.len();
        let ranks = ranks.start..ranks.end.min(len);
        let count = ranks.end.saturating_sub(ranks.start);
        // A member that goes costs one write, and one that is put back costs two.
        if count <= 2 * (len - count) {
            self.0.ensure_room(count, count as usize * PREFIX_BYTES)?;
            self.remove_neighbours(ranks.clone(), &self.range(ranks, Order::Ascending)?)?;
            return Ok(count);
        }
        self.0.ensure_room(2 * (len - count), 2 * (len - count) as usize * PREFIX_BYTES)?;
        let kept =
            [self.range(0..ranks.start, Order::Ascending)?, self.range(ranks.end..len, Order::Ascending)?];
        let writes = kept.iter().flatten().flat_map(|(member, score)| {
            let by_member = (members::key_of(member), ordinal(*score).to_be_bytes().into());
            [(key_at(ordinal(*score), member), Value::new()), by_member].map(|(key, value)| Write {
                key,
                value: Some(value),
                was_there: false,
            })
        });
        self.0.trim_and_write(Some((Bound::Unbounded, Bound::Unbounded)), HEADER, writes.collect())?;
        Ok(count)
    }

    /// `members` ascend, and are all that have these ranks.
    fn remove_neighbours(&mut self, ranks: Range<u64>, members: &[Scored]) -> Result<()> {
        let (Some(first), Some(last)) = (members.first(), members.last()) else { return Ok(()) };
        let bound = |(member, score): &Scored| Bound::Included(key_at(ordinal(*score), member).to_vec());
        // Trims that reach an end of the index join up, so a run of pops leaves one in the root.
        let start = if ranks.start == 0 { Bound::Unbounded } else { bound(first) };
        let end = if ranks.end == self.len() { Bound::Excluded(vec![BY_MEMBER]) } else { bound(last) };
        let removals = members.iter().map(|(member, _)| Write::<Value>::removal(members::key_of(member)));
        self.0.trim_and_write(Some((start, end)), HEADER, removals.collect())
    }
}
