//! The index by member, which sets, hashes and sorted sets share.
//!
//! ```text
//! key      1 | the member's hash, 4 bytes | member
//! ```
//!
//! The hash is a scan's cursor. It also makes keys differ early, which a search is faster for.

use std::ops::Range;

use rand::rngs::SmallRng;
use rand::seq::index;
use rand::{Rng, SeedableRng};
use sha2::{Digest, Sha256};
use smallvec::SmallVec;
use tree::gather;
use twox_hash::XxHash3_64;

use crate::collection::{
    Collection, Key, Order, PASS_COST, SEARCH_COST, SELECT_COST, STEP_COST, Type, Write, Writes,
};
use crate::error::{Error, MEMBER_BYTES_MAX, Result, ensure};

pub(crate) const BY_MEMBER: u8 = 1;
pub(crate) const PREFIX_BYTES: usize = 5;
/// A collection with no more members is scanned in one page, as it is in Redis.
pub(crate) const ONE_PAGE_MAX: u64 = 128;

/// One page of a scan. A scan begins with cursor 0, and gives once each member that is there throughout.
#[derive(Clone, Debug, PartialEq)]
pub struct Page<T> {
    /// The cursor of the next page, or 0 after the last.
    pub next: u64,
    /// About as many as were asked for, or all of a small collection.
    pub items: Vec<T>,
}

/// A choice of members by chance.
#[derive(Clone, Copy, Debug)]
pub struct Draw {
    /// How many.
    pub count: u64,
    /// Whether a member may come twice. If not, there are fewer when the collection has fewer.
    pub repeats: bool,
    /// A random number. It must stay the same when a call runs again, or each run would miss other nodes.
    pub seed: u64,
}

impl Draw {
    pub(crate) fn indexes(self, len: u64, collection: &Collection) -> Result<Vec<usize>> {
        let count = if self.repeats && len > 0 { self.count } else { self.count.min(len) };
        collection.spend(count, STEP_COST)?;
        let mut dice = SmallRng::seed_from_u64(self.seed);
        Ok(match self.repeats {
            true => (0..count).map(|_| dice.random_range(0..len as usize)).collect(),
            false => index::sample(&mut dice, len as usize, count as usize).into_vec(),
        })
    }
}

fn key_at(hash: u32, member: &[u8]) -> Key {
    let mut key = Key::with_capacity(PREFIX_BYTES + member.len());
    key.push(BY_MEMBER);
    key.extend_from_slice(&hash.to_be_bytes());
    key.extend_from_slice(member);
    key
}

fn hash_of(member: &[u8]) -> u32 {
    (XxHash3_64::oneshot(member) >> 32) as u32
}

pub(crate) fn key_of(member: &[u8]) -> Key {
    key_at(hash_of(member), member)
}

/// The key for a member that is too long to be in it. No member's own key is the same, for the hash is another.
pub(crate) fn key_of_digest(member: &[u8]) -> Key {
    let digest = Sha256::digest(member);
    key_at(!hash_of(&digest), &digest)
}

/// A key's hash and member.
fn parts(key: &[u8]) -> Option<(u32, &[u8])> {
    let (hash, member) = key.strip_prefix(&[BY_MEMBER])?.split_first_chunk()?;
    Some((u32::from_be_bytes(*hash), member))
}

/// Each member's key and what came with it, in the order of the keys. A member's repeats keep their order.
pub(crate) fn sorted<'m, T>(
    members: impl Iterator<Item = (&'m [u8], T)>,
    key_of: impl Fn(&[u8]) -> Key,
) -> SmallVec<[(Key, T); 1]> {
    let mut keyed = SmallVec::<[_; 1]>::from_iter(members.map(|(member, with)| (key_of(member), with)));
    keyed.sort_by(|left, right| left.0[..].cmp(&right.0));
    keyed
}

impl Collection<'_> {
    pub(crate) fn has_member(&self, member: &[u8]) -> Result<bool> {
        Ok(self.root.contains(self.nodes, &key_of(member))?)
    }

    /// What `read` makes of each member's value.
    pub(crate) fn read_members<T>(
        &self,
        members: &[impl AsRef<[u8]>],
        read: impl Fn(&[u8]) -> Result<T>,
    ) -> Result<Vec<Option<T>>> {
        self.spend(members.len() as u64, SEARCH_COST)?;
        let find = |member: &[u8]| self.root.read(self.nodes, &key_of(member), &read).map(Option::transpose);
        gather(members.iter().map(|member| find(member.as_ref())))?
    }

    /// Gives each member its last value, or removes it if that is `None`. Returns how many came or went.
    pub(crate) fn write_members<'m>(
        &mut self,
        kind: Type,
        members: impl ExactSizeIterator<Item = (&'m [u8], Option<&'m [u8]>)>,
    ) -> Result<u64> {
        self.spend(members.len() as u64, SEARCH_COST)?;
        let keyed = sorted(members, key_of);
        let last = keyed.chunk_by(|left, right| left.0 == right.0).filter_map(<[_]>::last);
        let mut writes: Writes<&[u8]> = gather(last.map(|(key, value)| {
            Ok(Write {
                key: Key::from_slice(key),
                value: *value,
                was_there: self.root.contains(self.nodes, key)?,
            })
        }))?;
        let comes_or_goes = |write: &Write<_>| write.was_there != write.value.is_some();
        writes.retain(|write| comes_or_goes(write) || (kind == Type::Hash && write.was_there));
        ensure(writes.iter().all(|it| it.key.len() <= PREFIX_BYTES + MEMBER_BYTES_MAX), Error::LONG_MEMBER)?;
        let count = writes.iter().filter(|write| comes_or_goes(write)).count();
        // The header of a hash may have more than its type.
        let written = if self.root.is_empty() {
            self.write(&[kind as u8], writes)
        } else {
            self.trim_and_apply(None, writes)
        };
        written.map(|()| count as u64)
    }

    /// What `read` makes of the members with these ranks in the tree and, if asked for, of their values.
    pub(crate) fn members_at<T>(
        &self,
        ranks: Range<u64>,
        values: bool,
        read: impl Fn(&[u8], &[u8]) -> Option<T>,
    ) -> Result<Vec<T>> {
        self.walk(ranks, Order::Ascending, values, |key, value| read(parts(key)?.1, value))
    }

    /// `ranks` are those of the whole index, here and in a scan.
    pub(crate) fn draw_members(
        &self,
        ranks: Range<u64>,
        draw: Draw,
        values: bool,
    ) -> Result<Vec<tree::Pair>> {
        let indexes = draw.indexes(ranks.end - ranks.start, self)?;
        let mut drawn = vec![tree::Pair::default(); indexes.len()];
        // Each rank with its place in the result.
        let mut wanted =
            Vec::from_iter(indexes.into_iter().map(|index| ranks.start + index as u64).zip(0usize..));
        wanted.sort_unstable();
        // One walk serves ranks that lie close together.
        let groups = wanted.chunk_by(|left, right| right.0 - left.0 <= (SELECT_COST / PASS_COST) as u64);
        let span = |group: &[(u64, usize)]| group[0].0..group[group.len() - 1].0 + 1;
        self.spend(1, groups.clone().map(|group| SELECT_COST + span(group).count() * PASS_COST).sum())?;
        let walks = groups.map(|mut group| {
            let mut rank = group[0].0;
            let walk = self.root.walk(self.nodes, span(group), values, |key, value| {
                while let [(next, place), rest @ ..] = group
                    && *next == rank
                {
                    self.spend(1, key.len() + value.len())?;
                    drawn[*place] = (parts(key).ok_or(Error::MALFORMED)?.1.to_vec(), value.to_vec());
                    group = rest;
                }
                rank += 1;
                Ok(())
            });
            walk.collect::<tree::Result<Result<()>>>()
        });
        gather::<_, Result<()>>(walks)?.map(|()| drawn)
    }

    pub(crate) fn scan_members<T>(
        &self,
        all: Range<u64>,
        cursor: u64,
        count: u64,
        read: impl Fn(&[u8], &[u8]) -> Option<T>,
    ) -> Result<Page<T>> {
        if cursor == 0 && all.end - all.start <= ONE_PAGE_MAX {
            return Ok(Page { next: 0, items: self.members_at(all, true, read)? });
        }
        let rank_of = |cursor: u64| match u32::try_from(cursor) {
            Ok(hash) => self.root.rank(self.nodes, &key_at(hash, &[])),
            Err(_) => Ok(all.end),
        };
        let start = rank_of(cursor)?;
        // A page ends after the last member that has some hash, as no cursor could point among those.
        let last = start.saturating_add(count.max(1) - 1).min(all.end);
        let last =
            self.walk(last..all.end.min(last + 1), Order::Ascending, false, |key, _| Some(parts(key)?.0))?;
        let next = last.first().map_or(u64::MAX, |&hash| u64::from(hash) + 1);
        let end = rank_of(next)?;
        let items = self.walk(start..end, Order::Ascending, true, |key, value| read(parts(key)?.1, value))?;
        Ok(Page { next: if end < all.end { next } else { 0 }, items })
    }
}
