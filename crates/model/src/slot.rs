//! What a replica holds, and the swaps that change it.

use protocol::{Generation, Rank, Round, Vote};

use crate::ledger::{Ledger, StateId};

/// An index into the world's disks.
pub type DiskId = usize;

/// Stands for a head. Two heads that carry the same vote are taken for one, so more swaps win than really would.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Slot {
    pub state: StateId,
    pub stage: Stage,
}

/// A [`Round`] in two bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[repr(u8)]
pub enum Stage {
    Open(u8),
    Firm(u8),
    #[default]
    Decided,
    /// The record is gone, and the leap has become the seq.
    Folded,
}

impl Stage {
    pub fn of(round: Round) -> Stage {
        match u8::try_from(round.number) {
            Err(_) => Stage::Decided,
            Ok(number) if round.is_firm => Stage::Firm(number),
            Ok(number) => Stage::Open(number),
        }
    }
}

impl Slot {
    pub fn vote(self, ledger: &Ledger) -> Vote {
        let rank = ledger.rank(self.state);
        let round = match self.stage {
            Stage::Open(number) => Round { number: number.into(), is_firm: false },
            Stage::Firm(number) => Round { number: number.into(), is_firm: true },
            Stage::Decided => Round::DECIDED,
            Stage::Folded => {
                return Vote::decided_at(Rank { seq: rank.seq.max(ledger.leap(self.state)), ..rank });
            }
        };
        Vote { rank, id: self.state.id(), round }
    }
}

/// A CAS that has been sent. It may land at any time, or never.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Swap {
    disk: u8,
    pub expects: Slot,
    pub gives: Slot,
    generation: u8,
}

impl Swap {
    pub fn new(disk: DiskId, expects: Slot, gives: Slot, generation: Generation) -> Swap {
        Swap { disk: disk as u8, expects, gives, generation: generation.0 as u8 }
    }

    pub fn disk(self) -> DiskId {
        self.disk.into()
    }

    /// That of the step which sent it.
    pub fn generation(self) -> Generation {
        Generation(self.generation.into())
    }

    /// Whether it can do all that `other` can, and outlasts as many fences.
    pub fn covers(self, other: Swap) -> bool {
        self == Swap { generation: self.generation.max(other.generation), ..other }
    }
}
