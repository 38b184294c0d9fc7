//! Which boxes should be a box's [witnesses](protocol::witness). Pure functions of the map.

use std::collections::BTreeMap;

use layout::{BoxId, Map};
use protocol::{BoxSet, Witnesses};

/// How many witness-only boxes a pool of so many boxes needs, each in a rack of its own.
pub fn witness_boxes_needed(boxes: usize) -> usize {
    match boxes {
        ..=3 | 5 => 1,
        4 => 2,
        _ => 0,
    }
}

/// Whether some disk could be old unnoticed, or two data boxes or a rack could cost a box its witnesses.
pub fn lacks_witnesses(map: &Map) -> bool {
    let members = map.members_that(|_, member| !member.draining);
    members.iter().any(|box_id| {
        let list = choose(map, box_id, |_| true, |_| false);
        // Two of only three boxes leave no key with two replicas.
        let outlasts_two = list.len() == 5 || members.len() <= 3 || (list & members).len() <= 1;
        list.len() < 3 || !outlasts_two
    })
}

/// Whether a box's list is changing, or would be if no box were gone.
pub fn is_to_change(map: &Map, box_id: BoxId, witnesses: Witnesses) -> bool {
    !witnesses.is_settled() || choose(map, box_id, |_| true, |_| false) != witnesses.current()
}

/// The longest list of `eligible` boxes that the loss of no other rack leaves without a majority. It keeps the witnesses
/// that the box has, but for those that are `gone` or leaving.
pub fn choose(
    map: &Map,
    box_id: BoxId,
    eligible: impl Fn(BoxId) -> bool,
    gone: impl Fn(BoxId) -> bool,
) -> BoxSet {
    let Some(own) = map.member(box_id) else { return BoxSet::EMPTY };
    let members = map.members().map(|(id, it)| (id, &it.rack, it.draining));
    let witness_only = map.witness_boxes.iter().map(|(&id, it)| (id, &it.rack, it.draining));
    let is_candidate = |&(id, _, draining): &(BoxId, _, bool)| id != box_id && !draining && eligible(id);
    let mut candidates = Vec::from_iter(members.chain(witness_only).filter(is_candidate));
    // A rack may be one machine, which may go back with all its boxes.
    let is_near = |rack: &String| !rack.is_empty() && *rack == own.rack;
    candidates.sort_by_key(|&(id, rack, _)| {
        let is_new = !own.witnesses.current().contains(id);
        (gone(id), is_near(rack), is_new, map.member(id).is_some(), id.0.wrapping_sub(box_id.0))
    });
    let pick = |size: usize| {
        let mut taken = BTreeMap::new();
        let fits = |&&(_, rack, _): &&(BoxId, &String, bool)| {
            let count = taken.entry(rack.clone()).or_insert(0);
            *count += 1;
            rack.is_empty() || is_near(rack) || *count <= size / 2
        };
        BoxSet::from_iter(candidates.iter().filter(fits).take(size).map(|it| it.0))
    };
    [5, 3]
        .into_iter()
        .find_map(|size| Some(pick(size)).filter(|it| it.len() == size))
        .unwrap_or_else(|| pick(2))
}

/// The id of a new witness-only box. Members take theirs from the other end.
pub fn free_id(map: &Map) -> Option<BoxId> {
    BoxId::all().filter(|&id| map.addresses().all(|it| it.0 != id)).last()
}
