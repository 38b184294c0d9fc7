//! A box whose disk cannot read some pages.

use std::fs;
use std::process::Command;

use testkit::{Pool, eventually, is_running, succeeds};

const VALUE: &str = "<a value on a bad sector>";

/// Restarts the first box of a pool on a disk, which now fails wherever it has [`VALUE`].
fn with_bad_sectors(variables: &[(&str, &str)]) -> Pool {
    let mut pool = Pool::unstarted(tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
    pool.open(&["--box-size", "16M", "--keys", "1024", "--gateways", "0", "--no-restart"]);
    pool.run(&["put", "seat", &VALUE.repeat(400)]);
    eventually("every box has it", || pool.check()["lagging"] == 0);
    pool.kill("box0");
    let (library, source) =
        (pool.path("bad.so"), concat!(env!("CARGO_MANIFEST_DIR"), "/tests/pool/bad_sectors.c"));
    succeeds(Command::new("cc").args(["-shared", "-fPIC", "-o", &library, source]));
    let mut command = pool.node("box0").command();
    pool.spawn("box0", command.env("LD_PRELOAD", library).env("BAD_IF", VALUE).envs(variables.to_vec()));
    // The scrub may have just made its pass, and a quiet pool's next is minutes away.
    eventually("the box has met the sector", || {
        pool.command(&["check"]).output().unwrap();
        has_logged(&pool, "cannot be read")
    });
    pool
}

fn has_logged(pool: &Pool, words: &str) -> bool {
    fs::read_to_string(pool.path("box0.log")).unwrap().contains(words)
}

#[test]
fn an_unreadable_sector_is_repaired_like_other_damage() {
    let pool = with_bad_sectors(&[]);
    assert!(has_logged(&pool, "damage for the pool to repair"), "the box has ended");
    pool.wait_until_healthy();
    eventually("it is repaired", || pool.check()["sound"] == true);
    assert_eq!(pool.run(&["get", "seat"]), VALUE.repeat(400));
    assert!(is_running(pool.pid("box0")));
}

#[test]
fn a_disk_that_is_away_has_no_page_overwritten() {
    let pool = with_bad_sectors(&[("DISK_IS_AWAY", "1")]);
    eventually("the box has ended", || !is_running(pool.pid("box0")));
    assert!(has_logged(&pool, "cannot be read") && !has_logged(&pool, "damage for the pool to repair"));
}
