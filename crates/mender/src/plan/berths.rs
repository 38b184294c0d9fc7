//! Where replicas belong. Pure functions of the map.
//!
//! A replica that is rebuilt for a box which is out keeps that box as its **berth**, and is a **guest** where it lies. The
//! invariant: **a guest costs no write that the pool would have taken without it.** So it gets only room that is to spare, it
//! leaves when its host needs that room, and it goes back when it can. A box that replaces another becomes the berth of its replicas.

use layout::{BoxId, Map, Partition, PartitionId};
use protocol::{BoxSet, Replica};

use crate::plan::placement::{self, Presence, absent_berth, suits};
use crate::plan::weights::{HOSTING_PERCENT, SHEDDING_PERCENT, Weights};

/// Begins the drain of a box. What belongs on it will belong on its `heir`, as far as the racks and the heir's size allow.
pub fn bequeath(map: &mut Map, leaving: BoxId, heir: Option<BoxId>) {
    let positions =
        map.each_partition().flat_map(|(id, it)| Replica::POSITIONS.map(|at| (id, at, it.berth(at))));
    let positions = Vec::from_iter(positions);
    let belonging_on = |box_id| positions.iter().filter(move |it| it.2 == box_id);
    let size = |box_id| map.member(box_id).map_or(1, |member| u128::from(member.region_bytes));
    let mut places = heir.map_or(0, |heir| {
        let share = belonging_on(leaving).count() as u128 * size(heir) / size(leaving);
        (share as usize).saturating_sub(belonging_on(heir).count())
    });
    for &(id, position, _) in belonging_on(leaving) {
        let berth = heir.filter(|&heir| places > 0 && suits(map, map.partition(id), position, heir));
        places -= usize::from(berth.is_some());
        map.partition_mut(id).set_berth(position, berth);
    }
    map.member_mut(leaving).into_iter().for_each(|member| member.draining = true);
}

/// For a pool at rest: the positions that have not gone to a berth which is here. They belong where they are.
pub fn settlers(map: &Map, presence: &impl Fn(BoxId) -> Presence) -> Vec<(PartitionId, Replica)> {
    let positions = map.each_partition().flat_map(|(id, it)| Replica::POSITIONS.map(|at| (id, at, it)));
    let has_settled = |&(_, position, partition): &(_, _, &Partition)| {
        partition.distant_berth(position).is_some()
            && absent_berth(map, partition, position, presence).is_none()
    };
    positions.filter(has_settled).map(|(id, position, _)| (id, position)).collect()
}

/// The berths of the partitions that have two replicas in one rack meanwhile. The pool needs them to outlast that rack.
pub fn missed(map: &Map) -> BoxSet {
    let racks = placement::racks(map);
    let berths = |partition: &Partition| Replica::POSITIONS.map(|position| partition.distant_berth(position));
    map.partitions
        .iter()
        .filter(|it| placement::shares_a_rack(it, &racks))
        .flat_map(berths)
        .flatten()
        .collect()
}

/// The guests to give up, because their hosts are filling up. Each partition keeps two replicas that serve.
pub fn to_shed(
    map: &Map,
    presence: &impl Fn(BoxId) -> Presence,
    weights: &Weights,
) -> Vec<(PartitionId, Replica)> {
    let mut shed: Vec<(PartitionId, Replica)> = Vec::new();
    // The own replicas of a box that is being replaced belong on its heir, but they take no room that they did not have.
    for host in map.members_that(|box_id, it| presence(box_id).is_here() && !it.draining).iter() {
        let moving = |id| map.partition(id).membership.moving().map(|it| it.position);
        let mut staying = Vec::from_iter(map.replicas_on(host).filter(|it| moving(it.0) != Some(it.1)));
        let mut replicas = staying.len() as u32;
        if !weights.exceeds(host, replicas, SHEDDING_PERCENT) {
            continue;
        }
        // Those that are still being copied go first.
        staying.sort_by_key(|&(_, replica, _)| replica != Replica::Incoming);
        for (id, replica, _) in staying {
            let partition = map.partition(id);
            let position = moving(id).unwrap_or(replica);
            let is_guest =
                absent_berth(map, partition, position, presence).is_some_and(|it| presence(it).is_gone());
            let can_go = (moving(id).is_none() || replica == Replica::Incoming)
                && partition.membership.can_spare(replica, partition.on(|it| presence(it).is_here()))
                && shed.iter().all(|it| it.0 != id);
            if is_guest && can_go && weights.exceeds(host, replicas, HOSTING_PERCENT) {
                shed.push((id, replica));
                replicas -= 1;
            }
        }
    }
    shed
}

#[cfg(test)]
mod tests;
