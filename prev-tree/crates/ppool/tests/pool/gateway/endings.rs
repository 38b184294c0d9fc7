//! However a connection ends, its client gets the reply to every write that was applied.

use std::thread;
use std::time::Duration;

use rustix::process::Signal;
use testkit::{Pool, Wire, eventually, is_running, signal};

use super::transport::{Transport, with_and_without_tls};

/// Their replies are more than the client's socket takes, so the rest waits in the gateway's.
const ROUNDS: usize = 40;

/// Has `end` end the connection once all its writes are applied. Its client goes on sending for a while before it reads.
fn reads_late(
    transport: Transport,
    end: impl FnOnce(&mut Wire, &Pool, &str),
    last_reply: Option<&str>,
) -> (Pool, String, Wire) {
    let mut pool = Pool::start(&[]);
    let gateway = transport.spawn_gateway(&mut pool, &["--timeout-ms", "60000"]);
    let (mut wire, mut onlooker) = (gateway.connect(), Wire::connect(&pool.node("gateway0").addr));
    let name = gateway.name;
    wire.expect("SETRANGE plan 7999 v => :8000");
    wire.send(&"GET plan\r\nINCR sold\r\n".repeat(ROUNDS)).unwrap();
    eventually("all is applied", || onlooker.call("GET sold") == format!("$2 {ROUNDS}"));
    end(&mut wire, &pool, &name);
    for _ in 0..2 {
        thread::sleep(Duration::from_millis(700));
        // An empty line is no command, so it does not matter whether the gateway has seen the end yet.
        _ = wire.send("\r\n");
    }
    for round in 1..=ROUNDS {
        assert_eq!([&wire.reply()[..5], &wire.reply()], ["$8000", &format!(":{round}")]);
    }
    assert_eq!(last_reply.map(|_| wire.reply()).as_deref(), last_reply);
    assert!(wire.is_closed());
    (pool, name, wire)
}

fn a_quit_loses_no_reply_though_more_follows_it(transport: Transport) {
    reads_late(transport, |wire, _, _| wire.send("QUIT\r\n").unwrap(), Some("+OK"));
}

fn a_malformed_request_loses_no_reply_though_more_follows_it(transport: Transport) {
    reads_late(
        transport,
        |wire, _, _| wire.send("*1\r\n$-2\r\n").unwrap(),
        Some("-ERR Protocol error: invalid bulk length"),
    );
}

fn a_line_of_http_loses_no_reply_before_it(transport: Transport) {
    reads_late(transport, |wire, _, _| wire.send("Host: localhost\r\nINCR sold\r\n").unwrap(), None);
}

fn a_stop_loses_no_reply_though_more_follows_it(transport: Transport) {
    let (pool, name, _still_open) =
        reads_late(transport, |_, pool, name| signal(pool.pid(name), Signal::TERM), None);
    eventually("the gateway has ended", || !is_running(pool.pid(&name)));
}

with_and_without_tls!(
    a_quit_loses_no_reply_though_more_follows_it,
    a_malformed_request_loses_no_reply_though_more_follows_it,
    a_line_of_http_loses_no_reply_before_it,
    a_stop_loses_no_reply_though_more_follows_it,
);
