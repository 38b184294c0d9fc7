//! Partitions that an operator's word leaves with fewer than two replicas. Nothing can catch up from those, so they get
//! [blank](protocol::Membership::add_blank) ones.

use std::collections::BTreeMap;

use layout::{BoxId, Map, Member, Partition, PartitionId};
use protocol::Replica;

use crate::placement::Move;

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
            (used < map.geometry.arrays).then(|| (partition.on(is_near).len(), member.draining, used, box_id))
        };
        let (.., used, to) = candidates.filter_map(rank).min()?;
        arrays_used.insert(to, used + 1);
        Some(Move { partition: id, position, to })
    };
    map.each_partition().filter_map(blank).collect()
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
    for (id, own, _) in Vec::from_iter(map.replicas_on(box_id)) {
        let partition = map.partition_mut(id);
        if lacking.contains(&id) || level < partition.growth.level() {
            let left = partition.on(&present).without(own).without(Replica::Incoming);
            let forks = left.len() == 1 && own != Replica::Incoming;
            partition.forget(if forks { partition.membership.members().minus(left) } else { own.into() });
        }
    }
}
