//! Credits that do not fit are forgotten in a way that leaves their authors in doubt, and never tells them that they have lost.

use layout::{Entry, Header, State, Summary};
use proptest::prelude::*;
use protocol::{Credit, Credits};

use crate::samples::{self, BUCKET, GEOMETRY, SUMMARY_WIDTHS, encode, head_at, marked, parse, rank_of};

proptest! {
    #[test]
    fn a_mark_never_claims_to_know_of_more_seqs_than_its_record(mut header in samples::header_within(SUMMARY_WIDTHS)) {
        header.state.unborn = false;
        let State { rank, credits, .. } = &header.state;
        let read = marked(head_at(4096), &Summary::of(&header)).summary(&GEOMETRY, BUCKET).unwrap();
        let since = read.outline().credits.since;
        prop_assert!((credits.since..=credits.since.max(rank.seq.saturating_sub(255))).contains(&since));
        // A write from the summary alone would drop them unnoticed.
        prop_assert!(read.read_record || credits.given.is_empty());
    }
}

#[test]
fn a_record_never_claims_to_know_of_more_seqs_than_its_state() {
    let seq = 1 << 40;
    for (distance, kept) in [(0, 0), (u32::MAX.into(), u32::MAX), (1 << 32, u32::MAX), (seq, u32::MAX)] {
        let credits = Credits { since: seq - distance, given: Vec::new() };
        let state = State { rank: rank_of([1, seq]), credits, ..State::default() };
        let read = parse(1, &encode(&Header { state, ..Header::default() }, 1)).unwrap();
        assert_eq!(read.state.credits.since, seq - u64::from(kept));
    }
}

#[test]
fn credits_make_no_header_longer_than_that_of_a_full_bucket() {
    let with_all_credits = |entries| {
        let mut state = State { entries: vec![Entry::default(); entries].into(), ..State::default() };
        state.credits.given = vec![Credit::default(); state.credits_max(&GEOMETRY)];
        Header { state, ..Header::default() }
    };
    let longest = with_all_credits(GEOMETRY.entries_max()).state.header_bytes();
    for header in (0..=GEOMETRY.entries_max()).map(with_all_credits) {
        assert!(header.state.credits.given.len() >= 16 && header.state.header_bytes() <= longest);
        assert_eq!(parse(1, &encode(&header, 1)), Some(header));
    }
}
