//! Doubling the index when most of its buckets hold a key, or one is nearly full. [`protocol::growth`] has the rules.
//!
//! Every box first makes room for the next level ([`widen`]). Then a few partitions at a time are split ([`bear`]). All that
//! this duty knows is in the map, so the next leader goes on where it stopped.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::pin::pin;

use fabric::Flush;
use futures::future::{Either, join_all, select, try_join_all};
use futures::{StreamExt, stream};
use layout::{BoxId, Bucket, LevelLimit, Map, Partition, PartitionId, Scratch};
use replica::{Fault, Step};

use crate::election::leader::Leader;
use crate::growth::spare_slots;
use crate::growth::widen::{keep_level_words, require_room, splits_that_fit, widen};
use crate::setback::Setback;
use crate::worker::bear::{self, Brood};
use crate::worker::cap::{Debt, Work, is_capped};
use crate::worker::scrub::positions;

/// A call that needs an unborn child waits for its birth. So only about this many are unborn at a time.
const CHILDREN_AT_ONCE: u32 = 256 << 10;
/// The leader checks this many partitions' children at a time.
const PARTITIONS_AT_ONCE: usize = 4;
/// The index is judged by this many slots in each of this many partitions.
const SAMPLED_SLOTS: u32 = 128;
const SAMPLED_PARTITIONS: usize = 4;
/// The rest after a look that finds nothing to do, or after a setback.
const REST_ROUNDS: u32 = 5;

/// The share of the operator's cap for a doubling that a writer or an import waits for.
const UNCAPPED: f64 = 1e12;

const NO_ROOM: Setback = Setback::Changed(
    "a box has too little room to split buckets; check that a meta is running, or add a box",
);

pub async fn run(leader: &Leader<'_>) -> Setback {
    let mut said = String::new();
    // The last stir before a round that found nothing to do.
    let mut done_after = None;
    loop {
        // Only a write can make the index crowded. But a mender that has stood still may have slept through a stir.
        while done_after == Some(leader.stirred_at.get()) && leader.is_quiet() {
            keep_level_words(leader, &leader.council.map()).await;
            leader.next_beat().await;
        }
        let stirred_at = leader.stirred_at.get();
        let outcome = round(leader).await;
        done_after = matches!(outcome, Ok(false)).then_some(stirred_at);
        match outcome {
            Ok(true) => continue,
            Ok(false) => said.clear(),
            Err(setback) if std::mem::replace(&mut said, setback.to_string()) == said => {}
            Err(setback) => tracing::warn!(%setback, "the index cannot grow for now"),
        }
        leader.host().sleep_to_beat(leader.config.round_every * REST_ROUNDS).await;
    }
}

/// Returns whether it did anything.
async fn round(leader: &Leader<'_>) -> Result<bool, Setback> {
    let map = leader.council.map();
    let level = map.level();
    keep_level_words(leader, &map).await;
    // A box that is new, or was away, can take no replica until it has the pool's level.
    let widened = widen_all(leader, level).await;
    if split_some(leader, level).await? {
        return Ok(true);
    }
    widened?;
    if level >= leader.config.levels_max
        || !(level_wanted(leader, &map).await > level.into()
            || (is_crowded(leader, &map).await? && !is_room_promised(leader, &map).await?))
    {
        return Ok(false);
    }
    // No box gives up space for a level that another could not follow.
    try_join_all(narrow(leader, level + 1).into_iter().map(|it| require_room(leader, it, level + 1))).await?;
    widen_all(leader, level + 1).await?;
    split_some(leader, level + 1).await
}

/// The boxes that serve, and are below `level`.
fn narrow(leader: &Leader, level: u8) -> Vec<BoxId> {
    let map = leader.council.map();
    let below = map.members().filter(|(_, member)| member.level < level).map(|(box_id, _)| box_id);
    below.filter(|&box_id| leader.council.serving(box_id).is_some()).collect()
}

async fn widen_all(leader: &Leader<'_>, level: u8) -> Result<(), Setback> {
    join_all(narrow(leader, level).into_iter().map(|it| widen(leader, it, level))).await.into_iter().collect()
}

/// Widens the boxes that come during `splits`, which may be waiting for the very room that they bring.
async fn widen_meanwhile<T>(leader: &Leader<'_>, level: u8, splits: impl Future<Output = T>) -> T {
    let mut splits = pin!(splits);
    loop {
        if let Some(outcome) =
            leader.host().timeout(leader.config.round_every * REST_ROUNDS, &mut splits).await
        {
            return outcome;
        }
        // The next round reports a failure.
        if let Either::Left((outcome, widening)) = select(&mut splits, pin!(widen_all(leader, level))).await {
            // It may be amid a change of the map.
            let _ = widening.await;
            return outcome;
        }
    }
}

/// One word of each box that answers.
async fn read_words(leader: &Leader<'_>, map: &Map, address: fn(Scratch) -> u64) -> Vec<u64> {
    let ask = async |(box_id, _)| {
        let link = &leader.council.serving(box_id)?.link;
        let read = link.read(address(Scratch::of(link.greeting())), 8, Flush::No).word();
        leader.host().timeout(leader.config.patience, read).await?.ok()
    };
    join_all(map.members().map(ask)).await.into_iter().flatten().collect()
}

/// Large tags can fill one bucket while most others are empty, and only its writers see that. One box alone is not believed.
async fn level_wanted(leader: &Leader<'_>, map: &Map) -> u64 {
    let mut levels = read_words(leader, map, |scratch| scratch.level_wanted).await;
    levels.sort_unstable();
    levels.into_iter().nth_back(1).unwrap_or(0)
}

/// Whether an import may need the room that the next level would take. The boxes look half empty until it has ended.
async fn is_room_promised(leader: &Leader<'_>, map: &Map) -> Result<bool, Setback> {
    let Some(grace) = leader.config.import_grace else { return Ok(false) };
    let limits =
        read_words(leader, map, |_| LevelLimit::ADDRESS).await.into_iter().filter_map(LevelLimit::from_word);
    let now_ms = leader.node.context.clock.now().unix_ms();
    let recent = limits.filter(|limit| u128::from(now_ms.abs_diff(limit.said_at_ms)) < grace.as_millis());
    // A box that was out has missed the later ones.
    Ok(recent.max_by_key(|it| (it.said_at_ms, it.level)).is_some_and(|limit| limit.level <= map.level()))
}

/// Whether so many buckets hold a key that calls often read a neighbour's record too. The keys of one tag count as
/// one, because no split parts them.
async fn is_crowded(leader: &Leader<'_>, map: &Map) -> Result<bool, Setback> {
    let level = map.level();
    let is_grown = |(_, it): &(_, &Partition)| it.growth.level() == level && !it.growth.is_splitting();
    let grown: Vec<_> = map.each_partition().filter(is_grown).map(|(id, _)| id).collect();
    let buckets = map.geometry.buckets_at(level);
    let count = SAMPLED_SLOTS.min(buckets);
    let count_occupied = async |step: &Step| {
        let one = step.willing() & step.group().active();
        let slots = step.read_slots(one.iter().next().ok_or(Fault::Silent)?.into(), count).await;
        let is_occupied = |&offset: &u32| {
            let bucket = Bucket { index: step.bucket.index + offset, ..step.bucket };
            let mut summaries =
                slots.at(offset).filter_map(|(_, slot)| slot.summary(step.geometry(), bucket));
            summaries.any(|summary| summary.subject.is_some())
        };
        Ok((0..count).filter(is_occupied).count())
    };
    let sample = |_| {
        let [which, index] =
            [grown.len() as u64, (buckets - count + 1).into()].map(|it| leader.host().random() % it);
        leader.retry(Bucket { partition: grown[which as usize], index: index as u32 }).run(count_occupied)
    };
    let samples = try_join_all((0..SAMPLED_PARTITIONS).filter(|_| !grown.is_empty()).map(sample)).await?;
    let share = samples.iter().sum::<usize>() as f64 / (SAMPLED_PARTITIONS as f64 * f64::from(count));
    Ok(share > leader.config.occupied_share_max)
}

/// Begins to split as many of the partitions below `level` as their boxes have room for. Returns whether one of them
/// has to wait for room.
async fn begin_some(leader: &Leader<'_>, level: u8) -> Result<bool, Setback> {
    let map = leader.council.map();
    // Nearly always there is nothing to begin, which takes no turn at the map.
    if map.partitions.iter().all(|partition| partition.growth.level() >= level) {
        return Ok(false);
    }
    let ask = async |box_id| {
        leader.council.serving(box_id)?;
        let fitting = leader.host().timeout(leader.config.timeout, splits_that_fit(leader, box_id)).await;
        Some((box_id, fitting?.ok()?))
    };
    let answers = join_all(map.members().map(|(box_id, _)| ask(box_id))).await;
    let mut fitting: BTreeMap<BoxId, u64> = answers.into_iter().flatten().collect();
    let can_begin = |map: &Map, id| {
        let partition = map.partition(id);
        let has_room = |box_id| map.member(box_id).is_some_and(|it| it.level > partition.growth.level());
        partition.growth.level() < level
            && partition.unsearched.is_empty()
            && partition.growth.can_begin(&partition.membership)
            && (partition.on(has_room) & leader.present(partition)).len() == 3
    };
    let map = leader.council.map();
    // A split that is under way may have yet to take its room.
    for (_, site) in map.partitions.iter().filter(|it| it.growth.is_splitting()).flat_map(Partition::replicas)
    {
        fitting.entry(site.box_id).and_modify(|count| *count = count.saturating_sub(1));
    }
    let mut lacks_room = false;
    let take_room = |&id: &PartitionId| {
        let boxes = || map.partition(id).replicas().map(|(_, site)| site.box_id);
        let fits = boxes().all(|box_id| fitting.get(&box_id) > Some(&0));
        if fits {
            boxes().for_each(|box_id| *fitting.entry(box_id).or_default() -= 1);
        }
        lacks_room |= !fits;
        fits
    };
    let count = CHILDREN_AT_ONCE.div_ceil(map.geometry.added_at(level).len() as u32);
    let ready = map.each_partition().map(|(id, _)| id).filter(|&id| can_begin(&map, id));
    let chosen = Vec::from_iter(ready.filter(take_room).take(count as usize));
    let mend = async |id| spare_slots::mend(leader, &map, id).await.ok().map(|()| id);
    let mut chosen = Vec::from_iter(join_all(chosen.into_iter().map(mend)).await.into_iter().flatten());
    let begin = |next: &mut Map| {
        let has_stayed = |id| next.partition(id).replicas().eq(map.partition(id).replicas());
        chosen.retain(|&id| can_begin(next, id) && has_stayed(id));
        for &id in &chosen {
            let Partition { growth, membership, .. } = next.partition_mut(id);
            growth.begin(membership);
        }
        !chosen.is_empty()
    };
    leader.publish(begin).await?;
    Ok(lacks_room)
}

/// Splits some of the partitions that are below `level`, and any that an earlier round has left unfinished.
/// Returns whether one was finished.
async fn split_some(leader: &Leader<'_>, level: u8) -> Result<bool, Setback> {
    let lacks_room = begin_some(leader, level).await?;
    let map = leader.node.map();
    let generation = |map: &Map, id| map.partition(id).membership.generation();
    let is_borne = |map: &Map, id| leader.borne.borrow().get(&id) == Some(&generation(map, id));
    let mut broods = Brood::all(&leader.node, leader.config, &map);
    broods.retain(|brood| !is_borne(&map, brood.partition()));
    let splitting: Vec<_> = broods.iter().map(Brood::partition).collect();
    await_fences(leader, &splitting).await;

    let (debt, is_wanted) = (Debt::default(), Cell::new(false));
    let share = |map: &Map| if is_wanted.get() { UNCAPPED } else { Work::Doubling.share(map) };
    let pay = async |bytes| debt.pay(&leader.node, bytes, share).await;
    let heed_writers = async {
        loop {
            if is_capped(&leader.node) {
                is_wanted.set(level_wanted(leader, &map).await >= level.into());
            }
            leader.next_beat().await;
        }
    };
    let finish_all = async {
        let mut outcomes = Vec::new();
        // The workers take the partitions in this order too.
        for brood in &broods {
            if brood.await_workers().await.is_none() {
                break;
            }
        }
        for broods in broods.chunks(PARTITIONS_AT_ONCE) {
            outcomes.extend(join_all(broods.iter().map(|brood| brood.finish(&pay))).await);
        }
        outcomes
    };
    let finish_all = widen_meanwhile(leader, map.level(), finish_all);
    let outcomes = select(pin!(finish_all), pin!(heed_writers)).await.factor_first().0;
    let borne = splitting.iter().zip(&outcomes).filter(|(_, it)| it.is_ok());
    leader.borne.borrow_mut().extend(borne.map(|(&id, _)| (id, generation(&map, id))));
    let can_end = |&(id, partition): &(_, &Partition)| {
        let replicas = partition.membership.members() & positions();
        partition.growth.is_splitting()
            && is_borne(&map, id)
            && (leader.present(partition) & partition.membership.active()).includes(replicas)
    };
    let spread = async |(id, _)| bear::spread_births(&leader.node, leader.config, id).await.map(|()| id);
    let spreads = stream::iter(map.each_partition().filter(can_end)).map(spread).buffered(PARTITIONS_AT_ONCE);
    let spreads: Vec<_> = widen_meanwhile(leader, map.level(), spreads.collect()).await;
    let mut finished = Vec::from_iter(spreads.iter().flatten().copied());
    if finished.is_empty() {
        outcomes.into_iter().chain(spreads.into_iter().map(|it| it.map(drop))).collect::<Result<(), _>>()?;
        return if lacks_room { Err(NO_ROOM) } else { Ok(false) };
    }
    // Only this duty changes a partition's level, so each is still at the one that was split.
    // But a later generation may have given up the replicas on which a child was found born.
    let end = |map: &mut Map| {
        finished.retain(|&id| is_borne(map, id));
        finished.iter().for_each(|&id| map.partition_mut(id).growth.end());
        !finished.is_empty()
    };
    leader.publish(end).await?;
    if leader
        .council
        .map()
        .partitions
        .iter()
        .all(|it| it.growth.level() == level && !it.growth.is_splitting())
    {
        let buckets = u64::from(map.geometry.buckets_at(level)) * u64::from(map.geometry.partitions);
        tracing::info!(level, buckets, "the index has doubled");
    }
    Ok(true)
}

/// Behind fences most parents are frozen without a write. That is worth a short wait, and no long one.
async fn await_fences(leader: &Leader<'_>, partitions: &[PartitionId]) {
    let until = leader.host().now() + leader.config.patience * 2;
    let is_fenced = |&partition: &PartitionId| bear::is_fenced(&leader.node.map(), partition);
    while !partitions.iter().all(is_fenced) && leader.host().now() < until {
        leader.next_round().await;
    }
}
