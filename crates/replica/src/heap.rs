//! The holes that one lease holds in its box's heap. `space` fills and empties this.

use std::collections::BTreeSet;
use std::time::Duration;

use fabric::wire::lease_address;
use fabric::{Ticket, Time};
use layout::{META_SLOT, Tier};

/// How many times the usual patience writes have with an empty free list, while meta says that space is coming.
const HOPEFUL_PATIENCES: u32 = 4;

/// Meta's heartbeat, in the second word of its lease slot. It tells a sweep that is held up, as by the leases of
/// dead servers, from a box that is full or has no meta.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outlook {
    pub beat: u32,
    /// The largest hole that the last sweep found for puts.
    pub hole_bytes: u32,
}

impl Outlook {
    pub const ADDRESS: u64 = lease_address(META_SLOT) + 8;

    pub fn to_word(self) -> u64 {
        u64::from(self.beat) << 32 | u64::from(self.hole_bytes)
    }

    pub fn from_word(word: u64) -> Outlook {
        Outlook { beat: (word >> 32) as u32, hole_bytes: word as u32 }
    }
}

/// The space that a swap needs.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    pub largest_bytes: u32,
    pub total_bytes: u64,
    pub tier: Tier,
}

impl Demand {
    /// Extents of mixed sizes do not pack tightly. At worst each takes as much as the largest, and best fit
    /// leaves at most one hole half empty.
    #[inline]
    pub fn of(sizes: impl Iterator<Item = u32>, tier: Tier) -> Demand {
        let mut count = 0;
        let mut sum = 0;
        let mut largest = 0;
        for bytes in sizes.filter(|&bytes| bytes > 0).map(u64::from) {
            count += 1;
            sum += bytes;
            largest = largest.max(bytes);
        }
        Demand { largest_bytes: largest as u32, total_bytes: (count * largest).min(2 * sum + largest), tier }
    }
}

/// The free list was searched in vain for a hole of this size.
#[derive(Clone, Copy)]
pub struct Drought {
    pub largest_bytes: u32,
    pub since: Time,
    pub searched_at: Time,
    pub outlook: Outlook,
    /// When meta was last seen alive with such a hole in view, or else `since`.
    pub hoped_at: Time,
}

impl Drought {
    pub fn outlasts(self, patience: Duration) -> bool {
        self.searched_at - self.hoped_at >= patience
            || self.searched_at - self.since >= patience * HOPEFUL_PATIENCES
    }
}

/// A segment that a lease holds.
#[derive(Clone, Copy)]
pub struct Taken {
    pub segment: u32,
    /// That of its ready word. It is given back under the same.
    pub nonce: u32,
    /// The number of the refill that took it.
    pub refill: u64,
}

#[derive(Default)]
pub struct Pile {
    /// By size and then address, for best fit.
    pub holes: BTreeSet<(u32, u64)>,
    pub segments: Vec<Taken>,
    pub drought: Option<Drought>,
}

#[derive(Default)]
pub struct Heap {
    pub piles: [Pile; Tier::ALL.len()],
    pub earmarked_bytes: u64,
    /// How much to hold, and how much of that can be used before the next refill is due.
    pub target_bytes: u64,
    pub budget_bytes: i64,
    pub largest_recent_bytes: u32,
    pub refills: u64,
    pub refilled_at: Time,
    pub refilling: bool,
    pub used_at: Time,
    /// The CASes that give segments back, until a tick has seen their answers.
    pub returns: Vec<Ticket>,
}

impl Heap {
    /// The bytes in holes that allocations of this size can fill, counted no further than `enough`.
    pub fn usable_bytes(&self, largest_bytes: u32, tier: Tier, enough: u64) -> u64 {
        let mut usable = 0;
        for pile in &self.piles[..=tier as usize] {
            for &(bytes, _) in pile.holes.iter().rev().take_while(|&&(bytes, _)| bytes >= largest_bytes) {
                usable += u64::from(bytes - bytes % largest_bytes.max(1));
                if usable >= enough {
                    return usable;
                }
            }
        }
        usable
    }

    pub fn has_room(&self, demand: Demand) -> bool {
        let needed = demand.total_bytes + self.earmarked_bytes;
        self.usable_bytes(demand.largest_bytes, demand.tier, needed) >= needed
    }

    pub fn drought(&self, demand: Demand) -> Option<Drought> {
        self.piles[demand.tier as usize]
            .drought
            .filter(|drought| drought.largest_bytes <= demand.largest_bytes)
    }
}
