//! No write leaves for a client that has waited and closed, however short the wait was.

use std::thread;
use std::time::Duration;

use testkit::{Pool, Wire, eventually};

use super::transport::{Transport, with_and_without_tls};

const BOXES: [&str; 3] = ["box0", "box1", "box2"];
/// Long enough that a gateway notices that it was stalled.
const CLIENT_TIMEOUT: Duration = Duration::from_millis(400);
const SLOW_SCRIPT: &str = "EVAL 'for i = 1, 3e6 do end redis.call(\"SET\", KEYS[1], 1)' 1 k#";
/// Each `#` is the number of the client.
const WRITES: [&str; 7] = [
    "SET k# 1",
    "INCR k#",
    "DEL k#",
    "MSET k# 1 other# 1",
    "MULTI\r\nSET k# 1\r\nEXEC",
    SLOW_SCRIPT,
    "FLUSHALL",
];

/// Each returns the connection if its socket stays open.
const WAYS_TO_LEAVE: [fn(Wire) -> Option<Wire>; 5] = [
    |_| None,
    |mut wire| {
        wire.0.get_mut().close_side();
        None
    },
    // As Jedis does.
    |wire| {
        socket2::SockRef::from(&**wire.0.get_ref()).set_linger(Some(Duration::ZERO)).unwrap();
        None
    },
    |mut wire| {
        wire.send("QUIT\r\n").unwrap();
        None
    },
    |mut wire| {
        wire.0.get_mut().take_leave();
        Some(wire)
    },
];

/// No command is overdue, for the timeout is long. Each client gives up while `frozen` names the nodes that are.
fn give_up(transport: Transport, client_timeout: Duration, frozen: fn(&str) -> Vec<&str>) {
    let mut pool = Pool::start(&[]);
    let flags = ["--timeout-ms", "60000", "--threads", "3", "--allow-flush"];
    let gateway = transport.spawn_gateway(&mut pool, &flags);
    let cases = Vec::from_iter(WRITES.into_iter().flat_map(|write| WAYS_TO_LEAVE.map(|way| (write, way))));
    let mut onlooker = gateway.connect();
    let mut clients = Vec::from_iter(cases.iter().map(|_| gateway.connect()));
    for (number, client) in clients.iter_mut().enumerate() {
        client.expect(&format!("SET k{number} 1000 => +OK"));
    }

    frozen(&gateway.name).iter().for_each(|name| pool.freeze(name));
    for (number, (client, (write, _))) in clients.iter_mut().zip(&cases).enumerate() {
        client.send(&(write.replace('#', &number.to_string()) + "\r\n")).unwrap();
    }
    thread::sleep(client_timeout);
    let _open =
        Vec::from_iter(clients.into_iter().zip(&cases).filter_map(|(client, (_, leave))| leave(client)));
    frozen(&gateway.name).iter().for_each(|name| pool.thaw(name));

    eventually("their connections have ended", || onlooker.call("CLIENT LIST").matches("addr=").count() == 1);
    for (number, (write, _)) in cases.iter().enumerate() {
        let way = number % WAYS_TO_LEAVE.len();
        assert_eq!(onlooker.call(&format!("GET k{number}")), "$4 1000", "after {write:?}, left in way {way}");
    }
}

fn no_write_lands_that_was_given_up_during_a_short_pause(transport: Transport) {
    give_up(transport, CLIENT_TIMEOUT, |gateway| vec![gateway]);
}

fn no_write_lands_that_was_given_up_at_once(transport: Transport) {
    give_up(transport, Duration::ZERO, |gateway| vec![gateway]);
}

fn nothing_is_popped_for_a_client_that_has_taken_leave(transport: Transport) {
    let mut pool = Pool::start(&[]);
    let gateway = transport.spawn_gateway(&mut pool, &[]);
    let (mut waiter, mut pusher) = (gateway.connect(), gateway.connect());
    waiter.expect("PING => +PONG");
    waiter.send("BLPOP jobs 0\r\n").unwrap();
    eventually("it waits", || pusher.call("INFO clients").contains("blocked_clients:1"));
    waiter.0.get_mut().take_leave();
    pusher.expect("RPUSH jobs job => :1");
    eventually("its connection has ended", || pusher.call("CLIENT LIST").matches("addr=").count() == 1);
    pusher.expect("LLEN jobs => :1");
}

fn no_write_lands_that_was_given_up_while_the_boxes_were_slow(transport: Transport) {
    give_up(transport, CLIENT_TIMEOUT, |_| BOXES.into());
}

with_and_without_tls!(
    no_write_lands_that_was_given_up_at_once,
    nothing_is_popped_for_a_client_that_has_taken_leave,
    no_write_lands_that_was_given_up_during_a_short_pause,
    no_write_lands_that_was_given_up_while_the_boxes_were_slow,
);
