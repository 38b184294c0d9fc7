//! The task that serves a connection: how it shares its thread, and how others end it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Poll, Waker};
use std::time::Duration;

use fabric::Time;

/// A task lets the others run once it has worked this long, or taken this many steps, without waiting.
const TIME_SLICE: Duration = Duration::from_millis(1);
const STEPS_PER_SLICE: usize = 128;

/// The gateway has closed a connection, because it took no replies in time.
#[derive(Debug, PartialEq, Eq)]
pub struct Closed;

#[derive(Default)]
pub struct Task {
    /// The task is closed if this time passes.
    pub deadline: Cell<Option<Time>>,
    /// Whether the thread's ticks wake it.
    pub is_busy: Cell<bool>,
    /// The client has closed its end. It is kept up to date during a turn.
    pub has_lost_client: Cell<bool>,
    /// Its command waits for other clients, and not for the pool.
    pub is_blocked: Cell<bool>,
    /// A command's latency counts from here at the earliest.
    pub unblocked_at: Cell<Time>,
    has_tick: Cell<bool>,
    closed: Cell<bool>,
    waker: RefCell<Option<Waker>>,
    writes_in_flight: Cell<usize>,
    slice_began_at: Cell<Option<Time>>,
    slice_steps: Cell<usize>,
}

impl Task {
    /// Runs `work` until it ends or the task is closed.
    pub async fn run<T>(&self, work: impl Future<Output = T>) -> Result<T, Closed> {
        let mut work = pin!(work);
        let is_ending = || self.closed.get() && self.writes_in_flight.get() == 0;
        poll_fn(|context| {
            self.waker.borrow_mut().get_or_insert_with(|| context.waker().clone());
            self.slice_began_at.set(None);
            self.slice_steps.set(0);
            if !is_ending()
                && let Poll::Ready(output) = work.as_mut().poll(context)
            {
                return Poll::Ready(Ok(output));
            }
            if is_ending() { Poll::Ready(Err(Closed)) } else { Poll::Pending }
        })
        .await
    }

    pub fn close(&self) {
        self.closed.set(true);
        self.wake();
    }

    pub fn wake(&self) {
        self.waker.take().into_iter().for_each(Waker::wake);
    }

    pub fn is_closed(&self) -> bool {
        self.closed.get()
    }

    /// The tick has the connection read ahead from now on, and so see a close at once.
    pub fn block(&self) {
        self.is_blocked.set(true);
        self.has_tick.set(true);
    }

    pub fn unblock(&self, now: Time) {
        self.is_blocked.set(false);
        self.unblocked_at.set(now);
    }

    /// Waits until there is a tick to [take](Task::take_tick).
    pub async fn tick(&self) {
        until(|| self.has_tick.get()).await;
    }

    pub fn take_tick(&self) -> bool {
        self.has_tick.take()
    }

    /// A write cannot be called off, and holds its values until it ends. So a task that is closed lives on,
    /// and its memory stays counted, until the guards from here have been dropped.
    pub fn begin_write(&self) -> WriteInFlight<'_> {
        self.writes_in_flight.update(|count| count + 1);
        WriteInFlight(self)
    }

    /// Every loop that may go round without waiting calls this.
    pub async fn yield_if_due(&self, now: Time) {
        let began_at = self.slice_began_at.get().unwrap_or(now);
        self.slice_began_at.set(Some(began_at));
        self.slice_steps.update(|steps| steps + 1);
        if now >= began_at + TIME_SLICE || self.slice_steps.get() >= STEPS_PER_SLICE {
            tokio::task::yield_now().await;
        }
    }
}

/// Waits for a `condition` whose change [wakes](Task::wake) the whole task.
pub async fn until(condition: impl Fn() -> bool) {
    poll_fn(|_| if condition() { Poll::Ready(()) } else { Poll::Pending }).await;
}

pub struct WriteInFlight<'a>(&'a Task);

impl Drop for WriteInFlight<'_> {
    fn drop(&mut self) {
        self.0.writes_in_flight.update(|count| count - 1);
    }
}

/// The tasks of one thread, by the id of their connection.
#[derive(Default)]
pub struct Tasks {
    all: RefCell<BTreeMap<u64, Rc<Task>>>,
}

impl Tasks {
    pub fn add(&self, id: u64) -> Rc<Task> {
        self.all.borrow_mut().entry(id).or_default().clone()
    }

    pub fn remove(&self, id: u64) {
        self.all.borrow_mut().remove(&id);
    }

    pub fn is_empty(&self) -> bool {
        self.all.borrow().is_empty()
    }

    pub fn wake_all(&self) {
        self.all.borrow().values().for_each(|task| task.wake());
    }

    /// Closes those that are past their deadline, and gives the busy ones a tick.
    pub fn tick(&self, now: Time) {
        for task in self.all.borrow().values() {
            if task.deadline.get().is_some_and(|deadline| deadline <= now) {
                task.close();
            } else if task.is_busy.get() {
                task.has_tick.set(true);
                task.wake();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_task_yields_after_a_time_slice_however_few_its_steps() {
        let task = Task::default();
        assert!(task.yield_if_due(Time::ZERO).now_or_never().is_some());
        assert!(task.yield_if_due(TIME_SLICE / 2).now_or_never().is_some());
        assert!(task.yield_if_due(TIME_SLICE).now_or_never().is_none());
    }

    #[test]
    fn a_closed_task_lives_until_its_write_has_ended() {
        let task = Task::default();
        let write = task.begin_write();
        let mut running = pin!(task.run(std::future::pending::<()>()));
        task.close();
        assert_eq!(running.as_mut().now_or_never(), None);
        drop(write);
        assert_eq!(running.now_or_never(), Some(Err(Closed)));
    }
}
