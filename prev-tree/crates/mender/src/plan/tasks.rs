//! The work that a map implies. Each replica that is catching up is cut into ranges of buckets, and each range is a
//! **task** with a word on the [work board](layout::WorkBoard) of that replica's box.
//!
//! Nobody hands tasks out: every worker, and the leader, derives the same ones from the map.

use std::collections::BTreeMap;

use fabric::{Broken, Flush, Link};
use layout::{BoxId, Map, Partition, PartitionId, Site, TaskState, TaskTag, WorkBoard};
use protocol::{BoxSet, CatchUp, Fenced, OwnDisk, Replica, ReplicaSet};

/// One replica of one partition.
pub type Target = (PartitionId, Replica);

/// A replica that is catching up.
pub struct Laggard {
    pub target: Target,
    pub site: Site,
    /// `None` until a quorum is fenced.
    fenced: Option<Fenced>,
    /// It is present, and so is a quorum.
    pub is_in_reach: bool,
}

/// One range of one laggard, as the board showed it.
#[derive(Clone)]
pub struct Task {
    pub partition: PartitionId,
    /// As far as it has got.
    pub catch_up: CatchUp,
    pub box_id: BoxId,
    pub address: u64,
    pub tag: TaskTag,
    pub word: u64,
}

impl Task {
    pub fn state(&self) -> TaskState {
        self.tag.state_in(self.word)
    }

    /// The same for the tasks that can share a walk. An incoming replica walks alone: the others need not wait for its box.
    pub fn stretch(&self) -> (PartitionId, u32, bool) {
        (self.partition, self.catch_up.range().end, self.catch_up.target() == Replica::Incoming)
    }
}

/// Puts together the tasks that one walk can serve, in the order of the first of each. After a power loss, those are
/// the same range of all three replicas.
pub fn side_by_side(tasks: Vec<Task>) -> Vec<Vec<Task>> {
    let mut places = BTreeMap::new();
    let mut walks: Vec<Vec<Task>> = Vec::new();
    for task in tasks {
        let place = *places.entry((task.stretch(), task.catch_up.next())).or_insert(walks.len());
        walks.resize_with(walks.len().max(place + 1), Vec::new);
        walks[place].push(task);
    }
    walks
}

pub fn has_laggards(map: &Map) -> bool {
    map.partitions.iter().any(|it| it.membership.members() != it.membership.active())
}

/// Whether all three replicas are catching up, and some cannot begin yet. The others wait for the same fences, so that
/// one walk can serve them all.
pub fn awaits_company(Partition { membership, .. }: &Partition) -> bool {
    let is_unfenced = |replica| Fenced::shown_by(membership, replica).is_none();
    let is_catching_up = |replica| membership.members().minus(membership.active()).contains(replica);
    Replica::POSITIONS.into_iter().all(is_catching_up) && Replica::POSITIONS.into_iter().any(is_unfenced)
}

/// The replicas that are catching up, those of the weakest partitions first. The `unchecked` boxes count only among three.
pub fn laggards(map: &Map, unchecked: BoxSet, present: impl Fn(&Partition) -> ReplicaSet) -> Vec<Laggard> {
    let mut laggards = Vec::new();
    for (id, partition) in map.each_partition() {
        let membership = &partition.membership;
        for (replica, site) in partition.replicas().filter(|&(it, _)| !membership.active().contains(it)) {
            let present = present(partition);
            let is_in_reach = present.contains(replica) && partition.serves(present, unchecked);
            let fenced = Fenced::shown_by(membership, replica);
            // A partition's replicas take turns, so that each partition soon has two that are active.
            let urgency = ((membership.active() & present).len(), replica);
            laggards.push((urgency, Laggard { target: (id, replica), site, fenced, is_in_reach }));
        }
    }
    laggards.sort_by_key(|&(urgency, _)| urgency);
    laggards.into_iter().map(|(_, laggard)| laggard).collect()
}

impl Laggard {
    /// Its tasks, in the order of their buckets. There are none before the fence. `link` leads to its box.
    pub async fn read_tasks(&self, map: &Map, link: &Link) -> Result<Vec<Task>, Broken> {
        let Some(fenced) = &self.fenced else { return Ok(Vec::new()) };
        let (partition, board) = (self.target.0, WorkBoard::of(link.greeting(), &map.geometry));
        let buckets = map.buckets(partition);
        let length = map.mending.range_buckets.max(buckets.div_ceil(board.ranges_max));
        let row = board.row(self.site.array);
        let words = link.read(row, buckets.div_ceil(length) as usize * 8, Flush::No).await?;
        let is_superseded = map.member(self.site.box_id).is_some_and(|member| member.is_superseded);
        let own_disk = if is_superseded { OwnDisk::Superseded } else { OwnDisk::Believed };
        let task = |(index, word): (u32, u64)| {
            let range = index * length..buckets.min((index * length).saturating_add(length));
            let catch_up = CatchUp::begin(fenced.clone(), own_disk, range.clone());
            let tag = TaskTag::of(&map.geometry, partition, &catch_up);
            let passed = range.len() as u64 * u64::from(tag.progress_in(word)) / 256;
            let catch_up = catch_up.resumed_at(range.start + passed as u32);
            Task {
                partition,
                catch_up,
                box_id: self.site.box_id,
                address: row + u64::from(index) * 8,
                tag,
                word,
            }
        };
        Ok((0..).zip(layout::words(&words)).map(task).collect())
    }
}
