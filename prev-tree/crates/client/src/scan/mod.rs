//! Walking the buckets in order.

pub(crate) mod census;
pub(crate) mod count;
pub(crate) mod orphans;
pub(crate) mod share;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use fabric::Time;
use futures::{StreamExt, TryStreamExt, stream};
use layout::{Bucket, Entry, LEVEL_MAX, PartitionId, Role, Summary};
use protocol::Replica;
use replica::register::Asker;
use replica::{Fault, PoolTime, Retry, Step, register};

use crate::error::Error;
use crate::guard::Listing;
use crate::intents::meet::{Errand, calls_at_once};
use crate::read::get::never_full;
use crate::shared::Shared;
use crate::types::Item;
use crate::update::{MOVED, Noted, assemble};

const SLOTS_PER_PAGE_MAX: u32 = 8192;
const BUCKETS_PER_PAGE_MAX: usize = 512;
/// A key is stored with the first part of its value, so listing it fetches both. Each byte fetched weighs one.
const PAGE_WEIGHT_MAX: usize = 16 << 20;
/// Keys weigh more, because they stay in memory until the page is done.
const KEY_BYTE_WEIGHT: usize = 8;

const MAP_SOUGHT_MAX: Duration = Duration::from_secs(2);
const CURSOR_UNDONE: Error =
    Error::Invalid("the cursor is not of this pool, or is from before a restore; begin the scan again");

/// A cursor is a bucket's word, with a level in these bits.
const LEVEL_SHIFT: u32 = 48;

/// Where a scan goes on. A partition is walked by the buckets of the `level` that it had when its walk began, each with
/// the children that it has had since. So growth makes a scan neither miss nor repeat a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Position {
    pub(crate) bucket: Bucket,
    pub(crate) level: u8,
}

impl Position {
    /// Where the walk of a partition begins.
    pub fn start_of(partition: u32) -> Position {
        Position { bucket: Bucket { partition: PartitionId(partition), index: 0 }, level: 0 }
    }

    pub(crate) fn of_cursor(cursor: u64) -> Position {
        Position {
            bucket: Bucket::from_word(cursor % (1 << LEVEL_SHIFT)),
            level: (cursor >> LEVEL_SHIFT) as u8,
        }
    }

    pub(crate) fn to_cursor(self) -> u64 {
        self.bucket.to_word() | u64::from(self.level) << LEVEL_SHIFT
    }
}

/// What `list` makes of the next few buckets that hold keys, and the cursor after them.
pub async fn page<T>(
    shared: &Rc<Shared>,
    cursor: u64,
    count: usize,
    deadline: Time,
    list: impl AsyncFn(&Step, Replica, Vec<Entry>) -> Result<Vec<T>, Fault>,
) -> Result<(u64, Vec<T>), Error> {
    let read = async |bucket| list_bucket(Errand::for_reader(shared, deadline), bucket, &list).await;
    page_of(shared, Asker::Call, cursor, count, deadline, read).await
}

/// The same, for a caller that reads each bucket itself.
pub async fn page_of<T>(
    shared: &Rc<Shared>,
    asker: Asker,
    cursor: u64,
    count: usize,
    deadline: Time,
    read: impl AsyncFn(Bucket) -> Result<Vec<T>, Error>,
) -> Result<(u64, Vec<T>), Error> {
    let geometry = &shared.node.geometry;
    let first = Position::of_cursor(cursor).bucket;
    if first.partition.0 >= geometry.partitions || cursor >> LEVEL_SHIFT > LEVEL_MAX.into() {
        return Ok((0, Vec::new()));
    }
    let _admission = shared.admit()?;
    let retry = |bucket| Retry::new(&shared.node, bucket, deadline);
    let level_now = || shared.node.map().partition(first.partition).growth.level();
    let walked_level = if first.index == 0 { level_now() } else { (cursor >> LEVEL_SHIFT) as u8 };
    // The cursor may come from a server that has a newer map. If the boxes answer, and none brings that map, it is gone.
    let now = || shared.node.context.host.now();
    let sought_until = now() + (deadline.saturating_sub(now()) / 2).min(MAP_SOUGHT_MAX);
    let knows_level = async |step: &Step| {
        let is_in_vain = now() > sought_until && step.group().is_quorum(step.reachable());
        if level_now() < walked_level && !is_in_vain { Err(Fault::OldMap) } else { Ok(()) }
    };
    retry(Bucket { index: 0, ..first }).run(knows_level).await?;
    let width = geometry.buckets_at(walked_level);
    if first.index >= width {
        return Ok((0, Vec::new()));
    }
    // Each turn but the last has met a higher level.
    loop {
        let level = level_now();
        // Only a restore lowers a level.
        let doublings = level.checked_sub(walked_level).ok_or(CURSOR_UNDONE)?;
        let length = (SLOTS_PER_PAGE_MAX >> doublings).clamp(1, width - first.index);
        let runs = (0..1 << doublings).map(|turn| Bucket { index: first.index + turn * width, ..first });
        let surveys =
            stream::iter(runs).map(|run| retry(run).run(async |step| occupied(step, asker, length).await));
        let mut occupied: Vec<Bucket> = surveys.buffered(BUCKETS_PER_PAGE_MAX).try_concat().await?;
        occupied.sort_by_key(|bucket| bucket.index % width);
        let next = occupied.get(count.clamp(1, BUCKETS_PER_PAGE_MAX));
        let end = next.map_or(first.index + length, |next| (next.index % width).max(first.index + 1));
        occupied.retain(|bucket| bucket.index % width < end);

        let listings = stream::iter(occupied).map(|bucket| read(bucket));
        let listed = listings.buffered(BUCKETS_PER_PAGE_MAX).try_concat().await?;
        if level_now() == level {
            let within = Position { bucket: Bucket { index: end, ..first }, level: walked_level }.to_cursor();
            let after =
                Bucket { partition: PartitionId((first.partition.0 + 1) % geometry.partitions), index: 0 };
            return Ok((if end < width { within } else { after.to_word() }, listed));
        }
    }
}

/// A [`page`] for which `list` gets one entry for each key, and the time.
pub async fn timed_page<T>(
    shared: &Rc<Shared>,
    cursor: u64,
    count: usize,
    deadline: Time,
    list: impl AsyncFn(&Step, Replica, Vec<Entry>, PoolTime) -> Result<Vec<T>, Fault>,
) -> Result<(u64, Vec<T>), Error> {
    shared.await_clocks(deadline).await?;
    let is_disputed = Cell::new(false);
    let list_live = async |step: &Step, source, mut entries: Vec<Entry>| {
        if entries.iter().any(|entry| entry.expires_at_ms.is_some()) {
            step.check_clock().await?;
        }
        let now = step.context().clock.now();
        entries.retain(|entry| entry.part == 0 && !entry.is_hidden());
        is_disputed.update(|any| any || entries.iter().any(|entry| now.is_disputed(entry.expires_at_ms)));
        list(step, source, entries, now).await
    };
    let page = page(shared, cursor, count, deadline, list_live).await?;
    if is_disputed.get() { Err(Error::ClocksDisagree) } else { Ok(page) }
}

/// Those of `count` buckets from the step's on that may hold a key. One is known to be empty only if a read would say so.
async fn occupied(step: &Step, asker: Asker, count: u32) -> Result<Vec<Bucket>, Fault> {
    let slots = step.survey(count).await;
    if !step.group().is_quorum(slots.replicas()) {
        return Err(Fault::Silent);
    }
    let bucket = |offset| Bucket { index: step.bucket.index + offset, ..step.bucket };
    let is_empty = |offset| {
        let Some(heard) = slots.heard(step, offset) else { return false };
        let evidence = || step.evidence(slots.notes(step, offset, &heard));
        let Some((latest, _)) =
            register::known_committed(step.era(), bucket(offset), &heard, evidence, asker)
        else {
            return false;
        };
        let summaries =
            slots.at(offset).filter_map(|(_, slot)| slot.summary(step.geometry(), bucket(offset)));
        let may_be_unborn = step.map().parent(bucket(offset)).is_some();
        // A state with no key has "neighbours" if it is guarded.
        let is_bare = |summary: Summary| summary.subject.is_none() && !summary.neighbours;
        !may_be_unborn && summaries.filter(|summary| summary.rank() == latest.rank()).all(is_bare)
    };
    Ok((0..count).filter(|&offset| !is_empty(offset)).map(bucket).collect())
}

/// What `list` makes of a bucket's values, as they were at one instant.
async fn list_bucket<T>(
    errand: Errand<'_>,
    bucket: Bucket,
    list: &impl AsyncFn(&Step, Replica, Vec<Entry>) -> Result<Vec<T>, Fault>,
) -> Result<Vec<T>, Error> {
    let listing = Listing::new(errand.shared, errand.deadline);
    let read = async |step: &Step| {
        let (source, mut entries) = committed_entries(step, &listing, Asker::Call).await?;
        let is_in_the_way = |entry: &Entry| entry.effect().is_some_and(|effect| effect.blocks(false));
        let intents: Vec<Entry> = entries.iter().copied().filter(is_in_the_way).collect();
        step.fetch(source, &intents, None).await?;
        let intents = Noted::all(&intents, &step.blobs.borrow(), |_| true).map_err(|_| Fault::Damaged)?;
        entries.retain(|entry| entry.role == Role::Value);
        Ok((list(step, source, entries).await?, intents))
    };
    let mut is_first_look = true;
    loop {
        let (listed, intents) = Retry::new(&errand.shared.node, bucket, errand.deadline).run(read).await?;
        if errand.may_read_past(&intents, std::mem::take(&mut is_first_look)).await? {
            return Ok(listed);
        }
    }
}

/// A page of the keys that have not expired.
pub async fn page_of_keys(
    shared: &Rc<Shared>,
    cursor: u64,
    count: usize,
    deadline: Time,
) -> Result<(u64, Vec<Bytes>), Error> {
    let (next, keys) = weighed_page(shared, cursor, count, deadline).await?;
    Ok((next, expire(Errand::for_reader(shared, deadline), keys).await?))
}

pub struct Listed {
    /// The name under which it is stored, which is in the same hash slot.
    pub key: Bytes,
    pub has_deadline: bool,
    pub is_due: bool,
}

/// A page of keys, expired or not. If it would weigh too much, it gets fewer buckets.
pub async fn weighed_page(
    shared: &Rc<Shared>,
    cursor: u64,
    mut count: usize,
    deadline: Time,
) -> Result<(u64, Vec<Listed>), Error> {
    loop {
        let (weight, buckets_listed) = (Cell::new(0), Cell::new(0));
        let is_too_heavy = || count > 1 && weight.get() > PAGE_WEIGHT_MAX;
        let keys = async |step: &Step, source, entries: Vec<Entry>, now: PoolTime| {
            let weigh = |entry: &Entry| entry.blob_bytes() + KEY_BYTE_WEIGHT * usize::from(entry.key_bytes);
            weight.set(weight.get() + entries.iter().map(weigh).sum::<usize>());
            if is_too_heavy() {
                return Ok(Vec::new());
            }
            buckets_listed.set(buckets_listed.get() + 1);
            shared.large_reads.fetch(step, source, &entries, None).await?;
            let listed = |entry: &Entry| {
                Some(Listed {
                    key: key_of(step, entry)?,
                    has_deadline: entry.expires_at_ms.is_some(),
                    is_due: now.has_passed(entry.expires_at_ms),
                })
            };
            Ok(entries.iter().filter_map(listed).collect())
        };
        let (next, keys) = timed_page(shared, cursor, count, deadline, keys).await?;
        if !is_too_heavy() {
            return Ok((next, keys));
        }
        count = buckets_listed.get().min(count / 2);
    }
}

/// Deletes the keys that are past their deadlines, as a get does, and returns the others. Were they only hidden, a write that
/// is held up on its way could still make them stay.
async fn expire(errand: Errand<'_>, keys: Vec<Listed>) -> Result<Vec<Bytes>, Error> {
    let if_alive = async |Listed { key, is_due, .. }| {
        let is_gone = is_due
            && match Box::pin(errand.read_past(key.clone())).await {
                Err(MOVED) => true,
                found => found?.item().is_none(),
            };
        Ok((!is_gone).then(|| errand.shared.node.geometry.key_of(key)))
    };
    let checked = stream::iter(keys).map(if_alive).buffered(calls_at_once(errand.shared));
    let alive: Vec<_> = checked.try_collect().await.map_err(never_full)?;
    Ok(alive.into_iter().flatten().collect())
}

/// Those of the keys that have not expired.
pub async fn deadlines(
    _: &Step,
    _: Replica,
    entries: Vec<Entry>,
    now: PoolTime,
) -> Result<Vec<Option<u64>>, Fault> {
    Ok(entries
        .iter()
        .map(|entry| entry.expires_at_ms)
        .filter(|&deadline| !now.has_passed(deadline))
        .collect())
}

/// All keys, expired or not, with what they held at one instant.
pub async fn items(
    shared: &Shared,
    step: &Step,
    source: Replica,
    entries: Vec<Entry>,
) -> Result<Vec<(Bytes, Item)>, Fault> {
    shared.large_reads.fetch(step, source, &entries, None).await?;
    let item = |parts: &[Entry]| {
        let value = assemble(&step.blobs.borrow(), parts.iter());
        Some((key_of(step, &parts[0])?, Item::new(&parts[0], value)))
    };
    Ok(entries.chunk_by(|one, next| one.fingerprint == next.fingerprint).filter_map(item).collect())
}

/// An uncommitted state may have a delete that will never happen. Also returns a replica to read from.
pub async fn committed_entries(
    step: &Step,
    listing: &Listing,
    asker: Asker,
) -> Result<(Replica, Vec<Entry>), Fault> {
    let (committed, state) = listing.reach(step).await?;
    committed.confirm_for(step, asker).await?;
    Ok((
        step.source_of(state.rank),
        state.entries.into_iter().filter(|entry| step.is_home_of(entry)).collect(),
    ))
}

fn key_of(step: &Step, entry: &Entry) -> Option<Bytes> {
    Some(Bytes::copy_from_slice(&step.blob(entry)?.key))
}
