//! An executor for tasks that never leave their thread.
//!
//! A call is woken three or four times, and the atomic counts and states of tokio's tasks were a tenth of its
//! cost. Here a waker is only two numbers: the runner, and the task's place in that runner's table.
//!
//! A waker that outlives its task wakes the next task in that place. Futures must tolerate spurious wakes.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::sync::RwLock;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::task::{Context, Poll, RawWaker, RawWakerVTable, Waker};

use tokio::sync::mpsc;

use super::cores::expect_more;
use crate::host::LocalFuture;

/// After this many polls the sockets get a turn.
const POLLS_PER_TURN: usize = 256;
const _: () = assert!(usize::BITS == 64);

/// Where wakes from other threads go, by the number of the runner. A wake may be a slow system call, so none waits for another.
static MAILBOXES: RwLock<BTreeMap<u32, mpsc::UnboundedSender<u32>>> = RwLock::new(BTreeMap::new());
static RUNNERS: AtomicU32 = AtomicU32::new(1);

thread_local! {
    /// Zero on a thread that has no runner.
    static RUNNER: Cell<u32> = const { Cell::new(0) };
    static TABLE: RefCell<Table> = RefCell::default();
}

#[derive(Default)]
struct Table {
    places: Vec<Place>,
    vacant: Vec<u32>,
    ready: VecDeque<u32>,
    /// The runner's waker, while it has nothing to do.
    idle: Option<Waker>,
}

#[derive(Default)]
struct Place {
    /// `None` while the place is vacant, or its task is being polled.
    task: Option<LocalFuture<()>>,
    is_ready: bool,
}

impl Table {
    #[inline]
    fn wake(&mut self, place: u32) {
        // A waker may be left over from an earlier runner with the same number and a larger table.
        let Some(entry) = self.places.get_mut(place as usize) else { return };
        if !std::mem::replace(&mut entry.is_ready, true) {
            self.ready.push_back(place);
            if let Some(runner) = self.idle.take() {
                runner.wake();
            }
        }
    }

    #[inline]
    fn next(&mut self) -> Option<(u32, LocalFuture<()>)> {
        loop {
            let place = self.ready.pop_front()?;
            if let Some(task) = std::mem::take(&mut self.places[place as usize]).task {
                return Some((place, task));
            }
        }
    }
}

/// Like `spawn_local`, but cheaper and with no handle. A panic ends [`block_on`](super::block_on).
pub fn spawn(task: LocalFuture<()>) {
    assert!(RUNNER.get() != 0, "this must run inside fabric::tcp::block_on");
    TABLE.with_borrow_mut(|table| {
        let place = table.vacant.pop().unwrap_or_else(|| {
            table.places.push(Place::default());
            table.places.len() as u32 - 1
        });
        table.places[place as usize].task = Some(task);
        table.wake(place);
    });
}

fn wake(number: *const ()) {
    let runner = (number.addr() >> 32) as u32;
    let place = number.addr() as u32;
    if runner == RUNNER.get() {
        TABLE.with_borrow_mut(|table| table.wake(place));
    } else if let Some(mailbox) = MAILBOXES.read().expect("not poisoned").get(&runner) {
        let _ = mailbox.send(place);
    }
}

static WAKER: RawWakerVTable =
    RawWakerVTable::new(|number| RawWaker::new(number, &WAKER), wake, wake, |_| ());

/// Runs this thread's tasks, and drops them when it is dropped.
pub(super) struct Runner(mpsc::UnboundedReceiver<u32>);

impl Runner {
    pub fn new() -> Runner {
        let (mailbox, wakes) = mpsc::unbounded_channel();
        let mut mailboxes = MAILBOXES.write().expect("not poisoned");
        // The counter wraps, so it skips zero and the numbers that are still in use.
        let mut numbers = std::iter::repeat_with(|| RUNNERS.fetch_add(1, Relaxed));
        let number = numbers.find(|number| *number != 0 && !mailboxes.contains_key(number)).expect("endless");
        mailboxes.insert(number, mailbox);
        RUNNER.set(number);
        Runner(wakes)
    }

    pub async fn run(mut self) {
        // Otherwise all these tasks would share the cooperative budget that tokio gives to one task.
        tokio::task::unconstrained(poll_fn(|context| self.poll(context))).await;
    }

    fn poll(&mut self, context: &mut Context) -> Poll<()> {
        let mut has_mail = false;
        while let Poll::Ready(Some(place)) = self.0.poll_recv(context) {
            TABLE.with_borrow_mut(|table| table.wake(place));
            has_mail = true;
        }
        if has_mail {
            expect_more();
        }
        for _ in 0..POLLS_PER_TURN {
            let Some((place, mut task)) = TABLE.with_borrow_mut(Table::next) else {
                TABLE.with_borrow_mut(|table| table.idle = Some(context.waker().clone()));
                return Poll::Pending;
            };
            let number = std::ptr::without_provenance((RUNNER.get() as usize) << 32 | place as usize);
            #[allow(unsafe_code)]
            // SAFETY: the pointer is never followed and owns nothing, and `wake` may be called on any thread.
            let waker = unsafe { Waker::new(number, &WAKER) };
            if task.as_mut().poll(&mut Context::from_waker(&waker)).is_pending() {
                TABLE.with_borrow_mut(|table| table.places[place as usize].task = Some(task));
            } else {
                TABLE.with_borrow_mut(|table| table.vacant.push(place));
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }
}

impl Drop for Runner {
    fn drop(&mut self) {
        MAILBOXES.write().expect("not poisoned").remove(&RUNNER.replace(0));
        drop(TABLE.take());
    }
}

#[cfg(test)]
mod tests {
    use std::rc::Rc;

    use tokio::sync::oneshot;

    use super::spawn;
    use crate::tcp::block_on;

    #[test]
    fn the_numbers_of_runners_wrap_safely() {
        super::RUNNERS.store(u32::MAX, super::Relaxed);
        for _ in 0..3 {
            block_on(async { spawn(Box::pin(async {})) });
        }
    }

    #[test]
    fn another_thread_can_wake_a_task_and_unfinished_tasks_are_dropped() {
        let held = Rc::new(());
        block_on(async {
            let (to_task, for_task) = oneshot::channel();
            let (to_main, for_main) = oneshot::channel();
            let held = held.clone();
            spawn(Box::pin(async move {
                std::thread::spawn(|| {
                    std::thread::sleep(std::time::Duration::from_millis(20));
                    to_task.send(7)
                });
                to_main.send(for_task.await.unwrap()).unwrap();
                std::future::pending::<()>().await;
                drop(held);
            }));
            assert_eq!(for_main.await, Ok(7));
        });
        assert_eq!(Rc::strong_count(&held), 1);
    }
}
