//! Putting back the copies of [commit notes](protocol::note) that a box's restart has wiped from its scratch space.
//!
//! Only the secured seq is needed. The other words settle races, and a restart has ended every race with its generation.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use fabric::Flush;
use futures::{StreamExt, TryStreamExt, stream};
use layout::{Bucket, CommitNote, NOTE_BYTES, PartitionId, Scratch};
use protocol::{Heard, Note, Replica, ReplicaSet};

use crate::agreement::commit_note;
use crate::node::Node;
use crate::node::lease::Lease;
use crate::retry::{Error, Retry};
use crate::step::note_word::{self, Reads};
use crate::step::{Fault, Step};

/// Few enough that a disk which has to fetch them all holds up no step.
const NOTES_PER_READ: u32 = 512;
const READS_IN_FLIGHT_MAX: usize = 8;

/// Does so on the box of `lease`, unless that has been done. `limit` is the time for each run of buckets.
pub async fn refill_notes(node: &Rc<Node>, lease: &Rc<Lease>, limit: Duration) -> Result<(), Error> {
    let (map, flag) = (node.map(), Scratch::of(lease.link.greeting()).notes_refilled);
    if lease.link.read(flag, 8, Flush::No).word().await.map_err(|_| Error::Unavailable)? == 0 {
        let runs = map.replicas_on(lease.box_id).flat_map(|(partition, replica, _)| {
            node.geometry
                .runs(0..map.buckets(partition), NOTES_PER_READ)
                .map(move |run| ((partition, replica), run))
        });
        let refills = stream::iter(runs).map(|(site, run)| refill_run(node, lease, site, run, limit));
        refills.buffer_unordered(READS_IN_FLIGHT_MAX).try_collect::<()>().await?;
        // On this very connection, so the box has not restarted meanwhile.
        lease.link.write(flag, &1u64.to_le_bytes(), Flush::No).await.map_err(|_| Error::Unavailable)?;
    }
    lease.has_refilled_notes.set(true);
    Ok(())
}

async fn refill_run(
    node: &Rc<Node>,
    lease: &Lease,
    (partition, replica): (PartitionId, Replica),
    run: Range<u32>,
    limit: Duration,
) -> Result<(), Error> {
    let refill = async |step: &Step| {
        step.insist_on(replica.into());
        let (found, array) = note_word::place(step, replica)?;
        (found.box_id == lease.box_id).then_some(()).ok_or(Fault::Silent)?;
        let words = Reads::send(found, array, run.start, run.len()).hear(step, replica).await?;
        let due = (0..)
            .zip(words)
            .filter(|(_, it)| it.durable.0[2] != 0 && it.volatile.is_some_and(|it| it.0[2] == 0));
        let due = Vec::from_iter(due);
        if due.is_empty() {
            return Ok(());
        }
        let (slots, mut swaps) = (step.read_slots(replica.into(), run.len() as u32).await, Vec::new());
        for (offset, words) in due {
            let bucket = Bucket { partition, index: run.start + offset };
            let (_, slot) = slots.at(offset).next().ok_or(Fault::Silent)?;
            let held = match slot.summary(step.geometry(), bucket) {
                Some(summary) => summary.rank(),
                None => {
                    let look = step.beside(bucket);
                    look.insist_on(replica.into());
                    look.ask(replica.into());
                    look.hear(replica.into()).await;
                    match look.summary(replica) {
                        Some(summary) => summary.rank(),
                        None if look.is_damaged(replica) => continue,
                        None => return Err(Fault::Silent),
                    }
                }
            };
            let secured_seq =
                words.durable.decode(step.geometry(), bucket, held.generation(), held).secured_seq;
            // A note that is ahead of its own slot may be one that a fork or a salvage is erasing.
            let note = Note { secured_seq: secured_seq.min(held.seq), ..Note::default() };
            let word = CommitNote::of(step.geometry(), bucket, note, held).0[2];
            let (_, address) = note_word::addresses(found, array, bucket.index);
            swaps.extend(address.map(|address| found.link.cas(address + 16, 0, word, Flush::No)));
        }
        for swap in swaps {
            step.answer(replica, &swap).await?;
        }
        Ok(())
    };
    Retry::mending(node, Bucket { partition, index: run.start }, limit).run(refill).await
}

/// Gives the restarted replicas among `pair` what only the third's `notes` say, for the buckets from the step's on.
pub async fn take_notes(step: &Step, pair: ReplicaSet, notes: &[u8]) -> Result<(), Fault> {
    let notes = Vec::from_iter(notes.chunks(NOTE_BYTES).map(CommitNote::from_bytes));
    if notes.iter().all(|note| *note == CommitNote::default()) {
        return Ok(());
    }
    step.insist_on(pair);
    let mut slots = step.read_slots(pair, notes.len() as u32).await;
    let has_all = slots.replicas() == pair && step.add_notes(&mut slots, notes.len() as u32).await;
    has_all.then_some(()).ok_or(Fault::Silent)?;
    let take = async |(offset, third): (u32, CommitNote)| {
        let bucket = Bucket { index: step.bucket.index + offset, ..step.bucket };
        let heard = slots.heard(step, offset).unwrap_or(Heard::new(step.era().group(bucket)));
        let near = heard.top().unwrap_or_default();
        let third = third.decode(step.geometry(), bucket, heard.group.generation(), near);
        let Some(lacking) = slots.notes(step, offset, &heard).lacking(third) else { return Ok(()) };
        let step = step.beside(bucket);
        step.insist_on(pair);
        commit_note::inherit(&step, pair.minus(heard.group.active()), near, lacking).await
    };
    stream::iter((0..).zip(notes)).map(take).buffer_unordered(READS_IN_FLIGHT_MAX).try_collect().await
}
