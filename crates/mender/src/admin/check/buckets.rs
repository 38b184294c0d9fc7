//! Whether the replicas of each bucket are sound, and agree.

use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use layout::{Bucket, Entry, State};
use replica::{Contents, Detail, Error, Fault, Node, Retry, Step};

use super::report::CheckReport;
use crate::salvage::survey;
use crate::scrub::{SLOTS_PER_READ, positions};
use crate::wreck::can_judge;

/// Long enough to hang up on a box that has frozen, and to go on without it.
const BUCKET_PATIENCE: Duration = Duration::from_secs(8);
const BUCKETS_IN_FLIGHT_MAX: usize = 128;

/// Checks a run of buckets from `first` on. Also returns where the next begins.
pub async fn check_run(node: &Rc<Node>, first: Bucket) -> Result<(CheckReport, Bucket), Error> {
    let count = SLOTS_PER_READ.min(node.map().buckets(first.partition).saturating_sub(first.index));
    let look = async |step: &Step| check_plain_buckets(step, count).await;
    let (mut report, others) = Retry::mending(node, first, BUCKET_PATIENCE).run(look).await?;
    let mut visits = stream::iter(others)
        .map(|bucket| Retry::mending(node, bucket, BUCKET_PATIENCE).run(check_bucket))
        .buffered(BUCKETS_IN_FLIGHT_MAX);
    while let Some(found) = visits.next().await {
        report.add(found?);
    }
    Ok((report, node.map().wrap(Bucket { index: first.index + count, ..first })))
}

/// Of `count` buckets from the step's on, it counts those that are sound and the same everywhere, and returns the others.
async fn check_plain_buckets(step: &Step, count: u32) -> Result<(CheckReport, Vec<Bucket>), Fault> {
    step.insist_on(positions());
    let replicas = step.reachable() & positions();
    let slots = step.read_slots(replicas, count).await;
    if !slots.replicas().includes(replicas) {
        return Err(Fault::Silent);
    }
    let written =
        Vec::from_iter((0..count).filter(|&offset| !replicas.is_empty() && !slots.is_blank(step, offset)));
    let wanted = written.iter().flat_map(|&offset| replicas.iter().map(move |replica| (offset, replica)));
    let contents = slots.contents(step, wanted, Detail::Values).await;
    let is_partial = !replicas.includes(step.group().members() & positions());
    let (mut report, mut others) = (CheckReport { is_partial, ..Default::default() }, Vec::new());
    for (offset, copies) in written.into_iter().zip(contents.chunks(replicas.len().max(1))) {
        let bucket = Bucket { index: step.bucket.index + offset, ..step.bucket };
        match common_state(copies) {
            Some(state) => count_entries(&mut report, &step.beside(bucket), &state.entries),
            None => others.push(bucket),
        }
    }
    Ok((report, others))
}

fn common_state(copies: &[Option<Contents>]) -> Option<&State> {
    let first = &copies[0].as_ref()?.state;
    let is_same = |state: &State| {
        state.rank == first.rank
            && state.entries.iter().map(Entry::unplaced).eq(first.entries.iter().map(Entry::unplaced))
    };
    copies[1..].iter().all(|copy| copy.as_ref().is_some_and(|it| is_same(&it.state))).then_some(first)
}

/// A parent may still have keys that its child has taken. They are counted there.
fn count_entries(report: &mut CheckReport, step: &Step, entries: &[Entry]) {
    let entries = entries.iter().filter(|entry| !step.is_left_over(entry));
    for entry in entries.clone().filter(|entry| entry.part == 0 && entry.kept_for().is_none()) {
        match entry.is_key() {
            true if entry.is_overflow_flag() => {}
            true if entry.is_hidden() => report.nodes += 1,
            true => report.keys += 1,
            false => report.transaction_entries += 1,
        }
    }
    let has_root = entries.clone().any(|entry| entry.is_key() && entry.kind == layout::ValueKind::COLLECTION);
    report.buckets_with_roots.extend(has_root.then_some(step.bucket));
}

async fn check_bucket(step: &Step) -> Result<CheckReport, Fault> {
    let replicas = step.reachable() & positions();
    step.insist_on(replicas);
    step.ask(replicas);
    step.hear(replicas).await;
    let bucket = step.bucket;
    let is_partial = !replicas.includes(step.group().members() & positions());
    let mut report = CheckReport { is_partial, ..Default::default() };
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
                let is_decided = step.summary(replica).is_some_and(|it| it.vote.is_decided());
                states.push((state.next_seq(), is_decided, entries));
                vec!["a value"; damaged.len()]
            }
            Err(Fault::Damaged) => vec!["the head or header"],
            Err(fault) => return Err(fault),
        };
        report.damaged += damaged.len() as u64;
        report.problems.extend(
            damaged.iter().map(|what| format!("bucket {bucket}: {what} is damaged on replica {replica:?}")),
        );
    }
    if report.damaged > 0 && can_judge(step) {
        report.lost_buckets.extend(survey(step).await?);
        report.lost = report.lost_buckets.len() as u64;
    }
    states.sort_by_key(|&(seq, is_decided, _)| (seq, is_decided));
    if states.windows(2).any(|pair| pair[0].0 == pair[1].0 && pair[0].1 && pair[0].2 != pair[1].2) {
        report.disagreements = 1;
        report
            .problems
            .push(format!("bucket {bucket}: two replicas hold different committed states of one seq"));
    }
    report.lagging = states.windows(2).any(|pair| pair[0].0 != pair[1].0).into();
    states.last().into_iter().for_each(|(_, _, entries)| count_entries(&mut report, step, entries));
    Ok(report)
}
