//! A step that has planned a write, from its first swap to its last. It may wait between any two, or never go on.
//!
//! The copies are not among those swaps: any step may offer any state to a follower at any time.

use protocol::{Answer, PerReplica, Rank, Repair, ReplicaSet, Vote};
use smallvec::SmallVec;

use crate::ledger::StateId;
use crate::map::{DiskId, Map};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Writer {
    pub rank: Rank,
    pub stage: Stage,
    /// Only for the write of a repair.
    pub repair: Option<Box<Repairing>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Stage {
    /// It swaps the promises that are left, and then the new state.
    Proposing {
        base: StateId,
        promises: SmallVec<[DiskId; 4]>,
        primary: DiskId,
    },
    /// A repair waits for a quorum to have its state. It keeps each answer that shows this state's view.
    Outvoting {
        state: StateId,
        answers: Box<PerReplica<Answer>>,
    },
    Replacing {
        state: StateId,
        vote: Vote,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Repairing {
    pub repair: Repair,
    pub map: Map,
    /// Those whose head is still the one that the repair began with.
    pub quarantined: ReplicaSet,
}

impl Writer {
    pub fn is_proposing(&self) -> bool {
        matches!(self.stage, Stage::Proposing { .. })
    }

    /// The disks on which it can make its next swap.
    pub fn next_swaps(&self) -> SmallVec<[DiskId; 4]> {
        match (&self.stage, &self.repair) {
            (Stage::Proposing { promises, primary, .. }, _) if promises.is_empty() => {
                [*primary].into_iter().collect()
            }
            (Stage::Proposing { promises, .. }, _) => promises.clone(),
            (Stage::Replacing { .. }, Some(repairing)) => {
                repairing.quarantined.iter().map(|replica| repairing.map.disk(replica)).collect()
            }
            _ => SmallVec::new(),
        }
    }

    /// The head of `disk` has changed, so a swap there loses. Returns whether anything is left to do.
    pub fn survives_change_of(&mut self, disk: DiskId) -> bool {
        if let Some(repairing) = &mut self.repair {
            repairing.quarantined = repairing.quarantined.minus(repairing.map.replicas_on(disk));
        }
        self.repair.take_if(|repairing| repairing.quarantined.is_empty());
        match &self.stage {
            Stage::Proposing { promises, primary, .. } => *primary != disk && !promises.contains(&disk),
            _ => self.repair.is_some(),
        }
    }

    /// It can no longer reach `disk`. Returns whether anything is left to do.
    pub fn survives_loss_of(&mut self, disk: DiskId) -> bool {
        let survives = self.survives_change_of(disk);
        self.repair.iter_mut().for_each(|repairing| repairing.map.cut_off(disk));
        survives
    }
}
