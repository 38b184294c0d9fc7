//! Bounds the steps that a server's gets of one key take, however many of them need one.
//!
//! A step shares no read, and may copy a state. If each of a crowd took one, the queue on the links would send yet more gets
//! into steps. So one get of a key takes its own, and all that come meanwhile wait for the next **shared get**. That begins after
//! each of them and ends before any, so its outcome is right for each.
//!
//! A task makes the shared gets, so no get waits for a caller that has stopped polling.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use fabric::{Host, Time};
use futures::channel::oneshot::{self, Sender};

use crate::error::Error;
use crate::types::Found;

type Outcome = Result<Found, Error>;

/// The keys that some get is taking steps for.
#[derive(Clone, Default)]
pub struct SharedSteps(Rc<RefCell<BTreeMap<Bytes, Crowd>>>);

#[derive(Default)]
struct Crowd {
    /// Some get takes steps of its own.
    has_first: bool,
    /// Those that wait for the next shared get, while there is a task to make it.
    waiting: Option<Vec<Waiter>>,
}

struct Waiter {
    deadline: Time,
    outcome: Sender<Outcome>,
}

/// Marks a key for as long as its first get takes steps.
pub struct First<'a>(&'a SharedSteps, &'a [u8]);

impl Drop for First<'_> {
    fn drop(&mut self) {
        self.0.change(self.1, |crowd| crowd.has_first = false);
    }
}

impl SharedSteps {
    /// `None` if other gets of the key are taking steps.
    pub fn first<'a>(&'a self, key: &'a [u8]) -> Option<First<'a>> {
        let has_others = self.0.borrow().contains_key(key);
        (!has_others).then(|| {
            self.change(key, |crowd| crowd.has_first = true);
            First(self, key)
        })
    }

    fn change<T>(&self, key: &[u8], change: impl FnOnce(&mut Crowd) -> T) -> T {
        let mut crowds = self.0.borrow_mut();
        let (key, mut crowd) =
            crowds.remove_entry(key).unwrap_or_else(|| (Bytes::copy_from_slice(key), Crowd::default()));
        let outcome = change(&mut crowd);
        if crowd.has_first || crowd.waiting.is_some() {
            crowds.insert(key, crowd);
        }
        outcome
    }

    /// The outcome of the next shared get of `key`, which some such `get` makes. `None` after half of the time that is left: a
    /// step that has more time waits longer for a silent box, and the caller may do better by itself.
    pub async fn join(
        &self,
        host: &(dyn Host + 'static),
        (key, deadline): (&[u8], Time),
        get: impl AsyncFn(&[u8], Time) -> Outcome + 'static,
    ) -> Option<Outcome> {
        let (outcome, told) = oneshot::channel();
        let has_task = self.change(key, |crowd| {
            let has_task = crowd.waiting.is_some();
            crowd.waiting.get_or_insert_default().push(Waiter { deadline, outcome });
            has_task
        });
        if !has_task {
            host.spawn(Box::pin(self.clone().make_gets(Bytes::copy_from_slice(key), get)));
        }
        host.timeout(deadline.saturating_sub(host.now()) / 2, told).await?.ok()
    }

    async fn make_gets(self, key: Bytes, get: impl AsyncFn(&[u8], Time) -> Outcome) {
        loop {
            let waiters = self.change(&key, |crowd| {
                let mut waiters = crowd.waiting.take().unwrap_or_default();
                waiters.retain(|it| !it.outcome.is_canceled());
                crowd.waiting = (!waiters.is_empty()).then(Vec::new);
                waiters
            });
            let Some(deadline) = waiters.iter().map(|it| it.deadline).max() else { return };
            let outcome = get(&key, deadline).await;
            waiters.into_iter().chain(if fabric::tries!("early") { self.change(&key, |it| it.waiting.replace(Vec::new())).unwrap() } else { vec![] }).for_each(|it| _ = it.outcome.send(outcome.clone()));
        }
    }
}
