//! Finding what is reachable on one box.
//!
//! Why nothing live is missed: no new record is written in a segment that was set aside, and a swap points
//! only to new records and to what its predecessor pointed to. So whatever is unreachable when its head
//! is scanned stays unreachable, and after grace nobody remembers it either. Overwritten versions, lost
//! races and the half-finished writes of dead servers are all alike here: there are no lists to lose.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use fabric::{Broken, Flush, Host, Link};
use futures::{StreamExt, TryStreamExt, stream};
use layout::{Array, BoxId, Bucket, Extent, Hole, Map, Owner, PartitionId, Plan, Segment};
use replica::board;

use crate::reach::SLOTS_PER_READ;
pub use crate::reach::{Run, reachable};

/// How many reads a scan keeps in flight. On a busy box it spends its time waiting behind the servers' frames.
#[derive(Clone, Copy, Debug)]
pub enum Pace {
    Gentle = 3,
    /// The free list may not outlast the sweep, and waiting for it is worse for writes than sharing the box.
    Hurried = 16,
}

/// A segment that was set aside: its word at that moment, and what is live in it.
pub struct Aside {
    pub word: u64,
    live: Vec<(u32, u32)>,
}

pub struct Marks {
    pub first: u32,
    /// From segment `first` on. `None` for one that a server holds.
    pub segments: Vec<Option<Aside>>,
    /// On the whole box.
    pub live_bytes: u64,
    count: usize,
    /// The runs of slots in which a head, or a record that points outside itself, could not be read.
    unread: Vec<Run>,
}

impl Aside {
    pub fn holes(&mut self, segment_bytes: u32) -> Vec<Hole> {
        self.live.sort_unstable();
        let mut holes = Vec::new();
        let mut covered = 0;
        for &(offset, bytes) in self.live.iter().chain(&[(segment_bytes, 0)]) {
            if offset > covered {
                holes.push(Hole { offset: covered, bytes: offset - covered });
            }
            covered = covered.max(offset + bytes);
        }
        holes
    }
}

impl Marks {
    /// The first segment that this pass does not cover.
    pub fn end(&self) -> u32 {
        self.first + self.segments.len() as u32
    }

    /// Whether every segment has been set aside, and every record read.
    pub fn has_seen_all(&self, plan: &Plan) -> bool {
        self.unread.is_empty() && self.segments.iter().flatten().count() == plan.segments as usize
    }

    fn mark(&mut self, plan: &Plan, extent: Extent, marks_max: usize) {
        let Some((segment, offset)) = plan.segment_of(extent) else { return };
        self.live_bytes += u64::from(extent.bytes);
        if let Some(Some(aside)) =
            segment.checked_sub(self.first).and_then(|it| self.segments.get_mut(it as usize))
        {
            aside.live.push((offset, extent.bytes));
            self.count += 1;
        }
        while self.count > marks_max && self.segments.len() > 1 {
            self.count -= self.segments.pop().flatten().map_or(0, |aside| aside.live.len());
        }
    }
}

pub async fn segment_table(link: &Link, plan: &Plan) -> Result<Vec<u64>, Broken> {
    let mut table = Vec::with_capacity(plan.segments as usize);
    for first in (0..plan.segments).step_by(16 << 10) {
        let count = (plan.segments - first).min(16 << 10) as usize;
        table.extend(layout::words(&link.read(plan.segment_word(first), count * 8, Flush::No).await?));
    }
    Ok(table)
}

/// The table, once no lease holds a segment whose word does not say so. After damage that takes a grace, whose
/// length is returned too.
pub async fn settled_table(
    host: &(dyn Host + 'static),
    link: &Link,
    plan: &Plan,
    patience: Duration,
) -> Result<(Vec<u64>, Duration), Broken> {
    let mut table = segment_table(link, plan).await?;
    let read_at = host.now();
    replica::settle_disputes(host, link, plan, &mut table, patience).await?;
    Ok((table, host.now() - read_at))
}

/// The replica that each of a box's arrays holds, if it is in use.
pub async fn array_table(link: &Link, plan: &Plan) -> Result<Vec<Option<Owner>>, Broken> {
    let table = link.read(plan.array_table, plan.geometry.arrays as usize * 8, Flush::Yes).await?;
    Ok(layout::words(&table).map(layout::array_owner).collect())
}

/// Every array that the table or the map says is in use, with its partition. The table alone names one that the
/// mender is about to fill, and the map alone one whose word in the table is damaged.
async fn arrays_in_use(link: &Link, plan: &Plan) -> Result<BTreeSet<(Array, PartitionId)>, Broken> {
    let table = (0..).map(Array).zip(array_table(link, plan).await?);
    let mut arrays: BTreeSet<_> =
        table.filter_map(|(array, owner)| Some((array, owner?.partition))).collect();
    if let Some((map, box_id)) = own_place(link).await? {
        arrays.extend(map.replicas_on(box_id).map(|(partition, _, site)| (site.array, partition)));
    }
    Ok(arrays)
}

/// The newest map on a box, and which of its members the box is.
async fn own_place(link: &Link) -> Result<Option<(Map, BoxId)>, Broken> {
    let Some(map) = board::fetch_staged_map(link).await? else { return Ok(None) };
    let box_id = map.members().find(|(_, member)| member.admits(link.greeting().boot)).map(|(id, _)| id);
    Ok(box_id.map(|box_id| (map, box_id)))
}

/// The level of the index that a box has. Its own word is raised before the map is, but may be damaged.
pub async fn level(link: &Link, plan: &Plan) -> Result<u8, Broken> {
    let own = layout::level_in(link.read(plan.level_word(), 8, Flush::Yes).word().await?);
    let named = own_place(link).await?.and_then(|(map, box_id)| Some(map.member(box_id)?.level));
    Ok(own.max(named.unwrap_or(0)))
}

/// The box's level, and all its slots that are in use.
pub async fn runs(link: &Link, plan: &Plan) -> Result<(u8, impl Iterator<Item = Run> + use<>), Broken> {
    let (geometry, level) = (plan.geometry, level(link, plan).await?);
    let runs_of = move |(array, partition)| {
        let run = move |it: Range<u32>| Run {
            array,
            first: Bucket { partition, index: it.start },
            count: it.len() as u32,
        };
        geometry.runs(0..geometry.buckets_at(level), SLOTS_PER_READ).map(run)
    };
    Ok((level, arrays_in_use(link, plan).await?.into_iter().flat_map(runs_of)))
}

/// Sets aside the segments from `first` on that nobody holds, and marks what is live in them. Whoever will free
/// the rest needs a [settled](settled_table) `table`.
pub async fn mark(
    link: &Link,
    plan: &Plan,
    table: &[u64],
    first: u32,
    marks_max: usize,
    pace: Pace,
) -> Result<Marks, Broken> {
    // Read second: a lease that was claimed after this could not be in the table.
    let holders = board::holders(link).await?;
    let leases = holders.iter().map(|holder| holder.pass).filter(|pass| pass.key != 0);
    let held: BTreeSet<u64> = leases.map(|pass| Segment::Held(pass).to_word()).collect();
    let set_aside = |&word: &u64| (!held.contains(&word)).then_some(Aside { word, live: Vec::new() });
    let mut marks = Marks {
        first,
        segments: table[first as usize..].iter().map(set_aside).collect(),
        live_bytes: 0,
        count: 0,
        unread: Vec::new(),
    };

    // Read after the table too: the mender holds a segment for the index until the level is raised.
    let (level, runs) = runs(link, plan).await?;
    for segment in plan.index_segments(level) {
        let whole = Extent { address: plan.segment_start(segment), bytes: plan.geometry.segment_bytes };
        marks.mark(plan, whole, marks_max);
    }
    let reads =
        stream::iter(runs).map(async |run| reachable(link, plan, run).await.map(|found| (run, found)));
    let mut reads = reads.buffered(pace as usize);
    while let Some((run, (extents, has_read_all))) = reads.try_next().await? {
        marks.unread.extend((!has_read_all).then_some(run));
        extents.into_iter().for_each(|(_, extent)| marks.mark(plan, extent, marks_max));
    }
    Ok(marks)
}

/// To be run after grace. A step that read a record just before it was damaged may have passed its blobs on,
/// and one that could still read a damaged head may have quarantined it.
pub async fn mark_again(link: &Link, plan: &Plan, marks: &mut Marks) -> Result<(), Broken> {
    for run in std::mem::take(&mut marks.unread) {
        let (extents, _) = reachable(link, plan, run).await?;
        extents.into_iter().for_each(|(_, extent)| marks.mark(plan, extent, usize::MAX));
    }
    Ok(())
}
