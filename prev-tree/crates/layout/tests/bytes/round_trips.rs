//! Every field survives its encoding, up to the limits of its width.

use fabric::Pass;
use layout::{Array, Bucket, Extent, Fingerprint, Head, Header, Label, MapVersion, Order, Parsed};
use layout::{
    Nameplate, PartitionId, Post, Receipt, SLOT_BYTES, Segment, Series, Shown, Slot, Summary, Tier,
};
use proptest::prelude::*;

use crate::samples::{self, BUCKET, GEOMETRY, SUMMARY_WIDTHS, bits, encode, parse, rank, room_with};

proptest! {
    #[test]
    fn heads(head in samples::head()) {
        prop_assert_eq!(Head::from_word(head.to_word(&GEOMETRY, BUCKET), &GEOMETRY, BUCKET), Some(head));
    }

    #[test]
    fn summaries(
        rank in rank(SUMMARY_WIDTHS),
        subject: Option<u64>,
        [neighbours, blind, read_record, plain, outlying] in any::<[bool; 5]>(),
        head in samples::record_head(),
    ) {
        let (outlying, subject) = (outlying && subject > Some(0), subject.map(Fingerprint));
        let summary =
            Summary { subject, neighbours, blind, read_record, plain, outlying, ..samples::summary_at(rank) };
        let head = head.to_word(&GEOMETRY, BUCKET);
        let slot = Slot { head, summary: Slot::summary_words(&GEOMETRY, BUCKET, head, &summary).unwrap() };
        prop_assert!(slot.may_vouch_for(head));
        prop_assert_eq!(Slot::from_bytes(&slot.to_bytes()).summary(&GEOMETRY, BUCKET), Some(summary));
        prop_assert_eq!(slot.summary(&GEOMETRY, Bucket { index: 0, ..BUCKET }), None);
    }

    #[test]
    fn headers(header in samples::header(), head: u64, blob: Vec<u8>) {
        let mut record = encode(&header, head);
        prop_assert_eq!(record.len(), header.state.header_bytes());
        record.extend(blob);
        let elsewhere = Header::parse(&GEOMETRY, Bucket { partition: PartitionId(0), ..BUCKET }, head, &record);
        prop_assert!(matches!(elsewhere, Parsed::Damaged));
        prop_assert_eq!(parse(head, &record), Some(header));
    }

    #[test]
    fn a_header_that_is_cut_short_says_how_long_it_is(header in samples::header()) {
        let (bytes, least) = (encode(&header, 1), Header::default().state.header_bytes());
        for cut in least..bytes.len() {
            let parsed = Header::parse(&GEOMETRY, BUCKET, 1, &bytes[..cut]);
            prop_assert!(matches!(parsed, Parsed::Longer(length) if length == bytes.len()));
        }
    }

    #[test]
    fn offered_holes(mut holes in samples::holes(), tier in proptest::sample::select(&Tier::ALL[..])) {
        let (ready, list) = Segment::offering(&GEOMETRY, 7, tier, 5, &mut holes);
        prop_assert_eq!(Segment::from_word(ready.to_word()), ready);
        prop_assert_eq!(ready.free_bytes(), holes.iter().map(|hole| u64::from(hole.bytes)).sum::<u64>());
        let Segment::Ready { room_bytes, .. } = ready else { panic!("{ready:?} has holes") };

        let room = room_with(list);
        holes.truncate(room.len() / 8 - 1);
        let listed_bytes: u64 = holes.iter().map(|hole| layout::room_in(hole.bytes)).sum();
 prop_assert!((listed_bytes * 15 / 16..=listed_bytes).contains(&room_bytes.into()));
        prop_assert_eq!(ready.holes(&GEOMETRY, 7, &room), Some(holes));
        prop_assert_eq!(ready.holes(&GEOMETRY, 8, &room), None);
    }

    #[test]
    fn held_and_closed_segments(slot in bits(14), key in bits(28), nonce: u32) {
        for segment in [Segment::Held(Pass { slot: slot as u32, key }), Segment::Closed { nonce }] {
            prop_assert_eq!(Segment::from_word(segment.to_word()), segment);
        }
    }

    #[test]
    fn array_words(owner in samples::owner()) {
        let word = layout::array_word(owner);
        prop_assert_eq!(layout::array_owner(word), owner);
        prop_assert_eq!(layout::is_free_array(word), owner.is_none());
        prop_assert!(!layout::is_free_array(0), "a word that is wiped passes for a free one");
    }

    #[test]
    fn shown_maps(version in bits(63), copy: bool) {
        let shown = Shown { version: MapVersion(version), copy };
        prop_assert_eq!(Shown::from_word(shown.to_word()), shown);
    }

    #[test]
    fn orders_and_receipts_belong_to_one_post(words: [u64; 3], numbers: [i64; 3], counts: [u32; 2]) {
        let ([fingerprint, nonce, deadline_ms], [by, least, most]) = (words, numbers);
        let fingerprint = Fingerprint(fingerprint);
        let (post, other) = (Post::new(fingerprint, nonce), Post::new(fingerprint, !nonce));
        prop_assert!(post.awaits(fingerprint) && !post.claimed().awaits(fingerprint));
        prop_assert!(!Post(post.stub()).awaits(fingerprint));

        let order = Order { bucket: BUCKET, fingerprint, by, least, most, deadline_ms, patience_ms: Order::PATIENCE_MS_MAX - 1 };
        let stub = layout::StubPlace { box_id: layout::BoxId(95), slot: 2047 };
        let bytes = order.encode(post, stub);
        prop_assert_eq!(bytes.len(), Order::BYTES);
        prop_assert_eq!([post, other].map(|it| Order::decode(it, &bytes)), [Some((order, stub)), None]);

        let receipt = Receipt { outcome: counts[0], company: counts[1], value: by };
        let bytes = receipt.encode(post);
        prop_assert_eq!(bytes.len(), Receipt::BYTES);
        prop_assert_eq!([post, other].map(|it| Receipt::decode(it, &bytes)), [Some(receipt), None]);
    }

    #[test]
    fn the_parts_of_a_region_do_not_overlap(region_bytes in 4u64 << 20..8 << 40) {
        let plan = GEOMETRY.plan(region_bytes).unwrap();
        let last = plan.segments - 1;
        let (last_array, last_index) = (Array(GEOMETRY.arrays - 1), GEOMETRY.buckets_per_partition - 1);
        let twins = [Nameplate::PLACE, Label::place(region_bytes)];
        let [nameplates, labels] = twins.map(|twin| twin.addresses.map(|start| [start, start + twin.room_bytes]));
        let bounds = [
            [0, layout::MAGIC.len() as u64],
            [Series::NOTCH_ADDRESS, Series::NOTCH_ADDRESS + 8],
            nameplates[0],
            nameplates[1],
            [Series::NOTES.start, Series::NOTES.end],
            labels[0],
            labels[1],
            [plan.array_word(Array(0)), plan.array_word(last_array) + 8],
            [plan.slot(Array(0), 0), plan.slot(last_array, last_index) + SLOT_BYTES as u64],
            [plan.note(Array(0), 0), plan.note(last_array, last_index) + layout::NOTE_BYTES as u64],
            [plan.segment_word(0), plan.segment_word(plan.segments)],
            [plan.holes(0), plan.holes(plan.segments)],
            [plan.segment_start(0), plan.segment_start(plan.segments)],
            [region_bytes; 2],
        ];
        prop_assert!(bounds.as_flattened().is_sorted(), "{bounds:?}");

        let tail = Extent { address: plan.segment_start(plan.segments) - 8, bytes: 8 };
        prop_assert_eq!(plan.segment_of(tail), Some((last, GEOMETRY.segment_bytes - 8)));
        prop_assert_eq!(plan.segment_of(Extent { bytes: 16, ..tail }), None);
        let head = Head::Record { extent: tail, external: false, expires: false };
        prop_assert_eq!(Head::from_word(head.to_word(&GEOMETRY, BUCKET), &GEOMETRY, BUCKET), Some(head));
    }
}

#[test]
fn keys_that_share_a_tag_share_a_bucket_and_nothing_else() {
    let located = ["seat", "{seat}", "a{seat}b", "{seat}{other}"].map(|key| GEOMETRY.locate(key.as_bytes()));
    for (index, (bucket, fingerprint)) in located.iter().enumerate() {
        assert_eq!(*bucket, located[0].0);
        assert!(located[..index].iter().all(|(_, earlier)| earlier != fingerprint));
    }
    for untagged in ["", "{", "}{", "{}{seat}"] {
        assert_eq!(layout::tag(untagged.as_bytes()), untagged.as_bytes());
    }
}
