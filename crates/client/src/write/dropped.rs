//! Writes whose futures are dropped or left alone. Each goes on to its end as a task of its own.

use std::cell::Cell;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use fabric::{Host, LocalFuture};
use futures::channel::mpsc;
use futures::{FutureExt, StreamExt};

/// Starts tasks for destructors. Those also run while the executor ends, or after it, when the host takes no task.
pub struct Adopter(mpsc::UnboundedSender<LocalFuture<()>>);

impl Adopter {
    pub fn new(host: &Rc<dyn Host>) -> Adopter {
        let ((sender, mut tasks), spawner) = (mpsc::unbounded(), host.clone());
        host.spawn(Box::pin(async move {
            while let Some(task) = tasks.next().await {
                spawner.spawn(task);
            }
        }));
        Adopter(sender)
    }

    /// Runs `task`, unless the executor has ended.
    pub fn adopt(&self, task: LocalFuture<()>) {
        drop(self.0.unbounded_send(task));
    }
}

/// Where a task leaves its outcome.
struct Place<T> {
    outcome: Cell<Option<T>>,
    waiter: Cell<Option<Waker>>,
}

/// The wait for a task's outcome. If the executor ends first, it never ends.
pub struct Detached<T>(Rc<Place<T>>);

/// Begins `write` at once, and leaves the rest to a task.
pub fn detach<T: 'static>(host: &dyn Host, write: impl Future<Output = T> + 'static) -> Detached<T> {
    let place = Rc::new(Place { outcome: Cell::new(None), waiter: Cell::new(None) });
    let detached = Detached(place.clone());
    // An async block would hold `write` twice.
    let mut task = Box::pin(write.map(move |outcome| {
        place.outcome.set(Some(outcome));
        place.waiter.take().into_iter().for_each(Waker::wake);
    }));
    if task.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {
        host.spawn(task);
    }
    detached
}

impl<T> Future for Detached<T> {
    type Output = T;

    fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<T> {
        self.0.outcome.take().map_or_else(
            || {
                self.0.waiter.set(Some(context.waker().clone()));
                Poll::Pending
            },
            Poll::Ready,
        )
    }
}

/// A wait that goes to `hand_over`, if it is dropped before its end.
pub struct Lasting<T, HandOver: Fn(Detached<T>)> {
    rest: Option<Detached<T>>,
    hand_over: HandOver,
}

impl<T, HandOver: Fn(Detached<T>)> Lasting<T, HandOver> {
    pub fn new(wait: Detached<T>, hand_over: HandOver) -> Self {
        Lasting { rest: Some(wait), hand_over }
    }
}

impl<T, HandOver: Fn(Detached<T>) + Unpin> Future for Lasting<T, HandOver> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<T> {
        let poll = self.rest.as_mut().expect("a future is not polled after its end").poll_unpin(context);
        self.rest.take_if(|_| poll.is_ready());
        poll
    }
}

impl<T, HandOver: Fn(Detached<T>)> Drop for Lasting<T, HandOver> {
    fn drop(&mut self) {
        self.rest.take().into_iter().for_each(&self.hand_over);
    }
}
