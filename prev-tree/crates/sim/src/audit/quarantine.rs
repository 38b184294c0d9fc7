//! When the mender may quarantine a replica that is sound. Its bucket then answers with an error until an operator
//! salvages it, so the promises' fine print must allow for that. For single flipped bits it may quarantine none at all.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use fabric::Time;
use fabric::wire::{self, Verb};
use layout::{Bucket, Map, SLOT_BYTES};
use protocol::Rank;

use super::Auditor;
use crate::anatomy::{Anatomy, MapFacts, Place, ReplicaFacts};
use crate::machine::{Access, ModelBox, Observer, Process};

/// No step of a mender lasts longer, and none begins with a map that was replaced longer ago.
const STEP_AGE_MAX: Duration = Duration::from_millis(120);

/// What a replica shows of a bucket.
#[derive(Clone, Copy, PartialEq)]
struct Look {
    is_sound: bool,
    rank: Option<Rank>,
}

impl Look {
    fn at(anatomy: Anatomy, bucket: Bucket, slot: u64) -> Look {
        // Only a box that was ever damaged is worth the time of checking its values.
        if !anatomy.model.was_ever_damaged()
            && let Some(header) = anatomy.header(bucket, anatomy.model.word(slot))
        {
            return Look { is_sound: true, rank: Some(header.state.rank) };
        }
        Look { is_sound: anatomy.is_sound(bucket, slot), rank: anatomy.rank_hinted(bucket, slot) }
    }
}

/// A mender, a bucket and a box.
type Reader = (String, Bucket, String);

pub struct QuarantineAudit {
    auditor: Rc<Auditor>,
    /// What was found by the last read, and by those just before. Any may be of the step that quarantines.
    heard: RefCell<BTreeMap<Reader, Vec<(Time, Look)>>>,
    /// By box: when it first announced each map.
    announced: RefCell<BTreeMap<String, BTreeMap<u64, Time>>>,
    /// By the head that it sets: when a mender sent each quarantine, unless it was paused after its read.
    sent_at: RefCell<BTreeMap<u64, Time>>,
}

impl QuarantineAudit {
    pub fn new(auditor: Rc<Auditor>) -> QuarantineAudit {
        let (heard, announced, sent_at) = Default::default();
        QuarantineAudit { auditor, heard, announced, sent_at }
    }

    fn readings(&self, mender: &str, bucket: Bucket, address: &str) -> Vec<(Time, Look)> {
        self.heard.borrow().get(&(mender.into(), bucket, address.into())).cloned().unwrap_or_default()
    }

    fn read_at(&self, mender: &str, target: &ModelBox, bucket: Bucket) -> Option<Time> {
        self.readings(mender, bucket, &target.address).last().map(|&(time, _)| time)
    }

    /// Another job may undo the damage between a step's read and its quarantine. The same repair then ends it.
    fn has_just_seen_damage(&self, mender: &str, target: &ModelBox, bucket: Bucket) -> bool {
        let is_recent = |time: Time| time + STEP_AGE_MAX >= self.auditor.world.now();
        let readings = self.readings(mender, bucket, &target.address);
        readings.into_iter().any(|(time, look)| !look.is_sound && is_recent(time))
    }

    /// The oldest map that a step may have which has read `bucket` on `target`, and then sent `head`.
    fn oldest_map(&self, mender: &str, target: &ModelBox, bucket: Bucket, head: u64) -> Option<u64> {
        let ran_at = self.read_at(mender, target, bucket).max(self.sent_at.borrow().get(&head).copied())?;
        let announced = self.announced.borrow();
        let mut versions = announced.get(&target.address)?.iter();
        Some(versions.rfind(|&(_, &time)| time + STEP_AGE_MAX < ran_at).map_or(0, |(&version, _)| version))
    }

    /// A step cannot read and swap at one instant, so it is enough that a map which it may have allows it.
    fn allows(&self, mender: &str, target: &ModelBox, bucket: Bucket, head: u64) -> Result<(), String> {
        let Some(newest) = self.auditor.newest_map() else { return Ok(()) };
        let shown = self.auditor.shown.borrow();
        let older = shown
            .range(self.oldest_map(mender, target, bucket, head).unwrap_or(u64::MAX)..)
            .map(|(_, map)| map);
        let verdict = |map: &Map| self.allows_under(map, mender, target, bucket);
        older.fold(verdict(&newest), |so_far, map| so_far.or_else(|breach| verdict(map).or(Err(breach))))
    }

    /// The replica must be catching up beside a damaged one, which may hold a write that it has lost.
    fn allows_under(&self, map: &Map, mender: &str, target: &ModelBox, bucket: Bucket) -> Result<(), String> {
        let auditor = &self.auditor;
        let replicas: Vec<_> = map.replicas(bucket.partition).collect();
        let Some(own) = replicas.iter().find(|it| it.address == target.address) else {
            // A late step may reach a replica that has been given up.
            let is_newest = auditor.newest_map().is_some_and(|newest| newest.version == map.version);
            return is_newest.then_some(()).ok_or("quarantines a replica that is not in its map".into());
        };
        if own.is_active {
            return Err("quarantines a sound replica that has caught up".into());
        }
        let look = |replica: &ReplicaFacts| {
            let model = auditor.boxes.iter().find(|model| model.address == replica.address)?;
            Some(Look::at(auditor.anatomy(model), bucket, auditor.plan.slot(replica.array, bucket.index)))
        };
        let is_doubted = map.members().any(|(_, it)| it.address == target.address && it.is_superseded);
        let is_unvouched = own.is_incoming || is_doubted;
        // A write or another disk may have taken the damage away since the mender looked.
        let has_just_healed = |replica: &ReplicaFacts| {
            let is_ahead = look(replica).map(|it| it.rank) > look(own).map(|it| it.rank);
            let has_restarted = auditor.running_box(replica).is_none();
            auditor.damaged_buckets.borrow().contains(&(bucket, replica.address.into()))
                && look(replica).is_some_and(|it| it.is_sound || has_restarted)
                && (is_unvouched || is_ahead || has_restarted)
        };
        if replicas.iter().any(has_just_healed) {
            return Ok(());
        }
        // The step may have heard each damaged replica at its highest, and each sound one at its lowest.
        let mut damaged = Vec::new();
        let mut sound = Vec::new();
        for replica in &replicas {
            let Some(now) = look(replica) else { continue };
            let heard = self.readings(mender, bucket, replica.address).into_iter().map(|(_, look)| look);
            let ranks = heard.chain([now]).filter(|it| it.is_sound == now.is_sound).map(|it| it.rank);
            if now.is_sound { sound.extend(ranks.min()) } else { damaged.extend(ranks.max()) }
        }
        if damaged.is_empty() {
            Err("quarantines a sound replica, though no other is damaged".into())
        } else if is_unvouched || damaged.iter().max() > sound.iter().max() {
            Ok(())
        } else {
            Err("quarantines a sound replica, though nothing shows a later state".into())
        }
    }
}

impl Observer for QuarantineAudit {
    fn sent(&self, sender: &Process, target: &ModelBox, frame: &[u8]) {
        if !sender.name.starts_with("mender") || self.auditor.past_undoing.borrow().is_empty() {
            return;
        }
        let Ok((_, verbs)) = wire::open_request(frame) else { return };
        let anatomy = self.auditor.anatomy(target);
        for verb in verbs.flatten() {
            if let Verb::Cas { address, new, .. } = verb
                && let Place::Head { array, index } = anatomy.place(address)
                && let Some(bucket) = anatomy.bucket(array, index)
                && anatomy.is_quarantined(new)
                && self.read_at(&sender.name, target, bucket) >= Some(sender.paused_until())
            {
                self.sent_at.borrow_mut().insert(new, self.auditor.world.now());
            }
        }
    }

    fn before(&self, access @ &Access { sender, target, verb, .. }: &Access) -> bool {
        let anatomy = self.auditor.anatomy(target);
        let now = self.auditor.world.now();
        if let Verb::Read { address, length, .. } = verb
            && sender.name.starts_with("mender")
            && let Place::Head { array, index } = anatomy.place(address)
            && let Some(first) = anatomy.bucket(array, index)
        {
            // A step may begin with what a read of many slots has shown of a damaged one.
            let others = (1..length / SLOT_BYTES as u32).take_while(|_| target.was_ever_damaged());
            let others = others.filter_map(|nth| anatomy.bucket(array, index + nth));
            let was_damaged =
                |it: &Bucket| self.auditor.damaged_buckets.borrow().contains(&(*it, target.address.clone()));
            for bucket in [first].into_iter().chain(others.filter(was_damaged)) {
                let look = Look::at(anatomy, bucket, anatomy.plan.slot(array, bucket.index));
                if bucket == first || !look.is_sound {
                    let mut heard = self.heard.borrow_mut();
                    let readings =
                        heard.entry((sender.name.clone(), bucket, target.address.clone())).or_default();
                    readings.retain(|&(time, earlier)| earlier != look && time + STEP_AGE_MAX >= now);
                    readings.push((now, look));
                }
            }
        }
        if let Verb::Cas { address, .. } = verb
            && anatomy.place(address) == Place::Epoch
        {
            let mut announced = self.announced.borrow_mut();
            announced
                .entry(target.address.clone())
                .or_default()
                .entry(anatomy.shown_version())
                .or_insert(now);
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
            } else if anatomy.is_sound(bucket, address)
                && !self.has_just_seen_damage(&sender.name, target, bucket)
            {
                self.auditor.report(access, self.allows(&sender.name, target, bucket, new));
                self.auditor.unprovable.borrow_mut().insert(bucket);
            }
        }
        false
    }
}
