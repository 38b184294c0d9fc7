//! Tools that fail, or say what is not so.

use testkit::{Pool, eventually, finish};

use super::{small_pool, soon};

/// The manual restarts the next rack once `status` says `healthy`.
#[test]
#[should_panic(expected = "it is called healthy")]
fn a_pool_whose_only_witness_is_down_is_not_called_healthy() {
    let pool = small_pool(&[]);
    pool.kill("witness0");
    let mut said = String::new();
    eventually("the boxes are all in", || {
        said = String::from_utf8(finish(&mut pool.command(&["status"])).stdout).unwrap();
        said.contains("three copies")
    });
    assert!(!said.starts_with("healthy"), "it is called healthy: {said}");
}

#[test]
#[should_panic(expected = "no key is counted as down")]
fn keys_that_lack_a_box_and_their_witness_are_counted_as_down() {
    let pool = small_pool(&[]);
    ["witness0", "box0"].into_iter().for_each(|name| pool.kill(name));
    let mut status = pool.status();
    eventually("the two other boxes are seen", || {
        status = pool.status();
        [1, 2].into_iter().all(|index| status["boxes"][index]["state"] == "up")
    });
    assert_ne!(status["partitions_down"], 0, "no key is counted as down");
}

#[test]
#[should_panic(expected = "the room has not changed")]
fn status_sees_room_go_while_meta_is_down() {
    let pool = small_pool(&[]);
    let room = |pool: &Pool| pool.status()["writable_bytes"].as_u64();
    eventually("the room is known", || room(&pool) > Some(10 << 20));
    let is_supplied =
        |index: usize| pool.status()["boxes"][index]["free_list_bytes"].as_u64() > Some(8 << 20);
    eventually("meta has handed it out", || (0..3).all(is_supplied));
    ["mender0", "meta0"].into_iter().for_each(|name| pool.kill(name));
    pool.redis().write_through(&["UNAVAILABLE", "UNKNOWN"], 100..1100, 0, 4000);
    assert!(
        soon(|| room(&pool).is_some_and(|bytes| (1..9 << 20).contains(&bytes))),
        "the room has not changed"
    );
}
