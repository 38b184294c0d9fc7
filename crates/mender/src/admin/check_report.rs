//! What a check has found, and which of it amounts to a count.

use std::collections::BTreeSet;

use client::internal::KeyCount;
use layout::Bucket;
use serde::Serialize;

use crate::repair::salvage::LostBucket;

const PROBLEMS_LISTED_MAX: usize = 20;
const LOST_LISTED_MAX: usize = 10_000;

/// A count is `None` if it could not be made. So a zero always speaks for the whole pool. Unless the check [has read
/// all](CheckReport::has_read_all), there may be more faults than it has counted.
#[derive(Clone, Debug, Serialize)]
pub struct CheckReport {
    /// Those that have expired count until they are deleted.
    pub keys: Option<u64>,
    pub live_bytes: Option<u64>,
    /// Intents, staged values and decisions. Those of a transaction whose server has died stay until a mender comes by.
    pub transaction_entries: Option<u64>,
    /// The hidden keys of large collections, and how many of them those need. The others are being written, or wait to be freed.
    pub nodes: Option<u64>,
    pub live_nodes: Option<u64>,
    /// Heads, headers and values that fail their checksum, false commit notes, holes on the free list with live records
    /// in them, and collections that lack a node.
    pub damaged: Option<u64>,
    /// Buckets whose gets are refused, though enough of their replicas answer.
    pub refused: Option<u64>,
    /// Buckets in which two replicas hold different states of the same rank.
    pub disagreements: Option<u64>,
    /// Buckets in which a replica is behind. That is normal for a moment, and the scrub makes it good.
    pub lagging: Option<u64>,
    /// Unreachable, and still not free after a whole sweep.
    pub leaked_bytes: Option<u64>,
    pub unreachable_boxes: u32,
    /// Some buckets were checked without one of their replicas, or not at all.
    pub is_partial: bool,
    /// Those that have fewer than three active replicas, or had fewer than three to read.
    pub partitions_incomplete: u32,
    pub problems: Vec<String>,
    /// Damaged buckets that no repair can mend, and the first of them.
    pub lost: Option<u64>,
    pub lost_buckets: Vec<LostBucket>,
}

impl CheckReport {
    /// The verdict that an operator goes by before another box is taken away.
    pub fn is_sound_and_complete(&self) -> bool {
        self.is_sound() && self.partitions_incomplete == 0
    }

    /// Whether the replicas that exist have no fault.
    pub fn is_sound(&self) -> bool {
        [self.damaged, self.refused, self.disagreements] == [Some(0); 3]
            && self.leaked_bytes.is_none_or(|bytes| bytes == 0)
            && self.keys.is_some()
            && self.has_read_all()
    }

    pub fn has_read_all(&self) -> bool {
        self.unreachable_boxes == 0 && !self.is_partial
    }
}

/// What some part of a check has met. [`CheckReport`] has the meanings.
#[derive(Default)]
pub struct Findings {
    pub live_bytes: u64,
    pub transaction_entries: u64,
    pub live_nodes: u64,
    /// Where there are collections that have not been checked yet.
    pub buckets_with_roots: BTreeSet<Bucket>,
    pub damaged: u64,
    pub refused: u64,
    pub disagreements: u64,
    pub lagging: u64,
    pub leaked_bytes: u64,
    pub unreachable_boxes: u32,
    pub is_partial: bool,
    /// A position had no replica, so that nothing was there to be read.
    pub lacks_a_replica: bool,
    pub partitions_incomplete: u32,
    /// A box has garbage that no sweep has come for.
    pub may_leak: bool,
    /// A bucket is damaged or refused, and a replica that is not active yet may bring back what it lacks.
    pub may_be_lost: bool,
    pub problems: Vec<String>,
    pub lost: u64,
    pub lost_buckets: Vec<LostBucket>,
}

impl Findings {
    pub fn add(&mut self, other: Findings) {
        self.transaction_entries += other.transaction_entries;
        self.live_nodes += other.live_nodes;
        self.buckets_with_roots.extend(other.buckets_with_roots);
        self.live_bytes += other.live_bytes;
        self.damaged += other.damaged;
        self.refused += other.refused;
        self.disagreements += other.disagreements;
        self.lagging += other.lagging;
        self.leaked_bytes += other.leaked_bytes;
        self.unreachable_boxes += other.unreachable_boxes;
        self.is_partial |= other.is_partial;
        self.lacks_a_replica |= other.lacks_a_replica;
        self.partitions_incomplete += other.partitions_incomplete;
        self.may_leak |= other.may_leak;
        self.may_be_lost |= other.may_be_lost;
        self.lost += other.lost;
        self.lost_buckets.extend(other.lost_buckets);
        self.lost_buckets.truncate(LOST_LISTED_MAX);
        self.problems.extend(other.problems);
        self.problems.truncate(PROBLEMS_LISTED_MAX);
    }

    pub fn into_report(self, keys: Option<KeyCount>) -> CheckReport {
        let has_all_boxes = self.unreachable_boxes == 0;
        let has_read_all = has_all_boxes && !self.is_partial;
        let count = |found: u64, has_seen_all: bool| (found > 0 || has_seen_all).then_some(found);
        CheckReport {
            keys: keys.map(|it| it.listed),
            nodes: keys.map(|it| it.hidden),
            live_nodes: (has_read_all && self.refused == 0).then_some(self.live_nodes),
            live_bytes: has_all_boxes.then_some(self.live_bytes),
            transaction_entries: count(self.transaction_entries, has_read_all),
            damaged: count(self.damaged, has_read_all),
            refused: count(self.refused, has_read_all),
            disagreements: count(self.disagreements, has_read_all),
            lagging: count(self.lagging, has_read_all && !self.lacks_a_replica),
            leaked_bytes: count(self.leaked_bytes, has_all_boxes && !self.may_leak),
            unreachable_boxes: self.unreachable_boxes,
            is_partial: self.is_partial,
            partitions_incomplete: self.partitions_incomplete,
            problems: self.problems,
            lost: count(self.lost, has_read_all && !self.may_be_lost),
            lost_buckets: self.lost_buckets,
        }
    }
}
