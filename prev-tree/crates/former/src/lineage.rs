//! How format 6 told a disk from a future that a restore of the other boxes has given up.
//!
//! Such a disk is the newest by every count. But boot ids are random, so the boot under which it was last opened is not in its
//! box's **lineage**. Where that does not tell, the **floors** do: a restore raises them, and none ever falls.

use crate::map::{Label, Lineage, Map, Nameplate, Partition, Status};

/// That of a member which no mender has let in since maps were lost.
pub const FORGOTTEN_BOOT: u64 = 0;

/// The map of most voters, if they have gone on from a restore, and `latest` is on a disk that was not put back.
pub fn running_beside(latest: &Map, disks: impl Iterator<Item = (Label, Option<Nameplate>)>) -> Option<Map> {
    let is_apart = |(label, nameplate): &(Label, Option<Nameplate>)| {
        label.map.highest_floor() > latest.highest_floor() && label.is_disowned_by(latest, nameplate.as_ref())
    };
    let labels = Vec::from_iter(disks.filter(is_apart).map(|(label, _)| label));
    let boxes = labels.iter().fold(0u128, |boxes, label| boxes | 1 << label.box_id);
    let map = labels.into_iter().map(|label| label.map).max_by_key(|map| map.ballot)?;
    map.voters.iter().all(|voters| (voters & boxes).count_ones() * 2 > voters.count_ones()).then_some(map)
}

impl Map {
    fn highest_floor(&self) -> u64 {
        self.partitions.iter().map(|partition| partition.floor.height).max().unwrap_or(0)
    }

    /// Whether the map has a boot of the box, and one of its replicas is as `wanted`.
    fn shows_of_boot(&self, box_id: u8, wanted: fn(&Partition, usize) -> bool) -> bool {
        self.member(box_id).is_some_and(|member| member.boot != FORGOTTEN_BOOT)
            && self.replicas_on(box_id).any(|(_, partition, position)| wanted(partition, position))
    }

    /// `None` if the map knows none, and so takes any disk.
    fn lineage(&self, box_id: u8) -> Option<Lineage> {
        if self.shows_of_boot(box_id, |partition, position| partition.statuses[position] == Status::Active) {
            return Some(Lineage::default());
        }
        // The first maps of this format record none. But a box is fenced only once it has been opened.
        let was_opened =
            self.shows_of_boot(box_id, |partition, position| match partition.statuses[position] {
                Status::CatchingUp(since) | Status::Trusted(since) => partition.fences[position] > since,
                Status::Active | Status::Lost => false,
            });
        let known = self.lineages.iter().find(|(id, _)| *id == box_id).map(|(_, lineage)| lineage.clone());
        known.or_else(|| was_opened.then(Lineage::default))
    }
}

impl Label {
    /// The boot under which its disk was last opened, if that can be told. A box is labelled before it is let in, but its
    /// nameplate gets the version of an agreed map only just before it is opened.
    fn last_opened(&self, nameplate: Option<&Nameplate>) -> Option<u64> {
        let boot = self.map.member(self.box_id)?.boot;
        if boot == FORGOTTEN_BOOT {
            return Some(boot);
        }
        let Some(lineage) = self.map.lineage(self.box_id) else {
            // A map that lets boxes in leaves one replica of a partition fenced, so a second fence shows a later map.
            let is_later = |partition: &Partition, _| {
                let is_fenced = |&it: &usize| {
                    partition.sites[it].is_some() && partition.fences[it] >= partition.generation
                };
                (0..4).filter(is_fenced).count() > 1
            };
            return self.map.shows_of_boot(self.box_id, is_later).then_some(boot);
        };
        match lineage.earlier.last() {
            Some(&earlier) if nameplate?.map < lineage.since => Some(earlier),
            _ => Some(boot),
        }
    }

    /// Whether its disk is older than `map` allows, or has served in another history. It must be [of](Label::is_of) that map.
    pub fn is_disowned_by(&self, map: &Map, nameplate: Option<&Nameplate>) -> bool {
        let members = map.member(self.box_id).zip(self.map.member(self.box_id));
        let Some((lineage, (member, labelled))) = map.lineage(self.box_id).zip(members) else { return false };
        let disowns = |boot: u64| boot != member.boot && !lineage.earlier.contains(&boot);
        let is_unknown = match self.last_opened(nameplate) {
            // Lost maps may have let in any boot.
            _ if member.boot == FORGOTTEN_BOOT => false,
            Some(boot) => disowns(boot),
            None => disowns(labelled.boot) && self.map.highest_floor() < map.highest_floor(),
        };
        let was_agreed = nameplate.is_some_and(|it| it.map >= self.map.ballot.1);
        let has_passed_by_floor = |(now, then, _): (&Partition, &Partition, usize)| {
            then.floor.height < now.floor.height && then.generation >= now.floor.since
        };
        is_unknown || (was_agreed && self.partitions_in(map).any(has_passed_by_floor))
    }

    /// Whether the other boxes may have been restored since this was written, and have served without this one.
    pub fn may_have_missed_a_restore(&self, map: &Map) -> bool {
        self.partitions_in(map).any(|(now, then, position)| {
            then.floor.height < now.floor.height
                && (0..4).any(|it| it != position && now.statuses[it] == Status::Active)
        })
    }

    /// Each partition that `map` has on the box, as it is there and in the label, with the box's position.
    fn partitions_in<'a>(
        &'a self,
        map: &'a Map,
    ) -> impl Iterator<Item = (&'a Partition, &'a Partition, usize)> {
        map.replicas_on(self.box_id)
            .filter_map(|(id, now, position)| Some((now, self.map.partitions.get(id)?, position)))
    }
}
