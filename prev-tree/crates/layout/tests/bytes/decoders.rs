//! What must hold of each decoder for any input. `fuzz.rs` draws the inputs, and so does the fuzzer in `fuzz/`.
//! Most are given the right checksum, which neither could find.

use layout::{Extent, Nameplate, Summary};
use layout::{
    Head, Header, Label, LabelError, Map, Order, Parsed, Post, Receipt, SLOT_BYTES, Segment, Shown, Slot,
};
use twox_hash::XxHash3_64;

use crate::samples::{self, BUCKET, GEOMETRY};

fn checksum(seed: u64, bytes: &[u8]) -> u64 {
    XxHash3_64::oneshot_with_seed(seed, bytes)
}

/// Does with a record what a reader does.
pub fn read_record(head: u64, bytes: &[u8]) -> Option<Header> {
    let header = match Header::parse(&GEOMETRY, BUCKET, head, bytes) {
        Parsed::Sound(header) => header,
        Parsed::Longer(length) => {
            assert!(bytes.len() < length && length < GEOMETRY.segment_bytes as usize);
            return None;
        }
        Parsed::Damaged => return None,
    };
    assert!(header.state.header_bytes() <= bytes.len());
    Slot::summary_words(&GEOMETRY, BUCKET, head, &Summary::of(&header));
    for entry in &header.state.entries {
        GEOMETRY.plan(1 << 30).unwrap().segment_of(entry.extent());
        samples::largest_plan().segment_of(entry.extent());
        entry.open(&GEOMETRY, bytes[..entry.blob_bytes().min(bytes.len())].to_vec().into(), None);
    }
    Some(header)
}

/// Bytes with no right checksum are never believed, and any word decodes to something harmless.
pub fn noise(word: u64, bytes: &[u8]) {
    assert_eq!(read_record(word, bytes), None);
    assert_eq!(layout::unseal::<Label>(bytes), None);
    assert_eq!(layout::unseal::<Nameplate>(bytes), None);
    assert_eq!(Order::decode(Post(word), bytes), None);
    assert_eq!(Receipt::decode(Post(word), bytes), None);
    for word in layout::words(bytes) {
        let segment = Segment::from_word(word);
        segment.holes(&GEOMETRY, 7, bytes);
        segment.to_word();
        let _ = (LabelError::of(word, false), layout::array_owner(word));
        assert_eq!(Shown::from_word(word).to_word(), word);
        let head = Head::from_word(word, &GEOMETRY, BUCKET);
        assert!(head.is_none_or(fits_one_read));
        assert!(head.is_none_or(
            |head| Head::from_word(head.to_word(&GEOMETRY, BUCKET), &GEOMETRY, BUCKET) == Some(head)
        ));
    }
    for slot in bytes.chunks_exact(SLOT_BYTES).map(Slot::from_bytes) {
        can_be_quarantined(slot, word);
    }
}

/// On a large box a segment is longer than a read may be, so it is no bound.
pub fn fits_one_read(head: Head) -> bool {
    !matches!(head, Head::Record { extent, .. } if extent.bytes as usize > fabric::wire::FRAME_BYTES_MAX / 2)
}

/// Whatever a slot holds, it can be taken out of agreement, and what was readable of it stays so.
fn can_be_quarantined(slot: Slot, nonce: u64) {
    slot.remains(&GEOMETRY, BUCKET);
    let named = slot.readable_head(&GEOMETRY, BUCKET).and_then(|it| Head::from_word(it, &GEOMETRY, BUCKET));
    assert!(named.is_none_or(fits_one_read));
    let quarantined = Slot {
        head: Slot::quarantined_head(&GEOMETRY, slot.readable_head(&GEOMETRY, BUCKET), nonce),
        ..slot
    };
    assert!(quarantined.is_quarantined());
    assert_eq!(quarantined.summary(&GEOMETRY, BUCKET), None);
    let readable = slot.readable_head(&GEOMETRY, BUCKET);
    assert!(readable.is_none() || quarantined.readable_head(&GEOMETRY, BUCKET) == readable);
}

/// Tries `word` itself as the head, and a sound head that is made from it.
pub fn slot(word: u64, fields: u64, subject: u64) {
    let sum =
        checksum(GEOMETRY.seed, [BUCKET.to_word(), fields, subject].map(u64::to_le_bytes).as_flattened());
    let extent = Extent { address: (word >> 25) * 8, bytes: 64 };
    let sound = Head::Record { extent, external: false, expires: false }.to_word(&GEOMETRY, BUCKET);
    for head in [word, sound] {
        let slot = Slot { head, summary: [fields, subject, head ^ sum << 14] };
        assert_eq!(Slot::from_bytes(&slot.to_bytes()[..SLOT_BYTES]), slot);
        can_be_quarantined(slot, subject);
        let found = slot.summary(&GEOMETRY, BUCKET);
        assert_eq!(found.is_some(), Head::from_word(head, &GEOMETRY, BUCKET).is_some());
        if let Some(found) = found {
            let summary = Slot::summary_words(&GEOMETRY, BUCKET, head, &found).expect("it came from a slot");
            assert_eq!(Slot { head, summary }.summary(&GEOMETRY, BUCKET), Some(found));
        }
    }
}

pub fn record(entries: u16, marks: u8, bytes: &[u8]) {
    let (head, mut record, entries) =
        (1, bytes.to_vec(), entries % (GEOMETRY.record_entries_max() as u16 + 1));
    // The top bit of `marks` says that the bucket is unborn.
    let length = 56 + usize::from(entries) * 56 + usize::from(marks & 0x7f) * 32;
    record.resize(record.len().max(length), 0xff);
    record[48..50].copy_from_slice(&entries.to_le_bytes());
    record[50] = marks;
    let seed = checksum(GEOMETRY.seed, [BUCKET.to_word(), head].map(u64::to_le_bytes).as_flattened());
    let is_set = |&bit: &usize| record[8 + bit / 8] >> (bit % 8) & 1 == 1;
    let locator = (0..(length - 8) * 8).filter(is_set).fold(0, |sum, bit| sum ^ bit as u16);
    let sum = checksum(seed, &record[8..length]) << 16 | u64::from(locator);
    record[..8].copy_from_slice(&sum.to_le_bytes());

    let header = read_record(head, &record).expect("the checksum is right");
    assert_eq!(header.state.header_bytes(), length);
    assert_eq!(samples::parse(head, &samples::encode(&header, head)), Some(header));
}

pub fn holes(free_bytes: u32, room: &[u8]) {
    let count = layout::words(room).take_while(|&word| word != 0).count();
    let free_bytes = free_bytes % GEOMETRY.segment_bytes;
    let seed = checksum(GEOMETRY.seed, [7, 5, free_bytes.into()].map(u64::to_le_bytes).as_flattened());
    let sum = checksum(seed, &room[..room.len().min(count * 8 + 8)]);
    let list = [&sum.to_le_bytes(), room].concat();
    let ready = Segment::Ready { tier: layout::Tier::Put, free_bytes, room_bytes: 8, nonce: 5 };
    assert_eq!(ready.holes(&GEOMETRY, 7, &list).map(|holes| holes.len()), Some(count));
}

/// Writes `patch` over a good label. A length in it may be anything, so it must not decide how much is allocated.
pub fn label(at: usize, patch: &[u8]) {
    let good = layout::seal(&samples::label());
    let (mut body, at) = (good[16..].to_vec(), at % (good.len() - 16));
    body.splice(at..body.len().min(at + patch.len()), patch.iter().copied());
    let front = [16 + body.len() as u64, checksum(layout::FORMAT_VERSION.into(), &body)];
    let sealed = [front.map(u64::to_le_bytes).as_flattened(), &body].concat();
    assert!(
        layout::unseal::<Label>(&sealed).map_or(sealed != good, |it| layout::seal(&it).len() <= sealed.len())
    );
    assert!(layout::unseal::<Nameplate>(&sealed).is_none_or(|it| layout::seal(&it).len() <= sealed.len()));
    assert!(layout::unseal::<Map>(&sealed).is_none_or(|map| layout::seal(&map).len() <= sealed.len()));
}
