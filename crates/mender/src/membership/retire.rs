//! Giving up the guests whose room is needed. [`protocol::retirement`] has the rules.
//!
//! The pair that stays is read and brought level twice. The first time takes long, and holds up no write. The second
//! looks only at slots, for meanwhile each write needs both of the pair.

use futures::{StreamExt, TryStreamExt, stream};
use layout::{Bucket, Map, PartitionId};
use protocol::{Replica, Retiring, Ruling};
use replica::{Error, Fault, Step, register, veto};

use crate::election::leader::Leader;
use crate::jobs::Jobs;
use crate::membership::{handover, vet};
use crate::setback::Setback;
use crate::worker::scrub::{SLOTS_PER_READ, positions};

const PARTITIONS_IN_FLIGHT_MAX: usize = 8;
const BUCKETS_IN_FLIGHT_MAX: usize = 32;

pub async fn run(leader: &Leader<'_>) -> Setback {
    let mut jobs = Jobs::new();
    loop {
        let map = leader.council.map();
        // An earlier leader may have begun some.
        let begun = map.each_partition().filter_map(|(id, it)| Some((id, it.membership.retiring()?)));
        for (id, guest) in begun.chain(leader.unwanted_guests.borrow().clone()) {
            if !jobs.has(id) && jobs.count() < PARTITIONS_IN_FLIGHT_MAX {
                jobs.start(id, retire_or_keep(leader, id, guest));
            }
        }
        jobs.run_until(leader.next_round()).await;
    }
}

async fn retire_or_keep(leader: &Leader<'_>, id: PartitionId, guest: Replica) {
    let Err(setback) = retire(leader, id, guest).await else {
        leader.unwanted_guests.borrow_mut().remove(&id);
        let what = "a box needs the room of a replica that was rebuilt for a missing one; replace that one";
        return tracing::warn!(partition = id.0, "{what}");
    };
    tracing::warn!(partition = id.0, %setback, "a box needs the room of a replica that cannot be spared yet");
    let abandon = |map: &mut Map| {
        let membership = &mut map.partition_mut(id).membership;
        membership.retiring().map(|_| membership.give_up(Replica::Incoming)).is_some()
    };
    // If this fails, the next round finds the retirement.
    let _ = leader.publish(abandon).await;
    leader.host().sleep(leader.config.patience).await;
}

async fn retire(leader: &Leader<'_>, id: PartitionId, guest: Replica) -> Result<(), Setback> {
    let before = leader.council.map().partition(id).membership;
    if before.retiring().is_none() {
        vet::require_whole(leader, id, positions().without(guest)).await?;
        let begin = |map: &mut Map| {
            let is_unwanted = leader.unwanted_guests.borrow().get(&id) == Some(&guest);
            let membership = &mut map.partition_mut(id).membership;
            // A replica that has restarted since may have come back with less.
            let is_due =
                is_unwanted && membership.generation() == before.generation() && membership.can_retire();
            is_due.then(|| membership.begin_retirement(guest)).is_some()
        };
        leader.publish(begin).await?;
    }
    for vetoes in 1.. {
        let retiring = await_fences(leader, id).await?;
        level(leader, id, retiring).await?;
        // This comes last, for from now on no server can do without one of the pair.
        let ask = async |step: &Step| {
            if !retiring.holds_in(&step.partition().membership) {
                return Ok(false);
            }
            // An image from before they were level would pass for a whole replica.
            step.insist_on(retiring.pair());
            register::secure_boxes(step, retiring.pair()).await?;
            Ok(veto::obtain(step, Ruling::Consent).await?.is_some())
        };
        if leader.retry(Bucket { partition: id, index: 0 }).run(ask).await? {
            return end(leader, id, retiring).await;
        }
        handover::repeat_pass(leader, id, retiring.pass(), vetoes).await?;
    }
    Ok(())
}

async fn await_fences(leader: &Leader<'_>, id: PartitionId) -> Result<Retiring, Setback> {
    loop {
        let (next_round, map) = (leader.next_round(), leader.node.map());
        let partition = map.partition(id);
        if partition.membership.retiring().is_none() || leader.present(partition) != positions() {
            return Err(Setback::Changed("its partition has changed, or lacks a box"));
        }
        match Retiring::shown_by(&partition.membership) {
            Some(retiring) => return Ok(retiring),
            None => next_round.await,
        }
    }
}

/// Ends well once each bucket has been [level](Retiring::is_level).
async fn level(leader: &Leader<'_>, partition: PartitionId, retiring: Retiring) -> Result<(), Error> {
    let buckets = leader.node.map().buckets(partition);
    let raise = async |step: &Step| {
        let is_whole = vet::is_whole(step, retiring.pair()).await?;
        if is_whole && !step.judge(|heard| retiring.is_level(heard)) {
            Err(Fault::Raced)
        } else {
            Ok(is_whole)
        }
    };
    for first in (0..buckets).step_by(SLOTS_PER_READ as usize) {
        let (bucket, count) =
            (|offset| Bucket { partition, index: first + offset }, SLOTS_PER_READ.min(buckets - first));
        let survey = async |step: &Step| {
            step.insist_on(positions());
            let slots = step.read_slots(positions(), count).await;
            (slots.replicas() == positions()).then_some(()).ok_or(Fault::Silent)?;
            let is_level = |offset| slots.heard(step, offset).is_some_and(|it| retiring.is_level(&it));
            Ok(Vec::from_iter((0..count).filter(|&offset| !is_level(offset))))
        };
        let uneven = leader.retry(bucket(0)).run(survey).await?;
        let raises = stream::iter(uneven).map(async |offset| {
            leader.retry(bucket(offset)).run(raise).await?.then_some(()).ok_or(Error::Corrupt)
        });
        raises.buffer_unordered(BUCKETS_IN_FLIGHT_MAX).try_collect::<()>().await?;
    }
    Ok(())
}

async fn end(leader: &Leader<'_>, id: PartitionId, retiring: Retiring) -> Result<(), Setback> {
    // A box that loses power says no goodbye, so only asking shows that the pair is present.
    leader.council.confirm().await?;
    let mut has_ended = false;
    let end = |map: &mut Map| {
        let partition = map.partition_mut(id);
        has_ended =
            leader.present(partition).includes(retiring.pair()) && retiring.end(&mut partition.membership);
        has_ended
    };
    leader.publish(end).await?;
    has_ended.then_some(()).ok_or(Setback::Changed("another box of its partition has gone"))
}
