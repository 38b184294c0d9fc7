//! The [`Host`] of a real machine.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::{LazyLock, Mutex};
use std::task::Waker;
use std::time::{Duration, SystemTime};

use super::card_driver::CardDriver;
use super::connection::{Connector, in_time};
use super::driver::drive;
use super::handshake::Failure;
use super::tasks::spawn;
use super::timer::{self, Timers};
use crate::host::{ClockId, ConnectError, Host, LocalFuture};
use crate::link::Link;
use crate::pool_file::PoolFile;
use crate::time::Time;
use crate::tls::TlsError;

/// The addresses whose rejection this process has logged, and that it has not reached since.
static REJECTIONS_LOGGED: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());

/// This thread's host. Call it inside [`block_on`](super::block_on).
///
/// The first call in a process blocks until most names in the pool file have been looked up.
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

    fn since_boot(&self) -> Duration {
        let time = rustix::time::clock_gettime(rustix::time::ClockId::Boottime);
        Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
    }

    fn unix_us(&self) -> u64 {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
    }

    #[expect(unsafe_code, reason = "rustix has no adjtimex")]
    fn is_synchronised(&self) -> bool {
        // SAFETY: `timex` holds only integers, and the call gets a valid one. With no mode set, it changes nothing.
        let state = unsafe { libc::adjtimex(&mut std::mem::zeroed()) };
        (libc::TIME_OK..libc::TIME_ERROR).contains(&state)
    }

    fn clock_id(&self) -> ClockId {
        static ID: LazyLock<ClockId> = LazyLock::new(|| {
            // Containers on one kernel share this, as they share its clock.
            let boot_id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
            let machine = boot_id.get(..8).and_then(|digits| u32::from_str_radix(digits, 16).ok());
            ClockId { machine: machine.unwrap_or_else(rand::random), process: rand::random() }
        });
        *ID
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
        let connector = self.connector.clone();
        let address = address.to_owned();
        Box::pin(async move {
            let outcome = connect(&connector, address.clone()).await;
            log_rejection_once(address, &outcome);
            outcome
        })
    }
}

async fn connect(connector: &Connector, address: String) -> Result<Link, ConnectError> {
    let open = async {
        let (connection, welcome) = connector.connect(&address).await?;
        let (link, port) = Link::new(welcome.greeting);
        if welcome.by_rdma {
            let driver = in_time(Box::pin(CardDriver::join(connection, welcome.greeting))).await?;
            tokio::task::spawn_local(driver.drive(port));
        } else {
            tokio::task::spawn_local(drive(port, connection, welcome.window.into()));
        }
        Ok(link)
    };
    open.await.map_err(|failure| match failure {
        Failure::Rejected(reason) => ConnectError::Rejected { address, reason },
        Failure::Io(error) => ConnectError::Unreachable { address, reason: error.to_string() },
    })
}

/// Most callers carry on without a box that they cannot connect to, and try again. A rejection lasts until
/// an operator acts, so it is logged here, where no caller can mistake it for an outage.
fn log_rejection_once(address: String, outcome: &Result<Link, ConnectError>) {
    let mut logged = REJECTIONS_LOGGED.lock().expect("not poisoned");
    match outcome {
        Ok(_) => _ = logged.remove(&address),
        Err(error @ ConnectError::Rejected { .. }) => {
            if logged.insert(address) {
                tracing::warn!("{error}");
            }
        }
        Err(ConnectError::Unreachable { .. }) => {}
    }
}
