//! What a check has found.

use layout::Bucket;
use serde::Serialize;

use crate::salvage::LostBucket;

const PROBLEMS_LISTED_MAX: usize = 20;
const LOST_LISTED_MAX: usize = 10_000;

#[derive(Clone, Debug, Default, Serialize)]
pub struct CheckReport {
    pub keys: u64,
    pub live_bytes: u64,
    /// Intents, staged values and decisions. Those of a transaction whose server has died stay until a mender comes by.
    pub transaction_entries: u64,
    /// The hidden keys of large collections, and how many of them those need. The others are being written, or wait to be freed.
    pub nodes: u64,
    pub live_nodes: u64,
    /// Where there are collections that have not been checked yet.
    #[serde(skip)]
    pub buckets_with_roots: Vec<Bucket>,
    /// Heads, headers and values that fail their checksum, holes on the free list with live records in them, and collections
    /// whose trees are not sound.
    pub damaged: u64,
    /// Buckets in which two replicas hold different states of the same rank.
    pub disagreements: u64,
    /// Buckets in which a replica is behind. That is normal for a moment, and the scrub makes it good.
    pub lagging: u64,
    /// Unreachable, and still not free after a whole sweep.
    pub leaked_bytes: u64,
    pub unreachable_boxes: u32,
    /// Some buckets were checked without one of their replicas.
    pub is_partial: bool,
    pub problems: Vec<String>,
    /// Damaged buckets that no repair can mend, and the first of them.
    pub lost: u64,
    pub lost_buckets: Vec<LostBucket>,
}

impl CheckReport {
    pub fn is_sound(&self) -> bool {
        self.damaged == 0 && self.disagreements == 0 && self.leaked_bytes == 0 && self.has_read_all()
    }

    pub fn has_read_all(&self) -> bool {
        self.unreachable_boxes == 0 && !self.is_partial
    }

    /// That of the whole pool, given one of each share.
    pub fn of_shares(shares: impl IntoIterator<Item = CheckReport>) -> CheckReport {
        let mut report = CheckReport::default();
        shares.into_iter().for_each(|share| report.add(share));
        if report.unreachable_boxes == 0 && report.is_partial {
            report
                .problems
                .insert(0, "a box was out of reach for a part of each walk; run the check again".into());
        }
        report
    }

    pub(super) fn add(&mut self, other: CheckReport) {
        self.keys += other.keys;
        self.transaction_entries += other.transaction_entries;
        self.nodes += other.nodes;
        self.live_nodes += other.live_nodes;
        self.buckets_with_roots.extend(other.buckets_with_roots);
        self.live_bytes += other.live_bytes;
        self.damaged += other.damaged;
        self.disagreements += other.disagreements;
        self.lagging += other.lagging;
        self.leaked_bytes += other.leaked_bytes;
        self.unreachable_boxes += other.unreachable_boxes;
        self.is_partial |= other.is_partial;
        self.lost += other.lost;
        self.lost_buckets.extend(other.lost_buckets);
        self.lost_buckets.truncate(LOST_LISTED_MAX);
        self.problems.extend(other.problems);
        self.problems.truncate(PROBLEMS_LISTED_MAX);
    }
}
