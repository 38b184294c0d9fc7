//! The rules of generations and fences. Breaking one loses a write only after several more
//! coincidences, so the breach itself is what fails the run.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use fabric::wire::{Flush, Verb};
use layout::{Bucket, Head, Header, Map};
use protocol::{Replica, Round};

use super::Auditor;
use crate::anatomy::{MapFacts, Place, ReplicaFacts};
use crate::machine::{Access, Observer};

pub struct GenerationAudit {
    auditor: Rc<Auditor>,
    /// The id of every state so far.
    proposed: RefCell<BTreeSet<u64>>,
}

impl Auditor {
    /// What a replica holds. `None` if it may have forgotten something, and so proves nothing.
    fn header_of(&self, replica: &ReplicaFacts, bucket: Bucket) -> Option<Header> {
        let model = self.running_box(replica).filter(|model| !model.was_ever_damaged())?;
        self.anatomy(model).header(bucket, model.word(self.plan.slot(replica.array, bucket.index)))
    }

    /// Whether a state that was made during the present move lacks two whole positions, and so is not committed.
    pub(super) fn rests_on_half_a_move(&self, bucket: Bucket, seq: u64) -> bool {
        let Some(map) = self.newest_map().filter(|_| !self.has_seen_damage()) else { return false };
        let membership = &map.partition(bucket.partition).membership;
        let replicas = || map.replicas(bucket.partition);
        let rank_on = |replica: ReplicaFacts| Some(self.header_of(&replica, bucket)?.state.rank);
        let is_whole = |&position: &Replica| {
            replicas().filter(|it| it.position == position).filter_map(rank_on).all(|rank| rank.seq >= seq)
        };
        membership.moving().is_some()
            && replicas()
                .filter_map(rank_on)
                .any(|it| (it.generation, it.seq) == (membership.generation(), seq))
            && Replica::POSITIONS.into_iter().filter(is_whole).count() < 2
    }
}

impl GenerationAudit {
    pub fn new(auditor: Rc<Auditor>) -> GenerationAudit {
        GenerationAudit { auditor, proposed: RefCell::default() }
    }

    /// A step of an older generation does not get past a fence. Only a proposal shows the generation of its step.
    fn judge_proposal(&self, access: &Access, bucket: Bucket, new: u64) -> Result<(), String> {
        let anatomy = self.auditor.anatomy(access.target);
        let Some((map, new)) = self.auditor.newest_map().zip(anatomy.header(bucket, new)) else {
            return Ok(());
        };
        let is_proposal = self.proposed.borrow_mut().insert(new.state.id) && new.round == Round::FIRST;
        let is_target = |it: &ReplicaFacts| {
            it.boot == access.target.greeting().boot
                && self.auditor.plan.slot(it.array, bucket.index) == access.verb.span().0
        };
        let Some(target) = map.replicas(bucket.partition).find(is_target) else { return Ok(()) };
        if is_proposal && new.state.rank.generation < target.fence {
            return Err("swaps a fenced replica in an older generation".into());
        }
        Ok(())
    }

    /// Only catching up may overwrite a damaged head that has not been quarantined. To undo a flip is not that.
    fn judge_menders_swap(&self, access: &Access, bucket: Bucket, old: u64, new: u64) -> Result<(), String> {
        let anatomy = self.auditor.anatomy(access.target);
        let is_damaged = Head::from_word(old, &self.auditor.plan.geometry, bucket).is_none()
            && !anatomy.is_quarantined(old);
        let has_caught_up_here = |map: &Map| {
            map.replicas(bucket.partition).any(|it| it.boot == access.target.greeting().boot && !it.is_active)
        };
        if is_damaged
            && (old ^ new).count_ones() > 1
            && !anatomy.is_quarantined(new)
            && !self.auditor.shown.borrow().values().any(has_caught_up_here)
        {
            return Err("repairs a head that it has not quarantined".into());
        }
        Ok(())
    }

    fn judge(&self, access @ &Access { sender, target, verb, .. }: &Access) -> Result<(), String> {
        let anatomy = self.auditor.anatomy(target);
        let Place::Head { array, index } = anatomy.place_meant_by(access) else { return Ok(()) };
        let is_intact = !self.auditor.damaged.borrow().contains(&target.address);
        let Some(bucket) = anatomy.bucket(array, index).filter(|_| is_intact) else { return Ok(()) };
        match verb {
            Verb::Read { flush: Flush::No, .. } => Err("reads a head, and does not flush it".into()),
            Verb::Cas { address, expected, new, .. } if target.word(address) == expected => {
                self.judge_proposal(access, bucket, new)?;
                if sender.name.starts_with("server") {
                    Ok(())
                } else {
                    self.judge_menders_swap(access, bucket, expected, new)
                }
            }
            _ => Ok(()),
        }
    }
}

impl Observer for GenerationAudit {
    fn before(&self, access: &Access) -> bool {
        self.auditor.report(access, self.judge(access));
        false
    }
}
