//! One run of one scenario: its pool, its workers and its record.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom};
use std::path::PathBuf;
use std::process::Command;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use rand::prelude::*;
use rustix::process::Signal;
use testkit::Process;

use crate::free_list::Watch;
use crate::pool::{Pool, supervised, until};
use crate::record::{Event, Record, Recorder, Rule, Window, now_ns};
use crate::verdict::Verdict;

pub struct Run {
    workers: BTreeMap<u32, Process>,
    workers_started: u32,
    pub pool: Pool,
    pub random: StdRng,
    /// The scenario's own findings, beside those that the record gives.
    pub verdicts: Vec<Verdict>,
    directory: PathBuf,
    faults: Recorder,
    began: Instant,
}

impl Run {
    pub fn new(pool: Pool, seed: u64, directory: PathBuf) -> Result<Run> {
        Ok(Run {
            workers: BTreeMap::new(),
            workers_started: 0,
            pool,
            random: StdRng::seed_from_u64(seed),
            verdicts: Vec::new(),
            faults: Recorder::create(&directory.join("faults.jsonl"))?,
            directory,
            began: Instant::now(),
        })
    }

    pub fn kill_workers(&mut self) {
        self.workers.clear();
    }

    pub fn say(&self, what: &str) {
        println!("  {:6.1} s  {what}", self.began.elapsed().as_secs_f64());
    }

    fn spawn(&mut self, half: &str, rest: impl Iterator<Item = String>) -> Result<u32> {
        let id = self.workers_started;
        let mut command = Command::new(std::env::current_exe()?);
        command.args([half, "--id", &id.to_string()]);
        command.arg("--pool").arg(self.pool.file()).arg("--record").arg(self.record_of(id)).args(rest);
        // As in `ppool`: faulting freed memory in again would stall a worker.
        command.env("MIMALLOC_PURGE_DELAY", "-1");
        let log = self.directory.join("workers.log");
        self.workers.insert(id, Process::spawn_logged(supervised(&mut command), &log)?);
        self.workers_started += 1;
        Ok(id)
    }

    /// Starts `ppool-torture work` with these flags, and returns the worker's number.
    pub fn start(&mut self, flags: &str) -> Result<u32> {
        let flags = format!("{flags} --seed {}", self.random.random::<u32>());
        self.spawn("work", flags.split(' ').map(String::from))
    }

    /// Starts `count` like workers, and waits until each has made `calls` calls.
    pub fn start_many(&mut self, count: usize, flags: &str, calls: usize) -> Result<Vec<u32>> {
        let ids = (0..count).map(|_| self.start(flags)).collect::<Result<Vec<_>>>()?;
        ids.iter().try_for_each(|&id| self.wait_for_calls(id, calls))?;
        Ok(ids)
    }

    /// Waits until a worker has had this many more calls done.
    pub fn wait_for_calls(&mut self, id: u32, calls: usize) -> Result<()> {
        let path = self.record_of(id);
        let start = fs::metadata(&path).map_or(0, |file| file.len());
        until("a worker's calls are done", || {
            ensure!(self.worker(id)?.ended()?.is_none(), "worker {id} has ended; see workers.log");
            let (Ok(mut file), mut text) = (File::open(&path), String::new()) else { return Ok(None) };
            file.seek(SeekFrom::Start(start))?;
            file.read_to_string(&mut text)?;
            Ok((text.matches("\"Done\"").count() >= calls).then_some(()))
        })
    }

    pub fn worker(&mut self, id: u32) -> Result<&mut Process> {
        self.workers.get_mut(&id).context("no such worker")
    }

    pub fn signal(&mut self, ids: &[u32], signal: Signal) -> Result<()> {
        ids.iter().try_for_each(|&id| self.worker(id)?.signal(signal).with_context(|| format!("worker {id}")))
    }

    pub fn kill(&mut self, ids: &[u32]) -> Result<()> {
        self.signal(ids, Signal::KILL)?;
        self.workers.retain(|id, _| !ids.contains(id));
        Ok(())
    }

    /// Lets workers finish their calls and end.
    pub fn stop(&mut self, ids: &[u32]) -> Result<()> {
        self.signal(ids, Signal::TERM)?;
        ids.iter().try_for_each(|&id| self.join(id, "a worker's last calls have returned"))
    }

    fn join(&mut self, id: u32, what: &str) -> Result<()> {
        let status = until(what, || Ok(self.worker(id)?.ended()?))?;
        self.workers.remove(&id);
        let log = fs::read_to_string(self.directory.join("workers.log"))?;
        ensure!(
            status.success(),
            "worker {id} failed ({status}): {}",
            log.lines().last().unwrap_or_default()
        );
        Ok(())
    }

    /// Runs a worker that ends by itself once `what` has happened.
    pub fn complete(&mut self, flags: &str, what: &str) -> Result<u32> {
        let id = self.start(flags)?;
        self.join(id, what).map(|()| id)
    }

    /// Returns once a new server has had a run of gets and puts done.
    pub fn probe(&mut self) -> Result<u32> {
        self.complete("--load cold --calls 400 --depth 8", "a new server is served")
    }

    /// Reads every key that was ever named, and fails if one is blocked.
    pub fn audit(&mut self, rewrite: bool) -> Result<u32> {
        let records: Vec<_> = self.records().iter().map(|path| path.display().to_string()).collect();
        let id = self.spawn("audit", records.into_iter().chain(rewrite.then(|| "--rewrite".into())))?;
        self.join(id, "every key has been read").map(|()| id)
    }

    /// Notes that `rule` has applied from `from_ns` until now.
    pub fn window(&self, label: &str, from_ns: u64, rule: Rule) -> Result<Window> {
        let window = Window { label: label.into(), from_ns, to_ns: now_ns(), rule };
        self.faults.write(&Event::Window(window.clone()))?;
        Ok(window)
    }

    /// Ends a watch, and notes when it found a free list out.
    pub fn note_free_lists(&self, watch: Watch) -> Result<()> {
        watch.end().into_iter().try_for_each(|window| self.faults.write(&Event::Window(window)))
    }

    fn record_of(&self, id: u32) -> PathBuf {
        self.directory.join(format!("worker{id}.jsonl"))
    }

    fn records(&self) -> Vec<PathBuf> {
        let of_workers = (0..self.workers_started).map(|id| self.record_of(id)).filter(|path| path.exists());
        of_workers.chain([self.directory.join("faults.jsonl")]).collect()
    }

    pub fn record(&self) -> Result<Record> {
        Record::load(&self.records())
    }

    /// Heals the pool, reads everything, and has the pool walked.
    pub fn conclude(&mut self) -> Result<String> {
        self.pool.heal()?;
        self.stop(&self.workers.keys().copied().collect::<Vec<_>>())?;
        self.pool.wait_until_healthy()?;
        self.audit(false)?;
        // What killed servers held counts as a leak until the next sweep.
        let mut report = serde_json::Value::Null;
        let sound = until("`ppool check` finds the pool sound", || {
            report = self.pool.check()?;
            Ok((report["sound"] == true && report["transaction_entries"] == 0).then_some(()))
        });
        sound.with_context(|| report.to_string())?;
        self.pool.heal()?;
        Ok(format!(
            "no node died by itself; every key answers; `ppool check` finds {} keys and no fault",
            report["keys"]
        ))
    }
}
