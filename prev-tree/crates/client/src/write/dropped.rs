//! Writes whose futures are dropped or left alone. Each goes on to its end as a task of its own.

use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use fabric::{Host, LocalFuture};
use futures::StreamExt;
use futures::channel::{mpsc, oneshot};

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

/// Begins `write` at once, and leaves the rest to a task. Returns the wait for its outcome.
pub fn detach<T: 'static>(host: &dyn Host, write: impl Future<Output = T> + 'static) -> LocalFuture<T> {
    let (sender, outcome) = oneshot::channel();
    let mut task = Box::pin(async move { drop(sender.send(write.await)) });
    if task.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {
        host.spawn(task);
    }
    Box::pin(async move {
        match outcome.await {
            Ok(outcome) => outcome,
            // The executor has ended.
            Err(oneshot::Canceled) => std::future::pending().await,
        }
    })
}

/// A future that gives what is left of it to `hand_over`, if it is dropped before its end.
pub struct Lasting<T, HandOver: Fn(LocalFuture<T>)> {
    rest: Option<LocalFuture<T>>,
    hand_over: HandOver,
}

impl<T, HandOver: Fn(LocalFuture<T>)> Lasting<T, HandOver> {
    pub fn new(future: LocalFuture<T>, hand_over: HandOver) -> Self {
        Lasting { rest: Some(future), hand_over }
    }
}

impl<T, HandOver: Fn(LocalFuture<T>) + Unpin> Future for Lasting<T, HandOver> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<T> {
        // It is taken out, so that a future that panics is not handed over.
        let mut rest = self.rest.take().expect("a future is not polled after its end");
        let poll = rest.as_mut().poll(context);
        self.rest = poll.is_pending().then_some(rest);
        poll
    }
}

impl<T, HandOver: Fn(LocalFuture<T>)> Drop for Lasting<T, HandOver> {
    fn drop(&mut self) {
        self.rest.take().into_iter().for_each(&self.hand_over);
    }
}
