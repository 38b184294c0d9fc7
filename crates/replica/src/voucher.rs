//! A **voucher** proves that a follower has held one very state, and not its [twin](crate::twin).

use fabric::Flush;
use layout::{Scratch, State};
use protocol::{Mark, Rank, Replica};

use crate::lease::Lease;
use crate::step::Step;

/// What tells a state from its twin. One that folds has no author on any box, so it has none in its mark.
#[derive(Clone, Copy)]
pub struct Identity {
    pub mark: Mark,
    author: u64,
    is_empty: bool,
}

impl Identity {
    pub fn of(state: &State) -> Identity {
        let author = if state.folds(state.rank.view) { 0 } else { state.author };
        Identity { mark: Mark { rank: state.rank, author }, author: state.author, is_empty: state.entries.is_empty() }
    }

    /// The scrub folds an empty state on one replica after another, so a missing author alone makes no twin.
    pub fn is_twin_of(self, other: &State) -> bool {
        let (rank, author) = (self.mark.rank, self.author);
        let has_other_author = author != other.author && author != 0 && other.author != 0;
        rank == other.rank && (has_other_author || self.is_empty != other.entries.is_empty())
    }

    fn vouchers(self, step: &Step, lease: &Lease) -> impl Iterator<Item = (u64, u64)> {
        Scratch::of(lease.link.greeting()).roll.vouchers(
            step.geometry(),
            lease.box_id,
            step.bucket,
            self.mark,
        )
    }
}

/// Leaves vouchers for what a follower holds, if the step has read that, and is about to replace it by a state at
/// `rank`. They go ahead of the swap, so whoever sees the new state finds them.
pub(crate) fn leave_vouchers(step: &Step, replica: Replica, lease: &Lease, rank: Rank) {
    let held = step.sights.borrow()[replica].record.as_ref().map(|it| Identity::of(&it.header.state));
    let is_due = |Identity { mark: held, .. }: &Identity| {
        held.rank < rank
            && step.group().following(held.rank.view).contains(replica)
            && !step.is_damaged(replica)
    };
    for (address, word) in held.filter(is_due).into_iter().flat_map(|held| held.vouchers(step, lease)) {
        lease.link.write(address, &word.to_le_bytes(), Flush::No);
    }
}

/// Whether a box that answers has a voucher for `state`.
pub(crate) async fn has_voucher(step: &Step, state: Identity) -> bool {
    let mut asked = Vec::new();
    for replica in (step.group().following(state.mark.rank.view) & step.willing()).iter() {
        let Ok(route) = step.route(replica) else { continue };
        let ask = |(address, word)| (replica, word, route.lease.link.read(address, 8, Flush::No));
        asked.extend(state.vouchers(step, &route.lease).map(ask));
    }
    for (replica, word, ticket) in asked {
        if step.answer(replica, &ticket).await.is_ok_and(|found| found == word.to_le_bytes()) {
            return true;
        }
    }
    false
}
