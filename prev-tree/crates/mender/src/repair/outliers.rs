//! What a salvage or a [`Fork`] must know of the [outlying](layout::Geometry::has_left) keys of tags that lose states. Their own buckets are
//! sound, but no call finds them without their tag's overflow flag, or past a former value of theirs that has survived.
//!
//! Only a walk over the partition tells which there are. It comes before the bucket serves again, and after a fenced map has
//! begun a new timeline. So no server makes another such key meanwhile by what it remembers of the lost states.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use layout::{
    Bucket, Departures, Entry, Fingerprint, Geometry, PartitionId, Role, State, TagHash, WriteId,
    has_overflowed,
};
use protocol::{Fork, Growth, Replica, Stuck};
use replica::{Error, Fault, Step, recover, register};

use crate::election::leader::Leader;
use crate::repair::wreck::{is_whole, read_members};
use crate::setback::Setback;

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
            outliers.gather(leader, occupied).await?;
            let level = leader.node.map().partition(partition).growth.level();
            outliers.0.retain(|&tag, _| {
                let home = |level| Bucket { partition, index: geometry.index_at(level, TagHash(tag)) };
                (0..=level).any(|level| lost.contains(&home(level)))
            });
            next = run.end;
        }
        Ok(outliers)
    }

    /// Adds those that are stored in `buckets`.
    pub async fn gather(&mut self, leader: &Leader<'_>, buckets: Vec<Bucket>) -> Result<(), Error> {
        let geometry = &leader.node.geometry;
        let searches = stream::iter(buckets).map(|bucket| leader.retry(bucket).run(search));
        for key in searches.buffer_unordered(SEARCHES_AT_ONCE).try_concat().await? {
            self.0.entry(geometry.tag_hash(&key).0).or_default().insert(geometry.fingerprint(&key).0);
        }
        Ok(())
    }

    /// Makes the buckets of their tags show that they have left, in a partition that is forking and so serves nobody.
    pub async fn mark_in_fork(&self, leader: &Leader<'_>, partition: PartitionId) -> Result<(), Error> {
        let (geometry, growth) = (&leader.node.geometry, leader.node.map().partition(partition).growth);
        let homes = BTreeSet::from_iter(self.0.keys().flat_map(|&tag| homes(geometry, growth, TagHash(tag))));
        let amend =
            |index| leader.retry(Bucket { partition, index }).run(async |step: &Step| self.amend(step).await);
        stream::iter(homes).map(amend).buffer_unordered(SEARCHES_AT_ONCE).try_collect().await
    }

    async fn amend(&self, step: &Step) -> Result<(), Fault> {
        let (membership, group) = (step.partition().membership, step.group());
        let pair = group.members().without(Replica::Incoming);
        if !Fork::is_under_way(&membership) || !group.fenced().includes(pair) {
            return Err(Fault::Silent);
        }
        let (holder, top) = read_members(step).await?.into_iter().next().unzip();
        let (top, heard) = (top.unwrap_or_default(), step.heard());
        if heard.lowest_open_view().generation != group.generation() {
            return Err(Stuck::OldMap.into());
        }
        let author = step.context().host.random().max(1);
        let mut next = State { author, stamp: top.stamp, entries: top.entries.clone(), ..State::default() };
        let fits = self.mark_in(step, &mut next).is_ok();
        // No state of this generation is lost, so neither is a lift that came after it.
        let has_lifts = top.rank.generation() == group.generation() || self.have_lifts_in(step, &top);
        if step.is_unborn(top.rank, top.unborn) || (next.entries == top.entries && has_lifts) {
            return Ok(());
        }
        if fits && heard.damaged().is_empty() && is_whole(step, &next.entries) {
            // The leap puts each lift that is recorded from now on above the lost one.
            let seq = membership.seq_after_loss(top.rank.seq);
            return register::overwrite(step, &heard, None, seq, next).await;
        }
        // It must not serve as it is, so it waits for a salvage.
        let spoiled = holder.filter(|_| heard.damaged().is_empty()).map_or(heard.damaged(), Into::into);
        for replica in spoiled.minus(heard.quarantined()).iter() {
            recover::quarantine(step, replica).await?;
        }
        Ok(())
    }

    /// Whether each flag of `state` has recorded the departures of all its keys.
    fn have_lifts_in(&self, step: &Step, state: &State) -> bool {
        state.entries.iter().filter(|entry| entry.is_overflow_flag()).all(|flag| {
            let recorded = step.blob(flag).and_then(|blob| Departures::decode(&blob.value));
            let has_lift = |&key| recorded.as_ref().is_some_and(|it| it.lift_of(Fingerprint(key)).is_some());
            self.0.get(&flag.tag.0).into_iter().flatten().all(has_lift)
        })
    }

    /// Makes `kept`, a state of the step's bucket, show that they have left. The step gets the blobs of new flags.
    pub fn mark_in(&self, step: &Step, kept: &mut State) -> Result<(), Fault> {
        let (geometry, growth) = (step.geometry(), step.partition().growth);
        let has_left =
            |it: &Entry| self.0.get(&it.tag.0).is_some_and(|keys| keys.contains(&it.key_fingerprint().0));
        kept.entries.retain(|entry| entry.role == Role::Decision || !has_left(entry));
        for tag in self.0.keys().copied().map(TagHash) {
            let is_here = homes(geometry, growth, tag).any(|index| index == step.bucket.index);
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

/// The indexes of a tag's bucket and, amid a doubling, of the parent from which it may yet get its keys.
fn homes(geometry: &Geometry, growth: Growth, tag: TagHash) -> impl Iterator<Item = u32> {
    (growth.level() - u8::from(growth.is_splitting())..=growth.level())
        .map(move |it| geometry.index_at(it, tag))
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
    read_members(step).await?;
    Ok(step.blobs.borrow().iter().filter_map(|(_, blob)| outlying_key(step, &blob.key)).collect())
}

fn outlying_key(step: &Step, name: &[u8]) -> Option<Bytes> {
    step.geometry().outlying_key(name).map(Bytes::copy_from_slice)
}
