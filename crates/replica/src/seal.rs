//! What a step does before it acts on two replicas alone: it raises the [alarm](protocol::alarm) on both, so that others
//! hear the third, and [secures](protocol::witness) both, so that neither can go back unnoticed.

use fabric::Flush;
use futures::future::try_join_all;
use layout::Scratch;
use protocol::{Replica, ReplicaSet};

use crate::standing::Round;
use crate::step::{Fault, Route, Step};
use crate::swap::Swap;

/// Begins to seal the swaps that are just leaving, if the step does without a replica. It saves their round trip.
pub(crate) fn seal_ahead(step: &Step, swaps: &[Swap]) {
    let (group, usable) = (step.group(), step.usable());
    if group.is_three(usable) {
        return;
    }
    for &Swap { replica, head, .. } in swaps {
        let Ok(Route { lease, address, alarm }) = step.route(replica) else { continue };
        if group.whole_positions_in(usable).contains(replica) {
            lease.standing.unanswered.borrow_mut().push((*alarm, *address));
            step.sealed_ahead.borrow_mut().push((replica, head, step.node.next_round(lease)));
        }
    }
}

/// Seals all that the step has heard from `replicas`.
pub(crate) async fn seal(step: &Step, replicas: ReplicaSet) -> Result<(), Fault> {
    if replicas.is_empty() {
        return Ok(());
    }
    step.require_leases()?;
    step.context().stats().seals += 1;
    step.insist_also_on(replicas);
    let ahead = step.sealed_ahead.take();
    let seal_one = async |replica: Replica| {
        let Route { lease, alarm, .. } = step.route(replica)?;
        let word = step.context().host.random().to_le_bytes();
        lease.link.write(*alarm, &word, Flush::No);
        // A round that began ahead may have ended before the other box had its swap. This reply comes after.
        let reply = lease.link.write(Scratch::of(lease.link.greeting()).bell, &word, Flush::No);
        let covers = |it: &&(Replica, u64, Round)| (it.0, it.1) == (replica, step.slot(replica).head);
        let round = ahead.iter().rfind(covers).map_or_else(|| step.node.next_round(lease), |it| it.2.clone());
        await_round(step, replica, round).await?;
        step.answer(replica, &reply).await.map(drop)
    };
    try_join_all(replicas.iter().map(seal_one)).await?;
    // One of the pair may have forgotten that rival. The next step hears the third.
    if step.has_lost_unheard() { Err(Fault::Raced) } else { Ok(()) }
}

/// Secures all that the step has seen on the boxes of `replicas`.
pub async fn secure_boxes(step: &Step, replicas: ReplicaSet) -> Result<(), Fault> {
    let secure =
        async |replica| await_round(step, replica, step.node.next_round(&step.route(replica)?.lease)).await;
    try_join_all(replicas.iter().map(secure)).await.map(drop)
}

async fn await_round(step: &Step, replica: Replica, round: Round) -> Result<(), Fault> {
    let lease = &step.route(replica)?.lease;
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
}
