//! Menders that take over from one another, and catalogs that cannot be believed.

use std::fs;
use std::process::Command;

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

/// Starts an etcd without TLS, and ends the pool's own mender. Returns etcd's URL.
fn move_to_etcd(pool: &mut Pool, etcd_flags: &[&str]) -> String {
    let clients = free_address();
    let url = format!("http://{clients}");
    let mut etcd = etcd_command(&pool.path("etcd"), &url);
    pool.spawn_server("etcd", etcd.args(etcd_flags), &clients);
    pool.kill("mender0");
    eventually("etcd serves", || etcdctl(&url, &["get", "any"]));
    url
}

fn etcdctl(url: &str, words: &[&str]) -> bool {
    Command::new("etcdctl").args(["--endpoints", url]).args(words).output().unwrap().status.success()
}

fn start_mender(pool: &mut Pool, name: &str, url: &str, flags: &[&str]) {
    pool.spawn(name, pool.command(&["mender", "--etcd", url]).args(flags));
}

fn restart_boxes(pool: &mut Pool) {
    let boxes = ["box0", "box1", "box2"];
    boxes.into_iter().for_each(|name| pool.kill(name));
    boxes.into_iter().for_each(|name| pool.revive(name));
}

#[track_caller]
fn assert_cause_is_named(pool: &Pool, mender: &str, cause: &str) {
    let log = || fs::read_to_string(pool.path(&format!("{mender}.log"))).unwrap();
    eventually("the log names the cause", || log().contains(cause));
    let mut said = String::new();
    eventually("status names the cause", || {
        let output = pool.command(&["status"]).output().unwrap();
        said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        said.contains(cause)
    });
    assert!(!said.contains("--accept-loss"), "{said}");
}

#[test]
fn a_mender_logs_in_to_etcd_again_when_its_token_has_expired_and_says_so_if_it_cannot() {
    const PASSWORD: &str = "the word for etcd";
    if !has_etcd() {
        return;
    }
    let mut pool = Pool::start(&[]);
    let url = move_to_etcd(&mut pool, &["--auth-token-ttl", "1", "--bcrypt-cost", "4"]);
    assert!(etcdctl(&url, &["user", "add", &format!("pool:{PASSWORD}")]));
    let setup = "role add pool, user grant-role pool pool, user add root:root, user grant-role root root, auth enable";
    setup.split(", ").for_each(|line| assert!(etcdctl(&url, &Vec::from_iter(line.split(' '))), "{line}"));
    restart_boxes(&mut pool);

    let file = pool.path("password");
    let login = ["--etcd-user", "pool", "--etcd-password-file", &file];
    fs::write(&file, "wrong").unwrap();
    for (name, flags) in [("nameless", &[][..]), ("mistaken", &login)] {
        start_mender(&mut pool, name, &url, flags);
        assert_cause_is_named(&pool, name, "the right password");
        pool.kill(name);
    }
    fs::write(&file, format!("{PASSWORD}\n")).unwrap();
    start_mender(&mut pool, "known", &url, &login);
    assert_cause_is_named(&pool, "known", "denies its user permission");
    let grant = "--user root:root role grant-permission pool --prefix readwrite ppool/";
    eventually("it is granted", || etcdctl(&url, &Vec::from_iter(grant.split(' '))));
    pool.wait_until_healthy();

    // A token expires only while it is not used.
    pool.freeze("known");
    std::thread::sleep(std::time::Duration::from_secs(4));
    pool.thaw("known");
    assert_mends(&mut pool, "box0", 0);
    eventually("status says no more of it", || pool.status()["catalog_failure"].is_null());
    assert!(!fs::read_to_string(pool.path("known.log")).unwrap().contains(PASSWORD));
}

#[test]
fn a_full_etcd_is_named_as_the_cause_of_a_closed_pool_and_no_loss_is_advised() {
    if !has_etcd() {
        return;
    }
    let mut pool = Pool::start(&[]);
    let url = move_to_etcd(&mut pool, &["--quota-backend-bytes", "1000000"]);
    let ballast = "x".repeat(100_000);
    eventually("etcd is full", || !etcdctl(&url, &["put", "ballast", &ballast]));
    restart_boxes(&mut pool);
    start_mender(&mut pool, "mender", &url, &[]);
    assert_cause_is_named(&pool, "mender", "etcd is out of space");
}

#[test]
fn a_certificate_for_etcd_with_another_key_is_refused_by_name() {
    let pool = Pool::unstarted(scratch());
    pool.run(&["init", "--write-only", &free_address(), &free_address(), &free_address()]);
    let [own, other] =
        ["own", "other"].map(|name| fabric::TlsFiles::generate(pool.path(name).as_ref(), &[]).unwrap());
    let mut mender = pool.command(&["mender", "--etcd", &free_address()]);
    mender.arg("--etcd-ca").arg(own.authority).arg("--etcd-cert").arg(own.certificate);
    refuses(mender.arg("--etcd-key").arg(other.key), "other/key.pem for TLS to etcd");
}

#[test]
fn the_fullest_log_holds_nothing_that_is_sent_to_etcd() {
    if !has_etcd() {
        return;
    }
    let mut pool = Pool::start(&["--box-size", "16M", "--gateways", "0"]);
    let (url, metrics) = (move_to_etcd(&mut pool, &[]), free_address());
    pool.spawn(
        "loud",
        pool.command(&["mender", "--etcd", &url, "--metrics", &metrics]).env("PPOOL_LOG", "trace"),
    );
    eventually("it leads", || metric(&metrics, "ppool_mender_leading") == Some(1.0));
    let log = fs::read_to_string(pool.path("loud.log")).unwrap();
    assert!(log.contains("DEBUG"), "the level was not taken");
    assert_eq!(log.lines().find(|line| line.contains("TRACE ureq")), None);
}

#[test]
fn a_standby_leads_on_a_new_etcd_though_all_boxes_of_its_file_were_replaced() {
    if !has_etcd() {
        return;
    }
    let mut pool = Pool::start(&["--keys", "1024"]);
    // Its etcd starts later, so it stands by, and never hears of the boxes there.
    let (clients, metrics) = (free_address(), free_address());
    let url = format!("http://{clients}");
    start_mender(&mut pool, "standby", &url, &["--metrics", &metrics]);
    eventually("it has found the pool", || metric(&metrics, "ppool_scrub_passes_total") > Some(0.0));
    for old in ["box0", "box1", "box2"] {
        let new = free_address();
        pool.spawn_box(&format!("new-{old}"), &new);
        pool.run(&["replace-box", &pool.node(old).addr, &new]);
        pool.kill(old);
    }
    pool.kill("mender0");
    assert_cause_is_named(&pool, "standby", "catalog");
    pool.spawn_server("etcd", &mut etcd_command(&pool.path("etcd"), &url), &clients);
    eventually("it leads", || metric(&metrics, "ppool_mender_leading") == Some(1.0));
}
