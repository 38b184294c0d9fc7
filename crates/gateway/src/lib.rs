//! A compute server that speaks Redis's protocol. `docs/redis.md` says what clients may expect of it.
//!
//! The main thread accepts connections and hands each to a `worker` thread for good. Threads share no
//! data, only the pool. There a `connection` parses each `request`, its `pipeline` decides which may run
//! together, a `pass` keeps concurrent reads in order, and `execute` turns the `commands` into calls of the
//! client library.

mod budget;
mod commands;
mod connection;
mod execute;
mod meters;
mod pass;
mod pipeline;
mod reply;
mod request;
mod session;
mod transaction;
mod worker;

use std::io::Write;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use fabric::tls::TlsAcceptor;
use fabric::{PoolFile, TlsFiles};
use rustix::process::{Resource, getrlimit};
use tokio::sync::mpsc;

use crate::meters::Meters;
pub use crate::pipeline::Order;
#[cfg(fuzzing)]
pub use crate::request::rig::parse_garbage;
use crate::worker::Worker;

const PASSWORD_VARIABLE: &str = "PPOOL_PASSWORD";
const BACKLOG: usize = 4096;
/// Descriptors that a thread needs besides one for each box. Clients must not be able to use them up.
const SPARE_FILES_PER_THREAD: usize = 32;

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// Where to listen. Any address beyond loopback needs a password
    #[arg(long, default_value = "127.0.0.1:6379")]
    pub listen: SocketAddr,
    /// Threads that serve clients, each a compute server of its own
    #[arg(long, default_value = "1")]
    pub threads: NonZeroUsize,
    /// Give each thread a core of its own, from this one on
    #[arg(long, value_name = "CORE")]
    pub pin_from: Option<usize>,
    /// A file with the password for AUTH. Without it, $PPOOL_PASSWORD is used if it is set
    #[arg(long, value_name = "FILE")]
    pub password_file: Option<PathBuf>,
    /// Serve clients over TLS only, with this certificate chain (PEM)
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    pub tls_cert: Option<PathBuf>,
    /// The private key of --tls-cert (PEM)
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    pub tls_key: Option<PathBuf>,
    /// Let FLUSHALL and FLUSHDB delete every key of the pool
    #[arg(long)]
    pub allow_flush: bool,
    /// Which of a connection's pipelined commands keep their order
    #[arg(long, value_enum, default_value_t = Order::Strict)]
    pub order: Order,
    /// Serve Prometheus metrics on this port or address
    #[arg(long, value_name = "ADDRESS", value_parser = metrics::parse_address)]
    pub metrics: Option<SocketAddr>,
    /// Connections beyond this many are refused
    #[arg(long, default_value_t = 10_000)]
    pub clients_max: usize,
    /// Memory for all connections' requests and replies. Beyond it, the one that holds most is closed
    #[arg(long, default_value_t = 1024)]
    pub memory_mib: usize,
    /// Memory for the threads' caches of the pool
    #[arg(long, default_value_t = 512)]
    pub cache_mib: usize,
    /// The deadline of one call to the pool
    #[arg(long, default_value_t = 2000)]
    pub timeout_ms: u64,
}

/// What the threads share.
struct Gateway {
    args: Args,
    password: Option<String>,
    tls: Option<TlsAcceptor>,
    meters: Meters,
    started_at: Instant,
    clients_by_thread: Vec<AtomicUsize>,
}

/// A connection on its way to its thread.
struct Admitted {
    stream: TcpStream,
    peer: SocketAddr,
    id: u64,
    seat: Seat,
}

/// Counts a connection for as long as it lives.
struct Seat {
    gateway: Arc<Gateway>,
    thread: usize,
}

impl Seat {
    /// A seat on the thread that has fewest clients, unless the gateway is full.
    fn take(gateway: &Arc<Gateway>) -> Option<Seat> {
        let counts = gateway.clients_by_thread.iter().enumerate();
        let (thread, count) = counts.min_by_key(|(_, count)| count.load(Ordering::Relaxed))?;
        (gateway.meters.clients.get() < gateway.args.clients_max as i64).then(|| {
            gateway.meters.clients.inc();
            count.fetch_add(1, Ordering::Relaxed);
            Seat { gateway: gateway.clone(), thread }
        })
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.gateway.meters.clients.dec();
        self.gateway.clients_by_thread[self.thread].fetch_sub(1, Ordering::Relaxed);
    }
}

/// Serves until the process ends. Clients get their first reply once every thread has reached the pool.
pub fn run(pool: PoolFile, mut args: Args) -> anyhow::Result<()> {
    let password = password(args.password_file.as_deref())?;
    ensure!(
        password.is_some() || args.listen.ip().to_canonical().is_loopback(),
        "refusing to listen on {} without a password; give --password-file or set {PASSWORD_VARIABLE}",
        args.listen
    );
    // Clients show no certificates, so there is no authority to name.
    let files = |(certificate, key)| TlsFiles { authority: PathBuf::new(), certificate, key };
    let tls =
        args.tls_cert.clone().zip(args.tls_key.clone()).map(|pair| files(pair).acceptor()).transpose()?;
    let listener = listen(args.listen)
        .with_context(|| format!("cannot listen on {}; choose another address with --listen", args.listen))?;
    args.listen = listener.local_addr()?;
    args.clients_max = fit_to_file_limit(&args, pool.boxes.len());

    let mut registry = metrics::registry();
    let meters = Meters::new(&mut registry);
    if let Some(address) = args.metrics {
        metrics::serve(address, registry)?;
    }
    let clients_by_thread = (0..args.threads.get()).map(|_| AtomicUsize::new(0)).collect();
    let gateway =
        Arc::new(Gateway { args, password, tls, meters, started_at: Instant::now(), clients_by_thread });
    let workers = start_workers(&gateway, Arc::new(pool))?;
    tracing::info!(address = %gateway.args.listen, tls = gateway.tls.is_some(), "gateway serving");
    accept(&gateway, &listener, &workers)
}

fn start_workers(gateway: &Arc<Gateway>, pool: Arc<PoolFile>) -> anyhow::Result<Vec<mpsc::Sender<Admitted>>> {
    let threads = gateway.args.threads.get();
    let (report, reports) = std::sync::mpsc::sync_channel(threads);
    for thread in 0..threads {
        let (gateway, pool, report) = (gateway.clone(), pool.clone(), report.clone());
        let core = gateway.args.pin_from.map(|first| first + thread);
        let work = async move || match Worker::connect(gateway, &pool, thread).await {
            Err(error) => drop(report.send(Err(error))),
            Ok(worker) => {
                let (sender, clients) = mpsc::channel(BACKLOG);
                drop(report.send(Ok((thread, sender))));
                worker.run(clients).await;
            }
        };
        std::thread::Builder::new().name(format!("gateway-{thread}")).spawn(move || {
            core.into_iter().for_each(|core| fabric::tcp::pin_thread(core, 64 << 20));
            fabric::tcp::block_on(work())
        })?;
    }
    let mut workers: Vec<_> = reports.iter().take(threads).collect::<Result<_, _>>()?;
    workers.sort_by_key(|&(thread, _)| thread);
    Ok(workers.into_iter().map(|(_, sender)| sender).collect())
}

fn accept(
    gateway: &Arc<Gateway>,
    listener: &TcpListener,
    workers: &[mpsc::Sender<Admitted>],
) -> anyhow::Result<()> {
    for id in 1.. {
        match listener.accept() {
            Ok((mut stream, peer)) => match Seat::take(gateway) {
                Some(seat) => workers[seat.thread]
                    .blocking_send(Admitted { stream, peer, id, seat })
                    .map_err(|_| anyhow!("a thread of the gateway has died; restart it"))?,
                None => drop(stream.write_all(b"-ERR max number of clients reached\r\n")),
            },
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                std::thread::sleep(Duration::from_millis(100));
            }
        }
    }
    Ok(())
}

fn listen(address: SocketAddr) -> std::io::Result<TcpListener> {
    let listener = TcpListener::bind(address)?;
    // The default queue of 128 overflows when a fleet of clients reconnects at once.
    socket2::SockRef::from(&listener).listen(BACKLOG as i32)?;
    Ok(listener)
}

/// How many clients fit under the limit on open files, which `block_on` raises as far as it may.
fn fit_to_file_limit(args: &Args, boxes: usize) -> usize {
    let spare = args.threads.get() * (boxes + SPARE_FILES_PER_THREAD);
    let limit = getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX) as usize;
    let clients_max = limit.saturating_sub(spare).min(args.clients_max);
    if clients_max < args.clients_max {
        tracing::warn!(clients_max, "too few open files are allowed for --clients-max; raise ulimit -Hn");
    }
    clients_max
}

fn password(file: Option<&Path>) -> anyhow::Result<Option<String>> {
    let text = match (file, std::env::var_os(PASSWORD_VARIABLE)) {
        (Some(file), _) => std::fs::read_to_string(file)
            .with_context(|| format!("cannot read the password from {}", file.display()))?,
        (None, Some(text)) => text.into_string().map_err(|_| anyhow!("{PASSWORD_VARIABLE} must be UTF-8"))?,
        (None, None) => return Ok(None),
    };
    let password = text.trim_end_matches(['\r', '\n']);
    ensure!(!password.is_empty(), "the password is empty; make one with `openssl rand -hex 32`");
    Ok(Some(password.into()))
}
