//! Every change of the map after a term's first, one after another, the most urgent first.
//! The jobs that let replicas back in are here; the others are in `repair`, `relocate` and `requests`.

use std::time::Duration;

use layout::{BoxId, Map, Partition, Replica, Status, Tier};

use crate::level::{Levelling, Unreadable};
use crate::{Reign, Setback};

/// The array tables are looked over this often even if nothing has moved, because they can be damaged too.
const TIDY_EVERY_ROUNDS: u64 = 32;

pub fn activate(map: &mut Map, partition: u32, position: usize, replica: Replica) {
    map.partitions[partition as usize][position] =
        Replica { status: Status::Active, since: map.version, ..replica };
}

pub fn boxes_of(jobs: &[Levelling]) -> impl Iterator<Item = BoxId> {
    jobs.iter().flat_map(|job| job.replicas).map(|replica| replica.box_id)
}

impl Reign<'_> {
    pub async fn work(&self) -> Setback {
        let (mender, mut tidied, mut rounds) = (self.mender, false, 0u64);
        loop {
            rounds += 1;
            tidied &= rounds % TIDY_EVERY_ROUNDS != 0;
            let version = self.council.map().version;
            // One job that keeps failing must not keep the others from their turn.
            let mut outcomes = vec![
                self.read_mail().await,
                self.resume_pairs().await,
                self.rejoin().await,
                self.repair().await,
            ];
            if !tidied {
                tidied = self.drop_unnamed_arrays().await.is_ok();
            }
            let moved = self.relocate().await;
            tidied &= matches!(moved, Ok(false));
            outcomes.extend([moved.map(drop), self.dismiss_drained().await]);
            for setback in outcomes.iter().filter_map(|outcome| outcome.as_ref().err()) {
                tracing::warn!(%setback, "a job will be tried again");
            }
            if self.council.map().version == version || outcomes.iter().any(Result::is_err) {
                mender.host.sleep(mender.config.round_every).await;
            }
        }
    }

    pub fn is_present(&self, replica: &Replica) -> bool {
        replica.status != Status::Blank && self.council.chair(replica.box_id).is_some()
    }

    pub fn levelling(&self, partition: u32, replicas: Partition, target: Option<usize>) -> Levelling {
        Levelling {
            term: self.council.term,
            version: self.council.map().version,
            partition,
            replicas,
            target,
            unreadable: Unreadable::Skip,
            tier: Tier::Delete,
        }
    }

    /// Two intact replicas hold all that was committed, so they serve when the third does not come.
    async fn resume_pairs(&self) -> Result<(), Setback> {
        let (map, mut resumed) = (self.council.map(), Vec::new());
        for (partition, replicas) in (0..).zip(&map.partitions) {
            let present: Vec<usize> =
                (0..3).filter(|&position| self.is_present(&replicas[position])).collect();
            let inactive =
                || present.iter().copied().filter(|&position| replicas[position].status == Status::Inactive);
            let addresses =
                inactive().filter_map(|position| Some(&map.member(replicas[position].box_id)?.address));
            let third_is_lost = replicas.iter().any(|replica| replica.status == Status::Blank);
            if present.len() == 2
                && (third_is_lost || self.mender.has_waited(self.mender.config.wait_for_third, addresses))
            {
                resumed.extend(inactive().map(|position| (partition, position, replicas[position])));
            }
        }
        let pairs = resumed.iter().flat_map(|&(partition, ..)| map.partitions[partition as usize]);
        // One of the two may have an old disk with a good stamp, which only the third can put right.
        let thirds = pairs.clone().filter(|it| it.status != Status::Blank && !self.is_present(it));
        self.confirm_absent(thirds.map(|it| it.box_id)).await?;
        // A deposed leader that reaches the third box may still be levelling these two.
        self.council.grace(pairs.filter(|it| self.is_present(it)).map(|it| it.box_id)).await?;
        self.activate_all(resumed).await
    }

    async fn activate_all(&self, mut replicas: Vec<(u32, usize, Replica)>) -> Result<(), Setback> {
        if !replicas.is_empty() {
            // Levelling may have replaced a damaged head.
            self.council.outdate_disks().await?;
            // A box that has lost its chair has missed those stamps.
            replicas.retain(|(.., it)| self.council.chair(it.box_id).is_some());
            let change = |map: &mut Map| {
                replicas.iter().for_each(|&(index, position, it)| activate(map, index, position, it))
            };
            self.council.publish(change).await?;
            self.mender.report.borrow_mut().replicas_joined += replicas.len() as u64;
            tracing::info!(replicas = replicas.len(), "replicas are active");
        }
        Ok(())
    }

    /// Brings inactive replicas level, where all three of their partition are here.
    async fn rejoin(&self) -> Result<(), Setback> {
        let map = self.council.map();
        let job = |(partition, replicas): (u32, &Partition)| {
            let inactive: Vec<usize> =
                (0..3).filter(|&position| replicas[position].status == Status::Inactive).collect();
            let due = !inactive.is_empty() && replicas.iter().all(|replica| self.is_present(replica));
            due.then(|| self.levelling(partition, *replicas, (inactive.len() == 1).then(|| inactive[0])))
        };
        let mut jobs: Vec<_> = (0..).zip(&map.partitions).filter_map(job).collect();
        jobs.sort_by_cached_key(|job| (job.target.is_some(), self.mender.host.random()));
        self.level_and_activate(&jobs, self.mender.config.patience * 2).await
    }

    pub async fn level_and_activate(&self, jobs: &[Levelling], slice: Duration) -> Result<(), Setback> {
        self.council.grace(boxes_of(jobs)).await?;
        let (done, outcome) = self.level(jobs, slice).await;
        let joining = |job: &Levelling| {
            let replicas = job.replicas.into_iter().enumerate().filter(|(_, it)| it.status != Status::Active);
            replicas.map(|(position, replica)| (job.partition, position, replica)).collect::<Vec<_>>()
        };
        let level = done.iter().flat_map(joining).collect();
        self.activate_all(level).await.and(outcome)
    }
}
