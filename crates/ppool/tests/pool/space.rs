//! Space runs out, comes back, and changes shape.

use std::fs::File;
use std::os::unix::fs::FileExt;

use layout::{Array, Map};

use crate::common::*;
use crate::gateway::start_patient;
use crate::limits::fill;
use crate::salvage::{REGION_HEADER_BYTES, with_server};

fn free_bytes(pool: &Pool) -> u64 {
    pool.status()["free_bytes"].as_u64().unwrap()
}

#[test]
fn a_pool_is_overwritten_ten_times() {
    let pool = Pool::start(&["--box-size", "32M"]);
    let mut redis = pool.redis();
    redis.write(5000..6000, 0, 1000);
    for round in 0..85 {
        redis.write(0..1000, round, 4000);
    }
    redis.verify(0..1000, 84, 4000);
    redis.verify(5000..6000, 0, 1000);
    pool.assert_sound();
    let meta = pool.node("meta0").addr;
    eventually("meta reports it", || metric(&meta, "ppool_reclaimed_bytes_total") > Some(800e6));
}

#[test]
fn status_names_a_meta_that_lacks_the_memory_for_a_single_scan() {
    let mut pool = Pool::start(&[]);
    pool.redis().write(0..3000, 0, 300);
    pool.redis().delete((0..3000).step_by(2));
    eventually("a sweep has taken one scan", || pool.status()["boxes"][0]["scans_per_sweep"] == 1);
    pool.kill("meta0");
    pool.spawn("cramped", &mut pool.command(&["meta", "--scan-memory", "4K"]));
    eventually("status warns", || pool.run(&["status"]).contains("times for one sweep"));
    pool.kill("cramped");
    pool.revive("meta0");
    eventually("the warning ends", || !pool.run(&["status"]).contains("SWEEPS"));
}

#[test]
fn a_full_pool_refuses_writes_serves_gets_and_deletes_reopens_and_recovers() {
    let mut pool = Pool::start(&["--box-size", "32M"]);
    let mut redis = pool.redis();
    let (stored, refusal) = (0..10_000)
        .map(|index| (index, redis.try_write(index..index + 1, 0, 4000).remove(0)))
        .find(|(_, reply)| !reply.is_ok())
        .expect("40 MB fitted in 32 MiB");
    assert!(refusal.is_error("OOM"), "{refusal:?}");
    assert!(stored > 5000, "full after only {stored} values");
    eventually("status says so", || pool.status()["writable_bytes"] == 0);
    assert_eq!(redis.read(stored..stored + 1), [Reply::Nil]);
    redis.verify(0..stored, 0, 4000);

    pool.kill_everything();
    pool.open(&[]);
    let mut redis = pool.redis();
    redis.delete(0..stored / 2);
    redis.write_through(&["OOM"], 0..stored / 4, 1, 4000);
    redis.verify(0..stored / 4, 1, 4000);
    redis.verify(stored / 2..stored, 0, 4000);
    pool.assert_sound();
}

#[test]
fn values_grow_from_64_bytes_to_4_kilobytes_among_keys_that_stay() {
    let pool = Pool::start(&["--box-size", "16M", "--keys", "15000"]);
    let mut redis = pool.redis();
    // Survivors are scattered over so much of the heap that the large values fit only in pieces.
    let (small_keys, stride) = (30_000, 12);
    redis.write(0..small_keys, 0, 64);
    redis.delete((0..small_keys).filter(|index| index % stride != 0));
    // It has no part in making room.
    pool.kill("mender0");
    let growing = small_keys..small_keys + 2100;
    for length in [64, 256, 1024, 4096] {
        redis.write(growing.clone(), 1, length);
    }
    redis.verify(growing, 1, 4096);
    for index in (0..small_keys).step_by(stride as usize) {
        redis.verify(index..index + 1, 0, 64);
    }
    pool.assert_sound();
}

#[test]
fn keys_that_nobody_reads_expire_and_their_space_comes_back() {
    let pool = Pool::start(&["--box-size", "32M"]);
    let mut redis = pool.redis();
    redis.write(0..10, 0, 100);
    let free_before = free_bytes(&pool);
    let set = |index| vec!["SET".into(), key(index), value(index, 0, 4000), "PX".into(), "1000".into()];
    assert!(redis.pipeline((10..4010).map(set)).iter().all(Reply::is_ok));

    let mender = pool.node("mender0").addr;
    eventually("the mender has expired them", || metric(&mender, "ppool_expired_keys_total") > Some(2000.0));
    eventually("the space is back", || free_bytes(&pool) > free_before / 10 * 9);
    eventually("only the lasting keys are left", || pool.check()["keys"] == 10);
    redis.verify(0..10, 0, 100);
}

#[test]
fn noise_in_the_table_of_arrays_frees_no_record() {
    let pool = Pool::start(&["--box-size", "32M"]);
    let mut redis = pool.redis();
    // Values in several parts, which a sweep finds only if it knows the array's partition.
    redis.write(0..20, 0, 100_000);
    let map = with_server(&pool, async |server| Map::clone(&server.node().map()));
    // It would correct the table.
    pool.kill("mender0");
    for (box_id, member) in map.members() {
        let plan = map.geometry.plan(member.region_bytes).unwrap();
        let file = File::options().write(true).open(pool.path(&format!("box{}.region", box_id.0))).unwrap();
        for array in 0..map.geometry.arrays {
            let noise = u64::from(array).wrapping_mul(0x9e37_79b9_7f4a_7c15).to_le_bytes();
            file.write_all_at(&noise, REGION_HEADER_BYTES + plan.array_word(Array(array))).unwrap();
        }
    }
    for round in 0..40 {
        redis.write(100..600, round, 4000);
    }
    redis.verify(0..20, 0, 100_000);
}

/// Writes what `command` makes of 0, 1, 2 and so on, until the pool is full. Returns about how many were taken.
fn write_until_full(redis: &mut Redis, command: impl Fn(u32) -> Vec<Vec<u8>>) -> u32 {
    let is_refused = |&first: &u32| {
        let replies = redis.pipeline((first..first + 32).map(&command));
        replies.iter().any(|reply| reply.is_error("OOM"))
    };
    (0..).step_by(32).find(is_refused).unwrap()
}

fn words(text: String) -> Vec<Vec<u8>> {
    text.split(' ').map(Vec::from).collect()
}

#[test]
fn a_full_pool_lends_its_reserves_to_no_change_of_expiry() {
    let pool = Pool::start(&["--box-size", "16M", "--gateway-order", "key"]);
    let mut redis = pool.redis();
    assert!(fill(&mut redis, "{cart}", 256).is_ok());
    // Nothing brings back what is used from now on.
    pool.kill("mender0");
    pool.kill("meta0");
    write_until_full(&mut redis, |index| vec!["SET".into(), key(index), value(index, 0, 300)]);
    let expire = |index| words(format!("EXPIRE {{cart}}{} 86400", index % 256));
    let refusal =
        (0..1000).flat_map(|index| redis.pipeline([expire(index)])).find(|it| it != &Reply::Integer(1));
    assert!(refusal.is_some_and(|reply| reply.is_error("OOM")));
    for index in 0..16 {
        assert_eq!(redis.call(&["DEL", &format!("{{cart}}{index}")]), Reply::Integer(1));
    }
}

#[test]
fn the_reserve_for_deletes_comes_back_after_small_deletes_have_cut_it_up() {
    let pool = Pool::start(&["--box-size", "16M", "--keys", "40000", "--gateway-order", "key"]);
    let mut redis = pool.redis();
    assert!(fill(&mut redis, "{cart}", 256).is_ok());
    let long = "x".repeat(600);
    let pairs = write_until_full(&mut redis, |tag| words(format!("MSET {{{tag}}}a x {{{tag}}}b {long}")));

    // Each leaves a small record in the reserve, and a small hole elsewhere. No sweep offers those holes meanwhile.
    pool.freeze("meta0");
    pool.freeze("mender0");
    let is_refused = |first: u32| {
        let deletes = (first..first + 64).step_by(2).map(|tag| words(format!("DEL {{{tag}}}a")));
        redis.pipeline(deletes).iter().any(|reply| reply.is_error("OOM"))
    };
    let mut firsts = (0..pairs).step_by(64).chain((1..pairs).step_by(64));
    assert!(firsts.any(is_refused), "the reserve was never used up");
    assert_eq!(redis.call(&["GET", "{cart}0"]), Reply::text("x"));
    pool.thaw("meta0");
    pool.thaw("mender0");

    // Puts take whatever they are offered.
    write_until_full(&mut redis, |index| words(format!("SET {index} x")));
    for index in 0..20 {
        eventually("a key of the large tag is deleted", || {
            redis.call(&["DEL", &format!("{{cart}}{index}")]) == Reply::Integer(1)
        });
    }
    pool.assert_sound();
}

#[test]
fn buckets_that_grow_long_leave_holes_that_can_be_used() {
    let pool = Pool::start(&["--box-size", "16M", "--gateway-order", "key"]);
    let mut redis = pool.redis();
    // In the end the keys take a third of the pool.
    for round in 0..200 {
        let replies = redis.pipeline((0..350).map(|tag| words(format!("SET {{{tag}}}{round} x"))));
        assert_eq!(replies.iter().find(|reply| !reply.is_ok()), None, "round {round}");
    }
}

/// The most keys with the longest names, on the smallest boxes that `up` makes. Most of them are absent, so they free nothing.
#[test]
fn a_small_pool_that_is_full_takes_a_delete_of_the_most_and_longest_keys() {
    let pool = start_patient(&["--box-size", "16M"]);
    let mut redis = pool.redis();
    let keys = Vec::from_iter((0..4096).map(|index| format!("{{{:03}}}{index:0>1019}", index % 1000)));
    for key in &keys[..1000] {
        assert!(redis.call(&["SET", key, "x"]).is_ok());
    }
    let is_refused = |index| redis.try_write(index..index + 1, 0, 4000).remove(0).is_error("OOM");
    assert!((0..5000).any(is_refused), "20 MB fitted in 16 MiB");
    let command = Vec::from_iter(["DEL"].into_iter().chain(keys.iter().map(String::as_str)));
    assert_eq!(redis.call(&command), Reply::Integer(1000));
    assert_eq!(redis.call(&["GET", &keys[999]]), Reply::Nil);
}

/// Its intents take five times what is kept back for plain deletes.
#[test]
fn a_full_pool_deletes_a_thousand_long_keys_at_once() {
    let pool = start_patient(&["--box-size", "32M"]);
    let mut redis = pool.redis();
    let keys = Vec::from_iter((0..1000).map(|index| format!("{index:0>400}")));
    for key in &keys {
        assert!(redis.call(&["SET", key, "x"]).is_ok());
    }
    let is_refused = |index| redis.try_write(index..index + 1, 0, 4000).remove(0).is_error("OOM");
    assert!((0..10_000).any(is_refused), "40 MB fitted in 32 MiB");
    let command = Vec::from_iter(["DEL"].into_iter().chain(keys.iter().map(String::as_str)));
    assert_eq!(redis.call(&command), Reply::Integer(1000));
    assert_eq!(redis.call(&["GET", &keys[0]]), Reply::Nil);
}
