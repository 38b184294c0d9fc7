//! Bugs of docs/known-issues.md that take real processes. Each test is expected to fail, and only at its last assertion.
//!
//! A test that waits for a fixed time waits for something that never happens, so a busy machine cannot change its outcome.

mod outages;
mod tools;

use std::time::{Duration, Instant};

use testkit::{Pool, eventually};

const SMALL: [&str; 2] = ["--box-size", "16M"];
const KEYS: u32 = 64;

fn small_pool(flags: &[&str]) -> Pool {
    let pool = Pool::start(&[&SMALL, flags].concat());
    pool.redis().write(0..KEYS, 0, 10);
    pool
}

fn soon(mut holds: impl FnMut() -> bool) -> bool {
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(10) {
        if holds() {
            return true;
        }
        std::thread::sleep(Duration::from_millis(500));
    }
    false
}

fn settle(pool: &Pool) {
    eventually("the pool is at rest", || {
        let status = pool.status();
        status["healthy"] == true && status["moves_left"] == 0 && status["lists_to_change"] == 0
    });
}
