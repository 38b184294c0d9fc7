//! How the threads of a gateway give each other work.
//!
//! A thread sends an **errand**, a closure, to another's inbox. That thread runs it, and sends its result back the
//! same way. Nothing else is shared: each result is handed to its waiting task by the thread that owns the task.
//!
//! The queues need no limit of their own. Each errand has a command that waits for it, and those are limited.

use std::any::Any;
use std::cell::{RefCell, RefMut};
use std::future::poll_fn;
use std::rc::Rc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::task::{Poll, Waker};
use std::time::Duration;

use fabric::{Host, Time};
use slab::Slab;

type Outcome = Box<dyn Any + Send>;

/// Starts an errand's task. `C` is what an errand is given by the thread that runs it.
type Begin<C> = Box<dyn FnOnce(&Rc<Post<C>>, &C) + Send>;

enum Letter<C> {
    Errand(Begin<C>),
    Outcome { ticket: usize, outcome: Outcome },
    CallOff { sender: usize, ticket: usize },
}

/// Aligned so that two inboxes never share a cache line.
#[repr(align(128))]
pub struct Inbox<C> {
    /// Its thread is taking errands.
    is_open: OwnCacheLine<AtomicBool>,
    /// Spares a thread that polls the lock.
    has_letters: AtomicBool,
    /// The letters, and the waker of a thread that has stopped polling.
    contents: Mutex<(Vec<Letter<C>>, Option<Waker>)>,
}

/// For a word that all threads read at every call, beside others that change as often.
#[derive(Default)]
#[repr(align(128))]
struct OwnCacheLine<T>(T);

impl<C> Inbox<C> {
    pub fn for_threads(threads: usize) -> Arc<[Inbox<C>]> {
        let empty = || Inbox {
            is_open: OwnCacheLine::default(),
            has_letters: false.into(),
            contents: Mutex::default(),
        };
        std::iter::repeat_with(empty).take(threads).collect()
    }

    fn push(&self, letter: Letter<C>) {
        let mut contents = self.contents.lock().expect("not poisoned");
        contents.0.push(letter);
        self.has_letters.store(true, Relaxed);
        let sleeper = contents.1.take();
        drop(contents);
        sleeper.into_iter().for_each(Waker::wake);
    }

    /// Moves all letters into `empty`.
    fn take(&self, empty: &mut Vec<Letter<C>>) {
        if self.has_letters.load(Relaxed) {
            let mut contents = self.contents.lock().expect("not poisoned");
            std::mem::swap(&mut contents.0, empty);
            self.has_letters.store(false, Relaxed);
        }
    }

    async fn wait(&self) {
        poll_fn(|context| {
            let mut contents = self.contents.lock().expect("not poisoned");
            if !contents.0.is_empty() {
                return Poll::Ready(());
            }
            contents.1 = Some(context.waker().clone());
            Poll::Pending
        })
        .await
    }
}

/// An errand that this thread has sent.
enum Sent {
    Awaited {
        deadline: Time,
        waker: Option<Waker>,
    },
    Done(Outcome),
    /// Nobody waits any more. Its ticket is free once the outcome has come.
    Abandoned,
}

/// An errand that this thread runs for another.
#[derive(Default)]
struct Running {
    is_called_off: bool,
    waker: Option<Waker>,
}

/// One thread's end of the post.
pub struct Post<C> {
    host: Rc<dyn Host>,
    thread: usize,
    inboxes: Arc<[Inbox<C>]>,
    /// By ticket.
    sent: RefCell<Slab<Sent>>,
    /// By sender and ticket.
    running: RefCell<Vec<Vec<Running>>>,
}

/// The other thread gave no outcome by the deadline. It may have begun the errand.
pub struct TimedOut;

impl<C: Clone + 'static> Post<C> {
    pub fn new(host: Rc<dyn Host>, thread: usize, inboxes: Arc<[Inbox<C>]>) -> Rc<Post<C>> {
        let running = RefCell::new(inboxes.iter().map(|_| Vec::new()).collect());
        Rc::new(Post { host, thread, inboxes, sent: RefCell::default(), running })
    }

    /// Whether `thread` is another one, and takes errands.
    pub fn reaches(&self, thread: usize) -> bool {
        thread != self.thread && self.inboxes[thread].is_open.0.load(Relaxed)
    }

    /// Tells the other threads that they may send errands from now on.
    pub fn open(&self) {
        self.inboxes[self.thread].is_open.0.store(true, Relaxed);
    }

    /// Has `thread` run `errand`. Errands from one thread to another begin in the order of these calls.
    pub fn send<T: Send + 'static>(
        &self,
        thread: usize,
        deadline: Time,
        errand: impl AsyncFnOnce(C) -> T + Send + 'static,
    ) -> Receipt<'_, C, T> {
        let ticket = self.sent.borrow_mut().insert(Sent::Awaited { deadline, waker: None });
        let sender = self.thread;
        self.inboxes[thread].push(Letter::Errand(Box::new(move |post, context| {
            let (replier, context) = (post.clone(), context.clone());
            // A late call-off may have been meant for the ticket's last errand.
            *post.running(sender, ticket) = Running::default();
            post.host.spawn(Box::pin(async move {
                let outcome: Outcome = tokio::select! {
                    biased;
                    output = errand(context) => Box::new(output),
                    () = replier.called_off(sender, ticket) => Box::new(()),
                };
                replier.running(sender, ticket).waker = None;
                replier.inboxes[sender].push(Letter::Outcome { ticket, outcome });
            }));
        })));
        let unpack = |outcome: Outcome| *outcome.downcast().expect("a `T`");
        Receipt { post: self, thread, ticket: Some(ticket), calls_off: false, unpack }
    }

    fn running(&self, sender: usize, ticket: usize) -> RefMut<'_, Running> {
        RefMut::map(self.running.borrow_mut(), |running| {
            let of_sender = &mut running[sender];
            of_sender.resize_with(of_sender.len().max(ticket + 1), Running::default);
            &mut of_sender[ticket]
        })
    }

    fn called_off(&self, sender: usize, ticket: usize) -> impl Future<Output = ()> {
        poll_fn(move |context| {
            let mut running = self.running(sender, ticket);
            running.waker.get_or_insert_with(|| context.waker().clone());
            if running.is_called_off { Poll::Ready(()) } else { Poll::Pending }
        })
    }

    fn call_off(&self, sender: usize, ticket: usize) {
        let called_off = Running { is_called_off: true, waker: None };
        let before = std::mem::replace(&mut *self.running(sender, ticket), called_off);
        before.waker.into_iter().for_each(Waker::wake);
    }

    /// Reads this thread's inbox for ever.
    pub async fn deliver(self: Rc<Self>, context: C) {
        let inbox = &self.inboxes[self.thread];
        let mut letters = Vec::new();
        loop {
            inbox.take(&mut letters);
            if !letters.is_empty() {
                fabric::tcp::expect_more();
            } else if !fabric::tcp::is_polling() {
                inbox.wait().await;
                continue;
            }
            for letter in letters.drain(..) {
                match letter {
                    Letter::Errand(begin) => begin(&self, &context),
                    Letter::Outcome { ticket, outcome } => self.hand_out(ticket, outcome),
                    Letter::CallOff { sender, ticket } => self.call_off(sender, ticket),
                }
            }
            // Looking again after the sockets' turn is cheaper than being woken.
            tokio::task::yield_now().await;
        }
    }

    fn hand_out(&self, ticket: usize, outcome: Outcome) {
        let mut sent = self.sent.borrow_mut();
        match std::mem::replace(&mut sent[ticket], Sent::Done(outcome)) {
            Sent::Awaited { waker, .. } => waker.into_iter().for_each(Waker::wake),
            Sent::Abandoned => drop(sent.remove(ticket)),
            Sent::Done(_) => unreachable!("an errand has one outcome"),
        }
    }

    /// Wakes those whose deadline has passed, for ever. Few errands have less time than `usual_timeout`.
    pub async fn keep_deadlines(&self, usual_timeout: Duration) -> ! {
        loop {
            let now = self.host.now();
            let mut next = now + usual_timeout;
            for (_, sent) in self.sent.borrow_mut().iter_mut() {
                match sent {
                    Sent::Awaited { deadline, waker } if *deadline <= now => {
                        *deadline = Time::ZERO;
                        waker.take().into_iter().for_each(Waker::wake);
                    }
                    Sent::Awaited { deadline, .. } => next = next.min(*deadline),
                    Sent::Done(_) | Sent::Abandoned => {}
                }
            }
            self.host.sleep(next - now).await;
        }
    }
}

/// The outcome of an errand, once it has come.
pub struct Receipt<'a, C, T> {
    post: &'a Post<C>,
    thread: usize,
    /// `None` once the outcome has been taken.
    ticket: Option<usize>,
    calls_off: bool,
    unpack: fn(Outcome) -> T,
}

impl<C, T> Receipt<'_, C, T> {
    /// Whether the errand is dropped when this is. Otherwise it runs to its end.
    pub fn calling_off(mut self, calls_off: bool) -> Self {
        self.calls_off = calls_off;
        self
    }
}

impl<C, T> Future for Receipt<'_, C, T> {
    type Output = Result<T, TimedOut>;

    fn poll(mut self: std::pin::Pin<&mut Self>, context: &mut std::task::Context) -> Poll<Self::Output> {
        let ticket = self.ticket.expect("it has not ended");
        let mut sent = self.post.sent.borrow_mut();
        if let Sent::Awaited { deadline, waker } = &mut sent[ticket] {
            if deadline.is_zero() {
                return Poll::Ready(Err(TimedOut));
            }
            *waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        let Sent::Done(outcome) = sent.remove(ticket) else { unreachable!("somebody waits for it") };
        self.ticket = None;
        Poll::Ready(Ok((self.unpack)(outcome)))
    }
}

impl<C, T> Drop for Receipt<'_, C, T> {
    fn drop(&mut self) {
        let Some(ticket) = self.ticket else { return };
        let mut sent = self.post.sent.borrow_mut();
        if let Sent::Done(_) = std::mem::replace(&mut sent[ticket], Sent::Abandoned) {
            sent.remove(ticket);
        } else if self.calls_off {
            self.post.inboxes[self.thread].push(Letter::CallOff { sender: self.post.thread, ticket });
        }
    }
}
