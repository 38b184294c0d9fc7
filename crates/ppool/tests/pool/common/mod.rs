//! A pool of real processes, and ways to hurt it.

mod load;
mod redis;

use std::collections::HashMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::{Mutex, mpsc};
use std::time::{Duration, Instant};
use std::{fs, thread};

use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use serde::Deserialize;
use serde_json::Value;
use tempfile::TempDir;

pub use self::load::Load;
pub use self::redis::{Redis, Reply, key, value};

pub const PPOOL: &str = env!("CARGO_BIN_EXE_ppool");
/// Only so that a broken pool fails its test rather than hanging it.
pub const PATIENCE: Duration = Duration::from_secs(90);

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(50));
    }
}

/// In memory if there is room, where a flush costs no disk write.
pub fn scratch() -> TempDir {
    let roomy = rustix::fs::statvfs("/dev/shm").is_ok_and(|shm| shm.f_bavail * shm.f_frsize > 4 << 30);
    let parent = if roomy { "/dev/shm" } else { env!("CARGO_TARGET_TMPDIR") };
    tempfile::Builder::new().prefix("ppool-test-").tempdir_in(parent).unwrap()
}

/// Keeps other pools off a port until the tests end, in the way that `up` itself does.
fn claim(address: &str) -> bool {
    static CLAIMS: Mutex<Vec<UdpSocket>> = Mutex::new(Vec::new());
    UdpSocket::bind(address).map(|socket| CLAIMS.lock().unwrap().push(socket)).is_ok()
}

pub fn free_address() -> String {
    let candidates = std::iter::repeat_with(|| format!("127.0.0.1:{}", rand::random_range(10_000..32_000)));
    candidates.take(1000).find(|address| claim(address) && TcpListener::bind(address).is_ok()).unwrap()
}

pub fn ppool(args: &[&str]) -> Command {
    let mut command = Command::new(PPOOL);
    command.args(args).stdin(Stdio::null());
    command
}

#[track_caller]
pub fn succeeds(command: &mut Command) -> String {
    let Output { status, stdout, stderr } = finish(command);
    let (stdout, stderr) = (String::from_utf8_lossy(&stdout), String::from_utf8_lossy(&stderr));
    assert!(status.success(), "{command:?}: {status}\n{stdout}{stderr}");
    stdout.into()
}

/// The command must exit by itself with an error that contains `words`.
#[track_caller]
pub fn refuses(command: &mut Command, words: &str) {
    let Output { status, stderr, .. } = finish(command);
    let stderr = String::from_utf8_lossy(&stderr);
    assert!(status.code().is_some_and(|code| code != 0), "{command:?}: {status}\n{stderr}");
    assert!(stderr.contains(words), "{command:?} did not say {words:?}:\n{stderr}");
}

/// Like `Command::output`, with a limit on its time.
#[track_caller]
pub fn finish(command: &mut Command) -> Output {
    let child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let (pid, (sender, output)) = (child.id(), mpsc::channel());
    thread::spawn(move || sender.send(child.wait_with_output().unwrap()));
    let Ok(output) = output.recv_timeout(PATIENCE) else {
        signal(pid, Signal::KILL);
        panic!("{command:?} did not end");
    };
    output
}

pub fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// False also for a process that has ended and not yet been reaped.
pub fn is_running(pid: u32) -> bool {
    // The main thread can be a zombie while the others still hold the sockets and locks.
    let has_ended = |status: String| status.contains("State:\tZ") && status.contains("Threads:\t1\n");
    !fs::read_to_string(format!("/proc/{pid}/status")).map_or(true, has_ended)
}

/// The sum of a metric's samples, or `None` if there is none or nobody listens.
pub fn metric(address: &str, name: &str) -> Option<f64> {
    let mut stream = TcpStream::connect(address).ok()?;
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    stream.write_all(b"GET /metrics HTTP/1.1\r\n\r\n").ok()?;
    let mut page = String::new();
    stream.read_to_string(&mut page).ok()?;
    let samples = page.lines().filter(|line| line.split(['{', ' ']).next() == Some(name));
    samples.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).reduce(|sum, one| sum + one)
}

/// A child that is killed when dropped, with its process group if it leads one.
pub struct Process(pub Child);

impl Drop for Process {
    fn drop(&mut self) {
        if let Ok(None) = self.0.try_wait() {
            let _ = kill_process_group(Pid::from_child(&self.0), Signal::KILL);
        }
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

#[derive(Clone, Debug, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: String,
    pub pid: u32,
    pub argv: Vec<String>,
    pub addr: String,
    pub file: Option<PathBuf>,
}

/// Nodes are named as in `nodes.json`: `box0`, `meta0`, `mender0`, `gateway0` and so on.
pub struct Pool {
    pub up: Option<Process>,
    by_hand: HashMap<String, Process>,
    directory: TempDir,
}

impl Pool {
    /// A ready pool whose dead nodes stay dead. Its boxes have 64 MiB unless `flags` say otherwise.
    #[track_caller]
    pub fn start(flags: &[&str]) -> Pool {
        let mut pool = Pool::unstarted(scratch());
        pool.open(&[flags, &["--no-restart"]].concat());
        pool
    }

    pub fn unstarted(directory: TempDir) -> Pool {
        Pool { up: None, by_hand: HashMap::new(), directory }
    }

    pub fn path(&self, name: &str) -> String {
        self.directory.path().join(name).display().to_string()
    }

    pub fn up_command(&self, flags: &[&str]) -> Command {
        let mut command = ppool(&["up", "--dir", &self.path("")]);
        let is_new = !Path::new(&self.path("pool.toml")).exists();
        let defaults = [("--port", "0"), ("--box-threads", "1"), ("--gateway-threads", "1")];
        for (flag, default) in defaults.into_iter().chain(is_new.then_some(("--box-size", "64M"))) {
            if !flags.contains(&flag) {
                command.args([flag, default]);
            }
        }
        command.args(flags);
        command
    }

    /// Runs `up`, and waits for `ready`.
    #[track_caller]
    pub fn open(&mut self, flags: &[&str]) {
        let mut command = self.up_command(flags);
        let mut up = Process(command.stdout(Stdio::piped()).stderr(self.log("up")).spawn().unwrap());
        let (output, (sender, first_line)) = (up.0.stdout.take().unwrap(), mpsc::channel());
        thread::spawn(move || sender.send(BufReader::new(output).lines().next()));
        self.up = Some(up);
        let line = first_line.recv_timeout(PATIENCE);
        assert!(matches!(&line, Ok(Some(Ok(line))) if line.starts_with("ready")), "up printed {line:?}");
    }

    pub fn nodes(&self) -> Vec<Node> {
        serde_json::from_slice(&fs::read(self.path("nodes.json")).unwrap()).unwrap()
    }

    pub fn node(&self, name: &str) -> Node {
        self.nodes().into_iter().find(|node| node.name == name).expect("no such node")
    }

    pub fn pid(&self, name: &str) -> u32 {
        self.by_hand.get(name).map_or_else(|| self.node(name).pid, |process| process.0.id())
    }

    /// Returns once the node is gone.
    pub fn kill(&self, name: &str) {
        let pid = self.pid(name);
        signal(pid, Signal::KILL);
        eventually("the node is gone", || !is_running(pid));
    }

    pub fn freeze(&self, name: &str) {
        let pid = self.pid(name);
        signal(pid, Signal::STOP);
        let is_stopped =
            |thread: fs::DirEntry| fs::read_to_string(thread.path().join("stat")).unwrap().contains(") T ");
        eventually("it has stopped", || {
            fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten().all(is_stopped)
        });
    }

    pub fn thaw(&self, name: &str) {
        signal(self.pid(name), Signal::CONT);
    }

    /// Starts a dead node again from its `argv`, and waits until it listens.
    pub fn revive(&mut self, name: &str) {
        let Node { argv, addr, .. } = self.node(name);
        self.spawn(name, Command::new(&argv[0]).args(&argv[1..]));
        eventually("the node listens", || TcpStream::connect(&addr).is_ok());
    }

    /// Starts a node that `up` does not know of. It ends with the pool.
    pub fn spawn(&mut self, name: &str, command: &mut Command) {
        let child = command.stdout(self.log(name)).stderr(self.log(name)).spawn().unwrap();
        self.by_hand.insert(name.into(), Process(child));
    }

    /// Starts one more box of 64 MiB, which is not yet in the map.
    pub fn spawn_box(&mut self, name: &str, address: &str) {
        let file = self.path(&format!("{name}.region"));
        let args = ["box", "--file", &file, "--size", "64M", "--threads", "1", "--listen", address];
        self.spawn(name, &mut self.command(&args));
        eventually("the box listens", || TcpStream::connect(address).is_ok());
    }

    /// SIGKILL for every process, which to the boxes is a power loss. `up` takes its children with it.
    pub fn kill_everything(&mut self) {
        let nodes = self.nodes();
        self.up = None;
        self.by_hand.clear();
        for node in nodes {
            claim(&node.addr);
            eventually("the node is gone", || !is_running(node.pid));
        }
    }

    /// `ppool ARGS --pool FILE`.
    pub fn command(&self, args: &[&str]) -> Command {
        let mut command = ppool(args);
        command.args(["--pool", &self.path("pool.toml")]);
        command
    }

    #[track_caller]
    pub fn run(&self, args: &[&str]) -> String {
        succeeds(&mut self.command(args))
    }

    pub fn redis(&self) -> Redis {
        Redis::connect(&self.node("gateway0").addr)
    }

    pub fn status(&self) -> Value {
        serde_json::from_slice(&finish(&mut self.command(&["status", "--json"])).stdout).unwrap()
    }

    pub fn check(&self) -> Value {
        let Output { status, stdout, stderr } = finish(&mut self.command(&["check", "--json"]));
        let report: Value = serde_json::from_slice(&stdout)
            .unwrap_or_else(|_| panic!("{}", String::from_utf8_lossy(&stderr)));
        assert_eq!(report["sound"], status.success());
        report
    }

    #[track_caller]
    pub fn wait_until_healthy(&self) {
        eventually("the pool is healthy", || {
            let status = self.status();
            status["healthy"] == true && status["moves_left"] == 0
        });
    }

    #[track_caller]
    pub fn assert_sound(&self) {
        self.run(&["check"]);
    }

    fn log(&self, name: &str) -> fs::File {
        fs::File::options().create(true).append(true).open(self.path(&format!("{name}.log"))).unwrap()
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        if !thread::panicking() {
            return;
        }
        let files =
            ["", "logs"].into_iter().flat_map(|name| fs::read_dir(self.path(name))).flatten().flatten();
        for path in files.map(|file| file.path()).filter(|path| path.extension() == Some("log".as_ref())) {
            let log = fs::read_to_string(&path).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            println!("--- {}\n{}", path.display(), lines[lines.len().saturating_sub(12)..].join("\n"));
        }
    }
}
