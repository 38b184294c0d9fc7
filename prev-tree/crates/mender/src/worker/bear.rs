//! Splitting the buckets of a partition whose index doubles. All workers share that, and the leader checks their work.
//!
//! A worker takes the next children by a CAS on the partition's [word](SplitWord). That is only a hint: the leader
//! waits while the word moves, then reads every child's slots, and splits whatever is still unborn.
//! Under the operator's [cap](crate::worker::cap) the leader splits alone.

use std::ops::Range;
use std::rc::Rc;

use fabric::Flush;
use futures::{StreamExt, TryStreamExt, stream};
use layout::{Bucket, Map, Partition, PartitionId, SLOT_BYTES, SplitWord, Tier, WorkBoard};
use protocol::Taken;
use replica::{Error, Fault, Lease, Node, Retry, Step, register};

use crate::config::Config;
use crate::worker::cap::is_capped;
use crate::worker::scrub::positions;
use crate::worker::window::steps_in_flight;

/// Only about one CAS on a word wins in each round trip. So a worker takes what it can split at once, and twice as many
/// after each CAS that it has lost, up to this many.
const CHILDREN_PER_TAKE_MAX: u32 = 8192;
const CHILDREN_PER_SURVEY: u32 = 1024;
/// So many takes, or surveys, are under way at once.
const LANES: usize = 2;
/// What a split has copied is known only afterwards. So under the cap a lane runs only a few at once.
const CAPPED_IN_FLIGHT: usize = 16;

/// One partition's doubling.
pub struct Brood<'a> {
    node: &'a Rc<Node>,
    config: &'a Config,
    partition: PartitionId,
    level: u8,
}

/// Behind fences most parents are frozen without a write.
pub fn is_fenced(map: &Map, partition: PartitionId) -> bool {
    let group = map.group(Bucket { partition, index: 0 });
    group.fenced() == group.members()
}

/// A worker's part. It runs for ever.
pub async fn keep_helping(node: &Rc<Node>, config: &Config) {
    loop {
        let next_map = node.next_map();
        let map = node.map();
        let mut broods = Brood::all(node, config, &map);
        broods.retain(|it| is_fenced(&map, it.partition));
        let lanes = broods.iter().flat_map(|brood| [brood; LANES]);
        // What fails is left to the leader.
        stream::iter(lanes).map(Brood::help).buffer_unordered(LANES).count().await;
        node.context.host.timeout(config.patience, next_map).await;
    }
}

impl<'a> Brood<'a> {
    /// Those of the partitions that are splitting.
    pub fn all(node: &'a Rc<Node>, config: &'a Config, map: &Map) -> Vec<Brood<'a>> {
        let splitting = map.each_partition().filter(|(_, it)| it.growth.is_splitting());
        splitting.map(|(partition, it)| Brood { node, config, partition, level: it.growth.level() }).collect()
    }

    pub fn partition(&self) -> PartitionId {
        self.partition
    }

    /// How many splits each lane runs at once.
    fn in_flight(&self) -> usize {
        if is_capped(self.node) { CAPPED_IN_FLIGHT } else { steps_in_flight(self.node) / LANES }
    }

    fn children(&self) -> Range<u32> {
        self.node.geometry.added_at(self.level)
    }

    /// The word is on the box of the partition's first replica.
    fn word_place(&self) -> Option<(Rc<Lease>, u64)> {
        let era = self.node.era();
        let (_, site) = era.map.partition(self.partition).replicas().next()?;
        let lease = era.lease(site.box_id)?.clone();
        let address = WorkBoard::of(lease.link.greeting(), &self.node.geometry).split(site.array);
        Some((lease, address))
    }

    /// The first child that nobody has taken. An earlier level's word is below all of them.
    fn first_free(&self, word: u64) -> u32 {
        let SplitWord { partition, next } = SplitWord::from_word(word);
        if partition == self.partition { next.max(self.children().start) } else { self.children().start }
    }

    /// Splits until every child has been taken.
    async fn help(&self) -> Option<()> {
        let (lease, address) = self.word_place()?;
        let mut word = 0;
        let mut count = self.in_flight() as u32;
        loop {
            let first = Some(self.first_free(word))
                .filter(|it| self.children().contains(it) && !is_capped(self.node))?;
            let next = self.children().end.min(first + count);
            let taken = SplitWord { partition: self.partition, next }.to_word();
            let cas = lease.link.cas(address, word, taken, Flush::No).word();
            let found = self.node.context.host.timeout(self.config.patience, cas).await?.ok()?;
            if found == word {
                (word, count) = (taken, self.in_flight() as u32);
                self.split(first..next, &async |_| ()).await.ok()?;
            } else {
                (word, count) = (found, (count * 2).min(CHILDREN_PER_TAKE_MAX));
            }
        }
    }

    /// Ends when every child has been taken. `None` if no worker takes any more.
    pub async fn await_workers(&self) -> Option<()> {
        let host = &self.node.context.host;
        let (lease, address) = self.word_place().filter(|_| is_fenced(&self.node.map(), self.partition))?;
        let (mut last, mut moved_at) = (0, host.now());
        while host.now() < moved_at + self.config.patience / 2 {
            let read = lease.link.read(address, 8, Flush::No).word();
            let first = self.first_free(host.timeout(self.config.patience, read).await?.ok()?);
            if first >= self.children().end {
                return Some(());
            } else if std::mem::replace(&mut last, first) != first {
                moved_at = host.now();
            }
            host.sleep(self.config.look_every()).await;
        }
        None
    }

    /// Ends well only if every child is born. It waits to `pay` for the bytes of each split.
    pub async fn finish(&self, pay: &impl AsyncFn(u64)) -> Result<(), Error> {
        let finish_run = async |run: Range<u32>| {
            let first = Bucket { partition: self.partition, index: run.start };
            let survey = async |step: &Step| Ok(maybe_unborn(step, run.len() as u32).await);
            self.split(Retry::mending(self.node, first, self.config.timeout).run(survey).await?, pay).await
        };
        let runs = self.node.geometry.runs(self.children(), CHILDREN_PER_SURVEY);
        stream::iter(runs).map(finish_run).buffer_unordered(LANES).try_collect().await
    }

    async fn split(
        &self,
        children: impl IntoIterator<Item = u32>,
        pay: &impl AsyncFn(u64),
    ) -> Result<(), Error> {
        let split = async |index| {
            let deadline = self.node.context.host.now() + self.config.timeout;
            let child = Bucket { partition: self.partition, index };
            let moved_bytes = Retry::split(self.node, child, deadline, Tier::Put).await?;
            // The parent is written anew too, and keeps about as much.
            pay(2 * (moved_bytes + 3 * SLOT_BYTES as u64)).await;
            Ok(())
        };
        stream::iter(children).map(split).buffer_unordered(self.in_flight()).try_collect().await
    }
}

/// Gives each child, which must be born, to the replicas that have missed that.
pub async fn spread_births(node: &Rc<Node>, config: &Config, partition: PartitionId) -> Result<(), Error> {
    let Partition { growth, membership, .. } = *node.map().partition(partition);
    let replicas = membership.members() & positions();
    let retry = |index| Retry::mending(node, Bucket { partition, index }, config.timeout);
    let raise = async |step: &Step| {
        step.insist_on(replicas);
        step.hear_all().await;
        register::raise(step, replicas, Tier::Repair).await
    };
    for run in node.geometry.runs(node.geometry.added_at(growth.level()), CHILDREN_PER_SURVEY) {
        let survey = async |step: &Step| {
            step.insist_on(replicas);
            let slots = step.read_slots(step.reachable() & replicas, run.len() as u32).await;
            let is_missing = |&index: &u32| {
                slots.at(index - run.start).any(|(_, slot)| {
                    let summary = slot.summary(step.geometry(), Bucket { partition, index });
                    summary.is_none_or(|it| growth.is_before_doubling(it.rank()))
                })
            };
            (slots.replicas() == replicas)
                .then(|| Vec::from_iter(run.clone().filter(is_missing)))
                .ok_or(Fault::Silent)
        };
        let raises = stream::iter(retry(run.start).run(survey).await?).map(|index| retry(index).run(raise));
        raises.buffer_unordered(steps_in_flight(node) / LANES).try_collect::<()>().await?;
    }
    Ok(())
}

/// Those of `count` children, from the step's on, whose slots do not prove them born.
async fn maybe_unborn(step: &Step, count: u32) -> Vec<u32> {
    let slots = step.read_slots(step.willing(), count).await;
    let proof = |offset| {
        // A state that is marked as unborn has no summary, and so is not heard here.
        let heard = slots.heard(step, offset)?;
        let latest = heard.latest().ok()?;
        Taken::shown_by(&heard, latest, step.is_unborn(latest, false))
    };
    let doubtful = (0..count).filter(|&offset| !proof(offset).is_some_and(Taken::is_born));
    doubtful.map(|offset| step.bucket.index + offset).collect()
}
