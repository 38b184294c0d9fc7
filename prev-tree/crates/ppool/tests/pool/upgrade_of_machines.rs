//! `upgrade` into a pool that runs, as on real machines.
//!
//! The kept pool is of format 5. It has 8,000 holds in 2,048 buckets, and one of them ends in each millisecond from [`HOLDS_END_S`].

use std::process::Command;
use std::time::{Duration, UNIX_EPOCH};

use fabric::{PoolFile, tcp};
use former::{Header, Region, Trust};
use rustix::process::{Pid, Signal, kill_process};
use testkit::{Pool, Wire, eventually, free_address, is_running, refuses, succeeds};

use crate::clocks::{set_wrong_clock, with_wrong_clock};
use crate::format::{expect_all, reconnect, start_servers, unpack};

const HOLDS_END_S: i64 = 4_000_000_000;
const OLD: [&str; 3] = ["box0.region", "box1.region", "box2.region"];

/// New boxes beside the old regions, with an index of the same size.
fn formatted() -> Pool {
    let mut pool = unpack("format-5-holds");
    let mut file = PoolFile::load(pool.path("pool.toml").as_ref()).unwrap();
    file.boxes.iter_mut().for_each(|entry| entry.address = free_address());
    file.save(pool.path("pool.toml").as_ref()).unwrap();
    for (index, entry) in file.boxes.iter().enumerate() {
        pool.spawn_box(&format!("new{index}"), &entry.address);
    }
    pool.run(&["init", "--keys", "1024"]);
    pool
}

fn upgrade(pool: &Pool) -> Command {
    let mut command = pool.command(&["upgrade", "--threads", "1"]);
    command.args(OLD.map(|name| pool.path(name)));
    command
}

fn old(pool: &Pool) -> former::Pool {
    let open =
        |file: String| Region::open(file.as_ref(), Header::of(file.as_ref()).unwrap().unwrap()).unwrap();
    former::Pool::open(OLD.map(|name| open(pool.path(name))).into(), Trust::Refuse).unwrap()
}

fn mark(pool: &Pool) -> String {
    format!("ppool-upgrade-{:016x}", old(pool).id())
}

#[test]
fn a_second_run_drops_the_keys_that_the_old_pool_has_deleted_since_the_first() {
    let mut pool = formatted();
    let mut wire = start_servers(&mut pool);
    // What the first run has left.
    wire.expect(&format!(
        "SET {} unfinished => +OK\nSET deleted 1 => +OK\nSET h7 earlier => +OK",
        mark(&pool)
    ));
    let first = pool_id(&pool);
    succeeds(&mut upgrade(&pool));
    assert_ne!(pool_id(&pool), first, "it has built on the first run's pool");
    reconnect(&mut pool).expect("EXISTS deleted => :0\nSTRLEN h7 => :0\nDBSIZE => :8000");
    pool.wait_until_healthy();
    pool.assert_sound();
}

fn pool_id(pool: &Pool) -> layout::PoolId {
    let file = PoolFile::load(pool.path("pool.toml").as_ref()).unwrap();
    let find = async {
        replica::board::discover(&*tcp::host(&file).unwrap(), &file.addresses(), Duration::from_secs(60))
            .await
    };
    tcp::block_on(find).unwrap().pool()
}

/// A larger index could take the room of the keys that are yet to come.
#[test]
fn the_index_does_not_outgrow_the_old_one_until_the_copy_has_ended() {
    let mut pool = formatted();
    let mut wire = start_servers(&mut pool);
    pool.spawn("upgrade", &mut upgrade(&pool));
    eventually("the copy has begun", || ![":0", ":1"].contains(&wire.call("DBSIZE").as_str()));
    assert_index_stays_after_a_kill(&pool, wire);
}

#[test]
fn the_index_does_not_outgrow_the_old_one_in_a_second_run() {
    let mut pool = formatted();
    let (mut wire, mark) = (start_servers(&mut pool), mark(&pool));
    pool.kill("mender");
    expect_all(&mut wire, &String::from_iter((0..4000).map(|n| format!("SET h{n} earlier => +OK\n"))));
    wire.expect(&format!("SET {mark} first => +OK"));
    pool.spawn("upgrade", &mut upgrade(&pool));
    eventually("the boxes are closed", || {
        !testkit::finish(&mut pool.command(&["get", &mark])).status.success()
    });
    pool.spawn("mender", &mut pool.command(&["mender"]));
    let mut wire = reconnect(&mut pool);
    eventually("the copy has begun", || ![":0", ":1"].contains(&wire.call("DBSIZE").as_str()));
    assert_index_stays_after_a_kill(&pool, wire);
}

fn assert_index_stays_after_a_kill(pool: &Pool, mut wire: Wire) {
    pool.kill("upgrade");
    // It may have ended first, on a machine that kept this test waiting.
    if wire.call("DBSIZE")[1..].parse::<u32>().unwrap() < 8000 {
        expect_all(&mut wire, &String::from_iter((0..4000).map(|n| format!("SET h{n} copied => +OK\n"))));
        // Nothing shows that the mender has looked and done nothing. On a busy machine this can only miss the bug.
        std::thread::sleep(Duration::from_secs(8));
        assert_eq!(pool.status()["buckets"], 2048);
    }
}

#[test]
fn holds_that_a_mender_with_a_slightly_fast_clock_deletes_do_not_fail_the_comparison() {
    let mut pool = formatted();
    let (own, fast) = (Pool::unstarted(testkit::scratch()), Pool::unstarted(testkit::scratch()));
    let mut meta = with_wrong_clock(&own, pool.command(&["meta"]));
    let mut mender = with_wrong_clock(&fast, pool.command(&["mender"]));
    let mut upgrade = with_wrong_clock(&own, upgrade(&pool));
    let ahead_s = HOLDS_END_S - UNIX_EPOCH.elapsed().unwrap().as_secs() as i64;
    set_wrong_clock(&own, ahead_s - 1);
    set_wrong_clock(&fast, ahead_s);
    pool.spawn("meta", &mut meta);
    pool.spawn("mender", &mut mender);
    pool.wait_until_healthy();
    let said = succeeds(&mut upgrade);
    assert!(said.contains("and compared them"), "{said}");
}

#[test]
fn a_paused_run_keeps_others_out_and_replaces_no_value_if_it_is_overtaken_from_elsewhere() {
    let mut pool = formatted();
    let mut wire = start_servers(&mut pool);
    pool.spawn("upgrade", &mut upgrade(&pool));
    eventually("the copy has begun", || ![":0", ":1"].contains(&wire.call("DBSIZE").as_str()));
    // It may have ended first, on a machine that kept this test waiting. `freeze` would wait for ever then.
    kill_process(Pid::from_raw(pool.pid("upgrade") as i32).unwrap(), Signal::STOP).unwrap();
    if wire.call(&format!("EXISTS {}", mark(&pool))) == ":1" {
        refuses(&mut upgrade(&pool), "another upgrade of this pool runs on this machine");
    }
    wire.call(&format!("DEL {}", mark(&pool)));
    let each = |script: fn(u32) -> String| String::from_iter((0..500).map(script));
    expect_all(&mut wire, &each(|n| format!("SET h{n} new => +OK\n")));
    pool.thaw("upgrade");
    eventually("it has ended", || !is_running(pool.pid("upgrade")));
    expect_all(&mut wire, &each(|n| format!("GET h{n} => $3 new\n")));
}

/// Starts a run as on another machine, and lets a whole second one pass while the first is about to send `bytes`.
fn overtake_before(pool: &mut Pool, bytes: &str) {
    pause_before(pool, bytes);
    succeeds(&mut upgrade(pool));
}

fn pause_before(pool: &mut Pool, bytes: &str) {
    let (library, source) =
        (pool.path("pause.so"), concat!(env!("CARGO_MANIFEST_DIR"), "/tests/pool/pause.c"));
    succeeds(Command::new("cc").args(["-shared", "-fPIC", "-o", &library, source]));
    let mut first = pool.command(&["upgrade", "--threads", "1"]);
    for name in OLD {
        let copy = pool.path(&format!("{name}.copy"));
        std::fs::copy(pool.path(name), &copy).unwrap();
        first.arg(copy);
    }
    pool.spawn("first", first.env("LD_PRELOAD", library).env("PAUSE_BEFORE", bytes));
    let status = format!("/proc/{}/status", pool.pid("first"));
    eventually("it has paused", || std::fs::read_to_string(&status).unwrap().contains("(stopped)"));
}

fn wake_the_first(pool: &Pool) {
    pool.thaw("first");
    eventually("it has ended", || !is_running(pool.pid("first")));
}

#[test]
fn a_run_that_is_overtaken_amid_its_copies_brings_no_deleted_key_back() {
    let mut pool = formatted();
    start_servers(&mut pool);
    // At the last key no further copy begins, whose look at the mark could end the run in time by chance.
    let (old, mut last) = (old(&pool), String::new());
    let note = |key: former::Key| {
        last = String::from_utf8(key.name).unwrap();
        true
    };
    old.walk(old.partitions() - 1, note).unwrap();
    drop(old);
    overtake_before(&mut pool, &last);
    let mut wire = reconnect(&mut pool);
    expect_all(&mut wire, &String::from_iter((0..8000).map(|n| format!("DEL h{n} => :1\n"))));
    wake_the_first(&pool);
    wire.expect("KEYS * => *0");
}

/// If it did, and were killed then, the next run would empty the pool.
#[test]
fn a_run_that_is_overtaken_just_before_its_mark_never_puts_it() {
    let mut pool = formatted();
    let (mut wire, mark) = (start_servers(&mut pool), mark(&pool));
    // A doubling would trip the watch too.
    pool.kill("mender");
    overtake_before(&mut pool, "unfinished run");
    wire.expect(&format!("WATCH {mark} => +OK"));
    wake_the_first(&pool);
    wire.expect(&format!("MULTI => +OK\nEXISTS {mark} => +QUEUED\nEXEC => *1 :0"));
}

#[test]
fn a_second_run_that_is_refused_for_a_box_changes_nothing() {
    let mut pool = formatted();
    let (mut wire, mark) = (start_servers(&mut pool), mark(&pool));
    wire.expect(&format!("SET {mark} first => +OK"));
    pool.kill("new0");
    refuses(&mut upgrade(&pool), "is out; start it");
    wire.expect(&format!("GET {mark} => $5 first"));
}

/// Bytes that a second run sends as it abandons the pool, erases the boxes and labels the first, and its words before it copies.
fn steps_of_a_second_run() -> [String; 4] {
    let magic = format!("ppool{}", char::from(layout::FORMAT_VERSION));
    ["abandoned".into(), "erased".into(), magic, "copying the keys".into()]
}

fn pause_a_second_run_before(bytes: &str) -> Pool {
    let mut pool = formatted();
    let mut wire = start_servers(&mut pool);
    wire.expect(&format!("SET {} unfinished => +OK\nSET deleted 1 => +OK", mark(&pool)));
    pause_before(&mut pool, bytes);
    pool
}

#[test]
fn a_second_run_that_is_killed_at_any_step_is_finished_by_a_third() {
    for bytes in steps_of_a_second_run() {
        let mut pool = pause_a_second_run_before(&bytes);
        pool.kill("first");
        succeeds(&mut upgrade(&pool));
        reconnect(&mut pool).expect("EXISTS deleted => :0\nDBSIZE => :8000");
    }
}

#[test]
fn a_second_run_that_is_overtaken_at_any_step_leaves_the_pool_in_use_alone() {
    for bytes in steps_of_a_second_run() {
        let mut pool = pause_a_second_run_before(&bytes);
        succeeds(&mut upgrade(&pool));
        let mut wire = reconnect(&mut pool);
        wire.expect("DEL h0 => :1\nSET h1 new => +OK");
        wake_the_first(&pool);
        wire.expect("EXISTS h0 deleted => :0\nGET h1 => $3 new\nDBSIZE => :7999");
        pool.wait_until_healthy();
        pool.assert_sound();
    }
}
