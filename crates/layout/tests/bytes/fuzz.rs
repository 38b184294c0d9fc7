//! No input makes a decoder panic, or makes more than its own size, even if its checksum is right.

use layout::{Head, Header, Label, Order, Parsed, Post, Receipt, Segment, Slot, Summary};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use twox_hash::XxHash3_64;

use crate::samples::{self, BUCKET, GEOMETRY};

/// Bytes that are often zero or all ones, so that counts and lengths are often small or huge.
fn bytes(most: usize) -> impl Strategy<Value = Vec<u8>> {
    vec(prop_oneof![Just(0), Just(0xff), any::<u8>()], 0..most)
}

fn checksum(seed: u64, bytes: &[u8]) -> u64 {
    XxHash3_64::oneshot_with_seed(seed, bytes)
}

/// Does with a record what a reader does.
fn read_record(head: u64, bytes: &[u8]) -> Option<Header> {
    let header = match Header::parse(&GEOMETRY, BUCKET, head, bytes) {
        Parsed::Sound(header) => header,
        Parsed::Longer(length) => {
            assert!(bytes.len() < length && length < GEOMETRY.segment_bytes as usize);
            return None;
        }
        Parsed::Damaged => return None,
    };
    assert!(header.state.header_bytes() <= bytes.len());
    Slot::hint_for(&GEOMETRY, BUCKET, head, &Summary::of(&header));
    for entry in &header.state.entries {
        GEOMETRY.plan(1 << 30).unwrap().segment_of(entry.extent());
        entry.open(&GEOMETRY, bytes[..entry.blob_bytes().min(bytes.len())].to_vec().into(), None);
    }
    Some(header)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn noise(bytes in bytes(300), word: u64) {
        prop_assert_eq!(read_record(word, &bytes), None);
        prop_assert_eq!(layout::unseal::<Label>(&bytes), None);
        prop_assert_eq!(Order::decode(Post(word), &bytes), None);
        prop_assert_eq!(Receipt::decode(Post(word), &bytes), None);
        for word in layout::words(&bytes) {
            let segment = Segment::from_word(word);
            segment.holes(&GEOMETRY, 7, &bytes);
            segment.to_word();
            if let Some(head) = Head::from_word(word, &GEOMETRY) {
                prop_assert_eq!(head.to_word(&GEOMETRY), word);
            }
        }
    }

    #[test]
    fn records_with_a_right_checksum(mut record in bytes(600), entries in 0..8u16, marks in 0..10u8) {
        let head = 1;
        let length = 40 + usize::from(entries) * 40 + usize::from(marks) * 24;
        record.resize(record.len().max(length), 0xff);
        record[32..34].copy_from_slice(&entries.to_le_bytes());
        record[34] = marks;
        let seed = checksum(GEOMETRY.seed, [BUCKET.to_word(), head].map(u64::to_le_bytes).as_flattened());
        let sum = checksum(seed, &record[8..length]);
        record[..8].copy_from_slice(&sum.to_le_bytes());

        let header = read_record(head, &record).expect("the checksum is right");
        prop_assert_eq!(header.state.header_bytes(), length);
        prop_assert_eq!(samples::parse(head, &samples::encode(&header, head)), Some(header));
    }

    #[test]
    fn lists_of_holes_with_a_right_checksum(room in bytes(200), free_bytes in 0..GEOMETRY.segment_bytes) {
        let count = layout::words(&room).take_while(|&word| word != 0).count();
        let checksum = checksum(GEOMETRY.seed + 7, &room[..room.len().min(count * 8 + 8)]) as u32 >> 2;
        let ready = Segment::Ready { tier: layout::Tier::Put, free_bytes, largest_bytes: 8, checksum };
        prop_assert_eq!(ready.holes(&GEOMETRY, 7, &room).map(|holes| holes.len()), Some(count));
    }

    /// A length in a label may be anything, so it must not decide how much is allocated.
    #[test]
    fn labels_with_a_right_checksum(at: Index, patch in bytes(12)) {
        let mut body = layout::seal(&samples::label()).split_off(16);
        let at = at.index(body.len());
        body.splice(at..body.len().min(at + patch.len()), patch);
        let front = [16 + body.len() as u64, checksum(layout::FORMAT_VERSION.into(), &body)];
        let sealed = [front.map(u64::to_le_bytes).as_flattened(), &body].concat();
        match layout::unseal::<Label>(&sealed) {
            Some(label) => prop_assert!(layout::seal(&label).len() <= sealed.len()),
            None => prop_assert_ne!(sealed, layout::seal(&samples::label())),
        }
    }
}

#[test]
fn the_largest_counts_ask_for_no_more_than_a_segment() {
    for entries in 0..=u16::MAX {
        let mut fixed = [0xff; 40];
        fixed[32..34].copy_from_slice(&entries.to_le_bytes());
        assert_eq!(read_record(1, &fixed), None);
    }
}
