//! The usual call, without the books of a [`Step`](crate::Step): three active replicas whose boxes are prompt, and sound slots.
//!
//! It asks [`Heard`] what to do, as a step does. But it judges no damage, does without no replica and waits for no space.
//! Whatever else it meets makes it return `None`, and a step goes on from what it has seen.
//!
//! Like a step it stays in one era, so nothing that it has seen a head point to is reused.

mod sequel;
mod write;

use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;

use fabric::{Flush, Link, Ticket, Time};
use layout::{Bucket, Extent, Geometry, Head, Header, Parsed, SLOT_BYTES, Slot, Summary};
use protocol::{Answer, Group, Heard, Replica};

pub use self::sequel::Sequel;
pub use self::write::{FlatWrite, Raced};
use super::{Asker, Committed, known_committed};
use crate::node::lease::Lease;
use crate::node::{Era, Node};
use crate::step::cut;

/// A get leaves a write that is under way to a step once it has looked this often,
const LOOKS_MAX: usize = 6;
/// or once this many looks in a row have shown no progress.
const IDLE_LOOKS_MAX: usize = 2;
/// A call waits for another's write only while it would have this long left, to finish that write itself.
const ROUND_TRIPS_KEPT: u32 = 48;

/// One call's way to the three replicas of its bucket.
pub struct Flat<'a> {
    node: &'a Rc<Node>,
    era: &'a Rc<Era>,
    bucket: Bucket,
    group: Group,
    deadline: Time,
    sites: [Site<'a>; 3],
    slots: Option<[Slot; 3]>,
    /// The slots have been read during the call.
    has_looked: bool,
}

#[derive(Clone, Copy)]
struct Site<'a> {
    lease: &'a Rc<Lease>,
    /// That of the bucket's slot.
    address: u64,
}

/// A state that a get may answer from.
pub struct Latest {
    pub committed: Committed,
    /// The replica to read it from.
    pub holder: Replica,
    pub summary: Summary,
    /// All three replicas had it at the first look.
    pub is_at_rest: bool,
}

impl<'a> Flat<'a> {
    /// `None` unless each replica is half of a quorum by itself, and its box is prompt.
    #[inline]
    pub fn begin(node: &'a Rc<Node>, era: &'a Rc<Era>, bucket: Bucket, deadline: Time) -> Option<Flat<'a>> {
        let (group, partition) = (era.group(bucket), era.map.partition(bucket.partition));
        group.is_whole().then_some(())?;
        let site = |replica| {
            let site = partition.site(replica)?;
            let lease = era.lease(site.box_id).filter(|lease| lease.is_prompt())?;
            Some(Site { lease, address: lease.plan.slot(site.array, bucket.index) })
        };
        let sites = [site(Replica::A)?, site(Replica::B)?, site(Replica::C)?];
        Some(Flat {
            node,
            era,
            bucket,
            group,
            deadline: node.begin_step(deadline),
            sites,
            slots: None,
            has_looked: false,
        })
    }

    #[inline]
    pub fn lease(&self, replica: Replica) -> &'a Rc<Lease> {
        self.sites[replica as usize].lease
    }

    /// The slots as they were last read, once all three have been.
    #[inline]
    pub fn slots(&self) -> Option<&[Slot; 3]> {
        self.slots.as_ref()
    }

    /// Takes slots that were read earlier in this era. They are good for a swap, and tell nothing of the present.
    #[inline]
    pub fn recall(&mut self, slots: [Slot; 3]) {
        (self.slots, self.has_looked) = (Some(slots), false);
    }

    /// Whether the slots have been read during the call.
    #[inline]
    pub fn has_looked(&self) -> bool {
        self.has_looked
    }

    #[inline]
    fn geometry(&self) -> &'a Geometry {
        &self.node.geometry
    }

    /// Waits for a verb that was sent to `replica`, unless its box turns suspect or the time is up.
    #[inline]
    pub fn answer<'t>(
        &self,
        replica: Replica,
        ticket: &'t Ticket,
    ) -> impl Future<Output = Option<&'t [u8]>> + use<'a, 't> {
        let (lease, deadline) = (self.lease(replica), self.deadline);
        poll_fn(move |task| match ticket.peek() {
            None if lease.lateness().is_none() && lease.context.tick_at.get() < deadline => {
                lease.nudge_by(deadline);
                ticket.subscribe(task.waker());
                Poll::Pending
            }
            answer => Poll::Ready(answer.and_then(Result::ok)),
        })
    }

    /// Reads all three slots. `read` sends one such verb, which must flush: a head is evidence only once it is durable.
    #[inline]
    pub async fn look(&mut self, read: impl Fn(&Link, u64, usize, Flush) -> Ticket) -> Option<()> {
        let ask = |Site { lease, address }: Site| read(lease.reader(), address, SLOT_BYTES, Flush::Yes);
        let asked = [ask(self.sites[0]), ask(self.sites[1]), ask(self.sites[2])];
        // The last to be asked is likely the last to answer, and then one wake-up is enough.
        for replica in Replica::POSITIONS.into_iter().rev() {
            self.answer(replica, &asked[replica as usize]).await?;
        }
        let slot = |index: usize| Some(Slot::from_bytes(asked[index].peek()?.ok()?));
        (self.slots, self.has_looked) = (Some([slot(0)?, slot(1)?, slot(2)?]), true);
        Some(())
    }

    /// What the slots say. `None` unless each has a summary.
    #[inline]
    fn heard(&self) -> Option<(Heard, [Summary; 3])> {
        let slots = self.slots.as_ref()?;
        let summary = |index: usize| slots[index].summary(self.geometry(), self.bucket);
        let (summaries, mut heard) = ([summary(0)?, summary(1)?, summary(2)?], Heard::new(self.group));
        for replica in Replica::POSITIONS {
            heard.answers[replica] = Answer::Sound(summaries[replica as usize].vote);
        }
        Some((heard, summaries))
    }

    /// Whether to look again may help, for the slots show a view that goes on.
    pub fn goes_on(&self) -> bool {
        self.heard().is_some_and(|(heard, _)| heard.under_way().is_some()) && self.has_time_to_spare()
    }

    fn has_time_to_spare(&self) -> bool {
        let context = &self.node.context;
        context.tick_at.get() + context.round_trip.get() * ROUND_TRIPS_KEPT < self.deadline
    }

    /// The heads in the slots, to tell whether anything has happened between two looks.
    #[inline]
    pub fn heads(&self) -> Option<[u64; 3]> {
        self.slots.as_ref().map(|[a, b, c]| [a.head, b.head, c.head])
    }

    /// A state that is no older than any that was answered from when the call began. If a write is under way, a get
    /// that `watches` looks again until its author has made the copies.
    #[inline]
    pub async fn read(
        &mut self,
        read: impl Fn(&Link, u64, usize, Flush) -> Ticket + Copy,
        watches: bool,
    ) -> Option<Latest> {
        self.look(read).await?;
        let floor = {
            let (heard, summaries) = self.heard()?;
            let known = known_committed(self.era, self.bucket, &heard, Default::default, Asker::Call);
            if let Some((committed, holder)) = known {
                let (summary, is_at_rest) = (summaries[holder as usize], heard.at_rest().is_some());
                return Some(Latest { committed, holder, summary, is_at_rest });
            }
            heard.under_way().filter(|_| watches && !cut::is_announced(self.era, self.bucket))?
        };
        let mut idle_looks = 0;
        for _ in 1..LOOKS_MAX {
            self.has_time_to_spare().then_some(())?;
            let heads = self.heads();
            self.look(read).await?;
            let (heard, summaries) = self.heard()?;
            if let Some((rank, holder)) = heard.followed(floor) {
                let summary = summaries[holder as usize];
                return Some(Latest { committed: Committed(rank), holder, summary, is_at_rest: false });
            }
            idle_looks = if self.heads() == heads { idle_looks + 1 } else { 0 };
            (idle_looks < IDLE_LOOKS_MAX).then_some(())?;
        }
        None
    }

    /// Where the record is that a replica's head named. `None` for a folded head.
    #[inline]
    pub fn extent(&self, replica: Replica) -> Option<Extent> {
        match self.slots?[replica as usize].sound_head(self.geometry(), self.bucket)? {
            Head::Record { extent, .. } => self.lease(replica).plan.segment_of(extent).map(|_| extent),
            Head::Folded(_) => None,
        }
    }

    /// The header in the first `bytes` of that record. One that the slot disowns counts as damaged.
    #[inline]
    pub fn parse(&self, replica: Replica, bytes: &[u8]) -> Parsed {
        let Some(slot) = self.slots.as_ref().map(|slots| &slots[replica as usize]) else {
            return Parsed::Damaged;
        };
        let parsed = Header::parse(self.geometry(), self.bucket, slot.head, bytes);
        match &parsed {
            Parsed::Sound(header) if slot.disowns(self.geometry(), self.bucket, header) => Parsed::Damaged,
            _ => parsed,
        }
    }

    /// Begins a [check of the clock](crate::Step::check_clock) on a replica's box.
    #[inline]
    pub fn ask_clock(&self, replica: Replica) -> (Replica, Ticket) {
        (replica, self.lease(replica).ask_for_clocks())
    }

    /// Ends that check.
    pub async fn hear_clock(&self, (replica, ticket): (Replica, Ticket)) -> Option<()> {
        self.answer(replica, &ticket).await?;
        self.lease(replica).note_clocks(&ticket);
        Some(())
    }
}
