//! An empty state can be **folded** into its head, and then takes no room. It gives up its author and its record's checksum
//! for that, so two rules keep it from doing harm:
//!
//! 1. **Only what every replica holds is folded.** Its twins have been told apart by then. No writer folds.
//! 2. **So no folded head is ever ahead of all other replicas.** One that is, and that nothing else in its slot backs, has
//!    come from another bucket, and is damage.

use crate::agreement::Heard;
use crate::rank::Rank;
use crate::replica::{Replica, ReplicaSet};

impl Heard {
    /// The rank of the state that may be folded. `empty` are the replicas that hold one and the same empty state, or a folded one.
    pub fn foldable(&self, empty: ReplicaSet) -> Option<Rank> {
        let rank = self.top()?;
        let holders = self.holding(|vote| vote.rank == rank && vote.promised == rank.view) & empty;
        (!self.group.lacks_one_in(holders)).then_some(rank)
    }

    /// Whether the folded head of `replica` cannot be its own. `empty` are the replicas that were heard with no key.
    /// One that is catching up may lack anything, so it says so only together with the others.
    pub fn disowns_fold(&self, replica: Replica, empty: ReplicaSet) -> bool {
        let Some(folded) = self.vote(replica).map(|vote| vote.rank) else { return false };
        let has_had_it =
            self.holding(|vote| vote.rank > folded) | self.holding(|vote| vote.rank == folded) & empty;
        let others = self.sound().without(replica);
        let are_enough =
            !(others & self.group.active()).is_empty() || others.without(Replica::Incoming).len() >= 2;
        are_enough && (has_had_it & others).is_empty()
    }
}
