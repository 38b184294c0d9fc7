//! How the states of one bucket are ordered: by generation, then by view, then by sequence number.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A period in which no replica of a partition has been restarted or replaced. The map holds the current one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Generation(pub u64);

/// A period in which one replica is a bucket's primary. Paxos calls this a ballot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct View {
    /// Every view of a later generation is above every view of an earlier one.
    pub generation: Generation,
    /// Starts at 0 in each generation.
    pub number: u64,
}

/// The place of a state in its bucket's order. Two states have the same rank only if a primary has forgotten a swap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Rank {
    /// The view in which the state was made.
    pub view: View,
    /// One more than that of the state that it was made from. Only a [birth](crate::Frozen::bear) adds more.
    pub seq: u64,
}

/// Names one attempt to make a state. Two attempts can aim at one rank, but only one of them gets it
/// unless the primary forgets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Mark {
    /// The rank that the attempt aimed at.
    pub rank: Rank,
    /// A random number that is new for each attempt. Zero if it is no longer known.
    pub author: u64,
}

impl Generation {
    /// The lowest view of this generation.
    pub fn first_view(self) -> View {
        View { generation: self, number: 0 }
    }
}

impl Rank {
    /// The generation in which the state was made.
    #[inline]
    pub fn generation(self) -> Generation {
        self.view.generation
    }
}

impl View {
    /// The following view of the same generation.
    pub fn next(self) -> View {
        View { number: self.number + 1, ..self }
    }
}

impl fmt::Display for View {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}.{}", self.generation.0, self.number)
    }
}

/// As `generation.view.seq`.
impl fmt::Display for Rank {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}.{}", self.view, self.seq)
    }
}
