//! Calls that keep to the stated limits, and are refused as too large.

use rustix::process::Signal;
use testkit::{Redis, Reply, eventually, is_running, signal};

use super::{call, is_refused};
use crate::gateway::{spawn_gateway, start_patient};

/// The trim's job reads each leaf that links to a long element, and may read only 128 MiB.
#[test]
#[should_panic(expected = "a short list takes no push")]
fn a_list_takes_pushes_after_a_large_trim() {
    let mut pool = start_patient(&["--box-size", "320M"]);
    let mut loader = pool.redis();
    for batch in 1..=360 {
        let elements = (0..500).map(|place| "e".repeat(if place % 10 == 0 { 1100 } else { 950 }));
        assert_eq!(call(&mut loader, &["RPUSH", "log"], elements), Reply::Integer(batch * 500));
    }
    // It might else take on the trim's job, with the leaves in its cache.
    let pid = pool.pid("gateway0");
    signal(pid, Signal::TERM);
    eventually("the first gateway has stopped", || !is_running(pid));
    let mut uncached = Redis::connect(&spawn_gateway(&mut pool, &["--timeout-ms", "60000"]));
    assert!(uncached.call(&["LTRIM", "log", "-10", "-1"]).is_ok());
    // These are more than can wait for a job.
    for _ in 0..1000 {
        let reply = uncached.call(&["RPUSH", "log", &"e".repeat(950)]);
        assert!(!is_refused(&reply, "at most 128 MiB"), "a short list takes no push: {reply:?}");
    }
}

#[test]
#[should_panic(expected = "the range is not removed")]
fn a_sorted_set_loses_three_quarters_at_once() {
    let pool = start_patient(&[]);
    let mut redis = pool.redis();
    for first in (0..120_000).step_by(1000) {
        let pairs = (first..first + 1000).flat_map(|score| [score.to_string(), format!("{score:020}")]);
        assert_eq!(call(&mut redis, &["ZADD", "visits"], pairs), Reply::Integer(1000));
    }
    let reply = redis.call(&["ZREMRANGEBYSCORE", "visits", "0", "(90000"]);
    assert!(!is_refused(&reply, "beyond a limit"), "the range is not removed: {reply:?}");
    assert_eq!(reply, Reply::Integer(90_000));
}

/// It has under 15 MiB on the wire.
#[test]
#[should_panic(expected = "the MSET is refused")]
fn an_mset_may_have_the_most_keys_and_nearly_the_most_bytes() {
    let pool = start_patient(&["--box-size", "256M"]);
    let pairs = (0..16_384).flat_map(|number| [number.to_string(), "v".repeat(900)]);
    let reply = call(&mut pool.redis(), &["MSET"], pairs);
    assert!(!is_refused(&reply, "too large"), "the MSET is refused: {reply:?}");
}

#[test]
#[should_panic(expected = "the trim is refused")]
fn a_trim_drops_the_references_to_many_pending_entries() {
    let pool = start_patient(&[]);
    let mut redis = pool.redis();
    assert!(redis.call(&["XGROUP", "CREATE", "jobs", "workers", "0", "MKSTREAM"]).is_ok());
    let add_and_read = "for _ = 1, 500 do redis.call('XADD', KEYS[1], '*', 'job', 1) end
        return #redis.call('XREADGROUP', 'GROUP', 'workers', 'ann', 'STREAMS', KEYS[1], '>')[1][2]";
    for _ in 0..120 {
        assert_eq!(redis.call(&["EVAL", add_and_read, "1", "jobs"]), Reply::Integer(500));
    }
    let reply = redis.call(&["XTRIM", "jobs", "MAXLEN", "10", "DELREF"]);
    assert!(!is_refused(&reply, "beyond a limit"), "the trim is refused: {reply:?}");
    assert_eq!(reply, Reply::Integer(59_990));
}

/// Its first run guesses that the undeclared key is absent, and so names the pages.
#[test]
#[should_panic(expected = "the script is refused")]
fn a_script_does_not_need_the_keys_of_a_branch_that_it_never_takes() {
    let pool = start_patient(&[]);
    let mut redis = pool.redis();
    redis.write(0..20, 0, 1_000_000);
    assert!(redis.call(&["SET", "summary", "short"]).is_ok());
    let script = "local summary = redis.call('GET', 'summary')
        if not summary then for page = 0, 19 do redis.call('GET', 'key:' .. page) end end
        return summary";
    let reply = redis.call(&["EVAL", script, "0"]);
    assert!(!is_refused(&reply, "at most 16 MiB"), "the script is refused: {reply:?}");
    assert_eq!(reply, Reply::text("short"));
}
