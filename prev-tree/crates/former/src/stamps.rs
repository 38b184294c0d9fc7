//! How formats 4 and 5 told an old disk: by the stamps that a mender left on all boxes.
//!
//! ```text
//! 8       the notch                                                      not in format 4
//! 64      the table of stamps, twice, each followed by 16 notes of notches
//! 4096    the label, twice; the notes of further boxes end the second
//! ```
//!
//! A disk that the stamps do not expose may still be an image from after its last stamp. So there may be a [`Doubt`] about it.

use serde::Deserialize;

use crate::bits::{bits, checksum_words};
use crate::disk::{Disk, Disks, MISSING, NOTCH_ADDRESS, OLD};
use crate::error::Error;
use crate::map::{Aside, Doubt, Label, Map, Member, Stamp};
use crate::places::label_room_bytes;
use crate::region::Region;

/// Boxes that went down together have stamps that are at most this many rounds apart.
const ROUNDS_APART_MAX: u64 = 4;
const STAMPS: [u64; 2] = [64, 2080];
const STAMPS_ROOM_BYTES: u64 = 2016;

#[derive(Deserialize)]
struct StampTable {
    /// The seed of its geometry.
    pool: u64,
    box_id: u8,
    stamps: Vec<Stamp>,
}

impl StampTable {
    fn of(region: &Region) -> Option<StampTable> {
        let copy = |address| postcard::from_bytes(&region.unseal(address, STAMPS_ROOM_BYTES)?).ok();
        STAMPS.into_iter().find_map(copy)
    }

    fn stamp_of(&self, box_id: u8) -> Stamp {
        self.stamps.get(usize::from(box_id)).copied().unwrap_or_default()
    }
}

/// Where a region has its note of another box's notch.
fn notch_note_address(region: &Region, box_id: u8) -> u64 {
    let id = u64::from(box_id);
    match STAMPS.get(usize::from(box_id) / 16) {
        Some(table) => table + STAMPS_ROOM_BYTES - (16 - id % 16) * 8,
        None => 4096 + 2 * label_room_bytes(region.bytes()) - (128 - id) * 8,
    }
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
        map.member(box_id)?;
        let stamps = stamps.filter(|table| table.box_id == box_id);
        label.as_ref().is_none_or(|label| label.is_of(map)).then_some(Claim {
            has_label: label.is_some(),
            box_id,
            stamps,
        })
    }

    fn stamp_of(&self, box_id: u8) -> Stamp {
        self.stamps.as_ref().map(|table| table.stamp_of(box_id)).unwrap_or_default()
    }
}

pub fn judge_all(map: &Map, regions: &[Region]) -> Result<Disks, Error> {
    let claim = |(index, region)| Some((index, Claim::of(region, map)?));
    let evidence = Evidence { map, regions, claims: regions.iter().enumerate().filter_map(claim).collect() };
    map.members().map(|(box_id, member)| Ok((box_id, evidence.judge(box_id, member)?))).collect()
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
            return Ok(Err(MISSING));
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
            return Ok(Err(OLD));
        }
        let doubt = member.doubt.max(self.doubt(box_id, member, region, stamp));
        Ok(Disk::of(self.map, (box_id, member), (*index, region), doubt, claim.has_label))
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
