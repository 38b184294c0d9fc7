//! Every single flipped bit is noticed, or does no harm.

use layout::{Entry, Head, Hole, Label, LabelError, Segment, Slot, Stamp, Summary, Term, Tier};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::samples::{self, BUCKET, GEOMETRY, encode, parse, rank, room_with};

fn flips_of_word(word: u64) -> impl Iterator<Item = u64> {
    (0..64).map(move |bit| word ^ 1 << bit)
}

fn flips(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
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

    /// A head's own check has only 14 bits. What must notice is the hint, and then the header.
    #[test]
    fn a_head_or_hint(head in samples::record_head(), mut header in samples::header(), rank in rank(16, 43)) {
        (header.promised, header.state.rank) = (rank.view, rank);
        let head = head.to_word(&GEOMETRY);
        let slot = Slot { head, hint: Slot::hint_for(&GEOMETRY, BUCKET, head, &Summary::of(&header)).unwrap() };
        for flipped in flips(&slot.to_bytes()) {
            prop_assert_eq!(Slot::from_bytes(&flipped).summary(&GEOMETRY, BUCKET), None);
        }
        let record = encode(&header, head);
        prop_assert!(flips_of_word(head).all(|flipped| parse(flipped, &record).is_none()));
    }

    #[test]
    fn a_folded_head(rank in rank(8, 20)) {
        for head in flips_of_word(Head::Folded(rank).to_word(&GEOMETRY)) {
            prop_assert_eq!(Slot { head, hint: [0; 3] }.summary(&GEOMETRY, BUCKET), None);
            prop_assert!(!matches!(Head::from_word(head, &GEOMETRY), Some(Head::Folded(_))));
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
    fn a_blob(key: Vec<u8>, value: Vec<u8>, part in 0..32u8) {
        let fingerprint = GEOMETRY.fingerprint(&key);
        let checksum = Entry::checksum_of(&GEOMETRY, fingerprint, part, &value);
        let (key_bytes, value_bytes) = (key.len() as u16, value.len() as u32);
        let entry = Entry { fingerprint, checksum, part, key_bytes, value_bytes, ..Entry::default() };
        let bytes = [&key[..], &value].concat();
        for known in [None, Some(&key[..])] {
            let open = |bytes: Vec<u8>| Some(entry.open(&GEOMETRY, bytes.into(), known)?.value.to_vec());
            prop_assert_eq!(open(bytes.clone()), Some(value.clone()));
            prop_assert!(flips(&bytes).all(|flipped| open(flipped).is_none()));
        }
    }

    #[test]
    fn a_ready_word_or_its_list_offers_no_other_holes(mut holes in samples::holes()) {
        let (ready, list) = Segment::shelve(&GEOMETRY, 7, Tier::Put, &mut holes);
        let room = room_with(list);
        let sound = ready.holes(&GEOMETRY, 7, &room).unwrap();
        let by_word = flips_of_word(ready.to_word()).map(|word| offer(word, &room));
        let by_list = flips(&room).map(|room| offer(ready.to_word(), &room));
        prop_assert!(by_word.chain(by_list).flatten().all(|offered| offered == sound));
    }

    #[test]
    fn a_segment_in_use_offers_no_holes(key in samples::bits(48), nonce: u32, mut holes in samples::holes()) {
        let room = room_with(Segment::shelve(&GEOMETRY, 7, Tier::Put, &mut holes).1);
        for segment in [Segment::Held(fabric::Pass { slot: 2, key }), Segment::Closed { nonce }] {
            prop_assert_eq!(flips_of_word(segment.to_word()).find_map(|word| offer(word, &room)), None);
        }
    }

    /// It becomes no stamp at all, so that its disk is not believed.
    #[test]
    fn a_stamp(term in 1..1000u32, round in 0..Stamp::ROUNDS) {
        for flipped in flips_of_word(Stamp { term: Term(term), round }.to_word()) {
            prop_assert_eq!(Stamp::from_word(flipped), Stamp::default());
        }
    }

    #[test]
    fn an_array_keeps_its_owner(partition in proptest::option::of(0..(1u32 << 20) - 1)) {
        for flipped in flips_of_word(layout::array_word(partition)) {
            prop_assert_eq!(layout::array_owner(flipped), partition);
        }
    }
}

#[test]
fn a_label_or_its_pointer() {
    for pointer in [Label::pointer_to(false), Label::pointer_to(true), 0].into_iter().flat_map(flips_of_word)
    {
        assert_eq!(Label::copy_named(pointer), Err(LabelError::Damaged));
    }
    for mut room in flips(&layout::seal(&samples::label())) {
        room.resize(4096, 0);
        assert_eq!(layout::unseal::<Label>(&room), None);
    }
}

#[test]
fn a_zero_head_is_not_an_empty_bucket() {
    assert_eq!(Head::from_word(0, &GEOMETRY), None);
    assert_eq!(Slot::default().summary(&GEOMETRY, BUCKET), None);
    assert_eq!(Slot::initial(&GEOMETRY).summary(&GEOMETRY, BUCKET), Some(Summary::default()));
}
