//! What a node knows of the room that is to come on a box. `drought` acts on it.

use fabric::Time;
use fabric::wire::lease_address;
use layout::{META_SLOT, Plan, Tier};

/// Meta's heartbeat, in the second word of its lease slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Outlook {
    /// 0 until a meta has taken the box.
    pub beat: u16,
    /// The room in all that the last sweep did not find live.
    pub unused_bytes: u64,
    /// It comes from one who stands in for meta, and who will not sweep for the sake of a put.
    pub is_stand_in: bool,
}

impl Outlook {
    pub const ADDRESS: u64 = lease_address(META_SLOT) + 8;

    pub fn to_word(self) -> u64 {
        u64::from(self.is_stand_in) << 63 | self.unused_bytes << 16 | u64::from(self.beat)
    }

    pub fn from_word(word: u64) -> Outlook {
        Outlook { beat: word as u16, unused_bytes: word << 1 >> 17, is_stand_in: word >> 63 == 1 }
    }

    /// Whether its author sweeps again when `tier` runs out.
    pub fn serves(self, tier: Tier) -> bool {
        !self.is_stand_in || tier > Tier::Put
    }

    /// The room that sweeps are sure to bring to `tier`. The reserves beyond it get a margin, because they are made of
    /// whole segments, and because some space is always in the hands of other servers.
    pub fn room_bytes(self, plan: &Plan, tier: Tier) -> u64 {
        let beyond = Tier::ALL.into_iter().filter(|&other| other > tier);
        let bytes_of = |tier: Tier| tier.reserve_bytes(&plan.geometry, plan.segments);
        let with_margin = |tier| bytes_of(tier) + bytes_of(tier).min(bytes_of(Tier::Settle));
        self.unused_bytes.saturating_sub(beyond.map(with_margin).sum())
    }
}

/// The free list was searched in vain.
#[derive(Clone, Copy)]
pub struct Drought {
    /// The smallest demand that was not met.
    pub bytes: u64,
    pub since: Time,
    pub searched_at: Time,
    pub outlook: Outlook,
    /// When meta's beat was last seen to change, or else `since`.
    pub beat_at: Time,
    /// When it last did so with enough room in view, or else `since`.
    pub hoped_at: Time,
}
