//! The start of a region: its first word, and the label and the stamps, which are each kept twice.

use layout::{
    BOXES_MAX, BoxId, Label, LabelError, MAGIC, NotchNote, Stamp, StampTable, Term, Twin, seal, unseal,
};

use crate::flips::{flips, flips_of_word};
use crate::samples;

const STAMP: Stamp = Stamp { term: Term(7), round: 1000 };

/// A sealed value in its room, with the rest of an older one behind it.
fn in_room(mut sealed: Vec<u8>) -> Vec<u8> {
    sealed.resize(4096, 0x55);
    sealed
}

#[test]
fn labels_and_stamps_come_back() {
    assert_eq!(unseal(&in_room(seal(&samples::label()))), Some(samples::label()));
    for stamp in [STAMP, Stamp { term: Term(u64::MAX), round: u64::MAX }] {
        let table = samples::stamp_table(3, stamp);
        assert_eq!(table.own(), stamp);
        assert_eq!(unseal(&in_room(seal(&table))), Some(table));
    }
}

#[test]
fn a_flipped_copy_is_not_believed() {
    for flipped in flips(&seal(&samples::label())) {
        assert_eq!(unseal::<Label>(&in_room(flipped)), None);
    }
    for flipped in flips(&seal(&samples::stamp_table(3, STAMP))) {
        assert_eq!(unseal::<StampTable>(&in_room(flipped)), None);
    }
}

#[test]
fn a_torn_copy_is_the_old_value_or_the_new_or_none() {
    let old = samples::label();
    let mut new = Label { promised: Term(1 << 40), ..old.clone() };
    new.map.partitions.reverse();
    let rooms = [&old, &new].map(|label| in_room(seal(label)));
    for [front, back] in [[0, 1], [1, 0]] {
        for cut in (0..=seal(&new).len()).step_by(8) {
            let torn = [&rooms[front][..cut], &rooms[back][cut..]].concat();
            assert!(unseal::<Label>(&torn).is_none_or(|label| label == old || label == new));
        }
    }
}

/// A map without beliefs ends before them, as it did when there were none.
#[test]
fn beliefs_follow_the_rest_of_a_map() {
    let (plain, mut label) = (seal(&samples::label()), samples::label());
    label.map.note_belief(BoxId(0), 5, BoxId(2));
    let sealed = seal(&label);
    assert!(sealed.len() > plain.len() && sealed[16..].starts_with(&plain[16..]));
    assert_eq!(unseal(&in_room(sealed)), Some(label));
}

/// A hundred years have 2^42 milliseconds.
#[test]
fn the_stamps_of_the_largest_pool_fit_with_a_term_and_a_round_in_every_millisecond() {
    let table = samples::stamp_table(BOXES_MAX, Stamp { term: Term(1 << 42), round: 1 << 42 });
    assert!(seal(&table).len() as u64 <= StampTable::PLACE.room_bytes);
}

/// Each partition has set a replica aside and is moving another, each box has restarted under every mark, and the
/// counts are those of a hundred years.
#[test]
fn the_label_of_the_largest_pool_fits_with_all_its_beliefs() {
    let (mut label, far) = (samples::label(), 1 << 42);
    let (map, stamp) = (&mut label.map, Stamp { term: Term(far), round: far });
    let member = layout::Member {
        address: "[2001:0db8:1111:2222:3333:4444:5555:6666]:65535".into(),
        rack: "r".repeat(64),
        boot: u64::MAX,
        lowest_stamp: stamp,
        cleared: layout::MapVersion(far),
        ..map.boxes[0].clone().expect("it is a member")
    };
    map.boxes = vec![Some(member); BOXES_MAX];
    let site = |box_id| layout::Site { box_id: BoxId(box_id), array: layout::Array(2047), birth: 255 };
    let mut partition = layout::Partition::new([125, 126, 127].map(site));
    partition.membership.leap_generations(1 << 27);
    partition.begin_move(protocol::Replica::A, site(124));
    for replica in protocol::Replica::ALL {
        partition.membership.fence(replica, partition.membership.generation());
    }
    map.partitions = vec![partition; 16 * BOXES_MAX];
    (0..map.partitions.len() as u32)
        .for_each(|id| map.set_aside(layout::PartitionId(id), protocol::Replica::C));
    for (box_id, mark) in BoxId::all().flat_map(|box_id| (0..64).map(move |mark| (box_id, mark))) {
        map.note_restart(box_id, fabric::BootId(mark << 58));
        map.member_mut(box_id).expect("it is a member").boot = mark << 58;
    }
    // Two replicas of each partition have been believed, and no two partitions share a pair.
    for (believed, without) in (0..64).flat_map(|one| (64..128).map(move |other| (one, other))) {
        map.note_belief(BoxId(believed), far - 1, BoxId(without));
    }
    assert_eq!(
        (map.beliefs.made.len(), map.beliefs.former_boots.len()),
        (2 * 16 * BOXES_MAX, 64 * BOXES_MAX)
    );
    let (bytes, room_bytes) = (seal(&label).len() as u64, Label::room_bytes(8 << 20, BOXES_MAX));
    assert!(bytes <= room_bytes, "{bytes} of {room_bytes}");
    println!("{bytes} of {room_bytes}");
}

#[test]
fn each_box_has_a_place_of_its_own_for_notes_which_no_label_and_no_stamps_reach() {
    for (region_bytes, boxes) in [(64 << 10, 32), (64 << 10, 33), (1 << 40, BOXES_MAX)] {
        let taken = |place: Twin, bytes| place.addresses.map(|start| [start, start + bytes]);
        let mut spans = Vec::from(taken(StampTable::PLACE, StampTable::PLACE.room_bytes));
        spans.extend(taken(Label::place(region_bytes), Label::room_bytes(region_bytes, boxes)));
        for address in BoxId::all().take(boxes).map(|it| NotchNote::address(region_bytes, it)) {
            assert!(NotchNote::rows(region_bytes, boxes).any(|row| row.contains(&address)));
            spans.push([address, address + 8]);
        }
        spans.push([4096 + 2 * layout::label_room_bytes(region_bytes); 2]);
        spans.sort();
        assert!(spans.as_flattened().is_sorted(), "{spans:?}");
    }
}

#[test]
fn the_first_word_of_another_format_is_reported_as_that() {
    let words = [
        (b"ppool\x01\x00\x00", 1),
        (b"ppool\x01\x00\x01", 1),
        (b"ppool\x01\xfe\xf0", 1),
        (b"ppool\x02\x17\x0f", 2),
        (b"ppool\x02\x17\xf0", 2),
        (b"ppool\x03\xac\x00", 3),
        (b"ppool\x04\xc5\x00", 4),
        (b"ppool\x05\x1a\x00", 5),
        (b"ppool\x07\xc8\x00", 7),
    ];
    for (word, format) in words {
        assert_eq!(LabelError::of(u64::from_le_bytes(*word), false), LabelError::Format(format));
    }
}

#[test]
fn a_flipped_first_word_is_neither_another_format_nor_an_empty_disk() {
    let magic = u64::from_le_bytes(MAGIC);
    assert_eq!(LabelError::of(0, false), LabelError::Empty);
    assert_eq!(LabelError::of(magic, false), LabelError::Damaged);
    for flipped in flips_of_word(magic) {
        assert_eq!(LabelError::of(flipped, false), LabelError::Damaged);
    }
    for flipped in flips_of_word(0) {
        assert_eq!(LabelError::of(flipped, false), LabelError::Damaged);
    }
}
