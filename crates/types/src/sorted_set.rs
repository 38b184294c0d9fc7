//! Sorted sets. Each member has [two keys](keys).

mod keys;
mod rescue;

use std::ops::{Bound, Range, RangeBounds};

use smallvec::SmallVec;
use tree::gather;

use self::keys::{Held, Value, by_member, ordinal};
pub(crate) use self::rescue::rescue;
use crate::collection::{Collection, Key, Order, SEARCH_COST, Type, Write, Writes};
use crate::error::{ELEMENT_BYTES_MAX, Error, Result, ensure};
use crate::members::{self, BY_MEMBER, Draw, ONE_PAGE_MAX, PREFIX_BYTES, Page};

const HEADER: &[u8] = &[Type::SortedSet as u8];

/// A member and its score.
pub type Scored = (Vec<u8>, f64);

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
        Ok(self.held_at(&by_member(member.as_ref()))??.map(|held| held.score))
    }

    /// `name` is a key by member.
    fn held_at(&self, name: &[u8]) -> tree::Result<Result<Option<Held>>> {
        let read = |value: &[u8]| Held::of(&name[PREFIX_BYTES..], value).ok_or(Error::MALFORMED);
        Ok(self.0.root.read(self.0.nodes, name, read)?.transpose())
    }

    /// The score of each of these.
    pub fn scores(&self, members: &[impl AsRef<[u8]>]) -> Result<Vec<Option<f64>>> {
        self.0.spend(members.len() as u64, SEARCH_COST)?;
        let held: Result<Vec<_>> = gather(members.iter().map(|it| self.held_at(&by_member(it.as_ref()))))?;
        Ok(held?.into_iter().map(|held| Some(held?.score)).collect())
    }

    /// A member's rank and score.
    pub fn rank(&self, member: impl AsRef<[u8]>) -> Result<Option<(u64, f64)>> {
        let Some(Held { score, key }) = self.held_at(&by_member(member.as_ref()))?? else { return Ok(None) };
        Ok(Some((self.0.root.rank(self.0.nodes, &key)?, score)))
    }

    /// The ranks of the members whose scores are within `bounds`.
    pub fn ranks_by_score(&self, bounds: impl RangeBounds<f64>) -> Result<Range<u64>> {
        self.ranks_within(bounds.start_bound(), bounds.end_bound(), |&score, is_after| {
            match (score, is_after) {
                (f64::NEG_INFINITY, false) => Ok(0),
                (f64::INFINITY, true) => Ok(self.len()),
                _ if score.is_nan() => Err(Error::NotANumber),
                _ => self.0.rank_at(ordinal(score) + u64::from(is_after), &[]),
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
                return self.0.rank_at(ordinal(lowest), &bound);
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
        self.0.walk(ranks.start..ranks.end.min(self.len()), order, true, keys::scored)
    }

    /// The same in ascending order, each with its key by score.
    fn keyed_range(&self, ranks: Range<u64>) -> Result<Vec<(Key, Scored)>> {
        self.0.walk(ranks, Order::Ascending, true, |key, rest| Some((key.into(), keys::scored(key, rest)?)))
    }

    /// About `count` members, from `cursor` on.
    pub fn scan(&self, cursor: u64, count: u64) -> Result<Page<Scored>> {
        if cursor == 0 && self.len() <= ONE_PAGE_MAX {
            return Ok(Page { next: 0, items: self.range(0..self.len(), Order::Ascending)? });
        }
        let pair = |name: &[u8], value: &[u8]| Some((name.to_vec(), value.to_vec()));
        let Page { next, items } = self.0.scan_members(self.len()..2 * self.len(), cursor, count, pair)?;
        Ok(Page { next, items: self.0.resolve(items)? })
    }

    /// Members chosen by chance, each as likely as any other.
    pub fn sample(&self, draw: Draw) -> Result<Vec<Scored>> {
        self.0.resolve(self.0.draw_members(self.len()..2 * self.len(), draw, true)?)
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
        self.0.supersede();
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
        self.0.supersede();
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
        let named = members::sorted(members.map(|(member, given)| (member, (member, given))), by_member);
        let groups = named.chunk_by(|left, right| left.0 == right.0);
        let olds: Result<SmallVec<[_; 1]>> = gather(groups.clone().map(|group| self.held_at(&group[0].0)))?;
        let mut writes = Writes::<Value>::new();
        let (mut placed, mut names) = (SmallVec::<[_; 1]>::new(), SmallVec::<[_; 1]>::new());
        for (group, old) in groups.zip(olds?) {
            let ((name, (member, _)), old_score) = (&group[0], old.as_ref().map(|held| held.score));
            let new = group.iter().fold(old_score, |score, (_, (_, given))| next(score, *given));
            if new != old_score {
                ensure(member.len() <= ELEMENT_BYTES_MAX, Error::LONG_ELEMENT)?;
                ensure(!new.is_some_and(f64::is_nan), Error::NotANumber)?;
                writes.extend(old.map(|held| Write::removal(held.key)));
                match new {
                    Some(new) => {
                        placed.push((ordinal(new), *member));
                        names.push((Key::from_slice(name), old_score.is_some()));
                    }
                    None => writes.push(Write::removal(Key::from_slice(name))),
                }
            }
        }
        // Before anything is copied, or searched for.
        self.0.ensure_room(0, placed.iter().map(|(_, member)| member.len()).sum())?;
        for ((key, (_, member)), (name, was_there)) in
            self.0.new_keys(&placed)?.into_iter().zip(placed).zip(names)
        {
            writes.extend(keys::writes(member, key, name, was_there));
        }
        self.0.write(HEADER, writes)
    }

    /// Removes the first `count` members in this order, and returns them.
    pub fn pop(&mut self, count: u64, order: Order) -> Result<Vec<Scored>> {
        let ranks = order.narrow(0..self.len(), 0, count);
        let members = self.keyed_range(ranks.clone())?;
        if members.len() as u64 == self.len() {
            self.0.clear()?;
        } else {
            self.remove_neighbours(ranks, &members)?;
        }
        let mut members = members.into_iter().map(|(_, member)| member);
        Ok(std::iter::from_fn(|| order.next(&mut members)).collect())
    }

    /// Removes the members with these ranks, and says how many there were.
    pub fn remove_range(&mut self, ranks: Range<u64>) -> Result<u64> {
        self.0.supersede();
        let len = self.len();
        let ranks = ranks.start..ranks.end.min(len);
        let count = ranks.end.saturating_sub(ranks.start);
        // A member that goes costs one write, and one that is put back costs two. But those may be long.
        if count > 2 * (len - count) {
            match self.keep_all_but(ranks.clone()) {
                Err(Error::MANY_CHANGES) => {}
                outcome => return outcome.map(|()| count),
            }
        }
        self.0.ensure_room(count, count as usize * PREFIX_BYTES)?;
        self.remove_neighbours(ranks.clone(), &self.keyed_range(ranks)?).map(|()| count)
    }

    /// Removes everything, and puts back the members that have other ranks than these.
    fn keep_all_but(&mut self, ranks: Range<u64>) -> Result<()> {
        let (len, mut bytes) = (self.len(), 0);
        let count = 2 * (len - (ranks.end - ranks.start));
        self.0.ensure_room(count, count as usize * PREFIX_BYTES)?;
        let mut put_back = |key: &[u8], rest: &[u8]| {
            bytes += key.len() + rest.len();
            self.0.ensure_room(count, bytes)?;
            let (member, _) = keys::scored(key, rest).ok_or(Error::MALFORMED)?;
            Ok(keys::writes(&member, key.into(), by_member(&member), false))
        };
        let mut kept = self.0.try_walk(0..ranks.start, Order::Ascending, true, &mut put_back)?;
        kept.extend(self.0.try_walk(ranks.end..len, Order::Ascending, true, &mut put_back)?);
        self.0.trim_and_write(
            Some((Bound::Unbounded, Bound::Unbounded)),
            HEADER,
            kept.into_iter().flatten().collect(),
        )
    }

    /// `members` ascend, and are all that have these ranks.
    fn remove_neighbours(&mut self, ranks: Range<u64>, members: &[(Key, Scored)]) -> Result<()> {
        let (Some((first, _)), Some((last, _))) = (members.first(), members.last()) else { return Ok(()) };
        // Trims that reach an end of the index join up, so a run of pops leaves one in the root.
        let start = if ranks.start == 0 { Bound::Unbounded } else { Bound::Included(first.to_vec()) };
        let end = if ranks.end == self.len() {
            Bound::Excluded(vec![BY_MEMBER])
        } else {
            Bound::Included(last.to_vec())
        };
        let removals = members.iter().map(|(_, (member, _))| Write::<Value>::removal(by_member(member)));
        self.0.trim_and_write(Some((start, end)), HEADER, removals.collect())
    }
}
