//! The start of a region: its first word, and the label and the nameplate, which are each kept twice.

use layout::{BOXES_MAX, BoxId, Label, LabelError, MAGIC, MapVersion, Nameplate, Series, Term, seal, unseal};

use crate::flips::{flips, flips_of_word};
use crate::samples;

/// A sealed value in its room, with the rest of an older one behind it.
fn in_room(mut sealed: Vec<u8>) -> Vec<u8> {
    sealed.resize(4096, 0x55);
    sealed
}

#[test]
fn labels_and_nameplates_come_back() {
    assert_eq!(unseal(&in_room(seal(&samples::label()))), Some(samples::label()));
    assert_eq!(unseal(&in_room(seal(&samples::nameplate()))), Some(samples::nameplate()));
}

#[test]
fn a_flipped_copy_is_not_believed() {
    for flipped in flips(&seal(&samples::label())) {
        assert_eq!(unseal::<Label>(&in_room(flipped)), None);
    }
    for flipped in flips(&seal(&samples::nameplate())) {
        assert_eq!(unseal::<Nameplate>(&in_room(flipped)), None);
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

#[test]
fn the_largest_nameplate_fits() {
    assert!(seal(&samples::nameplate()).len() as u64 <= Nameplate::PLACE.room_bytes);
}

/// Each partition is moving a replica, each box is changing its witnesses, and the counts are those of a hundred years,
/// which have 2^42 milliseconds.
#[test]
fn the_label_of_the_largest_pool_fits() {
    let (mut label, far) = (samples::label(), MapVersion(1 << 42));
    let boxes = |first: u8| protocol::BoxSet::from_iter((first..first + 5).map(BoxId));
    let list = |first| protocol::List::from(boxes(first)).doubling(BoxId(first));
    let member = layout::Member {
        address: "[2001:0db8:1111:2222:3333:4444:5555:6666]:65535".into(),
        rack: "r".repeat(64),
        boot: u64::MAX,
        cleared: u64::MAX,
        witnesses: protocol::Witnesses::of(list(123)).join(list(122)),
        series: far,
        formatted: far,
        ..label.map.boxes[0].clone().expect("it is a member")
    };
    label.map.boxes = vec![Some(member); BOXES_MAX];
    let site = |box_id| layout::Site { box_id: BoxId(box_id), array: layout::Array(2047), birth: 255 };
    let mut partition = layout::Partition::new([125, 126, 127].map(site));
    partition.membership.leap_generations(1 << 27);
    partition.begin_move(protocol::Replica::A, site(124));
    for replica in protocol::Replica::ALL {
        partition.membership.fence(replica, partition.membership.generation());
    }
    label.map.partitions = vec![partition; 16 * BOXES_MAX];
    label.map.raise_all_floors(1 << 42);
    let (bytes, room_bytes) = (seal(&label).len() as u64, Label::place(8 << 20).room_bytes);
    assert!(bytes <= room_bytes, "{bytes} of {room_bytes}");
}

#[test]
fn each_box_has_a_place_of_its_own_for_its_note() {
    let series = |box_id| Series {
        pool: layout::PoolId(1),
        history: Default::default(),
        box_id,
        since: MapVersion(2),
    };
    let addresses = Vec::from_iter(BoxId::all().map(|box_id| series(box_id).note_address()));
    assert!(addresses.is_sorted_by(|one, next| one + 8 <= *next));
    assert!(addresses.iter().all(|address| Series::NOTES.contains(&(address + 7))));
    const { assert!(Series::NOTES.end <= layout::WitnessBox::REGION_BYTES_MIN) };
}

#[test]
fn a_flipped_notch_is_put_right_and_a_flipped_note_is_not_believed() {
    let series = Series {
        pool: layout::PoolId(1),
        history: Default::default(),
        box_id: BoxId(3),
        since: MapVersion(2),
    };
    let (notch, witness) = (protocol::Notch { page: 77, count: 4095 }, BoxId(4));
    let (own, note) = (series.word(series.box_id, notch), series.word(witness, notch));
    assert_eq!([series.notch(own), series.note(witness, note)], [Some(notch); 2]);
    assert!(flips_of_word(own).all(|flipped| series.notch(flipped) == Some(notch)));
    assert!(flips_of_word(note).all(|flipped| series.note(witness, flipped).is_none()));
    assert_eq!([series.notch(0), series.note(witness, 0)], [None; 2]);
}

#[test]
fn a_note_counts_only_for_its_own_pool_history_box_series_and_witness() {
    let series = Series {
        pool: layout::PoolId(1),
        history: Default::default(),
        box_id: BoxId(3),
        since: MapVersion(2),
    };
    let note = series.word(BoxId(4), protocol::Notch { page: 77, count: 5 });
    let others = [
        Series { pool: layout::PoolId(2), ..series },
        Series { history: protocol::History::after([], 3, 4), ..series },
        Series { box_id: BoxId(2), ..series },
        Series { since: MapVersion(3), ..series },
    ];
    assert_eq!(others.map(|other| other.note(BoxId(4), note)), [None; 4]);
    assert_eq!(series.note(BoxId(5), note), None);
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
        (b"ppool\x06\xb3\x00", 6),
        (b"ppool\x08\x61\x00", 8),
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
