//! What a reader remembers of a partition from one cut to the next, so that it can pass over what has not changed.
//! [`protocol::cut`] says why that is right.

use layout::{Entry, Role, checksum_words};
use protocol::cut::Remembrance;
use protocol::{Rank, Timeline};

/// Two hashes of a bucket as it was last read. At first it stands for one that had no keys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Mark {
    /// Of the state that has just these contents, or 0 if none is known. It saves reading the bucket.
    pub state: u64,
    /// Of its keys, values and deadlines. It saves handing them over when only the state is new.
    pub contents: u64,
}

impl Mark {
    /// It matches no bucket, and so that is read and handed over.
    pub(super) const UNKNOWN: Mark = Mark { state: 0, contents: u64::MAX };

    pub(super) fn of_state(timeline: Timeline, Rank { view, seq }: Rank) -> u64 {
        checksum_words(timeline.0, [view.generation.0, view.number, seq]).max(1)
    }

    /// For a bucket that had these `entries` at the cut, and was read in the state at `rank`.
    pub(super) fn of(timeline: Timeline, rank: Rank, entries: &[Entry], remembrance: Remembrance) -> Mark {
        let hash = |it: &Entry| {
            let shape = u64::from(it.kind.0) << 8 | u64::from(it.part);
            checksum_words(it.write.0, [it.fingerprint.0, it.checksum, it.expires_at_ms.unwrap_or(0), shape])
        };
        let contents =
            entries.iter().filter(|it| it.role == Role::Value).map(hash).fold(0, u64::wrapping_add);
        match remembrance {
            Remembrance::State => Mark { state: Mark::of_state(timeline, rank), contents },
            Remembrance::Entries => Mark { state: 0, contents },
            Remembrance::Nothing => Mark::UNKNOWN,
        }
    }

    pub(super) fn has_contents_of(self, other: Mark) -> bool {
        self.contents == other.contents && self != Mark::UNKNOWN
    }
}

/// The marks of one partition. What a walk hands over counts as stored only once it is [confirmed](Marks::confirm).
#[derive(Default)]
pub struct Marks {
    level: u8,
    each: Vec<Mark>,
    /// Nothing has been stored by this level's buckets yet.
    is_new: bool,
    unconfirmed: Vec<u32>,
}

impl Marks {
    /// Those of a partition that has been stored by the `count` buckets of `level`, none of which had keys.
    pub fn of_empty(level: u8, count: u32) -> Marks {
        Marks { level, each: vec![Mark::default(); count as usize], ..Marks::default() }
    }

    /// Takes up a mark that has been stored. Panics if there is no such bucket.
    pub fn restore(&mut self, index: u32, mark: Mark) {
        self.each[index as usize] = mark;
    }

    /// Call it once the export has succeeded, and all that it has handed over is stored.
    pub fn confirm(&mut self) {
        (self.is_new, self.unconfirmed) = (false, Vec::new());
    }

    /// For a walk by the `count` buckets of `level`. Returns whether it starts from nothing.
    pub(super) fn begin(&mut self, level: u8, count: u32) -> bool {
        if self.is_new || self.each.is_empty() || self.level != level {
            *self = Marks { is_new: true, ..Marks::of_empty(level, count) };
        }
        self.unconfirmed.drain(..).for_each(|index| self.each[index as usize] = Mark::UNKNOWN);
        self.is_new
    }

    pub(super) fn get(&self, index: u32) -> Mark {
        self.each[index as usize]
    }

    /// Returns whether the bucket must be handed over.
    pub(super) fn note(&mut self, index: u32, mark: Mark) -> bool {
        let has_changed = !std::mem::replace(&mut self.each[index as usize], mark).has_contents_of(mark);
        if has_changed && !self.is_new {
            self.unconfirmed.push(index);
        }
        has_changed
    }
}
