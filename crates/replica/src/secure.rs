//! What a write that only two boxes have waits for before it is acknowledged: their [notches](crate::notch), and a commit note.

use std::cell::Cell;

use futures::future::try_join_all;
use layout::State;
use protocol::{Rank, ReplicaSet};

use crate::commit;
use crate::notch::raise;
use crate::signal::Signal;
use crate::step::{Fault, Step};

/// [Commits](commit::commit) a state. `acknowledge` runs as soon as it is also [`secure()`].
pub async fn commit_securely(
    step: &Step,
    state: &State,
    taken: impl FnOnce(),
    acknowledge: impl Fn(),
) -> Result<(), Fault> {
    let (is_due, goes_on) = (Cell::new(false), Signal::default());
    let (rank, turn) = (state.rank, goes_on.next());
    let committed = || {
        if holders_if_scarce(step, rank).is_none() {
            return acknowledge();
        }
        step.secures.set(true);
        is_due.set(true);
        goes_on.raise();
    };
    let copy = async {
        let outcome = commit::commit(step, state, taken, committed).await;
        goes_on.raise();
        outcome
    };
    let answer = async {
        turn.await;
        if is_due.get() { secure(step, rank).await.map(|()| acknowledge()) } else { Ok(()) }
    };
    let (copied, answered) = futures::join!(copy, answer);
    copied.and(answered)
}

fn holders_if_scarce(step: &Step, rank: Rank) -> Option<ReplicaSet> {
    let (group, holders) = (step.group(), step.judge(|heard| heard.holding(|vote| vote.rank >= rank)));
    (group.positions_in(holders).with(group.primary(rank.view)).len() < 3).then_some(holders)
}

/// Must come before a committed state at `rank` is acknowledged. If a replica may lack it, its holders are notched, and
/// its primary gets a commit note.
pub async fn secure(step: &Step, rank: Rank) -> Result<(), Fault> {
    match holders_if_scarce(step, rank) {
        None => Ok(()),
        Some(holders) if step.group().positions_in(holders).len() < 2 => Err(Fault::Silent),
        Some(holders) => Box::pin(notch_and_note(step, rank, holders)).await,
    }
}

async fn notch_and_note(step: &Step, rank: Rank, holders: ReplicaSet) -> Result<(), Fault> {
    step.insist_also_on(holders);
    let notch = async |replica| {
        let lease = &step.route(replica)?.lease;
        raise(&step.node, lease, async |ticket| step.word(replica, ticket).await).await
    };
    futures::try_join!(try_join_all(holders.iter().map(notch)), commit::await_note(step, rank)).map(drop)
}
