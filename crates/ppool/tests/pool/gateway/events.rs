//! Keyspace events.

use std::io::BufRead;

use testkit::{Wire, eventually, free_address, has_valkey, valkey_command};

use super::blocking::patient_pool;
use super::pubsub::await_link;
use super::spawn_gateway;

const COMMANDS: &str = "SET a 1; SET a 2 EX 9000; SET a 3 KEEPTTL; SET a 4 NX; PERSIST a; PERSIST a; EXPIRE a 9000; INCR a;
    DECRBY a 2; APPEND a 1; SETRANGE a 0 7; INCRBYFLOAT a 1; GETEX a PERSIST; RENAME a b; GETDEL b; MSET a 1 b 2; DEL a b c;
    SETBIT a 1 1; BITOP NOT b a; BITOP AND b none; EXPIRE a -1; SETEX a 9000 1; UNLINK a;
    MSETEX 1 a 1 EX 9000; MSETEX 1 a 2 NX; DELIFEQ a 1;
    RPUSH l 1 2 3 4 5 6 7 8; LPUSHX l 0; LPOP l; BRPOP none l 0; LSET l 0 9; LINSERT l AFTER 9 9; LREM l 0 9; LTRIM l 0 4;
    LMOVE l m LEFT RIGHT; RPOPLPUSH m l; RPOPLPUSH l l; SORT l STORE m; BLMPOP 0 1 m LEFT; LMPOP 1 l RIGHT COUNT 9;
    SADD s 1 2 3; SADD s 1; SREM s 1; SMOVE s t 2; SUNIONSTORE u s t; SINTERSTORE u s t; SPOP s;
    HSET h f 1; HSETNX h f 2; HINCRBY h f 1; HDEL h f;
    HSETEX h FIELDS 2 a 1 b 2; HSETEX h EX 900 FIELDS 2 c 1 d 2; HSETEX h KEEPTTL FIELDS 1 c 2; HSETEX h FIELDS 1 c 2;
    HGETEX h EX 900 FIELDS 1 a; HGETEX h PERSIST FIELDS 1 a; HGETEX h PERSIST FIELDS 1 a; HGETEX h FIELDS 1 a;
    HEXPIRE h 900 FIELDS 1 b; HPERSIST h FIELDS 1 b; HGETDEL h FIELDS 1 a; HEXPIRE h 0 FIELDS 1 b; HGETDEL h FIELDS 2 c d;
    HSETEX h FIELDS 1 e 1; HSETEX h EX 9000 FIELDS 2 f 1 g 2; HSETEX h FNX FIELDS 1 f 2; HGETEX h PERSIST FIELDS 1 f;
    HGETEX h PERSIST FIELDS 1 f; HGETEX h EX 9000 FIELDS 1 f; HGETEX h FIELDS 1 f; HGETDEL h FIELDS 1 e; HPERSIST h FIELDS 1 g;
    HPEXPIRE h 9000000 FIELDS 1 g; HEXPIREAT h 1 FIELDS 1 g; HGETDEL h FIELDS 1 f; XADD w 1-1 f v; XADD w MAXLEN 1 2-1 f v;
    ZADD z 1 a 2 b 3 c 4 d 5 e; ZADD z INCR 1 e; ZINCRBY z 1 e; ZREM z a; BZPOPMIN z 0; ZMPOP 1 z MAX; ZUNIONSTORE y 1 z;
    XADD x 1-1 f v; XGROUP CREATE x g 0; XDEL x 1-1; PFADD p 1; GEOADD g 1 1 m; COPY g copy;
    ZREMRANGEBYSCORE z 0 9; MULTI; SET a 1; DEL a; EXEC; EVAL redis.call('INCR',KEYS[1]) 1 n";

#[test]
fn commands_send_the_events_that_valkey_sends() {
    if !has_valkey() {
        return;
    }
    let (mut pool, [one, other]) = patient_pool(&[]);
    let valkey = free_address();
    pool.spawn_server("valkey", &mut valkey_command(&pool.path(""), &valkey), &valkey);
    await_link(&mut Wire::connect(&one), &other);
    let mut pairs = [(&one, &other), (&valkey, &valkey)].map(|(writers, listeners)| {
        let (mut writer, mut listener) = (Wire::connect(writers), Wire::connect(listeners));
        listener.expect("CONFIG SET notify-keyspace-events KEA => +OK\nPSUBSCRIBE * => *3 ...");
        eventually("all have the setting", || {
            writer.call("CONFIG GET notify-keyspace-events").ends_with("AKE")
        });
        (writer, listener)
    });
    for command in COMMANDS.split(';').map(str::trim) {
        // Redis 7.2 takes a deadline in the past for a delete. Valkey 9 calls it an expiry.
        let like = match command {
            "EXPIRE a -1" => "DEL a",
            "HEXPIRE h 0 FIELDS 1 b" => "HDEL h b",
            "HEXPIREAT h 1 FIELDS 1 g" => "HDEL h g",
            _ => command,
        };
        let [ours, theirs] = [(0, command), (1, like)].map(|(side, command)| {
            let (writer, listener) = &mut pairs[side];
            let is_queued = writer.pipeline(&[command, "PUBLISH end end"])[1] == "+QUEUED";
            let ends = if command == "EXEC" { 4 } else { usize::from(!is_queued) };
            let until_end = |_| {
                Vec::from_iter(
                    std::iter::repeat_with(|| listener.reply()).take_while(|it| !it.ends_with(" end")),
                )
            };
            Vec::from_iter((0..ends).flat_map(until_end))
        });
        assert_eq!(ours, theirs, "{command}");
    }
}

#[test]
fn the_first_write_of_a_new_gateway_has_its_event() {
    let (mut pool, [address]) = patient_pool(&[]);
    let mut listener = Wire::connect(&address);
    listener.expect("CONFIG SET notify-keyspace-events E$ => +OK\nSUBSCRIBE __keyevent@0__:set => *3 ...");
    let new = spawn_gateway(&mut pool, &["--threads", "1", "--timeout-ms", "60000"]);
    Wire::connect(&new).expect("SET first 1 => +OK");
    Wire::connect(&address).expect("SET second 1 => +OK");
    // A stall of the listener's gateway, just as it meets the new one, closes it.
    if !listener.0.fill_buf().unwrap().is_empty() {
        assert_eq!(listener.reply(), "*3 $7 message $18 __keyevent@0__:set $5 first");
    }
}

#[test]
fn a_key_that_nobody_reads_is_announced_when_it_expires() {
    let (_pool, [one, other]) = patient_pool(&["--notify-keyspace-events", "Ex"]);
    let (mut writer, mut listener) = (Wire::connect(&one), Wire::connect(&other));
    await_link(&mut writer, &other);
    // However late the scan comes, one of these is still there.
    for doublings in 0..7 {
        writer.expect(&format!("SET early{doublings} x EX {} => +OK", 1 << doublings));
    }
    listener.call("SUBSCRIBE __keyevent@0__:expired");
    let transaction =
        ["MULTI", "SET paid x PX 1", "PERSIST paid", "SET released x PX 1", "DEL released", "EXEC"];
    assert_eq!(writer.pipeline(&transaction)[5], "*4 +OK :1 +OK :1");
    writer.expect("SET lapsed x PX 500 => +OK");
    let (mut has_early, mut has_lapsed) = (false, false);
    while !has_early || !has_lapsed {
        match listener.reply().rsplit(' ').next().unwrap() {
            "lapsed" => has_lapsed = true,
            key if key.starts_with("early") => has_early = true,
            key => panic!("{key} has not expired"),
        }
    }
}

/// As in Redis Cluster, whose clients subscribe on every node.
#[test]
fn a_cluster_sends_each_event_on_one_gateway() {
    let (_pool, addresses) = patient_pool::<3>(&["--cluster", "--notify-keyspace-events", "E$"]);
    let mut writers = addresses.each_ref().map(|address| Wire::connect(address));
    let mut listeners = addresses.each_ref().map(|address| Wire::connect(address));
    listeners.iter_mut().for_each(|it| it.expect("PSUBSCRIBE __keyevent@0__:* => *3 ..."));
    // A busy machine may change the map meanwhile, and two gateways then serve a key for a moment.
    eventually("a write has one event", || {
        let is_set =
            writers.iter_mut().filter_map(|it| (it.call("SET k 1") == "+OK").then_some(())).count() == 1;
        // A message goes everywhere, whatever its channel.
        writers[0].expect("PUBLISH __keyevent@0__:end end => :3");
        let until_end = |it: &mut Wire| {
            std::iter::repeat_with(|| it.reply()).take_while(|reply| !reply.ends_with(" end")).count()
        };
        listeners.iter_mut().map(until_end).sum::<usize>() == 1 && is_set
    });
}
