//! Who has a vote on the map, how long an election waits, and what an operator can do when there is none.

use layout::{Label, Series};

use super::*;

/// A box boots once without its disk. If it voted on maps from the empty one, its right disk would come back without
/// those votes, and a move would be forgotten. No replica forgets anything.
fn boots_once_without_its_disk(leader_changes: bool) {
    let adjust = |recipe: &mut Recipe| {
        (recipe.boxes, recipe.geometry.partitions, recipe.geometry.arrays) = (7, 2, 2);
        (recipe.mender.wait_for_third, recipe.mender.rebuild_after) = (ms(10), ms(30));
    };
    play_on(adjust, async move |pool, caller| {
        let (world, (bucket, _)) = (&pool.world, pool.plan.geometry.locate(&pool.workload.name(0)));
        let other = Bucket { partition: layout::PartitionId(1 - bucket.partition.0), index: 0 };
        let [replaced, lagging, witness] = Replica::POSITIONS.map(|it| box_of(pool, bucket, it));
        let [voter, second, third] = Replica::POSITIONS.map(|it| box_of(pool, other, it));
        let spare = pool.network.boxes[idle_box(&caller.server.node().map())?].clone();
        done(put(pool, &caller, 0).await)?;
        world.sleep(ms(100)).await;

        [&voter, &second].iter().for_each(|model| model.lose_power(world));
        let right = image_of(&voter);
        roll_back(pool, &voter, empty_disk(pool));
        voter.boot(world);
        world.sleep(ms(500)).await;
        require(pool.anatomy(&voter).label().is_none(), "an empty disk has been given a label")?;
        [&third, &replaced].iter().for_each(|model| model.lose_power(world));
        if leader_changes {
            kill_all(pool, Role::Mender);
            pool.start(Role::Mender);
        }
        // Only with the empty disk is there a majority to rebuild the key's replica on the spare.
        world.sleep(ms(2000)).await;

        lagging.lose_power(world);
        put(pool, &caller, 0).await;
        kill_all(pool, Role::Server);
        [&witness, &spare].iter().for_each(|model| model.lose_power(world));
        roll_back(pool, &voter, right);
        [&voter, &second, &third, &replaced].iter().for_each(|model| model.boot(world));
        world.sleep(ms(2000)).await;
        lagging.boot(world);
        world.sleep(ms(1000)).await;
        let reader = pool.start(Role::Server);
        world.sleep(ms(1000)).await;
        if let Some(reader) = reader.caller() {
            get(pool, &reader, 0).await;
        }
        [&witness, &spare].iter().for_each(|model| model.boot(world));
        recovers(pool).await
    });
}

#[test]
fn an_empty_disk_votes_on_no_map() {
    boots_once_without_its_disk(false);
}

#[test]
fn an_empty_disk_votes_in_no_election() {
    boots_once_without_its_disk(true);
}

/// One box of three has died with its disk, and so does its replacement before it holds anything. Both come back
/// empty, so all four answer, and the other two have every write.
#[test]
fn a_pool_outlives_a_replacement_that_loses_its_disk() {
    let adjust = |recipe: &mut Recipe| {
        (recipe.spares, recipe.mender.wait_for_third) = (1, ms(10));
        recipe.mender.rebuild_after = ms(60_000);
    };
    play_on(adjust, async |pool, caller| {
        let (world, boxes) = (&pool.world, &pool.network.boxes);
        put_all(pool, &caller).await?;
        roll_back(pool, &boxes[2], empty_disk(pool));
        ask(pool, Wish::Add { address: boxes[3].address.clone(), rack: String::new() }).await?;
        roll_back(pool, &boxes[3], empty_disk(pool));
        world.sleep(ms(500)).await;
        boxes[2..].iter().for_each(|model| model.boot(world));
        world.sleep(ms(500)).await;
        restart(pool, [&boxes[0]]);
        world.sleep(ms(10_000)).await;
        done(get(pool, &caller, 0).await)
    });
}

/// One of three voters has died, and has been rebuilt on the fourth box. Then a second voter dies.
#[test]
fn a_dead_voter_hands_its_vote_to_the_box_that_has_its_replicas() {
    let adjust = |recipe: &mut Recipe| {
        (recipe.boxes, recipe.geometry.partitions) = (4, 1);
        (recipe.mender.wait_for_third, recipe.mender.rebuild_after) = (ms(10), ms(30));
    };
    play_on(adjust, async |pool, caller| {
        let (world, boxes) = (&pool.world, &pool.network.boxes);
        put_all(pool, &caller).await?;
        boxes[0].lose_power(world);
        await_map(pool, "the dead box keeps its vote", |map| !map.voters.all().contains(id(0))).await?;
        let report = mender::admin::check(pool.operator(), &pool.addresses()).await;
        require(report.is_ok_and(|it| it.unreachable_boxes == 0), "`check` misses a box that holds nothing")?;
        boxes[1].lose_power(world);
        restart(pool, &boxes[2..]);
        world.sleep(ms(5000)).await;
        done(get(pool, &caller, 0).await)
    });
}

/// After a power loss one box dies whenever a bucket of it is read, and is restarted a second later.
#[test]
fn a_third_box_that_keeps_crashing_is_not_waited_for() {
    let adjust = |recipe: &mut Recipe| recipe.mender.wait_for_third = ms(3000);
    play_on(adjust, async |pool, caller| {
        let (world, sick) = (&pool.world, &pool.network.boxes[2]);
        done(put(pool, &caller, 0).await)?;
        restart(pool, &pool.network.boxes);
        for _ in 0..5 {
            upon(pool, |pool, access, place| {
                let strikes =
                    Rc::ptr_eq(access.target, &pool.network.boxes[2]) && matches!(place, Place::Head { .. });
                strikes.then(|| access.target.process().pause_until(pool.world.now() + ms(5000))).is_some()
            })
            .await?;
            sick.lose_power(world);
            world.sleep(ms(1000)).await;
            if done(get(pool, &caller, 0).await).is_ok() {
                return Ok(());
            }
            sick.boot(world);
        }
        Err("two sound boxes go on refusing a key".into())
    });
}

#[test]
fn two_restarted_boxes_that_pass_do_not_wait_for_the_third() {
    let adjust = |recipe: &mut Recipe| recipe.mender.wait_for_third = ms(3000);
    play_on(adjust, async |pool, caller| {
        let (world, boxes) = (&pool.world, &pool.network.boxes);
        done(put(pool, &caller, 0).await)?;
        kill_all(pool, Role::Mender);
        boxes[2].lose_power(world);
        restart(pool, &boxes[..2]);
        pool.start(Role::Mender);
        world.sleep(ms(2500)).await;
        done(get(pool, &caller, 0).await)
    });
}

/// After a power loss, a voter that has no replica stays down.
#[test]
fn an_election_waits_for_no_box_that_it_can_do_without() {
    let adjust = |recipe: &mut Recipe| (recipe.boxes, recipe.geometry.partitions) = (5, 1);
    play_on(adjust, async |pool, caller| {
        let idle = &pool.network.boxes[idle_box(&caller.server.node().map())?];
        done(put(pool, &caller, 0).await)?;
        restart(pool, &pool.network.boxes);
        idle.lose_power(&pool.world);
        pool.world.sleep(ms(5000)).await;
        done(get(pool, &caller, 0).await)
    });
}

/// Nothing is served until the operator runs the command that the diagnosis names. Then no write is missing.
async fn is_rescued(pool: &Rc<Pool>, caller: &Caller, cause: &str) -> Result<(), String> {
    pool.world.sleep(ms(2000)).await;
    require(pool.map().is_none(), "a mender has been elected without a majority")?;
    let said = mender::admin::deadlock(pool.operator(), &pool.addresses()).await.unwrap_or_default();
    require(
        said.contains(cause) && said.contains("ppool recover-map"),
        &format!("the diagnosis is {said:?}"),
    )?;
    let gone = pool.network.boxes.iter().filter(|model| !model.process().is_alive());
    let gone = Vec::from_iter(gone.map(|model| model.address.clone()));
    mender::admin::recover_map(pool.operator(), &pool.addresses(), &gone)
        .await
        .map_err(|it| it.to_string())?;
    pool.eventually(ms(20_000), async || done(get(pool, caller, 0).await)).await?;
    let again = mender::admin::recover_map(pool.operator(), &pool.addresses(), &[]).await;
    require(again.is_err(), "a map has been forced on a pool that has a leader")
}

/// Some words are damaged on two boxes of three, while the power is off.
fn loses_words(places: fn(&Pool) -> Vec<u64>, cause: &'static str) {
    play(async move |pool, caller| {
        put_all(pool, &caller).await?;
        pool.network.boxes.iter().for_each(|model| model.lose_power(&pool.world));
        for model in &pool.network.boxes[..2] {
            pool.auditor.damaged.borrow_mut().push(model.address.clone());
            places(pool).into_iter().for_each(|address| flip_two_bits(model, address));
        }
        pool.network.boxes.iter().for_each(|model| model.boot(&pool.world));
        is_rescued(pool, &caller, cause).await?;
        recovers(pool).await
    });
}

#[test]
fn one_command_ends_the_loss_of_most_labels() {
    loses_words(
        |pool| Label::place(pool.recipe.region_bytes).addresses.map(|it| it + 16).into(),
        "label are damaged",
    );
}

#[test]
fn one_command_ends_the_loss_of_most_notches() {
    loses_words(|_| vec![Series::NOTCH_ADDRESS], "rollback counter is damaged");
}

/// Three boxes of five are gone, and the other two have the only partition.
#[test]
fn one_command_ends_the_loss_of_most_voters() {
    let adjust = |recipe: &mut Recipe| {
        (recipe.boxes, recipe.geometry.partitions, recipe.mender.wait_for_third) = (5, 1, ms(10));
    };
    play_on(adjust, async |pool, caller| {
        let pair = [Replica::A, Replica::B].map(|it| box_of(pool, Bucket::default(), it));
        put_all(pool, &caller).await?;
        pool.network.boxes.iter().for_each(|model| model.lose_power(&pool.world));
        pair.iter().for_each(|model| model.boot(&pool.world));
        is_rescued(pool, &caller, "does not answer").await
    });
}

/// After a rescue the power fails, and the three boxes that were given up come back first.
#[test]
fn voters_that_were_given_up_elect_nobody_by_themselves() {
    let adjust = |recipe: &mut Recipe| {
        (recipe.boxes, recipe.geometry.partitions, recipe.mender.wait_for_third) = (5, 1, ms(10));
    };
    play_on(adjust, async |pool, caller| {
        let (world, boxes) = (&pool.world, &pool.network.boxes);
        let pair = [Replica::A, Replica::B].map(|it| box_of(pool, Bucket::default(), it));
        boxes.iter().for_each(|model| model.lose_power(world));
        pair.iter().for_each(|model| model.boot(world));
        is_rescued(pool, &caller, "does not answer").await?;
        put_all(pool, &caller).await?;
        pair.iter().for_each(|model| model.lose_power(world));
        boxes.iter().filter(|it| !pair.iter().any(|own| Rc::ptr_eq(it, own))).for_each(|it| it.boot(world));
        world.sleep(ms(3000)).await;
        require(pool.map().is_none(), "the pool has forked")?;
        pair.iter().for_each(|model| model.boot(world));
        recovers(pool).await
    });
}

/// Two of a partition's boxes lose their notches, and three voters of five are sound. The last puts are on
/// those two alone, or on one of them and the third.
#[test]
fn a_partition_whose_boxes_have_lost_their_notches_serves_once_they_are_trusted() {
    for lagging in Replica::POSITIONS {
        let adjust = |recipe: &mut Recipe| {
            one_partition(recipe);
            (recipe.boxes, recipe.mender.wait_for_third) = (5, ms(500));
        };
        play_on_seeds(2, adjust, async move |pool, caller| {
            let unnotched = [Replica::A, Replica::B].map(|it| box_of(pool, Bucket::default(), it));
            let lagging = box_of(pool, Bucket::default(), lagging);
            lagging.lose_power(&pool.world);
            put_all(pool, &caller).await?;
            for model in &unnotched {
                model.lose_power(&pool.world);
                pool.auditor.damaged.borrow_mut().push(model.address.clone());
                flip_two_bits(model, Series::NOTCH_ADDRESS);
            }
            let is_down = |model: &&Rc<ModelBox>| !model.process().is_alive();
            pool.network.boxes.iter().filter(is_down).for_each(|model| model.boot(&pool.world));
            pool.world.sleep(ms(3000)).await;
            require(done(get(pool, &caller, 0).await).is_err(), "a disk without a notch has been believed")?;

            let said = mender::admin::doubted_disks(&*pool.operator(), &pool.addresses()).await.concat();
            let trust = async |model: &Rc<ModelBox>| {
                require(said.contains(&format!("trust-disk {}", model.address)), &format!("status: {said}"))?;
                let trusted =
                    mender::admin::trust_disk(pool.operator(), &pool.addresses(), &model.address).await;
                trusted.map_err(|it| it.to_string())
            };
            futures::future::try_join_all(unnotched.iter().map(trust)).await?;
            recovers(pool).await
        });
    }
}

/// One rack grows to four boxes of six, and is lost. Then one of the other two boxes restarts.
#[test]
fn no_rack_has_a_majority_of_the_votes() {
    let adjust = |recipe: &mut Recipe| {
        make_roomy(recipe, 3, 8);
        (recipe.spares, recipe.racks) = (7, 3);

        recipe.mender.wait_for_third = ms(500);
    };
    play_on(adjust, async |pool, caller| {
        let boxes = &pool.network.boxes;
        put_all(pool, &caller).await?;
        for added in [&boxes[3], &boxes[6], &boxes[9]] {
            ask(pool, Wish::Add { address: added.address.clone(), rack: pool.rack_of(&added.address) })
                .await?;
        }
        pool.world.sleep(ms(5000)).await;
        all_active(pool).await?;
        boxes.iter().step_by(3).for_each(|model| model.lose_power(&pool.world));
        pool.world.sleep(ms(2000)).await;
        pool.network.boxes[1].lose_power(&pool.world);
        pool.network.boxes[1].boot(&pool.world);
        pool.eventually(ms(10_000), async || put_all(pool, &caller).await).await
    });
}

/// Each has a catalog of its own, so both believe that they should lead.
#[test]
fn of_two_menders_that_do_not_know_of_each_other_one_stands_by() {
    play_on_seeds(
        20,
        |_| (),
        async |pool, caller| {
            pool.catalog.depose(fabric::Time::MAX);
            pool.start(Role::Mender);
            pool.world.sleep(ms(10_000)).await;
            let term = || pool.map().map(|map| map.term);
            let before = term();
            pool.world.sleep(ms(5000)).await;
            require(term() == before, "they depose each other")?;
            // Whichever stands by takes over.
            pool.kill(&leading_mender(pool).ok_or("none leads")?);
            restart(pool, &pool.network.boxes[..1]);
            pool.eventually(ms(10_000), async || require(term() > before, "the other does not take over"))
                .await?;
            put_all(pool, &caller).await?;
            recovers(pool).await
        },
    );
}
