//! Changes of the map, and the faults that cause them. The map is one linearizable register.
//!
//! A fault and the map that notices it happen at once here. In between, the box only seems dead, and every step
//! may ignore a box anyway.

use protocol::{Answer, Belief, Generation, OwnDisk, PerReplica, Rank, Replica, ReplicaSet, Ruling};

use crate::config::Config;
use crate::coverage::{Branch, Coverage};
use crate::hearing::remains;
use crate::ledger::{StateId, StateSet, Violation};
use crate::map::{DiskId, Held, Map};
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    /// The box loses power, and comes back with all that was flushed.
    Restart(Replica),
    /// The box comes back with a state that the replica once held.
    OldDisk(Replica, StateId),
    /// All boxes lose power, and one map lets them all in again.
    PowerLoss,
    /// The replica's disk is empty or its box is out. Steps of older maps may still reach it.
    GiveUp(Replica),
    /// Some step has found the replica damaged, and quarantines it so that it can be repaired.
    Quarantine(Replica, Option<Rank>),
    BeginMove(Replica),
    BeginRetirement(Replica),
    AbandonRetirement,
    EndRetirement,
    /// A server that has the map with this index gets a veto, or finds one, and does without the incoming replica.
    Veto(usize),
    RepeatPass,
    BeginGeneration,
    /// Grace, begun under a map of this generation, ends on the replica's box.
    Fence(Replica, Generation),
    Activate(Replica),
    /// The other two positions are believed on their checks, because this one stays out.
    BelieveWithout(Replica),
}

/// Everything that can happen to the map now.
pub fn changes(world: &World, config: &Config, offer: &mut impl FnMut(Change)) {
    let (map, budget) = (world.newest(), world.budget);
    let membership = map.membership;
    for replica in membership.members().iter() {
        let disk = world.disks[map.disk(replica)];
        if budget.restarts > 0 {
            offer(Change::Restart(replica));
        }
        if budget.old_disks > 0 && others_remember(world, config, replica) {
            let differs = |&image: &StateId| image != disk.state || disk.quarantined.is_some();
            disk.images.iter().filter(differs).for_each(|image| offer(Change::OldDisk(replica, image)));
        }
        if disk.flaky && disk.quarantined.is_none() && !config.has_only_flips() {
            for remains in remains(world, world.vote(map.disk(replica)), config) {
                offer(Change::Quarantine(replica, Answer::Damaged(remains).shown_rank()));
            }
        }
        if budget.give_ups > 0 && membership.can_spare(replica, ReplicaSet::ALL) {
            offer(Change::GiveUp(replica));
        }
        for generation in (1..=membership.generation().0).map(Generation) {
            if !membership.fenced_at(generation).contains(replica) {
                offer(Change::Fence(replica, generation));
            }
        }
        let is_vetoed = replica == Replica::Incoming && map.ruling == Some(Ruling::Veto);
        if world.caught_up[replica].is_some() && !is_vetoed {
            offer(Change::Activate(replica));
        }
    }
    for third in Replica::POSITIONS.into_iter().filter(|_| budget.beliefs > 0) {
        if belief(world, third).is_some() {
            offer(Change::BelieveWithout(third));
        }
    }
    if budget.power_losses > 0 {
        offer(Change::PowerLoss);
    }
    if budget.moves > 0 && membership.moving().is_none() {
        Replica::POSITIONS.into_iter().for_each(|position| offer(Change::BeginMove(position)));
    }
    if budget.retirements > 0 && membership.can_retire() {
        Replica::POSITIONS.into_iter().for_each(|position| offer(Change::BeginRetirement(position)));
    }
    if budget.give_ups > 0 && membership.retiring().is_some() {
        offer(Change::AbandonRetirement);
    }
    if world.level.is_some() && map.ruling != Some(Ruling::Veto) {
        offer(Change::EndRetirement);
    }
    for (index, map) in world.maps.iter().enumerate().filter(|_| budget.vetoes > 0) {
        if map.membership.pass().is_some()
            && map.ruling != Some(Ruling::Consent)
            && Ruling::stands_on(map.reachable())
        {
            offer(Change::Veto(index));
        }
    }
    if budget.passes > 0 && membership.pass().is_some() && map.ruling == Some(Ruling::Veto) {
        offer(Change::RepeatPass);
    }
    if budget.generations > 0 {
        offer(Change::BeginGeneration);
    }
}

fn belief(world: &World, third: Replica) -> Option<Belief> {
    let map = world.newest();
    let passed = ReplicaSet::of(|it| map.disks[it].is_some_and(|disk| !world.disks[disk].is_exposed()));
    Belief::shown_by(&map.membership, ReplicaSet::ALL.without(third), passed)
}

/// Whether an image lacks nothing that was answered with the help of its disk, but for what both others have.
fn lacks_nothing_secured(world: &World, disk: DiskId, image: StateId) -> bool {
    let ledger = &world.ledger;
    let is_lost =
        |&state: &StateId| ledger.descends(world.disks[disk].state, state) && !ledger.descends(image, state);
    let mut answered = ledger.states().filter(is_lost).filter(|&it| ledger.descends(ledger.committed(), it));
    answered.all(|state| world.holders(state) == 3)
}

/// The protocol's assumption: at most one replica has forgotten something and not caught up.
fn others_remember(world: &World, config: &Config, replica: Replica) -> bool {
    let map = world.newest();
    let disks = |set: ReplicaSet| set.iter().map(|member| world.disks[map.disk(member)]);
    let members = map.membership.members();
    // A disk is believed beside damage, so there the damage must not hide a forgetful replica: one that is
    // rebuilt from nothing, or one that was itself passed on its own word.
    let is_lost = Replica::POSITIONS.into_iter().any(|position| !members.contains(position));
    let may_hide = is_lost || disks(members).any(|disk| disk.quarantined.is_some());
    let is_misled = config.own_disk == OwnDisk::Believed && may_hide;
    !is_misled && !disks(members.without(replica)).any(|disk| disk.forgot)
}

pub fn apply(world: &mut World, change: Change, config: &Config, coverage: &Coverage) {
    let mut map = Map { held: PerReplica::default(), ..world.newest() };
    let pass = map.membership.pass();
    match change {
        Change::Restart(replica) => {
            world.budget.restarts -= 1;
            restart(world, &mut map, replica);
        }
        Change::OldDisk(replica, image) => {
            world.budget.old_disks -= 1;
            let disk = map.disk(replica);
            world.disks[disk].is_unnoticed = config.has_witnesses
                && !world.disks[disk].is_exposed()
                && lacks_nothing_secured(world, disk, image);
            world.roll_back(disk, image);
            restart(world, &mut map, replica);
        }
        Change::PowerLoss => {
            world.budget.power_losses -= 1;
            map.membership.members().iter().for_each(|replica| restart(world, &mut map, replica));
        }
        Change::GiveUp(replica) => {
            world.budget.give_ups -= 1;
            world.has_retired = false;
            map.membership.give_up(replica);
            map.disks[replica] = None;
            if replica != Replica::Incoming && !may_have_committed(world, &map) {
                world.violate(Violation::LastCopyGivenUp);
            }
        }
        Change::Quarantine(replica, trace) => return world.quarantine(map.disk(replica), trace),
        Change::BeginMove(position) => {
            world.budget.moves -= 1;
            map.membership.begin_move(position);
            let incoming = Replica::POSITIONS.len() + usize::from(world.budget.moves);
            map.disks[Replica::Incoming] = Some(incoming);
            if config.foreign_images {
                let retired = (0..world.disks.len()).filter(|&disk| map.replicas_on(disk).is_empty());
                let images = retired.map(|disk| world.disks[disk].images);
                world.disks[incoming].images = images.fold(StateSet::default(), StateSet::union);
            }
        }
        Change::BeginRetirement(position) => {
            world.budget.retirements -= 1;
            map.membership.begin_retirement(position);
        }
        Change::AbandonRetirement => {
            world.budget.give_ups -= 1;
            map.membership.give_up(Replica::Incoming);
        }
        Change::EndRetirement => {
            coverage.note(Branch::RetirementEnds);
            let (proof, replica) = world.level.zip(map.membership.retiring()).expect("it was offered");
            assert!(proof.end(&mut map.membership), "proofs that no longer hold have been dropped");
            rule(world, pass, Ruling::Consent);
            (map.disks[replica], world.has_retired) = (None, true);
        }
        Change::Veto(index) => {
            world.budget.vetoes -= 1;
            let mut own = world.maps[index];
            rule(world, own.membership.pass(), Ruling::Veto);
            own.membership.give_up(Replica::Incoming);
            (own.disks[Replica::Incoming], own.held[Replica::Incoming], own.ruling) = Default::default();
            return world.maps.insert(index, own);
        }
        Change::RepeatPass => {
            world.budget.passes -= 1;
            coverage.note(Branch::PassRepeats);
            map.membership.repeat_pass();
        }
        Change::BeginGeneration => {
            world.budget.generations -= 1;
            map.membership.begin_generation();
        }
        Change::Fence(replica, generation) => {
            world.cut_off(map.disk(replica), |old| old < generation);
            map.membership.fence(replica, generation);
            // The new map takes the place of the last one, and its steps may have heard what those had. Only from
            // the fenced replica they must hear anew.
            map.held = world.newest().held;
            map.held[replica] = Held::default();
            world.maps.pop();
        }
        Change::Activate(replica) => activate(world, &mut map, replica, coverage),
        Change::BelieveWithout(third) => {
            world.budget.beliefs -= 1;
            let belief = belief(world, third).expect("it was offered");
            let is_old = belief.replicas().iter().any(|it| world.disks[map.disk(it)].forgot);
            coverage.note(if is_old { Branch::OldDiskBelieved } else { Branch::DiskBelieved });
            belief.activate(&mut map.membership);
        }
    }
    map.ruling = map.ruling.filter(|_| map.membership.pass() == pass);
    world.maps.push(map);
}

/// Without servers that veto, a ruling would only tell equal worlds apart.
fn rule(world: &mut World, pass: Option<Generation>, ruling: Ruling) {
    let matters = ruling == Ruling::Veto || world.budget.vetoes > 0;
    for map in world.maps.iter_mut().filter(|map| matters && map.membership.pass() == pass) {
        map.ruling = Some(ruling);
    }
}

/// The map does not know of damage, so nothing is promised of a bucket in which a replica is quarantined.
fn may_have_committed(world: &World, map: &Map) -> bool {
    let mut disks = map.reachable().iter().map(|replica| world.disks[map.disk(replica)]);
    disks
        .any(|disk| disk.quarantined.is_some() || world.ledger.descends(disk.state, world.ledger.committed()))
}

/// Older maps name an older boot of the box, so their steps cannot reach it, and their verbs in flight are gone.
fn restart(world: &mut World, map: &mut Map, replica: Replica) {
    world.cut_off(map.disk(replica), |_| true);
    map.membership.restart(replica);
    map.ruling = None;
}

fn activate(world: &mut World, map: &mut Map, replica: Replica, coverage: &Coverage) {
    let proof = world.caught_up[replica].take().expect("it was offered");
    let moving = map.membership.moving();
    assert!(proof.activate(&mut map.membership), "proofs that no longer hold have been dropped");
    world.disks[map.disk(replica)].forgot = false;
    match moving {
        Some(moving) if replica == Replica::Incoming => {
            coverage.note(Branch::MoveEnds);
            rule(world, world.newest().membership.pass(), Ruling::Consent);
            map.disks[moving.position] = map.disks[replica].take();
        }
        _ => coverage.note(Branch::RejoinEnds),
    }
}
