//! A region's label, which has the map, and the nameplate of format 6. The label lies twice at 4096.

use std::ops::RangeBounds;

use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::places::{Geometry, label_room_bytes};
use crate::region::{HEADER_BYTES, Region};

const NAMEPLATES: [u64; 2] = [512, 1024];
const NAMEPLATE_ROOM_BYTES: u64 = 512;

pub struct Label {
    pub box_id: u8,
    pub map: Map,
}

/// Says whose disk a box has.
#[derive(Deserialize)]
pub struct Nameplate {
    /// The seed of its geometry.
    pool: u64,
    pub box_id: u8,
    _heartbeat: (u64, u64),
    /// The version of a map that had been agreed.
    pub map: u64,
    _members: u128,
    pub series: u64,
}

pub struct Map {
    /// Its term and its version. The latest map has the highest.
    pub ballot: (u64, u64),
    pub geometry: Geometry,
    /// By box id.
    pub members: Vec<Option<Member>>,
    /// The new voters and the old, as sets of box ids.
    pub voters: [u128; 2],
    /// The mender ran with `--require-third`.
    pub requires_third: bool,
    pub partitions: Vec<Partition>,
    /// The ids of the boxes that only keep notes.
    pub witness_boxes: Vec<u8>,
    /// By box id, for members that have no active replica.
    pub lineages: Vec<(u8, Lineage)>,
}

/// A field that its format lacks has the default.
pub struct Member {
    pub address: String,
    pub rack: String,
    pub is_draining: bool,
    pub region_bytes: u64,
    pub boot: u64,
    /// How many doublings of the index its disk has slots for.
    pub level: u8,
    /// A disk with a lower stamp is one from before the box was last formatted.
    pub lowest_stamp: Stamp,
    pub doubt: Option<Doubt>,
    /// Notes of its notch count only if they were made for this.
    pub cleared: u64,
    pub aside: Option<Aside>,
    pub witnesses: Witnesses,
    /// The version of the map that began the present series of its notches.
    pub series: u64,
    /// The series that began when it was last formatted.
    pub formatted: u64,
}

/// A mender raised each box's stamp several times a second, and noted it on the others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Stamp {
    pub term: u64,
    pub round: u64,
}

/// Two sets of box ids, which differ while the list changes.
#[derive(Clone, Copy, Default, Deserialize)]
pub struct Witnesses {
    pub current: u128,
    /// Empty in a series that has no notes yet.
    pub former: u128,
}

/// Why a disk that is not shown to be old still does not count as one of two. The gravest is last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub enum Doubt {
    Unwatched,
    Copied,
    Accused,
    Superseded,
    /// No map holds this one.
    Unchecked,
}

/// What became of a box that was out when others were believed by their stamps.
#[derive(Clone, Copy, Debug, Deserialize)]
pub enum Aside {
    Uncompared,
    Kept,
    Dropped,
    Levelled,
}

pub struct Partition {
    pub generation: u64,
    /// The three positions, and the replica that is moving in. `None` for one that has been given up.
    pub sites: [Option<Site>; 4],
    pub statuses: [Status; 4],
    /// No step of a lower generation could reach the replica.
    pub fences: [u64; 4],
    pub floor: Floor,
    /// How often its buckets have been doubled.
    pub level: u8,
    /// While the last doubling goes on, the generation in which it began.
    pub splitting_since: Option<u64>,
    /// `recover-map` has not yet found what a lost map did to it.
    pub is_unsearched: bool,
}

/// What a partition's versions count from.
#[derive(Clone, Copy, Default, Deserialize)]
pub struct Floor {
    pub height: u64,
    /// The generation in which it rose.
    pub since: u64,
}

/// The boots of a box before its present one, back to the last under which it had an active replica.
#[derive(Clone, Default, Deserialize)]
pub struct Lineage {
    /// The last is the one that the disk showed when the present boot was let in.
    pub earlier: Vec<u64>,
    /// The version of the map that did so.
    pub since: u64,
}

/// Where a replica has its slots.
#[derive(Clone, Copy, Deserialize)]
pub struct Site {
    pub box_id: u8,
    pub array: u32,
    /// Tells it from an earlier replica in the same array.
    pub birth: u8,
}

/// No quorum goes by whether a replica had caught up, for every box of a stopped pool must restart.
#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub enum Status {
    Active,
    /// Since this generation.
    CatchingUp(u64),
    Lost,
    /// The same, on a disk that counts on an operator's word.
    Trusted(u64),
}

/// Reads one field after another.
struct Fields<'a> {
    rest: &'a [u8],
    format: u64,
}

impl Fields<'_> {
    fn take<T: DeserializeOwned>(&mut self) -> Option<T> {
        let (value, rest) = postcard::take_from_bytes(self.rest).ok()?;
        self.rest = rest;
        Some(value)
    }

    /// Fields that only these formats have.
    fn take_in<T: DeserializeOwned + Default>(&mut self, formats: impl RangeBounds<u64>) -> Option<T> {
        if formats.contains(&self.format) { self.take() } else { Some(T::default()) }
    }

    fn list<T>(&mut self, item: impl Fn(&mut Self) -> Option<T>) -> Option<Vec<T>> {
        (0..self.take::<u32>()?).map(|_| item(self)).collect()
    }

    fn label(&mut self) -> Option<Label> {
        let (box_id, _boot, _promised): (u8, u64, u64) = self.take()?;
        let (ballot, geometry): (_, Geometry) = self.take()?;
        let members = self.list(|it| if it.take()? { it.member().map(Some) } else { Some(None) })?;
        let voters = self.take()?;
        let requires_third = self.take_in(..=5)?;
        let (_range_buckets, _pace): (u32, Option<u64>) = self.take()?;
        let partitions = self.list(Fields::partition)?;
        let (_timeline, witness_boxes): (u64, Vec<(u8, String, String, bool)>) = self.take_in(6..)?;
        let lineages = if self.rest.is_empty() { Vec::new() } else { self.take_in(6..)? };
        let map = Map {
            ballot,
            geometry: Geometry { format: self.format, ..geometry },
            members,
            voters,
            requires_third,
            partitions,
            witness_boxes: witness_boxes.into_iter().map(|(box_id, ..)| box_id).collect(),
            lineages,
        };
        Some(Label { box_id, map })
    }

    fn member(&mut self) -> Option<Member> {
        let (address, rack): (String, String) = self.take()?;
        let (region_bytes, boot, is_draining, level) = self.take()?;
        let lowest_stamp = self.take_in(..=5)?;
        let (doubt, cleared, aside): (Option<Doubt>, _, _) = self.take_in(5..=5)?;
        let (witnesses, series, formatted, is_superseded): (_, _, _, bool) = self.take_in(6..)?;
        Some(Member {
            address,
            rack,
            is_draining,
            region_bytes,
            boot,
            level,
            lowest_stamp,
            doubt: doubt.or(is_superseded.then_some(Doubt::Superseded)),
            cleared,
            aside,
            witnesses,
            series,
            formatted,
        })
    }

    fn partition(&mut self) -> Option<Partition> {
        let (generation, statuses, fences): (u64, [Status; 4], [u64; 4]) = self.take()?;
        let (_moving, _salvages): (Option<u8>, u32) = self.take()?;
        let _salvaged_at_ms: u64 = self.take_in(5..)?;
        let (level, is_splitting): (u8, bool) = self.take()?;
        let since: u64 = self.take_in(5..)?;
        let floor = self.take_in(6..)?;
        let (unsearched, _forgotten_from, _followed_deeds): (u8, u64, Vec<(u8, u64)>) = self.take_in(5..)?;
        let _unheard: Vec<(u8, Site, u64)> = self.take_in(5..=5)?;
        let sites: [Site; 4] = self.take()?;
        Some(Partition {
            generation,
            sites: std::array::from_fn(|it| (statuses[it] != Status::Lost).then_some(sites[it])),
            statuses,
            fences,
            floor,
            level,
            splitting_since: is_splitting.then_some(since),
            is_unsearched: unsearched != 0,
        })
    }
}

impl Label {
    /// The later of its two copies.
    pub fn of(region: &Region) -> Option<Label> {
        let room_bytes = label_room_bytes(region.bytes());
        let copy = |address| {
            let bytes = region.unseal(address, room_bytes)?;
            Fields { rest: &bytes, format: region.header.format }.label()
        };
        [4096, 4096 + room_bytes].into_iter().filter_map(copy).max_by_key(|label| label.map.ballot)
    }

    /// Whether the disk with this label is that of a member of `map`. A box that has left the pool may have had the id of one
    /// that came later.
    pub fn is_of(&self, map: &Map) -> bool {
        let addresses = self.map.member(self.box_id).zip(map.member(self.box_id));
        self.map.geometry.seed == map.geometry.seed
            && addresses.is_some_and(|(then, now)| then.address == now.address)
    }
}

impl Nameplate {
    pub fn of(region: &Region, map: &Map) -> Option<Nameplate> {
        let copy = |address| postcard::from_bytes(&region.unseal(address, NAMEPLATE_ROOM_BYTES)?).ok();
        NAMEPLATES.into_iter().find_map(copy).filter(|it: &Nameplate| it.pool == map.geometry.seed)
    }
}

impl Member {
    /// The `--size` of its box.
    pub fn file_bytes(&self) -> u64 {
        HEADER_BYTES + self.region_bytes
    }
}

impl Map {
    pub fn members(&self) -> impl Iterator<Item = (u8, &Member)> {
        (0..).zip(&self.members).filter_map(|(box_id, member)| Some((box_id, member.as_ref()?)))
    }

    pub fn member(&self, box_id: u8) -> Option<&Member> {
        self.members.get(usize::from(box_id))?.as_ref()
    }

    /// Each partition that has a replica on a box, with its id and the position of that replica.
    pub fn replicas_on(&self, box_id: u8) -> impl Iterator<Item = (usize, &Partition, usize)> {
        self.partitions.iter().enumerate().filter_map(move |(id, partition)| {
            let position =
                partition.sites.iter().position(|site| site.is_some_and(|it| it.box_id == box_id))?;
            Some((id, partition, position))
        })
    }
}

impl Partition {
    pub fn is_trusted(&self, position: usize) -> bool {
        matches!(self.statuses[position], Status::Trusted(_))
    }
}
