//! Bytes that the search puts on a box itself: old counters, damage, a lack of room, and values that collide.

use std::ops::Range;

use fabric::wire::lease_address;
use layout::{
    Bucket, Extent, Geometry, Head, Header, Label, MENDER_SLOT, Notice, Rank, SERVER_SLOTS_START, SLOT_BYTES,
    STAMPS, Scratch, Segment, Stamp, Term, View,
};

use super::{Anatomy, span};
use crate::machine::Dice;

/// Where the counters of a new pool start, as if it had run for years.
#[derive(Clone, Copy, Debug)]
pub struct Age {
    term: u32,
    map_version: u32,
    epoch: u32,
    rank: Rank,
}

impl Age {
    /// Puts counters a few steps below a power of two. With `to_the_end`, that may be the end of a field that has
    /// no wider form to fall back on.
    pub fn draw(dice: &Dice, to_the_end: bool) -> Age {
        let near = |passable: &[u32], ends: &[u32]| {
            let bits = dice.pick(if to_the_end && dice.one_in(4) { ends } else { passable });
            (1u64 << bits) - dice.within(2..=8) as u64
        };
        Age {
            term: near(&[4, 7, 16], &[26, 32]) as u32,
            map_version: near(&[4, 7, 16], &[31]) as u32,
            epoch: near(&[4, 16, 31], &[32]) as u32,
            rank: Rank { view: View(near(&[4, 8, 16], &[32]) as u32), seq: near(&[17, 20, 32, 43], &[43]) },
        }
    }
}

/// The kinds of bytes that damage is aimed at. Most bytes are free, so damage at random would seldom matter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Organ {
    Head,
    Hint,
    Header,
    /// Anything that a head reaches.
    Record,
    SegmentWord,
    Holes,
    ArrayWord,
    Label,
    Stamps,
}

impl Organ {
    pub fn belongs_to_a_bucket(self) -> bool {
        matches!(self, Organ::Head | Organ::Hint | Organ::Header | Organ::Record)
    }

    /// Damage here may cost a box all of its replicas.
    pub fn vouches_for_the_box(self) -> bool {
        matches!(self, Organ::Label | Organ::Stamps)
    }
}

impl Anatomy<'_> {
    fn store_durably(self, address: u64, bytes: &[u8]) {
        self.model.store(address, bytes);
        self.model.medium.borrow_mut().flush(address as usize..address as usize + bytes.len(), u64::MAX);
    }

    /// Ages a box of a pool that has just been formatted.
    pub fn plant_age(self, age: Age) {
        let greeting = self.model.greeting();
        let copy = Label::copy_named(self.model.word(Label::POINTER)).expect("the box is formatted");
        let address = Label::address(greeting.region_bytes, copy);
        let room = Label::room_bytes(greeting.region_bytes) as usize;
        let mut label: Label = self.model.peek(address, room, layout::unseal).expect("the label is sound");
        label.promised = Term(age.term);
        label.map.term = Term(age.term);
        label.map.version = age.map_version;
        self.store_durably(address, &layout::seal(&label));
        let stamp = Stamp { term: Term(age.term), round: 1 }.to_word().to_le_bytes();
        self.store_durably(STAMPS, &stamp.repeat(label.map.boxes.len()));

        let scratch = Scratch::of(greeting);
        let notice = Notice { map_version: age.map_version, copy: false, epoch: layout::Epoch(age.epoch) };
        self.model.store(scratch.map(notice.copy), &layout::seal(&label.map));
        self.model.store(scratch.notice, &notice.to_word().to_le_bytes());
        self.plant_rank(age.rank);
    }

    /// Gives the first buckets of each partition an empty state, in records that fill part of the last segment.
    fn plant_rank(self, rank: Rank) {
        let geometry = &self.plan.geometry;
        let segment = self.plan.segments - 1;
        let header = Header::folded(rank);
        let bytes = Head::round_up(header.state.header_bytes());
        let addresses = (self.plan.segment_start(segment)..).step_by(bytes as usize);
        for ((bucket, slot), address) in self.slots().filter(|(bucket, _)| bucket.index < 4).zip(addresses) {
            let extent = Extent { address, bytes };
            let head = Head::Record { extent, external: false, expires: false }.to_word(geometry);
            let mut record = Vec::new();
            header.encode(geometry, bucket, head, &mut record);
            self.store_durably(address, &record);
            self.store_durably(slot, &head.to_le_bytes());
        }
        self.close_segment(segment);
    }

    fn close_segment(self, segment: u32) {
        let closed = Segment::Closed { nonce: segment + 1 }.to_word();
        self.store_durably(self.plan.segment_word(segment), &closed.to_le_bytes());
    }

    /// Turns all free space into garbage, which only a sweep can bring back.
    pub fn use_up_free_space(self) {
        let free = (0..).zip(self.segments()).filter(|(_, word)| matches!(word, Segment::Ready { .. }));
        free.for_each(|(segment, _)| self.close_segment(segment));
    }

    /// Noise that passes for a segment's word, if ten thousand tries find any.
    pub fn plausible_segment_noise(self, dice: &Dice) -> u64 {
        let passes =
            |&word: &u64| Segment::is_plausible(word, &self.plan.geometry, self.model.greeting().lease_slots);
        (0..10_000).map(|_| dice.word()).find(passes).unwrap_or_else(|| dice.word())
    }

    pub fn revoke_mender(self) {
        self.model.store(lease_address(MENDER_SLOT), &[0; 8]);
    }

    pub fn revoke_servers(self) {
        let slots = SERVER_SLOTS_START..self.model.greeting().lease_slots;
        slots.for_each(|slot| self.model.store(lease_address(slot), &[0; 8]));
    }

    /// Some bytes of this kind, if there are any. `slot` is the slot of `bucket` on this box.
    pub fn find_organ(self, organ: Organ, slot: Option<(Bucket, u64)>, dice: &Dice) -> Option<Range<u64>> {
        let plan = self.plan;
        let reach = || -> Option<Vec<_>> {
            let (bucket, slot) = slot?;
            let extents = self.reach(bucket, self.model.word(slot));
            Some(extents.filter(|&extent| plan.segment_of(extent).is_some()).map(span).collect())
        };
        let label = Label::address(self.model.greeting().region_bytes, dice.one_in(2));
        let segment_word = |segment| plan.segment_word(segment)..plan.segment_word(segment + 1);
        let held = (0..).zip(self.segments()).filter(|(_, word)| matches!(word, Segment::Held(_)));
        let held: Vec<_> = held.map(|(segment, _)| segment_word(segment)).collect();
        Some(match organ {
            Organ::Head => slot?.1..slot?.1 + 8,
            Organ::Hint => slot?.1 + 8..slot?.1 + SLOT_BYTES as u64,
            Organ::Header => reach()?.first().map(|record| record.start..record.start + 32)?,
            Organ::Record => dice.pick(&reach().filter(|spans| !spans.is_empty())?),
            Organ::SegmentWord if !held.is_empty() && !dice.one_in(4) => dice.pick(&held),
            Organ::SegmentWord => plan.segment_table..plan.holes(0),
            Organ::Holes => plan.holes(0)..plan.holes(plan.segments),
            Organ::ArrayWord => plan.array_table..plan.array_word(plan.geometry.arrays),
            Organ::Label => dice.pick(&[0..8, label..label + 64, label..label + 64]),
            Organ::Stamps => STAMPS..STAMPS + 48,
        })
    }
}

/// The first word of XXH3's public secret.
const XXH3_SECRET: u64 = 0xbe4b_a423_396c_feb8;

/// Eight bytes to begin a value of 32 with, so that the next eight do not change its checksum under `key`.
/// XXH3 multiplies the two words, and this makes the first factor zero.
pub fn checksum_blinder(geometry: &Geometry, key: &[u8]) -> [u8; 8] {
    XXH3_SECRET.wrapping_add(geometry.seed ^ geometry.fingerprint(key).0).to_le_bytes()
}

#[test]
fn values_behind_the_blinder_collide() {
    let geometry = crate::recipe::Recipe::draw(&Dice::new(0)).geometry;
    let checksum = |byte: u8| {
        let value = [&checksum_blinder(&geometry, b"key")[..], &[byte; 8], &[0; 16]].concat();
        layout::Entry::checksum_of(&geometry, geometry.fingerprint(b"key"), 0, &value)
    };
    assert_eq!(checksum(1), checksum(2), "the checksum has changed, so the search needs other collisions");
}
