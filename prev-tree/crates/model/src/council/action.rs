//! What leaders do, and what happens to boxes.

use protocol::{Ballot, BoxId, BoxSet, Census, Term, Voters, Welcome};

use super::suites::{Changes, Config, OldRule, Wrong};
use super::world::{
    Admission, Contents, LEADERS, Label, Leader, LeaderId, Machine, Map, Notes, Session, Violation,
};
use super::world::{World, first_boxes};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// A new leader takes this place, opens sessions on these boxes, and finds that their labels are enough.
    Elect(LeaderId, BoxSet, Notes),
    /// It writes its term and its map on a label, and secures that.
    Write(LeaderId, BoxId),
    /// The same, but the disk has not passed, or too few witnesses take the note.
    WriteUnsecured(LeaderId, BoxId),
    /// It opens a session on a box where it has none.
    Reconnect(LeaderId, BoxId, Notes),
    Propose(LeaderId, Change),
    Format(LeaderId, BoxId),
    Restart(BoxId),
    PowerLoss,
    /// The box restarts on an empty disk, and its own is gone.
    LoseDisk(BoxId),
    LoseLabel(BoxId),
    LoseNotch(BoxId),
    /// A wrong disk is made ready for the box. An image is of its disk as it is now.
    Prepare(BoxId),
    /// The box restarts on its other disk.
    SwapDisk(BoxId),
    /// The box goes to its other disk without a restart, as a machine does that is put back to a snapshot.
    Revert(BoxId),
}

/// How a map differs from the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    Nothing,
    /// Gives up the replicas of a box that is not believed, so that it can be formatted.
    GiveUp(BoxId),
    Add(BoxId),
    /// A member that had no active replica has caught up.
    Activate(BoxId),
    /// The last replica has left a box.
    Drain(BoxId),
    Voters(Voters),
    Remove(BoxId),
}

pub fn offer_all(world: &World, config: &Config, actions: &mut Vec<Action>) {
    let budget = world.budget;
    let boxes = first_boxes(config.boxes);
    for id in (0..LEADERS as u8).filter(|&id| world.leaders[usize::from(id)].is_some()) {
        offer_leading(world, config, id, actions);
    }
    if budget.elections > 0 {
        // With no place free, either leader may die.
        let free = (0..LEADERS as u8).find(|&id| world.leaders[usize::from(id)].is_none());
        for bits in 1..1 << config.boxes {
            let reached: BoxSet = boxes.iter().filter(|it| bits >> it.0 & 1 == 1).collect();
            for notes in world.notes_on(reached) {
                let count = |map| world.count(world.map(map), reached, notes, config);
                if world.newest(reached).and_then(count).is_some() {
                    let places = (0..LEADERS as u8).filter(|&id| free.is_none_or(|free| free == id));
                    actions.extend(places.map(|id| Action::Elect(id, reached, notes)));
                }
            }
        }
    }
    let has_spare = |box_id: BoxId| world.boxes[box_id.index()].spare.is_some();
    for box_id in boxes.iter().filter(|&it| world.disk(it) != Contents::default() || has_spare(it)) {
        let faults = [
            (budget.restarts > 0, Action::Restart(box_id)),
            (budget.lost_disks > 0, Action::LoseDisk(box_id)),
            (budget.lost_labels > 0, Action::LoseLabel(box_id)),
            (budget.lost_labels > 0, Action::LoseNotch(box_id)),
            (budget.swaps > 0 && has_spare(box_id), Action::SwapDisk(box_id)),
            (budget.swaps > 0 && has_spare(box_id) && config.wrong != Wrong::Empty, Action::Revert(box_id)),
            // The boxes of a new pool are alike, but for the last.
            (budget.swaps > 0 && box_id == BoxId(0) && !has_spare(box_id), Action::Prepare(box_id)),
        ];
        actions.extend(faults.into_iter().filter(|it| it.0).map(|it| it.1));
    }
    actions.extend((budget.power_losses > 0).then_some(Action::PowerLoss));
}

fn offer_leading(world: &World, config: &Config, id: LeaderId, actions: &mut Vec<Action>) {
    let leader = world.leader(id);
    let map = world.map(leader.map);
    let has_own_map = map.ballot.term == leader.term;
    let label = Label { promised: leader.term, map: leader.map, is_of_this_boot: true };
    // It confirms its term only between two maps.
    let is_confirmed =
        has_own_map && leader.taken_by.is_none() && world.is_majority(map, world.seated(id), config);
    for box_id in map.members.iter() {
        let Machine { disk, spare, .. } = world.boxes[box_id.index()];
        let is_written = match world.admission(id, box_id) {
            Some(Admission::Seated) => disk.label != Some(label),
            Some(Admission::Believed) => true,
            Some(Admission::Uncounted) => has_own_map,
            Some(Admission::ToBeFormatted) if is_confirmed => {
                actions.push(Action::Format(id, box_id));
                false
            }
            None if has_own_map && world.budget.reconnections > 0 => {
                let promised = disk.label.map_or(Term::default(), |label| label.promised);
                let may_go_on =
                    |&notes: &Notes| match world.judge(map, box_id, notes).welcome(promised, leader.term) {
                        Welcome::AtOnce => true,
                        Welcome::AfterConfirming => is_confirmed,
                        Welcome::Resign => false,
                    };
                let cases = world.notes_on(BoxSet::EMPTY.with(box_id)).filter(may_go_on);
                actions.extend(cases.map(|notes| Action::Reconnect(id, box_id, notes)));
                false
            }
            _ => false,
        };
        if is_written {
            let may_mislead =
                spare.is_some_and(|it| it.series.is_some() && !it.is_exposed && world.budget.swaps > 0);
            actions.extend((!disk.is_exposed).then_some(Action::Write(id, box_id)));
            actions.extend((disk.is_exposed || may_mislead).then_some(Action::WriteUnsecured(id, box_id)));
        }
    }
    if leader.taken_by.is_none() && world.budget.maps > 0 {
        let changes = changes(world, config, id, is_confirmed);
        actions.extend(changes.into_iter().map(|change| Action::Propose(id, change)));
    }
}

fn changes(world: &World, config: &Config, id: LeaderId, is_confirmed: bool) -> Vec<Change> {
    let leader = world.leader(id);
    let map = world.map(leader.map);
    // Where the voters may change, a map that changes nothing adds little, unless it is a term's first.
    let is_wanted = config.changes == Changes::Nothing || map.ballot.term != leader.term;
    let mut changes = Vec::from_iter(is_wanted.then_some(Change::Nothing));
    let is_unbelieved = |&box_id: &BoxId| world.admission(id, box_id) == Some(Admission::Unbelieved);
    changes.extend(map.members.iter().filter(is_unbelieved).map(Change::GiveUp));
    if config.changes == Changes::Nothing {
        return changes;
    }
    let serving = world.seated(id);
    // Any one box may be drained, or be out for long. A box that has been drained stays so.
    let drained = first_boxes(config.members).minus(map.holding);
    let apart = map.members.minus(first_boxes(config.in_one_rack)).iter().map(|it| BoxSet::EMPTY.with(it));
    let racks = &Vec::from_iter(apart.chain([first_boxes(config.in_one_rack)]));
    for leaving in map.members.iter().map(|it| drained.with(it)).chain([drained]) {
        let voters = map.voters.next(
            map.ballot,
            leader.term,
            Census { serving, holding: map.holding, leaving, racks },
        );
        if voters != map.voters && !changes.contains(&Change::Voters(voters)) {
            changes.push(Change::Voters(voters));
        }
    }
    if is_confirmed && config.changes == Changes::VotersAndMembers {
        let is_new = |&it: &BoxId| world.maps.iter().all(|map| !map.members.contains(it));
        changes.extend(first_boxes(config.boxes).iter().find(is_new).map(Change::Add));
        changes.extend(serving.minus(map.holding).minus(drained).iter().map(Change::Activate));
        changes.extend(
            (map.holding.len() > 3 && map.holding.contains(BoxId(0))).then_some(Change::Drain(BoxId(0))),
        );
        changes.extend((map.members & drained).minus(map.voters.all()).iter().map(Change::Remove));
    }
    changes
}

/// A search from the start would need three elections and four maps to get much beyond this, and is too large.
pub fn leave_rival_maps(world: &mut World, config: &Config) {
    let is_without_box_2 = |voters: Voters| !voters.lists()[0].contains(BoxId(2));
    let moves: [&dyn Fn(Action) -> bool; 7] = [
        &|it| matches!(it, Action::Propose(0, Change::Voters(voters)) if is_without_box_2(voters)),
        &|it| it == Action::Write(0, BoxId(0)),
        &|it| it == Action::Elect(1, BoxSet::from_iter([BoxId(1), BoxId(2)]), Notes::Enough),
        &|it| it == Action::Write(1, BoxId(1)),
        &|it| it == Action::Write(1, BoxId(2)),
        &|it| it == Action::Propose(1, Change::Nothing),
        &|it| it == Action::Write(1, BoxId(2)),
    ];
    for is_next in moves {
        let mut offered = Vec::new();
        offer_all(world, config, &mut offered);
        // A planted bug may take a move away, and is not caught by that.
        let Some(action) = offered.into_iter().find(|&it| is_next(it)) else { return };
        apply(world, action, config);
        world.tidy();
    }
}

pub fn apply(world: &mut World, action: Action, config: &Config) {
    match action {
        Action::Elect(id, reached, notes) => elect(world, id, reached, notes, config),
        Action::Write(id, box_id) => {
            let Machine { disk, spare, .. } = &mut world.boxes[box_id.index()];
            // A first notch is lower than any other.
            let same_series = spare.iter_mut().filter(|it| it.series.is_some() && it.series == disk.series);
            same_series.for_each(|it| it.is_exposed = true);
            write(world, id, box_id, BoxSet::EMPTY, config);
        }
        Action::WriteUnsecured(id, box_id) => write(world, id, box_id, BoxSet::EMPTY.with(box_id), config),
        Action::Reconnect(id, box_id, notes) => {
            world.budget.reconnections -= 1;
            let leader = world.leaders[usize::from(id)].as_mut().expect("it has been elected");
            if leader.taken_by.is_some() {
                leader.late = leader.late.with(box_id);
            }
            let disk = world.judge(world.map(world.leader(id).map), box_id, notes);
            let is_believed = disk.is_believed() || config.old_rule == Some(OldRule::WrongDiskVotes);
            open(world, id, box_id, if is_believed { Admission::Believed } else { Admission::Unbelieved });
        }
        Action::Propose(id, change) => propose(world, id, change),
        Action::Format(id, box_id) => {
            let disk = &mut world.boxes[box_id.index()].disk;
            (disk.series, disk.is_exposed) = (None, false);
            open(world, id, box_id, Admission::Believed);
        }
        Action::Restart(box_id) => {
            world.budget.restarts -= 1;
            restart(world, box_id);
        }
        Action::PowerLoss => {
            world.budget.power_losses -= 1;
            first_boxes(config.boxes).iter().for_each(|box_id| restart(world, box_id));
        }
        Action::LoseDisk(box_id) => {
            world.budget.lost_disks -= 1;
            restart_on(world, box_id, Contents::default());
        }
        Action::LoseLabel(box_id) => {
            world.budget.lost_labels -= 1;
            restart_on(world, box_id, Contents { label: None, ..world.disk(box_id) });
        }
        Action::LoseNotch(box_id) => {
            world.budget.lost_labels -= 1;
            restart_on(world, box_id, Contents { series: None, ..world.disk(box_id) });
        }
        Action::Prepare(box_id) => {
            world.boxes[box_id.index()].spare = Some(match config.wrong {
                Wrong::Empty => Contents::default(),
                Wrong::OldImage => Contents { is_exposed: true, ..world.disk(box_id) },
                Wrong::AnyImage => world.disk(box_id),
            });
        }
        Action::SwapDisk(box_id) => {
            swap_disk(world, box_id);
            restart(world, box_id);
        }
        Action::Revert(box_id) => swap_disk(world, box_id),
    }
}

fn open(world: &mut World, leader: LeaderId, box_id: BoxId, admission: Admission) {
    world.boxes[box_id.index()].session = Some(Session { leader, admission });
}

fn restart(world: &mut World, box_id: BoxId) {
    let machine = &mut world.boxes[box_id.index()];
    machine.session = None;
    let labels = machine.spare.iter_mut().chain([&mut machine.disk]).flat_map(|disk| &mut disk.label);
    labels.for_each(|label| label.is_of_this_boot = false);
}

fn swap_disk(world: &mut World, box_id: BoxId) {
    world.budget.swaps -= 1;
    world.hurt = world.hurt.with(box_id);
    let machine = &mut world.boxes[box_id.index()];
    machine.disk = machine.spare.replace(machine.disk).expect("it was offered");
    machine.session = None;
}

fn restart_on(world: &mut World, box_id: BoxId, disk: Contents) {
    world.hurt = world.hurt.with(box_id);
    world.boxes[box_id.index()].disk = disk;
    restart(world, box_id);
}

fn elect(world: &mut World, id: LeaderId, reached: BoxSet, notes: Notes, config: &Config) {
    world.budget.elections -= 1;
    let newest = world.newest(reached).expect("it was offered");
    let map = *world.map(newest);
    let counted = world.count(&map, reached, notes, config).expect("it was offered");
    let promised = (reached & map.members).iter().filter_map(|it| world.disk(it).label).map(|it| it.promised);
    let term = Term::after(promised.chain([map.ballot.term]));
    for (box_id, machine) in BoxId::all().zip(&mut world.boxes) {
        machine.session.take_if(|session| session.leader == id || reached.contains(box_id));
    }
    for box_id in (reached & map.members).iter() {
        let is_believed = world.judge(&map, box_id, notes).is_believed()
            || config.old_rule == Some(OldRule::WrongDiskVotes);
        let admission = match (counted.contains(box_id), is_believed) {
            (true, _) => Admission::Believed,
            (false, true) => Admission::Uncounted,
            (false, false) => Admission::Unbelieved,
        };
        open(world, id, box_id, admission);
    }
    world.leaders[usize::from(id)] = Some(Leader::writing(term, newest));
}

fn write(world: &mut World, id: LeaderId, box_id: BoxId, unsecured: BoxSet, config: &Config) {
    let mut leader = world.leader(id);
    let map = *world.map(leader.map);
    let disk = &mut world.boxes[box_id.index()].disk;
    disk.label = Some(Label { promised: leader.term, map: leader.map, is_of_this_boot: true });
    // A box that has been formatted gets its notch once it has its label.
    disk.series.get_or_insert(map.series[box_id.index()]);
    open(world, id, box_id, Admission::Seated);
    leader.taken_by =
        leader.taken_by.map(|boxes| if leader.late.contains(box_id) { boxes } else { boxes.with(box_id) });
    let unsecured = leader.unsecured | unsecured;
    let has_majority =
        leader.taken_by.take_if(|boxes| world.is_firm(&map, *boxes, unsecured, config)).is_some();
    leader.unsecured = unsecured & leader.taken_by.unwrap_or_default();
    if has_majority && map.ballot.term == leader.term {
        world.agree(leader.map);
    }
    world.leaders[usize::from(id)] = Some(leader);
}

fn propose(world: &mut World, id: LeaderId, change: Change) {
    world.budget.maps -= 1;
    let leader = world.leader(id);
    let before = *world.map(leader.map);
    let ballot = Ballot { term: leader.term, version: before.ballot.version + 1 };
    let mut map = Map { ballot, parent: leader.map, ..before };
    let map_id = world.maps.len() as u8;
    match change {
        Change::Nothing => {}
        Change::GiveUp(box_id) => {
            map.holding = map.holding.without(box_id);
            map.series[box_id.index()] = map_id;
            open(world, id, box_id, Admission::ToBeFormatted);
        }
        Change::Add(box_id) => {
            map.members = map.members.with(box_id);
            map.series[box_id.index()] = map_id;
            let label = Label { promised: leader.term, map: leader.map, is_of_this_boot: true };
            world.boxes[box_id.index()].disk =
                Contents { label: Some(label), series: Some(map_id), is_exposed: false };
            open(world, id, box_id, Admission::Seated);
        }
        Change::Activate(box_id) => map.holding = map.holding.with(box_id),
        Change::Drain(box_id) => map.holding = map.holding.without(box_id),
        Change::Voters(voters) => map.voters = voters,
        Change::Remove(box_id) => map.members = map.members.without(box_id),
    }
    if world.maps.iter().any(|other| other.ballot == ballot) {
        world.broken = Some(Violation::BallotGivenTwice);
    }
    world.leaders[usize::from(id)] = Some(Leader::writing(leader.term, map_id));
    world.maps.push(map);
}
