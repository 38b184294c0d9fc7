//! Disks that are told old or sound while the third box is out, and the witnesses that tell.

use std::fs;

use testkit::{Load, Pool, Redis, Reply, eventually, free_address, refuses, value};

const KEYS: u32 = 200;
const BYTES: usize = 100;
const BOXES: [&str; 3] = ["box0", "box1", "box2"];

fn region(pool: &Pool, name: &str) -> String {
    pool.path(&format!("{name}.region"))
}

fn take_image(pool: &Pool, name: &str) {
    pool.freeze(name);
    fs::copy(region(pool, name), pool.path(&format!("{name}.image"))).unwrap();
    pool.thaw(name);
}

fn put_image_back(pool: &Pool, name: &str) {
    fs::rename(pool.path(&format!("{name}.image")), region(pool, name)).unwrap();
}

fn kill(pool: &Pool, names: &[&str]) {
    names.iter().for_each(|name| pool.kill(name));
}

fn revive(pool: &mut Pool, names: &[&str]) {
    names.iter().for_each(|name| pool.revive(name));
}

/// Any answer must be that of `round`. One key at a time, because a refusal can take a call's whole deadline.
#[track_caller]
fn is_served(redis: &mut Redis, index: u32, round: u32) -> bool {
    let reply = redis.read(index..index + 1).remove(0);
    let is_refused = reply.is_error("UNAVAILABLE");
    assert!(is_refused || reply == Reply::Text(value(index, round, BYTES)), "key:{index} is {reply:?}");
    !is_refused
}

/// Waits until all keys have the values of `round`, and then writes the next.
#[track_caller]
fn assert_serves(pool: &Pool, round: u32) {
    let mut redis = pool.redis();
    (0..KEYS).for_each(|index| eventually("the key is served", || is_served(&mut redis, index, round)));
    redis.write_through(&["UNAVAILABLE", "UNKNOWN"], 0..KEYS, round + 1, BYTES);
    redis.verify(0..KEYS, round + 1, BYTES);
}

/// Neither the first key nor the last is served until `status` has this complaint about `box0`, nor afterwards.
#[track_caller]
fn assert_refuses(pool: &Pool, round: u32, complaint: &str) {
    let (mut redis, complaint) = (pool.redis(), format!("{} {complaint}", pool.node("box0").addr));
    eventually(&complaint, || {
        let is_said = pool.status()["doubted_disks"].to_string().contains(&complaint);
        assert!(![0, KEYS - 1].into_iter().any(|index| is_served(&mut redis, index, round)));
        is_said
    });
}

/// Half of the keys are overwritten in round 1, and half are new. Only `box1` still has that round, and is down.
/// The image of `box0` is as young as can be: without a mender, nothing but those writes tells it from the disk.
fn lose_a_round(pool: &mut Pool) {
    let mut redis = pool.redis();
    redis.write(0..KEYS / 2, 0, BYTES);
    kill(pool, &["mender0", "box2"]);
    take_image(pool, "box0");
    redis.write(0..KEYS, 1, BYTES);
    kill(pool, &["box0", "box1"]);
    put_image_back(pool, "box0");
    revive(pool, &["box0", "box2", "mender0"]);
}

#[track_caller]
fn assert_the_third_box_brings_the_round_back(pool: &mut Pool) {
    pool.revive("box1");
    assert_serves(pool, 1);
    pool.wait_until_healthy();
    pool.assert_sound();
    pool.kill("box1");
    assert_serves(pool, 2);
}

#[test]
fn an_old_image_gives_no_answer_while_the_third_box_is_down() {
    let mut pool = Pool::start(&[]);
    lose_a_round(&mut pool);
    assert_refuses(&pool, 1, "has an old disk");
    assert_the_third_box_brings_the_round_back(&mut pool);
}

#[test]
fn an_old_image_gives_no_answer_if_the_witness_has_lost_its_notes_too() {
    let mut pool = Pool::start(&[]);
    lose_a_round(&mut pool);
    kill(&pool, &["mender0", "witness0"]);
    fs::remove_file(region(&pool, "witness0")).unwrap();
    revive(&mut pool, &["witness0", "mender0"]);
    assert_refuses(&pool, 1, "may have an old disk");
    assert_the_third_box_brings_the_round_back(&mut pool);
}

#[test]
fn an_old_image_serves_what_it_has_on_the_operators_word() {
    let mut pool = Pool::start(&[]);
    pool.redis().write(0..KEYS, 0, BYTES);
    eventually("every copy has landed", || pool.check()["lagging"] == 0);
    pool.kill("box2");
    take_image(&pool, "box0");
    pool.redis().write(0..KEYS, 1, BYTES);
    kill(&pool, &["box0", "box1"]);
    put_image_back(&pool, "box0");
    revive(&mut pool, &["box0", "box2"]);
    assert_refuses(&pool, 1, "has an old disk");

    let address = pool.node("box0").addr;
    refuses(&mut pool.command(&["trust-disk", &address]), "--accept-loss");
    pool.run(&["trust-disk", &address, "--accept-loss"]);
    assert_serves(&pool, 0);
    // What was given up does not return over later writes.
    assert_the_third_box_brings_the_round_back(&mut pool);
}

#[test]
fn a_box_that_restarts_while_the_third_is_down_serves_again_by_itself() {
    let mut pool = Pool::start(&[]);
    pool.kill("box2");
    pool.redis().write(0..KEYS, 0, BYTES);
    let everything = ["box0", "box1", "witness0", "mender0", "meta0", "gateway0"];
    for (round, names) in (0..).zip([&["box0"][..], &["mender0", "box1"], &["box1", "box0"], &everything]) {
        kill(&pool, names);
        revive(&mut pool, names);
        assert_serves(&pool, round);
    }
    pool.revive("box2");
    pool.wait_until_healthy();
    pool.kill("box0");
    assert_serves(&pool, 4);
}

#[test]
fn two_boxes_serve_after_a_power_loss_that_took_the_others_first() {
    let mut pool = Pool::start(&[]);
    pool.redis().write(0..KEYS, 0, BYTES);
    kill(&pool, &["mender0", "box0"]);
    pool.redis().write(0..KEYS, 1, BYTES);
    kill(&pool, &["box1", "box2", "witness0", "gateway0"]);
    revive(&mut pool, &["mender0", "box0", "box1", "witness0", "gateway0"]);
    assert_serves(&pool, 1);
}

#[test]
fn no_call_fails_for_a_witness_that_is_frozen_dead_or_empty() {
    let mut pool = Pool::start(&[]);
    let load = Load::start(&pool);
    pool.freeze("witness0");
    pool.redis().write(0..KEYS, 0, BYTES);
    pool.kill("witness0");
    assert_serves(&pool, 0);
    assert!(pool.status()["witness_boxes"][0]["state"] == "unreachable");
    fs::remove_file(region(&pool, "witness0")).unwrap();
    pool.revive("witness0");

    // A box is let in only by a mender, which has then met the witness too.
    pool.kill("box0");
    assert_serves(&pool, 1);
    pool.revive("box0");
    pool.wait_until_healthy();
    load.finish();
    pool.kill("box2");
    assert_serves(&pool, 2);
}

#[test]
fn a_box_restarts_and_is_let_in_while_the_witness_is_down() {
    let mut pool = Pool::start(&[]);
    pool.redis().write(0..KEYS, 0, BYTES);
    kill(&pool, &["witness0", "box0"]);
    pool.revive("box0");
    eventually("every key has three copies", || {
        let status = pool.status();
        status["is_whole"] == true && status["moves_left"] == 0
    });
    assert_serves(&pool, 0);
    kill(&pool, &BOXES);
    revive(&mut pool, &BOXES);
    assert_serves(&pool, 1);
}

#[test]
fn keys_wait_while_a_box_and_the_witness_are_out_and_serve_once_either_is_back() {
    let mut pool = Pool::start(&[]);
    pool.redis().write(0..KEYS, 0, BYTES);
    for (round, first) in (0..).zip(["witness0", "box2"]) {
        kill(&pool, &["witness0", "box2"]);
        assert!(!pool.redis().call(&["SET", "unwitnessed", "x"]).is_ok());
        pool.revive(first);
        assert_serves(&pool, round);
        pool.revive(if first == "box2" { "witness0" } else { "box2" });
        pool.wait_until_healthy();
    }
}

#[test]
fn a_witness_is_drained_and_added_under_load() {
    let mut pool = Pool::start(&[]);
    let is_listed =
        |pool: &Pool, address: &str| fs::read_to_string(pool.path("pool.toml")).unwrap().contains(address);
    let (old, new) = (pool.node("witness0").addr, free_address());
    let load = Load::start(&pool);
    pool.run(&["drain-box", &old]);
    pool.kill("witness0");
    assert!(pool.status()["lacks_witnesses"] == true && !is_listed(&pool, &old));

    // A bare pool outlasts the loss of a box.
    pool.kill("box1");
    pool.redis().write(0..KEYS / 2, 0, BYTES);
    pool.revive("box1");
    pool.wait_until_healthy();

    let file = region(&pool, "new");
    let words = ["box", "--file", &file, "--size", "1M", "--threads", "1", "--listen", &new, "--volatile"];
    pool.spawn_server("new", &mut pool.command(&words), &new);
    assert!(pool.run(&["add-box", "--witness", &new]).contains("is a witness of 3 boxes"));
    load.finish();
    assert!(pool.status()["lacks_witnesses"] == false && is_listed(&pool, &new));

    lose_a_round(&mut pool);
    assert_refuses(&pool, 1, "has an old disk");
    assert_the_third_box_brings_the_round_back(&mut pool);
}

#[test]
fn a_restarted_box_of_a_bare_pool_waits_for_the_third_or_an_operator() {
    let mut pool = Pool::start(&[]);
    pool.run(&["drain-box", &pool.node("witness0").addr]);
    kill(&pool, &["witness0", "box1"]);
    pool.redis().write(0..KEYS, 0, BYTES);
    pool.kill("box0");
    pool.revive("box0");
    assert_refuses(&pool, 0, "may have an old disk");
    pool.run(&["trust-disk", &pool.node("box0").addr, "--accept-loss"]);
    assert_serves(&pool, 0);
    assert_the_third_box_brings_the_round_back(&mut pool);
}

#[test]
fn status_names_the_disks_that_keys_wait_for_though_all_boxes_are_up() {
    let mut pool = Pool::start(&["--box-size", "16M", "--keys", "1024"]);
    let follow_the_advice = |pool: &Pool| {
        eventually("the advice opens the pool", || {
            let status = pool.status();
            let is_named =
                |it: &String| status["doubted_disks"].to_string().contains(&format!("trust-disk {it}"));
            if let Some(address) = BOXES.map(|name| pool.node(name).addr).into_iter().find(is_named) {
                pool.command(&["trust-disk", &address, "--accept-loss"]).output().unwrap();
            }
            status["partitions_down"] == 0
        })
    };
    pool.redis().write(0..KEYS, 0, BYTES);
    pool.run(&["drain-box", &pool.node("witness0").addr]);
    kill(&pool, &BOXES);
    revive(&mut pool, &["box0", "box1"]);
    follow_the_advice(&pool);
    assert_serves(&pool, 0);
    kill(&pool, &["mender0", "box0", "box1"]);
    revive(&mut pool, &["box0", "box1", "box2", "mender0"]);
    follow_the_advice(&pool);
    assert_serves(&pool, 1);
}
