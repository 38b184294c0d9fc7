//! Calming the zones whose [alarm](protocol::alarm) has been raised, so that their gets hear two boxes again and their
//! writes take one round. That raises each replica which has missed a write there.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use fabric::Flush;
use futures::future::join_all;
use futures::lock::Mutex;
use futures::{StreamExt, TryStreamExt, stream};
use layout::{ALARM_BYTES, BoxId, Bucket, PartitionId, Scratch, Zones, alarm_in};
use protocol::{Calming, Heard, Replica};
use replica::{Error, Fault, Lease, Step, register};

use crate::jobs::Jobs;
use crate::kit::Kit;
use crate::leader::Leader;
use crate::scrub::{SLOTS_PER_READ, positions};
use crate::setback::Setback;

const PARTITIONS_IN_FLIGHT_MAX: usize = 8;
const BUCKETS_IN_FLIGHT_MAX: usize = 8;
/// What a raise is charged against the scrub's rate: a usual record for each that may be in flight.
const RAISE_BYTES: u64 = (PARTITIONS_IN_FLIGHT_MAX * BUCKETS_IN_FLIGHT_MAX) as u64 * 1024;

pub async fn run(leader: &Leader<'_>, kit: Kit<'_>) -> Setback {
    let due = RefCell::new(BTreeSet::new());
    let (mut bells, mut generations) = (BTreeMap::new(), BTreeMap::new());
    let (mut jobs, mut last) = (Jobs::new(), PartitionId(0));
    let mut reviewed_at = leader.host().now();
    loop {
        // A late write of a deposed leader ends a calm, and rings no bell.
        if leader.host().now() > reviewed_at + leader.config.quiet_rest {
            (reviewed_at, generations) = (leader.host().now(), BTreeMap::new());
        }
        let mut rung = Vec::new();
        {
            let mut listening = std::pin::pin!(async { rung = read_bells(leader).await });
            while jobs.run_until(listening.as_mut()).await.is_some() {}
        }
        rung.retain(|&(box_id, word)| bells.insert(box_id, word) != Some(word));
        for (id, partition) in leader.node.map().each_partition() {
            let generation = partition.membership.generation();
            let has_rung = !partition.on(|box_id| rung.iter().any(|it| it.0 == box_id)).is_empty();
            if generations.insert(id, generation) != Some(generation) || has_rung {
                due.borrow_mut().insert(id);
            }
        }
        let mut beat = std::pin::pin!(leader.next_beat());
        loop {
            while jobs.count() < PARTITIONS_IN_FLIGHT_MAX
                && let Some(id) = take_next(leader, &due, last, |id| jobs.has(id))
            {
                let due = &due;
                last = id;
                jobs.start(id, async move {
                    if calm(leader, kit, id).await.is_err() {
                        leader.host().sleep(leader.config.patience).await;
                        due.borrow_mut().insert(id);
                    }
                });
            }
            if jobs.run_until(beat.as_mut()).await.is_none() {
                break;
            }
        }
    }
}

/// The first partition after `last` that is `due` and can be calmed. One that is always due must not keep the others waiting.
fn take_next(
    leader: &Leader<'_>,
    due: &RefCell<BTreeSet<PartitionId>>,
    last: PartitionId,
    is_under_way: impl Fn(PartitionId) -> bool,
) -> Option<PartitionId> {
    let (era, mut due) = (leader.node.era(), due.borrow_mut());
    let is_ready = |&id: &PartitionId| {
        let partition = era.map.partition(id);
        let prompt = partition.on(|box_id| era.lease(box_id).is_some_and(|lease| lease.is_prompt()));
        prompt == positions() && Calming::is_possible(&partition.membership) && !is_under_way(id)
    };
    let next = due.range(PartitionId(last.0 + 1)..).chain(due.range(..=last)).copied().find(is_ready)?;
    leader.config.calms.then(|| due.take(&next))?
}

/// What the bell says on each box that answers.
async fn read_bells(leader: &Leader<'_>) -> Vec<(BoxId, u64)> {
    let ask = |lease: &Lease| {
        (lease.box_id, lease.link.read(Scratch::of(lease.link.greeting()).bell, 8, Flush::No))
    };
    let asked =
        Vec::from_iter(leader.node.era().leases().filter(|lease| lease.is_prompt()).map(|it| ask(it)));
    let answers = asked.into_iter().map(async |(box_id, bell)| {
        Some((box_id, leader.host().timeout(leader.config.round_every, bell.word()).await?.ok()?))
    });
    join_all(answers).await.into_iter().flatten().collect()
}

/// Calms the zones of a partition. A bucket that is damaged keeps only its own zone alarmed.
async fn calm(leader: &Leader<'_>, kit: Kit<'_>, partition: PartitionId) -> Result<(), Error> {
    let first = Bucket { partition, index: 0 };
    let (zones, calmings) = leader.retry(first).run(read_alarms).await?;
    let (buckets, raising) = (leader.node.map().buckets(partition), &Mutex::new(()));
    let calm_zone = async |(zone, calming)| {
        let indexes = zones.indexes(zone, leader.node.map().buckets(partition));
        for run in indexes.flat_map(|indexes| leader.node.geometry.runs(indexes, SLOTS_PER_READ)) {
            make_even(leader, kit, raising, partition, run).await?;
        }
        leader.retry(first).run(async |step| clear(step, zone, &calming)).await
    };
    // Small zones go side by side, and read as much at once as a large one.
    let at_once = (SLOTS_PER_READ / buckets.div_ceil(zones.count)).max(1);
    let mut calmed = stream::iter(calmings).map(calm_zone).buffer_unordered(at_once as usize);
    let mut outcome = Ok(());
    while let Some(calmed) = calmed.next().await {
        match calmed {
            Ok(()) => {}
            Err(Error::Corrupt) => outcome = Err(Error::Corrupt),
            Err(error) => return Err(error),
        }
    }
    outcome
}

/// The lease and the address of a zone's alarm.
fn alarm_on(step: &Step, position: Replica, zone: u32) -> Result<(&Lease, u64), Fault> {
    let lease = &step.route(position)?.lease;
    Ok((lease, lease.zones.alarm(step.partition().site(position).ok_or(Fault::Silent)?.array, zone)))
}

/// The zones of the step's partition that are not calm.
async fn read_alarms(step: &Step) -> Result<(Zones, Vec<(u32, Calming)>), Fault> {
    step.insist_on(positions());
    let (zones, mut alarms) = (step.route(Replica::A)?.lease.zones, Vec::new());
    for position in Replica::POSITIONS {
        let (lease, address) = alarm_on(step, position, 0)?;
        let asked = lease.link.read(address, zones.count as usize * ALARM_BYTES, Flush::No);
        alarms.push(Vec::from_iter(step.answer(position, &asked).await?.chunks(ALARM_BYTES).map(alarm_in)));
    }
    let begin = |zone: u32| {
        let alarms = std::array::from_fn(|position| alarms[position][zone as usize]);
        Some((zone, Calming::begin(&step.partition().membership, alarms, step.context().host.random())?))
    };
    Ok((zones, (0..zones.count).filter_map(begin).collect()))
}

/// Sees each bucket of a run [even](Heard::is_even). Only one run at a time is `raising`.
async fn make_even(
    leader: &Leader<'_>,
    kit: Kit<'_>,
    raising: &Mutex<()>,
    partition: PartitionId,
    run: Range<u32>,
) -> Result<(), Error> {
    let find_uneven = async |step: &Step| {
        step.insist_on(positions());
        let slots = step.read_slots(positions(), run.len() as u32).await;
        let is_even = |heard: Heard| heard.top().is_some_and(|top| heard.is_even(top));
        let uneven = run.clone().filter(|index| !slots.heard(step, index - run.start).is_some_and(is_even));
        if slots.replicas() == positions() { Ok(Vec::from_iter(uneven)) } else { Err(Fault::Silent) }
    };
    let uneven = leader.retry(Bucket { partition, index: run.start }).run(find_uneven).await?;
    if uneven.is_empty() {
        return Ok(());
    }
    let _turn = raising.lock().await;
    let raise = async |step: &Step| {
        step.insist_on(positions());
        register::raise(step, positions()).await
    };
    let raises = stream::iter(uneven).map(async |index| {
        leader.retry(Bucket { partition, index }).run(raise).await?;
        kit.pay(RAISE_BYTES).await;
        Ok(())
    });
    raises.buffer_unordered(BUCKETS_IN_FLIGHT_MAX).try_collect().await
}

fn clear(step: &Step, zone: u32, calming: &Calming) -> Result<(), Fault> {
    for position in Replica::POSITIONS {
        let Some(word) = calming.cleared(&step.partition().membership, position) else { break };
        let (lease, address) = alarm_on(step, position, zone)?;
        lease.link.write(address + 8, &word.to_le_bytes(), Flush::No);
    }
    Ok(())
}
