//! Every single flipped bit is noticed, or does no harm.

use layout::{Entry, Head, Hole, Segment, Slot, Summary, Tier, WriteId};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::samples::{self, BUCKET, FOLDED_WIDTHS, GEOMETRY, SUMMARY_WIDTHS, encode, parse, rank, room_with};

pub fn flips_of_word(word: u64) -> impl Iterator<Item = u64> {
    (0..64).map(move |bit| word ^ 1 << bit)
}

pub fn flips(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    (0..bytes.len() * 8).map(|bit| {
        let mut flipped = bytes.to_vec();
        flipped[bit / 8] ^= 1 << (bit % 8);
        flipped
    })
}

fn offer(word: u64, room: &[u8]) -> Option<Vec<Hole>> {
    Segment::from_word(word).holes(&GEOMETRY, 7, room)
}

proptest! {
    // Short checksums let a few flips in a million through, so these tests see the same cases in every run.
    #![proptest_config(ProptestConfig { cases: 64, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    /// The summary and the header must each notice by itself.
    #[test]
    fn a_head_or_summary(head in samples::record_head(), mut header in samples::header(), rank in rank(SUMMARY_WIDTHS)) {
        (header.promised, header.state.rank, header.state.unborn) = (rank.view, rank, false);
        let head = head.to_word(&GEOMETRY, BUCKET);
        let summary = Slot::summary_words(&GEOMETRY, BUCKET, head, &Summary::of(&header)).unwrap();
        let slot = Slot { head, summary };
        for flipped in flips(&slot.to_bytes()) {
            prop_assert_eq!(Slot::from_bytes(&flipped).summary(&GEOMETRY, BUCKET), None);
        }
        for bit in 0..64 {
            let [fields, subject, tie] = summary;
            let both = Slot { head: head ^ 1 << bit, summary: [fields, subject, tie ^ 1 << bit] };
            prop_assert_eq!(both.summary(&GEOMETRY, BUCKET), None);
        }
        let record = encode(&header, head);
        prop_assert!(flips_of_word(head).all(|flipped| parse(flipped, &record).is_none()));
    }

    #[test]
    fn a_folded_head(rank in rank(FOLDED_WIDTHS)) {
        for head in flips_of_word(Head::Folded(rank).to_word(&GEOMETRY, BUCKET)) {
            prop_assert_eq!(Slot { head, summary: [0; 3] }.summary(&GEOMETRY, BUCKET), None);
            prop_assert!(!matches!(Head::from_word(head, &GEOMETRY, BUCKET), Some(Head::Folded(_))));
        }
    }

    #[test]
    fn a_header(header in samples::header(), head: u64) {
        // With bytes behind it, so that a count that has grown is not just found to be too long.
        let behind = [0; 16 << 10];
        for flipped in flips(&encode(&header, head)) {
            prop_assert_eq!(parse(head, &[&flipped[..], &behind].concat()), None);
        }
    }

    #[test]
    fn a_blob(key: Vec<u8>, value: Vec<u8>, part in 0..32u8, write: u64) {
        let fingerprint = GEOMETRY.fingerprint(&key);
        let (key_bytes, value_bytes) = (key.len() as u16, value.len() as u16);
        let mut entry =
            Entry { fingerprint, write: WriteId(write), part, key_bytes, value_bytes, ..Entry::default() };
        entry.checksum = entry.checksum_of(&GEOMETRY, &value);
        let later = Entry { write: WriteId(write ^ 1), ..entry };
        prop_assert!(!later.vouches_for(&GEOMETRY, &value) && !later.same_blob(&entry));
        let bytes = [&key[..], &value].concat();
        for known in [None, Some(&key[..])] {
            let open = |bytes: Vec<u8>| Some(entry.open(&GEOMETRY, bytes.into(), known)?.value.to_vec());
            prop_assert_eq!(open(bytes.clone()), Some(value.clone()));
            prop_assert!(flips(&bytes).all(|flipped| open(flipped).is_none()));
        }
    }

    #[test]
    fn a_ready_word_or_its_list_offers_no_other_holes(mut holes in samples::holes()) {
        let (ready, list) = Segment::offering(&GEOMETRY, 7, Tier::Put, 5, &mut holes);
        let room = room_with(list);
        let sound = ready.holes(&GEOMETRY, 7, &room).unwrap();
        let by_word = flips_of_word(ready.to_word()).map(|word| offer(word, &room));
        let by_list = flips(&room).map(|room| offer(ready.to_word(), &room));
        prop_assert!(by_word.chain(by_list).flatten().all(|offered| offered == sound));
    }

    #[test]
    fn a_segment_in_use_offers_no_holes(key in samples::bits(48), nonce: u32, mut holes in samples::holes()) {
        let room = room_with(Segment::offering(&GEOMETRY, 7, Tier::Put, 5, &mut holes).1);
        for segment in [Segment::Held(fabric::Pass { slot: 2, key }), Segment::Closed { nonce }] {
            prop_assert_eq!(flips_of_word(segment.to_word()).find_map(|word| offer(word, &room)), None);
        }
    }

    #[test]
    fn a_segment_word_with_one_or_two_flipped_bits_is_damaged(key: u64, nonce: u32, mut holes in samples::holes()) {
        let ready = Segment::offering(&GEOMETRY, 7, Tier::Put, nonce, &mut holes).0;
        for segment in [ready, Segment::Held(fabric::Pass { slot: 2, key }), Segment::Closed { nonce }] {
            let word = segment.to_word();
            let flips = flips_of_word(word).chain(flips_of_word(word).flat_map(flips_of_word));
            for flipped in flips.chain([word]) {
                prop_assert_eq!(Segment::is_plausible(flipped, &GEOMETRY, 2048), flipped == word);
            }
        }
    }

    /// Other holes of the same sizes, as when values of one size come and go.
    #[test]
    fn the_list_of_a_sweep_that_lost_its_race_offers_nothing(nonce: u32) {
        let holes = |offsets: &[u32]| Vec::from_iter(offsets.iter().map(|&offset| Hole { offset, bytes: 64 }));
        let offering = |nonce, offsets| Segment::offering(&GEOMETRY, 7, Tier::Put, nonce, &mut holes(offsets));
        let (ready, _) = offering(nonce, &[0, 128, 256]);
        let (given_back, _) = offering(nonce, &[0, 128]);
        let (_, swept) = offering(ready.nonce_after_sweep(128), &[0, 256]);
        prop_assert_eq!(offer(given_back.to_word(), &room_with(swept)), None);
        let (_, unused) = offering(ready.nonce_after_sweep(192), &[0, 128, 256]);
        prop_assert_eq!(offer(given_back.to_word(), &room_with(unused)), None);
    }

    #[test]
    fn an_array_keeps_its_owner(owner in samples::owner()) {
        for flipped in flips_of_word(layout::array_word(owner)) {
            prop_assert_eq!(layout::array_owner(flipped), owner);
        }
    }
}

#[test]
fn a_zero_head_is_not_an_empty_bucket() {
    assert_eq!(Head::from_word(0, &GEOMETRY, BUCKET), None);
    assert_eq!(Slot::default().summary(&GEOMETRY, BUCKET), None);
    assert_eq!(Slot::initial(&GEOMETRY, BUCKET).summary(&GEOMETRY, BUCKET), Some(Summary::default()));
}

#[test]
fn noise_passes_for_a_segment_word_less_than_once_in_a_million() {
    let largest = layout::Geometry { segment_bytes: 8 << 20, ..GEOMETRY };
    let noise = (0..20_000_000u64).map(|count| twox_hash::XxHash3_64::oneshot(&count.to_le_bytes()));
    let passed = noise.chain([0, u64::MAX]).filter(|&word| Segment::is_plausible(word, &largest, 1 << 14));
    assert!(passed.count() < 20);
}
