//! Wrong disks: an image from after the last tick, two at once, or another pool's.

use layout::{Label, Scratch, Term};

use super::*;

/// Only one box has the last write. It is up throughout, but the mender's connection to it breaks.
#[test]
fn a_pair_does_not_resume_without_a_third_box_that_is_up() {
    let adjust = |recipe: &mut Recipe| recipe.mender.wait_for_third = ms(10);
    play_on(adjust, async |pool, caller| {
        let (world, (bucket, primary, [first, second])) = (&pool.world, lone_key(pool, &caller).await);
        let [old, witness, lagging] = [primary, first, second].map(|it| box_of(pool, bucket, it));
        let image = old.medium.borrow().image();
        lagging.lose_power(world);
        done(put(pool, &caller, 0).await)?;
        roll_back(pool, &old, image);
        [old, lagging].iter().for_each(|model| model.boot(world));
        start_dogged_mender(pool, |config| config.round_every = ms(2000));
        let (process, greeting) = (witness.process(), witness.greeting());
        upon(pool, move |pool, access, _| {
            let reads_mail =
                is_from(access, Role::Mender) && access.verb.span().0 == Scratch::of(greeting).damage;
            if reads_mail {
                pool.network
                    .reset(ms(0), |node, to| Rc::ptr_eq(node, access.sender) && Rc::ptr_eq(to, &process));
                access.sender.pause_until(pool.world.now() + ms(20));
            }
            reads_mail
        })
        .await?;
        world.sleep(ms(700)).await;
        pool.network.cut(Some(caller.process.clone()), Some(witness.process()), world.now() + ms(700));
        pool.workload.call(&caller, Request::Get { key: 0 }).await;
        kill_all(pool, Role::Mender);
        pool.start(Role::Mender);
        recovers(pool).await
    });
}

/// Five boxes can elect a leader without the two, and three cannot.
fn two_wrong_disks(box_count: usize, empty: [bool; 2]) {
    let adjust = |recipe: &mut Recipe| {
        (recipe.boxes, recipe.geometry.partitions) = (box_count, 1);
        (recipe.mender.wait_for_third, recipe.mender.rebuild_after) = (ms(10), ms(30));
    };
    play_on(adjust, async move |pool, caller| {
        let world = &pool.world;
        let (bucket, _) = pool.plan.geometry.locate(&pool.workload.name(0));
        let pair = [Replica::A, Replica::B].map(|replica| box_of(pool, bucket, replica));
        done(put(pool, &caller, 0).await)?;
        world.sleep(ms(100)).await;
        let wrong = [0, 1].map(|index| if empty[index] { empty_disk(pool) } else { image_of(&pair[index]) });
        // Only a tick exposes two images at once.
        world.sleep(ms(200) + pool.recipe.mender.tick_every()).await;
        put_all(pool, &caller).await?;
        pair.iter().for_each(|model| model.lose_power(world));
        let right = pair.each_ref().map(|model| image_of(model));
        for (model, image) in pair.iter().zip(&wrong) {
            roll_back(pool, model, image.clone());
            model.boot(world);
        }
        for _ in 0..4 {
            world.sleep(ms(500)).await;
            get(pool, &caller, 0).await;
        }
        let contents = pool.plan.array_table as usize..;
        for (model, image) in pair.iter().zip(&wrong) {
            let is_kept = image_of(model)[contents.clone()] == image[contents.clone()];
            require(is_kept, "a disk has been erased while another was wrong too")?;
        }
        let keeps_both = |map: &Map| pair.iter().all(|model| has_replica(map, model));
        require(pool.auditor.shown.borrow().values().all(keeps_both), "a replica has been given up")?;
        for (model, image) in pair.iter().zip(right) {
            roll_back(pool, model, image);
            model.boot(world);
        }
        recovers(pool).await
    });
}

#[test]
fn two_old_or_empty_disks_are_left_alone_until_the_right_ones_return() {
    for box_count in [3, 5] {
        for empty in [[false, false], [false, true], [true, true]] {
            two_wrong_disks(box_count, empty);
        }
    }
}

/// Three boxes of five agree on a map, and one of them forgets it in a power loss on all. An election with all
/// five makes their labels count again, and its winner dies. The next hears neither box that has the map.
#[test]
fn an_election_after_a_power_loss_passes_on_the_map_that_it_found() {
    let adjust = |recipe: &mut Recipe| (recipe.boxes, recipe.mender.rebuild_after) = (5, ms(60_000));
    play_on(adjust, async |pool, _| {
        let (world, boxes, image) = (&pool.world, &pool.network.boxes, Rc::new(Cell::new(Vec::new())));
        let drains = |map: &Map| map.members().any(|(_, member)| member.draining);
        boxes[3..].iter().for_each(|model| model.lose_power(world));
        world.sleep(ms(200)).await;
        let taken = image.clone();
        let imaged = upon(pool, move |pool, access, _| {
            let strikes = map_written(access).is_some_and(|map| drains(&map));
            strikes.then(|| taken.set(pool.network.boxes[0].medium.borrow().image())).is_some()
        });
        let shown = upon(pool, move |pool, _, _| {
            pool.map().is_some_and(|map| drains(&map)).then(|| kill_all(pool, Role::Mender)).is_some()
        });
        let _ = ask(pool, Wish::Drain { address: boxes[4].address.clone() }).await;
        imaged.await.and(shown.await)?;
        let term = pool.map().ok_or("no map")?.term;
        boxes[1..3].iter().for_each(|model| model.lose_power(world));
        roll_back(pool, &boxes[0], image.take());
        boxes.iter().for_each(|model| model.boot(world));
        pool.start(Role::Mender);
        upon(pool, move |pool, access, _| {
            let strikes = map_written(access).is_some_and(|map| map.term > term);
            strikes.then(|| kill_all(pool, Role::Mender)).is_some()
        })
        .await?;
        boxes[1..3].iter().for_each(|model| model.lose_power(world));
        pool.start(Role::Mender);
        world.sleep(ms(1000)).await;
        boxes[1..3].iter().for_each(|model| model.boot(world));
        // If the old disk was exposed, only now can anybody be elected.
        await_map(pool, "no mender is elected", |map| map.term > term).await?;
        let kept = |map: &Map| map.term <= term || drains(map) || map.member(id(4)).is_none();
        require(pool.auditor.shown.borrow().values().all(kept), "a map that was shown has been forgotten")
    });
}

/// One box comes back on a disk of an earlier pool, which had seen more terms.
#[test]
fn another_pools_disk_does_not_stop_elections() {
    play(async |pool, caller| {
        let (world, stranger, map) = (&pool.world, &pool.network.boxes[0], caller.server.node().map());
        kill_all(pool, Role::Mender);
        stranger.lose_power(world);
        let mut foreign = Map { term: Term(1000), ..Map::clone(&map) };
        foreign.geometry.seed ^= 1;
        let label = layout::seal(&Label { box_id: id(0), boot: 0, promised: foreign.term, map: foreign });
        for address in Label::place(pool.recipe.region_bytes).addresses {
            stranger.store(address, &label);
        }
        stranger.boot(world);
        let term = pool.map().ok_or("no map")?.term;
        pool.start(Role::Mender);
        let elected = || pool.map().is_some_and(|map| map.term > term);
        pool.eventually(ms(3000), async || elected().then_some(()).ok_or("no mender is elected".into())).await
    });
}

/// A mender loses the lead in the middle of its jobs. When it leads again, the boxes are a new and smaller pool.
#[test]
fn no_job_outlives_its_pool() {
    let world = World::new(0, false);
    let mut recipe =
        Recipe { boxes: 3, spares: 0, menders: 1, metas: 0, age: None, ..Recipe::draw(&world.dice) };
    (recipe.geometry.partitions, recipe.geometry.arrays, recipe.racks) = (2, 2, 0);
    let verdict = run(Pool::new(world, recipe), async |pool| {
        let (world, boxes) = (&pool.world, &pool.network.boxes);
        pool.init().await?;
        world.sleep(ms(200)).await;
        restart(&pool, [&boxes[0]]);
        upon(&pool, |pool, access, _| {
            let strikes = map_written(access).is_some_and(|map| {
                map.partitions.iter().any(|it| it.membership.generation().0 > 0) && is_all_active(&map)
            });
            strikes.then(|| pool.network.boxes.iter().for_each(|it| it.lose_power(&pool.world))).is_some()
        })
        .await?;
        world.sleep(ms(500)).await;
        pool.catalog.depose(world.now());
        pool.with_role(Role::Mender)[0].process.pause_until(world.now() + ms(1000));
        for model in boxes.iter().chain(&pool.network.witnesses) {
            roll_back(&pool, model, empty_disk(&pool));
            model.boot(world);
        }
        let entry = |address| fabric::BoxEntry { address, rack: String::new() };
        let entries: Vec<_> = pool.addresses().into_iter().map(entry).collect();
        let old = pool.recipe.geometry;
        let geometry = layout::Geometry { seed: old.seed ^ 1, partitions: 1, ..old };
        mender::admin::init_with(pool.operator(), &entries, &[], geometry)
            .await
            .map_err(|it| it.to_string())?;
        world.sleep(ms(2000)).await;
        await_map(&pool, "no mender is elected", |map| map.term > Term(1)).await
    });
    assert_eq!(verdict.failure, None);
}

/// Recovery waits for the third box, which first comes back without its disk. It alone has the last write.
#[test]
fn a_third_box_without_its_disk_is_still_waited_for() {
    play(async |pool, caller| {
        let (world, (bucket, ..)) = (&pool.world, lone_key(pool, &caller).await);
        let [old, third, lagging] = Replica::POSITIONS.map(|replica| box_of(pool, bucket, replica));
        let image = image_of(&old);
        lagging.lose_power(world);
        done(put(pool, &caller, 0).await)?;
        third.lose_power(world);
        let right = image_of(&third);
        roll_back(pool, &old, image);
        roll_back(pool, &third, empty_disk(pool));
        pool.network.boxes.iter().for_each(|model| model.boot(world));
        pool.start(Role::Mender);
        world.sleep(ms(1000)).await;
        get(pool, &caller, 0).await;
        roll_back(pool, &third, right);
        third.boot(world);
        recovers(pool).await
    });
}

/// Recovery waits for the third box, which alone has the last write. Its disk is the right one, but is not let in,
/// for as long as its table of arrays is damaged.
#[test]
fn a_third_box_with_a_good_notch_is_not_taken_for_an_old_disk() {
    play(async |pool, caller| {
        let (world, (bucket, ..)) = (&pool.world, lone_key(pool, &caller).await);
        let [old, third, lagging] = Replica::POSITIONS.map(|replica| box_of(pool, bucket, replica));
        let site = caller.server.node().map().partition(bucket.partition).site(Replica::B);
        let word = pool.plan.array_word(site.ok_or("no replica")?.array);
        let image = image_of(&old);
        lagging.lose_power(world);
        done(put(pool, &caller, 0).await)?;
        third.lose_power(world);
        let (right, mut damaged) = (third.word(word), image_of(&third));
        damaged[word as usize..][..8].fill(0xff);
        roll_back(pool, &old, image);
        roll_back(pool, &third, damaged);
        pool.network.boxes.iter().for_each(|model| model.boot(world));
        pool.start(Role::Mender);
        world.sleep(ms(1000)).await;
        get(pool, &caller, 0).await;
        third.lose_power(world);
        third.damage(word, right);
        third.boot(world);
        recovers(pool).await
    });
}

/// One box is silent from the start, and later down too. The write comes `age` after the image, and the mender's session
/// on the old disk may break in between.
#[test]
fn an_image_is_exposed_beside_a_box_that_was_long_away() {
    let adjust = |recipe: &mut Recipe| {
        let by_default = mender::Config::default();
        (recipe.mender.patience, recipe.mender.round_every) = (by_default.patience, by_default.round_every);
        (recipe.mender.wait_for_third, recipe.mender.rebuild_after) = (ms(10), ms(60_000));
    };
    for (age, is_revoked) in [(1400, false), (1200, true), (20_000, false)] {
        play_on(adjust, async move |pool, caller| {
            let world = &pool.world;
            let (bucket, _) = pool.plan.geometry.locate(&pool.workload.name(0));
            let [old, third, away] = Replica::POSITIONS.map(|replica| box_of(pool, bucket, replica));
            done(put(pool, &caller, 0).await)?;
            pool.network.cut(None, Some(away.process()), world.now() + ms(age + 2000));
            world.sleep(ms(120)).await;
            if is_revoked {
                pool.anatomy(&old).revoke_mender();
            }
            world.sleep(ms(380)).await;
            let image = image_of(&old);
            world.sleep(ms(age)).await;
            done(put(pool, &caller, 0).await)?;
            [&third, &away].iter().for_each(|model| model.lose_power(world));
            roll_back(pool, &old, image);
            [&old, &away].iter().for_each(|model| model.boot(world));
            world.sleep(ms(8000)).await;
            get(pool, &caller, 0).await;
            third.boot(world);
            recovers(pool).await
        });
    }
}
