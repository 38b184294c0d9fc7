//! What goes on, and what is refused, while nodes are away.

use crate::common::*;

#[track_caller]
fn assert_refused(redis: &mut Redis) {
    assert!(redis.call(&["GET", "key:0"]).is_error("UNAVAILABLE"));
    match redis.call(&["SET", "refused", "x"]) {
        reply if reply.is_error("UNAVAILABLE") => {}
        // Its swap may have been sent to a box that was not yet known to be away.
        reply => assert!(reply.is_error("UNKNOWN"), "{reply:?}"),
    }
}

#[test]
fn one_frozen_box_needs_nobodys_help_and_two_are_refused_until_one_wakes() {
    let pool = Pool::start(&[]);
    let mut redis = pool.redis();
    redis.write(0..300, 0, 500);
    pool.kill("mender0");
    pool.kill("meta0");

    pool.freeze("box0");
    redis.verify(0..300, 0, 500);
    redis.write_through(&["UNKNOWN"], 0..300, 1, 500);
    redis.write(0..300, 2, 500);

    pool.freeze("box1");
    assert_refused(&mut redis);

    // box0 missed both rounds, and must not bring round 0 back.
    pool.thaw("box0");
    eventually("gets are served", || !redis.call(&["GET", "key:0"]).is_error("UNAVAILABLE"));
    redis.verify(0..300, 2, 500);
    redis.write(0..300, 3, 500);
}

#[test]
fn one_dead_box_needs_nobodys_help_and_two_are_refused() {
    let pool = Pool::start(&[]);
    let mut redis = pool.redis();
    redis.write(0..300, 0, 500);
    for name in ["mender0", "meta0", "box2"] {
        pool.kill(name);
    }
    redis.verify(0..300, 0, 500);
    redis.write(0..300, 1, 500);
    redis.verify(0..300, 1, 500);
    pool.run(&["put", "from", "a new server"]);
    assert_eq!(pool.status()["healthy"], false);

    pool.kill("box0");
    assert_refused(&mut redis);
}

#[test]
fn keys_with_a_majority_carry_on_while_others_are_refused() {
    let pool = Pool::start(&["--boxes", "5"]);
    let mut redis = pool.redis();
    redis.write(0..60, 0, 100);
    pool.kill("box0");
    pool.kill("box1");
    let replies = redis.read(0..60);
    let refused = replies.iter().filter(|reply| reply.is_error("UNAVAILABLE")).count();
    let right =
        (0..).zip(&replies).filter(|&(index, reply)| *reply == Reply::Text(value(index, 0, 100))).count();
    assert!(refused > 0 && right > 0 && refused + right == 60, "{refused} refused, {right} right");
}

#[test]
fn losing_a_rack_costs_no_key_its_majority() {
    let pool = Pool::start(&["--boxes", "6", "--racks", "3"]);
    let mut redis = pool.redis();
    redis.write(0..1000, 0, 100);
    pool.kill("box1");
    pool.kill("box4");
    assert_eq!(pool.status()["partitions_down"], 0);
    redis.verify(0..1000, 0, 100);
    redis.write(0..1000, 1, 100);
}

#[test]
fn without_meta_writes_live_off_the_free_list_and_resume_when_it_returns() {
    let mut pool = Pool::start(&["--box-size", "32M"]);
    pool.kill("meta0");
    pool.kill("gateway0");
    pool.revive("gateway0");
    let mut redis = pool.redis();
    redis.write(100..200, 0, 4000);

    let refusal = (0..200).find_map(|round| {
        let refused = redis.try_write(0..50, round, 4000).into_iter().find(|reply| !reply.is_ok());
        refused.map(|reply| (round, reply))
    });
    let (rounds, reply) = refusal.expect("the free list never ran out");
    assert!(reply.is_error("OOM"), "{reply:?}");
    assert!(rounds * 50 * 4000 > 16 << 20, "only {rounds} rounds fitted");
    redis.verify(100..200, 0, 4000);

    pool.revive("meta0");
    redis.write_through(&["OOM"], 0..50, 1000, 4000);
    redis.verify(0..50, 1000, 4000);
}

#[test]
fn a_second_meta_takes_over_and_the_one_that_wakes_does_no_harm() {
    let pool = Pool::start(&["--box-size", "32M", "--metas", "2"]);
    let mut redis = pool.redis();
    redis.write(1000..2000, 0, 1000);
    let mut overwrite_the_pool =
        || (0..20).for_each(|round| redis.write_through(&["OOM"], 0..500, round, 4000));
    pool.freeze("meta0");
    overwrite_the_pool();
    pool.thaw("meta0");
    overwrite_the_pool();
    pool.kill("meta1");
    overwrite_the_pool();
    redis.verify(0..500, 19, 4000);
    redis.verify(1000..2000, 0, 1000);
    pool.assert_sound();
}
