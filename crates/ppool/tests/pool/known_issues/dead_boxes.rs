//! What one dead box should not stop.

use testkit::{Pool, eventually, free_address};

use super::{call, comes_soon, is_refused};
use crate::gateway::start_patient;

/// The index doubles only while all three boxes are there.
#[test]
#[should_panic(expected = "the tag takes no more keys")]
fn a_tag_outgrows_the_index_beside_a_dead_box() {
    let pool = start_patient(&["--keys", "1000"]);
    let mut redis = pool.redis();
    pool.kill("box1");
    for first in (0..40_000).step_by(1000) {
        let pairs = (first..first + 1000).flat_map(|seat| [format!("{{hall}}{seat}"), "taken".into()]);
        let reply = call(&mut redis, &["MSET"], pairs);
        assert!(!is_refused(&reply, "too many keys share"), "the tag takes no more keys: {reply:?}");
    }
}

/// The old box is still draining, and so takes no copy.
#[test]
#[should_panic(expected = "the new box's copies are not rebuilt")]
fn the_old_box_takes_its_copies_back_if_its_replacement_dies() {
    let mut pool = start_patient(&["--rebuild-after", "5"]);
    pool.redis().write(0..2000, 0, 10_000);
    pool.wait_until_healthy();
    let (old, new) = (pool.node("box0").addr, free_address());
    let copies_on_old = |pool: &Pool| {
        let status = pool.status();
        status["boxes"].as_array()?.iter().find(|it| it["address"] == old)?["replicas"].as_u64()
    };
    let all = copies_on_old(&pool).unwrap();
    pool.spawn_box("new", &new);
    // The old box stays in the pool, for all copies would take minutes at this pace.
    pool.run(&["pace", "64K"]);
    pool.spawn("replace-box", &mut pool.command(&["replace-box", &old, &new]));
    eventually("a copy has moved", || copies_on_old(&pool).is_some_and(|count| count < all));
    pool.kill("new");
    pool.run(&["pace", "off"]);
    eventually("the old box is seen with copies", || copies_on_old(&pool) > Some(0));
    assert!(comes_soon(|| copies_on_old(&pool) == Some(all)), "the new box's copies are not rebuilt");
}
