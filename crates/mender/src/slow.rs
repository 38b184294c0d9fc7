//! A third box that answers, but too slowly for a step.
//!
//! While fewer than two replicas are active, calls and catching up need the slots of all three. A box that keeps its
//! session and never gives those in time would keep its keys closed for ever. So after a while it counts as out.

use std::collections::BTreeMap;

use futures::future::join_all;
use layout::{BoxId, Bucket, PartitionId};
use replica::Step;

use crate::catch_up::SLOTS_PER_SURVEY;
use crate::leader::Leader;
use crate::scrub::positions;
use crate::setback::Setback;

pub fn is_given_up(leader: &Leader, box_id: BoxId) -> bool {
    let since = leader.slow_since.borrow().get(&box_id).copied();
    since.is_some_and(|since| leader.host().now() >= since + leader.config.wait_for_third)
}

pub async fn run(leader: &Leader<'_>) -> Setback {
    let mut late_before = BTreeMap::new();
    let mut unhindered_at = leader.host().now();
    loop {
        let (map, began) = (leader.node.map(), leader.host().now());
        // For each box, one partition that waits for it.
        let mut waiting = BTreeMap::new();
        for (id, partition) in map.each_partition() {
            if partition.membership.active().len() < 2 && leader.present(partition).includes(positions()) {
                waiting.extend(positions().iter().filter_map(|it| Some((partition.site(it)?.box_id, id))));
            }
        }
        if waiting.is_empty() {
            unhindered_at = began;
        }
        // Most waits are over sooner.
        waiting.retain(|_, _| began > unhindered_at + leader.config.timing.step_limit * 2);
        let probe = async |(box_id, id)| is_late(leader, box_id, id).await.then_some(box_id);
        let late = join_all(waiting.into_iter().map(probe)).await.into_iter().flatten();
        let late: BTreeMap<_, _> =
            late.map(|it| (it, late_before.get(&it).copied().unwrap_or(began))).collect();
        // One late answer says little, however short the wait is set.
        let again = late.iter().filter(|(box_id, _)| late_before.contains_key(*box_id));
        leader.slow_since.replace(again.map(|(&box_id, &since)| (box_id, since)).collect());
        late_before = late;
        leader.next_beat().await;
    }
}

/// Reads slots as catching up does. Returns whether only this box's are missing when the step ends.
async fn is_late(leader: &Leader<'_>, box_id: BoxId, partition: PartitionId) -> bool {
    let read = async |step: &Step| {
        step.insist_on(positions());
        let slots = step.read_slots(positions(), SLOTS_PER_SURVEY.min(step.map().buckets(partition))).await;
        Ok(positions().minus(slots.replicas()) == step.partition().on(|it| it == box_id))
    };
    leader.retry(Bucket { partition, index: 0 }).run(read).await.unwrap_or(false)
}
