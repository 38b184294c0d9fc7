//! Record files: one JSON event a line. A call is written down before it is sent, and nothing is buffered, so
//! the record of a killed worker is complete.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use history::{Call, History, Outcome, Request};
use serde::{Deserialize, Serialize};

/// A client's number is its worker's, followed by this many bits.
pub const CLIENT_BITS: u32 = 12;

pub fn worker_of(call: &Call) -> u32 {
    call.client >> CLIENT_BITS
}

pub fn now_ns() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64
}

#[derive(Serialize, Deserialize)]
pub enum Event {
    Called {
        client: u32,
        at_ns: u64,
        deadline_ns: Option<u64>,
        request: Request,
    },
    /// `call` counts the file's calls from 0.
    Returned {
        call: u64,
        at_ns: u64,
        outcome: Outcome,
    },
    Window(Window),
    /// A server's counters, as its worker ends.
    Counters {
        worker: u32,
        counters: BTreeMap<String, u64>,
    },
}

/// A stretch of time, and what the promises say about it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Window {
    pub label: String,
    pub from_ns: u64,
    pub to_ns: u64,
    pub rule: Rule,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rule {
    /// No call through the library is refused, unless another window excuses it.
    Steady,
    /// A fault is in force, and reads and writes complete all the same.
    Serve,
    /// Nothing is wrong, so every call is done, also through a gateway.
    Calm,
    /// Of the boxes and servers only one box is hurt, so every call is done, unless it is refused as full.
    ThirdOut,
    /// No meta runs, and reads and writes complete all the same.
    MetaDown,
    /// Since meta went down, some box has had only this much room for each part of a call. Nothing else excuses `Full`.
    FreeListEmpty { room_bytes: u32 },
    /// No key has two replicas, so no call completes.
    Refuse,
    /// Calls may be refused: those of one worker or of all, for any reason but lack of space.
    Excuse { worker: Option<u32> },
    /// This worker's whole process stood still, so it could keep no deadline.
    Paused { worker: u32 },
}

impl Window {
    pub fn contains(&self, call: &Call) -> bool {
        self.from_ns <= call.called_ns && call.returned_ns.is_some_and(|at_ns| at_ns <= self.to_ns)
    }

    pub fn overlaps(&self, call: &Call) -> bool {
        call.called_ns <= self.to_ns && call.returned_ns.is_none_or(|at_ns| self.from_ns <= at_ns)
    }
}

pub struct Recorder {
    file: File,
    calls: AtomicU64,
}

impl Recorder {
    pub fn create(path: &Path) -> Result<Recorder> {
        let file = File::options().append(true).create_new(true).open(path);
        let file = file.with_context(|| format!("cannot create {}; name a new file", path.display()))?;
        Ok(Recorder { file, calls: AtomicU64::new(0) })
    }

    pub fn write(&self, event: &Event) -> Result<()> {
        let mut line = serde_json::to_vec(event)?;
        line.push(b'\n');
        (&self.file).write_all(&line).context("cannot write the record")
    }

    /// Only one thread may record calls.
    pub fn called(&self, client: u32, request: Request, timeout: Option<Duration>) -> Result<u64> {
        let at_ns = now_ns();
        let deadline_ns = timeout.map(|timeout| at_ns + timeout.as_nanos() as u64);
        self.write(&Event::Called { client, at_ns, deadline_ns, request })?;
        Ok(self.calls.fetch_add(1, Ordering::Relaxed))
    }

    pub fn returned(&self, call: u64, outcome: Outcome) -> Result<()> {
        self.write(&Event::Returned { call, at_ns: now_ns(), outcome })
    }
}

/// Several files together. Each client's calls are in the order it made them.
#[derive(Default)]
pub struct Record {
    pub history: History,
    pub windows: Vec<Window>,
    counters: Vec<(u32, BTreeMap<String, u64>)>,
}

impl Record {
    pub fn load(paths: &[PathBuf]) -> Result<Record> {
        let mut record = Record::default();
        let mut workers = BTreeMap::new();
        for path in paths {
            let first = record.history.calls.len();
            record.read(path).with_context(|| format!("cannot read the record {}", path.display()))?;
            let worker = record.history.calls.get(first).map(worker_of);
            let twin = worker.and_then(|worker| workers.insert(worker, path));
            ensure!(
                twin.is_none(),
                "{} has the --id of another record; give each worker its own",
                path.display()
            );
        }
        Ok(record)
    }

    fn read(&mut self, path: &Path) -> Result<()> {
        let (first_call, first_window) = (self.history.calls.len(), self.windows.len());
        let (mut reader, mut line, mut last_ns) = (BufReader::new(File::open(path)?), Vec::new(), 0);
        // A last line without its end was cut short by the worker's death.
        while reader.read_until(b'\n', &mut line)? > 0 && line.ends_with(b"\n") {
            match serde_json::from_slice(&line)? {
                Event::Called { client, at_ns, deadline_ns, request } => {
                    self.history.begin(client, request, at_ns, deadline_ns);
                    last_ns = at_ns;
                }
                Event::Returned { call, at_ns, outcome } => {
                    let index = first_call.saturating_add(call as usize);
                    let is_open =
                        self.history.calls.get(index).is_some_and(|call| call.returned_ns.is_none());
                    ensure!(is_open, "call {call} returns, but is not open");
                    self.history.end(index, outcome, at_ns);
                    last_ns = at_ns;
                }
                Event::Window(window) => self.windows.push(window),
                Event::Counters { worker, counters } => self.counters.push((worker, counters)),
            }
            line.clear();
        }
        let pauses =
            self.windows[first_window..].iter().filter(|window| matches!(window.rule, Rule::Paused { .. }));
        for call in &mut self.history.calls[first_call..] {
            // An open call lasted at least to its worker's last sign of life, and is late only if that was.
            if call.returned_ns.is_none() {
                call.returned_ns = Some(last_ns);
            }
            if pauses.clone().any(|pause| pause.overlaps(call)) {
                call.deadline_ns = None;
            }
        }
        Ok(())
    }

    pub fn calls_of<'a>(&'a self, workers: &'a [u32]) -> impl Iterator<Item = &'a Call> + Clone {
        self.history.calls.iter().filter(|call| workers.contains(&worker_of(call)))
    }

    /// One of the servers' counters, summed over some workers or over all.
    pub fn counter(&self, name: &str, workers: Option<&[u32]>) -> u64 {
        let chosen =
            self.counters.iter().filter(|(worker, _)| workers.is_none_or(|them| them.contains(worker)));
        chosen.filter_map(|(_, counters)| counters.get(name)).sum()
    }
}

/// How some calls ended.
#[derive(Default)]
pub struct Tally {
    pub reads: u64,
    pub writes: u64,
    pub refused: u64,
    pub unknown: u64,
    /// Of those that were done, and had a deadline.
    pub slowest_ms: u64,
}

impl Tally {
    pub fn of<'a>(calls: impl Iterator<Item = &'a Call>) -> Tally {
        let mut tally = Tally::default();
        for call in calls {
            *match call.outcome {
                Outcome::Done(_) if call.request.is_read() => &mut tally.reads,
                Outcome::Done(_) => &mut tally.writes,
                Outcome::NotDone(_) => &mut tally.refused,
                Outcome::Unknown => &mut tally.unknown,
            } += 1;
            if let (Outcome::Done(_), Some(at_ns), Some(_)) =
                (&call.outcome, call.returned_ns, call.deadline_ns)
            {
                tally.slowest_ms = tally.slowest_ms.max(at_ns.saturating_sub(call.called_ns) / 1_000_000);
            }
        }
        tally
    }

    pub fn done(&self) -> u64 {
        self.reads + self.writes
    }
}

impl std::fmt::Display for Tally {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Tally { reads, writes, refused, unknown, .. } = self;
        write!(out, "{reads} reads and {writes} writes done, {refused} refused, {unknown} unknown")
    }
}
