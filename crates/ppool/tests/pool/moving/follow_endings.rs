//! `follow` ends well only if the pool equals its source, and then leaves the pool's users alone.

use std::time::{Duration, Instant};

use gateway::claim::Claim;
use rustix::process::Signal;

use super::follower::any_pair;
use super::*;
use crate::salvage::with_server;

impl Pair {
    /// Writes to the pool, and waits until its gateway has said so.
    fn sell(&self, command: &str) {
        assert!(!self.pool.redis().pipeline([words(command)])[0].is_error(""));
        eventually(command, || {
            with_server(&self.pool, async |server| {
                Claim::fetch(server).await.is_ok_and(|it| it.unwrap().is_broken)
            })
        });
    }
}

#[test]
fn a_stop_fails_while_the_source_is_out_of_reach() {
    let Some(pair) = any_pair() else { return };
    let mut follower = pair.follow(&[]);
    pair.pool.kill("peer");
    follower.signal(Signal::TERM);
    follower.ends_with(2, "may lack its last writes");
}

#[test]
fn a_stop_fails_while_the_source_takes_writes_and_the_move_can_go_on() {
    let Some(pair) = any_pair() else { return };
    let (mut follower, mut theirs) = (pair.follow(&[]), pair.theirs());
    let (mut sent_at, mut longest_rest) = (Instant::now(), Duration::ZERO);
    follower.signal(Signal::TERM);
    eventually("it has ended", || {
        let before = std::mem::replace(&mut sent_at, Instant::now());
        theirs.call(&["INCR", "takings"]);
        longest_rest = longest_rest.max(before.elapsed());
        follower.process.ended().unwrap().is_some()
    });
    // On a busy machine this writer may really have stopped for a while.
    if longest_rest < Duration::from_secs(1) {
        follower.ends_with(2, "still takes writes");
        pair.follow(&[]).stop();
        pair.assert_equal();
    }
}

#[test]
fn keys_that_keep_expiring_do_not_hold_a_stop_up() {
    let Some(pair) = any_pair() else { return };
    let follower = pair.follow(&[]);
    pair.theirs().pipeline((1..1000).map(|at| words(&format!("SET hold{at} 1 PX {}", at * 100))));
    follower.stop();
}

#[test]
fn a_client_that_deletes_keys_long_before_their_deadline_holds_a_stop_up() {
    let Some(pair) = any_pair() else { return };
    pair.theirs().pipeline((0..10_000).map(|at| words(&format!("SET voucher{at} 1 EX 86400"))));
    let (mut theirs, mut numbers) = (pair.theirs(), 0..);
    pair.follow(&[]).fails_to_stop_beside(|| {
        let voucher = format!("voucher{}", numbers.next().unwrap());
        assert_eq!(theirs.call(&["GETDEL", &voucher]), Reply::text("1"));
    });
}

#[test]
fn a_client_that_deletes_fields_holds_a_stop_up_and_fields_that_expire_do_not() {
    let Some(pair) = any_pair() else { return };
    let (mut theirs, mut numbers) = (pair.theirs(), 0..);
    if theirs.call(&["HPERSIST", "absent", "FIELDS", "1", "a"]).is_error("ERR unknown") {
        return;
    }
    theirs.pipeline((0..10_000).map(|at| words(&format!("HSET vouchers f{at} 1"))));
    pair.tell("HEXPIRE vouchers 86400 FIELDS 1 f9999, CONFIG SET notify-keyspace-events KEA");
    pair.follow(&[]).fails_to_stop_beside(|| {
        let field = format!("f{}", numbers.next().unwrap());
        assert_eq!(theirs.call(&["HDEL", "vouchers", &field]), Reply::Integer(1));
    });
    for flags in [&["--replace"][..], &["--replace", "--without-psync"]] {
        for (at, key) in (1..600).flat_map(|at| [(at, "holds".into()), (at, format!("hold{at}"))]) {
            pair.tell(&format!("HSET {key} f{at} 1, HPEXPIRE {key} {} FIELDS 1 f{at}", at * 200));
        }
        pair.follow(flags).stop();
    }
}

#[test]
fn the_fields_of_another_database_are_judged_at_a_stop_too() {
    let Some(pair) = any_pair() else { return };
    let (mut theirs, mut numbers) = (in_database(&pair.address, "3"), 0..);
    if theirs.call(&["HPERSIST", "absent", "FIELDS", "1", "a"]).is_error("ERR unknown") {
        return;
    }
    theirs.pipeline((0..10_000).map(|at| words(&format!("HSET vouchers f{at} 1"))));
    theirs.pipeline([words("HEXPIRE vouchers 86400 FIELDS 1 f9999")]);
    pair.follow(&[]).fails_to_stop_beside(|| {
        let field = format!("f{}", numbers.next().unwrap());
        assert_eq!(theirs.call(&["HDEL", "vouchers", &field]), Reply::Integer(1));
    });
    for at in 1..600 {
        let expire = format!("HPEXPIRE user{at} {} FIELDS 1 token", at * 100);
        theirs.pipeline([words(&format!("HSET user{at} name ann token 1")), words(&expire)]);
    }
    pair.follow(&["--replace"]).stop();
}

#[test]
fn after_a_move_it_takes_no_snapshot_and_empties_no_pool() {
    let Some(mut pair) = any_pair() else { return };
    pair.tell("SET stock 100, RPUSH queue a, EXPIRE queue 9000");
    pair.follow(&[]).stop();
    // It stands for an expiry that the source has put off.
    pair.pool.run(&["del", "queue"]);
    pair.tell("DECR stock, RPUSH queue b, RPUSH new c");
    let follower = pair.follow(&[]);
    assert_eq!(follower.count("imported"), 0);
    follower.stop();
    pair.assert_equal();

    let (before, follower) = (contents(&mut pair.pool.redis()), pair.follow(&[]));
    pair.tell("FLUSHALL");
    follower.ends_with(2, "has ended and it may be in use");
    refuses(&mut pair.follow_command(&[]), "has ended and it may be in use");
    assert_same(contents(&mut pair.pool.redis()), before);

    pair.tell("SET stock 5");
    pair.follow(&["--replace"]).stop();
    pair.pool.kill("peer");
    pair.start_peer();
    refuses(&mut pair.follow_command(&[]), "has ended and it may be in use");
    assert_eq!(pair.pool.run(&["get", "stock"]).trim_end(), "5");
}

#[test]
fn each_kind_of_sale_is_safe_from_a_follower_that_was_stopped_or_killed_or_still_runs() {
    let Some(pair) = any_pair() else { return };
    pair.tell("MSET stock 100 hold 1, RPUSH queue a b");
    let script = "EVAL redis.call('DECR','stock') 0";
    for (turn, sale) in
        ["SET order 1", "DEL hold", "DECR stock", "LPOP queue", "EXPIRE hold 9000", script].iter().enumerate()
    {
        let mut follower = pair.follow(&["--replace"]);
        pair.assert_equal();
        let survivor = match turn % 3 {
            0 => {
                follower.stop();
                None
            }
            1 => {
                follower.signal(Signal::KILL);
                None
            }
            _ => Some(follower),
        };
        pair.sell(sale);
        let sold = contents(&mut pair.pool.redis());
        if let Some(follower) = survivor {
            pair.tell(if turn < 3 { "SET stock 100" } else { "FLUSHALL" });
            follower.ends_with(2, "a client has written to the pool");
        }
        refuses(&mut pair.follow_command(&[]), "--replace");
        assert_same(contents(&mut pair.pool.redis()), sold);
    }
}

#[test]
fn a_stop_fails_if_a_client_has_changed_the_pool_and_only_then() {
    let Some(pair) = any_pair() else { return };
    pair.tell("SET seat ann");
    let follower = pair.follow(&[]);
    let harmless =
        ["DEL absent", "SET seat bob NX", "LPOP absent", "EVAL return(redis.call('GET','seat')) 0"];
    patiently(&mut pair.pool.redis(), harmless.map(words));
    follower.stop();

    let mut follower = pair.follow(&[]);
    pair.sell("SET seat bob");
    follower.signal(Signal::TERM);
    follower.ends_with(2, "a client has written to the pool");
}
