//! Snapshots as `redis-cli --rdb` writes them.

use std::fs;
use std::process::Command;

use testkit::{Pool, Reply, Wire, free_address, installed};

use crate::backup::{in_snapshot, write_snapshot};

#[test]
fn a_snapshot_with_bytes_after_its_checksum_is_imported() {
    let pool = Pool::start(&["--box-size", "16M"]);
    let file = pool.path("dump.rdb");
    write_snapshot(&file, &in_snapshot(0, "deleted since", b"\x01v").repeat(10));
    let earlier = fs::read(&file).unwrap();
    write_snapshot(&file, &in_snapshot(0, "seat", b"\x01v"));
    let later = fs::read(&file).unwrap();
    // It leaves the end of a longer file that was there.
    fs::write(&file, [&later, &earlier[later.len()..]].concat()).unwrap();
    pool.run(&["import", &file]);
    assert_eq!(pool.redis().call(&["GET", "seat"]), Reply::text("v"));
    assert_eq!(pool.check()["keys"], 1);
}

#[test]
fn a_stream_whose_group_stands_at_195_is_left_out() {
    let Some(_) = installed("redis-server", &["redis-server", "--version"]) else { return };
    let mut pool = Pool::start(&["--box-size", "16M"]);
    let address = free_address();
    let flags =
        ["--bind", "127.0.0.1", "--port", address.rsplit(':').next().unwrap(), "--dir", &pool.path("")];
    pool.spawn_server("redis", Command::new("redis-server").args(flags), &address);
    Wire::connect(&address).expect(
        "SET seat v => +OK \n XADD log 195-0 f v => $5 195-0 \n XGROUP CREATE log mail $ => +OK \n SAVE => +OK",
    );
    pool.run(&["import", "--leave-out-unfit", &pool.path("dump.rdb")]);
    assert_eq!(pool.redis().call(&["GET", "seat"]), Reply::text("v"));
}

#[test]
fn a_snapshot_that_redis_wrote_without_a_checksum_is_imported() {
    let Some(_) = installed("redis-server", &["redis-server", "--version"]) else { return };
    let mut pool = Pool::start(&["--box-size", "16M"]);
    let address = free_address();
    let flags =
        ["--bind", "127.0.0.1", "--port", address.rsplit(':').next().unwrap(), "--dir", &pool.path("")];
    pool.spawn_server(
        "redis",
        Command::new("redis-server").args(flags).args(["--rdbchecksum", "no"]),
        &address,
    );
    testkit::Redis::connect(&address).write(0..100, 0, 300);
    Wire::connect(&address).expect("SAVE => +OK");
    assert!(fs::read(pool.path("dump.rdb")).unwrap().ends_with(&[0; 8]));
    pool.run(&["import", &pool.path("dump.rdb")]);
    pool.redis().verify(0..100, 0, 300);
}
