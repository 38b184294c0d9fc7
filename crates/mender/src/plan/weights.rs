//! How full the boxes would be with more replicas, or fewer. Garbage does not count: a sweep gets rid of that.

use std::collections::BTreeMap;

use fabric::{Flush, Link};
use layout::{BoxId, FULL_PERCENT, Findings, Map, Partition, Scratch};
use protocol::BoxSet;

/// No box takes a [guest](super::berths) that would fill it beyond this.
pub const HOSTING_PERCENT: u64 = FULL_PERCENT;
/// Above this its guests move on, if another box can take them.
pub const CRAMPED_PERCENT: u64 = HOSTING_PERCENT + 2;
/// Above this they are given up. Puts are refused from about 90% on.
pub const SHEDDING_PERCENT: u64 = HOSTING_PERCENT + 5;

/// What the last sweeps have found. Where none has, a replica weighs nothing.
#[derive(Default)]
pub struct Weights {
    boxes: BTreeMap<BoxId, Weighed>,
    /// The bytes of the pool's mean replica.
    mean_bytes: u64,
}

struct Weighed {
    capacity_bytes: u64,
    index_bytes: u64,
    replicas: u64,
    /// Of each of those.
    replica_bytes: u64,
}

/// The live bytes of a box's mean replica, if a sweep has found any.
pub async fn replica_bytes(link: &Link) -> Option<u64> {
    Findings::from_word(link.read(Scratch::of(link.greeting()).findings, 8, Flush::No).word().await.ok()?)
        .replica_bytes
}

impl Weights {
    /// From the [`replica_bytes`] of the boxes that have them.
    pub fn of(map: &Map, found: impl Fn(BoxId) -> Option<u64>) -> Weights {
        let replicas = |box_id| map.replicas_on(box_id).count() as u64;
        let known =
            map.members().filter_map(|(id, it)| Some((found(id)?.min(it.region_bytes), replicas(id))));
        let (bytes, count) =
            known.fold((0, 0), |sums, (each, count)| (sums.0 + each * count, sums.1 + count));
        let Some(mean_bytes) = bytes.checked_div(count) else { return Weights::default() };
        let weighed = map.members().filter_map(|(box_id, member)| {
            let plan = map.geometry.plan(member.region_bytes)?;
            let weighed = Weighed {
                capacity_bytes: plan.capacity_bytes(),
                index_bytes: plan.level_bytes(member.level),
                replicas: replicas(box_id),
                replica_bytes: found(box_id).unwrap_or(mean_bytes).min(member.region_bytes),
            };
            Some((box_id, weighed))
        });
        Weights { boxes: weighed.collect(), mean_bytes }
    }

    /// Whether a box with so many replicas would be more than `percent` full.
    pub fn exceeds(&self, box_id: BoxId, replicas: u32, percent: u64) -> bool {
        self.boxes.get(&box_id).is_some_and(|it| {
            let own = it.replicas.min(replicas.into());
            let bytes =
                it.index_bytes + own * it.replica_bytes + (u64::from(replicas) - own) * self.mean_bytes;
            bytes * 100 > it.capacity_bytes * percent
        })
    }

    /// Whether the `present` boxes could rebuild every replica of those that are `lost`. `None` if nothing has been weighed.
    pub fn could_rebuild(&self, map: &Map, present: BoxSet, lost: BoxSet) -> Option<bool> {
        let losses = |partition: &Partition| partition.on(|it| lost.contains(it)).len();
        let hit = Vec::from_iter(map.partitions.iter().filter(|it| losses(it) > 0));
        let takes = |box_id| {
            let has = self.boxes.get(&box_id).map_or(map.geometry.arrays, |it| it.replicas as u32);
            let lacks = hit.iter().filter(|partition| partition.on(|it| it == box_id).is_empty()).count();
            let counts = (has + 1..=map.geometry.arrays).take(lacks);
            counts.take_while(|&count| !self.exceeds(box_id, count, HOSTING_PERCENT)).count()
        };
        let hosts = map.members_that(|_, member| !member.draining) & present.minus(lost);
        let fits =
            hit.iter().all(|it| losses(it) == 1) && hosts.iter().map(takes).sum::<usize>() >= hit.len();
        (!self.boxes.is_empty()).then_some(fits)
    }
}
