//! Space runs out, comes back, and changes shape.

use std::fs::File;
use std::os::unix::fs::FileExt;

use layout::{Array, Map};

use crate::common::*;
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
fn a_full_pool_refuses_writes_serves_gets_and_deletes_reopens_and_recovers() {
    let mut pool = Pool::start(&["--box-size", "32M"]);
    let mut redis = pool.redis();
    let (stored, refusal) = (0..10_000)
        .map(|index| (index, redis.try_write(index..index + 1, 0, 4000).remove(0)))
        .find(|(_, reply)| !reply.is_ok())
        .expect("40 MB fitted in 32 MiB");
    assert!(refusal.is_error("OOM"), "{refusal:?}");
    assert!(stored > 5000, "full after only {stored} values");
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
    // Survivors are scattered over so much of the heap that the large values fit only if it is compacted.
    let (small_keys, stride) = (30_000, 12);
    redis.write_through(&["OOM"], 0..small_keys, 0, 64);
    redis.delete((0..small_keys).filter(|index| index % stride != 0));
    let growing = small_keys..small_keys + 2100;
    for length in [64, 256, 1024, 4096] {
        redis.write_through(&["OOM"], growing.clone(), 1, length);
    }
    redis.verify(growing, 1, 4096);
    for index in (0..small_keys).step_by(stride as usize) {
        redis.verify(index..index + 1, 0, 64);
    }
    pool.assert_sound();
    let mender = pool.node("mender0").addr;
    eventually("the mender reports it", || metric(&mender, "ppool_compacted_bytes_total") > Some(0.0));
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
