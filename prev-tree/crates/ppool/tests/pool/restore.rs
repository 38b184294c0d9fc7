//! All boxes are put back to an earlier copy, and nobody runs `ppool restore`. `histories` has the command.

use std::fs;

use client::{Condition, Expiry};
use testkit::Wire;

use crate::common::*;
use crate::salvage::with_server;

const BOXES: [&str; 4] = ["box0", "box1", "box2", "witness0"];

/// Stops the mender and all boxes, and starts them again. Meanwhile `change` gets the path of each region.
fn restart(pool: &mut Pool, change: impl Fn(&str)) {
    pool.kill("mender0");
    fs::remove_file(pool.path("catalog.redb")).unwrap();
    for name in BOXES {
        pool.kill(name);
    }
    for name in BOXES {
        change(&pool.path(&format!("{name}.region")));
    }
    for name in BOXES.into_iter().chain(["mender0"]) {
        pool.revive(name);
    }
    pool.wait_until_healthy();
}

fn copy(pool: &mut Pool) {
    restart(pool, |region| assert!(fs::copy(region, format!("{region}.copy")).is_ok()));
}

fn restore(pool: &mut Pool) {
    restart(pool, |region| assert!(fs::copy(format!("{region}.copy"), region).is_ok()));
}

/// A gateway refuses calls until it has its leases again.
fn insist(wire: &mut Wire, commands: &[&str]) {
    for command in commands {
        eventually(command, || !wire.call(command).starts_with('-'));
    }
}

fn watch(pool: &Pool, key: &str) -> Wire {
    let mut wire = Wire::connect(&pool.node("gateway0").addr);
    eventually("the key is watched", || wire.pipeline(&["UNWATCH", &format!("WATCH {key}")])[1] == "+OK");
    wire
}

fn exec(wire: &mut Wire, key: &str) -> String {
    insist(wire, &[&format!("GET {key}")]);
    wire.pipeline(&["MULTI", &format!("SET {key} alice"), "EXEC"]).pop().unwrap()
}

/// Each key is written as often after the restore as between the copy and the `WATCH`.
fn watch_across_a_restore(is_paused: bool) {
    let mut pool = Pool::start(&["--box-size", "16M"]);
    let mut bob = Wire::connect(&pool.node("gateway0").addr);
    insist(&mut bob, &["SET seat unsold", "SET hold unsold"]);
    copy(&mut pool);
    insist(&mut bob, &["SET seat free", "PEXPIREAT hold 9000000000000", "SET gone 1", "DEL gone"]);
    let watches = ["seat", "hold", "gone"].map(|key| (key, watch(&pool, key)));
    if is_paused {
        pool.freeze("gateway0");
    }
    restore(&mut pool);
    pool.thaw("gateway0");
    insist(&mut bob, &["SET seat bob", "PEXPIREAT hold 9000000000001", "SET gone 2", "DEL gone"]);
    let missed =
        watches.into_iter().filter_map(|(key, mut it)| (exec(&mut it, key) == "*1 +OK").then_some(key));
    assert_eq!(Vec::from_iter(missed), [""; 0], "EXEC has missed a write");
}

#[test]
fn a_watch_that_outlives_a_restore_notices_what_was_written_since() {
    watch_across_a_restore(false);
}

#[test]
fn a_watch_on_a_gateway_that_sleeps_through_a_restore_notices_what_was_written_since() {
    watch_across_a_restore(true);
}

/// A doubling gives some values new write ids.
#[test]
fn a_watch_outlives_a_doubling() {
    let pool = Pool::start(&["--keys", "1024"]);
    let buckets = pool.status()["buckets"].as_u64().unwrap();
    let mut redis = pool.redis();
    redis.write(0..250, 0, 10);
    let keys = Vec::from_iter((0..250).map(|index| format!("key:{index}"))).join(" ");
    let mut wire = watch(&pool, &keys);
    redis.write(250..buckets as u32 * 2, 0, 10);
    eventually("the index has doubled", || {
        let status = pool.status();
        status["buckets"].as_u64() > Some(buckets) && status["buckets_to_split"] == 0
    });
    assert_ne!(exec(&mut wire, "key:0"), "*-1");
}

#[test]
fn a_watch_outlives_a_restart_of_all_boxes() {
    let mut pool = Pool::start(&["--box-size", "16M"]);
    pool.redis().write(0..1, 0, 10);
    let mut wire = watch(&pool, "key:0");
    restart(&mut pool, |_| ());
    assert_ne!(exec(&mut wire, "key:0"), "*-1");
}

#[test]
fn a_version_from_before_a_restore_holds_for_no_later_write() {
    let mut pool = Pool::start(&["--box-size", "16M"]);
    copy(&mut pool);
    let seats = || (0..8).map(|number| format!("seat{number}"));
    let sell = async |server: &client::Server, seat: &str, buyer: &'static str| {
        server.put(seat.to_string(), buyer).await.ok();
        server.get(seat).await.ok().flatten().map(|item| item.version)
    };
    let kept = with_server(&pool, async |server| {
        let mut kept = Vec::new();
        for seat in seats() {
            for _ in 0..4 {
                sell(server, &seat, "nobody").await;
            }
            kept.extend(sell(server, &seat, "nobody").await.map(|version| (seat, version)));
        }
        kept
    });
    pool.kill("gateway0");
    restore(&mut pool);
    with_server(&pool, async |server| {
        for (seat, version) in kept {
            while sell(server, &seat, "bob").await < Some(version) {}
            let won = server.put_if(seat, "alice", Expiry::Never, Condition::At(version)).await;
            assert!(!matches!(won, Ok(Some(_))), "a version from before the restore holds for a later write");
        }
    });
}
