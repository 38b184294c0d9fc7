//! Which map is the latest, and how far each disk can be believed.
//!
//! A disk is **out** if it is missing, empty, or shown to be old by the others. One that is in may still be old. Three replicas
//! outweigh that. Two do only if there is no [`Doubt`] about either.

use std::fmt;
use std::path::Path;

use crate::disk::{Disk, Disks};
use crate::error::Error;
use crate::map::{Doubt, Label, Map, Member, Partition};
use crate::places::Plan;
use crate::region::Region;
use crate::{stamps, witnesses};

const UNCHECKED: &str = "has too few of its witnesses' files here";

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
    disks: Disks,
    trust: Trust,
    /// They stay locked.
    regions: Vec<Region>,
}

/// One replica of a partition, on a disk that is in.
pub(crate) struct Replica<'a> {
    pub region: &'a Region,
    pub plan: &'a Plan,
    pub array: u32,
}

/// The latest map of the pool that most labels belong to.
fn latest_map(regions: &[Region]) -> Option<Map> {
    let maps = Vec::from_iter(regions.iter().filter_map(Label::of).map(|label| label.map));
    let seeds = Vec::from_iter(maps.iter().map(|map| map.geometry.seed));
    maps.into_iter()
        .max_by_key(|map| (seeds.iter().filter(|&&it| it == map.geometry.seed).count(), map.ballot))
}

impl Pool {
    /// `regions` are of one pool and of [`FORMATS`](crate::FORMATS), in any order. It fails unless each partition has enough replicas.
    pub fn open(regions: Vec<Region>, trust: Trust) -> Result<Pool, Error> {
        let map = latest_map(&regions).ok_or(Error::NoMap)?;
        let (map, disks) = match map.geometry.format {
            ..=5 => stamps::judge_all(&map, &regions).map(|disks| (map, disks))?,
            _ => witnesses::judge_all(map, &regions)?,
        };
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

    /// Those of the boxes that are read, and of its witness-only boxes.
    pub fn files(&self) -> impl Iterator<Item = &Path> {
        let witness_only = self.regions.iter().filter(|region| witnesses::is_witness_only(region, &self.map));
        self.members()
            .filter_map(|(box_id, _)| self.file(box_id))
            .chain(witness_only.map(|it| it.path.as_path()))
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

    /// A map was agreed once most voters had it. So most voters' labels include the latest, unless one of them has gone back.
    fn require_voters(&self) -> Result<(), Error> {
        let flaw = |box_id: u8| match self.disk(box_id) {
            Ok(disk) if disk.has_label => None,
            Ok(_) => Some(self.describe(box_id, "has lost its label")),
            Err(flaw) => Some(self.describe(box_id, flaw)),
        };
        for voters in self.map.voters {
            let ids = || (0..128).filter(|box_id| voters >> box_id & 1 == 1);
            let flaws = Vec::from_iter(ids().filter_map(flaw));
            if 2 * flaws.len() >= voters.count_ones() as usize {
                return Err(Error::TooFewVoters(flaws.join(", ")));
            }
            let is_unchecked = |&box_id: &u8| {
                self.disk(box_id).is_ok_and(|disk| disk.has_label && disk.doubt == Some(Doubt::Unchecked))
            };
            let unchecked = Vec::from_iter(ids().filter(is_unchecked).map(|it| self.describe(it, UNCHECKED)));
            let is_bare = 2 * (flaws.len() + 1) >= voters.count_ones() as usize;
            if is_bare && !unchecked.is_empty() && self.trust == Trust::Refuse {
                return Err(Error::Doubted {
                    place: "the map".into(),
                    flaws: [flaws, unchecked].concat().join(", "),
                });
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

    /// Whether a disk that an operator has trusted serves without the third. What the two lack is then given up.
    pub(crate) fn forks(&self, partition: &Partition) -> bool {
        let replicas = self.replicas(partition);
        let present = || (0..3).filter(|&position| replicas[position].is_some());
        present().count() == 2 && present().any(|position| partition.is_trusted(position))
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
        let is_trusted = |position: usize| partition.is_trusted(position) && disk(position).is_some();
        let is_sure = match count {
            2 if (0..3).any(is_trusted) && !self.forks(partition) => false,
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
                Ok(Some(Doubt::Unchecked)) => UNCHECKED,
                Ok(None) if is_trusted(position) => "counts only on an operator's word",
                Ok(None) => self.map.requires_third.then_some("was not to be believed without the third")?,
            };
            Some(self.describe(site.box_id, flaw))
        };
        let (place, flaws) = (place.to_string(), Vec::from_iter((0..3).filter_map(flaw)).join(", "));
        Err(if count < 2 { Error::TooFewReplicas { place, flaws } } else { Error::Doubted { place, flaws } })
    }
}
