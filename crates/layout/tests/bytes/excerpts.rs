//! An excerpt gives back its header but for the log, and only beside the very record that it was made for.

use layout::{Excerpt, Header, Parsed, PostLog, Slip};
use proptest::prelude::*;
use protocol::post::{Log, Receipt};

use crate::samples::{self, BUCKET, GEOMETRY, encode};

const HEAD: u64 = 1;

fn with_long_log(mut header: Header) -> Header {
    let mut log = Log::open(0);
    log.receipts.extend((0..30).map(|pen| Receipt { pen, number: 1, seq: 1, body: Slip::default() }));
    header.state.posts = Some(Box::new(PostLog { log, used_at_s: 0 }));
    header
}

/// The front of the record, and its excerpt.
fn ends_of(header: &Header) -> (Vec<u8>, Vec<u8>) {
    let (record, excerpt) = (encode(header, HEAD), Excerpt::of(&header.state).expect("the log is long"));
    (record[..Excerpt::FRONT_BYTES].to_vec(), excerpt.encode(&GEOMETRY, BUCKET, HEAD, &record))
}

/// Without its log.
fn parse(head: u64, front: &[u8], tail: &[u8]) -> Option<Header> {
    let Parsed::Sound(mut header) = Excerpt::expected(front)?.parse(&GEOMETRY, BUCKET, head, front, tail)
    else {
        return None;
    };
    header.state.posts = None;
    Some(header)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn an_excerpt_has_all_but_the_log(mut header in samples::header(), before: Vec<u8>) {
        let (front, tail) = ends_of(&with_long_log(header.clone()));
        header.state.posts = None;
        prop_assert_eq!(parse(HEAD, &front, &[before, tail.clone()].concat()), Some(header));
        prop_assert_eq!(parse(HEAD + 1, &front, &tail), None);
        let short = Excerpt::expected(&front).unwrap().parse(&GEOMETRY, BUCKET, HEAD, &front, &tail[1..]);
        prop_assert!(matches!(short, Parsed::Longer(length) if length == tail.len()));
    }

    #[test]
    fn no_flipped_bit_changes_what_an_excerpt_says(header in samples::header()) {
        let (front, tail) = ends_of(&with_long_log(header));
        let (sound, mut bytes) = (parse(HEAD, &front, &tail), [&front[..], &tail].concat());
        for bit in 0..bytes.len() * 8 {
            bytes[bit / 8] ^= 1 << (bit % 8);
            let parsed = parse(HEAD, &bytes[..front.len()], &bytes[front.len()..]);
            // The front ends with the log's first word, which only tells how long the log is.
            prop_assert!(parsed.is_none() || (parsed == sound && bit / 64 == front.len() / 8 - 1), "bit {bit}");
            bytes[bit / 8] ^= 1 << (bit % 8);
        }
    }

    /// The two have the same rank, author and head, and differ in one entry.
    #[test]
    fn the_excerpt_of_an_earlier_record_does_not_pass(header in samples::header()) {
        prop_assume!(!header.state.entries.is_empty());
        let earlier = with_long_log(header);
        let mut later = earlier.clone();
        later.state.entries[0].write.0 ^= 1;
        prop_assert_eq!(parse(HEAD, &ends_of(&later).0, &ends_of(&earlier).1), None);
    }
}
