//! The two keys of a sorted set's member. Those by score sort before all [by member](crate::members), so their rank in
//! the tree is the member's.
//!
//! ```text
//! by score    0 | score, 8 bytes that sort as the numbers do | label → the rest of the member
//! by member   the member, or a long one's digest → score | a long one's label
//! label       the member, or a long one's first 512 bytes and a position
//! ```
//!
//! A key of the tree must be short, and a queue keeps whole jobs as members. So a **long** member is stored once, as a value.
//! Long members that have the same score and beginning get [positions](crate::position) in the order of their bytes.

use std::ops::Bound;

use smallvec::SmallVec;
use tree::{Pair, gather, prefixed};

use crate::collection::{Collection, Key, Write};
use crate::error::{Error, Result};
use crate::{members, position};

const BY_SCORE: u8 = 0;
const SIGN: u64 = 1 << 63;
/// A member with more bytes is long. A label still fits in a leaf, as a value.
const HEAD_BYTES: usize = 512;
const LABEL_START: usize = 9;

/// The value of either key.
pub type Value = SmallVec<[u8; 8]>;

/// Both zeros are the same score.
pub fn ordinal(score: f64) -> u64 {
    if score < 0.0 { !score.to_bits() } else { score.to_bits() | SIGN }
}

fn score_of(ordinal: [u8; 8]) -> f64 {
    let ordinal = u64::from_be_bytes(ordinal);
    f64::from_bits(if ordinal & SIGN == 0 { !ordinal } else { ordinal ^ SIGN })
}

fn is_long(member: &[u8]) -> bool {
    member.len() > HEAD_BYTES
}

fn by_score(ordinal: u64, label: &[u8]) -> Key {
    let mut key = Key::with_capacity(LABEL_START + label.len());
    key.push(BY_SCORE);
    key.extend_from_slice(&ordinal.to_be_bytes());
    key.extend_from_slice(label);
    key
}

pub fn by_member(member: &[u8]) -> Key {
    if is_long(member) { members::key_of_digest(member) } else { members::key_of(member) }
}

/// A member that the set has.
pub struct Held {
    pub score: f64,
    /// By score.
    pub key: Key,
}

impl Held {
    /// From its entry by member. A long one's `name` is not needed.
    pub fn of(name: &[u8], value: &[u8]) -> Option<Held> {
        let (&ordinal, label) = value.split_first_chunk()?;
        let key = by_score(u64::from_be_bytes(ordinal), if label.is_empty() { name } else { label });
        Some(Held { score: score_of(ordinal), key })
    }
}

/// The member and the score of an entry by score.
pub fn scored(key: &[u8], rest: &[u8]) -> Option<(Vec<u8>, f64)> {
    let (&ordinal, label) = key.strip_prefix(&[BY_SCORE])?.split_first_chunk()?;
    let member = [&label[..label.len().min(HEAD_BYTES)], rest].concat();
    (is_long(label) != rest.is_empty()).then(|| (member, score_of(ordinal)))
}

/// The writes of both keys of a member, given those.
pub fn writes(member: &[u8], key: Key, name: Key, was_there: bool) -> [Write<Value>; 2] {
    let value = &key[1..if is_long(member) { key.len() } else { LABEL_START }];
    let by_member = Write { key: name, value: Some(value.into()), was_there };
    let rest = member.get(HEAD_BYTES..).unwrap_or_default();
    [Write { key, value: Some(rest.into()), was_there: false }, by_member]
}

/// Where a long member belongs among those with its score and beginning.
struct Gap {
    rank: u64,
    /// The keys of its neighbours among them. One that is missing has no position.
    low: Key,
    high: Key,
}

impl Collection<'_> {
    /// How many members sort before this one, which need not be there.
    pub(super) fn rank_at(&self, ordinal: u64, member: &[u8]) -> Result<u64> {
        Ok(match is_long(member) {
            true => self.gap(ordinal, member)?.rank,
            false => self.root.rank(self.nodes, &by_score(ordinal, member))?,
        })
    }

    fn gap(&self, ordinal: u64, member: &[u8]) -> tree::Result<Gap> {
        let (head, rest) = member.split_at(HEAD_BYTES);
        let start = by_score(ordinal, head);
        let mut ranks = self.root.ranks(self.nodes, (Bound::Excluded(start.to_vec()), prefixed(&start).1))?;
        let (mut low, mut high) = (start.clone(), start);
        while !ranks.is_empty() {
            let middle = ranks.start.midpoint(ranks.end);
            let compare = |key: &[u8], other: &[u8]| (Key::from_slice(key), other < rest);
            let mut walk = self.root.walk(self.nodes, middle..middle + 1, true, compare);
            match walk.next().unwrap_or(Err(tree::Error::Corrupt("a rank is out of range")))? {
                (key, true) => (low, ranks.start) = (key, middle + 1),
                (key, false) => (high, ranks.end) = (key, middle),
            }
        }
        Ok(Gap { rank: ranks.start, low, high })
    }

    /// The keys by score for distinct members, none of which has its score yet. They are in the order of `members`.
    pub(super) fn new_keys(&self, members: &[(u64, &[u8])]) -> Result<SmallVec<[Key; 1]>> {
        let head = |member: &[u8]| member.len().min(HEAD_BYTES);
        let mut keys =
            SmallVec::from_iter(members.iter().map(|(ordinal, it)| by_score(*ordinal, &it[..head(it)])));
        let mut longs = Vec::from_iter((0..members.len()).filter(|&index| is_long(members[index].1)));
        longs.sort_unstable_by_key(|&index| members[index]);
        let gaps: Vec<Gap> = gather(longs.iter().map(|&index| self.gap(members[index].0, members[index].1)))?;
        let mut last = Key::new();
        for (index, Gap { low, high, .. }) in longs.into_iter().zip(gaps) {
            let key: &mut Key = &mut keys[index];
            // Several may come into one gap.
            let low = if last.starts_with(key) { low.max(last) } else { low };
            let [low, high] = [&low, &high].map(|it| it.strip_prefix(&key[..]).ok_or(Error::MALFORMED));
            key.extend_from_slice(&position::between(low?, high?));
            last = key.clone();
        }
        Ok(keys)
    }

    /// The members and scores of some entries by member.
    pub(super) fn resolve(&self, entries: Vec<Pair>) -> Result<Vec<(Vec<u8>, f64)>> {
        let resolve = |(name, value): Pair| {
            let Some(Held { score, key }) = Held::of(&name, &value) else { return Ok(Err(Error::MALFORMED)) };
            if !is_long(&key[LABEL_START..]) {
                return Ok(Ok((name, score)));
            }
            let read = |rest: &[u8]| self.spend(1, rest.len()).map(|()| scored(&key, rest));
            let found = self.root.read(self.nodes, &key, read)?.unwrap_or(Ok(None));
            Ok(found.and_then(|found| found.ok_or(Error::MALFORMED)))
        };
        gather(entries.into_iter().map(resolve))?
    }
}
