//! Before a trusted disk serves without the third replica, the commit notes of what that loses are erased. The operator has
//! accepted that loss, and such a note would keep its bucket closed.

use futures::{StreamExt, TryStreamExt, stream};
use layout::{Bucket, PartitionId};
use replica::{Error, Fault, Step, recover};

use crate::leader::Leader;
use crate::scrub::{SLOTS_PER_READ, positions};

const PARTITIONS_IN_FLIGHT_MAX: usize = 32;
const BUCKETS_IN_FLIGHT_MAX: usize = 32;

/// A failure keeps no partition closed. A bucket whose note stays needs a salvage.
pub async fn write_off(leader: &Leader<'_>, partitions: &[PartitionId]) {
    let walk = async |&partition: &PartitionId| {
        if let Err(error) = walk(leader, partition).await {
            tracing::warn!(partition = partition.0, %error, "some keys of a trusted disk may need a salvage");
        }
    };
    stream::iter(partitions).for_each_concurrent(PARTITIONS_IN_FLIGHT_MAX, walk).await;
}

async fn walk(leader: &Leader<'_>, partition: PartitionId) -> Result<(), Error> {
    let buckets = leader.node.map().buckets(partition);
    for first in (0..buckets).step_by(SLOTS_PER_READ as usize) {
        let (bucket, count) =
            (|offset| Bucket { partition, index: first + offset }, SLOTS_PER_READ.min(buckets - first));
        let survey = async |step: &Step| {
            let slots = step.survey(count).await;
            slots
                .replicas()
                .includes(step.group().members() & positions())
                .then_some(())
                .ok_or(Fault::Silent)?;
            let is_due = |&offset: &u32| {
                slots
                    .heard(step, offset)
                    .is_none_or(|it| !slots.notes(step, offset, &it).beyond(&it).is_empty())
            };
            Ok(Vec::from_iter((0..count).filter(is_due)))
        };
        let due = stream::iter(leader.retry(bucket(0)).run(survey).await?);
        let erasures = due.map(|offset| leader.retry(bucket(offset)).run(recover::erase_given_up_notes));
        erasures.buffer_unordered(BUCKETS_IN_FLIGHT_MAX).try_collect::<()>().await?;
    }
    Ok(())
}
