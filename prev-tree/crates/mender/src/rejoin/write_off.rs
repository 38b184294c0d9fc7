//! Before a trusted disk serves without the third replica, the commit notes of what that loses are erased. The operator has
//! accepted that loss, and such a note would keep its bucket closed. The same walk finds the [`Outliers`], whose tags may have
//! lost the way to them.

use std::cell::RefCell;

use futures::{StreamExt, TryStreamExt, stream};
use layout::{Bucket, PartitionId};
use replica::{Error, Fault, Step, recover};

use crate::election::leader::Leader;
use crate::repair::outliers::Outliers;
use crate::worker::scrub::{SLOTS_PER_READ, positions};

const PARTITIONS_IN_FLIGHT_MAX: usize = 32;
const BUCKETS_IN_FLIGHT_MAX: usize = 32;

/// Returns those of `partitions` that may serve. A damaged bucket holds up none: its note stays, and it needs a salvage.
pub async fn write_off(leader: &Leader<'_>, partitions: &[PartitionId]) -> Vec<PartitionId> {
    let done = RefCell::new(Vec::new());
    let walk = async |&partition: &PartitionId| match walk(leader, partition).await {
        Ok(()) => done.borrow_mut().push(partition),
        Err(error) => tracing::warn!(partition = partition.0, %error, "a trusted disk cannot serve yet"),
    };
    stream::iter(partitions).for_each_concurrent(PARTITIONS_IN_FLIGHT_MAX, walk).await;
    done.take()
}

async fn walk(leader: &Leader<'_>, partition: PartitionId) -> Result<(), Error> {
    let (buckets, mut outliers) = (leader.node.map().buckets(partition), Outliers::default());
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
            let has_outlier = |&offset: &u32| {
                let mut summaries =
                    slots.at(offset).filter_map(|(_, it)| it.summary(step.geometry(), bucket(offset)));
                summaries.any(|it| it.outlying)
            };
            let (due, others): (Vec<_>, Vec<_>) = (0..count).partition(is_due);
            Ok((due, Vec::from_iter(others.into_iter().filter(has_outlier).map(bucket))))
        };
        let (due, mut to_search) = leader.retry(bucket(0)).run(survey).await?;
        let erasures = stream::iter(due).map(|offset| leader.retry(bucket(offset)).run(erase));
        let found: Vec<_> = erasures.buffer_unordered(BUCKETS_IN_FLIGHT_MAX).try_collect().await?;
        to_search.extend(found.into_iter().flatten());
        outliers.gather(leader, to_search).await?;
    }
    outliers.mark_in_fork(leader, partition).await
}

/// Returns the bucket if it may have an outlying key.
async fn erase(step: &Step) -> Result<Option<Bucket>, Fault> {
    recover::erase_given_up_notes(step).await?;
    let mut summaries = step.group().members().iter().filter_map(|replica| step.summary(replica));
    Ok(summaries.any(|it| it.outlying).then_some(step.bucket))
}
