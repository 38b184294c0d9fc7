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
        let trace = (!Head::is_folded(slot.head)).then_some(rank);
        let wiped = Slot { head, ..slot };
        prop_assert_eq!(readable_head(wiped), None);
        prop_assert_eq!(remains(wiped), Answer::Damaged(trace.map_or(Remains::Nothing, Remains::Trace)));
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
