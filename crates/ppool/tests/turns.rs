//! Gateways take turns at a key within their default timeout. That holds only without overload, so this is a program of its
//! own, which Cargo runs while no other test does.

use std::thread;

use testkit::{Pool, Redis, Reply, SLOWLY};

/// Lost races run a script again, in both lanes.
#[test]
fn racing_scripts_through_two_gateways_each_count_once() {
    let pool = Pool::start(&["--gateways", "2"]);
    let transfer = "local from = tonumber(redis.call('GET', KEYS[1]))
        assert(from + (redis.call('HGET', KEYS[2], 'balance') or 0) == 1000)
        redis.call('SET', KEYS[1], from - 1)
        return redis.call('HINCRBY', KEYS[2], 'balance', 1)";
    assert!(pool.redis().call(&["SET", "{bank}a", "1000"]).is_ok());
    let transfers = |gateway: &str, lane: &str, count: usize| {
        let mut redis = Redis::connect(&pool.node(gateway).addr);
        let script = format!("{lane}{transfer}");
        let replies = std::iter::repeat_with(|| redis.call(&["EVAL", &script, "2", "{bank}a", "{bank}b"]));
        // A slow script may be overtaken too often. It says so, and has then changed nothing.
        let done = replies.filter(|reply| lane.is_empty() || !reply.is_error("UNAVAILABLE"));
        Vec::from_iter(done.take(count))
    };
    let racers =
        [("gateway0", "", 300), ("gateway1", "", 300), ("gateway0", SLOWLY, 20), ("gateway1", SLOWLY, 20)];
    let replies = thread::scope(|scope| {
        let threads =
            racers.map(|(gateway, lane, count)| scope.spawn(move || transfers(gateway, lane, count)));
        threads.map(|thread| thread.join().unwrap()).concat()
    });
    assert!((1..=640).all(|balance| replies.contains(&Reply::Integer(balance))), "{replies:?}");
    assert_eq!(pool.redis().call(&["GET", "{bank}a"]), Reply::text("360"));
}
