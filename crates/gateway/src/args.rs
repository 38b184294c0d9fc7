//! A gateway's command line.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::path::PathBuf;

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// Where to listen. Any address beyond loopback needs a password
    #[arg(long, default_value = "127.0.0.1:6379")]
    pub listen: SocketAddr,
    /// Answer Redis Cluster's protocol, and share the keys out with the pool's other gateways that do
    #[arg(long)]
    pub cluster: bool,
    /// Where cluster clients reach this gateway [default: --listen]
    #[arg(long, value_name = "HOST:PORT", requires = "cluster")]
    pub advertise: Option<String>,
    /// Threads that serve commands
    #[arg(long, default_value = "1")]
    pub threads: NonZeroUsize,
    /// How many of them talk to the boxes, each for a share of the keys. The others talk to clients. If it is all of
    /// them, each does both, and hands only writes on [default: half, or all if there are under 8 threads and
    /// under 6 boxes]
    #[arg(long, value_name = "N")]
    pub home_threads: Option<NonZeroUsize>,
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
    #[arg(long, value_name = "ADDRESS", value_parser = crate::metrics::parse_address)]
    pub metrics: Option<SocketAddr>,
    /// Clients beyond this many are refused. Connections count once they have given the password
    #[arg(long, default_value_t = 10_000)]
    pub clients_max: usize,
    /// Memory for all clients' commands and replies. Beyond it, the client that holds most is closed
    #[arg(long, default_value_t = 1024)]
    pub memory_mib: usize,
    /// Memory for the threads' caches of the pool
    #[arg(long, default_value_t = 512)]
    pub cache_mib: usize,
    /// The deadline of one call to the pool
    #[arg(long, default_value_t = 2000)]
    pub timeout_ms: u64,
}

const SMALL_BELOW_THREADS: usize = 8;
const SMALL_BELOW_BOXES: usize = 6;

impl Args {
    /// Chooses the number of homes, unless the operator has. A small gateway cannot spare half of its threads, and on a
    /// few boxes its frames fill anyway.
    pub(crate) fn fit_homes_to(&mut self, boxes: usize) {
        let is_small = self.threads.get() < SMALL_BELOW_THREADS && boxes < SMALL_BELOW_BOXES;
        let all = is_small.then_some(self.threads);
        self.home_threads = self.home_threads.or(all);
    }

    /// The threads that are [homes](crate::homes).
    pub(crate) fn homes(&self) -> Range<usize> {
        let threads = self.threads.get();
        0..self.home_threads.map_or(threads / 2, NonZeroUsize::get).clamp(1, threads)
    }

    /// The threads that are given connections.
    pub(crate) fn fronts(&self) -> Range<usize> {
        self.homes().end % self.threads..self.threads.get()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Order {
    /// A connection's commands take effect in the order sent, as in Redis
    Strict,
    /// Only commands on the same key or {tag} keep their order; deep pipelines are faster
    Key,
}
