//! What the comparison with Valkey cannot check: time, several clients, and the documented differences.

use std::collections::BTreeSet;
use std::thread;

use super::{Wire, spawn_gateway, start_patient};
use crate::common::{Pool, eventually, free_address, metric};

fn connect(pool: &Pool) -> Wire {
    Wire::connect(&pool.node("gateway0").addr)
}

#[test]
fn keys_expire_and_tell_their_time() {
    let pool = start_patient(&[]);
    let mut wire = connect(&pool);
    let setters = ["SET k v EX 5000", "SET k v PX 5000000", "SETEX k 5000 v", "PSETEX k 5000000 v"];
    for command in setters.into_iter().chain(["EXPIRE k 5000", "PEXPIRE k 5000000", "GETEX k EX 5000"]) {
        let replies = wire.pipeline(&["SET k v", command, "APPEND k v", "TTL k", "PTTL k"]);
        let [seconds, milliseconds] = [3, 4].map(|index| replies[index][1..].parse::<i64>().unwrap());
        assert!(
            (4900..=5000).contains(&seconds) && (4_900_000..=5_000_000).contains(&milliseconds),
            "{command}"
        );
    }
    wire.expect("SET hold me PX 50 => +OK \n EXPIREAT k 999999999999 => -ERR invalid expire time...");
    eventually("the hold expires", || wire.call("GET hold") == "$-1");
    wire.expect(
        "TTL hold => :-2 \n DBSIZE => :1 \n INCRBYFLOAT f 0.1 => $3 0.1 \n INCRBYFLOAT f 0.2 => $3 0.3",
    );
}

#[test]
fn what_is_not_allowed_is_refused_whole() {
    let pool = start_patient(&[]);
    connect(&pool).expect(
        "MULTI => +OK
         SET a 1 => +QUEUED
         KEYS * => -ERR Command not allowed inside a transaction
         EXEC => -EXECABORT ...
         EXISTS a b => :0
         MSET a 1 b 2 a 3 => +OK
         MGET b nobody a => *3 $1 2 $-1 $1 3
         DEL a b a => :2
         FLUSHALL => -ERR flushing is off...
         WAIT 1 0 => :1
         BGSAVE => -ERR unknown command 'BGSAVE': every write is durable ...
         FCALL f 0 => -ERR unknown command 'FCALL'...",
    );
}

#[test]
fn gets_and_sets_of_one_key_see_each_other() {
    let pool = start_patient(&[]);
    let mut wire = connect(&pool);
    let replies = wire.pipeline(&["GET k", "GET k", "SET k a", "GET k", "SET k b", "SET k c", "GET k"]);
    assert_eq!(replies, ["$-1", "$-1", "+OK", "$1 a", "+OK", "+OK", "$1 c"]);
    assert_eq!(wire.pipeline(&["GET k", "GET k"]), ["$1 c", "$1 c"]);
}

#[test]
fn watch_notices_a_key_that_came_and_went() {
    let pool = start_patient(&[]);
    let (mut watcher, mut other) = (connect(&pool), connect(&pool));
    watcher.expect("WATCH seat => +OK");
    other.expect("SET seat taken => +OK");
    other.expect("DEL seat => :1");
    watcher.expect("MULTI => +OK \n SET seat mine => +QUEUED \n EXEC => *-1 \n EXISTS seat => :0");
}

#[test]
fn watch_of_a_key_that_has_expired_lets_exec_run() {
    let pool = start_patient(&[]);
    let mut wire = connect(&pool);
    for seat in 0..10 {
        wire.expect(&format!("SET seat{seat} held PX 5 => +OK"));
        std::thread::sleep(std::time::Duration::from_millis(10));
        wire.expect(&format!("WATCH seat{seat} => +OK \n MULTI => +OK \n SET seat{seat} mine => +QUEUED"));
        wire.expect("EXEC => *1 +OK");
    }
}

#[test]
fn time_in_a_transaction_is_the_instant_at_which_its_keys_were_seen() {
    let pool = start_patient(&[]);
    let mut wire = connect(&pool);
    wire.expect("SET seat held PXAT 9000000000000 => +OK");
    for _ in 0..2000 {
        let reply = wire.pipeline(&["MULTI", "PTTL seat", "TIME", "EXEC"]).remove(3);
        let number = |index| reply.split([' ', ':']).nth(index).unwrap().parse::<u64>().unwrap();
        assert_eq!(number(2) + number(5) * 1000 + number(7) / 1000, 9_000_000_000_000, "{reply}");
    }
}

#[test]
fn racing_transfers_through_two_gateways_keep_the_sum() {
    let pool = Pool::start(&["--gateways", "2"]);
    connect(&pool).expect("MSET {bank}a 1000 {bank}b 0 => +OK");
    let transfer = |gateway: &str| {
        let (mut wire, mut done) = (Wire::connect(&pool.node(gateway).addr), 0);
        while done < 50 {
            let balances = wire.pipeline(&["WATCH {bank}a", "MGET {bank}a {bank}b"]).remove(1);
            let [a, b] = [2, 4].map(|index| balances.split(' ').nth(index).unwrap().parse::<i64>().unwrap());
            assert_eq!(a + b, 1000);
            let (debit, credit) = (format!("SET {{bank}}a {}", a - 1), format!("SET {{bank}}b {}", b + 1));
            match wire.pipeline(&["MULTI", &debit, &credit, "EXEC"])[3].as_str() {
                "*2 +OK +OK" => done += 1,
                conflict => assert_eq!(conflict, "*-1"),
            }
        }
    };
    thread::scope(|scope| {
        for gateway in ["gateway0", "gateway1"].repeat(3) {
            scope.spawn(|| transfer(gateway));
        }
    });
    connect(&pool).expect("MGET {bank}a {bank}b => *2 $3 700 $3 300");
}

#[test]
fn limits_refuse_one_command_and_spare_its_neighbours() {
    let pool = start_patient(&[]);
    let (largest, long_key) = ("v".repeat(1 << 20), format!("{{t}}{}", "k".repeat(1022)));
    let mut wire = connect(&pool);
    wire.expect(&format!(
        "SET big {largest} => +OK
         SET big {largest}v => -ERR too large...
         APPEND big v => -ERR string exceeds maximum allowed size...
         STRLEN big => :1048576
         MGET{} => -ERR reply exceeds 64 MiB...",
        " big".repeat(65)
    ));
    wire.expect(&format!(
        "INCR {{t}}a => :1
         SET {long_key} v => -ERR ...
         INCR {{t}}a => :2
         MULTI => +OK
         INCR {{t}}a => +QUEUED
         SET {long_key} v => +QUEUED
         EXEC => -ERR ...
         GET {{t}}a => $1 2"
    ));
}

#[test]
fn scan_finds_every_key_and_flush_removes_them() {
    let pool = Pool::start(&["--allow-flush", "--patient"]);
    let mut wire = connect(&pool);
    let keys = BTreeSet::from_iter((0..500).map(|index| format!("key:{index}")));
    assert_eq!(
        wire.call(&keys.iter().fold("MSET other 1".to_string(), |all, key| all + " " + key + " v")),
        "+OK"
    );
    let (mut cursor, mut found) = ("0".to_string(), BTreeSet::new());
    loop {
        let page = wire.call(&format!("SCAN {cursor} MATCH key:* COUNT 50 TYPE string"));
        cursor = page.split(' ').nth(2).unwrap().into();
        found.extend(page.split(' ').skip(5).step_by(2).map(String::from));
        if cursor == "0" {
            break;
        }
    }
    assert_eq!(found, keys);
    wire.expect(
        "DBSIZE => :501 \n KEYS key:4? => *10 ... \n FLUSHDB => +OK \n DBSIZE => :0 \n GET key:7 => $-1",
    );
}

#[test]
fn refusals_say_what_became_of_the_command_and_are_counted() {
    let (mut pool, metrics) = (Pool::start(&["--gateways", "0"]), free_address());
    let mut wire = Wire::connect(&spawn_gateway(&mut pool, &["--metrics", &metrics, "--timeout-ms", "1000"]));
    eventually("the gateway serves", || wire.call("SET a 1") == "+OK");
    let errors = metric(&metrics, "ppool_gateway_errors_total").unwrap();
    pool.kill("box0");
    pool.kill("box1");
    wire.expect(
        "GET a => -UNAVAILABLE ...
         MSET a 2 b 2 => -UNAVAILABLE ...
         WATCH a => -UNAVAILABLE ...
         MULTI => +OK
         PING => +QUEUED
         EXEC => *-1",
    );
    assert_eq!(metric(&metrics, "ppool_gateway_errors_total"), Some(errors + 3.0));
    assert_eq!(metric(&metrics, "ppool_gateway_command_seconds_count"), Some(errors + 7.0));
    eventually("the server's counters appear", || {
        metric(&metrics, "ppool_server_exchanges_total") > Some(0.0)
    });
}

/// A matcher that goes back takes the pattern's length times the field's, and could only refuse this.
#[test]
fn a_long_pattern_is_matched_against_a_long_field() {
    let pool = start_patient(&[]);
    let (field, pattern) = ("a".repeat(1_040_000), format!("*{}b", "a".repeat(254)));
    Wire::connect(&pool.node("gateway0").addr).expect(&format!(
        "HSET hash {field} 1 => :1
         HSCAN hash 0 MATCH {pattern} => *2 $1 0 *0"
    ));
}
