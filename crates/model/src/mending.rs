//! What the mender's steps do with what they have heard: catching up, repair and calming.

use protocol::{CatchUp, CaughtUp, Fenced, Heard, Need, OwnDisk, Replica, ReplicaSet};

use crate::action::Act;
use crate::coverage::Branch;
use crate::hearing::{Hearing, Scope};
use crate::ledger::Violation;
use crate::progress;
use crate::slot::{Slot, Stage};
use crate::step::Steps;

impl Steps<'_> {
    pub fn offer_mending(&mut self) {
        let (world, map, config) = (self.world, self.map, self.config);
        if world.disks.iter().any(|disk| disk.quarantined.is_some()) {
            Hearing::all(world, map, Scope::Stale, |hearing| self.repair(hearing));
        }
        if std::ptr::eq(map, world.newest()) && (world.budget.calmings > 0 || world.calming.is_some()) {
            Hearing::all(world, map, Scope::Fresh, |hearing| {
                if let Some(act) = world.next_in_calming(hearing) {
                    (self.offer)(act, &hearing.heard);
                }
            });
        }
        // The leader's map may be older or newer than that of its step.
        let mut proofs = Vec::new();
        for (shown, target) in world.maps.iter().flat_map(|shown| Replica::ALL.map(|target| (shown, target)))
        {
            proofs
                .extend(Fenced::shown_by(&shown.membership, target).filter(|proof| !proofs.contains(proof)));
        }
        for fenced in proofs {
            let catch_up = CatchUp::begin(fenced, config.own_disk, 0..1);
            let full = map.reachable().iter().filter(|&it| config.has_full_box && it != catch_up.target());
            for roomless in full.map(ReplicaSet::from).chain([ReplicaSet::EMPTY]) {
                Hearing::all(world, map, Scope::Damaged(config), |it| self.catch_up(&catch_up, it, roomless));
            }
        }
    }

    fn repair(&mut self, hearing: &Hearing) {
        let heard = &hearing.heard;
        // Damage that is not quarantined comes and goes as it likes here, so restoring it changes nothing. That is
        // why it is safe. This act shows only if the rules let a quarantined replica be restored.
        for replica in (heard.restorable() & hearing.unchanged).iter() {
            (self.offer)(Act::Restore(self.map.disk(replica)), heard);
        }
        for repairing in self.world.repairs.iter().filter(|it| it.generation == heard.group.generation()) {
            let own = Slot { state: repairing.own, stage: Stage::Open(0) };
            if let Some(outvoted) = repairing.repair.clone().outvoted(own.vote(&self.world.ledger), heard) {
                let stage = Stage::of(outvoted.replacement().round);
                (self.offer)(Act::Replace(repairing.disk, Slot { stage, ..own }), heard);
            }
        }
    }

    fn catch_up(&mut self, catch_up: &CatchUp, hearing: &Hearing, roomless: ReplicaSet) {
        if !hearing.heard.sound().includes(self.world.indispensable(self.map, self.config)) {
            return;
        }
        let unchecked =
            ReplicaSet::of(|it| self.map.disks[it].is_some_and(|disk| self.world.disks[disk].is_exposed));
        let heard = &Heard { group: hearing.heard.group.with_unchecked(unchecked), ..hearing.heard };
        let target = catch_up.target();
        let need = catch_up.need(&self.map.membership, heard, roomless, &mut None);
        let is_stuck = || match need {
            Ok(Need::Commit(_)) => progress::ends(*heard, heard.sound().minus(roomless)).is_none(),
            Ok(Need::Nothing(_) | Need::Raise(_)) => false,
            _ => true,
        };
        if self.must_rejoin(catch_up, hearing) && unchecked.is_empty() && is_stuck() {
            return (self.offer)(Act::Violate(Violation::RejoinWaits), heard);
        }
        let Ok(need) = need else { return };
        self.coverage.note(Branch::of_need(&need));
        let can_restore = self.config.has_only_flips() && !heard.restorable().is_empty();
        let act = match need {
            Need::Quarantine(_) | Need::Wait if can_restore => {
                return self.coverage.note(Branch::CatchUpRestores);
            }
            Need::Quarantine(_) | Need::Wait if self.config.has_only_flips() => {
                Act::Violate(Violation::NeedlessQuarantine)
            }
            Need::Nothing(passed) => {
                if !roomless.is_empty() && heard.vote(target).is_some_and(|vote| !vote.is_decided()) {
                    self.coverage.note(Branch::PassesBesideFullBox);
                }
                let mut catch_up = catch_up.clone();
                catch_up.pass(passed);
                let proof = CaughtUp::of(catch_up.finished(), 1).expect("the partition has one bucket");
                let is_news = self.world.would_activate(&proof) && self.world.caught_up[target].is_none();
                let Some(disk) = self.map.disks[target].filter(|_| is_news) else { return };
                Act::Pass(target, disk, proof)
            }
            Need::Raise(rank) => {
                let slot = self.committed(hearing, rank);
                return self.swap(hearing, slot, target.into());
            }
            Need::Quarantine(replica) if hearing.unchanged.contains(replica) => {
                Act::Quarantine(self.map.disk(replica), heard.answers[replica].shown_rank())
            }
            // Any step may commit the latest state, so that needs no act of its own.
            _ => return,
        };
        (self.offer)(act, heard);
    }

    /// Whether the step hears three sound and fenced replicas, and may believe a disk.
    fn must_rejoin(&self, catch_up: &CatchUp, hearing: &Hearing) -> bool {
        let group = hearing.heard.group;
        self.config.own_disk == OwnDisk::Believed
            && std::ptr::eq(self.map, self.world.newest())
            && catch_up.holds_in(&self.map.membership)
            && !group.is_moving()
            && (hearing.heard.sound() & hearing.unchanged & group.fenced()).len() == 3
    }
}
