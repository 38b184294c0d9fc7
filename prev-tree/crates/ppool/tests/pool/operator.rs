//! Every operator's command ends, with a result or with an error that says what to do.

use std::io::{self, Read};
use std::net::{TcpListener, TcpStream};
use std::{fs, thread};

use testkit::{Pool, eventually, finish, free_address, ppool, refuses, scratch, succeeds};

const WORKLOAD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/onsale.toml");

/// A pool with some keys, an export of them, and a spare box.
fn prepare() -> (Pool, String) {
    let mut pool = Pool::start(&["--box-size", "16M"]);
    pool.redis().write(0..20, 0, 100);
    pool.run(&["export", &pool.path("earlier")]);
    let spare = free_address();
    pool.spawn_box("spare", &spare);
    (pool, spare)
}

/// Runs every command but `status` at once. Each must fail, and say all of `words`.
fn every_command_says(pool: &Pool, spare: &str, words: &[&str]) {
    let commands: [&[&str]; 11] = [
        &["get", "key:0"],
        &["put", "key:0", "value"],
        &["del", "key:0"],
        &["check"],
        &["bench", WORKLOAD, "--keys", "1000", "--seconds", "1", "--threads", "1"],
        &["export", &pool.path("export")],
        &["import", &pool.path("earlier")],
        &["salvage", "--accept-loss", "--all"],
        &["add-box", spare],
        &["drain-box", &pool.node("box2").addr],
        &["replace-box", &pool.node("box2").addr, spare],
    ];
    thread::scope(|scope| {
        for args in commands {
            scope.spawn(move || {
                let output = finish(&mut pool.command(args));
                let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
                assert!(output.status.code().is_some_and(|code| code != 0), "{args:?}: {said}");
                assert!(
                    words.iter().all(|word| said.contains(word)),
                    "{args:?} did not say {words:?}: {said}"
                );
            });
        }
    });
}

fn edit_pool_file(pool: &Pool, from: &str, to: &str) {
    let text = fs::read_to_string(pool.path("pool.toml")).unwrap();
    assert!(text.contains(from));
    fs::write(pool.path("pool.toml"), text.replace(from, to)).unwrap();
}

#[test]
fn commands_name_the_boxes_that_are_dead_or_frozen() {
    let (pool, spare) = prepare();
    let silent = ["box0", "box1", "box2"].map(|name| format!("{} does not answer", pool.node(name).addr));
    pool.kill("box0");
    pool.freeze("box1");
    every_command_says(&pool, &spare, &[&silent[0], &silent[1]]);
    assert!(pool.run(&["status"]).contains(&silent[1]));

    pool.freeze("box2");
    every_command_says(&pool, &spare, &[&silent[0], &silent[1], &silent[2], "ppool up"]);
    refuses(&mut pool.command(&["status"]), "no box serves");
    refuses(&mut pool.command(&["init", "--wait", "1"]), "start it");
}

#[test]
fn commands_ask_for_a_mender_when_restarted_boxes_have_none() {
    let (mut pool, spare) = prepare();
    pool.kill("mender0");
    for name in ["box0", "box1"] {
        pool.kill(name);
        pool.revive(name);
    }
    let waiting = format!("{} runs, but does not serve yet; a mender must", pool.node("box0").addr);
    refuses(&mut pool.command(&["put", "key:0", "value"]), &waiting);
    refuses(&mut pool.command(&["add-box", &spare]), &waiting);
}

#[test]
fn a_wrong_secret_is_named_whichever_end_has_it() {
    let (mut pool, spare) = prepare();
    let mut file = fabric::PoolFile::load(pool.path("pool.toml").as_ref()).unwrap();
    file.secret = fabric::Secret::generate();
    file.save(pool.path("wrong.toml").as_ref()).unwrap();

    let mut node = pool.node("box0");
    node.argv.iter_mut().for_each(|word| *word = word.replace("pool.toml", "wrong.toml"));
    pool.kill("box0");
    pool.spawn("box0", &mut node.command());
    eventually("status names the secret", || {
        pool.status()["boxes"][0]["problem"].as_str().is_some_and(|problem| problem.contains("secret"))
    });
    assert!(pool.run(&["status"]).contains("secret"));

    pool.kill("box0");
    fs::rename(pool.path("wrong.toml"), pool.path("pool.toml")).unwrap();
    every_command_says(&pool, &spare, &["secret"]);
}

#[test]
fn a_drain_that_makes_no_progress_ends_and_can_be_run_again() {
    let mut pool = Pool::start(&["--boxes", "4", "--box-size", "16M", "--rebuild-after", "3600"]);
    pool.redis().write(0..100, 0, 100);
    let old = pool.node("box3").addr;
    let drain = ["drain-box", &old, "--wait", "2"];
    pool.kill("box0");
    refuses(&mut pool.command(&drain), "moves wait for boxes that do not serve");

    pool.kill("mender0");
    pool.revive("box0");
    refuses(&mut pool.command(&drain), "a mender must let it in");
    assert!(fs::read_to_string(pool.path("pool.toml")).unwrap().contains(&old));

    pool.revive("mender0");
    pool.run(&["drain-box", &old]);
    pool.kill("box3");
    pool.redis().verify(0..100, 0, 100);
}

#[test]
fn a_drain_for_which_there_is_no_room_ends() {
    let pool = Pool::start(&["--boxes", "4", "--box-size", "16M"]);
    let mut redis = pool.redis();
    let is_refused = |index: &u32| redis.try_write(*index..index + 1, 0, 4000)[0].is_error("OOM");
    (0..10_000).find(is_refused).expect("40 MB fitted three times in 64 MiB");
    refuses(&mut pool.command(&["drain-box", &pool.node("box3").addr, "--wait", "3"]), "add a box");
    assert!(pool.run(&["status"]).contains("DRAINING"));
}

#[test]
fn a_box_is_not_said_to_have_its_share_while_moves_are_put_off() {
    let mut pool = Pool::start(&["--box-size", "16M", "--rebuild-after", "3600"]);
    let new = free_address();
    pool.spawn_box("new", &new);
    pool.kill("box0");
    refuses(&mut pool.command(&["add-box", &new, "--wait", "2"]), &pool.node("box0").addr);
    pool.revive("box0");
    pool.run(&["add-box", &new]);
    assert!(pool.status()["boxes"][3]["replicas_active"].as_u64() > Some(0));
}

#[test]
fn a_box_that_the_pool_file_spells_differently_is_not_said_to_have_left() {
    let pool = Pool::start(&["--boxes", "4", "--box-size", "16M"]);
    let in_map = pool.node("box3").addr;
    let in_file = in_map.replace("127.0.0.1", "localhost");
    edit_pool_file(&pool, &in_map, &in_file);
    refuses(&mut pool.command(&["drain-box", &in_file]), &format!("under the name {in_map}"));
    refuses(&mut pool.command(&["add-box", &in_file]), &format!("under the name {in_map}"));

    // From here nothing shows that this name leads to that box, nor that it does not.
    let unknown = free_address();
    edit_pool_file(&pool, &in_file, &unknown);
    refuses(&mut pool.command(&["drain-box", &unknown]), &in_map);

    edit_pool_file(&pool, &unknown, &in_file);
    pool.run(&["drain-box", &in_map]);
    assert!(!fs::read_to_string(pool.path("pool.toml")).unwrap().contains(&in_file));
}

#[test]
fn up_gives_up_on_a_pool_that_lacks_its_boxes() {
    let mut pool = Pool::start(&["--box-size", "16M"]);
    let elsewhere = [free_address(), free_address()];
    pool.kill_everything();
    for (name, address) in ["box0", "box1"].into_iter().zip(&elsewhere) {
        edit_pool_file(&pool, &pool.node(name).addr, address);
        fs::remove_file(pool.node(name).file.unwrap()).unwrap();
    }
    refuses(&mut pool.up_command(&["--wait", "3"]), &format!("{} does not answer", elsewhere[0]));
}

/// Passes on enough of each connection for a greeting and a first look, and then acts like a frozen box.
fn relay_a_little(listener: TcpListener, target: String) {
    for mut client in listener.incoming().flatten() {
        let mut server = TcpStream::connect(&target).unwrap();
        let mut requests = client.try_clone().unwrap().take(1000);
        let mut replies = server.try_clone().unwrap();
        thread::spawn(move || io::copy(&mut requests, &mut server));
        thread::spawn(move || io::copy(&mut replies, &mut client));
    }
}

#[test]
fn init_ends_when_a_box_stops_answering_while_it_is_formatted() {
    let mut pool = Pool::unstarted(scratch());
    let [relay, addresses @ ..] = [(); 4].map(|()| free_address());
    pool.run(&["init", "--write-only", &relay, &addresses[1], &addresses[2]]);
    for (index, address) in addresses.iter().enumerate() {
        pool.spawn_box_behind(&format!("box{index}"), address, if index == 0 { &relay } else { address });
    }
    let listener = TcpListener::bind(relay).unwrap();
    let [hidden, ..] = addresses;
    thread::spawn(move || relay_a_little(listener, hidden));
    refuses(&mut pool.command(&["init", "--wait", "3"]), "formatting did not end");
}

#[test]
fn the_version_names_the_release_and_the_format() {
    let expected =
        format!("ppool {} (region format {})\n", env!("CARGO_PKG_VERSION"), layout::FORMAT_VERSION);
    assert_eq!(succeeds(&mut ppool(&["--version"])), expected);
}

#[test]
fn status_does_not_say_three_copies_while_a_box_lacks_writes() {
    let mut pool = Pool::start(&[]);
    pool.wait_until_healthy();
    pool.kill("mender0");
    pool.freeze("box1");
    // It never gets a lease on the frozen box, so nothing of its write arrives there later.
    eventually("a put succeeds", || finish(&mut pool.command(&["put", "seat", "held"])).status.success());
    assert!(pool.status()["buckets_behind"].is_null(), "nothing could be compared");
    pool.thaw("box1");
    eventually("the lag is found", || {
        let text = pool.run(&["status"]);
        assert!(!text.contains("every key has three copies"), "{text}");
        text.starts_with("BEHIND")
    });
    pool.revive("mender0");
    eventually("all is made good", || pool.run(&["status"]).contains("every key has three copies"));
}
