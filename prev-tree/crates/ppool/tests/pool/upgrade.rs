//! `upgrade` in a directory of `up`.
//!
//! The kept pool is of format 5, and was killed under load, amid a doubling of its index. It has states that only one replica holds,
//! and intents of transactions that had committed and of others that had not, also under aliases. Beside its files are:
//!
//! - `contents.txt`: the writes that were acknowledged;
//! - `in-flight.txt`: what the release that made it answers for the keys of all other writes;
//! - `transactions.txt`: in each line, keys that were only ever changed together, and to one value;
//! - `box2.earlier`: that box's region from before the load.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt, chown};
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use fabric::{PoolFile, TlsFiles};
use serde_json::Value;
use testkit::{Pool, Process, Wire, eventually, free_address, ppool, refuses, succeeds};

use crate::format::{assert_no_transaction_is_torn, contents, expect_all, unpack};

const STAGE: &str = "upgrade-in-progress";

/// It gets free ports, so that tests can run side by side. An upgrade knows a region by its label, and not by its address.
pub fn on_free_ports(pool: Pool) -> Pool {
    let mut state = state(&pool);
    edit_pool_file(&pool, |file| {
        let mut ports = serde_json::Map::new();
        for (index, entry) in file.boxes.iter_mut().enumerate() {
            entry.address = free_address();
            let port: u16 = entry.address.strip_prefix("127.0.0.1:").unwrap().parse().unwrap();
            ports.insert(format!("box{index}"), port.into());
        }
        state["ports"] = ports.into();
    });
    fs::write(pool.path("up.json"), state.to_string()).unwrap();
    pool
}

fn kept_pool() -> Pool {
    on_free_ports(unpack("format-5-killed"))
}

fn state(pool: &Pool) -> Value {
    serde_json::from_slice(&fs::read(pool.path("up.json")).unwrap()).unwrap()
}

fn edit_pool_file(pool: &Pool, edit: impl FnOnce(&mut PoolFile)) -> PoolFile {
    let path = pool.path("pool.toml");
    let mut file = PoolFile::load_as_written(path.as_ref()).unwrap();
    edit(&mut file);
    file.save(path.as_ref()).unwrap();
    file
}

pub fn upgrade(pool: &Pool) -> Command {
    ppool(&["upgrade", "--dir", &pool.path("")])
}

/// All that is in the directory, with the bytes of each file.
fn files(pool: &Pool) -> BTreeMap<String, Option<Vec<u8>>> {
    let names = fs::read_dir(pool.path("")).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
    names.map(|name| (name.clone(), fs::read(pool.path(&name)).ok())).collect()
}

#[track_caller]
pub fn assert_is_refused_and_left_alone(pool: &Pool, words: &str) {
    let before = files(pool);
    refuses(&mut upgrade(pool), words);
    refuses(&mut pool.up_command(&[]), words);
    assert!(files(pool) == before, "the directory has been changed");
}

/// Starts the pool.
pub fn assert_has_all_acknowledged_writes(pool: &mut Pool) -> Wire {
    pool.open(&[]);
    let mut wire = Wire::connect(&pool.node("gateway0").addr);
    expect_all(&mut wire, &contents(pool));
    assert_no_transaction_is_torn(pool, &mut wire);
    assert!(!Path::new(&pool.path(STAGE)).exists());
    wire
}

pub fn assert_answers_as_the_former_release(pool: &mut Pool) {
    let mut wire = assert_has_all_acknowledged_writes(pool);
    expect_all(&mut wire, &fs::read_to_string(pool.path("in-flight.txt")).unwrap());
    pool.assert_sound();
}

#[test]
fn up_upgrades_a_pool_that_was_killed_and_says_so_and_its_settings_stay() {
    let mut pool = kept_pool();
    fs::create_dir(pool.path("tls")).unwrap();
    let tls = TlsFiles::generate(pool.path("tls").as_ref(), &[]).unwrap();
    let before = edit_pool_file(&pool, |file| file.tls = Some(tls));
    assert_answers_as_the_former_release(&mut pool);

    let log = fs::read_to_string(pool.path("up.log")).unwrap();
    assert!(log.contains("upgrading the pool") && log.contains("keys from region format 5 to"), "{log}");
    let after = PoolFile::load_as_written(pool.path("pool.toml").as_ref()).unwrap();
    assert_eq!((&after.id, &after.secret, &after.tls), (&before.id, &before.secret, &before.tls));
    assert!(after.boxes.starts_with(&before.boxes));
    assert_eq!(state(&pool)["box_size_bytes"], 16 << 20);
}

#[test]
fn a_second_upgrade_changes_nothing_nor_does_an_old_region_that_is_put_back() {
    let mut pool = kept_pool();
    let old = fs::read(pool.path("box1.region")).unwrap();
    assert!(succeeds(&mut upgrade(&pool)).contains("upgraded"));
    let upgraded = files(&pool);
    assert!(pool.run(&["upgrade"]).contains("already"));
    assert!(files(&pool) == upgraded, "the directory has been changed");

    fs::write(pool.path("box1.region"), old).unwrap();
    assert_is_refused_and_left_alone(&pool, "has been upgraded");
    fs::remove_file(pool.path("box1.region")).unwrap();
    assert_answers_as_the_former_release(&mut pool);
}

#[test]
fn an_upgrade_that_is_killed_again_and_again_ends_whole() {
    let timed = kept_pool();
    let began = Instant::now();
    succeeds(&mut upgrade(&timed));
    let (mut pool, time) = (kept_pool(), began.elapsed());
    for tenths in 1..=10 {
        let _killed = Process::spawn_logged(&mut upgrade(&pool), pool.path("upgrade.log").as_ref()).unwrap();
        std::thread::sleep(time.min(Duration::from_secs(10)) * tenths / 10);
    }
    assert_answers_as_the_former_release(&mut pool);
}

/// The moves take too little time to aim a signal at. So one of them is made to fail, by a directory in its way.
#[test]
fn an_upgrade_that_stops_while_it_moves_its_files_is_finished_by_up() {
    for name in ["box0.region", "box1.region", "catalog.redb", "up.json"] {
        let mut pool = kept_pool();
        let log = pool.path("upgrade.log");
        let mut process = Process::spawn_logged(&mut upgrade(&pool), log.as_ref()).unwrap();
        while !Path::new(&pool.path(STAGE)).exists() {
            assert_eq!(process.ended().unwrap(), None);
        }
        fs::rename(pool.path(name), pool.path("aside")).unwrap();
        fs::create_dir(pool.path(name)).unwrap();
        eventually("the upgrade has ended", || process.ended().unwrap().is_some());
        assert!(fs::read_to_string(log).unwrap().contains("while it moved its files"), "{name}");
        fs::remove_dir(pool.path(name)).unwrap();
        fs::rename(pool.path("aside"), pool.path(name)).unwrap();

        assert_answers_as_the_former_release(&mut pool);
        // Until the first move the old pool may have served again, so its keys must be copied anew.
        let log = fs::read_to_string(pool.path("up.log")).unwrap();
        assert_eq!(log.contains("copying the keys"), name == "box0.region", "{log}");
    }
}

/// Half of its small values were deleted, and large ones put until it refused them. So those lie in pieces, with nested lists.
#[test]
fn a_pool_that_is_full_to_the_brim_arrives_whole() {
    arrives_whole("format-5-full");
}

/// Each tag was filled until it refused a put: with keys, with bytes, with both, or with the longest keys.
#[test]
fn tags_at_the_limits_of_a_bucket_arrive_whole_and_take_more_keys() {
    let (pool, mut wire) = arrives_whole("format-5-tags");
    for tag in ["many", "long", "both", "names"] {
        wire.expect(&format!("SET {{{tag}}}more 1 => +OK\nGET {{{tag}}}more => $1 1"));
    }
    pool.assert_sound();
}

/// For a kept pool whose values repeat their keys, up to the lengths in `lengths.txt`.
fn arrives_whole(name: &str) -> (Pool, Wire) {
    let mut pool = on_free_ports(unpack(name));
    succeeds(&mut upgrade(&pool));
    pool.open(&[]);
    let lengths = fs::read_to_string(pool.path("lengths.txt")).unwrap();
    let mut wire = Wire::connect(&pool.node("gateway0").addr);
    for (key, length) in lengths.lines().map(|line| line.split_once(' ').unwrap()) {
        let value = String::from_iter(format!("{key},").chars().cycle().take(length.parse().unwrap()));
        assert!(wire.call(&format!("GET {key}")) == format!("${length} {value}"), "{key} has changed");
    }
    wire.expect(&format!("DBSIZE => :{}", lengths.lines().count()));
    (pool, wire)
}

/// Format 5 mended one flipped bit without any other replica.
#[test]
fn a_flipped_bit_in_every_replica_of_a_value_or_a_header_is_undone() {
    let mut pool = kept_pool();
    for name in ["box0.region", "box1.region", "box2.region"] {
        let mut region = fs::read(pool.path(name)).unwrap();
        // These begin keys that were written once. Each is followed by its value, and most follow their header.
        for (start, from_key) in [(b"n1:", 4), (b"n3:", -20)] {
            let keys =
                Vec::from_iter((0..region.len()).step_by(8).filter(|&at| region[at..].starts_with(start)));
            assert!(keys.len() > 100);
            // Elsewhere the bytes before a key may be anything, and two flips could meet.
            let follows_header = |&at: &usize| from_key > 0 || region[at - 64..at - 61] == [1, 0, 0];
            for at in Vec::from_iter(keys.into_iter().filter(follows_header)) {
                region[at.wrapping_add_signed(from_key)] ^= 4;
            }
        }
        fs::write(pool.path(name), region).unwrap();
    }
    assert_answers_as_the_former_release(&mut pool);
}

fn wipe(pool: &Pool, name: &str, from: u64) {
    let file = File::options().write(true).open(pool.path(name)).unwrap();
    file.write_all_at(&vec![0; ((16 << 20) - from) as usize], from).unwrap();
}

/// Each file from an archive is a copy, which format 5 did not believe without the third box.
#[test]
fn without_one_box_two_copied_disks_are_believed_only_if_the_operator_says_so() {
    type Harm = fn(&Pool);
    let harms: [(Harm, &str); 4] = [
        (|pool| fs::remove_file(pool.path("box0.region")).unwrap(), "has no region file"),
        (|pool| wipe(pool, "box1.region", 4096), "or an empty or unreadable one"),
        (|pool| fs::rename(pool.path("box2.earlier"), pool.path("box2.region")).unwrap(), "has an old disk"),
        (|pool| wipe(pool, "box1.region", 2 << 20), "has it damaged"),
    ];
    for (harm, cause) in harms {
        let mut pool = kept_pool();
        harm(&pool);
        assert_is_refused_and_left_alone(&pool, cause);
        assert_is_refused_and_left_alone(&pool, "has been copied or restored");
        succeeds(upgrade(&pool).arg("--accept-loss"));
        assert_has_all_acknowledged_writes(&mut pool);
    }
}

#[test]
fn keys_that_have_lost_two_replicas_are_never_guessed() {
    let pool = kept_pool();
    wipe(&pool, "box0.region", 2 << 20);
    wipe(&pool, "box1.region", 2 << 20);
    assert_is_refused_and_left_alone(&pool, "has too few replicas left");
    refuses(upgrade(&pool).arg("--accept-loss"), "has too few replicas left");

    let pool = kept_pool();
    fs::remove_file(pool.path("box0.region")).unwrap();
    fs::rename(pool.path("box2.earlier"), pool.path("box2.region")).unwrap();
    assert_is_refused_and_left_alone(&pool, "too few boxes are left");
    refuses(upgrade(&pool).arg("--accept-loss"), "too few boxes are left");
}

#[test]
fn a_pool_that_runs_or_has_no_room_or_has_another_pools_region_is_left_alone() {
    let pool = kept_pool();
    let running = File::open(pool.path("box1.region")).unwrap();
    running.lock().unwrap();
    assert_is_refused_and_left_alone(&pool, "a box is running on");
    drop(running);

    let mut huge = state(&pool);
    huge["box_size_bytes"] = (1u64 << 45).into();
    fs::write(pool.path("up.json"), huge.to_string()).unwrap();
    assert_is_refused_and_left_alone(&pool, "too little disk");

    fs::copy(unpack("format-5").path("box0.region"), pool.path("box0.region")).unwrap();
    assert_is_refused_and_left_alone(&pool, "belongs to another pool");
}

/// Of its four boxes of 16 MiB, `box0` was drained and `box1` replaced by one of 24 MiB. Then one of 20 MiB was added.
#[test]
fn boxes_that_were_added_by_hand_keep_their_sizes_racks_and_ports() {
    // Their ports are in the map, so only one test on this machine can have them.
    let _addresses = crate::format::take(&["127.0.0.1:7111"]);
    for deleted in [&[][..], &["box0.region", "box1.region"]] {
        let mut pool = unpack("format-5-rearranged");
        deleted.iter().for_each(|name| fs::remove_file(pool.path(name)).unwrap());
        let own = [free_address(), free_address()];
        let port = |index: usize| own[index].rsplit_once(':').unwrap().1.parse::<u16>().unwrap();
        let mut state = state(&pool);
        state["ports"] = serde_json::json!({ "box2": port(0), "box3": port(1) });
        fs::write(pool.path("up.json"), state.to_string()).unwrap();
        // The boxes were added with another copy of this file.
        edit_pool_file(&pool, |file| {
            file.boxes.truncate(2);
            file.boxes.iter_mut().zip(&own).for_each(|(entry, address)| entry.address.clone_from(address));
        });
        assert!(succeeds(&mut upgrade(&pool)).contains("upgraded 400 keys"));
        assert!(succeeds(&mut upgrade(&pool)).contains("already"));

        pool.open(&[]);
        expect_all(&mut Wire::connect(&pool.node("gateway0").addr), &contents(&pool));
        let describe = |entry: &Value| {
            let node = pool.nodes().into_iter().find(|node| entry["address"] == node.addr).unwrap();
            let mib = fs::metadata(node.flag("--file").unwrap()).unwrap().len() >> 20;
            (node.addr, format!("{} {mib}", entry["rack"].as_str().unwrap()))
        };
        let boxes = BTreeMap::from_iter(pool.status()["boxes"].as_array().unwrap().iter().map(describe));
        let expected = [
            (own[0].as_str(), "rack2 16"),
            (own[1].as_str(), "rack3 16"),
            ("127.0.0.1:7111", "east 24"),
            ("127.0.0.1:7112", "west 20"),
        ];
        assert_eq!(boxes, expected.map(|(address, rest)| (address.into(), rest.into())).into());
        assert!(!Path::new(&pool.path("larger.region")).exists(), "an old region is left");
        pool.kill_everything();
    }
}

#[test]
fn a_directory_without_regions_is_not_said_to_be_upgraded() {
    let (mut pool, elsewhere) = (kept_pool(), testkit::scratch());
    let moved = ["box0.region", "box1.region", "box2.region"].map(|name| {
        fs::rename(pool.path(name), elsewhere.path().join(name)).unwrap();
        elsewhere.path().join(name)
    });
    refuses(&mut upgrade(&pool), "no region in the directory holds data");
    let said = succeeds(upgrade(&pool).args(&moved));
    assert!(said.contains("upgraded"), "{said}");
    assert_has_all_acknowledged_writes(&mut pool);
}

#[test]
fn an_upgrade_by_root_leaves_the_files_to_the_pools_user() {
    if testkit::installed("root's rights", &["sh", "-c", "test $(id -u) = 0"]).is_none() {
        return;
    }
    let pool = kept_pool();
    files(&pool).keys().for_each(|name| chown(pool.path(name), Some(65534), Some(65534)).unwrap());
    succeeds(&mut upgrade(&pool));
    for name in files(&pool).keys() {
        assert_eq!(fs::metadata(pool.path(name)).unwrap().uid(), 65534, "{name}");
    }
}

#[test]
fn an_old_pool_that_was_put_back_by_hand_after_the_point_of_no_return_is_left_alone() {
    let mut pool = kept_pool();
    fs::create_dir(pool.path(STAGE)).unwrap();
    for name in ["compared.json", "up.json", "box1.region"] {
        fs::write(pool.path(&format!("{STAGE}/{name}")), "stale").unwrap();
    }
    assert_is_refused_and_left_alone(&pool, "the old pool may have served");
    // Its nodes may have been started by hand, with another copy of this file.
    fs::rename(pool.path("pool.toml"), pool.path("pool.toml.before-upgrade")).unwrap();
    assert_is_refused_and_left_alone(&pool, "the old pool may have served");
    fs::remove_dir_all(pool.path(STAGE)).unwrap();
    assert_has_all_acknowledged_writes(&mut pool);
}
