//! The scrub: two slow walks over every bucket. The light one reads slots, and stops only where a replica
//! lags. The deep one reads every value, and every commit note.

use std::rc::Rc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use fabric::Flush;
use futures::{StreamExt, stream};
use layout::{Bucket, Entry, Finding, Geometry, Head, Map, NOTE_BYTES, SLOT_BYTES, Scratch, Slot, Tier};
use protocol::{Replica, ReplicaSet};
use replica::{Error, Fault, Node, Retry, Step, recover, register};

use crate::config::Counts;
use crate::election::leader::Leader;
use crate::setback::Setback;
use crate::worker::cap::{Debt, Work};
use crate::worker::kit::Kit;

pub const SLOTS_PER_READ: u32 = 512;
const BUCKETS_IN_FLIGHT_MAX: usize = 16;
/// What looking at one bucket is charged, besides the bytes of its values.
const VISIT_BYTES: u64 = 1024;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Depth {
    Light,
    Deep,
}

/// A bucket that has been written or has an odd note, and its slot on each replica that answered.
pub struct Row {
    pub bucket: Bucket,
    pub slots: Vec<(Replica, Slot)>,
    /// Only a deep look tells. See [`register::has_odd_note`].
    pub has_odd_note: bool,
}

/// The replicas that the scrub looks after. An incoming one is still being filled.
pub fn positions() -> ReplicaSet {
    ReplicaSet::ALL.without(Replica::Incoming)
}

/// The next run of buckets, and where the run after it begins. It does without a replica that is out of reach,
/// unless that is `needed`.
pub async fn read_run(
    node: &Rc<Node>,
    first: Bucket,
    needed: ReplicaSet,
    limit: Duration,
) -> (Result<Vec<Row>, Error>, Bucket) {
    let (run, next) = read_run_on(node, first, needed, Depth::Light, limit).await;
    (run.map(|(_, rows)| rows), next)
}

/// The same at any `depth`, with the replicas that were read. A deep look waits for a box that has only revoked its lease.
pub async fn read_run_on(
    node: &Rc<Node>,
    first: Bucket,
    needed: ReplicaSet,
    depth: Depth,
    limit: Duration,
) -> (Result<(ReplicaSet, Vec<Row>), Error>, Bucket) {
    let geometry = &node.geometry;
    let count = SLOTS_PER_READ.min(node.map().buckets(first.partition).saturating_sub(first.index));
    let is_deep = depth == Depth::Deep;
    let read = async |step: &Step| {
        if is_deep {
            step.require_coming_leases()?;
        }
        step.insist_on(positions());
        let reachable = step.reachable() & positions();
        let mut slots = step.read_slots(reachable, count).await;
        if !slots.replicas().includes(reachable | needed)
            || (is_deep && !step.add_notes(&mut slots, count).await)
        {
            return Err(Fault::Silent);
        }
        let row = |offset| {
            let bucket = Bucket { index: first.index + offset, ..first };
            let initial = Slot::initial_head(geometry, bucket.index);
            let is_written = slots.at(offset).any(|(_, slot)| slot.head != initial);
            let has_odd_note = is_deep && register::has_odd_note(step, &slots, offset);
            (is_written || has_odd_note).then(|| Row {
                bucket,
                slots: slots.at(offset).collect(),
                has_odd_note,
            })
        };
        Ok((slots.replicas(), (0..count).filter_map(row).collect()))
    };
    let rows = Retry::mending(node, first, limit).run(read).await;
    (rows, node.map().wrap(Bucket { index: first.index + count, ..first }))
}

impl Row {
    /// Whether the slots leave anything to look into.
    pub fn deserves_visit(&self, geometry: &Geometry, depth: Depth) -> bool {
        let rank = |slot: &Slot| slot.summary(geometry, self.bucket).map(|summary| summary.rank());
        let first = self.slots.first().and_then(|(_, slot)| rank(slot));
        self.has_odd_note
            || self.slots.iter().any(|(_, slot)| {
                match (slot.sound_head(geometry, self.bucket), slot.summary(geometry, self.bucket)) {
                    (_, Some(summary)) if Some(summary.rank()) != first => true,
                    (Some(Head::Folded(_)), Some(_)) => false,
                    (Some(Head::Record { .. }), Some(summary)) => {
                        let could_fold = summary.subject.is_none() && Head::can_fold(summary.rank());
                        depth == Depth::Deep || could_fold
                    }
                    _ => true,
                }
            })
    }
}

/// Scrubs the buckets from `first` on, and then waits for as long as the scrub's rate demands.
pub async fn stretch(kit: Kit<'_>, debt: &Debt, first: Bucket, depth: Depth) -> Finding {
    let geometry = &kit.node.geometry;
    // A note has a copy in scratch.
    let row_bytes = (SLOT_BYTES + if depth == Depth::Deep { 2 * NOTE_BYTES } else { 0 }) as u64;
    let slot_bytes = 3 * row_bytes * u64::from(SLOTS_PER_READ.min(geometry.buckets_per_partition));
    // Each of the two walks has half.
    let share = |map: &Map| if (kit.leads)() { Work::Scrub.share(map) / 2.0 } else { 0.0 };
    debt.pay(kit.node, slot_bytes, share).await;
    let (run, _) = read_run_on(kit.node, first, ReplicaSet::EMPTY, depth, kit.config.timeout).await;
    let rows = run.map(|(_, rows)| rows);
    let is_even = |row: &Row| row.slots.len() == 3 && !row.deserves_visit(geometry, Depth::Light);
    let mut is_in_order = rows.as_ref().is_ok_and(|rows| rows.iter().all(is_even));
    let mut rows = rows.unwrap_or_default();
    rows.retain(|row| row.slots.len() >= 2 && row.deserves_visit(geometry, depth));
    let visit = async |row: Row| {
        let visit = mend(kit, row.bucket, depth).await;
        if row.has_odd_note {
            mend_notes(kit, row.bucket).await;
        }
        debt.pay(kit.node, visit.bytes, share).await;
        visit
    };
    let mut visits = stream::iter(rows).map(visit).buffer_unordered(BUCKETS_IN_FLIGHT_MAX);
    let mut bytes = slot_bytes;
    while let Some(visit) = visits.next().await {
        bytes += visit.bytes;
        is_in_order &= visit.is_sound;
    }
    kit.pay(bytes).await;
    if is_in_order { Finding::Nothing } else { Finding::Some }
}

/// What came of looking into one bucket.
struct Visit {
    /// To charge.
    bytes: u64,
    /// Nothing is left to mend there.
    is_sound: bool,
}

/// Mends the buckets that servers have found damaged, without waiting for a walk to come by.
pub async fn mend_reported(leader: &Leader<'_>, kit: Kit<'_>) -> Setback {
    loop {
        let visits = stream::iter(leader.damaged.take()).map(async |bucket| {
            mend(kit, bucket, Depth::Deep).await;
            mend_notes(kit, bucket).await;
        });
        visits.buffer_unordered(BUCKETS_IN_FLIGHT_MAX).count().await;
        leader.next_beat().await;
    }
}

/// Does for one bucket whatever it needs. What fails is met again in the next pass.
async fn mend(kit: Kit<'_>, bucket: Bucket, depth: Depth) -> Visit {
    let mut visit = Visit { bytes: VISIT_BYTES, is_sound: true };
    let mut is_damaged = false;
    let attempt = async |step: &Step| {
        step.insist_on(positions());
        step.hear_all().await;
        let sound = step.heard().sound();
        sound.iter().for_each(|replica| step.ask_record(replica, depth == Depth::Deep));
        for replica in sound.iter() {
            match rewrite(kit, step, replica, depth).await {
                Ok(read) => visit.bytes += read,
                // A replica that has no room must not keep the others from their turn.
                Err(fault @ Fault::NoSpace { .. }) if !fault.is_drought() => return Err(fault),
                Err(Fault::Silent) if step.is_hauling() && step.is_over() => return Err(Fault::Silent),
                Err(_) => visit.is_sound = false,
            }
        }
        is_damaged = !step.heard().damaged().is_empty();
        visit.is_sound &= !is_damaged;
        if is_damaged && Box::pin(recover::repair(step)).await? {
            is_damaged = false;
            Counts::add(&kit.counts.repaired, 1);
            tracing::warn!(%bucket, "repaired a damaged head or record");
        }
        let tend = async {
            register::tend(step).await?;
            lift_idle_guard(step).await?;
            register::fold(step).await
        };
        match Box::pin(tend).await {
            Err(fault @ Fault::NoSpace { .. }) => Err(fault),
            Err(Fault::Silent) if step.is_hauling() => Err(Fault::Silent),
            // A bucket that others are writing needs no help.
            _ => Ok(()),
        }
    };
    let outcome = Retry::mending(kit.node, bucket, kit.config.timeout).run(attempt).await;
    if is_damaged {
        let word = (bucket.to_word() + 1).to_le_bytes();
        for link in kit.node.era().leases().map(|lease| &lease.link) {
            link.write(Scratch::of(link.greeting()).unrepaired, &word, Flush::No);
        }
        let visits = kit.counts.unrepaired.fetch_add(1, Ordering::Relaxed) + 1;
        // Every pass meets it again.
        if visits.is_power_of_two() {
            tracing::error!(%bucket, visits, "a damaged bucket could not be repaired; run `ppool check`");
        }
    }
    Visit { is_sound: visit.is_sound && outcome.is_ok(), ..visit }
}

/// What fails is met again in the next pass.
async fn mend_notes(kit: Kit<'_>, bucket: Bucket) {
    let attempt = async |step: &Step| Box::pin(register::mend_notes(step)).await;
    if Retry::mending(kit.node, bucket, kit.config.timeout).run(attempt).await == Ok(true) {
        Counts::add(&kit.counts.repaired, 1);
        tracing::warn!(%bucket, "repaired a damaged commit note");
    }
}

/// A writer that has died, or found no room, may leave its guard on an empty bucket, which then cannot be folded. Any
/// write may lift a guard: if its writer is alive, that one only tries again.
async fn lift_idle_guard(step: &Step) -> Result<(), Fault> {
    let (_, record) = step.record_at(step.heard().latest()?, false).await?;
    let state = &record.header.state;
    if state.guarded && state.entries.is_empty() {
        let plan = register::plan(step)?;
        register::advance(step, plan, Tier::Delete, |it| (it.guarded, it.patience) = Default::default())
            .await?;
    }
    Ok(())
}

/// Gives a replica the same state in a new record, if the old one has a damaged value, or has lost its summary.
/// Returns the bytes of values that it read.
async fn rewrite(kit: Kit<'_>, step: &Step, replica: Replica, depth: Depth) -> Result<u64, Fault> {
    step.summary(replica).ok_or(Fault::Damaged)?;
    let record = step.record(replica, depth == Depth::Deep).await?;
    let head = step.slot(replica).head;
    if Head::is_folded(head) {
        return Ok(0);
    }
    let promised = record.header.promised;
    let mut state = record.header.state.clone();
    let blob_bytes = |entries: &[Entry]| entries.iter().map(|entry| entry.blob_bytes() as u64).sum::<u64>();
    let (damaged, read_bytes) = match depth {
        Depth::Deep => (step.read_blobs(replica, &state.entries, None).await?, blob_bytes(&state.entries)),
        Depth::Light => (Vec::new(), 0),
    };
    if damaged.is_empty() {
        step.mend_summary(replica, Tier::Repair).await?;
        return Ok(read_bytes);
    }
    register::forget_stale_history(step, &mut state);
    step.fetch(replica, &damaged, None).await?;
    if step.slot(replica).head != head || step.summary(replica).is_none() {
        return Err(Fault::Raced);
    }
    step.replace(replica, &state, promised, Tier::Repair, &damaged).await?;
    Counts::add(&kit.counts.repaired, damaged.len() as u64);
    Ok(read_bytes)
}
