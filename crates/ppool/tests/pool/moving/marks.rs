//! Marks and settings, which the commands must not take for plain keys.

use super::backups::Vault;
use super::follower::any_pair;
use super::mirrors::{Mirror, each, mark_on, tell};
use super::*;

#[test]
fn no_copy_of_a_mirrors_target_lets_the_mirror_in_and_no_import_removes_its_mark() {
    let Vault { pool, spare: standby, directory } = Vault::start(&[]);
    let (target, [own, snapshot]) =
        (standby.node("gateway0").addr, ["own", "dump.rdb"].map(|it| pool.path(it)));
    pool.run(&["export", &pool.path("empty")]);
    tell(&pool, each("SET seat free,SELECT 3,SET ppool-mirror mine"));
    Mirror::start(&pool, &target, &[]).stop();
    standby.run(&["backup", &directory]);
    standby.run(&["export", &own]);
    standby.run(&["export", "--rdb", &snapshot]);
    standby.run(&["import", &pool.path("empty"), "--match", "*", "--delete-others"]);
    succeeds(&mut ppool(&["promote", &target]));
    for copy in [directory, own, snapshot] {
        standby.run(&["import", &copy]);
        assert!(mark_on(&target).is_null(), "{copy}");
    }
    refuses(&mut pool.command(&["mirror", &target]), "has been promoted");
    assert_eq!(in_database(&target, "3").call(&["GET", "ppool-mirror"]), Reply::text("mine"));
}

#[test]
fn follow_leaves_a_mirrors_mark_behind() {
    let Some(pair) = any_pair() else { return };
    pair.tell("SET seat free, SELECT 15, SET ppool-mirror {}");
    for flags in [&[][..], &["--without-psync", "--replace"]] {
        let follower = pair.follow(flags);
        pair.tell("SELECT 15, APPEND ppool-mirror x, SET ppool-mirror:part:0:0 x");
        follower.stop();
        assert_eq!(items(in_database(&pair.pool.node("gateway0").addr, "15").call(&["KEYS", "*"])), []);
        pair.assert_equal();
    }
}

#[test]
fn follow_does_not_undo_an_import() {
    let Some(pair) = any_pair() else { return };
    pair.tell("SET ticket paid, SAVE, DEL ticket");
    let file = pair.pool.path("tickets.rdb");
    std::fs::rename(pair.pool.path("dump.rdb"), &file).unwrap();
    drop(pair.follow(&[]));
    pair.pool.run(&["import", &file]);
    refuses(&mut pair.follow_command(&[]), "a client has written to the pool");
    assert_eq!(pair.pool.run(&["get", "ticket"]).trim_end(), "paid");
}

#[test]
fn an_import_replaces_only_the_libraries_that_it_has() {
    let Vault { pool, spare, .. } = Vault::start(&[]);
    let load = |pool: &Pool, library: &str, function: &str, result: u32| {
        let code = format!(
            "#!lua name={library}\nredis.register_function('{function}', function() return {result} end)"
        );
        let command = [words("FUNCTION LOAD REPLACE"), vec![code.into()]].concat();
        assert_eq!(patiently(&mut pool.redis(), [command]), [Reply::text(library)]);
    };
    let call =
        |function: &str| patiently(&mut spare.redis(), [words(&format!("FCALL {function} 0"))]).remove(0);
    let file = pool.path("export");
    load(&pool, "seats", "hold", 1);
    tell(&pool, each("SET seat free"));
    pool.run(&["export", &file]);

    load(&spare, "seats", "hold", 2);
    load(&spare, "carts", "add", 3);
    spare.run(&["import", &file]);
    assert_eq!([call("hold"), call("add")], [1, 3].map(Reply::Integer));

    load(&spare, "seats", "release", 4);
    load(&spare, "carts", "hold", 5);
    tell(&spare, each("DEL seat"));
    refuses(&mut spare.command(&["import", &file]), "Function hold already exists");
    assert_eq!([call("release"), call("hold")], [4, 5].map(Reply::Integer));
    assert_eq!(spare.run(&["get", "seat"]).trim_end(), "free");
}

#[test]
fn no_export_and_no_backup_has_parked_replies() {
    const REPLY: &str = "what one client has not read yet";
    let vault = Vault::start(&[]);
    tell(&vault.pool, each("SET seat free"));
    let parcel = client::Database::parcel([1, 2]);
    crate::salvage::with_server(&vault.pool, async |server| server.put(parcel, REPLY).await.unwrap());
    let export = vault.pool.path("export");
    vault.pool.run(&["export", &export]);
    vault.back_up();
    for file in vault.files().into_iter().chain([export]) {
        let text = String::from_utf8_lossy(&std::fs::read(&file).unwrap()).into_owned();
        assert!(text.contains("seat") && !text.contains(REPLY), "{file}");
    }
    vault.assert_latest_is_equal();
}
