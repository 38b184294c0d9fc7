//! Commands, transactions and scripts whose keys have several tags.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use testkit::{Pool, Redis, Reply, Wire, eventually};

use super::{spawn_gateway, start_patient};

fn connect(pool: &Pool) -> Wire {
    Wire::connect(&pool.node("gateway0").addr)
}

fn names(count: usize, after_each: &str) -> String {
    String::from_iter((0..count).map(|number| format!(" key{number}{after_each}")))
}

fn await_tidy(pool: &Pool) {
    eventually("no transaction has left anything", || pool.check()["transaction_entries"] == 0);
    pool.assert_sound();
}

#[test]
fn any_keys_change_together() {
    let pool = start_patient(&[]);
    connect(&pool).expect(
        "MULTI => +OK
         SET a 1 PXAT 99999999999000 => +QUEUED
         HSET b f 2 => +QUEUED
         GET a => +QUEUED
         EXEC => *3 +OK :1 $1 1
         MSETNX c 1 a 2 => :0
         RENAME a c => +OK
         RENAME b d => +OK
         PEXPIRETIME c => :99999999999000
         HGET d f => $1 2
         MGET a b c d => *4 $-1 $-1 $1 1 $-1
         EVAL return(redis.call('mset',KEYS[1],redis.call('incr',KEYS[2]))) 2 a c => +OK
         MGET a c => *2 $1 2 $1 2
         DEL a b c d a => :3
         WATCH a b => +OK
         MULTI => +OK
         MSET b 1 c 1 => +QUEUED
         EXEC => *1 +OK
         DBSIZE => :2",
    );
    await_tidy(&pool);
}

#[test]
fn a_watch_on_one_tag_guards_a_write_to_another() {
    let pool = start_patient(&[]);
    let (mut wire, mut other) = (connect(&pool), connect(&pool));
    for interference in
        ["SET seat theirs => +OK", "DEL seat => :1", "MSET seat 1 x 1 => +OK \n DEL seat x => :2"]
    {
        wire.expect("WATCH seat price => +OK");
        other.expect(interference);
        wire.expect("MULTI => +OK \n SET order 1 => +QUEUED \n EXEC => *-1 \n EXISTS order => :0");
    }
}

#[test]
fn what_is_too_large_is_refused_and_changes_nothing() {
    let pool = start_patient(&["--box-size", "256M"]);
    let mut wire = connect(&pool);
    wire.expect(&format!("MSET{} => -ERR an update names from 1 to 16384 keys...", names(16385, " v")));
    wire.expect("DBSIZE => :0");
    for number in 0..17 {
        wire.expect(&format!("SETRANGE key{number} 999999 v => :1000000"));
    }
    wire.expect(&format!("MGET{} => -ERR an update across tags reads at most 16 MiB...", names(17, "")));
    // A delete reads no values.
    wire.expect(&format!("DEL{} => :17", names(17, "")));

    // The limit of one tag refuses the writes to the others too.
    wire.expect(&format!("MSET{} => +OK", names(17, "{full} v")));
    (0..16).for_each(|number| wire.expect(&format!("SETRANGE key{number}{{full}} 999999 v => :1000000")));
    wire.expect(&format!(
        "MSET a 1 key16{{full}} {} z 1 => -ERR the keys that a {{tag}} had before it overflowed...
         DBSIZE => :17
         GET key16{{full}} => $1 v
         MSET a 1 {{full}}x 1 => +OK",
        "v".repeat(1_000_000)
    ));
    await_tidy(&pool);
}

/// Each of these values takes two entries of its bucket, and for a moment so does its successor.
#[test]
fn all_values_of_a_full_tag_change_together_with_another_tag() {
    let mut pool = Pool::start(&["--box-size", "256M", "--gateways", "0"]);
    let mut wire = Wire::connect(&spawn_gateway(&mut pool, &["--timeout-ms", "30000"]));
    for (letter, other_tag) in [("a", ""), ("b", " other 1")] {
        let pairs = (0..254).map(|number| format!(" {{cart}}{number} {}", letter.repeat(33_000)));
        wire.expect(&format!("MSET{}{other_tag} => +OK", String::from_iter(pairs)));
    }
    wire.expect("GETRANGE {cart}253 0 0 => $1 b \n GET other => $1 1");
    await_tidy(&pool);
}

/// Every transaction also increments one counter that plain commands keep changing. It is not watched.
#[test]
fn rivals_all_get_through_and_no_snapshot_is_torn() {
    const ACCOUNTS: usize = 4;
    const TRANSFERS: usize = 60;
    let mut pool = Pool::start(&["--gateways", "0"]);
    let gateways = [(); 2].map(|()| spawn_gateway(&mut pool, &["--threads", "2", "--timeout-ms", "30000"]));
    let is_over = AtomicBool::new(false);
    let transfer = |client: usize| {
        let mut wire = Wire::connect(&gateways[client % 2]);
        for turn in 0..TRANSFERS {
            let [from, to] = [client + turn, client + turn + 1 + turn % 3].map(|number| number % ACCOUNTS);
            wire.expect(&format!(
                "MULTI => +OK
                 DECRBY key{from} {turn} => +QUEUED
                 INCRBY key{to} {turn} => +QUEUED
                 INCR count => +QUEUED
                 EXEC => *3 :..."
            ));
        }
    };
    let audit = || {
        let (mut wire, mut increments) = (Wire::connect(&gateways[0]), 0);
        while !is_over.load(Ordering::Relaxed) {
            let reply = wire.call(&format!("MGET{}", names(ACCOUNTS, "")));
            assert!(reply.starts_with("*4"), "{reply}");
            assert_eq!(
                reply.split(' ').filter_map(|word| word.parse::<i64>().ok()).sum::<i64>(),
                0,
                "{reply}"
            );
            wire.expect("INCR count => :...");
            increments += 1;
        }
        increments
    };
    let increments = thread::scope(|scope| {
        let auditor = scope.spawn(audit);
        let clients = Vec::from_iter((0..8).map(|client| scope.spawn(move || transfer(client))));
        let outcomes = Vec::from_iter(clients.into_iter().map(|client| client.join()));
        is_over.store(true, Ordering::Relaxed);
        outcomes.into_iter().for_each(Result::unwrap);
        auditor.join().unwrap()
    });
    Wire::connect(&gateways[1]).expect(&format!("INCRBY count 0 => :{}", 8 * TRANSFERS + increments));
    await_tidy(&pool);
}

#[test]
fn in_a_cluster_a_transaction_is_served_where_it_begins() {
    let pool = start_patient(&["--gateways", "2", "--cluster"]);
    let mut wire = connect(&pool);
    let mut foreign = None;
    eventually("a key has another home", || {
        foreign = (0..50)
            .map(|number| format!("key{number}"))
            .find(|key| wire.call(&format!("GET {key}")).starts_with("-MOVED"));
        foreign.is_some()
    });
    let key = foreign.unwrap();
    wire.expect(&format!(
        "WATCH {key} => +OK
         GET {key} => $-1
         MULTI => +OK
         SET {key} 1 => +QUEUED
         SET other 2 => +QUEUED
         EXEC => *2 +OK +OK
         MGET {key} other => *2 $1 1 $1 2"
    ));
}

/// As redis-py's `pipeline()` sends them. The hash never holds more than 25 KB.
#[test]
fn a_transaction_changes_a_thousand_fields_of_a_hash_one_by_one() {
    let pool = start_patient(&[]);
    let mut wire = connect(&pool);
    let rounds = [
        ("HSET seats # 1", ":1", 1000),
        ("HINCRBY seats # 1", ":2", 1000),
        ("HINCRBYFLOAT seats # 1", "$1 3", 1000),
        ("HMGET seats #", "*1 $1 3", 1000),
        ("HDEL seats #", ":1", 0),
    ];
    for (command, reply, fields) in rounds {
        let queue = |number| format!("{} => +QUEUED\n", command.replace('#', &format!("seat{number}")));
        let (queued, replies) = (String::from_iter((0..1000).map(queue)), format!(" {reply}").repeat(1000));
        wire.expect(&format!("MULTI => +OK\n{queued}EXEC => *1000{replies}\nHLEN seats => :{fields}"));
    }
}

/// Scripts and `MULTI` share the stock, and every fifth script raises an error after its writes.
#[test]
fn purchases_of_one_stock_through_several_threads_each_count_once() {
    let mut pool = Pool::start(&["--gateways", "0"]);
    let address = spawn_gateway(&mut pool, &["--timeout-ms", "80000", "--threads", "3"]);
    let script = "local ticket = redis.call('INCR', KEYS[2]) redis.call('SET', KEYS[1], 1)
        assert(ARGV[1] ~= '0', 'no credit') return ticket";
    let buy = |client: usize| {
        let mut redis = Redis::connect(&address);
        let buy_one = |nth: usize| {
            let order = format!("key{}", client * 10 + nth);
            if client.is_multiple_of(2) {
                return redis.call(&["EVAL", script, "2", &order, "sold", &(nth % 5).to_string()]);
            }
            redis.call(&["MULTI"]);
            redis.call(&["SET", &order, "1"]);
            redis.call(&["INCR", "sold"]);
            match redis.call(&["EXEC"]) {
                Reply::Array(mut replies) => replies.remove(1),
                other => other,
            }
        };
        Vec::from_iter(
            (0..10).map(buy_one).filter(|it| !matches!(it, Reply::Error(text) if text.contains("no credit"))),
        )
    };
    let tickets = thread::scope(|scope| {
        let clients = Vec::from_iter((0..32).map(|client| scope.spawn(move || buy(client))));
        Vec::from_iter(clients.into_iter().flat_map(|client| client.join().unwrap()))
    });
    assert!(tickets.len() == 288 && (1..=288).all(|it| tickets.contains(&Reply::Integer(it))), "{tickets:?}");
    assert_eq!(Wire::connect(&address).call(&format!("EXISTS{}", names(320, ""))), ":288");
}

/// redis-py's `pipeline()` is a transaction, and people load in batches of this size.
#[test]
fn a_transaction_takes_ten_thousand_commands() {
    let pool = start_patient(&[]);
    let mut wire = connect(&pool);
    let adds = (1..=10_000).map(|number| format!("XADD orders {number} seat {number}"));
    let replies =
        wire.pipeline(&Vec::from_iter(["MULTI".into()].into_iter().chain(adds).chain(["EXEC".into()])));
    assert!(replies[10_001].starts_with("*10000 $3 1-0"), "{:.100}", replies[10_001]);
    wire.expect("XLEN orders => :10000");
}
