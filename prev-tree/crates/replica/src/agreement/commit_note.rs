//! Changing a bucket's [commit notes](protocol::note).
//!
//! A note that names a state as secured also spares its readers that work. Should one holder be lost, they need not
//! copy it to a box that may have no room.

use futures::future::try_join_all;
use layout::{CommitNote, Tier};
use protocol::{Heard, Note, Objection, Rank, Replica, ReplicaSet, View};

use crate::agreement::twin::{self, Identity};
pub(crate) use crate::step::note_word::{Asked, ask, read, seen};
use crate::step::note_word::{copies, place, refresh};
use crate::step::voucher::has_voucher;
use crate::step::{Fault, Step};

/// Has the primary's note choose `state`, and no twin of it. If the note is past it, a voucher must show its choice.
pub(crate) async fn choose(step: &Step, state: Identity) -> Result<(), Fault> {
    let (name, primary) = (state.name(), step.group().primary(state.mark.rank.view));
    step.require_leases()?;
    step.insist_also_on(primary.into());
    change(step, primary.into(), name.rank, |note| note.naming(name, false)).await?;
    let needs_voucher = copies(step, primary, name.rank).ok_or(Fault::Silent)?.need_voucher(name);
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
    let takers = takers(step, name.rank)?;
    let has_changed = change(step, takers, name.rank, |note| note.naming(name, true)).await?;
    if has_changed { step.check_afresh(step.group().pair_in(takers)).await } else { Ok(()) }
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
    let mut notes = takers(step, name.rank)?
        .iter()
        .filter_map(|taker| copies(step, taker, name.rank))
        .flat_map(|it| it.each());
    Ok(notes.any(|note| matches!(note.naming(name, true), Err(Objection::Promised(_)))))
}

/// Has the notes of `replicas` promise `view`, which is to begin from the state at `base`.
pub(crate) async fn promise(step: &Step, replicas: ReplicaSet, view: View, base: Rank) -> Result<(), Fault> {
    if replicas.is_empty() {
        return Ok(());
    }
    let name = identify(step, replicas, base).await?.name();
    change(step, replicas, base, |note| note.promising(view, name)).await?;
    step.check_afresh(step.group().pair_in(replicas)).await
}

/// Gives a replica that is catching up the [note that it lacks](Heard::heirs_note), if the step has read one.
pub(crate) async fn hand_down(step: &Step, heir: Replica) -> Result<(), Fault> {
    let Some(secured) = step.heard().heirs_note(heir, &seen(step)) else { return Ok(()) };
    let top = step.judge(Heard::top).unwrap_or_default();
    inherit(step, heir.into(), top, secured).await
}

/// Has the notes of `heirs` say as much as another replica's `secured` one.
pub(crate) async fn inherit(step: &Step, heirs: ReplicaSet, near: Rank, secured: Note) -> Result<(), Fault> {
    change(step, heirs, near, |note| Ok(note.inheriting(secured))).await.map(drop)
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

/// Applies `rule` to both copies of the notes of `replicas`, beside the state at `near`. It changes none if one is seen to object.
/// Returns whether any was not as the rule wants.
async fn change(
    step: &Step,
    replicas: ReplicaSet,
    near: Rank,
    rule: impl Fn(Note) -> Result<Note, Objection>,
) -> Result<bool, Fault> {
    read(step, replicas).await?;
    let (mut open, mut has_changed) = (replicas, false);
    // Each race is lost to another word, and the step has a deadline.
    while !open.is_empty() {
        let mut swaps = Vec::new();
        for replica in open.iter() {
            let notes = copies(step, replica, near).ok_or(Fault::Silent)?.each();
            match notes.map(|old| Ok((old, rule(old)?))).collect::<Result<Vec<_>, _>>() {
                Ok(changes) if changes.iter().all(|(old, new)| old == new) => {}
                Ok(changes) => swaps.push(swap(step, replica, changes, near)),
                Err(Objection::Twin) => return Err(Box::pin(twin::meet(step, near)).await),
                Err(Objection::Ahead) => return Err(Fault::Raced),
                Err(Objection::Promised(view)) => {
                    return Box::pin(show_promise(step, replica, view)).await.and(Err(Fault::Raced));
                }
            }
        }
        has_changed |= !swaps.is_empty();
        open = try_join_all(swaps).await?.into_iter().flatten().fold(ReplicaSet::EMPTY, ReplicaSet::with);
    }
    Ok(has_changed)
}

/// Sends a CAS for each word that differs. `changes` has what each copy says, and what it is to say. Returns the replica
/// if one has lost.
async fn swap(
    step: &Step,
    replica: Replica,
    changes: Vec<(Note, Note)>,
    near: Rank,
) -> Result<Option<Replica>, Fault> {
    let ((lease, array), mut words) = (place(step, replica)?, step.words(replica).ok_or(Fault::Silent)?);
    let mut sent = Vec::new();
    for (copy, ((address, old, flush), (before, after))) in
        words.each(lease, array, step.bucket.index).zip(changes).enumerate()
    {
        let new = CommitNote::of(step.geometry(), step.bucket, after, near);
        for word in (0..3).filter(|&word| before.changes(after)[word]) {
            let cas = lease.link.cas(address + word as u64 * 8, old.0[word], new.0[word], flush);
            sent.push((copy, word, new.0[word], cas));
        }
    }
    let mut has_lost = false;
    for (copy, word, new, cas) in sent {
        let found = step.word(replica, cas).await?;
        let held = if copy == 0 { &mut words.durable } else { words.volatile.get_or_insert_default() };
        has_lost |= found != held.0[word];
        held.0[word] = if found == held.0[word] { new } else { found };
    }
    step.note_words(replica, words);
    Ok(has_lost.then_some(replica))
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
    let Some(note) = copies(step, primary, rank).filter(|_| is_heard) else { return false };
    note.secure(Identity::unknown(rank).name())
        && identify(step, ReplicaSet::EMPTY, rank).await.is_ok_and(|state| note.secure(state.name()))
}
