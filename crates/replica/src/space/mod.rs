//! The space that a lease holds, and how it gets more from the free list without asking meta.
//!
//! Space is allocated in the same breath as the swap that names it is queued. So once a segment's holes
//! are forgotten, the CAS that gives it back follows every swap that names it, behind a fence.

pub(crate) mod dispute;
pub(crate) mod drought;
pub(crate) mod pieces;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use fabric::wire::SCRATCH;
use fabric::{Broken, Flush, Ticket, Time};
use layout::{Extent, Hole, Scratch, Segment, Tier};

use crate::board;
use crate::node::heap::{Demand, Taken};
use crate::node::lease::Lease;
use crate::node::outlook::Outlook;

/// A refill aims to last about this long, which bounds both the refills a second and the space held idle.
const REFILL_PERIOD: Duration = Duration::from_millis(8);
/// And at least this many round trips: a refill takes two or three, and what is left must outlast it.
const REFILL_ROUND_TRIPS: u32 = 16;
/// A lease's stock is at most one of so many shares of its box.
const SCARCE_SHARES: u64 = 1024;
/// The same while the box has room to spare. A busy server far from a small box would use less up before its refill has come.
const AMPLE_SHARES: u64 = 128;
const TAKEN_AT_ONCE_MAX: usize = 32;
/// All servers think the same offer best, and only one gets it. After losing this often, any that is enough will do.
const RACES_FOR_THE_BEST: u32 = 1;
/// Until then, a search reads the table again after each race that it has lost.
const RACES_MAX: u32 = 8;

/// Space that later writes must leave for a copy that is yet to be made.
pub struct Earmark(Rc<Lease>, u64);

impl Drop for Earmark {
    fn drop(&mut self) {
        self.0.heap.borrow_mut().earmarked_bytes -= self.1;
    }
}

/// A segment that was on the free list when its word was read.
struct Offer {
    segment: u32,
    word: u64,
    tier: Tier,
    room_bytes: u64,
}

impl Lease {
    /// Sets space aside, or starts looking for it and returns `None`.
    pub(crate) fn earmark(self: &Rc<Lease>, demand: Demand) -> Option<Earmark> {
        if !self.heap.borrow().has_room(demand) {
            self.start_refill(demand);
            return None;
        }
        self.heap.borrow_mut().earmarked_bytes += demand.bytes;
        Some(Earmark(self.clone(), demand.bytes))
    }

    /// Accounts for a swap that has taken `bytes`, the largest item `largest_bytes`, and refills ahead of need.
    #[inline]
    pub(crate) fn note_use(self: &Rc<Lease>, bytes: u64, largest_bytes: u32) {
        let mut heap = self.heap.borrow_mut();
        heap.used_at = self.context.tick_at.get();
        heap.largest_recent_bytes = heap.largest_recent_bytes.max(largest_bytes);
        heap.budget_bytes -= bytes as i64;
        // Refills give old segments back. A slow writer must not keep one for good, since the index may need it.
        let is_due = heap.used_at.saturating_sub(heap.refilled_at) > self.context.timing.release_after / 2;
        if (heap.budget_bytes < 0 || is_due) && !heap.refilling {
            drop(heap);
            self.start_refill(Demand { bytes, tier: Tier::Put });
        }
    }

    pub(crate) fn start_refill(self: &Rc<Lease>, demand: Demand) {
        if self.heap.borrow().refilling || self.is_resting(demand) {
            return;
        }
        self.heap.borrow_mut().refilling = true;
        let lease = self.clone();
        self.context.host.spawn(Box::pin(async move {
            // A broken link has ended the lease, and its segments with it.
            let _ = lease.refill(demand).await;
            lease.heap.borrow_mut().refilling = false;
            if std::mem::take(&mut lease.heap.borrow_mut().is_refill_early) {
                lease.release_if_crowded();
            }
            lease.refilled.raise();
        }));
    }

    async fn refill(&self, demand: Demand) -> Result<(), Broken> {
        let (target_bytes, stale) = self.retarget();
        self.give_back(Tier::Put, |taken| taken.refill < stale);
        let tiers = &Tier::ALL[..=demand.tier as usize];
        self.give_back_reserves(&tiers[1..], self.context.host.now());
        let needed = Demand { bytes: demand.bytes + self.heap.borrow().earmarked_bytes, ..demand };
        let (looked_at, outlook) = (self.context.host.now(), self.link.read(Outlook::ADDRESS, 8, Flush::No));
        self.search(needed, needed.bytes + target_bytes).await?;
        let outlook = Outlook::from_word(outlook.word().await?);
        self.note_beat(outlook);
        if outlook.beat != 0 {
            self.used_bytes.set(self.plan.capacity_bytes().saturating_sub(outlook.unused_bytes));
        }

        let mut dry_tiers = Vec::new();
        {
            let heap = &mut *self.heap.borrow_mut();
            let stock_bytes = heap.stock_bytes();
            heap.budget_bytes = stock_bytes.saturating_sub(target_bytes / 2).max(stock_bytes / 2) as i64;
            (heap.granted_bytes, heap.refilled_at) = (heap.budget_bytes, self.context.host.now());
            (heap.used_at, heap.looked_at) = (heap.refilled_at, looked_at);
            for &tier in tiers {
                let room_bytes = heap.room_bytes(tier);
                if room_bytes < needed.bytes {
                    dry_tiers.push(tier);
                } else {
                    heap.piles[tier as usize].drought.take_if(|it| it.bytes <= room_bytes);
                }
            }
        }
        if !dry_tiers.is_empty() {
            // Gets must not wait, so for them it is enough that only the last reserve is left.
            if dry_tiers.contains(&demand.tier.min(Tier::Delete)) {
                if demand.tier > Tier::Put {
                    self.context.needy.update(|needy| needy.with(self.box_id));
                }
                board::insist_on_sweep(&self.link);
            } else {
                board::ask_for_sweep(&self.link);
            }
            self.note_drought(demand.bytes, &dry_tiers, outlook);
        }
        Ok(())
    }

    /// Fits the target to the rate of writing. Returns it, and the first refill whose segments are kept.
    fn retarget(&self) -> (u64, u64) {
        let period = REFILL_PERIOD.max(self.context.round_trip.get() * REFILL_ROUND_TRIPS);
        let mut heap = self.heap.borrow_mut();
        // Segments come whole, so a refill may have brought several times the target. What counts is how long the target lasts.
        let used_bytes = (heap.granted_bytes - heap.budget_bytes).max(1);
        let share = (heap.target_bytes as f64 / used_bytes as f64).min(1.0);
        let target = match self.context.host.now().saturating_sub(heap.refilled_at).mul_f64(share) {
            lasted if lasted < period / 2 => heap.target_bytes * 2,
            lasted if lasted > period * 2 => heap.target_bytes / 2,
            _ => heap.target_bytes,
        };
        let least = u64::from(self.plan.geometry.segment_bytes / 4);
        let capacity_bytes = self.plan.capacity_bytes();
        let is_ample = !heap.is_crowded && self.used_bytes.get() < capacity_bytes / 2;
        let most = capacity_bytes / if is_ample { AMPLE_SHARES } else { SCARCE_SHARES };
        heap.target_bytes = target.min(most).max(least);
        heap.largest_recent_bytes -= heap.largest_recent_bytes / 16;
        heap.refills += 1;
        (heap.target_bytes, heap.refills.saturating_sub(2))
    }

    /// Takes segments until `needed` is met and there is a stock of `wanted_bytes` for puts, or the whole table has
    /// been seen. The reserves are taken only as far as they are needed.
    async fn search(&self, needed: Demand, wanted_bytes: u64) -> Result<(), Broken> {
        let segments = self.plan.segments;
        let mut first = (self.context.host.random() % u64::from(segments)) as u32;
        let mut unseen = segments;
        let (mut seen, mut held) = (0, 0);
        let mut window = 256;
        let mut races = 0;
        let mut offers: Vec<Offer> = Vec::new();
        loop {
            let mut short_bytes = needed.bytes.saturating_sub(self.heap.borrow().room_bytes(needed.tier));
            let mut unstocked_bytes = wanted_bytes.saturating_sub(self.heap.borrow().stock_bytes());
            let offered_bytes = |offers: &[Offer], tier| {
                offers.iter().filter(|it| it.tier <= tier).map(|it| it.room_bytes).sum::<u64>()
            };
            while unseen > 0 && offered_bytes(&offers, Tier::Put) < unstocked_bytes {
                let count = window.min(unseen).min(segments - first);
                let table =
                    self.link.read(self.plan.segment_word(first), count as usize * 8, Flush::No).await?;
                for (segment, word) in (first..).zip(layout::words(&table)) {
                    match Segment::from_word(word) {
                        Segment::Held(_) => held += 1,
                        Segment::Ready { tier, room_bytes: room_bytes @ 1.., .. }
                            if tier <= needed.tier && self.is_sound(word) =>
                        {
                            offers.push(Offer { segment, word, tier, room_bytes: room_bytes.into() });
                        }
                        _ => {}
                    }
                }
                seen += count;
                self.heap.borrow_mut().is_crowded = held > seen / 2;
                first = (first + count) % segments;
                unseen -= count;
                window = (window * 4).min(16 << 10);
            }
            // Segments that are held are not swept. So a write that cannot be served must not hold what little there is.
            if offered_bytes(&offers, needed.tier) < short_bytes {
                return Ok(());
            }
            // The best offer comes last.
            if races < RACES_FOR_THE_BEST {
                offers.sort_by_key(|offer| (Reverse(offer.tier), offer.room_bytes));
            } else {
                let is_enough = |offer: &Offer| offer.room_bytes >= short_bytes;
                offers.sort_by_cached_key(|it| (Reverse(it.tier), is_enough(it), self.context.host.random()));
            }
            let mut takings = Vec::new();
            while takings.len() < TAKEN_AT_ONCE_MAX
                && let Some(offer) =
                    offers.pop_if(|it| short_bytes > 0 || (it.tier == Tier::Put && unstocked_bytes > 0))
            {
                short_bytes = short_bytes.saturating_sub(offer.room_bytes);
                unstocked_bytes = unstocked_bytes.saturating_sub(offer.room_bytes);
                takings.push((self.take(offer.segment, offer.word), offer));
            }
            if takings.is_empty() {
                return Ok(());
            }
            let mut has_won = false;
            for ((taken, list), Offer { segment, word, tier, .. }) in takings {
                if taken.word().await? == word {
                    self.hold(segment, Segment::from_word(word), &list.await?, tier);
                    has_won = true;
                }
            }
            races += u32::from(!has_won);
            // In a crowd the other offers are gone too, and it would take a round trip for each to find that out.
            if !has_won && (RACES_FOR_THE_BEST..RACES_MAX).contains(&races) {
                offers.clear();
                (unseen, seen, held, window) = (segments, 0, 0, 256);
            }
        }
    }

    /// A damaged word offers nothing, and is left for the sweep to see.
    fn is_sound(&self, word: u64) -> bool {
        Segment::is_plausible(word, &self.plan.geometry, self.link.greeting().lease_slots)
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
        pile.segments.push(Taken { segment, nonce, refill, at: self.context.host.now() });
        // A list that its word does not vouch for offers nothing. The next sweep writes a new one.
        let holes = ready.holes(&self.plan.geometry, segment, list).unwrap_or_default();
        holes.iter().for_each(|hole| pile.add(hole.bytes, start + u64::from(hole.offset)));
    }

    /// Puts what is left of some segments back on the free list, so that nothing is lost while meta is down.
    pub(crate) fn give_back(&self, tier: Tier, stale: impl Fn(&Taken) -> bool) {
        let plan = &self.plan;
        let heap = &mut *self.heap.borrow_mut();
        let pile = &mut heap.piles[tier as usize];
        // Each tick asks, for every box.
        if !pile.segments.iter().any(&stale) {
            return;
        }
        let leaving = pile.segments.extract_if(.., |it| stale(it) && !heap.pinned.contains(&it.segment));
        let mut leaving: BTreeMap<_, _> = leaving.map(|taken| (taken.segment, (taken, Vec::new()))).collect();
        if leaving.is_empty() {
            return;
        }
        pile.retain(|bytes, address| {
            let (segment, offset) =
                plan.segment_of(Extent { address, bytes }).expect("a hole is in a segment");
            leaving.get_mut(&segment).map(|(_, holes)| holes.push(Hole { offset, bytes })).is_none()
        });
        self.link.fence();
        for (Taken { segment, nonce, refill, .. }, mut holes) in leaving.into_values() {
            let (mut word, list) = Segment::offering(&plan.geometry, segment, tier, nonce, &mut holes);
            if word.free_bytes() < u64::from(plan.geometry.segment_bytes / 16) {
                word = Segment::Closed { nonce: self.pass.key.wrapping_add(refill) as u32 };
            } else {
                self.link.stage(plan.holes(segment), list.len(), |out| out.extend_from_slice(&list));
            }
            let held = Segment::Held(self.pass).to_word();
            let answer = self.link.cas(plan.segment_word(segment), held, word.to_word(), Flush::Yes);
            heap.returns.push((segment, answer));
        }
    }

    pub(crate) fn release_if_idle(&self, now: Time) {
        let heap = self.heap.borrow();
        if heap.earmarked_bytes > 0 || heap.piles.iter().all(|pile| pile.segments.is_empty()) {
            return;
        }
        let limit = self.context.timing.release_after.max(self.least_holding());
        let is_idle = !heap.refilling && now.saturating_sub(heap.used_at) > limit;
        drop(heap);
        if is_idle { self.release() } else { self.give_back_reserves(&Tier::ALL[1..], now) }
    }

    /// For a node with nothing to do. Where servers hold most segments, it does not wait until others have none.
    pub(crate) fn release_if_crowded(&self) {
        let heap = self.heap.borrow();
        if heap.is_crowded && heap.earmarked_bytes == 0 && !heap.refilling {
            drop(heap);
            self.release();
        }
    }

    /// The same for a write that waits for its turn on another box. It includes what a refill is about to take.
    pub(crate) fn release_until_turn(&self) {
        let is_refilling = self.heap.borrow().refilling;
        self.heap.borrow_mut().is_refill_early = is_refilling;
        self.release_if_crowded();
    }

    /// Servers that hardly write could hold every segment of a small box. So while somebody is dry, none is held for long.
    pub(crate) fn share_if_wanted(&self, now: Time) {
        let is_old = |taken: &Taken| now.saturating_sub(taken.at) > self.brief_holding();
        let mut heap = self.heap.borrow_mut();
        let answer = heap.sweep_wanted.take_if(|ticket| ticket.peek().is_some());
        let is_wanted =
            answer.is_some_and(|it| it.peek().is_some_and(|word| word.is_ok_and(|word| word != [0; 8])));
        if is_wanted && heap.earmarked_bytes == 0 && !heap.refilling {
            drop(heap);
            self.give_back(Tier::Put, is_old);
        } else if heap.sweep_wanted.is_none()
            && now > heap.asked_at + self.brief_holding()
            && heap.piles[Tier::Put as usize].segments.iter().any(is_old)
        {
            heap.asked_at = now;
            heap.sweep_wanted =
                Some(self.link.read(Scratch::of(self.link.greeting()).sweep_wanted, 8, Flush::No));
        }
    }

    fn brief_holding(&self) -> Duration {
        self.least_holding().max(self.context.timing.space_patience / 8)
    }

    /// A write needs room on three boxes at once, so each must keep it while the others are searched.
    fn least_holding(&self) -> Duration {
        self.context.round_trip.get() * REFILL_ROUND_TRIPS
    }

    /// The reserves are small, and what is used up comes back only by a sweep. So each segment of theirs is held
    /// briefly, whatever else this lease is doing.
    fn give_back_reserves(&self, tiers: &[Tier], now: Time) {
        let limit = self.brief_holding();
        tiers.iter().for_each(|&tier| self.give_back(tier, |taken| now.saturating_sub(taken.at) > limit));
    }

    fn release(&self) {
        Tier::ALL.into_iter().for_each(|tier| self.give_back(tier, |_| true));
    }

    /// Gives back every segment, and then the lease.
    pub(crate) async fn resign(&self) -> Result<(), Broken> {
        self.release();
        // The revocation would not wait for the segments.
        self.link.read(SCRATCH, 0, Flush::No).await?;
        board::revoke(&self.link, [self.pass]).await
    }
}
