//! Bounds the memory that one thread's clients hold together.
//!
//! When they exceed the limit, the client that holds most is closed, so the cost of hoarding falls on the
//! hoarder. Its memory counts until it is really gone, and until then nobody reads, parses or starts a command.
//! So the limit is exceeded only by one step of one connection, and by what the boxes were already sending.
//!
//! A connection may always have one call to the pool in flight. Each further one is a **spare call**, which is charged.
//! Those are given only while half of the budget is free, so a shortage makes pipelines slower before it closes any.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use tokio::sync::Notify;

use crate::task::{Closed, Task};

/// The state of one call in flight, without its value. Measured on gets that wait their turn for a large value.
pub const CALL_BYTES: usize = 20 << 10;

pub struct Budget {
    limit_bytes: usize,
    held_bytes: Cell<usize>,
    /// The part of that which evicted clients are about to give back.
    evicted_bytes: Cell<usize>,
    /// The clients that have not been evicted.
    holders: RefCell<BTreeMap<u64, Rc<Holder>>>,
    back_within_limit: Notify,
}

struct Holder {
    held_bytes: Cell<usize>,
    evicted: Cell<bool>,
    task: Rc<Task>,
}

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
            holders: RefCell::default(),
            back_within_limit: Notify::new(),
        })
    }

    pub fn open(self: &Rc<Self>, id: u64, task: Rc<Task>) -> Account {
        let holder = Rc::new(Holder { held_bytes: Cell::new(0), evicted: Cell::new(false), task });
        self.holders.borrow_mut().insert(id, holder.clone());
        Account { id, holder, budget: self.clone() }
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes.get()
    }

    fn is_exceeded(&self) -> bool {
        self.held_bytes.get() > self.limit_bytes
    }

    fn record(&self, holder: &Holder, bytes: usize) {
        let was_exceeded = self.is_exceeded();
        let bytes_before = holder.held_bytes.replace(bytes);
        self.held_bytes.update(|total| total - bytes_before + bytes);
        if was_exceeded && !self.is_exceeded() {
            self.back_within_limit.notify_waiters();
        }
    }

    fn evict_largest(&self) {
        let mut holders = self.holders.borrow_mut();
        let largest = holders.iter().max_by_key(|(_, holder)| holder.held_bytes.get());
        let id = *largest.expect("somebody holds the excess").0;
        let holder = holders.remove(&id).expect("it was just found");
        holder.evicted.set(true);
        holder.task.close(Closed::Memory);
        self.evicted_bytes.update(|total| total + holder.held_bytes.get());
    }
}

impl Account {
    /// Declares all that the connection holds now, or is about to.
    pub fn set(&self, bytes: usize) {
        if self.holder.evicted.get() {
            return;
        }
        let budget = &self.budget;
        budget.record(&self.holder, bytes);
        while budget.held_bytes.get() - budget.evicted_bytes.get() > budget.limit_bytes {
            budget.evict_largest();
        }
    }

    /// Declares more, until the next [`Account::set`]. After an error the memory must not be made or kept.
    pub fn charge(&self, bytes: usize) -> Result<(), Closed> {
        self.set(self.holder.held_bytes.get() + bytes);
        if self.holder.evicted.get() { Err(Closed::Memory) } else { Ok(()) }
    }

    pub fn refund(&self, bytes: usize) {
        self.set(self.holder.held_bytes.get().saturating_sub(bytes));
    }

    /// Charges for up to `wanted` spare calls, until the next [`Account::set`]. Returns how many.
    pub fn take_spare_calls(&self, wanted: usize) -> usize {
        let free_bytes = (self.budget.limit_bytes / 2).saturating_sub(self.budget.held_bytes());
        let count = wanted.min(free_bytes / CALL_BYTES);
        if count > 0 && self.charge(count * CALL_BYTES).is_ok() { count } else { 0 }
    }

    /// Charges for memory that the connection can do without, if two thirds of the budget then stay free.
    pub fn take_spare_bytes(&self, bytes: usize) -> bool {
        let is_spare = self.budget.held_bytes() + bytes <= self.budget.limit_bytes / 3;
        bytes == 0 || (is_spare && self.charge(bytes).is_ok())
    }

    /// Waits until evicted clients have given back enough.
    pub async fn wait_for_room(&self) {
        while self.budget.is_exceeded() {
            self.budget.back_within_limit.notified().await;
        }
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        if self.holder.evicted.get() {
            self.budget.evicted_bytes.update(|total| total - self.holder.held_bytes.get());
        }
        self.budget.record(&self.holder, 0);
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
        hoarder.set(95);
        assert_eq!(modest.charge(10), Ok(()));
        assert_eq!(hoarder.charge(50), Err(Closed::Memory));
        assert_eq!(modest.wait_for_room().now_or_never(), None);
        drop(hoarder);
        assert_eq!(modest.wait_for_room().now_or_never(), Some(()));
        assert_eq!(budget.held_bytes(), 10);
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
