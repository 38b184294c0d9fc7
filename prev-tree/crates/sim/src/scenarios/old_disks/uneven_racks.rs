//! Three racks, one of which has a single box, and no witness-only box.

use layout::PartitionId;

use super::*;

/// Four boxes are 2 + 1 + 1, five are 2 + 2 + 1, and six are 3 + 2 + 1.
fn uneven(recipe: &mut Recipe, boxes: usize) {
    bare(recipe);
    (recipe.boxes, recipe.racks, recipe.has_larger_first_rack) = (boxes, 3, boxes == 6);
    (recipe.geometry.partitions, recipe.geometry.arrays) = (4, 4);
}

fn partition_on(map: &Map, boxes: [usize; 2]) -> Result<PartitionId, String> {
    let has_both = |it: &layout::Partition| it.on(|box_id| boxes.contains(&box_id.index())).len() == 2;
    Ok(map.each_partition().find(|it| has_both(it.1)).ok_or("the two boxes share no partition")?.0)
}

/// The old disk lacks a write whose other copy is on a dead box, and no note in reach shows that. It catches up in the
/// partitions that do not need that box. Nobody reads, so it is the audit that judges.
fn catch_up_in_some_partitions(changes_menders: bool) {
    let adjust = |recipe: &mut Recipe| {
        uneven(recipe, 4);
        (recipe.mix.keys, recipe.mix.keys_per_tag) = (64, 1);
    };
    play_on_seeds(3, adjust, async move |pool, caller| {
        let (world, map) = (&pool.world, pool.map().ok_or("there is no map")?);
        let [forgetful, old, lagging, third] = [0, 1, 2, 3].map(|index| &pool.network.boxes[index]);
        let partition = partition_on(&map, [1, 3])?;
        let is_there = |&key: &Key| map.locate(&pool.workload.name(key)).0.partition == partition;
        let key = (0..64).find(is_there).ok_or("no key is in that partition")?;
        pool.network.cut(None, Some(lagging.process()), world.now() + ms(3000));
        pool.network.reset(ms(0), |_, to| Rc::ptr_eq(to, &lagging.process()));
        world.sleep(ms(2000)).await;
        let image = image_of(old);
        done(put(pool, &caller, key).await)?;
        kill_all(pool, Role::Server);
        roll_back(pool, old, image);
        flip_two_bits(forgetful, map.series(id(1)).ok_or("it is no member")?.note_address());
        old.boot(world);
        // The mender still talks to the third box, before it can ask for the old disk's notes.
        old.process().pause_until(world.now() + ms(350));
        world.sleep(ms(300)).await;
        third.lose_power(world);
        let has_begun = |map: Map| map.is_serving(id(1), old.greeting().boot);
        let end = world.now() + ms(8000);
        while world.now() < end && !pool.map().is_some_and(has_begun) {
            world.sleep(ms(1)).await;
        }
        if changes_menders {
            kill_all(pool, Role::Mender);
            pool.start(Role::Mender);
        }
        world.sleep(ms(8000)).await;
        third.boot(world);
        world.sleep(ms(3000)).await;
        all_active(pool).await
    });
}

#[test]
fn no_replica_vouches_for_the_rest_of_its_disk_under_one_mender() {
    catch_up_in_some_partitions(false);
}

#[test]
fn no_replica_vouches_for_the_rest_of_its_disk_to_the_next_mender() {
    catch_up_in_some_partitions(true);
}

/// Plays `script` for each two boxes of each pool.
fn for_each_pair(script: impl AsyncFn(&Rc<Pool>, Caller, [usize; 2]) -> Result<(), String> + Copy + 'static) {
    for boxes in 4..=6 {
        let pairs = (0..boxes).flat_map(|one| (0..boxes).map(move |other| [one, other]));
        for pair in pairs.filter(|[one, other]| one != other) {
            play_on_seeds(
                1,
                |recipe| uneven(recipe, boxes),
                async move |pool, caller| {
                    script(pool, caller, pair).await.map_err(|why| format!("{pair:?} of {boxes}: {why}"))
                },
            );
        }
    }
}

fn is_alone(pool: &Pool, index: usize) -> bool {
    let racks = Vec::from_iter(pool.addresses().into_iter().map(|address| pool.rack_of(&address)));
    racks.iter().filter(|&rack| *rack == racks[index]).count() == 1
}

/// A new server reads what `caller` has put in each partition, and writes there.
async fn serves_all_after(pool: &Rc<Pool>, caller: Caller, faults: impl AsyncFnOnce()) -> Result<(), String> {
    let map = pool.map().ok_or("there is no map")?;
    let names = Vec::from_iter(map.each_partition().map(|it| name_in(&map, it.0)));
    for name in &names {
        caller.server.put(name.clone(), "before").await.map_err(|it| it.to_string())?;
    }
    faults().await;
    let server = new_server(pool).await?.server;
    for name in names {
        let get = async || server.get(&name).await.map_err(|it| format!("{name}: {it}"));
        require(
            pool.eventually(ms(5000), get).await?.is_some_and(|it| it.value == "before"),
            "a write is lost",
        )?;
        let put = async || server.put(name.clone(), "after").await.map_err(|it| format!("{name}: {it}"));
        pool.eventually(ms(5000), put).await?;
    }
    has_no_doubt(pool)
}

#[test]
fn one_death_and_one_restart_close_no_key() {
    for_each_pair(async |pool, caller, [dead, restarted]| {
        let (world, boxes) = (&pool.world, &pool.network.boxes);
        let faults = async || {
            boxes[dead].lose_power(world);
            world.sleep(ms(1000)).await;
            restart(pool, [&boxes[restarted]]);
            if is_alone(pool, dead) && is_alone(pool, restarted) {
                // The limit: that rack may have the only note. It need only be back for a moment.
                world.sleep(ms(2000)).await;
                assert!(
                    !pool
                        .map()
                        .is_some_and(|map| map.is_serving(id(restarted), boxes[restarted].greeting().boot))
                );
                boxes[dead].boot(world);
                world.sleep(ms(2000)).await;
                boxes[dead].lose_power(world);
            }
        };
        serves_all_after(pool, caller, faults).await
    });
}

#[test]
fn the_loss_of_a_rack_closes_no_key() {
    for (boxes, rack) in (4..=6).flat_map(|boxes| (0..3).map(move |rack| (boxes, rack))) {
        play_on_seeds(
            1,
            |recipe| uneven(recipe, boxes),
            async move |pool, caller| {
                let lost =
                    pool.network.boxes.iter().filter(|it| pool.rack_of(&it.address) == format!("rack{rack}"));
                serves_all_after(pool, caller, async || lost.for_each(|it| it.lose_power(&pool.world))).await
            },
        );
    }
}

/// The whole rack of the third replica misses the write and its notes. Then the write's other holder dies.
#[test]
fn an_old_disk_never_answers_whichever_other_box_is_out() {
    for_each_pair(async |pool, caller, pair| {
        let (world, map) = (&pool.world, pool.map().ok_or("there is no map")?);
        let Ok(partition) = partition_on(&map, pair) else { return Ok(()) };
        let (name, [old, out]) = (name_in(&map, partition), pair.map(|index| &pool.network.boxes[index]));
        let racks = [old, out].map(|it| pool.rack_of(&it.address));
        for lagging in pool.network.boxes.iter().filter(|it| !racks.contains(&pool.rack_of(&it.address))) {
            pool.network.cut(None, Some(lagging.process()), world.now() + ms(3000));
            pool.network.reset(ms(0), |_, to| Rc::ptr_eq(to, &lagging.process()));
        }
        world.sleep(ms(2000)).await;
        let image = image_of(old);
        caller.server.put(name.clone(), "new").await.map_err(|it| it.to_string())?;
        kill_all(pool, Role::Server);
        out.lose_power(world);
        roll_back(pool, old, image);
        old.boot(world);
        world.sleep(ms(5000)).await;
        let reader = new_server(pool).await?;
        let is_there = async || reader.server.get(&name).await.map(|it| it.is_some());
        require(is_there().await != Ok(false), "an acknowledged write is lost")?;
        out.boot(world);
        let is_back = async || require(is_there().await == Ok(true), "the write does not come back");
        pool.eventually(ms(5000), is_back).await
    });
}

/// Half of the seats are of no help: one witness is down, and has no replica, and another has lost its note.
#[test]
fn a_disk_that_has_caught_up_everywhere_outlasts_its_third_box_unchecked() {
    let adjust = |recipe: &mut Recipe| {
        uneven(recipe, 4);
        one_partition(recipe);
    };
    play_on_seeds(3, adjust, async |pool, caller| {
        let (world, map) = (&pool.world, pool.map().ok_or("there is no map")?);
        let [third, restarted, _, idle] = [0, 1, 2, 3].map(|index| &pool.network.boxes[index]);
        let note = map.series(id(1)).ok_or("it is no member")?.note_address();
        require(!has_replica(&map, idle), "the last box has a replica")?;
        let faults = async || {
            [idle, restarted].into_iter().for_each(|it| it.lose_power(world));
            flip_two_bits(third, note);
            restarted.boot(world);
            world.sleep(ms(3000)).await;
            third.lose_power(world);
        };
        serves_all_after(pool, caller, faults).await
    });
}
