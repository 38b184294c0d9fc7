//! One attempt at an operation: what it has seen of the three replicas, and how it sees more.
//!
//! A step uses one map and only the leases held when it began. While it lives, its server acknowledges no
//! later epoch, so nothing that it has seen a pointer to is reused. It has a deadline and never waits for
//! space, or it would hold up the very sweep that it waits for.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Context, Poll};

use bytes::Bytes;
use fabric::{Flush, Ticket, Time};
use layout::{Blob, Bucket, Crowd, Entry, Extent, Geometry, Head, Header, Map, Parsed, Replica, SLOT_BYTES};
use layout::{Scratch, Slot, Status, Summary};
use smallvec::SmallVec;

use super::quorum::{self, Heard};
use crate::lease::{Demand, Lease};
use crate::node::{Era, Node};

/// Why a step stopped short.
#[derive(Clone)]
pub enum Fault {
    /// A replica that was needed is gone, suspect, or did not answer by the deadline.
    Silent,
    Damaged,
    /// Somebody else changed the bucket first.
    Raced,
    NoSpace {
        replica: usize,
        lease: Rc<Lease>,
        demand: Demand,
    },
}

/// Where one replica's slot is.
#[derive(Clone)]
pub struct Seat {
    pub lease: Rc<Lease>,
    pub address: u64,
}

/// A record's header, and whatever was read along with it.
#[derive(Default)]
pub struct Record {
    pub header: Header,
    pub(super) address: u64,
    pub(super) bytes: Bytes,
}

#[derive(Default)]
pub(super) struct Sight {
    pub slot: Slot,
    /// `None` until the replica has been heard.
    pub summary: Option<Summary>,
    pub record: Option<Rc<Record>>,
    pub slot_asked: Option<Ticket>,
    pub record_asked: Option<Ticket>,
}

pub struct Step {
    pub(super) node: Rc<Node>,
    pub(super) era: Rc<Era>,
    pub bucket: Bucket,
    deadline: Time,
    seats: [Option<Seat>; 3],
    /// Waits even for a suspect box.
    patient: bool,
    /// Replicas that this step has given up on, and those of them that it found damaged.
    lost: [Cell<bool>; 3],
    pub(super) damaged: [Cell<bool>; 3],
    pub(super) sights: RefCell<[Sight; 3]>,
    pub(super) blobs: RefCell<SmallVec<[(Entry, Blob); 1]>>,
}

impl Step {
    /// A step on the replicas that vote: those that are active, under the boot that the map names.
    #[inline]
    pub(crate) fn begin(node: &Rc<Node>, bucket: Bucket, deadline: Time, left_out: [bool; 3]) -> Step {
        node.note_busy();
        let limit = node.config.step_limit.max(node.round_trip.get() * 32);
        let mut step = Step {
            node: node.clone(),
            era: node.era(),
            bucket,
            deadline: deadline.min(node.pulse_at.get() + limit),
            seats: [None, None, None],
            patient: false,
            lost: Default::default(),
            damaged: Default::default(),
            sights: RefCell::default(),
            blobs: RefCell::default(),
        };
        for (index, replica) in step.era.map.partitions[bucket.partition as usize].iter().enumerate() {
            if replica.status == Status::Active && !left_out[index] {
                step.seats[index] = step.seat_of(replica);
            }
        }
        step
    }

    #[inline]
    fn seat_of(&self, replica: &Replica) -> Option<Seat> {
        let lease = self.era.lease(replica.box_id)?;
        Some(Seat { lease: lease.clone(), address: lease.plan.slot(replica.array, self.bucket.index) })
    }

    /// For the mender, which also works on replicas that do not vote, and needs all three.
    pub fn reseat(&mut self, replicas: &[Replica; 3]) {
        self.patient = true;
        self.seats = replicas.each_ref().map(|replica| self.seat_of(replica));
    }

    pub fn map(&self) -> &Map {
        &self.era.map
    }

    pub(super) fn geometry(&self) -> &Geometry {
        &self.node.geometry
    }

    #[inline]
    pub fn seat(&self, replica: usize) -> Result<&Seat, Fault> {
        let usable = |seat: &&Seat| !self.lost[replica].get() && seat.lease.link.broken().is_none();
        self.seats[replica].as_ref().filter(usable).ok_or(Fault::Silent)
    }

    /// The replica to do without: the latest of the suspects, provided that both others are there.
    #[inline]
    fn shunned(&self) -> Option<usize> {
        let lateness = |replica: usize| self.seats[replica].as_ref()?.lease.lateness();
        let latest = (0..3).filter_map(|replica| Some((lateness(replica)?, replica))).max()?;
        (!self.patient && (0..3).all(|replica| self.seat(replica).is_ok())).then_some(latest.1)
    }

    /// Whether a replica is worth sending to.
    #[inline]
    pub fn is_willing(&self, replica: usize) -> bool {
        self.seat(replica).is_ok() && self.shunned() != Some(replica)
    }

    /// Whether `ticket` has its answer. Giving up on it gives up on the replica for the rest of the step.
    #[inline]
    fn poll_answer(&self, replica: usize, ticket: &Ticket, context: &mut Context) -> Poll<Result<(), Fault>> {
        match (ticket.peek(), &self.seats[replica]) {
            (Some(Ok(_)), _) => return Poll::Ready(Ok(())),
            (None, Some(seat)) if self.is_willing(replica) && self.node.pulse_at.get() < self.deadline => {
                seat.lease.nudge_by(self.deadline);
                ticket.subscribe(context.waker());
                return Poll::Pending;
            }
            _ => self.lost[replica].set(true),
        }
        Poll::Ready(Err(Fault::Silent))
    }

    pub async fn answer(&self, replica: usize, ticket: Ticket) -> Result<Bytes, Fault> {
        poll_fn(|context| self.poll_answer(replica, &ticket, context)).await?;
        ticket.await.map_err(|_| Fault::Silent)
    }

    #[inline]
    pub fn heard(&self) -> Heard {
        self.sights.borrow().each_ref().map(|sight| sight.summary)
    }

    /// The slot as it was last read, sound or not.
    pub fn slot(&self, replica: usize) -> Slot {
        self.sights.borrow()[replica].slot
    }

    /// The crowd in the highest record at hand.
    pub(super) fn crowd(&self) -> Crowd {
        let sights = self.sights.borrow();
        let states = sights.iter().flat_map(|sight| &sight.record).map(|record| &record.header.state);
        states.max_by_key(|state| state.rank).map_or_else(Crowd::default, |state| state.crowd)
    }

    pub fn is_damaged(&self, replica: usize) -> bool {
        self.damaged[replica].get()
    }

    /// For the mender: lets the next swap replace whatever a damaged replica holds.
    pub fn disregard(&self, replica: usize) {
        let sight = &mut self.sights.borrow_mut()[replica];
        *sight = Sight { slot: sight.slot, ..Sight::default() };
        self.lost[replica].set(false);
        self.damaged[replica].set(false);
    }

    /// Reads the slots of `count` buckets, from this step's on.
    pub fn ask_slots(
        &self,
        replica: usize,
        count: u32,
    ) -> Result<impl Future<Output = Result<Vec<Slot>, Fault>>, Fault> {
        let seat = self.seat(replica)?;
        let ticket = seat.lease.link.read(seat.address, count as usize * SLOT_BYTES, Flush::Yes);
        Ok(async move {
            Ok(self.answer(replica, ticket).await?.chunks(SLOT_BYTES).map(Slot::from_bytes).collect())
        })
    }

    /// The highest state heard, and a replica that has it: if possible one whose record is at hand.
    #[inline]
    pub fn top(&self) -> Option<(usize, Summary)> {
        let sights = self.sights.borrow();
        let heard = (0..3).filter_map(|replica| Some((replica, sights[replica].summary?)));
        // The last criterion spreads the reading of records over the boxes.
        let merit = |&(replica, summary): &(usize, Summary)| {
            (
                summary.rank,
                !self.lost[replica].get(),
                sights[replica].record.is_some(),
                (replica + self.bucket.index as usize) % 3,
            )
        };
        heard.max_by_key(merit)
    }

    /// Reads a replica's slot, and flushes it: a head is evidence only once it is durable.
    #[inline]
    pub fn ask(&self, replica: usize) {
        let sight = &mut self.sights.borrow_mut()[replica];
        if let (None, Ok(seat)) = (&sight.slot_asked, self.seat(replica)) {
            sight.slot_asked = Some(seat.lease.link.read(seat.address, SLOT_BYTES, Flush::Yes));
        }
    }

    pub fn ask_willing(&self, replicas: impl IntoIterator<Item = usize>) {
        replicas
            .into_iter()
            .filter(|&replica| self.is_willing(replica))
            .for_each(|replica| self.ask(replica));
    }

    pub(super) fn is_asked(&self, replica: usize) -> bool {
        self.sights.borrow()[replica].slot_asked.is_some()
    }

    /// Takes in the first answer, or failure, among those of `replicas` that were asked. False if none was.
    pub(super) async fn hear_one(&self, replicas: &[usize]) -> bool {
        let first = poll_fn(|context| {
            let mut waiting = Poll::Ready(None);
            let mut sights = self.sights.borrow_mut();
            for &replica in replicas {
                let Some(ticket) = &sights[replica].slot_asked else { continue };
                if self.poll_answer(replica, ticket, context).is_ready() {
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
            // Without a hint the record must tell. If it cannot, the replica stays unheard.
            let _ = Box::pin(self.record(replica, false)).await;
        }
        true
    }

    pub async fn hear(&self, replicas: &[usize]) {
        while self.hear_one(replicas).await {}
    }

    /// Takes in the answers that have come already.
    pub(super) async fn hear_arrived(&self) {
        for replica in 0..3 {
            if self.sights.borrow()[replica].slot_asked.as_ref().is_some_and(|ticket| ticket.peek().is_some())
            {
                self.hear_one(&[replica]).await;
            }
        }
    }

    /// Returns whether the slot told enough by itself.
    #[inline]
    pub(super) fn see(&self, replica: usize, slot: Slot) -> bool {
        let sight = &mut self.sights.borrow_mut()[replica];
        if sight.slot.head != slot.head || sight.summary.is_none() {
            (sight.record, sight.record_asked) = (None, None);
            sight.summary = slot.summary(self.geometry(), self.bucket);
        }
        sight.slot = slot;
        sight.summary.is_some()
    }

    /// Hears two replicas, asking `count` at first and by preference the followers.
    pub async fn hear_quorum(&self, count: usize) -> Result<(), Fault> {
        let arbiter = quorum::arbiter(self.bucket, self.node.cache.view(self.bucket));
        let order = [(arbiter + 1) % 3, (arbiter + 2) % 3, arbiter];
        let mut count = count;
        loop {
            let heard = self.heard().map(|summary| summary.is_some());
            if heard.iter().filter(|&&heard| heard).count() >= 2 {
                return Ok(());
            }
            let mut engaged = (0..3).filter(|&replica| heard[replica] || self.is_asked(replica)).count();
            for replica in order {
                if engaged < count && !heard[replica] && !self.is_asked(replica) && self.is_willing(replica) {
                    self.ask(replica);
                    engaged += 1;
                }
            }
            // When every answer is needed, waiting for one at a time saves wake-ups.
            let next = order.iter().position(|&replica| self.is_asked(replica)).unwrap_or(0);
            if engaged < 2 || !self.hear_one(if engaged == 2 { &order[next..=next] } else { &order }).await {
                return Err(if self.damaged.iter().any(Cell::get) { Fault::Damaged } else { Fault::Silent });
            }
            count = 2;
        }
    }

    /// The head last seen on a replica, if it is one.
    pub fn head(&self, replica: usize) -> Option<Head> {
        Head::from_word(self.slot(replica).head, self.geometry())
    }

    /// Starts reading the record that a replica's head names: all of it, or enough for most headers.
    /// Returns its address.
    pub fn ask_record(&self, replica: usize, whole: bool) -> Option<u64> {
        let (Head::Record { extent, .. }, seat) = (self.head(replica)?, self.seat(replica).ok()?) else {
            return None;
        };
        let sight = &mut self.sights.borrow_mut()[replica];
        if sight.record.is_none()
            && sight.record_asked.is_none()
            && seat.lease.plan.segment_of(extent).is_some()
        {
            let length =
                if whole { extent.bytes as usize } else { Header::GUESS_BYTES.min(extent.bytes as usize) };
            sight.record_asked = Some(seat.lease.link.read(extent.address, length, Flush::No));
        }
        Some(extent.address)
    }

    /// The commonest read, without the bookkeeping: a value that is whole in the record that a replica's head
    /// names. `None` leaves everything else, damage included, to [`Step::record`], which reads no second time.
    pub(super) async fn inline_value(&self, replica: usize, key: &[u8]) -> Option<(Entry, Bytes)> {
        let head = self.slot(replica).head;
        let address = self.ask_record(replica, true)?;
        let ticket = self.sights.borrow()[replica].record_asked.clone()?;
        poll_fn(|context| self.poll_answer(replica, &ticket, context)).await.ok()?;
        let bytes = ticket.peek()?.ok()?;
        let Parsed::Sound(header) = Header::parse(self.geometry(), self.bucket, head, bytes) else {
            return None;
        };
        let entry = *header
            .state
            .entries
            .first()
            .filter(|first| header.state.parts(first.fingerprint).count() == 1)?;
        let blob = bytes.get(entry.address.checked_sub(address)? as usize..)?.get(..entry.blob_bytes())?;
        let value = blob.strip_prefix(key).filter(|value| entry.vouches_for(self.geometry(), value))?;
        // A copy, so that the caller does not keep a whole reply alive.
        Some((entry, Bytes::copy_from_slice(value)))
    }

    /// The record that a replica's head named when it was last seen.
    pub async fn record(&self, replica: usize, whole: bool) -> Result<Rc<Record>, Fault> {
        if let Some(record) = &self.sights.borrow()[replica].record {
            return Ok(record.clone());
        }
        let (word, seat) = (self.slot(replica).head, self.seat(replica)?);
        let record = match self.head(replica) {
            Some(Head::Folded(rank)) => Record { header: Header::folded(rank), ..Record::default() },
            Some(Head::Record { extent: Extent { address, bytes: room }, .. }) => {
                self.ask_record(replica, whole);
                let asked = self.sights.borrow()[replica].record_asked.clone();
                let mut bytes = self.answer(replica, asked.ok_or_else(|| self.damage(replica))?).await?;
                loop {
                    match Header::parse(self.geometry(), self.bucket, word, &bytes) {
                        Parsed::Sound(header) => break Record { header, address, bytes },
                        Parsed::Longer(length) if length <= room as usize => {
                            bytes = self
                                .answer(replica, seat.lease.link.read(address, length, Flush::No))
                                .await?;
                        }
                        _ => return Err(self.damage(replica)),
                    }
                }
            }
            None => return Err(self.damage(replica)),
        };
        let (record, sight) = (Rc::new(record), &mut self.sights.borrow_mut()[replica]);
        if sight.slot.head == word {
            (sight.summary, sight.record) = (Some(Summary::of(&record.header)), Some(record.clone()));
        }
        Ok(record)
    }

    /// A damaged head or header takes the replica out of this bucket's agreement until it is repaired.
    fn damage(&self, replica: usize) -> Fault {
        self.report_damage(replica);
        self.damaged[replica].set(true);
        self.lost[replica].set(true);
        Fault::Damaged
    }

    fn report_damage(&self, replica: usize) {
        self.node.stats().damage_found += 1;
        let Some(Seat { lease, address }) = &self.seats[replica] else { return };
        let word = address / SLOT_BYTES as u64 % Scratch::DAMAGE_WORDS as u64;
        let mailbox = Scratch::of(lease.link.greeting()).damage + word * 8;
        lease.link.write(mailbox, &(self.bucket.to_word() + 1).to_le_bytes(), Flush::No);
    }

    pub fn blob(&self, entry: &Entry) -> Option<Blob> {
        self.blobs.borrow().iter().find(|(held, _)| held.same_blob(entry)).map(|(_, blob)| blob.clone())
    }

    /// Reads and checks the blobs that a replica has for `entries`. `None` for each that is damaged or not there.
    pub async fn read_blobs(
        &self,
        replica: usize,
        entries: &[Entry],
        key: Option<&[u8]>,
    ) -> Result<SmallVec<[Option<Blob>; 1]>, Fault> {
        let record = self.record(replica, true).await?;
        let mut reads = SmallVec::<[_; 1]>::new();
        for entry in entries {
            let own = record.header.state.entries.iter().find(|own| own.same_blob(entry));
            let inline = own.and_then(|own| record.inline(own));
            let ticket = match (own, &inline) {
                (Some(own), None) => {
                    Some(self.seat(replica)?.lease.link.read(own.address, own.blob_bytes(), Flush::No))
                }
                _ => None,
            };
            reads.push((inline, ticket));
        }
        let mut blobs = SmallVec::new();
        for (entry, (mut bytes, ticket)) in entries.iter().zip(reads) {
            if let Some(ticket) = ticket {
                bytes = Some(self.answer(replica, ticket).await?);
            }
            let opened = bytes.map(|bytes| entry.open(self.geometry(), bytes, key));
            if let Some(None) = opened {
                self.report_damage(replica);
            }
            blobs.push(opened.flatten());
        }
        Ok(blobs)
    }

    /// Brings the blobs of `entries` into the step, each from whichever replica has it sound.
    pub async fn fetch(&self, source: usize, entries: &[Entry], key: Option<&[u8]>) -> Result<(), Fault> {
        let mut fault = Fault::Damaged;
        for replica in [source, (source + 1) % 3, (source + 2) % 3] {
            let lacking: SmallVec<[Entry; 1]> =
                entries.iter().filter(|entry| self.blob(entry).is_none()).copied().collect();
            if lacking.is_empty() {
                return Ok(());
            }
            if self.heard()[replica].is_none() {
                self.ask(replica);
                self.hear(&[replica]).await;
            }
            if self.heard()[replica].is_none() {
                continue;
            }
            match self.read_blobs(replica, &lacking, key).await {
                Ok(blobs) => self
                    .blobs
                    .borrow_mut()
                    .extend(lacking.into_iter().zip(blobs).filter_map(|(entry, blob)| Some((entry, blob?)))),
                Err(failed) => fault = failed,
            }
        }
        if entries.iter().all(|entry| self.blob(entry).is_some()) { Ok(()) } else { Err(fault) }
    }
}

impl Record {
    /// The blob of one of this record's entries, if it came with the header.
    #[inline]
    pub(super) fn inline(&self, entry: &Entry) -> Option<Bytes> {
        let start = usize::try_from(entry.address.checked_sub(self.address)?).ok()?;
        (start + entry.blob_bytes() <= self.bytes.len())
            .then(|| self.bytes.slice(start..start + entry.blob_bytes()))
    }
}
