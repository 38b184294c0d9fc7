//! The operator's cap, and what it must not hold up. Rates are bounded only from above, which a busy machine cannot fail.

use std::time::{Duration, Instant};

use testkit::{Pool, eventually, free_address, metric};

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

/// A pool whose doubling takes many minutes.
fn amid_a_capped_doubling() -> Pool {
    let mut pool = Pool::start(&["--keys", "1024"]);
    pool.run(&["pace", "64K"]);
    pool.kill("mender0");
    pool.redis().write_through(&["UNAVAILABLE", "UNKNOWN"], 0..6000, 0, 3000);
    pool.revive("mender0");
    eventually("the index doubles", || pool.status()["buckets_to_split"].as_u64() > Some(0));
    pool
}

#[test]
fn a_capped_doubling_holds_up_no_move_and_ends_when_the_cap_is_lifted() {
    let (mut pool, new) = (amid_a_capped_doubling(), free_address());
    pool.spawn_box("new", &new);
    pool.spawn("add-box", &mut pool.command(&["add-box", &new]));
    eventually("moves begin", || pool.status()["boxes"][3]["replicas"].as_u64() > Some(0));
    assert_ne!(pool.status()["buckets_to_split"], 0);
    pool.run(&["pace", "off"]);
    eventually("the index has doubled", || pool.status()["buckets_to_split"] == 0);
}

#[test]
fn keys_are_reaped_under_the_cap() {
    let pool = amid_a_capped_doubling();
    let (mut redis, mender) = (pool.redis(), pool.node("mender0").addr);
    for key in (0..200).map(|it| format!("hold{it}")) {
        eventually("it is held", || redis.call(&["SET", &key, "x", "PX", "100"]).is_ok());
    }
    eventually("most are reaped", || metric(&mender, "ppool_expired_keys_total") > Some(100.0));
    assert_ne!(pool.status()["buckets_to_split"], 0);
}

/// The box that is left has missed the cap, so its map says that there is none.
#[test]
fn a_map_that_most_boxes_do_not_confirm_grants_nothing() {
    let pool = Pool::start(&[]);
    pool.freeze("box0");
    eventually("it is out", || pool.status()["boxes"][0]["state"] == "unreachable");
    pool.run(&["pace", "1M"]);
    ["mender0", "meta0", "gateway0", "box1", "box2"].into_iter().for_each(|name| pool.kill(name));
    pool.thaw("box0");
    testkit::refuses(&mut pool.command(&["pace", "off"]), "does not answer");
}
