//! A box that has been drained, and waits to leave the map.

use super::*;

/// It is still a witness of a box that is down. That one comes back trusted, as another witness of its loses its disk.
#[test]
fn a_drained_box_stays_for_a_trusted_disk_that_needs_its_note() {
    let adjust = |recipe: &mut Recipe| {
        one_partition(recipe);
        (recipe.boxes, recipe.racks, recipe.has_witness_boxes, recipe.more_witness_boxes) = (4, 3, false, 0);
    };
    play_on(adjust, async |pool, caller| {
        let [neighbour, down, emptied, drained] = [0, 1, 2, 3].map(|index| &pool.network.boxes[index]);
        scene(pool.map().is_some_and(|map| !has_replica(&map, drained)), "the box has a replica")?;
        put_all(pool, &caller).await?;
        pool.world.sleep(ms(100)).await;
        down.lose_power(&pool.world);
        ask(pool, Wish::Drain { address: drained.address.clone() }).await?;
        await_map(pool, "the box votes", |map| !map.voters.all().contains(id(3))).await?;
        pool.world.sleep(ms(500)).await;
        let lists_it = |map: Map| map.member(id(1)).is_some_and(|it| it.witnesses.all().contains(id(3)));
        scene(pool.map().is_some_and(lists_it), "the box is no witness")?;

        kill_all(pool, Role::Mender);
        roll_back(pool, emptied, empty_disk(pool));
        restart(pool, [neighbour]);
        [down, emptied].into_iter().for_each(|model| model.boot(&pool.world));
        [neighbour, down].into_iter().for_each(|model| trust(pool, model));
        pool.start(Role::Mender);
        has_left(pool, drained).await?;
        all_active(pool).await?;
        recovers(pool).await
    });
}
