//! What an export has in a box's scratch space, and what writes keep for it in their buckets. [`protocol::cut`] has the rules.
//!
//! ```text
//! notice   zero 17 | the cut's id 29 | phase 2 | beat 16          no cut if the id is zero
//!
//! kept     the entry as it was, but for two fields:
//!          fingerprint   the key's ^ 4
//!          tag           the cut's id 29 | absent 1 | its role 2 | its kind 2 | its bucket in the largest index 30
//! ```
//!
//! A kept entry shares the blob of the one that it was, so it takes only a longer header. It is copied, split, swept
//! and scrubbed like any other. An **absence** says that the bucket had no such entry at the cut.
//! Its blob is empty.

use std::collections::{BTreeMap, BTreeSet};

use protocol::cut::Phase;

use crate::bits::bits;
use crate::geometry::{Geometry, TagHash};
use crate::levels::{INDEX_BITS, LEVEL_MAX};
use crate::record::{Entry, Role, ValueKind, WriteId};

const ID_BITS: u32 = 29;
const BEAT_BITS: u32 = 16;
const KIND_SHIFT: u32 = INDEX_BITS;
const ROLE_SHIFT: u32 = KIND_SHIFT + 2;
const ABSENT: u64 = 1 << (ROLE_SHIFT + 2);
const ID_SHIFT: u32 = u64::BITS - ID_BITS;

/// Names one cut. It is random, but for the two bits of its [`CutKind`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CutId(u64);

/// What every node must know of a cut from its announcement on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CutKind {
    /// Some box gets no notice, and so no grace.
    pub is_partial: bool,
    /// Its export is far from the boxes, so its closing takes long.
    pub is_distant: bool,
}

impl CutId {
    pub fn new(random: u64, kind: CutKind) -> CutId {
        CutId(
            bits(random, 0, ID_BITS - 2).max(1) << 2
                | u64::from(kind.is_partial) << 1
                | u64::from(kind.is_distant),
        )
    }

    #[inline]
    pub fn kind(self) -> CutKind {
        CutKind { is_partial: self.0 & 2 != 0, is_distant: self.0 & 1 != 0 }
    }
}

/// The word at [`Scratch::notice`](crate::Scratch::notice). Its beat shows that the export is alive, and that the box has
/// not gone back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Notice(pub u64);

impl Notice {
    pub const NONE: Notice = Notice(0);
    /// No notice either. It was removed by a write whose record had no room for all that it had to keep.
    pub const OVERFLOWED: Notice = Notice(1);
    /// The same, by a write that could have kept it only in the reserve for deletes.
    pub const NO_ROOM: Notice = Notice(2);

    pub fn announcing(cut: CutId) -> Notice {
        Notice(cut.0 << (BEAT_BITS + 2))
    }

    /// The next beat, in this phase.
    pub fn next(self, phase: Phase) -> Notice {
        let id_and_phase = (self.0 >> (BEAT_BITS + 2)) << 2 | phase as u64;
        Notice(id_and_phase << BEAT_BITS | bits(self.0.wrapping_add(1), 0, BEAT_BITS))
    }

    #[inline]
    pub fn cut(self) -> Option<(CutId, Phase)> {
        let id = self.0 >> (BEAT_BITS + 2);
        let phases = [Phase::Announced, Phase::Closing, Phase::Made];
        Some((CutId(id), *phases.get(bits(self.0, BEAT_BITS, 2) as usize)?)).filter(|_| id != 0)
    }
}

impl Geometry {
    /// The index of an entry's bucket at a level.
    #[inline]
    pub fn index_of(&self, level: u8, entry: &Entry) -> u32 {
        match entry.role {
            Role::Kept => bits(entry.tag.0, 0, INDEX_BITS) as u32 % self.buckets_at(level),
            _ => self.index_at(level, entry.tag),
        }
    }

    /// The index of a tag's bucket in the largest index. At any level, the rest of a division gives that of its bucket.
    fn finest_index(&self, tag: TagHash) -> u32 {
        let doublings = ((1 << INDEX_BITS) / self.buckets_per_partition).checked_ilog2().unwrap_or(0);
        self.index_at(LEVEL_MAX.min(doublings as u8), tag)
    }
}

impl Entry {
    /// The cut for which this entry is kept, if it is.
    pub fn kept_for(&self) -> Option<CutId> {
        (self.role == Role::Kept).then_some(CutId(self.tag.0 >> ID_SHIFT))
    }

    #[inline]
    pub fn is_absence(&self) -> bool {
        self.role == Role::Kept && self.tag.0 & ABSENT != 0
    }

    fn as_kept(&self, geometry: &Geometry, cut: CutId) -> Entry {
        let was = (self.role as u64) << ROLE_SHIFT | u64::from(self.kind.0) << KIND_SHIFT;
        let tag = TagHash(cut.0 << ID_SHIFT | was | u64::from(geometry.finest_index(self.tag)));
        Entry { tag, kind: ValueKind::default(), ..self.in_role(Role::Kept) }
    }

    fn absence(&self, geometry: &Geometry, cut: CutId) -> Entry {
        let Entry { fingerprint, tag, role, .. } = *self;
        // Only a decision's fingerprint depends on its write.
        let write = if role == Role::Decision { self.write } else { WriteId::default() };
        let mut absence = Entry { fingerprint, tag, role, write, ..Entry::default() }.as_kept(geometry, cut);
        absence.tag.0 |= ABSENT;
        absence.checksum = absence.checksum_of(geometry, &[]);
        absence
    }

    /// What a kept entry was, but for its tag.
    pub(crate) fn original(&self) -> Entry {
        let role = Role::STORED[bits(self.tag.0, ROLE_SHIFT, 2) as usize];
        let kind = ValueKind(bits(self.tag.0, KIND_SHIFT, 2) as u8);
        Entry { kind, tag: TagHash::default(), ..self.in_role(role) }
    }
}

/// The entries that are kept for `cut`, and those that have not changed since.
fn kept_and_unchanged(entries: &[Entry], cut: CutId) -> (Vec<Entry>, Vec<Entry>) {
    let kept = Vec::from_iter(entries.iter().filter(|entry| entry.kept_for() == Some(cut)).copied());
    let changed = BTreeSet::from_iter(kept.iter().map(|entry| entry.original().fingerprint.0));
    let is_unchanged = |entry: &&Entry| entry.role != Role::Kept && !changed.contains(&entry.fingerprint.0);
    (kept, entries.iter().filter(is_unchanged).copied().collect())
}

/// The entries that a bucket had at `cut`, given those of a later state. The ones that have changed since have no tag.
pub fn at_cut(entries: &[Entry], cut: CutId) -> Vec<Entry> {
    let (kept, mut then) = kept_and_unchanged(entries, cut);
    then.extend(kept.iter().filter(|entry| !entry.is_absence()).map(Entry::original));
    then
}

/// What a state must have besides `next`, so that [`at_cut`] gives the same for it as for its `base`.
pub fn to_keep(geometry: &Geometry, cut: CutId, base: &[Entry], next: &[Entry]) -> Vec<Entry> {
    let firsts = |entries: &[Entry]| {
        let firsts = entries.iter().filter(|entry| entry.part == 0);
        BTreeMap::from_iter(firsts.map(|entry| (entry.fingerprint.0, entry.unplaced())))
    };
    let (mut kept, unchanged) = kept_and_unchanged(base, cut);
    let (old, new) = (firsts(&unchanged), firsts(next));
    // What has come and gone again, as a transaction's entries do, leaves nothing.
    kept.retain(|entry| !entry.is_absence() || new.contains_key(&entry.original().fingerprint.0));
    let known = BTreeSet::from_iter(kept.iter().map(|entry| entry.original().fingerprint.0));
    let replaced = unchanged.iter().filter(|it| old.get(&it.fingerprint.0) != new.get(&it.fingerprint.0));
    let added = new.iter().filter(|(key, _)| !old.contains_key(key) && !known.contains(key));
    kept.extend(replaced.map(|entry| entry.as_kept(geometry, cut)));
    kept.extend(added.map(|(_, entry)| entry.absence(geometry, cut)));
    kept
}
