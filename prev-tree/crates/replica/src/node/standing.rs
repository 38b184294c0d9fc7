//! What a node and its leases remember of [witnesses](crate::node::witness).

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use fabric::Link;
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
    /// The same for a check.
    pub next_check: RefCell<Option<Round>>,
    /// A check has waited in vain for a witness. Until then, those that have no lease to show it count as late.
    pub witness_late_until: Cell<fabric::Time>,
    /// Held by the check that is under way.
    pub checking: futures::lock::Mutex<()>,
    /// A round has ended, or its steps should look at the time.
    pub changed: Signal,
}

/// Whether a round has secured its box, or found it to pass, once it has ended.
pub(crate) type Round = Rc<Cell<Option<bool>>>;

impl Standing {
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
