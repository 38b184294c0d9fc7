//! Which boxes should be a box's [witnesses](protocol::witness). Pure functions of the map.

use std::collections::BTreeMap;

use fabric::BootId;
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

/// The boxes of each rack, witness-only ones included. A box that names no rack has one to itself.
pub fn racks(map: &Map) -> Vec<BoxSet> {
    let members = map.members().map(|(box_id, it)| (box_id, &it.rack));
    let mut racks = BTreeMap::<_, BoxSet>::new();
    for (box_id, name) in members.chain(map.witness_boxes.iter().map(|(&box_id, it)| (box_id, &it.rack))) {
        let rack = racks.entry((name, name.is_empty().then_some(box_id))).or_default();
        *rack = rack.with(box_id);
    }
    racks.into_values().collect()
}

/// Whether some disk could be old unnoticed, or two data boxes or a rack could cost a box its witnesses. A member that is
/// not `present`, and whose replicas have been rebuilt elsewhere, is no longer counted on.
pub fn lacks_witnesses(map: &Map, present: BoxSet) -> bool {
    let lost =
        map.members_that(|box_id, _| !present.contains(box_id) && map.replicas_on(box_id).next().is_none());
    let (members, racks) = (map.members_that(|_, member| !member.draining).minus(lost), racks(map));
    members.iter().any(|box_id| {
        let list = choose(map, box_id, |it| !lost.contains(it), |_| false);
        // Two of only three boxes leave no key with two replicas.
        let outlasts_two = list.len() == 5 || members.len() <= 3 || (list & members).len() <= 1;
        let outlasts = |&rack: &BoxSet| {
            rack.contains(box_id)
                || members.minus(rack).len() < 2
                || Witnesses::of(list).can_note(list.minus(rack))
        };
        list.len() < 3 || !outlasts_two || !racks.iter().all(outlasts)
    })
}

/// Whether a box's list is changing, or would be if none of its witnesses were gone.
pub fn is_to_change(map: &Map, box_id: BoxId, present: BoxSet) -> bool {
    map.member(box_id).map(|member| member.witnesses).is_some_and(|witnesses| {
        !witnesses.is_settled() || revise(map, box_id, present, |_| false) != witnesses.current()
    })
}

/// The list that a box should have next. Only those that are `present` can be given notes, so any other would join it
/// as one that is gone.
pub fn revise(map: &Map, box_id: BoxId, present: BoxSet, gone: impl Fn(BoxId) -> bool) -> BoxSet {
    let current = map.member(box_id).map_or(BoxSet::EMPTY, |member| member.witnesses.current());
    let among = |present: BoxSet| {
        choose(map, box_id, |_| true, |it| !present.contains(it) && (gone(it) || !current.contains(it)))
    };
    // A longer list needs more answers, and its maps would hold up the first moves. So, as with votes, a newcomer must hold
    // something before a list grows by it.
    let newcomers = map.members_that(|it, member| !map.is_serving(it, BootId(member.boot))).minus(current);
    let (with_them, without) = (among(present), among(present.minus(newcomers)));
    // While a box that is leaving still has replicas, keys outlast two others. A shorter list might not.
    let holders = map.members_that(|it, member| member.draining && map.replicas_on(it).next().is_some());
    let can_stay = !(holders & current).is_empty() && !current.minus(present).iter().any(&gone);
    if with_them.len() < current.len() && can_stay {
        return current;
    }
    let only_grows = with_them.len() > current.len() && without.len() >= current.len();
    // It may never get a replica, so a list that needs it to outlast a rack does not wait.
    let outlasts =
        |rack: BoxSet| rack.contains(box_id) || Witnesses::of(without).can_note(without.minus(rack));
    if (only_grows || current.len() <= 2) && racks(map).into_iter().all(outlasts) {
        without
    } else {
        with_them
    }
}

/// The longest list of `eligible` boxes that the loss of no other rack leaves without a majority, or else the one that
/// comes nearest. It keeps the witnesses that the box has, but for those that are `gone` or leaving.
///
/// Two witnesses expose less than three, and nobody's death may cost that. So the last of three places stays with a box
/// that is gone.
pub fn choose(
    map: &Map,
    box_id: BoxId,
    eligible: impl Fn(BoxId) -> bool,
    gone: impl Fn(BoxId) -> bool,
) -> BoxSet {
    let Some(current) = map.member(box_id).map(|own| own.witnesses.current()) else { return BoxSet::EMPTY };
    let members = map.members_that(|_, member| !member.draining);
    let witness_only = map.witness_boxes.iter().filter(|it| !it.1.draining).map(|it| *it.0).collect();
    let mut candidates =
        Vec::from_iter((members | witness_only).without(box_id).iter().filter(|&it| eligible(it)));
    let leaving = current.minus(members | witness_only).iter().filter(|&it| eligible(it) && !gone(it));
    let leaving = BoxSet::from_iter(leaving) & map.addresses().map(|it| it.0).collect();
    let gone = BoxSet::from_iter(candidates.iter().copied().filter(|&it| gone(it)));
    let (near, far): (Vec<_>, Vec<_>) = racks(map).into_iter().partition(|rack| rack.contains(box_id));
    // A rack may be one machine, which may go back with all its boxes.
    candidates.sort_by_key(|&it| {
        let distance = it.0.wrapping_sub(box_id.0);
        (gone.contains(it), near[0].contains(it), !current.contains(it), members.contains(it), distance)
    });
    let living = &candidates[..candidates.len() - gone.len()];
    let spread = |among: &[BoxId], size: usize| {
        let fits =
            |list: BoxSet| list.len() <= size && far.iter().all(|&rack| (list & rack).len() <= size / 2);
        among.iter().fold(BoxSet::EMPTY, |list, &it| if fits(list.with(it)) { list.with(it) } else { list })
    };
    let can_spread = |among: &[BoxId], size: usize| spread(among, size).len() == size;
    // With fewer racks the loss of one costs keys their replicas, so a short list would gain nothing.
    let has_three_racks = far.iter().filter(|&&rack| !(rack & members).is_empty()).count() >= 2;
    let may_have_two = has_three_racks && (current.len() <= 2 || !can_spread(&candidates, 3));
    let awaited = gone.minus(current);
    let size = match [5, 3].into_iter().find(|&size| can_spread(living, size)) {
        Some(size) => size,
        None if may_have_two && can_spread(&candidates, 2) => 2,
        None if living.len() >= 5 => 5,
        // A drain does not wait for a member that is out.
        None => living.len().max(current.len()).min(candidates.len() - (awaited & members).len()).clamp(2, 3),
    };
    // One that is leaving has a note, so it waits for a successor that has none.
    let stand_ins = leaving.iter().take(awaited.len());
    let rest = living.iter().copied().chain((gone & current).iter()).chain(stand_ins).chain(awaited.iter());
    rest.fold(spread(living, size), |list, it| if list.len() < size { list.with(it) } else { list })
}

/// The id of a new witness-only box. Members take theirs from the other end.
pub fn free_id(map: &Map) -> Option<BoxId> {
    BoxId::all().filter(|&id| map.addresses().all(|it| it.0 != id)).last()
}
