//! What the author of an empty state knows of its [title](crate::title).

use std::cell::RefCell;

use fabric::BootId;
use protocol::{BoxId, Mark, PerReplica};

/// How far the author of an empty state has got with its title on each follower.
pub struct Title {
    pub(crate) mark: Mark,
    pub(crate) stakes: RefCell<PerReplica<Option<Stake>>>,
}

pub(crate) struct Stake {
    /// A restart wipes the roll.
    pub(crate) on: (BoxId, BootId),
    pub(crate) places: Vec<Place>,
    pub(crate) rounds: u64,
    /// The places were read before the proposal.
    pub(crate) is_staked: bool,
    pub(crate) is_won: bool,
}

pub(crate) struct Place {
    pub(crate) address: u64,
    /// What it was last known to hold.
    pub(crate) word: u64,
    /// Nobody else has changed it since the follower was below the rank.
    pub(crate) is_held: bool,
}

impl Stake {
    /// A box that has no room for a roll has no places.
    pub fn has_hope(&self) -> bool {
        self.places.is_empty() || self.places.iter().any(|place| place.is_held)
    }
}
