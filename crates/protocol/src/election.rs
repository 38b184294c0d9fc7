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
//! 2. **A restarted box is believed by its stamp.** Several times a second each box gets a higher stamp, which is
//!    then noted on the others. A disk that is behind those notes is old.
//! 3. **An image from after the last stamp** passes for a good disk. So a restarted box's label is rewritten only
//!    after a majority has answered without it. An election that has no such majority waits for the other voters.
//!    And a map counts only on sessions that were all open before it was first written. Otherwise one label could take
//!    it and forget it, an election miss it, and a session opened afterwards complete a majority that never was.

use crate::term::{Stamp, Term};
use crate::voters::{BoxId, BoxSet, Voters};

/// Under which of a box's boots its label was written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Labelled {
    /// The one that is running, and nobody has found that its disk has gone back since.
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
    /// The map has let this boot in, and servers have been shown that.
    pub has_served: bool,
    /// Its own stamp, if it has a table of stamps.
    pub stamp: Option<Stamp>,
}

/// How far a box's disk can be believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Disk {
    /// Its label cannot have gone back.
    Fresh,
    /// The box has restarted, and its stamp is good.
    Restarted,
    /// It is believed, but its label is damaged.
    Unlabelled,
    /// Its stamp is behind.
    Old,
    /// It has a label, but no stamp. So nothing says how old it is.
    Unstamped,
    /// It has neither. The box may only have started without its disk.
    Empty,
}

impl Disk {
    /// See [`Stamp::is_good`] for `noted` and `lowest`.
    pub fn judge(found: Found, noted: Stamp, lowest: Stamp) -> Disk {
        let is_believed = found.has_served || found.stamp.is_some_and(|stamp| stamp.is_good(noted, lowest));
        match found.labelled {
            Labelled::ThisBoot => Disk::Fresh,
            Labelled::EarlierBoot if is_believed => Disk::Restarted,
            Labelled::Never if is_believed => Disk::Unlabelled,
            _ if found.stamp.is_some() => Disk::Old,
            Labelled::EarlierBoot => Disk::Unstamped,
            Labelled::Never => Disk::Empty,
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

/// How long recovery waits for boxes that could show a good stamp to be misleading.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Wait {
    /// The time that the operator has set is not up yet.
    GoesOn,
    /// It is up.
    IsOver,
    /// The operator has set recovery to wait for ever.
    ForEver,
}

/// Why no leader can be elected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deadlock {
    /// There is a majority only if every restarted box's stamp is believed, and other voters may yet come.
    Waiting,
    /// There is none. Boxes must come back, or an operator must call for [`Voters::rescue`].
    TooFew,
}

/// The members that an election has heard. It must have held all of these sessions at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Roll {
    answered: BoxSet,
    believed: BoxSet,
    fresh: BoxSet,
    restarted: BoxSet,
    empty: BoxSet,
}

impl FromIterator<(BoxId, Disk)> for Roll {
    fn from_iter<I: IntoIterator<Item = (BoxId, Disk)>>(disks: I) -> Roll {
        let mut roll = Roll::default();
        for (box_id, disk) in disks {
            let add_if = |set: BoxSet, belongs: bool| if belongs { set.with(box_id) } else { set };
            roll.answered = roll.answered.with(box_id);
            roll.believed = add_if(roll.believed, disk.is_believed());
            roll.fresh = add_if(roll.fresh, disk == Disk::Fresh);
            roll.restarted = add_if(roll.restarted, disk == Disk::Restarted);
            roll.empty = add_if(roll.empty, matches!(disk, Disk::Unstamped | Disk::Empty));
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
    /// writes its term and that map on these labels, and is elected once a majority has them.
    pub fn count(&self, voters: Voters, wait: Wait) -> Result<BoxSet, Deadlock> {
        let labelled = self.fresh | self.restarted;
        if !voters.is_majority(labelled) {
            return Err(Deadlock::TooFew);
        }
        let is_sure = self.restarted.iter().all(|doubted| voters.is_majority(labelled.without(doubted)));
        let absent = voters.all().minus(self.answered);
        let awaited = match wait {
            Wait::GoesOn => absent,
            Wait::IsOver => BoxSet::EMPTY,
            Wait::ForEver => absent | (voters.all() & self.empty),
        };
        if is_sure || awaited.is_empty() { Ok(labelled) } else { Err(Deadlock::Waiting) }
    }
}
