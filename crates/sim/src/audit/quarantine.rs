//! When the mender may quarantine a replica that is sound. Its bucket then answers with an error until an operator
//! salvages it, so the promises' fine print must allow for that. For single flipped bits it may quarantine none at all.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use fabric::wire::Verb;
use layout::Bucket;
use protocol::Rank;

use super::Auditor;
use crate::anatomy::{MapFacts, Place, ReplicaFacts};
use crate::machine::{Access, ModelBox, Observer};

/// A mender, a bucket and a box.
type Reading = (String, Bucket, String);

pub struct QuarantineAudit {
    auditor: Rc<Auditor>,
    /// Recovery is set to wait for the third box.
    waits_for_third: bool,
    /// The rank that was last read. A write may have come since.
    heard: RefCell<BTreeMap<Reading, Option<Rank>>>,
}

impl QuarantineAudit {
    pub fn new(auditor: Rc<Auditor>, waits_for_third: bool) -> QuarantineAudit {
        QuarantineAudit { auditor, waits_for_third, heard: RefCell::default() }
    }

    /// The replica must be catching up beside a damaged one, which may hold a write that it has lost.
    fn allows(&self, mender: &str, target: &ModelBox, bucket: Bucket) -> Result<(), String> {
        let auditor = &self.auditor;
        let Some(map) = auditor.newest_map() else { return Ok(()) };
        let replicas: Vec<_> = map.replicas(bucket.partition).collect();
        // A late step may reach a replica that has been given up.
        let Some(own) = replicas.iter().find(|it| it.address == target.address) else { return Ok(()) };
        if own.is_active {
            return Err("quarantines a sound replica that has caught up".into());
        }
        let look = |replica: &ReplicaFacts| {
            let model = auditor.boxes.iter().find(|model| model.address == replica.address)?;
            let anatomy = auditor.anatomy(model);
            let slot = auditor.plan.slot(replica.array, bucket.index);
            Some((anatomy.is_sound(bucket, slot), anatomy.rank_hinted(bucket, slot)))
        };
        let has_no_stamp = self.waits_for_third || own.is_incoming;
        // A write or another disk may have taken the damage away since the mender looked.
        let has_just_healed = |replica: &ReplicaFacts| {
            let is_ahead = look(replica).map(|(_, rank)| rank) > look(own).map(|(_, rank)| rank);
            let has_restarted = auditor.running_box(replica).is_none();
            auditor.damaged_buckets.borrow().contains(&(bucket, replica.address.into()))
                && look(replica).is_some_and(|(is_sound, _)| is_sound || has_restarted)
                && (has_no_stamp || is_ahead || has_restarted)
        };
        if replicas.iter().any(has_just_healed) {
            return Ok(());
        }
        let as_heard = |replica: &ReplicaFacts| {
            let (is_sound, rank) = look(replica)?;
            let heard = self.heard.borrow().get(&(mender.into(), bucket, replica.address.into())).copied();
            Some((is_sound, heard.filter(|_| is_sound).unwrap_or(rank)))
        };
        let (sound, damaged): (Vec<_>, Vec<_>) = replicas.iter().filter_map(as_heard).partition(|it| it.0);
        let highest = |looks: &[(bool, _)]| looks.iter().filter_map(|&(_, rank)| rank).max();
        if damaged.is_empty() {
            Err("quarantines a sound replica, though no other is damaged".into())
        } else if has_no_stamp || highest(&damaged) > highest(&sound) {
            Ok(())
        } else {
            Err("quarantines a sound replica, though nothing shows a later state".into())
        }
    }
}

impl Observer for QuarantineAudit {
    fn before(&self, access @ &Access { sender, target, verb, .. }: &Access) -> bool {
        let anatomy = self.auditor.anatomy(target);
        if let Verb::Read { address, .. } = verb
            && sender.name.starts_with("mender")
            && let Place::Head { array, index } = anatomy.place(address)
            && let Some(bucket) = anatomy.bucket(array, index)
        {
            let rank = anatomy.rank_shown(bucket, address, target.word(address));
            self.heard.borrow_mut().insert((sender.name.clone(), bucket, target.address.clone()), rank);
        }
        if let Verb::Cas { address, expected, new, .. } = verb
            && let Place::Head { array, index } = anatomy.place(address)
            && let Some(bucket) = anatomy.bucket(array, index)
            && target.word(address) == expected
            && anatomy.is_quarantined(new)
            && !self.auditor.unprovable.borrow().contains(&bucket)
            && !self.auditor.damaged.borrow().contains(&target.address)
        {
            if !self.auditor.past_undoing.borrow().contains(&bucket) {
                self.auditor.report(
                    access,
                    Err("quarantines a replica, though only single bits have flipped".into()),
                );
            } else if anatomy.is_sound(bucket, address) {
                self.auditor.report(access, self.allows(&sender.name, target, bucket));
                self.auditor.unprovable.borrow_mut().insert(bucket);
            }
        }
        false
    }
}
