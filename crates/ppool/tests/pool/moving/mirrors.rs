//! `mirror` and `promote`.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};

use super::follower::any_pair;
use super::sale::{Sale, transfers_in};
use super::*;

pub struct Mirror {
    pub process: Process,
    log: String,
    target: String,
}

impl Mirror {
    pub fn begin(pool: &Pool, target: &str, flags: &[&str]) -> Mirror {
        let log = pool.path(&format!("mirror-{}.log", rand::random::<u32>()));
        let mut command = pool.command(&[&["mirror", target, "--every", "0.2"], flags].concat());
        let process = Process::spawn_logged(&mut command, log.as_ref()).unwrap();
        Mirror { process, log, target: target.into() }
    }

    /// Returns once it has caught up.
    pub fn start(pool: &Pool, target: &str, flags: &[&str]) -> Mirror {
        let mut mirror = Mirror::begin(pool, target, flags);
        eventually("it has caught up", || mirror.is_running() && mirror.said().contains("caught up"));
        mirror
    }

    pub fn said(&self) -> String {
        fs::read_to_string(&self.log).unwrap()
    }

    #[track_caller]
    pub fn is_running(&mut self) -> bool {
        assert_eq!(self.process.ended().unwrap(), None, "{}", self.said());
        true
    }

    /// Waits for a difference that has begun after this call.
    pub fn await_next(&mut self) {
        for _ in 0..2 {
            let mut before = None;
            eventually("the target has a later instant", || {
                let now = mark_on(&self.target)["instant"].as_str().map(String::from);
                self.is_running() && now.is_some_and(|now| *before.get_or_insert(now.clone()) != now)
            });
        }
    }

    #[track_caller]
    pub fn ends_with(mut self, code: i32, words: &str) {
        eventually("it has ended", || self.process.ended().unwrap().is_some());
        let said = self.said();
        assert!(
            self.process.ended().unwrap().unwrap().code() == Some(code) && said.contains(words),
            "{said}"
        );
    }

    #[track_caller]
    pub fn stop(mut self) {
        self.process.signal(Signal::TERM).unwrap();
        self.ends_with(0, "stopped");
    }
}

pub fn mark_on(address: &str) -> Value {
    let Reply::Text(text) = in_database(address, "15").call(&["GET", "ppool-mirror"]) else {
        return Value::Null;
    };
    serde_json::from_slice(&text).unwrap()
}

pub fn tell(pool: &Pool, commands: impl IntoIterator<Item = Words>) {
    for some in Vec::from_iter(commands).chunks(500) {
        patiently(&mut pool.redis(), some.to_vec());
    }
}

pub fn each(commands: &str) -> Vec<Words> {
    commands.split(',').map(words).collect()
}

#[test]
fn valkey_and_another_pool_keep_up_with_every_type_at_once() {
    let Some(pair) = any_pair() else { return };
    let (pool, standby) = (&pair.pool, start_patient(&[]));
    let (own, targets) = (pool.node("gateway0").addr, [pair.address.clone(), standby.node("gateway0").addr]);
    let some = |count: u32, command: &str| {
        (0..count).flat_map(|it| each(&command.replace('#', &format!("{it:040}")))).collect()
    };
    let changes: [Vec<Words>; 5] = [
        [some(300, "SET {crowd}# 1"), each("XGROUP CREATE x5 g 0,XREADGROUP GROUP g ada COUNT 900 STREAMS x5 >,PERSIST z5")].concat(),
        [traffic(1, 400), some(700, "LPOP l5,RPUSH l5 new#,SREM s5 #,ZINCRBY z5 0.25 #,HSET h5 # new")].concat(),
        [
            some(200, "RPOP l5,LPUSH l5 old#,HDEL h5 #,ZREM z5 #,DEL {crowd}#,XADD x5 * f #"),
            each("XACK x5 g 3-2 9-1,XCLAIM x5 g bob 0 4-3,XREADGROUP GROUP g cy COUNT 300 STREAMS x5 >,XDEL x5 5-4 1000-5,XTRIM x5 MINID 3"),
        ]
        .concat(),
        each("LSET l5 800 x,XGROUP DELCONSUMER x5 g ada,XGROUP CREATE x5 late 7,RENAME s5 moved,SET h5 plain,MOVE v2 4,HSET e a 1 b 2,HPEXPIREAT e 9000000000000 FIELDS 1 a"),
        [traffic(2, 400), each("XGROUP DESTROY x5 g,XTRIM x5 MAXLEN 0,LINSERT l5 BEFORE x y,SADD moved 1,DEL z5")].concat(),
    ];
    tell(pool, specimens(2000));
    let mut mirrors = targets.each_ref().map(|target| Mirror::start(pool, target, &[]));
    for commands in changes {
        tell(pool, commands);
        for mirror in &mut mirrors {
            mirror.await_next();
            for database in ["0", "4"] {
                assert_same(
                    contents(&mut in_database(&mirror.target, database)),
                    contents(&mut in_database(&own, database)),
                );
            }
        }
    }
    for mut redis in targets.iter().map(|it| Redis::connect(it)) {
        assert_eq!(redis.call(&["PEXPIRETIME", "v1"]), Reply::Integer(9_000_000_000_000));
        assert_eq!(
            items(redis.call(&["HPEXPIRETIME", "e", "FIELDS", "2", "a", "b"])),
            [9_000_000_000_000, -1].map(Reply::Integer)
        );
    }
    mirrors.into_iter().for_each(Mirror::stop);
}

#[test]
fn the_copy_is_of_one_instant_while_nodes_connections_and_the_mirror_are_killed_amid_a_sale() {
    let Some(mut pair) = any_pair() else { return };
    let (sale, mut mirror) = (Sale::start(&pair.pool), Mirror::start(&pair.pool, &pair.address, &[]));
    let (mut theirs, mut count) = (pair.theirs(), 0);
    let mut await_more = |mirror: &mut Mirror| {
        for _ in 0..3 {
            eventually("the copy has more transfers", || {
                let before = std::mem::replace(&mut count, transfers_in(&mut theirs));
                assert!(count >= before && mirror.is_running());
                count > before
            });
            theirs.call(&["CLIENT", "KILL", "TYPE", "normal"]);
        }
    };
    for name in ["box0", "mender0", "box2"] {
        pair.pool.kill(name);
        await_more(&mut mirror);
        drop(mirror);
        mirror = Mirror::start(&pair.pool, &pair.address, &[]);
        let mut command = pair.pool.node(name).command();
        pair.pool.spawn(name, &mut command);
        await_more(&mut mirror);
        pair.pool.wait_until_healthy();
    }
    sale.finish();
    mirror.stop();
    pair.assert_equal();
}

/// The relay passes each transaction on, but drops the connection in place of the answer to the one with the extra element.
#[test]
fn a_transaction_whose_answer_is_lost_is_applied_once() {
    use std::io::{Read, Write};
    use std::net::{Shutdown, TcpListener, TcpStream};

    let Some(pair) = any_pair() else { return };
    let (listener, target) = (TcpListener::bind("127.0.0.1:0").unwrap(), pair.address.clone());
    let relay = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for mut near in listener.incoming().flatten() {
            let Ok(mut far) = TcpStream::connect(&target) else { return };
            let (mut back, mut answers) = (near.try_clone().unwrap(), far.try_clone().unwrap());
            std::thread::spawn(move || std::io::copy(&mut answers, &mut back));
            std::thread::spawn(move || {
                let mut request = vec![0; 1 << 20];
                while let Ok(length @ 1..) = near.read(&mut request) {
                    let request = &request[..length];
                    if request.ends_with(b"EXEC\r\n") && request.windows(5).any(|it| it == b"extra") {
                        _ = near.shutdown(Shutdown::Both);
                    }
                    _ = far.write_all(request);
                }
            });
        }
    });
    tell(&pair.pool, (0..20).map(|_| [words("RPUSH ledger"), vec![vec![b'x'; 500]; 20]].concat()));
    let mut mirror = Mirror::start(&pair.pool, &relay, &[]);
    tell(&pair.pool, [words("RPUSH ledger extra")]);
    mirror.await_next();
    assert!(mirror.said().contains("trying again"));
    pair.assert_equal();
}

#[test]
fn a_large_difference_that_is_cut_short_is_dropped_or_completed_by_the_promotion() {
    let (pool, standby) = (start_patient(&["--box-size", "256M"]), start_patient(&["--box-size", "256M"]));
    let (target, mut round) = (standby.node("gateway0").addr, 0);
    let mut write = || {
        round += 1;
        let pairs = (0..24).flat_map(|it| [key(it), value(0, round, 150_000)]);
        assert!(patiently(&mut pool.redis(), [words("MSET").into_iter().chain(pairs).collect()])[0].is_ok());
        round
    };
    write();
    for is_stored in [false, true] {
        let mut mirror = Mirror::start(&pool, &target, &["--replace"]);
        let is_amid = |mark: &Value| {
            let [start, end] = ["start", "end"].map(|it| mark["parts"][it].as_u64().unwrap());
            if is_stored { 0 < start && start < 20 } else { start == 0 && (1..20).contains(&end) }
        };
        // It is frozen to be looked at, and a transaction that is on its way may still land.
        let round = 'caught: loop {
            mirror.await_next();
            let (before, round) = (mark_on(&target)["instant"].clone(), write());
            while standby.redis().read(23..24) != [Reply::Text(value(0, round, 150_000))]
                || mark_on(&target)["instant"] == before
            {
                mirror.process.signal(Signal::STOP).unwrap();
                if is_amid(&mark_on(&target)) {
                    break 'caught round;
                }
                mirror.process.signal(Signal::CONT).unwrap();
            }
        };
        drop(mirror);
        assert!(succeeds(&mut ppool(&["promote", &target])).contains("the pool as it was at"));
        let whole = Reply::Text(value(0, round - u32::from(!is_stored), 150_000));
        assert!(standby.redis().read(0..24).iter().all(|it| *it == whole));
        assert_eq!(in_database(&target, "15").call(&["DBSIZE"]), Reply::Integer(0));
    }
}

/// A pool's transaction reads what its keys held, at most 16 MiB, however short its commands are.
#[test]
fn short_commands_on_long_values_are_applied_in_as_many_transactions_as_a_pool_needs() {
    let (pool, standby) = (start_patient(&["--box-size", "256M"]), start_patient(&["--box-size", "256M"]));
    let target = standby.node("gateway0").addr;
    let names = || (0..20).map(|it| format!("long{it}"));
    let fill = |pool: &Pool| {
        for name in names() {
            tell(pool, [[words(&format!("SET {name}")), vec![vec![b'x'; 1 << 20]]].concat()]);
        }
    };
    let assert_equal = || assert_same(contents(&mut standby.redis()), contents(&mut pool.redis()));
    tell(&pool, (0..20).map(|_| [words("RPUSH ledger"), vec![vec![b'x'; 500]; 20]].concat()));
    // The first copy has to delete them.
    fill(&standby);
    let mut mirror = Mirror::start(&pool, &target, &["--replace"]);
    assert_equal();

    fill(&pool);
    mirror.await_next();
    mirror.process.signal(Signal::STOP).unwrap();
    tell(&pool, names().map(|name| words(&format!("DEL {name}"))).chain(each("RPUSH ledger once")));
    mirror.process.signal(Signal::CONT).unwrap();
    mirror.stop();
    assert!(succeeds(&mut ppool(&["promote", &target])).contains("the pool as it was at"));
    assert_equal();
    assert_eq!(in_database(&target, "15").call(&["DBSIZE"]), Reply::Integer(0));
}

#[test]
fn a_stored_part_goes_on_where_it_was_left_and_one_that_is_refused_can_be_dropped() {
    let Some(pair) = any_pair() else { return };
    let leave = |commands: &str| {
        let mut part = String::new();
        for words in commands.split(',').map(|it| Vec::from_iter(it.split(' '))) {
            part += &format!("*{}\r\n$1\r\n0\r\n", words.len() + 1);
            words.iter().for_each(|word| part += &format!("${}\r\n{word}\r\n", word.len()));
        }
        let mark = json!({
            "pool": 1, "step": 1, "parts": { "start": 0, "end": 1 }, "commands_done": 1, "next_instant": "noon",
        });
        let pairs = ["MSET", "ppool-mirror", &mark.to_string(), "ppool-mirror:part:0:0", &part];
        assert!(in_database(&pair.address, "15").call(&pairs).is_ok());
    };
    let promote = |flags: &[&str]| ppool(&[&["promote", &pair.address], flags].concat());
    leave("INCRBY sold 1,INCRBY sold 2");
    assert!(succeeds(&mut promote(&[])).contains("as it was at noon"));
    assert_eq!(pair.theirs().call(&["GET", "sold"]), Reply::text("2"));

    leave("INCR sold,FROBNICATE sold");
    refuses(&mut promote(&[]), "give --accept-loss");
    assert!(succeeds(&mut promote(&["--accept-loss"])).contains("keys of different times"));
    assert_eq!(in_database(&pair.address, "15").call(&["DBSIZE"]), Reply::Integer(0));

    leave("INCR sold,FROBNICATE sold");
    tell(&pair.pool, each("SET seat free"));
    Mirror::start(&pair.pool, &pair.address, &["--replace"]).stop();
    pair.assert_equal();
}

#[test]
fn a_copy_that_has_been_promoted_or_has_keys_of_its_own_is_left_alone() {
    let Some(mut pair) = any_pair() else { return };
    let (address, own) = (pair.address.clone(), pair.pool.node("gateway0").addr);
    tell(&pair.pool, each("SET seat free,SET gone 1"));
    refuses(&mut ppool(&["promote", &address]), "is no mirror's copy");
    pair.tell("SELECT 2, SET theirs 1");
    refuses(&mut pair.pool.command(&["mirror", &address]), "give --replace");
    assert_eq!((pair.theirs().call(&["DBSIZE"]), mark_on(&address)), (Reply::Integer(0), Value::Null));

    let first = Mirror::start(&pair.pool, &address, &["--replace"]);
    assert_eq!(in_database(&address, "2").call(&["DBSIZE"]), Reply::Integer(0));
    let second = Mirror::start(&pair.pool, &address, &[]);
    first.ends_with(2, "taken by another mirror");
    drop(second);
    tell(&pair.pool, each("DEL gone"));
    let third = Mirror::start(&pair.pool, &address, &[]);
    pair.assert_equal();
    refuses(&mut Pool::start(&[]).command(&["mirror", &address]), "give --replace");

    succeeds(&mut ppool(&["promote", &address]));
    pair.tell("SET seat sold");
    tell(&pair.pool, each("SET seat stale"));
    third.ends_with(2, "has been promoted");
    refuses(&mut pair.pool.command(&["mirror", &address]), "has been promoted");
    assert_eq!(pair.theirs().call(&["GET", "seat"]), Reply::text("sold"));

    refuses(&mut pair.pool.command(&["mirror", &own, "--replace"]), "this very pool");
    assert_eq!(mark_on(&own), Value::Null);
    let replica = pair.start_replica();
    refuses(&mut pair.pool.command(&["mirror", &replica, "--replace"]), "is a replica");
    refuses(&mut pair.pool.command(&["mirror", &free_address()]), "cannot use");
    refuses(&mut pair.pool.command(&["mirror"]), "HOST:PORT");
}

#[test]
fn a_large_collection_that_the_copy_has_let_expire_comes_whole_when_its_deadline_is_put_off() {
    let Some(pair) = any_pair() else { return };
    tell(
        &pair.pool,
        (0..400).map(|it| words(&format!("SADD room {it:0100}"))).chain(each("EXPIRE room 9000")),
    );
    let mirror = Mirror::start(&pair.pool, &pair.address, &[]);
    // It stands for an expiry there.
    pair.tell("DEL room");
    tell(&pair.pool, each("MULTI,SADD room late,PERSIST room,EXEC"));
    mirror.stop();
    pair.assert_equal();
}

#[test]
fn a_stop_fails_if_the_target_has_missed_a_difference_or_lacks_a_database() {
    let Some(mut pair) = any_pair() else { return };
    let mut mirror = Mirror::start(&pair.pool, &pair.address, &[]);
    pair.tell("CONFIG SET maxmemory 1");
    tell(&pair.pool, each("SET seat sold"));
    eventually("it waits for room", || mirror.said().contains("OOM"));
    mirror.process.signal(Signal::TERM).unwrap();
    mirror.ends_with(2, "error: cannot write to");

    let small = free_address();
    pair.start_server("small", &small, &["--databases", "2"]);
    let mirror = Mirror::start(&pair.pool, &small, &[]);
    tell(&pair.pool, each("SELECT 2,SET seat free"));
    mirror.ends_with(2, "database 2, which");
    assert_eq!(Redis::connect(&small).call(&["GET", "seat"]), Reply::text("sold"));
}

#[test]
fn json_lines_have_each_difference_and_only_the_changes_of_a_large_collection() {
    let (pool, metrics) = (start_patient(&[]), free_address());
    tell(
        &pool,
        (0..400).map(|it| words(&format!("RPUSH ledger {it:0100}"))).chain(each("SET gone 1,SET same 1")),
    );
    let (output, mut command) =
        (pool.path("lines"), pool.command(&["mirror", "--json", "--every", "0.2", "--metrics", &metrics]));
    let mut mirror = Process::spawn(command.stdout(fs::File::create(&output).unwrap())).unwrap();
    eventually("it has printed an instant", || metric(&metrics, "ppool_mirror_instants_total") > Some(0.0));
    assert!(metric(&metrics, "ppool_mirror_lag_seconds") > Some(0.0));
    tell(&pool, each("MULTI,LPOP ledger,RPUSH ledger new,DEL gone,SET same 1,EXEC"));
    tell(
        &pool,
        [words("SELECT 1"), [words("SET raw"), vec![vec![0xff]], words("PXAT 9000000000000")].concat()],
    );
    mirror.signal(Signal::TERM).unwrap();
    assert!(mirror.0.wait().unwrap().success());

    let text = fs::read_to_string(&output).unwrap();
    let lines = Vec::from_iter(text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
    assert!(lines[0] == json!({ "from_nothing": true }) && lines[lines.len() - 1]["instant"].is_string());
    let later = lines.iter().skip_while(|it| it["instant"].is_null()).filter(|it| it["instant"].is_null());
    let mut later = Vec::from_iter(later.map(|it| format!("{} {}", it["database"], it["command"])));
    later.sort();
    let expected = [
        r#"0 ["DEL","gone"]"#,
        r#"0 ["LTRIM","ledger","1","399"]"#,
        r#"0 ["RPUSH","ledger","new"]"#,
        r#"1 ["SET","raw",{"hex":"ff"},"PXAT","9000000000000"]"#,
    ];
    assert_eq!(later, expected);
}

#[test]
fn the_lag_of_a_mirror_that_starts_again_counts_from_the_targets_instant() {
    let Some(pair) = any_pair() else { return };
    Mirror::start(&pair.pool, &pair.address, &[]).stop();
    let (mut mark, metrics) = (mark_on(&pair.address), free_address());
    mark["instant"] = (jiff::Timestamp::now() - std::time::Duration::from_secs(3600)).to_string().into();
    assert!(in_database(&pair.address, "15").call(&["SET", "ppool-mirror", &mark.to_string()]).is_ok());
    pair.tell("CONFIG SET maxmemory 1");
    let mut mirror = Mirror::begin(&pair.pool, &pair.address, &["--metrics", &metrics]);
    eventually("it waits for room", || mirror.is_running() && mirror.said().contains("OOM"));
    let lag = || metric(&metrics, "ppool_mirror_lag_seconds").unwrap();
    assert!((3599.0..7200.0).contains(&lag()), "{}", lag());
    pair.tell("CONFIG SET maxmemory 0");
    eventually("the lag is short", || lag() < 3000.0);
}
