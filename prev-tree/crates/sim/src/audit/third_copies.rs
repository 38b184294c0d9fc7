//! Amid a doubling no replica gives up a value in a parent, while its own child lacks it and another replica's child has it.
//! That would show in an answer only once two boxes are given up.

use std::rc::Rc;

use fabric::wire::Verb;
use layout::{Entry, Header, Role};

use super::Auditor;
use crate::anatomy::{MapFacts, Place, ReplicaFacts};
use crate::machine::{Access, Observer};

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
