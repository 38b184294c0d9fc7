//! A real box behind real sockets.

mod card;
mod connections;
mod failing_disk;
mod files;
mod full_disk;
mod relays;
mod verbs;

use std::rc::Rc;

use fabric::wire::lease_address;
use fabric::{Flush, Host, Link, Pass, PoolFile, tcp};
use membox::{Config, Running};
use tempfile::TempDir;

/// A flush costs nothing on tmpfs. Cargo's directory is on a disk, where it syncs.
const IN_MEMORY: &str = "/dev/shm";
const ON_DISK: &str = env!("CARGO_TARGET_TMPDIR");

fn config(medium: &str) -> (TempDir, Config) {
    let directory = tempfile::tempdir_in(medium).unwrap();
    let file = directory.path().join("region");
    let listen = "127.0.0.1:0".parse().unwrap();
    let config = Config::new(file, 4 << 20, listen, PoolFile::generate(Vec::new()));
    (directory, Config { threads: 4, volatile: true, ..config })
}

/// A box, and a way to it that can be shared between threads.
fn start(config: &Config) -> (Running, Target) {
    let running = membox::start(config.clone()).unwrap();
    let target = Target { address: running.address().to_string(), pool: config.pool.clone() };
    (running, target)
}

struct Target {
    address: String,
    pool: PoolFile,
}

impl Target {
    fn host(&self) -> Rc<dyn Host> {
        tcp::host(&self.pool).unwrap()
    }

    async fn connect(&self) -> Link {
        self.host().connect(&self.address).await.unwrap()
    }

    async fn lease(&self, slot: u32) -> Link {
        let link = self.connect().await;
        let key = rand::random::<u64>() | 1;
        let old = link.read(lease_address(slot), 8, Flush::No).word().await.unwrap();
        assert_eq!(link.cas(lease_address(slot), old, key, Flush::No).word().await, Ok(old));
        link.present(Pass { slot, key });
        link
    }
}
