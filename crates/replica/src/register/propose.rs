//! Writing: find room for a state, race for its rank, and commit it.

use layout::{State, Tier};
use protocol::View;

use super::{Committed, InDoubt};
use crate::agreement::secured::commit_securely;
use crate::agreement::write::{self, Plan, Prepared, Proposal};
use crate::step::{Fault, Step};

/// How to make the state after the latest that the step has heard of.
#[inline]
pub fn plan(step: &Step) -> Result<Plan, Fault> {
    write::plan(step, View::default())
}

/// Makes and commits the next state, for a `change` that does no harm if it is made twice. So it is never in doubt:
/// after an error, try again.
pub async fn advance(
    step: &Step,
    plan: Plan,
    tier: Tier,
    change: impl FnOnce(&mut State),
) -> Result<(Committed, State), Fault> {
    let state = write::advance(step, plan, tier, change).await?;
    Ok((Committed(state.rank), state))
}

/// Does all that comes before the race, for a `state` from [`Plan::next_state`]. So far the write has not happened.
#[inline]
pub async fn prepare(step: &Step, plan: Plan, state: State, tier: Tier) -> Result<Prepared, Fault> {
    plan.prepare(step, state, tier).await
}

/// How the race for a rank has ended.
#[allow(clippy::large_enum_variant, reason = "it is nearly always the large one, and is not kept")]
pub enum Outcome {
    Won(Won),
    /// The write has not happened, and never will.
    Lost(Fault),
    InDoubt(InDoubt),
}

/// Races for the state's rank. The swap is sent in the first poll, and from then on the write may have happened.
#[inline]
pub async fn propose(step: &Step, prepared: Prepared) -> Outcome {
    match prepared.send(step) {
        Ok(proposal) => outcome_of(step, proposal).await,
        Err(fault) => Outcome::Lost(fault),
    }
}

#[inline]
pub(super) async fn outcome_of(step: &Step, mut proposal: Proposal) -> Outcome {
    match proposal.outcome(step).await {
        Ok(false) => Outcome::Lost(Fault::Raced),
        // Only a state that is durable on its primary may be copied, and only the answer says that it is.
        _ if proposal.swap.won() == Some(true) => Outcome::Won(Won(proposal)),
        _ => Outcome::InDoubt(InDoubt::new(step, proposal)),
    }
}

/// A state that has won its race, and is yet to be committed.
pub struct Won(pub(super) Proposal);

impl Won {
    pub fn state(&self) -> &State {
        &self.0.state
    }

    /// Three things need not wait for its end, and so happen while this goes on. `may_be_built_on` runs once the next state may
    /// be made from this one, and `copied` once that may be copied too. `acknowledge` runs once the calls may be answered.
    #[inline]
    pub async fn commit(
        self,
        step: &Step,
        (may_be_built_on, copied): (impl FnOnce(), impl FnOnce()),
        acknowledge: impl Fn(),
    ) -> Result<Committed, InDoubt> {
        match commit_securely(step, &self.0.state, (may_be_built_on, copied), acknowledge).await {
            Ok(()) => Ok(Committed(self.0.state.rank)),
            Err(_) => Err(InDoubt::new(step, self.0)),
        }
    }
}
