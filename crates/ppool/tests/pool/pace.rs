//! The operator's cap. These bound a rate from above, so a busy machine cannot fail them.

use std::time::{Duration, Instant};

use testkit::{Pool, eventually, metric};

#[test]
fn the_cap_holds_for_a_doubling() {
    const CAP: u32 = 4 << 20;
    const KEYS: u32 = 6000;
    let mut pool = Pool::start(&["--keys", "1024"]);
    pool.run(&["pace", &CAP.to_string()]);
    pool.kill("mender0");
    pool.redis().write_through(&["UNAVAILABLE", "UNKNOWN"], 0..KEYS, 0, 3000);
    let (buckets, began) = (pool.status()["buckets"].as_u64().unwrap(), Instant::now());
    pool.revive("mender0");
    eventually("the index has doubled", || {
        let status = pool.status();
        status["buckets"].as_u64() >= Some(2 * buckets) && status["buckets_to_split"] == 0
    });
    let least = Duration::from_secs_f64(0.8 * f64::from(KEYS * 3000) / f64::from(CAP));
    assert!(began.elapsed() > least, "it took {:?}", began.elapsed());
}

#[test]
fn the_cap_holds_for_the_scrub_of_all_menders_until_it_is_lifted() {
    let pool = Pool::start(&["--keys", "4096", "--menders", "2"]);
    pool.run(&["pace", "64K"]);
    let (mut redis, mender) = (pool.redis(), pool.node("mender0").addr);
    // A pass over these takes minutes at that rate.
    redis.write_through(&["UNAVAILABLE", "UNKNOWN"], 0..2000, 0, 3000);
    // In a pool without writes the scrub would rest.
    let mut passes = || {
        redis.try_write(0..1, 0, 3000);
        metric(&mender, "ppool_scrub_passes_total").unwrap()
    };
    let (before, began) = (passes(), Instant::now());
    eventually("some time has passed", || {
        let made = passes() - before;
        assert!(made <= 2.0, "{made} passes in {:?}", began.elapsed());
        began.elapsed() > Duration::from_secs(8)
    });
    pool.run(&["pace", "off"]);
    eventually("the scrub is quick again", || passes() > before + 2.0);
}
