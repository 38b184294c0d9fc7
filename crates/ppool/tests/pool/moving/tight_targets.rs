//! A mirror's target that is short of memory, or cannot take a key just as the pool has it.

use super::follower::any_pair;
use super::mirrors::{Mirror, each, mark_on, tell};
use super::*;

fn figure(address: &str, name: &str) -> u64 {
    let all = info(address, "all");
    all.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':')).unwrap().parse().unwrap()
}

/// Makes the peer drop its keys that have deadlines, and gives it room again.
fn evict(pair: &Pair) {
    let before = figure(&pair.address, "evicted_keys");
    pair.tell("CONFIG SET maxmemory-policy volatile-lru, CONFIG SET maxmemory 1");
    eventually("it has evicted a key", || figure(&pair.address, "evicted_keys") > before);
    pair.tell("CONFIG SET maxmemory 1gb");
}

#[test]
fn a_target_that_has_evicted_keys_has_no_instant_until_the_next_full_copy() {
    let Some(pair) = any_pair() else { return };
    let promote = || ppool(&["promote", &pair.address]);
    tell(&pair.pool, each("SET seat sold,SET hold ann EX 9000"));
    let mirror = Mirror::start(&pair.pool, &pair.address, &[]);
    evict(&pair);
    mirror.ends_with(2, "has evicted keys");
    assert!(mark_on(&pair.address)["instant"].is_null());
    refuses(&mut promote(), "evicted keys");

    Mirror::start(&pair.pool, &pair.address, &[]).stop();
    evict(&pair);
    refuses(&mut promote(), "evicted keys");

    Mirror::start(&pair.pool, &pair.address, &[]).stop();
    assert!(succeeds(&mut promote()).contains("the pool as it was at"));
    pair.assert_equal();
}

#[test]
fn neither_a_restart_nor_a_reset_of_the_counters_hides_an_eviction() {
    let Some(mut pair) = any_pair() else { return };
    tell(&pair.pool, each("SET seat sold,SET hold ann EX 9000"));
    for is_restarted in [false, true] {
        pair.tell("CONFIG SET maxmemory-policy volatile-lru, CONFIG SET maxmemory 1gb");
        Mirror::start(&pair.pool, &pair.address, &[]).stop();
        evict(&pair);
        if is_restarted {
            // It comes back without a limit.
            pair.tell("SAVE");
            pair.pool.kill("peer");
            pair.start_peer();
        } else {
            pair.tell("CONFIG RESETSTAT");
        }
        refuses(&mut ppool(&["promote", &pair.address]), "has evicted keys, or may have");
        assert!(mark_on(&pair.address)["instant"].is_null());
    }
}

/// docs/known-issues.md. It may evict only after the last difference, and comes back without a limit.
#[test]
#[should_panic(expected = "a target that lacks a key is promoted")]
fn a_restart_hides_no_eviction_by_a_policy_that_no_mirror_has_seen() {
    let mut pair =
        any_pair().expect("no server is installed to show that a target that lacks a key is promoted");
    tell(&pair.pool, each("SET seat sold,SET hold ann EX 9000"));
    Mirror::start(&pair.pool, &pair.address, &[]).stop();
    evict(&pair);
    pair.tell("SAVE");
    pair.pool.kill("peer");
    pair.start_peer();
    let is_promoted = finish(&mut ppool(&["promote", &pair.address])).status.success();
    assert!(!is_promoted, "a target that lacks a key is promoted");
}

#[test]
fn a_target_that_has_evicted_keys_and_is_still_full_is_refused_without_a_wait() {
    let Some(pair) = any_pair() else { return };
    tell(&pair.pool, each("SET hold ann EX 9000"));
    Mirror::start(&pair.pool, &pair.address, &[]).stop();
    evict(&pair);
    pair.tell("CONFIG SET maxmemory 1");
    refuses(&mut ppool(&["promote", &pair.address]), "has evicted keys");
}

#[test]
fn a_first_copy_that_does_not_fit_as_one_transaction_goes_in_parts() {
    let Some(pair) = any_pair() else { return };
    pair.pool.redis().write(0..2000, 0, 4000);
    Mirror::start(&pair.pool, &pair.address, &[]).stop();
    // Less than the 8 MB of the keys, and far more than a part.
    pair.tell(&format!("CONFIG SET maxmemory {}", figure(&pair.address, "used_memory") + (3 << 20)));
    pair.pool.redis().write(0..10, 1, 4000);
    Mirror::start(&pair.pool, &pair.address, &[]).stop();
    pair.assert_equal();
}

#[test]
fn a_deadline_that_no_gateway_takes_comes_as_the_latest_that_it_does() {
    let Some(pair) = any_pair() else { return };
    pair.tell("SET licence 1 EXAT 253402300799, RPUSH list a, EXPIREAT list 253402300799, SAVE");
    pair.pool.run(&["import", &pair.pool.path("dump.rdb")]);
    let standby = start_patient(&[]);
    Mirror::start(&pair.pool, &standby.node("gateway0").addr, &[]).stop();
    assert_same(contents(&mut standby.redis()), contents(&mut pair.theirs()));
    assert_eq!(standby.redis().call(&["PEXPIRETIME", "licence"]), Reply::Integer((1 << 47) - 1));
}

#[test]
fn a_stream_whose_last_id_is_below_a_pending_one_is_copied() {
    for program in peers() {
        let pair = Pair::start(&program);
        let set_back = "XADD x 900-0 f v,XGROUP CREATE x g 0,XREADGROUP GROUP g ada STREAMS x >,XTRIM x MAXLEN 0,\
                        XSETID x 1-0,XGROUP SETID x g 0,XADD x 2-0 f v,XREADGROUP GROUP g bob STREAMS x >";
        tell(&pair.pool, each(set_back));
        Mirror::start(&pair.pool, &pair.address, &[]).stop();
        let ask = |mut redis| patiently(&mut redis, each("XPENDING x g,XRANGE x - +"));
        assert_eq!(ask(pair.theirs()), ask(pair.pool.redis()));
    }
}

#[test]
fn a_command_that_the_target_refuses_is_named_with_its_key() {
    let Some(pair) = any_pair() else { return };
    pair.tell("ACL SETUSER default -rpush");
    tell(&pair.pool, each("SET seat free,RPUSH queue ann"));
    Mirror::begin(&pair.pool, &pair.address, &[]).ends_with(2, "(for RPUSH queue)");
}

#[test]
fn the_first_keys_of_a_tag_reach_a_second_pool_once_they_have_grown() {
    let (pool, standby) = (start_patient(&["--box-size", "256M"]), start_patient(&["--box-size", "256M"]));
    let target = standby.node("gateway0").addr;
    for bit in [7, 7_200_000] {
        (0..24).for_each(|day| tell(&pool, each(&format!("DEL {{visits}}{day}"))));
        (0..24).for_each(|day| tell(&pool, each(&format!("SETBIT {{visits}}{day} {bit} 1"))));
        Mirror::start(&pool, &target, &[]).stop();
    }
    assert_same(contents(&mut standby.redis()), contents(&mut pool.redis()));
}
