//! The holes that one lease holds in its box's heap. `space` fills and empties this.

use std::collections::BTreeSet;

use fabric::{Ticket, Time};
use layout::{HOLE_BYTES_MIN, Piece, Tier, room_in};

use crate::node::outlook::Drought;

/// The room that a swap needs, and the last tier that it may take it from.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    pub bytes: u64,
    pub tier: Tier,
}

/// A segment that a lease holds.
#[derive(Clone, Copy)]
pub struct Taken {
    pub segment: u32,
    /// That of its ready word. It is given back under the same.
    pub nonce: u32,
    /// The number of the refill that took it.
    pub refill: u64,
    pub at: Time,
}

/// What a lease holds of one tier.
#[derive(Default)]
pub struct Pile {
    /// By size and then address, for best fit.
    holes: BTreeSet<(u32, u64)>,
    /// In all of `holes`.
    room_bytes: u64,
    pub segments: Vec<Taken>,
    pub drought: Option<Drought>,
}

impl Pile {
    pub fn add(&mut self, bytes: u32, address: u64) {
        if bytes >= HOLE_BYTES_MIN {
            self.holes.insert((bytes, address));
            self.room_bytes += room_in(bytes);
        }
    }

    /// Keeps only the holes that `stays` accepts, given their size and address.
    pub fn retain(&mut self, mut stays: impl FnMut(u32, u64) -> bool) {
        // Building a set from sorted holes is much quicker than removing from one.
        let holes = std::mem::take(&mut self.holes).into_iter();
        self.holes = holes.filter(|&(bytes, address)| stays(bytes, address)).collect();
        self.room_bytes = self.holes.iter().map(|&(bytes, _)| room_in(bytes)).sum();
    }

    #[inline]
    fn best_fit(&self, bytes: u32) -> Option<(u32, u64)> {
        self.holes.range((bytes, 0)..).next().copied()
    }

    /// Takes the first `bytes` of a hole, and returns their address.
    #[inline]
    fn cut(&mut self, hole @ (hole_bytes, address): (u32, u64), bytes: u32) -> u64 {
        self.holes.remove(&hole);
        self.room_bytes -= room_in(hole_bytes);
        self.add(hole_bytes - bytes, address + u64::from(bytes));
        address
    }
}

#[derive(Default)]
pub struct Heap {
    pub piles: [Pile; Tier::ALL.len()],
    pub earmarked_bytes: u64,
    /// The segment of each blob that has been written [ahead](crate::step::ahead). None of them is given back.
    pub pinned: Vec<u32>,
    /// How much to hold, and how much of that can be used before the next refill is due.
    pub target_bytes: u64,
    pub budget_bytes: i64,
    /// The budget as the last refill left it.
    pub granted_bytes: i64,
    pub largest_recent_bytes: u32,
    pub refills: u64,
    pub refilled_at: Time,
    pub refilling: bool,
    /// The write that this refill is for has come to wait for its turn on another box.
    pub is_refill_early: bool,
    pub used_at: Time,
    /// The CASes that give segments back, until a tick has seen their answers.
    pub returns: Vec<(u32, Ticket)>,
    /// The last [dispute](crate::space::dispute) after which the segments were compared with the table.
    pub dispute: u64,
    /// The read that asks whether others lack segments, and when the last one was sent.
    pub sweep_wanted: Option<Ticket>,
    pub asked_at: Time,
    /// Most of the segments that the last search saw were held.
    pub is_crowded: bool,
    /// Meta's beat as it was last read, and when it was first seen.
    pub beat: Option<(u16, Time)>,
    /// When the last refill asked for it.
    pub looked_at: Time,
    /// Before then, only a refill reads it again.
    pub beat_due_at: Time,
}

impl Heap {
    /// The room in `tier` and in those before it.
    #[inline]
    pub fn room_bytes(&self, tier: Tier) -> u64 {
        self.piles[..=tier as usize].iter().map(|pile| pile.room_bytes).sum()
    }

    #[inline]
    pub fn has_room(&self, demand: Demand) -> bool {
        self.room_bytes(demand.tier) >= demand.bytes + self.earmarked_bytes
    }

    /// The room for puts, in which holes that recent values would not fit count for half. So a refill comes before
    /// the large holes run out, as long as the box has any.
    pub fn stock_bytes(&self) -> u64 {
        let pile = &self.piles[Tier::Put as usize];
        let small = pile.holes.range(..(self.largest_recent_bytes, 0));
        pile.room_bytes - small.map(|&(bytes, _)| room_in(bytes)).sum::<u64>() / 2
    }

    /// The address of `bytes`, which are a multiple of 8, in the smallest hole that fits.
    #[inline]
    pub fn allocate(&mut self, bytes: u32, tier: Tier) -> Option<u64> {
        self.piles[..=tier as usize].iter_mut().find_map(|pile| Some(pile.cut(pile.best_fit(bytes)?, bytes)))
    }

    pub fn has_hole(&self, bytes: u32, tier: Tier) -> bool {
        self.piles[..=tier as usize].iter().any(|pile| pile.holes.last().is_some_and(|it| it.0 >= bytes))
    }

    /// As few pieces as possible: the largest holes, and then the best fit for the rest.
    pub fn allocate_pieces(&mut self, mut bytes: u32, tier: Tier) -> Option<Vec<Piece>> {
        let mut pieces = Vec::new();
        loop {
            if let Some(address) = self.allocate(bytes.next_multiple_of(8), tier) {
                pieces.push(Piece { address, bytes });
                return Some(pieces);
            }
            let pile = self.piles[..=tier as usize].iter_mut().find(|pile| !pile.holes.is_empty())?;
            let hole @ (hole_bytes, _) = *pile.holes.last()?;
            pieces.push(Piece { address: pile.cut(hole, hole_bytes), bytes: hole_bytes });
            bytes -= hole_bytes;
        }
    }
}
