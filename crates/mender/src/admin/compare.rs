//! Whether the active replicas really have every write. A box that was paused, cut off or full stays active, and gets
//! what it has missed from the scrub. Nobody keeps a list of that, so the only way to know is to compare.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use fabric::{Flush, Host};
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, stream};
use layout::{BoxId, Bucket, Partition, Scratch};
use protocol::{BoxSet, Rank, Replica};
use replica::{Fault, Lease, Node, Retry, Step, Timing};
use serde::Serialize;

use super::check_buckets::is_lost;
use super::common::{Error, PATIENCE};
use crate::worker::scrub::{Depth, Row, SLOTS_PER_READ, positions, read_run};

/// For a copy that is on its way.
const COPY_WAIT: Duration = Duration::from_millis(100);
/// A write may leave its third copy to the scrub, so a box of a busy pool always lacks some. It may lack as many as
/// are made in this time.
const LAG_MAX: Duration = Duration::from_secs(1);
const RUNS_IN_FLIGHT_MAX: usize = 16;
const BUCKETS_IN_FLIGHT_MAX: usize = 32;
/// No more runs are read once so many buckets need a second look.
const SUSPECTS_MAX: usize = 4096;

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Comparison {
    pub buckets_compared: u64,
    /// Those of them in which a replica lacks a write that two others have, or has a damaged head.
    pub buckets_behind: u64,
    /// Of the few buckets whose damage has last been reported, those that are beyond repair. There may be more.
    pub buckets_lost: u64,
    /// None of the buckets that it set out to compare was left out. Those are the likeliest to be behind.
    pub is_finished: bool,
}

impl Comparison {
    /// `None` if it has found none, but may have missed some.
    pub fn known_behind(&self) -> Option<u64> {
        (self.is_finished || self.buckets_behind > 0).then_some(self.buckets_behind)
    }
}

/// Compares about `buckets_max` buckets, spread over all partitions. It leaves out what it cannot read in a few seconds.
pub async fn compare(host: Rc<dyn Host>, addresses: &[String], buckets_max: u64) -> Comparison {
    let Ok(node) = replica::connect(host.clone(), addresses, Timing::default(), PATIENCE).await else {
        return Comparison::default();
    };
    let mut comparison = compare_on(&node, buckets_max).await;
    for verdict in join_all(reported(&node).await.into_iter().map(|bucket| is_lost(&node, bucket))).await {
        comparison.buckets_lost += u64::from(verdict == Some(true));
        comparison.is_finished &= verdict.is_some();
    }
    host.timeout(PATIENCE, node.leave()).await;
    comparison
}

/// How far one box is behind the others.
#[derive(Clone, Copy, Debug)]
pub struct BoxLag {
    /// It counts only the buckets in which that box is behind.
    pub comparison: Comparison,
    /// How many of the buckets that were compared have then been written within a second. Counted only if any is behind.
    pub buckets_written: u64,
}

impl BoxLag {
    /// Whether the box lacks more than the writes of the moment account for. In a pool without writes, that is any.
    pub fn is_behind(&self) -> bool {
        self.comparison.buckets_behind > self.buckets_written
    }
}

/// Compares about `buckets_max` buckets of the box at `address`, in those of its partitions that have three active replicas
/// on the boxes that are `serving`.
pub async fn lag_of(
    host: Rc<dyn Host>,
    serving: &[String],
    address: &str,
    buckets_max: u64,
) -> Result<BoxLag, Error> {
    let node = replica::connect(host.clone(), serving, Timing::default(), PATIENCE).await?;
    let map = node.map();
    let boxes = BoxSet::from_iter(serving.iter().filter_map(|it| map.find(it)));
    let own = map.find(address);
    let runs = runs(&node, buckets_max, |it| {
        it.active_boxes().filter(|&it| boxes.contains(it)).count() == 3
            && it.active_boxes().any(|it| Some(it) == own)
    });
    let comparison = compare_runs(&node, &runs, |box_id| Some(box_id) == own).await;
    let buckets_written = match comparison.buckets_behind {
        0 => 0,
        _ => count_written(&node, &runs).await,
    };
    host.timeout(PATIENCE, node.leave()).await;
    Ok(BoxLag { comparison, buckets_written })
}

/// How many buckets of `runs` get a new state within [`LAG_MAX`].
async fn count_written(node: &Rc<Node>, runs: &[(Bucket, u32)]) -> u64 {
    let latest = async |first| {
        let rows = read_run(node, first, positions(), PATIENCE).await.0.ok()?;
        let highest = |row: &Row| {
            let summaries = row.slots.iter().filter_map(|(_, it)| it.summary(&node.geometry, row.bucket));
            summaries.map(|it| it.rank()).max()
        };
        Some(BTreeMap::from_iter(rows.iter().map(|row| (row.bucket, highest(row)))))
    };
    let count = async |&(first, _): &(Bucket, u32)| {
        let before = latest(first).await?;
        node.context.host.sleep(LAG_MAX).await;
        Some(latest(first).await?.iter().filter(|&(bucket, rank)| before.get(bucket) != Some(rank)).count()
            as u64)
    };
    join_all(runs.iter().map(count)).await.into_iter().flatten().sum()
}

/// The buckets that servers have found damaged, or menders have had to leave so. Their slots may well agree.
async fn reported(node: &Node) -> BTreeSet<Bucket> {
    let read = async |lease: Rc<Lease>| {
        let scratch = Scratch::of(lease.link.greeting());
        let places = [(scratch.damage, Scratch::DAMAGE_WORDS), (scratch.unrepaired, 1)];
        let reads = places.map(|(address, words)| lease.link.read(address, words * 8, Flush::No));
        Some(node.context.host.timeout(PATIENCE, try_join_all(reads)).await?.ok()?.concat())
    };
    let reads = join_all(node.era().leases().cloned().map(read));
    let bytes = Vec::from_iter(reads.await.into_iter().flatten().flatten());
    let buckets = layout::words(&bytes).filter_map(|word| word.checked_sub(1)).map(Bucket::from_word);
    buckets.filter(|&bucket| node.map().contains(bucket)).collect()
}

/// Only compares, with a node that is connected already.
pub async fn compare_on(node: &Rc<Node>, buckets_max: u64) -> Comparison {
    compare_runs(node, &runs(node, buckets_max, |_| true), |_| true).await
}

/// A bucket counts as behind only on a box that `is_judged`.
async fn compare_runs(
    node: &Rc<Node>,
    runs: &[(Bucket, u32)],
    is_judged: impl Fn(BoxId) -> bool,
) -> Comparison {
    let host = &node.context.host;
    let mut comparison = Comparison::default();
    let mut suspects = Vec::new();
    let chosen: u64 = runs.iter().map(|&(_, count)| u64::from(count)).sum();
    let first_looks = async {
        let runs = stream::iter(runs).map(|&(first, count)| look_at_run(node, first, count));
        let mut runs = runs.buffer_unordered(RUNS_IN_FLIGHT_MAX);
        while suspects.len() < SUSPECTS_MAX
            && let Some(run) = runs.next().await
        {
            let (even, uneven) = run.unwrap_or_default();
            comparison.buckets_compared += even;
            suspects.extend(uneven);
        }
    };
    host.timeout(PATIENCE, first_looks).await;
    if !suspects.is_empty() {
        host.sleep(COPY_WAIT).await;
    }
    let second_looks = async {
        let looks = stream::iter(suspects).map(async |(bucket, owed)| {
            let ranks = ranks(node, bucket).await?;
            let judged = node.map().partition(bucket.partition).on(&is_judged);
            Some(ranks.iter().any(|&(rank, replica)| rank < Some(owed) && judged.contains(replica)))
        });
        let mut looks = looks.buffer_unordered(BUCKETS_IN_FLIGHT_MAX * RUNS_IN_FLIGHT_MAX);
        while let Some(is_behind) = looks.next().await {
            comparison.buckets_compared += u64::from(is_behind.is_some());
            comparison.buckets_behind += u64::from(is_behind == Some(true));
        }
    };
    host.timeout(PATIENCE, second_looks).await;
    Comparison { is_finished: comparison.buckets_compared == chosen, ..comparison }
}

/// The first bucket of each run, and its length. The partitions that are `wanted` take turns, and each begins at a random place.
fn runs(node: &Node, buckets_max: u64, wanted: impl Fn(&Partition) -> bool) -> Vec<(Bucket, u32)> {
    let (map, start) = (node.map(), node.context.host.random() as u32 / 2);
    let partitions = Vec::from_iter(map.each_partition().filter(|it| wanted(it.1)).map(|it| it.0));
    let turns = buckets_max.div_ceil(u64::from(SLOTS_PER_READ) * partitions.len().max(1) as u64) as u32;
    let run = |turn: u32, partition| {
        let count = map.buckets(partition).div_ceil(SLOTS_PER_READ);
        let index = (start + turn) % count * SLOTS_PER_READ;
        (turn < count)
            .then(|| (Bucket { partition, index }, SLOTS_PER_READ.min(map.buckets(partition) - index)))
    };
    (0..turns).flat_map(|turn| partitions.iter().filter_map(move |&id| run(turn, id))).collect()
}

/// How many buckets are the same on all three replicas, and for each other one the rank that two of them have.
async fn look_at_run(node: &Rc<Node>, first: Bucket, count: u32) -> Option<(u64, Vec<(Bucket, Rank)>)> {
    let mut rows = read_run(node, first, positions(), PATIENCE).await.0.ok()?;
    // The index may have doubled since the run was chosen.
    rows.retain(|row| {
        row.bucket.index < first.index + count && row.deserves_visit(&node.geometry, Depth::Light)
    });
    let even = u64::from(count) - rows.len() as u64;
    let looks = stream::iter(rows)
        .map(async |row| Some((row.bucket, ranks(node, row.bucket).await?[1].0.unwrap_or_default())));
    let uneven: Vec<_> = looks.buffer_unordered(BUCKETS_IN_FLIGHT_MAX).collect().await;
    Some((even, uneven.into_iter().flatten().collect()))
}

/// Those of the three replicas, lowest first. A damaged one has none.
async fn ranks(node: &Rc<Node>, bucket: Bucket) -> Option<Vec<(Option<Rank>, Replica)>> {
    let look = async |step: &Step| {
        step.insist_on(positions());
        step.hear_all().await;
        let heard = step.heard();
        if !(heard.sound() | heard.damaged()).includes(positions()) {
            return Err(Fault::Silent);
        }
        let mut ranks =
            Vec::from_iter(positions().iter().map(|it| (step.summary(it).map(|it| it.rank()), it)));
        ranks.sort_by_key(|it| it.0);
        Ok(ranks)
    };
    Retry::mending(node, bucket, PATIENCE).run(look).await.ok()
}
