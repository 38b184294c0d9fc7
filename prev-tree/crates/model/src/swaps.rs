//! How a writer begins, swaps and listens in a world.

use protocol::{Answer, PerReplica, Repair, Replica, ReplicaSet, Write};

use crate::coverage::{Branch, Coverage};
use crate::hearing::Hearing;
use crate::map::{DiskId, Map};
use crate::world::World;
use crate::writer::{Repairing, Stage, Writer};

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
