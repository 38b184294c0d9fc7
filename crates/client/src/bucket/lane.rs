//! One server does not race itself: its writes to a bucket queue in a lane, and share the next step.

use std::cell::RefCell;
use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::rc::Rc;

use foldhash::fast::FixedState;
use layout::Bucket;

use super::write;
use crate::call::{Call, Needs};
use crate::node::Node;
use crate::update::CALLS_PER_STEP_MAX;

#[derive(Default)]
pub struct Lanes {
    /// A bucket is here for as long as some task has its turn.
    waiting: RefCell<HashMap<Bucket, VecDeque<Rc<Call>>, FixedState>>,
}

impl Lanes {
    pub fn submit(&self, node: &Rc<Node>, bucket: Bucket, call: Rc<Call>) {
        match self.waiting.borrow_mut().entry(bucket) {
            Entry::Occupied(lane) => lane.into_mut().push_back(call),
            Entry::Vacant(lane) => {
                lane.insert(VecDeque::new());
                node.host.spawn(Box::pin(write::drive(node.clone(), bucket, smallvec::smallvec![call])));
            }
        }
    }

    /// Drops the calls that have ended from a batch, and adds those that wait.
    pub(super) fn top_up(&self, bucket: Bucket, batch: &mut write::Batch) {
        batch.retain(|call| call.is_open());
        let mut waiting = self.waiting.borrow_mut();
        let lane = waiting.get_mut(&bucket).expect("the caller has the turn");
        // A failed condition needs no swap once the puts beside it are absorbed, which a new put never is.
        let retried = batch.iter().any(|call| call.needs != Needs::Nothing && call.ceiling.get().is_some());
        let joins = |call: &Call| !retried || call.needs != Needs::Nothing;
        while let Some(call) = lane.pop_front_if(|call| batch.len() < CALLS_PER_STEP_MAX && joins(call)) {
            batch.extend(call.is_open().then_some(call));
        }
    }

    pub(super) fn pass_turn(&self, node: &Rc<Node>, bucket: Bucket) {
        match self.waiting.borrow_mut().entry(bucket) {
            Entry::Occupied(lane) if lane.get().is_empty() => drop(lane.remove()),
            _ => node.host.spawn(Box::pin(write::drive(node.clone(), bucket, write::Batch::new()))),
        }
    }
}
