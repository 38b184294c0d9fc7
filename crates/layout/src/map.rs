//! The map: which boxes there are, and where each partition's replicas live.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use fabric::BootId;
use protocol::{Ballot, BoxId, BoxSet, CaughtUp, Group, Growth, Membership, PerReplica, Replica, ReplicaSet};
use protocol::{Doubt, Floor, Generation, Stamp, Stamps, Term, Timeline, Voters};
use serde::{Deserialize, Serialize};

use crate::deed::Deed;
use crate::geometry::{Array, Bucket, Fingerprint, Geometry, Owner, PartitionId, PoolId};

/// One more than that of the map before. The first is 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MapVersion(pub u64);

impl fmt::Display for MapVersion {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(out)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Map {
    /// The term that made this map.
    pub term: Term,
    pub version: MapVersion,
    pub geometry: Geometry,
    pub boxes: Vec<Option<Member>>,
    /// This map is agreed once a majority of these holds it.
    pub voters: Voters,
    pub mending: Mending,
    pub partitions: Vec<Partition>,
    pub timeline: Timeline,
    /// It comes last, and takes no bytes while it is empty.
    #[serde(default, skip_serializing_if = "Beliefs::is_empty", deserialize_with = "empty_at_the_end")]
    pub beliefs: Beliefs,
}

/// What it takes to tell from a third box's notes that a believed disk was old.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Beliefs {
    pub made: Vec<Believed>,
    /// The [marks](BootMark) of the boots that each box has ended since it had last caught up.
    pub former_boots: BTreeSet<(BoxId, BootMark)>,
    /// The boxes whose present boot goes by another mark than its own, which a former boot had taken.
    pub marks: BTreeMap<BoxId, BootMark>,
}

impl Beliefs {
    fn is_empty(&self) -> bool {
        self.made.is_empty() && self.former_boots.is_empty() && self.marks.is_empty()
    }
}

/// Names a boot in the few bits that a [note](crate::NotchNote) has room for: see [`Map::boot_mark`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BootMark(pub(crate) u64);

impl BootMark {
    pub const COUNT: u64 = 64;

    /// The one that a boot gets if it is free.
    pub fn of(boot: BootId) -> BootMark {
        BootMark(boot.0 >> 58)
    }
}

fn empty_at_the_end<'a, D: serde::Deserializer<'a>>(rest: D) -> Result<Beliefs, D::Error> {
    Ok(Beliefs::deserialize(rest).unwrap_or_default())
}

/// What all workers go by, whichever mender they belong to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mending {
    /// The leader's setting.
    pub stamps: Stamps,
    /// The leader's setting: a replica is cut into ranges of at least this many buckets.
    pub range_buckets: u32,
    /// The operator's cap on what all of them together read and copy.
    pub bytes_per_s: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub address: String,
    pub rack: String,
    pub region_bytes: u64,
    /// The boot that was let in. Under any other, the box counts for nothing.
    pub boot: u64,
    pub draining: bool,
    /// It has slots for the index at this level. No partition on it is at a higher one.
    pub level: u8,
    /// A disk with a lower stamp is one that the box had before it was last formatted.
    pub lowest_stamp: Stamp,
    /// Until its replicas have all caught up, none of them is believed by its stamp.
    pub doubt: Option<Doubt>,
    /// What was said of its disk under an earlier map than this has been dealt with: see [`Pleas`](crate::Pleas).
    pub cleared: MapVersion,
    pub aside: Option<Aside>,
}

/// Why a box counts for nothing under any boot. It was [not heard](Unheard) when others were believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Aside {
    /// Nobody may change it until it has been compared with them.
    Uncompared,
    /// It holds writes that they have lost, and is kept as it is until an operator answers.
    Kept,
    /// The operator has given those up, and it is yet to be formatted.
    Dropped,
    /// As `Uncompared`, and the others have since been given the same states. So one of them is enough to compare it with.
    Levelled,
}

/// A replica that was out when another was believed by its stamp, and has not been compared since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unheard {
    pub replica: Replica,
    pub site: Site,
    /// That of the belief. Until the comparison, each bucket remembers the last state that it had before this.
    pub generation: Generation,
}

/// A box that was believed by its stamp, and the notch with which its disk had come back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Believed {
    pub box_id: BoxId,
    /// The box that was [not heard](Unheard).
    pub without: BoxId,
    pub notch: u64,
    /// That of the boot that was believed, unless former boots had taken all marks.
    pub boot: Option<BootMark>,
    /// That of its [`Member`] at the time.
    pub cleared: MapVersion,
}

impl Member {
    pub fn admits(&self, boot: BootId) -> bool {
        self.boot == boot.0 && self.aside.is_none()
    }

    /// From now on the box must be let in by a mender, as if it had restarted.
    pub fn forget_boot(&mut self) {
        // Any other id will do. This one differs only in its upper half, which is random.
        self.boot = self.boot.wrapping_add(1 << 32);
    }
}

/// Where one replica keeps its slots.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Site {
    pub box_id: BoxId,
    pub array: Array,
    /// See [`Owner::birth`].
    pub birth: u8,
}

impl Site {
    /// What the box's table says of the array.
    pub fn owner(self, partition: PartitionId) -> Owner {
        Owner { partition, birth: self.birth }
    }

    /// False if it has been here since the pool was made.
    pub fn has_moved(self) -> bool {
        self.birth != 0
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partition {
    pub membership: Membership,
    pub growth: Growth,
    pub floor: Floor,
    /// After `recover-map`, the positions that have yet to be searched for buckets that this map does not name.
    /// Empty once all have been, or two that are not [in doubt](Doubt::Superseded).
    pub unsearched: ReplicaSet,
    /// The first generation that `recover-map` may have forgotten. That search ignores the states of earlier ones.
    pub forgotten_from: Generation,
    /// The deeds of forgotten moves that have been followed since.
    pub followed: Vec<Deed>,
    pub unheard: Vec<Unheard>,
    /// That of a lost replica means nothing.
    sites: PerReplica<Site>,
}

impl Partition {
    pub fn new([a, b, c]: [Site; 3]) -> Partition {
        Partition {
            membership: Membership::new(Default::default()),
            growth: Growth::default(),
            floor: Floor::default(),
            unsearched: ReplicaSet::EMPTY,
            forgotten_from: Generation::default(),
            followed: Vec::new(),
            unheard: Vec::new(),
            sites: PerReplica([a, b, c, Site::default()]),
        }
    }

    /// `None` for a replica that is lost.
    #[inline]
    pub fn site(&self, replica: Replica) -> Option<Site> {
        (self.membership.status(replica) != protocol::Status::Lost).then(|| self.sites[replica])
    }

    /// The replicas that exist.
    pub fn replicas(&self) -> impl Iterator<Item = (Replica, Site)> + Clone {
        self.membership.members().iter().map(|replica| (replica, self.sites[replica]))
    }

    /// The boxes of the replicas that have caught up.
    pub fn active_boxes(&self) -> impl Iterator<Item = BoxId> {
        self.membership.active().iter().map(|replica| self.sites[replica].box_id)
    }

    /// The replicas whose box is as `wanted`.
    pub fn on(&self, wanted: impl Fn(BoxId) -> bool) -> ReplicaSet {
        ReplicaSet::of(|replica| self.site(replica).is_some_and(|site| wanted(site.box_id)))
    }

    /// The [birth](Owner::birth) of a replica that begins now. It is never that of one which it may replace.
    pub fn next_birth(&self) -> u8 {
        let mut births = (self.membership.generation().0 + 1..).map(|generation| generation as u8);
        births
            .find(|&birth| birth != 0 && self.sites.0.iter().all(|site| site.birth != birth))
            .expect("only five are taken")
    }

    pub fn begin_move(&mut self, position: Replica, to: Site) {
        self.membership.begin_move(position);
        self.sites[Replica::Incoming] = to;
    }

    /// Whether a deed is from a map that `recover-map` has given up, and no later one has been followed.
    pub fn has_forgotten(&self, deed: Deed) -> bool {
        let is_later = |it: &Deed| it.position == deed.position && it.generation >= deed.generation;
        self.forgotten_from != Generation::default()
            && deed.generation >= self.forgotten_from
            && !self.followed.iter().any(is_later)
    }

    /// Takes up a move that only a forgotten map knew of.
    pub fn follow(&mut self, site: Site, deed: Deed) {
        self.membership.follow_move(deed.position);
        self.sites[deed.position] = site;
        if !self.unsearched.is_empty() {
            self.unsearched = self.unsearched | deed.position.into();
        }
        self.followed.retain(|it| it.position != deed.position);
        self.followed.push(deed);
    }

    /// See [`CaughtUp::activate`].
    pub fn activate(&mut self, proof: CaughtUp) -> bool {
        let moving = self.membership.moving();
        let activated = proof.activate(&mut self.membership);
        if let (Some(moved), None) = (moving, self.membership.moving()) {
            self.sites[moved.position] = self.sites[Replica::Incoming];
        }
        activated
    }
}

/// `recover-map` skips this many terms and maps: more than the boxes that it gives up can be ahead.
pub const MAPS_LEAP: u64 = 1 << 24;

impl Map {
    pub fn pool(&self) -> PoolId {
        self.geometry.pool()
    }

    pub fn member(&self, box_id: BoxId) -> Option<&Member> {
        self.boxes.get(box_id.index())?.as_ref()
    }

    pub fn member_mut(&mut self, box_id: BoxId) -> Option<&mut Member> {
        self.boxes.get_mut(box_id.index())?.as_mut()
    }

    pub fn members(&self) -> impl Iterator<Item = (BoxId, &Member)> {
        BoxId::all().zip(&self.boxes).filter_map(|(box_id, member)| Some((box_id, member.as_ref()?)))
    }

    pub fn find(&self, address: &str) -> Option<BoxId> {
        self.members().find(|(_, member)| member.address == address).map(|(box_id, _)| box_id)
    }

    #[inline]
    pub fn partition(&self, partition: PartitionId) -> &Partition {
        &self.partitions[partition.0 as usize]
    }

    pub fn partition_mut(&mut self, partition: PartitionId) -> &mut Partition {
        &mut self.partitions[partition.0 as usize]
    }

    pub fn each_partition(&self) -> impl Iterator<Item = (PartitionId, &Partition)> {
        (0..).map(PartitionId).zip(&self.partitions)
    }

    #[inline]
    pub fn group(&self, bucket: Bucket) -> Group {
        Group::new(&self.partition(bucket.partition).membership, bucket.index)
    }

    /// A key's bucket under this map, and what tells it from the others there.
    #[inline]
    pub fn locate(&self, key: &[u8]) -> (Bucket, Fingerprint) {
        self.geometry.locate_at(key, |partition| self.partition(partition).growth.level())
    }

    /// How many buckets a partition has.
    pub fn buckets(&self, partition: PartitionId) -> u32 {
        self.geometry.buckets_at(self.partition(partition).growth.level())
    }

    /// The highest level of any partition.
    pub fn level(&self) -> u8 {
        self.partitions.iter().map(|partition| partition.growth.level()).max().unwrap_or(0)
    }

    pub fn contains(&self, bucket: Bucket) -> bool {
        bucket.partition.0 < self.geometry.partitions && bucket.index < self.buckets(bucket.partition)
    }

    /// For walks: the end of a partition is the start of the next, and the end of the last is bucket 0.
    pub fn wrap(&self, bucket: Bucket) -> Bucket {
        let next = PartitionId((bucket.partition.0 + 1) % self.geometry.partitions);
        if self.contains(bucket) { bucket } else { Bucket { partition: next, index: 0 } }
    }

    /// The parent of a bucket that may be unborn.
    #[inline]
    pub fn parent(&self, child: Bucket) -> Option<Bucket> {
        let growth = Some(self.partition(child.partition).growth).filter(|it| it.is_splitting())?;
        Some(Bucket {
            index: child.index.checked_sub(self.geometry.added_at(growth.level()).start)?,
            ..child
        })
    }

    /// The replicas on a box. It has at most one of each partition.
    pub fn replicas_on(&self, box_id: BoxId) -> impl Iterator<Item = (PartitionId, Replica, Site)> {
        self.each_partition().filter_map(move |(id, partition)| {
            let (replica, site) = partition.replicas().find(|(_, site)| site.box_id == box_id)?;
            Some((id, replica, site))
        })
    }

    /// The members that are as `wanted`.
    pub fn members_that(&self, wanted: impl Fn(BoxId, &Member) -> bool) -> BoxSet {
        self.members().filter(|&(box_id, member)| wanted(box_id, member)).map(|(box_id, _)| box_id).collect()
    }

    /// Keeps a replica's box from everybody, because the others are about to be believed without it.
    pub fn set_aside(&mut self, id: PartitionId, replica: Replica) {
        let partition = self.partition_mut(id);
        let Some(site) = partition.site(replica) else { return };
        let is_new = partition.unheard.iter().all(|earlier| earlier.site != site);
        if is_new {
            partition.unheard.push(Unheard { replica, site, generation: partition.membership.generation() });
        }
        let aside = &mut self.member_mut(site.box_id).expect("a replica is on a member").aside;
        aside.take_if(|it| is_new && *it == Aside::Levelled);
        aside.get_or_insert(Aside::Uncompared);
    }

    /// The mark of the boot that has been let in. It stays the same for as long as that runs.
    pub fn boot_mark(&self, box_id: BoxId) -> Option<BootMark> {
        let own = BootMark::of(BootId(self.member(box_id)?.boot));
        Some(self.beliefs.marks.get(&box_id).copied().unwrap_or(own))
    }

    /// A box is about to be let in under `boot`, which gets a mark that no former boot has.
    pub fn note_restart(&mut self, box_id: BoxId, boot: BootId) {
        // It may only have been [forgotten](Member::forget_boot), and run as before.
        let is_new = self.member(box_id).is_some_and(|it| it.boot.wrapping_sub(boot.0) >> 40 != 0);
        let Some(ended) = self.boot_mark(box_id).filter(|_| is_new) else { return };
        let (own, Beliefs { former_boots, marks, .. }) = (BootMark::of(boot), &mut self.beliefs);
        former_boots.insert((box_id, ended));
        let mut in_turn = (0..BootMark::COUNT).map(|step| BootMark((own.0 + step) % BootMark::COUNT));
        let free = in_turn.find(|&mark| !former_boots.contains(&(box_id, mark)));
        marks.remove(&box_id);
        marks.extend(free.filter(|&mark| mark != own).map(|mark| (box_id, mark)));
    }

    /// Remembers that a box which has come back with `notch` is believed `without` one that has been set aside.
    pub fn note_belief(&mut self, box_id: BoxId, notch: u64, without: BoxId) {
        let is_due = self.member(without).is_some_and(|it| it.aside != Some(Aside::Dropped));
        // A box that is set aside gets no further notes, so the first belief stands for all.
        let is_first = self.beliefs.made.iter().all(|it| (it.box_id, it.without) != (box_id, without));
        if let Some(&Member { cleared, .. }) = self.member(box_id).filter(|_| is_due && is_first) {
            let is_its_own = |mark: &BootMark| !self.beliefs.former_boots.contains(&(box_id, *mark));
            let boot = self.boot_mark(box_id).filter(is_its_own);
            self.beliefs.made.push(Believed { box_id, without, notch, boot, cleared });
        }
    }

    /// Nothing on the box is to be compared any more.
    pub fn forget_unheard(&mut self, box_id: BoxId) {
        self.beliefs.made.retain(|it| it.without != box_id);
        self.partitions.iter_mut().for_each(|it| it.unheard.retain(|unheard| unheard.site.box_id != box_id));
    }

    pub fn to_ballot(&self) -> Ballot {
        Ballot { term: self.term, version: self.version.0 }
    }

    /// The next map, so far unchanged.
    pub fn successor(&self, term: Term) -> Map {
        Map { term, version: MapVersion(self.version.0 + 1), ..self.clone() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Otherwise a replica that is rebuilt in the same array passes for the old one, and a write-off never ends.
    #[test]
    fn a_new_replica_never_has_the_birth_of_the_one_before() {
        let mut partition = Partition::new([Site::default(); 3]);
        for _ in 0..256 {
            assert_ne!(partition.next_birth(), Site::default().birth);
            partition.membership.begin_generation();
        }
    }
}
