//! A wake-up for the tasks of one thread.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::task::{Poll, Waker};

/// Wakes the tasks of one thread that wait for something to change.
#[derive(Default)]
pub struct Signal {
    raised: Cell<u64>,
    waiters: RefCell<Vec<Waker>>,
}

impl Signal {
    pub fn raise(&self) {
        self.raised.set(self.raised.get() + 1);
        self.waiters.take().into_iter().for_each(Waker::wake);
    }

    /// Ready at the first raise after this call.
    pub fn next(&self) -> impl Future<Output = ()> {
        let seen = self.raised.get();
        poll_fn(move |context| {
            if self.raised.get() != seen {
                return Poll::Ready(());
            }
            let mut waiters = self.waiters.borrow_mut();
            if !waiters.last().is_some_and(|last| last.will_wake(context.waker())) {
                waiters.push(context.waker().clone());
            }
            Poll::Pending
        })
    }
}

#[test]
#[should_panic(expected = "waits that have ended are kept")]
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
