//! What a write does when its box's free list has no room for it. That is a **drought**.
//!
//! Meta says how much room its last sweep saw, counting garbage that is not on the free list yet. If that is enough,
//! room is on its way and the write waits until its deadline. If not, or if meta is silent, the box is full.

use std::rc::Rc;

use fabric::{Flush, Time};
use layout::Tier;

use crate::node::heap::Demand;
use crate::node::lease::Lease;
use crate::node::outlook::{Drought, Outlook};

/// The longest rest between two searches in a drought. After twice as long, what the last one found is forgotten.
const REST_TICKS_MAX: u32 = 50;
/// But not within this many round trips, or the step that follows a search would have forgotten it, and wait for another.
const MEMORY_ROUND_TRIPS: u32 = 32;

/// One for each tier. They pass from lease to lease, or none would last on a box that keeps revoking those, and a write
/// would never do without it.
pub(crate) type Droughts = [Option<Drought>; Tier::ALL.len()];

impl Lease {
    pub(crate) fn droughts(&self) -> Droughts {
        self.heap.borrow().piles.each_ref().map(|pile| pile.drought)
    }

    pub(crate) fn inherit(&self, droughts: Droughts) {
        self.heap.borrow_mut().piles.iter_mut().zip(droughts).for_each(|(pile, it)| pile.drought = it);
    }

    fn drought(&self, demand: Demand) -> Option<Drought> {
        let age = |it: &Drought| self.context.host.now() - it.searched_at;
        let (tick, round_trip) = (self.context.timing.tick, self.context.round_trip.get());
        let memory = || (tick * REST_TICKS_MAX * 2).max(round_trip * MEMORY_ROUND_TRIPS);
        let drought = self.heap.borrow().piles[demand.tier as usize].drought;
        drought.filter(|it| it.bytes <= demand.bytes && age(it) < memory())
    }

    /// The free list has been searched in vain. Until then, a write is only waiting for the network.
    pub(crate) fn is_dry(&self, demand: Demand) -> bool {
        self.drought(demand).is_some()
    }

    /// The last search for room for some put was in vain, however long ago.
    pub(crate) fn is_short(&self) -> bool {
        self.heap.borrow().piles[Tier::Put as usize].drought.is_some()
    }

    /// The tier for a swap that writes only a header. Intents or copies can fill the reserve for deletes, and then only
    /// more deletes bring it back. So those have the last reserve too, as long as a meta is there to refill it.
    pub(crate) fn tier_for_header(&self, demand: Demand) -> Tier {
        let has_meta = |it: Drought| {
            it.beat_at > it.since && it.searched_at - it.beat_at < self.context.timing.space_patience / 4
        };
        if demand.tier == Tier::Delete && self.drought(demand).is_some_and(has_meta) {
            Tier::Settle
        } else {
            demand.tier
        }
    }

    /// It is dry, and no room is on its way.
    pub(crate) fn is_full(&self, demand: Demand) -> bool {
        self.is_unswept(demand)
            || self
                .drought(demand)
                .is_some_and(|it| it.outlook.room_bytes(&self.plan, demand.tier) < demand.bytes)
    }

    /// It is dry, though meta's last sweep saw room. But meta has fallen silent there.
    pub(crate) fn is_unswept(&self, demand: Demand) -> bool {
        self.drought(demand).is_some_and(|it| {
            it.outlook.room_bytes(&self.plan, demand.tier) >= demand.bytes
                && (it.searched_at - it.beat_at >= self.context.timing.space_patience / 4
                    || !it.outlook.serves(demand.tier))
        })
    }

    /// It is dry, and meta has been silent for long, perhaps since before this drought. A small hole ends a drought, so
    /// the next may be too young to tell. That only says what to tell a caller whose time is up.
    pub(crate) fn is_forsaken(&self, demand: Demand) -> bool {
        let heap = self.heap.borrow();
        let is_silent =
            |(_, since): (u16, Time)| heap.refilled_at >= since + self.context.timing.space_patience / 4;
        self.is_dry(demand) && !heap.is_crowded && heap.beat.is_some_and(is_silent)
    }

    pub(crate) fn note_beat(&self, outlook: Outlook) {
        let beat = &mut self.heap.borrow_mut().beat;
        *beat = beat.filter(|it| it.0 == outlook.beat).or(Some((outlook.beat, self.context.host.now())));
    }

    /// Reads meta's beat in the background, for a write that will have too little time to see for itself that it stands still.
    pub fn look_for_meta(self: &Rc<Lease>) {
        let (now, heap) = (self.context.host.now(), &mut *self.heap.borrow_mut());
        if now < heap.beat_due_at || !self.is_prompt() {
            return;
        }
        heap.beat_due_at = now + self.context.timing.space_patience / 8;
        let (outlook, lease) = (self.link.read(Outlook::ADDRESS, 8, Flush::No), self.clone());
        self.context.host.spawn(Box::pin(async move {
            if let Ok(word) = outlook.word().await {
                lease.note_beat(Outlook::from_word(word));
            }
        }));
    }

    /// Whether a write should do without this box if it can. A short wait for a sweep is better than a replica that lags.
    pub(crate) fn is_worth_skipping(&self, demand: Demand) -> bool {
        let has_lasted = |it: Drought| it.searched_at - it.since >= self.context.timing.space_patience / 8;
        self.is_full(demand) || self.drought(demand).is_some_and(has_lasted)
    }

    /// It is dry only because others hold the segments, and its turn may yet come.
    pub(crate) fn awaits_turn(&self, demand: Demand) -> bool {
        let is_young = |it: Drought| it.searched_at - it.since < self.context.timing.space_patience;
        self.is_crowded() && self.drought(demand).is_some_and(is_young) && !self.is_full(demand)
    }

    pub(crate) fn is_crowded(&self) -> bool {
        self.heap.borrow().is_crowded
    }

    /// Whether the free list was searched in vain so lately that another search would be a waste.
    pub(crate) fn is_resting(&self, demand: Demand) -> bool {
        let tick = self.context.timing.tick;
        self.drought(demand).is_some_and(|it| {
            // A segment that is passed on must not lie idle while all who wait for it rest.
            let ticks_max = if self.awaits_turn(demand) { 4 } else { REST_TICKS_MAX };
            let rest = ((it.searched_at - it.since) / 8).clamp(tick * 4, tick * ticks_max);
            self.context.host.now() < it.searched_at + rest
        })
    }

    /// Notes that `tiers` have no room for `bytes`.
    pub(crate) fn note_drought(&self, bytes: u64, tiers: &[Tier], outlook: Outlook) {
        let now = self.context.host.now();
        let new = Drought { bytes, since: now, searched_at: now, outlook, beat_at: now, hoped_at: now };
        for &tier in tiers {
            let drought = &mut self.heap.borrow_mut().piles[tier as usize].drought;
            // Writes of different sizes share one drought, or each would wait out its own.
            let is_recent = |it: &Drought| now - it.searched_at < self.context.timing.space_patience / 8;
            let old = drought.filter(|it| it.bytes <= bytes || is_recent(it)).unwrap_or(new);
            let bytes = old.bytes.min(bytes);
            let has_beaten = outlook.beat != old.outlook.beat;
            let has_hope =
                has_beaten && outlook.serves(tier) && outlook.room_bytes(&self.plan, tier) >= bytes.max(1);
            let beat_at = if has_beaten { now } else { old.beat_at };
            let hoped_at = if has_hope { now } else { old.hoped_at };
            *drought = Some(Drought { bytes, since: old.since, beat_at, hoped_at, ..new });
        }
    }

    /// Waits, outside any step, until another attempt is worth making. False if the box has been full for long.
    pub(crate) async fn await_space(self: &Rc<Lease>, demand: Demand, deadline: Time) -> bool {
        let timing = &self.context.timing;
        let prospects = || {
            (
                self.is_dry(demand),
                self.is_worth_skipping(demand),
                self.awaits_turn(demand),
                self.is_full(demand),
                self.tier_for_header(demand),
            )
        };
        let before = prospects();
        loop {
            let now = self.context.host.now();
            if self.heap.borrow().has_room(demand) || self.link.broken().is_some() || now >= deadline {
                return true;
            }
            // While it rests, the verdict is that of a fresh search.
            let is_hopeless = |it: Drought| it.searched_at - it.hoped_at >= timing.space_patience;
            if self.is_resting(demand) && self.drought(demand).is_some_and(is_hopeless) {
                return false;
            }
            self.start_refill(demand);
            self.nudge_by(deadline.min(now + timing.tick * 8));
            self.context.host.timeout((timing.tick * 16).min(deadline - now), self.refilled.next()).await;
            if self.lateness().is_some() || prospects() != before {
                return true;
            }
        }
    }
}
