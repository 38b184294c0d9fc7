//! What `status` says of witnesses and room, and the lists of witnesses in pools that have grown or lost a box.

use std::fs;

use serde_json::Value;
use testkit::{Pool, eventually, finish, free_address};

const KEYS: u32 = 64;

fn small_pool(flags: &[&str]) -> Pool {
    let pool = Pool::start(&[&["--box-size", "16M"], flags].concat());
    pool.redis().write(0..KEYS, 0, 10);
    pool
}

#[track_caller]
fn status_shows(pool: &Pool, what: &str, wanted: impl Fn(&Value) -> bool) {
    eventually(what, || {
        let status = pool.status();
        println!("{status}");
        wanted(&status)
    });
}

#[track_caller]
fn status_begins_with(pool: &Pool, word: &str) {
    eventually(word, || {
        let said = String::from_utf8(finish(&mut pool.command(&["status"])).stdout).unwrap();
        println!("{said}");
        assert!(word == "healthy" || !said.starts_with("healthy"), "it is called healthy: {said}");
        said.starts_with(word)
    });
}

fn settle(pool: &Pool) {
    status_shows(pool, "the pool is at rest", |status| {
        status["healthy"] == true && status["moves_left"] == 0 && status["lists_to_change"] == 0
    });
}

/// The manual restarts the next rack once `status` says `healthy`.
#[test]
fn a_pool_whose_only_witness_is_down_is_not_called_healthy() {
    let mut pool = small_pool(&[]);
    pool.kill("witness0");
    status_begins_with(&pool, "FRAGILE");
    assert_eq!(pool.status()["healthy"], false);
    pool.revive("witness0");
    status_begins_with(&pool, "healthy");
}

#[test]
fn keys_that_lack_a_box_and_their_witness_are_counted_as_down() {
    let pool = small_pool(&[]);
    ["witness0", "box0"].into_iter().for_each(|name| pool.kill(name));
    status_shows(&pool, "all keys are down beside two boxes that are up", |status| {
        [1, 2].into_iter().all(|index| status["boxes"][index]["state"] == "up")
            && status["partitions_down"] == status["partitions"]
    });
}

#[test]
fn a_witness_on_another_ones_file_is_not_called_up() {
    let mut pool = small_pool(&["--boxes", "4", "--keys", "1024"]);
    let names = ["witness0", "witness1"];
    names.into_iter().for_each(|name| pool.kill(name));
    let files = names.map(|name| pool.path(&format!("{name}.region")));
    let [first, second] = files.each_ref().map(|file| fs::read(file).unwrap());
    files.iter().zip([second, first]).for_each(|(file, bytes)| fs::write(file, bytes).unwrap());
    names.into_iter().for_each(|name| pool.revive(name));
    status_shows(&pool, "both are blank", |status| {
        [0, 1].into_iter().all(|index| status["witness_boxes"][index]["state"] == "blank")
    });
}

#[test]
fn status_sees_room_go_while_meta_is_down() {
    let pool = small_pool(&[]);
    let room = |status: &Value| status["writable_bytes"].as_u64();
    status_shows(&pool, "meta has handed the room out", |status| {
        room(status) > Some(10 << 20)
            && (0..3).all(|index| status["boxes"][index]["free_list_bytes"].as_u64() > Some(8 << 20))
    });
    ["mender0", "meta0"].into_iter().for_each(|name| pool.kill(name));
    pool.redis().write_through(&["UNAVAILABLE", "UNKNOWN"], 100..1100, 0, 4000);
    status_shows(&pool, "the room has gone", |it| {
        room(it).is_some_and(|bytes| (1..9 << 20).contains(&bytes))
    });
}

#[test]
fn a_pool_of_two_racks_outlasts_one_box() {
    let mut pool = Pool::unstarted(testkit::scratch());
    let boxes = [(); 4].map(|()| free_address());
    let [a, b, c] = [0, 1, 2].map(|index| format!("{}@a", boxes[index]));
    pool.run(&["init", "--write-only", &a, &b, &c]);
    boxes.iter().for_each(|address| pool.spawn_box(address, address));
    pool.run(&["init", "--keys", "1024"]);
    ["meta", "mender"].into_iter().for_each(|role| pool.spawn(role, &mut pool.command(&[role])));
    pool.wait_until_healthy();
    pool.run(&["add-box", &format!("{}@b", boxes[3])]);
    settle(&pool);
    let is_put = |key: u32| finish(&mut pool.command(&["put", &key.to_string(), "v"])).status.success();
    eventually("it serves", || is_put(0));
    pool.kill(&boxes[0]);
    (0..KEYS).for_each(|key| eventually("the key is served", || is_put(key)));
}

#[test]
fn a_pool_that_has_healed_from_a_dead_box_outlasts_a_rack_with_the_witness_that_it_asks_for() {
    let mut pool = small_pool(&["--boxes", "6", "--racks", "3", "--rebuild-after", "10", "--keys", "1024"]);
    pool.kill("box0");
    status_shows(&pool, "its replicas are rebuilt", |status| status["boxes"][0]["replicas"] == 0);
    settle(&pool);
    status_shows(&pool, "it asks for a witness", |status| status["lacks_witnesses"] == true);
    status_begins_with(&pool, "FRAGILE");

    let witness = free_address();
    pool.spawn_box("new", &witness);
    pool.run(&["add-box", "--witness", &format!("{witness}@new")]);
    status_begins_with(&pool, "healthy");
    ["box1", "box4"].into_iter().for_each(|name| pool.kill(name));
    pool.redis().write_through(&["UNAVAILABLE", "UNKNOWN"], 0..KEYS, 1, 10);
}
