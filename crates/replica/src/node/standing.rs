//! What a node and its leases remember of [witnesses](crate::node::witness).

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::task::Waker;

use fabric::{Link, Stub};
use layout::{BoxId, Series};
use protocol::BoxSet;

use crate::node::notch::Passed;
use crate::signal::Signal;

/// The connections on which a node can use the notes of each box. That box need not be open.
#[derive(Default)]
pub(crate) struct WitnessLinks {
    pub links: RefCell<BTreeMap<BoxId, Rc<Link>>>,
    /// Those that are neither broken nor long silent, as of the last review.
    pub in_reach: Cell<BoxSet>,
    pub changed: Signal,
}

impl WitnessLinks {
    pub fn in_reach(&self) -> BoxSet {
        self.in_reach.get()
    }

    pub fn among(&self, wanted: BoxSet) -> Vec<(BoxId, Rc<Link>)> {
        let links = self.links.borrow();
        (wanted & self.in_reach()).iter().filter_map(|it| Some((it, links.get(&it)?.clone()))).collect()
    }
}

/// What a lease knows of its box's disk.
#[derive(Default)]
pub(crate) struct Standing {
    pub passed: RefCell<Option<Rc<Passed>>>,
    /// The witnesses that the last check has not heard, if their notes could still undo its pass.
    pub unheard: Cell<BoxSet>,
    /// A round of securing that has not begun, and that steps may therefore still join.
    pub next_round: RefCell<Option<Round>>,
    /// The last that has begun, and a verb that has left no later than its first.
    pub last_round: RefCell<Option<(Round, Stub)>>,
    /// The next check, which steps may still join.
    pub next_check: RefCell<Option<Round>>,
    /// Held by the check that is under way.
    pub checking: futures::lock::Mutex<()>,
    /// The rounds that have not ended.
    rounds: RefCell<Vec<Round>>,
}

/// One securing or one check of a box, which many calls may wait for.
#[derive(Clone, Default)]
pub(crate) struct Round(Rc<RoundState>);

#[derive(Default)]
struct RoundState {
    outcome: Cell<Option<bool>>,
    awaited: Cell<BoxSet>,
    waiters: RefCell<Vec<Waker>>,
}

impl Round {
    /// Whether it has secured its box, or found it to pass, once it has ended.
    pub fn outcome(&self) -> Option<bool> {
        self.0.outcome.get()
    }

    /// The late witnesses that a check has done without. Each call decides by its own timeout when they are
    /// [out](protocol::witness::Check::awaited).
    pub fn awaited(&self) -> BoxSet {
        self.0.awaited.get()
    }

    pub fn note_awaited(&self, witnesses: BoxSet) {
        self.0.awaited.set(witnesses);
    }

    /// Wakes `waker` when it ends, or its lease is nudged.
    pub fn subscribe(&self, waker: &Waker) {
        self.0.waiters.borrow_mut().push(waker.clone());
    }

    fn wake(&self) {
        self.0.waiters.take().into_iter().for_each(Waker::wake);
    }
}

impl Standing {
    pub fn begin_round(&self) -> Round {
        let round = Round::default();
        self.rounds.borrow_mut().push(round.clone());
        round
    }

    pub fn end_round(&self, round: &Round, outcome: bool) {
        self.rounds.borrow_mut().retain(|other| !Rc::ptr_eq(&other.0, &round.0));
        round.0.outcome.set(Some(outcome));
        round.wake();
    }

    /// Has all who wait for a round look at the time.
    pub fn nudge(&self) {
        self.rounds.borrow().iter().for_each(Round::wake);
    }

    /// The lease must be checked again.
    pub fn forget_pass(&self) {
        self.passed.take();
    }

    pub fn has_passed(&self, series: Option<Series>) -> bool {
        self.passed.borrow().as_ref().is_some_and(|passed| Some(passed.series) == series)
    }

    /// Whether the witnesses `in_reach` have nothing to add. A pass holds while they are asked, since one whose disk hangs
    /// comes into reach again and again, and never answers.
    pub fn is_checked(&self, series: Option<Series>, in_reach: BoxSet) -> bool {
        self.has_passed(series) && (self.unheard.get() & in_reach).is_empty()
    }
}
