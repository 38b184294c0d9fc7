//! `follow`: the pool stays a copy of its source.

use std::fs;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use rustix::process::Signal;

use super::follower::any_pair;
use super::*;

#[test]
fn the_pool_ends_equal_to_its_source() {
    for program in peers() {
        let pair = Pair::start(&program);
        pair.theirs().pipeline(specimens(200));
        let follower = pair.follow(&[]);
        pair.assert_equal();
        pair.theirs().pipeline(traffic(1, 1500));
        pair.settle();
        pair.assert_equal();
        pair.tell("SET gone 1, MULTI, SET too 1, FLUSHALL, SET kept 1, EXEC");
        pair.theirs().pipeline(traffic(2, 300));
        follower.stop();
        pair.assert_equal();
        pair.pool.assert_sound();
    }
}

#[test]
fn no_write_is_lost_or_repeated_when_the_link_the_follower_or_the_source_dies() {
    let Some(mut pair) = any_pair() else { return };
    pair.tell("SET first 1, SET second 2");
    let mut follower = pair.follow(&[]);
    pair.theirs()
        .pipeline([traffic(1, 300), vec![words("CLIENT KILL TYPE replica")], traffic(2, 300)].concat());
    follower.await_lines("caught up", 2);
    pair.settle();
    pair.assert_equal();
    assert_eq!(follower.count("imported"), 1);

    pair.theirs().pipeline(traffic(3, 300));
    drop(follower);
    pair.theirs().pipeline([traffic(4, 300), vec![words("DEL first")]].concat());
    let mut follower = pair.follow(&[]);
    pair.assert_equal();

    // The source comes back without its last writes.
    pair.tell("SAVE, DEL second, SET third 3");
    pair.theirs().pipeline(traffic(5, 300));
    pair.settle();
    pair.pool.kill("peer");
    pair.start_peer();
    pair.theirs().pipeline(traffic(6, 300));
    follower.await_lines("caught up", 2);
    follower.stop();
    pair.assert_equal();
}

#[test]
fn no_write_is_lost_or_repeated_when_boxes_die() {
    let Some(mut pair) = any_pair() else { return };
    let follower = pair.follow(&[]);
    pair.theirs().pipeline(traffic(1, 2000));
    ["box0", "box1"].into_iter().for_each(|name| pair.pool.kill(name));
    pair.theirs().pipeline(traffic(2, 300));
    ["box0", "box1"].into_iter().for_each(|name| pair.pool.revive(name));
    pair.pool.wait_until_healthy();
    follower.stop();
    pair.assert_equal();
}

#[test]
fn a_follower_that_is_far_behind_keeps_the_order_of_each_key() {
    let Some(pair) = any_pair() else { return };
    let follower = pair.follow(&[]);
    ["box0", "box1"].into_iter().for_each(|name| pair.pool.freeze(name));
    let counts =
        (0..12_000).map(|turn| words(&format!("{} k{} {turn}", ["APPEND", "SET"][turn % 7 / 6], turn % 500)));
    pair.theirs().pipeline(counts.chain(traffic(1, 300)));
    // So long a wait is what makes it hurry.
    std::thread::sleep(std::time::Duration::from_millis(1100));
    ["box0", "box1"].into_iter().for_each(|name| pair.pool.thaw(name));
    follower.stop();
    pair.assert_equal();
}

#[test]
fn readers_see_each_transaction_whole_and_no_write_before_an_earlier_one() {
    let Some(pair) = any_pair() else { return };
    pair.tell("MSET debit 0 credit 0 ticket 0");
    let (_follower, is_over, mut seen) =
        (pair.follow(&["--never-hurry"]), AtomicBool::new(false), Vec::new());
    let (mut ours, mut theirs) = (pair.pool.redis(), pair.theirs());
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for _ in (0..50_000).take_while(|_| !is_over.load(Relaxed)) {
                theirs.pipeline(["MULTI", "DECR debit", "INCR credit", "EXEC", "INCR ticket"].map(words));
                std::thread::sleep(std::time::Duration::from_millis(2));
            }
        });
        eventually("many states have been seen", || {
            let state =
                items(patiently(&mut ours, [words("MGET debit credit ticket")]).remove(0)).into_iter();
            seen.push(Vec::from_iter(
                state.map(|it| String::from_utf8(text(it)).unwrap().parse::<i64>().unwrap()),
            ));
            seen.dedup();
            seen.len() == 20
        });
        is_over.store(true, Relaxed);
    });
    assert!(seen.iter().all(|it| it[0] == -it[1] && matches!(it[1] - it[2], 0 | 1)), "{seen:?}");
}

#[test]
fn a_key_that_expires_in_the_pool_before_its_renewal_arrives_comes_back_whole() {
    let Some(pair) = any_pair() else { return };
    let mut follower = pair.follow(&[]);
    // To the follower, a key that has expired is just one that is gone. So a delete stands for that, and no test waits.
    pair.tell(
        "HSET session user ada, EXPIRE session 9000, RPUSH jobs a b c, EXPIRE jobs 9000, SET hits 5 EX 9000",
    );
    pair.settle();
    follower.signal(Signal::STOP);
    ["session", "jobs", "hits"].into_iter().for_each(|key| _ = pair.pool.run(&["del", key]));
    pair.tell("HSET session seat 7, PERSIST session, RPOPLPUSH jobs taken, RPOPLPUSH taken done, INCR hits");
    follower.signal(Signal::CONT);
    pair.settle();
    pair.assert_equal();

    follower.signal(Signal::STOP);
    pair.tell("MULTI, SET lock me PX 20, APPEND lock !, PERSIST lock, SET sign 1 PX 20, EXEC");
    eventually("that deadline has passed", || pair.theirs().call(&["GET", "sign"]) == Reply::Nil);
    follower.signal(Signal::CONT);
    follower.stop();
    pair.assert_equal();
}

#[test]
fn a_field_that_expires_in_the_pool_before_its_renewal_arrives_comes_back() {
    let Some(pair) = any_pair() else { return };
    if pair.theirs().call(&["HPERSIST", "absent", "FIELDS", "1", "a"]).is_error("ERR unknown") {
        return;
    }
    pair.tell("HSET old a 1 b 2, HEXPIRE old 9000 FIELDS 2 a b");
    let mut follower = pair.follow(&[]);
    pair.tell("HSET new a 1 b 2, HPEXPIRE new 2000 FIELDS 1 a, HPEXPIRE old 2000 FIELDS 1 a");
    pair.settle();
    follower.signal(Signal::STOP);
    pair.tell("HPERSIST old FIELDS 1 a, HINCRBY new a 1, HPERSIST new FIELDS 1 a");
    eventually("the pool has let the fields expire", || {
        patiently(&mut pair.pool.redis(), ["HGET old a", "HGET new a"].map(words)) == [Reply::Nil, Reply::Nil]
    });
    follower.signal(Signal::CONT);
    follower.stop();
    pair.assert_equal();
}

#[test]
fn writes_that_are_too_large_for_a_gateway_are_followed_too() {
    let Some(pair) = any_pair() else { return };
    let follower = pair.follow(&[]);
    let elements = String::from_iter((0..30).map(|it| format!(" {it:050000}")));
    let names = String::from_iter((0..4200).map(|it| format!(" absent{it}")));
    pair.tell(&format!("RPUSH long{elements}, LPOP long, SADD few a, SUNIONSTORE all few{names}"));
    follower.stop();
    pair.assert_equal();
}

#[test]
fn tags_of_many_keys_are_loaded_and_followed() {
    let Some(pair) = any_pair() else { return };
    let count =
        |tag: &str| pair.theirs().pipeline((0..400).map(|key| words(&format!("INCR {{{tag}}}{key}"))));
    count("loaded");
    let follower = pair.follow(&[]);
    ["loaded", "later", "later"].into_iter().for_each(|tag| _ = count(tag));
    follower.stop();
    pair.assert_equal();
    pair.tell("FLUSHALL, SET {later}399 only");
    pair.follow(&["--replace"]).stop();
    pair.assert_equal();
}

#[test]
fn a_sort_by_patterns_and_a_count_of_a_hyperloglog_are_followed() {
    let Some(pair) = any_pair() else { return };
    let follower = pair.follow(&[]);
    pair.tell("RPUSH ids 1 2, MSET weight1 9 weight2 3, SORT ids BY weight* GET weight* STORE sorted");
    pair.tell("PFADD seen a b, PFCOUNT seen, PFADD seen c");
    follower.stop();
    assert_eq!(patiently(&mut pair.pool.redis(), [words("PFCOUNT seen")]), [Reply::Integer(3)]);
    let sorted = |redis: &mut Redis| patiently(redis, [words("LRANGE sorted 0 -1")]);
    assert_eq!(sorted(&mut pair.pool.redis()), sorted(&mut pair.theirs()));
}

#[test]
fn a_write_that_may_have_another_result_is_copied_without_the_keys_that_it_reads() {
    for program in peers() {
        let pair = Pair::start(&program);
        let place =
            |at: u32| words(&format!("GEOADD venues 13.{:02} 52.{:02} v{at}", at * 37 % 100, at * 61 % 100));
        pair.theirs().pipeline((0..60).map(place));
        let follower = pair.follow(&[]);
        pair.tell("GEOSEARCHSTORE near venues FROMLONLAT 13.5 52.5 BYRADIUS 40 km COUNT 3 ANY");
        pair.settle();
        assert!(info(&pair.address, "commandstats").contains("cmdstat_dump:calls=1,"));
        pair.tell(
            "GEORADIUS venues 13.5 52.5 30 km STOREDIST far, ZADD a 1e16 m 1 x 1 y, ZADD b 1 m 1 x, ZADD c -1e16 m, \
             ZUNIONSTORE sum 3 a b c, ZADD d inf m, ZINTERSTORE none 2 a d WEIGHTS 1 0",
        );
        pair.tell(
            "ZADD mixed 1 z 2 m 3 a 4 y 5 n 6 b, ZRANGESTORE some mixed [c [x BYLEX, ZREMRANGEBYLEX mixed [a [zz, \
             ZADD other 1 a 2 m3 3 z 4 m4 5 b, ZREMRANGEBYLEX other [a (m5, ZADD last 1 p 2 m4, ZRANGESTORE last last [m2 [m7 BYLEX",
        );
        follower.stop();
        pair.assert_equal();
    }
}

/// Redis 6.2 keeps such an entry pending, its successors drop it, and all pass the claim on in the same words.
#[test]
fn a_claim_of_a_deleted_entry_is_copied_and_any_other_is_repeated() {
    for program in peers() {
        let pair = Pair::start(&program);
        let follower = pair.follow(&[]);
        let dumps = || {
            pair.settle();
            info(&pair.address, "commandstats").contains("cmdstat_dump")
        };
        pair.tell(
            "XADD x 1-1 f v, XADD x 2-1 f v, XGROUP CREATE x g 0, XREADGROUP GROUP g ada STREAMS x >, \
             XDEL x 1-1, XCLAIM x g bob 0 2-1",
        );
        assert!(!dumps());
        pair.tell("XCLAIM x g bob 0 1-1");
        let has_dumped = dumps();
        follower.stop();
        pair.assert_equal();
        assert!(has_dumped);
    }
}

#[test]
fn a_trim_with_a_limit_or_by_members_costs_the_source_no_dump() {
    for program in peers() {
        let pair = Pair::start(&program);
        pair.theirs().pipeline((1..=1000).map(|id| words(&format!("XADD log {id} f v"))));
        let follower = pair.follow(&[]);
        pair.tell("XADD log MAXLEN ~ 500 LIMIT 150 * f v, XTRIM log MINID ~ 700 LIMIT 250");
        pair.tell("ZADD names 0 a 0 b 0 c, ZREMRANGEBYLEX names [b [b");
        follower.stop();
        assert!(!info(&pair.address, "commandstats").contains("cmdstat_dump"));
        assert_eq!(pair.theirs().call(&["XLEN", "log"]), Reply::Integer(701));
        pair.assert_equal();
    }
}

#[test]
fn the_keys_of_a_command_that_the_pool_lacks_are_copied() {
    let Some(mut pair) = any_pair() else { return };
    pair.pool.kill("peer");
    let renamed = ["--rename-command", "APPEND", "SUFFIX", "--rename-command", "FLUSHDB", "WIPE"];
    pair.start_server("peer", &pair.address.clone(), &renamed);
    let follower = pair.follow(&[]);
    pair.tell("SET seat 1, SUFFIX seat 2, INCR seat, MULTI, SUFFIX row a, RPUSH rows a, EXEC");
    pair.settle();
    pair.assert_equal();
    let before = contents(&mut pair.pool.redis());
    pair.tell("MULTI, SET half 1, WIPE, EXEC");
    follower.ends_with(2, "WIPE, which the pool lacks");
    assert_same(contents(&mut pair.pool.redis()), before);
}

#[test]
fn every_database_is_followed_with_the_keys_that_cross_between_them() {
    let Some(mut pair) = any_pair() else { return };
    pair.start_with_more_databases();
    in_database(&pair.address, "15").pipeline(specimens(300));
    let (follower, databases) = (pair.follow(&["--leave-out-unfit"]), ["0", "1", "2", "15"]);
    in_database(&pair.address, "15").pipeline(traffic(1, 500));
    // In database 0, this name is the key of `from` in database 1.
    let lookalike = client::Database::new(1).unwrap().key(b"from").to_vec();
    pair.theirs().pipeline([vec!["INCRBYFLOAT".into(), lookalike, "0.5".into()]]);
    for commands in [
        "MSET from 1 to 2 away 3, SELECT 1, MSET from 3 home 4, COPY from to REPLACE, SWAPDB 16 17",
        "COPY from to DB 2, MOVE away 1, SELECT 1, COPY from to DB 0 REPLACE, MOVE home 0",
        "SELECT 2, ZADD a 0.1 m, ZUNIONSTORE b 1 a WEIGHTS 3, MOVE to 16, SELECT 16, SET far 1, MOVE far 1",
        "MULTI, INCR from, SELECT 1, SET kept 1, SELECT 2, SET gone 1, FLUSHDB, SET new 1, SELECT 16, FLUSHDB, EXEC",
        "MULTI, SELECT 2, FLUSHDB, SET last 1, SELECT 0, FLUSHDB, EXEC",
    ] {
        pair.tell(commands);
        pair.settle();
        pair.assert_equal_in(&databases);
    }
    assert_eq!(follower.count("imported"), 1);
    pair.tell("SWAPDB 2 1, SELECT 2, INCR from");
    follower.stop();
    pair.assert_equal_in(&databases);
}

#[test]
fn what_the_pool_cannot_hold_stops_it_and_is_named() {
    let Some(mut pair) = any_pair() else { return };
    pair.start_with_more_databases();
    let follower = pair.follow(&[]);
    pair.tell("SET before 1, MULTI, SET half 1, MOVE half 16, EXEC, SET after 1, SELECT 16, FLUSHDB");
    follower.ends_with(2, "MOVE in database 16");
    assert_eq!(Vec::from_iter(contents(&mut pair.pool.redis()).into_keys()), [b"before"]);

    let follower = pair.follow(&[]);
    pair.tell("SETRANGE huge 2000000 x");
    follower.ends_with(2, "cannot hold \"huge\"");
    refuses(&mut pair.follow_command(&[]), "--leave-out-unfit");

    pair.tell("DEL huge");
    let follower = pair.follow(&[]);
    pair.tell("SELECT 16, SET elsewhere 1");
    follower.ends_with(2, "SET in database 16");

    pair.tell("SETRANGE huge 2000000 x");
    let follower = pair.follow(&["--leave-out-unfit"]);
    pair.tell("APPEND huge y, SELECT 16, SET after 2, FLUSHDB, SELECT 0, INCR before");
    follower.stop();
    pair.tell("DEL huge");
    pair.assert_equal();
}

#[test]
fn a_wrong_address_or_password_or_a_pool_with_keys_of_its_own_changes_nothing() {
    let Some(pair) = any_pair() else { return };
    patiently(&mut pair.pool.redis(), [words("SET own 1")]);
    let (before, file) = (contents(&mut pair.pool.redis()), pair.pool.path("password"));
    refuses(&mut pair.pool.command(&["follow", &free_address()]), "cannot follow");
    refuses(
        &mut pair.pool.command(&["follow", "--replace", &pair.pool.node("gateway0").addr]),
        "cannot follow",
    );
    pair.tell("SET theirs 1, ACL SETUSER mover on >other ~* +@all, CONFIG SET requirepass secret");
    refuses(&mut pair.follow_command(&["--replace"]), "--password-file");
    fs::write(&file, "other\n").unwrap();
    refuses(&mut pair.follow_command(&["--replace", "--password-file", &file]), "WRONGPASS");
    refuses(pair.follow_command(&[]).env("PPOOL_SOURCE_PASSWORD", "secret"), "--replace");
    assert_same(contents(&mut pair.pool.redis()), before);

    let first = pair.follow(&["--replace", "--user", "mover", "--password-file", &file]);
    let second = pair.follow(&["--user", "mover", "--password-file", &file]);
    pair.tell("AUTH secret, INCR theirs, ACL SETUSER default nopass");
    first.ends_with(2, "has taken this pool over");
    second.stop();
    pair.assert_equal();
}

#[test]
fn a_follower_that_is_taken_over_amid_its_load_leaves_no_older_value() {
    let Some(pair) = any_pair() else { return };
    let both =
        |key, value| [format!("SET k{key} {value}"), format!("RPUSH l{key} {value}")].map(|it| words(&it));
    let write = |value| pair.theirs().pipeline((0..1500).flat_map(|key| both(key, value)));
    write("old");
    let (mut first, mut ours) = (pair.begin_to_follow(&["--depth", "1"]), pair.pool.redis());
    eventually("the load has begun", || {
        ours.pipeline((0..50).map(|key| words(&format!("GET k{key}")))).contains(&Reply::text("old"))
    });
    first.signal(Signal::STOP);
    write("new");
    pair.follow(&[]).stop();
    first.signal(Signal::CONT);
    first.ends_with(2, "has taken this pool over");
    pair.assert_equal();
}
