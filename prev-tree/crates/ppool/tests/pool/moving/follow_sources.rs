//! `follow` trusts no source with only part of the truth, and does none any harm.

use rustix::process::Signal;

use super::follower::any_pair;
use super::*;
use crate::clocks::{HOUR_S, set_wrong_clock, with_wrong_clock};

#[test]
fn a_node_of_a_cluster_and_a_replica_with_writes_of_its_own_are_refused() {
    let Some(mut pair) = any_pair() else { return };
    let (node, bus) = (free_address(), free_address());
    pair.start_server(
        "node",
        &node,
        &["--cluster-enabled", "yes", "--cluster-port", bus.rsplit(':').next().unwrap()],
    );
    refuses(&mut pair.pool.command(&["follow", &node]), "one node of a cluster");

    let replica = pair.start_replica();
    assert!(Redis::connect(&replica).call(&["CONFIG", "SET", "replica-read-only", "no"]).is_ok());
    refuses(&mut pair.pool.command(&["follow", &replica]), "writes of its own");
}

#[test]
fn a_source_whose_clock_is_behind_is_refused() {
    let Some(mut pair) = any_pair() else { return };
    pair.pool.kill("peer");
    set_wrong_clock(&pair.pool, 0);
    let mut command = with_wrong_clock(&pair.pool, pair.server_command(&pair.address));
    pair.pool.spawn_server("peer", &mut command, &pair.address);
    let mut follower = pair.follow(&[]);
    set_wrong_clock(&pair.pool, -HOUR_S);
    pair.tell("SET hold ann EX 600");
    follower.signal(Signal::TERM);
    follower.ends_with(2, "behind the pool's");
    refuses(&mut pair.follow_command(&[]), "behind the pool's");
}

#[test]
fn a_late_replica_neither_hides_a_renewed_key_nor_ends_the_move() {
    let Some(mut pair) = any_pair() else { return };
    let (replica, primary) = (pair.start_replica(), pair.address.clone());
    pair.address = replica.clone();
    let mut follower = pair.follow(&[]);
    pair.address = primary;
    let mut late = Redis::connect(&replica);

    // With a wrong password, the replica stays away.
    let cut = ["CONFIG SET masterauth wrong", "CLIENT KILL TYPE master"].map(words);

    pair.tell("HSET bag seat 8, PEXPIRE bag 9000000");
    eventually("the pool has the bag", || {
        matches!(pair.pool.redis().call(&["PTTL", "bag"]), Reply::Integer(1..))
    });
    follower.signal(Signal::STOP);
    // It stands for an expiry in the pool.
    pair.pool.run(&["del", "bag"]);
    pair.tell("HSET bag meal fish, PEXPIRE bag 2000");
    pair.settle();
    late.pipeline(cut.clone());
    pair.tell("PERSIST bag, CONFIG RESETSTAT");
    eventually("the replica hides the bag", || late.call(&["EXISTS", "bag"]) == Reply::Integer(0));
    follower.signal(Signal::CONT);
    eventually("it has asked the primary", || info(&pair.address, "commandstats").contains("cmdstat_dump"));
    assert!(late.call(&["CONFIG", "SET", "masterauth", ""]).is_ok());
    pair.tell("SET healed 1");
    eventually("the pool has caught up", || {
        pair.pool.redis().call(&["EXISTS", "healed"]) == Reply::Integer(1)
    });
    pair.assert_equal();

    late.pipeline(cut);
    pair.tell("SET last 1");
    follower.signal(Signal::TERM);
    follower.ends_with(2, "may lack its last writes");
}

#[test]
fn a_failover_chooses_the_real_replica_and_the_move_goes_on() {
    let Some(mut pair) = any_pair() else { return };
    let follower = pair.follow(&[]);
    pair.tell("SET seat ann");
    pair.settle();
    let replica = pair.start_replica();
    eventually("both have the write", || {
        pair.theirs().pipeline(["INCR n", "WAIT 2 1000"].map(words))[1] == Reply::Integer(2)
    });
    pair.tell("FAILOVER");
    eventually("the replica has taken over", || info(&replica, "replication").contains("role:master"));
    pair.address = replica;
    pair.tell("SET seat bob");
    follower.stop();
    pair.assert_equal();
}

#[test]
fn a_wait_at_the_source_does_not_count_the_pool_before_a_real_replica() {
    let Some(mut pair) = any_pair() else { return };
    pair.start_replica();
    let _follower = pair.follow(&[]);
    pair.pool.freeze("replica");
    let mut theirs = pair.theirs();
    theirs.call(&["SET", "seat", "ann"]);
    eventually("the pool has the write", || pair.pool.redis().call(&["GET", "seat"]) == Reply::text("ann"));
    assert_eq!(theirs.call(&["WAIT", "1", "1000"]), Reply::Integer(0));
    pair.pool.thaw("replica");
    eventually("both count", || theirs.call(&["WAIT", "2", "1000"]) == Reply::Integer(2));
}

#[test]
fn a_source_that_shuts_down_is_not_kept_waiting() {
    let Some(pair) = any_pair() else { return };
    let _follower = pair.follow(&[]);
    pair.tell("CONFIG SET shutdown-timeout 9000, SET seat ann");
    signal(pair.pool.pid("peer"), Signal::TERM);
    eventually("it has ended", || !is_running(pair.pool.pid("peer")));
}
