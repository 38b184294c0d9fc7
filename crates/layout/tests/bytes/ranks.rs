//! A rank is packed into a summary or a folded head if it fits, and is never cut short.

use layout::{Head, Slot, State};

use crate::samples::{
    BUCKET, FOLDED_WIDTHS, GEOMETRY, SUMMARY_WIDTHS, Widths, head_at, marked, rank_of, summary_at,
};

/// Every mix of the fields that are just within a limit, just beyond it, or extreme. Says of each whether it fits.
fn around_the_limits(ways: &[Widths]) -> Vec<([u64; 2], bool)> {
    let values = |field: usize| {
        let limits = ways.iter().map(move |widths| 1 << widths[field]);
        limits.flat_map(|limit| [limit - 1, limit]).chain([0, u64::MAX])
    };
    let mut cases = Vec::new();
    for generation in values(0) {
        for seq in values(1) {
            let fields = [generation, seq];
            let fits = |widths: &Widths| (0..2).all(|field| fields[field] < 1 << widths[field]);
            cases.push((fields, ways.iter().any(fits)));
        }
    }
    cases
}

#[test]
fn a_summary_holds_exactly_the_ranks_that_fit() {
    for (fields, fits) in around_the_limits(SUMMARY_WIDTHS) {
        let summary = summary_at(rank_of(fields));
        let read = marked(head_at(4096), &summary).summary(&GEOMETRY, BUCKET);
        assert_eq!(read, fits.then_some(summary), "{fields:?}");
    }
}

#[test]
fn a_folded_head_holds_exactly_the_ranks_that_fit() {
    for (fields, fits) in around_the_limits(FOLDED_WIDTHS) {
        let rank = rank_of(fields);
        assert_eq!(State { rank, ..State::default() }.folded_rank(), fits.then_some(rank), "{fields:?}");
        if fits {
            let slot = Slot { head: Head::Folded(rank).to_word(&GEOMETRY, BUCKET), mark: [0; 3] };
            assert_eq!(slot.summary(&GEOMETRY, BUCKET), Some(summary_at(rank)));
        }
    }
}

/// Otherwise a child that is born empty would give out its parent's versions again.
#[test]
fn a_folded_head_keeps_the_leap_of_a_birth() {
    let born = |leap| State { rank: rank_of([1, 1]), leap, ..State::default() };
    let folded = born(70).folded_rank().expect("it fits");
    assert_eq!(folded.next_seq(0), born(70).next_seq());
    assert_eq!(born(1 << 26).folded_rank(), None);
}
