//! Each reserve is there for those whom it is meant for, and is spent on nobody else.

use client::internal::Reading;
use client::{Error, Expiry};

use super::*;
use crate::anatomy::MapFacts;

pub fn roomy(recipe: &mut Recipe) {
    make_roomy(recipe, 3, 1);
    recipe.wall_skew_ms = 0;
}

fn rooms_in(pool: &Pool, tier: Tier) -> Vec<u64> {
    let room_on = |model| pool.anatomy(model).segments().map(|segment| segment.room_in(tier)).sum();
    pool.network.boxes.iter().map(|model| room_on(model)).collect()
}

/// Stops meta and the mender, and waits until the servers have given back their segments.
pub async fn stop_workers(pool: &Pool) {
    pool.world.sleep(ms(300)).await;
    [Role::Meta, Role::Mender].into_iter().for_each(|role| kill_all(pool, role));
    pool.world.sleep(ms(300)).await;
}

#[test]
fn a_get_can_delete_an_expired_key_when_deletes_have_no_room() {
    play_on_seeds(2, roomy, async |pool, caller| {
        // With a key left in it, the bucket needs a record.
        assert_eq!(caller.server.put("{cart}stays", "x").await, Ok(()));
        assert_eq!(caller.server.put_expiring("{cart}lapses", "x", Expiry::After(ms(1000))).await, Ok(()));
        stop_workers(pool).await;
        pool.network.boxes.iter().for_each(|model| hog(pool, &caller, model, |tier| tier == Tier::Settle));
        pool.world.sleep(ms(1000)).await;
        let outcome = caller.server.get("{cart}lapses").await;
        require(outcome == Ok(None), &format!("the get ends as {outcome:?}"))
    });
}

/// `Full` would tell a caller that stores nothing to delete keys, and not to try again.
#[test]
fn a_snapshot_that_cannot_delete_an_expired_key_is_not_told_that_the_pool_is_full() {
    play_on_seeds(2, roomy, async |pool, caller| {
        assert_eq!(caller.server.put("{cart}stays", "x").await, Ok(()));
        assert_eq!(caller.server.put_expiring("{cart}lapses", "x", Expiry::After(ms(1000))).await, Ok(()));
        stop_workers(pool).await;
        pool.network.boxes.iter().for_each(|model| hog(pool, &caller, model, |_| false));
        pool.world.sleep(ms(1000)).await;
        for other in ["{cart}stays", "seat"] {
            let keys = vec!["{cart}lapses".into(), other.into()];
            let reading = || Reading { may_write: false, ..Reading::all() };
            let outcome = caller.server.update_reading(keys, reading, |it| it.get("{cart}lapses")).await;
            require(outcome == Err(Error::Unavailable), &format!("with {other}, it ends as {outcome:?}"))?;
        }
        Ok(())
    });
}

/// The mender dies as soon as servers know of a doubling, and only the last reserve is left.
#[test]
fn puts_do_not_spend_the_last_reserve_on_splits() {
    play_on_seeds(2, roomy, async |pool, caller| {
        let keys = Vec::from_iter((0..40).map(|index| format!("key{index}")));
        for key in &keys {
            assert_eq!(caller.server.put(key.clone(), vec![1; 100]).await, Ok(()));
        }
        kill_all(pool, Role::Mender);
        start_dogged_mender(pool, |config| config.levels_max = 1);
        upon(pool, |pool, access, _| {
            let is_splitting = |map: Map| map.partitions[0].growth.is_splitting();
            let is_shown = raises_epoch(access) && pool.map_on(access.target).is_some_and(is_splitting);
            is_shown.then(|| access.sender.pause_until(pool.world.now() + ms(60_000))).is_some()
        })
        .await?;
        stop_workers(pool).await;
        pool.network.boxes.iter().for_each(|model| hog(pool, &caller, model, |tier| tier == Tier::Settle));
        let map = caller.server.node().map();
        let moving = Vec::from_iter(keys.iter().filter(|key| map.locate(key.as_bytes()).0.index >= 128));
        require(!moving.is_empty(), "no key moves")?;
        let puts = moving.iter().map(|&key| caller.server.put(key.clone(), "x"));
        require(futures::future::join_all(puts).await.iter().all(Result::is_err), "a put has found room")?;
        let has_child = |key: &&String| {
            let header = header_on(pool, &pool.network.boxes[0], map.locate(key.as_bytes()).0);
            header.is_some_and(|header| !header.state.entries.is_empty())
        };
        require(!moving.iter().any(has_child), "a put has split a bucket from the last reserve")?;
        let outcome = caller.server.get(moving[0]).await.map(|item| item.is_some());
        require(outcome == Ok(true), &format!("a get ends as {outcome:?}"))
    });
}

/// Meta is dead, and the damaged replica's box has no room.
#[test]
fn a_repair_that_cannot_end_spends_nothing() {
    play_on_seeds(2, roomy, async |pool, caller| {
        assert_eq!(caller.server.put("key", vec![1; 900]).await, Ok(()));
        stop_workers(pool).await;
        let (bucket, _) = pool.plan.geometry.locate(b"key");
        let [damaged, sound] = [0, 1].map(|index| &pool.network.boxes[index]);
        spoil_head(pool, damaged, bucket);
        hog(pool, &caller, damaged, |_| false);
        let rank = || header_on(pool, sound, bucket).map(|header| header.state.rank);
        let before = rank();
        pool.start(Role::Mender);
        pool.anatomy(damaged).unswept(&pool.world, pool.world.sleep(ms(3000))).await;
        let head = damaged.word(slot_on(pool, damaged, bucket));
        require(pool.anatomy(damaged).is_quarantined(head), "the mender has not met the damage")?;
        require(rank() == before, "the mender writes again and again")
    });
}

/// One replica is damaged. Another has missed a value, and its box has only the last two reserves.
#[test]
fn a_repair_does_not_fill_the_reserve_for_deletes() {
    play_on_seeds(3, roomy, async |pool, caller| {
        let (bucket, primary, [holder, _]) = lone_key(pool, &caller).await;
        let lagging = Replica::POSITIONS.into_iter().find(|it| ![primary, holder].contains(it));
        let lagging = box_of(pool, bucket, lagging.ok_or("no third replica")?);
        let writer = pool.start(Role::Server);
        let for_ever = pool.world.now() + ms(60_000);
        pool.network.cut(Some(writer.process.clone()), Some(lagging.process()), for_ever);
        pool.world.sleep(ms(4000)).await;
        let server = writer.caller().ok_or("no writer")?.server;
        assert_eq!(server.put(pool.workload.name(0), vec![1; 3000]).await, Ok(()));
        stop_workers(pool).await;
        spoil_head(pool, &box_of(pool, bucket, primary), bucket);
        hog(pool, &caller, &lagging, |tier| tier >= Tier::Delete);
        let before = rooms_in(pool, Tier::Delete);
        pool.start(Role::Mender);
        pool.anatomy(&lagging).unswept(&pool.world, pool.world.sleep(ms(3000))).await;
        require(rooms_in(pool, Tier::Delete) == before, "the repair has used the reserve for deletes")
    });
}

/// Meta is dead and the free list is empty. There are five times as many servers as segments in the reserves.
#[test]
fn many_servers_share_the_reserves() {
    const SERVERS: usize = 40;
    const ROUNDS: usize = 2;
    let crowded = |recipe: &mut Recipe| {
        roomy(recipe);
        (recipe.lease_slots, recipe.scratch_bytes) = (2 * SERVERS as u32, 4 * recipe.scratch_bytes);
        (recipe.client.timing.space_patience, recipe.client.timeout) = (ms(1200), ms(2000));
        recipe.client.timing.tick = ms(1);
    };
    play_on_seeds(3, crowded, async |pool, caller| {
        pool.auditor.is_hasty.set(true);
        let servers = Vec::from_iter((0..SERVERS).map(|_| pool.start(Role::Server)));
        kill_all(pool, Role::Mender);
        for index in 0..SERVERS * ROUNDS {
            assert_eq!(caller.server.put(format!("{{{index}}}stays"), "x").await, Ok(()));
            let lapses =
                caller.server.put_expiring(format!("{{{index}}}lapses"), "x", Expiry::After(ms(3000)));
            assert_eq!(lapses.await, Ok(()));
        }
        stop_workers(pool).await;
        pool.network.boxes.iter().for_each(|model| hog(pool, &caller, model, |tier| tier > Tier::Put));
        pool.world.sleep(ms(3000)).await;
        let get_expired = async |(first, node): (usize, &Rc<crate::pool::Node>)| {
            let server = node.caller().ok_or("a server has not connected")?.server;
            for index in (first..).step_by(SERVERS).take(ROUNDS) {
                let outcome = server.get(format!("{{{index}}}lapses")).await;
                require(outcome == Ok(None), &format!("a get ends as {outcome:?}"))?;
            }
            Ok(())
        };
        futures::future::join_all(servers.iter().enumerate().map(get_expired)).await.into_iter().collect()
    });
}

/// The mender dies as a move begins, and so do meta and another box. The old and the incoming replica count as one, so
/// some gets must first copy their buckets to the incoming one, whose box has nothing left but the last reserve.
/// Then they veto the move.
#[test]
fn gets_beside_a_stalled_move_go_on_when_the_last_reserve_is_gone() {
    const VALUE_BYTES: usize = 900;
    play_on_seeds(
        2,
        |recipe| make_roomy(recipe, 4, 1),
        async |pool, caller| {
            let keys = Vec::from_iter((0..150).map(|index| format!("key{index}")));
            for key in &keys {
                assert_eq!(caller.server.put(key.clone(), vec![1; VALUE_BYTES]).await, Ok(()));
            }
            let [leaving, dying] = [Replica::A, Replica::B].map(|it| box_of(pool, Bucket::default(), it));
            let incoming = &pool.network.boxes[idle_box(&caller.server.node().map())?];
            leave_request(&leaving, &Wish::Drain { address: leaving.address.clone() });
            upon(pool, |pool, access, _| {
                let is_moving = |model| {
                    pool.map_on(model).is_some_and(|it| it.partitions[0].membership.moving().is_some())
                };
                let is_shown =
                    raises_epoch(access) && pool.network.boxes.iter().all(|model| is_moving(model));
                is_shown.then(|| access.sender.pause_until(pool.world.now() + ms(60_000))).is_some()
            })
            .await?;
            stop_workers(pool).await;
            dying.lose_power(&pool.world);
            hog(pool, &caller, incoming, |tier| tier == Tier::Settle);

            for key in &keys {
                require(caller.server.get(key).await.is_ok(), "a get is refused beside two sound replicas")?;
            }
            let group = caller.server.node().era().group(Bucket::default());
            require(!group.members().contains(Replica::Incoming), "the reserve was to run out")
        },
    );
}

/// Meta is dead, and the gets need many times the last reserve.
#[test]
fn gets_of_expired_keys_go_on_without_meta() {
    get_expired_keys_without(&[Role::Meta], false);
}

#[test]
fn gets_of_expired_keys_go_on_with_no_meta_and_no_mender() {
    get_expired_keys_without(&[Role::Meta, Role::Mender], false);
}

#[test]
fn updates_that_only_read_expired_keys_go_on_with_no_meta_and_no_mender() {
    get_expired_keys_without(&[Role::Meta, Role::Mender], true);
}

fn get_expired_keys_without(dead: &'static [Role], by_update: bool) {
    let patient = |recipe: &mut Recipe| {
        roomy(recipe);
        (recipe.client.timing.space_patience, recipe.client.timeout) = (ms(1200), ms(2000));
    };
    play_on_seeds(2, patient, async move |pool, caller| {
        pool.auditor.is_hasty.set(true);
        let holds = Vec::from_iter((0..200).map(|index| format!("{{cart{}}}{index}", index % 10)));
        for (index, hold) in (0..).zip(&holds) {
            // One after another, so that each needs a write of its own.
            let expiry = Expiry::At(caller.server.now().expect("the clocks agree") + ms(5000 + 10 * index));
            assert_eq!(caller.server.put_expiring(hold.clone(), "x", expiry).await, Ok(()));
        }
        dead.iter().for_each(|&role| kill_all(pool, role));
        pool.world.sleep(ms(300)).await;
        pool.network.boxes.iter().for_each(|model| pool.anatomy(model).use_up_free_space());
        for hold in &holds {
            loop {
                let key = hold.clone();
                let item = if by_update {
                    caller.server.update([hold.clone()], move |update| update.get(&key)).await
                } else {
                    caller.server.get(hold).await
                };
                match item {
                    Ok(Some(_)) => pool.world.sleep(ms(2)).await,
                    Ok(None) => break,
                    Err(error) => return Err(format!("a get ends as {error:?}")),
                }
            }
        }
        dead.iter().for_each(|&role| drop(pool.start(role)));
        recovers(pool).await
    });
}

/// Meta is dead as the index begins to double, and the values that move are many times the last reserve.
#[test]
fn gets_go_on_without_meta_while_the_index_doubles() {
    get_amid_a_doubling(true);
}

#[test]
fn gets_go_on_with_no_meta_and_no_mender_while_the_index_doubles() {
    get_amid_a_doubling(false);
}

fn get_amid_a_doubling(has_mender: bool) {
    let patient = |recipe: &mut Recipe| {
        roomy(recipe);
        (recipe.client.timing.space_patience, recipe.client.timeout) = (ms(1200), ms(2000));
    };
    play_on_seeds(2, patient, async move |pool, caller| {
        pool.auditor.is_hasty.set(true);
        let keys = Vec::from_iter((0..60).map(|index| format!("key{index}")));
        for key in &keys {
            assert_eq!(caller.server.put(key.clone(), vec![1; 2000]).await, Ok(()));
        }
        kill_all(pool, Role::Mender);
        start_dogged_mender(pool, |config| config.levels_max = 1);
        upon(pool, |pool, access, _| {
            let is_splitting = |map: Map| map.partitions[0].growth.is_splitting();
            let is_shown = raises_epoch(access) && pool.map_on(access.target).is_some_and(is_splitting);
            is_shown.then(|| access.sender.pause_until(pool.world.now() + ms(60_000))).is_some()
        })
        .await?;
        stop_workers(pool).await;
        pool.network.boxes.iter().for_each(|model| pool.anatomy(model).use_up_free_space());
        if has_mender {
            start_dogged_mender(pool, |_| ());
        }
        pool.world.sleep(ms(1000)).await;
        for key in &keys {
            let outcome = caller.server.get(key).await.map(|item| item.is_some());
            require(outcome == Ok(true), &format!("a get ends as {outcome:?}"))?;
        }
        Ok(())
    });
}

#[test]
fn deletes_go_on_without_meta() {
    play_on_seeds(2, room::adjust, async |pool, caller| {
        let keys = Vec::from_iter((0..40).map(|index| format!("{{cart}}{index}")));
        for key in &keys {
            assert_eq!(caller.server.put(key.clone(), "x").await, Ok(()));
        }
        pool.world.sleep(ms(4000)).await;
        kill_all(pool, Role::Meta);
        pool.network.boxes.iter().for_each(|model| pool.anatomy(model).use_up_free_space());
        room::delete_all(&caller, &keys).await
    });
}

/// Meta is dead. A box comes back with no free space, and has missed more than its reserves could take.
#[test]
fn a_restarted_box_catches_up_without_meta() {
    play_on_seeds(2, room::adjust, async |pool, caller| {
        let restarted = &pool.network.boxes[2];
        restarted.lose_power(&pool.world);
        for index in 0..100 {
            assert_eq!(caller.server.put(format!("key{index}"), vec![1; 900]).await, Ok(()));
        }
        kill_all(pool, Role::Meta);
        pool.anatomy(restarted).use_up_free_space();
        restarted.boot(&pool.world);
        let has_it_all = async || {
            let is_there = |map: Map| map.is_complete() && pool.anatomy(restarted).live_bytes() > 90_000;
            require(pool.map().is_some_and(is_there), "the box gets no room to catch up")
        };
        pool.eventually(ms(10_000), has_it_all).await
    });
}

/// The stand-in has so little memory that it would need a minute for all its passes.
#[test]
fn a_meta_that_comes_back_takes_over_from_a_stand_in() {
    play_on_seeds(2, room::adjust, async |pool, caller| {
        room::fill(pool, &caller, "key").await?;
        stop_workers(pool).await;
        let (node, address) = (caller.server.node(), &pool.network.boxes[0].address);
        let lease =
            node.map().find(address).and_then(|it| node.era().lease(it).cloned()).ok_or("no lease")?;
        let wanted = layout::Scratch::of(lease.link.greeting()).sweep_wanted;
        lease.link.write(wanted, &replica::board::SWEEP_NEEDED.to_le_bytes(), fabric::Flush::No);
        let stand_in = meta::StandIn {
            host: &*node.context.host,
            address,
            watch: &lease.link,
            plan: &lease.plan,
            marks_max: 1,
            patience: ms(1000),
            is_for_reads: false,
        };
        let began = pool.world.now();
        let meta_comes_back = async {
            pool.world.sleep(ms(3000)).await;
            pool.start(Role::Meta);
        };
        let (lasted, ()) =
            futures::join!(async { (stand_in.run().await, pool.world.now() - began).1 }, meta_comes_back);
        require(lasted > ms(3000) && lasted < ms(6000), "the stand-in has kept meta out")
    });
}
