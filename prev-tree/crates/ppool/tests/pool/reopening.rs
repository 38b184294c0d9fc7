//! `up` on a pool whose directory is not as it left it.

use std::fs;
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::{FileExt, symlink};

use fabric::PoolFile;
use testkit::{Pool, eventually, is_running, refuses};

fn stopped_pool(flags: &[&str]) -> Pool {
    let mut pool = Pool::start(&[&["--box-size", "16M"], flags].concat());
    pool.redis().write(0..50, 0, 100);
    pool.kill_everything();
    pool
}

fn region(pool: &Pool, name: &str) -> fs::File {
    fs::File::options().write(true).open(pool.path(name)).unwrap()
}

fn wipe_header(pool: &Pool, name: &str) {
    region(pool, name).write_all_at(&[0; 4096], 0).unwrap();
}

#[test]
fn up_reopens_a_pool_whose_witness_has_a_damaged_file() {
    let mut pool = stopped_pool(&[]);
    region(&pool, "witness0.region").set_len(8192).unwrap();
    pool.open(&["--no-restart"]);
    pool.redis().verify(0..50, 0, 100);
}

#[test]
fn up_does_without_a_damaged_box_and_leaves_its_file_alone() {
    let mut pool = stopped_pool(&[]);
    wipe_header(&pool, "box0.region");
    let damaged = fs::read(pool.path("box0.region")).unwrap();
    pool.open(&[]);
    pool.redis().verify(0..50, 0, 100);
    let log = fs::read_to_string(pool.path("up.log")).unwrap();
    assert!(log.contains("box0.region is not a region file, or is damaged"), "{log}");

    fs::rename(pool.path("box0.region"), pool.path("kept")).unwrap();
    pool.wait_until_healthy();
    assert!(fs::read(pool.path("kept")).unwrap() == damaged, "the damaged file has been changed");
}

#[test]
fn up_names_the_damaged_files_of_a_pool_that_lacks_its_copies() {
    let pool = stopped_pool(&[]);
    let names = ["box0.region", "box2.region"];
    names.iter().for_each(|name| wipe_header(&pool, name));
    let contents = || names.map(|name| fs::read(pool.path(name)).unwrap());
    let damaged = contents();
    for name in names {
        refuses(&mut pool.up_command(&[]), &format!("{name} is not a region file"));
    }
    assert!(contents() == damaged, "a damaged file has been changed");
}

#[test]
fn up_reopens_a_pool_though_its_own_files_find_no_room() {
    let mut pool = stopped_pool(&[]);
    let partial = [".up.json.new", ".nodes.json.new"].map(|name| pool.path(name));
    partial.iter().for_each(|path| symlink("/dev/full", path).unwrap());
    pool.open(&[]);
    pool.redis().verify(0..50, 0, 100);
    partial.iter().for_each(|path| fs::remove_file(path).unwrap());
    eventually("the list of nodes is current", || pool.nodes().iter().all(|node| is_running(node.pid)));
}

#[test]
fn up_starts_the_members_that_its_pool_file_lacks() {
    let mut pool = stopped_pool(&[]);
    let path = pool.path("pool.toml");
    let mut file = PoolFile::load(path.as_ref()).unwrap();
    file.boxes.truncate(1);
    file.witnesses.clear();
    file.save(path.as_ref()).unwrap();
    pool.open(&["--wait", "80"]);
    pool.wait_until_healthy();
    pool.redis().verify(0..50, 0, 100);
    assert!(["box1", "box2", "witness0"].into_iter().all(|name| is_running(pool.pid(name))));
}

#[test]
fn a_drained_box_is_off_once_the_pool_is_ready() {
    let mut pool = Pool::start(&["--box-size", "16M", "--boxes", "4", "--keys", "1024"]);
    let drained = pool.node("box3").addr;
    pool.run(&["drain-box", &drained]);
    pool.kill_everything();
    pool.open(&[]);
    assert!(pool.nodes().iter().all(|node| node.name != "box3"));
    assert!(TcpStream::connect(&drained).is_err());
}

#[test]
fn up_does_without_a_box_whose_port_another_program_has_until_it_is_free() {
    let mut pool = stopped_pool(&[]);
    let [first, second] = ["box0", "box1"].map(|name| take_port(&pool, name));
    refuses(&mut pool.up_command(&[]), "box1 cannot listen");
    drop(second);
    pool.open(&[]);
    pool.redis().verify(0..50, 0, 100);
    drop(first);
    pool.wait_until_healthy();
}

#[test]
fn up_gets_ready_though_a_port_is_freed_just_after_it_was_found_taken() {
    let mut pool = stopped_pool(&[]);
    let listener = take_port(&pool, "box0");
    std::thread::spawn(move || {
        let _connection = listener.accept();
        drop(listener);
    });
    pool.open(&["--wait", "60"]);
    pool.redis().verify(0..50, 0, 100);
}

fn take_port(pool: &Pool, name: &str) -> TcpListener {
    let mut listener = None;
    eventually("the port is free", || {
        listener = TcpListener::bind(pool.node(name).addr).ok();
        listener.is_some()
    });
    listener.unwrap()
}
