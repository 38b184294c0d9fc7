//! Which boxes should be a box's [witnesses](protocol::witness). Pure functions of the map.
//!
//! The invariant: **the racks decide the shape of a list, and no absence weakens it.** As far as the pool's boxes allow, a list has
//!
//! - at least three witnesses;
//! - no more than half of the seats in any other rack, so that it outlasts that rack once its own absentees are back;
//! - three outside the box's own rack, for that may be one machine, which goes back to an image with all its boxes.
//!
//! A box that is alone in one of three racks has no such list of three or five. It gets **four seats**, two in each other rack,
//! and a rack of one box fills both. Either rack can then take a note, and one dead box of a larger rack leaves a check enough.
//!
//! A box that is gone gives up its place only if the list keeps that shape without it.

use std::collections::BTreeMap;

use fabric::BootId;
use layout::{BoxId, Map};
use protocol::{BoxSet, List};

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

/// The other racks than the box's own.
fn other_racks(map: &Map, box_id: BoxId) -> Vec<BoxSet> {
    racks(map).into_iter().filter(|rack| !rack.contains(box_id)).collect()
}

/// The witness-only boxes that are not leaving.
fn witness_only(map: &Map) -> BoxSet {
    map.witness_boxes.iter().filter(|it| !it.1.draining).map(|it| *it.0).collect()
}

fn outlasts(list: List, lost: BoxSet) -> bool {
    list.can_note(list.boxes().minus(lost))
}

/// Gives a box's witnesses their seats. Where three are in the two other racks with replicas, the lone one gets two.
fn seat(map: &Map, box_id: BoxId, boxes: BoxSet) -> List {
    let members = map.members_that(|_, _| true);
    let racks = other_racks(map, box_id).into_iter().filter(|&rack| !(rack & members).is_empty());
    let mut shares = Vec::from_iter(racks.map(|rack| rack & boxes).filter(|share| !share.is_empty()));
    shares.sort_by_key(|share| share.len());
    match shares[..] {
        [lone, pair] if boxes.len() == 3 && pair.len() == 2 => lone.iter().fold(boxes.into(), List::doubling),
        _ => boxes.into(),
    }
}

/// Whether some disk could be old unnoticed, or two data boxes or a rack could cost a box that restarts its witnesses. A member that is
/// not `present`, and whose replicas have been rebuilt elsewhere, is no longer counted on.
pub fn lacks_witnesses(map: &Map, present: BoxSet) -> bool {
    let lost =
        map.members_that(|box_id, _| !present.contains(box_id) && map.replicas_on(box_id).next().is_none());
    let members = map.members_that(|_, member| !member.draining).minus(lost);
    map.members().filter(|it| members.contains(it.0)).any(|(box_id, member)| {
        let unlisted = lost.minus(member.witnesses.current().boxes());
        let list = choose(map, box_id, |it| !unlisted.contains(it), |it| lost.contains(it));
        // Two of only three boxes leave no key with two replicas.
        let boxes = (list.boxes() & members).iter().take(members.len().saturating_sub(2).min(2)).collect();
        let racks = other_racks(map, box_id).into_iter().filter(|&rack| members.minus(rack).len() >= 2);
        let can_pass_without = |more| list.can_expose(list.boxes().minus(lost | more));
        list.boxes().len() < 3 || !racks.chain([boxes]).all(can_pass_without)
    })
}

/// Whether a box's list is changing, or would be if none of its witnesses were gone.
pub fn is_to_change(map: &Map, box_id: BoxId, present: BoxSet) -> bool {
    map.member(box_id).map(|member| member.witnesses).is_some_and(|witnesses| {
        !witnesses.is_settled() || revise(map, box_id, present, |_| false) != witnesses.current()
    })
}

/// The list that a box should have next. Only those that are `present` can be given notes, so no other joins it if that
/// can be helped.
pub fn revise(map: &Map, box_id: BoxId, present: BoxSet, gone: impl Fn(BoxId) -> bool) -> List {
    let list = map.member(box_id).map(|member| member.witnesses.current()).unwrap_or_default();
    let current = list.boxes();
    let is_useless = |it| !present.contains(it) && (gone(it) || !current.contains(it));
    let among = |boxes: BoxSet| choose(map, box_id, |it| (boxes | current).contains(it), is_useless);
    // A longer list needs more answers, and its maps would hold up the first moves. So, as with votes, a newcomer must hold
    // something before a list grows by it.
    let newcomers = map.members_that(|it, member| !map.is_serving(it, BootId(member.boot)));
    let (with_them, without) = (among(present), among(present.minus(newcomers)));
    let len = with_them.boxes().len();
    // While a box that is leaving still has replicas, keys outlast two others. A shorter list might not.
    let holders = map.members_that(|it, member| member.draining && map.replicas_on(it).next().is_some());
    let can_stay = !(holders & current).is_empty() && !current.iter().any(is_useless);
    if len < current.len() && can_stay {
        return list;
    }
    // Two witnesses expose less than three. So a drain gives the third place to a witness-only box though that is out. It
    // has no note, so the drain waits for as long as it may soon be back.
    if len < current.len().min(3) {
        let successors = witness_only(map).minus(present | current).iter();
        let mut lists = successors.map(|it| (it, among(present.with(it))));
        if let Some((successor, with_it)) = lists.find(|it| it.1.boxes().len() >= 3) {
            return if gone(successor) { with_it } else { list };
        }
    }
    // Three seats in place of four outlast fewer losses, if one of them is a newcomer's that dies.
    let needs_more = len > current.len() || list.seats() == 4;
    let is_as_good = without.boxes().len() >= current.len() && !without.boxes().iter().any(is_useless);
    // It may never get a replica, so a list that needs it to outlast a rack does not wait.
    let can_wait = other_racks(map, box_id).into_iter().all(|rack| outlasts(without, rack));
    if ((needs_more && is_as_good) || current.len() <= 2) && can_wait { without } else { with_them }
}

/// The list for a new series that must do with the boxes that are `present`. If all of those are leaving, it has them.
pub fn begin_among(map: &Map, box_id: BoxId, present: BoxSet) -> List {
    let staying = choose(map, box_id, |it| present.contains(it), |_| false);
    let others = map.addresses().map(|it| it.0).filter(|&it| it != box_id && present.contains(it));
    if staying.boxes().is_empty() { seat(map, box_id, others.take(3).collect()) } else { staying }
}

/// The best list of `eligible` boxes. It keeps the witnesses that the box has, but for those that are leaving, and those
/// that are `gone` and can be spared.
pub fn choose(
    map: &Map,
    box_id: BoxId,
    eligible: impl Fn(BoxId) -> bool,
    gone: impl Fn(BoxId) -> bool,
) -> List {
    let Some(list) = map.member(box_id).map(|own| own.witnesses.current()) else { return List::default() };
    let current = list.boxes();
    let members = map.members_that(|it, member| !member.draining && eligible(it));
    let all =
        BoxSet::from_iter((members | witness_only(map)).without(box_id).iter().filter(|&it| eligible(it)));
    let gone = BoxSet::from_iter((all | current).iter().filter(|&it| gone(it)));
    if !outlasts(list, gone) {
        // A change needs most of the former list.
        return list;
    }
    let racks = other_racks(map, box_id);
    let outside = racks.iter().fold(BoxSet::EMPTY, |boxes, &rack| boxes | rack);
    let mut order = Vec::from_iter(all.iter());
    order.sort_by_key(|&it| {
        (!outside.contains(it), !current.contains(it), members.contains(it), it.0.wrapping_sub(box_id.0))
    });
    // With fewer racks the loss of one costs keys their replicas, so a short list would gain nothing.
    let has_three_racks = racks.iter().filter(|&&rack| !(rack & members).is_empty()).count() >= 2;
    let candidates = Candidates { order, racks, outside };
    let shape = candidates.shape(has_three_racks);
    let fill = |shape| seat(map, box_id, candidates.fill(shape, gone));
    let (long, short) = (fill(shape), fill(Shape { len: shape.len.min(3), ..shape }));
    let is_enough = short.boxes().minus(gone).len() == 3;
    if is_enough && candidates.fatal_losses(short, gone) < candidates.fatal_losses(long, gone) {
        short
    } else if outlasts(long, gone) {
        long
    } else {
        // Only a drain leaves so few, and that must end.
        fill(Shape { len: 3, is_spread: false, outsiders_min: 0 })
    }
}

/// What the racks allow a list to be, whoever is out.
#[derive(Clone, Copy)]
struct Shape {
    /// A list of four seats has fewer boxes if a rack has only one.
    len: usize,
    /// No other rack than the box's own has more than half of it.
    is_spread: bool,
    /// So many are not in the box's own rack.
    outsiders_min: usize,
}

/// The boxes that may be one box's witnesses.
struct Candidates {
    /// The best first.
    order: Vec<BoxId>,
    /// All but the box's own.
    racks: Vec<BoxSet>,
    /// The boxes of those racks.
    outside: BoxSet,
}

impl Candidates {
    /// Five or three if they can be spread. Otherwise four seats, or without three racks the longest list.
    fn shape(&self, has_three_racks: bool) -> Shape {
        let spread = |len| Shape { len, is_spread: true, outsiders_min: 0 };
        let longest = if self.order.len() >= 5 { 5 } else { self.order.len().min(3) };
        let last_resort =
            if has_three_racks { spread(4) } else { Shape { is_spread: false, ..spread(longest) } };
        let is_filled = |&shape: &Shape| self.fill(shape, BoxSet::EMPTY).len() == shape.len;
        let shape = [5, 3].map(spread).into_iter().find(is_filled).unwrap_or(last_resort);
        Shape { outsiders_min: (self.fill(shape, BoxSet::EMPTY) & self.outside).len().min(3), ..shape }
    }

    /// The list of that shape with the fewest that are `gone`. It is too short if there is none.
    fn fill(&self, shape: Shape, gone: BoxSet) -> BoxSet {
        let fits = |list: BoxSet| {
            list.len() <= shape.len
                && list.minus(self.outside).len() + shape.outsiders_min <= shape.len
                && (!shape.is_spread || self.racks.iter().all(|&rack| (list & rack).len() <= shape.len / 2))
        };
        let (dead, living): (Vec<_>, Vec<_>) = self.order.iter().partition(|&&it| gone.contains(it));
        let add = |list: BoxSet, it| if fits(list.with(it)) { list.with(it) } else { list };
        living.into_iter().chain(dead).fold(BoxSet::EMPTY, add)
    }

    /// How many boxes and racks there are whose loss would leave too little of a list.
    fn fatal_losses(&self, list: List, gone: BoxSet) -> usize {
        let boxes = self.order.iter().map(|&it| BoxSet::EMPTY.with(it));
        boxes.chain(self.racks.iter().copied()).filter(|&lost| !outlasts(list, gone | lost)).count()
    }
}

/// The id of a new witness-only box. Members take theirs from the other end.
pub fn free_id(map: &Map) -> Option<BoxId> {
    BoxId::all().filter(|&id| map.addresses().all(|it| it.0 != id)).last()
}

#[cfg(test)]
mod tests;
