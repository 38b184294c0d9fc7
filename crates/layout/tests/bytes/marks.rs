//! A mark says that one record of one head is committed. It may be late, torn or damaged, and then says nothing.

use layout::{Bucket, Entry, Fingerprint, Header, Slot, State, Summary};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use protocol::Round;

use crate::flips::{flips, flips_of_word};
use crate::samples::{self, BUCKET, GEOMETRY, SUMMARY_WIDTHS, head_at, marked, rank_of};

/// A seq that no summary holds, so that its mark is a pledge.
const LARGE: u64 = 1 << 40;

fn proposal(seq: u64, id: u64) -> Header {
    let entries = vec![Entry { fingerprint: Fingerprint(id), ..Entry::default() }].into();
    Header { round: Round::FIRST, state: State { rank: rank_of([1, seq]), id, entries, ..State::default() } }
}

fn is_decided(slot: Slot, header: &Header) -> Option<bool> {
    slot.summary_with(&GEOMETRY, BUCKET, header).map(|summary| summary.vote.is_decided())
}

/// With a summary or with a pledge.
fn undecided_header() -> impl Strategy<Value = Header> {
    let headers = prop_oneof![samples::header(), samples::header_within(SUMMARY_WIDTHS)];
    headers.prop_map(|header| Header { round: Round::FIRST, ..header })
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn a_mark_decides_its_record_and_tells_whether_the_author_knows(header in undecided_header(), author_knows: bool) {
        let unmarked = Summary::of(&header);
        let decided = Summary { vote: unmarked.vote.decided(), author_knows, ..unmarked };
        let slot = marked(head_at(4096), &decided);
        prop_assert_eq!(slot.summary_with(&GEOMETRY, BUCKET, &header), Some(decided));
        let elsewhere = Bucket { index: 0, ..BUCKET };
        prop_assert_eq!(slot.summary_with(&GEOMETRY, elsewhere, &header), Some(unmarked));
    }

    #[test]
    fn a_mark_with_a_flipped_bit_decides_nothing_and_disowns_nothing(header in undecided_header()) {
        let slot = marked(head_at(4096), &Summary::of(&header));
        for flipped in flips(&slot.to_bytes()).skip(64).map(|bytes| Slot::from_bytes(&bytes)) {
            prop_assert_eq!(is_decided(flipped, &header), Some(false));
            // The bit may flip back, so no swap may use that head again.
            prop_assert!(flipped.may_vouch_for(slot.head));
        }
        for head in flips_of_word(slot.head) {
            prop_assert_eq!(is_decided(Slot { head, ..slot }, &header), Some(false));
        }
    }
}

#[test]
fn a_mark_that_is_torn_between_two_writes_decides_neither() {
    for seq in [1, LARGE] {
        let writes = [(4096, proposal(seq, 7)), (8192, proposal(seq + 1, 7))]
            .map(|(address, header)| (marked(head_at(address), &Summary::of(&header)), header));
        for mix in 1..7 {
            let mark = [0, 1, 2].map(|word| writes[mix >> word & 1].0.mark[word]);
            for (slot, header) in &writes {
                assert_eq!(is_decided(Slot { mark, ..*slot }, header), Some(false));
                assert_eq!(Slot { mark, ..*slot }.summary(&GEOMETRY, BUCKET), None);
            }
        }
    }
}

#[test]
fn the_mark_of_an_earlier_head_tells_only_of_that_head() {
    let (earlier, later) = (proposal(1, 7), proposal(2, 8));
    let old = marked(head_at(4096), &Summary::of(&earlier));
    let slot = Slot { head: head_at(8192), ..old };
    assert_eq!((slot.summary(&GEOMETRY, BUCKET), is_decided(slot, &later)), (None, Some(false)));
    assert_eq!(slot.as_marked(&GEOMETRY, BUCKET), old);
    let written =
        [7, 8].map(|key| slot.marked_write_of(&GEOMETRY, BUCKET, Fingerprint(key)).map(|it| it.rank()));
    assert_eq!(written, [Some(earlier.state.rank), None]);
}

#[test]
fn a_slot_disowns_any_record_but_its_own() {
    let headers =
        [(1, 7), (2, 7), (2, 8), (LARGE, 7), (LARGE, 8), (LARGE + 1, 7)].map(|(seq, id)| proposal(seq, id));
    for own in &headers {
        let slot = marked(head_at(4096), &Summary::of(own));
        assert_eq!(slot.summary(&GEOMETRY, BUCKET).is_some(), own.state.rank.seq < LARGE);
        assert!(headers.iter().all(|it| is_decided(slot, it) == (it == own).then_some(true)));
        assert!(headers.iter().all(|it| is_decided(Slot { head: head_at(8192), ..slot }, it) == Some(false)));
    }
}
