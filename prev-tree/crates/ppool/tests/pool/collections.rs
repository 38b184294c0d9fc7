//! The library's collections in a real pool: beside a gateway, and in backups.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, UNIX_EPOCH};

use client::typed::stream::{NewId, Progress};
use client::typed::{End, Order, Scored};
use client::{Client, Config, Error, Expiry, PoolFile};
use fabric::tcp::block_on;
use testkit::Wire;

use crate::common::*;

const FAR_OFF_MS: u64 = 9_000_000_000_000;

/// Each has a cache of its own.
fn connect(pool: &Pool) -> Client {
    let file = PoolFile::load(pool.path("pool.toml").as_ref()).unwrap();
    block_on(Client::connect(&file, Config { timeout: PATIENCE, ..Config::default() })).unwrap()
}

/// A gateway that a busy machine does not make give up.
fn patient_gateway(pool: &mut Pool) -> Wire {
    let address = testkit::free_address();
    let mut gateway =
        pool.command(&["gateway", "--listen", &address, "--timeout-ms", "80000", "--allow-flush"]);
    pool.spawn_server("patient", &mut gateway, &address);
    Wire::connect(&address)
}

fn member(number: u32) -> Scored {
    (format!("fan:{number:040}").into(), number.into())
}

/// Adds members to a sorted set, each with its number as its score.
fn join(client: &Client, key: &'static str, numbers: Range<u32>) {
    for some in Vec::from_iter(numbers.map(member)).chunks(500).map(<[_]>::to_vec) {
        let count = some.len() as u64;
        assert_eq!(block_on(client.sorted_set(key, move |set| set.add(&some))).unwrap().new, count);
    }
}

fn members(client: &Client, key: &'static str) -> Vec<Scored> {
    block_on(client.sorted_set(key, |set| set.range(0..u64::MAX, Order::Ascending))).unwrap()
}

/// Waits until all jobs have ended and all dead nodes have been freed. Returns how many are left.
fn settle(pool: &Pool) -> u64 {
    let mut nodes = 0;
    eventually("only live nodes are left", || {
        let report = pool.check();
        nodes = report["nodes"].as_u64().unwrap();
        report["damaged"] == 0 && report["live_nodes"] == nodes
    });
    nodes
}

#[test]
fn every_type_grows_in_transactions_and_reads_back_without_a_cache() {
    let pool = Pool::start(&[]);
    let client = connect(&pool);
    let word = |number: u32| format!("{number:020}");
    for round in 0..40 {
        let words = Vec::from_iter((100 * round..100 * round + 100).map(word));
        let fill = client.update(["h", "l", "s", "x", "z"], move |update| {
            update.hash("h", |hash| hash.set(words.as_chunks().0))?;
            update.list("l", |list| list.push(End::Front, &words))?;
            update.set("s", |set| set.add(&words))?;
            update.stream("x", |stream| stream.add(NewId::Auto, words.as_chunks().0))?;
            update.sorted_set("z", |set| {
                set.add(&Vec::from_iter(words.iter().map(|it| (it, -f64::from(round)))))
            })
        });
        assert_eq!(block_on(fill).unwrap().unwrap().new, 100);
    }
    assert!(settle(&pool) > 20);
    let cold = connect(&pool);
    assert_eq!(block_on(cold.hash("h", move |hash| hash.get(word(8)))), Ok(Some(word(9).into())));
    assert_eq!(block_on(cold.sorted_set("z", move |set| set.rank(word(0)))), Ok(Some((3900, 0.0))));
    assert_eq!(block_on(cold.set("s", |set| Ok(set.pop(4000, 1)?.len()))), Ok(4000));
    assert_eq!(block_on(cold.get("s")), Ok(None));
    assert!(pool.run(&["get", "l"]).lines().eq((0..4000).rev().map(word)));
    assert_eq!(pool.run(&["get", "x"]).lines().count(), 40);

    let half = cold.update(["l", "z"], |update| {
        let taken = update.list("l", |list| list.pop(End::Back, 1))?;
        update.list("z", |list| list.push(End::Back, &taken))
    });
    assert_eq!(block_on(half), Err(client::WRONG_KIND));
    assert_eq!(block_on(cold.list("l", |list| Ok(list.len()))), Ok(4000));

    let expire =
        |field: &'static str| block_on(cold.hash("cart", move |cart| cart.set_deadline(&[field], Some(1))));
    block_on(cold.hash("cart", |cart| cart.set(&[["12A", "90"], ["12B", "90"]]))).and(expire("12A")).unwrap();
    assert_eq!(block_on(cold.hash("cart", |cart| cart.fields())), Ok(vec![b"12B".to_vec()]));
    assert_eq!(expire("12B").and(block_on(cold.get("cart"))), Ok(None));
}

#[test]
fn a_sorted_set_keeps_jobs_of_any_length_that_a_list_takes() {
    let pool = Pool::start(&[]);
    let client = connect(&pool);
    let job = |bytes: usize, id: u8| [vec![b'j'; bytes - 1], vec![id]].concat();
    let mut jobs =
        Vec::from_iter([20_000, 992 << 10].into_iter().flat_map(|it| [3, 1, 2].map(|id| job(it, id))));
    for job in jobs.clone() {
        let (queued, retried) = (job.clone(), job);
        block_on(client.list("queue", move |queue| queue.push(End::Front, &[&queued]))).unwrap();
        block_on(client.sorted_set("retry", move |retry| retry.add(&[(&retried, 1.0)]))).unwrap();
    }
    let refusal = block_on(client.sorted_set("retry", move |retry| retry.add(&[(job(1 << 20, 0), 1.0)])));
    assert!(matches!(refusal, Err(Error::Invalid(text)) if text.contains("992 KiB")), "{refusal:?}");
    jobs.sort();
    let cold = connect(&pool);
    for job in jobs {
        assert!(
            block_on(cold.sorted_set("retry", |retry| retry.pop(1, Order::Ascending)))
                == Ok(vec![(job, 1.0)])
        );
    }
    assert_eq!(block_on(cold.delete("queue")), Ok(true));
    assert_eq!(settle(&pool), 0);
}

#[test]
fn a_gateway_names_moves_and_deletes_collections_but_shows_none_of_their_bytes() {
    let mut pool = Pool::start(&[]);
    let (client, mut wire) = (connect(&pool), patient_gateway(&mut pool));
    join(&client, "room", 0..5000);
    let fields = Vec::from_iter((0..1000).map(|number| [member(number).0, vec![1]]));
    let fill = client.update(["large", "small", "list", "set", "stream"], move |update| {
        update.hash("large", |hash| hash.set(&fields))?;
        update.hash("small", |hash| hash.set(&[["seat", "17"]]))?;
        update.list("list", |list| list.push(End::Back, &["1"]))?;
        update.set("set", |set| set.add(&["1"]))?;
        update.stream("stream", |stream| stream.add(NewId::Auto, &[["seat", "17"]]))
    });
    block_on(fill).unwrap().unwrap();
    assert!(settle(&pool) > 20);
    wire.expect(
        "TYPE room => +zset \n TYPE large => +hash \n TYPE list => +list \n TYPE set => +set \n TYPE stream => +stream
         DBSIZE => :6 \n KEYS r* => *1 $4 room \n EXISTS room list none => :2 \n MGET list => *1 $-1
         HINCRBY small seat 1 => :18 \n HLEN large => :1000 \n HSET large f v => :1
         SETNX list 2 => :0",
    );
    assert_eq!(block_on(client.hash("small", |hash| hash.get("seat"))), Ok(Some("18".into())));
    for command in ["GET", "STRLEN", "INCR", "GETDEL", "GETEX", "HGETALL", "HLEN"] {
        wire.expect(&format!("{command} room => -WRONGTYPE... \n {command} list => -WRONGTYPE..."));
    }
    wire.expect("APPEND list x => -WRONGTYPE... \n GETRANGE list 0 -1 => -WRONGTYPE... \n SET list x GET => -WRONGTYPE...");
    assert!(wire.call("MEMORY USAGE room")[1..].parse::<u32>().unwrap() > 5000 * 44);
    let (mut sorted_sets, mut cursor) = (Vec::new(), String::new());
    while cursor != "0" {
        let page = wire
            .call(&format!("SCAN {} TYPE zset COUNT 1000", if cursor.is_empty() { "0" } else { &cursor }));
        let words = Vec::from_iter(page.split(' ').map(String::from));
        sorted_sets.extend(words.iter().skip(5).step_by(2).cloned());
        cursor = words[2].clone();
    }
    assert_eq!(sorted_sets, ["room"]);

    wire.expect(&format!(
        "PEXPIREAT room {FAR_OFF_MS} => :1 \n RENAME room {{room}}2 => +OK \n RENAME {{room}}2 large => +OK"
    ));
    let slow_rename = "for i = 1, 1e6 do end return redis.call('RENAME', KEYS[1], KEYS[2])";
    assert!(pool.redis().call(&["EVAL", slow_rename, "2", "large", "lobby"]).is_ok());
    wire.expect(&format!("EXISTS room {{room}}2 large => :0 \n PEXPIRETIME lobby => :{FAR_OFF_MS}"));
    settle(&pool);
    assert!(members(&connect(&pool), "lobby").into_iter().eq((0..5000).map(member)));

    for (key, removal) in
        [("a", "DEL a => :1"), ("b", "DEL b set => :2"), ("c", "SET c x => +OK"), ("d", "PEXPIRE d 1 => :1")]
    {
        join(&client, key, 0..1000);
        wire.expect(removal);
    }
    wire.expect("FLUSHALL => +OK");
    assert_eq!(settle(&pool), 0);
}

#[test]
fn a_watch_on_a_collection_outlasts_its_jobs_but_no_write() {
    let mut pool = Pool::start(&[]);
    let (client, mut wire) = (connect(&pool), patient_gateway(&mut pool));
    // With this key it is one update, and with the other a transaction that would read no values.
    for (round, key) in (0..).zip(["{room}note", "note"].repeat(2)) {
        join(&client, "room", round * 500..(round + 1) * 500);
        wire.expect("WATCH room => +OK");
        settle(&pool);
        let is_touched = round >= 2;
        if is_touched {
            block_on(client.sorted_set("room", |set| set.pop(1, Order::Ascending))).unwrap();
        }
        let replies = wire.pipeline(&["MULTI", &format!("SET {key} seen"), "EXEC"]);
        assert_eq!(replies[2], if is_touched { "*-1" } else { "*1 +OK" }, "round {round}");
    }
}

#[test]
fn a_tag_that_is_full_lets_its_collections_shrink() {
    let pool = Pool::start(&[]);
    let client = connect(&pool);
    join(&client, "{gala}room", 0..2000);
    settle(&pool);
    // Only the keys that it has before it overflows can fill its bucket.
    (0..64).for_each(|number| block_on(client.put(format!("{{gala}}{number}"), "")).unwrap());
    let (mut number, mut bytes) = (0, 1 << 20);
    while bytes > 0 {
        match block_on(client.put(format!("{{gala}}{number}"), vec![0; bytes])) {
            Err(Error::Invalid(_)) => bytes /= 2,
            stored => number += stored.map(|()| 1).unwrap(),
        }
    }
    assert!((16..64).contains(&number), "{number} values were stored");
    for number in (0..2000).step_by(2) {
        assert_eq!(
            block_on(client.sorted_set("{gala}room", move |set| set.remove(&[member(number).0]))),
            Ok(1)
        );
    }
}

#[test]
fn an_export_under_load_takes_collections_of_one_instant_to_a_pool_of_another_shape() {
    const MEMBERS: u32 = 20_000;
    let (source, target) = (Pool::start(&[]), Pool::start(&["--boxes", "4"]));
    let (old, far_off) = (connect(&source), UNIX_EPOCH + Duration::from_millis(FAR_OFF_MS));
    join(&old, "room", 0..MEMBERS);
    block_on(old.expire("room", Expiry::At(far_off))).unwrap();
    block_on(old.list("short", |list| list.push(End::Back, &["one", "two"]))).unwrap();
    for byte in [1, 2] {
        block_on(old.list("long", move |list| list.push(End::Back, &[vec![byte; 992 << 10]]))).unwrap();
    }
    let order = old.stream("orders", |orders| {
        (0..1000).try_for_each(|number| {
            orders.add(NewId::Auto, &[[b"fan".to_vec(), member(number).0]]).map(drop)
        })?;
        orders.create_group("pay", Progress::default()).and(orders.deliver("pay", "till", 400))
    });
    let delivered = block_on(order).unwrap();
    let admit_one = || {
        let admit = old.update(["room", "admitted"], |update| {
            let first = update.sorted_set("room", |room| room.pop(1, Order::Ascending))?;
            update.sorted_set("admitted", |admitted| admitted.add(&first))
        });
        assert_eq!(block_on(admit).unwrap().unwrap().new, 1);
    };
    (0..200).for_each(|_| admit_one());
    let (file, is_over) = (source.path("backup"), AtomicBool::new(false));
    let said = std::thread::scope(|scope| {
        scope
            .spawn(|| (0..10_000).take_while(|_| !is_over.load(Ordering::Relaxed)).for_each(|_| admit_one()));
        let said = source.run(&["export", &file]);
        is_over.store(true, Ordering::Relaxed);
        said
    });
    assert!(said.contains("exported 5 keys"), "{said}");

    for _ in 0..2 {
        assert!(target.run(&["import", &file]).contains("imported 5 keys; 0 had expired"));
    }
    let new = connect(&target);
    assert!(
        [members(&new, "admitted"), members(&new, "room")].concat().into_iter().eq((0..MEMBERS).map(member))
    );
    assert_eq!(block_on(new.get("room")).unwrap().unwrap().expires_at, Some(far_off));
    for key in ["short", "long", "orders"] {
        assert!(target.run(&["get", key]) == source.run(&["get", key]), "{key}");
    }
    let ids = Vec::from_iter(delivered.iter().map(|entry| entry.id));
    assert_eq!(block_on(new.stream("orders", move |orders| orders.acknowledge("pay", &ids))), Ok(400));
    join(&new, "room", MEMBERS..MEMBERS + 1000);
    settle(&target);
    target.assert_sound();
}
