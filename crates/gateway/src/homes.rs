//! Which thread of a gateway does what. Any thread may make any call, so a wrong choice costs time, and nothing else.
//!
//! A frame costs a system call at each end, and each round trip of a call waits behind whatever else its thread does. So
//! under load a few threads, the **homes**, make the calls, each for neighbouring hash slots that lie on the same few
//! boxes. The others serve the connections. How far that goes follows the [load](crate::load):
//!
//! | when | then |
//! |---|---|
//! | the gateway has hardly anything to do | each thread makes its own calls |
//! | its keys are on under six boxes, or nearly all of a thread's calls go to the same three | each thread makes its own reads |
//! | one thread lags more than another, a home's lag counting double | it gives that one a connection |
//! | a home lags far more than the other threads | it **spills**: they take on more and more of its calls |

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use client::HashSlot;
use fabric::Host;
use tokio::sync::Notify;

use crate::load::{FEW_PIPELINES, Loads};
use crate::writers::{Writers, Writing};

const BOXES_OF_A_RUN: usize = 3;
const THREADS_FOR_A_HOME: usize = 4;
/// A thread that has calls samples its load this often.
const PACE: Duration = Duration::from_millis(2);
/// It gives a connection away at most once in so many samples, which then show what that has done.
const SAMPLES_FOR_A_MOVE: u64 = 2;
/// A home spills its calls in so many parts, one more or less at each sample.
const SPILL_PARTS: u32 = 32;
/// The counts of calls are halved when they come to this many.
const CALLS_REMEMBERED: u32 = 1024;

/// How a gateway shares its work out. The simulator has no load, and few boxes, so it needs the other two.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sharing {
    ByLoad,
    /// Every thread is a home, and is handed all its calls. Connections stay where they are.
    Fixed,
    /// Homes spill and connections move all the time, at random.
    AtRandom,
}

/// What the threads know of each other.
pub struct Staff {
    sharing: Sharing,
    loads: Loads,
    writers: Writers,
}

impl Staff {
    pub fn new(threads: usize, sharing: Sharing) -> Arc<Staff> {
        Arc::new(Staff { sharing, loads: Loads::new(threads), writers: Writers::default() })
    }
}

/// The hash slots are cut into equal **runs**, which lie on about three boxes each. The threads stand in rows, with one
/// for each run, and the first rows are the homes.
#[derive(Default)]
struct Plan {
    /// The hash slots that are cut. The others join the run that is nearest.
    own: Range<usize>,
    hands_reads_on: bool,
    /// By home: how many parts of its calls this thread keeps from it.
    spilled: Vec<u32>,
    /// By run: how many calls this thread has lately had.
    calls: Vec<u32>,
    calls_in_all: u32,
}

impl Plan {
    fn home_of(&self, slot: HashSlot) -> usize {
        let (homes, runs, length) = (self.spilled.len(), self.calls.len(), self.own.len().max(1));
        let part = slot.index().saturating_sub(self.own.start).min(length - 1) * homes / length;
        part % (homes / runs) * runs + part / (homes / runs)
    }

    /// Counts a call, and returns whether nearly all go to the same run.
    fn count_call(&mut self, home: usize) -> bool {
        if self.calls_in_all == CALLS_REMEMBERED {
            self.calls.iter_mut().for_each(|calls| *calls /= 2);
            self.calls_in_all /= 2;
        }
        let run = home % self.calls.len();
        self.calls[run] += 1;
        self.calls_in_all += 1;
        self.calls.len() > 1 && self.calls[run] * 4 > self.calls_in_all * 3
    }
}

/// Where a call is made. It is kept until the call has ended.
pub struct Place<'a> {
    pub thread: usize,
    _writing: Option<Writing<'a>>,
}

/// One thread's choices.
pub struct Homes {
    thread: usize,
    staff: Arc<Staff>,
    plan: RefCell<Plan>,
    is_light: Cell<bool>,
    moves_to: Cell<Option<usize>>,
    has_had_calls: Cell<bool>,
    first_call: Notify,
}

impl Homes {
    pub fn new(thread: usize, staff: Arc<Staff>) -> Homes {
        let (plan, moves_to, has_had_calls, first_call) = Default::default();
        let is_light = Cell::new(staff.sharing == Sharing::ByLoad);
        let homes = Homes { thread, staff, plan, is_light, moves_to, has_had_calls, first_call };
        homes.fit(0..HashSlot::COUNT, BOXES_OF_A_RUN);
        homes
    }

    fn threads(&self) -> usize {
        self.staff.loads.threads()
    }

    /// Clients are expected to ask for the hash slots in `own`, which lie on so many `boxes`.
    pub fn fit(&self, own: Range<usize>, boxes: usize) {
        let (threads, triples) = (self.threads(), (boxes / BOXES_OF_A_RUN).max(1));
        let is_fixed = self.staff.sharing == Sharing::Fixed;
        // A run that ended amid the keys of three boxes would make two threads talk to those.
        let runs = if is_fixed { threads } else { triples / triples.div_ceil((threads * 2 / 3).max(1)) };
        let homes = runs * (threads / THREADS_FOR_A_HOME / runs).max(1);
        let mut plan = self.plan.borrow_mut();
        if runs != plan.calls.len() {
            *plan = Plan { spilled: vec![0; homes], calls: vec![0; runs], ..Plan::default() };
        }
        (plan.own, plan.hands_reads_on) = (own, is_fixed || triples > 1);
    }

    /// Where to make a call on `key`, while this thread has so many `pipelines` at work.
    #[inline]
    pub fn place(&self, key: &[u8], writes: bool, pipelines: usize) -> Place<'_> {
        self.note_call();
        let mut plan = self.plan.borrow_mut();
        if self.threads() == 1 || !(writes || plan.hands_reads_on) {
            return Place { thread: self.thread, _writing: None };
        }
        let slot = HashSlot::of(key);
        let home = plan.home_of(slot);
        let fills_frames = plan.count_call(home) && self.staff.sharing == Sharing::ByLoad;
        let wanted = if self.keeps_all_calls(pipelines) || (fills_frames && !writes) {
            self.thread
        } else if plan.calls_in_all % SPILL_PARTS < plan.spilled[home] {
            self.in_own_row(home, plan.calls.len())
        } else {
            home
        };
        if !writes {
            return Place { thread: wanted, _writing: None };
        }
        let (thread, writing) = self.staff.writers.join(slot, wanted, home);
        Place { thread, _writing: Some(writing) }
    }

    /// Where a write of `key` is likely to be made. `None` if that is anybody's guess.
    pub fn foresee(&self, key: &[u8], pipelines: usize) -> Option<usize> {
        if self.threads() == 1 || self.keeps_all_calls(pipelines) {
            return Some(self.thread);
        }
        let plan = self.plan.borrow();
        Some(plan.home_of(HashSlot::of(key))).filter(|&home| plan.spilled[home] == 0)
    }

    #[inline]
    fn keeps_all_calls(&self, pipelines: usize) -> bool {
        self.is_light.get() && pipelines <= FEW_PIPELINES
    }

    /// The thread that has the same run as `home`. The last row may be short.
    fn in_own_row(&self, home: usize, runs: usize) -> usize {
        let thread = self.thread - self.thread % runs + home % runs;
        if thread < self.threads() { thread } else { thread - runs }
    }

    /// The thread has a call, of its own or of another.
    #[inline]
    pub fn note_call(&self) {
        if !self.has_had_calls.replace(true) {
            self.first_call.notify_one();
        }
    }

    /// A thread that should be given one of this thread's connections.
    #[inline]
    pub fn take_move(&self) -> Option<usize> {
        self.moves_to.take()
    }

    /// Samples the thread's load whenever it has calls, and draws the conclusions.
    pub async fn follow_load(&self, host: &(dyn Host + 'static), pipelines: impl Fn() -> usize) -> ! {
        let Staff { sharing, loads, .. } = &*self.staff;
        while self.threads() > 1 && *sharing != Sharing::Fixed {
            self.first_call.notified().await;
            while self.has_had_calls.take() {
                let due = host.now() + PACE;
                host.sleep(PACE).await;
                if *sharing == Sharing::AtRandom {
                    self.plan.borrow_mut().spilled.fill(host.random() as u32 % SPILL_PARTS);
                    self.moves_to.set(Some(host.random() as usize % self.threads()));
                } else {
                    loads.sample(self.thread, host.now().saturating_sub(due), pipelines());
                    self.adapt(host.random());
                }
            }
            loads.note_idle(self.thread);
            self.is_light.set(*sharing == Sharing::ByLoad && loads.are_light());
        }
        std::future::pending().await
    }

    fn adapt(&self, random: u64) {
        let (loads, plan) = (&self.staff.loads, &mut *self.plan.borrow_mut());
        self.is_light.set(loads.are_light());
        for (home, spilled) in plan.spilled.iter_mut().enumerate() {
            let is_behind = loads.lag_us(home) > 2 * loads.lag_us(self.in_own_row(home, plan.calls.len()));
            *spilled = if is_behind { SPILL_PARTS.min(*spilled + 1) } else { spilled.saturating_sub(1) };
        }
        let is_home = |thread| thread < plan.spilled.len();
        let burden = |thread| loads.lag_us(thread) * if is_home(thread) { 2 } else { 1 };
        // If all chose the least burdened, they would swamp it.
        let other = (random / SAMPLES_FOR_A_MOVE) as usize % self.threads();
        // A connection that has a thread to itself would be no better off elsewhere.
        let may_give = is_home(self.thread) || loads.has_several_pipelines(self.thread);
        let gives = may_give && !self.is_light.get() && random.is_multiple_of(SAMPLES_FOR_A_MOVE);
        self.moves_to.set((gives && 2 * burden(self.thread) > 3 * burden(other)).then_some(other));
    }
}

#[cfg(test)]
mod tests;
