//! One member's disk, as each format's rules have judged it.

use std::collections::BTreeMap;

use crate::bits::{bits, majority};
use crate::map::{Doubt, Map, Member, Partition};
use crate::places::Plan;
use crate::region::Region;

pub const NOTCH_ADDRESS: u64 = 8;
pub const MISSING: &str = "has no region file here, or an empty or unreadable one";
pub const OLD: &str = "has an old disk";

/// For each member, its disk or why that is out.
pub type Disks = BTreeMap<u8, Result<Disk, &'static str>>;

pub struct Disk {
    /// Its place in the pool's list of regions.
    pub region: usize,
    pub plan: Plan,
    pub doubt: Option<Doubt>,
    pub has_label: bool,
}

impl Disk {
    /// For a member's region, with its place among all, unless that lacks what the map places on it.
    pub fn of(
        map: &Map,
        (box_id, member): (u8, &Member),
        (index, region): (usize, &Region),
        doubt: Option<Doubt>,
        has_label: bool,
    ) -> Result<Disk, &'static str> {
        let has_its_arrays = |plan: &Plan| {
            let level_word = majority(region.word(plan.level_word()));
            let level =
                if level_word == bits(level_word, 0, 5) * 0x1041 { bits(level_word, 0, 5) } else { 0 };
            let has_array = |(id, partition, position): (usize, &Partition, usize)| {
                partition.sites[position].is_some_and(|site| {
                    majority(region.word(plan.array_word(site.array)))
                        == u64::from(site.birth) << 13 | (id as u64 + 1)
                })
            };
            level >= member.level.into() && map.replicas_on(box_id).all(has_array)
        };
        let plan = map.geometry.plan(region.bytes()).filter(|_| region.bytes() == member.region_bytes);
        let plan = plan.filter(has_its_arrays).ok_or("lacks replicas that the map places on it")?;
        Ok(Disk { region: index, plan, doubt, has_label })
    }
}
