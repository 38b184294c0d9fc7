//! Boxes that come back, stay away or rot.

use std::fs;
use std::os::unix::fs::FileExt;

use crate::common::*;

/// Restarts `box0` after `meddle` has had its region and a copy from before the last writes. Then the
/// box must be able to stand in for the only other one that has those writes.
fn box_returns(meddle: impl FnOnce(&str, &str)) {
    let mut pool = Pool::start(&[]);
    let (region, old_copy) = (pool.node("box0").file.unwrap().display().to_string(), pool.path("old.region"));
    let mut redis = pool.redis();
    redis.write(0..1000, 0, 300);
    pool.freeze("box0");
    fs::copy(&region, &old_copy).unwrap();
    pool.thaw("box0");
    redis.write(0..1000, 1, 300);
    pool.kill("box0");
    redis.write(500..1500, 2, 300);
    redis.delete(0..100);

    meddle(&region, &old_copy);
    let load = Load::start(&pool);
    pool.revive("box0");
    pool.wait_until_healthy();
    load.finish();
    pool.assert_sound();

    pool.kill("box1");
    assert_eq!(redis.read(0..100), vec![Reply::Nil; 100]);
    redis.verify(100..500, 1, 300);
    redis.verify(500..1500, 2, 300);
}

#[test]
fn a_box_returns_with_its_own_disk() {
    box_returns(|_, _| {});
}

#[test]
fn a_box_returns_with_an_old_disk() {
    box_returns(|region, old_copy| fs::rename(old_copy, region).unwrap());
}

#[test]
fn a_box_returns_with_an_empty_disk() {
    box_returns(|region, _| fs::remove_file(region).unwrap());
}

#[test]
fn a_box_that_wakes_on_an_old_copy_of_its_file_starts_again() {
    let pool = Pool::start(&[]);
    let (mut redis, region) = (pool.redis(), pool.node("box0").file.unwrap());
    redis.write(0..200, 0, 300);
    pool.freeze("box0");
    let image = fs::read(&region).unwrap();
    pool.thaw("box0");
    redis.write(0..200, 1, 300);
    let version = || pool.status()["map_version"].as_u64();
    let before = version();
    pool.freeze("box0");
    fs::File::options().write(true).open(&region).unwrap().write_all_at(&image, 0).unwrap();
    pool.thaw("box0");
    eventually("it is let in anew", || version() > before);
    pool.wait_until_healthy();
    pool.assert_sound();
    pool.kill("box1");
    redis.verify(0..200, 1, 300);
}

#[test]
fn a_restarted_box_does_not_vote_until_the_mender_lets_it_in() {
    let mut pool = Pool::start(&[]);
    let mut redis = pool.redis();
    redis.write(0..100, 0, 100);
    for name in ["mender0", "box0", "box1"] {
        pool.kill(name);
    }
    pool.revive("box0");
    assert!(redis.call(&["GET", "key:0"]).is_error("UNAVAILABLE"));

    pool.revive("mender0");
    eventually("gets are served", || redis.read(0..100).iter().all(|reply| !reply.is_error("UNAVAILABLE")));
    redis.verify(0..100, 0, 100);
}

#[test]
fn power_loss_that_also_takes_a_disk_and_the_catalog_loses_nothing() {
    let mut pool = Pool::start(&[]);
    pool.redis().write(0..1000, 0, 300);
    pool.kill_everything();
    fs::remove_file(pool.path("box1.region")).unwrap();
    fs::remove_file(pool.path("catalog.redb")).unwrap();
    pool.open(&[]);
    pool.redis().verify(0..1000, 0, 300);
    pool.wait_until_healthy();
    pool.assert_sound();
}

#[test]
fn a_box_that_stays_away_is_rebuilt_on_the_others() {
    let pool = Pool::start(&["--boxes", "5", "--rebuild-after", "1"]);
    let mut redis = pool.redis();
    redis.write(0..2000, 0, 300);
    pool.kill("box3");
    let load = Load::start(&pool);
    pool.wait_until_healthy();
    load.finish();
    pool.kill("box0");
    redis.verify(0..2000, 0, 300);
}

#[test]
fn status_counts_the_moves_back_to_a_box_that_has_yet_to_be_let_in() {
    let mut pool = Pool::start(&["--boxes", "4", "--rebuild-after", "1"]);
    pool.kill("box3");
    pool.wait_until_healthy();
    pool.kill("mender0");
    pool.revive("box3");
    assert!(pool.status()["moves_left"].as_u64() > Some(0));
}

#[test]
fn damage_in_a_region_is_found_by_check_and_repaired() {
    let mut pool = Pool::start(&[]);
    let mut redis = pool.redis();
    redis.write(0..200, 0, 1000);
    let (region, needle) = (pool.node("box0").file.unwrap(), value(7, 0, 1000));
    let find = || fs::read(&region).unwrap().windows(32).position(|window| window == &needle[500..532]);
    eventually("every copy has landed", || pool.check()["lagging"] == 0 && find().is_some());
    pool.kill("mender0");

    let file = fs::File::options().write(true).open(&region).unwrap();
    while let Some(offset) = find() {
        file.write_all_at(&[0xff; 32], offset as u64).unwrap();
    }
    let report = pool.check();
    assert!(report["damaged"] == 1 && report["sound"] == false, "{report}");

    pool.revive("mender0");
    eventually("the scrub has repaired it", || pool.check()["sound"] == true);
    pool.kill("box1");
    redis.verify(0..200, 0, 1000);
}

#[test]
fn status_names_damaged_labels_and_the_command_that_makes_a_new_map() {
    let mut pool = Pool::start(&[]);
    let mut redis = pool.redis();
    redis.write(0..100, 0, 100);
    for name in ["box0", "box1"] {
        pool.kill(name);
        let region = fs::File::options().write(true).open(pool.node(name).file.unwrap()).unwrap();
        // The file begins with a header of its own.
        for address in layout::Label::place(64 << 20).addresses {
            region.write_all_at(&[0xff; 32], 4096 + address + 16).unwrap();
        }
    }
    ["box0", "box1"].into_iter().for_each(|name| pool.revive(name));
    eventually("status names the cause", || {
        let said = pool.status()["no_election"].to_string();
        said.contains("label are damaged") && said.contains("ppool recover-map")
    });
    refuses(&mut pool.command(&["recover-map"]), "--accept-loss");

    pool.run(&["recover-map", "--accept-loss"]);
    pool.wait_until_healthy();
    eventually("gets are served", || redis.read(0..100).iter().all(|reply| !reply.is_error("UNAVAILABLE")));
    redis.verify(0..100, 0, 100);
    refuses(&mut pool.command(&["recover-map", "--accept-loss"]), "can be elected");
}

#[test]
fn a_map_is_recovered_without_a_box_only_if_the_operator_names_it() {
    let pool = Pool::start(&["--boxes", "5"]);
    let gone = ["box2", "box3", "box4"];
    let addresses = gone.map(|name| pool.node(name).addr);
    gone.into_iter().for_each(|name| pool.kill(name));
    pool.kill("mender0");
    let mut words = vec!["recover-map", "--accept-loss"];
    for address in &addresses {
        refuses(&mut pool.command(&words), &format!("--lost {address}"));
        words.extend(["--lost", address]);
    }
    assert!(pool.run(&words).contains("made a new map"));
}

#[test]
fn menders_share_a_rebuild_that_status_follows_and_an_operator_paces() {
    let pool = Pool::start(&["--boxes", "4", "--menders", "2", "--rebuild-after", "0.5"]);
    let mut redis = pool.redis();
    redis.write(0..3000, 0, 1000);
    pool.run(&["pace", "256K"]);
    pool.kill("box0");
    let buckets_left = || {
        let status = pool.status();
        let job = &status["jobs"][0];
        job["buckets_left"].as_u64().filter(|_| job["kind"] == "move" && job["seconds_left"].is_u64())
    };
    eventually("status shows the rebuild's rate", || buckets_left().is_some());
    assert_eq!(pool.status()["pace_bytes_per_s"], 256 << 10);

    // Whichever of them leads, the other goes on.
    pool.kill("mender0");
    pool.run(&["pace", "off"]);
    pool.wait_until_healthy();
    pool.assert_sound();
    pool.kill("box1");
    redis.verify(0..3000, 0, 1000);
}
