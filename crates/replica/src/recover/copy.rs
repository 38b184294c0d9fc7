//! Raising a replica in many buckets with one step, where it has no record yet. That is nearly all of a rebuild or a move.
//!
//! [`CatchUp::need`] decides each bucket, before its swap and again after it, and the swap is that of any step. Only the
//! waiting is shared. Whatever is not plain is left to [`catch_up`](super::catch_up).

use layout::{Bucket, Head, Slot, Tier};
use protocol::{Answer, CatchUp, Heard, Need, Vote};

use super::{Finding, pass_by_slots};
use crate::agreement::hear::Slots;
use crate::agreement::twin::Identity;
use crate::step::bulk::{Wanted, Whole};
use crate::step::place::{Staging, Unstaged};
use crate::step::swap::Swap;
use crate::step::{Fault, Step};

/// One bucket in which the target is to be raised.
struct Raise {
    offset: u32,
    heard: Heard,
    vote: Vote,
    old: Slot,
}

/// Copies what it can of the buckets at these `offsets` from the step's. `slots` must be [current](Slots::are_current).
/// `found` is told of each bucket whose slot on the target has changed, also if the step then fails.
pub async fn copy_many(
    step: &Step,
    catch_up: &CatchUp,
    (slots, offsets): (&Slots, &[u32]),
    (tier, outside_bytes): (Tier, usize),
    mut found: impl FnMut(u32, Finding),
) -> Result<(), Fault> {
    assert!(slots.are_current(step), "what an earlier era's slots name may have been freed");
    let (target, geometry) = (catch_up.target(), step.geometry());
    if step.group().lacks_one_in(slots.replicas()) && !slots.have_notes() {
        return Ok(());
    }
    step.insist_on(target.into());
    let (raises, wanted): (Vec<Raise>, Vec<Wanted>) =
        offsets.iter().filter_map(|&offset| plan(step, catch_up, slots, offset)).unzip();
    let array = step.partition().site(target).ok_or(Fault::OldMap)?.array;
    let mut swaps = Vec::with_capacity(raises.len());
    let send = |place: usize, Whole { mut header, blobs }| {
        let (Raise { heard, vote, old, .. }, bucket) = (&raises[place], wanted[place].bucket);
        // The target may hold another start of that view.
        if Identity::of(&header.state).begins_view
            && heard.vote(target).is_some_and(|own| own.rank.view == vote.rank.view)
        {
            return Ok(());
        }
        let lease = &step.route(target)?.lease;
        step.require_leases()?;
        header.promised = vote.promised;
        let staging = Staging { lease, geometry, bucket, old: *old };
        let head = staging.stage(&mut header, tier, |_| None, &blobs).map_err(|why| match why {
            Unstaged::NoBlob => Fault::Raced,
            Unstaged::NoSpace(demand) => Fault::NoSpace { replica: target, lease: lease.clone(), demand },
        })?;
        swaps.push((place, Swap::send(target, staging, lease.plan.slot(array, bucket.index), head, header)));
        Ok(())
    };
    let sent = step.read_wholes(&wanted, outside_bytes, send).await;
    for (place, swap) in &mut swaps {
        let Raise { offset, mut heard, vote, .. } = raises[*place];
        let finding = match step.answer(target, &swap.slot).await.ok().map(|_| swap.won()) {
            Some(Some(true)) => {
                heard.answers[target] = Answer::Sound(vote);
                pass_by_slots(step, catch_up, &heard, slots.written_notes(step, offset, &heard).as_ref())
            }
            Some(None) => {
                // The box has contradicted itself, which makes the replica count as damaged there.
                let _ = Box::pin(step.beside(wanted[*place].bucket).conclude(swap)).await;
                Finding::Lags
            }
            Some(Some(false)) | None => Finding::Lags,
        };
        found(offset, finding);
    }
    sent
}

/// What to copy and from where, if the target needs a state that all others hold, and has no record to share blobs with
/// or to vouch for.
fn plan(step: &Step, catch_up: &CatchUp, slots: &Slots, offset: u32) -> Option<(Raise, Wanted)> {
    let (target, bucket) = (catch_up.target(), Bucket { index: step.bucket.index + offset, ..step.bucket });
    let heard = slots.heard(step, offset)?;
    let Ok(Need::Raise(vote)) = catch_up.need(&step.partition().membership, &heard) else { return None };
    let (holders, old) = (heard.holding(|held| held.rank == vote.rank), slots.of(target, offset)?);
    let is_plain = Head::is_folded(old.head)
        && holders == heard.sound().without(target)
        && slots.written_notes(step, offset, &heard).is_none_or(|notes| heard.behind_its_note(&notes).is_none())
        // A replica gets a child before its parent.
        && step.map().child(bucket).is_none();
    let replica =
        holders.iter().max_by_key(|&it| step.merit(heard.group, it, vote.rank)).filter(|_| is_plain)?;
    Some((Raise { offset, heard, vote, old }, Wanted { bucket, replica, slot: slots.of(replica, offset)? }))
}
