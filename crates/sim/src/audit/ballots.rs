//! Counting votes: whether those that the boxes have held allow a commit, or another round. It shares no code with
//! [`protocol::agreement`], and knows what no step can: every vote, and every word that each alarm has had.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use fabric::Time;
use protocol::{Replica, ReplicaSet, Round};

use super::Auditor;
use super::witnesses::Footing;

/// What has happened on a box while a head was in its slot.
#[derive(Default)]
pub struct Stay {
    pub is_durable: Cell<bool>,
    /// The two words of its zone's alarm, XORed, at each time.
    pub calms: RefCell<Vec<u64>>,
}

/// One vote that a replica has held.
#[derive(Clone)]
pub struct Ballot {
    pub round: Round,
    pub position: Replica,
    /// Its position was being moved.
    pub is_half: bool,
    pub stay: Rc<Stay>,
    /// How often its zone's alarm has been raised on its box, and how often it had been when the vote came.
    pub alarms: (Rc<Cell<u64>>, u64),
    /// Its box, just before it came.
    pub footing: Option<Footing>,
}

/// The circumstances in which the votes of one bucket are counted.
pub struct Tally<'a> {
    pub auditor: &'a Auditor,
    pub now: Time,
    /// The positions that may have told a node of votes which the audit could not read.
    pub unreadable: ReplicaSet,
    /// When a box last lost something.
    pub harmed_at: Option<Time>,
}

fn positions(ballots: &[Ballot], counts: impl Fn(&Ballot) -> bool) -> ReplicaSet {
    let counted = ballots.iter().filter(|it| it.stay.is_durable.get() && counts(it));
    counted.fold(ReplicaSet::EMPTY, |positions, it| positions.with(it.position))
}

impl Tally<'_> {
    pub fn has_blind_spot(&self) -> bool {
        !self.unreadable.is_empty()
    }

    /// Whether every box still knows what it has voted for since `time`.
    pub fn remembers_since(&self, time: Time) -> bool {
        !self.has_blind_spot() && self.harmed_at < Some(time)
    }

    /// The most positions that a node can have counted.
    fn count(&self, ballots: &[Ballot], counts: impl Fn(&Ballot) -> bool) -> usize {
        (positions(ballots, counts) | self.unreadable).len()
    }

    fn is_sealed(&self, ballot: &Ballot) -> bool {
        ballot.alarms.0.get() > ballot.alarms.1
            && ballot.footing.is_none_or(|footing| !self.auditor.could_go_back_to(footing))
    }

    /// Whether all three have held such a vote, or a pair that has been sealed since.
    fn is_safe(&self, ballots: &[Ballot], counts: impl Fn(&Ballot) -> bool) -> bool {
        self.count(ballots, &counts) == 3 || self.count(ballots, |it| counts(it) && self.is_sealed(it)) >= 2
    }

    /// The number of the last round in which a state with these votes can be shown committed.
    pub fn commit_round(&self, ballots: &[Ballot]) -> Result<u32, &'static str> {
        let firm = || ballots.iter().map(|it| it.round).filter(|round| round.is_firm);
        let safe = firm().filter(|&round| self.is_safe(ballots, |it| it.round == round));
        let is_shared = |calm: &u64| {
            let has_it = |it: &Ballot| it.round == Round::FIRST && it.stay.calms.borrow().contains(calm);
            *calm != 0 && self.count(ballots, has_it) == 3
        };
        if let Some(number) = safe.map(|round| round.number).max() {
            Ok(number)
        } else if ballots.iter().any(|it| it.stay.calms.borrow().iter().any(is_shared)) {
            Ok(0)
        } else if firm().any(|round| self.count(ballots, |it| it.round == round) >= 2) {
            Err("which only a pair holds that has not been sealed")
        } else {
            Err("which has been neither firm on a quorum nor on all three in one calm")
        }
    }

    /// Whether a state with the votes `own`, among `all` for its seq, may be the first in `round`.
    pub fn allows_round(&self, round: Round, own: &[Ballot], all: &[Ballot]) -> Result<(), &'static str> {
        let is_before = |it: &Ballot| it.round.number + 1 == round.number;
        if self.count(own, is_before) < if round.is_firm { 2 } else { 1 } {
            Err("though too few have held it in the round before")
        } else if !self.is_safe(all, is_before) {
            Err("though the round before was neither on all three nor sealed")
        } else {
            Ok(())
        }
    }

    /// Whether these votes are a majority in the first round, which whoever began `round` must have heard.
    pub fn outvotes(&self, ballots: &[Ballot], round: Round, all: &[Ballot]) -> bool {
        round.number == 1
            && positions(ballots, |it| it.round == Round::FIRST && !it.is_half).len() >= 2
            && self.count(all, |it| self.is_sealed(it)) < 2
    }

    /// Whether these votes for a state keep each of its rivals out of `round`.
    pub fn binds(ballots: &[Ballot], round: Round) -> bool {
        let holders = |its: Round| positions(ballots, |it| it.round == its && !it.is_half).len();
        let binds = |its: Round| its == round || (its.number < round.number && holders(its) >= 2);
        holders(Round::FIRST) == 3 || ballots.iter().any(|it| it.round.is_firm && binds(it.round))
    }
}
