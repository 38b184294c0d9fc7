//! Reading the words that hold a bucket's [commit notes](protocol::note).

use fabric::{Flush, Ticket};
use layout::CommitNote;
use protocol::{Fork, Heard, Note, Notes, Rank, Replica, ReplicaSet};

use crate::lease::Lease;
use crate::step::{Fault, Step};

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

/// Reads a note again.
pub(crate) async fn refresh(step: &Step, replica: Replica) -> Result<(), Fault> {
    Asked(vec![(replica, ask_one(step, replica)?)]).hear(step).await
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

/// Erases each word that says more than the step's slots, and is only a [bare checksum](CommitNote::is_bare_checksum).
/// That is for the mender to find out, for it may take milliseconds.
pub async fn erase_false(step: &Step) -> Result<(), Fault> {
    let sound = step.judge(Heard::sound);
    read(step, sound).await?;
    let top = step.judge(Heard::top).unwrap_or_default();
    for replica in (seen(step).beyond(&step.heard()) & sound).iter() {
        let word = step.sights.borrow()[replica].note.ok_or(Fault::Silent)?;
        if word.is_bare_checksum(step.geometry(), step.bucket, top) {
            erase(step, replica).await?;
        }
    }
    Ok(())
}

/// Erases the notes of states that a [`Fork`] gives up. The step must not have heard anything yet.
pub async fn erase_given_up(step: &Step) -> Result<(), Fault> {
    if !Fork::is_under_way(&step.partition().membership) {
        return Ok(());
    }
    // They come first, so that none is newer than the slots.
    read(step, step.reachable()).await?;
    step.hear_all().await;
    if !step.judge(Heard::missing).without(Replica::Incoming).is_empty() {
        return if step.judge(Heard::damaged).is_empty() { Err(Fault::Silent) } else { Ok(()) };
    }
    for replica in seen(step).beyond(&step.heard()).iter() {
        erase(step, replica).await?;
    }
    Ok(())
}

/// Erases the word that the step has read, unless it has changed.
async fn erase(step: &Step, replica: Replica) -> Result<(), Fault> {
    let word = step.sights.borrow()[replica].note.ok_or(Fault::Silent)?;
    let (lease, address) = place(step, replica)?;
    step.word(replica, lease.link.cas(address, word.0, 0, Flush::Yes)).await?;
    refresh(step, replica).await
}

pub(crate) fn decode(step: &Step, word: CommitNote, near: Rank) -> Note {
    word.decode(step.geometry(), step.bucket, step.group().generation(), near)
}

/// The word also serves for a [location hint](crate::location_hint), which is of no use while a replica lacks the state.
pub(crate) fn place(step: &Step, replica: Replica) -> Result<(&Lease, u64), Fault> {
    let (lease, site) = (&step.route(replica)?.lease, step.partition().site(replica).ok_or(Fault::Silent)?);
    Ok((lease, lease.plan.location_hint(site.array, step.bucket.index)))
}
