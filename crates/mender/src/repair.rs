//! Repairing a bucket whose head or header is damaged on one replica.

use client::bucket::{Fault, Step};
use layout::{Bucket, Map, Status};

use crate::level::{hear_all, zero_head};
use crate::work::{activate, boxes_of};
use crate::{Reign, Setback};

const REPAIRS_AT_ONCE_MAX: usize = 256;
const DAMAGED_KNOWN_MAX: usize = 4096;

impl Reign<'_> {
    pub fn note_damage(&self, bucket: Bucket) {
        let mut damaged = self.damaged.borrow_mut();
        if damaged.len() < DAMAGED_KNOWN_MAX && self.council.map().geometry.contains(bucket) {
            damaged.insert(bucket);
        }
    }

    /// A damaged head or header has forgotten what it promised and held, so it rejoins like a replica.
    pub async fn repair(&self) -> Result<(), Setback> {
        let (map, mut jobs, mut buckets) = (self.council.map(), Vec::new(), Vec::new());
        let suspects: Vec<_> =
            std::iter::from_fn(|| self.damaged.borrow_mut().pop_first()).take(REPAIRS_AT_ONCE_MAX).collect();
        for bucket in suspects {
            let replicas = map.partitions[bucket.partition as usize];
            if !replicas.iter().all(|replica| replica.status == Status::Active && self.is_present(replica)) {
                continue;
            }
            // A damaged value needs no more than the scrub's care.
            let _ = self.mend(bucket, crate::scrub::Depth::Deep, &Default::default()).await;
            self.damaged.borrow_mut().remove(&bucket);
            let isolate = async |step: &mut Step| {
                step.reseat(&replicas);
                if step.map().term != self.council.term { Err(Fault::Silent) } else { isolate(step).await }
            };
            if let Ok(Some(target)) = self.server.in_steps(bucket, isolate).await {
                jobs.push(self.levelling(bucket.partition, replicas, Some(target)));
                buckets.push(bucket);
            }
        }
        if jobs.is_empty() {
            return Ok(());
        }
        let forget = |map: &mut Map| {
            for (job, target) in jobs.iter().filter_map(|job| Some((job, job.target?))) {
                activate(map, job.partition, target, job.replicas[target]);
            }
        };
        self.council.publish(forget).await?;
        self.council.outdate_disks().await?;
        self.council.grace(boxes_of(&jobs)).await?;
        for (job, bucket) in jobs.iter().zip(buckets) {
            job.bucket(&self.server, bucket).await?;
            self.mender.report.borrow_mut().repaired += 1;
            tracing::warn!(%bucket, "repaired a damaged head or header");
        }
        Ok(())
    }
}

/// Zeroes the head of the one damaged replica of a bucket, if the other two have what it takes to repair it.
async fn isolate(step: &Step) -> Result<Option<usize>, Fault> {
    hear_all(step).await?;
    for replica in 0..3 {
        if step.record(replica, true).await.is_err() && !step.is_damaged(replica) {
            return Err(Fault::Silent);
        }
    }
    let damaged: Vec<usize> = (0..3).filter(|&replica| step.is_damaged(replica)).collect();
    let has_values = async |holder| match step
        .fetch(holder, &step.record(holder, true).await?.header.state.entries, None)
        .await
    {
        Err(Fault::Damaged) => Ok(false),
        fetched => fetched.map(|()| true),
    };
    let target = match (&damaged[..], step.top()) {
        (&[target], _) => target,
        // A state whose only copy is damaged can never commit, and every later write would build on it.
        ([], Some((holder, top))) if !step.is_committed(top.rank) && !has_values(holder).await? => holder,
        _ => return Ok(None),
    };
    let others = [1, 2].map(|offset| (target + offset) % 3);
    if !has_values(std::cmp::max_by_key(others[0], others[1], |&it| step.heard()[it].map(|it| it.rank)))
        .await?
    {
        return Ok(None);
    }
    step.disregard(target);
    zero_head(step, target).await.map(|()| Some(target))
}
