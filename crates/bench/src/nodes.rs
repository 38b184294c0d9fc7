//! The processes that take part, and what they use according to /proc.

use std::collections::BTreeMap;
use std::path::Path;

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

#[derive(Clone, Default)]
struct Process {
    role: String,
    cpu_s: f64,
    peak_rss_bytes: u64,
    peak_heap_bytes: u64,
}

/// The latest readings, by pid. A process that has died keeps its last.
#[derive(Clone, Default)]
pub struct Usage(BTreeMap<u32, Process>);

impl Usage {
    pub fn watch(&mut self, role: &str, pid: u32) {
        self.0.insert(pid, Process { role: role.to_owned(), ..Process::default() });
    }

    pub fn refresh(&mut self) {
        for (pid, process) in &mut self.0 {
            let read = |file| std::fs::read_to_string(format!("/proc/{pid}/{file}")).unwrap_or_default();
            let (stat, status) = (read("stat"), read("status"));
            // User and system time are the 12th and 13th fields after the name, which may hold spaces.
            let fields = stat.rsplit(") ").next().unwrap_or_default().split(' ');
            let ticks: f64 = fields.skip(11).take(2).filter_map(|field| field.parse::<f64>().ok()).sum();
            process.cpu_s = process.cpu_s.max(ticks / rustix::param::clock_ticks_per_second() as f64);
            let bytes = |name| {
                let line = status.lines().find_map(|line| line.strip_prefix(name));
                line.and_then(|line| line.trim_end_matches("kB").trim().parse().ok()).unwrap_or(0) * 1024
            };
            process.peak_rss_bytes = process.peak_rss_bytes.max(bytes("VmHWM:"));
            process.peak_heap_bytes = process.peak_heap_bytes.max(bytes("RssAnon:"));
        }
    }

    /// CPU seconds since `earlier`, in all for each role.
    pub fn cpu_s_since(&self, earlier: &Usage) -> BTreeMap<String, f64> {
        let mut roles = BTreeMap::new();
        for (pid, process) in &self.0 {
            let before = earlier.0.get(pid).map_or(0.0, |process| process.cpu_s);
            *roles.entry(process.role.clone()).or_default() += process.cpu_s - before;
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
        for process in self.0.values() {
            let largest = roles.entry(process.role.clone()).or_default();
            *largest = measure(process).max(*largest);
        }
        roles
    }
}
