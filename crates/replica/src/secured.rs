//! What an answer waits for if only two boxes have its state: both are [secured](protocol::witness), so that neither can
//! lose it unnoticed.

use std::cell::Cell;

use futures::future::try_join_all;
use layout::{Bucket, State};
use protocol::{Heard, Rank, Replica, ReplicaSet};

use crate::node::Era;
use crate::signal::Signal;
use crate::step::{Fault, Step};
use crate::{commit, commit_note};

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
        if step.judge(|heard| holders_if_scarce(heard, rank)).is_none() {
            step.era().secured.note(step.bucket, rank, ReplicaSet::ALL);
            return acknowledge();
        }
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

/// The replicas that were heard with the state at `rank` or a later one of its view, unless all three have had it.
#[inline]
pub(crate) fn holders_if_scarce(heard: &Heard, rank: Rank) -> Option<ReplicaSet> {
    let (group, holders) =
        (heard.group, heard.holding(|vote| vote.rank.view == rank.view && vote.rank >= rank));
    (group.positions_in(holders).with(group.primary(rank.view)).len() < 3).then_some(holders)
}

/// Must come before a committed state at `rank` is acknowledged.
pub async fn secure(step: &Step, rank: Rank) -> Result<(), Fault> {
    match step.judge(|heard| holders_if_scarce(heard, rank)) {
        None => Ok(()),
        Some(holders) if step.era().secured.has(step.bucket, rank, holders) => Ok(()),
        Some(holders) if step.group().positions_in(holders).len() < 2 => Err(Fault::Silent),
        Some(holders) => {
            step.insist_also_on(holders);
            Box::pin(secure_on(step, rank, holders)).await
        }
    }
}

/// Whether a call may answer from the committed state at `rank` with no more ado.
#[inline]
pub fn is_secure(era: &Era, bucket: Bucket, heard: &Heard, rank: Rank) -> bool {
    let Some(holders) = holders_if_scarce(heard, rank) else {
        era.secured.note(bucket, rank, ReplicaSet::ALL);
        return true;
    };
    rank == Rank::default() || era.secured.has(bucket, rank, holders)
}

/// Secures the committed state at `rank` on its two `holders`, and says so there.
pub(crate) async fn secure_on(step: &Step, rank: Rank, holders: ReplicaSet) -> Result<(), Fault> {
    step.require_leases()?;
    // One of a moving position's two replicas counts for nothing without the other.
    let group = step.group();
    let whole = group.positions_in(holders).iter().fold(ReplicaSet::EMPTY, |set, it| set | group.at(it));
    let notes = commit_note::ask(step, whole)?;
    secure_boxes(step, whole).await?;
    notes.hear(step).await?;
    commit_note::leave(step, rank).await?;
    step.era().secured.note(step.bucket, rank, holders);
    Ok(())
}

/// Secures all that the step has seen on the boxes of `replicas`.
pub async fn secure_boxes(step: &Step, replicas: ReplicaSet) -> Result<(), Fault> {
    let secure = async |replica: Replica| {
        let lease = &step.route(replica)?.lease;
        let round = step.node.next_round(lease);
        loop {
            match round.get() {
                Some(true) => return Ok(()),
                // A lease that has ended nudges nobody.
                None if lease.link.broken().is_none() && step.waits_for(replica) => {
                    lease.standing.changed.next().await;
                }
                _ => return Err(Fault::Silent),
            }
        }
    };
    try_join_all(replicas.iter().map(secure)).await.map(drop)
}
