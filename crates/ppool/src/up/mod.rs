//! `up`: a whole pool on this machine, each node a child process.

mod directory;
mod plan;
mod supervisor;
mod upgrade;

use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use client::{Expiry, Server};
use fabric::{Host, PoolFile, tcp};
use mender::admin::{self, BoxState};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{sleep, timeout};

use self::directory::Directory;
pub use self::directory::NODES;
use self::plan::{Node, Plan, Role};
use self::supervisor::Supervisor;
pub use self::supervisor::end_with_supervisor;
pub use self::upgrade::{has_made, upgrade};
use crate::diagnosis::explain;
use crate::membership::{self, BOXES_MAX, BOXES_MIN};
use crate::options::{as_server, parse_seconds, parse_size};

const POLL: Duration = Duration::from_millis(25);
/// How long `ready` is held back for third replicas, once the pool serves on two.
const HEALTH_WAIT: Duration = Duration::from_secs(10);
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(5);
const PROBE_LIFE: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    /// Where the pool keeps its files. If it has a pool, that one is reopened
    #[arg(long, default_value = "pool")]
    dir: PathBuf,
    /// Boxes in a new pool [default: 3]
    #[arg(long, value_parser = clap::value_parser!(u16).range(BOXES_MIN as i64..=BOXES_MAX as i64))]
    boxes: Option<u16>,
    /// The size of each box of a new pool [default: 1G]
    #[arg(long, value_parser = parse_size)]
    box_size: Option<u64>,
    /// Deal a new pool's boxes out to this many racks [default: one each]
    #[arg(long, value_parser = clap::value_parser!(u16).range(3..))]
    racks: Option<u16>,
    /// How many keys to size a new pool's index for at first; it grows by itself [default: one per 2 KiB of usable space]
    #[arg(long)]
    keys: Option<u64>,
    /// Encrypt the links to a new pool's boxes
    // As `init --tls`, which has the gain and the cost (membership/init.rs, journal/link-authentication.md). Off, as
    // these links stay on one machine. Turn it on to try TLS or to measure it.
    #[arg(long)]
    tls: bool,
    /// Reach the boxes through this RDMA card. It needs a build with `--features rdma`, and a --dir on tmpfs
    // The boxes' --rdma; see nodes.rs and journal/rdma.md. Its gain was not measured. Off, as it needs a card. Turn it
    // on to try one.
    #[arg(long, value_name = "DEVICE", env = fabric::rdma::CARD_VARIABLE)]
    rdma: Option<String>,
    /// Gateways, on consecutive ports
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(..=256))]
    gateways: u16,
    /// Let the gateways answer Redis Cluster's protocol, and share the keys out
    // The gateways' --cluster; see gateway/src/args.rs and journal/cluster.md for the gain. Off, as plain clients do
    // not understand MOVED. Turn it on for cluster clients.
    #[arg(long)]
    cluster: bool,
    /// The first gateway's port; 0 picks free ports, which nodes.json lists
    #[arg(long, default_value_t = 6379)]
    port: u16,
    /// Metas, which share the boxes out and take over from one another
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=BOXES_MAX as i64))]
    metas: u16,
    /// Menders. One leads, and all share catching up, moves, rebuilds, expiry and the scrub
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=64))]
    menders: u16,
    /// Threads in each box
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    box_threads: Option<u16>,
    /// Threads in each mender
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=64))]
    mender_threads: Option<u16>,
    /// Threads in each gateway
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    gateway_threads: Option<u16>,
    /// The gateways' --timeout-ms
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    gateway_timeout_ms: Option<u32>,
    /// The gateways' --order
    // `key` is faster for deep pipelines; see gateway/src/args.rs and journal/pipelines.md. Off, as it gives up Redis's
    // order. Choose it for pipelines of unrelated requests.
    #[arg(long, value_parser = ["strict", "key"])]
    gateway_order: Option<String>,
    /// Fault the regions in at the start rather than at first use
    // The boxes' --populate; see nodes.rs and journal/unflushed-writes.md for the gain. It delays the start. Turn it on
    // for a pool in memory that must be fast at once.
    #[arg(long)]
    populate: bool,
    /// Give each thread of the data boxes and gateways a core of its own, from this one on
    // The boxes' and gateways' --pin-from; see nodes.rs and journal/main-job.md for the gain. Off, as it loses if other
    // work runs on those cores. Turn it on if none does, not even meta or the mender.
    #[arg(long, value_name = "CORE")]
    pin_from: Option<usize>,
    /// The boxes' --shared-core, for when you confine several of them to each core
    // See nodes.rs and journal/measuring.md for the gain. Off, as it helps only boxes that share cores.
    #[arg(long)]
    boxes_share_cores: bool,
    /// Rebuild a box's replicas elsewhere once it has been away this long [default: 60]
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    rebuild_after: Option<Duration>,
    /// Let the gateways' clients run FLUSHALL and FLUSHDB
    // The gateways' --allow-flush; see gateway/src/args.rs. Off, as any client could then empty the pool. Turn it on
    // for test suites. Nothing was measured, and there is no journal entry.
    #[arg(long)]
    allow_flush: bool,
    /// The gateways' --patient
    // Long bulk loads are not refused; see gateway/src/args.rs and journal/patience.md. Off, as some clients would then
    // send a slow pipeline again. Turn it on if yours never do.
    #[arg(long)]
    patient: bool,
    /// Give up if the pool does not serve after this long
    // The default is long enough to pre-fault very large regions. A node that exits is noticed at once.
    #[arg(long, value_name = "SECONDS", default_value = "600", value_parser = parse_seconds)]
    wait: Duration,
    /// Leave a node dead when it dies
    // Gain, not measured: a test decides when a killed node comes back. Off, so that the pool heals by itself. Turn it
    // on for fault tests and benchmarks. No journal entry or document covers it.
    #[arg(long)]
    no_restart: bool,
}

pub fn run(args: Args) -> Result<()> {
    upgrade::upgrade_if_due(&args.dir)?;
    tcp::block_on(async {
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        let directory = Directory::lock(&args.dir)?;
        let supervisor = Supervisor::new(&directory);
        let outcome = tokio::select! {
            // Ctrl-C reaches the nodes too, and their deaths are then no failure.
            biased;
            _ = interrupt.recv() => Ok(()),
            _ = terminate.recv() => Ok(()),
            outcome = serve(&args, &directory, &supervisor) => outcome,
        };
        supervisor.stop_all();
        outcome.and(directory.close())
    })
}

async fn serve(args: &Args, directory: &Directory, supervisor: &Supervisor<'_>) -> Result<()> {
    let plan = Plan::prepare(args, directory).await?;
    tokio::select! {
        started = start(args, directory, &plan, supervisor) => started?,
        death = supervisor.failed_start(&plan) => return Err(death),
        () = sleep(args.wait) => {
            let late = anyhow!("the pool did not serve within {:?}; see the logs in {}, or give a longer --wait", args.wait, directory.join("logs").display());
            return Err(anyhow!(explain(&late, &tcp::host(&plan.pool)?, &plan.pool.addresses()).await));
        }
    }
    let gateways: Vec<_> = plan.nodes(Role::Gateway).map(|node| node.addr.to_string()).collect();
    let redis =
        if gateways.is_empty() { String::new() } else { format!(", Redis on {}", gateways.join(" ")) };
    let (boxes, file) = (plan.pool.boxes.len(), directory.pool_file());
    // The pool is of use even if nobody reads this.
    let _ = writeln!(io::stdout(), "ready: {boxes} boxes{redis}, pool file {}", file.path.display());
    supervisor.keep(!args.no_restart).await
}

async fn start(args: &Args, directory: &Directory, plan: &Plan, supervisor: &Supervisor<'_>) -> Result<()> {
    let host = tcp::host(&plan.pool)?;
    let boxes = || plan.nodes(Role::Box).chain(plan.nodes(Role::Witness));
    supervisor.start(boxes())?;
    for node in
        boxes().filter(|node| !node.is_missing_from(&plan.pool) && !plan.portless.contains(&node.addr))
    {
        tokio::select! {
            started = await_box(&host, node, args.wait) => started?,
            () = supervisor.death_of(node) => {}
        }
    }
    if plan.is_new {
        admin::init(host.clone(), &plan.pool.boxes, &plan.pool.witnesses, args.keys).await?;
        directory.mark_formatted()?;
    }
    supervisor.start(plan.nodes(Role::Meta).chain(plan.nodes(Role::Mender)))?;

    let began = Instant::now();
    let members = until_ok("the mender to let the boxes in", async || {
        let status = admin::status(host.clone(), &plan.pool.addresses()).await?;
        let out = status.boxes.iter().filter(|entry| entry.state != BoxState::Up);
        let out = Vec::from_iter(out.map(|entry| entry.address.as_str()));
        ensure!(
            status.partitions_down == 0,
            "{} partitions have no majority; these boxes are out: {out:?}",
            status.partitions_down
        );
        let lacks_a_box = status.boxes.iter().any(|entry| matches!(entry.state, BoxState::Unreachable));
        ensure!(
            status.is_whole || lacks_a_box || began.elapsed() > HEALTH_WAIT,
            "some replicas are catching up"
        );
        let witnesses = status.witness_boxes.into_iter().map(|entry| entry.address);
        Ok(Vec::from_iter(status.boxes.into_iter().map(|entry| entry.address).chain(witnesses)))
    })
    .await;
    let is_drained =
        |node: &Node| node.is_missing_from(&plan.pool) && !members.contains(&node.addr.to_string());
    if boxes().any(is_drained) {
        supervisor.dismiss(is_drained);
    }
    let key = format!("ppool-up-probe-{:016x}", rand::random::<u64>());
    until_ok("a first write", async || {
        let probe = async |server| probe_pool(server, host.clone(), &plan.pool, &key).await;
        as_server(host.clone(), &plan.pool.addresses(), probe).await
    })
    .await;

    supervisor.start(plan.nodes(Role::Gateway))?;
    for node in plan.nodes(Role::Gateway) {
        until_ok(&node.name, async || timeout(COMPLAINT_INTERVAL, probe_gateway(node.addr, &key)).await?)
            .await;
    }
    if args.cluster {
        let gateways: Vec<_> = plan.nodes(Role::Gateway).map(|node| node.addr).collect();
        let agree = async || timeout(COMPLAINT_INTERVAL, probe_cluster(&gateways)).await?;
        until_ok("the gateways to find each other", agree).await;
    }
    Ok(())
}

async fn await_box(host: &Rc<dyn Host>, node: &Node, limit: Duration) -> Result<()> {
    membership::wait_for_boxes(host, &[node.addr.to_string()], limit).await?;
    // The box says so too, but in a log that nobody reads until it has died.
    if let (Role::Box, Some(file)) = (node.role, &node.file)
        && let Some(reason) = membox::Unreserved::of(&std::fs::File::open(file)?)?
    {
        tracing::warn!(
            "the space of {} is not reserved, so a full disk stops its box: {reason}",
            file.display()
        );
    }
    Ok(())
}

/// Only --wait ends this: a pool that lacks a box added by hand starts serving when that box does.
async fn until_ok<T>(awaited: &str, mut attempt: impl AsyncFnMut() -> Result<T>) -> T {
    let mut last_complaint = Instant::now();
    loop {
        let error = match attempt().await {
            Ok(outcome) => return outcome,
            Err(error) => error,
        };
        if last_complaint.elapsed() > COMPLAINT_INTERVAL {
            tracing::warn!("still waiting for {awaited}: {error:#}");
            last_complaint = Instant::now();
        }
        sleep(POLL).await;
    }
}

async fn probe_pool(server: Server, host: Rc<dyn Host>, pool: &PoolFile, key: &str) -> Result<()> {
    let key = Bytes::copy_from_slice(key.as_bytes());
    match server.put_expiring(&key, &key, Expiry::After(PROBE_LIFE)).await {
        // A full pool must open, or nobody could delete from it. But a new one only waits for its free list.
        Err(client::Error::Full) if is_mostly_used(host, pool).await? => {
            return Ok(server.get(&key).await.map(drop)?);
        }
        outcome => outcome?,
    }
    server.get(&key).await?.context("the probe expired before it was read")?;
    server.delete(key).await?;
    Ok(())
}

async fn is_mostly_used(host: Rc<dyn Host>, pool: &PoolFile) -> Result<bool> {
    let status = admin::status(host, &pool.addresses()).await?;
    Ok(status.boxes.iter().any(|entry| entry.free_bytes < entry.capacity_bytes / 2))
}

async fn probe_gateway(address: SocketAddr, key: &str) -> Result<()> {
    let reply = ask_gateway(address, &format!("GET {key}")).await?;
    // With a password from the environment this shows only that it listens. Its first commands wait for the pool.
    let is_serving = ["$", "-MOVED", "-NOAUTH"].iter().any(|start| reply.starts_with(start));
    ensure!(is_serving, "it answers {:?}", reply.trim_end());
    Ok(())
}

/// Succeeds once all gateways have the same map of hash slots, in which each of them has some.
///
/// It does not ask for the map, or the gateways would take it for a client, and list all keys for a while.
async fn probe_cluster(gateways: &[SocketAddr]) -> Result<()> {
    for &address in gateways {
        let info = ask_gateway(address, "CLUSTER INFO").await?;
        let has_all = info.contains(&format!("cluster_size:{}\r\n", gateways.len()));
        ensure!(has_all || info.starts_with("-NOAUTH"), "{address} does not know them all");
        ensure!(!info.contains("cluster_maps:differ"), "their maps differ");
    }
    Ok(())
}

async fn ask_gateway(address: SocketAddr, command: &str) -> Result<String> {
    let mut stream = TcpStream::connect(address).await?;
    stream.write_all(format!("{command}\r\nQUIT\r\n").as_bytes()).await?;
    let mut replies = String::new();
    stream.read_to_string(&mut replies).await?;
    Ok(replies)
}
