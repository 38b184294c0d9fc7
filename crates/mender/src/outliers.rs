//! What a salvage must know of the [outlying](layout::Geometry::has_left) keys of a lost bucket's tags. Their own buckets are
//! sound, but no call finds them without their tag's overflow flag, or past a former value of theirs that has survived.
//!
//! Only a walk over the partition tells which there are. It comes before the bucket serves again, and after a fenced map has
//! begun a new timeline. So no server makes another such key meanwhile by what it remembers of the lost states.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use layout::{Bucket, Entry, PartitionId, Role, State, TagHash, WriteId, has_overflowed};
use replica::{Fault, Step};

use crate::leader::Leader;
use crate::setback::Setback;
use crate::wreck::read_states;

const BUCKETS_PER_STEP: u32 = 256;
/// Buckets may be large, and are read whole.
const SEARCHES_AT_ONCE: usize = 16;

/// For each tag's hash, the fingerprints of its keys that have left.
#[derive(Default)]
pub struct Outliers(BTreeMap<u64, BTreeSet<u64>>);

impl Outliers {
    /// Those of the tags in the `lost` buckets of one partition. It writes nothing, so it needs no room.
    pub async fn find(
        leader: &Leader<'_>,
        partition: PartitionId,
        lost: &[Bucket],
    ) -> Result<Outliers, Setback> {
        let (geometry, mut outliers, mut next) = (&leader.node.geometry, Outliers::default(), 0);
        // A split moves keys only to later runs, and the index may double meanwhile.
        while let Some(run) =
            geometry.runs(next..leader.node.map().buckets(partition), BUCKETS_PER_STEP).next()
        {
            let occupied = async |step: &Step| occupied(step, run.len() as u32).await;
            let occupied = leader.retry(Bucket { partition, index: run.start }).run(occupied).await?;
            let searches = stream::iter(occupied).map(|bucket| leader.retry(bucket).run(search));
            let keys = searches.buffer_unordered(SEARCHES_AT_ONCE).try_concat().await?;
            let level = leader.node.map().partition(partition).growth.level();
            for (tag, key) in keys.iter().map(|key| (geometry.tag_hash(key), geometry.fingerprint(key))) {
                let mut homes =
                    (0..=level).map(|level| Bucket { partition, index: geometry.index_at(level, tag) });
                if homes.any(|home| lost.contains(&home)) {
                    outliers.0.entry(tag.0).or_default().insert(key.0);
                }
            }
            next = run.end;
        }
        Ok(outliers)
    }

    /// Makes `kept`, a state of the step's bucket, show that they have left. The step gets the blobs of new flags.
    pub fn mark_in(&self, step: &Step, kept: &mut State) -> Result<(), Fault> {
        let (geometry, growth) = (step.geometry(), step.partition().growth);
        let has_left =
            |it: &Entry| self.0.get(&it.tag.0).is_some_and(|keys| keys.contains(&it.key_fingerprint().0));
        kept.entries.retain(|entry| entry.role == Role::Decision || !has_left(entry));
        // A child that is unborn gets its keys from here.
        let levels = growth.level() - u8::from(growth.is_splitting())..=growth.level();
        for tag in self.0.keys().copied().map(TagHash) {
            let is_here = levels.clone().any(|level| geometry.index_at(level, tag) == step.bucket.index);
            if is_here && !has_overflowed(&kept.entries, || tag) {
                let write = WriteId(step.context().host.random());
                let (flag, blob) = geometry.salvaged_flag(step.bucket.partition, tag, write);
                kept.entries.push(flag);
                step.blobs.borrow_mut().push((flag, blob));
            }
        }
        if kept.entries.len() <= geometry.record_entries_max() { Ok(()) } else { Err(Fault::Damaged) }
    }
}

/// Those of `count` buckets in which some replica may have an entry.
async fn occupied(step: &Step, count: u32) -> Result<Vec<Bucket>, Fault> {
    step.insist_on(step.reachable());
    let slots = step.read_slots(step.reachable(), count).await;
    if !slots.replicas().includes(step.group().active()) {
        return Err(Fault::Silent);
    }
    let bucket_at = |offset| Bucket { index: step.bucket.index + offset, ..step.bucket };
    let is_empty = |offset| {
        let mut summaries =
            slots.at(offset).map(|(_, slot)| slot.summary(step.geometry(), bucket_at(offset)));
        summaries.all(|summary| summary.is_some_and(|it| it.subject.is_none()))
    };
    Ok((0..count).filter(|&offset| !is_empty(offset)).map(bucket_at).collect())
}

/// The outlying keys that any replica has. The bucket may be lost itself, and even a write that was never committed shows
/// that its key had left.
async fn search(step: &Step) -> Result<Vec<Bytes>, Fault> {
    read_states(step).await?;
    Ok(step.blobs.borrow().iter().filter_map(|(_, blob)| outlying_key(step, &blob.key)).collect())
}

fn outlying_key(step: &Step, name: &[u8]) -> Option<Bytes> {
    step.geometry().outlying_key(name).map(Bytes::copy_from_slice)
}
