//! The work board in a box's scratch space. On it the menders' workers share out the ranges of the replicas that are
//! catching up on that box.
//!
//! ```text
//! board    the leader's sealed report, 256 bytes | a word for each patrol | for each array: a split, a row of words, a ruling
//! word     state 3 | tag 45 | progress 8 | beat 8                                    one for each range
//! split    partition 32 | index 32
//! ruling   pass 48 | consent 1 | check 15
//! patrol   zero 15 | finding 2 | under way 1 | partition 14 | index 32
//! ```
//!
//! The **tag** is a hash of the task that the word speaks of. For any other task the word counts as free, so
//! nothing is ever cleared. The **progress** is the part of the range that has been passed, in 256ths and rounded down.
//! Whoever takes the task next goes on from there. A restart of the box wipes the board, just as it voids the work.

use fabric::Greeting;
use fabric::wire::{LEASE_SLOT_BYTES, SCRATCH};
use protocol::{CatchUp, Generation, Ruling};

use crate::bits::{bits, checksum_words};
use crate::geometry::{Array, Bucket, Geometry, PartitionId};
use crate::scratch::Scratch;

const RANGES_MAX: u64 = 64;
const TAG_BITS: u32 = 45;

/// The addresses of one box's board, which lies behind its lease table.
#[derive(Clone, Copy, Debug)]
pub struct WorkBoard {
    pub report: u64,
    splits: u64,
    rows: u64,
    rulings: u64,
    /// Into how many ranges a replica can be cut.
    pub ranges_max: u32,
}

impl WorkBoard {
    pub const REPORT_BYTES: u64 = 256;
    pub const PATROLS: usize = 3;

    pub fn of(greeting: Greeting, geometry: &Geometry) -> WorkBoard {
        let report = SCRATCH + u64::from(greeting.lease_slots) * LEASE_SLOT_BYTES;
        let splits = report + WorkBoard::REPORT_BYTES + WorkBoard::PATROLS as u64 * 8;
        let rows = splits + u64::from(geometry.arrays) * 8;
        let rulings = Scratch::of(greeting).notice - u64::from(geometry.arrays) * 8;
        let words = rulings.saturating_sub(rows) / 8;
        let ranges_max = (words / u64::from(geometry.arrays)).min(RANGES_MAX) as u32;
        assert!(ranges_max > 0, "a box's scratch space has a word for each of its arrays");
        WorkBoard { report, splits, rows, rulings, ranges_max }
    }

    pub fn patrol(&self, index: usize) -> u64 {
        self.report + WorkBoard::REPORT_BYTES + index as u64 * 8
    }

    /// The [`SplitWord`] of the replica in `array`.
    pub fn split(&self, array: Array) -> u64 {
        self.splits + u64::from(array.0) * 8
    }

    /// The [`RulingWord`] of the replica in `array`.
    pub fn ruling(&self, array: Array) -> u64 {
        self.rulings + u64::from(array.0) * 8
    }

    /// The first word of the replica in `array`.
    pub fn row(&self, array: Array) -> u64 {
        self.rows + u64::from(array.0) * u64::from(self.ranges_max) * 8
    }
}

/// What a walk over some buckets has met.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Finding {
    /// There is nothing to do there until something is written.
    Nothing,
    /// There was something to do, or will be soon.
    Some,
    /// There was so much to do that the next walk should not wait.
    Plenty,
}

/// How far the workers have come in one pass over all buckets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PatrolWord {
    /// The first bucket that nobody has taken. `None` between passes.
    pub next: Option<Bucket>,
    /// The most that the pass has met anywhere.
    pub found: Finding,
}

impl PatrolWord {
    pub fn to_word(self) -> u64 {
        (self.found as u64) << 47 | self.next.map_or(0, |next| 1 << 46 | next.to_word())
    }

    pub fn from_word(word: u64) -> PatrolWord {
        let found = match bits(word, 47, 2) {
            0 => Finding::Nothing,
            1 => Finding::Some,
            _ => Finding::Plenty,
        };
        PatrolWord { next: (bits(word, 46, 1) == 1).then(|| Bucket::from_word(bits(word, 0, 46))), found }
    }
}

/// How far the workers have come in splitting a partition's buckets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SplitWord {
    pub partition: PartitionId,
    /// The first child that nobody has taken.
    pub next: u32,
}

impl SplitWord {
    pub fn to_word(self) -> u64 {
        Bucket { partition: self.partition, index: self.next }.to_word()
    }

    pub fn from_word(word: u64) -> SplitWord {
        let Bucket { partition, index } = Bucket::from_word(word);
        SplitWord { partition, next: index }
    }
}

/// What a box has ruled on the latest pass of a move that it was asked about.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RulingWord {
    pub pass: Generation,
    pub ruling: Ruling,
}

impl RulingWord {
    pub fn to_word(self, geometry: &Geometry, partition: PartitionId) -> u64 {
        let said = self.pass.0 << 1 | u64::from(self.ruling == Ruling::Consent);
        said << 15 | bits(checksum_words(geometry.seed, [partition.0.into(), said]), 0, 15)
    }

    /// `None` if it is of another partition, which had the array before.
    pub fn from_word(word: u64, geometry: &Geometry, partition: PartitionId) -> Option<RulingWord> {
        let ruling = if bits(word, 15, 1) == 1 { Ruling::Consent } else { Ruling::Veto };
        Some(RulingWord { pass: Generation(word >> 16), ruling })
            .filter(|it| it.to_word(geometry, partition) == word)
    }
}

/// Names one range of one catching up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TaskTag(u64);

/// How a task stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TaskState {
    Free,
    /// Its worker changes the word's beat for as long as it lives.
    Claimed,
    Finished,
    /// It has met a bucket that must wait: see [`protocol::Need::Wait`].
    Waits,
    /// It has run out of room.
    Full,
}

impl TaskTag {
    pub fn of(geometry: &Geometry, partition: PartitionId, catch_up: &CatchUp) -> TaskTag {
        let of_partition = checksum_words(geometry.seed, [partition.0.into()]);
        // A word of zero is free for every task.
        TaskTag(bits(checksum_words(of_partition, catch_up.identity()), 0, TAG_BITS).max(1))
    }

    pub fn word(self, state: TaskState, progress: u8, beat: u8) -> u64 {
        (state as u64) << 61 | self.0 << 16 | u64::from(progress) << 8 | u64::from(beat)
    }

    fn is_in(self, word: u64) -> bool {
        bits(word, 16, TAG_BITS) == self.0
    }

    pub fn state_in(self, word: u64) -> TaskState {
        let others = [TaskState::Claimed, TaskState::Finished, TaskState::Waits, TaskState::Full];
        let is_shown = |&state: &TaskState| self.is_in(word) && word >> 61 == state as u64;
        others.into_iter().find(is_shown).unwrap_or(TaskState::Free)
    }

    pub fn progress_in(self, word: u64) -> u8 {
        if self.is_in(word) { bits(word, 8, 8) as u8 } else { 0 }
    }
}

#[test]
fn a_word_says_nothing_of_another_task() {
    use protocol::{Fenced, Membership, OwnDisk, Replica};

    let geometry = Geometry {
        hash_key: [0; 2],
        seed: 1,
        partitions: 2,
        buckets_per_partition: 8,
        arrays: 2,
        segment_bytes: 1024,
    };
    let tag = |partition, generation, own_disk, range| {
        let mut membership = Membership::new(Generation(generation));
        membership.restart(Replica::A);
        Replica::POSITIONS.into_iter().for_each(|it| membership.fence(it, membership.generation()));
        let fenced = Fenced::shown_by(&membership, Replica::A).expect("all are fenced");
        TaskTag::of(&geometry, PartitionId(partition), &CatchUp::begin(fenced, own_disk, range))
    };
    let own = tag(0, 0, OwnDisk::Believed, 0..4);
    let finished = own.word(TaskState::Finished, 200, 7);
    assert_eq!(own.state_in(finished), TaskState::Finished);
    let others = [
        tag(1, 0, OwnDisk::Believed, 0..4),
        tag(0, 1, OwnDisk::Believed, 0..4),
        tag(0, 0, OwnDisk::Superseded, 0..4),
        tag(0, 0, OwnDisk::Believed, 0..8),
    ];
    assert!(
        others
            .iter()
            .all(|other| other.state_in(finished) == TaskState::Free && other.progress_in(finished) == 0)
    );
}
