//! Starting, stopping and reopening a pool.

use std::fs;
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use rustix::process::Signal;

use crate::common::*;

#[test]
fn data_on_a_disk_survives_killing_everything_and_ports_stay() {
    let mut pool = Pool::unstarted(tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
    pool.open(&[]);
    let addresses = |pool: &Pool| Vec::from_iter(pool.nodes().into_iter().map(|node| node.addr));
    let before = addresses(&pool);
    for round in 0..3 {
        pool.redis().write(0..200, round, 1000);
        pool.kill_everything();
        pool.open(&[]);
        pool.redis().verify(0..200, round, 1000);
    }
    assert_eq!(addresses(&pool), before);
    pool.wait_until_healthy();
    pool.assert_sound();
}

#[test]
fn the_shell_commands_share_keys_with_the_gateway_over_tls() {
    let pool = Pool::start(&["--tls"]);
    assert_eq!(pool.check()["keys"], 0, "the readiness probe was left behind");
    pool.run(&["put", "seat", "held"]);
    assert_eq!(pool.redis().call(&["GET", "seat"]), Reply::text("held"));
    assert!(pool.redis().call(&["SET", "seat", "sold"]).is_ok());
    assert_eq!(pool.run(&["get", "seat"]), "sold");
    assert_eq!([pool.run(&["del", "seat"]), pool.run(&["del", "seat"])], ["1\n", "0\n"]);
    refuses(&mut pool.command(&["get", "seat"]), "no such key");
    assert_eq!(pool.status()["healthy"], true);
    // A write needs only two boxes, so its third copy may be left to the scrub.
    eventually("every key has three copies", || {
        pool.run(&["status"]).starts_with("healthy   every key has three copies")
    });
}

#[test]
fn the_secret_is_in_a_private_file_and_nowhere_else() {
    let pool = Pool::start(&[]);
    assert_eq!(fs::metadata(pool.path("pool.toml")).unwrap().permissions().mode() & 0o777, 0o600);
    let file: toml::Table = fs::read_to_string(pool.path("pool.toml")).unwrap().parse().unwrap();
    let logs = pool.nodes().into_iter().map(|node| format!("logs/{}.log", node.name));
    for name in logs.chain(["nodes.json", "up.json", "up.log"].map(String::from)) {
        assert!(!fs::read_to_string(pool.path(&name)).unwrap().contains(file["secret"].as_str().unwrap()));
    }
    assert!(pool.nodes().iter().all(|node| node.addr.starts_with("127.0.0.1:")));
}

#[test]
fn a_signal_stops_every_node_even_a_frozen_one() {
    let mut pool = Pool::unstarted(scratch());
    for stop in [Signal::INT, Signal::TERM] {
        pool.open(&["--gateways", "2"]);
        pool.freeze("box1");
        let up = &mut pool.up.as_mut().unwrap().0;
        signal(up.id(), stop);
        assert!(up.wait().unwrap().success());
        let roles = Vec::from_iter(pool.nodes().into_iter().map(|node| node.role));
        assert_eq!(roles, ["box", "box", "box", "witness", "meta", "mender", "gateway", "gateway"]);
        assert!(pool.nodes().iter().all(|node| !is_running(node.pid)));
        pool.kill_everything();
    }
}

#[test]
fn dead_nodes_are_restarted_and_listed() {
    let mut pool = Pool::unstarted(scratch());
    pool.open(&[]);
    pool.redis().write(0..100, 0, 100);
    for name in ["box2", "meta0", "mender0", "gateway0"] {
        let before = pool.node(name);
        pool.kill(name);
        eventually("the node is back", || {
            pool.pid(name) != before.pid && TcpStream::connect(&before.addr).is_ok()
        });
        assert!(is_running(pool.pid(name)));
    }
    pool.wait_until_healthy();
    pool.redis().verify(0..100, 0, 100);
}

#[test]
fn a_first_up_that_was_killed_can_be_run_again() {
    for last_file in ["up.json", "pool.toml", "box0.region", "logs/mender0.log"] {
        let mut pool = Pool::unstarted(scratch());
        let mut up = Process(pool.up_command(&[]).spawn().unwrap());
        // Not `eventually`, whose pauses are longer than these steps.
        while !Path::new(&pool.path(last_file)).exists() {
            assert!(up.0.try_wait().unwrap().is_none());
            std::thread::yield_now();
        }
        drop(up);
        pool.open(&["--box-size", "64M"]);
        pool.redis().write(0..10, 0, 100);
    }
}

#[test]
fn ninety_six_boxes_serve() {
    let pool = Pool::start(&["--boxes", "96", "--box-size", "16M"]);
    pool.redis().write(0..1000, 0, 100);
    pool.redis().verify(0..1000, 0, 100);
    assert_eq!(pool.status()["boxes"].as_array().unwrap().len(), 96);
}

#[test]
fn a_pool_can_be_put_together_by_hand() {
    let mut pool = Pool::unstarted(scratch());
    let addresses = [free_address(), free_address(), free_address()];
    pool.run(&["init", "--write-only", &addresses[0], &addresses[1], &addresses[2]]);
    refuses(&mut pool.command(&["init", "--wait", "0"]), &addresses[0]);
    for (index, address) in addresses.iter().enumerate() {
        pool.spawn_box(&format!("box{index}"), address);
    }
    pool.run(&["init"]);
    for role in ["meta", "mender"] {
        pool.spawn(role, &mut pool.command(&[role]));
    }
    eventually("a put succeeds", || finish(&mut pool.command(&["put", "seat", "held"])).status.success());
    refuses(&mut pool.command(&["init"]), "data");
    assert_eq!(pool.run(&["get", "seat"]), "held");
}

/// Leaves a pool that holds keys as `up` finds one that it had begun, and that was finished by hand.
fn finished_by_hand() -> Pool {
    let mut pool = Pool::start(&[]);
    pool.redis().write(0..100, 0, 100);
    pool.kill_everything();
    let state = fs::read_to_string(pool.path("up.json")).unwrap();
    assert!(state.contains(r#""formatted": true"#));
    fs::write(pool.path("up.json"), state.replace("true", "false")).unwrap();
    pool
}

#[test]
fn up_reopens_a_pool_that_was_finished_by_hand() {
    let mut pool = finished_by_hand();
    pool.open(&[]);
    pool.redis().verify(0..100, 0, 100);
}

#[test]
fn up_deletes_no_region_that_is_in_use_or_has_a_label() {
    let mut pool = finished_by_hand();
    fs::remove_file(pool.path("box2.region")).unwrap();
    refuses(&mut pool.up_command(&[]), "may hold data");
    pool.revive("box2");
    refuses(&mut pool.up_command(&[]), "a box is running");
    for name in ["pool.toml", "box0.region", "box1.region", "box2.region"] {
        assert!(Path::new(&pool.path(name)).exists());
    }
}

#[test]
fn up_keeps_the_secret_of_a_pool_whose_regions_are_elsewhere() {
    let mut pool = finished_by_hand();
    let secret = fs::read(pool.path("pool.toml")).unwrap();
    for name in ["box0", "box1", "box2"] {
        fs::rename(pool.path(&format!("{name}.region")), pool.path(name)).unwrap();
    }
    pool.open(&["--box-size", "64M"]);
    let mut entries = fs::read_dir(pool.path("")).unwrap().flatten();
    assert!(entries.any(|entry| fs::read(entry.path().join("pool.toml")).is_ok_and(|kept| kept == secret)));
}

#[test]
fn the_names_of_new_directories_are_synced() {
    if testkit::installed("strace", &["strace", "--version"]).is_none() {
        return;
    }
    let init = ["init", "--write-only", "a:1", "b:1", "c:1", "--pool", "new/pool/pool.toml"];
    // This one ends once it has made its directory.
    let up = ["up", "--box-size", "1M", "--dir", "new/pool"];
    for words in [&init[..], &up] {
        let parent = testkit::scratch();
        let mut traced = std::process::Command::new("strace");
        traced.args(["-y", "-e", "trace=fsync"]).arg(testkit::ppool_path()).args(words).current_dir(&parent);
        let syncs = String::from_utf8(testkit::finish(&mut traced).stderr).unwrap();
        let parent = parent.path().canonicalize().unwrap();
        for directory in [parent.join("new"), parent] {
            assert!(syncs.contains(&format!("<{}>)", directory.display())), "{words:?}:\n{syncs}");
        }
    }
}
