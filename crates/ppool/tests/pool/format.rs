//! A release reads the files that an earlier one left behind. See "Changing the format" in CONTRIBUTING.md.
//!
//! A **kept pool** is an archive of a small pool that was killed: its pool file, regions and catalog, an export, and
//! `contents.txt`, which says what its keys must answer.

use std::fs;
use std::net::UdpSocket;
use std::process::Command;

use layout::FORMAT_VERSION;
use testkit::{Pool, Wire, eventually, free_address, refuses, scratch, succeeds};

/// That of release 0.2.0.
const FIRST_STABLE_FORMAT: u8 = 5;
/// The map names its boxes by address, so a kept pool always runs at the same ones.
const BOXES: [&str; 3] = ["127.71.0.1:7100", "127.71.0.2:7100", "127.71.0.3:7100"];
const FILES: [&str; 7] =
    ["pool.toml", "box0.region", "box1.region", "box2.region", "catalog.redb", "export", "contents.txt"];
/// Enough to double the smallest index.
const PLAIN_KEYS: usize = 3000;

fn kept_pool(format: u8) -> String {
    format!("{}/tests/pool/kept/format-{format}.tar.xz", env!("CARGO_MANIFEST_DIR"))
}

#[test]
fn the_kept_pools_of_this_format_and_the_one_before_are_read() {
    for format in [FORMAT_VERSION - 1, FORMAT_VERSION].into_iter().filter(|&it| it >= FIRST_STABLE_FORMAT) {
        println!("if format {format} has not been released, `cargo xtask keep-pool` writes its pool again");
        assert_is_read(&kept_pool(format));
    }
}

/// Its checksums do not say where their bytes belong, so it cannot be served safely.
#[test]
fn a_pool_of_format_4_is_refused_and_left_alone_and_its_export_is_taken() {
    let _addresses = take_the_addresses();
    let pool = unpack(&kept_pool(4));
    let file = pool.path("box0.region");
    let before = fs::read(&file).unwrap();
    let flags = ["box", "--file", &file, "--size", "16M", "--volatile", "--listen", BOXES[0]];
    refuses(&mut pool.command(&flags), "has format 4");
    refuses(&mut pool.command(&flags), "`export` with that and `import` into a new pool");
    assert!(fs::read(&file).unwrap() == before, "the region has been changed");
    assert_export_is_taken(&pool);
}

#[test]
#[ignore = "it writes into the source tree; `cargo xtask keep-pool` runs it"]
fn write_the_kept_pool() {
    let archive = kept_pool(FORMAT_VERSION);
    fs::create_dir_all(archive.rsplit_once('/').unwrap().0).unwrap();
    keep_a_pool(&archive);
    assert_is_read(&archive);
}

/// Waits until no other test on this machine uses [`BOXES`], and keeps them out while the result lives.
fn take_the_addresses() -> UdpSocket {
    let mut claim = None;
    eventually("the kept pool's addresses are free", || {
        claim = UdpSocket::bind(BOXES[0]).ok();
        claim.is_some()
    });
    claim.unwrap()
}

fn start_box(pool: &mut Pool, index: usize) {
    let (name, address) = (format!("box{index}"), BOXES[index]);
    let file = pool.path(&format!("{name}.region"));
    let mut command =
        pool.command(&["box", "--file", &file, "--size", "16M", "--volatile", "--listen", address]);
    pool.spawn_server(&name, &mut command, address);
}

/// Starts all but the boxes, and connects to the gateway.
fn start_servers(pool: &mut Pool) -> Wire {
    for role in ["meta", "mender"] {
        pool.spawn(role, &mut pool.command(&[role]));
    }
    pool.wait_until_healthy();
    let address = free_address();
    let mut gateway = pool.command(&["gateway", "--listen", &address, "--timeout-ms", "60000"]);
    pool.spawn_server("gateway", &mut gateway, &address);
    Wire::connect(&address)
}

/// In short pipelines, so that neither side waits for the other to read.
fn expect_all(wire: &mut Wire, script: &str) {
    Vec::from_iter(script.lines()).chunks(64).for_each(|lines| wire.expect(&lines.join("\n")));
}

fn keep_a_pool(archive: &str) {
    let _addresses = take_the_addresses();
    let mut pool = Pool::unstarted(scratch());
    pool.run(&[&["init", "--write-only"], &BOXES[..]].concat());
    (0..BOXES.len()).for_each(|index| start_box(&mut pool, index));
    pool.run(&["init", "--keys", "1024"]);
    let mut wire = start_servers(&mut pool);

    let buckets = |pool: &Pool| pool.status()["buckets"].as_u64();
    let first_buckets = buckets(&pool);
    expect_all(&mut wire, &String::from_iter((0..PLAIN_KEYS).map(|n| format!("SET k{n} {n:04} => +OK\n"))));
    eventually("the index has doubled", || {
        buckets(&pool) > first_buckets && pool.status()["buckets_to_split"] == 0
    });

    // Writes while a box is out leave view changes, and its return a new generation.
    pool.kill("box0");
    let large = String::from_iter((0..50_000).map(|n| format!("{:03},", n % 997)));
    wire.expect(&format!(
        "SET large {large} => +OK
         SET empty  => +OK
         SET hold me PXAT 9000000000000 => +OK
         HSET cart seat 7 row a => :2
         MSET {{show}}a 1 {{show}}b 2 {{show}}c 3 => +OK
         DEL {{show}}b => :1
         MSET from 60 to 40 => +OK
         INCRBY sold -12 => :-12
         SET gone 1 => +OK
         DEL gone => :1"
    ));
    start_box(&mut pool, 0);
    pool.wait_until_healthy();

    let mut contents = format!(
        "GET large => $200000 {large}
         STRLEN empty => :0
         EXISTS empty gone => :1
         PEXPIRETIME hold => :9000000000000
         HGETALL cart => *4 $4 seat $1 7 $3 row $1 a
         MGET {{show}}a {{show}}b {{show}}c => *3 $1 1 $-1 $1 3
         MGET from to => *2 $2 60 $2 40
         GET sold => $3 -12
         DBSIZE => :{}\n",
        PLAIN_KEYS + 9
    );
    contents.extend((0..PLAIN_KEYS).map(|n| format!("GET k{n} => $4 {n:04}\n")));
    fs::write(pool.path("contents.txt"), contents).unwrap();
    pool.run(&["export", &pool.path("export")]);
    ["gateway", "mender", "meta", "box0", "box1", "box2"].iter().for_each(|name| pool.kill(name));
    let flags = ["--create", "--xz", "--sparse", "--owner=0", "--group=0", "--file", archive];
    succeeds(Command::new("tar").args(flags).args(["--directory", &pool.path("")]).args(FILES));
}

fn unpack(archive: &str) -> Pool {
    let pool = Pool::unstarted(scratch());
    succeeds(Command::new("tar").args(["--extract", "--file", archive, "--directory", &pool.path("")]));
    pool
}

fn assert_is_read(archive: &str) {
    let _addresses = take_the_addresses();
    let mut pool = unpack(archive);
    let contents = fs::read_to_string(pool.path("contents.txt")).unwrap();
    (0..BOXES.len()).for_each(|index| start_box(&mut pool, index));
    let mut wire = start_servers(&mut pool);
    pool.assert_sound();
    expect_all(&mut wire, &contents);

    // New writes must land beside the old data, and not on it.
    expect_all(
        &mut wire,
        &String::from_iter((0..500).map(|n| format!("SET new{n} v => +OK\nDEL new{n} => :1\n"))),
    );
    expect_all(&mut wire, &contents);
    pool.assert_sound();
    assert_export_is_taken(&pool);
}

fn assert_export_is_taken(kept: &Pool) {
    let contents = fs::read_to_string(kept.path("contents.txt")).unwrap();
    let other = Pool::start(&[]);
    other.run(&["import", &kept.path("export")]);
    expect_all(&mut Wire::connect(&other.node("gateway0").addr), &contents);
}
