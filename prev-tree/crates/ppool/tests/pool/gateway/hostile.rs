//! Clients that misbehave harm only themselves.

use std::io::{BufRead, ErrorKind};

use super::transport::{Transport, with_and_without_tls};
use super::{Wire, encode, port, spawn_gateway};
use crate::common::{Pool, eventually, free_address, metric};

fn garbage_gets_an_error_after_the_earlier_replies_and_ends_the_connection(transport: Transport) {
    let mut pool = Pool::start(&["--gateways", "0"]);
    let gateway = transport.spawn_gateway(&mut pool, &["--threads", "2"]);
    let cases = [
        ("*99999999999\r\n", "invalid multibulk length"),
        ("*1\r\n$99999999999\r\n", "invalid bulk length"),
        ("*1\r\n$-2\r\n", "invalid bulk length"),
        ("*1\r\n*1\r\n", "expected '$', got '*'"),
        ("GET \"a\r\n", "unbalanced quotes in request"),
    ];
    for (count, (garbage, complaint)) in (1..).zip(cases) {
        let mut wire = gateway.connect();
        wire.send(&format!("INCR n\r\n{garbage}INCR n\r\n")).unwrap();
        assert_eq!(
            [wire.reply(), wire.reply()],
            [format!(":{count}"), format!("-ERR Protocol error: {complaint}")]
        );
        assert!(wire.is_closed());
    }
    let mut browser = gateway.connect();
    browser.send("POST / HTTP/1.1\r\nHost: localhost\r\n\r\nINCR n\r\n").unwrap();
    assert!(browser.is_closed());

    let mut wire = gateway.connect();
    wire.send(&(encode(&["no\r\n+OK"]) + "GET n\r\n")).unwrap();
    wire.0.get_mut().close_side();
    assert!(wire.reply().starts_with("-ERR unknown command"));
    assert_eq!(wire.reply(), "$1 5");
}

#[test]
fn hoarders_are_evicted_and_others_served() {
    let (mut pool, metrics) = (Pool::start(&["--gateways", "0"]), free_address());
    let address = spawn_gateway(&mut pool, &["--memory-mib", "32", "--metrics", &metrics]);
    let (mut modest, value) = (Wire::connect(&address), "v".repeat(256 << 10));
    modest.expect(&format!("SET big {value} => +OK"));

    let never_read = format!("MGET{}\r\n", " big".repeat(32)).repeat(300);
    let never_finished = format!("*99\r\n{}", format!("${}\r\n{value}\r\n", value.len()).repeat(32));
    let never_executed = format!("MULTI\r\n{}", encode(&["SET", "k", &value]).repeat(32));
    // Their replies stop piling up, so they need not be evicted.
    let small_unread = "GET big\r\n".repeat(10_000);
    let mut hoarders = Vec::new();
    for (count, attack) in
        (1..).zip([&never_read, &never_finished, &never_executed, &small_unread].repeat(16))
    {
        let mut hoarder = Wire::connect(&address);
        // It may be closed before it has sent everything.
        let _ = hoarder.send(attack);
        hoarders.push((hoarder, attack));
        modest.expect(&format!("INCR served => :{count} \n STRLEN big => :{}", value.len()));
    }
    // Each of the other 48 holds at least 4 MiB.
    eventually("most are evicted", || metric(&metrics, "ppool_gateway_evictions_total") >= Some(40.0));
    modest.expect("PING => +PONG");
    // As docs/redis.md states it, for one thread and a cache that holds one value.
    assert_peak_below(&pool, &address, (32 + 1) * 5 / 4 + 48 + 8);

    let mut evicted = 0;
    for (hoarder, attack) in hoarders {
        evicted += usize::from(match attack {
            _ if *attack == never_read => is_refused(hoarder, "", 1 + 2 * 32),
            _ if *attack == never_finished => is_refused(hoarder, &"$0\r\n\r\n".repeat(99 - 32), 1),
            _ if *attack == never_executed => is_refused(hoarder, "EXEC\r\n", 1 + 32 + 1),
            _ => false,
        });
    }
    assert!(evicted >= 40, "only {evicted} hoarders have lost what they held");
}

/// Sends the `rest` of a request. Returns whether so many `lines` of replies bring a refusal for want of memory, or a close.
fn is_refused(mut wire: Wire, rest: &str, lines: usize) -> bool {
    let _ = wire.send(rest);
    let mut replies = wire.0.lines();
    (0..lines).any(|_| match replies.next() {
        Some(Ok(line)) => line.starts_with("-UNAVAILABLE this connection holds more memory"),
        Some(Err(error)) => error.kind() == ErrorKind::ConnectionReset,
        None => true,
    })
}

/// Made all at once, these replies would take 2 GiB before any connection was charged for them.
#[test]
fn folds_of_large_values_are_charged_as_they_go() {
    let (mut pool, metrics) = (Pool::start(&["--gateways", "0"]), free_address());
    let address = spawn_gateway(&mut pool, &["--memory-mib", "16", "--metrics", &metrics]);
    let (mut modest, length) = (Wire::connect(&address), 500_000);
    modest.expect(&format!("SETRANGE big {} v => :{length}", length - 1));
    let lengths = Vec::from_iter((1..=9).map(|count| format!(":{}", length + count)));
    assert_eq!(modest.pipeline(&vec!["APPEND big v".to_string(); 9]), lengths);

    let mut hoarders = Vec::from_iter((0..64).map(|_| Wire::connect(&address)));
    hoarders.iter_mut().for_each(|hoarder| hoarder.send(&"GETRANGE big 0 -1\r\n".repeat(64)).unwrap());
    eventually("most are evicted", || metric(&metrics, "ppool_gateway_evictions_total") >= Some(48.0));
    assert_peak_below(&pool, &address, 768);
}

#[track_caller]
fn assert_peak_below(pool: &Pool, address: &str, bound_mib: u64) {
    let pid = pool.pid(&format!("gateway-{}", port(address)));
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let peak_kib = status.split_whitespace().skip_while(|&word| word != "VmHWM:").nth(1).unwrap();
    assert!(peak_kib.parse::<u64>().unwrap() < bound_mib << 10, "{peak_kib} KiB");
}

#[test]
fn a_client_may_send_a_long_pipeline_before_it_reads() {
    let pool = Pool::start(&[]);
    let message = "m".repeat(4000);
    let replies =
        Wire::connect(&pool.node("gateway0").addr).pipeline(&vec![format!("ECHO {message}"); 10_000]);
    assert!(replies.iter().all(|reply| reply.strip_prefix("$4000 ") == Some(&message)));
}

#[test]
fn connections_beyond_the_limit_are_refused_until_one_leaves() {
    let mut pool = Pool::start(&["--gateways", "0"]);
    let address = spawn_gateway(&mut pool, &["--clients-max", "1"]);
    let admitted = || {
        let mut wire = Wire::connect(&address);
        let mut reply = [0; 7];
        let _ = wire.send("PING\r\n").and_then(|()| std::io::Read::read_exact(&mut wire.0, &mut reply));
        (&reply == b"+PONG\r\n").then_some(wire)
    };
    let mut first = None;
    eventually("the first is let in", || first.insert(admitted()).is_some());
    assert_eq!(Wire::connect(&address).reply(), "-ERR max number of clients reached");
    drop(first);
    eventually("the next is let in", || admitted().is_some());
}

with_and_without_tls!(garbage_gets_an_error_after_the_earlier_replies_and_ends_the_connection,);
