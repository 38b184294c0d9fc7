//! One server does not race itself: its writes to a bucket queue in a lane, and share the next step.

use std::cell::RefCell;
use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use fabric::Host;
use foldhash::fast::FixedState;
use layout::Bucket;

use super::write;
use crate::call::Call;
use crate::node::Node;
use crate::update::CALLS_PER_STEP_MAX;

const HOTTEST_BUCKETS: usize = 16;

#[derive(Default)]
pub struct Lanes {
    /// A bucket is here for as long as some task has its turn.
    waiting: RefCell<HashMap<Bucket, VecDeque<Rc<Call>>, FixedState>>,
    /// Lost races, of the buckets that have most.
    hottest: RefCell<Vec<(Bucket, u64)>>,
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
        while let Some(call) = lane.pop_front_if(|_| batch.len() < CALLS_PER_STEP_MAX) {
            batch.extend(call.is_open().then_some(call));
        }
    }

    pub(super) fn pass_turn(&self, node: &Rc<Node>, bucket: Bucket) {
        match self.waiting.borrow_mut().entry(bucket) {
            Entry::Occupied(lane) if lane.get().is_empty() => drop(lane.remove()),
            _ => node.host.spawn(Box::pin(write::drive(node.clone(), bucket, write::Batch::new()))),
        }
    }

    /// Notes a lost race, and says how long to back off.
    pub(super) fn lose(
        &self,
        bucket: Bucket,
        races: u32,
        round_trip: Duration,
        host: &(dyn Host + 'static),
    ) -> Duration {
        let mut hottest = self.hottest.borrow_mut();
        if let Some((_, losses)) = hottest.iter_mut().find(|(hot, _)| *hot == bucket) {
            *losses += 1;
        } else if hottest.len() < HOTTEST_BUCKETS {
            hottest.push((bucket, 1));
        } else if let Some(coldest) = hottest.iter_mut().min_by_key(|(_, losses)| *losses) {
            *coldest = (bucket, coldest.1 + 1);
        }
        // The first retry is at once: most losers are puts, which then find themselves absorbed.
        if races < 3 { Duration::ZERO } else { host.jitter(round_trip * (1 << (races - 3).min(6))) }
    }

    pub fn hottest(&self) -> Vec<(Bucket, u64)> {
        self.hottest.borrow().clone()
    }
}
