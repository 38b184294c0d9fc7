//! After a belief, the two replicas that serve are given the same states, and the map says when that is done.
//!
//! From then on either of them shows what the pool went on from. So the box that was [set aside](crate::aside) can be
//! judged by one, should the other be out when it returns.

use futures::{StreamExt, TryStreamExt, stream};
use layout::{Aside, BoxId, Bucket, Map, PartitionId, Unheard};
use protocol::{Heard, ReplicaSet};
use replica::{Error, Fault, Step, register};

use crate::aside::unheard_on;
use crate::leader::Leader;
use crate::scrub::{SLOTS_PER_READ, positions};
use crate::setback::Setback;

const BUCKETS_IN_FLIGHT_MAX: usize = 32;

pub async fn run(leader: &Leader<'_>) -> Setback {
    let level_all = async || {
        let map = leader.node.map();
        for box_id in map.members_that(|_, member| member.aside == Some(Aside::Uncompared)).iter() {
            level_without(leader, &map, box_id).await?;
        }
        Ok(())
    };
    leader.each_round(level_all).await
}

async fn level_without(leader: &Leader<'_>, map: &Map, box_id: BoxId) -> Result<(), Setback> {
    let due = unheard_on(map, box_id);
    // Until the fences, a step from before the belief may commit on one of the two and on the box.
    let is_ready = |&(id, unheard): &(PartitionId, Unheard)| {
        let (partition, era) = (map.partition(id), leader.node.era());
        let ready =
            partition.on(|it| era.lease(it).is_some()) & partition.membership.fenced_at(unheard.generation);
        ready.includes(positions().without(unheard.replica))
    };
    if !due.iter().all(is_ready) {
        return Ok(());
    }
    for &(id, unheard) in &due {
        if level_partition(leader, id, unheard).await.is_err() {
            // A box may be full, or a bucket damaged, and each try reads all slots again.
            leader.host().sleep(leader.config.scrub_rest.max(leader.config.patience)).await;
            return Ok(());
        }
    }
    let record = |map: &mut Map| {
        let is_all = unheard_on(map, box_id) == due;
        let member = map.member_mut(box_id).filter(|it| is_all && it.aside == Some(Aside::Uncompared));
        member.map(|it| it.aside = Some(Aside::Levelled)).is_some()
    };
    leader.publish(record).await
}

async fn level_partition(leader: &Leader<'_>, partition: PartitionId, unheard: Unheard) -> Result<(), Error> {
    let (node, pair) = (&leader.node, positions().without(unheard.replica));
    for run in node.geometry.runs(0..node.map().buckets(partition), SLOTS_PER_READ) {
        let find_uneven = async |step: &Step| {
            let slots = step.read_slots(pair, run.len() as u32).await;
            let is_uneven = |&index: &u32| {
                slots.heard(step, index - run.start).is_none_or(|it| !is_level(&it, pair, unheard))
            };
            (slots.replicas() == pair)
                .then(|| Vec::from_iter(run.clone().filter(is_uneven)))
                .ok_or(Fault::Silent)
        };
        let uneven = leader.retry(Bucket { partition, index: run.start }).run(find_uneven).await?;
        let level = async |index| {
            leader
                .retry(Bucket { partition, index })
                .run(async |step: &Step| level(step, pair, unheard).await)
                .await
        };
        stream::iter(uneven).map(level).buffer_unordered(BUCKETS_IN_FLIGHT_MAX).try_collect::<()>().await?;
    }
    Ok(())
}

/// A state that was made since the belief names the one that it went on from.
fn is_level(heard: &Heard, pair: ReplicaSet, unheard: Unheard) -> bool {
    heard
        .holding(|vote| Some(vote.rank) == heard.top() || vote.rank.view.generation >= unheard.generation)
        .includes(pair)
}

async fn level(step: &Step, pair: ReplicaSet, unheard: Unheard) -> Result<(), Fault> {
    step.insist_on(pair);
    step.hear_all().await;
    if !step.judge(|heard| is_level(heard, pair, unheard)) {
        register::level(step, pair).await?;
    }
    if step.judge(|heard| is_level(heard, pair, unheard)) { Ok(()) } else { Err(Fault::Raced) }
}
