//! Each mistake gets an error that says what to do, and changes nothing.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;

use crate::common::*;

#[test]
fn an_up_that_cannot_work_leaves_nothing_behind() {
    let parent = scratch();
    let directory = parent.path().join("pool");
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = taken.local_addr().unwrap().port().to_string();
    for (flags, words) in [
        (&["--port", &port, "--box-size", "16M"][..], "choose another --port"),
        (&["--port", "0", "--box-size", "500T"], "too little disk"),
        (&["--port", "0", "--box-size", "1M"], "at least 16"),
        (&["--port", "0", "--box-size", "16M", "--keys", "1000000000"], "keys"),
        (&["--box-size", "big"], "a size like"),
        (&["--boxes", "2"], "3..=96"),
        (&["--boxes", "97"], "3..=96"),
    ] {
        refuses(ppool(&["up", "--dir", directory.to_str().unwrap()]).args(flags), words);
        assert!(!directory.exists(), "{flags:?}");
    }
}

#[test]
fn up_does_not_touch_a_pool_that_is_running_or_that_it_did_not_make() {
    let mut pool = Pool::start(&[]);
    pool.redis().write(0..10, 0, 100);
    let nodes = fs::read(pool.path("nodes.json")).unwrap();
    refuses(&mut pool.up_command(&[]), "another `ppool up` is running");
    assert_eq!(fs::read(pool.path("nodes.json")).unwrap(), nodes);

    pool.kill_everything();
    fs::rename(pool.path("up.json"), pool.path("aside")).unwrap();
    refuses(&mut pool.up_command(&["--box-size", "64M"]), "choose another --dir");
    fs::rename(pool.path("aside"), pool.path("up.json")).unwrap();
    pool.open(&[]);
    pool.redis().verify(0..10, 0, 100);
}

#[test]
fn oversized_keys_and_values_are_refused() {
    let pool = Pool::start(&[]);
    let long_key = "k".repeat(1025);
    refuses(&mut pool.command(&["put", &long_key, "value"]), "key");
    assert!(pool.redis().call(&["SET", &long_key, "value"]).is_error("ERR"));
    fs::write(pool.path("large"), vec![0; (1 << 20) + 1]).unwrap();
    refuses(pool.command(&["put", "large"]).stdin(File::open(pool.path("large")).unwrap()), "value");
    assert_eq!(pool.check()["keys"], 0);
    pool.run(&["put", &long_key[1..], "value"]);
}

#[test]
fn a_malformed_frame_ends_its_own_connection_only() {
    let pool = Pool::start(&[]);
    let load = Load::start(&pool);
    let hostile = [value(0, 0, 4096), vec![0xff; 4096], b"*1\r\n$99999999999999\r\n".repeat(200)];
    for (name, garbage) in [("box0", &hostile[0]), ("box1", &hostile[1]), ("gateway0", &hostile[2])] {
        let mut stream = TcpStream::connect(pool.node(name).addr).unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        let ended = stream.write_all(garbage).and_then(|()| stream.read_to_end(&mut Vec::new()));
        assert!(!ended.is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock), "{name}");
        assert!(is_running(pool.pid(name)));
    }
    load.finish();
    assert_eq!(pool.status()["healthy"], true);
}

#[test]
fn boxes_and_regions_that_are_in_use_or_of_another_pool_are_refused() {
    let (pool, other) = (Pool::start(&[]), Pool::start(&[]));
    pool.redis().write(0..100, 0, 100);
    let start_box = |of: &Pool, file: &str, size: &str, address: &str| {
        of.command(&["box", "--file", &pool.path(file), "--size", size, "--listen", address])
    };
    let address = pool.node("box0").addr;
    refuses(&mut start_box(&pool, "box0.region", "64M", &free_address()), "another");
    refuses(&mut start_box(&pool, "new.region", "64M", &address), &address);
    refuses(&mut start_box(&pool, "new.region", "60T", &free_address()), "new.region");
    assert!(!Path::new(&pool.path("new.region")).exists());

    refuses(&mut other.command(&["add-box", &address]), "not one of this pool's");
    refuses(&mut pool.command(&["init"]), "data");
    pool.kill("box0");
    let region = fs::read(pool.path("box0.region")).unwrap();
    refuses(&mut start_box(&other, "box0.region", "64M", &free_address()), "another pool");
    assert!(fs::read(pool.path("box0.region")).unwrap() == region);
    pool.redis().verify(0..100, 0, 100);
}

#[test]
fn a_missing_pool_file_or_a_wrong_secret_is_explained() {
    let (pool, stranger) = (Pool::start(&[]), Pool::unstarted(scratch()));
    refuses(&mut stranger.command(&["get", "seat"]), "ppool up");
    let mut file = fabric::PoolFile::load(pool.path("pool.toml").as_ref()).unwrap();
    file.secret = fabric::Secret::generate();
    file.save(stranger.path("pool.toml").as_ref()).unwrap();
    refuses(&mut stranger.command(&["put", "seat", "mine"]), "secret");
    assert_eq!(pool.check()["keys"], 0);
}

#[test]
fn a_command_whose_output_is_on_a_full_disk_ends_with_its_own_status() {
    let pool = Pool::start(&[]);
    let full = || File::options().write(true).open("/dev/full").unwrap();
    let status = |mut command: std::process::Command| command.stderr(full()).status().unwrap().code();
    assert_eq!(status(ppool(&["status", "--pool", "none"])), Some(2));
    assert_eq!(status(pool.command(&["get", "absent"])), Some(1));

    let mut export = pool.command(&["export", &pool.path("export")]);
    let output = export.stdout(full()).stderr(std::process::Stdio::piped()).output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(
        String::from_utf8_lossy(&output.stderr).contains("cannot write to the standard output: No space")
    );
}
