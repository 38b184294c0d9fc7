//! A pool of real processes, and ways to hurt it.

use std::collections::HashMap;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::{fs, thread};

use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;

use crate::command::{finish, ppool, succeeds};
use crate::node::{Node, start_up};
use crate::ports::keep_from_other_pools;
use crate::process::{Process, is_running, signal};
use crate::redis::Redis;
use crate::{eventually, scratch};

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
        let defaults =
            [("--port", "0"), ("--box-threads", "1"), ("--gateway-threads", "2"), ("--mender-threads", "2")];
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
        let up = start_up(&mut self.up_command(flags), &self.log("up"));
        self.up = Some(up.unwrap_or_else(|error| panic!("{error}")));
    }

    pub fn nodes(&self) -> Vec<Node> {
        Node::list(self.directory.path()).unwrap()
    }

    pub fn node(&self, name: &str) -> Node {
        self.nodes().into_iter().find(|node| node.name == name).expect("no such node")
    }

    pub fn pid(&self, name: &str) -> u32 {
        self.by_hand.get(name).map_or_else(|| self.node(name).pid, Process::pid)
    }

    /// Returns once the node is gone.
    pub fn kill(&self, name: &str) {
        let pid = self.pid(name);
        signal(pid, Signal::KILL);
        eventually("the node is gone", || !is_running(pid));
    }

    /// Returns once all its threads stand still.
    pub fn freeze(&self, name: &str) {
        signal(self.pid(name), Signal::STOP);
    }

    pub fn thaw(&self, name: &str) {
        signal(self.pid(name), Signal::CONT);
    }

    /// Starts a dead node again from its `argv`, and waits until it listens.
    pub fn revive(&mut self, name: &str) {
        let node = self.node(name);
        self.spawn_server(name, &mut node.command(), &node.addr);
    }

    /// Starts a node that `up` does not know of. It ends with the pool.
    pub fn spawn(&mut self, name: &str, command: &mut Command) {
        let process = Process::spawn_logged(command, &self.log(name)).unwrap();
        self.by_hand.insert(name.into(), process);
    }

    /// Like [`Pool::spawn`], and waits until it listens. `address` is from `up` or [`free_address`](crate::free_address).
    #[track_caller]
    pub fn spawn_server(&mut self, name: &str, command: &mut Command, address: &str) {
        // A killed node's socket outlives it if a child of the node, or of this program, has not yet run `exec`.
        eventually("nobody else listens there", || TcpStream::connect(address).is_err());
        self.spawn(name, command);
        let process = self.by_hand.get_mut(name).expect("it was just started");
        eventually(&format!("{name} listens"), || {
            assert_eq!(process.ended().unwrap(), None, "{name} ended before it listened; see its log");
            TcpStream::connect(address).is_ok()
        });
    }

    /// Starts one more box of 64 MiB, which is not yet in the map.
    pub fn spawn_box(&mut self, name: &str, address: &str) {
        self.spawn_box_behind(name, address, address);
    }

    /// The same for one that servers dial as `public`.
    pub fn spawn_box_behind(&mut self, name: &str, address: &str, public: &str) {
        let file = self.path(&format!("{name}.region"));
        let args =
            ["box", "--file", &file, "--size", "64M", "--threads", "1", "--listen", address, "--volatile"];
        self.spawn_server(name, self.command(&args).args(["--advertise", public]), address);
    }

    /// SIGKILL for every process, which to the boxes is a power loss. `up` takes its children with it.
    pub fn kill_everything(&mut self) {
        let nodes = self.nodes();
        self.up = None;
        nodes.iter().flat_map(Node::addresses).for_each(|address| keep_from_other_pools(address));
        self.by_hand.clear();
        for node in nodes {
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

    /// The replicas that exist must be in reach and without fault at once. Only those that are lacking are waited for.
    #[track_caller]
    pub fn assert_sound(&self) {
        let report = self.check();
        let faults = ["damaged", "refused", "disagreements", "unreachable_boxes"];
        let has_read_all = report["is_partial"] == false && !report["keys"].is_null();
        let has_leak = report["leaked_bytes"].as_u64().is_some_and(|bytes| bytes > 0);
        assert!(faults.iter().all(|&name| report[name] == 0) && has_read_all && !has_leak, "{report}");
        eventually("every key has three copies", || self.status()["is_whole"] == true);
        if report["sound"] == false {
            self.run(&["check"]);
        }
    }

    fn log(&self, name: &str) -> PathBuf {
        self.directory.path().join(format!("{name}.log"))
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
