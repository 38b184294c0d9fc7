//! What a get or a write does with what it has heard. Every decision here is the protocol crate's.
//!
//! A step may stop for good at any point, which covers a crashed server, a lost answer and a lost race. It may
//! also wait for any time, which covers a swap that lands late. Whatever it would have done next, a new step does.

use protocol::{Heard, Next, Rank, Repair, ReplicaSet};
use smallvec::{SmallVec, smallvec};

use crate::action::{Act, Disks, Swaps};
use crate::config::{Config, Shape};
use crate::coverage::{Branch, Coverage};
use crate::hearing::{Hearing, Scope};
use crate::ledger::{StateId, Violation};
use crate::map::Map;
use crate::slot::{Slot, Stage, Swap};
use crate::world::{Repairing, World};

/// Finds all that steps under one map can do next.
pub struct Steps<'a> {
    pub world: &'a World,
    pub map: &'a Map,
    pub config: &'a Config,
    pub coverage: &'a Coverage,
    /// Takes each act, with what the step had heard.
    pub offer: &'a mut dyn FnMut(Act, &Heard),
}

impl Steps<'_> {
    pub fn offer_calls(&mut self) {
        let (world, map) = (self.world, self.map);
        Hearing::all(world, map, Scope::Stale, |hearing| {
            self.finish(hearing);
            self.raise(hearing);
            if world.ledger.writes() < self.config.writes {
                self.propose(hearing);
            }
        });
        Hearing::all(world, map, Scope::Fresh, |hearing| self.read(hearing));
    }

    /// Offers every swap and every commit of a get or a write.
    pub fn offer_swaps(&mut self) {
        Hearing::all(self.world, self.map, Scope::Stale, |hearing| {
            self.finish(hearing);
            self.raise(hearing);
        });
    }

    /// Those of the swaps onto some replicas that can still win.
    pub fn swaps(&self, hearing: &Hearing, gives: Slot, onto: ReplicaSet) -> Swaps {
        let generation = self.map.membership.generation();
        let swap = |replica| Swap::new(self.map.disk(replica), hearing.slot_of(replica), gives, generation);
        (onto & self.map.reachable()).iter().map(swap).filter(|&swap| self.world.may_win(swap)).collect()
    }

    pub fn swap(&mut self, hearing: &Hearing, gives: Slot, onto: ReplicaSet) {
        for swap in self.swaps(hearing, gives, onto) {
            (self.offer)(Act::Swap(swap), &hearing.heard);
        }
    }

    /// The state that the rules call committed at `rank`, which it must be.
    pub fn committed(&mut self, hearing: &Hearing, rank: Rank) -> Slot {
        let slot = hearing.decided_at(rank);
        if !self.world.ledger.is_committed(slot.state) {
            (self.offer)(Act::Violate(Violation::TakenForCommitted), &hearing.heard);
        }
        slot
    }

    /// Only one replica goes back. So of all gets that begin now, those that hear everything now hear the least.
    fn read(&mut self, hearing: &Hearing) {
        let ledger = &self.world.ledger;
        let prompt = self.world.indispensable(self.map, self.config);
        for heard in [hearing.heard].into_iter().chain(hearing.with_calms(self.world)) {
            if heard.ceiling(prompt).is_ok_and(|ceiling| ceiling < ledger.rank(ledger.committed()).seq) {
                (self.offer)(Act::Violate(Violation::StaleRead), &heard);
            }
            if heard.sound().len() == 2 && heard.ceiling(ReplicaSet::ALL).is_ok() {
                self.coverage.note(Branch::GetFromTwo);
            }
        }
    }

    /// Follows [`Heard::next`], with any of the replicas taken for usable.
    fn finish(&mut self, hearing: &Hearing) {
        let (plain, sound) = (&hearing.heard, hearing.heard.sound());
        let needed = self.world.indispensable(self.map, self.config);
        if let Ok(Next::Done(rank)) = plain.next(sound) {
            self.coverage.note(Branch::Done);
            self.committed(hearing, rank);
            return;
        }
        let mut calm: SmallVec<[Heard; 2]> = hearing.with_calms(self.world).collect();
        calm.extend(calm.first().map(|&heard| Heard { steady: ReplicaSet::EMPTY, ..heard }));
        for usable in
            subsets(sound).filter(|&it| it.includes(needed) && (it == sound || plain.group.is_quorum(it)))
        {
            let next = plain.next(usable);
            let others = calm.iter().map(|heard| (heard, heard.next(usable))).filter(|(_, it)| *it != next);
            for (heard, next) in others.chain([(plain, next)]) {
                match next {
                    Ok(next) => self.follow(hearing, heard, next),
                    Err(stuck) => self.coverage.note(Branch::of_stuck(stuck)),
                }
            }
        }
    }

    /// The disks on which a seal changes something. `None` if it would fail, for a connection is broken.
    fn sealed(&self, replicas: ReplicaSet) -> Option<Disks> {
        let disks = replicas.iter().map(|replica| self.map.disks[replica]);
        disks.filter(|disk| disk.is_none_or(|disk| !self.world.is_sealed(disk))).collect()
    }

    fn follow(&mut self, hearing: &Hearing, heard: &Heard, next: Next) {
        self.coverage.note(Branch::of_next(next, heard));
        match next {
            Next::Commit { seal, holders } => {
                let Some(sealed) = self.sealed(seal) else { return };
                let mark = |holder| (self.map.disk(holder) as u8, hearing.slot_of(holder));
                let marks: SmallVec<[_; 4]> = (holders & hearing.unchanged).iter().map(mark).collect();
                let has_news = marks.iter().any(|mark| !self.world.marks.contains(mark));
                for state in holders.iter().map(|holder| hearing.slot_of(holder).state) {
                    if has_news || !self.world.ledger.is_committed(state) {
                        (self.offer)(Act::Commit(sealed.clone(), state, marks.clone()), heard);
                    }
                }
            }
            Next::Swap { seal, vote, onto } if vote.round.number <= self.config.rounds => {
                let gives = hearing.slot_for(vote);
                let Some(sealed) = self.sealed(seal) else { return };
                if sealed.is_empty() {
                    return self.swap(hearing, gives, onto);
                }
                let swaps = self.swaps(hearing, gives, onto);
                if !swaps.is_empty() {
                    (self.offer)(Act::Seal(sealed, swaps), heard);
                }
            }
            Next::Swap { .. } | Next::Hear(_) | Next::Done(_) => {}
        }
    }

    /// Anybody may give a committed state to a replica that lags, and the patrol may fold it.
    fn raise(&mut self, hearing: &Hearing) {
        let heard = &hearing.heard;
        let Some(rank) = heard.committed() else { return };
        let slot = self.committed(hearing, rank);
        if self.config.has_scrub || self.world.calming.is_some() {
            self.swap(hearing, slot, heard.short_of(rank.seq));
        }
        if self.world.ledger.leap(slot.state) > 0 && slot.stage != Stage::Folded {
            self.coverage.note(Branch::Folds);
            let holders = heard.holding(|vote| vote.is_decided() && vote.rank == rank);
            self.swap(hearing, Slot { stage: Stage::Folded, ..slot }, holders);
        }
    }

    fn propose(&mut self, hearing: &Hearing) {
        let (heard, ledger) = (&hearing.heard, &self.world.ledger);
        let (base_rank, onto) = match heard.base(ReplicaSet::ALL) {
            Ok(base) => base,
            Err(stuck) => return self.coverage.note(Branch::of_stuck(stuck)),
        };
        let (base, own) = (self.committed(hearing, base_rank).state, ledger.next());
        let fits = match self.config.shape {
            Shape::Rivals => base == StateId::INITIAL,
            Shape::Chain => base.id() + 1 == own.id(),
            Shape::Any => true,
        };
        if !fits {
            return;
        }
        let generation = heard.group.generation();
        let rank = Rank { generation, seq: base_rank.next_seq(ledger.leap(base)) };
        let stage = if self.config.shape == Shape::Chain { Stage::Firm(1) } else { Stage::Open(0) };
        let swaps = self.swaps(hearing, Slot { state: own, stage }, onto);
        let repair =
            |it| Repairing { repair: Repair::begin(heard), own, disk: self.map.disk(it), generation };
        let repairs = heard.quarantined().iter().map(repair).collect();
        if !swaps.is_empty() || !heard.quarantined().is_empty() {
            (self.offer)(Act::Propose { base, rank, swaps, repairs }, heard);
        }
    }
}

fn subsets(set: ReplicaSet) -> impl Iterator<Item = ReplicaSet> {
    let mut all: SmallVec<[ReplicaSet; 16]> = smallvec![ReplicaSet::EMPTY];
    for replica in set.iter() {
        (0..all.len()).for_each(|index| all.push(all[index].with(replica)));
    }
    all.into_iter()
}
