//! What the tests and the fault runs share. It uses no other crate of ours, so it cannot share a bug with one.
//!
//! - [`Process`] is the one way to start, signal and end a process. [`Pool`] is a whole pool of them.
//! - [`redis`] is the one Redis client.
//! - [`planted`] builds a copy of the tree with bugs in it.
//!
//! What the fault runs use returns errors, for a run that breaks off is still judged. The rest panics.

mod command;
mod cores;
mod edit;
mod load;
mod node;
pub mod planted;
mod pool;
mod ports;
mod process;
pub mod redis;
mod tools;

use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::time::{Duration, Instant};

use tempfile::TempDir;

pub use crate::command::{finish, ppool, ppool_path, refuses, succeeds};
pub use crate::load::Load;
pub use crate::node::{Node, start_up};
pub use crate::pool::Pool;
pub use crate::ports::{free_address, reserve_address};
pub use crate::process::{Process, is_running, signal};
pub use crate::redis::{Redis, Reply, Wire, key, value};
pub use crate::tools::{etcd_command, has_etcd, has_valkey, installed, valkey_command};
pub use cores::Cores;

/// Only so that a broken pool fails its test rather than hanging it.
pub const PATIENCE: Duration = Duration::from_secs(90);

/// Too much for a serving thread on any machine, so a script that has it goes to the slow lane.
pub const SLOWLY: &str = "local ballast = string.rep('x', 2e6) ";

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// A directory in memory, where a flush costs no disk write, if it has room for some pools.
pub fn roomy_tmpfs() -> Option<&'static Path> {
    let path = Path::new("/dev/shm");
    let space = rustix::fs::statvfs(path).ok()?;
    (space.f_bavail * space.f_frsize > 4 << 30).then_some(path)
}

/// A temporary directory: in memory if there is room, and else beside the `ppool` binary.
pub fn scratch() -> TempDir {
    let binary = ppool_path();
    let parent = roomy_tmpfs().or(binary.parent()).unwrap();
    tempfile::Builder::new().prefix("ppool-test-").tempdir_in(parent).unwrap()
}

/// A node's page of metrics, or `None` if nobody listens.
pub fn scrape(address: &str) -> Option<String> {
    let mut stream = TcpStream::connect(address).ok()?;
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").ok()?;
    let mut response = String::new();
    stream.read_to_string(&mut response).ok()?;
    Some(response.split_once("\r\n\r\n")?.1.into())
}

/// The sum of a metric's samples, or `None` if there is none or nobody listens.
pub fn metric(address: &str, name: &str) -> Option<f64> {
    let page = scrape(address)?;
    let samples = page.lines().filter(|line| line.split(['{', ' ']).next() == Some(name));
    samples.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).reduce(|sum, one| sum + one)
}
