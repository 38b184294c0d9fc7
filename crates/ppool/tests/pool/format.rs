//! The files of an earlier release are read. See "Changing the format" in CONTRIBUTING.md.
//!
//! A **kept pool** is an archive of a small pool that was killed: its pool file, regions and catalog, an export, and
//! `contents.txt`, which says what its keys must answer. These were run as on real machines. [`upgrade`](crate::upgrade) has one that `up` made.

use std::collections::BTreeSet;
use std::fs;
use std::net::UdpSocket;
use std::process::Command;

use layout::FORMAT_VERSION;
use testkit::{Pool, Wire, eventually, free_address, refuses, scratch, succeeds};

/// Each has a kept pool.
const FORMER_FORMATS: std::ops::Range<u8> = 4..FORMAT_VERSION;
/// The map names its boxes by address, so a kept pool always runs at the same ones.
const BOXES: [&str; 3] = ["127.71.0.1:7100", "127.71.0.2:7100", "127.71.0.3:7100"];
const FILES: [&str; 7] =
    ["pool.toml", "box0.region", "box1.region", "box2.region", "catalog.redb", "export", "contents.txt"];
/// Enough to double the smallest index.
const PLAIN_KEYS: usize = 3000;

#[test]
fn the_kept_pool_of_each_former_format_is_upgraded_as_the_manual_says() {
    for format in FORMER_FORMATS {
        let _addresses = take_the_addresses();
        let mut pool = unpack(&format!("format-{format}"));
        let old = move_aside_and_start_anew(&mut pool);
        let before = Vec::from_iter(old.iter().map(|file| fs::read(file).unwrap()));
        let mut wire = start_servers(&mut pool);
        refuses(&mut pool.command(&["upgrade"]), "name the old region file of each box");
        refuses(pool.command(&["upgrade"]).arg(&old[0]), "too few boxes");
        refuses(pool.command(&["upgrade"]).arg(pool.path("export")), "is not a region file");
        wire.expect("DBSIZE => :0");

        let said = succeeds(pool.command(&["upgrade"]).args(&old));
        assert!(said.contains(&format!("upgraded 3009 keys from region format {format} to")), "{said}");
        assert_serves(&pool, &mut wire);

        // A second run must not put the old values back.
        wire.expect("DEL k0 => :1");
        refuses(pool.command(&["upgrade"]).args(&old), "the new pool has keys");
        wire.expect("EXISTS k0 => :0");
        assert!(old.iter().map(|file| fs::read(file).unwrap()).eq(before), "an old region has been changed");
    }
}

/// Commit a151d91d wrote it, and was killed amid transactions and a doubling of the index. Its fourth box is witness-only.
#[test]
fn the_killed_pool_of_format_6_is_upgraded_whole() {
    let addresses = ["127.72.0.1:7100", "127.72.0.2:7100", "127.72.0.3:7100", "127.72.0.4:7100"];
    let _addresses = take(&addresses);
    for missing in [None, Some(0), Some(1), Some(2), Some(3)] {
        let mut pool = unpack("format-6-killed");
        let mut old = move_aside_and_start_at(&mut pool, &addresses);
        missing.map(|index| old.remove(index));
        let mut wire = start_servers(&mut pool);
        succeeds(pool.command(&["upgrade"]).args(&old));
        assert_no_transaction_is_torn(&pool, &mut wire);
        assert_serves(&pool, &mut wire);
    }
}

/// Format 4 has no doubts about a copy, so this is also the test of two disks that are believed by their stamps.
#[test]
fn an_upgrade_of_real_machines_does_without_one_box_and_goes_on_after_it_was_killed() {
    let _addresses = take_the_addresses();
    let mut pool = unpack("format-4");
    let old = move_aside_and_start_anew(&mut pool);
    let mut wire = start_servers(&mut pool);
    pool.spawn("upgrade", pool.command(&["upgrade", "--threads", "1"]).args(&old[1..]));
    eventually("the copy has begun", || wire.call("DBSIZE") != ":0");
    pool.kill("upgrade");
    // It may have ended first, on a machine that kept this test waiting.
    if wire.call("KEYS ppool-upgrade-*") != "*0" {
        succeeds(pool.command(&["upgrade"]).args(&old[1..]));
        wire = reconnect(&mut pool);
    }
    assert_serves(&pool, &mut wire);
}

#[test]
fn a_box_leaves_a_region_of_a_former_format_alone_and_says_what_to_do() {
    for format in FORMER_FORMATS {
        let pool = unpack(&format!("format-{format}"));
        let file = pool.path("box0.region");
        let before = fs::read(&file).unwrap();
        let flags = ["box", "--file", &file, "--volatile", "--listen", &free_address()];
        refuses(&mut pool.command(&flags), &format!("has format {format}"));
        refuses(&mut pool.command(&flags), "run `ppool upgrade --pool FILE` with all the old files");
        assert!(fs::read(&file).unwrap() == before, "the region has been changed");
    }
}

#[test]
fn the_export_of_each_former_format_is_taken() {
    for format in FORMER_FORMATS {
        let (kept, other) = (unpack(&format!("format-{format}")), Pool::start(&[]));
        other.run(&["import", &kept.path("export")]);
        expect_all(&mut Wire::connect(&other.node("gateway0").addr), &contents(&kept));
    }
}

#[test]
#[ignore = "it writes into the source tree; `cargo xtask keep-pool` runs it"]
fn write_the_kept_pool() {
    let _addresses = take_the_addresses();
    let name = format!("format-{FORMAT_VERSION}");
    assert!(!fs::exists(archive(&name)).unwrap(), "a kept pool is never written again");
    keep_a_pool(&archive(&name));
    let mut pool = unpack(&name);
    (0..BOXES.len()).for_each(|index| start_box(&mut pool, index));
    let mut wire = start_servers(&mut pool);
    assert_serves(&pool, &mut wire);
}

fn take_the_addresses() -> UdpSocket {
    take(&BOXES)
}

/// Waits until no other test on this machine uses these addresses, and keeps them out while the result lives.
pub fn take(addresses: &[&str]) -> UdpSocket {
    let mut claim = None;
    eventually("the kept pool's addresses are free", || {
        claim = UdpSocket::bind(addresses[0]).ok();
        claim.is_some()
    });
    claim.unwrap()
}

fn start_box(pool: &mut Pool, index: usize) {
    start_box_at(pool, index, BOXES[index]);
}

pub fn start_box_at(pool: &mut Pool, index: usize, address: &str) {
    let name = format!("box{index}");
    // Any further box is a witness.
    let size = if index < BOXES.len() { "16M" } else { "1M" };
    let file = pool.path(&format!("{name}.region"));
    let mut command =
        pool.command(&["box", "--file", &file, "--size", size, "--volatile", "--listen", address]);
    pool.spawn_server(&name, &mut command, address);
}

/// Starts all but the boxes, and connects to the gateway.
pub fn start_servers(pool: &mut Pool) -> Wire {
    for role in ["meta", "mender"] {
        pool.spawn(role, &mut pool.command(&[role]));
    }
    reconnect(pool)
}

/// Starts a gateway, in place of any that has served a pool which an upgrade has erased since.
pub fn reconnect(pool: &mut Pool) -> Wire {
    pool.wait_until_healthy();
    let address = free_address();
    let mut gateway = pool.command(&["gateway", "--listen", &address, "--timeout-ms", "60000"]);
    pool.spawn_server("gateway", &mut gateway, &address);
    Wire::connect(&address)
}

/// In short pipelines, so that neither side waits for the other to read.
pub fn expect_all(wire: &mut Wire, script: &str) {
    Vec::from_iter(script.lines()).chunks(64).for_each(|lines| wire.expect(&lines.join("\n")));
}

fn keep_a_pool(archive: &str) {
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

fn archive(name: &str) -> String {
    format!("{}/tests/pool/kept/{name}.tar.xz", env!("CARGO_MANIFEST_DIR"))
}

pub fn unpack(name: &str) -> Pool {
    let pool = Pool::unstarted(scratch());
    succeeds(Command::new("tar").args([
        "--extract",
        "--file",
        &archive(name),
        "--directory",
        &pool.path(""),
    ]));
    pool
}

pub fn contents(kept: &Pool) -> String {
    fs::read_to_string(kept.path("contents.txt")).unwrap()
}

pub fn assert_no_transaction_is_torn(kept: &Pool, wire: &mut Wire) {
    for keys in fs::read_to_string(kept.path("transactions.txt")).unwrap().lines() {
        let values = BTreeSet::from_iter(
            wire.pipeline(&Vec::from_iter(keys.split(' ').map(|key| format!("GET {key}")))),
        );
        assert_eq!(values.len(), 1, "a transaction is torn: {values:?} in {keys:.60}");
    }
}

/// Returns the old region files.
fn move_aside_and_start_anew(pool: &mut Pool) -> Vec<String> {
    move_aside_and_start_at(pool, &BOXES)
}

fn move_aside_and_start_at(pool: &mut Pool, addresses: &[&str]) -> Vec<String> {
    let old = Vec::from_iter((0..addresses.len()).map(|index| pool.path(&format!("box{index}.old"))));
    for (index, file) in old.iter().enumerate() {
        fs::rename(pool.path(&format!("box{index}.region")), file).unwrap();
        start_box_at(pool, index, addresses[index]);
    }
    pool.run(&["init"]);
    old
}

pub fn assert_serves(pool: &Pool, wire: &mut Wire) {
    pool.assert_sound();
    expect_all(wire, &contents(pool));

    // New writes must land beside the old data, and not on it.
    expect_all(
        wire,
        &String::from_iter((0..500).map(|n| format!("SET new{n} v => +OK\nDEL new{n} => :1\n"))),
    );
    expect_all(wire, &contents(pool));
    pool.assert_sound();
}
