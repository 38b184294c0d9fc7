//! What an answer waits for if only two boxes have its state: their [notches](crate::notch), and a commit note.

use std::cell::Cell;

use fabric::Flush;
use futures::future::try_join_all;
use layout::{Bucket, HolderNote, SLOT_BYTES, Slot, State, Tier};
use protocol::{Heard, Rank, Replica, ReplicaSet, View};

use crate::commit;
use crate::node::Era;
use crate::notch::{self, raise};
use crate::place::Placement;
use crate::signal::Signal;
use crate::step::{Fault, Step};
use crate::write::{advance, plan};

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

#[inline]
fn holders_if_scarce(heard: &Heard, rank: Rank) -> Option<ReplicaSet> {
    let (group, holders) = (heard.group, heard.holding(|vote| vote.rank >= rank));
    (group.positions_in(holders).with(group.primary(rank.view)).len() < 3).then_some(holders)
}

/// Must come before a committed state at `rank` is acknowledged. If a replica may lack it, its holders are notched, and
/// its primary gets a commit note.
pub async fn secure(step: &Step, rank: Rank) -> Result<(), Fault> {
    match step.judge(|heard| holders_if_scarce(heard, rank)) {
        None => Ok(()),
        Some(holders) if step.group().positions_in(holders).len() < 2 => Err(Fault::Silent),
        Some(holders) => {
            step.insist_also_on(holders);
            Box::pin(notch_and_note(step, rank, holders)).await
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

/// [`secure()`] for a call that answers from another's committed state. Its writer may have died before it got that far.
/// It can do without room on any box. After [`Fault::Raced`] the call must run again.
#[inline]
pub async fn secure_read(step: &Step, rank: Rank) -> Result<(), Fault> {
    if step.judge(|heard| is_secure(step.era(), step.bucket, heard, rank)) {
        return Ok(());
    }
    if is_of_older_generation(step) {
        Box::pin(renew_if_left(step, rank)).await?;
    }
    if let Some((first, held)) = lone_holders_partner(step, rank) {
        Box::pin(commit::bring_first_along(step, first, held)).await?;
        if step.judge(|heard| is_secure(step.era(), step.bucket, heard, rank)) {
            return Ok(());
        }
    }
    let holders = step.judge(|heard| holders_if_scarce(heard, rank)).filter(|it| !it.is_empty());
    let holders = holders.ok_or(Fault::Silent)?;
    for holder in holders.iter() {
        Box::pin(note_if_primary_is_out(step, holder)).await?;
    }
    Box::pin(notch_and_note(step, rank, holders)).await
}

/// Leaves a [`HolderNote`] on a follower whose primary cannot be notched. That needs no room, and shows a loss even if
/// the follower's slot is wiped.
async fn note_if_primary_is_out(step: &Step, holder: Replica) -> Result<(), Fault> {
    let (geometry, bucket, group) = (step.geometry(), step.bucket, step.group());
    let held = step.summary(holder).ok_or(Fault::Silent)?.rank();
    let primary = group.primary(held.view);
    let is_in_reach = step.usable().contains(primary) && step.summary(primary).is_some();
    if primary == holder || is_in_reach || held.seq == 0 {
        return Ok(());
    }
    let (route, site) = (step.route(holder)?, step.partition().site(holder).ok_or(Fault::Silent)?);
    let (link, address) = (&route.lease.link, route.lease.plan.location_hint(site.array, bucket.index));
    let (mut asked, mut expected) = (link.read(address, 8, Flush::Yes), None);
    // Each race is lost to another note, and the step has a deadline.
    loop {
        link.fence();
        let slot = link.read(route.address, SLOT_BYTES, Flush::Yes);
        let found = step.word(holder, asked).await?;
        if expected.replace(found) == Some(found) || HolderNote(found).seq(geometry, bucket) >= Some(held.seq)
        {
            return Ok(());
        }
        // It may have become the primary, whose commit note is in that word.
        let slot = Slot::from_bytes(step.answer(holder, &slot).await?);
        let is_led = |it: Rank| group.primary(it.view) != holder;
        if slot.head != step.slot(holder).head
            && !slot.summary(geometry, bucket).is_some_and(|it| is_led(it.rank()))
        {
            return Err(Fault::Raced);
        }
        asked = link.cas(address, found, HolderNote::of(geometry, bucket, held.seq).0, Flush::Yes);
    }
}

/// The first follower and the rank that it should get, if the primary is out and only the second has come by `rank`.
/// Nobody can notch that primary, so no note would show that its disk has gone back.
fn lone_holders_partner(step: &Step, rank: Rank) -> Option<(Replica, Rank)> {
    let (group, usable) = (step.group(), step.usable());
    let holders = step.judge(|heard| holders_if_scarce(heard, rank))?;
    let held = step.summary(holders.iter().next()?)?.rank();
    let [first, second] = group.followers(held.view);
    let is_alone = holders == second.into() && !usable.contains(group.primary(held.view));
    (is_alone && usable.contains(first) && commit::would_take(step, first, held)).then_some((first, held))
}

/// Whether the step has heard only states from before its generation.
pub fn is_of_older_generation(step: &Step) -> bool {
    step.judge(Heard::top).is_some_and(|top| top.view.generation < step.group().generation())
}

/// A state of an older generation cannot be copied to a second follower that lacks it. So it is made again, unless
/// that cannot be done, or a note says that somebody has done without a box already.
pub async fn renew_if_left(step: &Step, rank: Rank) -> Result<(), Fault> {
    let [_, second] = step.group().followers(rank.view);
    let lags = (step.group().active() & step.usable()).contains(second)
        && step.summary(second).is_some_and(|held| held.rank() < rank);
    if !lags || commit::has_note(step, rank).await {
        return Ok(());
    }
    let renew = async {
        // What that follower lacks must be counted before the write begins, and would fill a reserve for good.
        let (holder, record) = step.record_at(rank, false).await?;
        step.record(second, false).await?;
        step.prepare(second, &record.header.state, holder).await?;
        let has_all = Placement::on(step, second).has_all_blobs(&record.header.state);
        let tier = if has_all { Tier::Settle } else { Tier::Put };
        advance(step, plan(step, View::default())?.naming_base(), tier, |_| ()).await
    };
    match renew.await {
        Ok(_) => Err(Fault::Raced),
        Err(fault) if step.has_met_twin.get() || matches!(fault, Fault::Raced) => Err(fault),
        Err(fault @ Fault::NoSpace { .. }) if !fault.is_drought() => Err(fault),
        Err(_) => Ok(()),
    }
}

/// Each holder gets a note of each other's notch.
async fn notch_and_note(step: &Step, rank: Rank, holders: ReplicaSet) -> Result<(), Fault> {
    step.require_leases()?;
    let notch = async |replica| {
        let lease = &step.route(replica)?.lease;
        let note = raise(&step.node, lease, async |ticket| step.word(replica, ticket).await).await?;
        // Should this disk go back and be believed, the other's note shows that, whatever becomes of its slot.
        for other in holders.without(replica).iter() {
            let wait = async |ticket| step.word(other, ticket).await;
            notch::tell_partner(lease, &step.route(other)?.lease, note, wait).await?;
        }
        // Without a commit note no loss would be reported. So those who lack the state must be able to prevent one.
        // So too if the primary is the only holder in reach, for the other then gets no note.
        let primary = step.group().primary(rank.view);
        let is_reported = step.summary(primary).is_some() && holders != primary.into();
        for other in step.judge(Heard::sound).minus(holders).iter().filter(|_| !is_reported) {
            let (link, wait) =
                (&step.route(other)?.lease.link, async |ticket| step.word(other, ticket).await);
            notch::leave_note(link, note, wait).await?.then_some(()).ok_or(Fault::Raced)?;
        }
        Ok(())
    };
    futures::try_join!(try_join_all(holders.iter().map(notch)), commit::await_note(step, rank))?;
    step.era().secured.note(step.bucket, rank, holders);
    Ok(())
}
