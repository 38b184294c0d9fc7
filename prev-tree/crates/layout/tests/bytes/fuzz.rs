//! No input makes a decoder panic, or makes more than its own size, even if its checksum is right.

use proptest::collection::vec;
use proptest::prelude::*;

use crate::decoders;

/// Bytes that are often zero or all ones, so that counts and lengths are often small or huge.
fn bytes(most: usize) -> impl Strategy<Value = Vec<u8>> {
    vec(prop_oneof![Just(0), Just(0xff), any::<u8>()], 0..most)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn noise(bytes in bytes(300), word: u64) {
        decoders::noise(word, &bytes);
    }

    #[test]
    fn slots_with_a_right_checksum(head: u64, fields: u64, subject: u64) {
        decoders::slot(head, fields, subject);
    }

    #[test]
    fn records_with_a_right_checksum(record in bytes(600), entries in 0..8u16, marks in 0..10u8, unborn: bool) {
        decoders::record(entries, marks | u8::from(unborn) << 7, &record);
    }

    #[test]
    fn lists_of_holes_with_a_right_checksum(room in bytes(200), free_bytes: u32) {
        decoders::holes(free_bytes, &room);
    }

    #[test]
    fn labels_with_a_right_checksum(at: usize, patch in bytes(12)) {
        decoders::label(at, &patch);
    }
}

#[test]
fn the_largest_counts_ask_for_no_more_than_a_segment() {
    for entries in 0..=u16::MAX {
        let mut fixed = [0xff; 56];
        fixed[48..50].copy_from_slice(&entries.to_le_bytes());
        assert_eq!(decoders::read_record(1, &fixed), None);
    }
}
