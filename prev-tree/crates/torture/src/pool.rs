//! A pool of real processes. `up` makes it; then its nodes are started again from `nodes.json` as our own
//! children, so that no signal can go to a stranger.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::{Ipv4Addr, TcpStream, UdpSocket};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::prelude::*;
use rustix::process::Signal;
use serde::Deserialize;
use tempfile::TempDir;
use testkit::{Node, Process, reserve_address};

use crate::free_list::{REGION_HEADER_BYTES, Watch};
use crate::proxy::{Network, Slowness};
use crate::worker::{self, PATIENCE};

/// In a child's environment, as `ppool up` sets it for its own.
const SUPERVISOR_PID: &str = "PPOOL_SUPERVISOR_PID";
pub const SPARE: &str = "spare";
/// The network's number for `witness0`. It is above that of any box.
pub const FIRST_WITNESS: usize = 1000;

static INTERRUPTED: AtomicBool = AtomicBool::new(false);

/// Makes Ctrl-C and SIGTERM fail the next wait, so that the regions are removed and the record is judged.
pub fn catch_interrupts() {
    std::thread::spawn(|| {
        fabric::tcp::block_on(async {
            crate::worker::interrupted()?.await;
            INTERRUPTED.store(true, Ordering::Relaxed);
            anyhow::Ok(())
        })
    });
}

/// Waits for `attempt` to give something.
pub fn until<T>(what: &str, mut attempt: impl FnMut() -> Result<Option<T>>) -> Result<T> {
    let (began, mut pause) = (Instant::now(), Duration::from_millis(2));
    loop {
        ensure!(!INTERRUPTED.load(Ordering::Relaxed), "interrupted");
        if let Some(found) = attempt()? {
            return Ok(found);
        }
        ensure!(began.elapsed() < 2 * PATIENCE, "gave up after {:?} of waiting until {what}", 2 * PATIENCE);
        std::thread::sleep(pause);
        pause = (2 * pause).min(Duration::from_millis(100));
    }
}

/// Makes a run of `ppool` or of this program end when we do, even by SIGKILL.
pub fn supervised(command: &mut Command) -> &mut Command {
    command.env(SUPERVISOR_PID, std::process::id().to_string())
}

/// A worker's half of [`supervised`].
pub fn end_with_supervisor() {
    if let Ok(supervisor) = std::env::var(SUPERVISOR_PID) {
        let _ = rustix::process::set_parent_process_death_signal(Some(Signal::KILL));
        if supervisor != std::os::unix::process::parent_id().to_string() {
            std::process::exit(1);
        }
    }
}

#[derive(Deserialize)]
pub struct Status {
    pub healthy: bool,
    pub capacity_bytes: u64,
    pub free_bytes: u64,
    pub moves_left: u32,
    pub boxes: Vec<BoxStatus>,
}

#[derive(Deserialize)]
pub struct BoxStatus {
    pub free_list_bytes: u64,
    pub replicas: u32,
}

pub struct Shape {
    pub boxes: u16,
    pub box_mib: u64,
    pub gateways: u16,
    /// More gateways, with `--cluster`. Their role is `cluster`, and they are not started with the pool.
    pub cluster: u16,
    pub menders: u16,
    pub proxies: bool,
    /// For a slow machine: one meta, and one thread in each node.
    pub is_lean: bool,
    pub rebuild_after_s: u64,
    pub etcd: Option<String>,
}

/// Nodes go by their names in `nodes.json`: `box0`, `witness0`, `meta1`, `mender0`, `gateway0`.
pub struct Pool {
    running: BTreeMap<String, Process>,
    nodes: BTreeMap<String, Node>,
    pub network: Network,
    pub box_bytes: u64,
    logs: PathBuf,
    /// They keep other pools off the ports that `up` chose.
    _claims: Vec<UdpSocket>,
    directory: TempDir,
}

/// Replaces one of a node's flags and its value.
fn replace_flag(node: &mut Node, flag: &str, with: &[&str]) -> Result<()> {
    let at = node.argv.iter().position(|word| word == flag);
    let at = at.with_context(|| format!("no {flag} in nodes.json"))?;
    node.argv.splice(at..at + 2, with.iter().map(|&word| word.into()));
    Ok(())
}

impl Pool {
    pub fn start(shape: &Shape, slowness: Slowness, regions: &Path, logs: &Path) -> Result<Pool> {
        let directory = tempfile::Builder::new().prefix("ppool-torture-").tempdir_in(regions)?;
        let Shape { boxes, box_mib, menders, rebuild_after_s, .. } = shape;
        let gateways = shape.gateways + shape.cluster;
        let (metas, gateway_threads, mender_threads) = if shape.is_lean { (1, 1, 1) } else { (2, 4, 3) };
        // Few buckets, so that most keys have neighbours.
        let flags = format!(
            "up --no-restart --boxes {boxes} --box-size {box_mib}M --keys 2000 --metas {metas} --gateways {gateways} \
             --port 0 --box-threads 2 --gateway-threads {gateway_threads} --mender-threads {mender_threads} \
             --menders {menders} --rebuild-after {rebuild_after_s} --dir"
        );
        let mut command = testkit::ppool(&Vec::from_iter(flags.split(' ')));
        let mut up = testkit::start_up(supervised(command.arg(directory.path())), &logs.join("up.log"))?;
        let mut nodes = Node::list(directory.path())?;
        up.signal(Signal::TERM)?;
        until("`up` has ended", || Ok(up.ended()?))?;

        for (index, node) in
            (0..).zip(nodes.iter_mut().filter(|node| node.role == "gateway" && !shape.is_lean))
        {
            // In every other gateway, each thread both has connections and is a home.
            node.argv.extend(["--home-threads", ["2", "4"][usize::from(index % 2)]].map(String::from));
            if index >= shape.gateways {
                node.argv.push("--cluster".into());
                node.role = "cluster".into();
            }
        }
        let _claims = nodes.iter().flat_map(Node::addresses).flat_map(UdpSocket::bind).collect();
        let nodes = nodes.into_iter().map(|node| (node.name.clone(), node)).collect();
        let (running, network, logs) = (BTreeMap::new(), Network::new(slowness), logs.to_owned());
        let has_proxies = shape.proxies || slowness != Slowness::default();
        let mut pool = Pool { running, nodes, network, box_bytes: box_mib << 20, logs, _claims, directory };
        for index in (0..usize::from(*boxes)).filter(|_| has_proxies) {
            pool.hide_behind_proxy(&format!("box{index}"), index)?;
        }
        for (index, name) in (FIRST_WITNESS..).zip(pool.names("witness")).filter(|_| has_proxies) {
            pool.hide_behind_proxy(&name, index)?;
        }
        if let Some(url) = &shape.etcd {
            let mut mender = pool.nodes["mender0"].clone();
            replace_flag(&mut mender, "--catalog", &["--etcd", url])?;
            replace_flag(&mut mender, "--metrics", &[])?;
            for name in ["mender0", "mender1"].map(String::from) {
                pool.nodes.insert(name.clone(), Node { name, ..mender.clone() });
            }
        }
        for role in ["box", "witness", "meta", "mender"] {
            pool.names(role).iter().try_for_each(|name| pool.revive(name))?;
        }
        pool.wait_until_healthy()?;
        pool.names("gateway").iter().try_for_each(|name| pool.revive(name))?;
        Ok(pool)
    }

    fn hide_behind_proxy(&mut self, name: &str, index: usize) -> Result<()> {
        let private = reserve_address(Ipv4Addr::LOCALHOST)?;
        let node = self.nodes.get_mut(name).context("nodes.json lacks a box")?;
        let public = node.addr.clone();
        replace_flag(node, "--listen", &["--listen", &private, "--advertise", &public])?;
        self.network.forward(index, &node.addr, private)
    }

    /// Starts an empty box that is not in the map, and returns its address.
    pub fn start_spare(&mut self) -> Result<String> {
        let addr = reserve_address(Ipv4Addr::LOCALHOST)?;
        let file = self.directory.path().join("spare.region");
        let mut node = Node {
            name: SPARE.into(),
            addr: addr.clone(),
            file: Some(file.clone()),
            ..self.nodes["box0"].clone()
        };
        replace_flag(&mut node, "--file", &["--file", &file.display().to_string()])?;
        // The first box is behind a proxy, or not, as the run has chosen.
        _ = replace_flag(&mut node, "--advertise", &[]);
        self.nodes.insert(SPARE.into(), node);
        self.hide_behind_proxy(SPARE, self.names("box").len() - 1)?;
        self.revive(SPARE).map(|()| addr)
    }

    pub fn discard_spare(&mut self) -> Result<()> {
        self.kill(&[SPARE])?;
        self.wipe(SPARE)?;
        self.nodes.remove(SPARE);
        Ok(())
    }

    /// Starts one of an operator's commands.
    pub fn command(&self, words: &[&str]) -> Result<Process> {
        self.spawn_command(words, &self.logs.join("operator.log"))
    }

    fn spawn_command(&self, words: &[&str], log: &Path) -> Result<Process> {
        let mut command = testkit::ppool(words);
        Ok(Process::spawn_logged(supervised(command.arg("--pool").arg(self.file())), log)?)
    }

    /// Whether the pool file names a box.
    pub fn lists(&self, address: &str) -> Result<bool> {
        Ok(fabric::PoolFile::load(&self.file())?.addresses().iter().any(|listed| listed == address))
    }

    pub fn file(&self) -> PathBuf {
        self.directory.path().join("pool.toml")
    }

    pub fn names(&self, role: &str) -> Vec<String> {
        self.nodes.values().filter(|node| node.role == role).map(|node| node.name.clone()).collect()
    }

    pub fn address(&self, name: &str) -> &str {
        &self.nodes[name].addr
    }

    /// Of all nodes with this role, as `--gateways` takes them.
    pub fn addresses(&self, role: &str) -> String {
        Vec::from_iter(self.names(role).iter().map(|name| self.address(name))).join(",")
    }

    pub fn pid(&self, name: &str) -> u32 {
        self.running[name].pid()
    }

    pub fn signal(&mut self, name: &str, signal: Signal) -> Result<()> {
        self.running
            .get_mut(name)
            .context("it is not running")
            .and_then(|it| Ok(it.signal(signal)?))
            .context(name.to_owned())
    }

    /// All at once. Returns when they are gone.
    pub fn kill(&mut self, names: &[impl AsRef<str>]) -> Result<()> {
        names.iter().try_for_each(|name| self.signal(name.as_ref(), Signal::KILL))?;
        self.running.retain(|name, _| names.iter().all(|killed| killed.as_ref() != name));
        Ok(())
    }

    /// Starts a node if it is dead, and wakes it if it is frozen.
    pub fn revive(&mut self, name: &str) -> Result<()> {
        if self.running.contains_key(name) {
            return self.signal(name, Signal::CONT);
        }
        let node = &self.nodes[name];
        let log = self.logs.join(format!("{name}.log"));
        let mut process = Process::spawn_logged(supervised(&mut node.command()), &log)?;
        if let Some(listen) = node.flag("--listen").filter(|_| node.file.is_some()) {
            until("a box listens", || {
                ensure!(process.ended()?.is_none(), "{name} did not start; see its log");
                Ok(TcpStream::connect(listen).ok())
            })?;
        }
        self.running.insert(name.into(), process);
        Ok(())
    }

    /// Ends every cut, and starts or wakes every node.
    pub fn heal(&mut self) -> Result<()> {
        self.network.heal();
        self.nodes.keys().cloned().collect::<Vec<_>>().iter().try_for_each(|name| self.revive(name))
    }

    fn region(&self, name: &str) -> Result<&Path> {
        self.nodes[name].file.as_deref().context("nodes.json names no file for a box")
    }

    pub fn map(&self) -> Result<layout::Map> {
        fabric::tcp::block_on(async {
            let server = worker::connect(&self.file(), Default::default()).await?;
            let map = layout::Map::clone(&server.node().map());
            server.close().await;
            Ok(map)
        })
    }

    pub fn watch_free_lists(&self, geometry: layout::Geometry) -> Watch {
        let boxes = self.nodes.values().filter(|node| node.role == "box");
        Watch::start(geometry, boxes.filter_map(|node| node.file.clone()).collect())
    }

    /// A box's disk, or the mender's catalog.
    fn disk(&self, name: &str) -> Result<&Path> {
        let catalog = self.nodes[name].flag("--catalog");
        catalog.map_or_else(|| self.region(name), |path| Ok(Path::new(path)))
    }

    /// The node must be dead.
    pub fn wipe(&self, name: &str) -> Result<()> {
        Ok(fs::remove_file(self.disk(name)?)?)
    }

    /// Copies a running node's disk, as a power loss at this moment would leave it.
    pub fn take_image(&mut self, name: &str) -> Result<()> {
        self.signal(name, Signal::STOP)?;
        fs::copy(self.disk(name)?, self.disk(name)?.with_extension("image"))?;
        self.signal(name, Signal::CONT)
    }

    /// The node must be dead.
    pub fn roll_back(&self, name: &str) -> Result<()> {
        Ok(fs::rename(self.disk(name)?.with_extension("image"), self.disk(name)?)?)
    }

    /// Changes about `count` bytes that are in use, a fifth of them among the label, index and tables.
    pub fn flip_bytes(&self, name: &str, count: u64, seed: u64) -> Result<u64> {
        let mut random = StdRng::seed_from_u64(seed);
        let file = File::options().read(true).write(true).open(self.region(name)?)?;
        let (length, mut flipped) = (file.metadata()?.len(), 0);
        for _ in 0..1000 * count {
            let end = if flipped % 5 == 0 { length / 16 } else { length };
            let (at, mut byte) = (random.random_range(REGION_HEADER_BYTES..end), [0]);
            file.read_exact_at(&mut byte, at)?;
            if byte != [0] && flipped < count {
                file.write_all_at(&[byte[0] ^ random.random_range(1..=255)], at)?;
                flipped += 1;
            }
        }
        Ok(flipped)
    }

    /// What `ppool COMMAND --json` prints, if it gets an answer from the pool.
    fn ask<T: serde::de::DeserializeOwned>(&self, command: &str) -> Result<Option<T>> {
        let output = self.directory.path().join("answer.json");
        fs::write(&output, "")?;
        let mut process = self.spawn_command(&[command, "--json"], &output)?;
        until(&format!("`ppool {command}` has ended"), || Ok(process.ended()?))?;
        Ok(fs::read_to_string(output)?.lines().find_map(|line| serde_json::from_str(line).ok()))
    }

    pub fn status_when(&self, what: &str, holds: impl Fn(&Status) -> bool) -> Result<Status> {
        until(what, || Ok(self.ask("status")?.filter(&holds)))
    }

    pub fn wait_until_healthy(&self) -> Result<Status> {
        self.status_when("the pool is healthy", |status| status.healthy && status.moves_left == 0)
    }

    pub fn status(&self) -> Result<Status> {
        self.status_when("`ppool status` answers", |_| true)
    }

    /// `None` if `ppool check` has found none, but could not read everything.
    pub fn damaged(&self) -> Result<Option<u64>> {
        Ok(self.check()?.get("damaged").context("`ppool check` has no count of damage")?.as_u64())
    }

    pub fn check(&self) -> Result<serde_json::Value> {
        until("`ppool check` answers", || self.ask("check"))
    }
}
