//! Who has a vote on the map: not a disk that is not believed.

use super::*;

/// A box boots once without its disk. If it voted on maps from the empty one, its right disk would come back with a
/// good stamp and without those votes, and a move would be forgotten. No replica forgets anything.
fn boots_once_without_its_disk(leader_changes: bool) {
    let adjust = |recipe: &mut Recipe| {
        (recipe.boxes, recipe.geometry.partitions, recipe.geometry.arrays) = (7, 2, 2);
        (recipe.mender.wait_for_third, recipe.mender.rebuild_after) = (Some(ms(10)), ms(30));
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
