//! Sets, which are only the [index by member](crate::members).

use std::ops::Range;

use crate::collection::{Collection, Type};
use crate::error::Result;
use crate::members::{Draw, Page};

/// Distinct members, in no order that means anything.
pub struct Set<'a>(Collection<'a>);

impl<'a> Set<'a> {
    /// Fails if the collection is of another type.
    pub fn open(collection: Collection<'a>) -> Result<Set<'a>> {
        collection.require(Type::Set).map(Set)
    }

    /// The number of members.
    pub fn len(&self) -> u64 {
        self.0.root.len()
    }

    /// Whether there is no member, and so no key.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Whether this is a member.
    pub fn contains(&self, member: impl AsRef<[u8]>) -> Result<bool> {
        self.0.has_member(member.as_ref())
    }

    /// Whether each of these is a member.
    pub fn contains_each(&self, members: &[impl AsRef<[u8]>]) -> Result<Vec<bool>> {
        Ok(self.0.read_members(members, |_| Ok(()))?.iter().map(Option::is_some).collect())
    }

    /// Adds members, and says how many are new.
    pub fn add(&mut self, members: &[impl AsRef<[u8]>]) -> Result<u64> {
        self.0.supersede();
        self.0.write_members(Type::Set, members.iter().map(|member| (member.as_ref(), Some(&[][..]))))
    }

    /// Removes members, and says how many were there.
    pub fn remove(&mut self, members: &[impl AsRef<[u8]>]) -> Result<u64> {
        self.0.supersede();
        self.0.write_members(Type::Set, members.iter().map(|member| (member.as_ref(), None)))
    }

    /// All members. For a large set, use [`scan`](Self::scan).
    pub fn members(&self) -> Result<Vec<Vec<u8>>> {
        self.members_at(0..self.len())
    }

    /// Those that have these places among the [`members`](Self::members).
    pub fn members_at(&self, ranks: Range<u64>) -> Result<Vec<Vec<u8>>> {
        self.0.members_at(ranks, false, |member, _| Some(member.to_vec()))
    }

    /// About `count` members, from `cursor` on.
    pub fn scan(&self, cursor: u64, count: u64) -> Result<Page<Vec<u8>>> {
        self.0.scan_members(0..self.len(), cursor, count, |member, _| Some(member.to_vec()))
    }

    /// Members chosen by chance, each as likely as any other.
    pub fn sample(&self, draw: Draw) -> Result<Vec<Vec<u8>>> {
        Ok(self.0.draw_members(0..self.len(), draw, false)?.into_iter().map(|(member, _)| member).collect())
    }

    /// Removes up to `count` members by chance, and returns them. See [`Draw::seed`].
    pub fn pop(&mut self, count: u64, seed: u64) -> Result<Vec<Vec<u8>>> {
        if count >= self.len() {
            let all = self.members()?;
            return self.0.clear().map(|()| all);
        }
        let members = self.sample(Draw { count, repeats: false, seed })?;
        self.remove(&members).map(|_| members)
    }
}
