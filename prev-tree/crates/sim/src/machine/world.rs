//! One thread's executor, in virtual time. Every task belongs to a process that can be paused or killed.

use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::fmt::Arguments;
use std::future::{Future, poll_fn};
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use fabric::{LocalFuture, Time};

use super::Dice;

/// More polls than this at one instant, or readings of the clock in one poll, are a loop that never waits.
const POLLS_PER_INSTANT_MAX: u64 = 2_000_000;

/// How a process's clocks differ from the true time.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    /// The monotonic clock's speed, in 64ths.
    pub rate: u64,
    pub wall_skew_ms: i64,
}

impl Clock {
    pub const TRUE: Clock = Clock { rate: 64, wall_skew_ms: 0 };

    pub fn reading(self, now: Time) -> Time {
        Duration::from_nanos(now.as_nanos() as u64 * self.rate / 64)
    }

    /// The first true time at which the clock shows at least `reading`.
    pub fn reaches(self, reading: Time) -> Time {
        Duration::from_nanos((reading.as_nanos().min(1 << 56) as u64 * 64).div_ceil(self.rate))
    }

    pub fn unix_ms(self, now: Time) -> u64 {
        (1_800_000_000_000 + now.as_millis() as u64).saturating_add_signed(self.wall_skew_ms)
    }
}

pub struct Process {
    pub name: String,
    pub clock: Clock,
    /// How far its wall clock has been set since it started.
    pub stepped_ms: Cell<i64>,
    /// Its host says that no time service sets its wall clock.
    pub is_unsynchronised: Cell<bool>,
    /// For how long its clock since boot has stood still, as in a virtual machine that was paused.
    pub unnoticed: Cell<Duration>,
    /// Unless this is set before it first runs, it is on a machine of its own.
    pub machine: Cell<Option<u32>>,
    alive: Cell<bool>,
    paused_until: Cell<Time>,
}

impl Process {
    pub fn new(name: impl Into<String>, clock: Clock) -> Rc<Process> {
        let (stepped_ms, is_unsynchronised, unnoticed, machine, paused_until) = Default::default();
        let alive = Cell::new(true);
        Rc::new(Process {
            name: name.into(),
            clock,
            stepped_ms,
            is_unsynchronised,
            unnoticed,
            machine,
            alive,
            paused_until,
        })
    }

    pub fn is_alive(&self) -> bool {
        self.alive.get()
    }

    pub fn pause_until(&self, time: Time) {
        self.paused_until.set(self.paused_until.get().max(time));
    }

    pub fn paused_until(&self) -> Time {
        self.paused_until.get()
    }
}

type ReadyQueue = Arc<Mutex<VecDeque<Arc<Wakeup>>>>;

struct Wakeup {
    task: usize,
    queued: AtomicBool,
    ready: ReadyQueue,
}

impl Wake for Wakeup {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.queued.load(Relaxed) {
            self.queued.store(true, Relaxed);
            self.ready.lock().expect("one thread").push_back(self.clone());
        }
    }
}

struct Task {
    process: Rc<Process>,
    future: LocalFuture<()>,
    waker: Waker,
    parked_until: Time,
}

/// Values that keep their index, in places that are used again.
struct Slab<T> {
    places: Vec<Option<T>>,
    free: Vec<usize>,
}

impl<T> Slab<T> {
    fn new() -> RefCell<Slab<T>> {
        RefCell::new(Slab { places: Vec::new(), free: Vec::new() })
    }

    fn insert(&mut self, make: impl FnOnce(usize) -> T) -> usize {
        let index = self.free.pop().unwrap_or_else(|| {
            self.places.push(None);
            self.places.len() - 1
        });
        self.places[index] = Some(make(index));
        index
    }

    fn remove(&mut self, index: usize) -> Option<T> {
        self.free.push(index);
        self.places[index].take()
    }
}

pub struct World {
    /// The script's. All else has [dice of its own](World::dice_of).
    pub dice: Dice,
    /// What those are made from.
    source: Dice,
    named_dice: RefCell<BTreeMap<String, Rc<Dice>>>,
    now: Cell<Time>,
    tasks: RefCell<Slab<Task>>,
    ready: ReadyQueue,
    timers: RefCell<BinaryHeap<Reverse<(u64, usize)>>>,
    sleepers: RefCell<Slab<Waker>>,
    /// Ready tasks run in random order, rather than in turn. Each instant is a round of these dice.
    shuffle: Option<Dice>,
    failure: RefCell<Option<String>>,
    trace: Option<RefCell<Vec<String>>>,
    digest: Cell<u64>,
    readings: Cell<u64>,
}

impl World {
    pub fn new(seed: u64, traced: bool) -> Rc<World> {
        // With `DICE=N` a test keeps its pools and gets other luck, as it does when the product sends a frame more.
        let luck = cfg!(test).then(|| std::env::var("DICE").ok()).flatten().unwrap_or_default();
        let dice = Dice::new(seed);
        let source = dice.named(&format!("luck {luck}"));
        Rc::new(World {
            shuffle: dice.one_in(2).then(|| source.named("order of tasks")),
            dice,
            source,
            named_dice: RefCell::default(),
            now: Cell::new(Duration::from_secs(1)),
            tasks: Slab::new(),
            ready: ReadyQueue::default(),
            timers: RefCell::default(),
            sleepers: Slab::new(),
            failure: RefCell::default(),
            trace: traced.then(RefCell::default),
            digest: Cell::default(),
            readings: Cell::default(),
        })
    }

    /// The dice of one link, node, box or source of faults. Nobody else's draws change what they give.
    pub fn dice_of(&self, name: &str) -> Rc<Dice> {
        let mut all = self.named_dice.borrow_mut();
        all.entry(name.into()).or_insert_with(|| Rc::new(self.source.named(name))).clone()
    }

    pub fn now(&self) -> Time {
        self.now.get()
    }

    /// Time stands still during a poll, so only a panic gets out of a loop that watches the clock.
    pub fn read_clock(&self, process: &Process) -> Time {
        self.readings.update(|readings| readings + 1);
        assert!(self.readings.get() < POLLS_PER_INSTANT_MAX, "{} spins without yielding", process.name);
        process.clock.reading(self.now())
    }

    pub fn spawn(&self, process: &Rc<Process>, future: LocalFuture<()>) {
        if process.is_alive() {
            self.tasks.borrow_mut().insert(|task| {
                let waker =
                    Waker::from(Arc::new(Wakeup { task, queued: false.into(), ready: self.ready.clone() }));
                waker.wake_by_ref();
                Task { process: process.clone(), future, waker, parked_until: Time::ZERO }
            });
        }
    }

    pub fn wake_at(&self, time: Time, waker: Waker) {
        let sleeper = self.sleepers.borrow_mut().insert(|_| waker);
        self.timers.borrow_mut().push(Reverse((time.as_nanos() as u64, sleeper)));
    }

    /// Lets time pass within one poll, as a long computation does. No other task runs meanwhile.
    #[cfg(test)]
    pub fn compute_for(&self, duration: Duration) {
        self.now.update(|now| now + duration);
    }

    /// Lets other tasks run, even if `duration` is zero.
    pub async fn sleep(&self, duration: Duration) {
        let (due, mut armed) = (self.now() + duration, false);
        poll_fn(|context| {
            if !std::mem::replace(&mut armed, true) {
                self.wake_at(due, context.waker().clone());
                return Poll::Pending;
            }
            if self.now() >= due { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
    }

    pub fn kill(&self, process: &Rc<Process>) {
        process.alive.set(false);
        let mut tasks = self.tasks.borrow_mut();
        let its = |task: &Task| Rc::ptr_eq(&task.process, process);
        let indices: Vec<_> =
            (0..tasks.places.len()).filter(|&at| tasks.places[at].as_ref().is_some_and(its)).collect();
        let dead: Vec<_> = indices.into_iter().map(|index| tasks.remove(index)).collect();
        // Destructors may call back.
        drop(tasks);
        drop(dead);
    }

    /// Ends the run. The first reason stands.
    pub fn fail(&self, reason: String) {
        self.note(format_args!("FAILED: {reason}"));
        self.failure.borrow_mut().get_or_insert(reason);
    }

    pub fn is_traced(&self) -> bool {
        self.trace.is_some()
    }

    pub fn note(&self, line: Arguments) {
        if let Some(trace) = &self.trace {
            trace.borrow_mut().push(format!("{:>12.3} {line}", self.now().as_secs_f64() * 1e3));
        }
    }

    pub fn take_trace(&self) -> Vec<String> {
        self.trace.as_ref().map(RefCell::take).unwrap_or_default()
    }

    /// Folds `word` and the time into a sum that two equal runs share.
    pub fn absorb(&self, word: u64) {
        let mixed = self.digest.get().rotate_left(23) ^ word ^ self.now().subsec_nanos() as u64;
        self.digest.set(mixed.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    }

    pub fn digest(&self) -> u64 {
        self.digest.get()
    }

    /// Runs all tasks until `main` ends or something fails.
    pub fn run<T: 'static>(&self, main: impl Future<Output = T> + 'static) -> Result<T, String> {
        let output = Rc::new(Cell::new(None));
        let result = output.clone();
        self.spawn(&Process::new("main", Clock::TRUE), Box::pin(async move { result.set(Some(main.await)) }));
        let mut polls = 0;
        loop {
            if let Some(reason) = self.failure.take() {
                return Err(reason);
            }
            if let Some(output) = output.take() {
                return Ok(output);
            }
            if let Some(task) = self.next_ready() {
                polls += 1;
                self.poll(task, polls);
                continue;
            }
            let Reverse((due, sleeper)) =
                self.timers.borrow_mut().pop().ok_or("every task waits for ever")?;
            if Duration::from_nanos(due) > self.now() {
                self.now.set(Duration::from_nanos(due));
                self.shuffle.iter().for_each(|dice| dice.begin_round(due));
                polls = 0;
            }
            let waker = self.sleepers.borrow_mut().remove(sleeper);
            waker.expect("a timer has its sleeper").wake();
        }
    }

    fn next_ready(&self) -> Option<usize> {
        let mut ready = self.ready.lock().expect("one thread");
        let index =
            self.shuffle.as_ref().filter(|_| ready.len() > 1).map_or(0, |dice| dice.below(ready.len()));
        let wakeup = ready.swap_remove_front(index)?;
        wakeup.queued.store(false, Relaxed);
        Some(wakeup.task)
    }

    /// A wakeup may outlive its task and rouse the next in that place, which does no harm.
    fn poll(&self, index: usize, polls: u64) {
        let Some(mut task) = self.tasks.borrow_mut().places[index].take() else { return };
        if polls > POLLS_PER_INSTANT_MAX {
            self.fail(format!("{} spins without waiting", task.process.name));
        }
        self.readings.set(0);
        let resumes_at = task.process.paused_until();
        if resumes_at > self.now() {
            if std::mem::replace(&mut task.parked_until, resumes_at) != resumes_at {
                self.wake_at(resumes_at, task.waker.clone());
            }
        } else if task.future.as_mut().poll(&mut Context::from_waker(&task.waker)).is_ready()
            // It may have been killed during its own poll, when it was not in its place.
            || !task.process.is_alive()
        {
            self.tasks.borrow_mut().remove(index);
            return;
        }
        self.tasks.borrow_mut().places[index] = Some(task);
    }

    /// Drops every task. They refer to the world, so without this neither would be freed.
    pub fn end(&self) {
        self.readings.set(0);
        let tasks = self.tasks.replace(Slab::new().into_inner()).places;
        tasks.iter().flatten().for_each(|task| task.process.alive.set(false));
        drop(tasks);
        self.ready.lock().expect("one thread").clear();
    }
}
