//! Finding out what became of a write whose swap got no answer, or that no follower took. See [`protocol::doubt`].

use protocol::Fate;
use replica::Retry;
use replica::write::{Proposal, reach};

use crate::call::Batch;
use crate::error::Error;
use crate::shared::Shared;

/// Ends the calls of `batch`, but for those that certainly have not happened. Those it returns, to be run again.
pub async fn resolve(shared: &Shared, retry: Retry, mut batch: Batch, mut proposal: Box<Proposal>) -> Batch {
    proposal.give_up_copying();
    shared.context().stats().doubts += 1;
    let fate = find_out(shared, retry, &proposal).await;
    for call in &batch {
        match fate {
            Ok(Fate::Applied) => call.finish(),
            Err(error) => call.fail(error),
            Ok(Fate::Unknown) if call.sent.get() => call.fail(Error::Unknown),
            // A call that changed nothing can run again, whatever became of the others.
            Ok(Fate::Unknown | Fate::Dropped) => call.sent.set(false),
        }
    }
    batch.retain(|call| call.is_open());
    batch
}

async fn find_out(
    shared: &Shared,
    mut retry: Retry,
    Proposal { state, swap, .. }: &Proposal,
) -> Result<Fate, Error> {
    let committed = loop {
        if swap.won() == Some(false) {
            return Ok(Fate::Dropped);
        }
        let step = retry.step();
        match reach(&step, state.rank).await {
            Ok(committed) => break committed,
            Err(fault) => shared.pause(&mut retry, step, fault).await?,
        }
    };
    let fate = || match swap.won() {
        Some(false) => Fate::Dropped,
        won => protocol::doubt::fate(state.mark(), won.is_some(), committed.mark(), &committed.history.marks),
    };
    if fate() == Fate::Unknown {
        // A box that was only slow will yet say whether the swap won.
        shared.host().timeout(shared.context().timing.step_limit, swap.answered()).await;
    }
    Ok(fate())
}
