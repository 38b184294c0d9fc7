//! Gateways that share the keys out by Redis Cluster's protocol, and the cluster clients of other projects.

use std::collections::BTreeSet;
use std::process::Command;
use std::thread;

use super::clients::SCRIPTS;
use super::{Wire, installed, port, spawn_gateway};
use crate::common::{Pool, eventually, succeeds};

/// In hash slots 866, 7365 and 12182: one for each of three equal gateways.
const KEYS: [&str; 3] = ["hello", "c", "foo"];

fn start() -> (Pool, Vec<String>) {
    start_with(&[])
}

fn start_with(flags: &[&str]) -> (Pool, Vec<String>) {
    let pool = Pool::start(&[&["--cluster", "--gateways", "3", "--gateway-threads", "4"], flags].concat());
    let mut addresses: Vec<_> = (0..3).map(|index| pool.node(&format!("gateway{index}")).addr).collect();
    addresses.sort_by_key(|address| port(address).parse::<u16>().unwrap());
    (pool, addresses)
}

/// The gateways that the one at `address` lists with some hash slots.
fn serving(address: &str) -> BTreeSet<String> {
    let slots = Wire::connect(address).call("CLUSTER SLOTS");
    let ports = slots.split(" 127.0.0.1 :").skip(1).filter_map(|rest| rest.split(' ').next());
    ports.map(|port| format!("127.0.0.1:{port}")).collect()
}

#[test]
fn a_client_is_sent_to_the_home_of_its_key() {
    let (_pool, addresses) = start();
    let mut first = Wire::connect(&addresses[0]);
    let moved = format!("-MOVED 12182 {}", addresses[2]);
    eventually("the gateways agree", || first.call("GET foo") == moved);
    assert_eq!(first.call("SET foo 1"), moved);
    for (address, key) in addresses.iter().zip(KEYS) {
        assert_eq!(Wire::connect(address).call(&format!("INCR {key}")), ":1");
    }

    // Any gateway can serve any key, so it does for a command that spans hash slots, and after READONLY.
    assert_eq!(first.call("EXISTS hello c foo"), ":3");
    assert_eq!(first.call("READONLY"), "+OK");
    assert_eq!(first.call("STRLEN foo"), ":1");
    assert_eq!(first.call("INCR foo"), moved);
}

/// Three gateways that know each other, with one key at home in each.
fn start_with_keys(flags: &[&str]) -> (Pool, Vec<String>) {
    let (pool, addresses) = start_with(flags);
    eventually("each gateway lists all", || addresses.iter().all(|address| serving(address).len() == 3));
    assert_eq!(Wire::connect(&addresses[0]).call("MSET hello 1 c 1 foo 1"), "+OK");
    (pool, addresses)
}

#[test]
fn each_gateway_lists_and_counts_the_keys_of_its_hash_slots() {
    let (_pool, addresses) = start_with_keys(&[]);
    for (address, key) in addresses.iter().zip(KEYS) {
        let mut wire = Wire::connect(address);
        assert_eq!(wire.call("KEYS *"), format!("*1 ${} {key}", key.len()));
        assert_eq!(wire.call("DBSIZE"), ":1");
        eventually("INFO has counted", || wire.call("INFO keyspace").contains("db0:keys=1,expires=0"));
    }
}

#[test]
fn a_gateway_outside_the_cluster_lists_all_keys_and_any_gateway_flushes_all() {
    let (mut pool, addresses) = start_with_keys(&["--allow-flush"]);
    let mut plain = Wire::connect(&spawn_gateway(&mut pool, &[]));
    eventually("it has reached the pool", || plain.call("DBSIZE") == ":3");
    assert_eq!(Wire::connect(&addresses[1]).call("FLUSHALL"), "+OK");
    assert_eq!(plain.call("DBSIZE"), ":0");
}

#[test]
fn gateways_come_and_go() {
    let (mut pool, addresses) = start();
    let mut expected: BTreeSet<_> = addresses.iter().cloned().collect();
    let all_list = |expected: &BTreeSet<String>| {
        eventually("all list the same gateways", || {
            expected.iter().all(|address| serving(address) == *expected)
        });
    };
    expected.insert(spawn_gateway(&mut pool, &["--cluster"]));
    all_list(&expected);

    // The first box is one of those on which gateways meet.
    pool.kill("box0");
    pool.kill("gateway1");
    expected.remove(&pool.node("gateway1").addr);
    all_list(&expected);

    pool.revive("gateway1");
    expected.insert(pool.node("gateway1").addr);
    all_list(&expected);
}

#[test]
fn a_gateway_that_is_in_no_cluster_says_so() {
    let pool = Pool::start(&[]);
    let mut wire = Wire::connect(&pool.node("gateway0").addr);
    assert_eq!(wire.call("CLUSTER SLOTS"), "-ERR This instance has cluster support disabled");
}

#[test]
fn redis_cli_and_redis_benchmark() {
    let Some(_) = installed("redis-tools", &["redis-benchmark", "--version"]) else { return };
    let (_pool, addresses) = start();
    let shell = |line: &str| succeeds(Command::new("sh").args(["-c", line]).env("PORT", port(&addresses[0])));
    assert_eq!(shell("redis-cli -c -p $PORT set foo mine; redis-cli -c -p $PORT get foo"), "OK\nmine\n");
    let report = shell("redis-benchmark --cluster -p $PORT -c 12 -n 3000 -q -t set,get,incr 2>&1");
    assert!(report.contains("Cluster has 3 master nodes"), "{report}");
    assert_eq!(report.matches("requests per second").count(), 3, "{report}");
}

/// The script counts on many keys until it finds the key `stop`, and checks every counter.
fn counts_while_a_gateway_dies(client: &str, probe: &[&str], script: &str) {
    let Some(_) = installed(client, probe) else { return };
    let (pool, _) = start();
    let address = pool.node("gateway0").addr;
    let mut wire = Wire::connect(&address);
    assert_eq!(wire.call("READONLY"), "+OK");
    thread::scope(|scope| {
        let arguments = [&format!("{SCRIPTS}/{script}"), port(&address)].map(str::to_owned);
        let run = scope.spawn(move || succeeds(Command::new(probe[0]).args(arguments)));
        let mut await_more_rounds = || {
            let before = wire.call("GET rounds");
            eventually("the client goes on", || wire.call("GET rounds") != before || run.is_finished());
        };
        await_more_rounds();
        pool.kill("gateway1");
        (0..3).for_each(|_| await_more_rounds());
        assert_eq!(wire.call("MSET stop 1 elsewhere 1"), "+OK");
        assert_eq!(run.join().unwrap(), "done\n");
    });
}

#[test]
fn redis_py() {
    counts_while_a_gateway_dies("redis-py", &["python3", "-c", "import redis"], "redis_py_cluster.py");
}

#[test]
fn ioredis() {
    counts_while_a_gateway_dies("ioredis", &["node", "-e", "require('ioredis')"], "ioredis_cluster.js");
}
