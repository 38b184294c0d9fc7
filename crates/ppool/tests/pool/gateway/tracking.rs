//! CLIENT TRACKING.

use std::collections::HashMap;
use std::thread;

use testkit::{Pool, Wire, eventually};

use super::blocking::patient_pool;
use super::{encode, spawn_gateway};

fn tracking(address: &str, options: &str) -> Wire {
    let mut wire = Wire::connect(address);
    wire.expect(&format!("HELLO 3 => %7 ... \n CLIENT TRACKING ON{options} => +OK"));
    wire
}

fn word_of(key: &str) -> String {
    format!(">2 $10 invalidate *1 ${} {key}", key.len())
}

#[test]
fn a_client_is_told_of_every_kind_of_change() {
    let (pool, [one, other]) = patient_pool(&[]);
    let (mut writer, mut reader) = (Wire::connect(&one), tracking(&other, ""));
    writer.expect(
        "MSET price 90 kept 1 by_library 1 => +OK \n ZADD ranks 1 a => :1 \n HSET cart seat 1 => :1 \n SET hold 1 => +OK",
    );
    reader.expect("GET kept => $1 1");
    for (read, change) in [
        ("GET price", "SET price 95"),
        ("MGET kept price", "DEL price"),
        ("GET price", "SET price 99"),
        ("ZCARD ranks", "ZADD ranks 2 b"),
        ("TTL hold", "EXPIRE hold 9000"),
        ("GET hold", "PEXPIRE hold 300"),
        ("HLEN cart", "HSET cart seat 2"),
    ] {
        assert!(!reader.call(read).starts_with(['>', '-']));
        writer.call(change);
        assert_eq!(reader.reply(), word_of(read.rsplit(' ').next().unwrap()), "after {change}");
    }
    // These change with no command.
    for (change, read, key) in [
        ("SET lapsing 1 PX 1000", "STRLEN lapsing", "lapsing"),
        ("HPEXPIRE cart 1000 FIELDS 1 seat", "HLEN cart", "cart"),
    ] {
        eventually("it is read in time, and told of", || {
            let mut reader = tracking(&other, "");
            writer.pipeline(&["HSET cart seat 1", change]);
            reader.call(read) == ":1" && reader.reply() == word_of(key)
        });
    }
    reader.expect("GET by_library => $1 1");
    pool.run(&["put", "by_library", "2"]);
    assert_eq!(reader.reply(), word_of("by_library"));

    // Its own write is told of before the reply to any later command.
    reader.send(&(encode(&["SET", "kept", "2"]) + &encode(&["PING"]))).unwrap();
    assert_eq!([(); 3].map(|()| reader.reply()), ["+OK", &word_of("kept"), "+PONG"]);

    reader.expect("GET kept => $1 2 \n CLIENT TRACKING OFF => +OK");
    eventually("no key is tracked", || reader.call("INFO stats").contains("tracking_total_keys:0\r"));
}

#[test]
fn whatever_a_script_has_read_is_tracked() {
    let (_pool, [one, other]) = patient_pool(&[]);
    let mut writer = Wire::connect(&one);
    let code = "#!lua name=look\nredis.register_function{function_name = 'look', flags = {'no-writes'},
        callback = function(keys) return redis.call('GET', keys[1]) end}";
    writer.send(&encode(&["FUNCTION", "LOAD", code])).unwrap();
    assert_eq!(writer.reply(), "$4 look");
    for (read, database) in [
        ("FCALL look 1 price", 0),
        ("EVAL return(redis.call('GET',KEYS[1])) 1 price", 0),
        ("EVAL return(redis.call('GET','price')) 0", 0),
        ("EVAL_RO redis.call('SELECT',1)return(redis.call('GET',KEYS[1])) 1 price", 1),
    ] {
        for commands in [&[read][..], &["MULTI", read, "EXEC"]] {
            writer.expect(&format!("SELECT {database} => +OK \n SET price 1 => +OK"));
            let mut reader = tracking(&other, "");
            assert!(reader.pipeline(commands).pop().unwrap().ends_with("$1 1"));
            writer.expect("SET price 2 => +OK");
            assert_eq!(reader.reply(), word_of("price"), "after {commands:?}");
        }
    }
    // Its own write is told of with the reply.
    let mut reader = tracking(&other, "");
    reader.expect("GET price => $1 2");
    reader
        .send(&(encode(&["EVAL", "return redis.call('INCR', 'price')", "0"]) + &encode(&["PING"])))
        .unwrap();
    assert_eq!([(); 3].map(|()| reader.reply()), [":3", &word_of("price"), "+PONG"]);
}

#[test]
fn only_the_chosen_reads_are_tracked() {
    let (_pool, [address]) = patient_pool(&[]);
    let mut writer = Wire::connect(&address);
    writer.expect(
        "MSET a 1 b 1 c 1 d 1 => +OK
         CLIENT TRACKING ON => -ERR CLIENT TRACKING needs RESP3...
         CLIENT TRACKING ON BCAST => -ERR CLIENT TRACKING has no BCAST...
         CLIENT CACHING YES => -ERR CLIENT CACHING can be called only...",
    );
    let count = |wire: &mut Wire, keys: usize| {
        wire.call("INFO stats").contains(&format!("tracking_total_keys:{keys}\r"))
    };
    let mut reader = tracking(&address, " OPTIN");
    reader.pipeline(&["GET a", "CLIENT CACHING YES", "MULTI", "PTTL b", "GET c", "EXEC", "GET d"]);
    assert!(count(&mut writer, 2));
    writer.expect("MSET a 2 c 2 d 2 => +OK");
    assert_eq!(reader.reply(), word_of("c"));

    let mut reader = tracking(&address, " OPTOUT");
    reader.pipeline(&["CLIENT CACHING NO", "GET a", "GET d"]);
    assert!(count(&mut writer, 2));
    writer.expect("MSET a 3 d 3 => +OK");
    assert_eq!(reader.reply(), word_of("d"));
}

/// However a read and a write race, a value that is not the last is told of after its reply.
#[test]
fn a_cache_ends_with_the_last_values_though_a_box_dies_amid_writes() {
    const KEYS: [&str; 4] = ["a", "b", "c", "d"];
    let (pool, [one, other]) = patient_pool(&[]);
    let mut reader = tracking(&other, "");
    let mut cache = HashMap::new();
    thread::scope(|scope| {
        let writes = scope.spawn(|| {
            let mut writer = Wire::connect(&one);
            for round in 0..3000 {
                if round == 1000 {
                    pool.kill("box0");
                }
                let key = KEYS[round % KEYS.len()];
                writer.call(&if round % 3 == 0 {
                    format!("DEL {key}")
                } else {
                    format!("SET {key} {round}")
                });
            }
            KEYS.iter()
                .for_each(|key| eventually("it is set", || writer.call(&format!("SET {key} last")) == "+OK"));
        });
        loop {
            let missing = KEYS.into_iter().find(|key| !cache.contains_key(key));
            missing.iter().for_each(|key| reader.send(&encode(&["GET", key])).unwrap());
            if missing.is_none() && cache.values().all(|value| value == "$4 last") {
                break;
            }
            // It reads up to the reply, or else one word.
            loop {
                let reply = reader.reply();
                let stale = KEYS.into_iter().find(|key| reply == word_of(key));
                if let Some(key) = stale {
                    cache.remove(key);
                } else if !reply.starts_with('-') {
                    cache.insert(missing.unwrap(), reply);
                }
                if stale.is_none() || missing.is_none() {
                    break;
                }
            }
        }
        writes.join().unwrap();
    });
}

#[test]
fn a_gateway_that_cannot_read_a_key_says_that_it_may_be_stale() {
    let mut pool = Pool::start(&["--gateways", "0"]);
    let address = spawn_gateway(&mut pool, &[]);
    pool.run(&["put", "price", "90"]);
    let mut reader = tracking(&address, "");
    eventually("it is read", || {
        reader = tracking(&address, "");
        reader.call("GET price") == "$2 90"
    });
    ["box0", "box1"].iter().for_each(|name| pool.kill(name));
    assert_eq!(reader.reply(), word_of("price"));
}
