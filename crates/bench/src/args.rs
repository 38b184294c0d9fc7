//! The command line.

use std::num::NonZeroU16;
use std::ops::Range;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::value_parser;

use crate::workload::{Mix, Popularity, Workload};

pub const PARTS_MAX: u64 = 1024;
const USUAL_LATENESS: Duration = Duration::from_millis(3);

const TARGET: &str = "Target (default: a pool of its own, removed afterwards)";
const OWN: &str = "Its own pool";
const CHANGE: &str = "Changes to the workload";
const LOAD: &str = "Load";

#[derive(Clone, Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("elsewhere").args(["pool", "redis", "etcd"]))]
#[command(group = clap::ArgGroup::new("start").args(["start_at", "on_cue"]))]
pub struct Args {
    /// The workload file; see workloads/
    pub workload: PathBuf,
    /// Print the report as one JSON object
    #[arg(long)]
    pub json: bool,
    /// Search for the highest rate at which the last phase holds the latency limit
    #[arg(long)]
    pub goodput: bool,
    /// The limit on the p99 of reads and of writes, or one for each: READ,WRITE
    #[arg(long, value_name = "MS", default_value = "2", requires = "goodput")]
    pub limit_ms: Limit,
    /// Measure the bare ceiling: the same verbs to the same boxes, with no protocol and no checks. With
    /// --pool, the boxes must not have been formatted
    #[arg(long, conflicts_with_all = ["gateways", "cluster", "fault", "redis", "etcd"])]
    pub ceiling: bool,

    /// A running pool with no keys, by its pool file. The workload's keys stay in it
    #[arg(long, value_name = "FILE", help_heading = TARGET)]
    pub pool: Option<PathBuf>,
    /// Run although the target has keys. The workload's are mixed with them for good, and replace any of the same name
    #[arg(long, help_heading = TARGET)]
    pub among_keys: bool,
    /// A gateway, Redis or Valkey; several are shards. A password goes in REDISCLI_AUTH
    #[arg(long, value_name = "ADDR,..", value_delimiter = ',', help_heading = TARGET)]
    pub redis: Vec<String>,
    /// Route by slot, as a client of Redis Cluster does, with reads and writes on one connection to each node.
    /// Its own pool then gets gateways in cluster mode, as many as suit the cores
    // Turns on the gateways' --cluster; see gateway/src/args.rs and journal/cluster.md for the gain. Off, as in a
    // gateway. Use it to measure cluster clients.
    #[arg(long, conflicts_with_all = ["pool", "etcd"], help_heading = TARGET)]
    pub cluster: bool,
    /// Spread reads over a slot's primary and its replicas
    #[arg(long, requires = "cluster", help_heading = TARGET)]
    pub read_from_replicas: bool,
    /// Acknowledge a write only once `WAIT 1` has seen it on a replica. Writes get connections of their own
    #[arg(long, requires = "redis", conflicts_with = "wait_aof", help_heading = TARGET)]
    pub wait: bool,
    /// Acknowledge a write only once WAITAOF has seen it on the primary and one replica
    #[arg(long, requires = "redis", help_heading = TARGET)]
    pub wait_aof: bool,
    /// The members of an etcd cluster
    #[arg(long, value_name = "ADDR,..", value_delimiter = ',', help_heading = TARGET)]
    pub etcd: Vec<String>,
    /// A nodes.json with the target's processes, for their CPU and memory [default: beside the pool file]
    #[arg(long, value_name = "FILE", requires = "elsewhere", help_heading = TARGET)]
    pub nodes: Option<PathBuf>,

    #[command(flatten, next_help_heading = OWN)]
    pub own: OwnPool,

    /// Run only these phases, counted from 1
    #[arg(long, value_name = "N,..", value_delimiter = ',', help_heading = CHANGE)]
    pub phase: Vec<usize>,
    /// The length of every phase
    #[arg(long, help_heading = CHANGE)]
    pub seconds: Option<f64>,
    /// Operations a second in every phase; 0 is a closed loop
    #[arg(long, help_heading = CHANGE)]
    pub rate: Option<f64>,
    /// Operations in flight for each server in a closed loop
    #[arg(long, help_heading = CHANGE)]
    pub depth: Option<usize>,
    /// The size of the key space
    #[arg(long, help_heading = CHANGE)]
    pub keys: Option<u64>,
    /// Independent compute servers
    #[arg(long, help_heading = CHANGE)]
    pub servers: Option<usize>,
    /// Give every value this size
    #[arg(long, value_name = "BYTES", help_heading = CHANGE)]
    pub value_bytes: Option<usize>,
    /// Make all keys equally popular
    #[arg(long, help_heading = CHANGE)]
    pub uniform: bool,
    /// Turn all other writes into puts
    #[arg(long, help_heading = CHANGE)]
    pub gets_and_puts: bool,
    /// Over Redis's protocol, increment with INCRBYFLOAT, which stands for any other read-modify-write
    #[arg(long, help_heading = CHANGE)]
    pub float_increments: bool,

    /// How many cores each role gets, such as load=8,gateways=16,boxes=7. Cores go to the roles in that order,
    /// and the rest to meta and the mender [default: to suit the route]
    #[arg(long, value_name = "ROLE=N,..", conflicts_with = "no_pin", help_heading = LOAD)]
    pub cores: Option<Split>,
    /// Threads that the servers share [default: one for each of the load's cores]
    #[arg(long, value_parser = value_parser!(u16).range(1..), help_heading = LOAD)]
    pub threads: Option<u16>,
    /// Leave the threads to the scheduler. By default the load and its own pool are pinned to cores
    // Gain, in single runs before format 5: 1.6 million operations a second against 1.2, when other work ran on the
    // pinned cores. Off, as pinning wins otherwise (journal/main-job.md). Use it on a machine that does other work.
    #[arg(long, help_heading = LOAD)]
    pub no_pin: bool,
    /// Let all servers of the load share one `Client` of the library, with so many threads. They get the spare cores
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..), help_heading = LOAD)]
    #[arg(conflicts_with_all = ["gateways", "cluster", "ceiling", "redis", "etcd"])]
    pub client_threads: Option<u16>,
    /// Each server's cache, such as 64M
    #[arg(long, value_name = "SIZE", value_parser = parse_size, help_heading = LOAD)]
    pub cache_bytes: Option<u64>,
    /// The most that a server has in flight in an open loop [default: its share of 512 a thread, or the depth]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..), help_heading = LOAD)]
    pub in_flight: Option<u32>,
    /// Each server's connections to a gateway or shard: this many for reads, and as many for writes
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u16).range(1..), help_heading = LOAD)]
    pub connections: u16,
    /// Send writes on the connections of the reads
    #[arg(long, conflicts_with_all = ["wait", "wait_aof"], help_heading = LOAD)]
    pub mixed_pipelines: bool,
    /// Release arrivals at most this often. The wait counts as latency
    #[arg(long, value_name = "US", default_value_t = 50, help_heading = LOAD)]
    pub tick_us: u32,
    /// Run the Ith of N shares of the servers and the preload, I from 0. Each process checks staleness only
    /// among its own writes, and counters only from below
    #[arg(long, value_name = "I/N", requires_all = ["start", "elsewhere"], conflicts_with = "goodput", help_heading = LOAD)]
    pub part: Option<Part>,
    /// Begin the first phase at this time. The same for all parts, and after all have preloaded
    #[arg(long, value_name = "UNIX_S", help_heading = LOAD)]
    pub start_at: Option<u32>,
    /// Print `ready` after the preload, and then read from standard input when to begin, in Unix milliseconds.
    /// RUN is a number that all parts share, and that no earlier run on this store had
    #[arg(long, value_name = "RUN", help_heading = LOAD)]
    pub on_cue: Option<u64>,
}

#[derive(Clone, Debug, clap::Args)]
#[group(conflicts_with = "elsewhere")]
pub struct OwnPool {
    /// Run the pool with this binary, such as an older release. Only for runs through gateways
    #[arg(long, value_name = "FILE")]
    pub ppool: Option<PathBuf>,
    /// How many boxes
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u16).range(3..))]
    pub boxes: u16,
    /// The size of each, such as 4G [default: what the workload needs]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    pub box_size: Option<u64>,
    /// Size the boxes so that they end about this full, such as 0.7
    #[arg(long, value_name = "SHARE", conflicts_with = "box_size")]
    pub fill: Option<f64>,
    /// Size the index for this many times the workload's keys. Fewer save space, and more save round trips
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0)]
    pub index_factor: f64,
    /// Threads of each box [default: to suit the cores]
    #[arg(long, value_name = "N")]
    pub box_threads: Option<usize>,
    /// Make the pool's directory in this one, for example on a disk [default: /dev/shm]
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// Encrypt the links to the boxes
    // Gains no speed, and is off as in a pool. Use it to measure what TLS costs: about 30% of the bare verbs'
    // throughput before format 5 (journal/link-authentication.md).
    #[arg(long)]
    pub tls: bool,
    /// Go through this many gateways, over Redis's protocol
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub gateways: usize,
    /// Threads of each gateway [default: to suit the cores]
    #[arg(long, value_name = "N")]
    pub gateway_threads: Option<usize>,
    /// The gateways' --order
    // See gateway/src/args.rs and journal/pipelines.md for what `key` gains. Off, as in a gateway. Use it to measure
    // what Redis's order costs.
    #[arg(long, value_name = "ORDER")]
    pub gateway_order: Option<String>,
    /// One more flag for the gateways, such as --gateway-flag=--cache-mib=64
    #[arg(long, value_name = "FLAG", allow_hyphen_values = true)]
    pub gateway_flag: Vec<String>,
    /// Kill or freeze one box, make it 3 ms late (or as in late:5ms@2), or kill one gateway, so long after the
    /// first phase begins, and bring it back so much later
    #[arg(long, value_name = "kill|freeze|late|kill-gateway@SECONDS[+SECONDS]", conflicts_with = "goodput")]
    pub fault: Option<Fault>,
    /// Stop each box for this share of the time, in bursts of 0.2 to 10 ms, as a busy host does
    #[arg(long, value_name = "PERCENT", conflicts_with = "fault")]
    pub steal: Option<f64>,
}

impl OwnPool {
    pub fn makes_a_box_late(&self) -> bool {
        self.fault.is_some_and(|fault| matches!(fault.harm, Harm::Late(_)))
    }
}

impl Args {
    pub fn has_own_pool(&self) -> bool {
        self.pool.is_none() && self.redis.is_empty() && self.etcd.is_empty()
    }

    /// The workload, with the changes that were asked for.
    pub fn workload(&self) -> Result<Workload> {
        let mut workload = Workload::load(&self.workload)?;
        if !self.phase.is_empty() {
            let count = workload.phases.len();
            let pick = |&number: &usize| workload.phases.get(number.wrapping_sub(1)).cloned();
            let picked: Option<_> = self.phase.iter().map(pick).collect();
            workload.phases = picked.with_context(|| format!("--phase must be from 1 to {count}"))?;
        }
        workload.keys = self.keys.unwrap_or(workload.keys);
        workload.servers = self.servers.unwrap_or(workload.servers);
        for phase in &mut workload.phases {
            phase.seconds = self.seconds.unwrap_or(phase.seconds);
            phase.rate = self.rate.unwrap_or(phase.rate);
            phase.depth = self.depth.unwrap_or(phase.depth);
            if let Some(size) = self.value_bytes {
                phase.value_bytes = vec![(size, 1.0)];
            }
            if self.uniform {
                phase.popularity = Popularity::Uniform { shift_every_s: None };
            }
            if self.gets_and_puts {
                let [get, writes @ ..] = phase.mix.weights();
                phase.mix = Mix { get, put: writes.iter().sum(), ..Mix::default() };
            }
        }
        workload.validate()?;
        let parts = self.part.map_or(1, |part| part.count);
        ensure!(workload.servers as u64 >= parts, "{parts} parts need at least as many servers");
        ensure!(
            !workload.has(|mix| mix.purchase) || !self.ceiling && self.etcd.is_empty(),
            "purchases cannot run with --ceiling or --etcd"
        );
        let seconds = workload.seconds();
        let in_time = |fault: Fault| (fault.at + fault.lasts.unwrap_or_default()).as_secs_f64() < seconds;
        ensure!(self.own.fault.is_none_or(in_time), "--fault must fall within the run's {seconds} seconds");
        ensure!(
            self.own.steal.is_none_or(|percent| (0.01..=20.0).contains(&percent)),
            "--steal must be from 0.01 to 20"
        );
        ensure!(
            self.own.ppool.is_none() || !self.own.makes_a_box_late(),
            "--fault late needs this binary's boxes; leave out --ppool"
        );
        let for_gateways = self.own.ppool.is_some()
            || self.own.gateway_order.is_some()
            || self.own.fault.is_some_and(|fault| fault.role == "gateway");
        ensure!(
            !for_gateways || self.own.gateways > 0 || self.cluster,
            "--ppool, --gateway-order and --fault kill-gateway need --gateways or --cluster"
        );
        Ok(workload)
    }
}

/// One of several equal shares.
#[derive(Clone, Copy, Debug)]
pub struct Part {
    pub index: u64,
    pub count: u64,
}

impl Part {
    pub const WHOLE: Part = Part { index: 0, count: 1 };

    pub fn of(self, all: Range<u64>) -> Range<u64> {
        let boundary = |index| all.start + (all.end - all.start) * index / self.count;
        boundary(self.index)..boundary(self.index + 1)
    }
}

impl FromStr for Part {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Part> {
        let (index, count) = text.split_once('/').context("write it as 0/4")?;
        let (index, count) = (index.parse()?, count.parse()?);
        ensure!(index < count && count <= PARTS_MAX, "I runs from 0 to N - 1, and N up to {PARTS_MAX}");
        Ok(Part { index, count })
    }
}

/// The cores that were asked for, by role.
#[derive(Clone, Copy, Debug, Default)]
pub struct Split {
    pub load: Option<usize>,
    pub gateways: Option<usize>,
    pub boxes: Option<usize>,
}

impl FromStr for Split {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Split> {
        let mut split = Split::default();
        for pair in text.split(',') {
            let (cores, count) = match pair.split_once('=') {
                Some(("load", count)) => (&mut split.load, count),
                Some(("gateways", count)) => (&mut split.gateways, count),
                Some(("boxes", count)) => (&mut split.boxes, count),
                _ => bail!("write it as load=8,gateways=16,boxes=7, or a part of that"),
            };
            *cores = Some(count.parse::<NonZeroU16>()?.get().into());
        }
        Ok(split)
    }
}

#[derive(Clone, Copy, Debug, serde::Serialize)]
pub struct Limit {
    pub read_us: f64,
    pub write_us: f64,
}

impl FromStr for Limit {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Limit> {
        let (read, write) = text.split_once(',').unwrap_or((text, text));
        let (read_us, write_us) = (read.parse::<f64>()? * 1e3, write.parse::<f64>()? * 1e3);
        ensure!([read_us, write_us].iter().all(|us| (1.0..=1e6).contains(us)), "give 0.001 to 1000");
        Ok(Limit { read_us, write_us })
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Harm {
    Kill,
    Freeze,
    Late(Duration),
}

#[derive(Clone, Copy, Debug)]
pub struct Fault {
    /// The first node with this role is the victim.
    pub role: &'static str,
    pub harm: Harm,
    pub at: Duration,
    pub lasts: Option<Duration>,
}

impl FromStr for Fault {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Fault> {
        const FORM: &str = "write it as kill@5, freeze@5+2, late@5, late:10ms@5 or kill-gateway@5";
        let (name, times) = text.split_once('@').context(FORM)?;
        let (role, harm) = match name {
            "kill" => ("box", Harm::Kill),
            "freeze" => ("box", Harm::Freeze),
            "late" => ("box", Harm::Late(USUAL_LATENESS)),
            "kill-gateway" => ("gateway", Harm::Kill),
            _ => {
                let ms = name.strip_prefix("late:").and_then(|rest| rest.strip_suffix("ms")).context(FORM)?;
                let ms: f64 = ms.parse().context(FORM)?;
                ensure!((0.001..=60_000.0).contains(&ms), "a box can be 0.001 to 60000 ms late");
                ("box", Harm::Late(Duration::from_secs_f64(ms / 1e3)))
            }
        };
        let seconds = |text: &str| Ok::<_, Self::Err>(Duration::try_from_secs_f32(text.parse()?)?);
        let (at, lasts) = times.split_once('+').map_or((times, None), |(at, lasts)| (at, Some(lasts)));
        Ok(Fault { role, harm, at: seconds(at)?, lasts: lasts.map(seconds).transpose()? })
    }
}

/// Parses `4096`, `64M`, `1.5T` or `2GiB`. Every unit is a power of 1024.
pub fn parse_size(text: &str) -> Result<u64, String> {
    let (number, unit) = text.split_at(text.find(|c: char| c.is_ascii_alphabetic()).unwrap_or(text.len()));
    let shift = match unit.to_ascii_uppercase().as_str() {
        "" | "B" => Some(0),
        "K" | "KB" | "KIB" => Some(10),
        "M" | "MB" | "MIB" => Some(20),
        "G" | "GB" | "GIB" => Some(30),
        "T" | "TB" | "TIB" => Some(40),
        _ => None,
    };
    let bytes = number.parse::<f64>().ok().zip(shift).map(|(number, shift)| number * (1u64 << shift) as f64);
    bytes
        .filter(|bytes| (1.0..=(1u64 << 50) as f64).contains(bytes))
        .map(|bytes| bytes as u64)
        .ok_or_else(|| "give a size like 64M, 1G or 1.5T".into())
}
