//! When its scan of a gateway ends, GLIDE takes all hash slots that this has now for scanned, unless its epoch has changed.

use testkit::{Pool, Redis, Reply, eventually};

use super::{port, spawn_gateway};

/// Waits until the gateway is one of `size`.
fn epoch_among(size: usize, redis: &mut Redis) -> u64 {
    let mut info = String::new();
    eventually("the gateway has the map", || {
        let Reply::Text(text) = redis.call(&["CLUSTER", "INFO"]) else { return false };
        info = String::from_utf8(text).unwrap();
        info.contains(&format!("cluster_size:{size}\r"))
    });
    let epoch = info.lines().find_map(|line| line.strip_prefix("cluster_my_epoch:")?.parse().ok());
    epoch.unwrap_or_else(|| panic!("no epoch in {info}"))
}

#[test]
fn a_gateway_that_takes_over_hash_slots_shows_another_epoch() {
    let mut pool = Pool::start(&["--gateways", "0"]);
    let [stays, goes] = [(); 2].map(|()| spawn_gateway(&mut pool, &["--cluster", "--threads", "1"]));
    let mut redis = Redis::connect(&stays);
    let before = epoch_among(2, &mut redis);
    pool.kill(&format!("gateway-{}", port(&goes)));
    assert_ne!(epoch_among(1, &mut redis), before);
}
