//! Finding out what became of a write whose swap got no answer, or that no follower took. See [`protocol::doubt`].

pub(super) mod inquest;

use layout::State;
use protocol::{Fate, Floor, Rank};

use crate::agreement::secure;
use crate::agreement::twin::{self, Identity};
use crate::agreement::write::{Proposal, reach};
use crate::context::Context;
use crate::retry::Retry;
use crate::step::{Fault, Step};

/// A write that may or may not have happened. It must not be made again until it is [resolved](resolve).
#[must_use]
pub struct InDoubt {
    proposal: Box<Proposal>,
    has_met_twin: bool,
    floor: Floor,
}

impl InDoubt {
    pub(super) fn new(step: &Step, proposal: Proposal) -> InDoubt {
        InDoubt {
            proposal: Box::new(proposal),
            has_met_twin: step.has_met_twin.get(),
            floor: step.partition().floor,
        }
    }
}

/// Fixes the fate of a write, and tells it. One that is [`Fate::Applied`] may be acknowledged at once.
/// It takes new steps, and `pause` ends each that fails, as [`Retry::after`] does.
pub async fn resolve<E>(
    context: &Context,
    retry: &mut Retry,
    InDoubt { mut proposal, has_met_twin, floor }: InDoubt,
    pause: impl AsyncFn(&mut Retry, Step, Fault) -> Result<(), E>,
) -> Result<Fate, E> {
    retry.keep_to(floor);
    retry.is_in_doubt = true;
    proposal.give_up_copying();
    context.stats().doubts += 1;
    let fate = find_out(context, retry, &pause, &proposal, has_met_twin).await?;
    // A write that was dropped would come back if the state that has replaced it were lost.
    if fate != Fate::Unknown && proposal.swap.won() != Some(false) {
        secure(retry, &pause, proposal.state.rank).await?;
    }
    retry.is_in_doubt = false;
    Ok(fate)
}

async fn find_out<E>(
    context: &Context,
    retry: &mut Retry,
    pause: &impl AsyncFn(&mut Retry, Step, Fault) -> Result<(), E>,
    Proposal { state, swap, .. }: &Proposal,
    mut has_twin: bool,
) -> Result<Fate, E> {
    let own = Identity::of(state);
    let fate = |committed: &State, is_proved: bool| match swap.won() {
        Some(false) => Fate::Dropped,
        won => protocol::doubt::fate(
            state.mark(),
            won.is_some() && is_proved,
            committed.mark(),
            &committed.history.marks,
        ),
    };
    let (committed, is_proved) = loop {
        if swap.won() == Some(false) {
            return Ok(Fate::Dropped);
        }
        let step = retry.step();
        has_twin |= swap.has_lost_to_own_head();
        let reached = if has_twin {
            Box::pin(end_view(&step, state.rank)).await
        } else {
            reach_on_second(&step, state.rank).await
        };
        match reached {
            Ok(committed) if has_twin => break (committed, false),
            Ok(committed) => {
                has_twin = swap.won() == Some(true)
                    && (own.is_twin_of(&committed) || twin::is_contested(&step, state).await);
                if !has_twin {
                    let is_open = fate(&committed, false) == Fate::Unknown;
                    // The step may have used up its time, and a voucher that is not awaited counts as missing.
                    drop(step);
                    let is_proved = is_open && is_in_line(retry, pause, own, &committed).await?;
                    break (committed, is_proved);
                }
            }
            Err(fault) => pause(retry, step, fault).await?,
        }
    };
    if fate(&committed, is_proved) == Fate::Unknown {
        // A box that was only slow will yet say whether the swap won.
        context.host.timeout(context.timing.step_limit, swap.answered()).await;
    }
    Ok(fate(&committed, is_proved))
}

/// Asks again if a step ends before the boxes have answered.
async fn is_in_line<E>(
    retry: &mut Retry,
    pause: &impl AsyncFn(&mut Retry, Step, Fault) -> Result<(), E>,
    own: Identity,
    committed: &State,
) -> Result<bool, E> {
    loop {
        let step = retry.step();
        let is_in_line = twin::is_in_line(&step, own, committed).await;
        if is_in_line || !step.is_over() {
            return Ok(is_in_line);
        }
        pause(retry, step, Fault::Silent).await?;
    }
}

/// [`reach`] does not wait for the second follower to have a state of an older generation.
async fn reach_on_second(step: &Step, rank: Rank) -> Result<State, Fault> {
    let committed = reach(step, rank).await?;
    if secure::is_of_older_generation(step) {
        Box::pin(secure::renew_if_left(step, committed.rank)).await?;
    }
    Ok(committed)
}

/// [Secures](secure::secure) the committed state at `rank`, or a later one. If one of its two holders is gone, that takes
/// a new state.
async fn secure<E>(
    retry: &mut Retry,
    pause: &impl AsyncFn(&mut Retry, Step, Fault) -> Result<(), E>,
    rank: Rank,
) -> Result<(), E> {
    loop {
        let step = retry.step();
        let attempt = async {
            let latest = reach(&step, rank).await?;
            if secure::secure(&step, &latest).await.is_err() {
                let next = reach(&step, Rank { seq: latest.rank.seq + 1, ..latest.rank }).await?;
                secure::secure(&step, &next).await?;
            }
            Ok(())
        };
        match attempt.await {
            Ok(()) => return Ok(()),
            Err(fault) => pause(retry, step, fault).await?,
        }
    }
}

/// Each follower may have one of the twins at `rank`. Only a state of a later view decides between them.
async fn end_view(step: &Step, rank: Rank) -> Result<State, Fault> {
    twin::take_out_primary(step, rank).await?;
    reach(step, Rank { view: rank.view.next(), seq: 0 }).await
}
