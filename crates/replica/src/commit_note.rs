//! Saying that a state is committed and [secured](crate::secured), though one replica lacks it.
//!
//! Readers then need not secure it again. Should one holder be lost, they need not copy it to a box that may have no
//! room. And should one holder's slot go back, the note is [evidence](crate::evidence). So a note changes only by CAS,
//! to that of a later state, until all three replicas have its own.

use fabric::{Flush, Ticket};
use futures::future::try_join_all;
use layout::CommitNote;
use protocol::evidence::are_rivals;
use protocol::{Notes, Rank, Replica, ReplicaSet};

use crate::lease::Lease;
use crate::step::{Fault, Step};

/// The state at `rank` must have been secured. When this ends, its note or a later one is durable where it is needed.
pub(crate) async fn leave(step: &Step, rank: Rank) -> Result<(), Fault> {
    let takers = takers(step, rank)?;
    read(step, takers).await?;
    try_join_all(takers.iter().map(|taker| raise(step, taker, rank))).await.map(drop)
}

pub(crate) fn takers(step: &Step, rank: Rank) -> Result<ReplicaSet, Fault> {
    let willing = step.willing();
    step.judge(|heard| heard.note_takers(rank, willing)).ok_or(Fault::Silent)
}

async fn raise(step: &Step, taker: Replica, rank: Rank) -> Result<(), Fault> {
    let own = CommitNote::of(step.geometry(), step.bucket, rank);
    // Each race is lost to the word of another state, and the step has a deadline.
    loop {
        let seen = step.sights.borrow()[taker].note.ok_or(Fault::Silent)?;
        match rank_in(step, seen, rank) {
            Some(noted) if are_rivals(noted, rank) => return Err(Fault::Raced),
            Some(noted) if noted >= rank => return Ok(()),
            _ => {}
        }
        let (lease, address) = place(step, taker)?;
        let found = CommitNote(step.word(taker, lease.link.cas(address, seen.0, own.0, Flush::Yes)).await?);
        step.sights.borrow_mut()[taker].note = Some(if found == seen { own } else { found });
    }
}

/// Reads of notes that are on their way.
#[derive(Default)]
pub(crate) struct Asked(Vec<(Replica, Ticket)>);

/// Asks for those of the notes of `replicas` that the step has not read. Like a head, a note counts once it is durable.
pub(crate) fn ask(step: &Step, replicas: ReplicaSet) -> Result<Asked, Fault> {
    let unread = replicas.iter().filter(|&replica| step.sights.borrow()[replica].note.is_none());
    unread.map(|replica| Ok((replica, ask_one(step, replica)?))).collect::<Result<_, _>>().map(Asked)
}

fn ask_one(step: &Step, replica: Replica) -> Result<Ticket, Fault> {
    place(step, replica).map(|(lease, address)| lease.reader().read(address, 8, Flush::Yes))
}

impl Asked {
    pub async fn hear(self, step: &Step) -> Result<(), Fault> {
        for (replica, ticket) in self.0 {
            let note = CommitNote(step.word(replica, ticket).await?);
            step.sights.borrow_mut()[replica].note = Some(note);
        }
        Ok(())
    }
}

pub(crate) async fn read(step: &Step, replicas: ReplicaSet) -> Result<(), Fault> {
    ask(step, replicas)?.hear(step).await
}

/// What the notes say that the step has read.
pub(crate) fn seen(step: &Step) -> Notes {
    let sights = step.sights.borrow();
    let notes = Replica::ALL.into_iter().filter_map(|replica| Some((replica, sights[replica].note?)));
    step.judge(|heard| CommitNote::decode_all(step.geometry(), step.bucket, heard, notes))
}

pub(crate) fn rank_in(step: &Step, note: CommitNote, near: Rank) -> Option<Rank> {
    note.rank(step.geometry(), step.bucket, step.group().generation(), near)
}

/// Whether the primary of the state at `rank` has its note. It looks only if a follower is out.
pub async fn is_noted(step: &Step, rank: Rank) -> bool {
    let is_one_out = !step.usable().includes(step.group().following(rank.view));
    is_one_out && has_note(step, rank).await
}

/// The same, whoever is out.
pub(crate) async fn has_note(step: &Step, rank: Rank) -> bool {
    let primary = step.group().primary(rank.view);
    let Some(Ok(ticket)) = step.willing().contains(primary).then(|| ask_one(step, primary)) else {
        return false;
    };
    Asked(vec![(primary, ticket)]).hear(step).await.is_ok()
        && step.sights.borrow()[primary].note == Some(CommitNote::of(step.geometry(), step.bucket, rank))
}

/// The word also serves for a [location hint](crate::location_hint), which is of no use while a replica lacks the state.
pub(crate) fn place(step: &Step, replica: Replica) -> Result<(&Lease, u64), Fault> {
    let (lease, site) = (&step.route(replica)?.lease, step.partition().site(replica).ok_or(Fault::Silent)?);
    Ok((lease, lease.plan.location_hint(site.array, step.bucket.index)))
}
