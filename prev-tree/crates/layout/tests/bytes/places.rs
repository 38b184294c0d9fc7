//! Bytes that are valid in another place, or were valid in this one, and noise on the largest boxes.

use layout::{Bucket, Entry, Extent, Head, Header, PartitionId, Slot};

use crate::decoders::fits_one_read;
use crate::samples::{self, BUCKET, GEOMETRY, rank_of};

fn folded(bucket: Bucket, seq: u64) -> Slot {
    let header = Header::folded(rank_of([0, 0, seq]));
    let head = Head::Folded(header.state.rank).to_word(&GEOMETRY, bucket);
    Slot { head, summary: Slot::words_beside(&GEOMETRY, bucket, head, &header) }
}

fn record_head(bytes: u32) -> u64 {
    let extent = Extent { address: samples::largest_plan().segment_start(100_000), bytes };
    Head::Record { extent, external: true, expires: false }.to_word(&GEOMETRY, BUCKET)
}

/// There are enough of them for the head's hash to fit some.
#[test]
fn a_folded_slot_is_sound_in_no_other_bucket() {
    for slot in [Slot::initial(&GEOMETRY, BUCKET), folded(BUCKET, 7)] {
        for (partition, index) in (0..8).flat_map(|partition| (0..20_000).map(move |it| (partition, it))) {
            let bucket = Bucket { partition: PartitionId(partition), index };
            assert_eq!(slot.summary(&GEOMETRY, bucket).is_some(), bucket == BUCKET);
            assert_eq!(slot.readable_head(&GEOMETRY, bucket).is_some(), bucket == BUCKET);
        }
    }
}

#[test]
fn a_folded_head_alone_is_sound_in_no_slot_near_its_own() {
    for head in [0, 7].map(|seq| folded(BUCKET, seq).head) {
        let fits = |&index: &u32| Head::from_word(head, &GEOMETRY, Bucket { index, ..BUCKET }).is_some();
        assert!((0..4096).filter(fits).eq([BUCKET.index]));
    }
}

/// The head lands alone, beside the words of the slot's own record.
#[test]
fn a_folded_head_alone_is_sound_in_no_other_bucket() {
    let (head, own) = (folded(BUCKET, 7).head, Header::folded(rank_of([0, 0, 3])));
    let fits = |&bucket: &Bucket| {
        let slot = Slot { head, summary: Slot::words_beside(&GEOMETRY, bucket, record_head(64), &own) };
        slot.summary(&GEOMETRY, bucket).is_some()
    };
    let count = (4096..20_480).map(|index| Bucket { index, ..BUCKET }).filter(fits).count();
    assert!(count == 0, "a misplaced head is sound in {count} other buckets");
}

/// A record with an open promise has no summary, only a pledge.
#[test]
fn a_slot_disowns_any_record_but_its_own() {
    let header = |seq, promised| Header {
        promised: rank_of([0, promised, 0]).view,
        ..Header::folded(rank_of([0, 0, seq]))
    };
    let (headers, head) =
        ([header(1, 0), header(2, 0), header(2, 1), header(2, 2), header(3, 2)], record_head(64));
    for own in &headers {
        let slot = Slot { head, summary: Slot::words_beside(&GEOMETRY, BUCKET, head, own) };
        assert_eq!(slot.summary(&GEOMETRY, BUCKET).is_some(), own.promised == own.state.rank.view);
        assert!(headers.iter().all(|it| slot.disowns(&GEOMETRY, BUCKET, it) == (it != own)));
        assert!(
            headers.iter().all(|it| !Slot { head: record_head(72), ..slot }.disowns(&GEOMETRY, BUCKET, it))
        );
    }
}

#[test]
fn no_head_names_more_than_one_read_can_bring() {
    for head in [256 << 10, 2 << 20, 8 << 20].map(record_head) {
        for word in (0..64).map(|bit| head ^ 1 << bit).chain([head]) {
            let readable = Slot { head: word, ..Slot::default() }.readable_head(&GEOMETRY, BUCKET);
            assert!(readable.and_then(|it| Head::from_word(it, &GEOMETRY, BUCKET)).is_none_or(fits_one_read));
        }
    }
}

/// Trying each bit would take seconds at this length, and a sweep must not stop for that.
#[test]
fn a_flipped_bit_in_the_longest_header_is_found_without_a_search() {
    let mut header = Header::default();
    header.state.entries.resize(GEOMETRY.entries_max(), Entry::default());
    let sound = samples::encode(&header, 1);
    for bit in (0..512).chain((512..sound.len() * 8).step_by(997)) {
        let mut record = sound.clone();
        record[bit / 8] ^= 1 << (bit % 8);
        assert!(Header::restore(&GEOMETRY, BUCKET, 1, &mut record).is_some() && record == sound, "bit {bit}");
    }
}
