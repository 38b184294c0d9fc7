//! The changes of the map on either side of catching up: fences before, and activation after.

use futures::future::join_all;
use layout::{BoxId, Map, Partition, PartitionId};
use protocol::{Belief, Fork, Membership, Replica, ReplicaSet};
use replica::board;

use crate::boxes::session::Standing;
use crate::election::leader::Leader;
use crate::membership::handover;
use crate::rejoin::write_off::write_off;
use crate::rejoin::{slow, third_notes};
use crate::setback::Setback;

/// Runs grace on each box that steps of an old generation may still reach, and records that in the map.
pub async fn keep_fencing(leader: &Leader<'_>) -> Setback {
    leader.each_round(async || fence(leader).await).await
}

async fn fence(leader: &Leader<'_>) -> Result<(), Setback> {
    let shown = leader.node.map();
    let grace = async |box_id: BoxId| {
        let is_open = |(id, replica, _)| {
            let membership = &shown.partition(id).membership;
            !membership.fenced_at(membership.generation()).contains(replica)
        };
        let session =
            leader.council.serving(box_id).filter(|session| session.shown().version >= shown.version)?;
        shown.replicas_on(box_id).any(is_open).then_some(())?;
        let grace = board::grace(leader.host(), &session.link, leader.config.patience);
        leader.council.patiently(&session, grace).await.ok().map(|()| box_id)
    };
    // No step with a map older than `shown` can reach these boxes now.
    let fenced: Vec<BoxId> =
        join_all(shown.members().map(|(box_id, _)| grace(box_id))).await.into_iter().flatten().collect();
    if fenced.is_empty() {
        return Ok(());
    }
    let record = |map: &mut Map| {
        for (partition, then) in map.partitions.iter_mut().zip(&shown.partitions) {
            for replica in partition.on(|box_id| fenced.contains(&box_id)).iter() {
                partition.membership.fence(replica, then.membership.generation());
            }
        }
        true
    };
    leader.publish(record).await
}

pub async fn run(leader: &Leader<'_>) -> Setback {
    leader.each_round(async || activate(leader).await).await
}

async fn activate(leader: &Leader<'_>) -> Result<(), Setback> {
    let fork = |partition: &Partition| without_third(leader, partition, Fork::shown_by);
    let belief = |id, partition: &Partition| {
        without_third(leader, partition, Belief::shown_by)
            .filter(|_| third_notes::awaited(leader, id, partition).is_none())
    };
    let is_due = !leader.caught_up.borrow().is_empty()
        || leader
            .council
            .map()
            .each_partition()
            .any(|(id, it)| fork(it).is_some() || belief(id, it).is_some());
    if !is_due {
        return Ok(());
    }
    let is_forking = |partition: &Partition| Fork::is_under_way(&partition.membership);
    let shown = leader.node.map();
    let forking = shown.each_partition().filter(|&(id, it)| is_forking(it) && belief(id, it).is_some());
    let written_off = Box::pin(write_off(leader, &Vec::from_iter(forking.map(|(id, _)| id)))).await;
    // A box that loses power says no goodbye, so only asking shows which are present.
    leader.council.confirm().await?;
    let (mut joined, mut forks) = (0, 0);
    let change = |map: &mut Map| {
        // Beliefs come first, so that each rests on replicas that an earlier map has shown in their positions.
        for id in (0..map.geometry.partitions).map(PartitionId) {
            if let Some(fork) = fork(map.partition(id)) {
                forks += 1;
                fork.apply(&mut map.partition_mut(id).membership);
            } else if let Some(belief) = belief(id, map.partition(id))
                && (!is_forking(map.partition(id)) || written_off.contains(&id))
            {
                joined += belief.replicas().len() as u64;
                belief.activate(&mut map.partition_mut(id).membership);
            }
        }
        for ((id, target), proof) in leader.caught_up.take() {
            // A move must not end on a box that has just died, for the old replica is given up by it.
            let partition = map.partition_mut(id);
            let is_present = leader.present(partition).contains(target);
            if target == Replica::Incoming && !handover::is_ready(leader, id, partition, &proof) {
                continue;
            }
            joined += u64::from(is_present && partition.activate(proof));
        }
        end_doubts(map);
        joined > 0 || forks > 0
    };
    leader.council.agree(change).await?;
    if joined > 0 || forks > 0 {
        leader.show().await;
    }
    if forks > 0 {
        tracing::warn!(replicas = forks, "giving up replicas that are out, so that a trusted disk can serve");
    }
    if joined > 0 {
        leader.memory.report.borrow_mut().replicas_joined += joined;
        tracing::info!(replicas = joined, "replicas are active");
    }
    Ok(())
}

/// A disk that has been compared with the others in all that it holds is as good as any.
fn end_doubts(map: &mut Map) {
    let has_caught_up = |box_id, _: &_| {
        map.replicas_on(box_id)
            .all(|(id, replica, _)| map.partition(id).membership.active().contains(replica))
    };
    for box_id in map.members_that(has_caught_up).iter() {
        map.member_mut(box_id).expect("it is a member").is_superseded = false;
    }
}

/// What is `shown_by` the replicas that are present and those that have passed, unless the third is worth waiting for.
fn without_third<Proof>(
    leader: &Leader,
    partition: &Partition,
    shown_by: fn(&Membership, ReplicaSet, ReplicaSet) -> Option<Proof>,
) -> Option<Proof> {
    let (council, membership) = (&leader.council, &partition.membership);
    if membership.members() == membership.active() {
        return None;
    }
    // A third box that is about to be let in lets them catch up instead.
    let map = council.map();
    let is_out = |member: &layout::Member| {
        leader.memory.has_been_absent(&member.address, Default::default(), Default::default())
    };
    let is_arriving = |box_id| match council.session(box_id) {
        Some(session) => session.standing.get() == Standing::Arrived,
        // It may only have lost a connection.
        None => map.member(box_id).is_some_and(|member| !is_out(member)),
    };
    let too_slow = slow::left_out(leader, partition);
    if !partition.on(is_arriving).minus(too_slow).without(Replica::Incoming).is_empty() {
        return None;
    }
    let has_passed = |box_id| {
        council.serving(box_id).is_some_and(|session| session.has_passed(&map, box_id))
            && map.member(box_id).is_some_and(|member| !member.is_superseded)
    };
    shown_by(membership, leader.present(partition).minus(too_slow), partition.on(has_passed))
}
