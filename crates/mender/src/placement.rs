//! Where replicas should be. Pure functions of the map.

use std::collections::BTreeSet;

use layout::{BoxId, Map, Partition, Replica, Status};

/// Builds one replica of a partition anew.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Move {
    pub partition: u32,
    pub position: usize,
    pub to: BoxId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    Here,
    /// Here, without room for another replica.
    Crowded,
    Away,
    /// Away for so long that it is not waited for.
    Gone,
}

impl Presence {
    pub fn is_here(self) -> bool {
        matches!(self, Presence::Here | Presence::Crowded)
    }
}

/// How many replicas each box has, and which boxes fail together.
pub struct Loads<'a> {
    map: &'a Map,
    replicas: Vec<u32>,
    by_rack: bool,
}

impl<'a> Loads<'a> {
    pub fn of(map: &'a Map) -> Loads<'a> {
        let mut replicas = vec![0; map.boxes.len()];
        map.partitions.iter().flatten().for_each(|replica| replicas[replica.box_id] += 1);
        let racks: BTreeSet<_> = map.members().map(|(_, member)| &member.rack).collect();
        Loads { map, replicas, by_rack: racks.len() >= 3 }
    }

    /// The share of a box that `extra` more replicas than it has would fill.
    fn fill(&self, box_id: BoxId, extra: i32) -> f64 {
        let region_bytes = self.map.member(box_id).map_or(1, |member| member.region_bytes);
        (f64::from(self.replicas[box_id]) + f64::from(extra)) / region_bytes as f64
    }

    /// A box without a rack is a failure domain by itself.
    fn fail_together(&self, one: BoxId, other: BoxId) -> bool {
        let rack =
            |box_id| self.map.member(box_id).map(|member| &member.rack).filter(|rack| !rack.is_empty());
        one == other || (self.by_rack && rack(one).is_some() && rack(one) == rack(other))
    }

    /// The emptiest eligible box that shares no failure domain with `others`. `turn` breaks ties.
    pub fn best(&self, others: &[BoxId], turn: u64, eligible: impl Fn(BoxId) -> bool) -> Option<BoxId> {
        let apart = |box_id| !others.iter().any(|&other| self.fail_together(box_id, other));
        let candidates = self
            .map
            .members()
            .filter(|&(box_id, member)| !member.draining && eligible(box_id) && apart(box_id));
        let shuffled =
            |box_id: BoxId| (box_id as u64 + 1).wrapping_mul(turn.wrapping_mul(0x9e37_79b9_7f4a_7c15) | 1);
        candidates
            .map(|(box_id, _)| box_id)
            .min_by_key(|&box_id| (self.fill(box_id, 1).to_bits(), shuffled(box_id)))
    }
}

/// The partitions of a new pool, if its boxes span three failure domains.
pub fn initial(map: &Map) -> Option<Vec<Partition>> {
    let mut loads = Loads::of(map);
    let mut place = |partition: u32| {
        let mut chosen = Vec::new();
        for _ in 0..3 {
            let box_id = loads.best(
                &chosen.iter().map(|it: &Replica| it.box_id).collect::<Vec<_>>(),
                partition.into(),
                |_| true,
            )?;
            chosen.push(Replica { box_id, array: loads.replicas[box_id], status: Status::Active, since: 0 });
            loads.replicas[box_id] += 1;
        }
        chosen.try_into().ok()
    };
    (0..map.geometry.partitions).map(&mut place).collect()
}

/// At most one move for each partition whose other two replicas serve: first those that replace a replica
/// that is blank, gone or draining, and only if there are none, those that even out the boxes.
pub fn moves(map: &Map, presence: impl Fn(BoxId) -> Presence) -> Vec<Move> {
    let serves = |replica: &Replica| replica.status == Status::Active && presence(replica.box_id).is_here();
    let draining = |box_id| map.member(box_id).is_some_and(|member| member.draining);
    let (mut loads, mut moves) = (Loads::of(map), Vec::new());
    for evening_out in [false, true] {
        for (partition, replicas) in (0..).zip(&map.partitions) {
            let mut positions = [0, 1, 2];
            positions.sort_by_key(|&position| {
                std::cmp::Reverse(loads.fill(replicas[position].box_id, 0).to_bits())
            });
            let choose = |position: usize| {
                let (from, others) =
                    (replicas[position].box_id, [1, 2].map(|step| replicas[(position + step) % 3]));
                let leaves = draining(from) || presence(from) == Presence::Gone;
                let blank = replicas[position].status == Status::Blank;
                if !others.iter().all(serves) || !(leaves || blank || evening_out) {
                    return None;
                }
                let has_room =
                    |to| presence(to) == Presence::Here && loads.replicas[to] < map.geometry.arrays;
                let to = match loads.best(&others.map(|other| other.box_id), partition.into(), has_room) {
                    // Three replicas come first: a drain can wait for room, and a full box can be left.
                    best if blank && presence(from).is_here() => {
                        best.filter(|_| leaves || presence(from) == Presence::Crowded).unwrap_or(from)
                    }
                    _ if blank && !leaves => return None,
                    best => best.filter(|&to| leaves || loads.fill(to, 1) < loads.fill(from, 0))?,
                };
                Some(Move { partition, position, to })
            };
            if let Some(chosen) = positions.into_iter().find_map(choose) {
                loads.replicas[replicas[chosen.position].box_id] -= 1;
                loads.replicas[chosen.to] += 1;
                moves.push(chosen);
            }
        }
        if !moves.is_empty() || !map.partitions.iter().flatten().all(serves) {
            break;
        }
    }
    moves
}
