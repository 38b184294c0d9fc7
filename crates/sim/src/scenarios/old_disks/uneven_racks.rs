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
    play_on_seeds(
        3,
        |recipe| uneven(recipe, 4),
        async move |pool, caller| {
            let (world, map) = (&pool.world, pool.map().ok_or("there is no map")?);
            let [forgetful, old, lagging, third] = [0, 1, 2, 3].map(|index| &pool.network.boxes[index]);
            let name = name_in(&map, partition_on(&map, [1, 3])?);
            pool.network.cut(None, Some(lagging.process()), world.now() + ms(3000));
            pool.network.reset(ms(0), |_, to| Rc::ptr_eq(to, &lagging.process()));
            world.sleep(ms(2000)).await;
            let image = image_of(old);
            caller.server.put(name, "new").await.map_err(|it| it.to_string())?;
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
        },
    );
}

#[test]
fn no_replica_vouches_for_the_rest_of_its_disk_under_one_mender() {
    catch_up_in_some_partitions(false);
}

#[test]
fn no_replica_vouches_for_the_rest_of_its_disk_to_the_next_mender() {
    catch_up_in_some_partitions(true);
}
