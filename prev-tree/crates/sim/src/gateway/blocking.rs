//! Blocked clients under faults: each element is given once, and none is left lying while somebody waits.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use futures::future::{join_all, select};
use tokio::io::AsyncWriteExt;

use super::backlogs::play;
use super::{Client, Clocks, Scene, THREADS_PER_GATEWAY, run_seed};
use crate::recipe::ms;

const CONSUMERS: usize = 3;

#[derive(Default)]
struct Ledger {
    acknowledged: RefCell<BTreeSet<u32>>,
    refused: RefCell<BTreeSet<u32>>,
    taken: RefCell<Vec<u32>>,
    /// Each may have taken one element.
    pops_in_doubt: Cell<usize>,
}

async fn produce(scene: &Scene, ledger: &Ledger) {
    let world = &scene.pool.world;
    for element in (0..).take_while(|_| scene.goes_on()) {
        match scene.connect().pipeline(&[format!("RPUSH queue {element}")]).await.pop() {
            Some(reply) if reply.starts_with(':') => ledger.acknowledged.borrow_mut().insert(element),
            Some(reply) if reply.starts_with("-UNAVAILABLE") => ledger.refused.borrow_mut().insert(element),
            _ => false,
        };
        world.sleep(world.dice.any_scale(ms(8))).await;
    }
}

/// The element, or the error. `None` if the connection broke.
async fn pop(client: &mut Client, command: &str) -> Option<Result<u32, String>> {
    client.0.write_all(command.as_bytes()).await.ok()?;
    let header = client.reply().await.ok()?;
    if header != "*2" {
        return Some(Err(header));
    }
    client.reply().await.ok()?;
    Some(Ok(client.reply().await.ok()?.parse().expect("only numbers are pushed")))
}

async fn consume(scene: &Scene, ledger: &Ledger) {
    let world = &scene.pool.world;
    loop {
        let command = world.dice.pick(&["BLPOP queue 0\r\n", "BLPOP other queue 0\r\n"]);
        match pop(&mut scene.connect(), command).await {
            Some(Ok(element)) => ledger.taken.borrow_mut().push(element),
            Some(Err(reply)) if !reply.starts_with('-') => panic!("BLPOP answered {reply}"),
            // With the smallest segments, a long queue is also refused for want of room in its bucket.
            Some(Err(error)) if !error.starts_with("-UNKNOWN") => world.sleep(ms(5)).await,
            _ => ledger.pops_in_doubt.update(|count| count + 1),
        }
    }
}

async fn storm(scene: Scene) -> Result<(), String> {
    let ledger = Ledger::default();
    let consumers = join_all((0..CONSUMERS).map(|_| consume(&scene, &ledger)));
    let is_accounted_for = || {
        let taken = BTreeSet::from_iter(ledger.taken.borrow().iter().copied());
        ledger.acknowledged.borrow().difference(&taken).count() <= ledger.pops_in_doubt.get()
    };
    // If an element is lost or left lying, this never ends, which fails the run.
    let producer = Box::pin(async {
        produce(&scene, &ledger).await;
        while scene.connect().pipeline(&["LLEN queue".into()]).await != [":0"] || !is_accounted_for() {
            scene.pool.world.sleep(ms(50)).await;
        }
    });
    drop(scene.under_faults(select(producer, consumers)).await?);
    let mut taken = ledger.taken.take();
    scene.pool.count("elements taken", taken.len() as u64);
    taken.extend(ledger.refused.take());
    taken.sort_unstable();
    match taken.windows(2).find(|pair| pair[0] == pair[1]) {
        Some(pair) => Err(format!("element {} was given twice, or had been refused", pair[0])),
        None => Ok(()),
    }
}

#[test]
fn blocked_clients_get_each_element_once() {
    let mut taken = 0;
    for (seed, threads) in (0..30).flat_map(|seed| THREADS_PER_GATEWAY.map(|threads| (seed, threads))) {
        let verdict = run_seed(seed, threads, false, Clocks::Skewed, storm);
        assert_eq!(verdict.failure, None, "seed {seed}, {threads} threads");
        taken += verdict.counts.get("elements taken").unwrap_or(&0);
    }
    assert!(taken > 500, "the test has gone blunt: {taken} elements");
}

#[test]
fn the_time_that_a_command_is_blocked_counts_against_none_behind_it() {
    play(async |_, mut client| {
        let commands = ["INCR k", "BLPOP jobs 10", "INCR k"].map(String::from);
        assert_eq!(client.pipeline(&commands).await, [":1", "*-1", ":2"]);
        Ok(())
    });
}

/// There are as many of them as the gate has places at first.
#[test]
fn blocked_clients_keep_nobody_waiting_for_a_place() {
    play(async |scene, mut client| {
        let mut blocked = Vec::new();
        for _ in 0..128 {
            let mut waiter = scene.dial();
            waiter.send("BLPOP jobs 0\r\n").await?;
            blocked.push(waiter);
            scene.pool.world.sleep(ms(5)).await;
        }
        let (world, get) = (&scene.pool.world, ["GET k".into()]);
        let mut time_of_get = async || {
            let began_at = world.now();
            client.pipeline(&get).await;
            world.now() - began_at
        };
        let beside_blocked = time_of_get().await;
        drop(blocked);
        world.sleep(ms(500)).await;
        let alone = time_of_get().await;
        assert!(beside_blocked < alone + ms(1) / 2, "{beside_blocked:?} against {alone:?}");
        Ok(())
    });
}

/// redis-py would send the increment again with the pop.
#[test]
fn a_stop_closes_a_blocked_client_without_a_word_only_if_its_pipeline_has_not_written() {
    for (first, replies) in [("GET k", 1), ("INCR k", 3)] {
        play(async move |scene, mut client| {
            let stop = async {
                scene.pool.world.sleep(ms(1000)).await;
                scene.stop_gateway();
            };
            let commands = [first, "BLPOP jobs 0", "PING"].map(String::from);
            let got = futures::join!(client.pipeline(&commands), stop).0;
            assert!(
                got.len() == replies && got.get(1).is_none_or(|it| it.starts_with("-UNAVAILABLE")),
                "{got:?}"
            );
            Ok(())
        });
    }
}

/// Its pop has begun when it leaves, and is held up.
#[test]
fn nothing_is_popped_for_a_blocked_client_that_has_given_up() {
    play(async move |scene, mut client| {
        let world = &scene.pool.world;
        client.send("BLPOP jobs 0\r\n").await?;
        world.sleep(ms(300)).await;
        let gateway = scene.threads.borrow()[0].process.clone();
        for model in &scene.pool.network.boxes {
            scene.pool.network.cut(Some(model.process()), Some(gateway.clone()), world.now() + ms(600));
        }
        assert_eq!(scene.connect_to(1).pipeline(&["RPUSH jobs 1".into()]).await, [":1"]);
        world.sleep(ms(200)).await;
        drop(client);
        world.sleep(ms(2000)).await;
        assert_eq!(scene.connect_to(1).pipeline(&["LLEN jobs".into()]).await, [":1"]);
        Ok(())
    });
}
