//! A pool of real processes that lasts for one run.

use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::args::{Args, OwnPool};
use crate::nodes::{self, Node};
use crate::workload::{Phase, Workload};

const TMPFS: &str = "/dev/shm";
const MIB: f64 = (1 << 20) as f64;

/// Waits for the end of its input, kills the process groups named in it, and removes the directory. Being a
/// process of its own, it also does so when the benchmark is killed.
const JANITOR: &str =
    r#"trap '' INT TERM HUP; for group in $(cat); do kill -s KILL -- "-$group"; done; rm -rf -- "$1""#;

pub struct Rig {
    dir: PathBuf,
    janitor: Arc<Mutex<Child>>,
    children: Vec<Child>,
    pub nodes: Vec<Node>,
    pub box_bytes: u64,
    pub pinned: bool,
    /// The cores that no pinned thread has. Anything else would hold up a thread that cannot move away.
    pub spare: CpuSet,
}

impl Rig {
    pub fn start(args: &Args, workload: &Workload, cores: usize, pin_from: Option<usize>) -> Result<Rig> {
        let options = &args.own;
        let in_memory = options.dir.is_none() && Path::new(TMPFS).is_dir();
        let parent =
            options.dir.clone().unwrap_or(if in_memory { TMPFS.into() } else { std::env::temp_dir() });
        std::fs::create_dir_all(&parent).with_context(|| format!("cannot make {}", parent.display()))?;
        let space = rustix::fs::statvfs(&parent)?;
        let mut needs = Needs::of(workload, cores);
        needs.keys *= options.index_factor;
        let box_bytes =
            needs.box_bytes(options, workload.servers, (space.f_bavail * space.f_frsize) as f64)?;

        let dir = tempfile::Builder::new().prefix("ppool-bench-").tempdir_in(&parent)?;
        let mut janitor = Command::new("sh");
        janitor.args(["-c", JANITOR, "sh"]).arg(dir.path()).process_group(0);
        let janitor = janitor.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
        let janitor = Arc::new(Mutex::new(janitor));
        let on_signal = janitor.clone();
        ctrlc::set_handler(move || {
            // The lock is held to the end, so that nothing is started afterwards.
            let mut janitor = on_signal.lock().expect("not poisoned");
            let _ = janitor.wait();
            std::process::exit(130);
        })?;
        let mut rig = Rig {
            dir: dir.keep(),
            janitor,
            children: Vec::new(),
            nodes: Vec::new(),
            box_bytes,
            pinned: false,
            spare: sched_getaffinity(None)?,
        };

        // Half of the cores go to the servers, wherever they run. The boxes get most of what the load leaves.
        let box_cores = cores * 3 / if options.gateways > 0 { 16 } else { 8 };
        let box_threads = options.box_threads.unwrap_or((box_cores / usize::from(options.boxes)).max(1));
        let gateway_threads = options.gateway_threads.unwrap_or((cores / 2 / options.gateways.max(1)).max(1));
        let mut up = Command::new(std::env::current_exe()?);
        up.args(["up", "--no-restart", "--port=0", "--dir"]).arg(&rig.dir).stdout(Stdio::piped());
        up.args([
            format!("--boxes={}", options.boxes),
            format!("--box-size={box_bytes}"),
            format!("--box-threads={box_threads}"),
            format!("--gateways={}", options.gateways),
            format!("--gateway-threads={gateway_threads}"),
            format!("--keys={}", needs.keys as u64),
        ]);
        // Only if every thread can have a core, with one left for meta and the mender.
        let threads = box_threads * usize::from(options.boxes) + gateway_threads * options.gateways;
        let pin_from = pin_from.filter(|first| first + threads < cores);
        rig.pinned = pin_from.is_some();
        up.args(pin_from.map(|first| format!("--pin-from={first}")));
        up.args(options.tls.then_some("--tls")).args(in_memory.then_some("--populate"));
        up.args(options.gateway_order.iter().flat_map(|order| ["--gateway-order", order]));
        // The nodes that die do so on purpose.
        up.envs((args.ceiling || options.fault.is_some()).then_some(("PPOOL_LOG", "error")));
        let mut output = BufReader::new(rig.spawn(&mut up)?.stdout.take().expect("piped"));
        let ready = (&mut output).lines().map_while(Result::ok).any(|line| line.starts_with("ready"));
        ensure!(ready, "the pool did not start; the reason is above");
        std::thread::spawn(move || io::copy(&mut output, &mut io::sink()));
        rig.nodes = nodes::load(&rig.dir.join("nodes.json"))?;
        if let Some(first) = pin_from {
            let allowed = rig.spare;
            let taken = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).take(first + threads);
            taken.for_each(|core| rig.spare.unset(core));
            rig.with_role("meta")
                .chain(rig.with_role("mender"))
                .try_for_each(|node| confine(node, &rig.spare))?;
        }
        Ok(rig)
    }

    fn spawn(&mut self, command: &mut Command) -> Result<&mut Child> {
        let mut janitor = self.janitor.lock().expect("not poisoned");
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

    /// Starts a node again, and returns its pid.
    pub fn restart(&mut self, node: &Node) -> Result<u32> {
        let (program, arguments) = node.argv.split_first().context("nodes.json has no argv")?;
        Ok(self.spawn(Command::new(program).args(arguments).stdout(Stdio::null()))?.id())
    }
}

fn confine(node: &Node, cores: &CpuSet) -> Result<()> {
    for thread in std::fs::read_dir(format!("/proc/{}/task", node.pid))? {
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

/// What a workload asks of one replica of the whole pool, roughly.
struct Needs {
    keys: f64,
    /// Records that are reachable, at the most and at the end.
    peak_bytes: f64,
    end_bytes: f64,
    /// What is overwritten while a few sweeps run.
    garbage_bytes: f64,
}

impl Needs {
    const INDEX_BYTES_PER_KEY: f64 = 70.0;
    const GARBAGE_S: f64 = 4.0;

    fn of(workload: &Workload, cores: usize) -> Needs {
        let key_bytes = (workload.key_bytes.0 + workload.key_bytes.1) / 2;
        let record = |size: usize| match 80 + key_bytes + size {
            small @ ..=512 => small.next_multiple_of(64) as f64,
            large => large as f64 * 1.06,
        };
        let all = workload.keys as f64;
        let mut present = workload.preloaded().count() as f64;
        let mut mean_bytes = workload.phases[0].mean(record);
        let (mut inserted, mut inserted_bytes, mut counters) = (0.0, 0.0, 0.0);
        let mut needs =
            Needs { keys: 0.0, peak_bytes: present * mean_bytes, end_bytes: 0.0, garbage_bytes: 0.0 };
        for phase in &workload.phases {
            let (mix, bytes) = (&phase.mix, phase.mean(record));
            let rate = expected_rate(phase, workload.servers, cores);
            let count = |weight| rate * phase.seconds * mix.share(weight);
            let overwrites = count(mix.put + mix.cas);
            present = all.min(present + overwrites);
            mean_bytes += (bytes - mean_bytes) * (overwrites / present.max(1.0)).min(1.0);
            inserted += count(mix.insert);
            inserted_bytes += count(mix.insert) * bytes;
            counters = all.min(counters + count(mix.incr));
            needs.end_bytes = present * mean_bytes + inserted_bytes + counters * record(8);
            needs.peak_bytes = needs.peak_bytes.max(needs.end_bytes);
            let written =
                rate * (1.0 - mix.share(mix.get)) * bytes * Needs::GARBAGE_S.min(2.0 * phase.seconds);
            needs.garbage_bytes = needs.garbage_bytes.max(written);
        }
        // Few counters of a skewed workload are ever used, and a fuller index is only slower.
        Needs { keys: (present + inserted).max(counters).max(1024.0), ..needs }
    }

    fn box_bytes(&self, options: &OwnPool, servers: usize, available_bytes: f64) -> Result<u64> {
        let boxes = f64::from(options.boxes);
        let share = 3.0 / boxes;
        let index = self.keys * Needs::INDEX_BYTES_PER_KEY * share * if boxes > 3.0 { 2.0 } else { 1.0 };
        // Each server holds up to four segments of 128 KiB, or of a 16,384th of a larger box.
        let with_held = |bytes: f64| {
            (bytes + servers as f64 * MIB / 2.0).max(bytes / (1.0 - servers as f64 / 4096.0).max(0.5))
        };
        let bytes = match (options.box_size, options.fill) {
            (Some(bytes), _) => bytes as f64,
            (None, Some(fill)) => {
                ensure!((0.01..=1.0).contains(&fill), "--fill must be from 0.01 to 1");
                (index + self.end_bytes * share / fill).max(16.0 * MIB)
            }
            (None, None) => {
                let least = with_held(index + self.peak_bytes * share * 1.25 + 32.0 * MIB);
                // A box may keep a second copy of its region in memory, so leave room for that.
                let roomy = least + self.garbage_bytes.max(self.peak_bytes / 4.0) * share;
                roomy.min(available_bytes * 0.4 / boxes).max(least)
            }
        };
        let (needed, available) = (bytes * boxes / MIB, available_bytes / MIB);
        ensure!(
            needed <= available,
            "the pool needs {needed:.0} MiB and only {available:.0} are free; lower --keys or give another --dir"
        );
        Ok((bytes / MIB).ceil() as u64 * MIB as u64)
    }
}

/// A generous guess at the operations a second that a phase will do.
fn expected_rate(phase: &Phase, servers: usize, cores: usize) -> f64 {
    let offered = if phase.rate > 0.0 { phase.rate } else { (servers * phase.depth) as f64 * 10_000.0 };
    let cost_us =
        6.0 + (1.0 - phase.mix.share(phase.mix.get)) * (8.0 + phase.mean(|size| size as f64) / 200.0);
    offered.min(cores as f64 * 1e6 / cost_us)
}
