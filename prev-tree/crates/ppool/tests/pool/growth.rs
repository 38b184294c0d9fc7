//! A pool that was made for few keys takes many.

use crate::common::*;

const KEYS: u32 = 24_000;

#[test]
fn the_index_grows_under_load_with_no_failed_call() {
    let mut pool = Pool::start(&["--keys", "1024"]);
    let buckets = |pool: &Pool| pool.status()["buckets"].as_u64().unwrap();
    let first = buckets(&pool);
    let load = Load::start(&pool);
    let mut redis = pool.redis();
    redis.write(0..KEYS, 0, 100);

    // The next mender goes on where this one stops.
    eventually("the index has begun to grow", || buckets(&pool) > first);
    pool.kill("mender0");
    redis.verify(0..KEYS, 0, 100);
    pool.revive("mender0");
    let mut round = 0;
    eventually("there is a bucket for each key", || {
        round += 1;
        redis.write(0..KEYS / 8, round, 100);
        assert_eq!(scan(&mut redis), KEYS as usize + Load::keys().count());
        let status = pool.status();
        status["buckets"].as_u64() >= Some(KEYS.into()) && status["buckets_to_split"] == 0
    });
    load.finish();
    pool.assert_sound();

    // A new box gets the larger index too.
    let new = free_address();
    pool.spawn_box("new", &new);
    pool.run(&["replace-box", &pool.node("box0").addr, &new]);
    pool.kill("box0");
    pool.kill("box1");
    redis.verify(0..KEYS / 8, round, 100);
    redis.verify(KEYS / 8..KEYS, 0, 100);
}

/// How many keys a scan lists, a key that comes twice counting twice.
fn scan(redis: &mut Redis) -> usize {
    let (mut cursor, mut listed) = ("0".to_string(), 0);
    loop {
        let reply = redis.call(&["SCAN", &cursor, "COUNT", "500"]);
        let Reply::Array(page) = &reply else { panic!("{reply:?}") };
        let [Reply::Text(next), Reply::Array(keys)] = &page[..] else { panic!("{reply:?}") };
        listed += keys.len();
        cursor = String::from_utf8_lossy(next).into();
        if cursor == "0" {
            return listed;
        }
    }
}
