//! Bringing one box the writes that it has missed, for a node that reaches it while no mender does.

use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use layout::{BoxId, Bucket, PartitionId};

use crate::node::Node;
use crate::register;
use crate::retry::Retry;
use crate::step::{Fault, Step};

const SLOTS_PER_READ: u32 = 512;
const BUCKETS_IN_FLIGHT_MAX: usize = 16;

/// One pass over a box's replica of a partition. Each step has `limit`, and what fails is left to the next pass. It rests
/// for as long as it has worked, so that calls come first.
pub async fn raise_laggards(node: &Rc<Node>, box_id: BoxId, partition: PartitionId, limit: Duration) {
    let host = &node.context.host;
    for index in (0..node.map().buckets(partition)).step_by(SLOTS_PER_READ as usize) {
        let (first, began) = (Bucket { partition, index }, host.now());
        let Ok(lagging) =
            Retry::mending(node, first, limit).run(async |step| lagging(step, box_id).await).await
        else {
            return;
        };
        let tend = async |step: &Step| {
            step.insist_on(step.reachable());
            step.hear_all().await;
            Box::pin(register::tend(step)).await
        };
        let visits = stream::iter(lagging).map(|bucket| Retry::mending(node, bucket, limit).run(tend));
        visits.buffer_unordered(BUCKETS_IN_FLIGHT_MAX).count().await;
        host.sleep(host.now() - began).await;
    }
}

/// Among the buckets from the step's on, those in which the box's active replica shows less than another does.
async fn lagging(step: &Step, box_id: BoxId) -> Result<Vec<Bucket>, Fault> {
    let (first, active) = (step.bucket, step.group().active());
    let Some(own) = (step.partition().on(|it| it == box_id) & active).iter().next() else {
        return Ok(Vec::new());
    };
    let count = SLOTS_PER_READ.min(step.map().buckets(first.partition) - first.index);
    step.insist_on(step.reachable());
    let slots = step.read_slots(step.reachable() & active, count).await;
    if !slots.replicas().contains(own) || slots.replicas().len() < 2 {
        return Err(Fault::Silent);
    }
    let lags = |offset| {
        let bucket = Bucket { index: first.index + offset, ..first };
        let ranks = slots
            .at(offset)
            .map(|(at, slot)| (at, slot.summary(step.geometry(), bucket).map(|it| it.rank())));
        let ranks = Vec::from_iter(ranks);
        let own_rank = ranks.iter().find(|it| it.0 == own)?.1;
        ranks.iter().any(|&(_, rank)| rank.is_none() || rank > own_rank).then_some(bucket)
    };
    Ok((0..count).filter_map(lags).collect())
}
