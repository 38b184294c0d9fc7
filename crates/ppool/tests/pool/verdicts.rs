//! What an operator goes by before the next box is taken away, or a loss is accepted: no tool may say that all is well when
//! it is not.

use std::fs;

use serde_json::Value;
use testkit::{Load, Pool, eventually, finish, free_address, value};

const PASSING: &[&str] = &["UNAVAILABLE", "UNKNOWN"];

#[track_caller]
fn status_once(pool: &Pool, what: &str, wanted: impl Fn(&Value) -> bool) -> Value {
    let mut status = Value::Null;
    eventually(what, || {
        status = pool.status();
        wanted(&status)
    });
    status
}

fn replace_mender(pool: &mut Pool, flags: &[&str]) {
    pool.kill("mender0");
    pool.spawn("mender0", pool.command(&["mender"]).args(flags));
}

/// Those of nine boxes that have these bytes.
fn boxes_with(pool: &Pool, mark: &[u8]) -> Vec<usize> {
    let has_it = |index: &usize| {
        let region = fs::read(pool.path(&format!("box{index}.region"))).unwrap();
        region.windows(mark.len()).any(|it| it[0] == mark[0] && it == mark)
    };
    (0..9).filter(has_it).collect()
}

/// A pool in which a rebuild takes minutes.
fn capped_pool(flags: &[&str]) -> Pool {
    let pool = Pool::start(flags);
    pool.redis().write_through(PASSING, 0..2000, 0, 6000);
    eventually("every copy has landed", || pool.check()["lagging"] == 0);
    pool.run(&["pace", "64K"]);
    pool
}

#[test]
fn salvage_counts_the_partitions_whose_only_replica_was_still_being_built() {
    let mut pool = capped_pool(&["--boxes", "9", "--racks", "3", "--box-size", "32M"]);
    let lost = boxes_with(&pool, &value(1234, 0, 6000));
    let shared = pool.status()["boxes"][lost[0]]["replicas"].as_u64().unwrap();
    let names = Vec::from_iter(lost.iter().map(|index| format!("box{index}")));

    replace_mender(&mut pool, &["--rebuild-after", "2"]);
    pool.kill(&names[0]);
    status_once(&pool, "the rebuild has begun", |status| {
        let others = (0..9).filter(|&index| index != lost[0]);
        let held: u64 = others.map(|index| status["boxes"][index]["replicas"].as_u64().unwrap()).sum();
        held >= 3 * status["partitions"].as_u64().unwrap()
    });
    names[1..].iter().for_each(|name| pool.kill(name));
    let mut salvage = pool.command(&["salvage", "--accept-loss"]);
    for name in &names {
        salvage.args(["--lost", &pool.node(name).addr]);
    }
    let output = finish(&mut salvage);
    let said = String::from_utf8_lossy(&output.stdout);
    // At this pace the keys that must first be copied do not serve in time, and nothing else may fail it.
    let is_unchecked = said.contains("not all collections were looked at");
    assert!(
        output.status.code() == Some(is_unchecked.into()) && !said.contains("stays damaged"),
        "{output:?}"
    );
    let counts =
        said.lines().filter_map(|it| it.split_once(" partitions had no replica left")?.0.parse::<u64>().ok());
    // A few small ones may have been rebuilt.
    assert!((shared / 2..=shared).contains(&counts.sum()), "they shared {shared} partitions: {said}");
}

#[test]
fn salvage_fails_if_it_could_not_look_at_every_collection() {
    let pool = Pool::start(&["--boxes", "9", "--racks", "3", "--box-size", "16M", "--keys", "4096"]);
    let mark = value(7, 0, 6000);
    pool.redis().write_through(PASSING, 7..8, 0, 6000);
    eventually("every copy has landed", || pool.check()["lagging"] == 0);
    let holders = Vec::from_iter(boxes_with(&pool, &mark).into_iter().map(|index| format!("box{index}")));
    holders.iter().for_each(|name| pool.kill(name));
    // That key still waits for the other two.
    let output =
        finish(&mut pool.command(&["salvage", "--accept-loss", "--lost", &pool.node(&holders[0]).addr]));
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(said.contains("not all collections were looked at") && !output.status.success(), "{output:?}");
}

#[test]
fn check_does_not_pass_a_pool_whose_new_disk_is_still_being_filled() {
    let mut pool = capped_pool(&[]);
    pool.kill("box0");
    fs::remove_file(pool.path("box0.region")).unwrap();
    pool.revive("box0");
    status_once(&pool, "the box is let in", |status| status["boxes"][0]["state"] == "up");
    let report = pool.check();
    assert!(report["sound"] == false && report["lagging"] != 0, "{report}");
    assert!(report["partitions_incomplete"].as_u64() > Some(0), "{report}");
    pool.run(&["pace", "off"]);
    status_once(&pool, "every key has three copies", |status| status["is_whole"] == true);
    pool.assert_sound();
}

/// Its exit code and its words, once it can tell.
fn probe(pool: &Pool, name: &str) -> (i32, String) {
    let mut verdict = (2, String::new());
    eventually("the probe can tell", || {
        let output = finish(&mut pool.command(&["status", "--box", &pool.node(name).addr]));
        verdict = (output.status.code().unwrap(), String::from_utf8(output.stdout).unwrap());
        verdict.0 != 2
    });
    verdict
}

#[test]
fn a_box_that_has_missed_writes_is_ready_only_once_it_has_them_and_then_also_under_load() {
    let mut pool = Pool::start(&["--keys", "4096"]);
    ["mender0", "gateway0"].into_iter().for_each(|name| pool.kill(name));
    pool.freeze("box0");
    pool.revive("gateway0");
    pool.redis().write_through(PASSING, 0..500, 0, 100);
    pool.thaw("box0");
    status_once(&pool, "the box is behind", |status| status["buckets_behind"].as_u64() > Some(0));
    eventually("the probe names the writes", || {
        let (code, said) = probe(&pool, "box0");
        assert_eq!(code, 1, "{said}");
        said.contains("it lacks writes")
    });
    eventually("a box that has them is ready", || probe(&pool, "box1").0 == 0);

    let load = Load::start(&pool);
    pool.revive("mender0");
    eventually("it is ready", || probe(&pool, "box0").0 == 0);
    load.finish();
}

#[test]
fn a_pool_of_three_racks_is_not_healthy_while_copies_share_one() {
    const RACK: [&str; 2] = ["box0", "box3"];
    let mut pool = Pool::start(&["--boxes", "6", "--racks", "3", "--box-size", "16M", "--keys", "1024"]);
    replace_mender(&mut pool, &["--rebuild-after", "2", "--share-racks-after", "2"]);
    RACK.into_iter().for_each(|name| pool.kill(name));
    status_once(&pool, "the rack is rebuilt in the others", |it| {
        it["is_whole"] == true && it["partitions_sharing_a_rack"] == it["partitions"]
    });
    RACK.into_iter().for_each(|name| pool.revive(name));
    let status = status_once(&pool, "the pool is healthy", |status| status["healthy"] == true);
    assert_eq!(status["partitions_sharing_a_rack"], 0);
}

/// Nothing listens where its only mender looks for etcd.
fn pool_without_its_etcd(flags: &[&str]) -> Pool {
    let mut pool = Pool::start(&[&["--box-size", "16M", "--keys", "1024"], flags].concat());
    replace_mender(&mut pool, &["--etcd", &format!("http://{}", free_address())]);
    pool
}

#[track_caller]
fn assert_is_advised(pool: &Pool, field: &str, command: &str) {
    status_once(pool, command, |it| {
        it["catalog_failure"].is_string() && it[field].to_string().contains(command)
    });
}

#[test]
fn a_mender_that_lacks_etcd_does_not_hide_that_none_can_be_elected() {
    let pool = pool_without_its_etcd(&[]);
    ["box0", "box1"].into_iter().for_each(|name| pool.kill(name));
    assert_is_advised(&pool, "no_election", "ppool recover-map");
    eventually("a command that fails says so too", || {
        let said = String::from_utf8(finish(&mut pool.command(&["get", "seat"])).stderr).unwrap();
        said.contains("cannot use its catalog") && said.contains("ppool recover-map")
    });
}

#[test]
fn a_mender_that_lacks_etcd_does_not_hide_that_keys_have_lost_two_boxes() {
    let pool = pool_without_its_etcd(&["--boxes", "6", "--racks", "3"]);
    ["box0", "box1"].into_iter().for_each(|name| pool.kill(name));
    assert_is_advised(&pool, "doubted_disks", "ppool salvage --lost");
}

#[test]
fn no_old_disk_is_to_be_trusted_while_the_other_two_only_wait_for_a_mender() {
    const BOXES: [&str; 3] = ["box0", "box1", "box2"];
    let mut pool = Pool::start(&["--box-size", "16M", "--keys", "1024"]);
    let region = pool.path("box0.region");
    pool.kill("box0");
    let old = fs::read(&region).unwrap();
    pool.revive("box0");
    pool.wait_until_healthy();
    pool.redis().write_through(PASSING, 0..100, 0, 100);
    pool.kill("mender0");
    BOXES.into_iter().for_each(|name| pool.kill(name));
    fs::write(&region, old).unwrap();
    BOXES.into_iter().for_each(|name| pool.revive(name));
    pool.spawn("mender0", &mut pool.command(&["mender", "--etcd", &format!("http://{}", free_address())]));
    let status = status_once(&pool, "etcd is blamed", |status| status["catalog_failure"].is_string());
    assert!(!status.to_string().contains("--accept-loss"), "{status}");
}
