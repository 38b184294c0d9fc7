//! Reading: hear the replicas, and finish the latest write if its author does not.

use layout::State;
use protocol::{Heard, Rank, Read};

use super::{Committed, Hints};
use crate::agreement::commit::{await_author, await_second, is_disputed, settle, straggler};
use crate::agreement::commit_note::is_noted;
use crate::agreement::secure::is_secure;
use crate::agreement::write::{look, reach};
use crate::step::{Fault, Step};

/// A state that is no older than any that was committed when the step began. The call has lost `races` so far.
///
/// Unless the call has its [`ceiling`](Heard::ceiling) already, it gets that as soon as a quorum is heard.
pub async fn read(
    step: &Step,
    hints: &Hints,
    races: u32,
    ceiling: &mut Option<Rank>,
) -> Result<Committed, Fault> {
    step.hear_quorum().await?;
    *ceiling = ceiling.or(step.judge(Heard::ceiling));
    let rank = match read_beside_writers(step, hints).await? {
        Read::Committed(rank) if is_disputed(step, rank) => Box::pin(reach(step, rank)).await?.rank,
        Read::Committed(rank) => rank,
        Read::Copy(rank) | Read::ProposeAgain(rank) if Box::pin(is_noted(step, rank)).await => rank,
        // If its copies keep being refused, a replica that was not heard has promised a later view.
        Read::Copy(rank) if races < 2 => {
            hints.note_write(step.bucket, rank);
            settle(step, rank).await?
        }
        Read::Copy(rank) | Read::ProposeAgain(rank) => Box::pin(reach(step, rank)).await?.rank,
    };
    await_second(step, rank).await.map(Committed)
}

/// In a bucket where a get has run into a write before, the author of an unfinished one is probably at work.
async fn read_beside_writers(step: &Step, hints: &Hints) -> Result<Read, Fault> {
    let latest = step.heard().latest()?;
    if hints.has_met_write(step.bucket)
        && !step.judge(|heard| is_secure(step.era(), step.bucket, heard, latest))
        && let Some(rank) = Box::pin(await_author(step)).await
    {
        return Ok(Read::Committed(rank));
    }
    Ok(step.heard().read()?)
}

/// The same for a caller that needs all of the state.
pub async fn read_state(step: &Step) -> Result<(Committed, State), Fault> {
    look(step).await?;
    let state = match step.heard().read()? {
        // The follower that is left may have no room for a copy.
        Read::Copy(rank) | Read::ProposeAgain(rank) if Box::pin(is_noted(step, rank)).await => {
            step.record_at(rank, false).await?.1.header.state.clone()
        }
        _ => reach(step, Rank::default()).await?,
    };
    Ok((Committed(state.rank), state))
}

/// The latest state that the step has heard of, if its write is under way and anybody can [`finish`] it.
pub fn unfinished(step: &Step) -> Result<Option<Rank>, Fault> {
    Ok(match step.judge(Heard::read)? {
        Read::Copy(rank) => Some(rank),
        Read::Committed(rank) => {
            (straggler(step, rank).is_some() && !is_disputed(step, rank)).then_some(rank)
        }
        Read::ProposeAgain(_) => None,
    })
}

/// Sees the [`unfinished`] write at `rank` through. The state that comes of it may be a later one.
pub async fn finish(step: &Step, rank: Rank) -> Result<Committed, Fault> {
    await_second(step, settle(step, rank).await?).await.map(Committed)
}
