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

#[test]
fn each_key_of_a_snapshot_that_valkey_wrote_is_imported_or_named() {
    let Some((mut pool, address)) = crate::gateway::differential::start() else { return };
    let (mut theirs, wide) = (Wire::connect(&address), "w".repeat(100));
    theirs.expect(&format!(
        "SET seat ann => +OK \n HSET cart seat 7 => :1 \n HSET wide f {wide} => :1 \n RPUSH queue a => :1
         SADD fans 1 => :1 \n ZADD ranks 1 a => :1 \n XADD log 1-1 f v => $3 1-1 \n XGROUP CREATE log g 0 => +OK"
    ));
    // The check of the file reads past these, from the middle of a stream that has pending entries, and of a list.
    let fill = "for i=1,12 do local v=string.rep(i,3e5) redis.call('XADD','long_log','*','f',v) \
        redis.call('RPUSH','long_queue',v) redis.call('HSET','long_cart',i,v) end return 1";
    assert_eq!(testkit::Redis::connect(&address).call(&["EVAL", fill, "0"]), Reply::Integer(1));
    theirs.expect(
        "XGROUP CREATE long_log g 0 => +OK \n XREADGROUP GROUP g c COUNT 1 STREAMS long_log > => *1...
         SETRANGE huge 20000000 x => :20000001 \n SAVE => +OK",
    );
    let report = pool.run(&["import", "--leave-out-unfit", &pool.path("dump.rdb")]);
    for line in ["imported 10 keys", "cannot take \"huge\"", "1 MiB: 1"] {
        assert!(report.contains(line), "{report}");
    }
    let reads = "GET seat,HGETALL cart,HGET wide f,LRANGE queue 0 -1,SMEMBERS fans,ZSCORE ranks a,XRANGE log - +,\
                 XPENDING long_log g,XLEN long_log,LINDEX long_queue 11,HGET long_cart 12";
    let mut ours = Wire::connect(&crate::gateway::spawn_gateway(&mut pool, &[]));
    for read in reads.split(',') {
        let expected = theirs.call(read);
        testkit::eventually(read, || {
            let reply = ours.call(read);
            assert!(reply == expected || reply.starts_with("-UNAVAILABLE"), "{read} gave {reply:.200}");
            reply == expected
        });
    }
}
