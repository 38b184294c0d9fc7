//! Values to encode.

use layout::{Array, BoxId, Bucket, Entry, Extent, Fingerprint, Geometry, Head, Header, Hole, Label, Role};
use layout::{Map, MapVersion, Member, Owner, PARTS_MAX, Parsed, Partition, PartitionId, Site, Slot};
use layout::{
    Nameplate, Outcome, PostLog, Slip, State, Summary, TagHash, Term, Version, ViewHistory, WriteId,
};
use proptest::collection::{btree_set, vec};
use proptest::prelude::*;
use protocol::post::{Counter, Log, Receipt};
use protocol::{Generation, Mark, Rank, Replica, View, Vote};

pub const GEOMETRY: Geometry = Geometry {
    hash_key: [1, 2],
    seed: 3,
    partitions: 128,
    buckets_per_partition: 64,
    arrays: 128,
    segment_bytes: 128 << 10,
};
pub const BUCKET: Bucket = Bucket { partition: PartitionId(5), index: 9 };

/// A box of 1.5 TB, with the largest segments.
pub fn largest_plan() -> layout::Plan {
    Geometry { segment_bytes: 8 << 20, ..GEOMETRY }.plan(1536 << 30).expect("it has room")
}

/// The bits for a rank's generation, view number and seq.
pub type Widths = [u32; 3];
pub const SUMMARY_WIDTHS: &[Widths] = &[[8, 6, 43], [14, 6, 37], [12, 14, 31], [26, 6, 25]];
pub const FOLDED_WIDTHS: &[Widths] = &[[10, 5, 21], [20, 4, 12]];
pub const RECORD_WIDTHS: &[Widths] = &[[48, 48, 64]];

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

pub fn rank_of([generation, number, seq]: [u64; 3]) -> Rank {
    Rank { view: View { generation: Generation(generation), number }, seq }
}

/// A rank that fits one of these ways.
pub fn rank(ways: &'static [Widths]) -> impl Strategy<Value = Rank> {
    proptest::sample::select(ways).prop_flat_map(|widths| widths.map(bits)).prop_map(rank_of)
}

/// The summary of an empty bucket that has promised nothing more.
pub fn summary_at(rank: Rank) -> Summary {
    Summary { vote: Vote { rank, promised: rank.view }, ..Summary::default() }
}

/// A sound slot and its rank: a folded head, or that of a record with its summary.
pub fn slot() -> impl Strategy<Value = (Slot, Rank)> {
    let folded = |rank| {
        let head = Head::Folded(rank).to_word(&GEOMETRY, BUCKET);
        (Slot { head, summary: Slot::words_beside(&GEOMETRY, BUCKET, head, &Header::folded(rank)) }, rank)
    };
    let summarised = |(head, rank): (Head, Rank)| {
        let head = head.to_word(&GEOMETRY, BUCKET);
        let summary = Slot::summary_words(&GEOMETRY, BUCKET, head, &summary_at(rank)).expect("the rank fits");
        (Slot { head, summary }, rank)
    };
    prop_oneof![
        rank(FOLDED_WIDTHS).prop_map(folded),
        (record_head(), rank(SUMMARY_WIDTHS)).prop_map(summarised)
    ]
}

/// Or none, for a free array.
pub fn owner() -> impl Strategy<Value = Option<Owner>> {
    let partition = prop_oneof![Just(0), Just(8190), 0..=8190u32].prop_map(PartitionId);
    proptest::option::of(
        (partition, bits(8)).prop_map(|(partition, birth)| Owner { partition, birth: birth as u8 }),
    )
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
    prop_oneof![record_head(), rank(FOLDED_WIDTHS).prop_map(Head::Folded)]
}

fn entry() -> impl Strategy<Value = Entry> {
    (any::<[u64; 5]>(), bits(48), 0..PARTS_MAX as u8, bits(11), bits(16), bits(39)).prop_map(
        |([fingerprint, tag, write, version, checksum], deadline, part, key_bytes, value_bytes, units)| {
            let role =
                [Role::Value, Role::Staged, Role::Intent, Role::Decision, Role::Kept][tag as usize % 5];
            let kinds = match role {
                Role::Kept => 1,
                Role::Staged => 3,
                _ => 4,
            };
            Entry {
                fingerprint: Fingerprint(fingerprint),
                tag: TagHash(tag),
                write: WriteId(write),
                version: Version(version),
                checksum,
                expires_at_ms: (deadline != 0).then_some(deadline),
                kind: layout::ValueKind(write as u8 % kinds),
                role,
                part,
                key_bytes: key_bytes as u16,
                value_bytes: value_bytes as u16,
                address: units * 8,
                list_bytes: (units % 32) as u8 * 8,
            }
        },
    )
}

fn post_log() -> impl Strategy<Value = PostLog> {
    let receipt = any::<([u64; 3], u32, u16, [u8; 2])>().prop_map(
        |([pen, seq, value], number, slot, [code, second])| Receipt {
            pen,
            number: number.max(1),
            seq,
            body: Slip { outcome: Outcome { code, value: value as i64 }, slot, second },
        },
    );
    let counter = any::<[u64; 2]>().prop_map(|[key, overwritten]| Counter { key, overwritten });
    (vec(counter, 0..2), vec(receipt, 0..4), any::<(u64, u32)>()).prop_map(
        |(counters, receipts, (since, used_at_s))| PostLog {
            log: Log { since, overwritten: 0, counters, receipts },
            used_at_s,
        },
    )
}

pub fn header() -> impl Strategy<Value = Header> {
    let marks = vec((rank(RECORD_WIDTHS), bits(64)).prop_map(|(rank, author)| Mark { rank, author }), 0..=8);
    let history = (marks, any::<u32>()).prop_map(|(marks, made_at_s)| {
        if marks.is_empty() { ViewHistory::default() } else { ViewHistory { marks, made_at_s } }
    });

    (
        rank(RECORD_WIDTHS),
        rank(RECORD_WIDTHS),
        bits(64),
        any::<bool>(),
        proptest::option::of(post_log()),
        history,
        vec(entry(), 0..6),
    )
        .prop_map(|(promised, rank, author, blind, mut posts, history, entries)| Header {
            promised: promised.view,
            state: State {
                plain: true,
                rank,
                author,
                blind,
                unborn: author % 8 == 0,
                posts: {
                    posts
                        .iter_mut()
                        .for_each(|it| it.log.overwritten = rank.seq.saturating_sub(author % 1000));
                    posts.map(Box::new)
                },
                unchanged: if author % 7 < 3 { (author >> 32) as u32 } else { 0 },
                guarded: author % 3 == 0,
                patience: layout::Patience::at_least(std::time::Duration::from_micros(
                    author >> (author % 64),
                )),
                history,
                stamp: (author % 5 < 2).then_some(protocol::clock::Stamp(!author)),
                entries: entries.into(),
            },
        })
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
        level: 3,
        draining: boot == 2,
        cleared: boot,
        witnesses: protocol::Witnesses::of(protocol::BoxSet::from_iter([0, 1, 3].map(BoxId)).into()),
        series: MapVersion(boot),
        formatted: MapVersion(1),
        is_superseded: false,
    };
    let witness =
        layout::WitnessBox { address: "witness:7000".into(), rack: "right".into(), draining: false };
    let site = |box_id| Site { box_id: BoxId(box_id), array: Array(4), birth: 6 };
    let mut partitions = vec![Partition::new([0, 2, 3].map(site)); 3];
    partitions[0].membership.restart(Replica::POSITIONS[1]);
    partitions[1].membership.give_up(Replica::POSITIONS[2]);
    partitions[1].begin_move(Replica::POSITIONS[2], site(3));
    let map = Map {
        term: Term(7),
        version: MapVersion(8),
        history: protocol::History::after([], 3, 4),
        geometry: GEOMETRY,
        boxes: vec![Some(member(1)), None, Some(member(2)), Some(member(3))],
        timeline: protocol::Timeline(5),
        mending: layout::Mending { bytes_per_s: Some(9), ..Default::default() },
        voters: protocol::Voters::first([0, 2, 3].map(BoxId).into_iter().collect()),
        partitions,
        witness_boxes: [(BoxId(1), witness)].into(),
        lineages: Default::default(),
    };
    Label { box_id: BoxId(2), boot: 2, promised: Term(9), map }
}

/// One that takes as many bytes as any can.
pub fn nameplate() -> Nameplate {
    Nameplate {
        pool: layout::PoolId(u64::MAX),
        history: protocol::History::after([], u64::MAX, u64::MAX),
        box_id: BoxId(127),
        heartbeat: (Term(u64::MAX), u64::MAX),
        map: MapVersion(u64::MAX),
        members: BoxId::all().collect(),
        series: MapVersion(u64::MAX),
        kept_ms: Some(u64::MAX),
    }
}
