//! All that the protocol asks of the machine it runs on.

use std::future::{Future, poll_fn};
use std::pin::{Pin, pin};
use std::task::{Poll, Waker};
use std::time::Duration;

use crate::link::Link;
use crate::time::Time;

/// A future that stays on its thread.
pub type LocalFuture<T> = Pin<Box<dyn Future<Output = T>>>;

/// Why there is no link to a box.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ConnectError {
    /// Trying again later may work.
    #[error("cannot reach the box at {address}: {reason}")]
    Unreachable { address: String, reason: String },
    /// Something answered, but with another secret, pool or version, or as another box. This lasts until an
    /// operator acts, and `reason` says how. Show it: do not report such a box as merely unreachable.
    #[error("cannot use the box at {address}: {reason}")]
    Rejected { address: String, reason: String },
}

/// Says whose wall clock a reading comes from. The processes of one machine usually share a clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ClockId {
    pub machine: u32,
    pub process: u32,
}

/// One thread's clocks, randomness, tasks and connections.
pub trait Host {
    fn now(&self) -> Time;
    /// A clock that nobody sets, and that goes on while the machine is suspended, as `now` may not.
    fn since_boot(&self) -> Duration {
        self.now()
    }
    /// The wall clock. It may be wrong, so deadlines are judged by `replica::Clock`, which checks it.
    fn unix_us(&self) -> u64;
    /// The same in milliseconds.
    fn unix_ms(&self) -> u64 {
        self.unix_us() / 1000
    }
    /// Whether the host says that a time service sets its wall clock. Many right clocks have none.
    fn is_synchronised(&self) -> bool {
        false
    }
    /// Unless a host knows better, each caller counts as a machine of its own.
    fn clock_id(&self) -> ClockId {
        ClockId { machine: self.random() as u32, process: self.random() as u32 }
    }
    fn random(&self) -> u64;
    fn spawn(&self, task: LocalFuture<()>);
    /// Wakes `waker` at `time` or soon after, never before.
    fn wake_at(&self, time: Time, waker: Waker);
    /// Connects to a box. Ends in bounded time.
    fn connect(&self, address: &str) -> LocalFuture<Result<Link, ConnectError>>;
}

/// A timer cannot be cancelled, and keeps its task's memory until it is due. So a longer wait sets one after another.
const TIMER_MAX: Duration = Duration::from_secs(2);

impl dyn Host {
    pub async fn sleep(&self, duration: Duration) {
        self.timeout(duration, std::future::pending::<()>()).await;
    }

    /// Lets the thread's other tasks run.
    pub async fn yield_now(&self) {
        let mut has_yielded = false;
        poll_fn(|context| {
            if std::mem::replace(&mut has_yielded, true) {
                return Poll::Ready(());
            }
            self.wake_at(self.now(), context.waker().clone());
            Poll::Pending
        })
        .await
    }

    /// Sleeps until the next multiple of `period`. Chores that come round at such times wake their thread once between
    /// them, and share their frames.
    pub async fn sleep_to_beat(&self, period: Duration) {
        self.sleep(self.until_beat(period)).await;
    }

    /// The time until the next multiple of `period`.
    pub fn until_beat(&self, period: Duration) -> Duration {
        period - Duration::from_nanos((self.now().as_nanos() % period.as_nanos().max(1)) as u64)
    }

    /// The output of `future`, or `None` if it takes longer than `limit`.
    pub async fn timeout<T>(&self, limit: Duration, future: impl Future<Output = T>) -> Option<T> {
        let deadline = self.now() + limit;
        let mut future = pin!(future);
        let mut armed: Option<(Waker, Time)> = None;
        poll_fn(|context| {
            if let Poll::Ready(output) = future.as_mut().poll(context) {
                return Poll::Ready(Some(output));
            }
            let now = self.now();
            if now >= deadline {
                return Poll::Ready(None);
            }
            if !armed.as_ref().is_some_and(|(waker, due)| now < *due && waker.will_wake(context.waker())) {
                let due = deadline.min(now + TIMER_MAX);
                armed = Some((context.waker().clone(), due));
                self.wake_at(due, context.waker().clone());
            }
            Poll::Pending
        })
        .await
    }

    /// The output of `future`, or `None` once `link` has had no reply for `limit`. Work of many round trips thus gets as
    /// long as a slow or distant box needs.
    pub async fn unless_silent<T>(
        &self,
        link: &Link,
        limit: Duration,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        let (mut future, mut left) = (pin!(future), limit);
        loop {
            let output = self.timeout(left, future.as_mut()).await;
            left = (link.last_reply().0 + limit).saturating_sub(self.now());
            if output.is_some() || left.is_zero() {
                return output;
            }
        }
    }

    /// A random duration of at most `limit`.
    pub fn jitter(&self, limit: Duration) -> Duration {
        Duration::from_nanos(self.random() % (limit.as_nanos() as u64 + 1))
    }
}
