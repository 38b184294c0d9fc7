//! Boxes join and leave under load.

use std::fs;

use crate::common::*;

#[track_caller]
fn assert_even(pool: &Pool, boxes: usize) {
    let status = pool.status();
    assert_eq!(status["healthy"], true, "{status}");
    let entries = status["boxes"].as_array().unwrap();
    let replicas = Vec::from_iter(entries.iter().map(|entry| entry["replicas_active"].as_u64().unwrap()));
    assert_eq!(replicas.len(), boxes);
    assert!(replicas.iter().max().unwrap() - replicas.iter().min().unwrap() <= 1, "{replicas:?}");
}

fn is_listed(pool: &Pool, address: &str) -> bool {
    fs::read_to_string(pool.path("pool.toml")).unwrap().contains(address)
}

#[test]
fn boxes_are_added_drained_and_replaced_with_no_failed_call() {
    let mut pool = Pool::start(&[]);
    pool.redis().write(0..3000, 0, 500);
    let load = Load::start(&pool);
    let new = [free_address(), free_address(), free_address()];
    for (index, address) in new.iter().enumerate() {
        pool.spawn_box(&format!("new{index}"), address);
    }

    pool.run(&["add-box", &new[0]]);
    assert_even(&pool, 4);
    pool.run(&["add-box", &new[1]]);
    assert_even(&pool, 5);

    let old = [pool.node("box0").addr, pool.node("box1").addr];
    pool.run(&["drain-box", &old[0]]);
    pool.kill("box0");
    assert_even(&pool, 4);
    pool.run(&["replace-box", &old[1], &new[2]]);
    pool.kill("box1");
    assert_even(&pool, 4);

    load.finish();
    assert!(new.iter().all(|address| is_listed(&pool, address)));
    assert!(!old.iter().any(|address| is_listed(&pool, address)));
    pool.assert_sound();
    pool.kill("box2");
    pool.redis().verify(0..3000, 0, 500);
}

#[test]
fn a_dead_box_of_three_is_replaced() {
    let mut pool = Pool::start(&[]);
    pool.redis().write(0..1000, 0, 500);
    pool.kill("box0");
    let new = free_address();
    pool.spawn_box("new", &new);
    pool.run(&["replace-box", &pool.node("box0").addr, &new]);
    assert_even(&pool, 3);
    pool.kill("box1");
    pool.redis().verify(0..1000, 0, 500);
}

#[test]
fn only_a_box_that_is_down_can_be_written_off() {
    let mut pool = Pool::start(&[]);
    pool.redis().write(0..100, 0, 500);
    let (old, new) = (pool.node("box0").addr.clone(), free_address());
    pool.spawn_box("new", &new);
    refuses(&mut pool.command(&["replace-box", "--lost", &old, &new]), "is running");
    pool.kill("box0");
    pool.run(&["replace-box", "--lost", &old, &new]);
    pool.kill("box1");
    pool.redis().verify(0..100, 0, 500);
}

#[test]
fn impossible_changes_are_refused() {
    let pool = Pool::start(&[]);
    let (before, nobody) = (fs::read(pool.path("pool.toml")).unwrap(), free_address());
    refuses(&mut pool.command(&["drain-box", &pool.node("box0").addr]), "add");
    refuses(&mut pool.command(&["drain-box", &nobody]), "not in this pool");
    refuses(&mut pool.command(&["add-box", &nobody]), &nobody);
    assert_eq!(fs::read(pool.path("pool.toml")).unwrap(), before);
    assert_even(&pool, 3);
}

#[test]
fn a_drain_names_the_witness_that_it_waits_for_and_ends_once_that_is_given_up() {
    let mut pool = Pool::start(&["--keys", "1024"]);
    let (old, witness, new) = (pool.node("box0").addr, pool.node("witness0").addr, free_address());
    let restart_mender = |pool: &mut Pool, rebuild_after| {
        pool.kill("mender0");
        pool.spawn("mender0", &mut pool.command(&["mender", "--rebuild-after", rebuild_after]));
    };
    restart_mender(&mut pool, "1");
    pool.kill("witness0");
    pool.spawn_box("new", &new);
    pool.run(&["add-box", &new]);
    eventually("the witness has left the lists", || pool.status()["witness_boxes"][0]["witness_of"] == 0);
    // A new mender does not know for how long it has been out.
    restart_mender(&mut pool, "3600");
    eventually("the witness is named", || {
        let output = pool.command(&["drain-box", &old, "--wait", "1"]).output().unwrap();
        String::from_utf8_lossy(&output.stderr).contains(&format!("witness {witness}"))
    });
    restart_mender(&mut pool, "1");
    pool.run(&["drain-box", &old]);
}
