//! What a sweep, a format or a catch-up must leave alone, because it may be all that is left of a write.

use layout::{Array, Nameplate, Owner};

use super::*;
use crate::anatomy::{MapFacts, span};

/// Flips two bits, which is past undoing, and leaves the rest of the box under audit.
fn spoil(model: &ModelBox, address: u64) {
    model.damage(address & !7, model.word(address & !7) ^ 3 << (address % 8 * 8));
}

fn keeps_its_replica(pool: &Pool, model: &ModelBox) -> Result<(), String> {
    let is_kept = pool.auditor.shown.borrow().values().all(|map| has_replica(map, model));
    require(is_kept, "a replica has been given up")
}

#[test]
fn a_sweep_scans_an_array_whose_word_is_damaged() {
    play_on(one_partition, async |pool, caller| {
        let (bucket, primary, _) = lone_key(pool, &caller).await;
        let model = box_of(pool, bucket, primary);
        let anatomy = pool.anatomy(&model);
        let head = model.word(slot_on(pool, &model, bucket));
        let record = anatomy.reach(bucket, head).next().ok_or("no record")?;
        model.damage(pool.plan.array_word(Array(0)), layout::array_word(None));
        pool.world.sleep(ms(2000)).await;
        let mut holes = (0..).zip(anatomy.segments()).flat_map(|(index, word)| anatomy.holes(index, word));
        require(!holes.any(|hole| hole.contains(&record.address)), "a live record is on the free list")
    });
}

/// The writer has read the primary's record, and its new one points to the same value of a neighbour. The audit
/// fails the run if that value is freed.
#[test]
fn a_sweep_spares_a_value_that_was_passed_on_from_a_damaged_record() {
    play_on(one_partition, async |pool, caller| {
        let (bucket, ..) = lone_key(pool, &caller).await;
        done(put(pool, &caller, 1).await)?;
        kill_all(pool, Role::Meta);
        pool.world.sleep(ms(100)).await;
        let stalled = upon(pool, move |pool, access, place| {
            let strikes = matches!((access.verb, place), (Verb::Write { .. }, Place::Heap { .. }));
            if strikes {
                let head = access.target.word(slot_on(pool, access.target, bucket));
                let record = pool.anatomy(access.target).reach(bucket, head).next();
                spoil(access.target, record.expect("there is a record").address);
                pool.network.stall(access.sender.clone(), pool.world.now() + ms(450));
                pool.start(Role::Meta);
            }
            strikes
        });
        put(pool, &caller, 1).await;
        pool.world.sleep(ms(1000)).await;
        stalled.await
    });
}

#[test]
fn an_old_disk_is_kept_while_it_has_the_only_sound_value() {
    play_on(one_partition, async |pool, caller| {
        let (world, boxes) = (&pool.world, &pool.network.boxes);
        let bucket = Bucket::default();
        done(put(pool, &caller, 0).await)?;
        world.sleep(ms(100)).await;
        let image = image_of(&boxes[0]);
        world.sleep(ms(200) + pool.recipe.mender.tick_every()).await;
        roll_back(pool, &boxes[0], image);
        for model in &boxes[1..] {
            let header = header_on(pool, model, bucket).ok_or("no record")?;
            spoil(model, span(header.state.entries[0].extent()).start);
        }
        boxes[0].boot(world);
        world.sleep(ms(2000)).await;
        keeps_its_replica(pool, &boxes[0])
    });
}

/// A box comes back on an empty disk, so the map gives its replica up. Then it comes back on the right one, which
/// has the only sound copy of a value. That disk is left alone, and an empty one is let in again.
#[test]
fn the_right_disk_is_kept_after_an_empty_one_has_cost_it_its_replica() {
    play_on(one_partition, async |pool, caller| {
        let (world, boxes) = (&pool.world, &pool.network.boxes);
        done(put(pool, &caller, 0).await)?;
        world.sleep(ms(100)).await;
        boxes[0].lose_power(world);
        let right = image_of(&boxes[0]);
        for model in &boxes[1..] {
            let header = header_on(pool, model, Bucket::default()).ok_or("no record")?;
            spoil(model, span(header.state.entries[0].extent()).start);
        }
        let is_given_up =
            |pool: &Pool| pool.map().is_some_and(|map| !has_replica(&map, &pool.network.boxes[0]));
        let given_up = upon(pool, move |pool, _, _| {
            is_given_up(pool).then(|| pool.network.boxes[0].lose_power(&pool.world)).is_some()
        });
        roll_back(pool, &boxes[0], empty_disk(pool));
        boxes[0].boot(world);
        given_up.await?;
        roll_back(pool, &boxes[0], right.clone());
        boxes[0].boot(world);
        world.sleep(ms(2000)).await;
        let contents = pool.plan.array_table as usize..;
        require(image_of(&boxes[0])[contents.clone()] == right[contents], "the last copy has been erased")?;
        roll_back(pool, &boxes[0], empty_disk(pool));
        boxes[0].boot(world);
        let is_back = |map: &Map| map.admits(&boxes[0].address, boxes[0].greeting().boot);
        await_map(pool, "an empty disk stays out", is_back).await
    });
}

/// The table of arrays has lost one of two replicas, and that one has the only sound copy of a value.
#[test]
fn a_replica_is_vetted_even_if_a_damaged_table_does_not_name_it() {
    let adjust = |recipe: &mut Recipe| {
        one_partition(recipe);
        (recipe.geometry.partitions, recipe.geometry.arrays) = (2, 3);
    };
    play_on(adjust, async |pool, caller| {
        let (world, boxes) = (&pool.world, &pool.network.boxes);
        let (bucket, _) = pool.plan.geometry.locate(&pool.workload.name(0));
        done(put(pool, &caller, 0).await)?;
        world.sleep(ms(100)).await;
        boxes[0].lose_power(world);
        let map = caller.server.node().map();
        let (.., site) = map.replicas_on(id(0)).find(|it| it.0 == bucket.partition).ok_or("no replica")?;
        pool.auditor.damaged.borrow_mut().extend(boxes.iter().map(|it| it.address.clone()));
        boxes[0].damage(pool.plan.array_word(site.array), 0);
        for model in &boxes[1..] {
            spoil(model, header_on(pool, model, bucket).ok_or("no record")?.state.entries[0].address);
        }
        boxes[0].boot(world);
        world.sleep(ms(2000)).await;
        keeps_its_replica(pool, &boxes[0])
    });
}

/// A disk has lost its nameplate, and its table names an earlier replica than the map does. It is not blank for all that,
/// and has the only sound copy of a value.
#[test]
fn a_disk_is_not_blank_while_its_table_names_any_array() {
    play_on(one_partition, async |pool, caller| {
        let (world, boxes) = (&pool.world, &pool.network.boxes);
        done(put(pool, &caller, 0).await)?;
        world.sleep(ms(100)).await;
        boxes[0].lose_power(world);
        pool.auditor.damaged.borrow_mut().extend(boxes.iter().map(|it| it.address.clone()));
        let owner = pool.anatomy(&boxes[0]).owner(Array(0)).ok_or("no array")?;
        let earlier = Owner { birth: owner.birth.wrapping_sub(1), ..owner };
        boxes[0].damage(pool.plan.array_word(Array(0)), layout::array_word(Some(earlier)));
        Nameplate::PLACE.addresses.into_iter().for_each(|address| spoil(&boxes[0], address));
        for model in &boxes[1..] {
            spoil(
                model,
                header_on(pool, model, Bucket::default()).ok_or("no record")?.state.entries[0].address,
            );
        }
        boxes[0].boot(world);
        world.sleep(ms(2000)).await;
        keeps_its_replica(pool, &boxes[0])
    });
}

/// Starts a mender whose scrub has just ended its one pass, so that only vetting looks at buckets.
async fn start_idle_mender(pool: &Rc<Pool>) {
    kill_all(pool, Role::Mender);
    start_dogged_mender(pool, |config| config.patience = ms(1000));
    pool.world.sleep(ms(500)).await;
}

/// A put is on two replicas, and one of them comes back on an old disk that still has it.
#[test]
fn an_old_disk_is_kept_until_two_other_replicas_have_its_writes() {
    play_on(one_partition, async |pool, caller| {
        let (world, (bucket, primary, [first, second])) = (&pool.world, lone_key(pool, &caller).await);
        let [witness, old, lagging] = [primary, first, second].map(|it| box_of(pool, bucket, it));
        start_idle_mender(pool).await;
        pool.network.cut(Some(caller.process.clone()), Some(lagging.process()), world.now() + ms(5000));
        done(put(pool, &caller, 0).await)?;
        kill_all(pool, Role::Server);
        pool.network.reset(ms(0), |node, _| Rc::ptr_eq(node, &caller.process));
        let image = image_of(&old);
        world.sleep(ms(500)).await;
        let rank_on = |model| header_on(pool, model, bucket).map(|header| header.state.rank);
        require(rank_on(&lagging) < rank_on(&witness), "the script has left no replica behind")?;
        roll_back(pool, &old, image);
        old.boot(world);
        let is_given_up = async || require(keeps_its_replica(pool, &old).is_err(), "the old disk stays");
        pool.eventually(ms(3000), is_given_up).await?;
        require(rank_on(&lagging) == rank_on(&witness), "a write has been left with one copy")
    });
}

/// Just after an old disk has been vetted, another replica is away for a while. It comes back damaged.
#[test]
fn a_vetting_ends_with_its_generation() {
    let adjust = |recipe: &mut Recipe| {
        one_partition(recipe);
        recipe.boxes = 5;
    };
    play_on(adjust, async |pool, caller| {
        let (world, (bucket, ..)) = (&pool.world, lone_key(pool, &caller).await);
        let [old, away, third] = Replica::POSITIONS.map(|it| box_of(pool, bucket, it));
        let image = image_of(&old);
        start_idle_mender(pool).await;
        roll_back(pool, &old, image);
        old.boot(world);
        let process = old.process();
        upon(pool, move |pool, access, place| {
            let vets = is_from(access, Role::Mender) && matches!(place, Place::Heap { .. });
            vets.then(|| process.pause_until(pool.world.now() + ms(600))).is_some()
        })
        .await?;
        world.sleep(ms(100)).await;
        away.lose_power(world);
        for model in [&away, &third] {
            let header = header_on(pool, model, bucket).ok_or("no record")?;
            spoil(model, span(header.state.entries[0].extent()).start);
        }
        world.sleep(ms(1000)).await;
        away.boot(world);
        world.sleep(ms(3000)).await;
        keeps_its_replica(pool, &old)
    });
}

/// The right disk may yet come back, and the partition would need it if the box that is away did not.
#[test]
fn an_empty_disk_is_not_let_in_while_another_replica_is_away() {
    let adjust = |recipe: &mut Recipe| {
        one_partition(recipe);
        recipe.boxes = 5;
    };
    play_on(adjust, async |pool, caller| {
        let [emptied, away] = [Replica::A, Replica::B].map(|it| box_of(pool, Bucket::default(), it));
        done(put(pool, &caller, 0).await)?;
        away.lose_power(&pool.world);
        pool.world.sleep(ms(500)).await;
        roll_back(pool, &emptied, empty_disk(pool));
        emptied.boot(&pool.world);
        pool.world.sleep(ms(1000)).await;
        keeps_its_replica(pool, &emptied)?;
        away.boot(&pool.world);
        recovers(pool).await
    });
}

/// The notch is good, and the array is the partition's. But it is from before the replica was built anew.
#[test]
fn a_disk_with_an_earlier_replica_is_not_believed() {
    play_on(one_partition, async |pool, caller| {
        let (bucket, primary, _) = lone_key(pool, &caller).await;
        let model = box_of(pool, bucket, primary);
        let owner = pool.anatomy(&model).owner(Array(0)).ok_or("no array")?;
        let earlier = Owner { birth: owner.birth.wrapping_sub(1), ..owner };
        model.damage(pool.plan.array_word(Array(0)), layout::array_word(Some(earlier)));
        restart(pool, [&model]);
        pool.start(Role::Mender);
        pool.world.sleep(ms(1000)).await;
        require(keeps_its_replica(pool, &model).is_err(), "the disk has been believed")?;
        recovers(pool).await
    });
}

/// If the damage undid itself, that replica and the restarted one would be a quorum that nobody has compared.
#[test]
fn a_damaged_replica_is_quarantined_before_a_restarted_one_is_believed() {
    let adjust = |recipe: &mut Recipe| {
        one_partition(recipe);
        recipe.mender.wait_for_third = ms(1000);
    };
    play_on(adjust, async |pool, caller| {
        let (bucket, ..) = lone_key(pool, &caller).await;
        let damaged = box_of(pool, bucket, Replica::B);
        wipe_slot(pool, &damaged, bucket);
        restart(pool, [&box_of(pool, bucket, Replica::A)]);
        let slot = slot_on(pool, &damaged, bucket);
        let was_quarantined = Rc::new(Cell::new(false));
        let noted = was_quarantined.clone();
        let activated = upon(pool, move |pool, access, _| {
            noted.set(damaged.word(slot) != 0);
            let has_restarted = |map: &Map| map.partitions[0].membership.generation().0 > 0;
            is_from(access, Role::Mender)
                && pool.map().is_some_and(|it| has_restarted(&it) && is_all_active(&it))
        });
        pool.start(Role::Mender);
        activated.await?;
        require(was_quarantined.get(), "a replica is active beside damage that may heal")?;
        recovers(pool).await
    });
}

/// Asks for a move, and `script` makes the new box fail. The old one must then keep its replica.
fn fails_to_move(script: impl AsyncFnOnce(&Rc<Pool>, Rc<ModelBox>) -> Result<(), String> + Clone + 'static) {
    let adjust = |recipe: &mut Recipe| {
        one_partition(recipe);
        recipe.boxes = 4;
    };
    play_on(adjust, async |pool, caller| {
        let leaving = box_of(pool, Bucket::default(), Replica::A);
        let incoming = pool.network.boxes[idle_box(&caller.server.node().map())?].clone();
        done(put(pool, &caller, 0).await)?;
        pool.world.sleep(ms(100)).await;
        leave_request(&leaving, &Wish::Drain { address: leaving.address.clone() });
        script(pool, incoming).await?;
        pool.world.sleep(ms(900)).await;
        keeps_its_replica(pool, &leaving)
    });
}

/// The mender sleeps between the end of the catch-up and the activation, and meanwhile the new box dies.
#[test]
fn a_move_does_not_end_on_a_box_that_has_died() {
    fails_to_move(async |pool, incoming| {
        let dying = incoming.clone();
        let raised = upon(pool, move |pool, access, place| {
            let strikes = swaps_head(access, place) && Rc::ptr_eq(access.target, &dying);
            strikes.then(|| access.sender.pause_until(pool.world.now() + ms(200))).is_some()
        });
        raised.await?;
        pool.world.sleep(ms(20)).await;
        restart(pool, [&incoming]);
        incoming.process().pause_until(pool.world.now() + ms(1000));
        Ok(())
    });
}

/// The new box dies later still: the leader has read that every range is finished, and asks which boxes are present.
#[test]
fn a_move_does_not_end_on_a_box_that_has_died_after_its_last_range() {
    // It asks all four boxes, gets the consent to the end of the move, and asks again.
    for nth in [1, 5] {
        fails_to_move(async move |pool, incoming| {
            let (has_begun, asks, process) = (Cell::new(false), Cell::new(0), incoming.process());
            let asked = upon(pool, move |pool, access, place| {
                has_begun.update(|it| it || (is_cas(access) && matches!(place, Place::WorkBoard)));
                let confirms =
                    has_begun.get() && matches!((access.verb, place), (Verb::Read { .. }, Place::Magic));
                asks.update(|asks| asks + usize::from(confirms));
                (asks.get() == nth).then(|| process.pause_until(pool.world.now() + ms(1000))).is_some()
            });
            asked.await?;
            incoming.lose_power(&pool.world);
            Ok(())
        });
    }
}

#[test]
fn a_replica_without_room_to_catch_up_moves_to_another_box() {
    [false, true].into_iter().for_each(come_back_full);
}

/// The mender would make room by a sweep. If the box `stays_full`, none is ever left.
fn come_back_full(stays_full: bool) {
    let adjust = |recipe: &mut Recipe| {
        one_partition(recipe);
        recipe.boxes = 4;
    };
    play_on(adjust, async move |pool, caller| {
        let full = box_of(pool, Bucket::default(), Replica::A);
        kill_all(pool, Role::Meta);
        full.lose_power(&pool.world);
        put_all(pool, &caller).await?;
        pool.anatomy(&full).use_up_free_space();
        let model = full.clone();
        drop(upon(pool, move |pool, access, _| {
            if stays_full && Rc::ptr_eq(access.target, &model) {
                pool.anatomy(&model).use_up_free_space();
            }
            false
        }));
        full.boot(&pool.world);
        pool.world.sleep(ms(500)).await;
        all_active(pool).await
    });
}

/// That wait is only for a third box that is slow.
#[test]
fn a_restarted_replica_does_not_wait_for_a_third_box_that_is_out() {
    let adjust = |recipe: &mut Recipe| {
        one_partition(recipe);
        (recipe.boxes, recipe.mender.wait_for_third) = (5, ms(60_000));
    };
    play_on(adjust, async |pool, _| {
        let [restarted, away] = [Replica::A, Replica::B].map(|it| box_of(pool, Bucket::default(), it));
        away.lose_power(&pool.world);
        pool.world.sleep(ms(1500)).await;
        restart(pool, [&restarted]);
        pool.world.sleep(ms(700)).await;
        let is_let_in = |map: &Map| map.members().any(|(_, it)| it.admits(restarted.greeting().boot));
        await_map(pool, "the replica waits", |map| is_let_in(map) && is_all_active(map)).await
    });
}

/// A get has heard one follower, and waits for the other. Meanwhile that follower's record is moved, and a sweep
/// begins. The step that takes over is in the sweep's epoch, and waits for the primary until the old record is free.
#[test]
fn a_get_follows_no_head_from_an_earlier_era() {
    let adjust = |recipe: &mut Recipe| {
        one_partition(recipe);
        (recipe.client.timeout, recipe.client.timing.suspect_after) = (ms(2000), ms(300));
        recipe.meta.take_over_after = ms(80);
    };
    play_on(adjust, async |pool, reader| {
        let (world, other) = (&pool.world, pool.start(Role::Server));
        let (bucket, primary, [heard, silent]) = lone_key(pool, &reader).await;
        // The lease of the dead mender would hold up the sweep.
        world.sleep(ms(1000)).await;
        kill_all(pool, Role::Meta);
        let other = other.caller().ok_or("no second server")?;
        let hold_up = |replica, span| {
            pool.network.cut(
                Some(box_of(pool, bucket, replica).process()),
                Some(reader.process.clone()),
                world.now() + span,
            )
        };
        hold_up(silent, ms(1000));
        let meanwhile = async {
            world.sleep(ms(10)).await;
            tamper(&other, bucket, heard, |_| ()).await;
            pool.start(Role::Meta);
            world.sleep(ms(240)).await;
            hold_up(primary, ms(250));
        };
        done(futures::join!(get(pool, &reader, 0), meanwhile).0)
    });
}
