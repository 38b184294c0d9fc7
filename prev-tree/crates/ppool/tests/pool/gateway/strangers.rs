//! Peers that have given no password or secret cost the others nothing.

use std::io::{Read, Write};
use std::net::TcpListener;
use std::time::{Duration, Instant};

use testkit::redis::encode;
use testkit::{Pool, Wire, eventually, free_address, metric, refuses};

use super::{allow_many_files, port, spawn_gateway};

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
        // The gateway closes it once it has sent too much.
        let _ = stranger.send(&command[..command.len() - 4]);
        strangers.push(stranger);
    }
    for _ in 0..10 {
        log_in(&address).expect("GET big => $1048576 ...");
    }
    client.expect("GET big => $1048576 ...");
    assert_eq!(metric(&metrics, "ppool_gateway_evictions_total"), Some(0.0));
}

#[test]
fn no_command_of_a_stranger_reaches_a_thread_that_serves() {
    let mut pool = Pool::start(&["--gateways", "0"]);
    let metrics = free_address();
    let address = spawn_with_password(&mut pool, &["--metrics", &metrics]);
    let mut stranger = Wire::connect(&address);
    stranger.send(&"a\n".repeat(4096)).unwrap();
    assert!(stranger.reply().starts_with("-NOAUTH"));
    let mut rest = String::new();
    let _ = stranger.0.read_to_string(&mut rest);
    assert!(rest.lines().count() < 32, "a chatterer is closed");

    // The commands behind the password are not lost on the way to their thread.
    Wire::connect(&address).expect("GET k => -NOAUTH ... \n AUTH sesame => +OK \n ECHO hello => $5 hello");
    assert_eq!(metric(&metrics, "ppool_gateway_command_seconds_count"), Some(2.0));
}

#[test]
fn guesses_from_one_address_take_turns_and_are_logged() {
    let mut pool = Pool::start(&["--gateways", "0"]);
    let metrics = free_address();
    let address = spawn_with_password(&mut pool, &["--metrics", &metrics]);
    let began = Instant::now();
    let mut guessers = Vec::from_iter((0..20).map(|_| Wire::connect(&address)));
    guessers.iter_mut().for_each(|guesser| guesser.send(&"AUTH guess\r\n".repeat(5)).unwrap());
    for guesser in &mut guessers {
        (0..5).for_each(|_| assert!(guesser.reply().starts_with("-WRONGPASS")));
    }
    // A busy machine only makes this easier to meet.
    assert!(began.elapsed() >= Duration::from_millis(99 * 5));
    assert_eq!(metric(&metrics, "ppool_gateway_wrong_passwords_total"), Some(100.0));
    log_in(&address);
    let log = std::fs::read_to_string(pool.path(&format!("gateway-{}.log", port(&address)))).unwrap();
    assert!((1..10).contains(&log.matches("wrong password").count()), "{log}");
}

#[test]
fn strangers_take_no_seats_from_clients() {
    let mut pool = Pool::start(&["--gateways", "0"]);
    let address = spawn_with_password(&mut pool, &["--clients-max", "2", "--threads", "16"]);
    let mut first = log_in(&address);
    allow_many_files();
    let mut strangers = Vec::from_iter((0..1500).map(|_| Wire::connect(&address)));

    let mut second = log_in(&address);
    assert!(strangers[0].is_closed());
    first.expect("PING => +PONG");
    second.expect("PING => +PONG");
    Wire::connect(&address).expect("AUTH sesame => -ERR max number of clients reached");
}

#[test]
fn a_crowd_of_clients_that_are_slow_to_log_in_does_not_displace_itself() {
    let mut pool = Pool::start(&["--gateways", "0"]);
    let address = spawn_with_password(&mut pool, &[]);
    allow_many_files();
    let mut crowd = Vec::from_iter((0..1500).map(|_| Wire::connect(&address)));
    // They are accepted in order.
    log_in(&address);
    crowd.iter_mut().for_each(|wire| wire.send("AUTH sesame\r\n").unwrap());
    assert!(crowd.iter_mut().all(|wire| wire.reply() == "+OK"));
}

#[test]
fn a_client_that_has_left_frees_its_seat_while_its_command_still_runs() {
    let mut pool = Pool::start(&["--gateways", "0"]);
    // No command ends before the gateway has reached the pool.
    ["box0", "box1", "box2"].iter().for_each(|name| pool.kill(name));
    let address = spawn_with_password(&mut pool, &["--clients-max", "1", "--timeout-ms", "600000"]);
    log_in(&address).send("GET k\r\n").unwrap();
    eventually("the next is let in", || Wire::connect(&address).call("AUTH sesame") == "+OK");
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
