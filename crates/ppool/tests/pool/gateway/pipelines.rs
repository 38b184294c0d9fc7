//! A client that sends a whole pipeline before it reads gets a reply to every command, however little memory there is.
//! Were its send to block, or its connection to close, it would send everything again.

use std::time::{Duration, Instant};

use testkit::redis::encode;
use testkit::{Pool, Wire};

use super::spawn_gateway;
use super::transport::{Transport, with_and_without_tls};

/// A gateway whose clients have 10 MiB, and 3 MiB of that for one backlog.
fn small_gateway() -> (Pool, Wire) {
    let mut pool = Pool::start(&["--gateways", "0"]);
    let mut wire = Wire::connect(&spawn_gateway(&mut pool, &["--memory-mib", "16", "--timeout-ms", "60000"]));
    wire.expect("SETRANGE big 999999 v => :1000000");
    (pool, wire)
}

/// Their replies fill the sockets, so the commands behind them wait until the client reads.
fn fill_sockets(wire: &mut Wire) {
    wire.send(&"GET big\r\n".repeat(64)).unwrap();
}

fn take_fillers(wire: &mut Wire) {
    (0..64).for_each(|_| assert!(wire.reply().starts_with("$1000000")));
}

#[test]
fn large_reads_that_do_not_fit_together_are_all_answered() {
    let (_pool, mut wire) = small_gateway();
    fill_sockets(&mut wire);
    take_fillers(&mut wire);

    // The small values widen the pipeline's window first.
    let keys = Vec::from_iter((0..24).map(|index| format!("big{index}")));
    keys.iter().for_each(|key| wire.expect(&format!("SETRANGE {key} 999999 v => :1000000")));
    let small = (0..1000).map(|index| format!("GET small{index}"));
    let replies = wire.pipeline(&Vec::from_iter(small.chain(keys.iter().map(|key| format!("GET {key}")))));
    assert!(replies[1000..].iter().all(|reply| reply.starts_with("$1000000")));
}

#[test]
fn a_pipeline_beyond_the_limit_is_applied_as_far_as_it_was_taken_and_splits_no_transaction() {
    const ROUNDS: usize = 3000;
    let (_pool, mut wire) = small_gateway();
    fill_sockets(&mut wire);
    let padding = encode(&["SET", "{t}padding", &"p".repeat(40_000)]);
    let round = format!("MULTI\r\nINCR {{t}}a\r\n{padding}INCR {{t}}b\r\nEXEC\r\n");
    (0..ROUNDS).for_each(|_| wire.send(&round).unwrap());
    take_fillers(&mut wire);

    let mut last_replies = Vec::new();
    for _ in 0..ROUNDS {
        let replies = Vec::from_iter((0..5).map(|_| wire.reply()));
        assert!(!replies.iter().any(|reply| reply.starts_with(':')), "run outside its MULTI: {replies:?}");
        last_replies.extend(replies.into_iter().last());
    }
    let done = last_replies.iter().filter(|reply| reply.starts_with("*3")).count();
    assert!((50..ROUNDS).contains(&done), "{done} were done");
    assert!(last_replies[done].starts_with("-UNAVAILABLE"), "{}", last_replies[done]);
    wire.expect(&format!("INCRBY {{t}}a 0 => :{done} \n INCRBY {{t}}b 0 => :{done}"));
}

/// The refused commands end with `last`, and the client sends `later` only once it has their replies.
fn after_refusals(last: &[&str], later: &str) {
    let (_pool, mut wire) = small_gateway();
    fill_sockets(&mut wire);
    let padding = encode(&["SET", "padding", &"p".repeat(1_000_000)]);
    // Whatever the sockets hold, `last` has been read when these have been sent.
    let (ahead, behind) = (10, 100);
    wire.send(&(padding.repeat(ahead) + &last.join("\r\n") + "\r\n" + &padding.repeat(behind))).unwrap();
    take_fillers(&mut wire);
    let replies = Vec::from_iter((0..ahead + last.len() + behind).map(|_| wire.reply()));
    assert!(replies[ahead - 1].starts_with("-UNAVAILABLE the pipeline is longer"), "{replies:?}");
    wire.expect(later);
}

#[test]
fn a_transaction_with_a_refused_command_is_aborted() {
    after_refusals(&["MULTI", "INCR a"], "INCR b => +QUEUED \n EXEC => -EXECABORT ... \n EXISTS a b => :0");
}

#[test]
fn a_script_that_is_refused_for_want_of_room_stays_known() {
    after_refusals(&["EVAL 'return 1' 0"], "EVALSHA e0e1f9fabfc9d4800c877a703b823ac0578ff8db 0 => :1");
}

#[test]
fn a_transaction_after_a_refused_watch_does_not_run() {
    after_refusals(&["WATCH a"], "MULTI => +OK \n INCR a => +QUEUED \n EXEC => *-1 \n EXISTS a => :0");
}

#[test]
fn a_command_or_a_transaction_that_has_no_room_is_refused_and_the_connection_lives() {
    let (_pool, mut wire) = small_gateway();
    let value = "v".repeat(1_000_000);
    let pairs = String::from_iter((0..14).map(|index| format!(" k{index} {value}")));
    wire.expect(&format!("INCR n => :1 \n MSET{pairs} => -UNAVAILABLE ..."));

    wire.expect("MULTI => +OK \n INCR n => +QUEUED");
    (0..14).for_each(|index| _ = wire.call(&format!("SET k{index} {value}")));
    assert!(wire.call("EXEC").starts_with('-'));
    wire.expect("EXISTS k0 k13 => :0 \n INCR n => :2");
}

#[test]
fn a_pipeline_runs_to_its_end_though_its_replies_draw_a_reset() {
    let (pool, mut wire) = small_gateway();
    let address = wire.0.get_ref().peer_addr().unwrap().to_string();
    let name = format!("gateway-{}", super::port(&address));
    // So the close is there before the first reply, however busy the machine is.
    pool.freeze(&name);
    let mut leaver = Wire::connect(&address);
    (0..2).for_each(|_| leaver.send(&format!("INCR a\r\nINCR b{:200}\r\n", "").repeat(75)).unwrap());
    drop(leaver);
    pool.thaw(&name);
    testkit::eventually("all are applied", || wire.call("GET b") == "$3 150");
}

/// The boxes are frozen so that the close is there before the first reply.
fn a_pipeline_runs_to_its_end_though_its_client_has_left_before_the_first_write(transport: Transport) {
    let mut pool = Pool::start(&["--gateways", "0"]);
    let gateway = transport.spawn_gateway(&mut pool, &["--timeout-ms", "60000"]);
    let mut wire = gateway.connect();
    wire.expect("GET b => $-1");
    ["box0", "box1", "box2"].iter().for_each(|name| pool.freeze(name));
    // It has never waited for a reply, so its close is no giving up.
    let mut leaver = gateway.connect();
    leaver.send(&"INCR a\r\nINCR b\r\n".repeat(150)).unwrap();
    drop(leaver);
    ["box0", "box1", "box2"].iter().for_each(|name| pool.thaw(name));
    testkit::eventually("all are applied", || wire.call("GET b") == "$3 150");
}

with_and_without_tls!(a_pipeline_runs_to_its_end_though_its_client_has_left_before_the_first_write);

/// At the pace for clients that can wait, this takes 48 s.
fn send_far_ahead(greeting: &str) {
    let mut pool = Pool::start(&["--gateways", "0"]);
    // So the first write waits for the whole timeout.
    ["box0", "box1", "box2"].iter().for_each(|name| pool.kill(name));
    let mut wire =
        Wire::connect(&spawn_gateway(&mut pool, &["--memory-mib", "512", "--timeout-ms", "80000"]));
    wire.call(greeting);
    let (began, write) = (Instant::now(), encode(&["SET", "k", &"v".repeat(10_000)]));
    for _ in 0..12_000 {
        wire.send(&write).unwrap();
        assert!(began.elapsed() < Duration::from_secs(20), "the client is kept from sending");
    }
}

#[test]
fn a_client_of_any_library_may_time_its_whole_send() {
    send_far_ahead("CLIENT SETINFO LIB-NAME some-library");
}

#[test]
fn a_client_that_names_no_library_may_time_its_whole_send() {
    send_far_ahead("PING");
}
