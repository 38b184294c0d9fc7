//! How format 6 told an old disk: its rollback counter, the **notch**, is below a note of it on one of its witnesses.
//!
//! ```text
//! 8       the notch                      page 32 | count 12 | checksum 19 | one 1
//! 512     the nameplate, twice
//! 2048    for each box, the note of its notch
//! ```
//!
//! A witness-only box has a nameplate and notes, and nothing else.

use crate::bits::{bits, checksum_words, words};
use crate::disk::{Disk, Disks, MISSING, NOTCH_ADDRESS, OLD};
use crate::error::Error;
use crate::lineage::{self, FORGOTTEN_BOOT};
use crate::map::{Doubt, Label, Map, Member, Nameplate, Witnesses};
use crate::region::Region;

const NOTES: u64 = 2048;
const COUNT_BITS: u32 = 12;
/// Each word of a segment table leaves 1 when it is divided by this.
const SEGMENT_PRIME: u64 = 1_000_003;
const SEGMENTS_MIN: usize = 16;

/// What the region of a member or of a witness-only box says of itself.
struct Claim<'a> {
    /// Its place among all regions.
    index: usize,
    region: &'a Region,
    box_id: u8,
    label: Option<Label>,
    nameplate: Option<Nameplate>,
}

impl Claim<'_> {
    fn all<'a>(regions: &'a [Region], map: &Map) -> Vec<Claim<'a>> {
        regions.iter().enumerate().filter_map(|(index, region)| Claim::of(index, region, map)).collect()
    }

    fn of<'a>(index: usize, region: &'a Region, map: &Map) -> Option<Claim<'a>> {
        let (label, nameplate) = (Label::of(region), Nameplate::of(region, map));
        let box_id = label.as_ref().map(|it| it.box_id).or(nameplate.as_ref().map(|it| it.box_id))?;
        let nameplate = nameplate.filter(|it| it.box_id == box_id);
        let belongs = match &label {
            Some(label) => label.is_of(map),
            None => map.member(box_id).is_some() || map.witness_boxes.contains(&box_id),
        };
        belongs.then_some(Claim { index, region, box_id, label, nameplate })
    }
}

pub fn is_witness_only(region: &Region, map: &Map) -> bool {
    Claim::of(0, region, map).is_some_and(|claim| map.witness_boxes.contains(&claim.box_id))
}

/// Also returns the map that counts, which is the `latest` unless a restore has given that up.
pub fn judge_all(latest: Map, regions: &[Region]) -> Result<(Map, Disks), Error> {
    if is_of_unreleased_build(&latest, regions) {
        return Err(Error::UnreleasedFormat);
    }
    let labelled = Claim::all(regions, &latest).into_iter().filter_map(|it| Some((it.label?, it.nameplate)));
    let map = lineage::running_beside(&latest, labelled).unwrap_or(latest);
    let mut evidence = Evidence { map: &map, claims: Claim::all(regions, &map), disowned: Vec::new() };
    let disowned = evidence.claims.iter().filter(|claim| evidence.is_disowned(claim));
    evidence.disowned = disowned.map(|claim| claim.index).collect();
    let disks = map.members().map(|(box_id, member)| Ok((box_id, evidence.judge(box_id, member)?)));
    let disks = disks.collect::<Result<_, Error>>()?;
    Ok((map, disks))
}

/// Commit d7466306 gave the same number, label and checksums to other slots and records. Its regions have no location hints,
/// so their segment tables follow the slots. A hint or a commit note passes for a word of such a table once in a million.
fn is_of_unreleased_build(map: &Map, regions: &[Region]) -> bool {
    let has_table_after_slots = |region: &Region| {
        Label::of(region).filter(|label| label.is_of(map))?;
        let table = region.read(map.geometry.plan(region.bytes())?.page_after_slots(), SEGMENTS_MIN * 8)?;
        Some(words(&table).filter(|word| word % SEGMENT_PRIME == 1).count() * 2 > SEGMENTS_MIN)
    };
    let findings = Vec::from_iter(regions.iter().filter_map(has_table_after_slots));
    findings.iter().filter(|&&has_table| has_table).count() * 2 >= findings.len().max(1)
}

/// All that speaks for or against the disks.
struct Evidence<'a> {
    map: &'a Map,
    claims: Vec<Claim<'a>>,
    /// The regions that are from a future which a restore has given up.
    disowned: Vec<usize>,
}

/// What the witnesses say of one box.
struct Notes {
    highest: u64,
    /// They include one of any set that was enough for an answer.
    are_enough: bool,
}

impl Evidence<'_> {
    fn judge(&self, box_id: u8, member: &Member) -> Result<Result<Disk, &'static str>, Error> {
        let own = self.claims.iter().filter(|claim| claim.box_id == box_id);
        let is_disowned = |claim: &Claim| self.disowned.contains(&claim.index);
        let Some(claim) = own.max_by_key(|claim| (!is_disowned(claim), self.notch(claim))) else {
            return Ok(Err(MISSING));
        };
        if member.boot == FORGOTTEN_BOOT {
            // It may hold replicas that only lost maps had moved there.
            return Err(Error::Unsearched);
        }
        let has_passed = match &claim.nameplate {
            Some(nameplate) if nameplate.series < member.formatted => return Ok(Err(OLD)),
            _ if is_disowned(claim) => return Ok(Err("has an old disk, or one that a restore has given up")),
            Some(nameplate) if nameplate.series > member.series => false,
            // A series begins with a format, or on an operator's word.
            Some(_) if member.witnesses.former == 0 => member.series != member.formatted,
            _ => {
                let Some(notch) = self.notch(claim).filter(|_| member.witnesses.former != 0) else {
                    return Ok(Err("has lost its rollback counter, so nothing says how old it is"));
                };
                let notes = self.notes(box_id, member, notch);
                if notch < notes.highest {
                    return Ok(Err(OLD));
                }
                notes.are_enough
            }
        };
        let doubt = if has_passed { member.doubt } else { Some(Doubt::Unchecked) };
        Ok(Disk::of(self.map, (box_id, member), (claim.index, claim.region), doubt, claim.label.is_some()))
    }

    fn is_disowned(&self, claim: &Claim) -> bool {
        let Some((label, member)) = claim.label.as_ref().zip(self.map.member(claim.box_id)) else {
            return false;
        };
        // No page was turned before a notch of it had been noted. So its witnesses have gone back without it.
        let has_outrun_notes = |notch: u64| {
            let notes = self.notes(claim.box_id, member, notch);
            notes.are_enough && notch >> COUNT_BITS > (notes.highest >> COUNT_BITS) + 1
        };
        label.is_disowned_by(self.map, claim.nameplate.as_ref())
            || (label.may_have_missed_a_restore(self.map) && self.notch(claim).is_some_and(has_outrun_notes))
    }

    /// It has no second copy, so one flipped bit is undone.
    fn notch(&self, claim: &Claim) -> Option<u64> {
        let word = Some(claim.region.word(NOTCH_ADDRESS)).filter(|&word| word != 0)?;
        let mut within_a_bit = [word].into_iter().chain((0..64).map(|bit| word ^ 1 << bit));
        within_a_bit.find_map(|word| self.open(claim.box_id, claim.box_id, word))
    }

    /// The notch of a member in a word that `keeper` has, unless that is damaged or of another series.
    fn open(&self, box_id: u8, keeper: u8, word: u64) -> Option<u64> {
        let (notch, series) = (word >> 20, self.map.member(box_id)?.series);
        let sum = checksum_words(self.map.geometry.seed, [notch, box_id.into(), keeper.into(), series]);
        (bits(word, 0, 20) == bits(sum, 0, 20) | 1).then_some(notch)
    }

    /// A disowned disk's note is no answer if it is above the box's own `notch`.
    fn notes(&self, box_id: u8, member: &Member, notch: u64) -> Notes {
        let Witnesses { current, former } = member.witnesses;
        let (mut answered, mut highest) = (0u128, 0);
        for keeper in self.claims.iter().filter(|claim| (current | former) >> claim.box_id & 1 == 1) {
            let note = self.open(box_id, keeper.box_id, keeper.region.word(NOTES + u64::from(box_id) * 8));
            if let Some(note) = note.filter(|&note| note <= notch || !self.disowned.contains(&keeper.index)) {
                answered |= 1 << keeper.box_id;
                highest = highest.max(note);
            }
        }
        let is_most_of = |list: u128| (list & answered).count_ones() * 2 > list.count_ones();
        Notes { highest, are_enough: is_most_of(current) && is_most_of(former) }
    }
}
