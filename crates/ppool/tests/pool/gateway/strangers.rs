//! Connections that have not given the password cost the others nothing.

use testkit::redis::encode;
use testkit::{Pool, Wire, eventually, free_address, metric};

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
