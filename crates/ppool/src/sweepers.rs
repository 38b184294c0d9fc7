//! `meta`, on as many threads as its boxes call for.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::{Arc, Mutex};

use anyhow::{Result, ensure};
use fabric::Host;
use mender::admin::BoxStatus;
use meta::sweep::Marks;
use meta::{BoxReport, Config, Meta, Share, Strain};

use crate::options::{PoolPath, parse_size};
use crate::{gauges, machine, nodes};

/// With the smallest records, one thread scans so much in about ten seconds.
const BOX_BYTES_PER_THREAD: u64 = 4 << 30;
const THREADS_MAX: u16 = 64;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pool: PoolPath,
    /// Serve Prometheus metrics here. A bare port means loopback
    // Gain, not measured: the alerts and the dashboard of deploy/. Off, as the port has no password. Turn it on where
    // Prometheus watches the pool. No journal entry; see docs/monitoring.md and SECURITY.md.
    #[arg(long, value_name = "ADDRESS", value_parser = gateway::metrics::parse_address)]
    metrics: Option<SocketAddr>,
    /// Sweep only these boxes, such as the one on this machine [default: any that no other meta sweeps]
    // Gain: a box's scans stay off the network (journal/two-billion-keys.md). Off, because this meta then takes over no
    // other box. Use it where boxes have processors to spare, and the network has not.
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    only: Vec<String>,
    #[command(flatten)]
    means: Means,
}

#[derive(clap::Args, Default)]
struct Means {
    /// Threads that share the boxes out [default: one for each 4 GiB of the boxes, up to one for each box or core]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=i64::from(THREADS_MAX)))]
    threads: Option<u16>,
    /// The most memory for one scan, which needs up to 12 bytes for each record. A box with more takes several
    /// [default: the scans that run together share half of the machine's]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    scan_memory: Option<u64>,
}

impl Means {
    /// One for each thread.
    fn configs(&self, box_bytes: &[u64], cores: usize, memory_bytes: u64) -> Vec<Config> {
        let called_for = box_bytes.iter().sum::<u64>().div_ceil(BOX_BYTES_PER_THREAD) as usize;
        let fitting = called_for.min(box_bytes.len()).min(cores).clamp(1, THREADS_MAX.into());
        let threads = self.threads.map_or(fitting, usize::from);
        // With two, a box that hangs holds up no other.
        let scans_at_once_max = (Config::default().scans_at_once_max / threads).max(2);
        let scans = (threads * scans_at_once_max).min(box_bytes.len()).max(1) as u64;
        let marks_max = (self.scan_memory.unwrap_or(memory_bytes / 2 / scans) / Marks::BYTES_EACH) as usize;
        let config = |thread| Config {
            share: Share { thread, threads },
            scans_at_once_max,
            marks_max,
            ..Config::default()
        };
        (0..threads).map(config).collect()
    }
}

/// What one thread has last told of itself.
#[derive(Clone, Default)]
struct News {
    boxes: Vec<BoxReport>,
    clock_disagrees: bool,
}

pub fn run(args: Args) -> Result<()> {
    let news = Arc::new(Mutex::new(Vec::<News>::new()));
    args.pool.with_host(async |host, addresses| {
        let (observed, mut trend) = (news.clone(), gauges::Trend::default());
        gauges::publish(args.metrics, args.pool.load()?, move || {
            let news = observed.lock().expect("a panic aborts");
            let reports = Vec::from_iter(news.iter().flat_map(|it| it.boxes.clone()));
            let mut families = gauges::of_meta(&reports, &mut trend);
            families.push(gauges::of_clock(news.iter().any(|it| it.clock_disagrees)));
            families
        })?;
        tracing::info!(boxes = addresses.len(), "meta is running");
        let map = meta::await_map(&*host, addresses, &Config::default()).await;
        for address in &args.only {
            ensure!(map.find(address).is_some(), "the pool has no box {address}; name it as `status` does");
        }
        let swept = map.members().filter(|(_, it)| args.only.is_empty() || args.only.contains(&it.address));
        let box_bytes = Vec::from_iter(swept.map(|(_, member)| member.region_bytes));
        let mut configs = args.means.configs(&box_bytes, machine::cores(), machine::memory_bytes());
        configs.iter_mut().for_each(|config| config.only.clone_from(&args.only));
        news.lock().expect("a panic aborts").resize(configs.len(), News::default());
        for config in configs.split_off(1) {
            let (name, news) = (format!("sweeper{}", config.share.thread), news.clone());
            nodes::spawn(name, &args.pool, async move |host, addresses| {
                sweep(host, addresses, config, &news).await
            })?;
        }
        sweep(host, addresses, configs.remove(0), &news).await;
        Ok(())
    })
}

async fn sweep(host: Rc<dyn Host>, addresses: &[String], config: Config, news: &Mutex<Vec<News>>) {
    let (thread, meta) = (config.share.thread, Meta::new(host.clone(), addresses, config));
    let keep_reporting = async {
        loop {
            news.lock().expect("a panic aborts")[thread] =
                News { boxes: meta.report(), clock_disagrees: meta.clock_disagrees() };
            host.sleep(gauges::REFRESH).await;
        }
    };
    futures::join!(meta.run(), keep_reporting);
}

/// For `status`. Each line names the box that is worst off.
pub fn warn(output: &mut impl Write, boxes: &[BoxStatus]) -> io::Result<()> {
    let worst = |measure: fn(&BoxStatus) -> u16| boxes.iter().map(|it| (measure(it), &it.address)).max();
    if let Some((percent @ Strain::HIGH_PERCENT.., address)) = worst(|it| it.sweep_strain_percent) {
        writeln!(
            output,
            "SWEEPS    writes take {percent}% of the room on {address} during one sweep, and wait from about 50%; give meta more threads, start another, or add a box"
        )?;
    }
    if let Some((scans @ 2.., address)) = worst(|it| it.scans_per_sweep) {
        writeln!(
            output,
            "SWEEPS    {address} is read {scans} times for one sweep; give meta more memory, or a larger --scan-memory"
        )?;
    }
    Ok(())
}

#[test]
fn the_defaults_follow_the_boxes_and_the_machine() {
    let configs = |boxes, box_bytes: u64| Means::default().configs(&vec![box_bytes; boxes], 8, 128 << 30);
    assert_eq!([configs(3, 1 << 30).len(), configs(3, 64 << 30).len()], [1, 3]);
    let large = configs(24, 1500 << 30);
    assert!(large.len() == 8 && large[0].marks_max > 250_000_000);
    let marks: usize = large.iter().map(|it| it.marks_max * it.scans_at_once_max).sum();
    assert!(marks as u64 * Marks::BYTES_EACH <= 64 << 30);
}
