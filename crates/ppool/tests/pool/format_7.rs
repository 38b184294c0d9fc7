//! What commit 815b8476 has stored opens whole: a pool, an export, and a full backup with a difference.
//!
//! They have every type, small and large, a large tag, a second database, a function and a user. `contents.txt` has that
//! release's answers. The index has doubled, and a box was out for some writes. After the export, the pool was killed amid
//! transactions, pipelines, and two gateways' increments of one key. Its fourth box is witness-only.

use std::fs;

use testkit::{Pool, Wire, ppool, succeeds};

use crate::format::{
    assert_no_transaction_is_torn, assert_serves, contents, expect_all, start_box_at, start_servers, take,
    unpack,
};

const BOXES: [&str; 4] = ["127.77.0.1:7100", "127.77.0.2:7100", "127.77.0.3:7100", "127.77.0.4:7100"];
/// Each of so many clients had an increment in flight.
const INCREMENTERS: u64 = 6;

fn number(wire: &mut Wire, key: &str) -> u64 {
    wire.call(&format!("GET {key}")).split_once(' ').unwrap().1.parse().unwrap()
}

#[test]
fn the_killed_pool_opens_whole() {
    let _addresses = take(&BOXES);
    let mut pool = unpack("format-7");
    BOXES.iter().enumerate().for_each(|(index, address)| start_box_at(&mut pool, index, address));
    let mut wire = start_servers(&mut pool);

    assert_no_transaction_is_torn(&pool, &mut wire);
    for keys in fs::read_to_string(pool.path("pipelines.txt")).unwrap().lines() {
        let rounds = Vec::from_iter(keys.split(' ').map(|key| number(&mut wire, key)));
        let is_beginning = rounds.iter().rev().is_sorted() && rounds[0] - rounds[rounds.len() - 1] <= 1;
        assert!(is_beginning, "a pipeline has a hole: {rounds:?}");
    }
    let acknowledged: u64 = fs::read_to_string(pool.path("tally.txt")).unwrap().trim().parse().unwrap();
    let tally = number(&mut wire, "tally");
    assert!((acknowledged..=acknowledged + INCREMENTERS).contains(&tally), "{tally} for {acknowledged}");
    assert_serves(&pool, &mut wire);
}

fn import(kept: &Pool, name: &str) {
    let pool = Pool::start(&[]);
    pool.run(&["import", &kept.path(name)]);
    let mut wire = Wire::connect(&pool.node("gateway0").addr);
    wire.ask_for_patience();
    expect_all(&mut wire, &contents(kept));
}

#[test]
fn the_export_is_taken() {
    import(&unpack("format-7"), "export");
}

#[test]
fn the_backups_are_verified_and_taken() {
    let kept = unpack("format-7");
    succeeds(&mut ppool(&["backups", &kept.path("backups"), "--verify"]));
    import(&kept, "backups");
}
