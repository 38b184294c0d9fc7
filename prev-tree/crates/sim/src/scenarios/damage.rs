//! A damaged bucket, together with an old disk or with a repair that is cut short.

use history::Refusal;

use super::*;

/// A repair makes a primary forget a state that only it had, and an increment follows. Before the next
/// tick that box comes back with a disk from just before the damage.
#[test]
fn a_disk_from_before_a_repair_is_old() {
    play(async |pool, caller| {
        let (world, (bucket, primary, _)) = (&pool.world, lone_key(pool, &caller).await);
        let (target, image) = (box_of(pool, bucket, primary), Rc::new(Cell::new(Vec::new())));
        kill_all(pool, Role::Meta);
        tamper(&caller, bucket, primary, |header| header.state.rank.seq += 1).await;
        let slot = slot_on(pool, &target, bucket);
        spoil_head(pool, &target, bucket);
        start_dogged_mender(pool, |config| (config.round_every, config.scrub_rest) = (ms(5000), ms(100)));
        let taken = image.clone();
        upon(pool, move |pool, access, place| {
            let strikes = quarantines(pool, access, place);
            strikes.then(|| taken.set(image_of(access.target))).is_some()
        })
        .await?;
        world.sleep(ms(500)).await;
        done(pool.workload.call(&caller, INCREMENT).await)?;
        kill_all(pool, Role::Mender);
        roll_back(pool, &target, image.take());
        flip_two_bits(&target, slot);
        rejoins_and_counts_on(pool, &target, &caller).await
    });
}

/// A repair's swap wins and its answer is lost. Before it is tried again, that replica promises a view.
#[test]
fn a_repair_leaves_alone_a_replica_that_votes_again() {
    play(async |pool, caller| {
        let (world, (bucket, primary, [_, follower])) = (&pool.world, lone_key(pool, &caller).await);
        let target = box_of(pool, bucket, follower);
        kill_all(pool, Role::Meta);
        start_dogged_mender(pool, |config| config.patience = ms(500));
        world.sleep(ms(200)).await;
        spoil_head(pool, &target, bucket);
        let repaired = lose_answer_of_repair(pool);
        report_damage(&target, bucket);
        repaired.await?;
        world.sleep(ms(100)).await;
        tamper(&caller, bucket, primary, |header| header.state.rank.seq += 1).await;
        tamper(&caller, bucket, follower, |header| header.promised = header.promised.next()).await;
        // The head is sound again, so the audit can watch over its promise.
        let flipped = pool.auditor.damaged.take();
        world.sleep(ms(600)).await;
        pool.auditor.damaged.replace(flipped);
        recovers(pool).await
    });
}

/// The swap that ends the next repair wins, but the mender has lost its lease before it hears so.
fn lose_answer_of_repair(pool: &Rc<Pool>) -> impl Future<Output = Result<(), String>> + use<> {
    upon(pool, |pool, access, place| {
        let strikes = ends_quarantine(pool, access, place);
        if strikes {
            pool.anatomy(access.target).revoke_servers();
            access.sender.pause_until(pool.world.now() + ms(300));
        }
        strikes
    })
}

/// A weak cell flips twice in one head. The repair's swap lands unanswered, and the replica takes an increment.
/// After the second flip the same repair is tried again.
#[test]
fn a_repair_that_is_tried_again_gives_no_rank_twice() {
    let adjust = |recipe: &mut Recipe| recipe.client.timeout = ms(5000);
    play_on(adjust, async |pool, caller| {
        let (world, other) = (&pool.world, pool.start(Role::Server));
        let (bucket, primary, _) = lone_key(pool, &caller).await;
        let target = box_of(pool, bucket, primary);
        kill_all(pool, Role::Meta);
        start_dogged_mender(pool, |config| config.patience = ms(500));
        world.sleep(ms(200)).await;
        spoil_head(pool, &target, bucket);
        let repaired = lose_answer_of_repair(pool);
        report_damage(&target, bucket);
        repaired.await?;
        world.sleep(ms(150)).await;
        // The repair has ended the old view, so the second flip goes to whichever replica has the increment alone.
        let target = box_of(pool, bucket, roles(&caller, bucket).await.0);
        let swapped = pause_next_swapper(pool);
        let meanwhile = async {
            swapped.await?;
            spoil_head(pool, &target, bucket);
            let is_sound = async || require(header_on(pool, &target, bucket).is_some(), "it stays damaged");
            pool.eventually(ms(1000), is_sound).await?;
            let other = other.caller().ok_or("no second server")?;
            done(pool.workload.call(&other, INCREMENT).await)?;
            done(pool.workload.call(&other, INCREMENT).await)
        };
        futures::join!(pool.workload.call(&caller, INCREMENT), meanwhile).1?;
        recovers(pool).await
    });
}

/// The followers restart, and perhaps the primary, whose head is damaged just as catching up begins. Later it comes
/// back with an image from before the damage.
fn disk_from_before_a_rejoin(primary_restarts: bool, misses_ticks: bool, is_ahead: bool) {
    for has_witness_boxes in [false, true] {
        let adjust = |recipe: &mut Recipe| choose_witnesses(recipe, has_witness_boxes);
        play_on(adjust, async move |pool, caller| {
            let (world, (bucket, primary, followers)) = (&pool.world, lone_key(pool, &caller).await);
            let (target, image) = (box_of(pool, bucket, primary), Rc::new(Cell::new(Vec::new())));
            kill_all(pool, Role::Meta);
            if is_ahead {
                tamper(&caller, bucket, primary, |header| header.state.rank.seq += 1).await;
            }
            restart(pool, &followers.map(|replica| box_of(pool, bucket, replica)));
            restart(pool, primary_restarts.then_some(&target));
            start_dogged_mender(pool, |config| (config.round_every, config.scrub_rest) = (ms(5000), ms(100)));
            let (taken, flipped) = (image.clone(), target.clone());
            upon(pool, move |pool, access, place| {
                let surveys = is_from(access, Role::Mender) && matches!(place, Place::Head { .. });
                if surveys {
                    taken.set(image_of(&flipped));
                    spoil_head(pool, &flipped, bucket);
                }
                if surveys && misses_ticks {
                    pool.anatomy(&flipped).revoke_mender();
                }
                surveys
            })
            .await?;
            world.sleep(ms(1000)).await;
            let outcome = pool.workload.call(&caller, INCREMENT).await;
            kill_all(pool, Role::Mender);
            roll_back(pool, &target, image.take());
            // A damaged replica that shows a later state is not overruled.
            if is_ahead && outcome == Outcome::NotDone(Refusal::Corrupt) {
                target.boot(world);
                pool.start(Role::Mender);
                world.sleep(ms(1000)).await;
                all_active(pool).await?;
                return done_or_corrupt(get(pool, &caller, 0).await);
            }
            done(outcome)?;
            rejoins_and_counts_on(pool, &target, &caller).await
        });
    }
}

#[test]
fn a_disk_from_before_a_rejoin_loses_no_write() {
    [false, true].into_iter().for_each(|is_ahead| disk_from_before_a_rejoin(true, false, is_ahead));
}

#[test]
fn a_restarted_replica_that_missed_its_tick_loses_no_write() {
    [false, true].into_iter().for_each(|is_ahead| disk_from_before_a_rejoin(true, true, is_ahead));
}

#[test]
fn an_active_replica_that_missed_its_tick_loses_no_write() {
    [false, true].into_iter().for_each(|is_ahead| disk_from_before_a_rejoin(false, true, is_ahead));
}

/// A put is on two replicas. One comes back with an old disk, and the other's record is damaged.
/// Its summary still shows the put, so the two that agree on the state before must not overrule it.
#[test]
fn a_sound_summary_of_a_later_state_is_not_overruled() {
    for (has_witness_boxes, is_trusted) in [(false, false), (true, false), (true, true)] {
        let adjust = |recipe: &mut Recipe| choose_witnesses(recipe, has_witness_boxes);
        play_on(adjust, async move |pool, mut caller| {
            let (world, (bucket, primary, [first, second])) = (&pool.world, lone_key(pool, &caller).await);
            let [old, witness, lagging] = [primary, first, second].map(|it| box_of(pool, bucket, it));
            let image = image_of(&old);
            lagging.lose_power(world);
            done(put(pool, &caller, 0).await)?;
            let head = witness.word(slot_on(pool, &witness, bucket));
            let record = pool.anatomy(&witness).reach(bucket, head).next().ok_or("no record")?;
            pool.auditor.damaged.borrow_mut().push(witness.address.clone());
            flip_two_bits(&witness, record.address);
            roll_back(pool, &old, image);
            [&old, &lagging].iter().for_each(|model| model.boot(world));
            if is_trusted {
                // Otherwise its witnesses expose the old disk.
                kill_all(pool, Role::Server);
                [old, lagging].iter().for_each(|model| trust(pool, model));
            }
            pool.start(Role::Mender);
            world.sleep(ms(5000)).await;
            all_active(pool).await?;
            if is_trusted {
                caller = super::transactions::another_server(pool).await?.1;
            }
            let outcome = get(pool, &caller, 0).await;
            let slot =
                witness.peek(slot_on(pool, &witness, bucket), layout::SLOT_BYTES, layout::Slot::from_bytes);
            let is_kept = slot.readable_head(&pool.plan.geometry, bucket) == Some(head);
            require(is_kept, "the evidence has been overwritten")?;
            require(outcome == Outcome::NotDone(Refusal::Corrupt), &format!("the get ended as {outcome:?}"))
        });
    }
}

/// All three slots show the same rank, so the bucket can be shown safe without a witness, whichever replica catches
/// up first.
#[test]
fn one_damaged_replica_costs_no_bucket_in_a_power_loss_on_all() {
    for damaged in Replica::POSITIONS {
        play(async move |pool, caller| {
            let (bucket, ..) = lone_key(pool, &caller).await;
            spoil_head(pool, &box_of(pool, bucket, damaged), bucket);
            restart(pool, &pool.network.boxes);
            pool.start(Role::Mender);
            pool.world.sleep(ms(100)).await;
            recovers(pool).await
        });
    }
}

/// The same, but the mender loses its leases on the two sound replicas just after it has compared the slots.
#[test]
fn a_damaged_witness_is_not_quarantined_while_the_others_are_silent() {
    play(async |pool, caller| {
        let (bucket, ..) = lone_key(pool, &caller).await;
        let damaged = box_of(pool, bucket, Replica::A);
        let slot = slot_on(pool, &damaged, bucket);
        spoil_head(pool, &damaged, bucket);
        restart(pool, &pool.network.boxes);
        start_dogged_mender(pool, |_| ());
        upon(pool, move |pool, access, _| {
            let strikes = is_from(access, Role::Mender)
                && Rc::ptr_eq(access.target, &damaged)
                && access.verb.span() == (slot, layout::SLOT_BYTES as _);
            if strikes {
                let sound = pool.network.boxes.iter().filter(|model| !Rc::ptr_eq(model, &damaged));
                sound.for_each(|model| pool.anatomy(model).revoke_servers());
            }
            strikes
        })
        .await?;
        pool.world.sleep(ms(100)).await;
        kill_all(pool, Role::Mender);
        pool.start(Role::Mender);
        recovers(pool).await
    });
}

/// A put has reached the primary, whose record is then damaged. The mender hears the follower just before the copy lands
/// there. Had it landed first, the two sound replicas would have shown the third what it needs.
#[test]
fn no_replica_is_quarantined_for_a_copy_that_was_on_its_way() {
    play_on(one_partition, async |pool, caller| {
        let (world, (bucket, primary, followers)) = (&pool.world, lone_key(pool, &caller).await);
        let [primary, follower, restarted] =
            [primary, followers[0], followers[1]].map(|it| box_of(pool, bucket, it));
        kill_all(pool, Role::Meta);
        let slot = slot_on(pool, &follower, bucket);
        let read_slot = || follower.peek(slot, layout::SLOT_BYTES, <[u8]>::to_vec);
        restarted.lose_power(world);
        let before = read_slot();
        done(put(pool, &caller, 0).await)?;
        world.sleep(ms(100)).await;
        // The copy is taken back. It lands again once a worker has read the slots, and goes on to the damaged record.
        let after = read_slot();
        follower.store(slot, &before);
        let head = primary.word(slot_on(pool, &primary, bucket));
        let record = pool.anatomy(&primary).reach(bucket, head).next().ok_or("no record")?;
        pool.auditor.damaged.borrow_mut().push(primary.address.clone());
        flip_two_bits(&primary, record.address);
        restarted.boot(world);
        let (has_begun, target) = (Cell::new(false), restarted.clone());
        let landed = upon(pool, move |_, access, place| {
            // Only catching up counts, which is claimed on its target's board. Other work reads the record earlier.
            let claims = is_cas(access) && place == Place::WorkBoard && Rc::ptr_eq(access.target, &target);
            has_begun.update(|it| it || claims);
            let reads_record = Rc::ptr_eq(access.target, &primary) && access.verb.span().0 == record.address;
            (has_begun.get() && reads_record).then(|| follower.store(slot, &after)).is_some()
        });
        start_dogged_mender(pool, |_| ());
        landed.await?;
        all_active(pool).await?;
        require(header_on(pool, &restarted, bucket).is_some(), "a sound replica is quarantined")
    });
}
