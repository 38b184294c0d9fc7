//! A rank is packed into a summary or a folded head if it fits, and is never cut short.

use layout::{Head, Header, Slot, State, Summary};
use protocol::Vote;

use crate::samples::{BUCKET, FOLDED_WIDTHS, GEOMETRY, SUMMARY_WIDTHS, Widths, encode, rank_of, summary_at};

/// Every mix of the fields that are just within a limit, just beyond it, or extreme. Says of each whether it fits.
fn around_the_limits(ways: &[Widths]) -> Vec<([u64; 3], bool)> {
    let values = |field: usize| {
        let limits = ways.iter().map(move |widths| 1 << widths[field]);
        limits.flat_map(|limit| [limit - 1, limit]).chain([0, u64::MAX])
    };
    let mut cases = Vec::new();
    for generation in values(0) {
        for number in values(1) {
            for seq in values(2) {
                let fields = [generation, number, seq];
                let fits = |widths: &Widths| (0..3).all(|field| fields[field] < 1 << widths[field]);
                cases.push((fields, ways.iter().any(fits)));
            }
        }
    }
    cases
}

#[test]
fn a_summary_holds_exactly_the_ranks_that_fit() {
    let extent = layout::Extent { address: 4096, bytes: 64 };
    let head = Head::Record { extent, external: false, expires: false }.to_word(&GEOMETRY, BUCKET);
    for (fields, fits) in around_the_limits(SUMMARY_WIDTHS) {
        let summary = summary_at(rank_of(fields));
        let words = Slot::summary_words(&GEOMETRY, BUCKET, head, &summary);
        let read = words.map(|words| Slot { head, summary: words }.summary(&GEOMETRY, BUCKET));
        assert_eq!(read, fits.then_some(Some(summary)), "{fields:?}");
    }
}

#[test]
fn a_folded_head_holds_exactly_the_ranks_that_fit() {
    for (fields, fits) in around_the_limits(FOLDED_WIDTHS) {
        let rank = rank_of(fields);
        assert_eq!(State { rank, ..State::default() }.folds(rank.view), fits, "{fields:?}");
        if fits {
            let head = Head::Folded(rank).to_word(&GEOMETRY, BUCKET);
            let slot =
                Slot { head, summary: Slot::words_beside(&GEOMETRY, BUCKET, head, &Header::folded(rank)) };
            assert_eq!(slot.summary(&GEOMETRY, BUCKET), Some(summary_at(rank)));
        }
    }
}

#[test]
fn only_a_record_holds_an_open_promise() {
    let rank = rank_of([1, 1, 1]);
    for promised in [rank.view.next(), rank_of([2, 1, 1]).view] {
        let summary = Summary { vote: Vote { rank, promised }, ..Summary::default() };
        assert_eq!(Slot::summary_words(&GEOMETRY, BUCKET, 1, &summary), None);
        assert!(!State { rank, ..State::default() }.folds(promised));
    }
}

#[test]
#[should_panic(expected = "never cut short")]
fn a_record_refuses_a_generation_that_does_not_fit() {
    encode(&Header::folded(rank_of([1 << 48, 0, 0])), 1);
}

#[test]
#[should_panic(expected = "never cut short")]
fn a_record_refuses_a_view_number_that_does_not_fit() {
    encode(&Header::folded(rank_of([0, 1 << 48, 0])), 1);
}
