//! One server does not race itself: its writes to a bucket wait in a queue, and share the next step.

use std::cell::RefCell;
use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::rc::Rc;

use fabric::Time;
use foldhash::fast::FixedState;
use layout::Bucket;

use crate::update::CALLS_PER_STEP_MAX;
use crate::write::call::{Batch, Call};

/// A task's turn at a bucket. It only keeps a server from racing itself, so a task may go on without it.
pub struct Turn {
    pub bucket: Bucket,
    is_held: bool,
}

impl Turn {
    /// For a task that goes on without.
    pub fn none(bucket: Bucket) -> Turn {
        Turn { bucket, is_held: false }
    }

    pub fn is_held(&self) -> bool {
        self.is_held
    }
}

#[derive(Default)]
pub struct WriteQueues {
    /// A bucket is here for as long as some task has its turn.
    waiting: RefCell<HashMap<Bucket, VecDeque<Rc<Call>>, FixedState>>,
}

impl WriteQueues {
    /// Queues `call`. If the bucket's turn was free, it hands the call back with the turn.
    pub fn join(&self, bucket: Bucket, call: Rc<Call>) -> Option<(Turn, Rc<Call>)> {
        match self.waiting.borrow_mut().entry(bucket) {
            Entry::Occupied(queue) => {
                queue.into_mut().push_back(call);
                None
            }
            Entry::Vacant(queue) => {
                queue.insert(VecDeque::new());
                Some((Turn { bucket, is_held: true }, call))
            }
        }
    }

    /// The bucket's turn, if that is free.
    #[inline]
    pub fn take_turn(&self, bucket: Bucket) -> Option<Turn> {
        let mut waiting = self.waiting.borrow_mut();
        let Entry::Vacant(queue) = waiting.entry(bucket) else { return None };
        queue.insert(VecDeque::new());
        Some(Turn { bucket, is_held: true })
    }

    /// Adds to a batch the calls that wait for this turn. It drops those that have ended, or cannot last until `swap_at`.
    pub fn top_up(&self, turn: &Turn, batch: &mut Batch, swap_at: Time) {
        // A call that is alone can cost no other its attempt, and may need no swap.
        let is_alone = batch.len() == 1;
        batch.retain(|call| if is_alone { call.is_open() } else { call.can_swap_at(swap_at) });
        if turn.is_held {
            let mut waiting = self.waiting.borrow_mut();
            let queue = waiting.get_mut(&turn.bucket).expect("a turn has a queue");
            take(queue, batch, |call| call.can_swap_at(swap_at));
        }
    }

    pub fn has_waiting(&self, bucket: Bucket) -> bool {
        self.waiting.borrow().get(&bucket).is_some_and(|queue| !queue.is_empty())
    }

    /// Gives up `turn`. If calls are waiting for it, it returns their turn and their batch.
    pub fn pass(&self, turn: &mut Turn) -> Option<(Turn, Batch)> {
        let bucket = std::mem::take(&mut turn.is_held).then_some(turn.bucket)?;
        let mut waiting = self.waiting.borrow_mut();
        let Entry::Occupied(mut queue) = waiting.entry(bucket) else { unreachable!("a turn has a queue") };
        let mut batch = Batch::new();
        take(queue.get_mut(), &mut batch, Call::is_open);
        if batch.is_empty() {
            queue.remove();
            return None;
        }
        Some((Turn { bucket, is_held: true }, batch))
    }
}

fn take(queue: &mut VecDeque<Rc<Call>>, batch: &mut Batch, is_wanted: impl Fn(&Call) -> bool) {
    while let Some(call) = queue.pop_front_if(|_| batch.len() < CALLS_PER_STEP_MAX) {
        batch.extend(is_wanted(&call).then_some(call));
    }
}
