//! What spares a call beside a dead box the work of [securing](crate::witness) and [noting](crate::note) an old state.
//!
//! A call that hears two replicas cannot tell a state that all three have had from one whose author has died after two. So
//! the author, once it has seen both followers with its state, leaves an **attestation** on the primary's box.
//!
//! Such a state is acknowledged with no note, and the pool owes it to every later call already. To answer from it again adds
//! no debt, and the second follower has had it, so no note need choose it before it is built on.
//!
//! An attestation stays true, so it may come late, be overwritten by an older one, or be lost. The call then does the work.

use crate::floor::Floor;
use crate::group::Group;
use crate::rank::Rank;
use crate::replica::ReplicaSet;

/// All three replicas have had one and the same state at a rank.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Attestation {
    rank: Rank,
    floor: u64,
}

impl Attestation {
    /// What the author of the state at `rank` may leave, once its copies to these `holders` have ended well.
    pub fn earned(group: Group, rank: Rank, floor: Floor, holders: ReplicaSet) -> Option<Attestation> {
        let positions = group.positions_in(holders).with(group.primary(rank.view));
        (positions.len() == 3).then(|| Attestation::sought(rank, floor))
    }

    /// The only one that speaks for the state at `rank`. On another floor that rank may name another state.
    pub fn sought(rank: Rank, floor: Floor) -> Attestation {
        Attestation { rank, floor: floor.plus(0) }
    }

    /// All that it says.
    pub fn words(self) -> [u64; 4] {
        [self.rank.view.generation.0, self.rank.view.number, self.rank.seq, self.floor]
    }
}
