//! A write that a caller waits for, and the rule that it ends by its deadline in one of three ways.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::task::{Poll, Waker};

use bytes::Bytes;
use fabric::Time;
use layout::{Fingerprint, Rank};
use smallvec::SmallVec;

use crate::{Error, Update};

/// What a call must know of its keys before it can run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Needs {
    /// A plain put of one key. Only these are absorbed.
    Nothing,
    /// The call replaces or deletes its key, or leaves it alone.
    Versions,
    Entries,
    Values,
}

/// Only a server's own writes make way for a crowd.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    Write,
    /// An increment that would rather go to the relay than race in a crowd. It is sent there as `Busy`.
    Counter,
    Get,
    /// Another server's increment.
    Relay,
}

pub type Keys = SmallVec<[(Bytes, Fingerprint); 1]>;
pub type Change = Box<dyn FnMut(&mut Update)>;

pub struct Call {
    pub keys: Keys,
    pub needs: Needs,
    pub change: RefCell<Change>,
    pub deadline: Time,
    /// The call is not answered from a state below this.
    pub goal: Rank,
    /// No state above this was committed when the call began.
    pub ceiling: Cell<Option<Rank>>,
    /// How the last run of `change` went, and whether it changed anything.
    pub run: Cell<Result<bool, Error>>,
    /// A swap that carries the call's change has been sent, and is not known to have come to nothing.
    pub sent: Cell<bool>,
    /// What the call is waiting for, as the error that it ends with if its time runs out.
    pub obstacle: Cell<Error>,
    pub origin: Cell<Origin>,
    outcome: Cell<Option<Result<(), Error>>>,
    waker: Cell<Option<Waker>>,
}

impl Call {
    pub fn new(keys: Keys, needs: Needs, change: Change, deadline: Time) -> Call {
        Call {
            keys,
            needs,
            change: RefCell::new(change),
            deadline,
            goal: Rank::default(),
            ceiling: Cell::new(None),
            run: Cell::new(Ok(false)),
            sent: Cell::new(false),
            obstacle: Cell::new(Error::Unavailable),
            origin: Cell::new(Origin::Write),
            outcome: Cell::new(None),
            waker: Cell::new(None),
        }
    }

    pub fn is_open(&self) -> bool {
        self.outcome.get().is_none()
    }

    fn end(&self, outcome: Result<(), Error>) {
        if self.is_open() {
            self.outcome.set(Some(outcome));
            self.waker.take().into_iter().for_each(Waker::wake);
        }
    }

    /// The state that the call last ran in is committed.
    pub fn finish(&self) {
        self.end(self.run.get().map(drop));
    }

    pub fn absorb(&self) {
        self.end(Ok(()));
    }

    /// Once a swap has been sent, a refusal would be a lie.
    pub fn fail(&self, error: Error) {
        self.end(Err(if self.sent.get() { Error::Unknown } else { error }));
    }

    pub fn time_out(&self) {
        self.fail(self.obstacle.get());
    }

    /// Ends the call if its time is up, and returns whether it is still open.
    pub fn outlives(&self, now: Time) -> bool {
        if now >= self.deadline {
            self.time_out();
        }
        self.is_open()
    }

    pub async fn outcome(&self) -> Result<(), Error> {
        poll_fn(|context| match self.outcome.get() {
            Some(outcome) => Poll::Ready(outcome),
            None => {
                self.waker.set(Some(context.waker().clone()));
                Poll::Pending
            }
        })
        .await
    }
}
