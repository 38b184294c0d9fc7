//! A lack of room in one place must not stop calls that have room enough.

use client::{Error, Expiry, Update};
use futures::future::try_join_all;

use super::transactions::another_server;
use super::*;
use crate::ballast::Ballast;
use crate::machine::Hang;

/// The default timings, on three roomy boxes.
pub fn adjust(recipe: &mut Recipe) {
    make_roomy(recipe, 3, 1);
    (recipe.client.timing.space_patience, recipe.client.timeout) = (ms(1200), ms(2000));
    (recipe.client.timing.tick, recipe.client.timing.release_after) = (ms(1), ms(3000));
    recipe.meta.idle_sweep_every = ms(300);
}

/// Puts values under new keys until the pool is full. Returns the keys that were stored.
pub async fn fill(pool: &Pool, caller: &Caller, prefix: &str) -> Result<Vec<String>, String> {
    pool.auditor.is_hasty.set(true);
    let mut keys = Vec::new();
    loop {
        let key = format!("{prefix}{}", keys.len());
        match caller.server.put(key.clone(), vec![0; 900]).await {
            Ok(()) => keys.push(key),
            Err(Error::Full) => return Ok(keys),
            Err(error) => return Err(format!("a put into a pool that fills up ends as {error:?}")),
        }
    }
}

pub async fn delete_all(caller: &Caller, keys: &[String]) -> Result<(), String> {
    for key in keys {
        caller
            .server
            .delete(key.clone())
            .await
            .map_err(|it| format!("the delete of {key} ends as {it:?}"))?;
    }
    Ok(())
}

/// No mender stands in for them.
fn cut_metas_off(pool: &Pool, model: &ModelBox) {
    kill_all(pool, Role::Mender);
    for meta in pool.with_role(Role::Meta) {
        pool.network.cut(Some(meta.process.clone()), Some(model.process()), pool.world.now() + ms(600_000));
    }
}

fn room_on(pool: &Pool, model: &ModelBox, tier: Tier) -> u64 {
    pool.anatomy(model).segments().map(|segment| segment.room_in(tier)).sum()
}

/// Each gives an empty bucket a record. No scrub folds those away, and the server has never been refused a put.
#[test]
fn deletes_of_absent_keys_leave_a_full_pool_able_to_delete() {
    let with_empty_buckets = |recipe: &mut Recipe| {
        adjust(recipe);
        recipe.geometry.buckets_per_partition = 4096;
        recipe.region_bytes += 256 << 10;
    };
    play_on_seeds(2, with_empty_buckets, async |pool, caller| {
        let keys = fill(pool, &caller, "filler").await?;
        kill_all(pool, Role::Mender);
        let (_, other) = another_server(pool).await?;
        delete_all(&other, &Vec::from_iter((0..2000).map(|index| format!("absent{index}")))).await?;
        delete_all(&caller, &keys[..20]).await
    });
}

/// Each delete rewrites a long header, so together they use the reserve up many times over.
#[test]
fn a_full_pool_deletes_the_keys_of_large_tags_while_puts_are_refused() {
    for length in [900, 30_000] {
        play_on_seeds(2, adjust, async move |pool, caller| {
            let carts = Vec::from_iter((0..160).map(|index| format!("{{cart{}}}{}", index / 40, index % 40)));
            for key in &carts {
                assert_eq!(caller.server.put(key.clone(), "x").await, Ok(()));
            }
            fill(pool, &caller, "filler").await?;
            let is_over = Cell::new(false);
            let puts = async {
                for index in (0..).take_while(|_| !is_over.get()) {
                    let _ = caller.server.put(format!("new{index}"), vec![0; length]).await;
                    pool.world.sleep(ms(5)).await;
                }
            };
            let deletes = async {
                pool.world.sleep(ms(2000)).await;
                let outcome = delete_all(&caller, &carts).await;
                is_over.set(true);
                outcome
            };
            futures::join!(puts, deletes).1?;
            recovers(pool).await
        });
    }
}

/// Its server would take every segment that has a hole, again and again. Garbage in those would never be swept.
#[test]
fn a_put_that_is_too_large_holds_no_segment() {
    play_on_seeds(2, adjust, async |pool, caller| {
        let keys = fill(pool, &caller, "filler").await?;
        delete_all(&caller, &keys[..10]).await?;
        pool.world.sleep(ms(5000)).await;
        let held = || {
            pool.anatomy(&pool.network.boxes[0])
                .segments()
                .filter(|it| matches!(it, Segment::Held(_)))
                .count()
        };
        let before = held();
        assert_eq!(caller.server.put("large", vec![0; 30_000]).await, Err(Error::Full));
        require(held() <= before, "the put has taken segments that were no use to it")?;
        recovers(pool).await
    });
}

/// A paused box misses the deletes that empty a full pool. It stays full until a mender runs.
#[test]
fn a_box_that_has_missed_deletes_costs_only_its_vote() {
    play_on_seeds(2, adjust, async |pool, caller| {
        let full = &pool.network.boxes[2];
        kill_all(pool, Role::Mender);
        let old = fill(pool, &caller, "old").await?;
        full.process().pause_until(pool.world.now() + ms(8000));
        delete_all(&caller, &old).await?;
        pool.world.sleep(ms(10_000)).await;

        let status =
            mender::admin::status(pool.operator(), &pool.addresses()).await.map_err(|it| it.to_string())?;
        let shown: Vec<_> = status.boxes.iter().map(|it| it.room_bytes == Some(0)).collect();
        require(shown == [false, false, true], "status does not name the box that is full")?;

        let new = Vec::from_iter((0..100).map(|index| format!("new{index}")));
        for key in &new {
            let outcome = caller.server.put(key.clone(), vec![1; 3000]).await;
            require(outcome.is_ok(), &format!("two boxes have room, and a put ends as {outcome:?}"))?;
        }
        // The full box lacks the new values, so its copies of these states would be large.
        for key in &new {
            assert_eq!(caller.server.put(format!("{{{key}}}beside"), "x").await, Ok(()));
            assert_eq!(caller.server.delete(format!("{{{key}}}beside")).await, Ok(true));
        }
        pool.world.sleep(ms(1000)).await;
        let reserve_bytes = Tier::Settle.reserve_bytes(&pool.plan.geometry, pool.plan.segments);
        require(room_on(pool, full, Tier::Settle) >= reserve_bytes, "copies have used the last reserve")?;
        require(room_on(pool, full, Tier::Delete) > 0, "copies have used the reserve for deletes")?;

        pool.start(Role::Mender);
        recovers(pool).await
    });
}

/// One box has two replicas and the others one, so it is full when they are half empty. Then another box is lost.
#[test]
fn a_box_that_is_full_of_current_values_is_not_skipped() {
    let adjust = |recipe: &mut Recipe| {
        adjust(recipe);
        make_roomy(recipe, 5, 2);
    };
    play_on_seeds(2, adjust, async |pool, caller| {
        let map = caller.server.node().map();
        let only_one =
            (0..5).find(|&it| map.replicas_on(id(it)).count() == 1).ok_or("no box has one replica")?;
        require((0..5).any(|it| map.replicas_on(id(it)).count() == 2), "no box has two replicas")?;
        let keys = fill(pool, &caller, "key").await?;
        pool.network.boxes[only_one].lose_power(&pool.world);
        for key in &keys {
            let outcome = caller.server.get(key).await.map(|item| item.is_some());
            require(outcome == Ok(true), &format!("two sound replicas run, and a get ends as {outcome:?}"))?;
        }
        delete_all(&caller, &keys).await
    });
}

/// While a box is paused, half of the values of a full pool grow and the others shrink by as much.
#[test]
fn a_full_box_that_lags_first_gets_the_states_that_shrink() {
    play_on_seeds(2, adjust, async |pool, caller| {
        kill_all(pool, Role::Mender);
        let keys = fill(pool, &caller, "key").await?;
        pool.network.boxes[2].process().pause_until(pool.world.now() + ms(20_000));
        let is_early = |key: &&String| pool.plan.geometry.locate(key.as_bytes()).0.index < 64;
        let (growing, shrinking): (Vec<_>, Vec<_>) = keys.iter().partition(is_early);
        delete_all(&caller, &Vec::from_iter(shrinking.iter().map(|&key| key.clone()))).await?;
        pool.world.sleep(ms(1000)).await;
        for (keys, length) in [(shrinking, 10), (growing, 1300)] {
            for key in keys {
                assert_eq!(caller.server.put(key.clone(), vec![1; length]).await, Ok(()));
            }
        }
        pool.world.sleep(ms(20_000)).await;
        pool.start(Role::Mender);
        recovers(pool).await
    });
}

/// The box has nothing left but the reserves for deletes and for gets.
#[test]
fn a_box_without_room_gets_a_value_that_has_shrunk() {
    play_on_seeds(2, adjust, async |pool, caller| {
        let (key, lagging) = (pool.workload.name(0), &pool.network.boxes[2]);
        [Role::Meta, Role::Mender].into_iter().for_each(|role| kill_all(pool, role));
        assert_eq!(caller.server.put(&key, vec![0; 900]).await, Ok(()));
        let writer = pool.start(Role::Server);
        pool.network.cut(
            Some(writer.process.clone()),
            Some(lagging.process()),
            pool.world.now() + ms(60_000),
        );
        pool.world.sleep(ms(4000)).await;
        assert_eq!(writer.caller().ok_or("no writer")?.server.put(&key, vec![1; 100]).await, Ok(()));
        hog(pool, &caller, lagging, |tier| tier >= Tier::Delete);
        pool.start(Role::Mender);
        let (bucket, _) = pool.plan.geometry.locate(&key);
        let has_it =
            || header_on(pool, lagging, bucket).is_some_and(|it| it.state.entries[0].value_bytes == 100);
        pool.eventually(ms(5000), async || require(has_it(), "the replica lags for good")).await
    });
}

/// Meta reaches two boxes, and the servers all three.
#[test]
fn a_box_that_meta_cannot_reach_stops_no_put() {
    play_on_seeds(2, adjust, async |pool, caller| {
        cut_metas_off(pool, &pool.network.boxes[2]);
        for count in 0..1000 {
            let outcome = caller.server.put(format!("key{}", count % 9), vec![0; 900]).await;
            require(outcome.is_ok(), &format!("put {count} ends as {outcome:?}"))?;
        }
        require(caller.server.stats().copies_skipped > 0, "the box was to run out of room")
    });
}

#[test]
fn a_box_that_meta_cannot_reach_stops_no_put_in_a_pool_that_is_nearly_full() {
    play_on_seeds(2, adjust, async |pool, caller| {
        pool.auditor.is_hasty.set(true);
        let unswept = &pool.network.boxes[2];
        let is_nearly_full = || pool.anatomy(unswept).live_bytes() > pool.plan.capacity_bytes() * 81 / 100;
        for index in (0..).take_while(|_| !is_nearly_full()) {
            assert_eq!(caller.server.put(format!("key{index}"), vec![0; 900]).await, Ok(()));
        }
        pool.world.sleep(ms(1000)).await;
        cut_metas_off(pool, unswept);
        let skipped_before = caller.server.stats().copies_skipped;
        for count in 0..300 {
            let outcome = caller.server.put(format!("key{}", count % 9), vec![1; 900]).await;
            require(outcome.is_ok(), &format!("put {count} ends as {outcome:?}"))?;
        }
        require(caller.server.stats().copies_skipped > skipped_before, "the box was to run out of room")
    });
}

#[test]
fn a_pool_that_has_room_takes_values_of_any_size() {
    play_on_seeds(3, Recipe::make_room_for_ballast, async |pool, _| {
        let mut ballast = Ballast::default();
        for percent in [80, 50, 50] {
            ballast.pour(pool, percent).await?;
        }
        ballast.discard(pool).await?;
        recovers(pool).await
    });
}

/// A lease that never acknowledges holds up the sweeps for longer than the put may wait.
#[test]
fn a_put_whose_room_is_on_its_way_is_not_told_that_the_pool_is_full() {
    let adjust = |recipe: &mut Recipe| {
        adjust(recipe);
        (recipe.meta.grace_patience, recipe.client.timeout) = (ms(12_000), ms(6000));
    };
    play_on_seeds(2, adjust, async |pool, caller| {
        let sleeper = pool.start(Role::Server);
        pool.world.sleep(ms(200)).await;
        sleeper.process.pause_until(pool.world.now() + ms(10_000));
        pool.world.sleep(ms(1000)).await;
        pool.network.boxes.iter().for_each(|model| pool.anatomy(model).use_up_free_space());
        let began = pool.world.now();
        let outcome = caller.server.put("key", "value").await;
        require(outcome == Err(Error::Reclaiming), &format!("the put ends as {outcome:?}"))?;
        require(pool.world.now() - began > ms(5900), "the put has not waited until its deadline")?;
        require(caller.server.put("key", "value").await.is_ok(), "the room has not come")
    });
}

/// At the scrub's pace a pass would take longer than it takes the holds to fill the pool.
#[test]
fn holds_that_lapse_unread_never_fill_the_pool() {
    let adjust = |recipe: &mut Recipe| {
        adjust(recipe);
        recipe.geometry.buckets_per_partition = 2048;
        recipe.region_bytes += 144 << 10;
        (recipe.mender.scrub_bytes_per_s, recipe.mender.scrub_rest) = (128 << 10, ms(30));
        recipe.wall_skew_ms = 0;
    };
    play_on_seeds(2, adjust, async |pool, caller| {
        pool.auditor.is_hasty.set(true);
        // The first holds come slowly, until a pass has met some.
        for batch in 0..400 {
            let hold = |index| {
                caller.server.put_expiring(
                    format!("hold{batch}.{index}"),
                    vec![0; 900],
                    Expiry::After(ms(50)),
                )
            };
            let outcome = futures::future::try_join_all((0..if batch < 200 { 1 } else { 8 }).map(hold)).await;
            require(outcome.is_ok(), &format!("batch {batch} ends as {outcome:?}"))?;
            pool.world.sleep(ms(10)).await;
        }
        Ok(())
    });
}

/// The put tries to do without the full box, and each time waits in vain for the third.
#[test]
fn a_put_beside_a_full_box_and_a_hanging_disk_is_told_that_there_is_no_room() {
    // The answer must be the same at whichever moment of its retries a call's time runs out.
    for timeout_ms in (520..=600).step_by(4) {
        let adjust = |recipe: &mut Recipe| {
            make_roomy(recipe, 3, 1);
            (recipe.client.timing.space_patience, recipe.client.timing.step_limit) = (ms(150), ms(80));
            (recipe.client.timeout, recipe.client.timing.hang_up_after) = (ms(timeout_ms), ms(60_000));
        };
        play_on_seeds(2, adjust, async |pool, caller| {
            [Role::Meta, Role::Mender].into_iter().for_each(|role| kill_all(pool, role));
            hog(pool, &caller, &pool.network.boxes[2], |tier| tier > Tier::Put);
            let hang = Hang { until: pool.world.now() + ms(60_000), spares_clean_bytes: false };
            pool.network.boxes[1].hang.set(hang);
            for index in 0..6 {
                let outcome = caller.server.put(format!("key{index}"), "x").await;
                require(outcome == Err(Error::Full), &format!("put {index} ends as {outcome:?}"))?;
            }
            Ok(())
        });
    }
}

/// Some wait for room themselves, and others behind those.
#[test]
fn transactions_that_race_while_the_space_runs_out_are_done_or_told_so() {
    play_on_seeds(8, adjust, async |pool, caller| {
        let callers = [caller, another_server(pool).await?.1, another_server(pool).await?.1];
        [Role::Meta, Role::Mender].into_iter().for_each(|role| kill_all(pool, role));
        let race = async |(index, caller): (usize, &Caller)| {
            let mut refusals = 0;
            while refusals < 6 {
                let keys = ["a", "b", "c", "d"].map(|key| format!("{key}{}", index % 2));
                let (named, value) = (keys.clone(), vec![0; 1 + pool.world.dice.below(300)]);
                let put_all =
                    move |update: &mut Update| named.iter().for_each(|key| update.put(key, value.clone()));
                match caller.server.update(keys, put_all).await {
                    Ok(()) => {}
                    Err(Error::Full) => refusals += 1,
                    Err(error) => return Err(format!("a transaction ends as {error:?}")),
                }
                pool.world.sleep(ms(20)).await;
            }
            Ok(())
        };
        let races = callers.iter().cycle().take(6).enumerate().map(race);
        let fills = callers.iter().zip(["x", "y", "z"]).map(|(caller, prefix)| fill(pool, caller, prefix));
        futures::try_join!(try_join_all(races), try_join_all(fills)).map(drop)
    });
}

#[test]
fn a_full_pool_takes_values_that_shrink() {
    play_on_seeds(20, adjust, async |pool, caller| {
        // Some of these are alone in their buckets, where a put would not look at what it replaces.
        let keys = Vec::from_iter((0..40).map(|index| format!("cart{index}")));
        for key in &keys {
            assert_eq!(caller.server.put(key.clone(), vec![0; 900]).await, Ok(()));
        }
        pool.world.sleep(ms(4000)).await;
        kill_all(pool, Role::Mender);
        pool.network.boxes.iter().for_each(|model| hog(pool, &caller, model, |tier| tier > Tier::Put));
        let has_had_room = Rc::new(Cell::new(false));
        let noted = has_had_room.clone();
        drop(upon(pool, move |pool, access, place| {
            let is_data_box = !pool.network.is_witness_only(access.target);
            if is_data_box && matches!(place, Place::SegmentWord { .. }) {
                noted.update(|noted| noted || room_on(pool, access.target, Tier::Put) > 0);
            }
            false
        }));
        for key in &keys[..4] {
            let outcome = caller.server.put(key.clone(), vec![1; 800]).await;
            require(outcome.is_ok(), &format!("a put that shrinks ends as {outcome:?}"))?;
            pool.world.sleep(ms(50)).await;
            let (bucket, _) = pool.plan.geometry.locate(key.as_bytes());
            let has_it = |model: &Rc<ModelBox>| {
                header_on(pool, model, bucket).is_some_and(|it| it.state.entries[0].value_bytes == 800)
            };
            require(pool.network.boxes.iter().all(has_it), "a value that has shrunk has only two copies")?;
        }
        let both = [keys[4].clone(), keys[5].clone()];
        let shrink =
            move |update: &mut client::Update| both.iter().for_each(|key| update.put(key, vec![1; 100]));
        let outcome = caller.server.update([keys[4].clone(), keys[5].clone()], shrink).await;
        require(outcome.is_ok(), &format!("a transaction that shrinks ends as {outcome:?}"))?;
        let outcome = caller.server.put(keys[6].clone(), vec![1; 900]).await;
        // What has shrunk makes the pool a little less than full, once a sweep has refilled the reserves.
        scene(outcome.is_err() || !has_had_room.get(), "a sweep has made room for puts")?;
        require(outcome.is_err(), "a put that frees nothing has used a reserve")
    });
}

/// Its intents use up the reserve for deletes, and taking them out again needs new headers.
#[test]
fn a_delete_that_is_too_large_for_a_full_pool_leaves_it_able_to_delete() {
    play_on_seeds(2, adjust, async |pool, caller| {
        let carts = Vec::from_iter((0..80).map(|index| format!("{{cart{}}}{}", index / 40, index % 40)));
        for key in &carts {
            assert_eq!(caller.server.put(key.clone(), "x").await, Ok(()));
        }
        fill(pool, &caller, "filler").await?;
        let anchor = format!("{{cart0}}{:0>200}", 0);
        let keys = [anchor, carts[0].clone()].into_iter().chain((0..300).map(|index| format!("hold{index}")));
        let first = carts[0].clone();
        let outcome =
            caller.server.update(keys, move |update: &mut client::Update| update.delete(&first)).await;
        require(outcome.is_err(), "the intents were not to fit")?;
        pool.world.sleep(ms(3000)).await;
        delete_all(&caller, &carts).await?;
        pool.eventually(ms(20_000), async || crate::run::has_no_transaction_left(pool)).await
    });
}

/// A server dies amid a delete across tags. No sweep can bring back the reserve for deletes.
#[test]
fn intents_are_taken_out_when_the_reserve_for_deletes_is_gone() {
    play_on_seeds(2, adjust, async |pool, caller| {
        kill_all(pool, Role::Mender);
        let doomed = ["{cart}goes", "{seat}goes"].map(String::from);
        for key in ["{cart}goes", "{cart}stays", "{seat}goes", "{seat}stays"] {
            assert_eq!(caller.server.put(key, "x").await, Ok(()));
        }
        let dying = pool.start(Role::Server);
        pool.world.sleep(ms(200)).await;
        let (server, keys) = (dying.caller().ok_or("no second server")?.server, doomed.clone());
        let delete = move |update: &mut client::Update| keys.iter().for_each(|key| _ = update.delete(key));
        let (keys, victim) = (doomed.clone(), dying.clone());
        pool.world.spawn(&dying.process, Box::pin(async move { _ = server.update(keys, delete).await }));
        upon(pool, move |pool, _, _| {
            let has_intents = crate::run::has_no_transaction_left(pool).is_err();
            has_intents.then(|| victim.process.pause_until(pool.world.now() + ms(60_000))).is_some()
        })
        .await?;
        pool.kill(&dying);
        pool.world.sleep(ms(5000)).await;
        require(crate::run::has_no_transaction_left(pool).is_err(), "the intents were to stay")?;
        pool.network.boxes.iter().for_each(|model| hog(pool, &caller, model, |tier| tier == Tier::Settle));
        delete_all(&caller, &doomed).await
    });
}

/// While one box is paused, the others take more than it has room for. Then one of those is lost.
#[test]
fn keys_that_a_full_box_has_missed_are_served_after_the_loss_of_another() {
    play_on_seeds(2, adjust, async |pool, caller| {
        kill_all(pool, Role::Mender);
        let full = &pool.network.boxes[2];
        full.process().pause_until(pool.world.now() + ms(5000));
        let keys = Vec::from_iter((0..200).map(|index| format!("key{index}")));
        for key in &keys {
            assert_eq!(caller.server.put(key.clone(), vec![1; 900]).await, Ok(()));
        }
        pool.world.sleep(ms(6000)).await;
        hog(pool, &caller, full, |tier| tier > Tier::Repair);
        pool.network.boxes[0].lose_power(&pool.world);
        let all_are_read = async || {
            for key in &keys {
                let outcome = caller.server.get(key).await.map(drop);
                require(outcome.is_ok(), &format!("two sound replicas run, and a get ends as {outcome:?}"))?;
            }
            Ok::<_, String>(())
        };
        all_are_read().await?;
        // The other keys of some buckets do not fit. Such a write must not be begun, for no get could finish it.
        for key in &keys[..40] {
            let outcome = caller.server.delete(key.clone()).await;
            require(outcome != Err(Error::Unknown), "a delete was begun that cannot be copied")?;
        }
        all_are_read().await?;
        let bucket_of = |key: &String| pool.plan.geometry.locate(key.as_bytes()).0;
        let is_alone = |key: &&String| keys.iter().filter(|it| bucket_of(it) == bucket_of(key)).count() == 1;
        delete_all(&caller, &Vec::from_iter(keys.iter().filter(is_alone).cloned())).await
    });
}

/// The same, with a mender. Nobody needs its copies, and they would stay in the reserves for good.
#[test]
fn the_scrub_leaves_the_last_reserves_of_a_full_box_alone_after_the_loss_of_another() {
    play_on_seeds(2, adjust, async |pool, caller| {
        kill_all(pool, Role::Mender);
        let full = &pool.network.boxes[2];
        full.process().pause_until(pool.world.now() + ms(5000));
        for index in 0..200 {
            assert_eq!(caller.server.put(format!("key{index}"), vec![1; 900]).await, Ok(()));
        }
        pool.world.sleep(ms(6000)).await;
        hog(pool, &caller, full, |tier| tier > Tier::Repair);
        pool.network.boxes[0].lose_power(&pool.world);
        let before = pool.anatomy(full).live_bytes();
        start_dogged_mender(pool, |config| config.timeout = ms(500));
        // The box is full only while the server keeps its lease, and a grace may be shorter than an idle server's rest.
        let era = caller.server.node().era();
        let lease = era.map.find(&full.address).and_then(|it| era.lease(it)).ok_or("no lease")?.clone();
        drop(era);
        let until = pool.world.now() + ms(10_000);
        while pool.world.now() < until {
            caller.server.node().note_busy();
            lease
                .link
                .read(replica::Outlook::ADDRESS, 8, fabric::Flush::No)
                .await
                .map_err(|_| "the box has room again")?;
            pool.world.sleep(ms(4)).await;
        }
        require(pool.anatomy(full).live_bytes() <= before, "the scrub has filled the last reserves")
    });
}

/// The same without a mender, but the last write of each key depends on the time and has lost a race, so it leaves its guard.
#[test]
fn guarded_keys_that_a_full_box_has_missed_are_read_after_the_loss_of_another() {
    read_guarded_keys_beside_a_full_box(false);
}

/// The same, but the last writer dies between its guard and its swap. See docs/known-issues.md.
#[test]
#[should_panic(expected = "two sound replicas run, and a get ends as Err(Unavailable)")]
fn a_key_that_a_dead_writer_has_guarded_is_read_beside_a_full_box_and_a_lost_one() {
    read_guarded_keys_beside_a_full_box(true);
}

fn read_guarded_keys_beside_a_full_box(writer_dies: bool) {
    // Whether a dead writer's guards outnumber the reserves depends on the seed.
    play_on_seeds(if writer_dies { 16 } else { 2 }, adjust, async move |pool, caller| {
        kill_all(pool, Role::Mender);
        let (node, holder) = super::transactions::another_server(pool).await?;
        let full = &pool.network.boxes[2];
        full.process().pause_until(pool.world.now() + ms(15_000));
        let keys = Vec::from_iter((0..200).map(|index| format!("key{index}")));
        for key in &keys {
            assert_eq!(caller.server.put(key.clone(), vec![1; 900]).await, Ok(()));
        }
        for key in &keys {
            let (process, wakes_at, held) = (node.process.clone(), pool.world.now() + ms(20), key.clone());
            let hold = move |update: &mut client::Update| {
                process.pause_until(wakes_at);
                update.put_expiring(&held, vec![2; 900], Expiry::After(ms(600_000)));
            };
            let rival = async {
                pool.world.sleep(ms(5)).await;
                caller.server.put(key.clone(), vec![3; 900]).await
            };
            assert_eq!(futures::join!(holder.server.update([key.clone()], hold), rival), (Ok(()), Ok(())));
        }
        if writer_dies {
            for key in &keys[..40] {
                let (process, held, mut runs) = (node.process.clone(), key.clone(), 0);
                let (wakes_at, server) = (pool.world.now() + ms(60_000), holder.server.clone());
                // All of them have set their guards by the time that this one runs again.
                let is_last = key == &keys[39];
                let hold = move |update: &mut client::Update| {
                    runs += 1;
                    if is_last && runs == 2 {
                        process.pause_until(wakes_at);
                    }
                    update.put_expiring(&held, vec![2; 900], Expiry::After(ms(600_000)));
                };
                let (key, host) = (key.clone(), server.node().context.host.clone());
                host.spawn(Box::pin(async move { _ = server.update([key], hold).await }));
            }
            pool.world.sleep(ms(500)).await;
            pool.kill(&node);
        }
        pool.world.sleep(ms(16_000)).await;
        hog(pool, &caller, full, |tier| tier > Tier::Repair);
        pool.network.boxes[0].lose_power(&pool.world);
        for key in &keys {
            let outcome = caller.server.get(key).await.map(drop);
            require(outcome.is_ok(), &format!("two sound replicas run, and a get ends as {outcome:?}"))?;
        }
        Ok(())
    });
}

/// There are more servers than segments, and each writes a little all the time.
#[test]
fn servers_that_hardly_write_leave_segments_to_the_others() {
    const SERVERS: usize = 24;
    let crowded = |recipe: &mut Recipe| {
        adjust(recipe);
        (recipe.lease_slots, recipe.scratch_bytes) = (2 * SERVERS as u32, 4 * recipe.scratch_bytes);
    };
    play_on_seeds(2, crowded, async |pool, caller| {
        let mut spared = 0..SERVERS / 2;
        kill_all(pool, Role::Mender);
        for model in &pool.network.boxes {
            hog(pool, &caller, model, |tier| tier > Tier::Put || spared.next().is_some());
            spared = 0..SERVERS / 2;
        }
        let servers = Vec::from_iter((0..SERVERS).map(|_| pool.start(Role::Server)));
        pool.world.sleep(ms(500)).await;
        let trickle = async |(number, node): (usize, &Rc<crate::pool::Node>)| {
            let server = node.caller().ok_or("a server has not connected")?.server;
            pool.world.sleep(ms(20 * number)).await;
            for _ in 0..4 {
                let outcome = server.put(format!("cart{number}"), "x").await;
                require(outcome.is_ok(), &format!("a put ends as {outcome:?}"))?;
                pool.world.sleep(ms(1000)).await;
            }
            Ok(())
        };
        futures::future::join_all(servers.iter().enumerate().map(trickle)).await.into_iter().collect()
    });
}

/// Forty servers, and a few segments for them on each box. `act` is given each server and its number.
pub fn crowd_on(
    segments: usize,
    act: impl AsyncFn(&Pool, client::Server, usize) -> Result<(), String> + Copy + 'static,
) {
    const SERVERS: usize = 40;
    let crowded = |recipe: &mut Recipe| {
        adjust(recipe);
        (recipe.lease_slots, recipe.scratch_bytes) = (2 * SERVERS as u32, 4 * recipe.scratch_bytes);
    };
    play_on_seeds(2, crowded, async move |pool, caller| {
        pool.auditor.is_hasty.set(true);
        kill_all(pool, Role::Mender);
        for model in &pool.network.boxes {
            let mut spared = 0..segments;
            hog(pool, &caller, model, |tier| tier > Tier::Put || spared.next().is_some());
        }
        let servers = Vec::from_iter((0..SERVERS).map(|_| pool.start(Role::Server)));
        pool.world.sleep(ms(500)).await;
        let acts = servers.iter().enumerate().map(async |(number, node)| {
            act(pool, node.caller().ok_or("a server has not connected")?.server, number).await
        });
        futures::future::join_all(acts).await.into_iter().collect()
    });
}

#[test]
fn a_crowd_of_servers_passes_a_few_segments_on_at_once() {
    crowd_on(2, async |pool, server, number| {
        pool.world.sleep(ms(20 * number)).await;
        let outcome = server.with_timeout(ms(500)).put(format!("cart{number}"), "x").await;
        require(outcome.is_ok(), &format!("a put ends as {outcome:?}"))
    });
}

/// Each needs a segment on three boxes at once, and most get one on some of them.
#[test]
fn more_servers_than_segments_all_put_at_once() {
    crowd_on(2, async |_, server, number| {
        let outcome = server.with_timeout(ms(500)).put(format!("cart{number}"), "x").await;
        require(outcome.is_ok(), "servers keep each other from the segments")
    });
}

/// A later box is slow to answer the CAS that takes a segment, while the write comes to wait for one on the first.
#[test]
fn a_write_that_waits_for_its_turn_keeps_no_segment_from_a_refill_in_flight() {
    for (nth, delay) in (1..=8).flat_map(|delay| [(1, delay), (2, delay)]) {
        play_on_seeds(2, adjust, async move |pool, caller| {
            kill_all(pool, Role::Mender);
            let (server, later) = (another_server(pool).await?.1, pool.network.boxes[nth].clone());
            for (model, segments) in pool.network.boxes.iter().zip([0, 2, 2]) {
                let mut spared = 0..segments;
                hog(pool, &caller, model, |tier| tier > Tier::Put || spared.next().is_some());
            }
            let held = || pool.anatomy(&later).segments().filter(|it| matches!(it, Segment::Held(_))).count();
            let (before, target) = (held(), later.clone());
            let taken = upon(pool, move |pool, access, place| {
                let strikes = matches!(place, Place::SegmentWord { .. })
                    && is_cas(access)
                    && is_from(access, Role::Server)
                    && Rc::ptr_eq(access.target, &target);
                let (sender, until) = (access.sender.clone(), pool.world.now() + ms(delay));
                strikes.then(|| pool.network.cut(Some(target.process()), Some(sender), until)).is_some()
            });
            let look = async {
                taken.await?;
                pool.world.sleep(ms(delay + 15)).await;
                require(held() == before, "a segment lies idle")
            };
            futures::join!(server.server.put("cart", "x"), look).1
        });
    }
}

/// All boxes seem crowded, but on one of them no turn ever comes.
#[test]
fn a_put_in_a_crowd_does_without_a_box_whose_segments_stay_held() {
    play_on_seeds(2, adjust, async |pool, caller| {
        kill_all(pool, Role::Mender);
        for (model, segments) in pool.network.boxes.iter().zip([0, 2, 2]) {
            let mut spared = 0..segments;
            hog(pool, &caller, model, |tier| tier > Tier::Put || spared.next().is_some());
        }
        for index in 0..6 {
            let outcome = caller.server.put(format!("key{index}"), "x").await;
            require(outcome.is_ok(), &format!("two boxes have room, and a put ends as {outcome:?}"))?;
        }
        Ok(())
    });
}

#[test]
fn servers_that_are_busy_with_gets_leave_segments_to_the_others() {
    crowd_on(20, async |pool, server, number| {
        pool.world.sleep(ms(20 * number)).await;
        let put = server.put(format!("cart{number}"), "x");
        let until = pool.world.now() + ms(2500);
        let stay_busy = async {
            while pool.world.now() < until {
                server.node().note_busy();
                pool.world.sleep(ms(1) / 4).await;
            }
        };
        let (outcome, ()) = futures::join!(put, stay_busy);
        require(outcome.is_ok(), &format!("a put ends as {outcome:?}"))
    });
}

/// Four boxes are three quarters full, so three cannot hold it all.
#[test]
fn a_drain_begins_no_more_moves_than_the_other_boxes_have_room_for() {
    let adjust = |recipe: &mut Recipe| {
        adjust(recipe);
        make_roomy(recipe, 4, 16);
        recipe.geometry.buckets_per_partition = 16;
    };
    play_on_seeds(2, adjust, async |pool, caller| {
        pool.auditor.is_hasty.set(true);
        let percent_of =
            |model: &Rc<ModelBox>| pool.anatomy(model).live_bytes() * 100 / pool.plan.capacity_bytes();
        let fullest = || pool.network.boxes.iter().map(percent_of).max().unwrap_or(0);
        for index in (0..).take_while(|index| index % 16 != 0 || fullest() < 74) {
            assert_eq!(caller.server.put(format!("key{index}"), vec![0; 900]).await, Ok(()));
        }
        pool.world.sleep(ms(4000)).await;
        ask(pool, Wish::Drain { address: pool.network.boxes[0].address.clone() }).await?;
        for _ in 0..50 {
            pool.world.sleep(ms(100)).await;
            require(fullest() <= 90, &format!("the moves have filled a box to {}%", fullest()))?;
        }
        Ok(())
    });
}
