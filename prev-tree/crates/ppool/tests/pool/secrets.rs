//! A pool's secret and certificate never cost it an outage.

use std::fs;

use testkit::{Load, Pool, Wire, free_address, ppool, refuses, reserve_address, succeeds};

#[test]
fn a_box_that_the_certificate_does_not_name_is_added_to_a_pool_with_tls() {
    let mut pool = Pool::start(&["--tls"]);
    let load = Load::start(&pool);
    let address = reserve_address([127, 0, 0, 9].into()).unwrap();
    pool.spawn_box("new", &address);
    pool.run(&["add-box", &address]);
    assert_eq!(pool.status()["boxes"].as_array().unwrap().len(), 4);
    load.finish();
}

#[test]
fn the_secret_is_changed_one_node_at_a_time_with_no_failed_call() {
    let mut pool = Pool::start(&["--tls"]);
    let former = pool.path("former.toml");
    fs::copy(pool.path("pool.toml"), &former).unwrap();
    let get_with_former = || ppool(&["get", "rounds", "--pool", &former]);
    refuses(&mut pool.command(&["change-secret", "--finish"]), "no change has begun");

    for step in [&["change-secret"][..], &["change-secret", "--finish"]] {
        let load = Load::start(&pool);
        succeeds(&mut get_with_former());
        pool.run(step);
        // Servers that know the new secret meet boxes that do not, and the other way round.
        for name in ["mender0", "box0", "box1", "meta0", "box2", "witness0"] {
            pool.kill(name);
            pool.revive(name);
            pool.wait_until_healthy();
        }
        load.finish();
        // Its clients would move to another gateway meanwhile.
        pool.kill("gateway0");
        pool.revive("gateway0");
        testkit::eventually("the gateway serves", || pool.redis().call(&["SET", "rounds", "0"]).is_ok());
    }
    refuses(&mut get_with_former(), "another secret");
}

#[test]
fn a_byte_order_mark_is_no_part_of_a_password() {
    let mut pool = Pool::start(&["--box-size", "16M", "--gateways", "0"]);
    let (file, address) = (pool.path("password"), free_address());
    let words = ["gateway", "--threads", "1", "--listen", &address, "--password-file", &file];
    fs::write(&file, "\u{feff}word\r\n").unwrap();
    pool.spawn_server("gateway", &mut pool.command(&words), &address);
    Wire::connect(&address).expect("AUTH word => +OK");
    pool.kill("gateway");
    fs::write(&file, "\u{feff}\r\n").unwrap();
    refuses(&mut pool.command(&words), "the password is empty");
}

#[test]
fn no_node_can_dump_its_memory() {
    let pool = Pool::start(&["--box-size", "16M"]);
    for node in pool.nodes() {
        let limits = fs::read_to_string(format!("/proc/{}/limits", node.pid)).unwrap();
        let core = limits.lines().find_map(|line| line.strip_prefix("Max core file size")).unwrap();
        assert_eq!(Vec::from_iter(core.split_whitespace()), ["0", "0", "bytes"], "{}", node.name);
    }
}
