//! Reaping: deleting the keys that have expired, and that nobody names again. It also tidies up after transactions whose
//! servers have died, and drops what was kept for an export that has ended, and the stamps of empty buckets. On its way it
//! finds the hidden keys of collections, for the [`Pruner`].
//!
//! A survey reads a run of slots on one replica, and then the headers of those that have a deadline, all in bulk.
//! Only a bucket with an expired key gets a step of its own. Surveys are paced like the scrub, but what they free pays
//! for more of them, and pays more as the box fills. So a pool without expired keys is walked slowly however full it is,
//! and one with many is walked without a pause.

use std::time::Duration;

use bytes::Bytes;
use client::internal::{Janitor, Lane, Pruner};
use fabric::Flush;
use futures::{StreamExt, stream};
use layout::{Bucket, Entry, Finding, Head, Header, Parsed, Role, SLOT_BYTES, State, Tier, reapable_at_ms};
use protocol::Replica;
use replica::cut::Cuts;
use replica::{Fault, Node, Outlook, PoolTime, Retry, Step, register};

use crate::config::Counts;
use crate::worker::kit::Kit;
use crate::worker::window::steps_in_flight;

pub const STRETCH_BUCKETS: u32 = 1024;
/// On a box that is full, each byte that is freed pays for reading this many. On an empty one it pays for one.
const PAY_MAX: u64 = 64;

/// Each byte of dead nodes pays for reading this many.
const PRUNE_PAY: u64 = 8;
/// To judge a node takes about this many times the work of scrubbing it.
const SLOW_LANE_SLOWNESS: u64 = 8;

/// About what tidying up an intent or a decision frees.
const TIDIED_BYTES: u64 = 256;

struct Survey {
    /// The buckets that may have an expired key, or an entry of a transaction.
    due: Vec<Bucket>,
    /// Some key will expire within the time that was asked about, or the buckets could not be read.
    has_more_soon: bool,
    read_bytes: u64,
    /// The bytes of reading that each freed byte pays for.
    pay: u64,
}

/// What one step has deleted.
#[derive(Default)]
struct Reaped {
    keys: u64,
    bytes: u64,
    /// The keys at which some transaction has an entry.
    untidy: Vec<Bytes>,
    /// The bucket had nothing to reap, and will not have soon.
    is_quiet: bool,
}

/// How many stretches a worker reaps at once.
pub fn lanes(node: &Node) -> usize {
    (steps_in_flight(node) / 64).min(16)
}

/// Reaps the buckets from `first` on, and then waits for as long as that has not paid for.
pub async fn stretch(
    kit @ Kit { node, config, counts, .. }: Kit<'_>,
    (janitor, pruner): (&Janitor, &Pruner),
    first: Bucket,
) -> Finding {
    let host = &node.context.host;
    let surveyed = Retry::mending(node, first, config.timeout)
        .run(async |step| survey(step, pruner, config.quiet_rest).await);
    let Ok(survey) = surveyed.await else { return Finding::Some };
    let visit = async |bucket| {
        let mut reaped = Retry::new(node, bucket, host.now() + config.timeout)
            .run(async |step| reap(step, pruner, config.quiet_rest).await)
            .await
            .ok()?;
        for key in reaped.untidy.drain(..) {
            reaped.bytes += janitor.tidy(key, config.timeout).await.ok()? * TIDIED_BYTES;
        }
        Some(reaped)
    };
    let steps = survey.due.iter().copied().map(visit);
    let mut steps = stream::iter(steps).buffer_unordered(steps_in_flight(node) / lanes(node));
    let (mut paid_bytes, mut is_quiet) = (0, !survey.has_more_soon);
    while let Some(outcome) = steps.next().await {
        // What fails is met again in the next pass.
        let reaped = outcome.unwrap_or_default();
        Counts::add(&counts.expired, reaped.keys);
        is_quiet &= reaped.is_quiet;
        paid_bytes += reaped.bytes * survey.pay;
    }
    if paid_bytes >= survey.read_bytes {
        return Finding::Plenty;
    }
    kit.pay((survey.read_bytes - paid_bytes) * lanes(node) as u64).await;
    if is_quiet { Finding::Nothing } else { Finding::Some }
}

/// Prunes the hidden keys that surveys have come across, for ever. It has a pace of its own, so that a large collection does
/// not hold up the reaping.
pub async fn keep_pruning(kit: Kit<'_>, pruner: &Pruner) {
    let keep_to = async |lane, slowness| loop {
        let pruned = pruner.round(lane).await;
        kit.pay(pruned.read_bytes.saturating_sub(pruned.freed_bytes * PRUNE_PAY) * slowness).await;
        if pruned.has_put_off {
            kit.node.context.host.sleep(kit.config.look_every()).await;
        }
    };
    futures::join!(keep_to(Lane::Quick, 1), keep_to(Lane::Slow, SLOW_LANE_SLOWNESS));
}

fn is_due_by(entry: &Entry, time_ms: u64) -> bool {
    entry.role == Role::Kept || entry.expires_at_ms.is_some_and(|at| at < time_ms)
}

/// Whether an empty bucket takes room only for a stamp that counts no more. Any write drops that.
fn is_spent(state: &State, now: PoolTime) -> bool {
    state.has_only_stamp() && now.heed(state.stamp).is_none()
}

/// Looks over the buckets from the step's on. Any active replica will do: the steps that follow judge for themselves.
async fn survey(step: &Step, pruner: &Pruner, soon: Duration) -> Result<Survey, Fault> {
    let (geometry, first) = (step.geometry(), step.bucket);
    let choices: Vec<Replica> = (step.willing() & step.group().active()).iter().collect();
    let choice = step.context().host.random() as usize % choices.len().max(1);
    let Some(&replica) = choices.get(choice) else {
        return Ok(Survey { due: Vec::new(), has_more_soon: true, read_bytes: 1, pay: 1 });
    };
    let lease = &step.route(replica)?.lease;
    let outlook = lease.link.read(Outlook::ADDRESS, 8, Flush::No);
    let count = STRETCH_BUCKETS.min(step.map().buckets(first.partition) - first.index);
    let slots = step.read_slots(replica.into(), count).await;

    let mut headers = Vec::new();
    for offset in 0..count {
        let (_, slot) = slots.at(offset).next().ok_or(Fault::Silent)?;
        let bucket = Bucket { index: first.index + offset, ..first };
        if !Head::is_folded(slot.head)
            && let Some(Head::Record { extent, expires: true, .. }) = slot.sound_head(geometry, bucket)
            && lease.plan.segment_of(extent).is_some()
        {
            let length = Header::GUESS_BYTES.min(extent.bytes as usize);
            headers.push((bucket, slot.head, lease.link.read(extent.address, length, Flush::No)));
        }
    }
    let now = step.context().clock.now();
    let cuts = Cuts::of(step);
    let is_due = |entry: &Entry| match entry.role {
        Role::Kept => cuts.have_done_with(entry),
        _ => now.has_passed(entry.expires_at_ms) || entry.is_untidy(),
    };
    let soon_ms = now.unix_ms() + soon.as_millis() as u64;
    let mut has_more_soon = false;
    let mut due = Vec::new();
    let mut read_bytes = u64::from(count) * SLOT_BYTES as u64;
    for (bucket, head, ticket) in &headers {
        let start = step.answer(replica, ticket).await?;
        read_bytes += start.len() as u64;
        match Header::parse(geometry, *bucket, *head, start) {
            Parsed::Sound(it) if !it.state.entries.iter().any(is_due) && !is_spent(&it.state, now) => {
                has_more_soon |= it.state.has_only_stamp();
                has_more_soon |= it.state.entries.iter().any(|entry| is_due_by(entry, soon_ms));
                pruner.note(*bucket, &it.state.entries);
            }
            Parsed::Sound(_) => due.push(*bucket),
            // It takes a step to read this one. That may be in vain, so it is charged.
            Parsed::Longer(_) | Parsed::Damaged => {
                read_bytes += 4 * Header::GUESS_BYTES as u64;
                due.push(*bucket);
            }
        }
    }
    let outlook = layout::words(step.answer(replica, &outlook).await?).map(Outlook::from_word).next();
    let room_bytes = outlook.map_or(0, |it| it.room_bytes(&lease.plan, Tier::Put));
    let shortage = lease.plan.capacity_bytes() as f64 / room_bytes.max(1) as f64;
    Ok(Survey { due, has_more_soon, read_bytes, pay: ((shortage * shortage) as u64).min(PAY_MAX) })
}

/// Deletes the expired keys of the step's bucket, by an ordinary write.
async fn reap(step: &Step, pruner: &Pruner, soon: Duration) -> Result<Reaped, Fault> {
    register::look(step).await?;
    let plan = register::plan(step)?;
    let (source, record) = step.record_at(plan.base(), false).await?;
    let entries = &record.header.state.entries;
    pruner.note(step.bucket, entries);
    let of_transactions = Vec::from_iter(entries.iter().filter(|it| it.is_untidy() && it.part == 0).copied());
    step.fetch(source, &of_transactions, None).await?;
    let blobs = step.blobs.take().into_iter();
    let mut untidy = Vec::from_iter(blobs.map(|(_, blob)| Bytes::copy_from_slice(&blob.key)));
    untidy.sort();
    untidy.dedup();
    let now = step.context().clock.now();
    let is_expired = |entry: &Entry| now.has_passed(reapable_at_ms(entries, entry));
    let expired = entries.iter().filter(|entry| is_expired(entry));
    let keys = expired.filter(|entry| entry.part == 0).count() as u64;
    let cuts = Cuts::of(step);
    let has_work = keys > 0
        || entries.iter().any(|entry| cuts.have_done_with(entry))
        || is_spent(&record.header.state, now);
    // This takes no guard, so it leaves the bucket to the next pass while a cut is being made.
    if cuts.need_guard() || !has_work {
        let soon_ms = now.unix_ms() + soon.as_millis() as u64;
        let is_quiet = untidy.is_empty() && !entries.iter().any(|entry| is_due_by(entry, soon_ms));
        return Ok(Reaped { untidy, is_quiet, ..Reaped::default() });
    }
    let mut next =
        Vec::from_iter(entries.iter().filter(|it| it.role != Role::Kept && !is_expired(it)).copied());
    next.extend(cuts.keep(step, entries, &next).await?);
    let (_, left) = register::advance(step, plan, Tier::Delete, |state| state.entries = next.into()).await?;
    Ok(Reaped {
        keys,
        untidy,
        is_quiet: false,
        bytes: record.header.state.total_bytes().saturating_sub(left.total_bytes()) as u64,
    })
}
