//! `follow` from a cluster, over TLS, and from a server that forbids `PSYNC`.

use std::time::{Duration, Instant};

use fabric::TlsFiles;
use rustix::process::Signal;

use super::follower::any_pair;
use super::*;
use crate::gateway::port;

const EVENTS: [&str; 2] = ["--notify-keyspace-events", "KEA"];
const NO_PSYNC: [&str; 3] = ["--rename-command", "PSYNC", ""];

/// Three primaries, and last a replica of the first. The pair's address becomes that of the second.
fn start_cluster(pair: &mut Pair) -> Vec<String> {
    let nodes = Vec::from_iter((0..4).map(|_| (free_address(), free_address())));
    let call =
        |node: usize, command: &str| Redis::connect(&nodes[node].0).pipeline([words(command)]).remove(0);
    for (number, (address, bus)) in nodes.iter().enumerate() {
        let (name, bus) = (format!("node{number}"), port(bus).to_string());
        let cluster = [
            "--cluster-enabled",
            "yes",
            "--cluster-port",
            &bus,
            "--cluster-config-file",
            &name,
            "--dbfilename",
            &format!("{name}.rdb"),
        ];
        pair.start_server(&name, address, &[&cluster[..], &EVENTS].concat());
        if let Some(slots) = ["0 5000", "5001 10000", "10001 16383"].get(number) {
            assert!(call(number, &format!("CLUSTER ADDSLOTSRANGE {slots}")).is_ok());
        }
        call(number, &format!("CLUSTER SET-CONFIG-EPOCH {}", number + 1));
        (0..number)
            .for_each(|other| _ = call(other, &format!("CLUSTER MEET 127.0.0.1 {} {bus}", port(address))));
    }
    let say = |node, command| String::from_utf8(text(call(node, command))).unwrap();
    eventually("the replica knows its primary", || {
        call(3, &format!("CLUSTER REPLICATE {}", say(0, "CLUSTER MYID"))).is_ok()
    });
    let is_formed = |node| {
        say(node, "CLUSTER INFO").contains("cluster_state:ok") && say(node, "CLUSTER NODES").contains("slave")
    };
    eventually("the cluster has formed", || {
        (0..4).all(is_formed) && info(&nodes[0].0, "replication").contains("state=online")
    });
    // No node may fail over by itself. Until now this would have held things up: Valkey dials a node again after a twentieth of it.
    (0..4).for_each(|node| assert!(call(node, "CONFIG SET cluster-node-timeout 600000").is_ok()));
    pair.address = nodes[1].0.clone();
    nodes.into_iter().map(|(address, _)| address).collect()
}

/// Each runs on the node that has its keys, and the others refuse it.
fn tell_all(nodes: &[String], commands: &[Words]) {
    nodes.iter().for_each(|node| _ = Redis::connect(node).pipeline(commands.to_vec()));
}

fn moves_in_from_a_cluster_through_a_failover(flags: &[&str]) {
    let Some(mut pair) = any_pair() else { return };
    let nodes = start_cluster(&mut pair);
    tell_all(&nodes, &specimens(300));
    pair.pool.run(&["put", "left over", "1"]);
    let follower = pair.follow(&[flags, &["--replace"]].concat());
    tell_all(&nodes, &traffic(1, 500));
    // The pool copies such a key, and does not repeat its write.
    let weighted =
        (0..6).map(|it| format!("ZADD {{{it}}}a 0.1 m,ZUNIONSTORE {{{it}}}b 1 {{{it}}}a WEIGHTS 3"));
    tell_all(&nodes, &Vec::from_iter(weighted.flat_map(|it| Vec::from_iter(it.split(',').map(words)))));
    assert!(Redis::connect(&nodes[2]).call(&["FLUSHALL"]).is_ok());

    pair.pool.kill("node0");
    assert!(Redis::connect(&nodes[3]).call(&["CLUSTER", "FAILOVER", "TAKEOVER"]).is_ok());
    tell_all(&nodes[1..], &traffic(2, 500));
    follower.stop();
    let theirs = nodes[1..].iter().flat_map(|node| contents(&mut Redis::connect(node))).collect();
    assert_same(contents(&mut pair.pool.redis()), theirs);
    refuses(&mut pair.follow_command(flags), "has ended");
}

#[test]
fn a_cluster_is_followed_through_a_failover_and_the_flush_of_one_shard() {
    moves_in_from_a_cluster_through_a_failover(&[]);
}

#[test]
fn a_cluster_is_followed_without_psync_through_a_failover_and_the_flush_of_one_shard() {
    moves_in_from_a_cluster_through_a_failover(&["--without-psync"]);
}

/// The writer keeps one shard busy, and turns to the others only once those have long been quiet.
#[test]
fn a_shard_that_was_quiet_is_followed_until_all_are() {
    let Some(mut pair) = any_pair() else { return };
    let nodes = start_cluster(&mut pair);
    for (seat, flags) in [("early", &[][..]), ("late", &["--without-psync", "--replace"])] {
        let mut follower = pair.follow(flags);
        let (mut sent_at, mut longest_rest, began) = (Instant::now(), Duration::ZERO, Instant::now());
        tell_all(&nodes, &[words("INCR jobs")]);
        follower.signal(Signal::TERM);
        eventually("the writer has ended", || {
            let (before, is_last) =
                (std::mem::replace(&mut sent_at, Instant::now()), began.elapsed().as_secs() >= 3);
            let sales = (0..20).filter(|_| is_last).map(|it| words(&format!("SET seat{it} {seat}")));
            tell_all(&nodes, &Vec::from_iter(sales.chain([words("INCR jobs")])));
            longest_rest = longest_rest.max(before.elapsed());
            is_last
        });
        // On a busy machine the writer may really have stopped for a while.
        if longest_rest < Duration::from_secs(1) {
            follower.ends_with(0, "stopped");
            let theirs = nodes[..3].iter().flat_map(|node| contents(&mut Redis::connect(node))).collect();
            assert_same(contents(&mut pair.pool.redis()), theirs);
        }
    }
}

#[test]
fn a_resharding_ends_the_move_with_an_error() {
    let Some(mut pair) = any_pair() else { return };
    let nodes = start_cluster(&mut pair);
    let id = String::from_utf8(text(Redis::connect(&nodes[1]).call(&["CLUSTER", "MYID"]))).unwrap();
    let set_slot = |words: &[&str]| {
        assert!(Redis::connect(&nodes[2]).call(&[&["CLUSTER", "SETSLOT", "16000"], words].concat()).is_ok())
    };
    for flags in [&[][..], &["--without-psync"]] {
        let follower = pair.follow(flags);
        set_slot(&["MIGRATING", &id]);
        follower.ends_with(2, "resharding");
        set_slot(&["STABLE"]);
    }
}

/// Valkey waits for the replicas of a shard that has any, at each step.
#[test]
fn a_resharding_does_not_wait_for_the_follower() {
    let Some(mut pair) = any_pair() else { return };
    let nodes = start_cluster(&mut pair);
    let id = String::from_utf8(text(Redis::connect(&nodes[1]).call(&["CLUSTER", "MYID"]))).unwrap();
    let mut follower = pair.follow(&[]);
    follower.signal(Signal::STOP);
    eventually("the slot is open", || {
        Redis::connect(&nodes[0]).call(&["CLUSTER", "SETSLOT", "7", "MIGRATING", &id]).is_ok()
            || !info(&nodes[0], "replication").contains("port=0,")
    });
    assert!(
        info(&nodes[0], "replication").contains("port=0,"),
        "it has waited until the follower was dropped"
    );
    follower.signal(Signal::CONT);
    follower.ends_with(2, "resharding");
}

#[test]
fn a_source_and_a_target_are_reached_over_tls_and_only_with_the_right_certificates() {
    let Some(mut pair) = any_pair() else { return };
    let [own, other] =
        ["tls", "other"].map(|name| TlsFiles::generate(pair.pool.path(name).as_ref(), &[]).unwrap());
    let [authority, certificate, key] =
        [&own.authority, &own.certificate, &own.key].map(|it| it.to_str().unwrap());
    let (plain, secure) = (free_address(), port(&free_address()).to_string());
    let files = ["--tls-ca-cert-file", authority, "--tls-cert-file", certificate, "--tls-key-file", key];
    pair.start_server(
        "secure",
        &plain,
        &[&["--tls-port", &secure, "--tls-auth-clients", "no"], &files[..]].concat(),
    );
    pair.address = plain.clone();
    pair.theirs().pipeline(specimens(300));

    pair.address = format!("localhost:{secure}");
    refuses(&mut pair.follow_command(&["--tls-ca", other.authority.to_str().unwrap()]), "certificate");
    refuses(&mut pair.follow_command(&["--tls-ca", authority, "--tls-name", "elsewhere"]), "certificate");
    refuses(&mut pair.follow_command(&["--tls-ca", key]), "has no certificate");
    refuses(&mut pair.follow_command(&[]), "cannot follow");
    assert_eq!(pair.pool.check()["keys"], 0);
    let follower = pair.follow(&["--tls-ca", authority]);
    Redis::connect(&plain).pipeline(traffic(1, 300));
    follower.stop();
    refuses(&mut ppool(&["promote", &pair.address, "--tls-ca", authority]), "is no mirror's copy");
    pair.address = plain;
    pair.assert_equal();
}

#[test]
fn a_server_without_psync_is_followed_by_its_events_and_through_a_broken_link() {
    for program in peers() {
        let mut pair = Pair::start(&program);
        pair.address = free_address();
        pair.start_server("managed", &pair.address.clone(), &[&EVENTS[..], &NO_PSYNC].concat());
        pair.theirs().pipeline(specimens(300));
        pair.tell("SELECT 3, SET told 3, HSET cart seat 7");
        let mut follower = pair.follow(&[]);
        pair.theirs().pipeline(traffic(1, 500));
        pair.tell("SET told 1, SELECT 12, SET told 12");
        for database in ["0", "12"] {
            let mut ours = in_database(&pair.pool.node("gateway0").addr, database);
            eventually("an event has brought it", || ours.call(&["EXISTS", "told"]) == Reply::Integer(1));
        }

        follower.signal(Signal::STOP);
        pair.tell("CLIENT KILL TYPE pubsub, DEL told, SET untold 1");
        follower.signal(Signal::CONT);
        follower.await_lines("caught up", 2);
        assert_eq!(
            items(pair.pool.redis().call(&["MGET", "told", "untold"])),
            [Reply::Nil, Reply::text("1")]
        );
        // It has no event.
        pair.tell("XACK x2 g 1-0, SWAPDB 3 4");
        follower.stop();
        pair.assert_equal_in(&["0", "3", "4", "12"]);
    }
}

/// Without events, only the comparisons can tell.
#[test]
fn the_comparison_does_not_take_a_deleted_key_for_one_that_has_expired() {
    let Some(pair) = any_pair() else { return };
    pair.theirs().pipeline((0..100).map(|at| words(&format!("SET voucher{at} 1 EX 86400"))));
    let mut follower = pair.follow(&["--without-psync"]);
    pair.tell("DEL voucher7");
    follower.signal(Signal::TERM);
    follower.ends_with(0, "comparing again");
}

#[test]
fn the_comparison_finds_all_that_had_no_event_and_writers_that_go_on() {
    let Some(mut pair) = any_pair() else { return };
    pair.start_with_more_databases();
    pair.tell("MSET same 1 changed 1 gone 1 timed 1");
    let mut follower = pair.follow(&["--without-psync"]);
    let is_over = std::sync::atomic::AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let mut theirs = pair.theirs();
            while !is_over.load(std::sync::atomic::Ordering::Relaxed) {
                theirs.call(&["INCR", "changed"]);
            }
        });
        eventually("it is written", || pair.theirs().call(&["GET", "changed"]) != Reply::text("1"));
        follower.signal(Signal::TERM);
        eventually("it has ended", || follower.process.ended().unwrap().is_some());
        is_over.store(true, std::sync::atomic::Ordering::Relaxed);
    });
    follower.ends_with(2, "still takes writes");

    let follower = pair.follow(&["--without-psync"]);
    pair.tell("SET changed 2, DEL gone, SADD new a b, EXPIRE timed 9000");
    follower.stop();
    pair.assert_equal();
    pair.tell("SELECT 16, SET elsewhere 1");
    refuses(&mut pair.follow_command(&["--without-psync", "--replace"]), "keys in database 16");
}
