//! The processes of the slow lane, and the signals that they meet.

use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use rustix::process::{Pid, Signal, kill_process};
use testkit::{Pool, Redis, Reply, eventually, free_address};

use super::scripts::SLOWLY;
use super::{port, spawn_gateway};

fn children_of(parent: u32) -> impl Iterator<Item = Pid> {
    let child = move |entry: std::io::Result<std::fs::DirEntry>| {
        let stat = std::fs::read_to_string(entry.ok()?.path().join("stat")).ok()?;
        let is_child = stat.rsplit(')').next()?.split_whitespace().nth(1)?.parse() == Ok(parent);
        Pid::from_raw(stat.split(' ').next()?.parse().ok()?).filter(|_| is_child)
    };
    std::fs::read_dir("/proc").unwrap().filter_map(child)
}

/// Increments a counter by slow scripts, and sends `signal` to their processes, until one fails or `count` have had it.
/// Returns the failure.
fn first_failure(signal: Signal, count: usize) -> Option<Reply> {
    let mut pool = Pool::start(&["--gateways", "0"]);
    let address = spawn_gateway(&mut pool, &["--timeout-ms", "80000"]);
    let gateway = pool.pid(&format!("gateway-{}", port(&address)));
    let script = format!("{SLOWLY} for _ = 1, 5e6 do end return redis.call('INCR', KEYS[1])");
    let is_over = Arc::new(AtomicBool::new(false));
    let must_end = is_over.clone();
    let client = thread::spawn(move || {
        let (mut redis, mut done) = (Redis::connect(&address), 0);
        while !must_end.load(Ordering::Relaxed) {
            let reply = redis.call(&["EVAL", &script, "1", "counter"]);
            if reply != Reply::Integer(done + 1) {
                assert_eq!(redis.call(&["INCRBY", "counter", "0"]), Reply::Integer(done), "after {reply:?}");
                return Some(reply);
            }
            done += 1;
        }
        None
    });
    let mut signalled = 0;
    eventually("enough helpers have had the signal", || {
        signalled += children_of(gateway).filter(|&child| kill_process(child, signal).is_ok()).count();
        signalled >= count || client.is_finished()
    });
    is_over.store(true, Ordering::Relaxed);
    client.join().unwrap()
}

#[test]
fn a_slow_script_outlives_the_signals_that_stop_its_gateway() {
    for signal in [Signal::INT, Signal::TERM] {
        assert_eq!(first_failure(signal, 5), None, "{signal:?}");
    }
}

#[test]
fn a_slow_script_that_is_killed_is_not_blamed_for_it() {
    let failure = first_failure(Signal::KILL, usize::MAX).unwrap();
    assert!(failure.is_error("UNAVAILABLE"), "{failure:?}");
}

#[test]
fn slow_scripts_run_although_the_gateways_parent_ignores_its_children() {
    let (mut pool, address) = (Pool::start(&["--gateways", "0"]), free_address());
    let gateway = pool.command(&["gateway", "--listen", &address, "--timeout-ms", "80000"]);
    let mut launcher = Command::new("env");
    launcher.arg("--ignore-signal=CHLD").arg(gateway.get_program()).args(gateway.get_args());
    pool.spawn_server("gateway", &mut launcher, &address);
    let reply = Redis::connect(&address).call(&["EVAL", &format!("{SLOWLY} return 7"), "0"]);
    assert_eq!(reply, Reply::Integer(7));
}
