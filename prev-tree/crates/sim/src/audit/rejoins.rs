//! What a mender must have done or seen before each stage of a rejoin: giving a box its vote, letting it in,
//! formatting it, showing a map, recording a fence, and activating a replica.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use fabric::wire::{Verb, lease_address};
use fabric::{BootId, Time};
use layout::{Label, Map, PartitionId, SERVER_SLOTS_START, Scratch};
use protocol::Generation;

use super::Auditor;
use crate::anatomy::{Anatomy, MapFacts, Place, ReplicaFacts};
use crate::catalog::SharedCatalog;
use crate::machine::{Access, ModelBox, Observer};

/// Most menders of the search have no more patience than this.
const STALL_UNNOTICED_MAX: Duration = Duration::from_millis(100);

/// What one mender has done on one boot of a box.
#[derive(Clone, Copy, Default)]
struct Contact {
    reached_at: Time,
    /// When it last opened a session.
    seized_at: Time,
    /// The last version of the map that it has staged in that session.
    staged: Option<u64>,
    /// It had by then shown that map on another box.
    staged_late: bool,
    /// What has yet to land of the write that it is making to a label or a nameplate.
    twin_bytes_left: usize,
}

#[derive(Default)]
struct Mender {
    /// By boot id.
    contacts: BTreeMap<u64, Contact>,
    /// The term and version of the last map that it has shown.
    shown: (u64, u64),
    /// Its latest term, and when it first wrote that in a label.
    elected: (u64, Time),
}

/// A box as it was when it first showed a map. The steps of these leases may have an older one.
struct Showing {
    boot: BootId,
    generations: Vec<Generation>,
    epoch: u64,
    /// Each lease's address and key.
    leases: Vec<(u64, u64)>,
}

pub struct RejoinAudit {
    auditor: Rc<Auditor>,
    catalog: Rc<SharedCatalog>,
    menders: RefCell<BTreeMap<String, Mender>>,
    showings: RefCell<Vec<Showing>>,
}

impl Mender {
    fn has_reached(&self, boot: BootId, since: Time) -> bool {
        self.contacts.get(&boot.0).is_some_and(|contact| contact.reached_at >= since)
    }

    /// How many other boxes it has reached since it opened its session on this one.
    fn confirmers(&self, model: &ModelBox) -> usize {
        let own = model.greeting().boot.0;
        let seized_at = self.contacts[&own].seized_at;
        self.contacts
            .iter()
            .filter(|&(&boot, contact)| boot != own && contact.reached_at >= seized_at)
            .count()
    }
}

impl RejoinAudit {
    pub fn new(auditor: Rc<Auditor>, catalog: Rc<SharedCatalog>) -> RejoinAudit {
        RejoinAudit { auditor, catalog, menders: RefCell::default(), showings: RefCell::default() }
    }

    fn writes_label(&self, mender: &mut Mender, anatomy: Anatomy, new: &Label) -> Result<(), String> {
        let model = anatomy.model;
        let boot = model.greeting().boot;
        let (term, version) = new.map.ballot();
        if new.promised.0 > mender.elected.0 {
            mender.elected = (new.promised.0, self.auditor.world.now());
        }
        // An election has rules of its own.
        let Some(old) = anatomy.label().filter(|_| new.promised.0 == term) else { return Ok(()) };
        if old.boot != boot.0 && mender.confirmers(model) < 2 && !model.was_ever_damaged() {
            return Err("gives a restarted box its vote before the others have confirmed the term".into());
        }
        if new.map.admits(&model.address, boot) && !old.map.admits(&model.address, boot) {
            self.lets_in(anatomy, new)?;
        }
        if old.map.ballot() != (term, version - 1) {
            return Ok(());
        }
        for (partition, _) in new.map.each_partition() {
            for before in old.map.replicas(partition).filter(|it| !it.is_incoming) {
                self.gives_up_only_a_spare(mender, &new.map, partition, &before)?;
            }
            for now in new.map.replicas(partition) {
                let is_same = |it: &ReplicaFacts| it.has_site_of(&now) && it.boot == now.boot;
                let Some(before) = old.map.replicas(partition).find(is_same) else { continue };
                // A box that was let in and never opened is let in again, which is a fence by itself.
                if now.fence > before.fence
                    && (now.is_active || now.catching_up_since == before.catching_up_since)
                {
                    self.records_fence(partition, &now)?;
                }
                if now.is_active && !before.is_active {
                    self.activates(mender, &old.map, partition, &before)?;
                }
            }
        }
        Ok(())
    }

    /// A disk keeps its replicas only if nothing shows it to be old.
    fn lets_in(&self, anatomy: Anatomy, Label { map, .. }: &Label) -> Result<(), String> {
        let address = &anatomy.model.address;
        let kept: Vec<_> = map.all_replicas().filter(|it| it.address == address).collect();
        if kept.is_empty() || self.auditor.has_damaged_labels() || anatomy.model.was_ever_damaged() {
            return Ok(());
        }
        if kept.iter().any(|it| anatomy.owner(it.array) != Some(it.owner)) {
            return Err("believes a disk that lacks one of its replicas".into());
        }
        Ok(())
    }

    /// A box is let in without a replica that it had only while the other two answer.
    fn gives_up_only_a_spare(
        &self,
        mender: &Mender,
        map: &Map,
        partition: PartitionId,
        old: &ReplicaFacts,
    ) -> Result<(), String> {
        let is_let_in = |model: &&Rc<ModelBox>| {
            let boot = model.greeting().boot;
            boot != old.boot && map.admits(old.address, boot)
        };
        let Some(model) = self.auditor.boxes.iter().find(is_let_in) else { return Ok(()) };
        let kept = || map.replicas(partition).filter(|it| !it.is_incoming);
        // A box that runs is not away because the mender's link to it has just begun to stall. But unless the disk is
        // empty, the others must have been read for it.
        let is_empty = self.auditor.anatomy(model).slots().next().is_none();
        let since = |replica: &ReplicaFacts| match self.auditor.running_box(replica) {
            Some(_) if is_empty => model.booted_at.get().saturating_sub(STALL_UNNOTICED_MAX),
            _ => model.booted_at.get(),
        };
        if kept().any(|it| it.position == old.position)
            || kept().all(|it| mender.has_reached(it.boot, since(&it)))
        {
            return Ok(());
        }
        Err("gives up an old disk's replica while another is away".into())
    }

    /// Each lease from before the box showed that generation has ended, or has acknowledged a later epoch.
    fn records_fence(&self, partition: PartitionId, replica: &ReplicaFacts) -> Result<(), String> {
        let Some(model) = self.auditor.running_box(replica) else { return Ok(()) };
        let showings = self.showings.borrow();
        let first = showings
            .iter()
            .find(|it| it.boot == replica.boot && it.generations[partition.0 as usize] >= replica.fence)
            .ok_or("records a fence of a generation that the box has not shown")?;
        let is_late = |&(address, key): &(u64, u64)| {
            model.word(address) == key && model.word(address + 8) <= first.epoch
        };
        if first.leases.iter().any(is_late) {
            Err("records a fence before grace has passed".into())
        } else {
            Ok(())
        }
    }

    fn activates(
        &self,
        mender: &Mender,
        map: &Map,
        partition: PartitionId,
        replica: &ReplicaFacts,
    ) -> Result<(), String> {
        let others = || map.replicas(partition).filter(|it| !it.is_incoming && it.address != replica.address);
        if replica.is_incoming {
            // Catching up may have begun under an earlier map, with a fenced replica that has been given up since.
            let has_fenced_quorum = |map: &Map| {
                let is_fenced =
                    |it: &ReplicaFacts| !it.is_incoming && Some(it.fence) >= replica.catching_up_since;
                map.replicas(partition).filter(is_fenced).count() >= 2
            };
            let was_fenced = self
                .auditor
                .shown
                .borrow()
                .range(..map.version.0)
                .map(|(_, it)| it)
                .chain([map])
                .any(has_fenced_quorum);
            return was_fenced.then_some(()).ok_or("ends a move before a quorum is fenced".into());
        }
        let Some(model) = self.auditor.running_box(replica) else { return Ok(()) };
        let booted_at = model.booted_at.get();
        let is_heard = |other: ReplicaFacts| {
            mender.has_reached(other.boot, booted_at)
                || self.auditor.boards.have_heard(map, replica, model, other.address)
        };
        if !others().any(is_heard) {
            return Err("activates a restarted replica without having heard any other".into());
        }
        if self.auditor.runs_exposed(map, replica.address) && others().filter(|&it| is_heard(it)).count() < 2
        {
            return Err("activates a disk that is exposed, as one of two".into());
        }
        Ok(())
    }

    fn note_showing(&self, model: &ModelBox, map: &Map) {
        let greeting = model.greeting();
        let leases =
            (SERVER_SLOTS_START..greeting.lease_slots).map(lease_address).map(|it| (it, model.word(it)));
        self.showings.borrow_mut().push(Showing {
            boot: greeting.boot,
            generations: map.partitions.iter().map(|it| it.membership.generation()).collect(),
            epoch: model.word(Scratch::of(greeting).epoch),
            leases: leases.filter(|&(_, key)| key != 0).collect(),
        });
    }

    fn judge(
        &self,
        mender: &mut Mender,
        access @ &Access { target, verb, .. }: &Access,
    ) -> Result<(), String> {
        let anatomy = self.auditor.anatomy(target);
        let now = self.auditor.world.now();
        let contact = mender.contacts.entry(target.greeting().boot.0).or_default();
        contact.reached_at = now;
        let place = anatomy.place(verb.span().0);
        if let (Verb::Write { bytes, .. }, Place::Label | Place::Nameplate) = (verb, place) {
            if contact.twin_bytes_left == 0 {
                contact.twin_bytes_left = access.whole.span().1;
                if anatomy.overwrites_only_sound_copy(access) {
                    return Err("overwrites the only sound copy of a twin".into());
                }
            }
            contact.twin_bytes_left = contact.twin_bytes_left.saturating_sub(bytes.len());
        }
        match (verb, place) {
            (Verb::Cas { address, expected, .. }, place)
                if place.is_menders_lease() && target.word(address) == expected =>
            {
                *contact = Contact { reached_at: now, seized_at: now, ..Contact::default() };
            }
            (Verb::Write { .. }, Place::Label) => anatomy
                .label_written_by(access)
                .map_or(Ok(()), |label| self.writes_label(mender, anatomy, &label))?,
            // Only a format writes the table. All else changes it by CAS.
            (Verb::Write { .. }, Place::SegmentWord { .. }) => {
                let has_old_nameplate = target.mishandles_sectors.get() && anatomy.nameplate_was_harmed();
                if anatomy.nameplate().is_some() && !has_old_nameplate {
                    return Err("formats a disk that still has a nameplate".into());
                } else if mender.confirmers(target) == 0 {
                    return Err("formats a disk before any other box has confirmed the term".into());
                }
            }
            (Verb::Write { .. }, Place::StagedMap) => {
                let Some(map) = anatomy.map_staged_by(access) else { return Ok(()) };
                let was_serving = contact.staged.replace(map.version.0).is_some_and(|it| it < map.version.0);
                contact.staged_late = was_serving && mender.shown == map.ballot();
            }
            // A session that was given up may stage a map late too, but never shows it.
            (Verb::Write { .. }, Place::Shown) if contact.staged_late => {
                return Err("has shown a map before it was staged on every box that serves".into());
            }
            (Verb::Write { .. }, Place::Shown) => {
                if let Some(map) = anatomy.newly_shown(verb)? {
                    let (term, elected_at) = mender.elected;
                    if map.term.0 == term
                        && self.catalog.stored_at.borrow().get(&access.sender.name) < Some(&elected_at)
                    {
                        return Err("shows a map before the catalog has heard of its term".into());
                    }
                    mender.shown = map.ballot();
                    self.note_showing(target, &map);
                }
            }
            _ => {}
        }
        Ok(())
    }
}

impl Observer for RejoinAudit {
    fn before(&self, access: &Access) -> bool {
        let name = &access.sender.name;
        if name.starts_with("mender") {
            let mut menders = self.menders.borrow_mut();
            self.auditor.report(access, self.judge(menders.entry(name.clone()).or_default(), access));
        }
        false
    }
}
