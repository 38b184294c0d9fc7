//! A box that answers, but too slowly for a step.
//!
//! While a restarted replica catches up, both that and the calls need the other two. If one of those is dead, the
//! restarted replica is believed instead. One that is merely slow would keep its keys closed for ever, so after a while
//! it counts as out too.

use std::collections::BTreeMap;

use futures::future::join_all;
use layout::{BoxId, Bucket, Map, Partition, PartitionId};
use protocol::ReplicaSet;
use replica::Step;

use crate::election::leader::Leader;
use crate::setback::Setback;
use crate::worker::catch_up::SLOTS_PER_SURVEY;
use crate::worker::scrub::positions;

/// The position that the other two do without, if one is too slow. Beside a trusted disk none is, for that would
/// [give up](protocol::Fork) writes which are in reach.
pub fn left_out(leader: &Leader, partition: &Partition) -> ReplicaSet {
    let is_given_up = |box_id| {
        let since = leader.slow_since.borrow().get(&box_id).copied();
        since.is_some_and(|since| leader.host().now() >= since + leader.config.wait_for_third)
    };
    let slow = partition.on(is_given_up) & positions();
    let others = (leader.present(partition) & positions()).minus(slow);
    if others.len() == 2 && partition.membership.trusted().is_empty() { slow } else { ReplicaSet::EMPTY }
}

/// Whether keys are closed for want of a box that has no session. It is then worth having at any pace.
pub fn is_needed(leader: &Leader, box_id: BoxId) -> bool {
    let map = leader.council.map();
    let lacks_witness = |(member_id, member): (BoxId, &layout::Member)| {
        member.witnesses.all().contains(box_id)
            && leader.council.serving(member_id).is_some_and(|it| !it.has_passed(&map, member_id))
    };
    map.replicas_on(box_id).any(|(id, ..)| (leader.present(map.partition(id)) & positions()).len() < 2)
        || map.members().any(lacks_witness)
}

pub async fn run(leader: &Leader<'_>) -> Setback {
    let step_limit = leader.config.timing.step_limit;
    let mut late_before = BTreeMap::new();
    let mut unhindered_at = leader.host().now();
    loop {
        let (map, began) = (leader.node.map(), leader.host().now());
        let mut awaited = awaited(leader, &map);
        if awaited.is_empty() {
            unhindered_at = began;
        }
        // Most waits are over sooner.
        awaited.retain(|_, _| began > unhindered_at + (step_limit * 2).max(leader.config.wait_for_third / 3));
        let probe = async |(box_id, id)| reads_late(leader, box_id, id).await.then_some(box_id);
        let late_readers = join_all(awaited.into_iter().map(probe)).await.into_iter().flatten().collect();
        let late = leader.council.paces.late_among(map.members_that(|_, _| true), step_limit) | late_readers;
        let late: BTreeMap<_, _> =
            late.iter().map(|it| (it, late_before.get(&it).copied().unwrap_or(began))).collect();
        // One late answer says little, however short the wait is set.
        let again = late.iter().filter(|(box_id, _)| late_before.contains_key(*box_id));
        leader.slow_since.replace(again.map(|(&box_id, &since)| (box_id, since)).collect());
        late_before = late;
        leader.next_beat().await;
    }
}

/// For each box, one partition in which another's replica cannot catch up without it.
fn awaited(leader: &Leader, map: &Map) -> BTreeMap<BoxId, PartitionId> {
    let mut awaited = BTreeMap::new();
    for (id, partition) in map.each_partition() {
        let restarted = positions().minus(partition.membership.active());
        if !restarted.is_empty() && leader.present(partition).includes(positions()) {
            let sources = positions().iter().filter(|&it| !restarted.without(it).is_empty());
            awaited.extend(sources.filter_map(|it| Some((partition.site(it)?.box_id, id))));
        }
    }
    awaited
}

/// Reads slots as catching up does. Returns whether only this box's are missing when the step ends.
async fn reads_late(leader: &Leader<'_>, box_id: BoxId, partition: PartitionId) -> bool {
    let read = async |step: &Step| {
        step.insist_on(positions());
        let slots = step.read_slots(positions(), SLOTS_PER_SURVEY.min(step.map().buckets(partition))).await;
        Ok(positions().minus(slots.replicas()) == step.partition().on(|it| it == box_id))
    };
    leader.retry(Bucket { partition, index: 0 }).run(read).await.unwrap_or(false)
}
