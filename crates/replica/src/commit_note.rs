//! Saying on its two holders that a state is committed and [secured](crate::secured), though the third replica lacks it.
//!
//! Readers then need not secure it again. And should one holder be lost, they need not copy it to a box that may have no
//! room. Whoever finds the note does without the third replica.

use fabric::Flush;
use futures::future::{join_all, try_join_all};
use layout::{CommitNote, SLOT_BYTES, Slot};
use protocol::{Heard, Rank, Replica, ReplicaSet};

use crate::lease::Lease;
use crate::step::{Fault, Step};

/// The state at `rank` must have been secured on `holders`. It fails for want of a note only if the third replica is in
/// reach, for then that may be full.
pub(crate) async fn leave(step: &Step, rank: Rank, holders: ReplicaSet) -> Result<(), Fault> {
    if !step.judge(|heard| heard.is_committed(rank)) {
        return Ok(());
    }
    if !(step.judge(Heard::sound) & step.willing()).minus(holders).is_empty() {
        return try_join_all(holders.iter().map(|holder| await_note(step, holder, rank))).await.map(drop);
    }
    let note = CommitNote::of(step.geometry(), step.bucket, rank).0.to_le_bytes();
    // A server that dies with its answer would take along a note that has not left yet.
    let write = async |holder| {
        let (lease, address) = place_of_note(step, holder)?;
        step.answer(holder, &lease.link.write(address, &note, Flush::Yes)).await.ok().map(drop)
    };
    join_all(holders.iter().map(write)).await;
    Ok(())
}

/// The note is durable when this ends, and has replaced no later one.
async fn await_note(step: &Step, holder: Replica, rank: Rank) -> Result<(), Fault> {
    let (lease, address) = place_of_note(step, holder).ok_or(Fault::Silent)?;
    let (link, geometry, bucket) = (&lease.link, step.geometry(), step.bucket);
    let mut asked = link.read(address, 8, Flush::Yes);
    let mut expected = None;
    // Each race is lost to the note of another state, and the step has a deadline.
    loop {
        link.fence();
        let slot = link.read(step.route(holder)?.address, SLOT_BYTES, Flush::Yes);
        let found = step.word(holder, asked).await?;
        if expected.replace(found) == Some(found) {
            return Ok(());
        }
        let held = Slot::from_bytes(step.answer(holder, &slot).await?).summary(geometry, bucket);
        // The note of a later state stands for this one, and must stay.
        if CommitNote(found).is_within(geometry, bucket, rank, held.map_or(rank, |it| it.rank().max(rank))) {
            return Ok(());
        }
        asked = link.cas(address, found, CommitNote::of(geometry, bucket, rank).0, Flush::Yes);
    }
}

/// Whether the primary of the state at `rank` has its note. It looks only if a follower is out.
pub async fn is_noted(step: &Step, rank: Rank) -> bool {
    let is_one_out = !step.usable().includes(step.group().following(rank.view));
    is_one_out && has_note(step, rank).await
}

/// The same, whoever is out.
pub(crate) async fn has_note(step: &Step, rank: Rank) -> bool {
    let primary = step.group().primary(rank.view);
    step.willing().contains(primary) && has_note_on(step, primary, rank).await
}

pub(crate) async fn has_note_on(step: &Step, holder: Replica, rank: Rank) -> bool {
    let Some((lease, address)) = place_of_note(step, holder) else { return false };
    let note = CommitNote::of(step.geometry(), step.bucket, rank).0.to_le_bytes();
    step.answer(holder, &lease.reader().read(address, 8, Flush::No)).await.is_ok_and(|found| found == note)
}

/// A location hint is of no use while a replica lacks the state.
fn place_of_note(step: &Step, holder: Replica) -> Option<(&Lease, u64)> {
    let lease = &step.route(holder).ok().filter(|_| step.willing().contains(holder))?.lease;
    Some((lease, lease.plan.location_hint(step.partition().site(holder)?.array, step.bucket.index)))
}
