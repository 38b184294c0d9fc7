//! Scripts for what takes too many coincidences for the random search. Each runs on a few random pools.

use std::rc::Rc;

use client::bucket::{Step, quorum};
use fabric::wire::Verb;
use history::{Condition, Key, Outcome, Refusal, Request};
use layout::{Bucket, Header, Tier, View};

use crate::anatomy::Place;
use crate::machine::{Access, Medium, Observer, World};
use crate::pool::{Pool, Role};
use crate::recipe::{Recipe, ms};
use crate::run::{recovers, run};
use crate::workload::Caller;

const KEYS: Key = 6;

/// Runs `script` on three boxes with one server.
fn play(script: impl AsyncFnOnce(&Rc<Pool>, Caller) -> Result<(), String> + Clone + 'static) {
    for seed in 0..6 {
        let (world, script) = (World::new(seed, false), script.clone());
        let mut recipe =
            Recipe { boxes: 3, spares: 0, menders: 1, drift: false, ..Recipe::draw(&world.dice) };
        (recipe.mix.keys, recipe.mix.keys_per_tag, recipe.mix.value_bytes_max) = (KEYS as usize, 2, 16);
        (recipe.client.timeout, recipe.mender.wait_for_third) = (ms(600), None);
        (recipe.client.step_limit, recipe.client.hang_up_after) = (ms(600), ms(600));
        (recipe.client.cache_bytes, recipe.client.release_after) = (0, ms(20));
        (recipe.meta.idle_sweep_every, recipe.meta.grace_patience) = (ms(10), ms(500));
        let verdict = run(Pool::new(world, recipe), async move |pool| {
            pool.network.add_observer(pool.auditor.clone());
            pool.init().await?;
            let server = pool.start(Role::Server);
            pool.world.sleep(ms(200)).await;
            script(&pool, server.caller().ok_or("the server has not connected")?).await
        });
        assert_eq!(verdict.failure, None, "seed {seed}");
    }
}

async fn put(pool: &Pool, caller: &Caller, key: Key) -> Outcome {
    pool.workload
        .call(caller, Request::Put { key, value: pool.workload.fresh_value(), expires_at_ms: None })
        .await
}

fn kill_all(pool: &Pool, role: Role) {
    pool.with_role(role).iter().for_each(|node| pool.kill(node));
}

#[test]
fn a_full_pool_still_deletes() {
    play(async |pool, caller| {
        kill_all(pool, Role::Meta);
        for key in (0..KEYS).cycle().take(100_000) {
            if put(pool, &caller, key).await == Outcome::NotDone(Refusal::Full) {
                break;
            }
        }
        // Each has a neighbour, so what is left of its bucket needs a new record.
        for key in (0..KEYS).step_by(2) {
            let outcome =
                pool.workload.call(&caller, Request::Delete { key, condition: Condition::Present }).await;
            matches!(outcome, Outcome::Done(_))
                .then_some(())
                .ok_or(format!("a delete ended as {outcome:?}"))?;
        }
        recovers(pool).await
    });
}

/// Only the box that is away has the last writes: one missed them, and one has an old disk with a good stamp.
#[test]
fn recovery_can_wait_for_the_third_box() {
    play(async |pool, caller| {
        let (world, [old, away, lagging]) = (&pool.world, &pool.network.boxes[..]) else { unreachable!() };
        kill_all(pool, Role::Mender);
        world.sleep(ms(20)).await;
        let image = old.medium.borrow().image();
        lagging.lose_power(world);
        for key in 0..KEYS {
            assert!(matches!(put(pool, &caller, key).await, Outcome::Done(_)));
        }
        [old, away].iter().for_each(|model| model.lose_power(world));
        old.medium.replace(Medium::new(image));
        pool.auditor.one_lost.set(true);
        [old, lagging].iter().for_each(|model| model.boot(world));
        pool.start(Role::Mender);
        let keep_reading = async |key| {
            let end = world.now() + ms(2000);
            while world.now() < end {
                pool.workload.call(&caller, Request::Get { key }).await;
                world.sleep(ms(1)).await;
            }
        };
        let comes_back = async {
            world.sleep(ms(1000)).await;
            away.boot(world);
        };
        futures::join!(futures::future::join_all((0..KEYS).map(keep_reading)), comes_back);
        recovers(pool).await
    });
}

/// The gets have read their slots on one box and wait for another, while the keys are overwritten and swept.
#[test]
fn a_slow_reader_holds_up_the_sweep() {
    play(async |pool, reader| {
        let (world, writer) = (&pool.world, pool.start(Role::Server));
        for key in 0..KEYS {
            put(pool, &reader, key).await;
        }
        pool.network.boxes[2].lose_power(world);
        world.sleep(ms(200)).await;
        let slow = pool.network.boxes[1].process();
        pool.network.cut(Some(slow), Some(reader.process.clone()), world.now() + ms(400));
        let (writer, gets) = (writer.caller().ok_or("no writer")?, (0..KEYS).map(|key| Request::Get { key }));
        let overwrite = async {
            world.sleep(ms(5)).await;
            futures::future::join_all((0..KEYS).map(|key| put(pool, &writer, key))).await
        };
        futures::join!(
            futures::future::join_all(gets.map(|get| pool.workload.call(&reader, get))),
            overwrite
        );
        pool.network.boxes[2].boot(world);
        recovers(pool).await
    });
}

/// Kills the first server that swaps a head, and holds up the flush that follows.
struct BeforeFlush(Rc<Pool>);

impl Observer for BeforeFlush {
    fn before(&self, &Access { sender, target, verb }: &Access) -> bool {
        let (pool, place) = (self.0.clone(), self.0.anatomy(target).place(verb.span().0));
        let strikes = sender.is_alive() && matches!((verb, place), (Verb::Cas { .. }, Place::Head { .. }));
        if strikes {
            pool.network.stall(sender.clone(), pool.world.now() + ms(2000));
            kill_all(&pool, Role::Server);
        }
        strikes
    }
}

#[test]
fn a_sweep_spares_what_a_power_loss_could_bring_back() {
    play(async |pool, caller| {
        put(pool, &caller, 0).await;
        pool.world.sleep(ms(100)).await;
        // The scrub would flush the head too.
        kill_all(pool, Role::Mender);
        pool.network.add_observer(Rc::new(BeforeFlush(pool.clone())));
        let (host, pool_there) = (pool.network.host(&caller.process), pool.clone());
        host.spawn(Box::pin(async move { drop(put(&pool_there, &caller, 0).await) }));
        pool.world.sleep(ms(1500)).await;
        pool.with_role(Role::Server).is_empty().then_some(()).ok_or("no head was swapped".into())
    });
}

/// Gives one replica of a key's bucket what `change` makes of its header, as a writer that then died might.
async fn tamper(caller: &Caller, bucket: Bucket, replica: usize, change: impl Fn(&mut Header)) {
    let swap = async |step: &mut Step| {
        step.ask(replica);
        step.hear(&[replica]).await;
        let mut header = step.record(replica, false).await?.header.clone();
        change(&mut header);
        let mut swap = step.swap(replica, (header.promised, &header.state), Tier::Settle, |_| false)?;
        step.conclude(&mut swap).await
    };
    assert_eq!(caller.server.in_steps(bucket, swap).await, Ok(true));
}

/// Puts key 0 with no mender about. Returns its bucket, and the bucket's arbiter and followers.
async fn lone_key(pool: &Pool, caller: &Caller) -> (Bucket, usize, [usize; 2]) {
    kill_all(pool, Role::Mender);
    assert!(matches!(put(pool, caller, 0).await, Outcome::Done(_)));
    pool.world.sleep(ms(100)).await;
    let (bucket, _) = caller.server.map().geometry.locate(&pool.workload.name(0));
    let view = async |step: &mut Step| step.hear_quorum(3).await.map(|()| step.top().unwrap().1.rank.view);
    let view = caller.server.in_steps(bucket, view).await.unwrap();
    (bucket, quorum::arbiter(bucket, view), quorum::followers(bucket, view))
}

/// The arbiter has an uncommitted state, one follower has promised to refuse it, and the other is down.
#[test]
fn a_get_finishes_an_abandoned_view_change() {
    for down in [0, 1] {
        play(async move |pool, caller| {
            let (bucket, arbiter, followers) = lone_key(pool, &caller).await;
            tamper(&caller, bucket, arbiter, |header| header.state.rank.seq += 1).await;
            tamper(&caller, bucket, followers[1 - down], |header| header.promised.0 += 1).await;
            let replicas = caller.server.map().partitions[bucket.partition as usize];
            pool.network.boxes[replicas[followers[down]].box_id].lose_power(&pool.world);
            pool.world.sleep(ms(100)).await;
            match pool.workload.call(&caller, Request::Get { key: 0 }).await {
                Outcome::Done(_) => Ok(()),
                outcome => Err(format!("the get ended as {outcome:?}")),
            }
        });
    }
}

/// The arbiter has a delete whose writer died, and one follower never had the key.
#[test]
fn a_scan_misses_no_key_that_a_get_finds() {
    for lagging in [0, 1] {
        play(async move |pool, caller| {
            let (writer, map) = (pool.start(Role::Server), caller.server.map());
            let (bucket, _) = map.geometry.locate(&pool.workload.name(0));
            let follower = quorum::followers(bucket, View(0))[lagging];
            let deaf = &pool.network.boxes[map.partitions[bucket.partition as usize][follower].box_id];
            pool.world.sleep(ms(200)).await;
            pool.network.cut(Some(writer.process.clone()), Some(deaf.process()), pool.world.now() + ms(5000));
            let (_, arbiter, _) = lone_key(pool, &writer.caller().ok_or("no writer")?).await;
            let delete = |header: &mut Header| {
                header.state.entries.clear();
                header.state.rank.seq += 1;
            };
            tamper(&caller, bucket, arbiter, delete).await;
            let (_, listed) = caller.server.scan(bucket.to_word(), 1).await.unwrap();
            let found = caller.server.get(&pool.workload.name(0)).await.unwrap();
            (found.is_none() || !listed.is_empty()).then_some(()).ok_or("the scan missed the key".into())
        });
    }
}

#[test]
fn a_horizon_covers_what_is_committed_and_nothing_else() {
    play(async |pool, caller| {
        let (server, name) = (&caller.server, pool.workload.name(0));
        let (bucket, ..) = lone_key(pool, &caller).await;
        let witness = async || server.find(&name).await.unwrap().witness();
        let (delete, mut covered) = (Request::Delete { key: 0, condition: Condition::Present }, 0);
        // The second time round, the key is absent before and after.
        for _ in 0..2 {
            let Some(horizon) = server.glance(&name).await else { continue };
            covered += usize::from(horizon.covers(witness().await));
            put(pool, &caller, 0).await;
            assert!(!horizon.covers(witness().await));
            pool.workload.call(&caller, delete.clone()).await;
            assert!(!horizon.covers(witness().await));
            pool.world.sleep(ms(100)).await;
        }
        // Whichever replica is asked, it is the arbiter of one of these views, and alone in having its state.
        let uncommitted = 1000;
        for view in [3, 4, 5].map(View) {
            let swap = |header: &mut Header| {
                (header.promised, header.state.rank) = (view, layout::Rank { view, seq: uncommitted });
            };
            tamper(&caller, bucket, quorum::arbiter(bucket, view), swap).await;
            let horizon = server.glance(&name).await;
            assert!(!horizon.is_some_and(|it| it.covers(client::Version::first_of(uncommitted))));
        }
        (covered == 2).then_some(()).ok_or("a glance did not cover a key at rest".into())
    });
}
