//! Which map is the latest, and how far each disk can be believed.
//!
//! A disk is **out** if it is missing, empty, or shown to be old by the stamps on the others. One that is in may still be an image
//! from after its last stamp. Three replicas outweigh that. Two do only if there is no [`Doubt`] about either.

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;

use crate::bits::{bits, checksum_words, majority};
use crate::error::Error;
use crate::map::{Aside, Doubt, Label, Map, Member, Partition, Stamp, StampTable, notch_note_address};
use crate::places::Plan;
use crate::region::Region;

/// Boxes that went down together have stamps that are at most this many rounds apart.
const ROUNDS_APART_MAX: u64 = 4;
const NOTCH_ADDRESS: u64 = 8;

/// What to do where only two replicas are left, and one may be old.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trust {
    Refuse,
    /// The operator accepts the loss of writes that such a disk lacks.
    DoubtedDisks,
}

/// A stopped pool.
pub struct Pool {
    pub(crate) map: Map,
    /// For each member, its disk or why that is out.
    disks: BTreeMap<u8, Result<Disk, &'static str>>,
    trust: Trust,
    /// They stay locked.
    regions: Vec<Region>,
}

struct Disk {
    /// Its place in [`Pool::regions`].
    region: usize,
    plan: Plan,
    doubt: Option<Doubt>,
    has_label: bool,
}

/// One replica of a partition, on a disk that is in.
pub(crate) struct Replica<'a> {
    pub region: &'a Region,
    pub plan: &'a Plan,
    pub array: u32,
}

/// What a region says of itself.
struct Claim {
    has_label: bool,
    box_id: u8,
    stamps: Option<StampTable>,
}

impl Claim {
    /// `None` unless the region is that of a member of `map`.
    fn of(region: &Region, map: &Map) -> Option<Claim> {
        let label = Label::of(region);
        let stamps = StampTable::of(region).filter(|table| table.pool == map.geometry.seed);
        let box_id =
            label.as_ref().map(|label| label.box_id).or(stamps.as_ref().map(|table| table.box_id))?;
        let address = &map.member(box_id)?.address;
        // A box that has left the pool may have had the id of one that came later.
        let is_own = |label: &Label| {
            label.map.geometry.seed == map.geometry.seed
                && label.map.member(box_id).is_some_and(|member| member.address == *address)
        };
        let stamps = stamps.filter(|table| table.box_id == box_id);
        label.as_ref().is_none_or(is_own).then_some(Claim { has_label: label.is_some(), box_id, stamps })
    }

    fn stamp_of(&self, box_id: u8) -> Stamp {
        self.stamps.as_ref().map(|table| table.stamp_of(box_id)).unwrap_or_default()
    }
}

/// The latest map of the pool that most labels belong to.
fn latest_map(regions: &[Region]) -> Option<Map> {
    let maps = Vec::from_iter(regions.iter().filter_map(Label::of).map(|label| label.map));
    let seeds = Vec::from_iter(maps.iter().map(|map| map.geometry.seed));
    maps.into_iter()
        .max_by_key(|map| (seeds.iter().filter(|&&it| it == map.geometry.seed).count(), map.ballot))
}

/// All that speaks for or against the disks.
struct Evidence<'a> {
    map: &'a Map,
    regions: &'a [Region],
    claims: Vec<(usize, Claim)>,
}

impl Evidence<'_> {
    fn judge(&self, box_id: u8, member: &Member) -> Result<Result<Disk, &'static str>, Error> {
        let own = self.claims.iter().filter(|(_, claim)| claim.box_id == box_id);
        let Some((index, claim)) = own.max_by_key(|(_, claim)| claim.stamp_of(box_id)) else {
            return Ok(Err("has no region file here, or an empty or unreadable one"));
        };
        let region = &self.regions[*index];
        match member.aside {
            Some(Aside::Kept) => return Err(Error::Kept(region.path.clone())),
            Some(Aside::Uncompared | Aside::Levelled) => return Err(Error::Uncompared(region.path.clone())),
            Some(Aside::Dropped) => return Ok(Err("has been given up")),
            None if claim.stamps.is_none() => {
                return Ok(Err("has lost its stamps, so nothing says how old it is"));
            }
            None => {}
        }
        let stamp = claim.stamp_of(box_id);
        let is_behind = self.claims.iter().any(|(_, other)| stamp < other.stamp_of(box_id));
        if is_behind || stamp < member.lowest_stamp || stamp == Stamp::default() {
            return Ok(Err("has an old disk"));
        }
        let plan = self.map.geometry.plan(region.bytes()).filter(|_| region.bytes() == member.region_bytes);
        let Some(plan) = plan.filter(|plan| self.has_its_arrays(box_id, member, region, plan)) else {
            return Ok(Err("lacks replicas that the map places on it"));
        };
        let doubt = member.doubt.max(self.doubt(box_id, member, region, stamp));
        Ok(Ok(Disk { region: *index, plan, doubt, has_label: claim.has_label }))
    }

    fn has_its_arrays(&self, box_id: u8, member: &Member, region: &Region, plan: &Plan) -> bool {
        let level_word = majority(region.word(plan.level_word()));
        let level = if level_word == bits(level_word, 0, 5) * 0x1041 { bits(level_word, 0, 5) } else { 0 };
        let has_array_of = |(id, partition): (u64, &Partition)| {
            let mut sites = partition.sites.iter().flatten().filter(|site| site.box_id == box_id);
            sites.all(|site| {
                majority(region.word(plan.array_word(site.array))) == u64::from(site.birth) << 13 | (id + 1)
            })
        };
        level >= member.level.into() && (0..).zip(&self.map.partitions).all(has_array_of)
    }

    fn doubt(&self, box_id: u8, member: &Member, region: &Region, stamp: Stamp) -> Option<Doubt> {
        let last = self.claims.iter().map(|(_, claim)| claim.stamp_of(claim.box_id)).max()?;
        let rounds_max = ROUNDS_APART_MAX * self.map.members.len() as u64;
        if self.map.geometry.format == 4 {
            // It went by the stamps alone.
            None
        } else if self.lacks_a_notch(box_id, member, region) {
            Some(Doubt::Accused)
        } else if !region.is_medium_of(member.boot) {
            Some(Doubt::Copied)
        } else {
            (stamp.term != last.term || last.round - stamp.round > rounds_max).then_some(Doubt::Unwatched)
        }
    }

    /// A node raised a box's notch after a write that a replica lacked, and then noted it on the other boxes.
    fn lacks_a_notch(&self, box_id: u8, member: &Member, region: &Region) -> bool {
        let seed = self.map.geometry.seed;
        let is_sound = |word: &u64| bits(*word, 0, 22) == bits(checksum_words(seed, [word >> 22]), 0, 22) | 1;
        let word = region.word(NOTCH_ADDRESS);
        let mut within_a_bit = [word].into_iter().chain((0..64).map(|bit| word ^ 1 << bit));
        let notch = within_a_bit.find(is_sound).filter(|_| word != 0).unwrap_or(0) >> 22;
        self.claims.iter().map(|&(index, _)| &self.regions[index]).any(|other| {
            let note = other.word(notch_note_address(other, box_id));
            let sum = checksum_words(seed, [note >> 16, box_id.into(), member.cleared]);
            bits(note, 0, 16) == bits(sum, 0, 16) && note >> 22 > notch
        })
    }
}

impl Pool {
    /// `regions` are of one pool and of [`FORMATS`](crate::FORMATS), in any order. It fails unless each partition has enough replicas.
    pub fn open(regions: Vec<Region>, trust: Trust) -> Result<Pool, Error> {
        let map = latest_map(&regions).ok_or(Error::NoMap)?;
        let claim = |(index, region)| Some((index, Claim::of(region, &map)?));
        let claims = regions.iter().enumerate().filter_map(claim).collect();
        let evidence = Evidence { map: &map, regions: &regions, claims };
        let disks = map.members().map(|(box_id, member)| Ok((box_id, evidence.judge(box_id, member)?)));
        let disks = disks.collect::<Result<_, Error>>()?;
        let pool = Pool { map, disks, trust, regions };
        pool.require_voters()?;
        for (id, partition) in pool.map.partitions.iter().enumerate() {
            if partition.is_unsearched {
                return Err(Error::Unsearched);
            }
            pool.require_quorum(partition, [true; 3], format_args!("partition {id}"))?;
        }
        Ok(pool)
    }

    pub fn format(&self) -> u64 {
        self.map.geometry.format
    }

    /// Tells it from any other pool, also from one that had the same pool file.
    pub fn id(&self) -> u64 {
        self.map.geometry.seed
    }

    pub fn partitions(&self) -> u32 {
        self.map.geometry.partitions
    }

    /// The size of its index.
    pub fn buckets(&self) -> u64 {
        self.map.partitions.iter().map(|it| u64::from(self.map.geometry.added_at(it.level).end)).sum()
    }

    /// Its boxes, with their ids.
    pub fn members(&self) -> impl Iterator<Item = (u8, &Member)> {
        self.map.members()
    }

    /// `None` if that box is not read.
    pub fn file(&self, box_id: u8) -> Option<&Path> {
        Some(&self.regions[self.disk(box_id).ok()?.region].path)
    }

    /// Names each box that is not read, and says why.
    pub fn boxes_out(&self) -> Vec<String> {
        self.disks
            .keys()
            .filter_map(|&box_id| Some(self.describe(box_id, self.disk(box_id).err()?)))
            .collect()
    }

    fn describe(&self, box_id: u8, flaw: &str) -> String {
        format!("the box {} {flaw}", self.map.member(box_id).map_or("", |member| &member.address))
    }

    fn disk(&self, box_id: u8) -> Result<&Disk, &'static str> {
        self.disks.get(&box_id).ok_or("has left the pool")?.as_ref().map_err(|&flaw| flaw)
    }

    /// A map was agreed once most voters had it. So most voters' labels include the latest.
    fn require_voters(&self) -> Result<(), Error> {
        let flaw = |box_id: u8| match self.disk(box_id) {
            Ok(disk) if disk.has_label => None,
            Ok(_) => Some(self.describe(box_id, "has lost its label")),
            Err(flaw) => Some(self.describe(box_id, flaw)),
        };
        for voters in self.map.voters {
            let flaws = Vec::from_iter((0..128).filter(|box_id| voters >> box_id & 1 == 1).filter_map(flaw));
            if 2 * flaws.len() >= voters.count_ones() as usize {
                return Err(Error::TooFewVoters(flaws.join(", ")));
            }
        }
        Ok(())
    }

    pub(crate) fn replicas(&self, partition: &Partition) -> [Option<Replica<'_>>; 4] {
        partition.sites.map(|site| {
            let disk = self.disk(site?.box_id).ok()?;
            Some(Replica { region: &self.regions[disk.region], plan: &disk.plan, array: site?.array })
        })
    }

    /// Fails unless the positions that are `heard`, and in, are sure to include one that has the latest committed state.
    ///
    /// That state was on two positions. A replica that is moving in never stood in for the old one, so it is not needed.
    pub(crate) fn require_quorum(
        &self,
        partition: &Partition,
        heard: [bool; 3],
        place: impl fmt::Display,
    ) -> Result<(), Error> {
        let disk =
            |position: usize| self.disk(partition.sites[position]?.box_id).ok().filter(|_| heard[position]);
        let doubts = || (0..3).filter_map(disk).map(|disk| disk.doubt);
        let count = doubts().count();
        let gravest = doubts().max().flatten();
        let is_sure = match count {
            3 => doubts().filter(|&doubt| doubt == Some(Doubt::Accused)).count() <= 1,
            // Once the third had been given up, each write went to both.
            2 if partition.sites[..3].iter().any(Option::is_none) => gravest <= Some(Doubt::Unwatched),
            2 => gravest.is_none() && !self.map.requires_third,
            _ => false,
        };
        if is_sure || (count >= 2 && self.trust == Trust::DoubtedDisks) {
            return Ok(());
        }
        let flaw = |position: usize| {
            let Some(site) = partition.sites[position] else { return Some("one has been given up".into()) };
            let flaw = match self.disk(site.box_id).map(|disk| disk.doubt) {
                Err(flaw) => flaw,
                Ok(_) if !heard[position] => "has it damaged",
                Ok(_) if count < 2 => return None,
                Ok(Some(Doubt::Unwatched)) => "did not go down with the others",
                Ok(Some(Doubt::Copied)) => "has a file that has been copied or restored",
                Ok(Some(Doubt::Accused)) => "lacks a write that it had confirmed",
                Ok(Some(Doubt::Superseded)) => "may have given its replicas to another",
                Ok(None) => self.map.requires_third.then_some("was not to be believed without the third")?,
            };
            Some(self.describe(site.box_id, flaw))
        };
        let (place, flaws) = (place.to_string(), Vec::from_iter((0..3).filter_map(flaw)).join(", "));
        Err(if count < 2 { Error::TooFewReplicas { place, flaws } } else { Error::Doubted { place, flaws } })
    }
}
