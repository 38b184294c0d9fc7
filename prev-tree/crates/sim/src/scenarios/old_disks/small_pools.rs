//! No two data boxes, and no one rack, cost the service of a key that has two replicas in reach.

use super::*;

/// Takes each of `outages` down in turn, and reads and writes each partition that has two replicas left.
fn outlasts(boxes: usize, racks: usize, outages: Vec<Vec<usize>>) {
    let adjust = |recipe: &mut Recipe| {
        three(recipe);
        (recipe.boxes, recipe.racks) = (boxes, racks);
        (recipe.geometry.partitions, recipe.geometry.arrays) = (4, 4);
    };
    play_on_seeds(2, adjust, async move |pool, caller| {
        let (world, models) = (&pool.world, &pool.network.boxes);
        for out in outages {
            let map = pool.map().ok_or("there is no map")?;
            let is_left = |it: &layout::Partition| it.on(|box_id| !out.contains(&box_id.index())).len() >= 2;
            let names =
                Vec::from_iter(map.each_partition().filter(|it| is_left(it.1)).map(|it| name_in(&map, it.0)));
            let serves = async |caller: &Caller| {
                for name in &names {
                    let value = format!("at {:?}", world.now());
                    let complain = |error: client::Error| format!("without {out:?}: {error}");
                    caller.server.put(name.clone(), value.clone()).await.map_err(complain)?;
                    let found = caller.server.get(name).await.map_err(complain)?;
                    require(found.is_some_and(|it| it.value == value), "a write is lost")?;
                }
                Ok::<_, String>(())
            };
            out.iter().for_each(|&index| models[index].lose_power(world));
            world.sleep(ms(1000)).await;
            serves(&caller).await?;
            // Only a mender can let a box in, and it needs most voters.
            let voters = map.voters.all().iter().filter(|it| !out.contains(&it.index())).collect();
            if map.voters.is_majority(voters) {
                restart(pool, models.iter().filter(|it| it.process().is_alive()).take(1));
            }
            let newcomer = new_server(pool).await?;
            pool.eventually(ms(5000), async || serves(&newcomer).await).await?;
            pool.kill(pool.with_role(Role::Server).last().expect("it has just started"));
            out.iter().for_each(|&index| models[index].boot(world));
            world.sleep(ms(3000)).await;
            all_active(pool).await?;
        }
        Ok(())
    });
}

fn outlasts_any_two(boxes: usize) {
    outlasts(boxes, 0, (0..boxes).flat_map(|one| (0..one).map(move |other| vec![one, other])).collect());
}

#[test]
fn four_boxes_outlast_any_two() {
    outlasts_any_two(4);
}

#[test]
fn five_boxes_outlast_any_two() {
    outlasts_any_two(5);
}

#[test]
fn six_boxes_outlast_any_two() {
    outlasts_any_two(6);
}

#[test]
fn a_small_pool_outlasts_any_rack() {
    for (boxes, racks) in [(4, 3), (5, 3), (5, 4), (6, 3), (6, 4)] {
        outlasts(boxes, racks, (0..racks).map(|rack| (rack..boxes).step_by(racks).collect()).collect());
    }
}

/// A fourth box is being filled when it is lost with the mender, and with a box whose replica was to stay.
fn lose_two_boxes_amid_a_move(witness_boxes: usize) {
    let adjust = |recipe: &mut Recipe| {
        bare(recipe);
        (recipe.spares, recipe.racks, recipe.more_witness_boxes) = (1, 0, witness_boxes);
        (recipe.geometry.partitions, recipe.geometry.arrays) = (4, 4);
    };
    play_on_seeds(3, adjust, async move |pool, caller| {
        put_all(pool, &caller).await?;
        let spare = pool.network.boxes[3].clone();
        ask(pool, Wish::Pace { bytes_per_s: Some(1) }).await?;
        ask(pool, Wish::Add { address: spare.address.clone(), rack: String::new() }).await?;
        pool.world.sleep(ms(6000)).await;
        let is_set = |it: &mender::admin::Status| {
            let newcomer = &it.boxes[3];
            (it.lists_to_change, it.lacks_witnesses) == (0, witness_boxes < 2)
                && (newcomer.replicas > 0 && newcomer.replicas_active == 0)
        };
        reports::status_shows(pool, is_set).await?;
        kill_all(pool, Role::Mender);
        [&spare, &pool.network.boxes[2]].into_iter().for_each(|it| it.lose_power(&pool.world));
        let (map, newcomer) = (pool.map().ok_or("there is no map")?, new_server(pool).await?);
        for name in map.each_partition().map(|it| name_in(&map, it.0)) {
            let put =
                async || newcomer.server.put(name.clone(), "v").await.map_err(|it| format!("{name}: {it}"));
            pool.eventually(ms(5000), put).await?;
        }
        reports::status_shows(pool, |it| it.partitions_down == 0).await
    });
}

#[test]
fn a_pool_with_the_witnesses_that_status_asks_for_outlasts_two_boxes_amid_a_move() {
    lose_two_boxes_amid_a_move(2);
}

#[test]
fn a_newcomer_that_dies_before_it_holds_anything_costs_a_bare_pool_nothing() {
    lose_two_boxes_amid_a_move(0);
}

/// Four boxes are in three racks. The old disk could catch up in the partitions that do not need the third box, and half of
/// its witnesses' seats lack the note that exposes it.
#[test]
fn an_old_disk_that_has_caught_up_in_one_partition_is_not_believed_in_another() {
    let adjust = |recipe: &mut Recipe| {
        bare(recipe);
        (recipe.boxes, recipe.racks) = (4, 3);
        (recipe.geometry.partitions, recipe.geometry.arrays) = (4, 4);
    };
    play_on_seeds(3, adjust, async |pool, caller| {
        let (world, map) = (&pool.world, pool.map().ok_or("there is no map")?);
        let [old, lagging, third] = [1, 2, 3].map(|index| &pool.network.boxes[index]);
        let list = map.member(id(1)).map(|it| it.witnesses.all());
        require(list == Some([id(0), id(2), id(3)].into_iter().collect()), "the box has other witnesses")?;
        let name = name_in(&map, map.replicas_on(id(3)).next().ok_or("the third box has no replica")?.0);
        let write = async |value: &'static str| {
            caller.server.put(name.clone(), value).await.map_err(|it| it.to_string())
        };
        write("old").await?;
        world.sleep(ms(500)).await;
        pool.network.cut(None, Some(lagging.process()), world.now() + ms(3000));
        pool.network.reset(ms(0), |_, to| Rc::ptr_eq(to, &lagging.process()));
        world.sleep(ms(2000)).await;
        let image = image_of(old);
        write("new").await?;
        kill_all(pool, Role::Server);
        third.lose_power(world);
        roll_back(pool, old, image);
        old.boot(world);
        world.sleep(ms(8000)).await;
        let reader = new_server(pool).await?;
        let is_new = async || reader.server.get(&name).await.map(|it| it.is_some_and(|it| it.value == "new"));
        require(is_new().await != Ok(false), "an acknowledged write is lost")?;
        third.boot(world);
        world.sleep(ms(3000)).await;
        all_active(pool).await?;
        require(is_new().await == Ok(true), "the write does not come back with the third box")
    });
}
