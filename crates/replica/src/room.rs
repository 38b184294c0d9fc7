//! Getting replicas ready for a state: the values that each lacks, and the room for them.

use futures::future::join_all;
use layout::{State, Tier};
use protocol::{Heard, PerReplica, Replica, ReplicaSet};

use crate::place::Placement;
use crate::space::Earmark;
use crate::step::{Fault, Step};

/// The room that has been set aside on each replica, and the last reserve that it may come from.
pub(crate) type Rooms = PerReplica<Option<(Tier, Earmark)>>;

/// Whether the other replicas could go on without this one.
pub(crate) fn is_dispensable(step: &Step, replica: Replica) -> bool {
    step.group().is_quorum((step.usable() & step.judge(Heard::sound)).without(replica))
}

/// [Prepares](Step::prepare) `replicas`. One that lacks too much is skipped if it can be, and the mender raises it later.
pub(crate) async fn prepare_all(
    step: &Step,
    replicas: ReplicaSet,
    state: &State,
    source: Replica,
) -> Result<(), Fault> {
    let context = step.context();
    let prepare = async |replica| {
        let prepared = step.prepare(replica, state, source);
        let is_far_behind = step.summary(replica).is_some_and(|it| it.rank().seq + 1 < state.rank.seq);
        if !is_far_behind {
            return prepared.await;
        }
        let mut prepared = std::pin::pin!(prepared);
        match context.host.timeout(context.patience() * 4, prepared.as_mut()).await {
            Some(outcome) => outcome,
            None if is_dispensable(step, replica) => Err(Fault::Silent),
            None => prepared.await,
        }
    };
    let or_skip = async |replica| match prepare(replica).await {
        Err(_) if !step.usable().contains(replica) => Ok(()),
        Err(Fault::Silent) if is_dispensable(step, replica) => {
            step.skip(replica.into());
            Ok(())
        }
        outcome => outcome,
    };
    join_all(replicas.iter().map(or_skip)).await.into_iter().collect()
}

/// Sets room aside for a proposal. One that could not reach a quorum would block every reader of its bucket.
///
/// A replica whose box has no room is skipped, if the others are enough. The mender raises it later.
#[inline]
pub(crate) fn earmark(step: &Step, replicas: ReplicaSet, state: &State, tier: Tier) -> Result<Rooms, Fault> {
    let is_calm = step.judge(|heard| heard.group.is_three(replicas) && heard.is_calm_on(replicas));
    let rounds = if is_calm { 1 } else { 2 };
    if step.is_short_on(ReplicaSet::ALL) {
        wait_in_order(step, state, tier, rounds)?;
    }
    let mut rooms = Rooms::default();
    let (mut skipped, mut needed, mut dispensable) = (ReplicaSet::EMPTY, None, None);
    for replica in replicas.iter() {
        let (lease, placement) = (&step.route(replica)?.lease, Placement::on(step, replica));
        let has_missed_values = would_fill_reserve(step, replica, state, tier)
            && step.group().is_quorum(replicas.minus(skipped).without(replica));
        let tier = if has_missed_values { placement.copy_tier(state, Tier::Put) } else { tier };
        let demand = placement.demand_for_rounds(state, tier, rounds);
        let no_space = || Some(Fault::NoSpace { replica, lease: lease.clone(), demand });
        match lease.earmark(demand) {
            Some(earmark) => rooms[replica] = Some((demand.tier, earmark)),
            None if placement.may_skip(lease, demand) || (has_missed_values && lease.is_dry(demand)) => {
                skipped = skipped.with(replica);
                // If one must be waited for, let it be one whose room is on its way.
                dispensable = dispensable.filter(|_| lease.is_full(demand)).or_else(no_space);
            }
            None => needed = no_space(),
        }
    }
    if let Some(fault) = needed {
        // The room on the other boxes must not be given back as idle meanwhile, or all three may never have it at once.
        let routes = replicas.iter().filter(|&it| rooms[it].is_some()).filter_map(|it| step.route(it).ok());
        routes.for_each(|route| route.lease.note_use(0, 0));
        return Err(fault);
    }
    if !step.group().is_quorum(replicas.minus(skipped)) {
        return Err(dispensable.unwrap_or(Fault::Silent));
    }
    step.skip(skipped);
    step.context().stats().copies_skipped += u64::from(!skipped.is_empty());
    Ok(rooms)
}

/// A box that lags and is full would spend its reserves on values that the others can keep without it.
#[inline]
fn would_fill_reserve(step: &Step, replica: Replica, state: &State, tier: Tier) -> bool {
    tier != Tier::Put
        && step.summary(replica).map(|it| it.rank()) != step.judge(Heard::committed)
        && !Placement::on(step, replica).has_all_blobs(state)
}

/// In a crowd, each server would keep a segment on one box while it waits for one on another. So all take them in the
/// order of the boxes, and hold none beyond the first box that has none for them.
fn wait_in_order(step: &Step, state: &State, tier: Tier, rounds: u64) -> Result<(), Fault> {
    let is_awaited = |&it: &Replica| !(would_fill_reserve(step, it, state, tier) && is_dispensable(step, it));
    let leases = step
        .usable()
        .iter()
        .filter(is_awaited)
        .filter_map(|replica| Some((replica, &step.route(replica).ok()?.lease)));
    let mut leases = Vec::from_iter(leases);
    leases.sort_by_key(|(_, lease)| lease.box_id);
    for (replica, lease) in leases {
        let placement = Placement::on(step, replica);
        let demand = placement.demand_for_rounds(state, tier, rounds);
        if !lease.heap.borrow().has_room(demand) && placement.stands_in_line(lease, demand) {
            // That includes a box which is late just now.
            let later =
                step.partition().replicas().map(|(_, site)| site.box_id).filter(|&it| it > lease.box_id);
            later.filter_map(|it| step.era().lease(it)).for_each(|it| it.release_until_turn());
            return Err(Fault::NoSpace { replica, lease: lease.clone(), demand });
        }
    }
    Ok(())
}
