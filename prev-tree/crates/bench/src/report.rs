//! The report, as JSON and as text.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::actor::Wrong;
use crate::args::Limit;
use crate::layout::Layout;
use crate::nodes::{Usage, Used};
use crate::store::{Counts, Failure};
use crate::tally::{Findings, LATE_US, Percentiles, Second, Tally};
use crate::workload::Phase;

const QUIET_HOST_PERCENT: f64 = 0.2;

/// A point on the curve of latency against load.
#[derive(Serialize)]
pub struct Probe {
    /// 0 for the closed loop that comes first.
    pub rate: f64,
    pub seconds: f64,
    pub ops_per_s: f64,
    pub read: Percentiles,
    pub write: Percentiles,
    pub errors: u64,
    pub error_kinds: BTreeMap<Failure, u64>,
    pub host_stolen_percent: f64,
    pub held: bool,
}

#[derive(Serialize)]
pub struct Search {
    /// Operations a second in the run that is reported, or 0 if no rate held.
    pub goodput: f64,
    pub limit: Limit,
    pub probes: Vec<Probe>,
}

#[derive(Default, Serialize)]
pub struct Report {
    pub workload: String,
    pub target: &'static str,
    pub keys: u64,
    pub servers: usize,
    pub threads: usize,
    pub layout: Layout,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub box_bytes: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub round_trip: Option<Percentiles>,
    /// What the checks could not see.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub caveat: Option<&'static str>,
    pub preload_s: f64,
    #[serde(flatten)]
    pub search: Option<Search>,
    pub wrong: u64,
    pub phases: Vec<PhaseReport>,
    /// What was done to a node, and how many seconds after the first phase began.
    pub events: Vec<Event>,
    /// How long after a gateway was killed the last call failed for want of it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub served_again_after_s: Option<f64>,
    pub peak_rss_bytes: BTreeMap<String, u64>,
    pub peak_heap_bytes: BTreeMap<String, u64>,
}

#[derive(Serialize)]
pub struct Event {
    pub role: &'static str,
    pub what: &'static str,
    pub at_s: f64,
}

/// In all latencies, a call that failed or was refused counts as ten seconds.
#[derive(Serialize)]
pub struct PhaseReport {
    pub seconds: f64,
    pub rate: f64,
    pub ops_per_s: f64,
    pub read: Percentiles,
    pub write: Percentiles,
    /// In a phase with a hotspot: the reads and the writes that were served for all other keys.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub other_keys: Option<[Percentiles; 2]>,
    pub errors: u64,
    pub error_kinds: BTreeMap<Failure, u64>,
    pub wrong: u64,
    pub wrong_kinds: BTreeMap<Wrong, u64>,
    #[serde(skip)]
    pub findings: Findings,
    /// Of reads or of writes, whichever is worse.
    pub worst_second_p99_us: f64,
    /// The same without the calls that went to a gateway or peer that is gone.
    pub worst_second_reached_p99_us: f64,
    #[serde(skip)]
    pub last_unreached_s: Option<f64>,
    /// The longest that one server had calls waiting and finished none.
    pub longest_stall_ms: f64,
    /// The call that ended it, and when.
    pub longest_stall_end: Option<String>,
    /// What the machine's host took of its cores' time.
    pub host_stolen_percent: f64,
    /// What `--steal` took of each box's time.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub boxes_stolen_percent: Option<f64>,
    pub server_ops_min: u64,
    pub server_ops_max: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub exchanges_per_op: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cas_per_write: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bytes_sent_per_s: Option<f64>,
    /// Of all processes in `cpu_cores`, the generator and its checks included.
    pub cpu_us_per_op: f64,
    pub cpu_cores: BTreeMap<String, f64>,
    pub roles: BTreeMap<String, RoleReport>,
    /// What the servers counted in this phase.
    pub counts: Counts,
    pub series: Vec<SecondReport>,
}

/// The work of one role's processes. Polls that found nothing do not count as work.
#[derive(Serialize)]
pub struct RoleReport {
    pub cpu_us_per_op: f64,
    pub busy_cores: f64,
    /// The share of the time for which its busiest thread worked.
    pub busiest_thread: f64,
    /// How many of its threads were waiting for a core, on average.
    pub waiting_threads: f64,
}

impl RoleReport {
    fn new(used: &Used, seconds: f64, done: f64) -> RoleReport {
        RoleReport {
            cpu_us_per_op: rounded(used.working_s * 1e6 / done),
            busy_cores: rounded(used.working_s / seconds),
            busiest_thread: rounded(used.busiest_thread_working_s / seconds),
            waiting_threads: rounded(used.waiting_s / seconds),
        }
    }
}

#[derive(Serialize)]
pub struct SecondReport {
    pub ops: u64,
    pub errors: u64,
    pub read_p99_us: f64,
    pub write_p99_us: f64,
    #[serde(flatten)]
    pub pool: Option<PoolState>,
}

/// The part of `ppool status --json` that is sampled each second.
#[derive(Clone, Copy, Serialize, serde::Deserialize)]
pub struct PoolState {
    pub healthy: bool,
    pub capacity_bytes: u64,
    pub free_bytes: u64,
}

impl PhaseReport {
    pub fn new(phase: &Phase, tally: &Tally, before: &Usage, after: &Usage) -> PhaseReport {
        let (mut total, mut series) = (Second::default(), Vec::new());
        let idle = Second::default();
        for index in 0..phase.seconds.ceil() as usize {
            let second = tally.seconds.get(index).unwrap_or(&idle);
            total.add(second);
            series.push(SecondReport {
                ops: second.done,
                errors: (second.read.failed + second.write.failed).round() as u64,
                read_p99_us: second.read.percentiles().p99_us,
                write_p99_us: second.write.percentiles().p99_us,
                pool: None,
            });
        }
        let others = &tally.other_keys;
        let done = total.done.max(1) as f64;
        let count = |name: &str| tally.counts.get(name).map(|&count| count as f64);
        let used = after.since(before);
        let all_latencies = tally.seconds.iter().flat_map(|second| [&second.read, &second.write]);
        let reached_p99s = all_latencies.map(|latencies| latencies.reached_percentiles().p99_us);
        let p99s = series.iter().flat_map(|second| [second.read_p99_us, second.write_p99_us]);
        let swaps = count("primary_swaps").zip(count("writes"));
        let mut report = PhaseReport {
            seconds: phase.seconds,
            rate: phase.rate,
            ops_per_s: (total.done as f64 / phase.seconds).round(),
            read: total.read.percentiles(),
            write: total.write.percentiles(),
            other_keys: (others.done > 0).then(|| [others.read.percentiles(), others.write.percentiles()]),
            errors: tally.failures.values().sum(),
            error_kinds: tally.failures.clone(),
            wrong: 0,
            wrong_kinds: BTreeMap::new(),
            findings: Findings::default(),
            worst_second_p99_us: p99s.fold(0.0, f64::max),
            worst_second_reached_p99_us: reached_p99s.fold(0.0, f64::max),
            last_unreached_s: tally.last_unreached_ns.map(|at_ns| at_ns as f64 / 1e9),
            longest_stall_ms: rounded(tally.longest_stall.length_ns as f64 / 1e6),
            longest_stall_end: tally.longest_stall.end.map(|(at_ns, operation)| operation.describe(at_ns)),
            host_stolen_percent: rounded(100.0 * after.stolen_since(before)),
            boxes_stolen_percent: None,
            server_ops_min: tally.done_by_server.iter().copied().min().unwrap_or(0),
            server_ops_max: tally.done_by_server.iter().copied().max().unwrap_or(0),
            exchanges_per_op: count("exchanges").map(|exchanges| rounded(exchanges / done)),
            cas_per_write: swaps.map(|(swaps, writes)| rounded(swaps / writes.max(1.0))),
            bytes_sent_per_s: count("bytes_sent").map(|bytes| (bytes / phase.seconds).round()),
            cpu_us_per_op: rounded(used.values().map(|used| used.running_s).sum::<f64>() * 1e6 / done),
            cpu_cores: used
                .iter()
                .map(|(role, used)| (role.clone(), rounded(used.running_s / phase.seconds)))
                .collect(),
            roles: used
                .iter()
                .map(|(role, used)| (role.clone(), RoleReport::new(used, phase.seconds, done)))
                .collect(),
            counts: tally.counts.clone(),
            series,
        };
        report.add_findings(&tally.findings);
        report
    }

    pub fn add_findings(&mut self, findings: &Findings) {
        self.findings.add(findings);
        self.wrong_kinds = self.findings.kinds.clone();
        self.wrong = self.wrong_kinds.values().sum();
    }
}

pub fn rounded(number: f64) -> f64 {
    (number * 1e3).round() / 1e3
}

/// `name value, name value`.
fn list<K: fmt::Display, V: fmt::Display>(entries: impl IntoIterator<Item = (K, V)>) -> String {
    entries.into_iter().map(|(name, value)| format!("{name} {value}")).collect::<Vec<_>>().join(", ")
}

fn latency(micros: f64) -> String {
    match micros {
        LATE_US => "failed".into(),
        ..1e3 => format!("{micros:.0} us"),
        _ => format!("{:.2} ms", micros / 1e3),
    }
}

impl fmt::Display for Percentiles {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let values = [self.p50_us, self.p99_us, self.p999_us, self.max_us].map(latency);
        out.write_str(&list(["p50", "p99", "p99.9", "max"].into_iter().zip(values)))
    }
}

impl fmt::Display for PhaseReport {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let offered = if self.rate > 0.0 { format!("{} offered", self.rate) } else { "closed loop".into() };
        let PhaseReport { ops_per_s, seconds, errors, wrong, .. } = self;
        writeln!(out, "{ops_per_s} ops/s for {seconds} s ({offered}), {errors} errors, {wrong} wrong")?;
        for (name, percentiles) in [("read", self.read), ("write", self.write)] {
            if percentiles.max_us > 0.0 {
                writeln!(out, "  {name:7}{percentiles}")?;
            }
        }
        if let Some([read, write]) = self.other_keys {
            writeln!(
                out,
                "  other  keys' p99: read {}, write {}",
                latency(read.p99_us),
                latency(write.p99_us)
            )?;
        }
        let (worst, stall) = (latency(self.worst_second_p99_us), latency(self.longest_stall_ms * 1e3));
        let (least, most) = (self.server_ops_min, self.server_ops_max);
        writeln!(out, "  worst  second's p99 {worst}, stall {stall}; a server did {least} to {most} ops")?;
        self.longest_stall_end.iter().try_for_each(|end| writeln!(out, "  stall  ended by {end}"))?;
        if self.last_unreached_s.is_some() {
            let worst = latency(self.worst_second_reached_p99_us);
            writeln!(out, "  worst  second's p99 {worst}, without the calls to a node that was gone")?;
        }
        write!(out, "  stolen {:.2}% by the host", self.host_stolen_percent)?;
        self.boxes_stolen_percent
            .iter()
            .try_for_each(|percent| write!(out, ", {percent:.2}% from the boxes"))?;
        let is_noisy = self.host_stolen_percent > QUIET_HOST_PERCENT;
        writeln!(out, "{}", if is_noisy { "; on so busy a host a p99 says little" } else { "" })?;
        writeln!(out, "  role     us an op  busy cores  busiest thread  threads waiting for a core")?;
        for (name, RoleReport { cpu_us_per_op, busy_cores, busiest_thread, waiting_threads }) in &self.roles {
            let figures = format!("{cpu_us_per_op:9.2}{busy_cores:12.2}{busiest_thread:16.2}");
            writeln!(out, "  {name:8}{figures}{waiting_threads:28.2}")?;
        }
        if let (Some(exchanges), Some(swaps), Some(bytes)) =
            (self.exchanges_per_op, self.cas_per_write, self.bytes_sent_per_s)
        {
            let megabytes = bytes / 1e6;
            writeln!(
                out,
                "  wire   {exchanges} exchanges an op, {swaps} CAS a write, {megabytes:.0} MB/s sent"
            )?;
        }
        if self.counts.values().any(|&count| count > 0) {
            writeln!(out, "  counts {}", list(self.counts.iter().filter(|&(_, &count)| count > 0)))?;
        }
        if self.errors > 0 {
            writeln!(out, "  errors {:?}", self.error_kinds)?;
        }
        if self.wrong > 0 {
            writeln!(out, "  WRONG  {:?}", self.wrong_kinds)?;
        }
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Report { workload, target, keys, servers, layout, preload_s, .. } = self;
        write!(out, "{workload} on {target}: {keys} keys, {servers} servers")?;
        if let Some(bytes) = self.box_bytes {
            write!(out, ", boxes of {} MiB", bytes >> 20)?;
        }
        writeln!(out, ", preloaded in {preload_s:.1} s\n{layout}")?;
        self.caveat.iter().try_for_each(|caveat| writeln!(out, "note: {caveat}"))?;
        self.round_trip.iter().try_for_each(|round_trip| writeln!(out, "bare round trip: {round_trip}"))?;
        for Event { role, what, at_s } in &self.events {
            writeln!(out, "a {role} was {what} at {at_s:.2} s")?;
        }
        if let Some(seconds) = self.served_again_after_s {
            writeln!(out, "its keys were served again after {seconds:.2} s")?;
        }
        for probe in self.search.iter().flat_map(|search| &search.probes) {
            let (read, write) = (latency(probe.read.p99_us), latency(probe.write.p99_us));
            let verdict = if probe.held { "held" } else { "late" };
            writeln!(
                out,
                "probe {:>9} ops/s, p99 read {read:>9}, write {write:>9}, {:.2}% stolen: {verdict}",
                probe.ops_per_s, probe.host_stolen_percent
            )?;
        }
        for (phase, number) in self.phases.iter().zip(1..) {
            write!(out, "phase {number}: {phase}")?;
        }
        let mebibytes = self.peak_rss_bytes.iter().map(|(role, bytes)| (role, bytes >> 20));
        writeln!(out, "peak MiB of one process: {}", list(mebibytes))?;
        self.search.iter().try_for_each(|search| writeln!(out, "goodput: {} ops/s", search.goodput))
    }
}
