//! Repair and catch-up as they were in format 2, which had no generations. The model must find their faults.
//!
//! Reads and writes follow the protocol crate, in one generation. A replica that does not vote is simply missing
//! from the map. Each of the old mender's jobs is one action here, grace included, which can only hide faults.

use protocol::{Answer, PerReplica, Replica, ReplicaSet};

use crate::config::OldRules;
use crate::ledger::{StateId, StateSet};
use crate::map::{DiskId, Map};
use crate::world::{OldMender, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OldChange {
    Restart(Replica),
    OldDisk(Replica, StateId),
    Damage(Replica),
    /// New stamps, and grace.
    BeginRepair(Replica),
    /// Overwrites the damage with the highest state of the other two.
    Repair {
        replica: Replica,
        answered: bool,
    },
    /// Raises the inactive replicas, and activates them.
    CatchUp,
}

fn disk(replica: Replica) -> DiskId {
    replica as DiskId
}

fn damaged(world: &World) -> ReplicaSet {
    let is_damaged = |replica| matches!(world.answer(disk(replica)), Answer::Quarantined(_));
    ReplicaSet::of(|replica| replica != Replica::Incoming && is_damaged(replica))
}

pub fn changes(world: &World, rules: OldRules, offer: &mut impl FnMut(OldChange)) {
    let (mender, damaged) = (world.old_mender, damaged(world));
    for replica in Replica::POSITIONS {
        if world.budget.restarts > 0 && mender.inactive.without(replica).len() < 2 {
            offer(OldChange::Restart(replica));
        }
        if world.budget.old_disks > 0 && mender.inactive.is_empty() {
            world.disks[disk(replica)]
                .images
                .iter()
                .for_each(|image| offer(OldChange::OldDisk(replica, image)));
        }
        if world.disks[disk(replica)].flaky && !damaged.contains(replica) {
            offer(OldChange::Damage(replica));
        }
        if damaged == replica.into() && mender.inactive.is_empty() {
            offer(OldChange::BeginRepair(replica));
            if mender.repairing == Some(replica) {
                offer(OldChange::Repair { replica, answered: rules != OldRules::RepairIsRetried });
            }
        }
    }
    let goes_on_beside_damage = match mender.inactive.len() {
        1 => rules == OldRules::DamageIsSkipped && (damaged & mender.inactive).is_empty(),
        _ => rules == OldRules::CatchUpReplacesDamage && !world.disks.iter().any(|disk| disk.forgot),
    };
    if !mender.inactive.is_empty() && (damaged.is_empty() || goes_on_beside_damage) {
        offer(OldChange::CatchUp);
    }
}

pub fn apply(world: &mut World, change: OldChange) {
    match change {
        OldChange::Restart(replica) => {
            world.budget.restarts -= 1;
            publish(world, world.old_mender.inactive.with(replica));
        }
        OldChange::OldDisk(replica, image) => {
            world.budget.old_disks -= 1;
            world.roll_back(disk(replica), image);
            publish(world, replica.into());
        }
        OldChange::Damage(replica) => world.quarantine(disk(replica), Some(world.vote(disk(replica)).rank)),
        OldChange::BeginRepair(replica) => {
            publish(world, ReplicaSet::EMPTY);
            world.old_mender.repairing = Some(replica);
        }
        OldChange::Repair { replica, answered } => {
            raise(world, replica);
            // An image from before the new stamps would be recognised.
            world.disks[disk(replica)].images = StateSet::default();
            world.old_mender.repairing.take_if(|_| answered);
        }
        OldChange::CatchUp => {
            let inactive = world.old_mender.inactive;
            if inactive.len() > 1 {
                Replica::POSITIONS.into_iter().for_each(|replica| raise(world, replica));
            } else if damaged(world).is_empty() {
                inactive.iter().for_each(|replica| raise(world, replica));
            }
            world.disks.iter_mut().for_each(|disk| disk.forgot = false);
            publish(world, ReplicaSet::EMPTY);
        }
    }
}

/// Gives `target` the highest state of the sound others, if it is damaged or behind.
fn raise(world: &mut World, target: Replica) {
    let damaged = damaged(world);
    let sources =
        Replica::POSITIONS.into_iter().filter(|&source| source != target && !damaged.contains(source));
    let source =
        sources.map(disk).max_by_key(|&source| world.vote(source).rank).expect("one at most is damaged");
    let (top, own) = (world.vote(source).rank, world.vote(disk(target)));
    if damaged.contains(target) {
        world.swap(disk(target), world.disks[source].state, top.view);
    } else if own.rank < top {
        world.swap(disk(target), world.disks[source].state, own.promised.max(top.view));
    }
}

/// A new map, and grace on all boxes, which ends every step.
fn publish(world: &mut World, inactive: ReplicaSet) {
    let votes = |replica: Replica| replica != Replica::Incoming && !inactive.contains(replica);
    let disks = PerReplica(Replica::ALL.map(|replica| votes(replica).then_some(disk(replica))));
    world.maps = vec![Map { disks, held: PerReplica::default(), ..world.newest() }];
    world.writers.0.clear();
    let is_held = |&state: &StateId| {
        let mut voters = disks.0.iter().flatten().map(|&disk| world.disks[disk]);
        voters.any(|disk| disk.state == state && disk.quarantined.is_none())
    };
    let gone =
        world.ledger.states().filter(|state| !is_held(state)).fold(StateSet::default(), StateSet::with);
    world.old_mender = OldMender { inactive, repairing: None, gone };
}
