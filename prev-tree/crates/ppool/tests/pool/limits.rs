//! What a tag may hold, and what its bucket may.

use crate::common::*;
use crate::gateway::start_patient;
use crate::salvage::with_server;

/// Tags that all have the same bucket.
fn neighbours(pool: &Pool) -> impl Iterator<Item = String> + use<> {
    let geometry = with_server(pool, async |server| server.node().geometry);
    let bucket = move |tag: &str| geometry.locate(tag.as_bytes()).0;
    (0..).map(|number| format!("{{{number}}}")).filter(move |tag| bucket(tag) == bucket("{0}"))
}

/// Gives `tag` this many keys, each with a value of one byte.
pub fn fill(redis: &mut Redis, tag: &str, keys: u32) -> Reply {
    let pairs = (0..keys).flat_map(|index| [format!("{tag}{index}").into(), "x".into()]);
    redis.pipeline([["MSET".into()].into_iter().chain(pairs).collect()]).remove(0)
}

#[track_caller]
fn assert_refused(reply: Reply, words: &str) {
    assert!(reply.is_error("ERR") && format!("{reply:?}").contains(words), "{reply:?}");
}

/// A key that it lacks is then looked for outside its bucket.
fn has_overflowed(pool: &Pool, tag: &str) -> bool {
    with_server(pool, async |server| {
        let found = server.find(format!("{tag}absent").as_bytes()).await.unwrap();
        layout::is_outlying_rank(server.sight(&found).rank)
    })
}

#[test]
fn a_tag_has_256_keys_and_8_mebibytes_in_its_bucket_and_leaves_room_for_strangers() {
    let pool = start_patient(&[]);
    let mut redis = pool.redis();
    let mut tags = neighbours(&pool);
    // The most parts that a tag can have: all of its values but one are just over a part long.
    let values = |index| "v".repeat(if index == 0 { (32 << 10) - 255 } else { (32 << 10) + 1 });
    for tag in tags.by_ref().take(2) {
        for index in 0..256 {
            assert!(redis.call(&["SET", &format!("{tag}{index}"), &values(index)]).is_ok(), "{tag}{index}");
        }
        for (from, to) in [("0", "new"), ("new", "0")] {
            assert!(redis.call(&["RENAME", &format!("{tag}{from}"), &format!("{tag}{to}")]).is_ok());
        }
    }
    let stranger = tags.next().unwrap();
    assert!(fill(&mut redis, &stranger, 2).is_ok());
    assert_refused(fill(&mut redis, &stranger, 3), "--keys");

    // One more key is too much for a bucket, and so is one more byte.
    for (tag, [command, key, value]) in neighbours(&pool).zip([["SET", "256", ""], ["APPEND", "0", "v"]]) {
        assert!(!has_overflowed(&pool, &tag), "{tag} has overflowed too soon");
        let reply = redis.call(&[command, &format!("{tag}{key}"), value]);
        assert!(!matches!(reply, Reply::Error(_)), "{command}: {reply:?}");
        assert!(has_overflowed(&pool, &tag), "{command} has not made {tag} overflow");
    }
}

fn patient_pool() -> (Pool, Redis, String) {
    let mut pool = Pool::start(&["--gateways", "0"]);
    let address = crate::gateway::spawn_gateway(&mut pool, &["--timeout-ms", "60000"]);
    (pool, Redis::connect(&address), address)
}

#[test]
fn a_tag_that_overflows_by_bytes_limits_only_the_keys_that_stay() {
    let (_pool, mut redis, _) = patient_pool();
    assert!(fill(&mut redis, "{t}", 17).is_ok());
    let grow = |redis: &mut Redis, index| redis.call(&["SETRANGE", &format!("{{t}}{index}"), "999999", "v"]);
    for index in (0..16).chain([17]) {
        assert_eq!(grow(&mut redis, index), Reply::Integer(1_000_000));
    }
    assert_refused(grow(&mut redis, 16), "16 MiB");
    assert_eq!(redis.call(&["DEL", "{t}16"]), Reply::Integer(1));
    assert_eq!(grow(&mut redis, 16), Reply::Integer(1_000_000));
}

#[test]
fn the_keys_of_a_large_tag_are_like_any_others() {
    let (pool, mut redis, address) = patient_pool();
    let long = format!("{{t}}{}", "k".repeat(1021));
    // The second has more keys than a bucket takes in one call.
    assert!(fill(&mut redis, "{t}", 200).is_ok() && fill(&mut redis, "{u}", 520).is_ok());
    assert!(fill(&mut redis, "{t}", 260).is_ok());
    let members = Vec::from_iter((0..400).map(|number| format!("{number:0>64}")));
    let push = Vec::from_iter(["RPUSH", "{t}list"].into_iter().chain(members.iter().map(String::as_str)));
    let slow =
        "local ballast = ('x'):rep(2e6) return redis.call('INCRBY', '{t}count', #redis.call('GET', KEYS[1]))";
    for (command, number) in [
        (&["EXISTS", "{t}0", "{t}259", "{t}260", "{u}519"][..], 3),
        (&["SETNX", "{t}259", "y"], 0),
        (&["SETNX", &long, "y"], 1),
        (&["INCR", "{t}count"], 1),
        (&["EVAL", slow, "1", "{t}0"], 2),
        (&push, 400),
        (&["DEL", "{t}1"], 1),
        (&["RENAMENX", "{t}list", "{t}1"], 1),
        (&["PEXPIRE", "{t}2", "1"], 1),
        (&["PEXPIRE", "{t}258", "1"], 1),
    ] {
        assert_eq!(redis.call(command), Reply::Integer(number), "{command:?}");
    }
    let mut watcher = testkit::Wire::connect(&address);
    for watched in ["{t}0", "{t}259", "{t}absent"] {
        watcher.expect(&format!("WATCH {watched} {{t}}3 => +OK"));
        redis.call(&["SET", watched, "z"]);
        redis.call(&["DEL", "{t}absent"]);
        watcher.expect("MULTI => +OK \n INCR {t}count => +QUEUED \n EXEC => *-1");
    }
    watcher.expect(
        "WATCH {t}0 {t}1 {t}259 => +OK \n MULTI => +OK \n GET {t}count => +QUEUED \n EXEC => *1 $1 2",
    );
    eventually("both have expired", || redis.call(&["DBSIZE"]) == Reply::Integer(780));

    let file = pool.path("backup");
    pool.run(&["export", &file]);
    let (copy, copied, _) = patient_pool();
    copy.run(&["import", &file]);
    for (pool, mut redis) in [(&pool, redis), (&copy, copied)] {
        assert_eq!(redis.call(&["INCR", "{t}count"]), Reply::Integer(3));
        assert_eq!(redis.call(&["LPOS", "{t}1", &members[399]]), Reply::Integer(399));
        assert_eq!(redis.call(&["KEYS", "{t}k*"]), Reply::Array(vec![redis.call(&["ECHO", &long])]));
        assert_eq!(pool.check()["keys"], 780);
    }
}

#[test]
fn expired_keys_count_against_no_limit() {
    let pool = Pool::start(&[]);
    // Its scrub would delete them.
    pool.kill("mender0");
    let mut redis = pool.redis();
    for index in 0..1100 {
        let reply = redis.call(&["SET", &format!("{{show}}{index}"), "x", "PX", "1"]);
        assert!(reply.is_ok(), "hold {index}: {reply:?}");
        if index % 100 == 0 {
            std::thread::sleep(std::time::Duration::from_millis(2));
        }
    }
}

#[test]
fn an_import_that_the_index_has_no_room_for_says_what_it_needs_and_changes_nothing() {
    let source = Pool::start(&[]);
    let mut small = Pool::start(&["--keys", "1024"]);
    let mut redis = source.redis();
    for tag in neighbours(&small).take(5) {
        assert!(fill(&mut redis, &tag, 256).is_ok());
    }
    let file = source.path("backup");
    source.run(&["export", &file]);
    // Nobody else doubles the index.
    small.kill("mender0");
    refuses(&mut small.command(&["import", &file]), "see that a mender runs");
    assert_eq!(small.check()["keys"], 0);

    small.revive("mender0");
    small.run(&["import", &file]);
    assert_eq!(small.check()["keys"], 1280);
}
