//! Bugs of docs/known-issues.md that take real processes. Each test is expected to fail, and only at its last assertion.


use testkit::Pool;

const SMALL: [&str; 2] = ["--box-size", "16M"];
const KEYS: u32 = 64;

fn small_pool(flags: &[&str]) -> Pool {
    let pool = Pool::start(&[&SMALL, flags].concat());
    pool.redis().write(0..KEYS, 0, 10);
    pool
}
