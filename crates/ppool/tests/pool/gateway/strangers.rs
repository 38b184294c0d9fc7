//! Peers that have given no password or secret cost the others nothing.

use std::io::Write;
use std::net::TcpListener;

use testkit::redis::encode;
use testkit::{Pool, Wire, eventually, free_address, metric, refuses};

use super::spawn_gateway;

fn spawn_with_password(pool: &mut Pool, flags: &[&str]) -> String {
    let file = pool.path("password");
    std::fs::write(&file, "sesame").unwrap();
    spawn_gateway(pool, &[&["--password-file", &file], flags].concat())
}

fn log_in(address: &str) -> Wire {
    let mut wire = Wire::connect(address);
    wire.expect("AUTH sesame => +OK");
    wire
}

#[test]
fn strangers_take_no_memory_from_clients() {
    let mut pool = Pool::start(&["--gateways", "0"]);
    let metrics = free_address();
    let address = spawn_with_password(&mut pool, &["--memory-mib", "16", "--metrics", &metrics]);
    let mut client = log_in(&address);
    eventually("the gateway serves", || client.call("SETRANGE big 1048575 v") == ":1048576");

    let word = "w".repeat(16 << 10);
    let command = encode(&[word.as_str(); 10]);
    let mut strangers = Vec::new();
    for _ in 0..200 {
        let mut stranger = Wire::connect(&address);
        stranger.send(&command[..command.len() - 4]).unwrap();
        strangers.push(stranger);
    }
    for _ in 0..10 {
        log_in(&address).expect("GET big => $1048576 ...");
    }
    client.expect("GET big => $1048576 ...");
    assert_eq!(metric(&metrics, "ppool_gateway_evictions_total"), Some(0.0));
}

#[test]
fn strangers_take_no_seats_from_clients() {
    let mut pool = Pool::start(&["--gateways", "0"]);
    // Each of these threads keeps 64 strangers.
    let address = spawn_with_password(&mut pool, &["--clients-max", "2", "--threads", "16"]);
    let mut first = log_in(&address);
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile);
    let raised = rustix::process::Rlimit { current: limit.maximum, ..limit };
    rustix::process::setrlimit(rustix::process::Resource::Nofile, raised).unwrap();
    let mut strangers = Vec::from_iter((0..1500).map(|_| Wire::connect(&address)));

    let mut second = log_in(&address);
    assert!(strangers[0].is_closed());
    first.expect("PING => +PONG");
    second.expect("PING => +PONG");
    Wire::connect(&address).expect("AUTH sesame => -ERR max number of clients reached");
}

#[test]
fn a_stranger_on_a_dead_boxs_port_does_not_end_a_gateway_that_waits_for_the_pool() {
    let mut pool = Pool::start(&["--gateways", "0"]);
    // Only the gateway is left to dial.
    pool.nodes().iter().for_each(|node| pool.kill(&node.name));
    let stranger = TcpListener::bind(&pool.node("box0").addr).unwrap();
    stranger.set_nonblocking(true).unwrap();
    let address = spawn_gateway(&mut pool, &["--timeout-ms", "500"]);

    let mut answered = Vec::new();
    eventually("the gateway has been turned away, and has dialled again", || {
        if let Ok((mut socket, _)) = stranger.accept() {
            let _ = socket.write_all(&[b'x'; 100]);
            answered.push(socket);
        }
        answered.len() >= 5
    });
    drop((stranger, answered));
    pool.nodes().iter().for_each(|node| pool.revive(&node.name));
    let mut wire = Wire::connect(&address);
    eventually("the gateway serves", || wire.call("SET k v") == "+OK");
}

#[test]
fn a_gateway_ends_if_every_box_turns_it_away() {
    let pool = Pool::start(&["--gateways", "0"]);
    let path = pool.path("pool.toml");
    let mut file = fabric::PoolFile::load(path.as_ref()).unwrap();
    file.secret = fabric::Secret::generate();
    std::fs::remove_file(&path).unwrap();
    file.save(path.as_ref()).unwrap();
    refuses(&mut pool.command(&["gateway", "--listen", &free_address()]), "another secret");
}
