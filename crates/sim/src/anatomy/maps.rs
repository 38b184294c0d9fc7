//! What the search needs to know of maps, labels and stamps, with their fields left behind.

use std::collections::BTreeSet;

use fabric::BootId;
use layout::{BOXES_MAX, BoxId, Label, Map, Notice, STAMPS, Scratch, Stamp, Status};

use super::Anatomy;
use crate::machine::ModelBox;

/// One array that a map names for a partition.
#[derive(Clone, Copy, Debug)]
pub struct ReplicaFacts<'a> {
    /// Which of the partition's three votes it stands for.
    pub position: usize,
    pub address: &'a str,
    pub array: u32,
    /// The only boot of its box under which it counts.
    pub boot: BootId,
    pub votes: bool,
    /// The map has not given up its contents.
    pub is_kept: bool,
    rack: &'a str,
}

pub trait MapFacts {
    fn replicas(&self, partition: u32) -> impl Iterator<Item = ReplicaFacts<'_>>;
    fn all_replicas(&self) -> impl Iterator<Item = ReplicaFacts<'_>>;
    /// The map's term and version. Of two maps, an election prefers the one for which this is higher.
    fn ballot(&self) -> (u64, u64);
    fn admits(&self, address: &str, boot: BootId) -> bool;
    fn addresses(&self) -> impl Iterator<Item = &str>;
    /// The address of a box that is still being drained.
    fn draining(&self) -> Option<&str>;
    /// How many labels must hold this map before it is shown.
    fn majority(&self) -> usize;
    /// What is wrong with this map by itself.
    fn flaw(&self) -> Option<&'static str>;
    /// What is wrong with this map as the one that comes right after `before`.
    fn flaw_after(&self, before: &Map) -> Option<&'static str>;

    /// Whether every replica votes.
    fn is_complete(&self) -> bool {
        self.all_replicas().all(|replica| replica.votes)
    }
}

impl MapFacts for Map {
    fn replicas(&self, partition: u32) -> impl Iterator<Item = ReplicaFacts<'_>> {
        self.partitions[partition as usize].iter().enumerate().filter_map(|(position, replica)| {
            let member = self.member(replica.box_id)?;
            Some(ReplicaFacts {
                position,
                address: &member.address,
                array: replica.array,
                boot: BootId(member.boot),
                votes: replica.status == Status::Active,
                is_kept: replica.status != Status::Blank,
                rack: &member.rack,
            })
        })
    }

    fn all_replicas(&self) -> impl Iterator<Item = ReplicaFacts<'_>> {
        (0..self.geometry.partitions).flat_map(|partition| self.replicas(partition))
    }

    fn ballot(&self) -> (u64, u64) {
        (self.term.0.into(), self.version.into())
    }

    fn admits(&self, address: &str, boot: BootId) -> bool {
        self.members().any(|(_, member)| member.address == address && member.admits(boot))
    }

    fn addresses(&self) -> impl Iterator<Item = &str> {
        self.members().map(|(_, member)| &*member.address)
    }

    fn draining(&self) -> Option<&str> {
        self.members().find(|(_, member)| member.draining).map(|(_, member)| &*member.address)
    }

    fn majority(&self) -> usize {
        self.members().count().max(self.former.len()) / 2 + 1
    }

    fn flaw(&self) -> Option<&'static str> {
        // An election asks only the newest map's members, who must include a witness of every later map.
        let changed = |&box_id: &usize| self.member(box_id).is_some() != self.former.contains(&box_id);
        if (0..BOXES_MAX).filter(changed).count() > 1 {
            return Some("adds or removes several boxes");
        }
        for partition in 0..self.geometry.partitions {
            let domains =
                self.replicas(partition).map(|it| if it.rack.is_empty() { it.address } else { it.rack });
            if domains.collect::<BTreeSet<_>>().len() < 3 {
                return Some("has a partition that is not in three racks");
            }
        }
        let kept: Vec<_> =
            self.all_replicas().filter(|it| it.is_kept).map(|it| (it.address, it.array)).collect();
        (kept.iter().collect::<BTreeSet<_>>().len() < kept.len())
            .then_some("gives one array to two partitions")
    }

    fn flaw_after(&self, before: &Map) -> Option<&'static str> {
        let votes_on = |(old, new): (ReplicaFacts, ReplicaFacts)| {
            old.votes && new.votes && old.address == new.address && old.boot != new.boot
        };
        let is_next = before.version.checked_add(1) == Some(self.version);
        (is_next && before.all_replicas().zip(self.all_replicas()).any(votes_on))
            .then_some("lets a replica vote on across a restart")
    }
}

/// A box's vote on the map.
pub struct LabelFacts {
    pub box_id: BoxId,
    pub promised_term: u64,
    /// It was written under the boot that is still running.
    pub is_fresh: bool,
    pub map: Map,
}

pub fn stamp_term(stamp: Stamp) -> u64 {
    stamp.term.0.into()
}

/// The stamp for `box_id` in a copy of a whole disk.
pub fn stamp_in_image(image: &[u8], box_id: BoxId) -> Stamp {
    Stamp::from_word(layout::words(&image[STAMPS as usize + box_id * 8..]).next().unwrap_or(0))
}

/// The stamps in a write that begins at the stamp of box `first`.
pub fn stamps_written(first: BoxId, bytes: &[u8]) -> impl Iterator<Item = (BoxId, Stamp)> {
    (first..).zip(layout::words(bytes).map(Stamp::from_word))
}

impl Anatomy<'_> {
    pub fn label(self) -> Option<LabelFacts> {
        self.label_named_by(self.model.word(Label::POINTER))
    }

    /// The label that is current once the label pointer is `pointer`.
    pub fn label_named_by(self, pointer: u64) -> Option<LabelFacts> {
        let region_bytes = self.model.greeting().region_bytes;
        let address = Label::address(region_bytes, Label::copy_named(pointer).ok()?);
        let label: Label =
            self.model.peek(address, Label::room_bytes(region_bytes) as usize, layout::unseal)?;
        let is_fresh = label.boot == self.model.greeting().boot.0;
        Some(LabelFacts {
            box_id: label.box_id,
            is_fresh,
            promised_term: label.promised.0.into(),
            map: label.map,
        })
    }

    /// The stamp that this box has for `box_id`.
    pub fn stamp(self, box_id: BoxId) -> Stamp {
        Stamp::from_word(self.model.word(STAMPS + box_id as u64 * 8))
    }

    /// The lowest that a power loss could leave of it.
    pub fn durable_stamp(self, box_id: BoxId) -> Stamp {
        let medium = self.model.medium.borrow();
        let earlier = medium.earlier_words(STAMPS + box_id as u64 * 8).map(Stamp::from_word);
        earlier.fold(self.stamp(box_id), Stamp::min)
    }

    fn notice(self) -> Notice {
        Notice::from_word(self.model.word(Scratch::of(self.model.greeting()).notice))
    }

    /// The version of the map that this box shows, or 0.
    pub fn shown_version(self) -> u64 {
        self.notice().map_version.into()
    }

    pub fn shown_map(self) -> Option<Map> {
        self.map_shown_by(Some(self.notice()).filter(|notice| notice.is_open())?)
    }

    fn map_shown_by(self, notice: Notice) -> Option<Map> {
        let scratch = Scratch::of(self.model.greeting());
        self.model.peek(scratch.map(notice.copy), scratch.map_room_bytes as usize, layout::unseal)
    }

    /// The map that a new notice shows, unless the box has shown it already. A torn map is an error.
    pub fn newly_shown(self, notice: u64) -> Result<Option<Map>, String> {
        let notice = Notice::from_word(notice);
        if self.notice().map_version >= notice.map_version {
            return Ok(None);
        }
        self.map_shown_by(notice).map(Some).ok_or("shows a torn map".into())
    }
}

/// Whether a verb at `address` finds an operator's request waiting there.
pub fn has_request_at(model: &ModelBox, address: u64) -> bool {
    address == Scratch::of(model.greeting()).request && model.word(address) != 0
}

pub fn describe_label(Label { promised, map, .. }: &Label) -> String {
    let replica = |replica: &layout::Replica| match replica.status {
        Status::Active => format!("{}", replica.box_id),
        Status::Inactive => format!("({})", replica.box_id),
        Status::Blank => format!("!{}", replica.box_id),
    };
    let partitions: Vec<_> =
        map.partitions.iter().map(|replicas| replicas.each_ref().map(replica).join(" ")).collect();
    let members: Vec<_> =
        map.members().map(|(box_id, member)| format!("{box_id}={}", member.address)).collect();
    format!("promised {}, map {}.{} {partitions:?} of {members:?}", promised.0, map.term.0, map.version)
}
