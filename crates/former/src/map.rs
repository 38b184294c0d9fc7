//! What a region begins with: its box's stamps, and its label, which has the map.
//!
//! ```text
//! 8       the notch                                                      not in format 4
//! 64      the table of stamps, twice, each followed by 16 notes of notches
//! 4096    the label, twice; the notes of further boxes end the second
//! ```

use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::places::{Geometry, label_room_bytes};
use crate::region::{HEADER_BYTES, Region};

const STAMPS: [u64; 2] = [64, 2080];
const STAMPS_ROOM_BYTES: u64 = 2016;

/// A mender raised each box's stamp several times a second, and noted it on the others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Stamp {
    pub term: u64,
    pub round: u64,
}

#[derive(Deserialize)]
pub struct StampTable {
    /// The seed of its geometry.
    pub pool: u64,
    pub box_id: u8,
    pub stamps: Vec<Stamp>,
}

pub struct Label {
    pub box_id: u8,
    pub map: Map,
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
}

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
}

/// Why a good stamp is not enough for a disk. The gravest is last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub enum Doubt {
    Unwatched,
    Copied,
    Accused,
    Superseded,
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
    /// How often its buckets have been doubled.
    pub level: u8,
    /// While the last doubling goes on, the generation in which it began.
    pub splitting_since: Option<u64>,
    /// `recover-map` has not yet found what a lost map did to it.
    pub is_unsearched: bool,
}

/// Where a replica has its slots.
#[derive(Clone, Copy, Deserialize)]
pub struct Site {
    pub box_id: u8,
    pub array: u32,
    /// Tells it from an earlier replica in the same array.
    pub birth: u8,
}

/// A position that is catching up is on a disk that has restarted, as every disk of a stopped pool has.
#[derive(Deserialize)]
enum Status {
    Active,
    CatchingUp(#[expect(dead_code, reason = "it is only passed over")] u64),
    Lost,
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

    /// Fields that format 4 lacks.
    fn take_new<T: DeserializeOwned + Default>(&mut self) -> Option<T> {
        if self.format == 4 { Some(T::default()) } else { self.take() }
    }

    fn list<T>(&mut self, item: impl Fn(&mut Self) -> Option<T>) -> Option<Vec<T>> {
        (0..self.take::<u32>()?).map(|_| item(self)).collect()
    }

    fn label(&mut self) -> Option<Label> {
        let (box_id, _boot, _promised): (u8, u64, u64) = self.take()?;
        let (ballot, geometry): (_, Geometry) = self.take()?;
        let members = self.list(|it| if it.take()? { it.member().map(Some) } else { Some(None) })?;
        let voters = self.take()?;
        let (requires_third, _range_buckets, _pace): (bool, u32, Option<u64>) = self.take()?;
        let partitions = self.list(Fields::partition)?;
        let geometry = Geometry { format: self.format, ..geometry };
        Some(Label { box_id, map: Map { ballot, geometry, members, voters, requires_third, partitions } })
    }

    fn member(&mut self) -> Option<Member> {
        let (address, rack): (String, String) = self.take()?;
        let (region_bytes, boot, is_draining, level, lowest_stamp): (_, _, bool, _, _) = self.take()?;
        let (doubt, cleared, aside) = self.take_new()?;
        Some(Member {
            address,
            rack,
            is_draining,
            region_bytes,
            boot,
            level,
            lowest_stamp,
            doubt,
            cleared,
            aside,
        })
    }

    fn partition(&mut self) -> Option<Partition> {
        let (generation, statuses): (u64, [Status; 4]) = self.take()?;
        let (_fences, _moving, _salvages): ([u64; 4], Option<u8>, u32) = self.take()?;
        let _salvaged_at_ms: u64 = self.take_new()?;
        let (level, is_splitting): (u8, bool) = self.take()?;
        let (since, unsearched, _forgotten_from): (u64, u8, u64) = self.take_new()?;
        let _followed_deeds: Vec<(u8, u64)> = self.take_new()?;
        let _unheard: Vec<(u8, Site, u64)> = self.take_new()?;
        let sites: [Site; 4] = self.take()?;
        let sites = std::array::from_fn(|it| (!matches!(statuses[it], Status::Lost)).then_some(sites[it]));
        let splitting_since = is_splitting.then_some(since);
        Some(Partition { generation, sites, level, splitting_since, is_unsearched: unsearched != 0 })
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
}

impl StampTable {
    pub fn of(region: &Region) -> Option<StampTable> {
        let copy = |address| postcard::from_bytes(&region.unseal(address, STAMPS_ROOM_BYTES)?).ok();
        STAMPS.into_iter().find_map(copy)
    }

    pub fn stamp_of(&self, box_id: u8) -> Stamp {
        self.stamps.get(usize::from(box_id)).copied().unwrap_or_default()
    }
}

/// Where a region has its note of another box's notch.
pub fn notch_note_address(region: &Region, box_id: u8) -> u64 {
    let id = u64::from(box_id);
    match STAMPS.get(usize::from(box_id) / 16) {
        Some(table) => table + STAMPS_ROOM_BYTES - (16 - id % 16) * 8,
        None => 4096 + 2 * label_room_bytes(region.bytes()) - (128 - id) * 8,
    }
}
