//! The keys for which a server has a steward at work: the task that runs a collection's jobs.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use bytes::Bytes;
use replica::Signal;
use tree::JobId;

use crate::error::Error;

/// What a steward and the calls on its key tell each other.
#[derive(Default)]
pub struct Office {
    /// A call has asked for a job since the steward last looked at the root.
    pub is_wanted: Cell<bool>,
    /// A call waits for that job, so it is worth running for any backlog.
    pub is_awaited: Cell<bool>,
    /// The job that this server has listed, or may have.
    pub job: Cell<Option<JobId>>,
    /// Raised when the backlog may have shrunk, or the steward has failed.
    pub progress: Signal,
    pub failure: Cell<Option<Error>>,
}

#[derive(Default)]
pub struct Stewards {
    pub offices: RefCell<BTreeMap<Bytes, Rc<Office>>>,
    /// The sites to which this server is copying nodes, each with the key of its collection.
    pub gathering: RefCell<Vec<(u128, Bytes)>>,
    /// The keys of the hashes from which this server is removing lapsed fields.
    pub sweeping: RefCell<BTreeSet<Bytes>>,
}

impl Stewards {
    /// Whether this server has a steward at `key`.
    pub fn is_at_work(&self, key: &Bytes) -> bool {
        self.offices.borrow().contains_key(key)
    }

    /// Whether this server runs a job at `key`.
    pub fn has_job(&self, key: &Bytes) -> bool {
        self.offices.borrow().get(key).is_some_and(|office| office.job.get().is_some())
    }
}
