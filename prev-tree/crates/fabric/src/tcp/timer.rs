//! Timers that are good to microseconds. Tokio's round up to milliseconds, which is many round trips.

use std::cell::{Cell, LazyCell, RefCell};
use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::future::poll_fn;
use std::io;
use std::os::fd::OwnedFd;
use std::rc::{Rc, Weak};
use std::task::{Poll, Waker};
use std::time::Instant;

use rustix::time::{self, ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::poll_report::PollReport;
use super::quota;
use crate::time::Time;

/// A timer may be late by this fraction of its length, and by at most `SLACK_NS_MAX`. Most timers are
/// deadlines that nobody waits for any more, and this lets them share an interrupt.
const SLACK_DIVISOR: u64 = 128;
const SLACK_NS_MAX: u64 = 1 << 18;

thread_local! {
    static CURRENT: RefCell<Weak<Timers>> = const { RefCell::new(Weak::new()) };
}

pub(super) fn now() -> Time {
    let time = time::clock_gettime(ClockId::Monotonic);
    Time::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Sleeps on this thread's precise timer. Call it inside [`block_on`](super::block_on).
pub async fn sleep_until(at: Instant) {
    // A timer cannot be cancelled. One for every poll would pile up, and all fall due together.
    let mut armed: Option<Waker> = None;
    poll_fn(|context| {
        let Some(left) = at.checked_duration_since(Instant::now()) else { return Poll::Ready(()) };
        if !armed.as_ref().is_some_and(|waker| waker.will_wake(context.waker())) {
            Timers::current().wake_at(now() + left, armed.insert(context.waker().clone()).clone());
        }
        Poll::Pending
    })
    .await
}

/// Makes this thread busy-poll its sockets and timers for `duration`, instead of sleeping. Waking a sleeping
/// core costs the sender about as much as ten operations, and takes longer than the rest of a round trip.
///
/// All polling begins here. It does nothing under a CPU quota that polling could use up.
pub fn stay_awake(duration: Time) {
    let timers = Timers::current();
    if !*timers.may_poll {
        return;
    }
    timers.awake_until_ns.set((now() + duration).as_nanos() as u64);
    // An alarm in the past starts the polling loop at once.
    timers.ring_by(1);
}

/// Whether this thread is busy-polling just now. If so, a task that yields runs again at no cost to anybody.
pub fn is_polling() -> bool {
    let timers = CURRENT.with_borrow(Weak::upgrade);
    timers.is_some_and(|timers| (now().as_nanos() as u64) < timers.awake_until_ns.get())
}

struct Timer {
    due_ns: u64,
    waker: Waker,
}

impl Ord for Timer {
    /// The earliest is the greatest, and so on top of the heap.
    fn cmp(&self, other: &Timer) -> Ordering {
        other.due_ns.cmp(&self.due_ns)
    }
}

impl PartialOrd for Timer {
    fn partial_cmp(&self, other: &Timer) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Timer {
    fn eq(&self, other: &Timer) -> bool {
        self.due_ns == other.due_ns
    }
}

impl Eq for Timer {}

/// One thread's timers, on one kernel timer that is set for the earliest.
pub(super) struct Timers {
    alarm: AsyncFd<OwnedFd>,
    /// `u64::MAX` while the alarm is not set.
    alarm_ns: Cell<u64>,
    awake_until_ns: Cell<u64>,
    /// Only a thread that would poll looks the quota up.
    may_poll: LazyCell<bool>,
    /// Between two polls, other threads of the same core get a turn.
    pub shares_core: Cell<bool>,
    heap: RefCell<BinaryHeap<Timer>>,
}

impl Timers {
    pub fn start() -> io::Result<()> {
        Timers::start_with(quota::allows_polling)
    }

    fn start_with(may_poll: fn() -> bool) -> io::Result<()> {
        let alarm = time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        #[allow(deprecated, reason = "sound for an owned descriptor, and its successor is unsafe")]
        let alarm = AsyncFd::with_interest(alarm, Interest::READABLE)?;
        let timers = Rc::new(Timers {
            alarm,
            alarm_ns: Cell::new(u64::MAX),
            awake_until_ns: Cell::new(0),
            may_poll: LazyCell::new(may_poll),
            shares_core: Cell::new(false),
            heap: RefCell::default(),
        });
        CURRENT.set(Rc::downgrade(&timers));
        tokio::task::spawn_local(timers.run());
        Ok(())
    }

    pub fn current() -> Rc<Timers> {
        CURRENT.with_borrow(Weak::upgrade).expect("this must run inside fabric::tcp::block_on")
    }

    pub fn wake_at(&self, time: Time, waker: Waker) {
        let time_ns = time.as_nanos().min(i64::MAX as u128) as u64;
        let wait_ns = time_ns.saturating_sub(now().as_nanos() as u64);
        let slack_ns = 1 << (wait_ns / SLACK_DIVISOR).clamp(1, SLACK_NS_MAX).ilog2();
        // Setting the alarm to zero would switch it off.
        let due_ns = time_ns.max(1).next_multiple_of(slack_ns);
        self.heap.borrow_mut().push(Timer { due_ns, waker });
        self.ring_by(due_ns);
    }

    /// Sets the alarm, unless it is already set for an earlier time.
    fn ring_by(&self, due_ns: u64) {
        if due_ns < self.alarm_ns.get() {
            self.alarm_ns.set(due_ns);
            let it_value = Time::from_nanos(due_ns).try_into().expect("the time fits");
            let setting = Itimerspec { it_interval: Timespec::default(), it_value };
            time::timerfd_settime(&self.alarm, TimerfdTimerFlags::ABSTIME, &setting).expect("a valid timer");
        }
    }

    async fn run(self: Rc<Self>) {
        let mut report = LazyCell::new(PollReport::open);
        // Setting the alarm resets it, so it never has to be read.
        while let Ok(mut rung) = self.alarm.readable().await {
            rung.clear_ready();
            // While the loop below runs, `ring_by` must not set the alarm: in a virtual machine that costs as
            // much as a wake-up.
            self.alarm_ns.set(0);
            loop {
                let (now_ns, was_awake_until_ns) = (now().as_nanos() as u64, self.awake_until_ns.get());
                // Yielding polls the sockets. So a reply that came before a timer was due is delivered before
                // that timer's task runs, however long this thread was off the processor.
                tokio::task::yield_now().await;
                while let Some(timer) = self.pop_due(now_ns) {
                    timer.waker.wake();
                }
                if now_ns >= self.awake_until_ns.get() {
                    break;
                }
                if let Some(report) = &mut *report {
                    let ended_ns = now().as_nanos() as u64;
                    if self.shares_core.get() {
                        report.note_turn(now_ns..ended_ns, self.awake_until_ns.get() != was_awake_until_ns);
                    } else {
                        report.note_round(now_ns..ended_ns);
                    }
                }
                if self.shares_core.get() {
                    std::thread::yield_now();
                }
            }
            self.alarm_ns.set(u64::MAX);
            if let Some(next) = self.heap.borrow().peek() {
                self.ring_by(next.due_ns);
            }
        }
    }

    fn pop_due(&self, now_ns: u64) -> Option<Timer> {
        self.heap.borrow_mut().peek_mut().filter(|timer| timer.due_ns <= now_ns).map(PeekMut::pop)
    }
}

#[test]
fn a_thread_polls_only_if_its_quota_allows() {
    let polls = |may_poll| {
        super::block_on(async {
            Timers::start_with(may_poll).unwrap();
            stay_awake(Time::from_secs(3600));
            is_polling()
        })
    };
    assert_eq!((polls(|| true), polls(|| false)), (true, false));
}

#[test]
fn a_sleep_sets_one_timer_however_often_it_is_polled() {
    super::block_on(async {
        let mut sleep = std::pin::pin!(sleep_until(Instant::now() + Time::from_secs(3600)));
        for _ in 0..100 {
            assert!(futures::poll!(&mut sleep).is_pending());
        }
        assert_eq!(Timers::current().heap.borrow().len(), 1);
    });
}

#[test]
fn a_wait_that_has_ended_leaves_no_timer_for_its_long_limit() {
    super::block_on(async {
        let host = super::host(&crate::PoolFile::generate(Vec::new())).unwrap();
        assert_eq!(host.timeout(Time::from_secs(86_400), tokio::task::yield_now()).await, Some(()));
        let soon_ns = (now() + Time::from_secs(60)).as_nanos() as u64;
        assert!(Timers::current().heap.borrow().iter().all(|timer| timer.due_ns < soon_ns));
    });
}
