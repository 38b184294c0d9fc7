//! Writes whose futures were dropped. Each goes on to its end as a task of its own.

use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll};

use fabric::{Host, LocalFuture};
use futures::StreamExt;
use futures::channel::mpsc;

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
