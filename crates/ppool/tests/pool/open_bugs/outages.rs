//! Keys that are refused, or left with two copies, though their boxes are sound.

use std::fs;
use std::process::Command;

use testkit::{Pool, eventually, finish, free_address, succeeds};

use super::{KEYS, settle, small_pool, soon};

fn serves_all(pool: &Pool) -> bool {
    let mut redis = pool.redis();
    (0..KEYS).all(|key| !redis.read(key..key + 1)[0].is_error("UNAVAILABLE"))
}

#[test]
#[should_panic(expected = "one lost box closes keys")]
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
    assert!(soon(|| (0..KEYS).all(is_put)), "one lost box closes keys");
}

#[test]
#[should_panic(expected = "one rack closes keys")]
fn a_pool_that_has_healed_from_a_dead_box_outlasts_a_rack() {
    let pool = small_pool(&["--boxes", "6", "--racks", "3", "--rebuild-after", "10", "--keys", "1024"]);
    pool.kill("box0");
    eventually("its replicas are rebuilt", || pool.status()["boxes"][0]["replicas"] == 0);
    settle(&pool);
    if pool.status()["lacks_witnesses"] != true {
        ["box1", "box4"].into_iter().for_each(|name| pool.kill(name));
        assert!(soon(|| serves_all(&pool)), "one rack closes keys");
    }
}

#[test]
#[should_panic(expected = "no box is reached")]
fn boxes_are_reached_though_each_look_up_takes_over_a_second() {
    let pool = small_pool(&[]);
    let (library, file) = (pool.path("slow_names.so"), pool.path("pool.toml"));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/pool/open_bugs/slow_names.c");
    succeeds(Command::new("cc").args(["-shared", "-fPIC", "-o", &library, source]));
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("127.0.0.1", "localhost")).unwrap();
    // A box that is reached says that it has another name.
    let said =
        String::from_utf8(finish(pool.command(&["status"]).env("LD_PRELOAD", library)).stderr).unwrap();
    assert!(said.contains("--advertise"), "no box is reached: {said}");
}
