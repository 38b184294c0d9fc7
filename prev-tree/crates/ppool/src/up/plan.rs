//! Which nodes `up` runs, on which ports, with which command lines.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use fabric::{BoxEntry, PoolFile};
use indicatif::HumanBytes;
use membox::{Medium, Platform};
use serde::Serialize;

use super::directory::{Directory, State};
use super::{Args, POLL};
use crate::membership::{self, BOXES_MIN};

const BOX_BYTES_DEFAULT: u64 = 1 << 30;
const BOX_BYTES_MIN: u64 = 16 << 20;
const WITNESS_BYTES: u64 = 1 << 20;
/// For the catalog, the logs and the witness-only boxes.
pub const SPARE_DISK_BYTES: u64 = 8 << 20;
/// Below the ports of outgoing connections, one of which could otherwise take a dead node's port.
const NODE_PORTS: Range<u16> = 10_000..32_000;
/// The nodes of an `up` that was killed take a moment to let go of their ports.
const PORT_RELEASE_WAIT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Box,
    /// A box that holds no replicas.
    Witness,
    Meta,
    Mender,
    Gateway,
}

/// An entry of `nodes.json`.
#[derive(Clone, Serialize)]
pub struct Node {
    pub name: String,
    pub role: Role,
    pub pid: u32,
    pub argv: Vec<String>,
    /// For meta and the mender, which nobody calls, this is where their metrics are.
    pub addr: SocketAddr,
    pub file: Option<PathBuf>,
    pub metrics: Option<SocketAddr>,
}

pub struct Plan {
    pub pool: PoolFile,
    pub is_new: bool,
    nodes: Vec<Node>,
    /// The boxes whose ports other programs have. They die at each start until those are free.
    pub portless: Vec<SocketAddr>,
    _claims: Vec<UdpSocket>,
}

impl Plan {
    /// Writes nothing until the ports and the disk have been checked.
    pub async fn prepare(args: &Args, directory: &Directory) -> Result<Plan> {
        let mut state = match directory.state()? {
            Some(state) => reopened(args, state),
            None => fresh(args, directory)?,
        };
        let existing = state.formatted.then(|| directory.pool_file().load()).transpose()?;
        if let Some(card) = &args.rdma {
            membox::check_card(card, existing.as_ref().map_or(args.tls, |pool| pool.tls.is_some()))?;
        }
        let volatile = needs_stand_in(args, directory)?;
        let mut planner =
            Planner { args, directory, volatile, ports: state.ports.clone(), claims: Vec::new() };
        let mut nodes = planner.nodes(&state)?;
        let is_listed = |node: &Node| existing.as_ref().is_none_or(|pool| !node.is_missing_from(pool));
        // Only the map says whether such a box has been drained, and it may take that very box to read the map.
        nodes.retain(|node| is_listed(node) || node.file.as_ref().is_some_and(|file| file.exists()));
        if !state.formatted {
            check_disk(directory, &state)?;
        }
        let portless = check_ports(nodes.iter().filter(|node| is_listed(node)), existing.as_ref()).await?;

        state.ports = planner.ports;
        match directory.save_state(&state) {
            // The boxes' ports are in the file already, and a pool serves on a full disk.
            Err(error) if state.formatted => tracing::warn!("{error:#}"),
            saved => saved?,
        }
        let pool = match existing {
            Some(pool) => pool,
            None => {
                let racks = (0..args.racks.unwrap_or(state.boxes)).cycle().map(|rack| format!("rack{rack}"));
                let boxes = nodes.iter().filter(|node| node.role == Role::Box).zip(racks);
                let boxes = boxes.map(|(node, rack)| BoxEntry { address: node.addr.to_string(), rack });
                let witnesses = nodes.iter().filter(|node| node.role == Role::Witness);
                let witnesses = witnesses
                    .map(|node| BoxEntry { address: node.addr.to_string(), rack: node.name.clone() });
                membership::write_pool_file(
                    &directory.pool_file(),
                    boxes.collect(),
                    witnesses.collect(),
                    args.tls,
                    volatile,
                )?
            }
        };
        Ok(Plan { pool, is_new: !state.formatted, nodes, portless, _claims: planner.claims })
    }

    pub fn nodes(&self, role: Role) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    /// Whether the pool may yet serve without these nodes.
    pub fn can_spare(&self, dead: &[&Node]) -> bool {
        dead.is_empty() || (!self.is_new && can_spare(&self.pool, dead))
    }
}

fn can_spare(pool: &PoolFile, dead: &[&Node]) -> bool {
    let members = dead.iter().filter(|node| node.role == Role::Box && !node.is_missing_from(pool));
    // Every key needs two boxes.
    dead.iter().all(|node| node.file.is_some()) && members.count() <= pool.boxes.len().saturating_sub(2)
}

pub fn fresh(args: &Args, directory: &Directory) -> Result<State> {
    let boxes = args.boxes.unwrap_or(BOXES_MIN as u16);
    let box_size_bytes = args.box_size.unwrap_or(BOX_BYTES_DEFAULT);
    ensure!(box_size_bytes >= BOX_BYTES_MIN, "--box-size must be at least {}", HumanBytes(BOX_BYTES_MIN));
    directory.ensure_unused(boxes)?;
    Ok(State {
        formatted: false,
        boxes,
        box_size_bytes,
        other_sizes_bytes: BTreeMap::new(),
        ports: BTreeMap::new(),
    })
}

fn reopened(args: &Args, state: State) -> State {
    if args.boxes.is_some_and(|boxes| boxes != state.boxes)
        || args.box_size.is_some_and(|size| size != state.box_size_bytes)
    {
        let (boxes, size) = (state.boxes, HumanBytes(state.box_size_bytes));
        tracing::warn!(
            "reopening the pool as it was made, with {boxes} boxes of {size}; grow it with add-box"
        );
    }
    state
}

/// `up` is for trying a pool, so it starts wherever it can. It says so if that is not durable.
fn needs_stand_in(args: &Args, directory: &Directory) -> Result<bool> {
    let path = directory.join("");
    let medium =
        Medium::in_directory(&path).with_context(|| format!("cannot write in {}", path.display()))?;
    let platform = Platform { medium, by_rdma: args.rdma.is_some(), vouch: None };
    let Err(doubt) = platform.durability() else {
        return Ok(false);
    };
    ensure!(doubt.stand_in().is_some(), "{} is on {medium}, {doubt}", path.display());
    tracing::warn!(
        "{} is on {medium}, so the boxes are volatile stand-ins: the pool may not survive a power loss or a reboot",
        path.display()
    );
    Ok(true)
}

fn check_disk(directory: &Directory, state: &State) -> Result<()> {
    let taken = |index| directory.region(index).metadata().map_or(0, |file| file.blocks() * 512);
    let lacking = |index| state.size_bytes(index).saturating_sub(taken(index));
    let regions_bytes: u64 = (0..state.boxes).map(lacking).sum();
    let (needed, free) = (regions_bytes + SPARE_DISK_BYTES, directory.free_bytes()?);
    ensure!(
        regions_bytes == 0 || needed <= free,
        "too little disk: the boxes need {} and {} has {} free; make room, or choose a smaller --box-size or another --dir",
        HumanBytes(needed),
        directory.join("").display(),
        HumanBytes(free)
    );
    Ok(())
}

/// Returns the addresses of the boxes that an `existing` pool has to do without.
async fn check_ports(
    nodes: impl Iterator<Item = &Node>,
    existing: Option<&PoolFile>,
) -> Result<Vec<SocketAddr>> {
    let (deadline, mut portless) = (Instant::now() + PORT_RELEASE_WAIT, Vec::new());
    for node in nodes {
        for address in [node.addr].into_iter().chain(node.metrics) {
            while let Err(error) = TcpListener::bind(address) {
                if Instant::now() < deadline {
                    tokio::time::sleep(POLL).await;
                    continue;
                }
                let is_chosen_by_user = node.role == Role::Gateway && address == node.addr;
                let or_else = if is_chosen_by_user { ", or choose another --port" } else { "" };
                let complaint = format!(
                    "{} cannot listen on {address}: {error}; stop what is using that port{or_else}",
                    node.name
                );
                portless.push(node);
                let pool = existing.filter(|pool| can_spare(pool, &portless)).context(complaint.clone())?;
                ensure!(!is_box_of(pool, address).await?, complaint);
                tracing::warn!("{complaint}");
                break;
            }
        }
    }
    Ok(portless.iter().map(|node| node.addr).collect())
}

/// Such a box may serve from a copy of this directory, whose regions must not be mixed with these.
async fn is_box_of(pool: &PoolFile, address: SocketAddr) -> Result<bool> {
    Ok(fabric::tcp::host(pool)?.connect(&address.to_string()).await.is_ok())
}

struct Planner<'a> {
    args: &'a Args,
    directory: &'a Directory,
    volatile: bool,
    ports: BTreeMap<String, u16>,
    /// The UDP twins of our ports. They keep another `up` off a port while its node is down.
    claims: Vec<UdpSocket>,
}

impl Planner<'_> {
    fn nodes(&mut self, state: &State) -> Result<Vec<Node>> {
        let args = self.args;
        let mut nodes = Vec::new();
        let mut next_core = args.pin_from;
        let mut give_threads = |node: &mut Node, threads: u16| {
            node.flag("--threads", threads);
            if let Some(core) = &mut next_core {
                node.flag("--pin-from", *core);
                *core += usize::from(threads);
            }
        };
        for index in 0..state.boxes {
            let (name, file) = (format!("box{index}"), self.directory.region(index));
            let mut node = self.node(Role::Box, "box", name, None)?;
            node.flag("--file", file.display()).flag("--size", state.size_bytes(index)).listen();
            give_threads(&mut node, args.box_threads.unwrap_or_else(|| share_of_cores(2 * state.boxes)));
            node.argv.extend(args.populate.then(|| "--populate".into()));
            node.argv.extend(args.boxes_share_cores.then(|| "--shared-core".into()));
            node.argv.extend(self.volatile.then(|| "--volatile".into()));
            node.argv.extend(args.rdma.iter().flat_map(|card| ["--rdma".into(), card.clone()]));
            nodes.push(Node { file: Some(file), ..node });
        }
        for index in 0..mender::witness_boxes_needed(state.boxes.into()) {
            let file = self.directory.witness_region(index);
            let mut node = self.node(Role::Witness, "box", format!("witness{index}"), None)?;
            node.flag("--file", file.display()).flag("--size", WITNESS_BYTES).flag("--threads", 1).listen();
            node.argv.extend(self.volatile.then(|| "--volatile".into()));
            node.argv.extend(args.rdma.iter().flat_map(|card| ["--rdma".into(), card.clone()]));
            nodes.push(Node { file: Some(file), ..node });
        }
        for index in 0..args.metas {
            let mut node = self.node(Role::Meta, "meta", format!("meta{index}"), None)?;
            node.serve_metrics(node.addr);
            nodes.push(node);
        }
        for index in 0..args.menders {
            let mut node = self.node(Role::Mender, "mender", format!("mender{index}"), None)?;
            node.serve_metrics(node.addr);
            node.flag("--catalog", self.directory.join("catalog.redb").display());
            node.flag(
                "--threads",
                args.mender_threads.unwrap_or_else(|| share_of_cores_up_to(4 * args.menders, 8)),
            );
            if let Some(delay) = args.rebuild_after {
                node.flag("--rebuild-after", delay.as_secs_f64());
            }
            nodes.push(node);
        }
        for index in 0..args.gateways {
            let port =
                args.port.checked_add(index).context("the gateways' ports pass 65535; lower --port")?;
            let name = format!("gateway{index}");
            let mut node = self.node(Role::Gateway, "gateway", name, (args.port != 0).then_some(port))?;
            node.listen();
            node.serve_metrics(self.address(&format!("{}-metrics", node.name))?);
            give_threads(
                &mut node,
                args.gateway_threads.unwrap_or_else(|| share_of_cores_up_to(2 * args.gateways, 16)),
            );
            node.argv.extend(args.gateway_order.iter().flat_map(|order| ["--order".into(), order.clone()]));
            node.argv.extend(
                args.gateway_timeout_ms.iter().flat_map(|ms| ["--timeout-ms".into(), ms.to_string()]),
            );
            node.argv.extend(args.cluster.then(|| "--cluster".into()));
            node.argv.extend(args.allow_flush.then(|| "--allow-flush".into()));
            node.argv.extend(args.patient.then(|| "--patient".into()));
            nodes.push(node);
        }
        Ok(nodes)
    }

    fn node(&mut self, role: Role, command: &str, name: String, port: Option<u16>) -> Result<Node> {
        let addr = port.map_or_else(|| self.address(&name), |port| Ok(loopback(port)))?;
        let argv = vec![std::env::current_exe()?.display().to_string(), command.into()];
        let mut node = Node { name, role, pid: 0, argv, addr, file: None, metrics: None };
        node.flag("--pool", self.directory.pool_file().path.display());
        Ok(node)
    }

    /// The address that `name` had last time, or a free one.
    fn address(&mut self, name: &str) -> Result<SocketAddr> {
        if let Some(&port) = self.ports.get(name) {
            self.claims.extend(UdpSocket::bind(loopback(port)));
            return Ok(loopback(port));
        }
        let of_gateways = self.args.port..self.args.port.saturating_add(self.args.gateways);
        let (port, claim) = std::iter::repeat_with(|| rand::random_range(NODE_PORTS))
            .take(1000)
            .filter(|port| !of_gateways.contains(port) && !self.ports.values().any(|taken| taken == port))
            .filter_map(|port| Some((port, UdpSocket::bind(loopback(port)).ok()?)))
            .find(|&(port, _)| TcpListener::bind(loopback(port)).is_ok())
            .context("found no free port on loopback")?;
        self.ports.insert(name.into(), port);
        self.claims.push(claim);
        Ok(loopback(port))
    }
}

impl Node {
    /// Whether it is a box that the pool file does not list.
    pub fn is_missing_from(&self, pool: &PoolFile) -> bool {
        let mut listed = pool.boxes.iter().chain(&pool.witnesses);
        self.file.is_some() && !listed.any(|entry| entry.address == self.addr.to_string())
    }

    fn flag(&mut self, flag: &str, value: impl ToString) -> &mut Node {
        self.argv.extend([flag.into(), value.to_string()]);
        self
    }

    fn listen(&mut self) {
        self.flag("--listen", self.addr);
    }

    fn serve_metrics(&mut self, address: SocketAddr) {
        self.flag("--metrics", address).metrics = Some(address);
    }
}

fn loopback(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

/// Threads for a node that shares this machine. More than a few only break up the batches.
fn share_of_cores(sharers: u16) -> u16 {
    share_of_cores_up_to(sharers, 4)
}

fn share_of_cores_up_to(sharers: u16, threads_max: usize) -> u16 {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    (cores / usize::from(sharers)).clamp(1, threads_max) as u16
}
