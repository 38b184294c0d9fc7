//! `box`, `meta` and `mender`: the nodes one by one. Each runs until it is killed.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use fabric::Host;
use mender::catalog::{self, EtcdConfig, EtcdLogin};
use mender::{Catalog, Mender};
use meta::Meta;

use crate::gauges;
use crate::options::{PoolPath, parse_seconds, parse_size};

#[derive(clap::Args)]
pub struct BoxArgs {
    #[command(flatten)]
    pool: PoolPath,
    /// The region: a file, which is created if it does not exist, or a DAX device
    #[arg(long)]
    file: PathBuf,
    /// The size of a new region. One that exists keeps its size, and a device is used whole
    #[arg(long, default_value = "1G", value_parser = parse_size)]
    size: u64,
    /// Where to listen. The pool file must lead here
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7100")]
    listen: SocketAddr,
    /// The address by which servers dial this box, as in the pool file. It refuses servers that dialled
    /// another. It is needed with --listen 0.0.0.0, a host name, a proxy or NAT [default: --listen]
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    advertise: Vec<String>,
    /// Threads that serve connections [default: 2]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    threads: Option<u16>,
    /// Fault the region in at the start rather than at first use
    // Gain, before format 5: bare verbs on a new file on tmpfs ran at 1.8 to 2.0 million operations a second in the
    // first two seconds, against 1.2 million (journal/unflushed-writes.md). No reason for the default is recorded, but
    // it delays each start by 0.2 s a GiB, or up to ten times that. Turn it on for a region in memory that must be fast
    // at once.
    #[arg(long)]
    populate: bool,
    /// Do not reserve the region's disk space. The box dies if the disk fills
    // Gain, not measured: the region takes disk space only as it is used. Off, because a full disk then kills the box.
    // Turn it on for trials with regions larger than the disk. No journal entry; SCALE.md has a run with sparse boxes
    // of 1.5 TB.
    #[arg(long)]
    sparse: bool,
    /// Sleep between frames even while cores are idle, which saves CPU and adds latency
    // Gain, not measured: the CPU time of polling. Off, because waking a box adds latency, and it polls only while
    // cores are idle. Turn it on where CPU time counts for more than latency. No journal entry or document; see
    // membox/src/busy_poll.rs.
    #[arg(long)]
    no_busy_poll: bool,
    /// Give each thread a core of its own, from this one on
    // Gain, in single runs of the whole benchmark before format 5: a peak of 2.0 million operations a second against
    // 1.5 unpinned, and a median read of 309 µs against 1,750 at 700,000 a second (journal/main-job.md). Off, because
    // it keeps the cores busy, and loses if other work runs on them (1.2 million against 1.6). Turn it on for a box
    // with cores of its own.
    #[arg(long, value_name = "CORE")]
    pin_from: Option<usize>,
    /// For boxes that share a core with each other and with nothing else: under load, poll in turn instead of
    /// sleeping between frames, so that servers need not wake them
    // Gain, with 24 boxes on one machine before format 5: the peak rose from 422 to 536 thousand operations a second,
    // and the p99 halved; at light load the p99 was no better (journal/measuring.md). Off, because it helps only where
    // boxes share cores. Turn it on there, as in a benchmark on one machine.
    #[arg(long, conflicts_with = "no_busy_poll")]
    shared_core: bool,
    /// Let servers reach the region through this RDMA card: NAME, NAME:PORT or NAME:PORT:GID_INDEX. It needs a build
    /// with `--features rdma`
    // Gain, not measured: the box's processor takes no part in a verb (journal/rdma.md). Off, because it needs a card
    // and a special build, has run only on an emulated card, and neither signs nor encrypts verbs. Turn it on with such
    // cards on a network of the pool's own, after the tests of docs/rdma.md.
    #[arg(long, value_name = "DEVICE", env = fabric::rdma::CARD_VARIABLE)]
    rdma: Option<String>,
    /// What survives a power loss on this machine, where the box cannot find it out: sync, adr, adr-no-ddio or eadr.
    /// See docs/rdma.md
    // Gain, not measured: the box serves as durable on a medium that it would refuse. Off, because a wrong word can
    // lose acknowledged writes in a power loss. Give it only if you know the platform. No journal entry covers the
    // flag; docs/rdma.md does.
    #[arg(long, value_name = "PLATFORM")]
    vouch: Option<membox::Vouch>,
    /// Start as a stand-in, also where a flush may not make bytes durable, such as on tmpfs
    // Gain, not measured: the box starts on a medium that it would refuse. Off, because a power loss may then wipe it.
    // Turn it on for tests and benchmarks. No journal entry; see docs/rdma.md.
    #[arg(long)]
    volatile: bool,
}

#[derive(clap::Args)]
pub struct MetaArgs {
    #[command(flatten)]
    pool: PoolPath,
    /// Serve Prometheus metrics here. A bare port means loopback
    // Gain, not measured: the alerts and the dashboard of deploy/. Off, as the port has no password. Turn it on where
    // Prometheus watches the pool. No journal entry; see docs/operations.md and SECURITY.md.
    #[arg(long, value_name = "ADDRESS", value_parser = gateway::metrics::parse_address)]
    metrics: Option<SocketAddr>,
    /// Threads that share the boxes out. Each scans up to four at a time
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=64))]
    threads: u16,
    /// The memory for one scan, which needs 8 bytes for each record. A box with more takes several [default: 128M]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    scan_memory: Option<u64>,
}

#[derive(clap::Args)]
pub struct MenderArgs {
    #[command(flatten)]
    pool: PoolPath,
    /// Serve Prometheus metrics here. A bare port means loopback
    // As meta's --metrics above. A mender then also compares replicas, and reads 1.5 MB every ten seconds for that
    // (journal/bug-status-and-check-say-too-much.md).
    #[arg(long, value_name = "ADDRESS", value_parser = gateway::metrics::parse_address)]
    metrics: Option<SocketAddr>,
    /// The embedded catalog [default: catalog.redb beside the pool file]
    #[arg(long, value_name = "FILE", conflicts_with = "etcd")]
    catalog: Option<PathBuf>,
    /// Keep the catalog in etcd, so that menders on other machines can stand by
    // Gain: a standby leads about two seconds after the leader falls silent, by docs/operations.md, which names no
    // measurement. Off, because it needs an etcd, and none leads while that is down. Turn it on to run menders on
    // several machines. No journal entry covers the choice.
    #[arg(long, value_name = "URL,...", value_delimiter = ',')]
    etcd: Vec<String>,
    /// The authority that signed etcd's certificate, for https URLs
    // With the next two. Gain, not measured: TLS to etcd, and a certificate to log in with. Off, because they need your
    // own certificates. Give them if your etcd uses TLS. No journal entry; see SECURITY.md.
    #[arg(long, value_name = "PEM", requires = "etcd")]
    etcd_ca: Option<PathBuf>,
    /// A client certificate for etcd
    #[arg(long, value_name = "PEM", requires_all = ["etcd_ca", "etcd_key"])]
    etcd_cert: Option<PathBuf>,
    /// Its key
    #[arg(long, value_name = "PEM", requires = "etcd_cert")]
    etcd_key: Option<PathBuf>,
    /// The user to log in to etcd as
    // With the next. Gain: the mender works with an etcd that has users. Off, because they need your own user. Give
    // them once etcd has had `auth enable` (journal/bug-etcd-refuses-and-nobody-says-why.md).
    #[arg(long, value_name = "NAME", requires_all = ["etcd", "etcd_password_file"])]
    etcd_user: Option<String>,
    /// A file with that user's password
    #[arg(long, value_name = "FILE", requires = "etcd_user")]
    etcd_password_file: Option<PathBuf>,
    /// Rebuild a box's replicas elsewhere once it has been away this long [default: 60]
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    rebuild_after: Option<Duration>,
    /// After a box has restarted, wait this long for another of its partitions that answers too slowly [default: 3]
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    wait_for_third: Option<Duration>,
    /// Threads for catching up, moves, rebuilds, expiry and the scrub. Those of all menders share the work
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=64))]
    threads: u16,
    /// How much this mender reads each second for each of its three walks: the quick scrub, the deep one, and expiry [default: 32M]
    #[arg(long, value_name = "SIZE", value_parser = parse_size, env = "PPOOL_SCRUB_RATE")]
    scrub_rate: Option<u64>,
}

pub fn run_box(args: BoxArgs) -> Result<()> {
    let defaults = membox::Config::new(args.file, args.size, args.listen, args.pool.load()?);
    let threads = args.threads.map_or(defaults.threads, usize::from);
    let config = membox::Config {
        advertise: args.advertise,
        threads,
        sparse: args.sparse,
        populate: args.populate,
        busy_poll: !args.no_busy_poll,
        pin_from: args.pin_from,
        shared_core: args.shared_core,
        rdma: args.rdma,
        vouch: args.vouch,
        volatile: args.volatile,
        ..defaults
    };
    Err(membox::run(config).into())
}

/// Starts one more thread of this node, with a host of its own.
fn spawn(
    name: String,
    pool: &PoolPath,
    run: impl AsyncFnOnce(Rc<dyn Host>, &[String]) + Send + 'static,
) -> Result<()> {
    let pool = PoolPath { path: pool.path.clone() };
    let work = move || {
        let run = async |host, addresses: &[String]| {
            run(host, addresses).await;
            Ok(())
        };
        pool.with_host(run).expect("the first thread can use the same pool file");
    };
    Ok(std::thread::Builder::new().name(name).spawn(work).map(drop)?)
}

pub fn run_meta(args: MetaArgs) -> Result<()> {
    let threads = usize::from(args.threads);
    let config_of = |thread| {
        let config = meta::Config { share: meta::Share { thread, threads }, ..meta::Config::default() };
        meta::Config {
            marks_max: args.scan_memory.map_or(config.marks_max, |bytes| bytes as usize / 8),
            ..config
        }
    };
    let others = Arc::new(Mutex::new(vec![Vec::new(); threads]));
    for thread in 1..threads {
        let (config, others) = (config_of(thread), others.clone());
        spawn(format!("sweeper{thread}"), &args.pool, async move |host, addresses| {
            let meta = Meta::new(host.clone(), addresses, config);
            let keep_reporting = async {
                loop {
                    others.lock().expect("a panic aborts")[thread] = meta.report();
                    host.sleep(gauges::REFRESH).await;
                }
            };
            futures::join!(meta.run(), keep_reporting);
        })?;
    }
    args.pool.with_host(async |host, addresses| {
        let meta = Meta::new(host, addresses, config_of(0));
        let (observed, mut trend) = (meta.clone(), gauges::Trend::default());
        gauges::publish(args.metrics, args.pool.load()?, move || {
            let reports = [observed.report(), others.lock().expect("a panic aborts").concat()].concat();
            let mut families = gauges::of_meta(&reports, &mut trend);
            families.push(gauges::of_clock(observed.clock_disagrees()));
            families
        })?;
        tracing::info!(boxes = addresses.len(), "meta is running");
        meta.run().await;
        Ok(())
    })
}

fn etcd_login((user, file): (String, PathBuf)) -> Result<EtcdLogin> {
    let text = fabric::read_private(&file)
        .with_context(|| format!("cannot read the password for etcd from {}", file.display()))?;
    Ok(EtcdLogin { user, password: fabric::password_in(&text).into() })
}

pub fn run_mender(args: MenderArgs) -> Result<()> {
    let pool_id = args.pool.load()?.id;
    let catalog: Rc<dyn Catalog> = if args.etcd.is_empty() {
        let path = args.catalog.unwrap_or_else(|| args.pool.path.with_file_name("catalog.redb"));
        Rc::new(catalog::embedded(&path, &pool_id)?)
    } else {
        let identity = args.etcd_cert.zip(args.etcd_key);
        let login = args.etcd_user.zip(args.etcd_password_file).map(etcd_login).transpose()?;
        Rc::new(catalog::etcd(
            EtcdConfig { endpoints: args.etcd, authority: args.etcd_ca, identity, login },
            &pool_id,
        )?)
    };
    let mut config = mender::Config::default();
    config.rebuild_after = args.rebuild_after.unwrap_or(config.rebuild_after);
    config.wait_for_third = args.wait_for_third.unwrap_or(config.wait_for_third);
    config.scrub_bytes_per_s = args.scrub_rate.unwrap_or(config.scrub_bytes_per_s);
    config.threads = args.threads;
    args.pool.with_host(async |host, addresses| {
        let mender = Rc::new(Mender::new(host, addresses, catalog, config));
        for index in 1..args.threads {
            let crew = mender.crew();
            spawn(format!("worker{index}"), &args.pool, async move |host, _| crew.work(host).await)?;
        }
        gauges::publish_mender(args.metrics, args.pool.load()?, mender.clone())?;
        tracing::info!(boxes = addresses.len(), "the mender is running");
        mender.run().await;
        Ok(())
    })
}
