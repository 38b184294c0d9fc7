//! Partitions that an operator's word leaves with fewer than two replicas. Nothing can catch up from those, so they get
//! [blank](protocol::Membership::add_blank) ones.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use layout::{BoxId, Map, Member, Partition, PartitionId, Site};
use protocol::{Replica, ReplicaSet};

use crate::plan::placement::Move;

/// Where each such partition gets its next blank replica, among the boxes that are `serving`. It shares a rack if it must.
pub fn blanks(map: &Map, serving: impl Fn(BoxId) -> bool) -> Vec<Move> {
    let mut arrays_used = BTreeMap::new();
    let blank = |(id, partition): (PartitionId, &Partition)| {
        let position = partition.membership.place_for_blank()?;
        let candidates = map.members().filter(|&(box_id, member)| {
            serving(box_id)
                && member.level >= partition.growth.level()
                && partition.on(|it| it == box_id).is_empty()
        });
        let rank = |(box_id, member): (BoxId, &Member)| {
            let used = *arrays_used.entry(box_id).or_insert_with(|| map.replicas_on(box_id).count() as u32);
            let is_near =
                |other| map.member(other).is_some_and(|it| !it.rack.is_empty() && it.rack == member.rack);
            let bytes_each = Reverse(member.region_bytes / u64::from(used + 1));
            (used < map.geometry.arrays)
                .then(|| (partition.on(is_near).len(), member.draining, bytes_each, used, box_id))
        };
        let (.., used, to) = candidates.filter_map(rank).min()?;
        arrays_used.insert(to, used + 1);
        Some(Move { partition: id, position, to })
    };
    map.each_partition().filter_map(blank).collect()
}

/// The replicas that a disk has no slots for.
fn misfits(map: &Map, box_id: BoxId, level: u8, lacking: &[PartitionId]) -> Vec<(PartitionId, Replica)> {
    let replicas = map.replicas_on(box_id).map(|(id, own, _)| (id, own));
    replicas.filter(|(id, _)| lacking.contains(id) || level < map.partition(*id).growth.level()).collect()
}

/// Whether [`cut_to_fit`] would leave each partition a replica on a box that `is_in`. Any other may be lost, or be cut in
/// its turn, and then this disk has the last copy. A disk from before a doubling needs two, or one that it is
/// [`surpassed_by`](crate::election::surpass).
pub fn can_cut(
    map: &Map,
    box_id: BoxId,
    level: u8,
    lacking: &[PartitionId],
    is_in: impl Fn(BoxId) -> bool,
    surpassed_by: impl Fn(PartitionId) -> Option<Replica>,
) -> bool {
    misfits(map, box_id, level, lacking).into_iter().all(|(id, own)| {
        let partition = map.partition(id);
        let has_keys = |(replica, site): (Replica, Site)| {
            replica != own
                && replica != Replica::Incoming
                && is_in(site.box_id)
                && !partition.may_be_blank(replica)
        };
        let others =
            ReplicaSet::of(|replica| partition.site(replica).is_some_and(|site| has_keys((replica, site))));
        let is_one_enough =
            level >= partition.growth.level() || surpassed_by(id).is_some_and(|it| others.contains(it));
        own == Replica::Incoming || others.len() >= if is_one_enough { 1 } else { 2 }
    })
}

/// Makes the map ask no more of a trusted disk than it has slots for. One from before a move is `lacking` arrays, and one
/// from before a doubling has a lower `level`. Where that leaves one replica that is `present`, history forks, so the
/// absent ones are given up too.
pub fn cut_to_fit(
    map: &mut Map,
    box_id: BoxId,
    level: u8,
    lacking: &[PartitionId],
    present: impl Fn(BoxId) -> bool,
) {
    map.member_mut(box_id).into_iter().for_each(|member| member.level = member.level.min(level));
    for (id, own) in misfits(map, box_id, level, lacking) {
        let partition = map.partition_mut(id);
        let left = partition.on(&present).without(own).without(Replica::Incoming);
        let forks = left.len() == 1 && own != Replica::Incoming;
        partition.forget(if forks { partition.membership.members().minus(left) } else { own.into() });
    }
}
