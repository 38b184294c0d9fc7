//! What scripts and service managers rely on.

use std::fs;
use std::os::unix::fs::FileExt;

use testkit::{Pool, Reply, eventually, is_running, refuses, scratch};

fn three_empty_boxes() -> Pool {
    let mut pool = Pool::unstarted(scratch());
    let boxes = [(); 3].map(|()| testkit::free_address());
    pool.run(&["init", "--write-only", &boxes[0], &boxes[1], &boxes[2]]);
    for (index, address) in boxes.iter().enumerate() {
        pool.spawn_box(&format!("box{index}"), address);
    }
    pool
}

#[test]
fn init_can_be_run_at_every_start() {
    let pool = three_empty_boxes();
    assert!(pool.run(&["init", "--unless-formatted"]).starts_with("formatted 3 boxes"));
    pool.run(&["put", "seat", "held"]);
    assert_eq!(pool.run(&["init", "--unless-formatted"]), "the pool is formatted already\n");
    assert_eq!(pool.run(&["get", "seat"]), "held");
}

#[test]
fn init_finishes_one_that_was_killed_amid_its_labels() {
    for again in [&["init", "--unless-formatted"][..], &["init"]] {
        let mut pool = three_empty_boxes();
        pool.run(&["init"]);
        let addresses = fabric::PoolFile::load(pool.path("pool.toml").as_ref()).unwrap().addresses();
        // The first box has its label, the second only the word that comes before, and the third neither.
        let labels = 4096..4096 + 2 * layout::Label::place(64 << 20).room_bytes;
        for (index, address) in addresses.iter().enumerate() {
            let name = format!("box{index}");
            pool.kill(&name);
            let file = fs::File::options().write(true).open(pool.path(&format!("{name}.region"))).unwrap();
            for unwritten in [labels.clone(), 0..8].into_iter().take(index) {
                file.write_all_at(&vec![0; unwritten.clone().count()], 4096 + unwritten.start).unwrap();
            }
            pool.spawn_box(&name, address);
        }
        assert!(pool.run(again).starts_with("formatted 3 boxes"));
        pool.spawn("mender", &mut pool.command(&["mender"]));
        pool.wait_until_healthy();
        pool.run(&["put", "seat", "held"]);
        pool.assert_sound();
    }
}

#[test]
fn init_refuses_a_volatile_that_it_would_not_write() {
    let pool = Pool::unstarted(scratch());
    let words = ["init", "--write-only", "a:1", "b:1", "c:1", "--volatile"];
    pool.run(&words[..5]);
    refuses(&mut pool.command(&words), "volatile = true");
    fs::remove_file(pool.path("pool.toml")).unwrap();
    pool.run(&words);
    pool.run(&words);
}

/// A page beyond the end of the file fails as an unreadable sector does.
#[test]
fn a_box_that_cannot_read_a_page_says_what_to_do() {
    let pool = three_empty_boxes();
    pool.run(&["init"]);
    fs::File::create(pool.path("box0.region")).unwrap();
    eventually("the box has ended", || !is_running(pool.pid("box0")));
    let log = fs::read_to_string(pool.path("box0.log")).unwrap();
    assert!(log.contains("a page of the region cannot be read"), "{log}");
}

#[test]
fn a_benchmark_keeps_out_of_a_pool_that_has_keys() {
    let pool = Pool::start(&["--box-size", "16M"]);
    pool.run(&["put", "seat", "held"]);
    let workload = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/onsale.toml");
    let flags = "--keys 20 --seconds 0.2 --rate 100 --threads 1 --servers 1 --no-pin";
    let mut words = Vec::from_iter(["bench", workload].into_iter().chain(flags.split(' ')));
    refuses(&mut pool.command(&words), "the pool has keys");
    assert_eq!(pool.check()["keys"], 1);
    words.push("--among-keys");
    pool.run(&words);
    assert_eq!(pool.redis().call(&["GET", "seat"]), Reply::text("held"));
}
