//! Changing a bucket's [commit notes](protocol::note).
//!
//! A note that names a state as secured also spares its readers that work. Should one holder be lost, they need not
//! copy it to a box that may have no room.

use std::cell::Cell;

use fabric::Flush;
use futures::future::try_join_all;
use layout::{CommitNote, LocationHint, SLOT_BYTES, Slot, Tier};
use protocol::{Heard, Initials, Note, Objection, Rank, Replica, ReplicaSet, View};

pub(crate) use crate::note_word::{Asked, ask, read, seen};
use crate::note_word::{decode, place, refresh};
use crate::step::{Fault, Step};
use crate::twin::{self, Identity};
use crate::voucher::has_voucher;

/// A step that has only lost a race is seldom this many states behind a note.
const RACE_SEQS_MAX: u64 = 64;

/// Has the primary's note choose `state`, and no twin of it. If the note is past it, a voucher must show its choice.
pub(crate) async fn choose(step: &Step, state: Identity) -> Result<(), Fault> {
    let (name, primary) = (state.name(), step.group().primary(state.mark.rank.view));
    step.require_leases()?;
    step.insist_also_on(primary.into());
    let was_named = Cell::new(false);
    let noted = change(step, primary.into(), name.rank, |note| {
        was_named.set(note.names(name));
        note.naming(name, false)
    });
    let (signs_first, ()) = futures::try_join!(twin::sign_on_primary(step, state), noted)?;
    if was_named.get() && signs_first {
        // Whoever made that choice has signed too. So it may have been that of a twin with the same initials.
        Box::pin(twin::rule_out_on_primary(step, state)).await?;
    }
    let word = step.sights.borrow()[primary].note.ok_or(Fault::Silent)?;
    let needs_voucher =
        decode(step, word, name.rank).is_past(name.rank) && name.initials != Initials::default();
    if !needs_voucher || has_voucher(step, state).await { Ok(()) } else { Err(Fault::Raced) }
}

/// The same for the state at `rank`, from which the next is to be made.
pub(crate) async fn choose_base(step: &Step, rank: Rank) -> Result<(), Fault> {
    let base = identify(step, step.group().primary(rank.view).into(), rank).await?;
    if seen(step).name(base.name()) { Ok(()) } else { choose(step, base).await }
}

/// `state` must have been secured. When this ends, its note or a later one is durable where it is needed.
pub(crate) async fn leave(step: &Step, state: Identity) -> Result<(), Fault> {
    let name = state.name();
    change(step, takers(step, name.rank)?, name.rank, |note| note.naming(name, true)).await
}

/// [Leaves](leave) the notes of `state`, if one that the step has read shows it secured. Returns whether one does.
pub(crate) async fn pass_on(step: &Step, state: Identity) -> Result<bool, Fault> {
    let (notes, rank) = (seen(step), state.mark.rank);
    if !notes.vouch_for(rank) {
        return Ok(false);
    }
    if !notes.name(state.name()) && step.willing().contains(step.group().primary(rank.view)) {
        choose(step, state).await?;
    }
    leave(step, state).await.map(|()| true)
}

/// Whether a note that the step has read, and that would have to name `state`, has promised a later view instead.
pub(crate) fn is_too_late_for(step: &Step, state: Identity) -> Result<bool, Fault> {
    let name = state.name();
    let mut words = takers(step, name.rank)?.iter().filter_map(|taker| step.sights.borrow()[taker].note);
    Ok(words
        .any(|word| matches!(decode(step, word, name.rank).naming(name, true), Err(Objection::Promised(_)))))
}

/// Has the notes of `replicas` promise `view`, which is to begin from the state at `base`.
pub(crate) async fn promise(step: &Step, replicas: ReplicaSet, view: View, base: Rank) -> Result<(), Fault> {
    if replicas.is_empty() {
        return Ok(());
    }
    let name = identify(step, replicas, base).await?.name();
    change(step, replicas, Rank { view, ..base }, |note| note.promising(view, name)).await
}

/// Gives the incoming replica the [note that it lacks](Heard::heirs_note), if the step has read one.
pub(crate) async fn hand_down(step: &Step) -> Result<(), Fault> {
    let Some(secured) = step.heard().heirs_note(seen(step)) else { return Ok(()) };
    let top = step.judge(Heard::top).unwrap_or_default();
    change(step, Replica::Incoming.into(), top, |note| Ok(note.inheriting(secured))).await
}

pub(crate) fn takers(step: &Step, rank: Rank) -> Result<ReplicaSet, Fault> {
    let willing = step.willing();
    step.judge(|heard| heard.note_takers(rank, willing)).ok_or(Fault::Silent)
}

/// Reads the notes of `replicas`, and meanwhile which state the step has heard at `rank`.
pub(crate) async fn identify(step: &Step, replicas: ReplicaSet, rank: Rank) -> Result<Identity, Fault> {
    let notes = ask(step, replicas)?;
    let state = match step.holder(rank) {
        Ok((holder, _)) => Identity::of(&step.record(holder, false).await?.header.state),
        // Each of its holders has been heard again since, with a later state.
        Err(_) => Identity::unknown(rank),
    };
    notes.hear(step).await.map(|()| state)
}

/// Applies `rule` to the notes of `replicas`, for a state at `rank`. It changes none if one is seen to object.
async fn change(
    step: &Step,
    replicas: ReplicaSet,
    rank: Rank,
    rule: impl Fn(Note) -> Result<Note, Objection>,
) -> Result<(), Fault> {
    read(step, replicas).await?;
    let mut open = replicas;
    // Each race is lost to another word, and the step has a deadline.
    while !open.is_empty() {
        let mut swaps = Vec::new();
        for replica in open.iter() {
            let word = step.sights.borrow()[replica].note.ok_or(Fault::Silent)?;
            let note = decode(step, word, rank);
            if rule(note).is_err() && note.rank.seq > rank.seq + RACE_SEQS_MAX {
                // The word may be no note.
                step.call_mender(replica);
            }
            match rule(note) {
                Ok(new) if new == note => {}
                Ok(new) => swaps.push(swap(step, replica, word, new)),
                Err(Objection::Twin) => return Err(Box::pin(twin::meet(step, note.rank)).await),
                Err(Objection::Ahead) => return Err(Fault::Raced),
                Err(Objection::Promised(view)) => {
                    return Box::pin(show_promise(step, replica, view)).await.and(Err(Fault::Raced));
                }
            }
        }
        open = try_join_all(swaps).await?.into_iter().flatten().fold(ReplicaSet::EMPTY, ReplicaSet::with);
    }
    Ok(())
}

/// Returns the replica if the CAS has lost.
async fn swap(step: &Step, replica: Replica, old: CommitNote, new: Note) -> Result<Option<Replica>, Fault> {
    let ((lease, address), own) = (place(step, replica)?, CommitNote::of(step.geometry(), step.bucket, new));
    let cas = lease.link.cas(address, old.0, own.0, Flush::Yes);
    // Once all replicas have a state of a later view, a location hint may have replaced the note that would have objected.
    let may_be_hint = !old.is_marked() && replica == LocationHint::replicas(step.bucket)[0];
    let slot_address = step.route(replica)?.address;
    let slot = may_be_hint.then(|| lease.link.read(slot_address, SLOT_BYTES, Flush::Yes));
    let found = CommitNote(step.word(replica, cas).await?);
    step.sights.borrow_mut()[replica].note = Some(if found == old { own } else { found });
    if let Some(slot) = slot {
        let held = Slot::from_bytes(step.answer(replica, &slot).await?).summary(step.geometry(), step.bucket);
        held.is_none_or(|held| held.rank().view <= new.promised).then_some(()).ok_or(Fault::Raced)?;
    }
    Ok((found != old).then_some(replica))
}

/// Gives a replica's slot the promise that its note has, so that steps which read no notes see that view change through.
async fn show_promise(step: &Step, replica: Replica, view: View) -> Result<(), Fault> {
    if view.generation > step.group().generation() {
        return Err(Fault::OldMap);
    }
    step.ask(replica.into());
    step.hear(replica.into()).await;
    if step.judge(Heard::lowest_open_view) >= view {
        return Ok(());
    }
    let record = step.record(replica, false).await?;
    let is_same = step
        .summary(replica)
        .is_some_and(|it| it.rank() == record.header.state.rank && it.vote.promised < view);
    if is_same { step.replace(replica, &record.header.state, view, Tier::Settle, &[]).await } else { Ok(()) }
}

/// Whether the primary of the state at `rank` has its note. It looks only if a follower is out.
pub async fn is_noted(step: &Step, rank: Rank) -> bool {
    let is_one_out = !step.usable().includes(step.group().following(rank.view));
    is_one_out && has_note(step, rank).await
}

/// The same, whoever is out.
pub(crate) async fn has_note(step: &Step, rank: Rank) -> bool {
    let primary = step.group().primary(rank.view);
    let is_heard = step.willing().contains(primary) && refresh(step, primary).await.is_ok();
    let word = step.sights.borrow()[primary].note.filter(|_| is_heard);
    let note = word.map(|word| decode(step, word, rank)).unwrap_or_default();
    note.is_secured
        && note.rank == rank
        && identify(step, ReplicaSet::EMPTY, rank).await.is_ok_and(|state| note.names(state.name()))
}
