//! Pools on RDMA and on persistent memory, and boxes that doubt their medium.
//!
//! `scripts/test-rdma` runs the tests that are ignored here. It names the card in `PPOOL_RDMA`, which makes every pool of
//! every other test use RDMA too, and runs those in `on_rdma.txt`.

use std::path::Path;
use std::process::Command;
use std::{env, fs};

use fabric::rdma::CARD_VARIABLE;
use testkit::{Pool, Redis, eventually, finish, free_address, metric, ppool, refuses, scratch};

const BOXES: [&str; 3] = ["box0", "box1", "box2"];

fn box_command(pool: &Pool, file: &str, address: &str) -> Command {
    let mut command = pool.command(&["box", "--file", file, "--size", "16M", "--listen", address]);
    command.env_remove(CARD_VARIABLE);
    command
}

fn assert_logged(log: &str, words: &str) {
    eventually(&format!("{log} says {words}"), || {
        fs::read_to_string(log).is_ok_and(|text| text.contains(words))
    });
}

/// So that renaming one does not show only once a guest has booted.
#[test]
fn the_tests_that_also_run_on_rdma_exist() {
    let listed = testkit::succeeds(Command::new(env::current_exe().unwrap()).arg("--list"));
    for name in include_str!("on_rdma.txt").lines() {
        assert!(listed.contains(&format!("{name}: test")), "on_rdma.txt names {name}, which is gone");
    }
}

#[test]
fn a_box_on_tmpfs_starts_only_as_a_stand_in_and_up_asks_for_one() {
    let mut pool = Pool::unstarted(tempfile::tempdir_in("/dev/shm").unwrap());
    pool.run(&["init", "--write-only", "a:1", "b:1", "c:1"]);
    let file = pool.path("region");
    refuses(&mut box_command(&pool, &file, "127.0.0.1:0"), "ask for a stand-in with --volatile");
    refuses(box_command(&pool, &file, "127.0.0.1:0").args(["--vouch", "eadr"]), "a power loss wipes");
    assert!(!Path::new(&file).exists());
    pool.spawn("box", box_command(&pool, &file, "127.0.0.1:0").arg("--volatile"));
    assert_logged(&pool.path("box.log"), "flush=none");

    let mut pool = Pool::unstarted(tempfile::tempdir_in("/dev/shm").unwrap());
    pool.open(&["--box-size", "16M", "--gateways", "0"]);
    assert_logged(&pool.path("up.log"), "volatile stand-ins");
    // The pool file says so too, for boxes that are added by hand.
    pool.spawn("spare", &mut box_command(&pool, &pool.path("spare.region"), "127.0.0.1:0"));
    assert_logged(&pool.path("spare.log"), "flush=none");
}

#[test]
fn without_the_feature_or_the_card_rdma_is_refused_and_nothing_is_left_behind() {
    let words = if cfg!(feature = "rdma") { "has no RDMA card" } else { "--features rdma" };
    let pool = Pool::unstarted(scratch());
    refuses(&mut ppool(&["up", "--rdma", "missing0", "--dir", &pool.path("pool")]), words);
    pool.run(&["init", "--write-only", "a:1", "b:1", "c:1"]);
    refuses(box_command(&pool, &pool.path("region"), "127.0.0.1:0").args(["--rdma", "missing0"]), words);
    refuses(&mut ppool(&["up", "--rdma", "missing0", "--tls", "--dir", &pool.path("pool")]), "encrypted");
    assert!(!Path::new(&pool.path("pool")).exists() && !Path::new(&pool.path("region")).exists());
}

/// More is written than a box holds, so meta collects meanwhile too.
#[test]
#[ignore = "needs a card"]
fn gets_and_puts_go_on_while_every_box_is_stopped() {
    let pool = Pool::start(&["--box-size", "16M", "--gateway-threads", "1"]);
    let mut redis = pool.redis();
    redis.write(0..50, 0, 100);
    // Only an agent can revoke a server. So those that `up` used must be gone, or no sweep could end.
    wait_for_a_sweep(&pool);
    BOXES.iter().for_each(|name| pool.freeze(name));
    redis.verify(0..50, 0, 100);
    redis.write(0..50, 1, 100);
    redis.verify(0..50, 1, 100);
    for round in 0..20 {
        redis.write_through(&["OOM"], 100..116, round, 60_000);
    }
    redis.verify(100..116, 19, 60_000);
    BOXES.iter().for_each(|name| pool.thaw(name));
    pool.assert_sound();
}

/// `check` asks for sweeps, and waits for them.
fn wait_for_a_sweep(pool: &Pool) {
    eventually("the pool is sound", || pool.check()["sound"] == true);
}

#[test]
#[ignore = "needs a card"]
fn a_frozen_server_is_revoked_and_harms_nothing_when_it_wakes() {
    let pool = Pool::start(&["--box-size", "16M", "--gateways", "2", "--gateway-threads", "1"]);
    let (sleeper, mut other) = (pool.node("gateway0"), Redis::connect(&pool.node("gateway1").addr));
    let metrics = sleeper.flag("--metrics").unwrap();
    pool.redis().write(0..16, 0, 60_000);
    std::thread::scope(|scope| {
        // Its calls may end in any way, and touch keys of their own.
        let writes = scope.spawn(|| pool.redis().try_write(100..164, 0, 60_000));
        eventually("it is in mid-write", || !other.call(&["GET", "key:100"]).eq(&testkit::Reply::Nil));
        pool.freeze("gateway0");
        // The space that it holds is used again, which only a revocation allows.
        for round in 1..20 {
            other.write_through(&["OOM"], 0..16, round, 60_000);
        }
        pool.thaw("gateway0");
        writes.join().unwrap();
    });
    eventually("it has lost its leases", || metric(metrics, "ppool_server_leases_lost_total") >= Some(3.0));
    other.verify(0..16, 19, 60_000);
    eventually("it serves again", || pool.redis().try_write(200..201, 0, 100)[0].is_ok());
    pool.redis().verify(0..16, 19, 60_000);
    wait_for_a_sweep(&pool);
}

/// Two pools that outlive their test: one on three DAX devices, and one in a directory of a DAX file system.
struct Persistent {
    pool: Pool,
    devices: Vec<String>,
    directory: String,
}

impl Persistent {
    fn new() -> Persistent {
        let devices = env::var("PPOOL_TEST_DAX_DEVICES").unwrap().split(',').map(String::from).collect();
        Persistent {
            pool: Pool::unstarted(scratch()),
            devices,
            directory: env::var("PPOOL_TEST_DAX_DIRECTORY").unwrap(),
        }
    }

    fn kept(&self, name: &str) -> String {
        format!("{}/{name}", self.directory)
    }

    /// Starts a box on each file with its flags, and checks how it says that it is flushed.
    fn start_boxes(&mut self, boxes: [(&str, &str, &str); 3]) {
        let addresses = fabric::PoolFile::load(self.pool.path("pool.toml").as_ref()).unwrap().addresses();
        for ((name, address), (file, flags, flush)) in BOXES.iter().zip(addresses).zip(boxes) {
            let mut command = box_command(&self.pool, file, &address);
            self.pool.spawn(name, command.args(flags.split_whitespace()));
            assert_logged(&self.pool.path(&format!("{name}.log")), &format!("flush={flush}"));
        }
    }

    /// Starts the other nodes.
    fn serve(&mut self) -> Redis {
        let address = free_address();
        for node in [&["meta"][..], &["mender"], &["gateway", "--threads", "1", "--listen", &address]] {
            self.pool.spawn(node[0], &mut self.pool.command(node));
        }
        eventually("the pool serves", || {
            finish(&mut self.pool.command(&["put", "probe", "1"])).status.success()
        });
        self.pool.wait_until_healthy();
        eventually("the gateway listens", || std::net::TcpStream::connect(&address).is_ok());
        Redis::connect(&address)
    }

    fn create(&mut self, name: &str, boxes: [(&str, &str, &str); 3]) {
        let addresses = [free_address(), free_address(), free_address()];
        self.pool.run(&["init", "--write-only", &addresses[0], &addresses[1], &addresses[2]]);
        fs::copy(self.pool.path("pool.toml"), self.kept(name)).unwrap();
        rustix::fs::sync();
        self.start_boxes(boxes);
        self.pool.run(&["init"]);
        let mut redis = self.serve();
        redis.write_through(&["UNAVAILABLE"], 0..200, 1, 1000);
        redis.write(0..100, 2, 3000);
    }

    fn assert_intact(&mut self, boxes: [(&str, &str, &str); 3]) {
        self.start_boxes(boxes);
        let mut redis = self.serve();
        redis.write_through(&["UNAVAILABLE"], 200..220, 3, 100);
        redis.verify(0..100, 2, 3000);
        redis.verify(100..200, 1, 1000);
        wait_for_a_sweep(&self.pool);
    }

    fn reopen(name: &str) -> Persistent {
        let persistent = Persistent::new();
        fs::copy(persistent.kept(name), persistent.pool.path("pool.toml")).unwrap();
        persistent
    }
}

#[test]
#[ignore = "needs a card, and persistent memory with ADR"]
fn before_a_reboot_pools_are_written_to_persistent_memory() {
    let mut on_devices = Persistent::new();
    let devices = on_devices.devices.clone();
    let rdma = format!("--rdma {}", env::var(CARD_VARIABLE).unwrap());
    let read_back = format!("{rdma} --vouch adr-no-ddio");
    on_devices.create(
        "devices.toml",
        [
            (&devices[0], &rdma, "flush-verb"),
            (&devices[1], &read_back, "read-back"),
            (&devices[2], "", "write-back"),
        ],
    );
    drop(on_devices);

    let mut on_files = Persistent::new();
    let files = BOXES.map(|name| on_files.kept(name));
    on_files.create("files.toml", files.each_ref().map(|file| (file.as_str(), "", "write-back")));
    let mut on_a_card = box_command(&on_files.pool, &on_files.kept("other"), "127.0.0.1:0");
    refuses(on_a_card.args(rdma.split(' ')), "an RDMA card cannot write to");
    refuses(&mut box_command(&on_files.pool, &devices[0], "127.0.0.1:0"), "daxio --zero");
}

/// Each device is now reached in another way than it was written.
#[test]
#[ignore = "needs the test before, and then a reboot"]
fn after_a_reboot_those_pools_have_all_their_keys() {
    let mut on_devices = Persistent::reopen("devices.toml");
    let devices = on_devices.devices.clone();
    let rdma = |vouch| format!("--rdma {} --vouch {vouch}", env::var(CARD_VARIABLE).unwrap());
    on_devices.assert_intact([
        (&devices[0], "--vouch adr", "write-back"),
        (&devices[1], &rdma("eadr"), "persistent-caches"),
        (&devices[2], &rdma("adr"), "flush-verb"),
    ]);
    drop(on_devices);

    let mut on_files = Persistent::reopen("files.toml");
    let files = BOXES.map(|name| on_files.kept(name));
    on_files.assert_intact(files.each_ref().map(|file| (file.as_str(), "--vouch adr", "write-back")));
}

#[test]
#[ignore = "needs persistent memory of which the firmware says nothing"]
fn a_box_does_not_guess_what_survives_a_power_loss() {
    let persistent = Persistent::new();
    persistent.pool.run(&["init", "--write-only", "a:1", "b:1", "c:1"]);
    for file in [&persistent.devices[0], &persistent.kept("unknown")] {
        refuses(&mut box_command(&persistent.pool, file, "127.0.0.1:0"), "--vouch adr");
    }
}
