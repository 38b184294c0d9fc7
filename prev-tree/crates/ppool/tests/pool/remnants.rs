//! Keys that have lost two of their three disks for good.

use std::fs;

use testkit::{Pool, Reply, eventually, refuses, value};

const KEYS: u32 = 200;
const BYTES: usize = 100;
const LOST: [&str; 2] = ["box0", "box1"];

/// Returns the addresses of the lost boxes.
fn lose_two_disks(pool: &Pool) -> [String; 2] {
    pool.redis().write(0..KEYS, 0, BYTES);
    eventually("every replica has every write", || pool.check()["lagging"] == 0);
    LOST.map(|name| {
        pool.kill(name);
        fs::remove_file(pool.path(&format!("{name}.region"))).unwrap();
        pool.node(name).addr
    })
}

fn salvage_as_advised(pool: &Pool, lost: &[String]) {
    let mut command = vec!["salvage"];
    command.extend(lost.iter().flat_map(|address| ["--lost", address]));
    let advice = format!("ppool {} --accept-loss", command.join(" "));
    eventually(&advice, || {
        let status = pool.status();
        status["boxes"].is_array() && status["doubted_disks"].to_string().contains(&advice)
    });
    refuses(&mut pool.command(&command), "add --accept-loss");
    command.push("--accept-loss");
    pool.run(&command);
    let mut redis = pool.redis();
    for index in 0..KEYS {
        eventually("the key is served", || {
            let reply = redis.read(index..index + 1).remove(0);
            let is_served = reply == Reply::Text(value(index, 0, BYTES));
            assert!(is_served || reply.is_error("UNAVAILABLE"), "key:{index} is {reply:?}");
            is_served
        });
    }
}

#[test]
fn a_pool_is_rebuilt_from_its_last_disk() {
    let mut pool = Pool::start(&[]);
    let sound = pool.node("box2").addr;
    refuses(&mut pool.command(&["salvage", "--lost", &sound, "--accept-loss"]), "so it is not lost");
    let lost = lose_two_disks(&pool);
    pool.revive(LOST[0]);
    pool.run(&["recover-map", "--accept-loss", "--lost", &lost[0]]);
    salvage_as_advised(&pool, &lost[1..]);
    pool.revive(LOST[1]);
    pool.wait_until_healthy();
    pool.assert_sound();
    pool.redis().verify(0..KEYS, 0, BYTES);
}
