//! The rules of generations, fences and view changes. Breaking one loses a write only after several more
//! coincidences, so the breach itself is what fails the run.

use std::rc::Rc;

use fabric::wire::{Flush, Verb};
use layout::{Bucket, Head, Header, Map};
use protocol::{Replica, View};

use super::Auditor;
use crate::anatomy::{MapFacts, Place, ReplicaFacts};
use crate::machine::{Access, Observer};

pub struct GenerationAudit(pub Rc<Auditor>);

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
                .any(|it| (it.view.generation, it.seq) == (membership.generation(), seq))
            && Replica::POSITIONS.into_iter().filter(is_whole).count() < 2
    }
}

impl GenerationAudit {
    /// Whether a quorum takes nothing of a view below `view`. Its primary is about to, and needs no promise.
    fn is_closed_below(&self, map: &Map, bucket: Bucket, view: View, primary: Replica) -> bool {
        let replicas = || map.replicas(bucket.partition);
        let is_closed = |replica: ReplicaFacts| {
            (view.number == 0 && replica.fence >= view.generation)
                || self.0.header_of(&replica, bucket).is_none_or(|header| header.promised >= view)
        };
        let is_open = |replica: &ReplicaFacts| replica.position != primary && !is_closed(*replica);
        let positions = || replicas().filter(|it| !it.is_incoming);
        // A replica may have been given up since it promised.
        let lost = 3 - positions().count();
        !positions().any(|it| is_open(&it))
            || lost + positions().filter(|it| it.is_active && !is_open(it)).count() >= 2
    }

    /// A server only makes states, copies them and promises, all in the generation of its own map.
    fn judge_servers_swap(&self, access: &Access, bucket: Bucket, old: u64, head: u64) -> Result<(), String> {
        let anatomy = self.0.anatomy(access.target);
        let Some((map, new)) = self.0.newest_map().zip(anatomy.header(bucket, head)) else { return Ok(()) };
        let is_target = |it: &ReplicaFacts| {
            it.boot == access.target.greeting().boot
                && self.0.plan.slot(it.array, bucket.index) == access.verb.span().0
        };
        let Some(target) = map.replicas(bucket.partition).find(is_target) else { return Ok(()) };
        let keeps_promise = anatomy.header(bucket, old).is_none_or(|old| old.promised <= new.promised);
        let is_raise = || keeps_promise && self.0.raises_child(access, bucket, head);
        if new.promised.generation < target.fence && !is_raise() {
            return Err("swaps a fenced replica in an older generation".into());
        }
        let view = new.state.rank.view;
        let primary = Replica::POSITIONS[((u64::from(bucket.index) + view.number) % 3) as usize];
        let begins_view = target.position == primary
            && view.generation == map.partition(bucket.partition).membership.generation()
            && anatomy.header(bucket, old).is_some_and(|old| old.state.rank.view < view);
        if begins_view && !self.is_closed_below(&map, bucket, view, primary) {
            return Err(format!("begins view {view} before a quorum is closed to older ones"));
        }
        Ok(())
    }

    /// Only catching up may overwrite a damaged head that has not been quarantined. To undo a flip is not that.
    fn judge_menders_swap(&self, access: &Access, bucket: Bucket, old: u64, new: u64) -> Result<(), String> {
        let anatomy = self.0.anatomy(access.target);
        let is_damaged =
            Head::from_word(old, &self.0.plan.geometry, bucket).is_none() && !anatomy.is_quarantined(old);
        let has_caught_up_here = |map: &Map| {
            map.replicas(bucket.partition).any(|it| it.boot == access.target.greeting().boot && !it.is_active)
        };
        // The slot of a level that its partition does not use yet has never had a vote.
        let is_in_use = self.0.newest_map().is_none_or(|map| map.contains(bucket));
        if is_damaged
            && is_in_use
            && (old ^ new).count_ones() > 1
            && !anatomy.is_quarantined(new)
            && !self.0.shown.borrow().values().any(has_caught_up_here)
        {
            return Err("repairs a head that it has not quarantined".into());
        }
        Ok(())
    }

    fn judge(&self, access @ &Access { sender, target, verb, .. }: &Access) -> Result<(), String> {
        let anatomy = self.0.anatomy(target);
        let Place::Head { array, index } = anatomy.place_meant_by(access) else { return Ok(()) };
        let is_intact = !self.0.damaged.borrow().contains(&target.address);
        let Some(bucket) = anatomy.bucket(array, index).filter(|_| is_intact) else { return Ok(()) };
        match verb {
            Verb::Read { flush: Flush::No, .. } => Err("reads a head, and does not flush it".into()),
            Verb::Cas { address, expected, new, .. } if target.word(address) == expected => {
                if sender.name.starts_with("server") {
                    self.judge_servers_swap(access, bucket, expected, new)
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
        self.0.report(access, self.judge(access));
        false
    }
}
