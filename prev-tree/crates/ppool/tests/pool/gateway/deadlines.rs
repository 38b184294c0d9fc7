//! Every command is answered, and a write that is known to be overdue is not started.

use std::fs;
use std::thread;
use std::time::Duration;

use testkit::{Pool, Wire, eventually};

use super::spawn_gateway;
use super::transport::{Gateway, Transport, with_and_without_tls};

const BOXES: [&str; 3] = ["box0", "box1", "box2"];

#[test]
fn a_gateway_answers_before_it_has_reached_the_pool() {
    let mut pool = Pool::start(&["--gateways", "0"]);
    BOXES.iter().for_each(|name| pool.kill(name));
    let mut wire = Wire::connect(&spawn_gateway(&mut pool, &["--timeout-ms", "500"]));
    wire.expect("PING => +PONG \n INFO => $... \n HELLO 2 => *14 ...");
    for command in ["SET k late", "GET k", "MSET a 1 b 2", "WATCH k", "DBSIZE"] {
        wire.expect(&format!("{command} => -UNAVAILABLE ..."));
    }
    BOXES.iter().for_each(|name| pool.revive(name));
    eventually("the gateway serves", || wire.call("GET k") == "$-1");
}

#[test]
fn writes_behind_a_stalled_command_are_not_started_when_the_pool_comes_back() {
    const EARLY: usize = 50;
    const LATE: usize = 2000;
    let pool = Pool::start(&[]);
    let mut wire = Wire::connect(&pool.node("gateway0").addr);
    // Otherwise the limit on a slow pipeline may refuse them first, and would hide that they are not overdue.
    wire.ask_for_patience();
    wire.expect("SET k new => +OK");
    BOXES.iter().for_each(|name| pool.freeze(name));
    // There are more than the gateway reads at once, so some of them wait in the socket.
    let early = String::from_iter((0..EARLY).map(|index| format!("SET early{index} v\r\n")));
    let late = "SET k late\r\nMSET k late other late\r\n".repeat(LATE / 2);
    wire.send(&format!("{early}{late}PING\r\n")).unwrap();
    // Those that are tried may fail quickly or slowly. Together they get one timeout, and no more.
    let tried =
        (0..EARLY).position(|_| wire.reply().contains("held up")).expect("each gets a try, however late");
    BOXES.iter().for_each(|name| pool.thaw(name));
    for _ in tried + 1..EARLY + LATE {
        let reply = wire.reply();
        assert!(reply.starts_with("-UNAVAILABLE"), "{reply}");
    }
    assert_eq!(wire.reply(), "+PONG");
    eventually("the pool is back", || wire.call("GET k") == "$3 new");
    eventually("new writes are taken", || wire.call("SET k newer") == "+OK");
}

fn a_paused_gateway_does_not_start_the_writes_of_clients_that_have_left(transport: Transport) {
    let mut pool = Pool::start(&[]);
    let gateway = transport.spawn_gateway(&mut pool, &["--timeout-ms", "1000"]);
    let (mut patient, mut earlier, later) =
        (gateway.connect(), gateway.connect(), gateway.connect_when_frozen());
    eventually("the gateway serves", || earlier.call("GET k") == "$-1");

    pool.freeze(&gateway.name);
    let mut leavers = [earlier, later()];
    for wire in &mut leavers {
        wire.send("SET k late\r\n").unwrap();
        // To the gateway this is a close, but the test can still see when the command has had its turn.
        wire.0.get_mut().close_side();
    }
    patient.send("PING\r\n").unwrap();
    let mut elsewhere = Wire::connect(&pool.node("gateway0").addr);
    elsewhere.expect("SET k new => +OK");
    thread::sleep(Duration::from_millis(1500));
    pool.thaw(&gateway.name);

    assert!(leavers.iter_mut().all(|wire| wire.reply().starts_with("-UNAVAILABLE")));
    assert_eq!(patient.reply(), "+PONG");
    elsewhere.expect("GET k => $3 new");
}

/// Returns a gateway whose password is `sesame`, once it serves.
fn spawn_with_password(pool: &mut Pool, transport: Transport, timeout_ms: &str) -> Gateway {
    let file = pool.path("password");
    fs::write(&file, "sesame").unwrap();
    let gateway = transport.spawn_gateway(pool, &["--password-file", &file, "--timeout-ms", timeout_ms]);
    let mut wire = gateway.connect();
    wire.expect("AUTH sesame => +OK");
    eventually("the gateway serves", || wire.call("GET k") == "$-1");
    gateway
}

fn send_and_leave(wire: &mut Wire, commands: &str) {
    wire.send(commands).unwrap();
    wire.0.get_mut().close_side();
}

fn a_paused_gateway_does_not_start_a_write_that_came_with_the_password(transport: Transport) {
    let mut pool = Pool::start(&[]);
    let gateway = spawn_with_password(&mut pool, transport, "3000");
    let mut in_lobby = gateway.connect();
    in_lobby.expect("GET k => -NOAUTH ...");
    let [leaver, patient] = [(); 2].map(|()| gateway.connect_when_frozen());

    pool.freeze(&gateway.name);
    let mut leavers = [in_lobby, leaver()];
    leavers.iter_mut().for_each(|wire| send_and_leave(wire, "AUTH sesame\r\nSET k late\r\n"));
    let mut patient = patient();
    patient.send("AUTH sesame\r\nSET other 1\r\n").unwrap();
    thread::sleep(Duration::from_millis(3200));
    pool.thaw(&gateway.name);

    for wire in &mut leavers {
        assert_eq!(wire.reply(), "+OK");
        let reply = wire.reply();
        assert!(reply.contains("held up"), "a write started after its client had left: {reply}");
    }
    assert_eq!(patient.reply(), "+OK");
    // Its close may be on the way. So it is told that nothing has changed, and may send the write again.
    let reply = patient.reply();
    assert!(reply.contains("held up"), "a write started after its deadline: {reply}");
    eventually("the gateway serves", || patient.call("EXISTS k other") == ":0");
    assert!(!patient.call("SET other 1").contains("held up"), "a client that still waits is served");
}

fn a_write_that_is_held_up_in_the_lobby_is_not_started_once_its_client_has_left(transport: Transport) {
    let mut pool = Pool::start(&[]);
    let gateway = spawn_with_password(&mut pool, transport, "200");
    // Each wrong password puts off the next check by 5 ms or more, so these take over three quarters of the timeout.
    const WRONG: usize = 31;
    let mut wire = gateway.connect();
    send_and_leave(&mut wire, &("AUTH wrong\r\n".repeat(WRONG) + "AUTH sesame\r\nSET k late\r\n"));
    (0..WRONG).for_each(|_| assert!(wire.reply().starts_with("-WRONGPASS")));
    assert_eq!(wire.reply(), "+OK");
    let reply = wire.reply();
    assert!(reply.contains("held up"), "a write started after its client had left: {reply}");
}

with_and_without_tls!(
    a_paused_gateway_does_not_start_the_writes_of_clients_that_have_left,
    a_paused_gateway_does_not_start_a_write_that_came_with_the_password,
    a_write_that_is_held_up_in_the_lobby_is_not_started_once_its_client_has_left,
);
