//! Edge cases, with the answers of Redis 7.0. Valkey has changed some of them.

use testkit::{Pool, Wire};

fn connect(pool: &Pool) -> Wire {
    Wire::connect(&pool.node("gateway0").addr)
}

#[test]
fn a_watch_notices_a_write_that_leaves_its_key_as_it_was() {
    let pool = Pool::start(&[]);
    let (mut watcher, mut writer) = (connect(&pool), connect(&pool));
    writer.expect("SET hold ann EXAT 4102444800 => +OK \n SET sold bob => +OK");
    for (key, write, exec) in [
        ("hold", "GETEX hold EXAT 4102444800 => $3 ann", "*-1"),
        ("absent", "SET absent me PXAT 1 => +OK", "*-1"),
        ("absent", "EVAL return(redis.call('SET',KEYS[1],1,'PXAT',1)) 2 absent other => +OK", "*-1"),
        ("sold", "GETEX sold PERSIST => $3 bob", "*0"),
    ] {
        watcher.expect(&format!("WATCH {key} => +OK \n MULTI => +OK"));
        writer.expect(write);
        assert_eq!(watcher.call("EXEC"), exec, "after {write}");
    }
}

#[test]
fn config_takes_names_in_any_case_and_several_at_once() {
    let pool = Pool::start(&[]);
    connect(&pool).expect(
        "CONFIG GET MAXMEMORY => *2 $9 MAXMEMORY $1 0
         CONFIG GET MAXMEMOR[X-Z] => *2 $9 maxmemory $1 0
         CONFIG SET hash-max-listpack-entries 5 SLOWLOG-log-slower-than 7 => +OK
         CONFIG SET slowlog-log-slower-than 8 maxmemory 1 => -ERR CONFIG SET cannot change 'maxmemory'...
         CONFIG GET slowlog-log-* => *2 $23 slowlog-log-slower-than $1 7",
    );
}

#[test]
fn two_stars_do_not_match_an_empty_name() {
    let pool = Pool::start(&[]);
    connect(&pool).expect(
        "HSET   v => :1
         KEYS ** => *0
         KEYS * => *1 $0...
         HSCAN  0 MATCH ** => *2 $1 0 *0
         HSCAN  0 MATCH * => *2 $1 0 *2 $0...",
    );
}
