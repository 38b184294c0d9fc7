//! Amid a doubling no replica gives up a value in a parent, while its own child lacks it and another replica's child has it.
//! That would show in an answer only once two boxes are given up.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use fabric::wire::Verb;
use layout::{Bucket, Entry, Header, Map, Role};
use protocol::{Rank, Replica, ReplicaSet};

use super::Auditor;
use crate::anatomy::{MapFacts, Place, ReplicaFacts, StateFacts};
use crate::machine::{Access, Observer};

/// A state that a replica has been given, with the position and the box of that replica.
type Holding = (StateFacts, Replica, String);

/// What the replicas of each child have been given.
#[derive(Default)]
pub(super) struct ChildStates(RefCell<BTreeMap<(Bucket, Rank), Vec<Holding>>>);

/// The replica whose slot a swap is for.
fn target_of<'a>(map: &'a Map, access: &Access, bucket: Bucket) -> Option<ReplicaFacts<'a>> {
    map.replicas(bucket.partition).find(|it| it.address == access.target.address)
}

impl Auditor {
    pub(super) fn note_child_state(&self, access: &Access, bucket: Bucket, head: u64) {
        if bucket.index >= self.plan.geometry.buckets_per_partition
            && let Some(map) = self.newest_map()
            && let Some(target) = target_of(&map, access, bucket)
            && let Some(state) = self.anatomy(access.target).state(bucket, head)
        {
            let mut states = self.child_states.0.borrow_mut();
            let holdings = states.entry((bucket, state.rank)).or_default();
            holdings.push((state, target.position, target.address.into()));
        }
    }

    /// Whether a swap amid a doubling gives a child the very state that two other replicas hold, or have held. That one is
    /// committed, so a server may hand it to a replica that is about to shed, whatever this has promised.
    pub(super) fn raises_child(&self, access: &Access, bucket: Bucket, head: u64) -> bool {
        let Some(map) = self.newest_map().filter(|map| map.parent(bucket).is_some()) else { return false };
        let Some(state) = self.anatomy(access.target).state(bucket, head) else { return false };
        let holding = |replica: ReplicaFacts| {
            let model = self.running_box(&replica)?;
            let head = model.word(self.plan.slot(replica.array, bucket.index));
            Some((self.anatomy(model).state(bucket, head)?, replica.position, replica.address.into()))
        };
        let earlier = self.child_states.0.borrow().get(&(bucket, state.rank)).cloned().unwrap_or_default();
        let holdings = map.replicas(bucket.partition).filter_map(holding).chain(earlier);
        let others = holdings
            .filter(|(held, _, address)| held.is_same_as(&state) && *address != access.target.address);
        others.fold(ReplicaSet::EMPTY, |positions, (_, position, _)| positions.with(position)).len() >= 2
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
