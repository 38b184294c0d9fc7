//! What a tag may hold, and what its bucket may.

use crate::common::*;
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

#[test]
fn a_tag_holds_exactly_256_keys_and_8_mebibytes_and_leaves_room_for_strangers() {
    let pool = Pool::start(&[]);
    let mut redis = pool.redis();
    let mut tags = neighbours(&pool);
    // The most parts that a tag can have: all of its values but one are just over a part long.
    let values = |index| "v".repeat(if index == 0 { (32 << 10) - 255 } else { (32 << 10) + 1 });
    for tag in tags.by_ref().take(2) {
        for index in 0..256 {
            assert!(redis.call(&["SET", &format!("{tag}{index}"), &values(index)]).is_ok(), "{tag}{index}");
        }
        assert_refused(redis.call(&["SET", &format!("{tag}256"), ""]), "256 keys");
        assert_refused(redis.call(&["APPEND", &format!("{tag}0"), "v"]), "8 MiB");
        for (from, to) in [("0", "new"), ("new", "0")] {
            assert!(redis.call(&["RENAME", &format!("{tag}{from}"), &format!("{tag}{to}")]).is_ok());
        }
    }
    let stranger = tags.next().unwrap();
    assert!(fill(&mut redis, &stranger, 2).is_ok());
    assert_refused(fill(&mut redis, &stranger, 3), "--keys");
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
