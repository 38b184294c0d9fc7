//! How the states of one bucket are ordered, and what a replica says of one.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A period in which no replica of a partition has been restarted or replaced. The map holds the current one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Generation(pub u64);

/// The place of a state in its bucket's order. Rivals share a seq, and only one of them is committed.
/// They may be of different generations, so only seqs are compared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Rank {
    /// That of the step which made the state. It never falls from one committed state to the next.
    pub generation: Generation,
    /// It follows from the state that this one was made from, and from nothing else: see [`Rank::next_seq`].
    pub seq: u64,
}

impl Rank {
    /// The seq of every state that is made from this one. Only a [birth](crate::Frozen::leap) has a `leap`.
    #[inline]
    pub fn next_seq(self, leap: u64) -> u64 {
        self.seq.max(leap) + 1
    }
}

/// One try at deciding between the rivals for a seq. Paxos calls this a ballot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Round {
    /// Starts at 0 for each seq.
    pub number: u32,
    /// A quorum held this same state in the round before.
    pub is_firm: bool,
}

impl Round {
    /// That in which states are proposed.
    pub const FIRST: Round = Round { number: 0, is_firm: false };
    /// Above all others: the state is known to be committed.
    pub const DECIDED: Round = Round { number: u32::MAX >> 1, is_firm: true };
}

/// That of a bucket that has never been written.
impl Default for Round {
    fn default() -> Round {
        Round::DECIDED
    }
}

/// What a sound replica holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Vote {
    /// The rank of its state.
    pub rank: Rank,
    /// Tells the state from its rivals: see [`Vote::new_id`]. A decided vote may have zero instead.
    pub id: u64,
    /// How far the state has got.
    pub round: Round,
}

/// The other bits of an id hold its seniority.
const RANDOM_BITS: u32 = 59;

impl Vote {
    /// The id for a proposal. `age` is that of the youngest of its connections, when its look began.
    #[inline]
    pub fn new_id(random: u64, age: Duration) -> u64 {
        let class = (u128::BITS - age.as_millis().leading_zeros()).min(31);
        u64::from(class) << RANDOM_BITS | (random % (1 << RANDOM_BITS)).max(1)
    }

    /// That age, rounded down to a power of two of milliseconds. The answers that show a calm commit must have come within
    /// this long of the first question, or have been asked for when all three were known to hold the state.
    ///
    /// So a rival that connected after one of those answers, and looked before another, is junior.
    #[inline]
    pub fn seniority(&self) -> Duration {
        Duration::from_millis((1 << (self.id >> RANDOM_BITS)) / 2)
    }

    /// What is known of a committed state without its record.
    #[inline]
    pub fn decided_at(rank: Rank) -> Vote {
        Vote { rank, id: 0, round: Round::DECIDED }
    }

    /// The same vote, once it has taken part in a [commit](crate::Next::Commit).
    #[inline]
    pub fn decided(self) -> Vote {
        Vote { round: Round::DECIDED, ..self }
    }

    /// Whether its state is known to be committed.
    #[inline]
    pub fn is_decided(&self) -> bool {
        self.round == Round::DECIDED
    }

    /// A swap gives a sound replica only a vote of a higher level, or the same vote again.
    #[inline]
    pub fn level(&self) -> (u64, u32) {
        (self.rank.seq, self.round.number)
    }

    /// Whether this vote alone keeps any quorum from committing another state at `seq`, and from missing that seq.
    #[inline]
    pub fn is_past(&self, seq: u64) -> bool {
        self.level() >= (seq, Round::DECIDED.number)
    }
}

/// As `generation.seq`.
impl fmt::Display for Rank {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}.{}", self.generation.0, self.seq)
    }
}

impl fmt::Display for Round {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match *self {
            Round::DECIDED => write!(out, "decided"),
            Round { number, is_firm: true } => write!(out, "firm in round {number}"),
            Round { number, is_firm: false } => write!(out, "in round {number}"),
        }
    }
}

#[test]
fn a_connection_that_is_younger_than_a_seniority_gives_a_lower_one() {
    let seniority = |age| Vote { id: Vote::new_id(!0, age), ..Vote::default() }.seniority();
    for age in [1, 2, 3, 1023, 1024, 1 << 40].map(Duration::from_millis) {
        assert!(seniority(age) <= age);
        assert!(seniority(seniority(age) - Duration::from_nanos(1)) < seniority(age));
    }
}
