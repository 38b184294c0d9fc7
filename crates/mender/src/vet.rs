//! Before an old disk is formatted, the other two replicas of each of its buckets are read. If one of those is
//! damaged, the old disk may hold the last copy of a write, and is left as it is.

use futures::{StreamExt, TryStreamExt, stream};
use layout::{BoxId, Bucket, PartitionId};
use protocol::Replica;
use replica::{Error, Fault, Step};

use crate::jobs::Jobs;
use crate::leader::Leader;
use crate::scrub::{positions, read_run};
use crate::session::Standing;
use crate::setback::Setback;

const PARTITIONS_IN_FLIGHT_MAX: usize = 8;
const BUCKETS_IN_FLIGHT_MAX: usize = 32;

pub async fn run(leader: &Leader<'_>) -> Setback {
    let mut jobs = Jobs::new();
    loop {
        for (box_id, session) in leader.council.sessions() {
            if session.standing.get() == Standing::Unbelieved && !session.vetted.get() && !jobs.has(box_id) {
                jobs.start(box_id, async move {
                    match vet(leader, box_id).await {
                        Ok(()) => session.vetted.set(true),
                        Err(Error::Corrupt) => {
                            let advice =
                                "bring back its newer disk, or give it up with `ppool replace-box --lost`";
                            tracing::error!(
                                session.address,
                                "an old disk may have what is damaged elsewhere; {advice}"
                            );
                            leader.host().sleep(leader.config.scrub_rest + leader.config.patience).await;
                        }
                        Err(_) => leader.host().sleep(leader.config.round_every).await,
                    }
                });
            }
        }
        jobs.run_until(leader.next_round()).await;
    }
}

async fn vet(leader: &Leader<'_>, box_id: BoxId) -> Result<(), Error> {
    let map = leader.node.map();
    let can_spare =
        |(id, replica, _)| map.partition(id).membership.can_spare(replica, leader.present(map.partition(id)));
    if !map.replicas_on(box_id).all(can_spare) {
        return Err(Error::Unavailable);
    }
    let partitions =
        stream::iter(map.replicas_on(box_id)).map(|(id, replica, _)| vet_partition(leader, id, replica));
    partitions.buffer_unordered(PARTITIONS_IN_FLIGHT_MAX).try_collect::<()>().await?;
    leader.changed.raise();
    Ok(())
}

async fn vet_partition(leader: &Leader<'_>, partition: PartitionId, old: Replica) -> Result<(), Error> {
    let mut cursor = Bucket { partition, index: 0 };
    loop {
        let (rows, next) =
            read_run(&leader.node, cursor, positions().without(old), leader.config.timeout).await;
        let verdicts = stream::iter(rows?).map(|row| leader.retry(row.bucket).run(is_whole));
        let all_whole = verdicts.buffer_unordered(BUCKETS_IN_FLIGHT_MAX).try_all(async |whole| whole).await?;
        if !all_whole {
            return Err(Error::Corrupt);
        }
        if next.index == 0 {
            return Ok(());
        }
        cursor = next;
    }
}

/// Whether a quorum is sound, and every value of its latest state can be read.
async fn is_whole(step: &Step) -> Result<bool, Fault> {
    let read_all = async {
        step.insist_on(step.reachable());
        step.hear_all().await;
        let sound = step.heard().sound();
        sound.iter().for_each(|replica| step.ask_record(replica, false));
        for replica in sound.iter() {
            step.record(replica, false).await?;
        }
        let (holder, record) = step.record_at(step.heard().latest()?, true).await?;
        step.fetch(holder, &record.header.state.entries, None).await
    };
    match read_all.await {
        Err(_) if !step.heard().damaged().is_empty() => Ok(false),
        outcome => outcome.map(|()| true),
    }
}
