//! Elections, stamps, and disks that come back old.

use mender::admin::{self, Request as Wish};

use super::*;
use crate::machine::Medium;
use crate::run::recovers;

/// Only the box that is away has the last writes: one missed them, and one has an old disk with a good stamp.
fn third_box_is_late(boxes: usize) {
    let adjust = |recipe: &mut Recipe| (recipe.boxes, recipe.mender.rebuild_after) = (boxes, ms(60_000));
    play_on(adjust, async |pool, caller| {
        let (world, (bucket, _)) = (&pool.world, pool.plan.geometry.locate(&pool.workload.name(0)));
        let [old, away, lagging] = &[0, 1, 2].map(|replica| box_of(pool, bucket, replica));
        kill_all(pool, Role::Mender);
        world.sleep(ms(20)).await;
        let image = old.medium.borrow().image();
        lagging.lose_power(world);
        for key in 0..KEYS {
            done(put(pool, &caller, key).await)?;
        }
        [old, away].iter().for_each(|model| model.lose_power(world));
        old.medium.replace(Medium::new(image));
        pool.auditor.one_lost.set(true);
        [old, lagging].iter().for_each(|model| model.boot(world));
        pool.start(Role::Mender);
        read_across_return(pool, &caller, away).await;
        recovers(pool).await
    });
}

#[test]
fn recovery_can_wait_for_the_third_box() {
    third_box_is_late(3);
}

/// Four boxes have not restarted, so the election waits for nobody.
#[test]
fn a_pair_waits_for_the_third_box_under_a_leader() {
    third_box_is_late(7);
}

/// What is left to tell that a disk is from before the last term.
#[derive(Clone, Copy, PartialEq)]
enum Witness {
    Catalog,
    ThirdBox,
    /// Nothing, but recovery is set to wait for every box.
    None,
}

/// A leader dies as it shows its first map. Two boxes take writes; then one is away, and the other is
/// rolled back to before that leader's term.
fn rolled_back_a_term(witness: Witness) {
    let adjust = |recipe: &mut Recipe| {
        recipe.mender.wait_for_third = (witness != Witness::None).then_some(ms(10));
        recipe.mender.rebuild_after = ms(60_000);
    };
    play_on(adjust, async move |pool, caller| {
        let (world, [old, away, third]) = (&pool.world, &pool.network.boxes[..]) else { unreachable!() };
        kill_all(pool, Role::Mender);
        world.sleep(ms(20)).await;
        let (image, leader, until) =
            (old.medium.borrow().image(), pool.start(Role::Mender), world.now() + ms(1000));
        pool.network.cut(Some(caller.process.clone()), Some(third.process()), until);
        if witness != Witness::ThirdBox {
            pool.network.cut(Some(leader.process.clone()), Some(third.process()), until);
        }
        upon(pool, |pool, access, place| {
            let shows = is_from(access, Role::Mender) && is_cas(access) && place == Place::Notice;
            shows.then(|| kill_all(pool, Role::Mender)).is_some()
        })
        .await?;
        for key in 0..KEYS {
            done(put(pool, &caller, key).await)?;
        }
        pool.network.reset(ms(0), |_, _| true);
        [old, away].iter().for_each(|model| model.lose_power(world));
        world.sleep(until.saturating_sub(world.now())).await;
        old.medium.replace(Medium::new(image));
        pool.auditor.one_lost.set(true);
        old.boot(world);
        if witness != Witness::Catalog {
            pool.catalog.keep_memos(0);
        }
        pool.start(Role::Mender);
        read_across_return(pool, &caller, away).await;
        recovers(pool).await
    });
}

#[test]
fn the_catalog_knows_of_a_term_before_its_map_is_shown() {
    rolled_back_a_term(Witness::Catalog);
}

#[test]
fn the_boxes_know_of_a_term_before_its_map_is_shown() {
    rolled_back_a_term(Witness::ThirdBox);
}

#[test]
fn an_election_can_wait_for_the_third_box() {
    rolled_back_a_term(Witness::None);
}

fn hasty_recovery(recipe: &mut Recipe) {
    (recipe.mender.wait_for_third, recipe.mender.rebuild_after) = (Some(ms(10)), ms(60_000));
}

/// The catalog comes back old, and only the mender remembers the stamp that exposes a disk.
#[test]
fn a_mender_forgets_no_stamp_to_an_older_catalog() {
    play_on(hasty_recovery, async |pool, caller| {
        let (world, [old, away, lagging]) = (&pool.world, &pool.network.boxes[..]) else { unreachable!() };
        lagging.lose_power(world);
        world.sleep(ms(100)).await;
        let image = old.medium.borrow().image();
        for key in 0..KEYS {
            done(put(pool, &caller, key).await)?;
        }
        world.sleep(ms(100)).await;
        [old, away].iter().for_each(|model| model.lose_power(world));
        world.sleep(ms(300)).await;
        pool.catalog.keep_memos(1);
        pool.catalog.depose(world.now());
        world.sleep(ms(300)).await;
        old.medium.replace(Medium::new(image));
        pool.auditor.one_lost.set(true);
        [old, lagging].iter().for_each(|model| model.boot(world));
        read_across_return(pool, &caller, away).await;
        recovers(pool).await
    });
}

/// A leader dies as it first writes to an old disk's stamps. Its successor must still know the disk for old.
#[test]
fn an_old_disk_is_marked_before_it_is_stamped() {
    play_on(hasty_recovery, async |pool, caller| {
        let (world, [old, away, lagging]) = (&pool.world, &pool.network.boxes[..]) else { unreachable!() };
        let image = old.medium.borrow().image();
        world.sleep(ms(200)).await;
        kill_all(pool, Role::Mender);
        pool.network.cut(Some(caller.process.clone()), Some(lagging.process()), world.now() + ms(5000));
        for key in 0..KEYS {
            done(put(pool, &caller, key).await)?;
        }
        old.lose_power(world);
        old.medium.replace(Medium::new(image));
        pool.auditor.one_lost.set(true);
        old.boot(world);
        pool.start(Role::Mender);
        upon(pool, |pool, access, place| {
            let writes = Rc::ptr_eq(access.target, &pool.network.boxes[0])
                && matches!(access.verb, Verb::Write { .. });
            (writes && matches!(place, Place::Stamp { .. })).then(|| kill_all(pool, Role::Mender)).is_some()
        })
        .await?;
        away.lose_power(world);
        kill_all(pool, Role::Server);
        let (reader, _) = (pool.start(Role::Server), pool.start(Role::Mender));
        world.sleep(ms(500)).await;
        read_across_return(pool, &reader.caller().ok_or("no reader")?, away).await;
        recovers(pool).await
    });
}

pub async fn ask(pool: &Pool, wish: Wish) -> Result<(), String> {
    admin::request(pool.operator(), &pool.addresses(), wish).await.map_err(|error| error.to_string())
}

async fn drain(pool: &Pool, model: &ModelBox) -> Result<(), String> {
    ask(pool, Wish::Drain { address: model.address.clone() }).await?;
    let left = || pool.map().is_some_and(|map| map.find(&model.address).is_none());
    pool.eventually(ms(5000), async || left().then_some(()).ok_or("a drained box stays".into())).await
}

/// A box is added twice, in different places, and then comes back with an image from the first time:
/// from just before the map named it, or from after.
#[test]
fn an_image_from_another_place_in_the_map_is_an_empty_disk() {
    for named in [false, true] {
        play_on(
            |recipe| (recipe.boxes, recipe.spares) = (4, 1),
            async move |pool, _| {
                let (spare, early) = (&pool.network.boxes[4], Rc::new(Cell::new(Vec::new())));
                let add = || ask(pool, Wish::Add { address: spare.address.clone(), rack: String::new() });
                let swap_disk = |image| {
                    spare.lose_power(&pool.world);
                    spare.medium.replace(Medium::new(image));
                    spare.boot(&pool.world);
                };
                let taken = early.clone();
                let stamped = upon(pool, move |pool, access, place| {
                    let labelled =
                        Rc::ptr_eq(access.target, &pool.network.boxes[4]) && access.target.word(0) != 0;
                    let strikes = labelled && matches!(place, Place::Stamp { .. });
                    strikes.then(|| taken.set(access.target.medium.borrow().image())).is_some()
                });
                add().await.and(stamped.await)?;
                let image = if named { spare.medium.borrow().image() } else { early.take() };
                drain(pool, spare).await?;
                drain(pool, &pool.network.boxes[0]).await?;
                swap_disk(vec![0; image.len()]);
                add().await?;
                assert_eq!(pool.map().and_then(|map| map.find(&spare.address)), Some(0));
                pool.auditor.one_lost.set(true);
                swap_disk(image);
                recovers(pool).await
            },
        );
    }
}

/// Two boxes that hold nothing are drained in the same round.
#[test]
fn boxes_leave_one_at_a_time() {
    let adjust = |recipe: &mut Recipe| {
        (recipe.boxes, recipe.geometry.partitions, recipe.mender.round_every) = (5, 1, ms(300));
    };
    play_on(adjust, async |pool, caller| {
        let (map, boxes) = (caller.server.map(), &pool.network.boxes);
        let idle: Vec<_> = (0..5).filter(|&box_id| map.replicas_on(box_id).next().is_none()).collect();
        for &box_id in &idle {
            let wish = layout::seal(&Wish::Drain { address: boxes[box_id].address.clone() });
            boxes[box_id].store(layout::Scratch::of(boxes[box_id].greeting()).request, &wish);
        }
        pool.world.sleep(ms(1000)).await;
        assert_eq!(pool.map().map(|map| map.members().count()), Some(3));
        recovers(pool).await
    });
}

/// Of four boxes, the one that is leaving is down, and another fails just before the map that removes it.
/// The two that are left are a majority of the new members alone. The audit demands one of both lists.
#[test]
fn a_box_leaves_only_with_a_majority_of_those_before() {
    play_on(
        |recipe| (recipe.boxes, recipe.geometry.partitions) = (4, 1),
        async |pool, caller| {
            let map = caller.server.map();
            let idle =
                (0..4).find(|&box_id| map.replicas_on(box_id).next().is_none()).ok_or("no idle box")?;
            let (leaving, process) =
                (&pool.network.boxes[idle], pool.network.boxes[(idle + 1) % 4].process());
            leaving.lose_power(&pool.world);
            let removing = upon(pool, move |pool, access, place| {
                let Verb::Write { bytes, .. } = access.verb else { return false };
                let label = layout::unseal::<layout::Label>(bytes).filter(|_| place == Place::Label);
                let removes = label.is_some_and(|label| label.map.member(idle).is_none());
                removes.then(|| process.pause_until(pool.world.now() + ms(1500))).is_some()
            });
            ask(pool, Wish::Drain { address: leaving.address.clone() }).await.and(removing.await)?;
            pool.world.sleep(ms(1500)).await;
            recovers(pool).await
        },
    );
}

/// A head is damaged on one box while another, which is being drained, is down for long.
#[test]
fn only_an_operator_gives_up_a_box_that_a_damaged_bucket_needs() {
    for comes_back in [true, false] {
        play_on(
            |recipe| (recipe.boxes, recipe.geometry.partitions, recipe.mender.rebuild_after) = (4, 1, ms(30)),
            async move |pool, caller| {
                let (world, (bucket, ..)) = (&pool.world, lone_key(pool, &caller).await);
                let leaving = box_of(pool, bucket, 0);
                leaving.lose_power(world);
                flip_head(pool, &box_of(pool, bucket, 1), bucket);
                pool.start(Role::Mender);
                ask(pool, Wish::Drain { address: leaving.address.clone() }).await?;
                world.sleep(ms(2000)).await;
                if comes_back {
                    leaving.boot(world);
                    return recovers(pool).await;
                }
                ask(pool, Wish::WriteOff { address: leaving.address.clone() }).await?;
                drain(pool, &leaving).await?;
                match pool.workload.call(&caller, Request::Get { key: 0 }).await {
                    Outcome::NotDone(history::Refusal::Corrupt) => Ok(()),
                    outcome => Err(format!("a get of a lost bucket ended as {outcome:?}")),
                }
            },
        );
    }
}

/// The box loses its disk, and the one box that could take its replica is full.
#[test]
fn a_draining_box_is_refilled_if_no_other_has_room() {
    play_on(
        |recipe| (recipe.boxes, recipe.geometry.partitions) = (4, 1),
        async |pool, caller| {
            let (world, map) = (&pool.world, caller.server.map());
            let idle =
                (0..4).find(|&box_id| map.replicas_on(box_id).next().is_none()).ok_or("no idle box")?;
            let leaving = &pool.network.boxes[(idle + 1) % 4];
            done(put(pool, &caller, 0).await)?;
            hog(pool, &caller, &pool.network.boxes[idle], |_| false);
            ask(pool, Wish::Drain { address: leaving.address.clone() }).await?;
            leaving.lose_power(world);
            leaving.medium.replace(Medium::new(vec![0; pool.recipe.region_bytes as usize]));
            pool.auditor.one_lost.set(true);
            leaving.boot(world);
            world.sleep(ms(500)).await;
            all_active(pool).await
        },
    );
}

/// The box loses its disk, and others take all its space before its replica is rebuilt.
#[test]
fn a_blank_replica_leaves_a_box_that_is_full() {
    play_on(
        |recipe| (recipe.boxes, recipe.geometry.partitions) = (4, 1),
        async |pool, caller| {
            let (world, (bucket, ..)) = (&pool.world, lone_key(pool, &caller).await);
            let full = box_of(pool, bucket, 0);
            full.lose_power(world);
            full.medium.replace(Medium::new(vec![0; pool.recipe.region_bytes as usize]));
            pool.auditor.one_lost.set(true);
            full.boot(world);
            pool.start(Role::Mender);
            let opened = full.clone();
            upon(pool, move |pool, access, place| {
                let opens = Rc::ptr_eq(access.target, &opened) && is_cas(access) && place == Place::Notice;
                opens.then(|| kill_all(pool, Role::Mender)).is_some()
            })
            .await?;
            world.sleep(ms(200)).await;
            hog(pool, &caller, &full, |_| false);
            pool.start(Role::Mender);
            all_active(pool).await
        },
    );
}

/// A source of a move dies just as the bulk has been copied.
#[test]
fn a_move_retires_no_replica_that_its_partition_needs() {
    play_on(
        |recipe| (recipe.boxes, recipe.geometry.partitions, recipe.mender.rebuild_after) = (4, 1, ms(60_000)),
        async |pool, caller| {
            let (world, (bucket, ..)) = (&pool.world, lone_key(pool, &caller).await);
            let (leaving, source) = (box_of(pool, bucket, 0), box_of(pool, bucket, 1));
            let (map, dying) = (caller.server.map(), source.clone());
            let copied = upon(pool, move |pool, access, place| {
                let is_new = |box_id| map.replicas_on(box_id).next().is_none();
                let strikes = is_cas(access)
                    && matches!(place, Place::Head { .. })
                    && map.find(&access.target.address).is_some_and(is_new);
                if strikes {
                    dying.lose_power(&pool.world);
                    access.sender.pause_until(pool.world.now() + ms(20));
                }
                strikes
            });
            pool.start(Role::Mender);
            ask(pool, Wish::Drain { address: leaving.address.clone() }).await.and(copied.await)?;
            world.sleep(ms(500)).await;
            if pool.auditor.shown.borrow().values().any(|map| map.partitions[0][0].status != Status::Active) {
                return Err("a partition was left with one voter".into());
            }
            source.boot(world);
            recovers(pool).await
        },
    );
}

/// A new box takes the id of one that has left, and gets a replica, while the mender's own server is maps behind.
#[test]
fn a_move_never_goes_to_the_box_that_had_its_id_before() {
    play_on(
        |recipe| (recipe.boxes, recipe.spares, recipe.geometry.partitions) = (4, 1, 1),
        async |pool, caller| {
            let (boxes, map) = (&pool.network.boxes, caller.server.map());
            let idle =
                (0..4).find(|&box_id| map.replicas_on(box_id).next().is_none()).ok_or("no idle box")?;
            lone_key(pool, &caller).await;
            kill_all(pool, Role::Meta);
            let mut drowsy = pool.recipe.clone();
            let client = &mut drowsy.mender.client;
            (client.tick, client.hang_up_after, client.timeout) = (ms(3000), ms(60_000), ms(60_000));
            pool.launch(Role::Mender, &drowsy);
            // Until just after one of its beats.
            pool.world.sleep(ms(6100) - pool.world.now()).await;
            drain(pool, &boxes[idle]).await?;
            ask(pool, Wish::Add { address: boxes[4].address.clone(), rack: String::new() }).await?;
            let left = boxes[idle].medium.borrow().image();
            ask(pool, Wish::Drain { address: boxes[(idle + 1) % 4].address.clone() }).await?;
            pool.world.sleep(ms(1000)).await;
            (left == boxes[idle].medium.borrow().image())
                .then_some(())
                .ok_or("a box that left was written".into())
        },
    );
}
