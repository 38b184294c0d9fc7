//! Before an old disk is formatted, each of its buckets must be whole on both other replicas. One that lags is raised
//! first. If one is damaged, the old disk may hold the last copy of a write, and is left as it is.
//!
//! A partition's vetting ends with its generation, because a replica that restarts may come back with less.

use futures::{StreamExt, TryStreamExt, stream};
use layout::{BoxId, Bucket, Map, PartitionId, Tier};
use protocol::{Replica, ReplicaSet};
use replica::{Error, Fault, Step, recover, register};

use crate::boxes::session::{Session, Standing};
use crate::election::leader::Leader;
use crate::election::surpass;
use crate::jobs::Jobs;
use crate::setback::Setback;
use crate::worker::scrub::{positions, read_run};

const PARTITIONS_IN_FLIGHT_MAX: usize = 8;
const BUCKETS_IN_FLIGHT_MAX: usize = 32;

pub async fn run(leader: &Leader<'_>) -> Setback {
    let mut jobs = Jobs::new();
    loop {
        for (box_id, session) in leader.council.sessions() {
            if session.standing.get() == Standing::Unbelieved && !jobs.has(box_id) {
                jobs.start(box_id, async move {
                    if session.is_deferred.get()
                        && matches!(surpass::compare(&leader.council, box_id, &session).await, Ok(false))
                    {
                        let advice = "start their third box, or stop this one and give both up with `ppool salvage --lost`";
                        tracing::error!(
                            session.address,
                            "a disk from before a doubling has keys that the other replica lacks; {advice}"
                        );
                        leader.host().sleep(leader.config.timeout).await;
                    }
                    if vet(leader, box_id, &session).await == Err(Error::Corrupt) {
                        let advice =
                            "bring back its newer disk, run `ppool trust-disk` for it, start it on an empty file, or give it up with `ppool replace-box --lost`";
                        tracing::error!(
                            session.address,
                            "an old disk may have what is damaged elsewhere; {advice}"
                        );
                        leader.host().sleep(leader.config.scrub_rest + leader.config.patience).await;
                    }
                    leader.host().sleep(leader.config.round_every).await;
                });
            }
        }
        jobs.run_until(leader.next_round()).await;
    }
}

/// A partition of which formatting a box may erase a copy.
#[derive(Clone, Copy)]
pub struct Stake {
    pub id: PartitionId,
    /// `None` if the map no longer places the partition on the box.
    pub replica: Option<Replica>,
}

impl Stake {
    /// Whether the map has enough other replicas among those that are `present`.
    pub fn can_spare(self, map: &Map, present: ReplicaSet) -> bool {
        let membership = &map.partition(self.id).membership;
        match self.replica {
            Some(replica) => membership.can_spare(replica, present),
            None => (membership.active() & present).len() >= 2,
        }
    }
}

/// What the map places on a box, and what else its disk holds.
pub fn stakes(map: &Map, box_id: BoxId, session: &Session) -> Vec<Stake> {
    let placed = map.replicas_on(box_id).map(|(id, replica, _)| Stake { id, replica: Some(replica) });
    let former = session.former_partitions(map, box_id).into_iter().map(|id| Stake { id, replica: None });
    placed.chain(former).collect()
}

/// Vets those partitions of a box that have not been vetted in their generation.
async fn vet(leader: &Leader<'_>, box_id: BoxId, session: &Session) -> Result<(), Error> {
    let map = leader.node.map();
    let mut due = stakes(&map, box_id, session);
    if !due.iter().all(|stake| stake.can_spare(&map, leader.present(map.partition(stake.id)))) {
        // A replica that is away may never come back.
        session.vetted.take();
        return Err(Error::Unavailable);
    }
    due.retain(|stake| !session.is_vetted(&map, stake.id));
    let partitions = stream::iter(&due).map(|&stake| vet_partition(leader, &map, session, stake));
    partitions.buffer_unordered(PARTITIONS_IN_FLIGHT_MAX).try_collect::<()>().await?;
    if !due.is_empty() {
        leader.changed.raise();
    }
    Ok(())
}

async fn vet_partition(
    leader: &Leader<'_>,
    map: &Map,
    session: &Session,
    Stake { id: partition, replica }: Stake,
) -> Result<(), Error> {
    let membership = &map.partition(partition).membership;
    let others = match replica {
        Some(old) => (membership.active() & positions()).without(old),
        None => membership.active() & leader.present(map.partition(partition)),
    };
    if replica.is_none() && others.len() < 2 {
        return Err(Error::Unavailable);
    }
    require_whole(leader, partition, others).await?;
    session.vetted.borrow_mut().insert(partition, membership.generation());
    Ok(())
}

/// Ends well once each bucket of the partition has been [whole](is_whole) on `others`.
pub async fn require_whole(
    leader: &Leader<'_>,
    partition: PartitionId,
    others: ReplicaSet,
) -> Result<(), Error> {
    let vet_bucket = async |bucket| {
        let attempt = async |step: &Step| {
            let is_whole = is_whole(step, others).await;
            recover::quarantine_if_behind_note(step).await?;
            if (step.heard().quarantined() & others).is_empty() { is_whole } else { Ok(false) }
        };
        let is_whole = leader.retry(bucket).run(attempt).await?;
        is_whole.then_some(()).ok_or(Error::Corrupt)
    };
    let mut cursor = Bucket { partition, index: 0 };
    loop {
        let (rows, next) = read_run(&leader.node, cursor, others, leader.config.timeout).await;
        let verdicts = stream::iter(rows?).map(|row| vet_bucket(row.bucket));
        verdicts.buffer_unordered(BUCKETS_IN_FLIGHT_MAX).try_collect::<()>().await?;
        if next.index == 0 {
            return Ok(());
        }
        cursor = next;
    }
}

/// Brings each of `others` up to the latest state. Returns whether each then has every value of it sound.
pub async fn is_whole(step: &Step, others: ReplicaSet) -> Result<bool, Fault> {
    let level_and_read = async {
        step.insist_on(step.reachable());
        step.hear_all().await;
        register::raise(step, others, Tier::Repair).await?;
        others.iter().for_each(|replica| step.ask_record(replica, true));
        for replica in others.iter() {
            step.summary(replica).ok_or(Fault::Silent)?;
            let record = step.record(replica, true).await?;
            if !step.read_blobs(replica, &record.header.state.entries, None).await?.is_empty() {
                return Ok(false);
            }
        }
        Ok(true)
    };
    match level_and_read.await {
        Err(_) if !step.heard().damaged().is_empty() => Ok(false),
        outcome => outcome,
    }
}
