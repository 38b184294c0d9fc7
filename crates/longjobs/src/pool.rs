//! A pool of `ppool up`, whose nodes can be stopped and started again.

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;
use testkit::{Node, Process};

const WAIT_MAX: Duration = Duration::from_secs(3600);
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// What `/proc` counts time in.
const TICKS_PER_S: f64 = 100.0;

pub struct Pool {
    running: BTreeMap<String, Process>,
    nodes: Vec<Node>,
    directory: TempDir,
}

pub fn until(what: &str, mut holds: impl FnMut() -> Result<bool>) -> Result<()> {
    let began = Instant::now();
    while !holds()? {
        ensure!(began.elapsed() < WAIT_MAX, "gave up waiting until {what}");
        std::thread::sleep(LOOK_EVERY);
    }
    Ok(())
}

/// What a command prints, if it succeeds.
pub fn output(command: &mut Command) -> Result<String> {
    let output = command.output()?;
    let text = String::from_utf8_lossy(&output.stdout);
    ensure!(output.status.success(), "{command:?} failed: {text}{}", String::from_utf8_lossy(&output.stderr));
    Ok(text.into())
}

/// The processor time of a process, or of the children that it has waited for.
pub fn cpu_s(pid: u32, of_children: bool) -> f64 {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
    let fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
    let ticks = fields.skip(if of_children { 13 } else { 11 }).take(2).flat_map(str::parse::<f64>);
    ticks.sum::<f64>() / TICKS_PER_S
}

impl Pool {
    /// `flags` are those of `ppool up`.
    pub fn start(place: &Path, flags: &str) -> Result<Pool> {
        let directory = tempfile::Builder::new().prefix("ppool-longjobs-").tempdir_in(place)?;
        let mut up = testkit::ppool(&["up", "--no-restart", "--gateways", "0", "--dir"]);
        up.arg(directory.path()).args(flags.split_whitespace()).env("PPOOL_LOG", "error");
        let mut up = Process::spawn(up.stdout(Stdio::piped()))?;
        let mut lines = BufReader::new(up.0.stdout.take().context("it is piped")?).lines();
        ensure!(
            lines.next().transpose()?.is_some_and(|it| it.starts_with("ready")),
            "the pool did not start"
        );
        let nodes = Node::list(directory.path())?;
        Ok(Pool { running: [("up".into(), up)].into(), nodes, directory })
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn command(&self, words: &[&str]) -> Command {
        let mut command = testkit::ppool(words);
        command.arg("--pool").arg(self.path("pool.toml"));
        command
    }

    pub fn names(&self, role: &str) -> Vec<String> {
        self.nodes.iter().filter(|it| it.role == role).map(|it| it.name.clone()).collect()
    }

    pub fn node(&self, name: &str) -> Result<&Node> {
        self.nodes.iter().find(|it| it.name == name).with_context(|| format!("there is no {name}"))
    }

    /// All at once. Returns when they are gone.
    pub fn stop(&mut self, names: &[String], signal: Signal) -> Result<()> {
        let pids = names.iter().map(|name| Ok(self.node(name)?.pid)).collect::<Result<Vec<_>>>()?;
        pids.iter().for_each(|&pid| testkit::signal(pid, signal));
        until("they are gone", || Ok(!pids.iter().copied().any(testkit::is_running)))?;
        self.running.retain(|name, _| !names.contains(name));
        Ok(())
    }

    /// Returns when they listen.
    pub fn revive(&mut self, names: &[String]) -> Result<()> {
        for node in self.nodes.iter_mut().filter(|it| names.contains(&it.name)) {
            let log = self.directory.path().join(format!("{}.again.log", node.name));
            let process = Process::spawn_logged(&mut node.command(), &log)?;
            node.pid = process.pid();
            self.running.insert(node.name.clone(), process);
        }
        let listens = |name: &String| self.node(name).is_ok_and(|it| TcpStream::connect(&it.addr).is_ok());
        until("they listen", || Ok(names.iter().all(listens)))
    }

    pub fn status_when(&self, what: &str, holds: impl Fn(&Value) -> bool) -> Result<Value> {
        let mut status = Value::Null;
        until(what, || {
            let output = self.command(&["status", "--json"]).output()?;
            status = serde_json::from_slice(&output.stdout).unwrap_or_default();
            Ok(!status.is_null() && holds(&status))
        })?;
        Ok(status)
    }

    pub fn await_three_copies(&self) -> Result<Value> {
        self.status_when("all keys have three copies", |it| it["is_whole"] == true && it["moves_left"] == 0)
    }

    /// The processor time of each node's process, with its role.
    pub fn cpu_s(&self) -> BTreeMap<u32, (String, f64)> {
        self.nodes.iter().map(|it| (it.pid, (it.role.clone(), cpu_s(it.pid, false)))).collect()
    }
}

impl Drop for Pool {
    /// `up` ends the nodes that it has started.
    fn drop(&mut self) {
        if let Some(mut up) = self.running.remove("up") {
            let _ = up.signal(Signal::TERM);
            let _ = up.0.wait();
        }
    }
}
