//! Before a restarted replica is [believed](protocol::Belief) without the third, it gets that one's commit notes.
//!
//! Its medium may have lost a write and its note, and the restart has wiped the copy. A third box that is only too slow
//! for a session or a step is not out, and has the last trace. Once the note is back, calls wait for that box.

use fabric::{Flush, Link};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use layout::{BoxId, Bucket, Map, NOTE_BYTES, Partition, PartitionId, Scratch};
use protocol::{Kin, ReplicaSet};
use replica::{Step, recover};

use crate::admin::visit;
use crate::boxes::session::Identity;
use crate::election::leader::Leader;
use crate::jobs::Jobs;
use crate::setback::Setback;
use crate::worker::scrub::{SLOTS_PER_READ, positions};

/// The box is slow to answer, so each round trip must bring much.
const READS_IN_FLIGHT_MAX: usize = 256;

pub async fn run(leader: &Leader<'_>) -> Setback {
    let mut jobs = Jobs::new();
    loop {
        let (next_round, map) = (leader.next_round(), leader.node.map());
        for (id, partition) in map.each_partition() {
            if let Some(box_id) = awaited(leader, id, partition).filter(|&it| !jobs.has(it)) {
                jobs.start(box_id, ask(leader, box_id));
            }
        }
        jobs.run_until(next_round).await;
    }
}

/// The box of the third replica, if two may have to serve without it, and it has not been asked in this generation.
pub fn awaited(leader: &Leader, id: PartitionId, partition: &Partition) -> Option<BoxId> {
    let membership = &partition.membership;
    let is_asked = leader.thirds_asked.borrow().get(&id) == Some(&membership.generation());
    if membership.members() == membership.active() || !membership.trusted().is_empty() || is_asked {
        return None;
    }
    let map = leader.council.map();
    let is_absent = |member: &layout::Member| {
        leader.memory.has_been_absent(&member.address, Default::default(), Default::default())
    };
    let is_too_slow = |box_id| match leader.council.session(box_id) {
        Some(_) => leader.slow_since.borrow().contains_key(&box_id),
        None => map.member(box_id).is_some_and(is_absent),
    };
    let third = (partition.on(is_too_slow) & positions() & membership.members()).iter().next()?;
    let pair = (leader.present(partition) & positions()).without(third);
    (pair.len() == 2 && !membership.active().includes(pair)).then_some(partition.site(third)?.box_id)
}

async fn ask(leader: &Leader<'_>, box_id: BoxId) {
    let map = leader.node.map();
    let due = map.each_partition().filter(|&(id, it)| awaited(leader, id, it) == Some(box_id));
    let due = Vec::from_iter(due.map(|(id, _)| id));
    match hand_over(leader, &map, box_id, &due).await {
        Some(Err(_)) => leader.next_beat().await,
        // If it has fallen silent, it is out.
        Some(Ok(())) | None => {
            let generations = due.into_iter().map(|id| (id, map.partition(id).membership.generation()));
            leader.thirds_asked.borrow_mut().extend(generations);
            leader.changed.raise();
        }
    }
}

/// `None` if the box is out, or its disk tells nothing of this history. An error is one of the other two boxes.
async fn hand_over(
    leader: &Leader<'_>,
    map: &Map,
    box_id: BoxId,
    partitions: &[PartitionId],
) -> Option<Result<(), replica::Error>> {
    let (host, patience) = (leader.host(), leader.config.patience);
    let link = host.timeout(patience, host.connect(&map.member(box_id)?.address)).await?.ok()?;
    let work = async {
        let found = Identity::read(&link).await?;
        let is_own = found.kin_of(map) == Kin::Own
            && found.label.as_ref().is_ok_and(|it| it.map.pool() == map.pool() && it.box_id == box_id)
            && !found.is_disowned_by(map);
        Ok(if is_own { copy(leader, map, box_id, &link, partitions).await } else { None })
    };
    // The work on the other boxes must not pass for this one's silence.
    let silence = async {
        let probe = || link.read(Scratch::of(link.greeting()).epoch, 8, Flush::No);
        while let Some(Ok(_)) = host.unless_silent(&link, patience, probe()).await {
            leader.next_beat().await;
        }
    };
    futures::select_biased! {
        outcome = visit(host, &link, work).fuse() => outcome.ok()?,
        () = silence.fuse() => None,
    }
}

async fn copy(
    leader: &Leader<'_>,
    map: &Map,
    box_id: BoxId,
    link: &Link,
    partitions: &[PartitionId],
) -> Option<Result<(), replica::Error>> {
    let plan = map.geometry.plan(link.greeting().region_bytes)?;
    let sites = map.replicas_on(box_id).filter(|(id, ..)| partitions.contains(id));
    let runs = sites.flat_map(|site| {
        map.geometry.runs(0..map.buckets(site.0), SLOTS_PER_READ).map(move |run| (site, run))
    });
    let copies = stream::iter(runs).map(async |((partition, third, site), run)| {
        let notes = link.read(plan.note(site.array, run.start), run.len() * NOTE_BYTES, Flush::Yes);
        let notes = notes.await.map_err(|_| None)?;
        let pair: ReplicaSet = positions().without(third);
        let take = async |step: &Step| recover::take_notes(step, pair, &notes).await;
        leader.retry(Bucket { partition, index: run.start }).run(take).await.map_err(Some)
    });
    match copies.buffer_unordered(READS_IN_FLIGHT_MAX).try_collect().await {
        Ok(()) => Some(Ok(())),
        Err(error) => error.map(Err),
    }
}
