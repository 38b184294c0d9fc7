//! Databases above 0.

use std::fs;

use client::Database;
use crc_fast::CrcAlgorithm::Crc64Nvme;
use testkit::{Redis, Reply, Wire, free_address, valkey_command};

use super::blocking::patient_pool;
use super::scripts::SLOWLY;
use super::{differential, encode, spawn_gateway, start_patient};

#[test]
fn commands_answer_and_send_events_as_in_valkey() {
    const COMMANDS: &str = "SET a 0;SET w_1 zero;SELECT 3;GET a;MSET a 3 {t}b 3 w_1 three;KEYS a*;DBSIZE;SELECT 16;SELECT x;\
        RPUSH l 1 2 3 4;BLPOP none l 0;LMPOP 1 l RIGHT;ZADD z 1 m 2 n;BZPOPMIN z 0;ZMPOP 1 z MIN;XADD x 1-1 f v;\
        XREAD STREAMS x 0;XREADGROUP GROUP g c STREAMS x >;XINFO CONSUMERS x g;RPUSH ids 1;SORT ids BY w_* ALPHA GET w_*;\
        SORT ids GET w_* STORE to;LRANGE to 0 9;EVAL return{KEYS[1],redis.call('GET',KEYS[1]),redis.call('GET','w_1')} 1 a;\
        EVAL redis.call('SELECT',0)return{redis.call('GET',KEYS[1]),redis.pcall('SELECT',16).err} 1 a;GET a;\
        MOVE a 0;MOVE a 3;MOVE a 16;MOVE a x;MOVE none 1;MOVE l 1;EXPIREAT a 9999999999;MOVE a 1;COPY w_1 w_1;\
        COPY w_1 w_1 DB 0;COPY w_1 w_1 DB 2;COPY to w_1 DB 0 REPLACE;COPY w_1 c DB 16;COMMAND GETKEYS MOVE a 1;\
        SELECT 1;LRANGE l 0 9;EXPIRETIME a;DEL l;RANDOMKEY;SELECT 4;RANDOMKEY;\
        WATCH a;MULTI;SET m 4;SELECT 5;SET m 5;SELECT 6;EXEC;SET m 6;MULTI;SELECT 4;DISCARD;GET m;\
        SELECT 5;GET m;WATCH m;SELECT 4;SET m 44;MULTI;GET m;EXEC;WATCH m;SET m 4;SELECT 5;MULTI;EXEC;\
        FLUSHDB;GET m;SELECT 4;GET m;RESET;TYPE w_1;FLUSHALL;SELECT 4;DBSIZE;CONFIG GET databases;PUBLISH end end";
    let Some((mut pool, valkey)) = differential::start() else { return };
    let flags = ["--allow-flush", "--patient", "--timeout-ms", "60000"];
    let gateway = spawn_gateway(&mut pool, &flags);
    let commands = Vec::from_iter(COMMANDS.split(';'));
    let [ours, theirs] = [&gateway, &valkey].map(|address| {
        let mut listener = Wire::connect(address);
        listener.expect("CONFIG SET notify-keyspace-events KEA => +OK \n PSUBSCRIBE * => *3 ...");
        let replies = Wire::connect(address).pipeline(&commands);
        (
            replies,
            Vec::from_iter(
                std::iter::repeat_with(|| listener.reply()).take_while(|it| !it.ends_with(" end")),
            ),
        )
    });
    for (place, command) in commands.iter().enumerate() {
        assert_eq!(
            ours.0[place],
            theirs.0[place],
            "{command}, after {:?}",
            &commands[place.saturating_sub(3)..place]
        );
    }
    assert_eq!(ours.1, theirs.1);
}

#[test]
fn waits_expiry_and_slow_scripts_keep_to_their_database() {
    let (_pool, [one, other]) = patient_pool(&["--notify-keyspace-events", "KEx"]);
    let [mut writer, mut waiter, mut listener] = [&one, &other, &other].map(|address| Wire::connect(address));
    waiter.expect("SELECT 1 => +OK");
    waiter.send(&encode(&["BLPOP", "jobs", "0"])).unwrap();
    writer.expect("RPUSH jobs zero => :1 \n SELECT 1 => +OK \n RPUSH jobs one => :1");
    assert_eq!(waiter.reply(), "*2 $4 jobs $3 one");

    let script =
        format!("{SLOWLY}redis.call('SET', 'other', 1) return {{KEYS[1], redis.call('INCR', KEYS[1])}}");
    writer.send(&encode(&["EVAL", &script, "1", "count"])).unwrap();
    assert_eq!(writer.reply(), "*2 $5 count :1");
    writer.expect("EXISTS count other => :2");
    listener.expect("EXISTS count other => :0");

    listener.expect("SUBSCRIBE __keyevent@1__:expired => *3 ...");
    writer.expect("SET hold x PX 300 => +OK");
    assert_eq!(listener.reply(), "*3 $7 message $22 __keyevent@1__:expired $4 hold");
}

#[test]
fn a_cluster_has_only_database_0() {
    let (_pool, [address]) = patient_pool(&["--cluster"]);
    Wire::connect(&address)
        .expect("SELECT 0 => +OK \n SELECT 1 => -ERR SELECT is not allowed in cluster mode");
}

#[test]
fn no_key_leaves_database_0_of_a_cluster() {
    let (mut pool, [address]) = patient_pool(&["--cluster"]);
    let mut wire = Wire::connect(&address);
    wire.expect(
        "SET seat ann => +OK
        MOVE seat 1 => -ERR MOVE is not allowed in cluster mode
        COPY seat seat DB 1 => -ERR Copying to another database is not allowed in cluster mode
        COPY seat {seat}2 DB 0 => :1
        MULTI => +OK
        DEL {seat}2 => +QUEUED
        MOVE seat 1 => -ERR MOVE is not allowed in cluster mode
        EXEC => -EXECABORT...",
    );
    let mut run = |words: &[&str]| {
        wire.send(&encode(words)).unwrap();
        wire.reply()
    };
    let calls = ["'MOVE', 'seat', 1", "'COPY', 'seat', 'seat', 'DB', 1", "'SELECT', 1"];
    for (call, lane) in calls.into_iter().flat_map(|call| [(call, ""), (call, SLOWLY)]) {
        let script = format!("{lane} redis.call({call}) return redis.call('SET', 'seat', 'bob')");
        let library = format!("#!lua name=seats\nredis.register_function('leave', function() {script} end)");
        assert_eq!(run(&["FUNCTION", "LOAD", "REPLACE", &library]), "$5 seats");
        for words in [["EVAL", &script, "1", "seat"], ["FCALL", "leave", "1", "seat"]] {
            let alone = run(&words);
            assert_eq!([run(&["MULTI"]), run(&words)], ["+OK", "+QUEUED"]);
            for reply in [alone, run(&["EXEC"])] {
                assert!(reply.contains("not allowed in cluster mode"), "{words:?} gave {reply}");
            }
        }
    }
    assert_eq!(run(&["EVAL", "return redis.call('SELECT', 0)", "0"]), "+OK");
    Wire::connect(&spawn_gateway(&mut pool, &["--patient", "--timeout-ms", "60000"]))
        .expect("MGET seat {seat}2 => *2 $3 ann $3 ann \n SELECT 1 => +OK \n DBSIZE => :0");
}

/// Names that are spelt as the keys of another database, and of the users.
fn lookalikes() -> [Vec<u8>; 2] {
    [Database::new(1).unwrap().key(b"seat").into(), Database::setting("users").into()]
}

fn call(redis: &mut Redis, words: &[&[u8]]) -> Reply {
    redis.pipeline([Vec::from_iter(words.iter().map(|word| word.to_vec()))]).remove(0)
}

#[track_caller]
fn assert_has_only_lookalikes_in_database_0(address: &str) {
    let mut redis = Redis::connect(address);
    for name in lookalikes() {
        assert_eq!(call(&mut redis, &[b"GET", &name]), Reply::text("mine"));
        assert_eq!(call(&mut redis, &[b"KEYS", &name]), Reply::Array(vec![Reply::Text(name)]));
    }
    assert_eq!(redis.call(&["DBSIZE"]), Reply::Integer(2));
}

#[test]
fn no_name_reaches_another_database_and_all_survive_an_export() {
    let mut pool = start_patient(&[]);
    let (address, mut redis) = (pool.node("gateway0").addr, pool.redis());
    Wire::connect(&address)
        .expect("SELECT 1 => +OK \n SET seat sold => +OK \n ACL SETUSER carts on >secret ~seat +@all => +OK");
    for name in lookalikes() {
        assert_eq!(
            call(&mut redis, &[b"EVAL", b"return redis.call('GET', ARGV[1])", b"0", &name]),
            Reply::Nil
        );
        assert_eq!(call(&mut redis, &[b"RPUSH", b"names", &name]), Reply::Integer(1));
        assert_eq!(
            redis.call(&["SORT", "names", "BY", "nosort", "GET", "*"]),
            Reply::Array(vec![Reply::Nil])
        );
        assert_eq!(call(&mut redis, &[b"DEL", &name, b"names"]), Reply::Integer(1));
        assert!(call(&mut redis, &[b"SET", &name, b"mine"]).is_ok());
    }
    let is_whole = |address: &str| {
        assert_has_only_lookalikes_in_database_0(address);
        Wire::connect(address).expect("SELECT 1 => +OK \n KEYS * => *1 $4 seat \n GET seat => $4 sold");
    };
    is_whole(&address);
    let lines = "db0:keys=2,expires=0,avg_ttl=0\r\ndb1:keys=1,expires=0,avg_ttl=0\r\n";
    testkit::eventually("INFO tells them apart", || {
        Wire::connect(&address).call("INFO keyspace").ends_with(lines)
    });

    let (export, snapshot) = (pool.path("export"), pool.path("dump.rdb"));
    pool.run(&["export", &export]);
    pool.run(&["export", "--rdb", &snapshot]);
    for (file, answer) in [(&export, "+OK"), (&snapshot, "-WRONGPASS ...")] {
        let other = start_patient(&[]);
        other.run(&["import", file]);
        is_whole(&other.node("gateway0").addr);
        Wire::connect(&other.node("gateway0").addr).expect(&format!("AUTH carts secret => {answer}"));
    }
    if testkit::has_valkey() {
        let valkey = free_address();
        pool.spawn_server("valkey", &mut valkey_command(&pool.path(""), &valkey), &valkey);
        testkit::eventually("Valkey has loaded it", || Wire::connect(&valkey).call("DBSIZE") == ":2");
        is_whole(&valkey);
    }
}

#[test]
fn the_keys_of_an_earlier_releases_export_stay_in_database_0() {
    let (mut file, mut summed) = (Vec::new(), Vec::new());
    let mut append = |parts: &[&[u8]], has_checksum: bool| {
        [&mut file, &mut summed].into_iter().for_each(|bytes| bytes.extend(parts.concat()));
        file.extend(
            has_checksum.then(|| crc_fast::checksum(Crc64Nvme, &summed).to_le_bytes()).iter().flatten(),
        );
    };
    append(&[b"PPOOLEXP", &2u32.to_le_bytes()], false);
    for name in lookalikes() {
        append(&[&(name.len() as u32).to_le_bytes(), &4u32.to_le_bytes(), &[0; 8], &name, b"mine"], true);
    }
    append(&[&[0xff; 4], &[0; 4], &2u64.to_le_bytes()], true);

    let pool = start_patient(&[]);
    fs::write(pool.path("export"), file).unwrap();
    pool.run(&["import", &pool.path("export")]);
    assert_has_only_lookalikes_in_database_0(&pool.node("gateway0").addr);
    Wire::connect(&pool.node("gateway0").addr)
        .expect("SELECT 1 => +OK \n DBSIZE => :0 \n ACL USERS => *1 $7 default");
}
