//! Large collections, as what is below their commands makes them: across gateways, in the slow lane, and in backups.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::gateway::start_patient;
use testkit::{Redis, Wire};

use crate::common::*;

fn member(number: i64) -> String {
    format!("fan:{number:040}")
}

/// Adds members to a sorted set, each with its number as its score.
fn join(redis: &mut Redis, key: &str, numbers: Range<i64>) {
    for some in Vec::from_iter(numbers).chunks(500) {
        let pairs = Vec::from_iter(some.iter().flat_map(|&number| [number.to_string(), member(number)]));
        let words = Vec::from_iter(["ZADD", key].into_iter().chain(pairs.iter().map(String::as_str)));
        assert_eq!(redis.call(&words), Reply::Integer(some.len() as i64));
    }
}

/// Waits until all jobs have ended and all dead nodes have been freed. Returns how many are left.
fn settle(pool: &Pool) -> u64 {
    let mut nodes = 0;
    eventually("only live nodes are left", || {
        let report = pool.check();
        nodes = report["nodes"].as_u64().unwrap();
        report["damaged"] == 0 && report["live_nodes"] == nodes && (nodes > 0 || report["keys"] == 0)
    });
    nodes
}

#[test]
fn a_gateway_without_a_cache_fetches_nodes_for_commands_transactions_and_scripts() {
    let mut pool = Pool::start(&[]);
    join(&mut pool.redis(), "room", 0..10_000);
    assert!(settle(&pool) > 50);
    let address = testkit::free_address();
    let mut gateway =
        pool.command(&["gateway", "--listen", &address, "--collections-mib", "0", "--timeout-ms", "20000"]);
    pool.spawn_server("forgetful", &mut gateway, &address);
    let mut redis = Redis::connect(&address);

    let ranks =
        redis.pipeline((0..200).map(|it| vec!["ZRANK".into(), "room".into(), member(it * 50).into()]));
    assert_eq!(ranks, Vec::from_iter((0..200).map(|it| Reply::Integer(it * 50))));
    // Each run but the last is thrown away, with its writes.
    for words in [&["MULTI"][..], &["INCR", "count"], &["ZREM", "room", &member(5000)]] {
        redis.call(words);
    }
    assert_eq!(redis.call(&["EXEC"]), Reply::Array(vec![Reply::Integer(1), Reply::Integer(1)]));
    let catching = "redis.call('INCR', KEYS[2]) local rank = redis.pcall('ZRANK', KEYS[1], ARGV[1]) \
                    return type(rank) == 'number' and rank or -1";
    assert_eq!(redis.call(&["EVAL", catching, "2", "room", "count", &member(7000)]), Reply::Integer(6999));
    assert_eq!(redis.call(&["GET", "count"]), Reply::text("2"));

    let slowly = |command| {
        format!(
            "for i = 1, 1e6 do end local sum = 0 \
             for i = 0, 99 do sum = sum + redis.call('{command}', KEYS[1], string.format('fan:%040d', 40 * i)) end return sum"
        )
    };
    assert_eq!(redis.call(&["EVAL_RO", &slowly("ZRANK"), "1", "room"]), Reply::Integer(40 * 4950));
    assert_eq!(redis.call(&["EVAL", &slowly("ZREM"), "1", "room"]), Reply::Integer(100));
    let slow_rename = "for i = 1, 1e6 do end return redis.call('RENAME', KEYS[1], KEYS[2])";
    assert!(redis.call(&["EVAL", slow_rename, "2", "room", "lobby"]).is_ok());
    settle(&pool);
    assert_eq!(pool.redis().call(&["ZRANK", "lobby", &member(9999)]), Reply::Integer(9898));
}

#[test]
fn a_watch_on_a_collection_outlasts_its_jobs_but_no_write() {
    let pool = start_patient(&[]);
    let mut wire = Wire::connect(&pool.node("gateway0").addr);
    // With this key it is one update, and with the other a transaction that would read no values.
    for (round, key) in (0..).zip(["{room}note", "note"].repeat(3)) {
        let pairs =
            String::from_iter((round * 500..(round + 1) * 500).map(|it| format!(" {it} {}", member(it))));
        wire.pipeline(&[&format!("ZADD room{pairs}"), "WATCH room"]);
        settle(&pool);
        let is_touched = round >= 4;
        if is_touched {
            assert_eq!(pool.redis().call(&["ZREM", "room", &member(round)]), Reply::Integer(1));
        }
        let replies = wire.pipeline(&["MULTI", &format!("SET {key} seen"), "EXEC"]);
        assert_eq!(replies[2], if is_touched { "*-1" } else { "*1 +OK" }, "round {round}");
    }
}

#[test]
fn listings_show_no_nodes_and_a_flush_frees_them() {
    let pool = start_patient(&["--allow-flush"]);
    let mut redis = pool.redis();
    join(&mut redis, "room", 0..5000);
    assert!(settle(&pool) > 20);
    assert_eq!(redis.call(&["DBSIZE"]), Reply::Integer(1));
    assert_eq!(redis.call(&["KEYS", "*"]), Reply::Array(vec![Reply::text("room")]));
    assert!(redis.call(&["FLUSHALL"]).is_ok());
    assert_eq!(settle(&pool), 0);
}

#[test]
fn an_export_under_load_takes_collections_of_one_instant_to_a_pool_of_another_shape() {
    const MEMBERS: i64 = 20_000;
    let (source, target) = (Pool::start(&[]), Pool::start(&["--boxes", "4"]));
    let mut redis = source.redis();
    join(&mut redis, "room", 0..MEMBERS);
    redis.call(&["PEXPIREAT", "room", "9000000000000"]);
    redis.call(&["RPUSH", "short", "one", "two"]);
    let long = "x".repeat(900 << 10);
    (0..2).for_each(|_| drop(redis.call(&["RPUSH", "long", &long])));
    let admit =
        "local first = redis.call('ZPOPMIN', KEYS[1]) return redis.call('ZADD', KEYS[2], first[2], first[1])";
    let (file, is_over) = (source.path("backup"), AtomicBool::new(false));
    let mut admit_one = || redis.call(&["EVAL", admit, "2", "room", "admitted"]);
    (0..200).for_each(|_| assert_eq!(admit_one(), Reply::Integer(1)));
    let said = std::thread::scope(|scope| {
        scope.spawn(|| {
            (0..10_000).take_while(|_| !is_over.load(Ordering::Relaxed)).for_each(|_| drop(admit_one()))
        });
        let said = source.run(&["export", &file]);
        is_over.store(true, Ordering::Relaxed);
        said
    });
    assert!(said.contains("exported 4 keys"), "{said}");

    for _ in 0..2 {
        assert!(target.run(&["import", &file]).contains("imported 4 keys"));
    }
    let mut redis = target.redis();
    let members = ["admitted", "room"].map(|key| match redis.call(&["ZRANGE", key, "0", "-1"]) {
        Reply::Array(members) => members,
        other => panic!("{other:?}"),
    });
    assert!(members.into_iter().flatten().eq((0..MEMBERS).map(|number| Reply::text(&member(number)))));
    assert_eq!(redis.call(&["PEXPIRETIME", "room"]), Reply::Integer(9_000_000_000_000));
    assert_eq!(redis.call(&["LINDEX", "short", "1"]), Reply::text("two"));
    assert!(redis.call(&["LINDEX", "long", "1"]) == Reply::text(&long));
    join(&mut redis, "room", MEMBERS..MEMBERS + 1000);
    settle(&target);
    target.assert_sound();
}

#[test]
fn streams_are_renamed_checked_printed_exported_and_imported_with_their_groups() {
    let (source, target) = (Pool::start(&[]), Pool::start(&[]));
    let [(source, mut old), (target, mut new)] = [source, target].map(|mut pool| {
        let address = testkit::free_address();
        let mut gateway = pool.command(&["gateway", "--listen", &address, "--timeout-ms", "80000"]);
        pool.spawn_server("patient", &mut gateway, &address);
        (pool, Wire::connect(&address))
    });
    old.pipeline(&Vec::from_iter(
        (1..=1000).map(|number| format!("XADD new {number} fan {}", member(number))),
    ));
    old.expect(
        "XGROUP CREATE new pay 0 => +OK
         XREADGROUP GROUP pay first COUNT 400 STREAMS new > => *1...
         XACK new pay 7 => :1
         RENAME new orders => +OK
         XADD empty MAXLEN 0 5 f v => $3 5-0",
    );
    assert!(settle(&source) > 2);
    let printed = source.run(&["get", "orders"]);
    assert!(printed.lines().eq((1..=1000).map(|number| format!("{number}-0 fan {}", member(number)))));

    source.run(&["export", &source.path("backup")]);
    assert!(target.run(&["import", &source.path("backup")]).contains("imported 2 keys"));
    for command in ["XINFO STREAM orders FULL COUNT 0", "XINFO STREAM empty"] {
        let whole = old.call(command);
        assert!(whole.starts_with('*') && new.call(command) == whole, "{command}");
    }
    old.expect("DEL orders empty => :2");
    assert_eq!(settle(&source), 0);
}
