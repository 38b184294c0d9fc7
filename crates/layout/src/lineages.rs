//! The lineages in a map. [`protocol::lineage`] has the rules.

use std::collections::BTreeMap;

use fabric::BootId;
use protocol::{BoxId, Generation, Lineage, Membership, Replica};

use crate::label::{Label, Nameplate};
use crate::map::{FORGOTTEN_BOOT, Map};

impl Map {
    /// `None` if the map knows none, and so takes any disk.
    fn lineage(&self, box_id: BoxId) -> Option<Lineage> {
        if self.is_serving(box_id, BootId(self.member(box_id)?.boot)) {
            return Some(Lineage::default());
        }
        // An earlier release's map records none. But a box is fenced only once it has been opened.
        let was_opened = self.shows_of_boot(box_id, |membership, replica| {
            let since = membership.status(replica).since();
            since.is_some_and(|since| membership.fenced_at(Generation(since.0 + 1)).contains(replica))
        });
        self.lineages.get(&box_id).cloned().or_else(|| was_opened.then(Lineage::default))
    }

    /// Whether the map has a boot of the box, and one of its replicas is as `wanted`.
    fn shows_of_boot(&self, box_id: BoxId, wanted: fn(&Membership, Replica) -> bool) -> bool {
        self.member(box_id).is_some_and(|it| !it.has_forgotten_boot())
            && self
                .replicas_on(box_id)
                .any(|(id, replica, _)| wanted(&self.partition(id).membership, replica))
    }

    /// From now on the box must be let in by a mender, as if it had restarted. Any disk of it is taken.
    pub fn forget_boot(&mut self, box_id: BoxId) {
        self.member_mut(box_id).into_iter().for_each(|member| member.boot = FORGOTTEN_BOOT);
        self.lineages.remove(&box_id);
    }

    /// Like [`Map::forget_boot`], but the map goes on disowning the disks of other histories.
    pub fn retire_boot(&mut self, box_id: BoxId) {
        match self.lineage(box_id) {
            Some(_) => self.let_in(box_id, BootId(FORGOTTEN_BOOT), None),
            None => self.forget_boot(box_id),
        }
    }

    /// Lets a member in under `boot`. Its disk has `shown` what [`Label::last_opened`] says. None of its replicas may stay active.
    pub fn let_in(&mut self, box_id: BoxId, boot: BootId, shown: Option<u64>) {
        let (mut lineage, version) = (self.lineage(box_id).unwrap_or_default(), self.version);
        let member = self.member_mut(box_id).expect("it is a member");
        lineage.extend(std::mem::replace(&mut member.boot, boot.0), shown, version.0);
        self.lineages.insert(box_id, lineage);
    }

    /// Every map goes through here before it is agreed. It keeps the lineages of just those boxes that have no active replica,
    /// or no boot.
    pub fn keep_lineages_after(&mut self, before: &Map) {
        let holding: protocol::BoxSet = self.partitions.iter().flat_map(|it| it.active_boxes()).collect();
        let lineage = |box_id| match before.member(box_id) {
            Some(_) => self.lineages.get(&box_id).cloned().or_else(|| before.lineage(box_id)),
            None => Some(Lineage::default()),
        };
        let idle =
            self.members_that(|box_id, member| !holding.contains(box_id) || member.has_forgotten_boot());
        self.lineages = BTreeMap::from_iter(idle.iter().filter_map(|it| Some((it, lineage(it)?))));
    }
}

impl Label {
    /// The boot under which the disk with this label and this nameplate was last opened, if they tell.
    pub fn last_opened(&self, nameplate: Option<&Nameplate>) -> Option<u64> {
        let member = self.map.member(self.box_id)?;
        if member.has_forgotten_boot() {
            // Only the maps that descend from that recovery have this one in their lineage.
            return Some(member.boot);
        }
        let Some(lineage) = self.map.lineage(self.box_id) else {
            // An earlier release's label tells only if its boot is no mere proposal. A map that lets boxes in leaves one
            // replica fenced in each of their partitions, so a second fence shows a later map.
            let is_later = |it: &Membership, _| it.fenced_at(it.generation()).len() > 1;
            return self.map.shows_of_boot(self.box_id, is_later).then_some(member.boot);
        };
        lineage.last_opened(member.boot, nameplate.map(|it| it.map.0))
    }

    /// Whether that disk is older than `map` allows, or is from a future that a restore has given up.
    pub fn is_disowned_by(&self, map: &Map, nameplate: Option<&Nameplate>) -> bool {
        let Some((lineage, member)) = map.lineage(self.box_id).zip(map.member(self.box_id)) else {
            return false;
        };
        if self.map.member(self.box_id).is_none() {
            // It had left the pool, or had yet to join it.
            return map.replicas_on(self.box_id).next().is_some();
        }
        self.last_opened(nameplate).is_some_and(|it| lineage.disowns(member.boot, it))
    }
}
