//! Bounds the memory that one thread's clients hold together.
//!
//! When they exceed the limit, the client that holds most is **evicted**, so the cost of hoarding falls on the hoarder:
//! its connection begins no more calls, and gives memory back by answering with errors. That memory counts until it is
//! really gone, and until then nobody reads, parses or starts a command.
//! So the limit is exceeded only by one step of one connection, and by what the boxes were already sending.
//!
//! A connection may always have one call to the pool in flight. Each further one is a **spare call**, which is charged.
//! Those are given only while half of the budget is free, so a shortage makes pipelines slower before it evicts any.
//!
//! The gateway's backlogs are held in equal parts by all threads that have connections.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use tokio::sync::Notify;

use crate::task::{Task, until};

/// The state of one call in flight, without its value. Measured on gets that wait their turn for a large value.
pub const CALL_BYTES: usize = 20 << 10;

pub struct Budget {
    limit_bytes: usize,
    held_bytes: Cell<usize>,
    /// The part of that which evicted clients are about to give back.
    evicted_bytes: Cell<usize>,
    /// The part of that which is the thread's share of the backlogs.
    backlog_bytes: Cell<usize>,
    /// The clients that have not been evicted.
    holders: RefCell<BTreeMap<u64, Rc<Holder>>>,
    back_within_limit: Notify,
}

#[derive(Default)]
struct Holder {
    held_bytes: Cell<usize>,
    /// The part of that which is for its input.
    input_bytes: Cell<usize>,
    evicted: Cell<bool>,
    task: Rc<Task>,
}

#[derive(Debug, PartialEq)]
pub struct Evicted;

/// One connection's part of a [`Budget`].
pub struct Account {
    id: u64,
    holder: Rc<Holder>,
    budget: Rc<Budget>,
}

impl Budget {
    pub fn new(limit_bytes: usize) -> Rc<Budget> {
        Rc::new(Budget {
            limit_bytes,
            held_bytes: Cell::new(0),
            evicted_bytes: Cell::new(0),
            backlog_bytes: Cell::new(0),
            holders: RefCell::default(),
            back_within_limit: Notify::new(),
        })
    }

    pub fn open(self: &Rc<Self>, id: u64, task: Rc<Task>) -> Account {
        let holder = Rc::new(Holder { task, ..Holder::default() });
        self.holders.borrow_mut().insert(id, holder.clone());
        Account { id, holder, budget: self.clone() }
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes.get()
    }

    /// Declares the thread's share of the backlogs, which is less than its limit.
    pub fn set_backlog(&self, bytes: usize) {
        self.record(&self.backlog_bytes, bytes);
        self.evict_excess();
    }

    fn is_exceeded(&self) -> bool {
        self.held_bytes.get() > self.limit_bytes
    }

    fn record(&self, part: &Cell<usize>, bytes: usize) {
        let was_exceeded = self.is_exceeded();
        let bytes_before = part.replace(bytes);
        self.held_bytes.update(|total| total - bytes_before + bytes);
        if was_exceeded && !self.is_exceeded() {
            self.back_within_limit.notify_waiters();
        }
    }

    fn evict_excess(&self) {
        while self.held_bytes.get() - self.evicted_bytes.get() > self.limit_bytes {
            self.evict_largest();
        }
    }

    fn evict_largest(&self) {
        let mut holders = self.holders.borrow_mut();
        let largest = holders.iter().max_by_key(|(_, holder)| holder.held_bytes.get());
        let id = *largest.expect("somebody holds the excess").0;
        let holder = holders.remove(&id).expect("it was just found");
        holder.evicted.set(true);
        holder.task.wake();
        self.evicted_bytes.update(|total| total + holder.held_bytes.get());
    }
}

impl Account {
    /// Declares all that the connection holds now, or is about to: for its input, and besides.
    pub fn set(&self, input_bytes: usize, other_bytes: usize) {
        if !self.is_evicted() {
            self.holder.input_bytes.set(input_bytes);
            self.budget.record(&self.holder.held_bytes, input_bytes + other_bytes);
            self.budget.evict_excess();
        }
    }

    /// Declares the input alone. After an error that must not grow.
    pub fn set_input(&self, bytes: usize) -> Result<(), Evicted> {
        self.set(bytes, self.other_bytes());
        if self.is_evicted() { Err(Evicted) } else { Ok(()) }
    }

    fn other_bytes(&self) -> usize {
        self.held_bytes() - self.holder.input_bytes.get()
    }

    /// Declares more, until the next [`Account::set`]. After an error the memory must not be made or kept.
    pub fn charge(&self, bytes: usize) -> Result<(), Evicted> {
        self.set(self.holder.input_bytes.get(), self.other_bytes() + bytes);
        if self.is_evicted() { Err(Evicted) } else { Ok(()) }
    }

    /// What it has declared. That stands still while it is evicted.
    pub fn held_bytes(&self) -> usize {
        self.holder.held_bytes.get()
    }

    /// That of all the thread's clients together.
    pub fn limit_bytes(&self) -> usize {
        self.budget.limit_bytes
    }

    pub fn is_evicted(&self) -> bool {
        self.holder.evicted.get()
    }

    pub async fn eviction(&self) {
        until(|| self.is_evicted()).await;
    }

    /// Ends an eviction. The connection must then declare what it has kept.
    pub fn readmit(&self) {
        self.holder.evicted.set(false);
        self.budget.evicted_bytes.update(|total| total - self.held_bytes());
        self.budget.holders.borrow_mut().insert(self.id, self.holder.clone());
    }

    pub fn refund(&self, bytes: usize) {
        self.set(self.holder.input_bytes.get(), self.other_bytes().saturating_sub(bytes));
    }

    /// Charges for up to `wanted` spare calls, until the next [`Account::set`]. Returns how many.
    pub fn take_spare_calls(&self, wanted: usize) -> usize {
        let free_bytes = (self.budget.limit_bytes / 2).saturating_sub(self.budget.held_bytes());
        let count = wanted.min(free_bytes / CALL_BYTES);
        if count > 0 && self.charge(count * CALL_BYTES).is_ok() { count } else { 0 }
    }

    pub fn has_room(&self) -> bool {
        !self.budget.is_exceeded() && !self.is_evicted()
    }

    /// Waits until evicted clients have given back enough, or this one is among them.
    pub async fn wait_for_room(&self) {
        while self.budget.is_exceeded() && !self.is_evicted() {
            tokio::select! {
                biased;
                () = self.budget.back_within_limit.notified() => {}
                () = self.eviction() => {}
            }
        }
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        if self.holder.evicted.get() {
            self.budget.evicted_bytes.update(|total| total - self.holder.held_bytes.get());
        }
        self.budget.record(&self.holder.held_bytes, 0);
        self.budget.holders.borrow_mut().remove(&self.id);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn the_hoarder_is_evicted_and_others_wait_until_it_is_gone() {
        let budget = Budget::new(100);
        let hoarder = budget.open(1, Rc::default());
        let modest = budget.open(2, Rc::default());
        hoarder.set(0, 95);
        assert_eq!(modest.charge(10), Ok(()));
        assert_eq!(hoarder.charge(50), Err(Evicted));
        assert_eq!(modest.wait_for_room().now_or_never(), None);
        drop(hoarder);
        assert_eq!(modest.wait_for_room().now_or_never(), Some(()));
        assert_eq!(budget.held_bytes(), 10);
    }

    #[test]
    fn backlogs_count_against_the_limit_and_a_client_that_gives_back_is_readmitted() {
        let budget = Budget::new(100);
        let hoarder = budget.open(1, Rc::default());
        hoarder.set(20, 60);
        budget.set_backlog(30);
        assert!(hoarder.is_evicted());
        hoarder.readmit();
        hoarder.set(20, 10);
        assert_eq!((hoarder.set_input(5), budget.held_bytes()), (Ok(()), 45));
    }

    #[test]
    fn spare_calls_take_at_most_half_of_the_budget() {
        let budget = Budget::new(20 * CALL_BYTES);
        let [one, other] = [1, 2].map(|id| budget.open(id, Rc::default()));
        assert_eq!([one.take_spare_calls(8), other.take_spare_calls(8), one.take_spare_calls(1)], [8, 2, 0]);
        one.refund(3 * CALL_BYTES);
        assert_eq!(other.take_spare_calls(8), 3);
    }
}
