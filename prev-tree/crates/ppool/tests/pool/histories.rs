//! `ppool restore`, as docs/operations.md has it. The gateway, meta and the catalog outlive each restore.

use std::fs;

use testkit::*;

const BOXES: [&str; 4] = ["box0", "box1", "box2", "witness0"];
const KEYS: u32 = 50;

fn region(pool: &Pool, name: &str) -> String {
    pool.path(&format!("{name}.region"))
}

fn write(pool: &Pool, value: &str) {
    let mut wire = Wire::connect(&pool.node("gateway0").addr);
    for key in 0..KEYS {
        eventually("a key is written", || wire.call(&format!("SET seat:{key} {value}")) == "+OK");
    }
}

/// Each key's first answer that is no refusal.
#[track_caller]
fn assert_all_are(pool: &Pool, value: &str) {
    let mut wire = Wire::connect(&pool.node("gateway0").addr);
    for key in 0..KEYS {
        let mut reply = String::new();
        eventually("a key is read", || {
            reply = wire.call(&format!("GET seat:{key}"));
            !reply.starts_with('-')
        });
        assert!(reply.ends_with(value), "seat:{key} is {reply}");
    }
}

fn keep_copies(pool: &Pool) {
    for name in BOXES {
        fs::copy(region(pool, name), region(pool, name) + ".copy").unwrap();
    }
}

/// Stops all boxes, and starts these on their copies.
fn put_back(pool: &mut Pool, names: &[&str]) {
    BOXES.iter().for_each(|name| pool.kill(name));
    for name in names {
        fs::copy(region(pool, name) + ".copy", region(pool, name)).unwrap();
        pool.revive(name);
    }
}

fn complaint(pool: &Pool, args: &[&str]) -> String {
    let output = finish(&mut pool.command(args));
    assert!(!output.status.success(), "{args:?} has succeeded");
    String::from_utf8_lossy(&output.stderr).into_owned()
}

/// With no mender, nothing but the history tells the third disk from a sound one.
#[test]
fn a_disk_that_a_restore_has_given_up_brings_no_write_back() {
    let mut pool = Pool::start(&["--box-size", "16M"]);
    write(&pool, "copied");
    pool.kill("mender0");
    BOXES.iter().for_each(|name| pool.freeze(name));
    keep_copies(&pool);
    BOXES.iter().for_each(|name| pool.thaw(name));
    write(&pool, "given-up");
    put_back(&mut pool, &["box0", "box1", "witness0"]);
    let third = pool.node("box2").addr;
    assert!(complaint(&pool, &["restore"]).contains("add --accept-loss"));
    assert!(complaint(&pool, &["restore", "--accept-loss"]).contains(&format!("--lost {third}")));
    assert!(
        complaint(&pool, &["restore", "--accept-loss", "--lost", "127.0.0.1:1"]).contains("has a box at")
    );
    pool.run(&["restore", "--accept-loss", "--lost", &third]);
    pool.revive("mender0");
    assert_all_are(&pool, "copied");
    pool.revive("box2");
    pool.wait_until_healthy();
    assert_all_are(&pool, "copied");
    pool.assert_sound();
}

#[test]
fn a_mender_waits_for_the_command_and_nobody_can_trust_a_disk_that_it_has_given_up() {
    let mut pool = Pool::start(&["--box-size", "16M"]);
    write(&pool, "copied");
    BOXES.iter().for_each(|name| pool.kill(name));
    keep_copies(&pool);
    BOXES.iter().for_each(|name| pool.revive(name));
    pool.wait_until_healthy();
    write(&pool, "given-up");
    put_back(&mut pool, &["box0", "box1", "witness0"]);
    let log = pool.path("logs/mender0.log");
    eventually("the mender names the command", || {
        fs::read_to_string(&log).unwrap().contains("ppool restore")
    });
    let third = pool.node("box2").addr;
    for _ in 0..2 {
        pool.run(&["restore", "--accept-loss", "--lost", &third]);
    }
    assert_all_are(&pool, "copied");
    write(&pool, "restored");

    pool.kill("box0");
    pool.revive("box2");
    let status = finish(&mut pool.command(&["status"]));
    let status = String::from_utf8_lossy(&[status.stdout, status.stderr].concat()).into_owned();
    assert!(status.contains("a restore has given up") && !status.contains("trust-disk"), "{status}");
    assert!(complaint(&pool, &["trust-disk", &third, "--accept-loss"]).contains("counts as empty"));
    pool.revive("box0");
    pool.wait_until_healthy();
    assert_all_are(&pool, "restored");
    pool.assert_sound();
}
