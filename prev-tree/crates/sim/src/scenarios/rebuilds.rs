//! Work that is stuck must not keep other replicas from being rebuilt.

use layout::Partition;

use super::*;

/// A second box dies while the first is being rebuilt, which closes the partitions that had both.
#[test]
fn moves_that_wait_for_a_dead_box_stop_no_other_rebuild() {
    let adjust = |recipe: &mut Recipe| {
        make_roomy(recipe, 5, 48);
        (recipe.racks, recipe.geometry.buckets_per_partition, recipe.mender.rebuild_after) = (0, 1, ms(500));
        (recipe.region_bytes, recipe.scratch_bytes) = (4 << 20, recipe.scratch_bytes * 8);
    };
    play_on_seeds(2, adjust, async |pool, _| {
        let [first, second] = [0, 1].map(|index| pool.network.boxes[index].clone());
        let is_moving = |it: &&Partition| it.membership.moving().is_some();
        let both_are_out = upon(pool, move |pool, access, _| {
            let moves = map_written(access).is_some_and(|map| map.partitions.iter().any(|it| is_moving(&it)));
            moves
                .then(|| pool.network.cut(None, Some(second.process()), pool.world.now() + ms(600_000)))
                .is_some()
        });
        first.lose_power(&pool.world);
        both_are_out.await?;
        let others_are_rebuilt = async || {
            let map = pool.map_on(&pool.network.boxes[2]).ok_or("there is no map")?;
            let copies = |it: &Partition| it.active_boxes().filter(|box_id| box_id.index() > 1).count();
            let stuck = map.partitions.iter().filter(is_moving).filter(|it| copies(it) == 1).count();
            let short = map.partitions.iter().filter(|it| copies(it) == 2).count();
            require(
                stuck > 8 && short == 0,
                &format!("{stuck} moves wait, and {short} other partitions have two copies"),
            )
        };
        pool.eventually(ms(20_000), others_are_rebuilt).await
    });
}

/// Each try to split waits for room in vain, and there are many partitions to try.
#[test]
fn a_doubling_that_has_run_out_of_room_keeps_no_new_box_waiting() {
    let adjust = |recipe: &mut Recipe| {
        room::adjust(recipe);
        make_roomy(recipe, 3, 16);
        (recipe.racks, recipe.spares, recipe.geometry.buckets_per_partition) = (0, 1, 1);
        (recipe.mender.levels_max, recipe.scratch_bytes) = (0, recipe.scratch_bytes * 4);
    };
    play_on_seeds(2, adjust, async |pool, caller| {
        for index in 0..200 {
            caller.server.put(format!("key{index}"), vec![0; 100]).await.map_err(|it| it.to_string())?;
        }
        kill_all(pool, Role::Mender);
        growth::start_growing_mender(pool);
        upon(pool, |pool, access, _| {
            let is_shown =
                raises_epoch(access) && pool.map_on(access.target).is_some_and(|it| it.level() == 1);
            is_shown.then(|| access.sender.pause_until(pool.world.now() + ms(60_000))).is_some()
        })
        .await?;
        kill_all(pool, Role::Mender);
        pool.world.sleep(ms(5000)).await;
        pool.auditor.is_hasty.set(true);
        pool.network.boxes[..3].iter().for_each(|model| hog(pool, &caller, model, |tier| tier != Tier::Put));
        start_dogged_mender(pool, |config| config.levels_max = 1);
        pool.world.sleep(ms(1000)).await;

        let address = pool.network.boxes[3].address.clone();
        ask(pool, Wish::Add { address, rack: String::new() }).await?;
        let has_replicas = async || {
            let map = pool.map().ok_or("there is no map")?;
            let splitting = map.partitions.iter().filter(|it| it.growth.is_splitting()).count();
            let replicas = map.replicas_on(id(3)).count();
            require(
                splitting > 8 && replicas > 0,
                &format!("{splitting} partitions split, and it has {replicas}"),
            )
        };
        pool.eventually(ms(2000), has_replicas).await
    });
}
