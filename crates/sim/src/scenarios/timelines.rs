//! A server sleeps through a restore of all boxes, in the middle of work whose earlier steps the restore undoes.

use std::cell::RefCell;

use client::Update;

use super::answers::said;
use super::growth::{first_key_in, leave_a_child_unborn, one_partition_of_many_keys};
use super::transactions::{another_server, put_jointly};
use super::*;
use crate::forks::{Images, copy, restore};

/// It covers a restore.
const NAP_MS: usize = 1500;

/// Without the audit and the history, for writes are undone.
pub fn play_unaudited(
    seeds: u64,
    adjust: fn(&mut Recipe),
    script: impl AsyncFnOnce(&Rc<Pool>, Caller) -> Result<(), String> + Copy + 'static,
) {
    on_seeds(seeds, &|seed, traced| {
        let world = World::new(seed, traced);
        let mut recipe =
            Recipe { boxes: 3, spares: 0, menders: 1, lease_slots: 24, ..Recipe::draw(&world.dice) };
        // A call must not give up on boxes that are still closed.
        (recipe.client.timeout, recipe.client.timing.reconnect_every) = (ms(60_000), ms(400));
        adjust(&mut recipe);
        run(Pool::new(world, recipe), async move |pool| {
            pool.init().await?;
            script(&pool, another_server(&pool).await?.1).await
        })
    });
}

/// The mender opens the boxes, and then stands still until well after the nap. In a large pool it takes as long to come to
/// any one bucket.
async fn restore_without_mending(pool: &Rc<Pool>, images: &Images) -> Result<(), String> {
    let opened = upon(pool, |pool, access, _| {
        let is_open = |model: &Rc<ModelBox>| model.process().is_alive() && pool.map_on(model).is_some();
        let strikes = is_from(access, Role::Mender) && pool.network.boxes.iter().all(is_open);
        strikes.then(|| access.sender.pause_until(pool.world.now() + ms(2 * NAP_MS))).is_some()
    });
    restore(pool, images).await;
    opened.await
}

/// Each restart since the copy is a generation that the restored pool gives again.
#[test]
fn a_write_in_doubt_is_not_sought_in_a_restored_pool() {
    for restarts in 0..6 {
        play_unaudited(3, one_partition, async move |pool, Caller { server, .. }| {
            let (_, other) = another_server(pool).await?;
            said(server.put("seat", "copied").await)?;
            pool.world.sleep(ms(100)).await;
            let images = copy(pool);
            for _ in 0..restarts {
                restart(pool, &pool.network.boxes[..1]);
                pool.world.sleep(ms(1000)).await;
            }
            let swapped = upon(pool, |pool, access, place| {
                let wakes_at = pool.world.now() + ms(NAP_MS);
                let strikes = is_from(access, Role::Server) && swaps_head(access, place);
                strikes.then(|| access.sender.pause_until(wakes_at)).is_some()
            });
            let fork = async {
                swapped.await?;
                restore(pool, &images).await;
                all_active(pool).await?;
                pool.eventually(ms(5000), async || said(other.server.put("seat", "restored").await)).await?;
                require(
                    upon(pool, |pool, access, place| quarantines(pool, access, place)).await.is_err(),
                    "a sound replica is quarantined",
                )
            };
            let (outcome, forked) = futures::join!(server.put("seat", "in doubt"), fork);
            forked?;
            require(outcome == Err(client::Error::Unknown), &format!("the put ends as {outcome:?}"))?;
            let seat = said(other.server.get("seat").await)?.map(|it| it.value);
            require(seat == Some("restored".into()), &format!("the seat is {seat:?}"))
        });
    }
}

/// The server has borne a child, and has yet to drop its keys from the parent. The copy is from before the birth.
#[test]
fn a_parent_sheds_no_keys_for_a_child_that_a_restore_has_undone() {
    let adjust = |recipe: &mut Recipe| {
        one_partition_of_many_keys(recipe);
        // The parent is tried for a few ticks, and the server must have its leases back by then.
        (recipe.client.timing.tick, recipe.client.timing.suspect_after) = (ms(10), ms(30));
    };
    play_unaudited(6, adjust, async |pool, caller| {
        let keys = [0, 1].map(|index| pool.workload.name(first_key_in(pool, index)));
        for key in &keys {
            said(caller.server.put(key.clone(), "sold").await)?;
        }
        let child = leave_a_child_unborn(pool, &caller).await?;
        let (images, process) = (copy(pool), caller.process.clone());
        let turns_to_parent = upon(pool, move |pool, access, place| {
            let is_born =
                || header_on(pool, access.target, child).is_some_and(|it| !it.state.entries.is_empty());
            let strikes = Rc::ptr_eq(access.sender, &process)
                && matches!(place, Place::Head { index: 0, .. })
                && is_born();
            strikes.then(|| process.pause_until(pool.world.now() + ms(NAP_MS))).is_some()
        });
        let fork = async {
            turns_to_parent.await?;
            restore_without_mending(pool, &images).await
        };
        let (found, forked) = futures::join!(caller.server.get(&keys[1]), fork);
        forked?;
        require(said(found)?.is_some(), "the get that has split the bucket finds nothing")?;
        for key in &keys {
            require(said(caller.server.get(key).await)?.is_some(), &format!("{key:?} is lost"))?;
        }
        Ok(())
    });
}

/// A new server writes `keys` in one transaction, which may be joint. The copy is made just before one of its writes, and it
/// falls asleep as it begins a later one. Returns false if it makes fewer writes.
async fn restore_amid(
    pool: &Rc<Pool>,
    keys: Vec<String>,
    is_joint: bool,
    (copied_at, stopped_at): (usize, usize),
) -> Result<bool, String> {
    if is_joint {
        // It would not begin while a replica is catching up.
        let is_whole = || pool.map().is_some_and(|map| is_all_active(&map));
        pool.eventually(ms(30_000), async || require(is_whole(), "a replica stays out")).await?;
    }
    let (node, Caller { server, .. }) = another_server(pool).await?;
    let (process, writes, images) = (node.process.clone(), Cell::new(0), Rc::new(RefCell::new(Vec::new())));
    let kept = images.clone();
    let stopped = upon(pool, move |pool, access, place| {
        let is_write =
            Rc::ptr_eq(access.sender, &process) && crate::trap::server_proposes(pool, access, place);
        writes.update(|writes| writes + usize::from(is_write));
        if is_write && writes.get() == copied_at {
            kept.replace(copy(pool));
        }
        (writes.get() == stopped_at).then(|| process.pause_until(pool.world.now() + ms(NAP_MS))).is_some()
    });
    let host = server.node().context.host.clone();
    if is_joint {
        host.spawn(Box::pin(async move { _ = put_jointly(server, keys).await }));
    } else {
        let named = keys.clone();
        let put_all = move |update: &mut Update| keys.iter().for_each(|key| update.put(key, ""));
        host.spawn(Box::pin(async move { _ = server.update(named, put_all).await }));
    }
    let has_stopped = stopped.await.is_ok();
    if has_stopped {
        restore_without_mending(pool, &images.take()).await?;
        pool.world.sleep(ms(2 * NAP_MS)).await;
    }
    pool.kill(&node);
    Ok(has_stopped)
}

#[test]
fn a_transaction_that_sleeps_through_a_restore_is_applied_whole_or_not_at_all() {
    restore_amid_each_write(false);
}

#[test]
fn a_batch_that_sleeps_through_a_restore_is_applied_whole_or_not_at_all() {
    restore_amid_each_write(true);
}

fn restore_amid_each_write(is_joint: bool) {
    play_unaudited(
        2,
        |recipe| make_roomy(recipe, 3, 2),
        async move |pool, Caller { server, .. }| {
            for tags in [2, 3] {
                for at in (1..).flat_map(|stopped| (1..=stopped).map(move |copied| (copied, stopped))) {
                    let keys = Vec::from_iter((0..tags).map(|tag| format!("{tag} of {tags} at {at:?}")));
                    if !restore_amid(pool, keys.clone(), is_joint, at).await? {
                        require(at.1 > tags + 1, &format!("a transaction takes fewer than {} writes", at.1))?;
                        break;
                    }
                    let mut present = 0;
                    for key in &keys {
                        present += usize::from(said(server.delete(key.clone()).await)?);
                    }
                    require(present % tags == 0, &format!("{present} of {keys:?} have been written"))?;
                }
            }
            Ok(())
        },
    );
}

#[test]
fn a_damaged_plea_for_a_higher_map_is_ignored() {
    play(async |pool, caller| {
        let model = &pool.network.boxes[0];
        model.store(layout::Scratch::of(model.greeting()).map_ahead, &[0xff; 8]);
        pool.world.sleep(ms(200)).await;
        done(put(pool, &caller, 0).await)?;
        recovers(pool).await
    });
}
