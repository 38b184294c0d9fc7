//! A collection of which the pool has lost a part, as after a salvage. Each command names it, copies the other keys, and fails.

use std::fs;

use client::HashSlot;
use client::internal::Collection;
use rustix::process::Signal;
use tree::Node;

use super::backups::Vault;
use super::follower::any_pair;
use super::mirrors::{Mirror, each, tell};
use super::*;
use crate::salvage::with_server;

const NAMED: &str = "lost parts of \"log\"";

fn fill(pool: &Pool) {
    tell(pool, (0..20).map(|_| [words("RPUSH log"), vec![vec![b'x'; 500]; 40]].concat()));
    tell(pool, (0..20).map(|_| [words("RPUSH sound"), vec![vec![b'y'; 500]; 40]].concat()));
    pool.redis().write(0..100, 0, 10);
}

/// Deletes the node that has the list's first entries, which no job rewrites once there are others behind it.
fn lose_a_node(pool: &Pool) {
    let lose = async |server: &client::Server| {
        let root = server.get("log").await.ok()??.value;
        let tree = Collection::decode(&root).unwrap().root().clone();
        let (mut first, mut others) = (tree.top().filter(|_| tree.listing().is_none())?, 0);
        // Its site comes behind two flags and a count, and ends with its hash slot.
        let (site, slot) = (&root[10..28], HashSlot(u16::from_be_bytes([root[26], root[27]])));
        let key_of =
            |id: tree::NodeId| server.node().geometry.hidden_key(slot, &[site, &id.to_bytes()].concat());
        loop {
            let node = Node::decode(&server.get(key_of(first)).await.ok()??.value).unwrap();
            let Some((child, _)) = node.links().next() else { break };
            (first, others) = (child, others + node.links().count() - 1);
        }
        (others > 2).then_some(())?;
        server.delete(key_of(first)).await.ok()
    };
    eventually("a node is lost", || with_server(pool, lose).is_some());
}

#[track_caller]
fn assert_has_the_others(redis: &mut Redis, round: u32) {
    redis.verify(0..100, round, 10);
    assert_eq!(redis.call(&["LLEN", "sound"]), Reply::Integer(800));
}

fn whole_log(redis: &mut Redis) -> usize {
    items(patiently(redis, [words("LRANGE log 0 -1")]).remove(0)).len()
}

#[test]
fn a_backup_restores_the_other_keys_and_no_prune_takes_the_last_whole_one() {
    let vault = Vault::start(&[]);
    let directory = &vault.directory[..];
    vault.back_up();
    fill(&vault.pool);
    let whole = vault.back_up();
    lose_a_node(&vault.pool);
    vault.pool.redis().write(0..100, 1, 10);
    refuses(&mut vault.pool.command(&["backup", directory]), NAMED);
    // This one learns of the loss from the files.
    refuses(&mut vault.pool.command(&["backup", directory]), NAMED);
    let verified = finish(&mut ppool(&["backups", directory, "--verify"]));
    let flawed = String::from_utf8(verified.stdout).unwrap().matches("LOST: parts of \"log\"").count();
    assert_eq!((verified.status.code(), flawed), (Some(1), 2));

    let prune = || ppool(&["prune", directory, "--before", &vault.times().pop().unwrap()]);
    refuses(&mut prune(), NAMED);
    assert_eq!((vault.times().len(), &vault.times()[0]), (3, &whole));

    let mut spare = vault.spare.redis();
    patiently(&mut spare, [words("SET log own")]);
    refuses(&mut vault.spare.command(&["import", directory, "--match", "*", "--delete-others"]), NAMED);
    assert_has_the_others(&mut spare, 1);
    assert_eq!(spare.call(&["GET", "log"]), Reply::text("own"));

    vault.pool.run(&["import", directory, "--at", &whole, "--match", "log"]);
    assert_eq!(whole_log(&mut vault.pool.redis()), 800);
    vault.back_up();
    succeeds(&mut prune());
    succeeds(&mut ppool(&["backups", directory, "--verify"]));
    vault.assert_latest_is_equal();
}

#[test]
fn no_prune_takes_the_last_whole_backup_of_a_collection_that_has_been_renamed() {
    let vault = Vault::start(&[]);
    let directory = &vault.directory[..];
    vault.back_up();
    fill(&vault.pool);
    let whole = vault.back_up();
    lose_a_node(&vault.pool);
    refuses(&mut vault.pool.command(&["backup", directory]), NAMED);
    tell(&vault.pool, each("RENAME log {log}old"));
    let renamed = "lost parts of \"{log}old\"";
    refuses(&mut vault.pool.command(&["backup", directory]), renamed);
    refuses(&mut ppool(&["prune", directory, "--before", &vault.times().pop().unwrap()]), renamed);
    assert_eq!((vault.times().len(), &vault.times()[0]), (3, &whole));
    vault.pool.run(&["import", directory, "--at", &whole, "--match", "log"]);
    assert_eq!(whole_log(&mut vault.pool.redis()), 800);
}

#[test]
fn a_running_backup_goes_on_beside_a_loss_that_no_point_can_undo_and_its_stop_fails() {
    let vault = Vault::start(&[]);
    fill(&vault.pool);
    lose_a_node(&vault.pool);
    let mut backup = vault.keep_backing_up(&["--keep", "1s"]);
    vault.await_next();
    let last = vault.files().pop().unwrap();
    eventually("it is pruned", || vault.files().first().is_some_and(|it| *it > last));
    backup.signal(Signal::TERM).unwrap();
    assert_eq!(backup.0.wait().unwrap().code(), Some(2));
    assert!(fs::read_to_string(vault.pool.path("backup.log")).unwrap().contains(NAMED));
}

#[test]
fn an_export_has_the_other_keys() {
    let vault = Vault::start(&[]);
    fill(&vault.pool);
    lose_a_node(&vault.pool);
    for (name, flags) in [("own", &[][..]), ("dump.rdb", &["--rdb"])] {
        let (file, mut spare) = (vault.pool.path(name), vault.spare.redis());
        refuses(vault.pool.command(&["export", &file]).args(flags), NAMED);
        assert!(patiently(&mut spare, [words("FLUSHALL")])[0].is_ok());
        assert!(vault.spare.run(&["import", &file]).contains("imported 101 keys"));
        assert_has_the_others(&mut spare, 0);
    }
}

#[test]
fn a_mirror_copies_the_other_keys_and_leaves_the_targets_value_alone() {
    let Some(pair) = any_pair() else { return };
    fill(&pair.pool);
    Mirror::start(&pair.pool, &pair.address, &[]).stop();
    lose_a_node(&pair.pool);
    let mut mirror = Mirror::start(&pair.pool, &pair.address, &[]);
    pair.pool.redis().write(0..100, 1, 10);
    mirror.process.signal(Signal::TERM).unwrap();
    mirror.ends_with(2, NAMED);
    assert_has_the_others(&mut pair.theirs(), 1);
    assert_eq!(whole_log(&mut pair.theirs()), 800);
    refuses(&mut ppool(&["promote", &pair.address]), "lacks the last value of \"log\"");

    let mirror = Mirror::start(&pair.pool, &pair.address, &[]);
    tell(&pair.pool, each("SET log anew"));
    mirror.stop();
    succeeds(&mut ppool(&["promote", &pair.address]));
    pair.assert_equal();
}
