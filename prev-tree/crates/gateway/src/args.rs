//! A gateway's command line.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::path::PathBuf;

use crate::pubsub::events::Events;

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// Where to listen. Any address beyond loopback needs a password
    #[arg(long, default_value = "127.0.0.1:6379")]
    pub listen: SocketAddr,
    /// Answer Redis Cluster's protocol, and share the keys out with the pool's other gateways that do
    // Gain: each key has one gateway, so gateways do not race on hot keys (journal/cluster.md). On separate machines
    // before format 5, no call failed, against up to 653 in a run with plain clients, but it was no faster: 468 to 479
    // thousand a second against 451 to 724 (BENCHMARKS.md). Off, because plain clients do not understand MOVED. Turn it
    // on for cluster clients, if many gateways write the same hot keys.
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
    // Gain: pinned threads poll, and need not be woken. That was not measured apart for a gateway; through the library
    // the peak rose from 1.5 to 2.0 million operations a second before format 5 (journal/main-job.md). Off, because it
    // keeps the cores busy, and loses if other work runs on them. Turn it on for a gateway with cores of its own.
    #[arg(long, value_name = "CORE")]
    pub pin_from: Option<usize>,
    /// A file with the password for AUTH. Without it, $PPOOL_PASSWORD is used if it is set
    // Gain, not measured: only those with the password are clients. Off, because a gateway then listens on loopback
    // only. Set one to listen beyond that, or to keep other local users out. No journal entry covers the choice; see
    // SECURITY.md, and journal/gateway-limits.md for guessing.
    #[arg(long, value_name = "FILE")]
    pub password_file: Option<PathBuf>,
    /// Serve clients over TLS only, with this certificate chain (PEM)
    // With the next. Gain: the password and the data cross the network encrypted. Off, because it needs your own
    // certificate. It cost about 15% of the throughput of pipelined GETs, in two short runs before format 5. Turn it on
    // for clients on other machines. No journal entry; see docs/redis.md.
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    pub tls_cert: Option<PathBuf>,
    /// The private key of --tls-cert (PEM)
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    pub tls_key: Option<PathBuf>,
    /// Let FLUSHALL and FLUSHDB delete every key of the pool
    // Gain, not measured: test suites that empty the store can run, such as Redis's own. Off, because any client could
    // then delete every key. Turn it on only for such a pool. No journal entry; see docs/redis.md.
    #[arg(long)]
    pub allow_flush: bool,
    /// Which of a connection's pipelined commands keep their order
    // Gain of `key`, before format 5: 1,095 to 1,294 thousand calls a second against 737 to 824, with 32 in flight on a
    // connection (BENCHMARKS.md). Off, because a client cannot know that it was given less than Redis's order. Choose
    // it for pipelines of unrelated requests (journal/pipelines.md).
    #[arg(long, value_enum, default_value_t = Order::Strict)]
    pub order: Order,
    /// Let the pipelines of clients whose library is not known take as long as they need. Only if none of them sends a
    /// pipeline again after a timeout
    // Gain: a bulk load of any length, as by `redis-cli --pipe`, is not refused. Off, because a client that gives all
    // replies one timeout would then send its pipeline again, and have it applied twice (journal/patience.md). Turn it
    // on for a gateway that serves bulk loads, or clients that cannot send CLIENT PATIENT ON.
    #[arg(long)]
    pub patient: bool,
    /// Send keyspace events, chosen by Redis's letters, such as Ex. CONFIG SET overrides it for the whole pool
    // Gain: clients can subscribe to changes and expiry. Off, as in Redis, because each write is then an update that
    // reads its key first (journal/keyspace-events.md). Turn it on if an application needs the events.
    #[arg(long, value_name = "LETTERS")]
    pub notify_keyspace_events: Option<Events>,
    /// Serve Prometheus metrics on this port or address
    // Gain, not measured: the alerts and the dashboard of deploy/, and traffic in `status --watch`. Off, as the port
    // has no password. Turn it on to watch the gateway. No journal entry; see docs/operations.md and SECURITY.md.
    #[arg(long, value_name = "ADDRESS", value_parser = crate::stats::metrics::parse_address)]
    pub metrics: Option<SocketAddr>,
    /// Clients beyond this many are refused. Connections count once they have given the password
    #[arg(long, default_value_t = 10_000)]
    pub clients_max: usize,
    /// Memory for all clients' commands and replies. Beyond it, the client that holds most is answered with errors
    #[arg(long, default_value_t = 1024)]
    pub memory_mib: usize,
    /// Memory for the threads' caches of the pool
    #[arg(long, default_value_t = 512)]
    pub cache_mib: usize,
    /// Memory for the parts of large collections that are in use. Ten million members of a sorted set take about 1,000
    #[arg(long, default_value_t = 1024)]
    pub collections_mib: usize,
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

    /// The threads that are [homes](crate::threads::homes).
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
