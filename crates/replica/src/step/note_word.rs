//! Reading, changing and erasing the words that hold a bucket's [commit notes](protocol::note).

use fabric::{Flush, Ticket};
use futures::future::join_all;
use layout::{Array, Bucket, CommitNote, Geometry, NOTE_BYTES};
use protocol::{Copies, Fork, Generation, Heard, Note, Notes, Objection, Rank, Replica, ReplicaSet};
use smallvec::SmallVec;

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
        let refilled = lease.scratch.notes_refilled;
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

    /// The words of the bucket that is `offset` places after the first, if all [tickets](Reads::tickets) have their answers.
    pub fn words_at(&self, lease: &Lease, offset: usize) -> Option<Words> {
        let is_refilled = match &self.is_refilled {
            Some(ticket) => ticket.peek()?.ok()? != [0; 8],
            None => true,
        };
        lease.has_refilled_notes.update(|known| known || is_refilled);
        let copy = |ticket: &Ticket| {
            Some(CommitNote::from_bytes(ticket.peek()?.ok()?.chunks(NOTE_BYTES).nth(offset)?))
        };
        let volatile = match &self.volatile {
            Some(ticket) => Some(copy(ticket)?),
            None => None,
        };
        Some(Words { durable: copy(&self.durable)?, volatile, is_refilled })
    }

    /// The same for each bucket.
    pub fn words(&self, lease: &Lease) -> Option<Vec<Words>> {
        let count = self.durable.peek()?.ok()?.len() / NOTE_BYTES;
        (0..count).map(|offset| self.words_at(lease, offset)).collect()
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
    decode_near(geometry, bucket, heard.group.generation(), heard.top().unwrap_or_default(), words)
}

/// The same beside the state at `near`.
pub(crate) fn decode_near(
    geometry: &Geometry,
    bucket: Bucket,
    generation: Generation,
    near: Rank,
    words: impl Fn(Replica) -> Option<Words>,
) -> Notes {
    let mut decode = decoder(geometry, bucket, generation, near);
    Replica::ALL.into_iter().filter_map(|replica| Some((replica, words(replica)?.map(&mut decode)))).collect()
}

/// All copies of a bucket's notes are nearly always alike, and then it decodes only one.
pub(super) fn decoder(
    geometry: &Geometry,
    bucket: Bucket,
    generation: Generation,
    near: Rank,
) -> impl FnMut(CommitNote) -> Note {
    let mut last = <(CommitNote, Note)>::default();
    move |copy| {
        if last.0 != copy {
            last = (copy, copy.decode(geometry, bucket, generation, near));
        }
        last.1
    }
}

/// What each copy of a note says, and what it is to say.
pub(crate) type Changes = SmallVec<[(Note, Note); 2]>;

/// What `rule` makes of both copies. `None` if they are as it wants.
pub(crate) fn changes(
    copies: Copies,
    rule: impl Fn(Note) -> Result<Note, Objection>,
) -> Result<Option<Changes>, Objection> {
    let mut changes = Changes::new();
    for old in copies.each() {
        changes.push((old, rule(old)?));
    }
    Ok(changes.iter().any(|(old, new)| old != new).then_some(changes))
}

/// The CASes that change one replica's note.
pub(crate) struct Changing {
    old: Words,
    /// Which copy, which of its words, and what that is to be.
    sent: SmallVec<[(u8, u8, u64, Ticket); 6]>,
}

impl Changing {
    /// Sends a CAS for each word that differs. The `old` words say the first of each of the `changes`, beside the state at `near`.
    pub fn send(
        (lease, array): (&Lease, Array),
        bucket: Bucket,
        old: Words,
        changes: &Changes,
        near: Rank,
    ) -> Changing {
        let (mut sent, mut last) = (SmallVec::new(), <(Note, CommitNote)>::default());
        for (copy, ((address, old, flush), &(before, after))) in
            (0..).zip(old.each(lease, array, bucket.index).zip(changes))
        {
            if last.0 != after {
                last = (after, CommitNote::of(&lease.plan.geometry, bucket, after, near));
            }
            for word in (0..3).filter(|&word| before.changes(after)[word]) {
                let new = last.1.0[word];
                let cas = lease.link.cas(address + word as u64 * 8, old.0[word], new, flush);
                sent.push((copy, word as u8, new, cas));
            }
        }
        Changing { old, sent }
    }

    /// The CAS whose answer comes last.
    pub fn last(&self) -> Option<&Ticket> {
        self.sent.last().map(|(.., cas)| cas)
    }

    /// What the words now are, and whether every CAS has won, if all have their answers.
    pub fn outcome(&self) -> Option<(Words, bool)> {
        let (mut words, mut has_won) = (self.old, true);
        for (copy, word, new, cas) in &self.sent {
            let found = layout::words(cas.peek()?.ok()?).next()?;
            let held = if *copy == 0 { &mut words.durable } else { words.volatile.get_or_insert_default() };
            let held = &mut held.0[usize::from(*word)];
            has_won &= found == *held;
            *held = if found == *held { *new } else { found };
        }
        Some((words, has_won))
    }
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
    (plan.note(array, index), lease.scratch.note(&plan.geometry, array, index))
}

pub(crate) fn place(step: &Step, replica: Replica) -> Result<(&Lease, Array), Fault> {
    let (lease, site) = (&step.route(replica)?.lease, step.partition().site(replica).ok_or(Fault::Silent)?);
    Ok((lease, site.array))
}
