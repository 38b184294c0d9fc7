//! What a step owes for doing without a replica.
//!
//! Two replicas are a quorum, and a step goes on with two as soon as the third is a little late. That is its own
//! choice, so it must cost no answer. [`Heard::lack`] says what such a step needs besides its two slots.
//!
//! **The third may hold a write that is still open.** A primary keeps a state that nobody has copied, and whoever hears
//! it next commits it. That is harmless but for an export: a write from before its announcement has kept nothing, so it
//! counts as before the [cut](crate::cut), whenever it is committed. No call may therefore miss it after the cut, and
//! leave it open. A committed state of a later view takes it in, or leaves it out for good.

use crate::agreement::Heard;
use crate::rank::Rank;
use crate::replica::{Replica, ReplicaSet};

/// What a step must see to before it goes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lack {
    /// It must commit a state on the replicas that it has heard, which ends any view that the other one leads.
    NewState,
}

impl Heard {
    /// The positions that exist, and have not been heard sound.
    #[inline]
    pub fn missing(&self) -> ReplicaSet {
        self.group.members().minus(self.sound()).without(Replica::Incoming)
    }

    /// What a step that has heard a quorum still lacks. `beside_cut` is the committed rank that it would answer from,
    /// if an export's cut may have been made.
    #[inline]
    pub fn lack(&self, beside_cut: Option<Rank>) -> Option<Lack> {
        let missing = self.missing();
        if missing.is_empty() {
            return None;
        }
        // A later view has begun with a promise of a replica that was heard, or with a new generation.
        let is_open = |rank: Rank| {
            self.lowest_open_view() > rank.view || missing.contains(self.group.primary(rank.view))
        };
        beside_cut.is_some_and(is_open).then_some(Lack::NewState)
    }
}
