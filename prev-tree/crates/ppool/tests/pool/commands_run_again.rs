//! `add-box` and `drain-box` go by the map, whatever an earlier command or an old pool file says.

use std::fs;

use testkit::{Pool, free_address, refuses};

#[test]
fn a_box_is_not_said_to_be_added_with_another_rack_or_role_than_it_has() {
    let pool = Pool::start(&["--box-size", "16M", "--gateways", "0"]);
    let (member, witness) = (pool.node("box0").addr, pool.node("witness0").addr);
    refuses(&mut pool.command(&["add-box", &format!("{member}@other")]), &format!("{member}@rack0"));
    refuses(&mut pool.command(&["add-box", "--witness", &format!("{witness}@other")]), "@witness0");
    refuses(&mut pool.command(&["add-box", "--witness", &format!("{member}@rack0")]), "a box with replicas");
    refuses(&mut pool.command(&["add-box", &format!("{witness}@witness0")]), "a witness-only box");
    assert!(pool.run(&["add-box", &format!("{member}@rack0")]).contains("has its share"));
}

#[test]
fn a_box_that_is_leaving_is_said_neither_to_have_left_nor_to_be_added() {
    let pool =
        Pool::start(&["--boxes", "4", "--box-size", "16M", "--gateways", "0", "--rebuild-after", "3600"]);
    let (leaving, file) = (pool.node("box3").addr, pool.path("pool.toml"));
    // This copy is from a time when that address was a witness-only box's.
    fs::write(&file, fs::read_to_string(&file).unwrap().replace(&pool.node("witness0").addr, &leaving))
        .unwrap();
    // So the drain cannot end.
    pool.kill("box0");
    refuses(
        &mut pool.command(&["drain-box", &leaving, "--wait", "2"]),
        "moves wait for boxes that do not serve",
    );
    refuses(
        &mut pool.command(&["add-box", &format!("{leaving}@rack3"), "--wait", "2"]),
        "is leaving the pool",
    );
}

#[test]
fn a_pool_file_that_lacks_a_box_has_it_before_it_is_said_to_be_updated() {
    let mut pool = Pool::start(&["--box-size", "16M", "--gateways", "0"]);
    let (member, new, file) = (pool.node("box2").addr, free_address(), pool.path("pool.toml"));
    pool.spawn_box("new", &new);
    fs::write(&file, fs::read_to_string(&file).unwrap().replace(&member, &free_address())).unwrap();
    pool.run(&["add-box", "--witness", &new]);
    let listed = fabric::PoolFile::load(file.as_ref()).unwrap().addresses();
    assert_eq!(listed, ["box0", "box1", "box2"].map(|name| pool.node(name).addr));
}
