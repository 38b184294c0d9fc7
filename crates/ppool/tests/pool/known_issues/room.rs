//! Collections that take more room than their data needs.

use std::time::{Duration, Instant};

use testkit::{PATIENCE, Redis, Reply};

use super::{call, comes_soon, is_refused};
use crate::gateway::start_patient;

/// Stores new strings, ever shorter, until the pool takes none.
fn fill(redis: &mut Redis, next_key: &mut u32) {
    for length in [100_000, 10_000, 1000] {
        let mut is_full = false;
        while !is_full {
            *next_key += 1;
            is_full = is_refused(&redis.try_write(*next_key..*next_key + 1, 0, length)[0], "OOM");
        }
    }
}

/// A removal is stored, out of the reserve, long before it frees anything.
#[test]
#[should_panic(expected = "members cannot be removed")]
fn a_full_pool_lets_members_of_many_large_sets_be_removed() {
    const SETS: u32 = 100;
    let pool = start_patient(&[]);
    let (mut redis, mut next_key) = (pool.redis(), 0);
    let members = |first: u32, count: u32| (first..first + count).map(|number| format!("{number:040}"));
    for set in 0..SETS {
        assert_eq!(
            call(&mut redis, &["SADD", &format!("set:{set}")], members(0, 5000)),
            Reply::Integer(5000)
        );
    }
    for first in (0..2000).step_by(100) {
        // Room that garbage has left meanwhile is taken too.
        fill(&mut redis, &mut next_key);
        for set in 0..SETS {
            let reply = call(&mut redis, &["SREM", &format!("set:{set}")], members(first, 100));
            assert!(!is_refused(&reply, "OOM"), "members cannot be removed: {reply:?}");
        }
    }
}

/// So few removals are not thought worth a job, whatever they hide.
#[test]
#[should_panic(expected = "removed values keep their room")]
fn long_values_that_are_removed_from_a_hash_give_their_room_back() {
    const LONG_VALUES: u32 = 110;
    const LENGTH: usize = 500_000;
    let pool = start_patient(&["--box-size", "96M"]);
    let mut redis = pool.redis();
    let long_fields = || (0..LONG_VALUES).map(|number| format!("{:05}-long", number * 360));
    for field in long_fields() {
        assert_eq!(redis.call(&["HSET", "files", &field, &"v".repeat(LENGTH)]), Reply::Integer(1));
    }
    // These are more than can wait for a job, so the long ones are in the leaves afterwards.
    for batch in 0..40 {
        let pairs = (0..1000).flat_map(|place| [format!("{:05}", place * 40 + batch), "v".repeat(30)]);
        assert_eq!(call(&mut redis, &["HSET", "files"], pairs), Reply::Integer(1000));
    }
    assert_eq!(call(&mut redis, &["HDEL", "files"], long_fields()), Reply::Integer(LONG_VALUES.into()));
    for index in 0..LONG_VALUES {
        let is_stored = comes_soon(|| !is_refused(&redis.try_write(index..index + 1, 0, LENGTH)[0], "OOM"));
        assert!(is_stored, "removed values keep their room: only {index} others fit");
    }
}

/// All of it is copied before any is freed.
#[test]
#[should_panic(expected = "the rename has filled the pool")]
fn a_list_that_takes_most_of_the_pool_is_renamed_to_another_hash_slot() {
    let pool = start_patient(&[]);
    let mut redis = pool.redis();
    for batch in 1..=170 {
        let elements = std::iter::repeat_n("e".repeat(200), 1000);
        assert_eq!(call(&mut redis, &["RPUSH", "draft"], elements), Reply::Integer(batch * 1000));
    }
    redis.write(0..1, 0, 1_000_000);
    assert!(redis.call(&["RENAME", "draft", "final"]).is_ok());
    // The copy is made in the background, and the pool then stays full.
    let deadline = Instant::now() + 3 * PATIENCE;
    while Instant::now() < deadline {
        redis.delete(0..1);
        let is_stored = comes_soon(|| !is_refused(&redis.try_write(0..1, 0, 1_000_000)[0], "OOM"));
        assert!(is_stored, "the rename has filled the pool");
        std::thread::sleep(Duration::from_millis(500));
    }
}
