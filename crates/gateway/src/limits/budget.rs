//! Bounds the memory that one thread's clients hold together.
//!
//! The reply to a write is **owed**, and so is any that is small or has been begun. All else that a connection holds is **loose**.
//! When the clients exceed the limit, the one with most loose memory is **evicted**, so the cost of hoarding falls on the
//! hoarder: its connection begins no more calls, and gives memory back by answering with errors. That memory counts until
//! it is really gone, and until then the others do not read, parse or start a command.
//! So the limit is exceeded only by one step of one connection, and by what the boxes were already sending.
//!
//! Each connection has a small **reserve**. Within that it is never evicted, and hardly ever waits, so small commands
//! are served whatever the other clients do.
//!
//! A connection may always have one call to the pool in flight. Each further one is a **spare call**, which is charged.
//! Those are given only while half of the budget is free, so a shortage makes pipelines slower before it evicts any.
//!
//! The gateway's backlogs are held in equal parts by all threads that have connections.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use tokio::sync::Notify;

use crate::limits::promise::Debts;
use crate::limits::task::{Task, until};

/// The state of one call in flight, without its value. Measured on gets that wait their turn for a large value.
pub const CALL_BYTES: usize = 20 << 10;
/// Enough to read, run and answer one command with a value of 4 KiB.
pub const RESERVE_BYTES: usize = 16 << 10;

pub struct Budget {
    limit_bytes: usize,
    held_bytes: Cell<usize>,
    /// The part of that which evicted clients are about to give back.
    evicted_bytes: Cell<usize>,
    /// The part of that which is the thread's share of the backlogs.
    backlog_bytes: Cell<usize>,
    /// The clients that are beyond their reserve, and have not been evicted.
    evictable: RefCell<BTreeMap<u64, Rc<Holder>>>,
    given_back: Notify,
    pub debts: Arc<Debts>,
}

/// What one connection holds.
#[derive(Clone, Copy, Default)]
pub struct Holdings {
    pub input_bytes: usize,
    pub owed_bytes: usize,
    pub other_bytes: usize,
    /// Its client takes no replies, so it is evicted before any that works.
    pub is_stale: bool,
}

impl Holdings {
    pub fn loose_bytes(self) -> usize {
        self.input_bytes + self.other_bytes
    }

    fn all_bytes(self) -> usize {
        self.loose_bytes() + self.owed_bytes
    }

    fn is_beyond_reserve(self) -> bool {
        self.loose_bytes() > RESERVE_BYTES
    }
}

/// What calls have declared.
#[derive(Clone, Copy, Default)]
struct Charges {
    owed_bytes: usize,
    other_bytes: usize,
}

#[derive(Default)]
struct Holder {
    holdings: Cell<Holdings>,
    /// The part of that which folds that still run have charged for.
    in_folds: Cell<Charges>,
    evicted: Cell<bool>,
    eviction: Notify,
    task: Rc<Task>,
}

#[derive(Debug, PartialEq)]
pub struct Evicted;

/// One connection's part of a [`Budget`].
pub struct Account {
    id: u64,
    holder: Rc<Holder>,
    budget: Rc<Budget>,
    /// Present in the account [of a fold](Account::for_fold).
    own: Option<Cell<Charges>>,
}

impl Budget {
    pub fn new(limit_bytes: usize) -> Rc<Budget> {
        Rc::new(Budget {
            limit_bytes,
            held_bytes: Cell::new(0),
            evicted_bytes: Cell::new(0),
            backlog_bytes: Cell::new(0),
            evictable: RefCell::default(),
            given_back: Notify::new(),
            debts: Debts::new(limit_bytes / 4 * 3),
        })
    }

    pub fn open(self: &Rc<Self>, id: u64, task: Rc<Task>) -> Account {
        Account { id, holder: Rc::new(Holder { task, ..Holder::default() }), budget: self.clone(), own: None }
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes.get()
    }

    pub fn free_bytes(&self) -> usize {
        self.limit_bytes.saturating_sub(self.held_bytes())
    }

    /// While it is not, a connection reads, parses and answers in steps that fit its reserve.
    pub fn is_ample(&self) -> bool {
        self.free_bytes() >= self.limit_bytes / 4
    }

    /// Declares the thread's share of the backlogs, which is less than its limit.
    pub fn set_backlog(&self, bytes: usize) {
        self.record(self.backlog_bytes.replace(bytes), bytes);
    }

    fn is_exceeded(&self) -> bool {
        self.held_bytes() > self.limit_bytes
    }

    /// Whether it will be exceeded even when the evicted have given all back.
    pub fn is_overdrawn(&self) -> bool {
        self.held_bytes() - self.evicted_bytes.get() > self.limit_bytes
    }

    fn record(&self, bytes_before: usize, bytes: usize) {
        let was_exceeded = self.is_exceeded();
        self.held_bytes.update(|total| total - bytes_before + bytes);
        while self.is_overdrawn()
            && let Some(id) = self.largest()
        {
            self.evict(id);
        }
        if was_exceeded && (bytes < bytes_before || self.evicted_bytes.get() == 0) {
            self.given_back.notify_waiters();
        }
    }

    fn largest(&self) -> Option<u64> {
        let evictable = self.evictable.borrow();
        evictable
            .iter()
            .max_by_key(|(_, holder)| (holder.holdings.get().is_stale, holder.holdings.get().loose_bytes()))
            .map(|(&id, _)| id)
    }

    fn evict(&self, id: u64) {
        let Some(holder) = self.evictable.borrow_mut().remove(&id) else { return };
        holder.evicted.set(true);
        holder.task.wake();
        holder.eviction.notify_waiters();
        self.evicted_bytes.update(|total| total + holder.holdings.get().loose_bytes());
    }
}

impl Account {
    /// The same account for calls that run on while their connection declares its holdings. What is charged to this one
    /// counts until the first [`Account::set`] after it has been dropped.
    pub fn for_fold(&self) -> Account {
        Account {
            id: self.id,
            holder: self.holder.clone(),
            budget: self.budget.clone(),
            own: Some(Cell::default()),
        }
    }

    /// Declares all that the connection holds now, apart from its folds.
    pub fn set(&self, mut holdings: Holdings) {
        let in_folds = self.holder.in_folds.get();
        holdings.owed_bytes += in_folds.owed_bytes;
        holdings.other_bytes += in_folds.other_bytes;
        self.amend(holdings);
    }

    fn change_own(&self, change: impl FnOnce(&mut Charges)) {
        let Some(own) = &self.own else { return };
        let (before, mut after) = (own.get(), own.get());
        change(&mut after);
        own.set(after);
        self.holder.in_folds.update(|all| Charges {
            owed_bytes: all.owed_bytes - before.owed_bytes + after.owed_bytes,
            other_bytes: all.other_bytes - before.other_bytes + after.other_bytes,
        });
    }

    fn amend(&self, holdings: Holdings) {
        if !self.is_evicted() {
            self.record(holdings);
        }
    }

    fn record(&self, holdings: Holdings) {
        let before = self.holder.holdings.replace(holdings);
        self.budget.debts.record(before.owed_bytes, holdings.owed_bytes);
        if holdings.is_beyond_reserve() != before.is_beyond_reserve() {
            self.list_if_evictable();
        }
        self.budget.record(before.all_bytes(), holdings.all_bytes());
    }

    fn list_if_evictable(&self) {
        let mut evictable = self.budget.evictable.borrow_mut();
        if self.holdings().is_beyond_reserve() {
            evictable.insert(self.id, self.holder.clone());
        } else {
            evictable.remove(&self.id);
        }
    }

    /// Declares the input alone.
    pub fn set_input(&self, input_bytes: usize) {
        self.amend(Holdings { input_bytes, ..self.holdings() });
    }

    /// Declares more, until the next [`Account::set`]. After an error the memory must not be made or kept.
    pub fn charge(&self, bytes: usize) -> Result<(), Evicted> {
        self.change_own(|own| own.other_bytes += bytes);
        self.amend(Holdings { other_bytes: self.holdings().other_bytes + bytes, ..self.holdings() });
        if self.is_evicted() { Err(Evicted) } else { Ok(()) }
    }

    /// Declares the reply to a write, until the next [`Account::set`].
    pub fn owe(&self, bytes: usize) {
        self.change_own(|own| own.owed_bytes += bytes);
        self.record(Holdings { owed_bytes: self.holdings().owed_bytes + bytes, ..self.holdings() });
    }

    pub fn refund(&self, bytes: usize) {
        self.change_own(|own| own.other_bytes = own.other_bytes.saturating_sub(bytes));
        self.amend(Holdings {
            other_bytes: self.holdings().other_bytes.saturating_sub(bytes),
            ..self.holdings()
        });
    }

    /// What it has declared. The loose part stands still while it is evicted.
    pub fn holdings(&self) -> Holdings {
        self.holder.holdings.get()
    }

    pub fn is_evicted(&self) -> bool {
        self.holder.evicted.get()
    }

    pub async fn eviction(&self) {
        until(|| self.is_evicted()).await;
    }

    /// The same for a future that is not polled whenever its task is.
    pub async fn eviction_in_fold(&self) {
        while !self.is_evicted() {
            self.holder.eviction.notified().await;
        }
    }

    /// Evicts it, unless it is within its reserve.
    pub fn give_way(&self) {
        self.budget.evict(self.id);
    }

    /// Ends an eviction, and declares what the connection has kept.
    pub fn readmit(&self, kept: Holdings) {
        if self.holder.evicted.take() {
            self.budget.evicted_bytes.update(|total| total - self.holdings().loose_bytes());
            self.list_if_evictable();
        }
        self.set(kept);
    }

    /// Charges for up to `wanted` spare calls, until the next [`Account::set`]. Returns how many.
    pub fn take_spare_calls(&self, wanted: usize) -> usize {
        let free_bytes = (self.budget.limit_bytes / 2).saturating_sub(self.budget.held_bytes());
        let count = wanted.min(free_bytes / CALL_BYTES);
        if count > 0 && self.charge(count * CALL_BYTES).is_ok() { count } else { 0 }
    }

    /// Whether it may keep what it has declared, and take another step.
    ///
    /// A small command can have a large reply. So even those within their reserve must let the evicted run at some point.
    pub fn has_room(&self) -> bool {
        let budget = &self.budget;
        let leeway_bytes = if self.holdings().is_beyond_reserve() { 0 } else { budget.limit_bytes / 8 };
        let fits = budget.held_bytes() <= budget.limit_bytes + leeway_bytes;
        !self.is_evicted() && (fits || budget.evicted_bytes.get() == 0)
    }

    /// Waits until evicted clients have given back enough, or this one is among them.
    pub async fn wait_for_room(&self) {
        while !self.has_room() && !self.is_evicted() {
            tokio::select! {
                biased;
                () = self.budget.given_back.notified() => {}
                () = self.eviction() => {}
            }
        }
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        match self.own {
            Some(_) => self.change_own(|own| *own = Charges::default()),
            None => self.readmit(Holdings::default()),
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn loose(input_mib: usize, other_mib: usize) -> Holdings {
        Holdings { input_bytes: input_mib << 20, other_bytes: other_mib << 20, ..Holdings::default() }
    }

    #[test]
    fn the_hoarder_is_evicted_and_others_wait_until_it_is_gone() {
        let budget = Budget::new(100 << 20);
        let hoarder = budget.open(1, Rc::default());
        let modest = budget.open(2, Rc::default());
        hoarder.set(loose(0, 95));
        assert_eq!(modest.charge(10 << 20), Ok(()));
        assert_eq!(hoarder.charge(50 << 20), Err(Evicted));
        assert_eq!(modest.wait_for_room().now_or_never(), None);
        drop(hoarder);
        assert_eq!(modest.wait_for_room().now_or_never(), Some(()));
        assert_eq!(budget.held_bytes(), 10 << 20);
    }

    #[test]
    fn backlogs_count_against_the_limit_and_a_client_that_gives_back_is_readmitted() {
        let budget = Budget::new(100 << 20);
        let hoarder = budget.open(1, Rc::default());
        hoarder.set(loose(20, 60));
        budget.set_backlog(30 << 20);
        assert!(hoarder.is_evicted());
        hoarder.readmit(loose(20, 10));
        hoarder.set_input(5 << 20);
        assert_eq!((hoarder.is_evicted(), budget.held_bytes()), (false, 45 << 20));
    }

    #[test]
    fn beside_owed_replies_that_fill_the_budget_a_client_has_its_reserve_and_no_more() {
        let budget = Budget::new(1 << 20);
        let [creditor, modest] = [1, 2].map(|id| budget.open(id, Rc::default()));
        creditor.set(Holdings { owed_bytes: 1 << 20, ..Holdings::default() });
        assert_eq!((modest.charge(RESERVE_BYTES), modest.has_room()), (Ok(()), true));
        assert_eq!((modest.charge(1), creditor.is_evicted()), (Err(Evicted), false));
    }

    #[test]
    fn a_stale_client_gives_way_to_a_larger_one_that_works() {
        let budget = Budget::new(3 << 20);
        let [stale, working] = [1, 2].map(|id| budget.open(id, Rc::default()));
        stale.set(Holdings { is_stale: true, ..loose(0, 1) });
        assert_eq!((working.charge(3 << 20), stale.is_evicted()), (Ok(()), true));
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
