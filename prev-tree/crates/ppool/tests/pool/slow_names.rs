//! A name server that answers late.

use std::fs;
use std::process::Command;

use testkit::{Pool, finish, succeeds};

#[test]
fn boxes_are_reached_though_each_look_up_takes_over_a_second() {
    let pool = Pool::start(&["--box-size", "16M"]);
    let (library, file) = (pool.path("slow_names.so"), pool.path("pool.toml"));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/pool/slow_names.c");
    succeeds(Command::new("cc").args(["-shared", "-fPIC", "-o", &library, source]));
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("127.0.0.1", "localhost")).unwrap();
    // A box that is reached says that it has another name.
    let said =
        String::from_utf8(finish(pool.command(&["status"]).env("LD_PRELOAD", library)).stderr).unwrap();
    assert!(said.contains("--advertise"), "no box is reached: {said}");
}
