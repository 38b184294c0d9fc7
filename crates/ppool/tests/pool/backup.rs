//! Export and import.

use std::fs;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};

use testkit::{Wire, installed};

use crate::common::*;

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
    for file in &files {
        target.run(&["import", file]);
        let balances =
            reader.pipeline(&Vec::from_iter((0..ACCOUNTS).map(|it| format!("INCRBY account{it} 0"))));
        assert_eq!(balances.iter().map(|it| it[1..].parse::<i64>().unwrap()).sum::<i64>(), 0);
        reader.expect("FLUSHALL => +OK");
    }
}

#[test]
fn a_redis_snapshot_is_imported_and_what_is_left_is_reported() {
    let Some(_) = installed("redis-server", &["redis-server", "--version"]) else { return };
    let mut pool = Pool::start(&[]);
    let address = free_address();
    let flags =
        ["--bind", "127.0.0.1", "--port", address.rsplit(':').next().unwrap(), "--dir", &pool.path("")];
    pool.spawn_server("redis", Command::new("redis-server").args(flags), &address);
    Redis::connect(&address).write(0..500, 0, 300);
    let long = "v".repeat(5000);
    let mut theirs = Wire::connect(&address);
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
    flipped.last_chunk_mut::<8>().unwrap().fill(0);
    fs::write(pool.path("damaged.rdb"), flipped).unwrap();
    refuses(&mut pool.command(&["import", &pool.path("damaged.rdb")]), "no checksum");
    theirs.pipeline(&Vec::from_iter((0..257).map(|index| format!("SET {{crowd}}{index} 1"))));
    theirs.expect("SWAPDB 0 1 => +OK \n SAVE => +OK");
    refuses(&mut pool.command(&["import", &file]), "{crowd} has more than 256 keys");
    assert_eq!(pool.check()["keys"], 0);

    fs::write(&file, whole).unwrap();
    let report = pool.run(&["import", &file]);
    for line in ["imported 505 keys", "lists: 1", "sets: 1", "streams: 1", "other than 0: 1", "1 MiB: 1"] {
        assert!(report.contains(line), "{report}");
    }
    pool.redis().verify(0..500, 0, 300);
    Wire::connect(&pool.node("gateway0").addr).expect(&format!(
        "INCR count => :-11 \n PEXPIRETIME hold => :9000000000000 \n GET packed => $5000 {long}
         HGETALL cart => *4 $4 seat $1 7 $3 row $1 a \n HSTRLEN wide f => :5000"
    ));
    assert_eq!(pool.run(&["get", "cart"]), "seat 7\nrow a\n");
}
