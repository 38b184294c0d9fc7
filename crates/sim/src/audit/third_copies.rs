//! Amid a doubling no replica gives up a value in a parent, while its own child lacks it and another replica's child has it.
//! That would show in an answer only once two boxes are given up.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use fabric::wire::Verb;
use layout::{Bucket, Entry, Header, Role};
use protocol::Rank;

use super::Auditor;
use crate::anatomy::{MapFacts, Place, ReplicaFacts, StateFacts};
use crate::machine::{Access, Observer};

/// The states that each box has been given of each child.
#[derive(Default)]
pub(super) struct ChildStates(RefCell<BTreeMap<(Bucket, Rank, String), StateFacts>>);

impl Auditor {
    pub(super) fn note_child_state(&self, access: &Access, bucket: Bucket, head: u64) {
        if bucket.index >= self.plan.geometry.buckets_per_partition
            && let Some(state) = self.anatomy(access.target).state(bucket, head)
        {
            self.child_states
                .0
                .borrow_mut()
                .insert((bucket, state.rank, access.target.address.clone()), state);
        }
    }

    /// Whether a swap amid a doubling gives a child the very state that two other replicas durably hold, or have gone on from.
    /// That one is committed, so a server may hand it to a replica that is about to shed, whatever this has promised.
    pub(super) fn raises_child(&self, access: &Access, bucket: Bucket, head: u64) -> bool {
        let Some(map) = self.newest_map().filter(|map| map.parent(bucket).is_some()) else { return false };
        let Some(state) = self.anatomy(access.target).state(bucket, head) else { return false };
        let has_had_it = |replica: &ReplicaFacts| {
            let held = self.running_box(replica).and_then(|model| {
                self.anatomy(model).state(bucket, model.word(self.plan.slot(replica.array, bucket.index)))
            });
            let given =
                self.child_states.0.borrow().get(&(bucket, state.rank, replica.address.into())).cloned();
            self.rank_of(replica, bucket) >= Some(state.rank)
                && held.iter().chain(&given).any(|it| it.is_same_as(&state))
        };
        let others = map
            .replicas(bucket.partition)
            .filter(|it| !it.is_incoming && it.address != access.target.address);
        others.filter(has_had_it).count() >= 2
    }
}

pub struct ThirdCopyAudit(pub Rc<Auditor>);

impl ThirdCopyAudit {
    fn find_breach(&self, access: &Access) -> Option<String> {
        let (auditor, anatomy) = (&self.0, self.0.anatomy(access.target));
        let Verb::Cas { address, expected, new, .. } = access.verb else { return None };
        let Place::Head { array, index } = anatomy.place(address) else { return None };
        // What is damaged, or has gone back, may have been there when the step looked.
        let is_unharmed = !auditor.has_seen_damage() && auditor.changed_disks.borrow().is_empty();
        let map = auditor.newest_map().filter(|_| is_unharmed && access.target.word(address) == expected)?;
        let parent = anatomy.bucket(array, index)?;
        let (child, growth) = (map.child(parent)?, map.partition(parent.partition).growth);

        let child_on = |replica: ReplicaFacts| {
            let model = auditor.running_box(&replica)?;
            auditor.anatomy(model).header(child, model.word(auditor.plan.slot(replica.array, child.index)))
        };
        let is_target = |it: &ReplicaFacts| it.address == access.target.address && it.array == array;
        let own = child_on(map.replicas(parent.partition).find(is_target)?)?;
        growth.is_unborn(own.state.rank, own.state.unborn).then_some(())?;
        let has = |header: &Header, entry: &Entry| header.state.entries.iter().any(|it| it.same_blob(entry));
        let (old, new) = (anatomy.header(parent, expected)?, anatomy.header(parent, new)?);
        let children = Vec::from_iter(map.replicas(parent.partition).filter_map(child_on));
        let is_given_up = |entry: &Entry| {
            !has(&new, entry) && !has(&own, entry) && children.iter().any(|it| has(it, entry))
        };
        // The parent may drop what has expired, or was kept for an export, whatever its child has.
        let mut lasting =
            old.state.entries.iter().filter(|it| it.role == Role::Value && it.expires_at_ms.is_none());
        lasting.any(is_given_up).then(|| format!("sheds keys that its own bucket {child} lacks"))
    }
}

impl Observer for ThirdCopyAudit {
    fn before(&self, access: &Access) -> bool {
        self.0.report(access, self.find_breach(access).map_or(Ok(()), Err));
        false
    }
}
