//! The fabric over TCP: a [`Host`] for real machines, and the parts of a connection that a box shares.

mod driver;
mod handshake;
mod inbox;
mod tasks;
mod timer;

use std::future::Future;
use std::rc::Rc;
use std::task::Waker;
use std::time::{Duration, SystemTime};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::io::{AsyncRead, AsyncWrite};

pub use self::handshake::Acceptor;
use self::handshake::{Connector, Failure};
pub use self::inbox::{Frames, Inbox};
pub use self::tasks::spawn;
use self::timer::Timers;
pub use self::timer::{sleep_until, stay_awake};
use crate::tls::TlsError;
use crate::{ConnectError, Host, Link, LocalFuture, PoolFile, Time};

const CONNECT_LIMIT: Duration = Duration::from_secs(1);

thread_local! {
 static OWNS_CORE: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

/// A socket, with or without TLS.
pub trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}

impl<T: AsyncRead + AsyncWrite + Unpin + Send> Stream for T {}

/// Runs `future` on a new single-threaded runtime, on which `spawn_local` works.
pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    // Every server has a socket to every box, which soon exceeds the customary 1,024 descriptors.
    let limit = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let runtime = runtime.expect("cannot start a runtime; raise the limit on open files");
    // The tasks are dropped before the runtime, and inside it.
    let _entered = runtime.enter();
    tokio::task::LocalSet::new().block_on(&runtime, async {
        Timers::start().expect("cannot create a timer; raise the limit on open files");
        // The runner is a task of its own, so that `future` is not polled with every call.
        let runner = tokio::task::spawn_local(tasks::Runner::new().run());
        tokio::select! {
            output = future => output,
            Err(failure) = runner => std::panic::resume_unwind(failure.into_panic()),
        }
    })
}

/// Keeps this thread on the `nth` of the cores that it may use, if there are that many. A scheduler likes
/// to run a thread where its waker runs, and so stacks servers and boxes on a few cores while others idle.
/// A thread that has a core to itself also stays awake for as long as frames keep coming.
/// It faults in `heap_bytes` now, and not while requests wait.
pub fn pin_thread(nth: usize, heap_bytes: usize) {
    drop(std::hint::black_box(vec![vec![1u8; 32 << 10]; heap_bytes >> 15]));
    let allowed = sched_getaffinity(None).unwrap_or_default();
    if let Some(core) = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).nth(nth) {
        let mut only = CpuSet::new();
        only.set(core);
        // Where the system does not permit it, the thread runs as before.
        OWNS_CORE.set(sched_setaffinity(None, &only).is_ok());
    }
}

/// Says that input has come. A thread that has a core to itself then stays awake for a while.
pub fn expect_more() {
    if OWNS_CORE.get() {
        stay_awake(Duration::from_millis(1));
    }
}

/// This thread's host. Call it inside [`block_on`].
pub fn host(pool: &PoolFile) -> Result<Rc<dyn Host>, TlsError> {
    Ok(Rc::new(TcpHost { timers: Timers::current(), connector: Rc::new(Connector::new(pool)?) }))
}

struct TcpHost {
    timers: Rc<Timers>,
    connector: Rc<Connector>,
}

impl Host for TcpHost {
    fn now(&self) -> Time {
        timer::now()
    }

    fn unix_ms(&self) -> u64 {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    fn spawn(&self, task: LocalFuture<()>) {
        spawn(task);
    }

    fn wake_at(&self, time: Time, waker: Waker) {
        self.timers.wake_at(time, waker);
    }

    fn connect(&self, address: &str) -> LocalFuture<Result<Link, ConnectError>> {
        let (connector, address) = (self.connector.clone(), address.to_owned());
        Box::pin(async move {
            let reason = match tokio::time::timeout(CONNECT_LIMIT, connector.connect(&address)).await {
                Ok(Ok((stream, greeting, window))) => {
                    let (link, port) = Link::new(greeting);
                    tokio::task::spawn_local(driver::drive(port, stream, window.into()));
                    return Ok(link);
                }
                Ok(Err(Failure::Rejected(reason))) => return Err(ConnectError::Rejected { address, reason }),
                Ok(Err(Failure::Io(error))) => error.to_string(),
                Err(_) => format!("no answer within {CONNECT_LIMIT:?}"),
            };
            Err(ConnectError::Unreachable { address, reason })
        })
    }
}
