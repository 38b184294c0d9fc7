//! **Twins**: two states of one rank. Only a primary that has lost a flushed swap makes them.
//!
//! Nothing here is needed while boxes keep what they have flushed. These rules make a twin harmless:
//!
//! 1. **Copies go in order.** The second follower gets only what the first has taken, unless that one is out. So the
//!    first follower's CAS settles the race again.
//! 2. **Within a view, a state is made only from one that a follower holds.** So a twin that has lost has no
//!    descendants, and whatever a follower holds is an ancestor of every later state of that view.
//! 3. **Answers come from what a follower holds,** and never from the primary's state of the same rank.
//! 4. **An author needs proof** that a follower has held its very state: its own CAS, the record there, or a voucher
//!    that was left by whoever replaced it or built on it. A higher rank on a follower is no proof.
//! 5. **Both followers promise a new view** if both can, and a view is not begun twice.
//! 6. **Answers and bases wait for the second follower,** unless that is out. A server that misses the first, or the
//!    primary, could otherwise leave out what they rest on. If it has promised a later view, that view decides.
//! 7. **The first state of a view undoes no commit** that its step has heard of.
//! 8. **The scrub gives the second follower only what a copy would:** nothing over a promise, or another start of the view.
//!    No other raise replaces its start of a view either.
//! 9. **A step that does without a follower has the primary's [commit note](protocol::note) choose** the twin that counts.
//!
//! Whoever meets a twin takes the primary out.

use fabric::{Flush, Ticket};
use layout::{Bucket, Geometry, Roll, Signature, State};
use protocol::{Heard, Mark, Rank, Replica};

use crate::node::lease::Lease;
use crate::step::note_word;
use crate::step::swap::quarantine;
pub use crate::step::voucher::{Identity, skipping};
use crate::step::voucher::{go_between, has_voucher, has_voucher_on_primary};
use crate::step::{Fault, Step};

/// A busy primary has a new head at every round trip, so a quarantine may lose its CAS.
const QUARANTINES_MAX: usize = 8;

/// Fails unless `follower`, which was last heard at the rank of `state` or past it in that view, has come by `state`.
pub async fn prove(step: &Step, follower: Replica, state: Identity) -> Result<(), Fault> {
    let rank = state.mark.rank;
    if step.summary(follower).ok_or(Fault::Silent)?.rank() != rank {
        return if has_voucher(step, state).await { Ok(()) } else { Err(Fault::Raced) };
    }
    let record = step.record(follower, false).await?;
    if state.is_twin_of(&record.header.state) { Err(Box::pin(meet(step, rank)).await) } else { Ok(()) }
}

/// The same for one who may answer as its author. A folded state fits any empty one, so it takes a voucher too.
pub async fn prove_exactly(step: &Step, follower: Replica, state: Identity) -> Result<(), Fault> {
    prove(step, follower, state).await?;
    let has_rank = step.summary(follower).is_some_and(|held| held.rank() == state.mark.rank);
    let is_vague = has_rank && step.record(follower, false).await?.header.state.mark() != state.mark;
    if is_vague && state.mark.author != 0 && !has_voucher(step, state).await {
        Err(Fault::Raced)
    } else {
        Ok(())
    }
}

/// Whether `state`, and no twin of it, is the one of its rank that `committed` may have come by.
pub async fn is_in_line(step: &Step, state: Identity, committed: &State) -> bool {
    let is_named = committed.mark() == state.mark || committed.history.marks.contains(&state.mark);
    if is_named || has_voucher(step, state).await || has_voucher_on_primary(step, state).await {
        return true;
    }
    // One follower may have skipped it, and the other be slow. A step that has given up on a box cannot ask it again.
    let (step, rank) = (step.beside(step.bucket), state.mark.rank);
    let followers = step.group().following(rank.view);
    step.insist_on(followers);
    // If the first still has that rank, `committed` has gone round it, and may have come by a twin.
    let [_, second] = step.group().followers(rank.view);
    step.ask(second.into());
    step.hear(second.into()).await;
    if step.summary(second).is_some_and(|held| held.rank() == rank) {
        // Another state there is no twin if the swap of `state` has lost, so this accuses nobody.
        return step.record(second, false).await.is_ok_and(|it| it.header.state.mark() == state.mark);
    }
    has_voucher(&step, state).await
}

/// Each copy signs a row in its follower's [`Roll`], and reads it. That shows most twins of which each has
/// reached another follower.
pub struct Inquiry {
    follower: Replica,
    signature: Signature,
    row: Ticket,
}

impl Inquiry {
    /// It must come before the copy. `None` if the author is not known.
    pub fn sign(step: &Step, follower: Replica, attempt: Mark) -> Option<Inquiry> {
        let is_primary = follower == step.group().primary(attempt.rank.view);
        let lease = &step.route(follower).ok()?.lease;
        Inquiry::sign_on(lease, step.geometry(), step.bucket, follower, attempt, is_primary)
    }

    pub(crate) fn sign_on(
        lease: &Lease,
        geometry: &Geometry,
        bucket: Bucket,
        follower: Replica,
        attempt: Mark,
        is_primary: bool,
    ) -> Option<Inquiry> {
        let (link, signature) = (&lease.link, lease.scratch.roll.signature(geometry, bucket, attempt)?);
        let row = link.read(signature.row, Roll::ROW_BYTES, Flush::No);
        // The write may replace a twin's signature. On a follower the copy's CAS shows that twin too.
        if is_primary {
            link.fence();
        }
        link.write(signature.address, &signature.word.to_le_bytes(), Flush::No);
        Some(Inquiry { follower, signature, row })
    }

    pub async fn finds_twin(&self, step: &Step) -> Result<bool, Fault> {
        step.answer(self.follower, &self.row).await?;
        self.has_found_twin().ok_or(Fault::Silent)
    }

    /// The same, if the answer has come.
    pub(crate) fn has_found_twin(&self) -> Option<bool> {
        Some(self.signature.is_contested_in(self.row.peek()?.ok()?))
    }
}

/// Signs for `state` on each follower that is worth asking, or else on the primary. Returns whether one of them has
/// another's signature.
pub async fn is_contested(step: &Step, state: &State) -> bool {
    let followers = step.group().following(state.rank.view) & step.willing();
    let keepers = (followers | go_between(step, state.rank.view)).iter();
    for inquiry in Vec::from_iter(keepers.filter_map(|keeper| Inquiry::sign(step, keeper, state.mark()))) {
        if let Ok(true) = inquiry.finds_twin(step).await {
            return true;
        }
    }
    false
}

/// Whether `state` is the first of its view, and a follower was last heard with an earlier one of that view. The
/// primary has then begun the view twice, from different states. The same goes for one that would undo a commit.
pub fn is_second_start(step: &Step, state: &State) -> bool {
    let Rank { view, seq } = state.rank;
    let earlier = step.judge(|heard| heard.holding(|vote| vote.rank.view == view && vote.rank.seq < seq));
    let base = state.history.marks.get(1).map(|mark| mark.rank);
    let undoes = || base.is_some_and(|base| step.judge(|heard| heard.would_undo_commit(base, state.rank)));
    Identity::of(state).begins_view && (!earlier.is_empty() || undoes())
}

/// Whether `state` [is a second start](is_second_start), or begins its view while the second follower cannot say.
pub fn may_be_second_start(step: &Step, state: &State) -> bool {
    let [_, second] = step.group().followers(state.rank.view);
    is_second_start(step, state) || (Identity::of(state).begins_view && step.summary(second).is_none())
}

/// Fails if `state` [is a second start](is_second_start), unless a commit note shows that it is the one that counts.
pub async fn rule_out_second_start(step: &Step, state: &State) -> Result<(), Fault> {
    if !is_second_start(step, state) {
        return Ok(());
    }
    Box::pin(note_word::read(step, step.judge(Heard::sound) & step.willing())).await?;
    let notes = note_word::seen(step);
    if notes.vouch_for(state.rank) && notes.name(Identity::of(state).name()) {
        return Ok(());
    }
    Err(Box::pin(meet(step, state.rank)).await)
}

/// What a step does that has found twins at `rank`.
pub async fn meet(step: &Step, rank: Rank) -> Fault {
    step.has_met_twin.set(true);
    take_out_primary(step, rank).await.err().unwrap_or(Fault::Damaged)
}

/// Quarantines the primary that has given `rank` twice, unless it has left that view or is out of reach.
pub async fn take_out_primary(step: &Step, rank: Rank) -> Result<(), Fault> {
    let primary = step.group().primary(rank.view);
    step.report_damage(primary);
    for _ in 0..QUARANTINES_MAX {
        step.ask(primary.into());
        step.hear(primary.into()).await;
        let is_in_view = step.summary(primary).is_some_and(|held| held.rank().view <= rank.view);
        // In a later generation its position may have gone to another box.
        if !is_in_view || rank.view.generation != step.group().generation() {
            return Ok(());
        }
        if !matches!(quarantine(step, primary).await, Err(Fault::Raced)) {
            return Ok(());
        }
    }
    Err(Fault::Raced)
}
