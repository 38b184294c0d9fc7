//! The task that serves a connection: how it shares its thread, and how others wake it.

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

#[derive(Default)]
pub struct Task {
    /// Whether the thread's ticks wake it.
    pub is_busy: Cell<bool>,
    /// Its command waits for other clients, and not for the pool.
    pub is_blocked: Cell<bool>,
    /// When such a wait last ended. No time before that counts against a command.
    pub unblocked_at: Cell<Time>,
    has_tick: Cell<bool>,
    waker: RefCell<Option<Waker>>,
    slice_began_at: Cell<Option<Time>>,
    slice_steps: Cell<usize>,
}

impl Task {
    pub async fn run<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        poll_fn(|context| {
            self.waker.borrow_mut().get_or_insert_with(|| context.waker().clone());
            self.slice_began_at.set(None);
            self.slice_steps.set(0);
            work.as_mut().poll(context)
        })
        .await
    }

    pub fn wake(&self) {
        self.waker.take().into_iter().for_each(Waker::wake);
    }

    /// Waits until there is a tick to [take](Task::take_tick).
    pub async fn tick(&self) {
        until(|| self.has_tick.get()).await;
    }

    pub fn take_tick(&self) -> bool {
        self.has_tick.take()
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

    pub fn count(&self) -> usize {
        self.all.borrow().len()
    }

    pub fn wake_all(&self) {
        self.all.borrow().values().for_each(|task| task.wake());
    }

    /// Gives the busy ones a tick.
    pub fn tick(&self) {
        for task in self.all.borrow().values().filter(|task| task.is_busy.get()) {
            task.has_tick.set(true);
            task.wake();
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
}
