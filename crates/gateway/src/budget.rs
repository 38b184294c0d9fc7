//! Bounds the memory that one thread's connections hold together. When they exceed it, the connection
//! that holds most is closed, so the cost of hoarding falls on the hoarder.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::rc::Rc;

use futures::future::{AbortHandle, AbortRegistration};

pub struct Budget {
    limit_bytes: usize,
    held_bytes: Cell<usize>,
    holders: RefCell<HashMap<u64, Rc<Holder>>>,
}

struct Holder {
    held_bytes: Cell<usize>,
    eviction: AbortHandle,
}

/// One connection's part of a [`Budget`].
pub struct Account {
    id: u64,
    holder: Rc<Holder>,
    budget: Rc<Budget>,
}

impl Budget {
    pub fn new(limit_bytes: usize) -> Rc<Budget> {
        Rc::new(Budget { limit_bytes, held_bytes: Cell::new(0), holders: RefCell::default() })
    }

    /// An account, and the means to end its connection's task when it is evicted.
    pub fn open(self: &Rc<Self>, id: u64) -> (Account, AbortRegistration) {
        let (eviction, registration) = AbortHandle::new_pair();
        let holder = Rc::new(Holder { held_bytes: Cell::new(0), eviction });
        self.holders.borrow_mut().insert(id, holder.clone());
        (Account { id, holder, budget: self.clone() }, registration)
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes.get()
    }

    fn record(&self, holder: &Holder, bytes: usize) {
        self.held_bytes.set(self.held_bytes.get() - holder.held_bytes.replace(bytes) + bytes);
    }
}

impl Account {
    /// Declares all that the connection holds now.
    pub fn settle(&self, bytes: usize) {
        if self.is_evicted() {
            return;
        }
        let budget = &self.budget;
        budget.record(&self.holder, bytes);
        while budget.held_bytes.get() > budget.limit_bytes {
            let holders = budget.holders.borrow();
            let largest = holders.values().max_by_key(|holder| holder.held_bytes.get()).expect("this one");
            budget.record(largest, 0);
            largest.eviction.abort();
        }
    }

    /// Declares memory taken since the last [`Account::settle`].
    pub fn charge(&self, bytes: usize) {
        self.settle(self.holder.held_bytes.get() + bytes);
    }

    pub fn is_evicted(&self) -> bool {
        self.holder.eviction.is_aborted()
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.budget.record(&self.holder, 0);
        self.budget.holders.borrow_mut().remove(&self.id);
    }
}

#[test]
fn the_hoarder_is_evicted_and_not_the_one_who_crosses_the_limit() {
    let budget = Budget::new(100);
    let ((hoarder, _), (modest, _)) = (budget.open(1), budget.open(2));
    hoarder.settle(95);
    modest.charge(10);
    assert!(hoarder.is_evicted() && !modest.is_evicted());
    hoarder.charge(50);
    assert_eq!(budget.held_bytes(), 10);
    drop((hoarder, modest));
    assert_eq!(budget.held_bytes(), 0);
}
