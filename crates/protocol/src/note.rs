//! The **commit note**: one word on each replica, apart from its slot.
//!
//! Two steps that each do without another replica share just one. If its slot goes back, no slot tells either of the
//! other. So such steps agree a second time, in the notes, which change only by CAS and by the rules here:
//!
//! 1. **The primary's note chooses among twins.** It must name a state before the second follower gets that without the
//!    first, and before anybody answers from it, or builds on it in its view, without the second.
//! 2. **Two notes name a state as secured** before anybody answers from it while a replica may lack it.
//! 3. **A view change that leaves a replica open also promises in the notes** of the other two, before it makes its
//!    state. It fails if they name a state that its base leaves out. From then on they take none of an earlier view.
//!
//! So no state is ever made that leaves out one of an earlier view which has been answered from, or will be. A state that
//! both followers hold needs no note: any two replicas include a sound one that knows it.

use crate::rank::{Rank, View};

/// A few bits that tell most states from their twins. The default fits every state, and the greater say more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Initials {
    /// Part of its [author](crate::Mark::author). Zero if that is not known, as of a folded state.
    pub author: u8,
    /// It has no keys.
    pub is_empty: bool,
}

impl Initials {
    /// Those of a state by `author`.
    pub fn of(author: u64, is_empty: bool) -> Initials {
        Initials { author: author.checked_sub(1).map_or(0, |it| 1 + (it % 255) as u8), is_empty }
    }

    fn differ_from(self, other: Initials) -> bool {
        let has_other_author = self.author != other.author && self.author.min(other.author) != 0;
        has_other_author || (self.is_empty != other.is_empty && ![self, other].contains(&Initials::default()))
    }
}

/// What a step knows of a state that it wants a note to name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Name {
    pub rank: Rank,
    pub initials: Initials,
    /// It was made from a state of an earlier view.
    pub begins_view: bool,
}

/// What a note says. The default says nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Note {
    /// That of the state which it names.
    pub rank: Rank,
    /// Those of that state.
    pub initials: Initials,
    /// That state is committed, and [secured](crate::witness) on two boxes. Otherwise it is only chosen.
    pub is_secured: bool,
    /// It will name no other state of a lower view. Never below the view of its state.
    pub promised: View,
}

/// Why a note cannot change as a step wants.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Objection {
    /// It names another state of that rank, or another start of that view.
    Twin,
    /// It has promised this later view.
    Promised(View),
    /// It names a state above the base of the view change.
    Ahead,
}

impl Note {
    /// Whether it names that very state.
    pub fn names(self, state: Name) -> bool {
        self.rank == state.rank && !self.names_twin_of(state)
    }

    fn names_twin_of(self, state: Name) -> bool {
        if self.rank == state.rank {
            self.initials.differ_from(state.initials)
        } else {
            state.begins_view && self.rank.view == state.rank.view && self.rank < state.rank
        }
    }

    /// Whether it names a later state of the same view. It then no longer says which twin it had chosen at `rank`.
    pub fn is_past(self, rank: Rank) -> bool {
        self.rank.view == rank.view && self.rank > rank
    }

    /// The note once it names `state`. It stays as it is if it [is past](Note::is_past) it.
    pub fn naming(self, state: Name, is_secured: bool) -> Result<Note, Objection> {
        let rank = state.rank;
        let initials = if self.rank == rank { self.initials.max(state.initials) } else { state.initials };
        if self.names_twin_of(state) {
            Err(Objection::Twin)
        } else if self.is_past(rank) {
            Ok(self)
        } else if self.rank == rank && (self.is_secured || !is_secured) {
            Ok(Note { initials, ..self })
        } else if self.promised > rank.view {
            Err(Objection::Promised(self.promised))
        } else {
            Ok(Note { rank, initials, is_secured, promised: rank.view })
        }
    }

    /// The note once it says as much as another replica's `secured` one. It keeps its promise, for that state may have been
    /// answered from already.
    pub fn inheriting(self, secured: Note) -> Note {
        let promised = self.promised.max(secured.rank.view);
        if self.rank < secured.rank { Note { promised, ..secured } } else { self }
    }

    /// The note once it has promised `view`, which is to begin from `base`.
    pub fn promising(self, view: View, base: Name) -> Result<Note, Objection> {
        if self.names_twin_of(base) {
            Err(Objection::Twin)
        } else if self.rank > base.rank {
            Err(Objection::Ahead)
        } else if self.promised > view {
            Err(Objection::Promised(self.promised))
        } else {
            Ok(Note { promised: view, ..self })
        }
    }
}
