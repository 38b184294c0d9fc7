//! Why no disk that a restore has given up counts again.
//!
//! Such a disk is the newest by every count: its terms, ranks and notches are above those of the copy. So the operator
//! tells the pool, and the command **stamps** a new **history** on the disks of the copy. A map belongs to one history,
//! and so do the checksums of notches and notes.
//!
//! 1. **The latest history in reach is the pool's.** A disk of an earlier one is [abandoned](Kin::Abandoned), and counts as
//!    empty: it has no vote, note or replica, however many such disks there are. The catalog and every node remember a
//!    history too, and follow no map of an earlier one.
//! 2. **All nameplates are stamped before any label.** Only a label has a map, so nothing serves in the new history until
//!    every disk of the copy is known to belong to it. A command that is cut short therefore abandons none of them.
//! 3. **A command that finds labels half stamped finishes those first** ([`Restore::next`]). So no disk is ever two
//!    histories behind its nameplate.
//!
//! A history is later than every one that its command has found. Two restores that see nothing of each other, as from one
//! copy, are ordered by their clocks.

use serde::{Deserialize, Serialize};

/// The pool's life from one restore to the next. The default is the [first](History::FIRST).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct History {
    began_ms: u64,
    random: u64,
}

impl History {
    /// That of a pool which has had no restore.
    pub const FIRST: History = History { began_ms: 0, random: 0 };

    /// One that begins at this time, and is later than those of all `disks`.
    pub fn after(disks: impl IntoIterator<Item = Stamps>, unix_ms: u64, random: u64) -> History {
        let latest = History::latest(disks).unwrap_or_default();
        // A clock beyond the year 2248 must not use up the histories.
        History { began_ms: unix_ms.min(1 << 43).max(latest.began_ms + 1), random }
    }

    /// The pool's, by the `disks` in reach. `None` if all are empty.
    pub fn latest(disks: impl IntoIterator<Item = Stamps>) -> Option<History> {
        disks.into_iter().filter_map(Stamps::history).max()
    }

    /// For checksums.
    pub fn to_word(self) -> u64 {
        self.began_ms ^ self.random
    }
}

/// The histories on one disk. A label or a nameplate that is missing or damaged has none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Stamps {
    /// That of its label's map.
    pub label: Option<History>,
    /// That of its nameplate.
    pub nameplate: Option<History>,
}

/// How a disk stands to a map's history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Kin {
    /// It is of that history, or empty.
    #[default]
    Own,
    /// It is of that history, but still has the label of an earlier one. That counts as damaged.
    HalfStamped,
    /// A restore has given it up. It counts as empty.
    Abandoned,
    /// A restore has given the map up. Nobody may lead by that map, or touch this disk for it.
    Later,
}

impl Stamps {
    fn history(self) -> Option<History> {
        self.label.max(self.nameplate)
    }

    /// How the disk stands to a map of this `history`.
    pub fn kin(self, history: History) -> Kin {
        match self.history() {
            Some(own) if own > history => Kin::Later,
            Some(own) if own < history => Kin::Abandoned,
            _ if self.label.is_some_and(|label| label < history) => Kin::HalfStamped,
            _ => Kin::Own,
        }
    }

    /// Without the stamp of a command that has labelled no disk, if the latest label is of this `history`. Nothing has
    /// served under that stamp, so the disk is what it was before.
    fn before_any_attempt(self, history: History) -> Stamps {
        match self.label {
            Some(label) if label == history => Stamps { nameplate: self.nameplate.min(self.label), ..self },
            _ => self,
        }
    }
}

/// What the command does next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Restore {
    /// Give the newest map of this history to the [half stamped](Kin::HalfStamped) disks, and look again.
    Finish(History),
    /// Stamp a new history on all nameplates, and then on the labels. Its map follows the newest of this one.
    Begin(History),
    /// The disks are not of one copy.
    Refuse,
}

impl Restore {
    /// `kept` are the disks with replicas that the operator has not given up. `None` if none has a label.
    pub fn next(kept: impl Iterator<Item = Stamps> + Clone) -> Option<Restore> {
        let history = kept.clone().filter_map(|it| it.label).max()?;
        let any_is = |kin| kept.clone().any(|it| it.before_any_attempt(history).kin(history) == kin);
        Some(if any_is(Kin::Abandoned) || any_is(Kin::Later) {
            Restore::Refuse
        } else if any_is(Kin::HalfStamped) {
            Restore::Finish(history)
        } else {
            Restore::Begin(history)
        })
    }
}
