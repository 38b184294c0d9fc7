//! The part of a check that reads every replica of every bucket. It changes nothing.

use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use layout::{Bucket, Entry, PartitionId, ValueKind};
use protocol::{Replica, ReplicaSet};
use replica::{Error, Fault, Node, Retry, Step, register};
use serde::{Deserialize, Serialize};

use super::check_bulk::pass_those_at_rest;
use super::check_report::Findings;
use super::common::PATIENCE;
use crate::repair::salvage::survey;
use crate::repair::wreck::can_judge;
use crate::worker::scrub::{Depth, Row, positions, read_rows, run_length};

/// Long enough to hang up on a box that has frozen, and to go on without it.
pub const BUCKET_PATIENCE: Duration = Duration::from_secs(8);
const BUCKETS_IN_FLIGHT_MAX: usize = 128;
/// With more buckets that need a reader, a partition is counted by a scan.
const UNCOUNTED_MAX: usize = 64 << 10;

/// One walk over a partition.
pub struct Walk {
    pub(super) partition: PartitionId,
    /// That of the partition when the walk began.
    pub(super) level: u8,
    pub(super) found: Findings,
    /// `None` unless it has read every replica, of a partition that was not splitting.
    pub(super) census: Option<Census>,
}

/// The keys in the buckets that are [at rest](super::check_bulk), and the other buckets that have been written.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Census {
    pub listed: u64,
    pub hidden: u64,
    pub uncounted: Vec<u32>,
}

impl Walk {
    /// `after_run` is told how many keys each run of buckets had, and how long it took.
    pub(super) async fn over(
        node: &Rc<Node>,
        partition: PartitionId,
        after_run: &impl AsyncFn(u64, Duration),
    ) -> Walk {
        let growth = node.map().partition(partition).growth;
        let (level, mut found) = (growth.level(), Findings::default());
        let mut census = (!growth.is_splitting()).then(Census::default);
        if let Err(error) = walk(node, partition, (&mut found, &mut census), after_run).await {
            found.is_partial = true;
            found.problems.push(format!("partition {} could not be read to its end: {error}", partition.0));
        }
        let census = census.filter(|_| !found.is_partial);
        Walk { partition, level, found, census }
    }

    pub fn partition(&self) -> PartitionId {
        self.partition
    }

    /// Whether the partition has three active replicas now.
    pub(super) fn has_all_replicas(&self, node: &Node) -> bool {
        node.map().partition(self.partition).membership.active().includes(positions())
    }

    /// Whether the partition has buckets that it did not have when the walk began.
    pub(super) fn is_outgrown(&self, node: &Node) -> bool {
        node.map().partition(self.partition).growth.level() != self.level
    }
}

async fn walk(
    node: &Rc<Node>,
    partition: PartitionId,
    (found, census): (&mut Findings, &mut Option<Census>),
    after_run: &impl AsyncFn(u64, Duration),
) -> Result<(), Error> {
    let mut cursor = Bucket { partition, index: 0 };
    while let count @ 1.. = run_length(node, cursor) {
        let began = node.context.host.now();
        let read_run = async |step: &Step| {
            let (read, mut rows) = read_rows(step, count, ReplicaSet::EMPTY, Depth::Deep).await?;
            rows.retain(|row| row.deserves_visit(&node.geometry, Depth::Deep));
            Ok((read, pass_those_at_rest(step, &mut rows).await, rows))
        };
        let (read, at_rest, rows) = Retry::mending(node, cursor, BUCKET_PATIENCE).run(read_run).await?;
        let group = node.map().group(cursor);
        // Without a quorum no bucket can be judged. A replica that moves in is not read, and must not make it seem so.
        found.is_partial |=
            !read.includes(group.members() & positions()) || !group.is_quorum(read.with(Replica::Incoming));
        found.lacks_a_replica |= !group.members().includes(positions());
        found.buckets_with_roots.extend(at_rest.buckets_with_roots);
        census.take_if(|it| read != positions() || it.uncounted.len() > UNCOUNTED_MAX);
        if let Some(census) = census {
            census.listed += at_rest.keys.listed;
            census.hidden += at_rest.keys.hidden;
            census.uncounted.extend(rows.iter().map(|row| row.bucket.index));
        }
        let keys = at_rest.keys.listed + rows.len() as u64;
        let mut visits = stream::iter(rows).map(|row| visit(node, row)).buffered(BUCKETS_IN_FLIGHT_MAX);
        while let Some(in_bucket) = visits.next().await {
            found.add(in_bucket?);
        }
        after_run(keys, node.context.host.now() - began).await;
        cursor.index += count;
    }
    Ok(())
}

async fn visit(node: &Rc<Node>, row: Row) -> Result<Findings, Error> {
    let retry = || Retry::mending(node, row.bucket, BUCKET_PATIENCE);
    let mut found = retry().run(check_bucket).await?;
    if row.has_odd_note {
        found.add(retry().run(check_notes).await?);
    }
    Ok(found)
}

/// Whether the check would call a bucket lost. `None` if it cannot be read.
pub async fn is_lost(node: &Rc<Node>, bucket: Bucket) -> Option<bool> {
    Some(Retry::mending(node, bucket, PATIENCE).run(check_bucket).await.ok()?.lost > 0)
}

/// What a step has found before it has read anything.
fn begin(step: &Step) -> Result<Findings, Fault> {
    step.require_coming_leases()?;
    let is_partial = !step.reachable().includes(step.group().members() & positions());
    Ok(Findings { is_partial, ..Findings::default() })
}

async fn check_notes(step: &Step) -> Result<Findings, Fault> {
    let mut found = begin(step)?;
    for replica in register::false_notes(step).await?.iter() {
        found.damaged += 1;
        found
            .problems
            .push(format!("bucket {}: the commit note is damaged on replica {replica:?}", step.bucket));
    }
    Ok(found)
}

async fn check_bucket(step: &Step) -> Result<Findings, Fault> {
    let (bucket, mut found) = (step.bucket, begin(step)?);
    let replicas = step.reachable() & positions();
    step.insist_on(replicas);
    step.ask(replicas);
    step.hear(replicas).await;
    let mut states = Vec::new();
    step.heard().sound().iter().for_each(|replica| step.ask_record(replica, true));
    for replica in replicas.iter() {
        let record = match step.summary(replica) {
            Some(_) => step.record(replica, true).await,
            None if step.heard().damaged().contains(replica) => Err(Fault::Damaged),
            None => Err(Fault::Silent),
        };
        let damaged = match record {
            Ok(record) => {
                let state = &record.header.state;
                let entries: Vec<_> = state.entries.iter().map(Entry::unplaced).collect();
                let damaged = step.read_blobs(replica, &entries, None).await?;
                states.push((state.rank, entries));
                vec!["a value"; damaged.len()]
            }
            Err(Fault::Damaged) => vec!["the head or header"],
            Err(fault) => return Err(fault),
        };
        found.damaged += damaged.len() as u64;
        found.problems.extend(
            damaged.iter().map(|what| format!("bucket {bucket}: {what} is damaged on replica {replica:?}")),
        );
    }
    if found.damaged > 0 && can_judge(step) {
        found.lost_buckets.extend(survey(step).await?);
        found.lost = found.lost_buckets.len() as u64;
    }
    states.sort_by_key(|&(rank, _)| rank);
    if states.windows(2).any(|pair| pair[0].0 == pair[1].0 && pair[0].1 != pair[1].1) {
        found.disagreements = 1;
        found.problems.push(format!("bucket {bucket}: two replicas hold different states of one rank"));
    }
    found.lagging = states.windows(2).any(|pair| pair[0].0 != pair[1].0).into();
    let latest = states.last().into_iter().flat_map(|(_, entries)| entries).filter(|entry| entry.part == 0);
    found.transaction_entries =
        latest.filter(|entry| !entry.is_key() && entry.kept_for().is_none()).count() as u64;
    // Without a quorum in reach every bucket is refused, which says nothing of this one.
    if step.group().is_quorum(step.reachable()) && register::is_refused(step, found.damaged > 0).await? {
        found.refused = 1;
        found.problems.push(format!("bucket {bucket}: its gets are refused"));
    }
    // A reader might apply an intent there, and so drop a value that a salvage would keep.
    let entries = states
        .last()
        .into_iter()
        .flat_map(|(_, entries)| entries)
        .filter(|_| found.refused + found.lost == 0);
    let level = step.partition().growth.level();
    let roots = entries.filter(|entry| entry.is_key() && entry.kind == ValueKind::COLLECTION);
    found.buckets_with_roots =
        roots.map(|root| Bucket { index: step.geometry().index_of(level, root), ..bucket }).collect();
    found.may_be_lost = found.damaged + found.refused > 0 && !can_judge(step);
    Ok(found)
}
