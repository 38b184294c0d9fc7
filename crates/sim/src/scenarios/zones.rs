//! Boxes and whole racks that are lost, replaced or cut off, in a pool that is well filled.

use mender::admin::Status;

use super::*;

/// The default timings, on boxes that are dealt out to three racks.
pub(super) fn in_three_racks(boxes: usize, spares: usize) -> impl Fn(&mut Recipe) {
    move |recipe| {
        room::adjust(recipe);
        make_roomy(recipe, boxes, 4 * boxes as u32);
        recipe.mender.share_racks_after = ms(500);
        (recipe.racks, recipe.spares, recipe.geometry.buckets_per_partition) = (3, spares, 16);
        (recipe.region_bytes, recipe.scratch_bytes) = (1 << 20, recipe.scratch_bytes * 8);
        (recipe.meta.marks_max, recipe.mender.levels_max, recipe.mender.rebuild_after) = (10_000, 0, ms(500));
    }
}

fn fullest_percent(pool: &Pool) -> u64 {
    let running = pool.network.boxes.iter().filter(|model| model.process().is_alive());
    running
        .map(|model| pool.anatomy(model).live_bytes() * 100 / pool.plan.capacity_bytes())
        .max()
        .unwrap_or(0)
}

pub(super) async fn store(caller: &Caller, index: usize) -> Result<(), String> {
    let put = caller.server.put(format!("key{index}"), vec![index as u8; 900]);
    put.await.map_err(|error| format!("put number {index} ends as {error:?}"))
}

/// Returns how many keys that took, once the boxes have been swept.
pub(super) async fn fill_to(pool: &Pool, caller: &Caller, percent: u64) -> Result<usize, String> {
    pool.auditor.is_hasty.set(true);
    let mut keys = 0;
    while keys % 16 != 0 || fullest_percent(pool) < percent {
        store(caller, keys).await?;
        keys += 1;
    }
    pool.world.sleep(ms(4000)).await;
    Ok(keys)
}

pub(super) async fn read_back(caller: &Caller, keys: usize) -> Result<(), String> {
    for index in 0..keys {
        let value = caller.server.get(format!("key{index}")).await.map_err(|error| error.to_string())?;
        require(value.is_some_and(|it| it.value[..] == [index as u8; 900]), "a key has lost its value")?;
    }
    Ok(())
}

async fn status(pool: &Pool) -> Result<Status, String> {
    mender::admin::status(pool.operator(), &pool.addresses()).await.map_err(|error| error.to_string())
}

pub(super) async fn await_status(
    pool: &Pool,
    complaint: &str,
    wanted: impl Fn(&Status) -> bool,
) -> Result<(), String> {
    pool.eventually(ms(30_000), async || require(wanted(&status(pool).await?), complaint)).await
}

/// The boxes of each partition.
fn triples(pool: &Pool) -> Vec<Vec<usize>> {
    let partitions = pool.map().expect("a box shows a map").partitions;
    partitions.iter().map(|it| it.replicas().map(|(_, site)| site.box_id.index()).collect()).collect()
}

pub(super) fn lose(pool: &Pool, indexes: &[usize]) {
    indexes.iter().for_each(|&index| pool.network.boxes[index].lose_power(&pool.world));
}

/// The dead box's neighbour alone would be 104% full. The pool then grows to what it would have held with no rebuild.
#[test]
fn a_rebuild_costs_no_write_that_the_pool_would_have_taken_without_it() {
    play_on_seeds(2, in_three_racks(6, 0), async |pool, caller| {
        let keys = fill_to(pool, &caller, 52).await?;
        lose(pool, &[0]);
        await_status(pool, "some keys keep two copies", |it| it.is_whole).await?;
        let grown = keys * 80 / 52;
        for index in keys..grown {
            store(&caller, index).await?;
        }
        read_back(&caller, grown).await?;
        pool.network.boxes[0].boot(&pool.world);
        await_status(pool, "the box is back in vain", |it| it.is_whole && it.partitions_sharing_a_rack == 0)
            .await?;
        read_back(&caller, grown).await
    });
}

#[test]
fn status_says_beforehand_which_losses_would_fit() {
    for (percent, expected) in [(40, [true, true]), (56, [true, false]), (76, [false, false])] {
        play_on_seeds(1, in_three_racks(6, 0), async move |pool, caller| {
            fill_to(pool, &caller, percent).await?;
            let Status { box_loss_fits, rack_loss_fits, .. } = status(pool).await?;
            let forecast = [box_loss_fits, rack_loss_fits];
            require(forecast == expected.map(Some), &format!("at {percent}% the forecast is {forecast:?}"))
        });
    }
}

#[test]
fn a_rack_that_stays_down_is_rebuilt_in_the_other_two_and_gets_its_replicas_back() {
    play_on_seeds(2, in_three_racks(6, 0), async |pool, caller| {
        let keys = fill_to(pool, &caller, 30).await?;
        let before = triples(pool);
        lose(pool, &[0, 3]);
        await_status(pool, "some keys keep two copies", |it| it.is_whole).await?;
        read_back(&caller, keys).await?;
        [0, 3].into_iter().for_each(|index| pool.network.boxes[index].boot(&pool.world));
        pool.eventually(ms(30_000), async || require(triples(pool) == before, "a replica stays away"))
            .await?;
        read_back(&caller, keys).await?;
        recovers(pool).await
    });
}

/// Each new box has room for only one dead box's replicas, and the others for next to none.
#[test]
fn the_dead_boxes_of_a_rack_are_replaced_one_after_the_other() {
    play_on_seeds(2, in_three_racks(6, 2), async |pool, caller| {
        let (keys, boxes) = (fill_to(pool, &caller, 72).await?, &pool.network.boxes);
        lose(pool, &[0, 3]);
        pool.world.sleep(ms(8000)).await;
        for (old, new) in [(&boxes[3], &boxes[6]), (&boxes[0], &boxes[7])] {
            let (address, rack) = (new.address.clone(), "rack0".into());
            ask(pool, Wish::Replace { old: old.address.clone(), address, rack }).await?;
            await_status(pool, "an old box stays", |it| it.boxes.iter().all(|it| it.address != old.address))
                .await?;
        }
        await_status(pool, "moves are left", |it| it.is_whole && it.partitions_sharing_a_rack == 0).await?;
        read_back(&caller, keys).await
    });
}

/// The mender and a server lack the second rack, for far longer than a rebuild waits. Meta reaches all three.
#[test]
fn what_a_rack_misses_while_it_is_cut_off_from_the_mender_is_reported_and_copied() {
    play_on_seeds(2, in_three_racks(6, 0), async |pool, caller| {
        let keys = fill_to(pool, &caller, 10).await?;
        let before = triples(pool);
        for node in pool.with_role(Role::Mender).iter().chain(&pool.with_role(Role::Server)) {
            for model in [1, 4].map(|index| &pool.network.boxes[index]) {
                pool.network.cut(
                    Some(node.process.clone()),
                    Some(model.process()),
                    pool.world.now() + ms(600_000),
                );
            }
        }
        for index in keys..2 * keys {
            store(&caller, index).await?;
        }
        let cut_off = |status: &Status| status.boxes.iter().filter(|it| it.is_cut_off).count();
        await_status(pool, "the cut is not reported", |it| cut_off(it) == 2 && !it.healthy).await?;
        let is_level = async || {
            let behind =
                mender::admin::compare(pool.operator(), &pool.addresses(), 1 << 20).await.known_behind();
            require(behind == Some(0), &format!("{behind:?} buckets lag"))
        };
        pool.eventually(ms(20_000), is_level).await?;
        pool.world.sleep(ms(10_000)).await;
        require(
            triples(pool) == before,
            "replicas have moved to where the second rack's servers may lack them",
        )
    });
}
