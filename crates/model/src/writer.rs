//! A step that has planned a write, from its first swap to its last. It may wait between any two, or never go on.
//!
//! The copies are not among those swaps: any step may offer any state to a follower at any time.

use protocol::{Answer, PerReplica, Rank, Repair, Replica, ReplicaSet, Vote, Write};
use smallvec::SmallVec;

use crate::coverage::{Branch, Coverage};
use crate::hearing::Hearing;
use crate::ledger::StateId;
use crate::world::{DiskId, Map, World};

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
    repair: Repair,
    map: Map,
    /// Those whose head is still the one that the repair began with.
    quarantined: ReplicaSet,
}

impl Writer {
    /// `None` if one of its swaps would lose.
    pub fn new(map: &Map, hearing: &Hearing, write: Write, repair: Option<Repair>) -> Option<Writer> {
        if !hearing.unchanged.includes(write.promises.with(write.primary)) {
            return None;
        }
        let stage = Stage::Proposing {
            base: hearing.state_at(write.base),
            promises: write.promises.iter().map(|replica| map.disk(replica)).collect(),
            primary: map.disk(write.primary),
        };
        let map = Map { held: PerReplica::default(), ..*map };
        let repairing =
            |repair| Box::new(Repairing { repair, map, quarantined: hearing.heard.quarantined() });
        Some(Writer { rank: write.rank, stage, repair: repair.map(repairing) })
    }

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

    /// Makes the next swap on `disk`, and returns what is left to do.
    pub fn swap(mut self, world: &mut World, disk: DiskId, coverage: &Coverage) -> Option<Writer> {
        match &mut self.stage {
            Stage::Proposing { promises, .. } if !promises.is_empty() => {
                promises.retain(|promise| *promise != disk);
                world.swap(disk, world.disks[disk].state, self.rank.view);
            }
            Stage::Proposing { base, .. } => {
                let state = world.make(self.rank, *base);
                world.swap(disk, state, self.rank.view);
                self.stage = Stage::Outvoting { state, answers: Box::default() };
            }
            Stage::Replacing { state, vote } => {
                coverage.note(Branch::RepairReplaces);
                assert_eq!(vote.rank, self.rank, "a repair has only its own state to hand");
                world.swap(disk, *state, vote.promised);
            }
            Stage::Outvoting { .. } => unreachable!("it has no swap to make"),
        }
        self.survives_change_of(disk).then_some(self)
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

    /// A repair hears the other replicas after every change. It need not act on that at once, so nothing is lost.
    pub fn listen(&mut self, world: &World) {
        let (Stage::Outvoting { state, answers }, Some(repairing)) = (&mut self.stage, &self.repair) else {
            return;
        };
        let mut heard = Hearing::now(world, &repairing.map, ReplicaSet::ALL).heard;
        for replica in Replica::ALL {
            let has_it = heard
                .vote(replica)
                .is_some_and(|vote| vote.rank.view == self.rank.view && vote.rank >= self.rank);
            if answers[replica] != Answer::Silent {
                heard.answers[replica] = answers[replica];
            } else if has_it {
                answers[replica] = heard.answers[replica];
            }
        }
        if let Some(outvoted) = repairing.repair.clone().outvoted(true, &heard) {
            self.stage = Stage::Replacing { state: *state, vote: outvoted.replacement() };
        }
    }
}
