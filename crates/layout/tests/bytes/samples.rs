//! Values to encode.

use layout::{Bucket, Crowd, Entry, Extent, Fingerprint, Geometry, Head, Header, Hole, Label, Map, Mark};
use layout::{Member, PARTS_MAX, Parsed, Rank, Replica, State, Status, Term, Trail, Version, View};
use proptest::collection::{btree_set, vec};
use proptest::prelude::*;

pub const GEOMETRY: Geometry = Geometry {
    hash_key: [1, 2],
    seed: 3,
    partitions: 128,
    buckets_per_partition: 64,
    arrays: 128,
    segment_bytes: 128 << 10,
};
pub const BUCKET: Bucket = Bucket { partition: 5, index: 9 };

pub fn encode(header: &Header, head: u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    header.encode(&GEOMETRY, BUCKET, head, &mut bytes);
    bytes
}

pub fn parse(head: u64, bytes: &[u8]) -> Option<Header> {
    match Header::parse(&GEOMETRY, BUCKET, head, bytes) {
        Parsed::Sound(header) => Some(header),
        Parsed::Longer(_) | Parsed::Damaged => None,
    }
}

/// A number of this many bits, often the least or the greatest.
pub fn bits(count: u32) -> impl Strategy<Value = u64> {
    let most = u64::MAX >> (64 - count);
    prop_oneof![1 => Just(0), 1 => Just(most), 4 => 0..=most]
}

pub fn rank(view_bits: u32, seq_bits: u32) -> impl Strategy<Value = Rank> {
    (bits(view_bits), bits(seq_bits)).prop_map(|(view, seq)| Rank { view: View(view as u32), seq })
}

pub fn record_head() -> impl Strategy<Value = Head> {
    (bits(39), 1..=256usize << 10, any::<[bool; 2]>()).prop_map(|(units, bytes, [external, expires])| {
        Head::Record {
            extent: Extent { address: units * 8, bytes: Head::round_up(bytes) },
            external,
            expires,
        }
    })
}

pub fn head() -> impl Strategy<Value = Head> {
    prop_oneof![record_head(), rank(8, 20).prop_map(Head::Folded)]
}

fn entry() -> impl Strategy<Value = Entry> {
    (any::<[u64; 3]>(), bits(48), 0..PARTS_MAX as u8, bits(11), bits(24), bits(39)).prop_map(
        |([fingerprint, version, checksum], deadline, part, key_bytes, value_bytes, units)| Entry {
            fingerprint: Fingerprint(fingerprint),
            version: Version(version),
            checksum,
            expires_at_ms: (deadline != 0).then_some(deadline),
            part,
            key_bytes: key_bytes as u16,
            value_bytes: value_bytes as u32,
            address: units * 8,
        },
    )
}

pub fn header() -> impl Strategy<Value = Header> {
    let marks = vec((rank(32, 64), bits(64)).prop_map(|(rank, author)| Mark { rank, author }), 0..=8);
    let trail = (marks, any::<u32>()).prop_map(|(marks, made_at_s)| Trail { marks, made_at_s });
    let crowd = (0..64u8, any::<bool>()).prop_map(|(level, relayed)| Crowd { level, relayed });
    (any::<u32>(), rank(32, 64), bits(64), any::<bool>(), crowd, trail, vec(entry(), 0..6)).prop_map(
        |(promised, rank, author, blind, crowd, trail, entries)| Header {
            promised: View(promised),
            state: State { rank, author, blind, crowd, trail, entries: entries.into() },
        },
    )
}

/// At least one hole of a segment, and at times more than its list has room for.
pub fn holes() -> impl Strategy<Value = Vec<Hole>> {
    let between = |ends: &[u32; 2]| Hole { offset: ends[0] * 8, bytes: (ends[1] - ends[0]) * 8 };
    let ends = |count| btree_set(0..=GEOMETRY.segment_bytes / 8, count);
    let some = prop_oneof![3 => ends(2..20), 1 => ends(240..280)]
        .prop_map(move |ends| Vec::from_iter(ends).as_chunks().0.iter().map(between).collect());
    prop_oneof![4 => some, 1 => Just(vec![Hole { offset: 0, bytes: GEOMETRY.segment_bytes }])]
}

/// The room for a list of holes, with the rest of a longer one behind the list.
pub fn room_with(mut list: Vec<u8>) -> Vec<u8> {
    assert!(list.len() <= GEOMETRY.holes_bytes());
    list.resize(GEOMETRY.holes_bytes(), 0x55);
    list
}

pub fn label() -> Label {
    let member = |boot| Member {
        address: format!("box{boot}:7000"),
        rack: "left".into(),
        region_bytes: 1 << 30,
        boot,
        draining: boot == 2,
    };
    let partition = [(0, Status::Active), (2, Status::Inactive), (3, Status::Blank)]
        .map(|(box_id, status)| Replica { box_id, array: 4, status, since: 6 });
    let map = Map {
        term: Term(7),
        version: 8,
        geometry: GEOMETRY,
        boxes: vec![Some(member(1)), None, Some(member(2)), Some(member(3))],
        former: vec![0, 1, 2, 3],
        partitions: vec![partition; 3],
    };
    Label { box_id: 2, boot: 2, promised: Term(9), map }
}
