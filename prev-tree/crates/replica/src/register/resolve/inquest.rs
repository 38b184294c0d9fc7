//! Finding out what became of another server's attempt, whose swap may have won, lost, or not even been sent.

use layout::State;
use protocol::{Fate, Mark, doubt};

use super::{reach_on_second, secure};
use crate::agreement::twin;
use crate::retry::{Error, Retry};
use crate::step::voucher;
use crate::step::{Fault, Step};

/// Fixes the fate of `attempt`, and tells it. One that is [`Fate::Applied`] may be acknowledged at once.
pub async fn inquest(mut retry: Retry, attempt: Mark) -> Result<Fate, Error> {
    let fate = loop {
        let step = retry.step();
        match find_out(&step, attempt).await {
            Ok(fate) => break fate,
            Err(fault) => retry.after(step, fault).await?,
        }
    };
    if fate != Fate::Unknown {
        let pause = async |retry: &mut Retry, step, fault| retry.after(step, fault).await;
        secure(&mut retry, &pause, attempt.rank).await?;
    }
    Ok(fate)
}

async fn find_out(step: &Step, attempt: Mark) -> Result<Fate, Fault> {
    if attempt.rank.generation() > step.group().generation() {
        step.node().map_is_old.set(true);
        return Err(Fault::OldMap);
    }
    let committed = reach_on_second(step, attempt.rank).await?;
    let holder = voucher::vouched_author(step, attempt.rank).await;
    // What a follower has held has won on its primary. If another state of that rank has too, the voucher may be a twin's.
    let has_twin = match holder {
        Some(author) => {
            twin::is_contested(step, &State { rank: attempt.rank, author, ..State::default() }).await
        }
        None => false,
    };
    let holder = holder.filter(|_| !has_twin);
    match doubt::fate_by_holder(attempt, holder, committed.mark(), &committed.history.marks) {
        // A voucher that was not awaited counts as missing, and so does a signature.
        _ if step.is_over() => Err(Fault::Silent),
        fate => Ok(fate),
    }
}
