//! What a damaged or quarantined slot still tells. It may tell less than it did, but never anything false.

use layout::{Head, Slot};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use protocol::{Answer, Remains};

use crate::flips::{flips, flips_of_word};
use crate::samples::{self, BUCKET, GEOMETRY};

fn quarantine(slot: Slot, nonce: u64) -> Slot {
    Slot { head: Slot::quarantined_head(&GEOMETRY, slot.readable_head(&GEOMETRY, BUCKET), nonce), ..slot }
}

fn remains(slot: Slot) -> Answer {
    slot.remains(&GEOMETRY, BUCKET)
}

fn readable_head(slot: Slot) -> Option<u64> {
    slot.readable_head(&GEOMETRY, BUCKET)
}

/// One in some ten thousand would pass for the summary of a random rank, and an empty disk has millions.
#[test]
fn a_slot_that_is_wiped_leaves_no_trace() {
    let filled = |word| Slot { head: word, summary: [word; 3] };
    for slot in [filled(0), filled(!0)] {
        let tells =
            |&index: &u32| slot.remains(&GEOMETRY, layout::Bucket { index, ..BUCKET }).shown_rank().is_some();
        assert_eq!((0..300_000).filter(tells).count(), 0, "ranks have been read from {slot:?}");
    }
}

/// docs/known-issues.md.
#[test]
#[should_panic(expected = "ranks have been read from noise")]
fn noise_leaves_no_trace() {
    let noise = |word: u64| {
        word.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29).wrapping_mul(0xbf58_476d_1ce4_e5b9)
    };
    let slots =
        (1..1_000_000).map(|it| Slot { head: 0, summary: [0, 1, 2].map(|word| noise(it * 3 + word)) });
    assert!(slots.map(remains).all(|it| it.shown_rank().is_none()), "ranks have been read from noise");
}

proptest! {
    // Enough flips to meet several that a hash of 14 bits would let through, and the same ones in every run.
    #![proptest_config(ProptestConfig { cases: 2048, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn a_sound_slot_tells_the_rank_of_a_damaged_record((slot, rank) in samples::slot()) {
        prop_assert_eq!(remains(slot), Answer::Damaged(Remains::Exactly(rank)));
        prop_assert_eq!(readable_head(slot), Some(slot.head));
    }

    /// If it passed for quarantined, catching up would count on it to stay out, although the bit may flip back.
    #[test]
    fn a_flipped_head_keeps_its_rank_and_is_not_quarantined((slot, rank) in samples::slot()) {
        for head in flips_of_word(slot.head) {
            let flipped = Slot { head, ..slot };
            prop_assert_eq!(remains(flipped), Answer::Damaged(Remains::Exactly(rank)));
            prop_assert_eq!(readable_head(flipped), Some(slot.head));
            prop_assert_eq!(quarantine(flipped, 1), quarantine(slot, 2));
        }
    }

    #[test]
    fn a_flipped_head_without_a_summary_is_neither_sound_nor_quarantined(head in samples::head()) {
        for head in flips_of_word(head.to_word(&GEOMETRY, BUCKET)) {
            prop_assert_eq!(Head::from_word(head, &GEOMETRY, BUCKET), None);
            let slot = Slot { head, summary: [0; 3] };
            prop_assert!(!slot.is_quarantined());
        }
    }

    #[test]
    fn quarantine_keeps_everything_readable((slot, rank) in samples::slot(), nonce: u64) {
        let quarantined = quarantine(slot, nonce);
        prop_assert!(quarantined.is_quarantined() && !slot.is_quarantined());
        prop_assert_eq!(quarantined.summary(&GEOMETRY, BUCKET), None);
        prop_assert_eq!(remains(quarantined), Answer::Quarantined(Some(rank)));
        prop_assert_eq!(readable_head(quarantined), Some(slot.head));
        prop_assert_eq!(quarantine(quarantined, !nonce), quarantined);
    }

    #[test]
    fn no_flip_makes_a_quarantined_slot_usable_or_changes_its_rank((slot, rank) in samples::slot()) {
        for flipped in flips(&quarantine(slot, 1).to_bytes()).map(|bytes| Slot::from_bytes(&bytes)) {
            prop_assert_eq!(Head::from_word(flipped.head, &GEOMETRY, BUCKET), None);
            prop_assert_eq!(flipped.summary(&GEOMETRY, BUCKET), None);
            let answer = remains(flipped);
            prop_assert!(!matches!(answer, Answer::Damaged(Remains::Exactly(other)) if other != rank));
            prop_assert!(readable_head(flipped).is_none_or(|head| head == slot.head));
        }
    }

    /// The summary may be that of an earlier head, so it is no more than a trace.
    #[test]
    fn a_wiped_head_leaves_a_trace((slot, rank) in samples::slot(), head in prop_oneof![Just(0), Just(u64::MAX)]) {
        let trace = Some(rank);
        let wiped = Slot { head, ..slot };
        prop_assert_eq!(readable_head(wiped), None);
        prop_assert_eq!(remains(wiped), Answer::Damaged(Remains::Trace(rank)));
        prop_assert_eq!(remains(quarantine(wiped, 2)), Answer::Quarantined(trace));
        // A repair's swap expects this head, so it must not come again.
        prop_assert_ne!(quarantine(wiped, 2), quarantine(wiped, 4));
    }

    #[test]
    fn the_summary_of_another_head_is_only_a_trace((old, rank) in samples::slot(), head in samples::record_head()) {
        let head = head.to_word(&GEOMETRY, BUCKET);
        if head != old.head && !Head::is_folded(old.head) {
            prop_assert_eq!(remains(Slot { head, ..old }), Answer::Damaged(Remains::Trace(rank)));
        }
    }
}

#[test]
fn nothing_remains_of_a_slot_of_zeros() {
    assert_eq!(remains(Slot::default()), Answer::Damaged(Remains::Nothing));
}
