//! A server that ends as planned may be the one that combines the increments of all. It must finish those.

use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use client::{Client, Config, PoolFile};
use fabric::tcp::block_on;
use rustix::process::Signal;
use testkit::{Pool, Wire, eventually, is_running, signal, succeeds};

use super::{port, spawn_gateway};

/// So long that only an increment whose combiner has gone waits it out, however busy the machine is.
const TIMEOUT: Duration = Duration::from_secs(40);
/// Which server combines is a matter of chance.
const STOPS: usize = 16;
const INCREMENTS: usize = 100;

fn spawn(pool: &mut Pool) -> String {
    let address = spawn_gateway(pool, &["--threads", "1", "--timeout-ms", &TIMEOUT.as_millis().to_string()]);
    eventually("the gateway serves", || Wire::connect(&address).call("GET k") == "$-1");
    address
}

/// Clients that keep incrementing one counter.
struct Crowd {
    is_over: Arc<AtomicBool>,
    answered: Arc<AtomicUsize>,
    clients: Vec<JoinHandle<()>>,
}

impl Crowd {
    fn start(addresses: &[String], key: &str) -> Crowd {
        let (is_over, answered) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicUsize::new(0)));
        let client = |address: &String| {
            let (mut wire, command) = (Wire::connect(address), format!("INCR {key}"));
            let (is_over, answered) = (is_over.clone(), answered.clone());
            thread::spawn(move || {
                while !is_over.load(Ordering::Relaxed) {
                    let (began, reply) = (Instant::now(), wire.call(&command));
                    let is_abandoned = reply.starts_with("-UNKNOWN") && began.elapsed() > TIMEOUT / 2;
                    assert!(!is_abandoned, "a planned stop left an increment unknown");
                    answered.fetch_add(1, Ordering::Relaxed);
                }
            })
        };
        let clients = addresses.iter().chain(addresses).map(client).collect();
        Crowd { is_over, answered, clients }
    }

    fn leave(self) {
        self.is_over.store(true, Ordering::Relaxed);
        self.clients.into_iter().for_each(|client| client.join().unwrap());
    }
}

#[test]
fn a_gateway_that_is_stopped_leaves_no_increment_of_another_unknown() {
    let mut pool = Pool::start(&["--gateways", "0"]);
    let others = [spawn(&mut pool), spawn(&mut pool)];
    for stop in 0..STOPS {
        let (leaver, key) = ([spawn(&mut pool)], format!("sold{stop}"));
        let pid = pool.pid(&format!("gateway-{}", port(&leaver[0])));
        let (own_crowd, crowd) = (Crowd::start(&leaver, &key), Crowd::start(&others, &key));
        eventually("the others increment", || crowd.answered.load(Ordering::Relaxed) > INCREMENTS);
        own_crowd.leave();
        signal(pid, Signal::TERM);
        eventually("the gateway has ended", || !is_running(pid));
        crowd.leave();
    }
}

/// The program is this test, run again with the pool's file and a key in its environment.
#[test]
fn a_program_that_ends_leaves_no_increment_of_another_unknown() {
    if let (Ok(file), Ok(key)) = (std::env::var("STOPS_POOL_FILE"), std::env::var("STOPS_KEY")) {
        let config = Config { timeout: TIMEOUT, combine_after_races: 1, ..Config::default() };
        let client = block_on(Client::connect(&PoolFile::load(file.as_ref()).unwrap(), config)).unwrap();
        return block_on(async {
            for _ in 0..INCREMENTS {
                let _ = client.increment(key.clone(), 1, 0..=i64::MAX).await;
            }
        });
    }
    let mut pool = Pool::start(&["--gateways", "0"]);
    let other = [spawn(&mut pool)];
    for stop in 0..STOPS {
        let key = format!("sold{stop}");
        let crowd = Crowd::start(&other, &key);
        let mut program = Command::new(std::env::current_exe().unwrap());
        program
            .args(["--exact", "gateway::stops::a_program_that_ends_leaves_no_increment_of_another_unknown"]);
        let report = succeeds(program.env("STOPS_POOL_FILE", pool.path("pool.toml")).env("STOPS_KEY", &key));
        assert!(report.contains("1 passed"), "{report}");
        crowd.leave();
    }
}
