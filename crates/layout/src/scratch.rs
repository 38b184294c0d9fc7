//! A box's scratch space. It is zero after a boot, so a restarted box is closed until a mender opens it.
//!
//! The first quarter is the lease table, the second holds the notice, the mailboxes and the relay, and the other two
//! hold the map that servers are shown, in turn.

use fabric::Greeting;
use fabric::wire::SCRATCH;

use crate::{Fingerprint, Order, Receipt, bits};

/// Whoever holds this lease slot is the box's meta.
pub const META_SLOT: u32 = 0;
/// Whoever holds this lease slot is the only one who can write the label.
pub const MENDER_SLOT: u32 = 1;
pub const SERVER_SLOTS_START: u32 = 2;

/// Rises with each grace on a box. A lease acknowledges it in the second word of its slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Epoch(pub u32);

/// The one word that servers watch, so that no epoch is seen without the map that came before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Notice {
    /// Zero while the box is closed.
    pub map_version: u32,
    pub copy: bool,
    pub epoch: Epoch,
}

impl Notice {
    pub fn is_open(self) -> bool {
        self.map_version != 0
    }

    pub fn to_word(self) -> u64 {
        u64::from(self.map_version) << 33 | u64::from(self.copy) << 32 | u64::from(self.epoch.0)
    }

    pub fn from_word(word: u64) -> Notice {
        Notice { map_version: (word >> 33) as u32, copy: bits(word, 32, 1) == 1, epoch: Epoch(word as u32) }
    }
}

/// The addresses in one box's scratch space.
#[derive(Clone, Copy, Debug)]
pub struct Scratch {
    pub notice: u64,
    /// Meta counts its finished sweeps here.
    pub sweeps: u64,
    /// Not zero if somebody would like a sweep soon.
    pub sweep_wanted: u64,
    /// Servers name damaged buckets here, each as its word plus one.
    pub damage: u64,
    /// An operator's sealed request to the mender.
    pub request: u64,
    roles: u64,
    posts: u64,
    letters: u64,
    maps: u64,
    pub map_room_bytes: u64,
}

impl Scratch {
    pub const DAMAGE_WORDS: usize = 16;
    pub const REQUEST_BYTES: usize = 512;

    pub fn of(greeting: Greeting) -> Scratch {
        let quarter = greeting.scratch_bytes / 4;
        let notice = SCRATCH + quarter;
        Scratch {
            notice,
            sweeps: notice + 64,
            sweep_wanted: notice + 72,
            damage: notice + 128,
            request: notice + 512,
            roles: notice + 256,
            posts: notice + 1024,
            letters: notice + 1024 + u64::from(greeting.lease_slots) * 8,
            maps: notice + quarter,
            map_room_bytes: quarter,
        }
    }

    /// The word that a counter's combiner holds.
    pub fn role(&self, fingerprint: Fingerprint) -> u64 {
        self.roles + (fingerprint.0 >> 59) * 8
    }

    pub fn post(&self, slot: u32) -> u64 {
        self.posts + u64::from(slot) * 8
    }

    pub fn order(&self, slot: u32) -> u64 {
        self.letters + u64::from(slot) * (Order::BYTES + Receipt::BYTES) as u64
    }

    pub fn receipt(&self, slot: u32) -> u64 {
        self.order(slot) + Order::BYTES as u64
    }

    pub fn map(&self, copy: bool) -> u64 {
        self.maps + u64::from(copy) * self.map_room_bytes
    }
}
