//! A wake-up for the tasks of one thread.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};

/// Wakes the tasks of one thread that wait for something to change.
#[derive(Default)]
pub struct Signal {
    raised: Cell<u64>,
    waits: Cell<u64>,
    /// By the number of their wait.
    waiters: RefCell<BTreeMap<u64, Waker>>,
}

struct Wait<'a> {
    signal: &'a Signal,
    seen: u64,
    number: Option<u64>,
}

impl Signal {
    pub fn raise(&self) {
        self.raised.set(self.raised.get() + 1);
        self.waiters.take().into_values().for_each(Waker::wake);
    }

    /// Ready at the first raise after this call.
    pub fn next(&self) -> impl Future<Output = ()> {
        Wait { signal: self, seen: self.raised.get(), number: None }
    }
}

impl Future for Wait<'_> {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<()> {
        let Signal { raised, waits, waiters } = self.signal;
        if raised.get() != self.seen {
            return Poll::Ready(());
        }
        let number = *self.number.get_or_insert_with(|| waits.replace(waits.get() + 1));
        waiters.borrow_mut().insert(number, context.waker().clone());
        Poll::Pending
    }
}

impl Drop for Wait<'_> {
    fn drop(&mut self) {
        // To drop a waker may drop its task, and with that other waits.
        let _waker = self.number.and_then(|number| self.signal.waiters.borrow_mut().remove(&number));
    }
}

#[test]
fn a_wait_that_is_given_up_leaves_nothing_behind() {
    struct Task;
    impl std::task::Wake for Task {
        fn wake(self: std::sync::Arc<Self>) {
            unreachable!("nothing is raised");
        }
    }
    let signal = Signal::default();
    for _ in 0..100 {
        let waker = Waker::from(std::sync::Arc::new(Task));
        assert!(std::pin::pin!(signal.next()).poll(&mut std::task::Context::from_waker(&waker)).is_pending());
    }
    assert_eq!(signal.waiters.borrow().len(), 0, "waits that have ended are kept");
}
