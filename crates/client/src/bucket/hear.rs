//! Reading the slots of a bucket: which replicas to ask, and what their answers say of its state.

use std::cell::Cell;
use std::future::poll_fn;
use std::task::Poll;

use fabric::Flush;
use layout::{SLOT_BYTES, Slot, Summary};

use super::quorum::{self, Heard};
use super::step::{Fault, Step};

impl Step {
    #[inline]
    pub fn heard(&self) -> Heard {
        self.sights.borrow().each_ref().map(|sight| sight.summary)
    }

    /// The slot as it was last read, sound or not.
    pub fn slot(&self, replica: usize) -> Slot {
        self.sights.borrow()[replica].slot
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
        let arbiter = quorum::arbiter(self.bucket, self.node.cache.view(self.bucket).unwrap_or_default());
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
}
