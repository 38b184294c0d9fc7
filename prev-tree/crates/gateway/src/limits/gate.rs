//! Keeps an overloaded thread from serving everybody slowly, and so nobody in time.
//!
//! A connection needs a **place** to run commands that go to the pool. There are as many as the thread and its homes
//! can serve without falling behind. So calls that merely wait for a slow link keep nobody out. Those whose boxes are known
//! to be out need no place.
//!
//! A free place goes to whoever has waited longest. But where clients give up, that one is about to do so too. Then
//! the newest goes first.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use fabric::{Host, Time};
use tokio::sync::Notify;

use crate::limits::door::Door;
use crate::limits::task::Task;
use crate::threads::post::Post;

const PLACES_MIN: usize = 128;
/// While more than those are wanted, the number is reviewed after each pause of this length.
const REVIEW_PAUSE: Duration = Duration::from_millis(1);
/// A thread is behind if work that is ready waits for longer than this.
const LATENESS_MAX: Duration = Duration::from_millis(1);
/// A review adds or takes one place in so many.
const STEP_DIVISOR: usize = 8;
/// A turn that has outlasted so many reviews is waiting for something else than the thread, and loses its place.
const TURN_REVIEWS_MAX: u32 = 12;
/// So many places go to the newest, for each client that gives up.
const NEWEST_PER_LEAVER: usize = 16;
const NEWEST_MAX: usize = 4096;

pub struct Gate {
    places: Cell<usize>,
    /// By the number of their ticket: how many reviews their present turn has outlasted.
    holders: RefCell<BTreeMap<u64, u32>>,
    /// By the number of their ticket. Nobody waits while a place is free.
    waiting: RefCell<BTreeMap<u64, Rc<Task>>>,
    tickets: Cell<u64>,
    /// How many of the next places go to the newest.
    for_newest: Cell<usize>,
    crowded: Notify,
}

/// A place, or the wait for one. Dropping it gives that up.
pub struct Ticket {
    gate: Rc<Gate>,
    number: u64,
}

impl Gate {
    pub fn new() -> Rc<Gate> {
        let (holders, waiting, tickets, for_newest, crowded) = Default::default();
        Rc::new(Gate { places: PLACES_MIN.into(), holders, waiting, tickets, for_newest, crowded })
    }

    pub fn has_room(&self) -> bool {
        self.taken() < self.places.get()
    }

    fn taken(&self) -> usize {
        self.holders.borrow().len()
    }

    /// If the ticket has to wait, `task` is woken when it has its place.
    pub fn join(self: &Rc<Gate>, task: &Rc<Task>) -> Ticket {
        let number = self.tickets.replace(self.tickets.get() + 1);
        if self.has_room() {
            self.holders.borrow_mut().insert(number, 0);
        } else {
            self.waiting.borrow_mut().insert(number, task.clone());
        }
        if self.wanted() > PLACES_MIN {
            self.crowded.notify_one();
        }
        Ticket { gate: self.clone(), number }
    }

    /// A client has given up waiting.
    pub fn note_leaver(&self) {
        self.for_newest.update(|count| (count + NEWEST_PER_LEAVER).min(NEWEST_MAX));
    }

    fn wanted(&self) -> usize {
        self.taken() + self.waiting.borrow().len()
    }

    fn fill(&self) {
        let mut waiting = self.waiting.borrow_mut();
        while self.has_room() {
            let for_newest = self.for_newest.replace(self.for_newest.get().saturating_sub(1));
            let next = if for_newest > 0 { waiting.pop_last() } else { waiting.pop_first() };
            let Some((number, task)) = next else { break };
            self.holders.borrow_mut().insert(number, 0);
            task.wake();
        }
    }

    fn review(&self, is_behind: bool) {
        self.holders.borrow_mut().retain(|_, reviews| {
            *reviews += 1;
            *reviews <= TURN_REVIEWS_MAX
        });
        let places = self.places.get();
        if is_behind {
            let in_use = places.min(self.taken());
            self.places.set((in_use - in_use / STEP_DIVISOR).max(PLACES_MIN));
        } else if self.wanted() > places {
            self.places.set(places + places / STEP_DIVISOR);
        }
        self.fill();
    }

    /// Fits the number of places to what gets done. It asks one home at a time, so one that stalls closes nothing.
    pub async fn keep<C: Clone + 'static>(
        self: Rc<Gate>,
        host: Rc<dyn Host>,
        post: Rc<Post<C>>,
        homes: usize,
        door: Arc<Door>,
    ) {
        let mut line = 0;
        for home in (0..homes).cycle() {
            while self.wanted() <= PLACES_MIN {
                self.crowded.notified().await;
            }
            let late_at = host.now() + REVIEW_PAUSE + LATENESS_MAX;
            host.sleep(REVIEW_PAUSE).await;
            if post.reaches(home) {
                host.timeout(LATENESS_MAX, post.send(home, Time::MAX, async |_| ())).await;
            }
            self.review(host.now() >= late_at);
            let line_before = std::mem::replace(&mut line, self.waiting.borrow().len());
            door.record(line_before, line);
        }
    }
}

impl Ticket {
    pub fn has_place(&self) -> bool {
        !self.gate.waiting.borrow().contains_key(&self.number)
    }

    pub fn begin_turn(&self) {
        self.gate.holders.borrow_mut().entry(self.number).and_modify(|reviews| *reviews = 0);
    }

    /// Takes a place though none is free.
    pub fn push_in(&self) {
        if self.gate.waiting.borrow_mut().remove(&self.number).is_some() {
            self.gate.holders.borrow_mut().insert(self.number, 0);
        }
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        if self.gate.waiting.borrow_mut().remove(&self.number).is_none() {
            self.gate.holders.borrow_mut().remove(&self.number);
            self.gate.fill();
        }
    }
}

#[test]
fn turns_that_only_wait_lose_their_places_though_the_thread_is_behind() {
    let (gate, task) = (Gate::new(), Rc::default());
    let holders = Vec::from_iter((0..PLACES_MIN).map(|_| gate.join(&task)));
    let waiter = gate.join(&task);
    for are_working in [true, false] {
        for _ in 0..2 * TURN_REVIEWS_MAX {
            holders.iter().filter(|_| are_working).for_each(Ticket::begin_turn);
            gate.review(true);
        }
        assert_eq!(waiter.has_place(), !are_working);
    }
}
