//! What an answer waits for if only two boxes have its state: both are [secured](protocol::witness), so that neither can
//! lose it unnoticed.

use std::cell::Cell;

use futures::future::try_join_all;
use layout::{Bucket, State};
use protocol::{Heard, Rank, Replica, ReplicaSet};

use crate::agreement::twin::Identity;
use crate::agreement::{attest, commit, commit_note};
use crate::node::Era;
use crate::signal::Signal;
use crate::step::{Fault, Step};

/// [Commits](commit::commit) a state. `copied` runs once no copy is left to make, and `acknowledge` as soon as the state is
/// also [`secure()`].
pub async fn commit_securely(
    step: &Step,
    state: &State,
    (taken, copied): (impl FnOnce(), impl FnOnce()),
    acknowledge: impl Fn(),
) -> Result<(), Fault> {
    let (is_due, goes_on) = (Cell::new(false), Signal::default());
    let (rank, turn) = (state.rank, goes_on.next());
    let committed = || {
        if step.judge(|heard| holders_if_scarce(heard, rank)).is_none() {
            attest::leave(step.era(), step.bucket, rank, step.judge(|heard| holders(heard, rank)));
            return acknowledge();
        }
        is_due.set(true);
        goes_on.raise();
    };
    let copy = async {
        let outcome = commit::commit(step, state, taken, committed).await;
        copied();
        goes_on.raise();
        outcome
    };
    let answer = async {
        turn.await;
        if is_due.get() { secure(step, state).await.map(|()| acknowledge()) } else { Ok(()) }
    };
    let (copied, answered) = futures::join!(copy, answer);
    copied.and(answered)
}

/// The replicas that were heard with the state at `rank`, or a later one of its view.
#[inline]
fn holders(heard: &Heard, rank: Rank) -> ReplicaSet {
    heard.holding(|vote| vote.rank.view == rank.view && vote.rank >= rank)
}

/// The same, unless all three have had it.
#[inline]
pub(crate) fn holders_if_scarce(heard: &Heard, rank: Rank) -> Option<ReplicaSet> {
    let (group, holders) = (heard.group, holders(heard, rank));
    (group.positions_in(holders).with(group.primary(rank.view)).len() < 3).then_some(holders)
}

/// Must come before a committed state is acknowledged.
pub async fn secure(step: &Step, state: &State) -> Result<(), Fault> {
    let rank = state.rank;
    match step.judge(|heard| holders_if_scarce(heard, rank)) {
        None => Ok(()),
        Some(holders) if step.era().secured.has(step.bucket, rank, holders) => Ok(()),
        Some(holders) if step.group().positions_in(holders).len() < 2 => Err(Fault::Silent),
        Some(holders) => {
            step.insist_also_on(holders);
            Box::pin(secure_on(step, Identity::of(state), holders)).await
        }
    }
}

/// Whether a call may answer from the committed state at `rank` with no more ado.
#[inline]
pub fn is_secure(era: &Era, bucket: Bucket, heard: &Heard, rank: Rank) -> bool {
    let Some(holders) = holders_if_scarce(heard, rank) else {
        // Only ranks have been compared, so the first follower may have a twin of what the second has.
        let [first, _] = heard.group.followers(rank.view);
        if !era.secured.has(bucket, rank, ReplicaSet::ALL) {
            era.secured.note(bucket, rank, ReplicaSet::ALL.without(first));
        }
        return true;
    };
    rank == Rank::default() || era.secured.has(bucket, rank, holders)
}

/// Secures a committed state on its two `holders`, and says so there.
pub(crate) async fn secure_on(step: &Step, state: Identity, holders: ReplicaSet) -> Result<(), Fault> {
    step.require_leases()?;
    // One of a moving position's two replicas counts for nothing without the other.
    let group = step.group();
    let whole = group.positions_in(holders).iter().fold(ReplicaSet::EMPTY, |set, it| set | group.at(it));
    let choose = async {
        commit_note::read(step, whole).await?;
        commit_note::choose(step, state).await
    };
    // Whoever meets a twin must get as far as to say so.
    let (chosen, secured) = futures::join!(choose, secure_boxes(step, whole));
    chosen.and(secured)?;
    commit_note::leave(step, state).await?;
    step.era().secured.note(step.bucket, state.mark.rank, holders);
    Ok(())
}

/// Secures all that the step has seen on the boxes of `replicas`.
pub async fn secure_boxes(step: &Step, replicas: ReplicaSet) -> Result<(), Fault> {
    // To raise the notch of a box that has gone back could make it pass again.
    step.begin_checks(replicas)?.hear(step).await?;
    let secure = async |replica: Replica| {
        step.await_round(replica, step.node.next_round(&step.route(replica)?.lease)).await
    };
    try_join_all(replicas.iter().map(secure)).await.map(drop)
}

/// A later view need not descend from the state, if a disk went back before anything was secured.
#[test]
fn a_replica_in_a_later_view_or_generation_is_no_holder() {
    use protocol::{Answer, Generation, Group, Membership, View, Vote};
    let rank = Rank { view: View::default(), seq: 5 };
    let holding = |rank: Rank| Answer::Sound(Vote { rank, promised: rank.view });
    let mut heard = Heard::new(Group::new(&Membership::new(Generation(1)), 0));
    let [first, second] = heard.group.followers(rank.view);
    heard.answers[first] = holding(rank);
    for view in [rank.view, rank.view.next(), Generation(1).first_view()] {
        heard.answers[second] = holding(Rank { view, seq: 6 });
        assert_eq!(
            holders_if_scarce(&heard, rank),
            (view != rank.view).then_some(first.into()),
            "in view {view}"
        );
    }
}
