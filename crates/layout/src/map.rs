//! The map: which boxes there are, and where each partition's replicas live.

use std::collections::BTreeMap;
use std::fmt;

use fabric::{BootId, Greeting};
use protocol::{Ballot, BoxId, BoxSet, CaughtUp, Group, Growth, Membership, PerReplica, Replica, ReplicaSet};
use protocol::{Floor, Generation, History, Lineage, Term, Timeline, Voters, Witnesses};
use serde::{Deserialize, Deserializer, Serialize};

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
    pub history: History,
    pub geometry: Geometry,
    pub boxes: Vec<Option<Member>>,
    /// This map is agreed once a majority of these holds it.
    pub voters: Voters,
    pub mending: Mending,
    pub partitions: Vec<Partition>,
    pub timeline: Timeline,
    /// The boxes that only keep notes. They are no members: they have no label, and are never opened.
    pub witness_boxes: BTreeMap<BoxId, WitnessBox>,
    /// Without any, the bytes of a map end before this field. So it must stay the last, here and in a label.
    #[serde(skip_serializing_if = "Lineages::is_empty", deserialize_with = "unless_at_end")]
    pub lineages: Lineages,
}

/// Which disks a map takes for its members that have no active replica, or no boot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineages {
    pub(crate) known: BTreeMap<BoxId, Lineage>,
    /// For those that lost maps may have let in: the highest floor of the map before these. The bytes may end before it too.
    #[serde(skip_serializing_if = "BTreeMap::is_empty", deserialize_with = "unless_at_end")]
    pub(crate) lost_from: BTreeMap<BoxId, Floor>,
}

impl Lineages {
    fn is_empty(&self) -> bool {
        self.known.is_empty() && self.lost_from.is_empty()
    }
}

/// A checksum has covered the bytes, so only their end can be in the way.
pub(crate) fn unless_at_end<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    bytes: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(bytes).unwrap_or_default())
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WitnessBox {
    pub address: String,
    pub rack: String,
    pub draining: bool,
}

impl WitnessBox {
    /// The least that its region must have.
    pub const REGION_BYTES_MIN: u64 = 16 << 10;
}

/// What all workers go by, whichever mender they belong to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mending {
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
    /// The last boot under which its disk [was cleared](protocol::witness::is_cleared).
    pub cleared: u64,
    pub draining: bool,
    /// It has slots for the index at this level. No partition on it is at a higher one.
    pub level: u8,
    pub witnesses: Witnesses,
    /// The map that began the present series of its notches.
    pub series: MapVersion,
    /// The series that began when it was last formatted. A disk of an earlier one is one that the box had before.
    pub formatted: MapVersion,
    /// The map has been recovered, and what the boxes hold leaves open whether a lost map had moved keys away from it.
    /// So none of its replicas counts as one of two until all have caught up.
    pub is_superseded: bool,
}

/// Boot ids are random, so no box has this one.
pub(crate) const FORGOTTEN_BOOT: u64 = 0;

impl Member {
    /// A box that has just been formatted, for the map of this version.
    pub fn new(address: &str, rack: &str, greeting: Greeting, version: MapVersion) -> Member {
        Member {
            address: address.into(),
            rack: rack.into(),
            region_bytes: greeting.region_bytes,
            boot: greeting.boot.0,
            cleared: greeting.boot.0,
            draining: false,
            level: 0,
            witnesses: Witnesses::default(),
            series: version,
            formatted: version,
            is_superseded: false,
        }
    }

    pub fn admits(&self, boot: BootId) -> bool {
        self.boot == boot.0
    }

    /// See [`protocol::witness::Check::begin`].
    pub fn is_cleared(&self, boot: BootId) -> bool {
        self.admits(boot) && self.cleared == boot.0
    }

    /// Gives it a new series, in which the mender takes its disk as it is.
    pub fn begin_series(&mut self, version: MapVersion) {
        (self.series, self.witnesses) = (version, Witnesses::anew(self.witnesses.current()));
    }

    /// Whether its series has begun on an operator's word, and has no notes yet.
    pub fn is_vouched_for(&self) -> bool {
        self.witnesses.is_new() && self.series != self.formatted
    }

    pub(crate) fn has_forgotten_boot(&self) -> bool {
        self.boot == FORGOTTEN_BOOT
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
    /// Empty once all have been, or two that are not [superseded](Member::is_superseded).
    pub unsearched: ReplicaSet,
    /// The first generation that `recover-map` may have forgotten. That search ignores the states of earlier ones.
    pub forgotten_from: Generation,
    /// The deeds of forgotten moves that have been followed since.
    pub followed: Vec<Deed>,
    /// That of a lost replica is where it was last.
    sites: PerReplica<Site>,
    /// The positions that [belong](Partition::berth) on another box than the one in `sites`.
    berths: Vec<(Replica, BoxId)>,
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
            sites: PerReplica([a, b, c, Site::default()]),
            berths: Vec::new(),
        }
    }

    /// `None` for a replica that is lost.
    #[inline]
    pub fn site(&self, replica: Replica) -> Option<Site> {
        (self.membership.status(replica) != protocol::Status::Lost).then(|| self.sites[replica])
    }

    /// The box on which a position belongs. It only guides the mender's moves, and may have left the pool.
    pub fn berth(&self, position: Replica) -> BoxId {
        self.distant_berth(position).unwrap_or(self.sites[position].box_id)
    }

    /// The same if that has been set, and the replica has not been there since.
    pub fn distant_berth(&self, position: Replica) -> Option<BoxId> {
        self.berths.iter().find(|it| it.0 == position).map(|it| it.1)
    }

    /// With `None` the position belongs wherever its replica is.
    pub fn set_berth(&mut self, position: Replica, berth: Option<BoxId>) {
        self.berths.retain(|it| it.0 != position);
        self.berths.extend(berth.map(|berth| (position, berth)));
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

    /// See [`Membership::trust`].
    pub fn trust(&mut self, replica: Replica) {
        self.membership.trust(replica);
        self.growth.reopen();
    }

    /// Gives up replicas on an operator's word. If too few are left, an incoming one takes a position with what it has so far.
    pub fn forget(&mut self, replicas: ReplicaSet) {
        replicas.iter().for_each(|replica| self.membership.forget(replica));
        if let Some(position) = self.membership.place_for_blank() {
            self.unsearched = self.unsearched & self.membership.members();
            self.site(Replica::Incoming).into_iter().for_each(|site| self.add_blank(position, site));
        }
    }

    /// See [`Membership::add_blank`].
    pub fn add_blank(&mut self, position: Replica, site: Site) {
        self.membership.add_blank(position);
        self.growth.reopen();
        self.sites[position] = site;
    }

    /// Whether a replica may be a [blank](Membership::add_blank) one that has yet to catch up. The map does not tell that
    /// from a trusted disk to which the replica had moved.
    pub fn may_be_blank(&self, replica: Replica) -> bool {
        self.sites[replica].has_moved() && self.membership.trusted().contains(replica)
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
        let may_have_moved_again = !self.membership.trusted().is_empty();
        self.membership.follow_move(deed.position);
        if may_have_moved_again {
            self.trust(deed.position);
        }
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
            self.berths.retain(|&berth| berth != (moved.position, self.sites[moved.position].box_id));
        }
        activated
    }
}

/// `recover-map` skips this many terms and maps: more than the boxes that it gives up can be ahead.
pub const MAPS_LEAP: u64 = 1 << 24;
/// An election that counts a trusted disk may have missed later maps, which only that disk and the absent boxes had. So it
/// skips this many. `recover-map` skips more, for it may forget such a leap.
pub const TRUST_MAPS_LEAP: u64 = MAPS_LEAP / 16;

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
        self.partition(child.partition).growth.is_splitting().then(|| self.last_parent(child))?
    }

    /// The child of a bucket, while that may be unborn.
    #[inline]
    pub fn child(&self, parent: Bucket) -> Option<Bucket> {
        let growth = self.partition(parent.partition).growth;
        let children = growth.is_splitting().then(|| self.geometry.added_at(growth.level()))?;
        Some(Bucket { index: children.start + parent.index, ..parent })
            .filter(|it| children.contains(&it.index))
    }

    /// The parent of a bucket that the last doubling has added.
    #[inline]
    pub fn last_parent(&self, child: Bucket) -> Option<Bucket> {
        let children = self.geometry.added_at(self.partition(child.partition).growth.level());
        Some(Bucket { index: child.index.checked_sub(children.start)?, ..child })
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

    /// The address of each member, and of each witness-only box.
    pub fn addresses(&self) -> impl Iterator<Item = (BoxId, &String)> {
        let witness_only = self.witness_boxes.iter().map(|(&box_id, it)| (box_id, &it.address));
        self.members().map(|(box_id, member)| (box_id, &member.address)).chain(witness_only)
    }

    /// Like [`Map::find`], but it also finds a witness-only box.
    pub fn find_any(&self, address: &str) -> Option<BoxId> {
        self.addresses().find(|it| it.1 == address).map(|(box_id, _)| box_id)
    }

    /// Whether a box has an active replica under this boot.
    pub fn is_serving(&self, box_id: BoxId, boot: BootId) -> bool {
        let is_active = |(id, replica, _)| self.partition(id).membership.active().contains(replica);
        self.member(box_id).is_some_and(|it| it.admits(boot) && !it.has_forgotten_boot())
            && self.replicas_on(box_id).any(is_active)
    }

    /// Whether a box has a restarted replica, which would be believed if its disk passed.
    pub fn awaits_belief(&self, box_id: BoxId) -> bool {
        self.replicas_on(box_id).any(|(id, replica, _)| {
            let membership = &self.partition(id).membership;
            replica != Replica::Incoming && membership.members().minus(membership.active()).contains(replica)
        })
    }

    /// Records which disks have been cleared. Those that have `passed` did so under the boots that this map names.
    pub fn clear_disks(&mut self, passed: BoxSet) {
        let cleared = self.members_that(|box_id, member| {
            let placed = self.replicas_on(box_id).filter(|it| it.1 != Replica::Incoming);
            let statuses = placed.map(|(id, replica, _)| self.partition(id).membership.status(replica));
            member.cleared != member.boot && protocol::witness::is_cleared(passed.contains(box_id), statuses)
        });
        for box_id in cleared.iter() {
            self.member_mut(box_id).into_iter().for_each(|member| member.cleared = member.boot);
        }
    }

    /// Whether a box has a replica that counts only among three, because of what `recover-map` may have forgotten.
    pub fn doubts_since_recovery(&self, box_id: BoxId) -> bool {
        let is_uncompared = |(id, replica, _)| self.partition(id).membership.uncompared().contains(replica);
        self.member(box_id).is_some_and(|member| member.is_superseded)
            || self.replicas_on(box_id).any(is_uncompared)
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
