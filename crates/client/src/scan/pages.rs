//! Walking the buckets in order, a page at a time.
//!
//! One step reads a run of slots, and then the records of the buckets that are at rest. Each other bucket takes steps of its own.

use std::rc::Rc;

use fabric::Time;
use futures::{StreamExt, TryStreamExt, stream};
use layout::{Blob, Bucket, Entry, LEVEL_MAX, PartitionId};
use protocol::ReplicaSet;
use replica::{Contents, Detail, Fault, Glimpse, PoolTime, Retry, Step};

use crate::error::Error;
use crate::shared::Shared;

const BUCKETS_PER_PAGE_MAX: usize = 512;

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

/// How a walk lists a bucket that is at rest: all its replicas have answered, and it has no guard and no entry of a transaction.
pub struct Shortcut<'a, T> {
    pub detail: Detail,
    /// If the bucket has a deadline, the clock is checked between the read and `list`.
    pub minds_deadlines: bool,
    /// It waits for a box that is only a little late, since to do without it costs a step for each bucket.
    pub is_patient: bool,
    pub list: &'a QuickList<'a, T>,
}

/// Adds what it makes of a bucket's entries and their blobs to the page. Or it adds nothing, and returns false.
pub type QuickList<'a, T> = dyn Fn(&[Entry], &[Blob], PoolTime, &mut Vec<T>) -> bool + 'a;

/// What `read`, or the `shortcut`, makes of the next few buckets that hold keys, and the cursor after them.
pub async fn page_of<T>(
    shared: &Rc<Shared>,
    cursor: u64,
    count: usize,
    deadline: Time,
    shortcut: Option<&Shortcut<'_, T>>,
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
    // The cursor may come from a server that has a newer map.
    let knows_level = async |_: &Step| if level_now() < walked_level { Err(Fault::OldMap) } else { Ok(()) };
    retry(Bucket { index: 0, ..first }).run(knows_level).await?;
    let width = geometry.buckets_at(walked_level);
    if first.index >= width {
        return Ok((0, Vec::new()));
    }
    let count = count.clamp(1, BUCKETS_PER_PAGE_MAX);
    // Each turn but the last has met a higher level.
    loop {
        let level = level_now();
        let doublings = level - walked_level;
        let length = (shared.density.slots_for(count) >> doublings).clamp(1, width - first.index);
        // With several runs, it is not known until all have been read where the page ends.
        let shortcut = shortcut.filter(|_| doublings == 0);
        let runs = (0..1 << doublings).map(|turn| Bucket { index: first.index + turn * width, ..first });
        let survey = |run| retry(run).run(async |step| survey(step, length, count, shortcut).await);
        let mut surveys = stream::iter(runs).map(survey).buffered(BUCKETS_PER_PAGE_MAX);
        let (mut occupied, mut contents) = (Vec::new(), Vec::new());
        while let Some(survey) = surveys.try_next().await? {
            occupied.extend(survey.occupied);
            contents = survey.contents;
        }
        occupied.sort_by_key(|(bucket, _)| bucket.index % width);
        let next = occupied.get(count);
        let end = next.map_or(first.index + length, |(next, _)| (next.index % width).max(first.index + 1));
        occupied.retain(|(bucket, _)| bucket.index % width < end);
        shared.density.note((end - first.index) << doublings, occupied.len());

        let (mut listed, mut contents) = (Vec::new(), contents.iter());
        let now = shared.context().clock.now();
        occupied.retain(|&(bucket, glimpse)| {
            let found = matches!(glimpse, Glimpse::Settled(_)).then(|| contents.next()?.as_ref()).flatten();
            let Some((Contents { state, blobs }, shortcut)) = found.zip(shortcut) else { return true };
            let is_at_rest = !state.guarded && !state.unborn && !state.has_transactions();
            let has_shed = state.entries.iter().all(|entry| geometry.index_of(level, entry) == bucket.index);
            !(is_at_rest && has_shed && (shortcut.list)(&state.entries, blobs, now, &mut listed))
        });
        let listings = stream::iter(occupied).map(|(bucket, _)| read(bucket));
        listed.extend(listings.buffered(BUCKETS_PER_PAGE_MAX).try_concat().await?);
        if level_now() == level {
            let within = Position { bucket: Bucket { index: end, ..first }, level: walked_level }.to_cursor();
            let after =
                Bucket { partition: PartitionId((first.partition.0 + 1) % geometry.partitions), index: 0 };
            return Ok((if end < width { within } else { after.to_word() }, listed));
        }
    }
}

/// Has a step wait for a box that is only a little late.
pub fn be_patient(step: &Step) {
    let limit = Some(step.context().timing.step_limit / 4);
    step.insist_on(ReplicaSet::of(|replica| step.route(replica).is_ok_and(|it| it.lease.lateness() < limit)));
}

struct Survey {
    /// The buckets that may hold a key. One is known to be empty only if a read would say so.
    occupied: Vec<(Bucket, Glimpse)>,
    /// Of the first few of those that are settled.
    contents: Vec<Option<Contents>>,
}

/// Looks at `length` buckets from the step's on, but only until it has found one more than `count`.
async fn survey<T>(
    step: &Step,
    length: u32,
    count: usize,
    shortcut: Option<&Shortcut<'_, T>>,
) -> Result<Survey, Fault> {
    if shortcut.is_some_and(|it| it.is_patient) {
        be_patient(step);
    }
    let slots = step.read_slots(step.willing(), length).await;
    if !step.group().is_quorum(slots.replicas()) {
        return Err(Fault::Silent);
    }
    let glimpse =
        |offset| (Bucket { index: step.bucket.index + offset, ..step.bucket }, slots.glimpse(step, offset));
    let occupied =
        Vec::from_iter((0..length).map(glimpse).filter(|it| it.1 != Glimpse::Empty).take(count + 1));
    let Some(shortcut) = shortcut else { return Ok(Survey { occupied, contents: Vec::new() }) };
    let settled = occupied.iter().take(count).filter_map(|&(bucket, glimpse)| match glimpse {
        Glimpse::Settled(holder) => Some((bucket.index - step.bucket.index, holder)),
        _ => None,
    });
    let mut contents = slots.contents(step, settled, shortcut.detail).await;
    let mut entries = contents.iter().flatten().flat_map(|it| &it.state.entries);
    let needs_time = shortcut.minds_deadlines && entries.any(|entry| entry.expires_at_ms.is_some());
    if needs_time && step.check_clock().await.is_err() {
        contents.clear();
    }
    Ok(Survey { occupied, contents })
}
