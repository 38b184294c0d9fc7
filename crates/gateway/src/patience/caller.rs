//! Whether a client still wants its writes, for whichever thread is about to send one.
//!
//! A write leaves only if its client's socket showed no [giving up](crate::patience::parting) *after* the write's base was read.
//! A newer write follows the close. So either it is in the base, and the close is seen, or it makes the swap lose.
//! The event loop cannot tell, for its news may be older than the base. So the kernel is asked, once for all the
//! writes that one frame has woken.

use std::cell::RefCell;
use std::os::fd::BorrowedFd;
use std::rc::Rc;
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use fabric::{Host, Time};
use futures::future::LocalBoxFuture;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::patience::parting::{Close, Wait};

/// What lies below a connection's byte stream.
pub trait Delivery: Send + Sync {
    /// Whether all that has been written has reached the client's machine.
    fn is_complete(&self) -> bool;

    /// The client's close, if it has come by `now`, however much lies unread before it.
    fn close(&self, now: Time) -> Option<Close>;

    /// Ends soon after that has come.
    fn closed(&self) -> LocalBoxFuture<'_, ()>;

    /// Whether the client has ended its stream in a way that its socket does not show. That is a close too.
    fn has_taken_leave(&self) -> bool {
        false
    }

    /// With this, one system call shows which of many clients have closed.
    fn descriptor(&self) -> Option<BorrowedFd<'_>>;
}

/// Only its connection keeps it, so no write keeps a socket open.
pub struct Caller {
    pub delivery: Box<dyn Delivery>,
    wait: Mutex<Wait>,
}

impl Caller {
    pub fn new(delivery: impl Delivery + 'static, wait: Wait) -> Arc<Caller> {
        Arc::new(Caller { delivery: Box::new(delivery), wait: Mutex::new(wait) })
    }

    pub fn wait(&self) -> MutexGuard<'_, Wait> {
        self.wait.lock().expect("not poisoned")
    }
}

/// One thread's look for closes.
pub struct Lookout {
    host: Rc<dyn Host>,
    asked_for: RefCell<Vec<Arc<Caller>>>,
}

impl Lookout {
    pub fn new(host: Rc<dyn Host>) -> Rc<Lookout> {
        Rc::new(Lookout { host, asked_for: RefCell::default() })
    }

    /// What a write of `caller` asks before it leaves this thread. After `leaves_by` it may not, whatever the caller does.
    pub fn watch(
        self: &Rc<Lookout>,
        caller: Weak<Caller>,
        leaves_by: Option<Time>,
    ) -> Rc<dyn client::internal::Caller> {
        Rc::new(Watch { lookout: self.clone(), caller, leaves_by })
    }

    fn look(&self) {
        let mut callers = self.asked_for.borrow_mut();
        if callers.is_empty() {
            return;
        }
        // A flush has many writes, and `poll` takes no more entries than a process may have files.
        callers.sort_unstable_by_key(Arc::as_ptr);
        callers.dedup_by_key(|caller| Arc::as_ptr(caller));
        let descriptors = callers.iter().filter_map(|caller| caller.delivery.descriptor());
        let mut polled = Vec::from_iter(descriptors.map(|it| PollFd::from_borrowed_fd(it, PollFlags::RDHUP)));
        let has_polled =
            polled.len() == callers.len() && poll(&mut polled, Some(&Timespec::default())).is_ok();
        for (index, caller) in callers.iter().enumerate() {
            let is_open =
                has_polled && polled[index].revents().is_empty() && !caller.delivery.has_taken_leave();
            if !is_open && let Some(close) = caller.delivery.close(self.host.now()) {
                let mut wait = caller.wait();
                // Its own thread has seen the command, and has allowed for its stalls then.
                wait.note_close(close, Time::ZERO..Time::ZERO);
                wait.note_time(self.host.now());
            }
        }
        callers.clear();
    }
}

struct Watch {
    lookout: Rc<Lookout>,
    caller: Weak<Caller>,
    leaves_by: Option<Time>,
}

impl client::internal::Caller for Watch {
    fn ask_for_look(&self) {
        self.lookout.asked_for.borrow_mut().extend(self.caller.upgrade());
    }

    fn look(&self) {
        self.lookout.look();
    }

    fn has_given_up(&self) -> bool {
        self.leaves_by.is_some_and(|at| self.lookout.host.now() >= at)
            || self.caller.upgrade().is_none_or(|caller| caller.wait().forbids_writes())
    }
}
