//! A trusted disk from before a doubling has no slots for its replicas, so it can only give them up. Beside one other
//! replica that could lose keys: that one may have missed a child's birth, and yet have dropped its keys from the parent.
//! So the two are compared first. The other **surpasses** the disk if it has each of its keys, or a later word on it.

use std::ops::Range;

use fabric::Flush;
use layout::{Array, BoxId, Bucket, Entry, Map, PartitionId, Plan, SLOT_BYTES, Slot, State};
use meta::sweep;
use protocol::{Rank, Replica};

use crate::boxes::forgotten::state_in;
use crate::boxes::session::Session;
use crate::election::council::Council;
use crate::setback::Setback;

const SLOTS_PER_READ: u32 = 4096;

/// Notes in the session which of the disk's replicas are surpassed. Returns false at the first that has more than the other.
pub async fn compare(council: &Council, box_id: BoxId, session: &Session) -> Result<bool, Setback> {
    let map = &council.map();
    let plan = session.plan(map)?;
    let level = council.patiently(session, sweep::level(&session.link, &plan)).await?;
    let table = council.patiently(session, sweep::array_table(&session.link, &plan)).await?;
    for (id, own, site) in map.replicas_on(box_id) {
        let partition = map.partition(id);
        if level >= partition.growth.level() || session.surpassed_by(map, id).is_some() {
            continue;
        }
        let others = partition.replicas().filter(|it| ![own, Replica::Incoming].contains(&it.0));
        let serving =
            Vec::from_iter(others.filter_map(|it| Some((it.0, it.1.array, council.serving(it.1.box_id)?))));
        let [(other, array, its_session)] = &serving[..] else { continue };
        let old = Slots { council, session, plan: session.plan(map)?, id, array: site.array };
        let new = Slots { council, session: its_session, plan: its_session.plan(map)?, id, array: *array };
        if table[site.array.0 as usize] == Some(site.owner(id)) && !surpasses(map, &new, &old, level).await? {
            return Ok(false);
        }
        session.surpassed.borrow_mut().insert(id, (partition.membership.generation(), *other));
    }
    Ok(true)
}

/// One replica, read without a step, for there is no quorum.
struct Slots<'a> {
    council: &'a Council,
    session: &'a Session,
    plan: Plan,
    id: PartitionId,
    array: Array,
}

impl Slots<'_> {
    async fn read(&self, run: Range<u32>) -> Result<Vec<(Bucket, Slot)>, Setback> {
        let read =
            self.session.link.read(self.plan.slot(self.array, run.start), run.len() * SLOT_BYTES, Flush::Yes);
        let bytes = self.council.patiently(self.session, read).await?;
        let buckets = run.map(|index| Bucket { partition: self.id, index });
        Ok(buckets.zip(bytes.chunks(SLOT_BYTES).map(Slot::from_bytes)).collect())
    }

    /// A bucket that has no sound record counts as one that was never written.
    async fn state(&self, bucket: Bucket) -> Result<State, Setback> {
        let (_, slot) = self.read(bucket.index..bucket.index + 1).await?[0];
        let read = state_in(&self.session.link, &self.plan, bucket, slot);
        Ok(self.council.patiently(self.session, read).await?.unwrap_or_default())
    }
}

/// `old` has the slots of this `level`.
async fn surpasses(map: &Map, new: &Slots<'_>, old: &Slots<'_>, level: u8) -> Result<bool, Setback> {
    let (geometry, growth) = (&map.geometry, map.partition(old.id).growth);
    let width = geometry.buckets_at(level);
    for run in geometry.runs(0..width, SLOTS_PER_READ) {
        let origins = old.read(run.clone()).await?;
        for offset in (0..map.buckets(old.id)).step_by(width as usize) {
            let homes = new.read(run.start + offset..run.end + offset).await?;
            for (&(origin, old_slot), (home, new_slot)) in origins.iter().zip(homes) {
                let is_surpassed =
                    match (old_slot.summary(geometry, origin), new_slot.summary(geometry, home)) {
                        // It is not from before the doubling, but has lost its level word. So it has children too.
                        (Some(had), _) if !growth.is_before_doubling(had.rank()) => false,
                        (Some(had), _) if had.subject.is_none() && !had.neighbours => true,
                        (Some(had), Some(has)) if is_later_word(map, home, has.rank(), had.rank()) => true,
                        _ => keeps_keys(map, new, home, &old.state(origin).await?).await?,
                    };
                if !is_surpassed {
                    return Ok(false);
                }
            }
        }
    }
    Ok(true)
}

/// For a state of `home` that is not marked as unborn.
fn is_later_word(map: &Map, home: Bucket, has: Rank, had: Rank) -> bool {
    has >= had
        && (map.last_parent(home).is_none() || !map.partition(home.partition).growth.is_before_doubling(has))
}

/// Whether `new` loses none of the keys that the disk `had`, and that now belong in `home`.
async fn keeps_keys(map: &Map, new: &Slots<'_>, home: Bucket, had: &State) -> Result<bool, Setback> {
    let has = new.state(home).await?;
    if !has.unborn && is_later_word(map, home, has.rank, had.rank) {
        return Ok(true);
    }
    let mut sources = Vec::new();
    // Only the last doubling is made again, so only its children can still get their keys.
    if let Some(parent) = map.last_parent(home) {
        sources.extend(is_later_word(map, home, has.rank, had.rank).then_some(has));
        sources.extend(Some(new.state(parent).await?).filter(|it| it.rank >= had.rank));
    }
    let level = map.partition(home.partition).growth.level();
    let is_kept = |entry: &Entry| sources.iter().any(|it| it.parts(entry.fingerprint).next().is_some());
    Ok(had.entries.iter().filter(|entry| map.geometry.index_of(level, entry) == home.index).all(is_kept))
}
