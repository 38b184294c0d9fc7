//! The lineages in a map. [`protocol::lineage`] has the rules.

use fabric::BootId;
use protocol::{BoxId, Lineage, Replica};

use crate::label::{Label, Nameplate};
use crate::map::{FORGOTTEN_BOOT, Map, Partition};

impl Map {
    /// A box that has had an active replica under its present boot needs no other.
    fn lineage(&self, box_id: BoxId) -> Lineage {
        let is_serving = self.member(box_id).is_some_and(|it| self.is_serving(box_id, BootId(it.boot)));
        self.lineages.known.get(&box_id).filter(|_| !is_serving).cloned().unwrap_or_default()
    }

    /// From now on the box must be let in by a mender, as if it had restarted.
    pub fn retire_boot(&mut self, box_id: BoxId) {
        if self.member(box_id).is_some_and(|it| !it.has_forgotten_boot()) {
            self.let_in(box_id, BootId(FORGOTTEN_BOOT), None);
        }
    }

    /// The same where the maps after this one are lost. A disk that those may have let in is taken too. Call it before the
    /// floors rise.
    pub fn forget_boot(&mut self, box_id: BoxId) {
        self.retire_boot(box_id);
        let floor = self.highest_floor();
        self.lineages.lost_from.entry(box_id).or_insert(floor);
    }

    /// Lets a member in under `boot`. Its disk has `shown` what [`Label::last_opened`] says. None of its replicas may stay active.
    pub fn let_in(&mut self, box_id: BoxId, boot: BootId, shown: Option<u64>) {
        let (mut lineage, version) = (self.lineage(box_id), self.version);
        let member = self.member_mut(box_id).expect("it is a member");
        lineage.extend(std::mem::replace(&mut member.boot, boot.0), shown, version.0);
        self.lineages.known.insert(box_id, lineage);
    }

    /// Every map goes through here before it is agreed. It keeps the lineages of just those boxes that have no active replica,
    /// or no boot.
    pub fn keep_lineages_after(&mut self, before: &Map) {
        let holding: protocol::BoxSet = self.partitions.iter().flat_map(|it| it.active_boxes()).collect();
        let lineage = |box_id| match before.member(box_id) {
            Some(_) => self.lineages.known.get(&box_id).cloned().unwrap_or_else(|| before.lineage(box_id)),
            None => Lineage::default(),
        };
        let idle =
            self.members_that(|box_id, member| !holding.contains(box_id) || member.has_forgotten_boot());
        self.lineages.known = idle.iter().map(|it| (it, lineage(it))).collect();
        let awaited = self.members_that(|_, member| member.has_forgotten_boot());
        self.lineages.lost_from.retain(|&box_id, _| awaited.contains(box_id));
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
        self.map.lineage(self.box_id).last_opened(member.boot, nameplate.map(|it| it.map.0))
    }

    /// Whether that disk is older than `map` allows, or is from a future that a restore has given up.
    pub fn is_disowned_by(&self, map: &Map, nameplate: Option<&Nameplate>) -> bool {
        let Some(member) = map.member(self.box_id) else { return false };
        let lineage = map.lineage(self.box_id);
        let may_follow = |floor| self.map.highest_floor().may_follow(floor);
        let may_be_of_lost_map = map.lineages.lost_from.get(&self.box_id).copied().is_some_and(may_follow);
        let is_unknown = match (self.map.member(self.box_id), self.last_opened(nameplate)) {
            // It had left the pool, or had yet to join it.
            (None, _) => map.replicas_on(self.box_id).next().is_some(),
            (_, Some(boot)) => lineage.disowns(member.boot, boot),
            // Without a nameplate, this boot may be a mere proposal.
            (Some(labelled), None) => {
                lineage.disowns(member.boot, labelled.boot) && !may_follow(map.highest_floor())
            }
        };
        let was_agreed = nameplate.is_some_and(|it| it.map >= self.map.version);
        (is_unknown && !may_be_of_lost_map) || (was_agreed && self.has_passed_by_a_floor_of(map))
    }

    /// Each partition that `map` has on the box, as it is there and as it is in the label.
    fn partitions_in<'a>(
        &'a self,
        map: &'a Map,
    ) -> impl Iterator<Item = (Replica, &'a Partition, &'a Partition)> {
        map.replicas_on(self.box_id).filter_map(|(id, replica, _)| {
            Some((replica, map.partition(id), self.map.partitions.get(id.0 as usize)?))
        })
    }

    fn has_passed_by_a_floor_of(&self, map: &Map) -> bool {
        self.partitions_in(map)
            .any(|(_, now, then)| now.floor.was_passed_by(then.floor, then.membership.generation()))
    }

    /// Whether the other boxes may have been restored since this was written, and have served without this one.
    pub fn may_have_missed_a_restore(&self, map: &Map) -> bool {
        let has_gone_on = |(replica, now, then): (Replica, &Partition, &Partition)| {
            !then.floor.may_follow(now.floor) && !now.membership.active().without(replica).is_empty()
        };
        self.partitions_in(map).any(has_gone_on)
    }

    /// Whether the box has had its notch noted by other witnesses than `map` knows, because maps have been lost.
    pub fn has_forgotten_witnesses(&self, map: &Map) -> bool {
        let members = map.member(self.box_id).zip(self.map.member(self.box_id));
        members.is_some_and(|(now, then)| now.has_forgotten_boot() && now.witnesses != then.witnesses)
    }
}
