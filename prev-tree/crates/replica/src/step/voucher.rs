//! A **voucher** proves that a follower has held one very state, and not its [twin](crate::agreement::twin).

use fabric::{Flush, Ticket};
use layout::{Bucket, Geometry, Scratch, State};
use protocol::{Mark, Name, Rank, Replica, ReplicaSet, StateId, View};

use crate::node::lease::Lease;
use crate::step::Step;
use crate::step::note_word;

/// What tells a state from its twin. One that has been folded has no author any more.
#[derive(Clone, Copy)]
pub struct Identity {
    pub mark: Mark,
    is_empty: bool,
    pub(crate) begins_view: bool,
}

impl Identity {
    pub fn of(state: &State) -> Identity {
        Identity {
            mark: state.mark(),
            is_empty: state.entries.is_empty(),
            begins_view: state.history.marks.first().is_some_and(|mark| mark.rank == state.rank),
        }
    }

    /// That of whichever state has `rank`.
    pub(crate) fn unknown(rank: Rank) -> Identity {
        Identity { mark: Mark { rank, author: 0 }, is_empty: false, begins_view: false }
    }

    /// What a commit note knows it by.
    pub(crate) fn name(self) -> Name {
        Name { rank: self.mark.rank, id: StateId::of(self.mark.author), begins_view: self.begins_view }
    }

    /// The scrub folds an empty state on one replica after another, so a missing author alone makes no twin.
    pub fn is_twin_of(self, other: &State) -> bool {
        let Mark { rank, author } = self.mark;
        let has_other_author = author != other.author && author != 0 && other.author != 0;
        rank == other.rank && (has_other_author || self.is_empty != other.entries.is_empty())
    }

    fn vouchers(
        self,
        lease: &Lease,
        geometry: &Geometry,
        bucket: Bucket,
        is_late: bool,
    ) -> impl Iterator<Item = (u64, u64)> {
        let Scratch { roll, late_roll, .. } = &lease.scratch;
        (if is_late { late_roll } else { roll }).vouchers(geometry, lease.box_id, bucket, self.mark)
    }

    fn vouch(self, step: &Step, lease: &Lease, is_late: bool) {
        self.vouch_on(lease, step.geometry(), step.bucket, is_late);
    }

    pub(crate) fn vouch_on(self, lease: &Lease, geometry: &Geometry, bucket: Bucket, is_late: bool) {
        for (address, word) in self.vouchers(lease, geometry, bucket, is_late) {
            lease.link.write(address, &word.to_le_bytes(), Flush::No);
        }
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
    held.filter(|held| {
        is_due(held)
            && held.mark.author != 0
            && !is_overruled(step, replica, *held)
            && !may_have_lost(step, *held, rank)
    })
    .into_iter()
    .for_each(|held| held.vouch(step, lease, false));
}

/// Leaves vouchers for what a follower holds, before that is folded.
pub(crate) fn vouch_for_own(step: &Step, replica: Replica) {
    let held = step.sights.borrow()[replica].record.as_ref().map(|it| Identity::of(&it.header.state));
    let is_due = |held: &Identity| {
        held.mark.author != 0 && step.group().following(held.mark.rank.view).contains(replica)
    };
    if let (Some(held), Ok(route)) = (held.filter(is_due), step.route(replica)) {
        held.vouch(step, &route.lease, false);
    }
}

/// Whether the second follower is known to have a twin of what `replica` holds, or to be past it. It then has any voucher that is due.
fn is_overruled(step: &Step, replica: Replica, held: Identity) -> bool {
    let [_, second] = step.group().followers(held.mark.rank.view);
    let has_twin =
        step.sights.borrow()[second].record.as_ref().is_some_and(|it| held.is_twin_of(&it.header.state));
    replica != second && (has_twin || step.summary(second).is_some_and(|it| it.rank() > held.mark.rank))
}

/// Whether a twin of `held` may have been chosen, and have led to the state at `next`. If not, whoever has built on `held` has
/// [vouched](vouch_for_base) for it.
fn may_have_lost(step: &Step, held: Identity, next: Rank) -> bool {
    let rank = held.mark.rank;
    let is_base_of_view = next.view != rank.view && next.seq == rank.seq + 1;
    step.judge(|heard| heard.second_may_lack(rank))
        && !is_base_of_view
        && !note_word::seen(step).name(held.name())
}

/// The primary of `view`, if the step does without a follower. Another server may reach only that very follower, and then
/// the primary is the one box that the two share.
pub(crate) fn go_between(step: &Step, view: View) -> ReplicaSet {
    let (group, willing) = (step.group(), step.willing());
    let has_both = group.followers(view).into_iter().all(|it| willing.contains(it));
    if has_both { ReplicaSet::EMPTY } else { willing & group.primary(view).into() }
}

/// For a step that has committed `state` because its author is late.
pub(crate) fn vouch_for_late(step: &Step, state: &State) {
    let followers = step.group().following(state.rank.view) & step.willing();
    let keepers = followers | go_between(step, state.rank.view);
    for route in keepers.iter().filter_map(|keeper| step.route(keeper).ok()) {
        Identity::of(state).vouch(step, &route.lease, true);
    }
}

/// The followers that were not heard with the state at `base`, and so may go past it without ever holding it.
pub fn skipping(step: &Step, base: Rank) -> ReplicaSet {
    let holders = step.judge(|heard| heard.holding(|vote| vote.rank == base));
    (step.group().following(base.view) & step.willing()).minus(holders)
}

/// Leaves vouchers on [those followers](skipping) for what the other holds, if the step has read that. Otherwise the
/// loss of that one box would leave the author of `base` without proof. A holder that is alone gets them too.
pub(crate) fn vouch_for_base(step: &Step, base: Rank) {
    let Ok((holder, _)) = step.holder(base) else { return };
    let held = step.sights.borrow()[holder].record.as_ref().map(|it| Identity::of(&it.header.state));
    let Some(held) =
        held.filter(|held| held.mark.author != 0 && step.group().following(base.view).contains(holder))
    else {
        return;
    };
    let is_alone = step.judge(|heard| heard.second_may_lack(base));
    let keepers = skipping(step, base) | ReplicaSet::of(|it| it == holder && is_alone);
    for route in keepers.iter().filter_map(|follower| step.route(follower).ok()) {
        held.vouch(step, &route.lease, false);
    }
}

/// Whether a follower that answers has a voucher for `state`.
pub(crate) async fn has_voucher(step: &Step, state: Identity) -> bool {
    is_on(step, step.group().following(state.mark.rank.view) & step.willing(), state).await
}

/// Whether one has been left for its author on the [go-between](go_between).
pub(crate) async fn has_voucher_on_primary(step: &Step, state: Identity) -> bool {
    is_on(step, go_between(step, state.mark.rank.view), state).await
}

/// The author of the state that has been vouched for at `rank`, unless the boxes that answer name none, or several.
pub(crate) async fn vouched_author(step: &Step, rank: Rank) -> Option<u64> {
    let mut named = Vec::new();
    for (replica, mask, ticket) in ask(step, step.willing(), Identity::unknown(rank)) {
        named.extend(step.word(replica, ticket).await.map(|word| (word ^ mask, mask)));
    }
    // Any word names some author. So two must name the same, though their masks differ.
    named.sort_unstable();
    named.dedup();
    let mut authors = named.chunk_by(|one, next| one.0 == next.0).filter(|alike| alike.len() > 1);
    authors.next().filter(|_| authors.next().is_none()).map(|alike| alike[0].0)
}

/// Reads each place in which `keepers` may have a voucher for `state`. Returns the word that would be one, too.
fn ask(step: &Step, keepers: ReplicaSet, state: Identity) -> Vec<(Replica, u64, Ticket)> {
    let mut asked = Vec::new();
    for replica in keepers.iter() {
        let Ok(route) = step.route(replica) else { continue };
        let ask = |(address, word)| (replica, word, route.lease.link.read(address, 8, Flush::No));
        asked.extend(
            [false, true]
                .into_iter()
                .flat_map(|is_late| state.vouchers(&route.lease, step.geometry(), step.bucket, is_late))
                .map(ask),
        );
    }
    asked
}

async fn is_on(step: &Step, keepers: ReplicaSet, state: Identity) -> bool {
    for (replica, word, ticket) in ask(step, keepers, state) {
        if step.answer(replica, &ticket).await.is_ok_and(|found| found == word.to_le_bytes()) {
            return true;
        }
    }
    false
}
