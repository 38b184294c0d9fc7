//! The **commit note**: three words on each replica, apart from its slot.
//!
//! Two steps that each do without another replica share just one. If its slot goes back, no slot tells either of the
//! other. So such steps agree a second time, in the notes, which change only by CAS and by the rules here:
//!
//! 1. **The primary's note chooses among twins.** It must name a state before the second follower gets that without the
//!    first, and before anybody answers from it, or builds on it in its view, without the second.
//! 2. **Two notes name a state as secured** before anybody answers from it while a replica may lack it.
//! 3. **A view change that leaves a replica open also promises in the notes** of the other two, before it makes its
//!    state. It fails if they name a state that its base leaves out. From then on they take none of an earlier view.
//! 4. **A replica keeps its note twice,** on its medium and in its box's scratch space. A step applies each rule to both
//!    [`Copies`], and stops if either objects. A medium that forgets the note with the slot does not reach the other copy.
//!
//! So no state is ever made that leaves out one of an earlier view which has been answered from, or will be. A state that
//! both followers hold needs no note: any two replicas include a sound one that knows it.
//!
//! Each word only rises, and has a CAS of its own. A step may die between any two, so no rule counts on their order. It
//! goes on once every word is as its rule wants.

use crate::rank::{Rank, View};

/// What tells a state from its twins: 32 bits of its random [author](crate::Mark::author). The default fits every state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StateId(pub u32);

impl StateId {
    /// That of a state by `author`, which is zero if it is not known.
    pub fn of(author: u64) -> StateId {
        StateId(author.checked_sub(1).map_or(0, |it| 1 + (it % u64::from(u32::MAX)) as u32))
    }

    /// Whether it tells anything.
    pub fn is_known(self) -> bool {
        self != StateId::default()
    }
}

/// What a step knows of a state that it wants a note to name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Name {
    pub rank: Rank,
    pub id: StateId,
    /// It was made from a state of an earlier view.
    pub begins_view: bool,
}

/// The word of a note in which a state and a promise race.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Height {
    /// That of the latest state which the note has taken.
    pub rank: Rank,
    /// That state is committed, and [secured](crate::witness) on two boxes. Otherwise it is only chosen.
    pub is_secured: bool,
    /// It will take no other state of a lower view. Never below the view of its state.
    pub promised: View,
}

/// The word of a note in which twins race.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[allow(missing_docs)]
pub struct Choice {
    pub rank: Rank,
    pub id: StateId,
}

/// What a note says. The default says nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[allow(missing_docs)]
pub struct Note {
    pub height: Height,
    pub choice: Choice,
    /// The highest seq of a secured state. The other words can be read only beside a rank that is near, and this beside any.
    pub secured_seq: u64,
}

/// Why a note cannot change as a step wants.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Objection {
    /// It names another state of that rank, or another start of that view.
    Twin,
    /// It has promised this later view.
    Promised(View),
    /// It knows of a state above the step's.
    Ahead,
}

impl Height {
    /// Whether it has taken a later state of the same view.
    pub(crate) fn is_past(self, rank: Rank) -> bool {
        self.rank.view == rank.view && self.rank > rank
    }
}

impl Note {
    /// Which of its words must change, for it to say the same as `new`.
    pub fn changes(self, new: Note) -> [bool; 3] {
        [self.height != new.height, self.choice != new.choice, self.secured_seq != new.secured_seq]
    }

    /// Whether it names that very state.
    pub fn names(self, state: Name) -> bool {
        let is_chosen = self.choice == Choice { rank: state.rank, id: state.id };
        self.height.rank == state.rank && (is_chosen || !state.id.is_known())
    }

    fn names_twin_of(self, state: Name) -> bool {
        let (rank, choice) = (self.height.rank, self.choice);
        let has_other_id = choice.rank == state.rank && choice.id != state.id;
        let has_other_start = state.begins_view && rank.view == state.rank.view && rank < state.rank;
        (has_other_id && choice.id.is_known() && state.id.is_known()) || has_other_start
    }

    /// Whether it no longer says which twin it had chosen at `rank`.
    pub fn is_past(self, rank: Rank) -> bool {
        self.height.is_past(rank) || self.choice.rank > rank
    }

    /// The note once it names `state`. What [is past](Note::is_past) it stays as it is.
    pub fn naming(self, state: Name, is_secured: bool) -> Result<Note, Objection> {
        let (Name { rank, id, .. }, old) = (state, self.height);
        let height = if self.names_twin_of(state) {
            return Err(Objection::Twin);
        } else if old.is_past(rank) || (old.rank == rank && (old.is_secured || !is_secured)) {
            old
        } else if old.promised > rank.view {
            return Err(Objection::Promised(old.promised));
        } else if self.secured_seq > rank.seq {
            return Err(Objection::Ahead);
        } else {
            Height { rank, is_secured, promised: rank.view }
        };
        let choice = if id.is_known() && !self.is_past(rank) { Choice { rank, id } } else { self.choice };
        Ok(Note { height, choice, secured_seq: self.secured_seq.max(if is_secured { rank.seq } else { 0 }) })
    }

    /// The note once it says as much as another replica's `secured` one. It keeps its promise, for that state may have been
    /// answered from already.
    pub fn inheriting(self, secured: Note) -> Note {
        let promised = self.height.promised.max(secured.height.rank.view);
        let is_behind = self.height.rank < secured.height.rank;
        Note {
            height: if is_behind { Height { promised, ..secured.height } } else { self.height },
            choice: if is_behind && self.choice.rank < secured.choice.rank {
                secured.choice
            } else {
                self.choice
            },
            secured_seq: self.secured_seq.max(secured.secured_seq),
        }
    }

    /// The note once it has promised `view`, which is to begin from `base`.
    pub fn promising(self, view: View, base: Name) -> Result<Note, Objection> {
        if self.names_twin_of(base) {
            Err(Objection::Twin)
        } else if self.height.rank > base.rank || self.secured_seq > base.rank.seq {
            Err(Objection::Ahead)
        } else if self.height.promised > view {
            Err(Objection::Promised(self.height.promised))
        } else {
            // A twin's height may have landed, and its choice be on its way.
            let is_open = self.height.rank == base.rank && self.choice.rank < base.rank && base.id.is_known();
            let choice = if is_open { Choice { rank: base.rank, id: base.id } } else { self.choice };
            Ok(Note { height: Height { promised: view, ..self.height }, choice, ..self })
        }
    }
}

/// Both copies of one replica's note.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Copies {
    /// The one on the medium.
    pub durable: Note,
    /// The one in scratch, unless the box has too little of that.
    pub volatile: Option<Note>,
    /// A restart wipes the scratch space. Since the last, the mender has put back what the medium had.
    pub is_refilled: bool,
}

impl Copies {
    /// Those that there are.
    pub fn each(&self) -> impl Iterator<Item = Note> + use<> {
        [self.durable].into_iter().chain(self.volatile)
    }

    /// Whether one of them no longer says which twin it had chosen for `state`, so that only a voucher can.
    pub fn need_voucher(&self, state: Name) -> bool {
        state.id.is_known() && self.each().any(|note| note.is_past(state.rank))
    }

    /// Whether nothing but the medium shows what the replica has noted.
    pub fn rest_on_medium(&self) -> bool {
        self.volatile.is_none() || !self.is_refilled
    }

    /// Whether either says that this very state is secured.
    pub fn secure(&self, state: Name) -> bool {
        self.each().any(|note| note.height.is_secured && note.names(state))
    }

    /// Whether they show that `state` has been chosen. One copy alone may be all that a dead step has left.
    pub fn name(&self, state: Name) -> bool {
        self.secure(state) || self.each().all(|note| note.names(state))
    }
}
