//! Menders that take over from one another, and catalogs that cannot be believed.

use std::fs;

use crate::common::*;

/// Only a working mender can bring this about.
#[track_caller]
fn assert_mends(pool: &mut Pool, name: &str, round: u32) {
    pool.kill(name);
    pool.redis().write(0..300, round, 200);
    pool.revive(name);
    pool.wait_until_healthy();
    pool.redis().verify(0..300, round, 200);
}

#[test]
fn an_old_empty_or_damaged_catalog_is_recovered_from_the_boxes() {
    let mut pool = Pool::start(&[]);
    let catalog = pool.path("catalog.redb");
    pool.kill("mender0");
    let old = fs::read(&catalog).unwrap();
    pool.revive("mender0");
    assert_mends(&mut pool, "box0", 0);
    for (round, contents) in (1..).zip([old, Vec::new(), vec![7; 10_000]]) {
        pool.kill("mender0");
        fs::write(&catalog, contents).unwrap();
        pool.revive("mender0");
        assert_mends(&mut pool, &format!("box{}", round % 3), round);
    }
    pool.assert_sound();
}

/// Starts an etcd that demands client certificates, and returns the flags with which a mender uses it.
fn start_etcd(pool: &mut Pool) -> Vec<String> {
    let clients = free_address();
    let tls = fabric::TlsFiles::generate(pool.path("etcd-tls").as_ref(), &[]).unwrap();
    let [authority, certificate, key] =
        [tls.authority, tls.certificate, tls.key].map(|path| path.display().to_string());
    let url = format!("https://{clients}");
    let mut etcd = etcd_command(&pool.path("etcd"), &url);
    etcd.args(["--cert-file", &certificate, "--key-file", &key, "--trusted-ca-file", &authority]);
    pool.spawn_server("etcd", etcd.arg("--client-cert-auth"), &clients);
    // The first endpoint is dead, so that a mender has to move on to the next.
    let urls = format!("https://{},{url}", free_address());
    ["--etcd", &urls, "--etcd-ca", &authority, "--etcd-cert", &certificate, "--etcd-key", &key]
        .map(String::from)
        .into()
}

#[test]
fn standby_menders_on_etcd_take_over_from_a_killed_and_a_frozen_leader() {
    if !has_etcd() {
        return;
    }
    let mut pool = Pool::start(&[]);
    pool.kill("mender0");
    let flags = start_etcd(&mut pool);
    // Each is named after the address of its metrics.
    let mut menders = vec![free_address(), free_address(), free_address()];
    for mender in &menders {
        pool.spawn(mender, pool.command(&["mender", "--metrics", mender]).args(&flags));
    }
    let take_leader = |menders: &mut Vec<String>| {
        let mut leading = Vec::new();
        eventually("exactly one mender leads", || {
            leading = menders.clone();
            leading.retain(|mender| metric(mender, "ppool_mender_leading") == Some(1.0));
            leading.len() == 1
        });
        menders.retain(|mender| *mender != leading[0]);
        leading.remove(0)
    };

    pool.kill(&take_leader(&mut menders));
    assert_mends(&mut pool, "box0", 0);

    let sleeper = take_leader(&mut menders);
    pool.freeze(&sleeper);
    assert_mends(&mut pool, "box1", 1);
    let load = Load::start(&pool);
    pool.thaw(&sleeper);
    eventually("the sleeper stands by", || metric(&sleeper, "ppool_mender_leading") == Some(0.0));
    load.finish();
    assert_mends(&mut pool, "box2", 2);

    pool.kill(&take_leader(&mut menders));
    assert_mends(&mut pool, "box0", 3);
    pool.assert_sound();
}
