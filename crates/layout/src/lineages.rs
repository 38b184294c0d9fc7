//! The lineages in a map. [`protocol::lineage`] has the rules.

use std::collections::BTreeMap;

use fabric::BootId;
use protocol::{BoxId, Lineage};

use crate::label::{Label, Nameplate};
use crate::map::Map;

impl Map {
    /// `None` if the map knows none, and so takes any disk.
    fn lineage(&self, box_id: BoxId) -> Option<Lineage> {
        let member = self.member(box_id).filter(|it| !it.has_forgotten_boot())?;
        if self.is_serving(box_id, BootId(member.boot)) {
            return Some(Lineage::default());
        }
        self.lineages.get(&box_id).cloned()
    }

    /// Lets a member in under `boot`. Its disk has `shown` what [`Label::last_opened`] says. None of its replicas may stay active.
    pub fn let_in(&mut self, box_id: BoxId, boot: BootId, shown: Option<u64>) {
        let (mut lineage, version) = (self.lineage(box_id).unwrap_or_default(), self.version);
        let member = self.member_mut(box_id).expect("it is a member");
        lineage.extend(std::mem::replace(&mut member.boot, boot.0), shown, version.0);
        self.lineages.insert(box_id, lineage);
    }

    /// Every map goes through here before it is agreed. It keeps the lineages of just those boxes that have no active replica.
    pub fn keep_lineages_after(&mut self, before: &Map) {
        let holding: protocol::BoxSet = self.partitions.iter().flat_map(|it| it.active_boxes()).collect();
        let lineage = |box_id| match before.member(box_id) {
            Some(_) => self.lineages.get(&box_id).cloned().or_else(|| before.lineage(box_id)),
            None => Some(Lineage::default()),
        };
        let idle = self.members_that(|box_id, _| !holding.contains(box_id));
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
        self.map.lineage(self.box_id)?.last_opened(member.boot, nameplate.map(|it| it.map.0))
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
