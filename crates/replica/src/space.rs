//! The space that a lease holds, and how it gets more from the free list without asking meta.
//!
//! Space is allocated in the same breath as the swap that names it is queued. So once a segment's holes
//! are forgotten, the CAS that gives it back follows every swap that names it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use fabric::{Broken, Flush, Ticket, Time};
use layout::{Extent, Hole, Segment, Tier};

use crate::board;
use crate::heap::{Demand, Drought, Outlook, Taken};
use crate::lease::Lease;

/// A refill aims to last about this long, which bounds both the refills a second and the space held idle.
const REFILL_PERIOD: Duration = Duration::from_millis(8);
/// And at least this many round trips: a refill takes two or three, and what is left must outlast it.
const REFILL_ROUND_TRIPS: u32 = 16;
const TAKEN_AT_ONCE_MAX: usize = 32;

/// Space that later writes must leave for a copy that is yet to be made.
pub struct Earmark(Rc<Lease>, u64);

impl Drop for Earmark {
    fn drop(&mut self) {
        self.0.heap.borrow_mut().earmarked_bytes -= self.1;
    }
}

impl Lease {
    /// Sets space aside, or starts looking for it and returns `None`.
    pub(crate) fn earmark(self: &Rc<Lease>, demand: Demand) -> Option<Earmark> {
        if !self.heap.borrow().has_room(demand) {
            self.start_refill(demand);
            return None;
        }
        self.heap.borrow_mut().earmarked_bytes += demand.total_bytes;
        Some(Earmark(self.clone(), demand.total_bytes))
    }

    pub(crate) fn allocate(self: &Rc<Lease>, bytes: u32, tier: Tier) -> Option<Extent> {
        let mut heap = self.heap.borrow_mut();
        let address = heap.piles[..=tier as usize].iter_mut().find_map(|pile| {
            let hole @ (room, address) = *pile.holes.range((bytes, 0)..).next()?;
            pile.holes.remove(&hole);
            if room > bytes {
                pile.holes.insert((room - bytes, address + u64::from(bytes)));
            }
            Some(address)
        })?;
        heap.used_at = self.context.tick_at.get();
        heap.largest_recent_bytes = heap.largest_recent_bytes.max(bytes);
        heap.budget_bytes -= i64::from(bytes);
        if heap.budget_bytes < 0 && !heap.refilling {
            let ahead = Demand { largest_bytes: heap.largest_recent_bytes, total_bytes: 0, tier: Tier::Put };
            drop(heap);
            self.start_refill(ahead);
        }
        Some(Extent { address, bytes })
    }

    /// The free list has been searched in vain. Until then, a write is only waiting for the network.
    pub(crate) fn is_dry(&self, demand: Demand) -> bool {
        self.heap.borrow().drought(demand).is_some()
    }

    /// Waits, outside any step, until another attempt is worth making. False if the box has no such space.
    pub(crate) async fn await_space(self: &Rc<Lease>, demand: Demand, deadline: Time) -> bool {
        let was_dry = self.is_dry(demand);
        loop {
            let now = self.context.host.now();
            let drought = self.heap.borrow().drought(demand);
            if self.heap.borrow().has_room(demand) || self.link.broken().is_some() || now >= deadline {
                return true;
            }
            self.start_refill(demand);
            if !self.heap.borrow().refilling
                && drought.is_some_and(|it| it.outlasts(self.context.timing.space_patience))
            {
                return false;
            }
            self.nudge_by(deadline.min(now + self.context.timing.tick * 8));
            self.context
                .host
                .timeout((self.context.timing.tick * 16).min(deadline - now), self.refilled.next())
                .await;
            if self.lateness().is_some() || self.is_dry(demand) != was_dry {
                return true;
            }
        }
    }

    pub(crate) fn start_refill(self: &Rc<Lease>, demand: Demand) {
        let mut heap = self.heap.borrow_mut();
        let now = self.context.host.now();
        let rest = |it: Drought| {
            ((it.searched_at - it.since) / 8)
                .clamp(self.context.timing.tick * 4, self.context.timing.tick * 50)
        };
        if heap.refilling || heap.drought(demand).is_some_and(|it| now < it.searched_at + rest(it)) {
            return;
        }
        heap.refilling = true;
        let lease = self.clone();
        self.context.host.spawn(Box::pin(async move {
            // A broken link has ended the lease, and its segments with it.
            let _ = lease.refill(demand).await;
            lease.heap.borrow_mut().refilling = false;
            lease.refilled.raise();
        }));
    }

    async fn refill(&self, demand: Demand) -> Result<(), Broken> {
        let (target_bytes, stale) = self.retarget();
        self.give_back(Tier::Put, |refill| refill < stale);
        let needed = demand.total_bytes + self.heap.borrow().earmarked_bytes;
        for &tier in &Tier::ALL[..=demand.tier as usize] {
            // The reserves are taken only as far as they are needed.
            let wanted = if tier == Tier::Put { needed + target_bytes } else { needed };
            self.search(Demand { total_bytes: wanted, tier, ..demand }).await?;
        }
        {
            let mut heap = self.heap.borrow_mut();
            let now = self.context.host.now();
            let usable = heap.usable_bytes(demand.largest_bytes, demand.tier, u64::MAX);
            heap.budget_bytes = usable.saturating_sub(target_bytes / 2).max(usable / 2) as i64;
            heap.refilled_at = now;
            heap.used_at = now;
            if usable >= needed.max(1) {
                heap.piles[demand.tier as usize]
                    .drought
                    .take_if(|it| it.largest_bytes <= demand.largest_bytes);
                return Ok(());
            }
        }
        self.note_drought(demand).await
    }

    async fn note_drought(&self, demand: Demand) -> Result<(), Broken> {
        board::ask_for_sweep(&self.link);
        let outlook = Outlook::from_word(self.link.read(Outlook::ADDRESS, 8, Flush::No).word().await?);
        let mut heap = self.heap.borrow_mut();
        let now = self.context.host.now();
        let drought = &mut heap.piles[demand.tier as usize].drought;
        let new = Drought {
            largest_bytes: demand.largest_bytes,
            since: now,
            searched_at: now,
            outlook,
            hoped_at: now,
        };
        // Writes of different sizes share one drought, or each would wait out its own.
        let ongoing = drought.filter(|it| {
            it.largest_bytes <= demand.largest_bytes
                || now - it.searched_at < self.context.timing.space_patience / 8
        });
        let old = ongoing.unwrap_or(new);
        let largest_bytes = old.largest_bytes.min(new.largest_bytes);
        let hopeful = outlook.beat != old.outlook.beat && outlook.hole_bytes >= largest_bytes;
        let hoped_at = if hopeful { now } else { old.hoped_at };
        *drought = Some(Drought { largest_bytes, since: old.since, hoped_at, ..new });
        Ok(())
    }

    /// Fits the target to the rate of writing. Returns it, and the first refill whose segments are kept.
    fn retarget(&self) -> (u64, u64) {
        let period = REFILL_PERIOD.max(self.context.round_trip.get() * REFILL_ROUND_TRIPS);
        let mut heap = self.heap.borrow_mut();
        let target = match self.context.host.now().saturating_sub(heap.refilled_at) {
            lasted if lasted < period / 2 => heap.target_bytes * 2,
            lasted if lasted > period * 2 => heap.target_bytes / 2,
            _ => heap.target_bytes,
        };
        let least = u64::from(self.plan.geometry.segment_bytes / 4);
        heap.target_bytes = target.min(self.plan.capacity_bytes() / 1024).max(least);
        heap.largest_recent_bytes /= 2;
        heap.refills += 1;
        (heap.target_bytes, heap.refills.saturating_sub(2))
    }

    /// Takes segments of one tier until the demand is met or the whole table has been seen.
    async fn search(&self, demand: Demand) -> Result<(), Broken> {
        let lacking = || {
            let usable =
                self.heap.borrow().usable_bytes(demand.largest_bytes, demand.tier, demand.total_bytes);
            demand.total_bytes.saturating_sub(usable)
        };
        let segments = self.plan.segments;
        let mut first = (self.context.host.random() % u64::from(segments)) as u32;
        let mut unseen = segments;
        let mut window = 256;
        while unseen > 0 && lacking() > 0 {
            let count = window.min(unseen).min(segments - first);
            let table = self.link.read(self.plan.segment_word(first), count as usize * 8, Flush::No).await?;
            let mut offers: Vec<_> =
                (first..).zip(layout::words(&table)).filter(|&(_, word)| self.suits(word, demand)).collect();
            // The best offer comes last. A reserve keeps its large holes for those who need them.
            match demand.tier {
                Tier::Put => offers.sort_by_key(|&(_, word)| Segment::from_word(word).free_bytes()),
                _ => offers.sort_by_key(|&(_, word)| Reverse(Segment::from_word(word).largest_bytes())),
            }
            while !offers.is_empty() && lacking() > 0 {
                let mut lacking = lacking();
                let mut takings = Vec::new();
                while let Some((segment, word)) =
                    offers.pop_if(|_| lacking > 0 && takings.len() < TAKEN_AT_ONCE_MAX)
                {
                    lacking = lacking.saturating_sub(Segment::from_word(word).free_bytes());
                    takings.push((segment, word, self.take(segment, word)));
                }
                for (segment, word, (taken, list)) in takings {
                    if taken.word().await? == word {
                        self.hold(segment, Segment::from_word(word), &list.await?, demand.tier);
                    }
                }
            }
            first = (first + count) % segments;
            unseen -= count;
            window = (window * 4).min(16 << 10);
        }
        Ok(())
    }

    /// The CAS is flushed, or a power loss would offer the holes again with live records in them.
    fn take(&self, segment: u32, word: u64) -> (Ticket, Ticket) {
        let geometry = &self.plan.geometry;
        let whole = Segment::from_word(word).free_bytes() == u64::from(geometry.segment_bytes);
        let taken = self.link.cas(
            self.plan.segment_word(segment),
            word,
            Segment::Held(self.pass).to_word(),
            Flush::Yes,
        );
        (
            taken,
            self.link.read(
                self.plan.holes(segment),
                if whole { 0 } else { geometry.holes_bytes() },
                Flush::No,
            ),
        )
    }

    fn hold(&self, segment: u32, ready: Segment, list: &[u8], tier: Tier) {
        let Segment::Ready { nonce, .. } = ready else { unreachable!("only ready segments are taken") };
        let mut heap = self.heap.borrow_mut();
        let refill = heap.refills;
        let start = self.plan.segment_start(segment);
        let pile = &mut heap.piles[tier as usize];
        pile.segments.push(Taken { segment, nonce, refill });
        // A list that its word does not vouch for offers nothing. The next sweep writes a new one.
        let holes = ready.holes(&self.plan.geometry, segment, list).unwrap_or_default();
        pile.holes.extend(holes.iter().map(|hole| (hole.bytes, start + u64::from(hole.offset))));
    }

    /// Puts what is left of some segments back on the free list, so that nothing is lost while meta is down.
    fn give_back(&self, tier: Tier, stale: impl Fn(u64) -> bool) {
        let plan = &self.plan;
        let mut heap = self.heap.borrow_mut();
        let pile = &mut heap.piles[tier as usize];
        let leaving = pile.segments.extract_if(.., |taken| stale(taken.refill));
        let mut leaving: BTreeMap<_, _> = leaving.map(|taken| (taken.segment, (taken, Vec::new()))).collect();
        if leaving.is_empty() {
            return;
        }
        // Building a set from sorted holes is much quicker than removing from one.
        let stays = |&(bytes, address): &(u32, u64)| {
            let (segment, offset) =
                plan.segment_of(Extent { address, bytes }).expect("a hole is in a segment");
            leaving.get_mut(&segment).map(|(_, holes)| holes.push(Hole { offset, bytes })).is_none()
        };
        pile.holes = std::mem::take(&mut pile.holes).into_iter().filter(stays).collect();
        for (Taken { segment, nonce, refill }, mut holes) in leaving.into_values() {
            let (mut word, list) = Segment::offering(&plan.geometry, segment, tier, nonce, &mut holes);
            if word.free_bytes() < u64::from(plan.geometry.segment_bytes / 16) {
                word = Segment::Closed { nonce: self.pass.key.wrapping_add(refill) as u32 };
            } else {
                self.link.stage(plan.holes(segment), list.len(), |out| out.extend_from_slice(&list));
            }
            let held = Segment::Held(self.pass).to_word();
            heap.returns.push(self.link.cas(plan.segment_word(segment), held, word.to_word(), Flush::Yes));
        }
    }

    /// A segment that could not be given back has a damaged word. Only the end of the lease surely frees it.
    pub(crate) fn end_if_damaged(&self) {
        let held = Segment::Held(self.pass).to_word().to_le_bytes();
        let returns = &mut self.heap.borrow_mut().returns;
        for answered in returns.extract_if(.., |ticket| ticket.peek().is_some()) {
            if answered.peek().is_some_and(|found| found.is_ok_and(|found| found != held)) {
                self.link.close();
            }
        }
    }

    pub(crate) fn release_if_idle(&self, now: Time) {
        let heap = self.heap.borrow();
        if heap.refilling
            || heap.earmarked_bytes > 0
            || heap.piles.iter().all(|pile| pile.segments.is_empty())
        {
            return;
        }
        // Others may be waiting for the reserves, which are small.
        let idle = now.saturating_sub(heap.used_at);
        let held = now.saturating_sub(heap.refilled_at);
        drop(heap);
        // But a write needs room on three boxes at once, so each must keep it while the others are searched.
        if held < self.context.round_trip.get() * REFILL_ROUND_TRIPS {
            return;
        }
        if idle > self.context.timing.release_after {
            self.release();
        } else if held > self.context.timing.space_patience / 8 {
            Tier::ALL[1..].iter().for_each(|&reserve| self.give_back(reserve, |_| true));
        }
    }

    pub(crate) fn release(&self) {
        Tier::ALL.into_iter().for_each(|tier| self.give_back(tier, |_| true));
    }

    /// A damaged word is left for the sweep to see.
    fn suits(&self, word: u64, demand: Demand) -> bool {
        matches!(Segment::from_word(word), Segment::Ready { tier, largest_bytes, .. }
            if tier == demand.tier && largest_bytes >= demand.largest_bytes)
            && Segment::is_plausible(word, &self.plan.geometry, self.link.greeting().lease_slots)
    }
}
