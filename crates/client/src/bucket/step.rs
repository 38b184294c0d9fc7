//! One attempt at an operation: its seats on the three replicas, and how long it waits for them.
//!
//! A step uses one map and only the leases held when it began. While it lives, its server acknowledges no
//! later epoch, so nothing that it has seen a pointer to is reused. It has a deadline and never waits for
//! space, or it would hold up the very sweep that it waits for.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Context, Poll};

use bytes::Bytes;
use fabric::{Ticket, Time};
use layout::{Blob, Bucket, Crowd, Entry, Geometry, Map, Replica, Slot, Status, Summary};
use smallvec::SmallVec;

use super::fetch::Record;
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

impl Fault {
    /// What to tell a caller whose time runs out while this is in its way.
    pub(super) fn obstacle(&self) -> crate::Error {
        match self {
            Fault::NoSpace { lease, demand, .. } if lease.is_dry(*demand) => crate::Error::Full,
            _ => crate::Error::Unavailable,
        }
    }
}

/// Where one replica's slot is.
#[derive(Clone)]
pub struct Seat {
    pub lease: Rc<Lease>,
    pub address: u64,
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
    pub(super) seats: [Option<Seat>; 3],
    /// Waits even for a suspect box.
    patient: bool,
    /// Replicas that this step has given up on, and those of them that it found damaged.
    pub(super) lost: [Cell<bool>; 3],
    pub(super) damaged: [Cell<bool>; 3],
    pub(super) sights: RefCell<[Sight; 3]>,
    pub(super) blobs: RefCell<SmallVec<[(Entry, Blob); 1]>>,
}

impl Step {
    /// A step on the replicas that vote: those that are active, under the boot that the map names.
    #[inline]
    pub(crate) fn begin(node: &Rc<Node>, bucket: Bucket, deadline: Time, left_out: [bool; 3]) -> Step {
        let mut step = Step {
            node: node.clone(),
            era: node.era(),
            bucket,
            deadline: node.begin_step(deadline),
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

    /// Whether the mender has all three replicas at hand, however few of them vote.
    pub(super) fn is_reseated_on_all(&self) -> bool {
        let connected =
            |seat: &Option<Seat>| seat.as_ref().is_some_and(|it| it.lease.link.broken().is_none());
        self.patient && self.seats.iter().all(connected) && !self.damaged.iter().any(Cell::get)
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
    pub(super) fn poll_answer(
        &self,
        replica: usize,
        ticket: &Ticket,
        context: &mut Context,
    ) -> Poll<Result<(), Fault>> {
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

    pub(super) async fn await_answer<'t>(
        &self,
        replica: usize,
        ticket: &'t Ticket,
    ) -> Result<&'t [u8], Fault> {
        poll_fn(|context| self.poll_answer(replica, ticket, context)).await?;
        ticket.peek().and_then(Result::ok).ok_or(Fault::Silent)
    }

    pub async fn answer(&self, replica: usize, ticket: Ticket) -> Result<Bytes, Fault> {
        let length = self.await_answer(replica, &ticket).await?.len();
        Ok(ticket.share(0..length))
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
}
