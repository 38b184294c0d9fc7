//! Reading and erasing the words that hold a bucket's [commit notes](protocol::note).

use fabric::{Flush, Ticket};
use futures::future::join_all;
use layout::{Array, Bucket, CommitNote, Geometry, NOTE_BYTES, Scratch};
use protocol::{Copies, Fork, Heard, Notes, Rank, Replica, ReplicaSet};

use crate::node::lease::Lease;
use crate::step::{Fault, Step, Words};

/// A read of the notes of a [run](Geometry::runs) of buckets on one replica.
pub(crate) struct Reads {
    /// Left out once the box has said yes, for that lasts as long as the lease.
    is_refilled: Option<Ticket>,
    durable: Ticket,
    volatile: Option<Ticket>,
}

impl Reads {
    /// Like a head, a note counts once it is durable.
    pub fn send(lease: &Lease, array: Array, index: u32, count: usize) -> Reads {
        let (link, bytes) = (lease.reader(), count * NOTE_BYTES);
        let refilled = Scratch::of(link.greeting()).notes_refilled;
        let (durable, volatile) = addresses(lease, array, index);
        Reads {
            is_refilled: (!lease.has_refilled_notes.get()).then(|| link.read(refilled, 8, Flush::No)),
            durable: link.read(durable, bytes, Flush::Yes),
            volatile: volatile.map(|address| link.read(address, bytes, Flush::No)),
        }
    }

    pub fn tickets(&self) -> impl Iterator<Item = &Ticket> {
        self.is_refilled.iter().chain([&self.durable]).chain(&self.volatile)
    }

    /// Each bucket's words, if all [tickets](Reads::tickets) have their answers.
    pub fn words(&self, lease: &Lease) -> Option<Vec<Words>> {
        let is_refilled = match &self.is_refilled {
            Some(ticket) => ticket.peek()?.ok()? != [0; 8],
            None => true,
        };
        lease.has_refilled_notes.update(|known| known || is_refilled);
        let mut volatile = match &self.volatile {
            Some(ticket) => Some(ticket.peek()?.ok()?.chunks(NOTE_BYTES).map(CommitNote::from_bytes)),
            None => None,
        };
        let durable = self.durable.peek()?.ok()?.chunks(NOTE_BYTES).map(CommitNote::from_bytes);
        let words =
            |durable| Words { durable, volatile: volatile.as_mut().and_then(Iterator::next), is_refilled };
        Some(durable.map(words).collect())
    }

    pub async fn hear(&self, step: &Step, replica: Replica) -> Result<Vec<Words>, Fault> {
        for ticket in self.tickets() {
            step.answer(replica, ticket).await?;
        }
        self.words(&step.route(replica)?.lease).ok_or(Fault::Silent)
    }
}

/// Reads of the step's notes that are on their way.
#[derive(Default)]
pub(crate) struct Asked(Vec<(Replica, Reads)>);

/// Asks for those of the notes of `replicas` that the step has not read.
pub(crate) fn ask(step: &Step, replicas: ReplicaSet) -> Result<Asked, Fault> {
    let unread = replicas.iter().filter(|&replica| step.words(replica).is_none());
    unread.map(|replica| Ok((replica, ask_one(step, replica)?))).collect::<Result<_, _>>().map(Asked)
}

fn ask_one(step: &Step, replica: Replica) -> Result<Reads, Fault> {
    place(step, replica).map(|(lease, array)| Reads::send(lease, array, step.bucket.index, 1))
}

/// Reads a note again.
pub(crate) async fn refresh(step: &Step, replica: Replica) -> Result<(), Fault> {
    Asked(vec![(replica, ask_one(step, replica)?)]).hear(step).await
}

impl Asked {
    pub async fn hear(self, step: &Step) -> Result<(), Fault> {
        for (replica, reads) in self.0 {
            step.note_words(replica, reads.hear(step, replica).await?[0]);
        }
        Ok(())
    }
}

pub(crate) async fn read(step: &Step, replicas: ReplicaSet) -> Result<(), Fault> {
    ask(step, replicas)?.hear(step).await
}

/// Reads the notes beside slots that this step or an earlier one has found damaged. One whose box is out says nothing.
pub(crate) async fn read_beside_damage(step: &Step) -> Result<(), Fault> {
    let (context, damaged) = (step.context(), step.judge(Heard::damaged) | step.damaged_before);
    for replica in damaged.iter().filter(|&replica| step.words(replica).is_none()) {
        let site = step.partition().site(replica);
        let mut words = None;
        if let Some((lease, site)) = site.and_then(|site| Some((step.era().lease(site.box_id)?, site))) {
            step.begin_waiting();
            let reads = Reads::send(lease, site.array, step.bucket.index, 1);
            let (patience, left) = (step.time_to_wait_for(lease).max(context.patience()), step.time_left());
            let answered = context.host.timeout(patience.min(left), join_all(reads.tickets().cloned())).await;
            (answered.is_some() || patience <= left).then_some(()).ok_or(Fault::Silent)?;
            words = reads.words(lease).and_then(|mut words| words.pop());
        }
        step.note_words(replica, words.unwrap_or_default());
    }
    Ok(())
}

/// What some replicas' words say, beside the slots that were `heard`.
pub(crate) fn decode_all(
    geometry: &Geometry,
    bucket: Bucket,
    heard: &Heard,
    words: impl Fn(Replica) -> Option<Words>,
) -> Notes {
    let decode = |replica| {
        let near = || heard.top().unwrap_or_default();
        Some((replica, words(replica)?.decode(geometry, bucket, heard.group.generation(), near())))
    };
    Replica::ALL.into_iter().filter_map(decode).collect()
}

/// What the notes say that the step has read.
pub(crate) fn seen(step: &Step) -> Notes {
    step.judge(|heard| decode_all(step.geometry(), step.bucket, heard, |replica| step.words(replica)))
}

/// What one replica's note says, if the step has read it.
pub(crate) fn copies(step: &Step, replica: Replica, near: Rank) -> Option<Copies> {
    Some(step.words(replica)?.decode(step.geometry(), step.bucket, step.group().generation(), near))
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
    erase(step, seen(step).beyond(&step.heard())).await
}

/// Erases the words that the step has read on `replicas`, unless they have changed.
pub(crate) async fn erase(step: &Step, replicas: ReplicaSet) -> Result<(), Fault> {
    for replica in replicas.iter() {
        let (words, (lease, array)) = (step.words(replica).ok_or(Fault::Silent)?, place(step, replica)?);
        let mut swaps = Vec::new();
        for (address, copy, flush) in words.each(lease, array, step.bucket.index) {
            let written = (address..).step_by(8).zip(copy.0).filter(|&(_, word)| word != 0);
            swaps.extend(written.map(|(address, word)| lease.link.cas(address, word, 0, flush)));
        }
        for swap in swaps {
            step.answer(replica, &swap).await?;
        }
        refresh(step, replica).await?;
    }
    Ok(())
}

impl Words {
    /// Each copy with its address, and how a change of it must be flushed.
    pub(crate) fn each(
        &self,
        lease: &Lease,
        array: Array,
        index: u32,
    ) -> impl Iterator<Item = (u64, CommitNote, Flush)> + use<> {
        let (durable, volatile) = addresses(lease, array, index);
        let volatile = volatile.zip(self.volatile).map(|(address, copy)| (address, copy, Flush::No));
        [(durable, self.durable, Flush::Yes)].into_iter().chain(volatile)
    }
}

/// Those of a bucket's note on the medium, and of its copy in scratch.
pub(crate) fn addresses(lease: &Lease, array: Array, index: u32) -> (u64, Option<u64>) {
    let plan = &lease.plan;
    (plan.note(array, index), Scratch::of(lease.link.greeting()).note(&plan.geometry, array, index))
}

pub(crate) fn place(step: &Step, replica: Replica) -> Result<(&Lease, Array), Fault> {
    let (lease, site) = (&step.route(replica)?.lease, step.partition().site(replica).ok_or(Fault::Silent)?);
    Ok((lease, site.array))
}
