//! Finding out what became of a write whose step has ended before its race did. See [`protocol::fate`].

use futures::future::join_all;
use layout::Tier;
use protocol::{Fate, Vote};

use super::propose::{InDoubt, advance, find_fate};
use super::read::look;
use crate::context::Context;
use crate::step::{Fault, Step};
use crate::swap::Swap;

/// Fixes the fate of a write, and tells it. One that is [`Fate::Applied`] may be acknowledged at once.
/// It takes new steps from `begin`, and `pause` ends each that fails.
pub async fn resolve<R, E>(
    context: &Context,
    retry: &mut R,
    write: &InDoubt,
    begin: impl Fn(&R) -> Step,
    pause: impl AsyncFn(&mut R, Step, Fault) -> Result<(), E>,
) -> Result<Fate, E> {
    context.stats().doubts += 1;
    while !write.has_lost_everywhere() {
        let step = begin(retry);
        match fix_fate(&step, write.own).await {
            Ok(Fate::Unknown) => {
                drop(step);
                // A box that was only slow will yet say whether its swap won.
                let answers = join_all(write.swaps.iter().map(Swap::answered));
                context.host.timeout(context.timing.step_limit, answers).await;
                return Ok(if write.has_lost_everywhere() { Fate::Dropped } else { Fate::Unknown });
            }
            Ok(fate) => return Ok(fate),
            Err(fault) => pause(retry, step, fault).await?,
        }
    }
    Ok(Fate::Dropped)
}

async fn fix_fate(step: &Step, own: Vote) -> Result<Fate, Fault> {
    look(step).await?;
    match find_fate(step, own).await? {
        Ok(fate) => Ok(fate),
        Err(latest) => {
            // A swap may still land, so a rival that changes nothing takes the seq.
            advance(step, latest, Tier::Settle, |_| ()).await?;
            find_fate(step, own).await?.map_err(|_| Fault::Raced)
        }
    }
}
