//! The Rust library's handle, and its examples.

#[path = "../../../client/examples/seats.rs"]
#[expect(dead_code, reason = "its main")]
mod seats;
#[path = "../../../client/examples/tour/main.rs"]
#[expect(dead_code, reason = "its main")]
mod tour;

use std::collections::HashSet;
use std::rc::Rc;
use std::thread;
use std::time::{Duration, UNIX_EPOCH};

use client::{Bytes, Client, Condition, Config, Error, Expiry, Increment, PoolFile, Server, Update};
use fabric::tcp::block_on;
use futures::FutureExt;

use crate::common::{PATIENCE, Pool, eventually};

fn connect(pool: &Pool) -> Client {
    let file = PoolFile::load(pool.path("pool.toml").as_ref()).unwrap();
    block_on(Client::connect(&file, Config::default())).unwrap()
}

#[test]
fn the_examples_of_the_documentation_run() {
    let pool = Pool::start(&[]);
    tour::tour(pool.path("pool.toml").as_ref()).unwrap();
}

#[test]
fn the_example_sells_each_seat_once() {
    let pool = Pool::start(&[]);
    block_on(seats::sell(connect(&pool))).unwrap();
}

#[test]
fn threads_share_a_client() {
    let pool = Pool::start(&[]);
    let (client, seat, stock) = (connect(&pool), Bytes::from("seat"), Bytes::from("sold"));
    let race = async || {
        let won = client.put_if(seat.clone(), "mine", Expiry::Never, Condition::Absent).await.unwrap();
        (won, client.increment(stock.clone(), 1, 0..=5).await.unwrap())
    };
    let results: Vec<_> = thread::scope(|scope| {
        let threads = Vec::from_iter((0..8).map(|_| scope.spawn(|| block_on(race()))));
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    assert_eq!(results.iter().filter(|(_, sold)| *sold == Increment::OutOfBounds(5)).count(), 3);
    let winners = Vec::from_iter(results.iter().filter_map(|&(won, _)| won));
    assert_eq!(winners, [block_on(client.get(&seat)).unwrap().unwrap().version]);
}

#[test]
fn a_client_spreads_its_calls_over_its_threads_but_keeps_the_writes_of_a_tag_on_one() {
    let pool = Pool::start(&["--gateways", "0"]);
    let file = PoolFile::load(pool.path("pool.toml").as_ref()).unwrap();
    let config = Config { threads: 3, timeout: PATIENCE, ..Config::default() };
    let client = block_on(Client::connect(&file, config)).unwrap();
    let threads_that_write = |key: fn(u32) -> String| -> HashSet<_> {
        let write = |key: String| {
            let change = |key: String| {
                move |update: &mut Update| (update.put(key.clone(), "1"), thread::current().id())
            };
            block_on(client.update([key.clone()], change(key))).unwrap().1
        };
        (0..60).map(key).map(write).collect()
    };
    assert_eq!(threads_that_write(|index| format!("{{row}}{index}")).len(), 1);
    assert_eq!(threads_that_write(|index| format!("seat{index}")).len(), 3);
    let read = |_| {
        let get =
            async |server: Server| Ok((server.get("seat0").await?.unwrap().value, thread::current().id()));
        block_on(client.run(get)).unwrap()
    };
    let (values, readers): (HashSet<_>, HashSet<_>) = (0..60).map(read).unzip();
    assert_eq!((Vec::from_iter(values), readers.len()), (vec![Bytes::from("1")], 3));
    assert_eq!(block_on(client.stats()).unwrap().gets, 60);

    let (ended, have_ended) = std::sync::mpsc::channel();
    for ended in vec![ended; 60] {
        let slow = async move |_| {
            tokio::time::sleep(Duration::from_millis(100)).await;
            Ok(ended.send(()))
        };
        let _ = client.run(slow).now_or_never();
    }
    drop(client);
    assert_eq!(have_ended.try_iter().count(), 60);
}

#[test]
fn a_panic_in_one_call_leaves_the_client_working() {
    let pool = Pool::start(&[]);
    let client = connect(&pool);
    let panicked = client.run::<()>(async |_| panic!("the caller's own bug"));
    assert_eq!(block_on(panicked), Err(Error::Unknown));
    assert_eq!(block_on(client.get(b"absent")), Ok(None));
}

#[test]
fn a_call_that_is_paused_past_its_deadline_sends_nothing() {
    let pool = Pool::start(&[]);
    let client = connect(&pool);
    // With space in hand, the server does not yield between the change and the swap, so no tick sees the time.
    block_on(client.put("key", "old")).unwrap();
    let timeout = Duration::from_millis(300);
    let pause_and_put = move |update: &mut Update| {
        thread::sleep(timeout);
        update.put("key", "late");
    };
    let outcome = block_on(client.with_timeout(timeout).update(["key"], pause_and_put));
    assert_eq!(outcome, Err(Error::Unavailable));
    assert_eq!(block_on(client.get("key")).unwrap().unwrap().value, "old");
}

#[test]
fn a_change_is_dropped_by_the_time_that_its_call_ends() {
    let pool = Pool::start(&[]);
    let client = connect(&pool);
    let call = |timeout| {
        block_on(client.with_timeout(timeout).run(async |server| {
            let witness = Rc::new(());
            let captured = witness.clone();
            let change = move |update: &mut Update| update.put("key", format!("{captured:?}"));
            let outcome = server.update(["key"], change).await;
            Ok((outcome.is_ok(), Rc::strong_count(&witness)))
        }))
    };
    assert_eq!(call(PATIENCE), Ok((true, 1)));
    pool.freeze("box0");
    pool.freeze("box1");
    assert_eq!(call(Duration::from_millis(50)), Ok((false, 1)));
}

#[test]
fn an_update_does_not_see_a_key_that_it_has_given_a_deadline_in_the_past() {
    let pool = Pool::start(&[]);
    let client = connect(&pool);
    let change = |update: &mut Update| {
        let was_present = update.expire("hold", Expiry::At(UNIX_EPOCH));
        let after_expire = update.get("hold");
        update.put_expiring("hold", "bob", Expiry::At(UNIX_EPOCH));
        (was_present, after_expire, update.get("hold"), update.expire("hold", Expiry::Never))
    };
    for keys in [vec!["hold"], vec!["hold", "of another tag"]] {
        block_on(client.put("hold", "ann")).unwrap();
        assert_eq!(block_on(client.update(keys.clone(), change)), Ok((true, None, None, false)), "{keys:?}");
        assert_eq!(block_on(client.get("hold")), Ok(None), "{keys:?}");
    }
}

#[test]
fn extreme_times_saturate() {
    let pool = Pool::start(&[]);
    let file = PoolFile::load(pool.path("pool.toml").as_ref()).unwrap();
    let config = Config { timeout: Duration::MAX, calls_max: usize::MAX, ..Config::default() };
    let client = block_on(Client::connect(&file, config)).unwrap();
    let ages = Duration::from_secs(1 << 62);
    let deadline_of = |expiry| {
        block_on(client.put_expiring("key", "1", expiry)).unwrap();
        block_on(client.get("key")).unwrap().map(|item| item.expires_at)
    };
    let last = UNIX_EPOCH + Duration::from_millis((1 << 48) - 1);
    assert_eq!(deadline_of(Expiry::After(Duration::MAX)), Some(Some(last)));
    assert_eq!(deadline_of(Expiry::At(UNIX_EPOCH + ages)), Some(Some(last)));
    assert_eq!(deadline_of(Expiry::At(UNIX_EPOCH - ages)), None);
    assert_eq!(deadline_of(Expiry::At(UNIX_EPOCH)), None);
    assert_eq!(block_on(client.increment("key", 1, 0..=1)), Ok(Increment::Done(1)));
}

#[test]
fn writes_whose_futures_were_dropped_outlive_their_client() {
    let pool = Pool::start(&[]);
    let (reader, writer) = (connect(&pool), connect(&pool).with_timeout(Duration::from_secs(60)));
    let keys = Vec::from_iter((0..500).map(|index| format!("key{index}")));
    keys.iter().for_each(|key| _ = writer.put(key.clone(), "value").now_or_never());
    drop(writer);
    eventually("every put has landed", || {
        block_on(reader.multi_get(&keys)).iter().all(|item| matches!(item, Ok(Some(_))))
    });
}

/// A program may end as soon as it has dropped its client.
#[test]
fn dropping_the_last_clone_waits_for_its_calls() {
    let pool = Pool::start(&["--gateways", "0"]);
    let file = PoolFile::load(pool.path("pool.toml").as_ref()).unwrap();
    let client = block_on(Client::connect(&file, Config { timeout: PATIENCE, ..Config::default() })).unwrap();
    let (ended, has_ended) = std::sync::mpsc::channel();
    let slow = async move |_| {
        tokio::time::sleep(Duration::from_millis(500)).await;
        Ok(ended.send(()))
    };
    assert!(client.run(slow).now_or_never().is_none_or(|outcome| outcome.is_ok()));
    drop(client);
    assert_eq!(has_ended.try_recv(), Ok(()));
}
