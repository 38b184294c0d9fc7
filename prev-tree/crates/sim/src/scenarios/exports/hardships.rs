//! Exports from far away, of a pool that is full, and beside a box that misses their start.

use futures::future::select;

use super::*;
use crate::scenarios::slow::move_away;

#[test]
fn an_export_from_afar_succeeds_beside_near_writes() {
    let adjust = |recipe: &mut Recipe| {
        few_buckets(recipe);
        (recipe.client.timing.hang_up_after, recipe.client.timing.export_patience) = (ms(3000), ms(5000));
        (recipe.meta.idle_sweep_every, recipe.meta.grace_patience) = (ms(500), ms(1000));
    };
    play_on(adjust, async |pool, caller| {
        let (node, far) = another_server(pool).await?;
        move_away(pool, &node.process.name, ms(80));
        pool.world.sleep(ms(2000)).await;
        let export = async { far.server.export(8, |_, _| true).await.map_err(|error| error.to_string()) };
        let writes = async {
            loop {
                said(caller.server.put("key", "1").await)?;
                pool.world.sleep(ms(5)).await;
            }
        };
        select(Box::pin(export), Box::pin(writes)).await.factor_first().0
    });
}

/// Its closing lasts longer than any write waits.
#[test]
#[should_panic(expected = "nearer to the boxes")]
fn an_export_from_the_other_side_of_the_earth_is_of_one_instant_and_fails_no_call() {
    let adjust = |recipe: &mut Recipe| {
        few_buckets(recipe);
        (recipe.client.timing.hang_up_after, recipe.client.timing.export_patience) = (ms(3000), ms(5000));
        (recipe.client.timing.step_limit, recipe.client.timing.space_patience) = (ms(500), ms(1200));
        (recipe.meta.idle_sweep_every, recipe.meta.grace_patience) = (ms(500), ms(1000));
        recipe.mender.timing = recipe.client.timing.clone();
    };
    play_on_seeds(3, adjust, async |pool, _| {
        let (node, far) = another_server(pool).await?;
        move_away(pool, &node.process.name, ms(300));
        pool.world.sleep(ms(4000)).await;
        let (traffic, began, mut contents) = (Rc::new(Traffic::default()), pool.world.now(), Contents::new());
        traffic.start_writer(pool).await?;
        traffic.start_payer(pool).await?;
        let take = |key: bytes::Bytes, item: client::Item| {
            contents.insert(String::from_utf8_lossy(&key).into(), number(&item.value)).is_none()
        };
        far.server.with_timeout(ms(10_000)).export(8, take).await.map_err(|error| error.to_string())?;
        traffic.judge(&contents, began, pool.world.now())?;
        require(traffic.failures.get() == 0, "a call has failed")
    });
}

/// The export sleeps, so it is the writes that must end it.
#[test]
fn an_export_leaves_a_full_pool_its_reserve_for_deletes() {
    let adjust = |recipe: &mut Recipe| {
        few_buckets(recipe);
        (recipe.geometry.buckets_per_partition, recipe.client.timing.export_patience) = (64, ms(10_000));
        (recipe.client.timing.space_patience, recipe.mender.timing.export_patience) = (ms(1200), ms(10_000));
    };
    play_on_seeds(3, adjust, async |pool, caller| {
        let put = async |place: usize, bytes| {
            said(caller.server.put(format!("key{place}"), "0".repeat(bytes)).await)
        };
        let mut count = 0;
        while put(count, 1000).await.is_ok() {
            count += 1;
        }
        let export = Export::asleep(pool, ms(5000)).await?;
        for place in 0..60 {
            put(place, 900).await?;
        }
        let outcome = export.end(pool, &Traffic::default()).await?.map(drop);
        require(outcome == Err(ExportError::NoRoom), &format!("the export ends as {outcome:?}"))
    });
}

/// The primary is silent to the export at its start. A dead server's swap lands there after the cut, and after a get.
#[test]
fn an_export_holds_no_write_that_lands_late_on_a_box_without_grace() {
    let adjust = |recipe: &mut Recipe| {
        few_buckets(recipe);
        (recipe.client.timing.export_patience, recipe.client.timing.release_after) = (ms(60_000), ms(60_000));
    };
    play_on(adjust, async |pool, caller| {
        let (world, bucket_of) = (&pool.world, |key: &String| pool.plan.geometry.locate(key.as_bytes()).0);
        let mut keys = Vec::from_iter((0..16).map(|it| format!("key{it}")));
        keys.sort_by_key(bucket_of);
        // Their graces would revoke the dead server's lease.
        [Role::Mender, Role::Meta].into_iter().for_each(|role| kill_all(pool, role));
        for key in &keys {
            said(caller.server.put(key.clone(), "1").await)?;
        }
        let (first, last) = (&keys[0], &keys[15]);
        let primary = box_of(pool, bucket_of(last), roles(&caller, bucket_of(last)).await.0);
        let ((node, dying), key) = (another_server(pool).await?, last.clone());
        let (writer, target, lands_at) = (node.process.clone(), primary.clone(), world.now() + ms(4000));
        let held_up = upon(pool, move |pool, access, place| {
            let is_record = matches!((access.verb, place), (Verb::Write { .. }, Place::Heap { .. }));
            let strikes =
                is_record && Rc::ptr_eq(access.sender, &writer) && Rc::ptr_eq(access.target, &target);
            if strikes {
                pool.network.stall(writer.clone(), lands_at);
                writer.pause_until(lands_at + ms(600_000));
            }
            strikes
        });
        world.spawn(&node.process, Box::pin(async move { _ = dying.server.put(key, "2").await }));
        held_up.await?;

        let export = Export::begin(pool, ms(5000)).await?;
        pool.network.cut(Some(export.node.process.clone()), Some(primary.process()), world.now() + ms(2000));
        pool.eventually(ms(3000), async || require(export.has_begun_to_read.get(), "it reads nothing"))
            .await?;
        said(caller.server.put(first.clone(), "2").await)?;
        let read = async || Ok::<_, String>(said(caller.server.get(last).await)?.map(|it| number(&it.value)));
        let seen = read().await?;
        world.sleep((lands_at + ms(100)).saturating_sub(world.now())).await;
        read().await?;
        let held = export.succeeds(pool, &Traffic::default()).await?[last];
        require(Some(held) <= seen, &format!("an export holds {held}, and a later call has seen {seen:?}"))
    });
}

/// Nobody takes it for dead before the pool would be full of old values.
#[test]
fn an_export_that_is_killed_costs_no_put_its_room() {
    let adjust = |recipe: &mut Recipe| {
        few_buckets(recipe);
        (recipe.geometry.buckets_per_partition, recipe.client.timing.space_patience) = (64, ms(1200));
        (recipe.client.timing.export_patience, recipe.mender.timing.export_patience) =
            (ms(60_000), ms(60_000));
    };
    play_on(adjust, async |pool, caller| {
        let put_all = async || {
            for place in 0..130 {
                said(caller.server.put(format!("key{place}"), "0".repeat(2000)).await)?;
                pool.world.sleep(ms(10)).await;
            }
            Ok::<_, String>(())
        };
        put_all().await?;
        pool.kill(&Export::asleep(pool, ms(60_000)).await?.node);
        put_all().await?;
        nothing_stays(pool, &caller).await
    });
}

#[test]
fn a_full_pool_is_exported_beside_puts_that_it_refuses() {
    export_a_full_pool(async |caller, place| {
        _ = caller.server.put(format!("new{place}"), "0".repeat(1000)).await;
    });
}

/// Each leaves an old value that has no place but the reserve for deletes.
#[test]
#[should_panic(expected = "the pool is running out of room")]
fn a_full_pool_is_exported_beside_puts_that_shrink_its_values() {
    export_a_full_pool(async |caller, place| {
        _ = caller.server.put(format!("key{place}"), "0".repeat(900)).await;
    });
}

fn export_a_full_pool(write: impl AsyncFn(&Caller, usize) + Copy + 'static) {
    let adjust = |recipe: &mut Recipe| {
        few_buckets(recipe);
        (recipe.geometry.buckets_per_partition, recipe.client.timing.export_patience) = (64, ms(10_000));
        (recipe.client.timing.space_patience, recipe.mender.timing.export_patience) = (ms(1200), ms(10_000));
    };
    play_on_seeds(3, adjust, async move |pool, caller| {
        let mut count = 0;
        while caller.server.put(format!("key{count}"), "0".repeat(1000)).await.is_ok() {
            count += 1;
        }
        let export = Export::asleep(pool, ms(5000)).await?;
        for place in (0..60).take_while(|_| export.ending.borrow().is_none()) {
            write(&caller, place).await;
        }
        require(export.succeeds(pool, &Traffic::default()).await?.len() == count, "the export lacks keys")
    });
}
