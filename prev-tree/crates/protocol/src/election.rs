//! Agreement on the map: Paxos, with a **label** on each box as the acceptor.
//!
//! A leader holds a **session** on each box that it reaches, and a box serves only the last session that was opened.
//! It reads the labels, takes the newest map among them, and writes a higher **term** on a majority. A map is agreed
//! once a majority of its [`Voters`] holds it.
//!
//! The twist is that a box may restart on an old or an empty disk, and cannot know. Three rules deal with that.
//!
//! 1. **Only a believed disk gets a label,** and so a vote. Any other still counts in the size of a majority. If it
//!    voted, the right disk could come back without those votes. It is believed again once the other boxes have
//!    agreed on a map that gives up its replicas, and that disowns every earlier disk of the box.
//! 2. **A disk is believed unless its [witnesses](crate::witness) expose it.** A label is like a replica's state: one
//!    box may lose it unnoticed, unless it has been secured there. So a promise or a map needs a [firm](is_firm) majority,
//!    and so does the election that looks for them.
//! 3. **A box may have forgotten a promise that was not secured.** So a restarted box's label is rewritten only after a
//!    majority has answered without it. And a map counts only on sessions that were all open before it was first written.
//!    Otherwise one label could take it and forget it, an election miss it, and a session opened afterwards complete a
//!    majority that never was.

use crate::term::Term;
use crate::voters::{BoxId, BoxSet, Voters};
use crate::witness::Verdict;

/// Whether `boxes` are a majority that outlasts one disk that goes back. Those that are `sure` cannot do so unnoticed:
/// a label that is written has been secured there, and one that is read is on a disk that has passed.
pub fn is_firm(voters: Voters, boxes: BoxSet, sure: BoxSet) -> bool {
    voters.is_majority(boxes) && boxes.minus(sure).iter().all(|it| voters.is_majority(boxes.without(it)))
}

/// Under which of a box's boots its label was written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Labelled {
    /// The one that is running.
    ThisBoot,
    /// One before.
    EarlierBoot,
    /// It has no label, or a damaged one.
    Never,
}

/// What a session finds on a box.
#[derive(Clone, Copy, Debug)]
pub struct Found {
    /// Its label.
    pub labelled: Labelled,
    /// What the check of its notch has found.
    pub verdict: Verdict,
}

/// How far a box's disk can be believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Disk {
    /// It has not restarted since its label was written.
    Fresh,
    /// It has restarted, and no witness knows a higher notch.
    Restarted,
    /// The same, but its label is damaged.
    Unlabelled,
    /// A witness knows a higher notch.
    Old,
    /// It has a label, but no notch. So nothing says how old it is.
    Unnotched,
    /// It has neither. The box may only have started without its disk.
    Empty,
}

impl Disk {
    /// A disk is believed also while too few of its witnesses answer. It is then not [sure](is_firm).
    pub fn judge(found: Found) -> Disk {
        match (found.verdict, found.labelled) {
            (Verdict::Failed, _) => Disk::Old,
            (Verdict::NoNotch, Labelled::Never) => Disk::Empty,
            (Verdict::NoNotch, _) => Disk::Unnotched,
            (_, Labelled::ThisBoot) => Disk::Fresh,
            (_, Labelled::EarlierBoot) => Disk::Restarted,
            (_, Labelled::Never) => Disk::Unlabelled,
        }
    }

    /// Whether a leader may write a label on it.
    pub fn is_believed(self) -> bool {
        matches!(self, Disk::Fresh | Disk::Restarted | Disk::Unlabelled)
    }

    /// What a leader of `term` does before it writes to a box that has answered again, and has `promised` a term.
    pub fn welcome(self, promised: Term, term: Term) -> Welcome {
        match self {
            _ if promised > term => Welcome::Resign,
            Disk::Fresh => Welcome::AtOnce,
            _ => Welcome::AfterConfirming,
        }
    }
}

/// See [`Disk::welcome`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Welcome {
    /// Nothing.
    AtOnce,
    /// It sees that it still has a majority without this box, which may have forgotten a promise to a later term.
    AfterConfirming,
    /// A later term has begun.
    Resign,
}

/// Why no leader can be elected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deadlock {
    /// There is a bare majority, with a disk that has not passed. More voters or witnesses must come back, or an operator
    /// must trust that disk.
    Unchecked,
    /// There is none. Boxes must come back, or an operator must call for [`Voters::rescue`].
    TooFew,
}

/// The members that an election has heard. It must have held all of these sessions at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Roll {
    believed: BoxSet,
    labelled: BoxSet,
    passed: BoxSet,
}

impl FromIterator<(BoxId, Found)> for Roll {
    fn from_iter<I: IntoIterator<Item = (BoxId, Found)>>(answers: I) -> Roll {
        let mut roll = Roll::default();
        for (box_id, found) in answers {
            let add_if = |set: BoxSet, belongs: bool| if belongs { set.with(box_id) } else { set };
            let disk = Disk::judge(found);
            roll.believed = add_if(roll.believed, disk.is_believed());
            roll.labelled = add_if(roll.labelled, matches!(disk, Disk::Fresh | Disk::Restarted));
            roll.passed = add_if(roll.passed, found.verdict.pass().is_some());
        }
        roll
    }
}

impl Roll {
    /// The boxes whose disks are believed.
    pub fn believed(&self) -> BoxSet {
        self.believed
    }

    /// The labels that count, if they are enough. `voters` are those of the newest map on any of the boxes. The leader
    /// writes its term and that map on these labels, and is elected once a [firm](is_firm) majority has them.
    pub fn count(&self, voters: Voters) -> Result<BoxSet, Deadlock> {
        if !voters.is_majority(self.labelled) {
            return Err(Deadlock::TooFew);
        }
        is_firm(voters, self.labelled, self.passed).then_some(self.labelled).ok_or(Deadlock::Unchecked)
    }
}
