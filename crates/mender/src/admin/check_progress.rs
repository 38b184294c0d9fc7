//! What a check keeps of the partitions that it has found sound, so that one which has stopped can go on.

use layout::{Bucket, Map, PartitionId, PoolId};
use protocol::Floor;
use serde::{Deserialize, Serialize};

use super::check_buckets::{Census, Walk};
use super::check_report::Findings;

/// A [`Walk`] that has read all of its partition, and has met no fault.
#[derive(Serialize, Deserialize)]
pub struct SoundWalk {
    pool: PoolId,
    floor: Floor,
    partition: u32,
    level: u8,
    census: Option<Census>,
    lagging: u64,
    transaction_entries: u64,
    buckets_with_roots: Vec<u32>,
}

impl SoundWalk {
    /// `map` is from before the walk.
    pub fn of(Walk { partition, level, found, census }: &Walk, map: &Map) -> Option<SoundWalk> {
        (!found.is_partial && !found.lacks_a_replica && found.problems.is_empty()).then(|| SoundWalk {
            pool: map.pool(),
            floor: map.partition(*partition).floor,
            partition: partition.0,
            level: *level,
            census: census.clone(),
            lagging: found.lagging,
            transaction_entries: found.transaction_entries,
            buckets_with_roots: found.buckets_with_roots.iter().map(|it| it.index).collect(),
        })
    }

    /// `None` if it is of another pool, or the boxes may have been restored since.
    pub fn resume(self, map: &Map) -> Option<Walk> {
        let SoundWalk { level, census, lagging, transaction_entries, .. } = self;
        let (partition, floor) =
            (PartitionId(self.partition), map.partitions.get(self.partition as usize)?.floor);
        let buckets_with_roots =
            self.buckets_with_roots.into_iter().map(|index| Bucket { partition, index }).collect();
        let found = Findings { lagging, transaction_entries, buckets_with_roots, ..Findings::default() };
        ((self.pool, self.floor) == (map.pool(), floor)).then_some(Walk { partition, level, found, census })
    }
}
