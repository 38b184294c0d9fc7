//! Everything that can lead from one world to the next.

use protocol::{CaughtUp, Heard, Rank, Replica};
use smallvec::SmallVec;

use crate::config::{Config, Flaw};
use crate::coverage::{Branch, Coverage};
use crate::leader::Change;
use crate::ledger::{StateId, Violation};
use crate::slot::DiskId;
use crate::slot::{Slot, Swap};
use crate::world::{CalmingStage, Repairing, World};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// A step acts on what it has heard.
    Step(Box<(Act, Heard)>),
    /// A swap that has been sent wins.
    Land(Swap),
    Leader(Change),
}

pub type Disks = SmallVec<[DiskId; 4]>;
pub type Swaps = SmallVec<[Swap; 4]>;

/// What a step does to the world.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Act {
    /// It makes a state, and sends it.
    Propose {
        base: StateId,
        rank: Rank,
        swaps: Swaps,
        repairs: Vec<Repairing>,
    },
    /// It seals some disks, and then sends swaps.
    Seal(Disks, Swaps),
    /// It sends a swap that needs no seal, which wins.
    Swap(Swap),
    /// It seals some disks, takes a state for committed, and may mark its holders.
    Commit(Disks, StateId, SmallVec<[(u8, Slot); 4]>),
    /// It would be misled.
    Violate(Violation),
    Quarantine(DiskId, Option<Rank>),
    /// The disk gets back the bytes that it held before it was damaged.
    Restore(DiskId),
    /// A repair overwrites a quarantined disk.
    Replace(DiskId, Slot),
    /// The bucket passes, which finishes the catch-up of the replica on this disk.
    Pass(Replica, DiskId, CaughtUp),
    /// The mender takes the calming of the zone to this stage.
    Calm(CalmingStage),
}

impl Act {
    /// Whether all that can follow `other` can follow this act.
    pub fn covers(&self, other: &Act) -> bool {
        match (self, other) {
            (
                Act::Propose { base, rank, swaps, repairs },
                Act::Propose { base: other_base, rank: other_rank, swaps: fewer, repairs: other_repairs },
            ) => {
                (base, rank) == (other_base, other_rank)
                    && fewer.iter().all(|swap| swaps.contains(swap))
                    && other_repairs.iter().all(|repair| repairs.contains(repair))
            }
            _ => self == other,
        }
    }

    pub fn apply(self, world: &mut World, config: &Config, coverage: &Coverage) {
        match self {
            Act::Propose { base, rank, swaps, repairs } => {
                let is_birth = config.has_births && base == StateId::INITIAL;
                world.ledger.make(rank, base, is_birth);
                swaps.into_iter().for_each(|swap| world.send(swap));
                world.repairs.extend(repairs);
            }
            Act::Seal(disks, swaps) => {
                disks.into_iter().for_each(|disk| world.seal(disk));
                swaps.into_iter().for_each(|swap| world.send(swap));
            }
            Act::Swap(swap) => world.land(swap),
            Act::Commit(disks, state, holders) => {
                disks.into_iter().for_each(|disk| world.seal(disk));
                world.commit(state, &holders);
            }
            Act::Violate(violation) => world.violate(violation),
            Act::Quarantine(disk, trace) => world.quarantine(disk, trace),
            Act::Restore(disk) => world.disks[disk].quarantined = None,
            Act::Replace(disk, slot) => {
                coverage.note(Branch::RepairReplaces);
                world.overwrite(disk, slot);
            }
            Act::Pass(target, disk, proof) => {
                if config.flaw != Some(Flaw::HeirIsNotSecured) {
                    world.secure(disk);
                }
                world.caught_up[target] = Some(proof);
            }
            Act::Calm(stage) => world.calm(stage, coverage),
        }
    }
}
