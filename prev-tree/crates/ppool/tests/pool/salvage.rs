//! Buckets that are damaged on one box and lost on another, and the operator's way out.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use client::{Condition, Expiry, Server};
use fabric::{PoolFile, tcp};
use layout::{Head, Map};

use crate::common::*;

pub const REGION_HEADER_BYTES: u64 = 4096;

pub fn with_server<T>(pool: &Pool, work: impl AsyncFnOnce(&Server) -> T) -> T {
    let file = PoolFile::load(Path::new(&pool.path("pool.toml"))).unwrap();
    tcp::block_on(async {
        let server =
            Server::connect(tcp::host(&file).unwrap(), &file.addresses(), Default::default()).await.unwrap();
        let outcome = work(&server).await;
        server.close().await;
        outcome
    })
}

#[derive(Clone, Copy)]
enum Part {
    /// One bit of it, which can be undone.
    Head,
    /// All of it turns to noise.
    Slot,
    /// Two bits of it.
    Header,
    /// Two bits of it.
    Value,
}

/// Damages a part of a key's bucket, on a box that nobody is writing to.
fn damage(pool: &Pool, map: &Map, box_id: usize, key: &str, part: Part) {
    let (bucket, _) = map.geometry.locate(key.as_bytes());
    let (_, replica) =
        map.partition(bucket.partition).replicas().find(|(_, it)| it.box_id.index() == box_id).unwrap();
    let plan = map.geometry.plan(map.member(replica.box_id).unwrap().region_bytes).unwrap();
    let file =
        fs::File::options().read(true).write(true).open(pool.path(&format!("box{box_id}.region"))).unwrap();
    let word = |address| {
        let mut bytes = [0; 8];
        file.read_exact_at(&mut bytes, REGION_HEADER_BYTES + address).unwrap();
        u64::from_le_bytes(bytes)
    };
    let slot = plan.slot(replica.array, bucket.index);
    let Some(Head::Record { extent, .. }) = Head::from_word(word(slot), &map.geometry, bucket) else {
        panic!("no record")
    };
    let address = match part {
        Part::Head | Part::Slot => slot,
        Part::Header => extent.address,
        Part::Value => extent.address + u64::from(extent.bytes / 2),
    };
    let flipped = (word(address) ^ if matches!(part, Part::Head) { 1 } else { 3 }).to_le_bytes();
    let bytes = if matches!(part, Part::Slot) { &[0x5a; layout::SLOT_BYTES][..] } else { &flipped };
    file.write_all_at(bytes, REGION_HEADER_BYTES + address).unwrap();
}

#[test]
fn lost_buckets_are_named_and_serve_again_once_the_loss_is_accepted() {
    let mut pool = Pool::start(&[]);
    let map = with_server(&pool, async |server| Map::clone(&server.node().map()));
    let bucket = |key: &str| map.geometry.locate(key.as_bytes()).0;
    // Five buckets that none of the bystanders is in.
    let mut taken: Vec<_> =
        (0..200).map(key).chain(Load::keys()).map(|key| map.geometry.locate(&key).0).collect();
    let mut tags = (0..).map(|number| format!("{{{number}}}")).filter(|tag| {
        let is_free = !taken.contains(&bucket(tag));
        taken.push(bucket(tag));
        is_free
    });
    let [unsure, stale, gone, rotten, healthy] = std::array::from_fn(|_| tags.next().unwrap());
    let neighbour = format!("{rotten}neighbour");
    let (old, new) = ("old".repeat(300), "new".repeat(300));
    pool.redis().write(0..200, 0, 100);
    for key in [&neighbour, &unsure, &stale, &gone, &rotten, &healthy] {
        pool.run(&["put", key, &old]);
    }
    eventually("every copy has landed", || pool.check()["lagging"] == 0);

    // Box 0 misses a write. Then box 1 rots and box 2 is lost, while no mender runs to repair anything.
    pool.kill("mender0");
    pool.kill("box0");
    pool.run(&["put", &stale, &new]);
    let version = |pool: &Pool, key: &str| with_server(pool, async |server| server.get(key.as_bytes()).await);
    let before = [&stale, &gone].map(|key| version(&pool, key).unwrap().unwrap().version);
    let untouched = version(&pool, &healthy);
    assert_eq!(untouched.clone().unwrap().unwrap().value, old);
    pool.kill("box2");
    fs::remove_file(pool.path("box2.region")).unwrap();
    damage(&pool, &map, 1, &unsure, Part::Slot);
    damage(&pool, &map, 1, &healthy, Part::Head);
    damage(&pool, &map, 1, &stale, Part::Header);
    for box_id in [0, 1] {
        damage(&pool, &map, box_id, &gone, Part::Slot);
        damage(&pool, &map, box_id, &rotten, Part::Value);
    }
    ["box0", "box2", "mender0"].into_iter().for_each(|name| pool.revive(name));
    eventually("all but the lost buckets is mended", || {
        let status = pool.status();
        status["is_whole"] == true && status["partitions_fragile"] == 0 && status["moves_left"] == 0
    });
    eventually("status tells of them", || pool.status()["buckets_lost"].as_u64() > Some(0));

    let report = pool.check();
    let said_of = |key: &str| {
        let is_it = |lost: &&serde_json::Value| {
            lost["partition"] == bucket(key).partition.0 && lost["index"] == bucket(key).index
        };
        report["lost_buckets"].as_array().unwrap().iter().find(is_it).unwrap_or_else(|| panic!("{report}"))
    };
    assert!(report["lost"] == 4 && report["sound"] == false, "{report}");
    assert_eq!(
        [&unsure, &stale, &gone, &rotten].map(|key| &said_of(key)["survivor"]),
        ["perhaps-stale", "stale", "none", "latest"]
    );
    assert_eq!(said_of(&rotten)["unreadable_keys"][0], format!("\"{rotten}\""));
    assert_eq!(said_of(&rotten)["readable_keys"][0], format!("\"{neighbour}\""));
    refuses(&mut pool.command(&["salvage", "--all"]), "--accept-loss");
    for key in [&unsure, &stale, &gone, &rotten] {
        assert_eq!(version(&pool, key), Err(client::Error::Corrupt));
    }

    assert_eq!(version(&pool, &healthy), untouched, "one flipped bit in a head is undone");
    let load = Load::start(&pool);
    let [one, other] =
        [&stale, &healthy].map(|key| format!("{}:{}", bucket(key).partition.0, bucket(key).index));
    assert!(
        pool.run(&["salvage", "--accept-loss", &one, &other])
            .ends_with("1 salvaged, 1 not lost and left alone\n")
    );
    assert_eq!(pool.check()["lost"], 3);
    pool.run(&["salvage", "--all", "--accept-loss"]);
    load.finish();
    eventually("the third replicas are repaired", || pool.check()["sound"] == true);

    pool.kill("box0");
    assert_eq!(version(&pool, &healthy), untouched);
    pool.redis().verify(0..200, 0, 100);
    with_server(&pool, async |server| {
        let get = async |key: &str| server.get(key.as_bytes()).await.unwrap();
        for key in [&unsure, &stale, &neighbour] {
            assert_eq!(get(key).await.unwrap().value, old);
        }
        assert_eq!((get(&gone).await, get(&rotten).await), (None, None));
        assert!(get(&stale).await.unwrap().version > before[0]);
        let put = server.put_if(gone.clone(), "", Expiry::Never, Condition::Absent).await;
        assert!(put.unwrap().unwrap() > before[1]);
    });
}

#[test]
fn replace_box_says_that_it_waits_at_a_lost_bucket() {
    let mut pool = Pool::start(&["--box-size", "16M", "--keys", "1024"]);
    let map = with_server(&pool, async |server| Map::clone(&server.node().map()));
    pool.run(&["put", "lost", &"old".repeat(300)]);
    eventually("every copy has landed", || pool.check()["lagging"] == 0);
    pool.kill("mender0");
    (0..3).for_each(|box_id| damage(&pool, &map, box_id, "lost", Part::Value));
    pool.revive("mender0");
    let (old, new) = (pool.node("box0").addr, free_address());
    pool.spawn_box("new", &new);
    eventually("it gives the reason", || {
        let output = finish(&mut pool.command(&["replace-box", &old, &new, "--wait", "2"]));
        let said = String::from_utf8_lossy(&output.stderr);
        println!("{said}");
        said.contains("wait at a damaged bucket")
    });
}
