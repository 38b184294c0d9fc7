//! Where replicas should be. Pure functions of the map.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use layout::{Array, BoxId, Map, Partition, PartitionId, Site};
use protocol::{BoxSet, Replica};

/// Builds one replica of a partition anew.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Move {
    pub partition: PartitionId,
    pub position: Replica,
    pub to: BoxId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    Here,
    /// Here, and probably without room for another replica.
    NearlyFull,
    /// Here, and a replica has just failed to fit.
    Full,
    Away,
    /// Away for so long that it is not waited for.
    Gone,
}

impl Presence {
    pub fn is_here(self) -> bool {
        matches!(self, Presence::Here | Presence::NearlyFull | Presence::Full)
    }
}

/// The boxes of each rack. One that names no rack is a rack of its own.
pub fn racks(map: &Map) -> Vec<BoxSet> {
    let mut racks = BTreeMap::<_, BoxSet>::new();
    for (box_id, member) in map.members() {
        let rack = racks.entry((&member.rack, member.rack.is_empty().then_some(box_id))).or_default();
        *rack = rack.with(box_id);
    }
    racks.into_values().collect()
}

/// How many replicas each box has, and which boxes fail together.
struct Loads<'a> {
    map: &'a Map,
    /// Once the moves that are under way have ended.
    replicas: Vec<u32>,
    /// Until then.
    arrays: Vec<u32>,
    by_rack: bool,
}

impl<'a> Loads<'a> {
    fn of(map: &'a Map) -> Loads<'a> {
        let zeros = vec![0; map.boxes.len()];
        let mut loads = Loads { map, replicas: zeros.clone(), arrays: zeros, by_rack: racks(map).len() >= 3 };
        for partition in &map.partitions {
            let leaving = partition.membership.moving().map(|moving| moving.position);
            for (replica, site) in partition.replicas() {
                loads.replicas[site.box_id.index()] += u32::from(leaving != Some(replica));
                loads.arrays[site.box_id.index()] += 1;
            }
        }
        loads
    }

    /// The share of a box that `extra` more replicas than it has would fill.
    fn fill(&self, box_id: BoxId, extra: u32) -> f64 {
        let region_bytes = self.map.member(box_id).map_or(1, |member| member.region_bytes);
        f64::from(self.replicas[box_id.index()] + extra) / region_bytes as f64
    }

    /// A box without a rack is a failure domain by itself.
    fn fail_together(&self, one: BoxId, other: BoxId) -> bool {
        let rack =
            |box_id| self.map.member(box_id).map(|member| &member.rack).filter(|rack| !rack.is_empty());
        one == other || (self.by_rack && rack(one).is_some() && rack(one) == rack(other))
    }

    fn is_draining(&self, box_id: BoxId) -> bool {
        self.map.member(box_id).is_some_and(|member| member.draining)
    }

    /// The emptiest eligible box that shares no failure domain with `others`. The partition breaks ties.
    fn best(
        &self,
        others: &[BoxId],
        partition: PartitionId,
        eligible: impl Fn(BoxId) -> bool,
    ) -> Option<BoxId> {
        let is_apart = |box_id| !others.iter().any(|&other| self.fail_together(box_id, other));
        let turn = u64::from(partition.0).wrapping_mul(0x9e37_79b9_7f4a_7c15) | 1;
        let shuffled = |box_id: BoxId| (u64::from(box_id.0) + 1).wrapping_mul(turn);
        let candidates =
            self.map.members().map(|(box_id, _)| box_id).filter(|&it| eligible(it) && is_apart(it));
        candidates.min_by_key(|&box_id| (self.fill(box_id, 1).to_bits(), shuffled(box_id)))
    }

    /// Where the replica at `position` should go, if anywhere.
    fn destination(
        &self,
        (id, position): (PartitionId, Replica),
        presence: &impl Fn(BoxId) -> Presence,
        evening_out: bool,
    ) -> Option<BoxId> {
        let partition = self.map.partition(id);
        if !partition.membership.can_spare(position, partition.on(|box_id| presence(box_id).is_here())) {
            return None;
        }
        let from = partition.site(position).map(|site| site.box_id);
        let others: Vec<_> =
            partition.replicas().filter(|it| it.0 != position).map(|(_, site)| site.box_id).collect();
        let best = |wanted: Presence, draining: bool| {
            let has_array = |to: BoxId| self.arrays[to.index()] < self.map.geometry.arrays;
            let eligible =
                |to| Some(to) != from && presence(to) == wanted && self.is_draining(to) == draining;
            self.best(&others, id, |to| eligible(to) && has_array(to))
        };
        let Some(from) = from else {
            // Three replicas come first: a drain can wait.
            let choices = [
                (Presence::Here, false),
                (Presence::NearlyFull, false),
                (Presence::Here, true),
                (Presence::NearlyFull, true),
            ];
            return choices.into_iter().find_map(|(wanted, draining)| best(wanted, draining));
        };
        let cannot_catch_up =
            presence(from) == Presence::Full && !partition.membership.active().contains(position);
        if self.is_draining(from) || presence(from) == Presence::Gone || cannot_catch_up {
            return best(Presence::Here, false);
        }
        // It was placed while the pool had fewer than three racks.
        if others.iter().any(|&other| self.fail_together(from, other)) {
            return best(Presence::Here, false);
        }
        evening_out.then(|| best(Presence::Here, false))?.filter(|&to| self.fill(to, 1) < self.fill(from, 0))
    }
}

/// How many replicas each box of a new pool gets, if its boxes span three failure domains.
fn shares(map: &Map) -> Option<Vec<u32>> {
    let mut loads = Loads::of(map);
    let partitions = map.geometry.partitions;
    // By box: the replicas in its failure domain, which can have only one of each partition.
    let mut in_domain = vec![0; map.boxes.len()];
    for _ in 0..3 * partitions {
        let chosen = loads.best(&[], PartitionId(0), |box_id| in_domain[box_id.index()] < partitions)?;
        loads.replicas[chosen.index()] += 1;
        for (box_id, _) in map.members().filter(|&(box_id, _)| loads.fail_together(box_id, chosen)) {
            in_domain[box_id.index()] += 1;
        }
    }
    Some(loads.replicas)
}

/// The partitions of a new pool, if its boxes span three failure domains.
///
/// Neighbouring partitions share their three boxes, so whoever serves a run of them talks to few boxes. The boxes'
/// shares are laid end to end, rack by rack, and that line is cut into three rows. Each column is a partition. No
/// rack's share is longer than a row, so no column has a rack twice.
pub fn initial(map: &Map) -> Option<Vec<Partition>> {
    let shares = shares(map)?;
    let mut members: Vec<_> = map.members().collect();
    members.sort_by_key(|(_, member)| &member.rack);
    let sites_on = |box_id: BoxId| {
        (0..shares[box_id.index()]).map(move |array| Site { box_id, array: Array(array), birth: 0 })
    };
    let line: Vec<Site> = members.into_iter().flat_map(|(box_id, _)| sites_on(box_id)).collect();
    let columns = map.geometry.partitions as usize;
    Some(
        (0..columns)
            .map(|column| Partition::new([0, 1, 2].map(|row| line[row * columns + column])))
            .collect(),
    )
}

/// The partitions that are not moving, first those that share their three boxes with the fewest others. Those have
/// been moved before, and moving them again breaks up no run.
fn strays_first(map: &Map) -> Vec<(PartitionId, &Partition)> {
    let boxes_of =
        |partition: &Partition| BTreeSet::from_iter(partition.replicas().map(|(_, site)| site.box_id));
    let mut sharing = BTreeMap::new();
    map.partitions.iter().for_each(|partition| *sharing.entry(boxes_of(partition)).or_insert(0) += 1);
    let mut settled: Vec<_> =
        map.each_partition().filter(|(_, it)| it.membership.moving().is_none()).collect();
    settled.sort_by_cached_key(|(_, partition)| sharing[&boxes_of(partition)]);
    settled
}

/// At most one move for each partition that is not moving, and whose other two replicas serve. First come those
/// that replace a replica that is lost, gone, draining or in the rack of another.
/// Only in a pool at rest come those that even out the boxes.
pub fn moves(map: &Map, presence: impl Fn(BoxId) -> Presence) -> Vec<Move> {
    let mut loads = Loads::of(map);
    let mut moves = Vec::new();
    let candidates = strays_first(map);
    for evening_out in [false, true] {
        for &(id, partition) in &candidates {
            let from = |position| partition.site(position).map(|site| site.box_id);
            let mut positions = Replica::POSITIONS;
            positions
                .sort_by_key(|&position| Reverse(from(position).map(|from| loads.fill(from, 0).to_bits())));
            let choose = |position| {
                let to = loads.destination((id, position), &presence, evening_out)?;
                Some(Move { partition: id, position, to })
            };
            if let Some(chosen) = positions.into_iter().find_map(choose) {
                from(chosen.position).into_iter().for_each(|from| loads.replicas[from.index()] -= 1);
                loads.replicas[chosen.to.index()] += 1;
                loads.arrays[chosen.to.index()] += 1;
                moves.push(chosen);
            }
        }
        let is_at_rest = |partition: &Partition| {
            let serving = partition.membership.active() & partition.on(|box_id| presence(box_id).is_here());
            serving.len() == 3 && partition.membership.moving().is_none()
        };
        if !moves.is_empty() || !map.partitions.iter().all(is_at_rest) {
            break;
        }
    }
    moves
}

/// Why a drain could never end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Obstacle {
    TooFewDomains,
    TooFewArrays,
}

/// Plays the drain of a box to its end, along with those that have begun, as if every box were up and had space.
pub fn try_drain(map: &Map, leaving: BoxId) -> Result<(), Obstacle> {
    let mut map = map.clone();
    map.member_mut(leaving).into_iter().for_each(|member| member.draining = true);
    let loads = Loads::of(&map);
    let mut domains = Vec::new();
    while let Some(box_id) = loads.best(&domains, PartitionId(0), |box_id| !loads.is_draining(box_id)) {
        domains.push(box_id);
    }
    if domains.len() < 3 {
        return Err(Obstacle::TooFewDomains);
    }
    let settle = |partition: &Partition, position, site| {
        let at = |replica| if replica == position { site } else { partition.site(replica) };
        Partition::new(
            Replica::POSITIONS
                .map(|replica| at(replica).unwrap_or(Site { box_id: leaving, ..Site::default() })),
        )
    };
    for partition in &mut map.partitions {
        let position = partition.membership.moving().map_or(Replica::Incoming, |moving| moving.position);
        *partition = settle(partition, position, partition.site(Replica::Incoming));
    }
    loop {
        if !map.members().any(|(box_id, member)| member.draining && map.replicas_on(box_id).next().is_some())
        {
            return Ok(());
        }
        let moves = moves(&map, |_| Presence::Here);
        if moves.is_empty() {
            return Err(Obstacle::TooFewArrays);
        }
        for Move { partition, position, to } in moves {
            let partition = map.partition_mut(partition);
            *partition = settle(partition, position, Some(Site { box_id: to, ..Site::default() }));
        }
    }
}

#[cfg(test)]
pub mod tests {
    use layout::{Geometry, MapVersion, Member, Term};

    use super::*;

    /// A pool whose boxes have these racks and sizes, and no replicas.
    pub fn bare_map(boxes: &[(usize, u64)]) -> Map {
        let member = |&(rack, region_bytes): &(usize, u64)| Member {
            level: 0,
            address: String::new(),
            rack: format!("rack{rack}"),
            region_bytes,
            boot: 0,
            cleared: 0,
            draining: false,
            witnesses: Default::default(),
            series: MapVersion(1),
            formatted: MapVersion(1),
            is_superseded: false,
        };
        let partitions = boxes.len() as u32 * 16;
        Map {
            term: Term(1),
            version: MapVersion(1),
            geometry: Geometry {
                hash_key: [0; 2],
                seed: 0,
                partitions,
                buckets_per_partition: 1,
                arrays: partitions,
                segment_bytes: 1024,
            },
            boxes: boxes.iter().map(member).map(Some).collect(),
            voters: protocol::Voters::first(BoxId::all().take(boxes.len()).collect()),
            mending: Default::default(),
            history: Default::default(),
            timeline: Default::default(),
            partitions: Vec::new(),
            witness_boxes: Default::default(),
            lineages: Default::default(),
        }
    }

    fn new_map(boxes: &[(usize, u64)]) -> Map {
        let mut map = bare_map(boxes);
        map.partitions = initial(&map).expect("there are three racks");
        map
    }

    #[test]
    fn a_small_box_gets_only_its_share_of_blank_replicas() {
        let mut map = new_map(&[(0, 96 << 20), (1, 96 << 20), (2, 96 << 20), (3, 96 << 20), (4, 12 << 20)]);
        map.partitions.iter_mut().for_each(|it| it.forget(it.on(|box_id| box_id.index() < 2)));
        let (blanks, small) = (crate::plan::refound::blanks(&map, |it| it.index() >= 2), BoxId(4));
        let held = map.replicas_on(small).count() + blanks.iter().filter(|it| it.to == small).count();
        let all = map.partitions.iter().flat_map(|it| it.replicas()).count() + blanks.len();
        assert!(!blanks.is_empty() && held <= all.div_ceil(17) + 1, "it has {held} of {all} replicas");
    }

    fn triples(map: &Map) -> BTreeSet<Vec<BoxId>> {
        map.partitions.iter().map(|it| it.replicas().map(|(_, site)| site.box_id).collect()).collect()
    }

    /// Adds a box for each letter, in the rack of that name, and makes every move that follows.
    fn grown(mut map: Map, racks: &str) -> Map {
        for rack in racks.chars() {
            let first = map.boxes[0].clone();
            map.boxes.push(first.map(|it| Member { rack: rack.into(), ..it }));
            while let Some(&Move { partition, position, to }) = moves(&map, |_| Presence::Here).first() {
                let partition = map.partition_mut(partition);
                let moved = Site { box_id: to, ..Site::default() };
                let site = |it| if it == position { moved } else { partition.site(it).unwrap() };
                *partition = Partition::new(Replica::POSITIONS.map(site));
            }
        }
        map
    }

    #[test]
    fn a_pool_that_grows_into_three_racks_has_no_two_copies_in_one() {
        for (first_rack, added) in [("a", "bbbccc"), ("", "aa")] {
            let mut map = new_map(&[(0, 1), (1, 1), (2, 1)]);
            map.boxes.iter_mut().flatten().for_each(|member| member.rack = first_rack.into());
            let map = grown(map, added);
            for triple in triples(&map) {
                let racks =
                    triple.iter().map(|&it| &map.member(it).unwrap().rack).filter(|it| !it.is_empty());
                assert_eq!(BTreeSet::from_iter(racks.clone()).len(), racks.count());
            }
        }
    }

    #[test]
    fn equal_boxes_are_each_in_one_triple() {
        for racks in [3, 6, 24] {
            let boxes: Vec<_> = (0..24).map(|index| (index % racks, 1)).collect();
            assert_eq!(triples(&new_map(&boxes)).len(), 8);
        }
    }

    #[test]
    fn uneven_racks_and_sizes_make_few_triples_and_none_has_a_rack_twice() {
        for count in 3..40 {
            for racks in 3..8 {
                let boxes: Vec<_> =
                    (0..count).map(|index| (index % racks, 1 + index as u64 * 7 % 5)).collect();
                let triples = triples(&new_map(&boxes));
                assert!(triples.len() <= count);
                for triple in triples {
                    assert_eq!(
                        BTreeSet::from_iter(triple.iter().map(|box_id| boxes[box_id.index()].0)).len(),
                        3
                    );
                }
            }
        }
    }
}
