//! The processes that take part, and what they use according to /proc.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::Deserialize;

/// An entry of nodes.json.
#[derive(Clone, Deserialize)]
pub struct Node {
    pub role: String,
    pub pid: u32,
    #[serde(default)]
    pub argv: Vec<String>,
    pub addr: Option<String>,
}

pub fn load(path: &Path) -> Result<Vec<Node>> {
    let load = || Ok::<_, anyhow::Error>(serde_json::from_slice(&std::fs::read(path)?)?);
    load().with_context(|| format!("cannot read the list of nodes {}", path.display()))
}

/// What a thread has used since it began, in seconds.
#[derive(Clone, Copy, Default)]
struct Thread {
    running_s: f64,
    /// The part of `running_s` in which it polled and found nothing.
    polling_s: f64,
    /// Ready to run, while its core ran something else.
    waiting_s: f64,
}

#[derive(Clone, Default)]
struct Process {
    role: String,
    threads: BTreeMap<String, Thread>,
    peak_rss_bytes: u64,
    peak_heap_bytes: u64,
}

/// What the processes of one role have used in some span of time, in seconds.
#[derive(Clone, Copy, Default)]
pub struct Used {
    pub running_s: f64,
    /// Running, less the polls that found nothing.
    pub working_s: f64,
    pub busiest_thread_working_s: f64,
    pub waiting_s: f64,
}

/// The time of all the machine's cores since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Ticks {
    all: u64,
    /// A core of a virtual machine had work, and the host ran something else.
    stolen: u64,
}

impl Ticks {
    /// From /proc/stat. The columns after the stolen time count guests a second time.
    fn parse(stat: &str) -> Ticks {
        let columns =
            Vec::from_iter(stat.split_whitespace().skip(1).take(8).map_while(|word| word.parse().ok()));
        Ticks { all: columns.iter().sum(), stolen: columns.get(7).copied().unwrap_or(0) }
    }
}

/// The latest readings, by pid. A process or thread that has ended keeps its last.
#[derive(Clone, Default)]
pub struct Usage {
    processes: BTreeMap<u32, Process>,
    machine: Ticks,
    /// Where pinned threads note how long they have polled in vain.
    pub poll_reports: Option<PathBuf>,
}

impl Usage {
    pub fn watch(&mut self, role: &str, pid: u32) {
        self.processes.insert(pid, Process { role: role.to_owned(), ..Process::default() });
    }

    pub fn refresh(&mut self) {
        self.machine = Ticks::parse(&std::fs::read_to_string("/proc/stat").unwrap_or_default());
        for (pid, process) in &mut self.processes {
            for task in std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten() {
                let id = task.file_name().to_string_lossy().into_owned();
                let [running_s, waiting_s, ..] = seconds_in(&task.path().join("schedstat"))[..] else {
                    continue;
                };
                let report = self.poll_reports.as_ref().map(|dir| dir.join(format!("polled-{id}")));
                let polling_s = report.and_then(|report| seconds_in(&report).pop()).unwrap_or(0.0);
                process.threads.insert(id, Thread { running_s, polling_s, waiting_s });
            }
            let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
            let bytes = |name| {
                let line = status.lines().find_map(|line| line.strip_prefix(name));
                line.and_then(|line| line.trim_end_matches("kB").trim().parse().ok()).unwrap_or(0) * 1024
            };
            process.peak_rss_bytes = process.peak_rss_bytes.max(bytes("VmHWM:"));
            process.peak_heap_bytes = process.peak_heap_bytes.max(bytes("RssAnon:"));
        }
    }

    /// The share of the machine's time that its host has taken since `earlier`.
    pub fn stolen_since(&self, earlier: &Usage) -> f64 {
        let (now, before) = (self.machine, earlier.machine);
        now.stolen.saturating_sub(before.stolen) as f64 / now.all.saturating_sub(before.all).max(1) as f64
    }

    /// What each role has used since `earlier`.
    pub fn since(&self, earlier: &Usage) -> BTreeMap<String, Used> {
        let mut roles = BTreeMap::<String, Used>::new();
        for (pid, process) in &self.processes {
            let used = roles.entry(process.role.clone()).or_default();
            for (id, now) in &process.threads {
                let before = earlier.processes.get(pid).and_then(|process| process.threads.get(id));
                let before = before.copied().unwrap_or_default();
                let running_s = now.running_s - before.running_s;
                let working_s = (running_s - (now.polling_s - before.polling_s)).max(0.0);
                used.running_s += running_s;
                used.working_s += working_s;
                used.busiest_thread_working_s = used.busiest_thread_working_s.max(working_s);
                used.waiting_s += now.waiting_s - before.waiting_s;
            }
        }
        roles
    }

    /// Of each role's largest process, with the files that it maps.
    pub fn peak_rss_bytes(&self) -> BTreeMap<String, u64> {
        self.largest(|process| process.peak_rss_bytes)
    }

    /// The same without mapped files, as far as the readings saw.
    pub fn peak_heap_bytes(&self) -> BTreeMap<String, u64> {
        self.largest(|process| process.peak_heap_bytes)
    }

    fn largest(&self, measure: impl Fn(&Process) -> u64) -> BTreeMap<String, u64> {
        let mut roles = BTreeMap::new();
        for process in self.processes.values() {
            let largest = roles.entry(process.role.clone()).or_default();
            *largest = measure(process).max(*largest);
        }
        roles
    }
}

/// Reads a file that lists nanoseconds.
fn seconds_in(path: &Path) -> Vec<f64> {
    let text = std::fs::read_to_string(path).unwrap_or_default();
    text.split_whitespace().filter_map(|word| word.parse::<f64>().ok()).map(|ns| ns / 1e9).collect()
}

#[test]
fn stolen_time_is_a_share_of_all_time() {
    let at = |stat| Usage { machine: Ticks::parse(stat), ..Usage::default() };
    let before = at("cpu  100 0 50 800 0 0 0 50 40 0\ncpu0 1 2 3");
    assert_eq!(at("cpu  150 0 50 848 0 0 0 52 90 0\ncpu0 1 2 3").stolen_since(&before), 0.02);
    assert_eq!(at("").stolen_since(&at("")), 0.0);
}
