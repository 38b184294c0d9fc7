//! The map: which boxes there are, and where each partition's replicas live.

use fabric::BootId;
use serde::{Deserialize, Serialize};

use crate::Geometry;

pub const BOXES_MAX: usize = 128;

/// A box's place in [`Map::boxes`].
pub type BoxId = usize;

/// One spell of one mender's leadership.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Term(pub u32);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Map {
    /// The term that made this map.
    pub term: Term,
    /// One more than the map before.
    pub version: u32,
    pub geometry: Geometry,
    pub boxes: Vec<Option<Member>>,
    /// The members of the map before. A majority of each list must hold this one.
    pub former: Vec<BoxId>,
    pub partitions: Vec<Partition>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub address: String,
    pub rack: String,
    pub region_bytes: u64,
    /// The boot that was let in. Under any other, the box counts for nothing.
    pub boot: u64,
    pub draining: bool,
}

pub type Partition = [Replica; 3];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replica {
    pub box_id: BoxId,
    /// Which of the box's arrays holds the slots. Meaningless while the replica is blank.
    pub array: u32,
    pub status: Status,
    /// The version of the map since which this replica has forgotten nothing.
    pub since: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Status {
    /// Votes.
    Active,
    /// Intact as far as its stamp tells, and perhaps behind.
    Inactive,
    /// Gone, or not to be believed.
    Blank,
}

impl Member {
    pub fn admits(&self, boot: BootId) -> bool {
        self.boot == boot.0
    }
}

impl Map {
    pub fn member(&self, box_id: BoxId) -> Option<&Member> {
        self.boxes.get(box_id)?.as_ref()
    }

    pub fn members(&self) -> impl Iterator<Item = (BoxId, &Member)> {
        self.boxes.iter().enumerate().filter_map(|(box_id, member)| Some((box_id, member.as_ref()?)))
    }

    pub fn find(&self, address: &str) -> Option<BoxId> {
        self.members().find(|(_, member)| member.address == address).map(|(box_id, _)| box_id)
    }

    /// The replicas on a box, each with its partition.
    pub fn replicas_on(&self, box_id: BoxId) -> impl Iterator<Item = (u32, &Replica)> {
        let all = (0..)
            .zip(&self.partitions)
            .flat_map(|(index, partition)| partition.iter().map(move |one| (index, one)));
        all.filter(move |(_, replica)| replica.box_id == box_id)
    }

    /// Whether the boxes that `agree` are a majority of the members, and of the former members.
    pub fn is_quorum(&self, agree: impl Fn(BoxId) -> bool) -> bool {
        let majority =
            |boxes: &[BoxId]| boxes.iter().filter(|&&box_id| agree(box_id)).count() > boxes.len() / 2;
        majority(&self.former) && majority(&self.members().map(|(box_id, _)| box_id).collect::<Vec<_>>())
    }

    /// The next map, so far unchanged.
    pub fn successor(&self, term: Term) -> Map {
        let former = self.members().map(|(box_id, _)| box_id).collect();
        Map { term, version: self.version + 1, former, ..self.clone() }
    }
}
