//! A pool of real processes that lasts for one run.

use std::io::{self, BufRead, BufReader, Write};
use std::net::{Ipv4Addr, TcpListener};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use membox::Medium;
use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::args::Args;
use crate::layout::{Cores, Layout, core_set};
use crate::needs::Needs;
use crate::nodes::{self, Node};
use crate::workload::Workload;

const SHARE_CORES_FLAG: &str = "--boxes-share-cores";
const TMPFS: &str = "/dev/shm";
/// Outgoing connections come from 127.0.0.1, so none can take the port of a gateway that is down.
const GATEWAY_HOST: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);

/// Waits for the end of its input, kills the process groups named in it, and removes the directory. Being a
/// process of its own, it also does so when the benchmark is killed.
const JANITOR: &str =
    r#"trap '' INT TERM HUP; for group in $(cat); do kill -s KILL -- "-$group"; done; rm -rf -- "$1""#;

pub struct Rig {
    pub dir: PathBuf,
    /// The binary that the nodes run.
    pub program: PathBuf,
    janitor: Arc<Mutex<Child>>,
    children: Vec<Child>,
    pub nodes: Vec<Node>,
    pub box_bytes: u64,
    layout: Layout,
    /// The system's numbers for the layout's cores.
    allowed: Vec<usize>,
    /// Whether nodes are going to die on purpose.
    is_quiet: bool,
    may_be_late: bool,
}

impl Rig {
    pub fn start(args: &Args, workload: &Workload, layout: &Layout, allowed: &[usize]) -> Result<Rig> {
        let options = &args.own;
        let parent = options.dir.clone().unwrap_or(if Path::new(TMPFS).is_dir() {
            TMPFS.into()
        } else {
            std::env::temp_dir()
        });
        std::fs::create_dir_all(&parent).with_context(|| format!("cannot make {}", parent.display()))?;
        let in_memory = Medium::in_directory(&parent)? == Medium::Memory;
        let space = rustix::fs::statvfs(&parent)?;
        let mut needs = Needs::of(workload, allowed.len());
        needs.keys *= options.index_factor;
        let gateway_threads = layout.gateways * layout.gateway_threads;
        let servers = args.client_threads.map_or(workload.servers, usize::from);
        let leases = if gateway_threads > 0 { gateway_threads } else { servers };
        let box_bytes = needs.box_bytes(options, leases, (space.f_bavail * space.f_frsize) as f64)?;

        let program = options.ppool.clone().map_or_else(std::env::current_exe, std::path::absolute)?;
        let dir = tempfile::Builder::new().prefix("ppool-bench-").tempdir_in(&parent)?;
        let mut rig = Rig {
            janitor: start_janitor(dir.path())?,
            dir: dir.keep(),
            program,
            children: Vec::new(),
            nodes: Vec::new(),
            box_bytes,
            layout: layout.clone(),
            allowed: allowed.to_vec(),
            is_quiet: args.ceiling || options.fault.is_some(),
            may_be_late: options.makes_a_box_late(),
        };
        let mut flags = vec![format!("--keys={}", needs.keys as u64)];
        flags.extend(options.tls.then(|| "--tls".into()));
        flags.extend(in_memory.then(|| "--populate".into()));
        rig.start_pool(&flags)?;

        let mut flags = options.gateway_flag.clone();
        flags.extend(args.cluster.then(|| "--cluster".into()));
        flags.extend(options.gateway_order.iter().map(|order| format!("--order={order}")));
        rig.start_gateways(&flags)?;
        Ok(rig)
    }

    /// Everything but the gateways, which `up` could pin only together with the boxes.
    fn start_pool(&mut self, flags: &[String]) -> Result<()> {
        let mut up = Command::new(&self.program);
        up.args(["up", "--no-restart", "--gateways=0", "--dir"]).arg(&self.dir).args(flags);
        up.args([
            format!("--boxes={}", self.layout.boxes),
            format!("--box-size={}", self.box_bytes),
            format!("--box-threads={}", self.layout.box_threads),
        ]);
        let own_cores = self.layout.cores.as_ref().filter(|_| self.layout.pins_boxes());
        up.args(own_cores.map(|cores| format!("--pin-from={}", cores.boxes.start)));
        if self.layout.cores.is_some() && own_cores.is_none() && self.has_flag("up", SHARE_CORES_FLAG)? {
            up.arg(SHARE_CORES_FLAG);
        }
        if let Some(cores) = &self.layout.cores
            && self.has_flag("up", "--mender-threads")?
        {
            up.arg(format!("--mender-threads={}", cores.spare.len()));
        }
        let up = self.spawn(up.stdout(Stdio::piped()))?;
        let (up_pid, mut output) = (up.id(), BufReader::new(up.stdout.take().expect("piped")));
        let ready = (&mut output).lines().map_while(Result::ok).any(|line| line.starts_with("ready"));
        ensure!(ready, "the pool did not start; the reason is above");
        std::thread::spawn(move || io::copy(&mut output, &mut io::sink()));
        self.nodes = nodes::load(&self.dir.join("nodes.json"))?;

        let Some(cores) = &self.layout.cores else { return Ok(()) };
        let keepers = ["witness", "meta", "mender"].into_iter().flat_map(|role| self.with_role(role));
        for pid in keepers.map(|node| node.pid).chain([up_pid]) {
            confine(pid, &core_set(&self.allowed[cores.spare.clone()]))?;
        }
        for (index, node) in self.with_role("box").enumerate() {
            self.place_box(index, node.pid)?;
        }
        Ok(())
    }

    /// An older release may not.
    fn has_flag(&self, command: &str, flag: &str) -> Result<bool> {
        let help = Command::new(&self.program).args([command, "--help"]).output();
        let help = help.with_context(|| format!("cannot run {}", self.program.display()))?;
        Ok(String::from_utf8_lossy(&help.stdout).contains(flag))
    }

    /// The three boxes that hold the same keys get different cores. A box with cores of its own pins itself.
    fn place_box(&self, index: usize, pid: u32) -> Result<()> {
        let Some(Cores { boxes, .. }) = self.layout.cores.as_ref().filter(|_| !self.layout.pins_boxes())
        else {
            return Ok(());
        };
        let place = place_by_triple(index, self.layout.boxes);
        let threads = place * self.layout.box_threads..(place + 1) * self.layout.box_threads;
        let cores = Vec::from_iter(threads.map(|thread| self.allowed[boxes.start + thread % boxes.len()]));
        confine(pid, &core_set(&cores))
    }

    fn start_gateways(&mut self, flags: &[String]) -> Result<()> {
        let Layout { gateways, gateway_threads, .. } = self.layout;
        let free_ports = (0..gateways).map(|_| TcpListener::bind((GATEWAY_HOST, 0)));
        let free_ports = free_ports.collect::<io::Result<Vec<_>>>()?;
        let addresses =
            free_ports.into_iter().map(|port| port.local_addr()).collect::<io::Result<Vec<_>>>()?;
        for (index, address) in addresses.iter().enumerate() {
            let mut argv = vec![
                self.program.display().to_string(),
                "gateway".into(),
                format!("--pool={}", self.pool_file().display()),
                format!("--listen={address}"),
                format!("--threads={gateway_threads}"),
            ];
            let first_core = self.layout.cores.as_ref().map(|it| it.gateways.start + index * gateway_threads);
            let pins = self.has_flag("gateway", "--pin-from")?;
            argv.extend(first_core.filter(|_| pins).map(|first| format!("--pin-from={first}")));
            argv.extend_from_slice(flags);
            let mut node = Node { role: "gateway".into(), pid: 0, argv, addr: Some(address.to_string()) };
            node.pid = self.start_node(&node)?;
            if let Some(first) = first_core.filter(|_| !pins) {
                confine(node.pid, &core_set(&self.allowed[first..first + gateway_threads]))?;
            }
            self.nodes.push(node);
        }
        Ok(())
    }

    fn spawn(&mut self, command: &mut Command) -> Result<&mut Child> {
        let mut janitor = self.janitor.lock().expect("not poisoned");
        command.env(fabric::tcp::POLL_REPORT_VARIABLE, &self.dir);
        command.envs(self.may_be_late.then_some((membox::LATENESS_VARIABLE, &self.dir)));
        if std::env::var_os("PPOOL_LOG").is_none() {
            command.env("PPOOL_LOG", if self.is_quiet { "error" } else { "warn" });
        }
        let child = command.process_group(0).stdin(Stdio::null()).spawn()?;
        writeln!(janitor.stdin.as_mut().expect("piped"), "{}", child.id())?;
        Ok(self.children.push_mut(child))
    }

    pub fn pool_file(&self) -> PathBuf {
        self.dir.join("pool.toml")
    }

    pub fn with_role(&self, role: &str) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    pub fn make_late(&self, node: &Node, lateness: Duration) -> Result<()> {
        Ok(std::fs::write(membox::lateness_file(&self.dir, node.pid), lateness.as_micros().to_string())?)
    }

    /// Starts the first node of its role again, and returns its pid.
    pub fn restart(&mut self, node: &Node) -> Result<u32> {
        let pid = self.start_node(node)?;
        if node.role == "box" {
            self.place_box(0, pid)?;
        }
        Ok(pid)
    }

    fn start_node(&mut self, node: &Node) -> Result<u32> {
        let (program, arguments) = node.argv.split_first().context("nodes.json has no argv")?;
        // A child inherits this thread's cores, and counts --pin-from among them.
        let own_cores = sched_getaffinity(None)?;
        sched_setaffinity(None, &core_set(&self.allowed))?;
        let child = self.spawn(Command::new(program).args(arguments).stdout(Stdio::null()));
        sched_setaffinity(None, &own_cores)?;
        Ok(child?.id())
    }

    /// Fails if a process that was started has ended.
    pub fn require_running(&mut self) -> Result<()> {
        for child in &mut self.children {
            ensure!(child.try_wait()?.is_none(), "a node of the pool has exited; the reason is above");
        }
        Ok(())
    }
}

/// Where a box comes if those of each triple are put side by side. `init` sorts the boxes by the names of their
/// racks, which `up` numbers, and makes each triple of one box from each third of that list.
fn place_by_triple(index: usize, boxes: usize) -> usize {
    let rank = (0..boxes).filter(|other| other.to_string() < index.to_string()).count();
    let third = boxes.div_ceil(3);
    rank % third * 3 + rank / third
}

fn start_janitor(dir: &Path) -> Result<Arc<Mutex<Child>>> {
    let mut janitor = Command::new("sh");
    janitor.args(["-c", JANITOR, "sh"]).arg(dir).process_group(0);
    let janitor = janitor.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
    let janitor = Arc::new(Mutex::new(janitor));
    let on_signal = janitor.clone();
    ctrlc::set_handler(move || {
        // The lock is held to the end, so that nothing is started afterwards.
        let mut janitor = on_signal.lock().expect("not poisoned");
        let _ = janitor.wait();
        std::process::exit(130);
    })?;
    Ok(janitor)
}

fn confine(pid: u32, cores: &CpuSet) -> Result<()> {
    for thread in std::fs::read_dir(format!("/proc/{pid}/task"))? {
        // A thread may have ended meanwhile.
        let _ = sched_setaffinity(Pid::from_raw(thread?.file_name().to_string_lossy().parse()?), cores);
    }
    Ok(())
}

pub fn signal(node: &Node, signal: Signal) -> Result<()> {
    let pid = Pid::from_raw(node.pid as i32).context("nodes.json has no pid")?;
    kill_process(pid, signal)
        .with_context(|| format!("cannot signal the {} with pid {}", node.role, node.pid))
}

impl Drop for Rig {
    fn drop(&mut self) {
        let _ = self.janitor.lock().expect("not poisoned").wait();
        self.children.iter_mut().for_each(|child| drop(child.wait()));
    }
}
