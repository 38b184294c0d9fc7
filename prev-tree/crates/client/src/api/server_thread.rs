//! A [`Server`] on a thread of its own, which takes jobs from other threads.

use std::rc::Rc;
use std::sync::Mutex;
use std::thread::ThreadId;
use std::time::Duration;

use fabric::{LocalFuture, PoolFile};
use tokio::sync::{Semaphore, mpsc, oneshot};

use crate::api::server::Server;
use crate::config::Config;
use crate::error::Error;

pub type Job = Box<dyn FnOnce(&Server, Running) -> LocalFuture<()> + Send>;
/// Each job holds a clone. Those whose callers have left must still end before the server does.
pub type Running = Rc<oneshot::Sender<()>>;

const JOBS_AT_ONCE: usize = 256;
/// However long the timeout is, dropping a client takes no longer than this.
const DROP_TIME_MAX: Duration = Duration::from_secs(10);

/// Why [`Client::connect`](crate::Client::connect) failed.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// No box could be reached, or the boxes did not let this client in.
    #[error(transparent)]
    Connect(#[from] fabric::ConnectError),
    /// The certificates that the pool file names cannot be used.
    #[error(transparent)]
    Tls(#[from] fabric::tls::TlsError),
    /// The system refused a thread.
    #[error("cannot start the client's thread: {0}; check the limits on threads and open files")]
    Thread(#[from] std::io::Error),
}

/// The threads of one client. Dropping this waits until their servers have wound down, for the program may be about to end.
pub struct ServerThreads {
    /// Their end tells a server to wind down.
    queues: Vec<mpsc::Sender<Job>>,
    ids: Vec<ThreadId>,
    /// Nothing is sent: each thread hangs up. The mutex only makes it `Sync`.
    wound_down: Mutex<std::sync::mpsc::Receiver<()>>,
    patience: Duration,
}

impl ServerThreads {
    /// If one cannot connect, the others leave again.
    pub async fn start(pool: &PoolFile, config: Config) -> Result<ServerThreads, StartError> {
        let (count, patience) = (config.threads.max(1), config.timeout.min(DROP_TIME_MAX));
        let (winding_down, wound_down) = std::sync::mpsc::channel();
        let (mut queues, mut ids, mut reports) = (Vec::new(), Vec::new(), Vec::new());
        for _ in 0..count {
            let (jobs, queue) = mpsc::channel(config.calls_max.clamp(1, Semaphore::MAX_PERMITS));
            let (report, connected) = oneshot::channel();
            let (pool, config, winding_down) = (pool.clone(), config.clone(), winding_down.clone());
            let run = move || {
                fabric::tcp::block_on(serve(&pool, config, report, queue));
                drop(winding_down);
            };
            ids.push(std::thread::Builder::new().name("ppool-client".into()).spawn(run)?.thread().id());
            queues.push(jobs);
            reports.push(connected);
        }
        for connected in reports {
            connected.await.map_err(std::io::Error::other)??;
        }
        Ok(ServerThreads { queues, ids, wound_down: wound_down.into(), patience })
    }

    pub fn count(&self) -> usize {
        self.queues.len()
    }

    pub fn send(&self, thread: usize, job: Job) -> Result<(), Error> {
        self.queues[thread].try_send(job).map_err(|_| Error::Busy)
    }
}

impl Drop for ServerThreads {
    fn drop(&mut self) {
        self.queues.clear();
        // A job may hold the last clone, and its thread cannot wait for itself.
        if !self.ids.contains(&std::thread::current().id())
            && let Ok(wound_down) = self.wound_down.get_mut()
        {
            let _ = wound_down.recv_timeout(self.patience);
        }
    }
}

async fn serve(
    pool: &PoolFile,
    config: Config,
    report: oneshot::Sender<Result<(), StartError>>,
    mut queue: mpsc::Receiver<Job>,
) {
    // One thread stays as frugal as it can. Who asks for more wants speed.
    if config.threads > 1 {
        fabric::tcp::spin_under_load();
    }
    let connect = async {
        let host = fabric::tcp::host(pool)?;
        Ok::<_, StartError>((Server::connect(host.clone(), &pool.addresses(), config).await?, host))
    };
    let (server, host) = match connect.await {
        Ok(connected) => connected,
        Err(error) => return drop(report.send(Err(error))),
    };
    drop(report.send(Ok(())));
    let (running, all_ended) = oneshot::channel();
    let (running, mut jobs) = (Running::new(running), Vec::new());
    while queue.recv_many(&mut jobs, JOBS_AT_ONCE).await > 0 {
        jobs.drain(..).for_each(|job| host.spawn(job(&server, running.clone())));
    }
    server.wind_down().await;
    drop(running);
    let _ = all_ended.await;
    server.close().await;
}
