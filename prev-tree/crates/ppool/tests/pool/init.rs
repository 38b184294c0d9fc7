//! Formatting boxes more than once.

use std::cell::Cell;
use std::fs;
use std::rc::Rc;
use std::task::Waker;

use fabric::{ConnectError, Host, Link, LocalFuture, PoolFile, Time, tcp};

use crate::common::*;

/// A machine that stands still before one of its connections, while something else happens.
struct Pausing {
    host: Rc<dyn Host>,
    connections_left: Cell<i32>,
    meanwhile: Box<dyn Fn()>,
}

impl Host for Pausing {
    fn now(&self) -> Time {
        self.host.now()
    }

    fn unix_us(&self) -> u64 {
        self.host.unix_us()
    }

    fn random(&self) -> u64 {
        self.host.random()
    }

    fn spawn(&self, task: LocalFuture<()>) {
        self.host.spawn(task);
    }

    fn wake_at(&self, time: Time, waker: Waker) {
        self.host.wake_at(time, waker);
    }

    fn connect(&self, address: &str) -> LocalFuture<Result<Link, ConnectError>> {
        if self.connections_left.replace(self.connections_left.get() - 1) == 0 {
            (self.meanwhile)();
        }
        self.host.connect(address)
    }
}

#[test]
fn the_slower_of_two_inits_leaves_the_pool_alone() {
    let mut pool = Pool::unstarted(scratch());
    let addresses = [free_address(), free_address(), free_address()];
    pool.run(&["init", "--write-only", &addresses[0], &addresses[1], &addresses[2]]);
    for (index, address) in addresses.iter().enumerate() {
        pool.spawn_box(&format!("box{index}"), address);
    }
    let (file, pool) = (PoolFile::load(pool.path("pool.toml").as_ref()).unwrap(), Rc::new(pool));
    let other = pool.clone();
    let meanwhile = Box::new(move || {
        other.run(&["init"]);
        other.run(&["put", "seat", "held"]);
    });
    let slower = tcp::block_on(async {
        // By then it has found each box empty, twice.
        let host = Pausing { host: tcp::host(&file).unwrap(), connections_left: 6.into(), meanwhile };
        mender::admin::init(Rc::new(host), &file.boxes, &[], None).await
    });
    assert_eq!(pool.run(&["get", "seat"]), "held");
    assert!(slower.unwrap_err().to_string().contains("already holds data"));
}

#[test]
fn a_mender_that_outlives_its_pool_mends_the_next() {
    let mut pool = Pool::start(&[]);
    pool.kill("box0");
    pool.revive("box0");
    pool.wait_until_healthy();
    pool.freeze("mender0");
    for name in ["box0", "box1", "box2", "witness0"] {
        pool.kill(name);
        fs::remove_file(pool.node(name).file.unwrap()).unwrap();
    }
    for name in ["box0", "box1", "box2", "witness0"] {
        pool.revive(name);
    }
    pool.run(&["init"]);
    pool.thaw("mender0");
    pool.kill("box0");
    pool.run(&["put", "seat", "held"]);
    pool.revive("box0");
    eventually("box0 has caught up", || pool.status()["healthy"] == true && pool.check()["lagging"] == 0);
    pool.kill("box1");
    assert_eq!(pool.run(&["get", "seat"]), "held");
}

#[test]
fn a_meta_that_outlives_its_pool_sweeps_a_box_that_joins_the_next() {
    let mut pool = Pool::start(&[]);
    // Each makes a map, so that those of the next pool stay behind.
    for cap in ["1G", "off"].repeat(10) {
        pool.run(&["pace", cap]);
    }
    pool.kill("mender0");
    for name in ["box0", "box1", "box2", "witness0"] {
        pool.kill(name);
        fs::remove_file(pool.node(name).file.unwrap()).unwrap();
    }
    let added = free_address();
    let mut file = PoolFile::load(pool.path("pool.toml").as_ref()).unwrap();
    file.boxes.push(fabric::BoxEntry { address: added.clone(), rack: "added".into() });
    file.save(pool.path("pool.toml").as_ref()).unwrap();
    pool.spawn_box("box3", &added);
    for name in ["box0", "box1", "box2", "witness0"] {
        pool.revive(name);
    }
    pool.run(&["init"]);
    let is_swept = |line: &str| line.starts_with("ppool_live_bytes") && line.contains(&added);
    let meta = pool.node("meta0").addr;
    eventually("the new box is swept", || scrape(&meta).is_some_and(|page| page.lines().any(is_swept)));
}

#[test]
fn a_gateway_that_outlives_its_pool_serves_the_next_and_no_watch_carries_over() {
    let mut pool = Pool::start(&["--gateway-threads", "2"]);
    let mut wire = testkit::Wire::connect(&pool.node("gateway0").addr);
    wire.expect("SET k former => +OK \n WATCH k => +OK");
    let nodes = ["mender0", "box0", "box1", "box2", "witness0"];
    nodes.iter().for_each(|name| pool.kill(name));
    nodes[1..].iter().for_each(|name| fs::remove_file(pool.node(name).file.unwrap()).unwrap());
    nodes[1..].iter().for_each(|name| pool.revive(name));
    pool.run(&["init"]);
    pool.revive("mender0");
    eventually("the gateway serves the new pool", || wire.call("GET k") == "$-1");
    eventually("it writes there", || wire.call("SET k new") == "+OK");
    wire.expect("MULTI => +OK \n SET k unguarded => +QUEUED \n EXEC => *-1 \n GET k => $3 new");
    eventually("it shows its card there", || wire.call("PUBLISH news 1") == ":0");
}

#[test]
fn init_leaves_the_certificates_of_another_pool_alone() {
    let pool = Pool::unstarted(scratch());
    let arguments = ["init", "--write-only", "--tls", "a:1", "b:1", "c:1"];
    pool.run(&arguments);
    let key = fs::read(pool.path("tls/key.pem")).unwrap();
    refuses(ppool(&arguments).args(["--pool", &pool.path("second.toml")]), "certificates of another pool");
    assert_eq!(fs::read(pool.path("tls/key.pem")).unwrap(), key);
    pool.run(&arguments);
}
