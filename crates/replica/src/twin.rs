//! **Twins**: two states of one rank. Only a primary that has lost a flushed swap makes them.
//!
//! Nothing here is needed while boxes keep what they have flushed. Whoever meets a twin takes the primary out, and no
//! longer believes that a swap which has won there was the only one for its rank.

use fabric::{Flush, Ticket};
use layout::{Roll, Scratch, Signature, State};
use protocol::{Mark, Rank, Replica};

use crate::step::{Fault, Step};
use crate::swap::quarantine;

/// A busy primary has a new head at every round trip, so a quarantine may lose its CAS.
const QUARANTINES_MAX: usize = 8;

/// What tells a state from its twin.
#[derive(Clone, Copy)]
pub struct Identity {
    pub mark: Mark,
    is_empty: bool,
}

impl Identity {
    pub fn of(state: &State) -> Identity {
        Identity { mark: state.mark(), is_empty: state.entries.is_empty() }
    }

    /// A folded state has no author, but it is empty.
    pub fn is_twin_of(self, other: &State) -> bool {
        let Mark { rank, author } = self.mark;
        let has_other_author = author != other.author && author != 0 && other.author != 0;
        rank == other.rank && (has_other_author || self.is_empty != other.entries.is_empty())
    }
}

/// A read of the row in a follower's [`Roll`] that a state's twin would have signed.
pub struct Inquiry {
    follower: Replica,
    signature: Signature,
    row: Ticket,
}

impl Inquiry {
    fn begin(step: &Step, follower: Replica, mark: Mark) -> Option<Inquiry> {
        let link = &step.route(follower).ok()?.lease.link;
        let signature = Scratch::of(link.greeting()).roll.signature(step.geometry(), step.bucket, mark)?;
        Some(Inquiry { follower, signature, row: link.read(signature.row, Roll::ROW_BYTES, Flush::No) })
    }

    /// Also signs the row. That must come before the copy, so that no state gets to a follower unsigned.
    pub fn sign(step: &Step, follower: Replica, mark: Mark) -> Option<Inquiry> {
        let inquiry = Inquiry::begin(step, follower, mark)?;
        let Signature { address, word, .. } = inquiry.signature;
        step.route(follower).ok()?.lease.link.write(address, &word.to_le_bytes(), Flush::No);
        Some(inquiry)
    }

    pub async fn finds_twin(&self, step: &Step) -> Result<bool, Fault> {
        Ok(self.signature.is_contested_in(step.answer(self.follower, &self.row).await?))
    }
}

/// Asks each follower that is worth asking.
pub fn inquire(step: &Step, mark: Mark) -> Vec<Inquiry> {
    let followers = step.group().following(mark.rank.view) & step.willing();
    followers.iter().filter_map(|follower| Inquiry::begin(step, follower, mark)).collect()
}

/// Whether one of those that answer has the signature of a twin.
pub async fn is_contested(step: &Step, inquiries: &[Inquiry]) -> bool {
    for inquiry in inquiries {
        if let Ok(true) = inquiry.finds_twin(step).await {
            return true;
        }
    }
    false
}

/// Fails if `follower` was last heard with a twin of `state`.
pub async fn rule_out(step: &Step, follower: Replica, state: Identity) -> Result<(), Fault> {
    let rank = state.mark.rank;
    if step.summary(follower).is_some_and(|held| held.rank() == rank)
        && let Ok(record) = step.record(follower, false).await
        && state.is_twin_of(&record.header.state)
    {
        return Err(Box::pin(meet(step, rank)).await);
    }
    Ok(())
}

/// The same for the state at `rank`, if the step has read the primary's record of it.
pub async fn compare_with_primary(step: &Step, rank: Rank) -> Result<(), Fault> {
    match (on_primary(step, rank), step.holder(rank)) {
        (Some(state), Ok((holder, _))) => rule_out(step, holder, state).await,
        _ => Ok(()),
    }
}

/// The state at `rank`, if the step has read the primary's record of it.
pub(crate) fn on_primary(step: &Step, rank: Rank) -> Option<Identity> {
    let record = step.sights.borrow()[step.group().primary(rank.view)].record.clone()?;
    Some(Identity::of(&record.header.state)).filter(|it| it.mark.rank == rank)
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
