//! Export and import.

use std::fs;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};

use crc_fast::{CrcAlgorithm, Digest};
use rustix::process::{Pid, Signal, kill_process};
use testkit::{Wire, installed};

use crate::common::*;
use crate::gateway::start_patient;
use crate::salvage::with_server;

#[test]
fn an_export_under_load_moves_values_and_expiry_to_a_larger_pool() {
    let (source, target) = (Pool::start(&[]), Pool::start(&["--boxes", "4"]));
    let mut redis = source.redis();
    redis.write(0..3000, 0, 300);
    redis.write(3000..3001, 0, 1 << 20);
    redis.write(3001..3002, 0, 0);
    assert!(redis.call(&["SET", "hold", "x", "PXAT", "9000000000000"]).is_ok());
    let (file, load) = (source.path("backup"), Load::start(&source));
    source.run(&["export", &file]);
    load.finish();
    refuses(&mut source.command(&["export", &file]), "exists");

    let (mut bytes, damaged) = (fs::read(&file).unwrap(), source.path("damaged"));
    *bytes.iter_mut().nth_back(40).unwrap() ^= 1;
    fs::write(&damaged, bytes).unwrap();
    refuses(&mut target.command(&["import", &damaged]), "damaged");
    assert_eq!(target.check()["keys"], 0);

    target.run(&["import", &file]);
    assert_eq!(target.check()["keys"], source.check()["keys"]);
    let mut redis = target.redis();
    redis.verify(0..3000, 0, 300);
    redis.verify(3000..3001, 0, 1 << 20);
    redis.verify(3001..3002, 0, 0);
    assert_eq!(redis.call(&["PEXPIRETIME", "hold"]), Reply::Integer(9_000_000_000_000));
    assert_eq!(redis.call(&["TTL", "key:0"]), Reply::Integer(-1));
}

#[test]
fn an_export_keeps_each_tag_whole() {
    let (source, target) = (Pool::start(&[]), Pool::start(&["--allow-flush"]));
    let mut writer = Wire::connect(&source.node("gateway0").addr);
    writer.expect("HSET {t}a seat 7 => :1");
    let is_over = AtomicBool::new(false);
    let files = Vec::from_iter((0..10).map(|round| source.path(&format!("backup{round}"))));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Ordering::Relaxed) {
                writer.expect("RENAME {t}a {t}b => +OK \n RENAME {t}b {t}a => +OK");
            }
        });
        files.iter().for_each(|file| _ = finish(&mut source.command(&["export", file])));
        is_over.store(true, Ordering::Relaxed);
    });
    let mut reader = Wire::connect(&target.node("gateway0").addr);
    for file in &files {
        target.run(&["import", file]);
        let mut seats = reader.pipeline(&["HGET {t}a seat", "HGET {t}b seat", "FLUSHALL"]);
        seats.sort();
        assert_eq!(seats, ["$-1", "$1 7", "+OK"]);
    }
}

#[test]
fn an_export_keeps_each_transfer_whole() {
    const ACCOUNTS: usize = 200;
    let (source, target) = (Pool::start(&[]), Pool::start(&["--allow-flush"]));
    source.redis().write(0..3000, 0, 100);
    let mut writer = Wire::connect(&source.node("gateway0").addr);
    let is_over = AtomicBool::new(false);
    let files = Vec::from_iter((0..3).map(|round| source.path(&format!("backup{round}"))));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for turn in (0..).take_while(|_| !is_over.load(Ordering::Relaxed)) {
                let take = format!("DECRBY account{} {turn}", turn % ACCOUNTS);
                let give = format!("INCRBY account{} {turn}", (turn * 7 + 1) % ACCOUNTS);
                writer.pipeline(&["MULTI", &take, &give, "EXEC"]);
            }
        });
        files.iter().for_each(|file| _ = finish(&mut source.command(&["export", file])));
        is_over.store(true, Ordering::Relaxed);
    });
    let mut reader = Wire::connect(&target.node("gateway0").addr);
    reader.ask_for_patience();
    for file in &files {
        target.run(&["import", file]);
        let balances =
            reader.pipeline(&Vec::from_iter((0..ACCOUNTS).map(|it| format!("INCRBY account{it} 0"))));
        assert_eq!(balances.iter().map(|it| it[1..].parse::<i64>().unwrap()).sum::<i64>(), 0);
        reader.expect("FLUSHALL => +OK");
    }
}

/// Each key is written only once the one before it has been acknowledged, so an instant has the first few and no other.
#[test]
fn an_export_is_of_one_instant() {
    let (source, target) = (Pool::start(&[]), Pool::start(&[]));
    source.redis().write(0..3000, 0, 100);
    let mut writer = Wire::connect(&source.node("gateway0").addr);
    let (file, is_over) = (source.path("backup"), AtomicBool::new(false));
    let (exported, count) = std::thread::scope(|scope| {
        let writes = scope.spawn(|| {
            let turns = (0..).take_while(|_| !is_over.load(Ordering::Relaxed));
            turns.map(|turn| writer.expect(&format!("SET sale{turn} 1 => +OK"))).count()
        });
        let exported = source.command(&["export", &file, "--depth", "4"]).output().unwrap();
        is_over.store(true, Ordering::Relaxed);
        (exported, writes.join().unwrap())
    });
    assert!(exported.status.success(), "{exported:?}");
    target.run(&["import", &file]);
    let asked = Vec::from_iter((0..count).map(|turn| format!("EXISTS sale{turn}")));
    let mut reader = Wire::connect(&target.node("gateway0").addr);
    let found = Vec::from_iter(asked.chunks(500).flat_map(|some| reader.pipeline(some)));
    assert!(found.is_sorted_by(|earlier, later| earlier >= later), "a sale lacks an earlier one");
}

/// Each tag is as full as it may be at every instant, but never of the same keys for long.
#[test]
fn full_tags_that_keep_changing_are_exported_and_imported_within_their_limits() {
    let (source, target) = (Pool::start(&[]), Pool::start(&[]));
    source.redis().write(0..3000, 0, 100);
    let mut writer = Wire::connect(&source.node("gateway0").addr);
    writer.ask_for_patience();
    for tag in ["a", "b", "c"] {
        writer.pipeline(&Vec::from_iter((0..256).map(|index| format!("SET {{{tag}}}{index} 1"))));
    }
    let (file, is_over) = (source.path("backup"), AtomicBool::new(false));
    let exported = std::thread::scope(|scope| {
        scope.spawn(|| {
            for turn in (0..).take_while(|_| !is_over.load(Ordering::Relaxed)) {
                for tag in ["a", "b", "c"] {
                    writer.expect(&format!("RENAME {{{tag}}}{turn} {{{tag}}}{} => +OK", turn + 256));
                }
            }
        });
        let exported = source.command(&["export", &file, "--depth", "4"]).output().unwrap();
        is_over.store(true, Ordering::Relaxed);
        exported
    });
    assert!(exported.status.success(), "{exported:?}");
    assert_eq!(target.run(&["import", &file]), "imported 3768 keys; 0 had expired\n");
}

#[test]
fn an_export_that_is_killed_leaves_no_file() {
    let pool = Pool::start(&[]);
    pool.redis().write(0..3000, 0, 100);
    let directory = pool.path("exports");
    fs::create_dir(&directory).unwrap();
    let mut export =
        pool.command(&["export", &format!("{directory}/backup"), "--depth", "1"]).spawn().unwrap();
    let descriptors = format!("/proc/{}/fd", export.id());
    let has_its_file = || {
        let mut open = fs::read_dir(&descriptors).into_iter().flatten().flatten();
        open.any(|it| fs::read_link(it.path()).is_ok_and(|target| target.starts_with(&directory)))
    };
    while !has_its_file() && export.try_wait().unwrap().is_none() {
        std::thread::yield_now();
    }
    export.kill().unwrap();
    export.wait().unwrap();
    let left = Vec::from_iter(fs::read_dir(&directory).unwrap().map(|it| it.unwrap().file_name()));
    assert!(left.iter().all(|name| name == "backup"), "{left:?}");
}

#[test]
fn a_redis_snapshot_is_imported_whole_unless_keys_may_be_left_out() {
    let Some(_) = installed("redis-server", &["redis-server", "--version"]) else { return };
    let mut pool = Pool::start(&[]);
    let address = free_address();
    let flags =
        ["--bind", "127.0.0.1", "--port", address.rsplit(':').next().unwrap(), "--dir", &pool.path("")];
    pool.spawn_server("redis", Command::new("redis-server").args(flags), &address);
    Redis::connect(&address).write(0..500, 0, 300);
    let long = "v".repeat(5000);
    let mut theirs = Wire::connect(&address);
    theirs.pipeline(&Vec::from_iter((0..257).map(|index| format!("SET {{crowd}}{index} 1"))));
    theirs.expect(&format!(
        "SET count -12 => +OK \n SET hold x PXAT 9000000000000 => +OK \n SET packed {long} => +OK
         HSET cart seat 7 row a => :2 \n HSET wide f {long} => :1 \n SETRANGE huge 2000000 x => :2000001
         RPUSH queue a => :1 \n SADD fans a => :1 \n XADD log 1-1 f v => $3 1-1
         SELECT 1 => +OK \n SET elsewhere 1 => +OK \n SAVE => +OK"
    ));

    let file = pool.path("dump.rdb");
    let whole = fs::read(&file).unwrap();
    let mut flipped = whole.clone();
    flipped[whole.len() / 2] ^= 1;
    for damaged in [&flipped[..], &whole[..whole.len() / 2]] {
        fs::write(pool.path("damaged.rdb"), damaged).unwrap();
        refuses(&mut pool.command(&["import", &pool.path("damaged.rdb")]), "damaged or cut short");
    }
    flipped[whole.len() / 2..].fill(0);
    fs::write(pool.path("damaged.rdb"), flipped).unwrap();
    refuses(&mut pool.command(&["import", &pool.path("damaged.rdb")]), "damaged or cut short");
    assert_eq!(pool.check()["keys"], 0);

    fs::write(&file, whole).unwrap();
    refuses(&mut pool.command(&["import", &file]), "nothing was imported");
    assert_eq!(pool.check()["keys"], 0);
    let report = pool.run(&["import", &file, "--leave-out-unfit"]);
    for key in ["huge", "elsewhere"] {
        assert!(report.contains(&format!("cannot take \"{key}\"")), "{report}");
    }
    for line in ["imported 765 keys", "other than 0: 1", "1 MiB: 1"] {
        assert!(report.contains(line), "{report}");
    }
    pool.redis().verify(0..500, 0, 300);
    Wire::connect(&pool.node("gateway0").addr).expect(&format!(
        "INCR count => :-11 \n PEXPIRETIME hold => :9000000000000 \n GET packed => $5000 {long}
         HGETALL cart => *4 $4 seat $1 7 $3 row $1 a \n HSTRLEN wide f => :5000 \n EXISTS {{crowd}}0 {{crowd}}256 => :2"
    ));
    assert_eq!(pool.run(&["get", "cart"]), "seat 7\nrow a\n");
    assert_eq!(["queue", "fans"].map(|key| pool.run(&["get", key])), ["a\n", "a\n"]);
}

#[test]
fn the_collections_of_a_redis_snapshot_are_imported_in_each_encoding() {
    let Some(_) = installed("redis-server", &["redis-server", "--version"]) else { return };
    let mut pool = start_patient(&[]);
    let address = free_address();
    let flags =
        ["--bind", "127.0.0.1", "--port", address.rsplit(':').next().unwrap(), "--dir", &pool.path("")];
    pool.spawn_server("redis", Command::new("redis-server").args(flags), &address);
    let (mut theirs, mut reads) = (Wire::connect(&address), Vec::new());
    for (count, width) in [(3, 1), (3, 40), (30_000, 40)] {
        let words = String::from_iter(
            (0..2 * count).map(|number| format!(" {:0width$}", number * 7919 % 100_003 - 9000)),
        );
        let name = format!("{count}x{width}");
        theirs.pipeline(
            &["RPUSH l", "SADD s", "ZADD z", "HSET h"].map(|start| format!("{start}{name}{words}")),
        );
        theirs.call(&format!("PEXPIREAT z{name} 9000000000000"));
        let each = format!(
            "LRANGE l_ 0 -1,SORT s_,ZRANGE z_ 0 -1 WITHSCORES,ZMSCORE z_{words},HMGET h_{words},HLEN h_,PEXPIRETIME z_,RPUSH l_ x"
        );
        reads.extend(each.split(',').map(|read| read.replace('_', &name)));
    }
    theirs.call("SAVE");
    assert!(pool.run(&["import", &pool.path("dump.rdb")]).contains("imported 12 keys"));
    let mut ours = Wire::connect(&pool.node("gateway0").addr);
    for read in reads {
        // On a busy machine, 60,000 cold members can take longer than a call may.
        let mut reply = String::new();
        eventually("the read is answered", || {
            reply = ours.call(&read);
            !reply.starts_with("-UNAVAILABLE")
        });
        assert!(reply == theirs.call(&read), "{read:.50}: {reply:.200}");
    }
    assert_eq!(pool.run(&["get", "z3x1"]), "-1081 -9000\n14757 6838\n30595 22676\n");
    for (key, lines) in [("l30000x40", 60_001), ("s30000x40", 60_000), ("h30000x40", 30_000)] {
        assert_eq!(pool.run(&["get", key]).lines().count(), lines);
    }
}

/// An export as release 0.1.0 wrote it, with its checksums.
fn write_export(path: &str, entries: impl IntoIterator<Item = (String, Vec<u8>)>) {
    let mut file = [&b"PPOOLEXP"[..], &1u32.to_le_bytes()].concat();
    let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
    digest.update(&file);
    let mut add = |bytes: Vec<u8>| {
        digest.update(&bytes);
        file.extend(bytes.into_iter().chain(digest.finalize().to_le_bytes()));
    };
    let mut count = 0u64;
    for (key, value) in entries {
        let lengths = [key.len() as u32, value.len() as u32].map(u32::to_le_bytes);
        add([lengths.as_flattened(), &[0; 8], key.as_bytes(), &value].concat());
        count += 1;
    }
    add([u64::from(u32::MAX), count].map(u64::to_le_bytes).concat());
    fs::write(path, file).unwrap();
}

#[test]
fn many_threads_export_one_instant_and_import_and_check_all_of_it() {
    let (source, target) = (Pool::start(&[]), Pool::start(&[]));
    let mut redis = source.redis();
    redis.write(0..20_000, 0, 100);
    let (file, is_over) = (source.path("backup"), AtomicBool::new(false));
    // Each round overwrites the same keys in turn, so at any instant they have at most two rounds, the later one first.
    let keys = Vec::from_iter((0..300).map(|index| format!("turn{index}")));
    let mut write_round = |round: u32| {
        keys.iter().for_each(|key| assert!(redis.call(&["SET", key, &round.to_string()]).is_ok()))
    };
    write_round(0);
    let exported = std::thread::scope(|scope| {
        scope.spawn(|| (1..).take_while(|_| !is_over.load(Ordering::Relaxed)).for_each(write_round));
        let exported = source.command(&["export", &file, "--threads", "5"]).output().unwrap();
        is_over.store(true, Ordering::Relaxed);
        exported
    });
    assert!(exported.status.success(), "{exported:?}");
    assert_eq!(target.run(&["import", &file, "--threads", "3"]), "imported 20300 keys; 0 had expired\n");
    assert_eq!(target.check()["keys"], 20_300);
    target.redis().verify(0..20_000, 0, 100);
    let asked = Vec::from_iter(keys.iter().map(|key| format!("INCRBY {key} 0")));
    let rounds = Wire::connect(&target.node("gateway0").addr).pipeline(&asked);
    let rounds = Vec::from_iter(rounds.iter().map(|it| it[1..].parse::<u32>().unwrap()));
    assert!(rounds.is_sorted_by(|one, next| one >= next) && rounds[0] - rounds[299] <= 1, "{rounds:?}");
}

#[test]
fn an_import_that_was_killed_goes_on_only_in_a_pool_that_has_its_first_keys() {
    let (pool, other) = (Pool::start(&["--allow-flush"]), Pool::start(&[]));
    let (file, checkpoint) = (pool.path("backup"), pool.path("backup.progress"));
    other.redis().write(0..30_000, 0, 20);
    other.run(&["export", &file]);
    let resume = |pool: &Pool| pool.command(&["import", &file, "--resume"]);
    refuses(&mut resume(&pool), "without --resume");
    let stored =
        || Some(serde_json::from_slice::<(serde_json::Value, u64)>(&fs::read(&checkpoint).ok()?).ok()?.1);
    let begin = || {
        _ = fs::remove_file(&checkpoint);
        let mut import = pool.command(&["import", &file, "--threads", "2", "--depth", "2"]).spawn().unwrap();
        eventually("it has a checkpoint", || stored() > Some(0));
        import.kill().unwrap();
        import.wait().unwrap();
    };
    begin();
    refuses(&mut resume(&other), "into this pool");
    assert!(pool.redis().call(&["FLUSHALL"]).is_ok());
    refuses(&mut resume(&pool), "has been removed");

    begin();
    let before = stored().unwrap();
    let report = format!("imported {} keys; 0 had expired, and {before} were done before\n", 30_000 - before);
    assert_eq!(pool.run(&["import", &file, "--resume"]), report);
    pool.redis().verify(0..30_000, 0, 20);
    assert_eq!(stored(), None);
}

#[test]
fn an_import_that_stopped_before_its_large_collections_goes_on_and_stores_them() {
    let pool = start_patient(&[]);
    let (mut redis, file, element) = (pool.redis(), pool.path("backup"), "x".repeat(200_000));
    redis.write(0..10, 0, 20);
    redis.call(&["RPUSH", "list", &element, &element, "last"]);
    let list = pool.run(&["get", "list"]);
    pool.run(&["export", &file]);
    // A second name keeps the checkpoint that the import removes at its end.
    let kept = pool.path("kept");
    fs::write(&kept, "").unwrap();
    fs::hard_link(&kept, pool.path("backup.progress.next")).unwrap();
    pool.run(&["import", &file]);

    // All is put as it was when the import had passed its eleven keys, and had yet to store the list.
    let (identity, _): (serde_json::Value, u64) = serde_json::from_slice(&fs::read(kept).unwrap()).unwrap();
    fs::write(pool.path("backup.progress"), serde_json::to_vec(&(identity, 11)).unwrap()).unwrap();
    assert_eq!(pool.run(&["del", "list"]), "1\n");
    pool.run(&["import", &file, "--resume"]);
    assert!(pool.run(&["get", "list"]) == list);
    redis.verify(0..10, 0, 20);
}

fn tagged(tag: &str, keys: usize, value_bytes: usize) -> impl Iterator<Item = (String, Vec<u8>)> + use<> {
    let tag = tag.to_string();
    (0..keys).map(move |index| (format!("{{{tag}}}{index}"), vec![b'v'; value_bytes]))
}

/// An earlier release could acknowledge such writes.
#[test]
fn an_export_with_tags_that_overflow_is_imported() {
    let pool = crate::gateway::start_patient(&[]);
    let file = pool.path("backup");
    // No bucket could take the first.
    write_export(&file, tagged("many", 3000, 1).chain(tagged("large", 9, 1 << 20)));
    let report = pool.run(&["import", &file]);
    assert!(report.contains("imported 3009 keys"), "{report}");
    assert_eq!(pool.check()["keys"], 3009);
    Wire::connect(&pool.node("gateway0").addr).expect(
        "GET {many}2999 => $1 v \n STRLEN {large}8 => :1048576 \n DEL {large}7 {large}8 => :2 \n SET {large}7 v => +OK",
    );
}

/// All its tags are in one partition, so most buckets stay empty.
#[test]
fn an_import_has_the_index_doubled_before_it_writes() {
    let pool = Pool::start(&["--keys", "1024"]);
    let tags = (0..).map(|number: u32| number.to_string());
    let tags = tags.filter(|tag| client::HashSlot::of(tag.as_bytes()).run(1024) == 0);
    let status = pool.status();
    let count = status["buckets"].as_u64().unwrap() / status["partitions"].as_u64().unwrap() * 5;
    let file = pool.path("backup");
    write_export(&file, tags.take(count as usize).flat_map(|tag| tagged(&tag, 256, 1)));
    pool.run(&["import", &file]);
    assert_eq!(pool.check()["keys"], count * 256);
}

/// The keys are few and small, but their tags share a bucket in any index that fits on these boxes.
#[test]
fn an_import_whose_index_has_no_room_to_grow_changes_nothing() {
    let pool = Pool::start(&["--box-size", "16M"]);
    let geometry = with_server(&pool, async |server| server.node().geometry);
    let plan = geometry.plan(16 << 20).unwrap();
    let top = (0..).take_while(|&level| plan.allows(level)).last().unwrap();
    let bucket = |tag: &str| {
        (
            geometry.locate(tag.as_bytes()).0.partition,
            geometry.index_at(top, geometry.tag_hash(tag.as_bytes())),
        )
    };
    let tags = (0..).map(|number: u32| number.to_string()).filter(|tag| bucket(tag) == bucket("0"));
    let tags = Vec::from_iter(tags.take(geometry.entries_max() / 256 + 1));
    let (file, buckets) = (pool.path("backup"), pool.status()["buckets"].clone());
    write_export(&file, tags.iter().flat_map(|tag| tagged(tag, 256, 1)));
    refuses(&mut pool.command(&["import", &file]), "has no room to grow");
    assert_eq!(pool.check()["keys"], 0);
    assert_eq!(pool.status()["buckets"], buckets);

    write_export(&file, tags[1..].iter().flat_map(|tag| tagged(tag, 256, 1)));
    pool.run(&["import", &file]);
    assert_eq!(pool.check()["keys"], (tags.len() - 1) * 256);
}

#[test]
fn an_import_that_does_not_fit_changes_nothing_and_one_that_does_can_be_run_again() {
    let pool = Pool::start(&["--box-size", "32M"]);
    let file = pool.path("backup");
    let values = |count| (0..count).map(|index| (format!("key{index}"), vec![b'v'; 100 << 10]));
    write_export(&file, values(400));
    refuses(&mut pool.command(&["import", &file]), "nothing was imported");
    assert_eq!(pool.check()["keys"], 0);

    write_export(&file, values(170));
    pool.run(&["import", &file]);
    eventually("a sweep has seen the keys", || pool.status()["writable_bytes"].as_u64() < Some(16 << 20));
    pool.run(&["import", &file]);
    assert_eq!(pool.check()["keys"], 170);
}

/// A key in a snapshot, after the byte that gives its type.
pub fn in_snapshot(kind: u8, key: &str, value: &[u8]) -> Vec<u8> {
    [&[kind, 0x80][..], &(key.len() as u32).to_be_bytes(), key.as_bytes(), value].concat()
}

pub fn write_snapshot(path: &str, keys: &[u8]) {
    let mut snapshot = [b"REDIS0012", keys, b"\xff"].concat();
    snapshot.extend(crc_fast::checksum(CrcAlgorithm::Crc64Redis, &snapshot).to_le_bytes());
    fs::write(path, snapshot).unwrap();
}

#[test]
fn any_key_that_a_pool_cannot_hold_stops_the_import_of_a_snapshot_and_is_named() {
    let pool = Pool::start(&[]);
    let (file, long) = (pool.path("dump.rdb"), "k".repeat(1025));
    let string = |key: &str| in_snapshot(0, key, b"\x01v");
    let large = [&b"\x80\x00\x10\x00\x01"[..], &vec![b'v'; (1 << 20) + 1]].concat();
    let expiring_field = [&[1; 8][..], b"\x01\x01\x01f\x01v"].concat();
    let unfit = [
        ("list", in_snapshot(1, "list", &[&[1], &large[..]].concat())),
        ("set", in_snapshot(2, "set", &[&[1], &large[..]].concat())),
        ("ranks", in_snapshot(3, "ranks", b"\x01\x01a\xfd")),
        ("fields", in_snapshot(24, "fields", &expiring_field)),
        ("module", in_snapshot(7, "module", b"\x01\x02\x07\x05\x01v\x00")),
        ("large", in_snapshot(0, "large", &large)),
        (&long, string(&long)),
        ("late", [&b"\xfc"[..], &(1u64 << 48).to_le_bytes(), &string("late")].concat()),
        ("elsewhere", [&b"\xfe\x01"[..], &string("elsewhere")].concat()),
    ];
    let names = |report: &str, key: &str| report.contains(&format!("cannot take \"{key}\""));
    let mut all = string("fit");
    for (key, bytes) in &unfit {
        write_snapshot(&file, &[&string("fit")[..], bytes].concat());
        let output = pool.command(&["import", &file]).output().unwrap();
        assert!(!output.status.success() && names(&String::from_utf8_lossy(&output.stdout), key), "{key}");
        all.extend(bytes);
    }
    assert_eq!(pool.check()["keys"], 0);

    write_snapshot(&file, &all);
    let report = pool.run(&["import", &file, "--leave-out-unfit"]);
    assert!(unfit.iter().all(|(key, _)| names(&report, key)), "{report}");
    assert_eq!(pool.check()["keys"], 1);
    assert_eq!(pool.run(&["get", "fit"]).trim_end(), "v");
}

/// Large values that leave about a tenth of the pool's room, after `other_bytes` for the rest of the file.
fn ballast(pool: &Pool, other_bytes: u64) -> impl Iterator<Item = (String, Vec<u8>)> + use<> {
    let mut room = None;
    eventually("the pool's room is known", || {
        room = pool.status()["writable_bytes"].as_u64().filter(|&it| it > 0);
        room.is_some()
    });
    let count = (room.unwrap() * 23 / 25 - other_bytes) / 4200;
    (0..count).map(|index| (format!("large{index}"), vec![b'v'; 4000]))
}

/// The index is crowded while the boxes are still half empty.
#[test]
fn the_index_does_not_double_into_the_room_that_an_import_needs() {
    let pool = Pool::start(&["--box-size", "16M", "--keys", "6000"]);
    let (file, buckets) = (pool.path("backup"), pool.status()["buckets"].as_u64().unwrap());
    let small = (0..buckets * 3 / 2).map(|index| (format!("key{index}"), vec![b'v'; 8]));
    write_export(&file, small.chain(ballast(&pool, buckets * 3 / 2 * 80 + buckets * 56)));
    // Slowly, so that the mender has looked at the index by the time that the large values come.
    pool.run(&["import", &file, "--depth", "2"]);
    assert_eq!(pool.status()["buckets"], buckets);
}

/// Its tags fill a bucket to over three quarters, at which any other writer would ask for a larger index.
#[test]
fn an_import_that_needs_all_the_room_asks_for_no_larger_index() {
    let pool = Pool::start(&["--box-size", "32M", "--keys", "30000"]);
    let geometry = with_server(&pool, async |server| server.node().geometry);
    let bucket = |tag: &str| geometry.locate(tag.as_bytes()).0;
    let tags = (0..).map(|number: u32| number.to_string()).filter(|tag| bucket(tag) == bucket("0"));
    let crowd = tags.flat_map(|tag| tagged(&tag, 256, 1)).take(geometry.entries_max() * 7 / 8);
    let (file, buckets) = (pool.path("backup"), pool.status()["buckets"].clone());
    write_export(&file, crowd.chain(ballast(&pool, 100 << 10)));
    pool.run(&["import", &file, "--depth", "1"]);
    assert_eq!(pool.status()["buckets"], buckets);
}

#[test]
fn an_export_that_is_interrupted_takes_its_notices_back() {
    let mut pool = Pool::start(&["--keys", "100000"]);
    pool.redis().write(0..3000, 0, 100);
    let notices = |pool: &Pool| {
        pool.nodes()
            .iter()
            .filter(|node| node.name.starts_with("box"))
            .filter(|node| {
                let file = fabric::PoolFile::load(pool.path("pool.toml").as_ref()).unwrap();
                fabric::tcp::block_on(async {
                    let link = fabric::tcp::host(&file).unwrap().connect(&node.addr).await.unwrap();
                    let word =
                        link.read(layout::Scratch::of(link.greeting()).notice, 8, fabric::Flush::No).word();
                    layout::Notice(word.await.unwrap()).cut().is_some()
                })
            })
            .count()
    };
    // They would take it for dead.
    ["gateway0", "mender0"].into_iter().for_each(|name| pool.kill(name));
    for signal in [Signal::INT, Signal::TERM] {
        pool.spawn(
            "export",
            &mut pool.command(&["export", &pool.path(&format!("backup{}", signal.as_raw())), "--depth", "1"]),
        );
        eventually("it has posted its notices", || notices(&pool) == 3);
        kill_process(Pid::from_raw(pool.pid("export") as i32).unwrap(), signal).unwrap();
        eventually("it has ended", || !testkit::is_running(pool.pid("export")));
        assert_eq!(notices(&pool), 0);
    }
}
