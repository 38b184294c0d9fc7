//! Reading the slots of a bucket: which replicas to ask, and what their answers say.

use std::future::poll_fn;
use std::ops::Range;
use std::rc::{Rc, Weak};
use std::task::{self, Poll};

use bytes::Bytes;
use fabric::Flush;
use futures::future::try_join_all;
use layout::{Array, Bucket, Head, SLOT_BYTES, Slot};
use protocol::{Answer, Heard, Notes, PerReplica, Remains, Replica, ReplicaSet};

use crate::agreement::commit_note;
use crate::node::Era;
use crate::node::lease::Lease;
use crate::step::note_word::{self, Reads};
use crate::step::{Fault, Step, Words};

/// The slots of a run of buckets, on each replica that answered.
#[derive(Default)]
pub struct Slots {
    bytes: PerReplica<Option<Bytes>>,
    /// Their commit notes, if those were read.
    notes: PerReplica<Option<Vec<Words>>>,
    /// That of the step which read them. What they point to stays only while it lasts.
    era: Weak<Era>,
}

impl Slots {
    pub fn replicas(&self) -> ReplicaSet {
        ReplicaSet::of(|replica| self.bytes[replica].is_some())
    }

    /// Those of the bucket that is `offset` places after the first.
    pub fn at(&self, offset: u32) -> impl Iterator<Item = (Replica, Slot)> + Clone {
        let start = offset as usize * SLOT_BYTES;
        let slot = move |replica| Some((replica, Slot::from_bytes(&self.bytes[replica].as_ref()?[start..])));
        Replica::ALL.into_iter().filter_map(slot)
    }

    /// What those slots say by themselves, given the step that read them. `None` if one has no summary.
    pub fn heard(&self, step: &Step, offset: u32) -> Option<Heard> {
        let bucket = Bucket { index: step.bucket.index + offset, ..step.bucket };
        let mut heard = Heard::new(step.era().group(bucket));
        for (replica, slot) in self.at(offset) {
            heard.answers[replica] = Answer::Sound(slot.summary(step.geometry(), bucket)?.vote);
        }
        Some(heard)
    }

    /// What the notes say of the bucket at `offset`, whose slots are `heard`.
    pub fn notes(&self, step: &Step, offset: u32, heard: &Heard) -> Notes {
        let bucket = Bucket { index: step.bucket.index + offset, ..step.bucket };
        note_word::decode_all(step.geometry(), bucket, heard, |replica| self.words(replica, offset))
    }

    fn words(&self, replica: Replica, offset: u32) -> Option<Words> {
        Some(self.notes[replica].as_ref()?[offset as usize])
    }
}

impl Step {
    /// Reads the slots of `count` buckets, from this step's on. It does not count as hearing any bucket.
    pub async fn read_slots(&self, replicas: ReplicaSet, count: u32) -> Slots {
        let read = |lease: &Lease, array, run: Range<u32>| {
            lease.link.read(lease.plan.slot(array, run.start), run.len() * SLOT_BYTES, Flush::Yes)
        };
        let mut bytes = PerReplica::default();
        for (replica, tickets) in self.ask_runs(replicas, count, read) {
            let runs = try_join_all(tickets.iter().map(|ticket| self.answer(replica, ticket))).await;
            bytes[replica] = runs.ok().map(|runs| runs.concat().into());
        }
        Slots { bytes, notes: PerReplica::default(), era: Rc::downgrade(self.era()) }
    }

    /// The same on each replica that is worth asking. If one is missing or moving, it reads their notes too, and then
    /// checks their boxes.
    pub async fn survey(&self, count: u32) -> Slots {
        let mut slots = self.read_slots(self.willing(), count).await;
        let old = slots.replicas().without(Replica::Incoming);
        if self.group().lacks_one_in(old) {
            let asked = self.ask_notes(slots.replicas(), count);
            let checks = self.begin_checks(self.group().pair_in(old)).unwrap_or_default();
            self.hear_notes(asked, &mut slots).await;
            // Without them each bucket takes a step of its own.
            let _ = checks.hear(self).await;
            let rests_on_medium = |replica| {
                slots.words(replica, count - 1).is_some_and(|it| it.volatile.is_none() || !it.is_refilled)
            };
            let slow = (self.group().members() & self.reachable()).minus(slots.replicas() | self.out());
            if !slow.is_empty() && old.iter().any(rests_on_medium) {
                // Each of those steps would wait for it.
                self.begin_waiting();
                self.insist_also_on(slow);
                let wait = slow.iter().map(|it| self.time_until_out(it)).min().unwrap_or_default();
                let late = self.context().host.timeout(wait, self.read_slots(slow, count)).await;
                slow.iter()
                    .for_each(|it| slots.bytes[it] = late.as_ref().and_then(|late| late.bytes[it].clone()));
            }
        }
        slots
    }

    /// Reads the notes of the `count` buckets whose `slots` the step has read. Returns whether each replica has answered.
    pub async fn add_notes(&self, slots: &mut Slots, count: u32) -> bool {
        self.hear_notes(self.ask_notes(slots.replicas(), count), slots).await;
        slots.replicas().iter().all(|replica| slots.notes[replica].is_some())
    }

    fn ask_notes(&self, replicas: ReplicaSet, count: u32) -> Vec<(Replica, Vec<Reads>)> {
        self.ask_runs(replicas, count, |lease, array, run| Reads::send(lease, array, run.start, run.len()))
    }

    async fn hear_notes(&self, asked: Vec<(Replica, Vec<Reads>)>, slots: &mut Slots) {
        for (replica, reads) in asked {
            let runs = try_join_all(reads.iter().map(|reads| reads.hear(self, replica))).await;
            slots.notes[replica] = runs.ok().map(|runs| runs.concat());
        }
    }

    /// Has `ask` send for each run among `count` buckets, on each of `replicas`.
    fn ask_runs<T>(
        &self,
        replicas: ReplicaSet,
        count: u32,
        ask: impl Fn(&Lease, Array, Range<u32>) -> T,
    ) -> Vec<(Replica, Vec<T>)> {
        let ask = |replica| {
            let (lease, array) = note_word::place(self, replica).ok()?;
            let runs = self.geometry().runs(self.bucket.index..self.bucket.index + count, count);
            Some((replica, runs.map(|run| ask(lease, array, run)).collect()))
        };
        replicas.iter().filter_map(ask).collect()
    }

    /// Takes the slots at `offset` for this bucket's answers, as if this step had asked for them. That saves a round trip.
    /// It does nothing if they are from another era, or one of them has no summary.
    pub fn recall(&self, slots: &Slots, offset: u32) {
        let is_current = slots.era.as_ptr() == Rc::as_ptr(self.era());
        for replica in Replica::ALL.into_iter().filter(|_| is_current) {
            slots.words(replica, offset).into_iter().for_each(|words| self.note_words(replica, words));
        }
        if is_current && !slots.at(offset).all(|(replica, slot)| self.see(replica, slot)) {
            slots.at(offset).for_each(|(replica, _)| self.forget(replica));
        }
    }

    /// Reads the slots of `replicas`, and flushes them: a head is evidence only once it is durable.
    #[inline]
    pub fn ask(&self, replicas: ReplicaSet) {
        for replica in replicas.iter().filter(|&replica| !self.is_damaged(replica)) {
            let sight = &mut self.sights.borrow_mut()[replica];
            if let (None, Ok(route)) = (&sight.slot_asked, self.route(replica)) {
                sight.slot_asked = Some(route.lease.reader().read(route.address, SLOT_BYTES, Flush::Yes));
            }
        }
    }

    /// The replicas that have been asked, and whose answer has not been taken in.
    #[inline]
    pub fn asked(&self) -> ReplicaSet {
        let sights = self.sights.borrow();
        ReplicaSet::of(|replica| sights[replica].slot_asked.is_some())
    }

    /// Takes in the first answer, or failure, among those of `replicas` that were asked. False if none was.
    pub async fn hear_one(&self, replicas: ReplicaSet) -> bool {
        let first = poll_fn(|task| {
            let mut waiting = Poll::Ready(None);
            let mut sights = self.sights.borrow_mut();
            for replica in replicas.iter() {
                let Some(ticket) = &sights[replica].slot_asked else { continue };
                if self.poll_answer(replica, ticket, task).is_ready() {
                    return Poll::Ready(sights[replica].slot_asked.take().map(|ticket| (replica, ticket)));
                }
                waiting = Poll::Pending;
            }
            waiting
        });
        let Some((replica, ticket)) = first.await else { return false };
        if let Some(Ok(bytes)) = ticket.peek()
            && !self.see(replica, Slot::from_bytes(bytes))
        {
            // Without a summary the record must tell. If it cannot, the replica is damaged or stays unheard.
            let _ = Box::pin(self.record(replica, false)).await;
        }
        if self.has_bare_fold.get() {
            self.judge_folds();
        }
        true
    }

    /// The replicas that were heard with no key.
    pub(crate) fn without_keys(&self) -> ReplicaSet {
        ReplicaSet::of(|replica| self.summary(replica).is_some_and(|it| it.subject.is_none()))
    }

    /// Counts as damaged each folded head that only its own short hash backs, and that the others' answers disown.
    fn judge_folds(&self) {
        for replica in self.judge(Heard::sound).iter() {
            let slot = self.slot(replica);
            if Head::is_folded(slot.head)
                && slot.summary(self.geometry(), self.bucket).is_none()
                && self.judge(|heard| heard.disowns_fold(replica, self.without_keys()))
            {
                self.report_damage(replica);
                self.note_damage(replica, Answer::Damaged(Remains::Nothing));
            }
        }
    }

    /// Takes in every answer of those of `replicas` that were asked.
    pub async fn hear(&self, replicas: ReplicaSet) {
        while self.hear_one(replicas).await {}
    }

    /// Asks every replica that is worth asking, and waits for each.
    pub async fn hear_all(&self) {
        self.ask(self.willing());
        self.hear(ReplicaSet::ALL).await;
    }

    /// Takes in the answers that have come already.
    pub(crate) async fn hear_arrived(&self) {
        let has_come =
            |replica| self.sights.borrow()[replica].slot_asked.as_ref().is_some_and(|it| it.peek().is_some());
        self.hear(ReplicaSet::of(has_come)).await;
    }

    /// Takes in a slot that was read, and flushed, in this step's era. Returns whether it told enough by itself.
    #[inline]
    pub fn see(&self, replica: Replica, slot: Slot) -> bool {
        if self.is_damaged(replica) {
            return true;
        }
        let mut sights = self.sights.borrow_mut();
        let sight = &mut sights[replica];
        let is_known = std::mem::replace(&mut sight.slot, slot).head == slot.head && sight.summary.is_some();
        if is_known {
            return true;
        }
        sight.record = None;
        sight.record_asked = None;
        drop(sights);
        let summary = slot.summary(self.geometry(), self.bucket);
        self.note_summary(replica, summary);
        summary.is_some()
    }

    /// Hears a quorum, and every other replica whose box is prompt. A slot may have gone back on one box, and if
    /// another lags, only the third has the latest state. So without the third it also [heeds the notes](protocol::evidence).
    pub async fn hear_quorum(&self) -> Result<(), Fault> {
        let group = self.group();
        let willing = self.willing();
        let is_pair = group.lacks_one_in(willing);
        // They travel with the slots, and ahead of them, so that they are no newer.
        let notes = if is_pair { commit_note::ask(self, willing)? } else { Default::default() };
        self.ask(willing.minus(self.judge(Heard::sound)));
        let checks = if is_pair { self.begin_checks(group.pair_in(willing))? } else { Default::default() };
        loop {
            let sound = self.judge(Heard::sound);
            if group.is_quorum(sound) {
                break;
            }
            if !group.is_quorum(sound | self.asked()) {
                self.ask(self.willing().minus(sound));
            }
            if !group.is_quorum(sound | self.asked()) {
                return Err(if self.judge(Heard::damaged).is_empty() {
                    Fault::Silent
                } else {
                    Fault::Damaged
                });
            }
            // When every answer is needed, waiting for one at a time saves wake-ups.
            let asked = self.asked();
            let is_needed = |&replica: &Replica| !group.is_quorum((sound | asked).without(replica));
            let needed = asked.minus(sound).iter().find(is_needed);
            if !self.hear_one(needed.map_or(asked, ReplicaSet::from)).await {
                return Err(Fault::Silent);
            }
        }
        poll_fn(|task| self.poll_prompt(task)).await;
        self.hear_arrived().await;
        // A box that has only revoked a lease is up. To wait for it here would keep the era, and so hold up grace.
        let unheard = group.members().minus(self.judge(Heard::sound));
        let mut sites = unheard.iter().filter_map(|replica| self.partition().site(replica));
        if self.awaits_leases && sites.any(|site| self.node.expects_lease(self.era(), site.box_id)) {
            return Err(Fault::Revoked);
        }
        if self.lack(None).is_some() { Box::pin(self.heed_notes((notes, checks))).await } else { Ok(()) }
    }

    /// Ready once each unheard replica that was asked has answered, or its box is suspect and later than the others.
    fn poll_prompt(&self, task: &mut task::Context) -> Poll<()> {
        let sights = self.sights.borrow();
        let is_awaited = |replica: Replica| {
            let is_prompt =
                self.route(replica).is_ok_and(|route| route.lease.is_prompt() || self.are_equally_late());
            let ticket = sights[replica].slot_asked.as_ref().filter(|_| is_prompt);
            ticket.is_some_and(|ticket| self.poll_answer(replica, ticket, task).is_pending())
        };
        let mut unheard = ReplicaSet::ALL.minus(self.judge(Heard::sound)).iter();
        if unheard.any(is_awaited) { Poll::Pending } else { Poll::Ready(()) }
    }
}
