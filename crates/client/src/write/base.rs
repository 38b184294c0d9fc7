//! Reading the state that a batch builds on.

use layout::{Entry, Role, State, Summary, Version};
use protocol::{Floor, Replica, ReplicaSet};
use replica::cut::Cuts;
use replica::register::{Committed, Plan};
use replica::{Fault, Step};
use smallvec::SmallVec;

use crate::call::Batch;
use crate::shared::Shared;
use crate::update::Needs;

/// As much of the `latest` state as the batch depends on. The step gets the values that the batch reads.
pub async fn base(
    shared: &Shared,
    step: &Step,
    batch: &Batch,
    latest: Committed,
    cuts: &Cuts,
    beside_record: impl FnOnce(Replica),
) -> Result<State, Fault> {
    let (source, summary) = step.holder(latest.rank())?;
    step.require_born(&summary)?;
    // Only the record shows whether a put shrinks its bucket, and so may use a reserve. Only it can be kept.
    let needs_record = Plan::needs_record(&summary) || step.is_short_on(ReplicaSet::ALL) || !cuts.is_empty();
    if let Some(base) = base_from_summary(&summary, step.partition().floor, batch).filter(|_| !needs_record) {
        return Ok(base);
    }
    let is_read = |role, key| {
        let mut readers = batch.iter().filter(|call| call.needs.reads(role));
        readers.any(|call| call.needs == Needs::AllNotes || call.keys.iter().any(|&(_, named)| named == key))
    };
    let reads_subject = summary.subject.is_some_and(|subject| is_read(Role::Value, subject));
    beside_record(source);
    if summary.neighbours
        || batch.iter().any(|call| {
            Some(call.keys[0].1) != summary.subject || !matches!(call.needs, Needs::Nothing | Needs::Versions)
        })
    {
        // Each replica's own record says where it has the values that stay.
        step.usable().without(source).iter().for_each(|other| step.ask_record(other, false));
    }
    let record = shared.large_reads.record(step, source, reads_subject).await?;
    let base = record.header.state.clone();
    let values: SmallVec<[_; 1]> =
        base.entries.iter().filter(|entry| is_read(entry.role, entry.key_fingerprint())).copied().collect();
    if !values.is_empty() {
        Box::pin(shared.large_reads.fetch(step, source, &values, None)).await?;
    }
    Ok(base)
}

/// A bucket with one key needs no reading if every call either replaces that key or leaves it alone.
fn base_from_summary(summary: &Summary, floor: Floor, batch: &Batch) -> Option<State> {
    if summary.neighbours {
        return None;
    }
    let mut base = summary.outline();
    let Some(subject) = summary.subject else { return Some(base) };
    let all_need =
        |needs: &[Needs]| batch.iter().all(|call| needs.contains(&call.needs) && call.keys[0].1 == subject);
    if all_need(&[Needs::Nothing]) {
        return Some(base);
    }
    // The calls look only at the version. If any of them writes, this entry is replaced or deleted.
    let version = Version::first_of(floor, summary.rank().seq);
    base.entries.push(Entry { fingerprint: subject, version, ..Entry::default() });
    (summary.plain && floor.is_under(summary.rank()) && all_need(&[Needs::Nothing, Needs::Versions]))
        .then_some(base)
}
