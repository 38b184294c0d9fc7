//! Bytes that the search puts on a box itself: old counters, damage, a lack of room, and values that collide.

use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use fabric::wire::lease_address;
use futures::future::select;
use layout::{
    Bucket, Epoch, Extent, Geometry, Head, Header, Hole, MENDER_SLOT, META_SLOT, MapVersion, NOTE_BYTES,
    Nameplate, SERVER_SLOTS_START, SLOT_BYTES, Scratch, Segment, Series, Term,
};
use protocol::{Generation, Membership, Rank, View};

use super::{Anatomy, Place, span};
use crate::machine::{Dice, World};

/// The widths of a rank's generation, view and seq, at whose ends something changes.
const RANK_WIDTHS: [[u32; 3]; 9] = [
    // Folded heads.
    [10, 5, 21],
    [20, 4, 12],
    // Summaries.
    [8, 6, 43],
    [14, 6, 37],
    [12, 14, 31],
    [26, 6, 25],
    // An array's birth, the two words of a view, and a location hint.
    [8, 16, 17],
    [32, 32, 32],
    // A hundred years of a generation or a view every 25 µs, and a write every microsecond.
    [47, 47, 52],
];

/// Where the counters of a new pool start, as if it had run for years.
#[derive(Clone, Copy, Debug)]
pub struct Age {
    term: Term,
    map_version: MapVersion,
    epoch: Epoch,
    rank: Rank,
}

impl Age {
    /// Puts counters a few steps below a power of two.
    pub fn draw(dice: &Dice) -> Age {
        let near = |bits: u32| (1u64 << bits) - dice.within(2..=8) as u64;
        let counter = || near(dice.pick(&[4, 7, 16, 31, 32, 47]));
        let [generation, number, seq] =
            dice.pick(&RANK_WIDTHS).map(|bits| if dice.one_in(3) { 1 } else { near(bits) });
        Age {
            term: Term(counter()),
            map_version: MapVersion(counter()),
            epoch: Epoch(counter()),
            rank: Rank { view: View { generation: Generation(generation), number }, seq },
        }
    }
}

/// The kinds of bytes that damage is aimed at. Most bytes are free, so damage at random would seldom matter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Organ {
    Head,
    Summary,
    Header,
    /// Anything that a head reaches.
    Record,
    SegmentWord,
    Holes,
    ArrayWord,
    Label,
    Nameplate,
    /// The box's own, or a note of another's.
    Notch,
    CommitNote,
}

impl Organ {
    pub fn belongs_to_a_bucket(self) -> bool {
        matches!(self, Organ::Head | Organ::Summary | Organ::Header | Organ::Record)
    }

    /// Damage here may cost a box all of its replicas.
    pub fn vouches_for_the_box(self) -> bool {
        matches!(self, Organ::Label | Organ::Nameplate | Organ::Notch)
    }
}

impl Anatomy<'_> {
    fn store_durably(self, address: u64, bytes: &[u8]) {
        self.model.store(address, bytes);
        self.model.medium.borrow_mut().flush(address as usize..address as usize + bytes.len(), u64::MAX);
    }

    /// Ages a box of a pool that has just been formatted.
    pub fn plant_age(self, age: Age) {
        let mut label = self.label().expect("the box is formatted");
        label.promised = age.term;
        label.map.term = age.term;
        label.map.version = age.map_version;
        for partition in &mut label.map.partitions {
            partition.membership = Membership::new(age.rank.view.generation);
        }
        let mut table = self.nameplate().expect("the box is formatted");
        table.heartbeat.0 = age.term;
        for copy in 0..2 {
            self.store_durably(self.label_place().addresses[copy], &layout::seal(&label));
            self.store_durably(Nameplate::PLACE.addresses[copy], &layout::seal(&table));
        }

        let scratch = Scratch::of(self.model.greeting());
        let shown = layout::Shown { version: age.map_version, copy: false };
        self.model.store(scratch.map(shown.copy), &layout::seal(&label.map));
        self.model.store(scratch.shown, &shown.to_word().to_le_bytes());
        self.model.store(scratch.epoch, &age.epoch.0.to_le_bytes());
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
            let head = Head::Record { extent, external: false, expires: false }.to_word(geometry, bucket);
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

    /// Lists each ready segment's holes as many small ones, as if a server had used one word of it and given it back.
    pub fn perforate(self, dice: &Dice) {
        let geometry = &self.plan.geometry;
        let listed_max = geometry.holes_bytes() / 8 - 1;
        for (segment, ready) in (0..).zip(self.segments()) {
            let Segment::Ready { tier, nonce, free_bytes, .. } = ready else { continue };
            let word = self.plan.segment_word(segment);
            let holes = self.holes(segment, ready);
            let step = (free_bytes as usize / listed_max + dice.below(64)).next_multiple_of(8).max(32);
            let is_damaged = self.model.is_damaged(word..word + 8);
            if is_damaged
                || holes.len() * 2 > listed_max
                || holes.iter().all(|it| it.end - it.start < 2 * step as u64)
            {
                continue;
            }
            let start = self.plan.segment_start(segment);
            let cut = |hole: Range<u64>| {
                let end = hole.end;
                hole.step_by(step).map(move |at| Hole {
                    offset: (at - start) as u32,
                    bytes: (end - at).min(step as u64) as u32,
                })
            };
            let mut holes: Vec<_> = holes.into_iter().flat_map(cut).collect();
            holes[0].bytes -= 8;
            let (ready, list) = Segment::offering(geometry, segment, tier, nonce, &mut holes);
            self.store_durably(self.plan.holes(segment), &list);
            self.store_durably(word, &ready.to_word().to_le_bytes());
        }
    }

    /// Noise that passes for a segment's word, if ten thousand tries find any.
    pub fn plausible_segment_noise(self, dice: &Dice) -> u64 {
        let passes =
            |&word: &u64| Segment::is_plausible(word, &self.plan.geometry, self.model.greeting().lease_slots);
        (0..10_000).map(|_| dice.word()).find(passes).unwrap_or_else(|| dice.word())
    }

    /// While `act` runs, meta's slot seems to keep changing hands, though no heartbeat shows. So nobody stands in.
    pub async fn unswept<T>(self, world: &World, act: impl Future<Output = T>) -> T {
        let bar = async {
            loop {
                let key = world.now().as_micros() as u64 + 1;
                self.model.store(lease_address(META_SLOT), &key.to_le_bytes());
                world.sleep(Duration::from_millis(5)).await;
            }
        };
        let outcome = select(pin!(bar), pin!(act)).await.factor_first().0;
        self.model.store(lease_address(META_SLOT), &[0; 8]);
        outcome
    }

    pub fn revoke_mender(self) {
        self.model.store(lease_address(MENDER_SLOT), &[0; 8]);
    }

    pub fn revoke_servers(self) {
        let slots = SERVER_SLOTS_START..self.model.greeting().lease_slots;
        slots.for_each(|slot| self.model.store(lease_address(slot), &[0; 8]));
    }

    /// The bytes of the commit note that goes with the slot at this address.
    pub fn note(self, slot: u64) -> Option<Range<u64>> {
        let Place::Head { array, index } = self.place(slot) else { return None };
        let start = self.plan.note(array, index);
        Some(start..start + NOTE_BYTES as u64)
    }

    /// The rare noise that passes for a commit note, which names a state `writes` ahead of the slot's.
    #[cfg(test)]
    pub fn forge_note(self, bucket: Bucket, slot: u64, writes: u64) -> Option<()> {
        let held = self.header(bucket, self.model.word(slot))?.state.rank;
        let note = protocol::Note { secured_seq: held.seq + writes, ..Default::default() };
        let words = layout::CommitNote::of(&self.plan.geometry, bucket, note, held);
        self.model.overwrite(self.note(slot)?.start, &words.to_bytes());
        Some(())
    }

    /// Some bytes of this kind, if there are any. `slot` is the slot of `bucket` on this box.
    pub fn find_organ(self, organ: Organ, slot: Option<(Bucket, u64)>, dice: &Dice) -> Option<Range<u64>> {
        let plan = self.plan;
        let reach = || -> Option<Vec<_>> {
            let (bucket, slot) = slot?;
            let extents = self.reach(bucket, self.model.word(slot));
            Some(extents.filter(|&extent| plan.segment_of(extent).is_some()).map(span).collect())
        };
        let label = dice.pick(&self.label_place().addresses);
        let nameplate = dice.pick(&Nameplate::PLACE.addresses);
        let segment_word = |segment| plan.segment_word(segment)..plan.segment_word(segment + 1);
        let held = (0..).zip(self.segments()).filter(|(_, word)| matches!(word, Segment::Held(_)));
        let held: Vec<_> = held.map(|(segment, _)| segment_word(segment)).collect();
        Some(match organ {
            Organ::Head => slot?.1..slot?.1 + 8,
            Organ::Summary => slot?.1 + 8..slot?.1 + SLOT_BYTES as u64,
            Organ::Header => {
                reach()?.first().map(|record| record.start..record.end.min(record.start + 56))?
            }
            Organ::Record => dice.pick(&reach().filter(|spans| !spans.is_empty())?),
            Organ::CommitNote => self.note(slot?.1)?,
            Organ::SegmentWord if !held.is_empty() && !dice.one_in(4) => dice.pick(&held),
            Organ::SegmentWord => plan.segment_table..plan.holes(0),
            Organ::Holes => plan.holes(0)..plan.holes(plan.segments),
            Organ::ArrayWord => plan.array_table..plan.level_word() + 8,
            Organ::Label => dice.pick(&[0..8, label..label + 64, label..label + 64]),
            Organ::Nameplate => nameplate..nameplate + 40,
            Organ::Notch => {
                let notes = Series::NOTES.step_by(8).filter(|&address| self.model.word(address) != 0);
                let address = dice.pick(&Vec::from_iter(notes.chain([Series::NOTCH_ADDRESS; 3])));
                address..address + 8
            }
        })
    }
}

/// The first word of XXH3's public secret.
const XXH3_SECRET: u64 = 0xbe4b_a423_396c_feb8;

/// Eight bytes to begin a value of 32 with, so that the next eight do not change its checksum under `key`.
/// XXH3 multiplies the two words, and this makes the first factor zero. It works only on a checksum that leaves
/// out the write id, which a client cannot know.
pub fn checksum_blinder(geometry: &Geometry, key: &[u8]) -> [u8; 8] {
    XXH3_SECRET.wrapping_add(geometry.seed ^ geometry.fingerprint(key).0).to_le_bytes()
}

#[test]
fn values_behind_the_blinder_collide() {
    let geometry = crate::recipe::Recipe::draw(&Dice::new(0)).geometry;
    let checksum = |byte: u8| {
        let value = [&checksum_blinder(&geometry, b"key")[..], &[byte; 8], &[0; 16]].concat();
        layout::Entry { fingerprint: geometry.fingerprint(b"key"), ..Default::default() }
            .checksum_of(&geometry, &value)
    };
    assert_eq!(checksum(1), checksum(2), "the checksum has changed, so the search needs other collisions");
}
