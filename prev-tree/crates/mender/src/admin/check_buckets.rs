//! The part of a check that reads every replica of every bucket. It changes nothing.

use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use layout::{Bucket, Entry, PartitionId, ValueKind};
use protocol::{Replica, ReplicaSet};
use replica::{Error, Fault, Node, Retry, Step, register};

use super::check_report::Findings;
use super::common::PATIENCE;
use crate::repair::salvage::survey;
use crate::repair::wreck::can_judge;
use crate::worker::scrub::{Depth, Row, positions, read_run_on};

/// Long enough to hang up on a box that has frozen, and to go on without it.
pub const BUCKET_PATIENCE: Duration = Duration::from_secs(8);
const BUCKETS_IN_FLIGHT_MAX: usize = 128;

/// One walk over a partition.
pub struct Walk {
    pub partition: PartitionId,
    /// That of the partition when the walk began.
    level: u8,
    pub found: Findings,
}

impl Walk {
    pub async fn over(node: &Rc<Node>, partition: PartitionId) -> Walk {
        let level = node.map().partition(partition).growth.level();
        let mut found = Findings::default();
        if let Err(error) = walk(node, partition, &mut found).await {
            found.is_partial = true;
            found.problems.push(format!("partition {} could not be read to its end: {error}", partition.0));
        }
        Walk { partition, level, found }
    }

    /// Whether the partition has buckets that it did not have when the walk began.
    pub fn is_outgrown(&self, node: &Node) -> bool {
        node.map().partition(self.partition).growth.level() != self.level
    }
}

async fn walk(node: &Rc<Node>, partition: PartitionId, found: &mut Findings) -> Result<(), Error> {
    let mut cursor = Bucket { partition, index: 0 };
    loop {
        let (run, next) = read_run_on(node, cursor, ReplicaSet::EMPTY, Depth::Deep, BUCKET_PATIENCE).await;
        let (read, mut rows) = run?;
        let group = node.map().group(cursor);
        // Without a quorum no bucket can be judged. A replica that moves in is not read, and must not make it seem so.
        found.is_partial |=
            !read.includes(group.members() & positions()) || !group.is_quorum(read.with(Replica::Incoming));
        rows.retain(|row| row.deserves_visit(&node.geometry, Depth::Deep));
        let mut visits = stream::iter(rows).map(|row| visit(node, row)).buffered(BUCKETS_IN_FLIGHT_MAX);
        while let Some(in_bucket) = visits.next().await {
            found.add(in_bucket?);
        }
        if next.index == 0 {
            return Ok(());
        }
        cursor = next;
    }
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
