//! Elections, and disks that come back old.

use layout::{Label, Nameplate, Scratch, Term};

use super::transactions::another_server;
use super::*;
use crate::machine::Medium;

/// Only the box that is away has the last writes: one missed them, and one has an old disk.
fn third_box_is_late(boxes: usize) {
    let adjust = |recipe: &mut Recipe| (recipe.boxes, recipe.mender.rebuild_after) = (boxes, ms(60_000));
    play_on(adjust, async |pool, caller| {
        let (world, (bucket, _)) = (&pool.world, pool.plan.geometry.locate(&pool.workload.name(0)));
        let [old, away, lagging] = &Replica::POSITIONS.map(|replica| box_of(pool, bucket, replica));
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
    /// Nothing, but the pool has no witness-only box, and so waits for every box.
    None,
}

/// A leader dies as it shows its first map. Two boxes take writes; then one is away, and the other is
/// rolled back to before that leader's term.
fn rolled_back_a_term(witness: Witness) {
    let adjust = |recipe: &mut Recipe| {
        recipe.has_witness_boxes = witness != Witness::None;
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
        upon(pool, |pool, access, _| {
            let shows = is_from(access, Role::Mender) && raises_epoch(access);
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
    (recipe.mender.wait_for_third, recipe.mender.rebuild_after) = (ms(10), ms(60_000));
}

/// The catalog comes back old, beside an old disk.
#[test]
fn an_older_catalog_hides_no_old_disk() {
    [false, true].into_iter().for_each(meet_an_older_catalog);
}

fn meet_an_older_catalog(writer_dies: bool) {
    play_on_seeds(16, hasty_recovery, async move |pool, caller| {
        let (world, [old, away, lagging]) = (&pool.world, &pool.network.boxes[..]) else { unreachable!() };
        let writer = if writer_dies { Some(another_server(pool).await?) } else { None };
        lagging.lose_power(world);
        world.sleep(ms(100)).await;
        let image = old.medium.borrow().image();
        for key in 0..KEYS {
            done(put(pool, writer.as_ref().map_or(&caller, |it| &it.1), key).await)?;
        }
        world.sleep(ms(100)).await;
        writer.iter().for_each(|(node, _)| pool.kill(node));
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

/// A leader dies as it first writes to an old disk's nameplate. Its successor must still know the disk for old.
#[test]
fn an_old_disk_is_marked_before_it_is_formatted() {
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
        upon(pool, |pool, access, _| {
            let strikes = Rc::ptr_eq(access.target, &pool.network.boxes[0]) && writes_nameplate(access);
            strikes.then(|| kill_all(pool, Role::Mender)).is_some()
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
                let named_it = upon(pool, move |pool, access, _| {
                    let labelled =
                        Rc::ptr_eq(access.target, &pool.network.boxes[4]) && access.target.word(0) != 0;
                    let strikes = labelled && writes_nameplate(access);
                    strikes.then(|| taken.set(access.target.medium.borrow().image())).is_some()
                });
                add().await.and(named_it.await)?;
                let image = if named { spare.medium.borrow().image() } else { early.take() };
                drain(pool, spare).await?;
                drain(pool, &pool.network.boxes[0]).await?;
                swap_disk(vec![0; image.len()]);
                add().await?;
                assert_eq!(pool.map().and_then(|map| map.find(&spare.address)), Some(id(0)));
                pool.auditor.one_lost.set(true);
                swap_disk(image);
                let is_let_in =
                    |map: &Map| map.member(id(0)).is_some_and(|it| it.admits(spare.greeting().boot));
                await_map(pool, "the box is left out", is_let_in).await?;
                recovers(pool).await
            },
        );
    }
}

/// Two boxes that hold nothing are drained in the same round.
#[test]
fn two_voters_that_are_drained_at_once_both_leave() {
    let adjust = |recipe: &mut Recipe| {
        (recipe.boxes, recipe.geometry.partitions, recipe.mender.round_every) = (5, 1, ms(300));
    };
    play_on(adjust, async |pool, caller| {
        let (map, boxes) = (caller.server.node().map(), &pool.network.boxes);
        let idle: Vec<_> = (0..5).filter(|&box_id| map.replicas_on(id(box_id)).next().is_none()).collect();
        for &box_id in &idle {
            let wish = layout::seal(&Wish::Drain { address: boxes[box_id].address.clone() });
            boxes[box_id].store(Scratch::of(boxes[box_id].greeting()).request, &wish);
        }
        // They first leave the lists of witnesses, which takes a tick and a few rounds.
        let have_left =
            async || require(pool.map().is_some_and(|map| map.members().count() <= 3), "a drained box stays");
        pool.eventually(ms(4500), have_left).await?;
        assert_eq!(pool.map().map(|map| map.members().count()), Some(3));
        recovers(pool).await
    });
}

/// Of four boxes, the voter that is leaving is down, and another fails just before the map that takes its vote.
/// The two that are left are a majority of the new voters alone. The audit demands one of both lists.
#[test]
fn a_voter_leaves_only_with_a_majority_of_those_before() {
    let adjust = |recipe: &mut Recipe| {
        (recipe.boxes, recipe.geometry.partitions, recipe.mender.rebuild_after) = (4, 1, ms(60_000));
    };
    play_on(adjust, async |pool, caller| {
        let voters = caller.server.node().map().voters;
        let (leaving, process) = (&pool.network.boxes[0], pool.network.boxes[1].process());
        leaving.lose_power(&pool.world);
        let removing = upon(pool, move |pool, access, _| {
            let removes = map_written(access).is_some_and(|map| map.voters != voters);
            removes.then(|| process.pause_until(pool.world.now() + ms(1500))).is_some()
        });
        ask(pool, Wish::Drain { address: leaving.address.clone() }).await.and(removing.await)?;
        pool.world.sleep(ms(1500)).await;
        has_left(pool, leaving).await?;
        recovers(pool).await
    });
}

/// Formats have had 26 or 32 bits for a term, and 32 for an epoch. The script skips the years before.
#[test]
fn a_pool_survives_a_power_loss_in_any_term_and_epoch() {
    for bits in [26, 32, 48] {
        play(async move |pool, caller| {
            let (world, boxes) = (&pool.world, &pool.network.boxes);
            let last = (1u64 << bits) - 1;
            done(put(pool, &caller, 0).await)?;
            kill_all(pool, Role::Mender);
            world.sleep(ms(50)).await;
            let map = pool.map().ok_or("no map")?;
            for (index, model) in boxes.iter().enumerate() {
                let table = layout::seal(&Nameplate::of(&map, id(index), (Term(last), 1), None));
                Nameplate::PLACE.addresses.iter().for_each(|&address| model.store(address, &table));
                model.store(Scratch::of(model.greeting()).epoch, &last.to_le_bytes());
            }
            pool.start(Role::Mender);
            await_map(pool, "no later term begins", |map| map.term > Term(last)).await?;
            done(put(pool, &caller, 0).await)?;
            restart(pool, boxes);
            recovers(pool).await
        });
    }
}

/// A leader reads a request to add a box, and sleeps. Its successor adds the box and fills it. The box restarts,
/// and the first leader wakes, cut off from the others, with a catalog that says that it leads.
#[test]
fn a_deposed_leader_formats_no_member() {
    let adjust = |recipe: &mut Recipe| {
        (recipe.spares, recipe.geometry.partitions, recipe.geometry.arrays) = (1, 1, 2);
        (recipe.mender.rebuild_after, recipe.mender.patience) = (ms(60_000), ms(100));
    };
    play_on(adjust, async |pool, caller| {
        let (world, boxes) = (&pool.world, &pool.network.boxes);
        done(put(pool, &caller, 0).await)?;
        let add = Wish::Add { address: boxes[3].address.clone(), rack: String::new() };
        let mailbox = Scratch::of(boxes[0].greeting()).request;
        let wakes = world.now() + ms(6000);
        let asleep = upon(pool, move |pool, access, _| {
            let takes = is_from(access, Role::Mender)
                && access.verb.span().0 == mailbox
                && access.target.word(mailbox) != 0;
            if takes {
                pool.catalog.depose(wakes + ms(1000));
                access.sender.pause_until(wakes);
            }
            takes
        });
        let first = pool.with_role(Role::Mender).remove(0);
        boxes[0].store(mailbox, &layout::seal(&add));
        asleep.await?;
        world.sleep(ms(5)).await;
        for model in &boxes[..3] {
            pool.network.cut(Some(first.process.clone()), Some(model.process()), wakes + ms(1000));
        }
        let second = pool.start(Role::Mender);
        await_map(pool, "the successor does not find the request", |map| map.members().count() == 4).await?;
        drain(pool, &boxes[1]).await?;
        world.sleep(wakes.saturating_sub(world.now() + ms(100))).await;
        pool.kill(&second);
        restart(pool, [&boxes[3]]);
        world.sleep(ms(400)).await;
        require(pool.anatomy(&boxes[3]).slots().count() > 0, "a deposed leader has formatted a member")?;
        recovers(pool).await
    });
}

/// A bit flips in one copy of the labels of two boxes, and much later in the other copy. Then the power fails.
#[test]
fn flipped_bits_in_labels_erase_no_values() {
    for copies in [&[0][..], &[1], &[0, 1], &[1, 0]] {
        let adjust = |recipe: &mut Recipe| (recipe.boxes, recipe.geometry.partitions) = (5, 1);
        play_on(adjust, async move |pool, caller| {
            let (bucket, _) = pool.plan.geometry.locate(&pool.workload.name(0));
            let pair = [Replica::A, Replica::B].map(|replica| box_of(pool, bucket, replica));
            put_all(pool, &caller).await?;
            for &copy in copies {
                pool.world.sleep(ms(3000)).await;
                let place = Label::place(pool.recipe.region_bytes);
                for model in &pair {
                    let is_sound = |address| {
                        model.peek(address, place.room_bytes as usize, layout::unseal::<Label>).is_some()
                    };
                    require(place.addresses.into_iter().all(is_sound), "a label stays damaged")?;
                    pool.auditor.damaged.borrow_mut().push(model.address.clone());
                    model.medium.borrow_mut().flip(place.addresses[copy] + 20, 0);
                }
            }
            restart(pool, &pool.network.boxes);
            recovers(pool).await?;
            let keeps_both = |map: &Map| pair.iter().all(|model| has_replica(map, model));
            require(pool.auditor.shown.borrow().values().all(keeps_both), "a replica has been given up")
        });
    }
}

/// A server's read of a new map hangs on one box. The other boxes tell it of their new epochs meanwhile.
#[test]
fn a_server_acknowledges_no_epoch_while_it_still_fetches_the_map() {
    play(async |pool, caller| {
        kill_all(pool, Role::Meta);
        pool.world.sleep(ms(200)).await;
        let hangs = upon(pool, |pool, access, place| {
            let strikes = is_from(access, Role::Server) && place == Place::Shown;
            strikes.then(|| pool.network.stall(access.sender.clone(), pool.world.now() + ms(300))).is_some()
        });
        let node = caller.server.node().clone();
        let version = node.map().version;
        let acknowledged = upon(pool, move |pool, access, place| {
            let strikes = is_from(access, Role::Server) && matches!(place, Place::LeaseEpoch { .. });
            if strikes && node.map().version == version {
                pool.world.fail("an epoch is acknowledged without its map".into());
            }
            strikes
        });
        leave_request(&pool.network.boxes[0], &Wish::Pace { bytes_per_s: Some(1 << 30) });
        hangs.await.and(acknowledged.await)
    });
}
