//! Where an export and the coordinators of transactions meet, in a box's scratch space. It ends the first quarter.
//!
//! ```text
//! board    notice | hold | a table of marks
//! notice   the export's id 32 | beat 32                    zero if no export runs
//! mark     partition 14 | index 30 | random 20             zero for a free place
//! ```
//!
//! A mark names a tag by its **finest bucket**: the one that it would have in the largest index. So it stays true
//! while the index grows. Its random bits keep the late removal of one mark from hitting another.

use fabric::Greeting;
use fabric::wire::SCRATCH;

use crate::bits::bits;
use crate::geometry::{Bucket, Geometry, PartitionId, TagHash};
use crate::levels::{INDEX_BITS, LEVEL_MAX};

const RANDOM_BITS: u32 = 20;

/// The addresses of one box's board.
#[derive(Clone, Copy, Debug)]
pub struct ExportBoard {
    pub notice: u64,
    /// Not zero while the export asks that no transaction begin. It follows the notice, so one read gets both.
    pub hold: u64,
    pub marks: u64,
    /// How many marks fit.
    pub places: u64,
}

impl ExportBoard {
    pub fn of(greeting: Greeting) -> ExportBoard {
        let quarter = greeting.scratch_bytes / 4;
        let places = (quarter / 1024).clamp(16, 4096);
        let marks = SCRATCH + quarter - places * 8;
        ExportBoard { notice: marks - 16, hold: marks - 8, marks, places }
    }

    pub fn mark(finest: Bucket, random: u64) -> u64 {
        let named = u64::from(finest.partition.0) << INDEX_BITS | u64::from(finest.index);
        named << RANDOM_BITS | bits(random, 0, RANDOM_BITS).max(1)
    }

    /// The finest bucket that a mark names.
    pub fn marked(mark: u64) -> Bucket {
        let partition = PartitionId((mark >> (RANDOM_BITS + INDEX_BITS)) as u32);
        Bucket { partition, index: bits(mark, RANDOM_BITS, INDEX_BITS) as u32 }
    }
}

impl Geometry {
    /// The index of a tag's bucket in the largest index. At any level, the rest of a division gives that of its bucket.
    pub fn finest_index(&self, tag: TagHash) -> u32 {
        let doublings = ((1 << INDEX_BITS) / self.buckets_per_partition).checked_ilog2().unwrap_or(0);
        self.index_at(LEVEL_MAX.min(doublings as u8), tag)
    }

    pub fn finest_bucket(&self, key: &[u8]) -> Bucket {
        Bucket { index: self.finest_index(self.tag_hash(key)), ..self.locate(key).0 }
    }
}
