//! The end of a move gives up the old replica, which may have the last sound copy of a write. So the new replica is
//! read back first, and the old array is freed only once nothing depends on it. A server may also have done without the new
//! replica, so the boxes are asked for their consent.

use std::cell::RefCell;
use std::collections::BTreeMap;

use fabric::Flush;
use futures::{StreamExt, TryStreamExt, stream};
use layout::{Array, Bucket, Geometry, Map, Owner, Partition, PartitionId, Plan, SLOT_BYTES, Site, Slot};
use protocol::{CaughtUp, Generation, Rank, Replica, Ruling};
use replica::{Error, Step, register, veto};

use crate::boxes::session::Session;
use crate::election::leader::{Handover, Leader};
use crate::jobs::Jobs;
use crate::membership::vet::is_whole;
use crate::setback::Setback;
use crate::worker::scrub::{Row, SLOTS_PER_READ, read_run};

const BUCKETS_IN_FLIGHT_MAX: usize = 32;
/// A server that reaches too few boxes would veto every pass. So after this many, the consent comes before the pass.
/// That server is then refused, as it will be once the move has ended.
const VETOED_PASSES_MAX: u32 = 3;

/// For each partition: its latest incoming replica that has met a veto, and how many of its passes have.
type Vetoed = RefCell<BTreeMap<PartitionId, (Site, u32)>>;

/// An old replica that is out helps nobody, and the partition is short of one until the move ends.
fn old_one_if_present(leader: &Leader, partition: &Partition) -> Option<Replica> {
    Some(partition.membership.moving()?.position).filter(|&old| leader.present(partition).contains(old))
}

/// Whether an incoming replica that has caught up may take over. If not, this asks to make it ready.
pub fn is_ready(leader: &Leader, id: PartitionId, partition: &Partition, proof: &CaughtUp) -> bool {
    // The proof may be of an earlier pass, and then the consent and the reading back would come before this one.
    let holds = proof.clone().activate(&mut { partition.membership });
    let Some(pass) = partition.membership.pass().filter(|_| holds) else { return false };
    let before = leader.handovers.borrow_mut().remove(&id);
    if let Some(Handover::Ready { generation, is_read_back }) = before
        && generation == partition.membership.generation()
        && (is_read_back || old_one_if_present(leader, partition).is_none())
    {
        return true;
    }
    leader.handovers.borrow_mut().insert(id, Handover::Due { pass });
    if before != Some(Handover::Due { pass }) {
        leader.changed.raise();
    }
    false
}

pub async fn run(leader: &Leader<'_>) -> Setback {
    let vetoed = Vetoed::default();
    let mut jobs = Jobs::new();
    loop {
        let handovers = leader.handovers.borrow().clone();
        for (id, handover) in handovers {
            if let Handover::Due { pass } = handover
                && !jobs.has(id)
            {
                jobs.start(id, make_ready(leader, &vetoed, id, pass));
            }
        }
        jobs.run_until(leader.next_round()).await;
    }
}

/// Damage that it finds is reported like any other, and the move waits until the scrub has mended it.
async fn make_ready(leader: &Leader<'_>, vetoed: &Vetoed, id: PartitionId, pass: Generation) {
    let map = leader.node.map();
    let partition = map.partition(id);
    let Some(site) = partition.site(Replica::Incoming).filter(|_| partition.membership.pass() == Some(pass))
    else {
        leader.handovers.borrow_mut().remove(&id);
        return;
    };
    let old = old_one_if_present(leader, partition);
    let has_consent = async {
        if let Some(old) = old {
            read_sole_copies(leader, id, old).await?;
        }
        // This comes last, for from now on no server can do without the new replica.
        let ask = async |step: &Step| match step.partition().membership.pass() == Some(pass) {
            true => {
                // An image from before it had caught up would pass for a whole replica.
                step.insist_on(Replica::Incoming.into());
                register::secure_boxes(step, Replica::Incoming.into()).await?;
                Ok(veto::obtain(step, Ruling::Consent).await?.is_some())
            }
            false => Ok(false),
        };
        leader.retry(Bucket { partition: id, index: 0 }).run(ask).await
    };
    match has_consent.await {
        Ok(true) => {
            let ready = Handover::Ready {
                generation: partition.membership.generation(),
                is_read_back: old.is_some(),
            };
            leader.handovers.borrow_mut().insert(id, ready);
            leader.waiting.borrow_mut().remove(&(id, Replica::Incoming));
            leader.changed.raise();
            return;
        }
        Ok(false) => {
            let passes = vetoed.borrow().get(&id).filter(|it| it.0 == site).map_or(0, |it| it.1) + 1;
            vetoed.borrow_mut().insert(id, (site, passes));
            // If this fails, the veto is met again.
            let _ = repeat_pass(leader, id, pass, passes).await;
        }
        Err(Error::Corrupt) => _ = leader.waiting.borrow_mut().insert((id, Replica::Incoming)),
        Err(Error::Full) => _ = leader.overflowed.borrow_mut().insert(site.box_id, leader.host().now()),
        Err(Error::Unavailable | Error::Reclaiming) => {}
    }
    leader.handovers.borrow_mut().remove(&id);
    leader.host().sleep(leader.config.round_every).await;
}

/// Begins the pass after one that has been vetoed, as so many `passes` of that move now have.
pub async fn repeat_pass(
    leader: &Leader<'_>,
    id: PartitionId,
    pass: Generation,
    passes: u32,
) -> Result<(), Setback> {
    if passes >= VETOED_PASSES_MAX {
        let forestall = async |step: &Step| match step.partition().membership.pass() == Some(pass) {
            true => veto::forestall(step).await,
            false => Ok(()),
        };
        // If this fails, the next pass may be vetoed too.
        let _ = leader.retry(Bucket { partition: id, index: 0 }).run(forestall).await;
    }
    let repeat = |map: &mut Map| {
        let membership = &mut map.partition_mut(id).membership;
        (membership.pass() == Some(pass)).then(|| membership.repeat_pass()).is_some()
    };
    leader.publish(repeat).await
}

/// Reads the incoming replica's values in each bucket whose state on `old` is not on both other replicas too.
async fn read_sole_copies(leader: &Leader<'_>, partition: PartitionId, old: Replica) -> Result<(), Error> {
    let geometry = &leader.node.geometry;
    let matters = |row: &Row| {
        let own = row.slots.iter().find(|&&(replica, _)| replica == old);
        let rank = own.and_then(|(_, slot)| slot.summary(geometry, row.bucket)).map(|it| it.rank());
        rank.is_none_or(|rank| holders(geometry, row, rank) < 3)
    };
    let read = async |bucket| {
        let attempt =
            async |step: &Step| is_whole(step, step.group().members() & Replica::Incoming.into()).await;
        leader.retry(bucket).run(attempt).await?.then_some(()).ok_or(Error::Corrupt)
    };
    let mut cursor = Bucket { partition, index: 0 };
    loop {
        let (rows, next) = read_run(&leader.node, cursor, old.into(), leader.config.timeout).await;
        let reads = stream::iter(rows?.into_iter().filter(matters)).map(|row| read(row.bucket));
        reads.buffer_unordered(BUCKETS_IN_FLIGHT_MAX).try_collect::<()>().await?;
        if next.index == 0 {
            return Ok(());
        }
        cursor = next;
    }
}

/// How many slots of a row show `rank`, or a later one.
fn holders(geometry: &Geometry, row: &Row, rank: Rank) -> usize {
    let summaries = row.slots.iter().filter_map(|(_, slot)| slot.summary(geometry, row.bucket));
    summaries.filter(|summary| summary.rank() >= rank).count()
}

/// Whether an array that the map no longer names shows a state which no replica does, in a bucket where one is out or
/// damaged. If all three are sound, that state was never committed.
///
/// After a [fork](protocol::Fork) only two are left, and the third may have no other array to be rebuilt in. Its states from
/// before the fork have been given up, so they count only where the two are not whole.
pub async fn is_evidence(
    leader: &Leader<'_>,
    session: &Session,
    plan: &Plan,
    array: Array,
    Owner { partition, .. }: Owner,
) -> Result<bool, Setback> {
    let geometry = &plan.geometry;
    // With fewer than two replicas left, an operator has given up all others.
    let map = leader.node.map();
    if map.partitions.get(partition.0 as usize).is_none_or(|it| it.membership.place_for_blank().is_some()) {
        return Ok(false);
    }
    let own_buckets = geometry.buckets_at(meta::sweep::level(&session.link, plan).await?);
    for run in geometry.runs(0..own_buckets.min(leader.node.map().buckets(partition)), SLOTS_PER_READ) {
        let bytes =
            session.link.read(plan.slot(array, run.start), run.len() * SLOT_BYTES, Flush::Yes).await?;
        let shown = |(index, bytes)| {
            let bucket = Bucket { partition, index };
            let rank = Slot::from_bytes(bytes).remains(geometry, bucket).shown_rank()?;
            (rank != Rank::default()).then_some((bucket, rank))
        };
        let mut shown = Vec::from_iter(run.clone().zip(bytes.chunks(SLOT_BYTES)).filter_map(shown));
        let Partition { membership, floor, .. } = *leader.node.map().partition(partition);
        let pair = membership.members().without(Replica::Incoming);
        let given_up = shown.extract_if(.., |&mut (_, rank)| pair.len() == 2 && !floor.is_under(rank));
        let is_needed = async |(bucket, _)| {
            leader.retry(bucket).run(async |step| is_whole(step, pair).await).await != Ok(true)
        };
        if stream::iter(given_up)
            .map(is_needed)
            .buffer_unordered(BUCKETS_IN_FLIGHT_MAX)
            .any(async |it| it)
            .await
        {
            return Ok(true);
        }
        if shown.is_empty() {
            continue;
        }
        let first = Bucket { partition, index: run.start };
        let (Ok(rows), _) = read_run(&leader.node, first, Default::default(), leader.config.timeout).await
        else {
            return Ok(true);
        };
        let present = leader.present(leader.node.map().partition(partition)).without(Replica::Incoming);
        let seems_alone = |&(bucket, rank): &(Bucket, Rank)| match rows
            .binary_search_by_key(&bucket, |row| row.bucket)
        {
            Ok(at) => {
                holders(geometry, &rows[at], rank) == 0 && holders(geometry, &rows[at], Rank::default()) < 3
            }
            // No replica that has answered has ever been written there.
            Err(_) => present.len() < 3,
        };
        // A sound slot may have no summary, as when its rank does not fit in one. Only its record shows that.
        let are_all_sound = async |step: &Step| {
            step.insist_on(step.reachable());
            step.hear_all().await;
            Ok(present.len() == 3 && present.iter().all(|replica| step.summary(replica).is_some()))
        };
        for (bucket, _) in shown.into_iter().filter(seems_alone) {
            if leader.retry(bucket).run(are_all_sound).await != Ok(true) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}
