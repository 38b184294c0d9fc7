//! Gets that go to their homes as plain data. A home's [`Getter`](client::internal::Getter) declines what is unusual, and the
//! connection then makes an ordinary call.

use std::cell::Cell;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;

use client::internal::{Found, Seen};
use client::{Error, Server};
use fabric::Time;
use futures::FutureExt;

use super::{Access, Store};
use crate::resp::reply::Reply;
use crate::threads::post::{Receipt, TimedOut};
use crate::worker::Worker;

const TURNS_WITHOUT_MAX: u8 = 64;

/// What a connection remembers of gets that were declined. While its values are large, or a box is out, it seldom tries.
#[derive(Default)]
pub struct Declines {
    /// With the present one.
    turns_without: Cell<u8>,
    /// How many that was after the last decline, if no get has been answered since.
    last_pause: Cell<u8>,
}

impl Declines {
    pub fn allow_try(&self) -> bool {
        self.turns_without.get() == 0
    }

    pub(super) fn begin_turn(&self) {
        self.turns_without.update(|turns| turns.saturating_sub(1));
    }

    /// The rest of this turn, and the next, make ordinary calls.
    pub fn note(&self) {
        if self.allow_try() {
            self.last_pause.update(|turns| (2 * turns).clamp(2, TURNS_WITHOUT_MAX));
            self.turns_without.set(self.last_pause.get());
        }
    }
}

/// The right to ask for gets until one deadline.
pub struct Gets<'a> {
    worker: &'a Worker,
    server: Server,
    deadline: Time,
}

impl<'a> Gets<'a> {
    /// Sends a get at once. Its outcome is for [`Store::take`].
    #[inline]
    pub fn ask(&self, key: &[u8]) -> Receipt<'a, Rc<Worker>, Option<Seen>> {
        self.worker.post.get(self.worker.other_home_of(key, false), &self.server, key, self.deadline)
    }
}

impl Store {
    pub async fn begin_gets(&self) -> Result<Gets<'_>, Reply> {
        let call = self.begin_call(Access::Read, None).await?;
        Ok(Gets { worker: &self.worker, server: call.server, deadline: self.worker.now() + call.time_left })
    }

    /// The same for a turn that has begun just `now`, and that is not overdue.
    pub fn gets_on(&self, server: Server, now: Time) -> Gets<'_> {
        Gets {
            worker: &self.worker,
            server,
            deadline: (now + self.worker.timeout).saturating_sub(self.time_spent()),
        }
    }

    /// Waits for a get. The thread's other connections wait for the memory of one that is evicted, so that does not.
    pub fn unless_evicted<F: Future + Unpin>(&self, mut get: F) -> impl Future<Output = Option<F::Output>> {
        poll_fn(
            move |task| {
                if self.account.is_evicted() { Poll::Ready(None) } else { get.poll_unpin(task).map(Some) }
            },
        )
    }

    /// The turn's gets have come to nothing. It goes on with ordinary calls, in the time that is left.
    pub fn give_up_gets(&self) {
        self.declines.note();
        self.declined_time.set(self.worker.now() - self.turn_began_at.get());
    }

    /// Charges for what a get has found. `None` if it was declined.
    pub fn take(&self, outcome: Result<Option<Seen>, TimedOut>) -> Result<Option<Seen>, Reply> {
        let Some(seen) = outcome.map_err(|TimedOut| self.fail(Error::Unavailable))? else {
            self.give_up_gets();
            client::tl("declined", self.declined_time.get().as_secs_f64() * 1e3); //TEMP
            return Ok(None);
        };
        self.declines.last_pause.set(0);
        if let Found::Present(item, _) = &seen.found {
            self.charge(item.value.len())?;
        }
        Ok(Some(seen))
    }
}
