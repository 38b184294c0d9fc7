//! What the search's operator does once a storm is over.

use layout::PartitionId;

use super::*;
use crate::audit::Ledger;
use crate::endings::salvages;

fn one_key(recipe: &mut Recipe) {
    one_partition(recipe);
    (recipe.geometry.buckets_per_partition, recipe.mix.keys, recipe.spares) = (2, 1, 1);
}

/// Wipes all slots of a bucket that the workload's key is not in. No get meets it, so only `check` tells of it.
async fn lose_a_bucket(pool: &Pool, caller: &Caller, partition: PartitionId) -> Result<(), String> {
    let bucket_of = |name: &[u8]| pool.plan.geometry.locate(name).0;
    let mut names = (0..).map(|number| format!("other{number}")).map(|it| (bucket_of(it.as_bytes()), it));
    let is_wanted =
        |it: &(Bucket, _)| it.0.partition == partition && it.0 != bucket_of(&pool.workload.name(0));
    let (bucket, name) = names.find(is_wanted).expect("names never end");
    caller.server.put(name, "lost").await.map_err(|it| it.to_string())?;
    pool.world.sleep(ms(100)).await;
    for model in Replica::POSITIONS.map(|replica| box_of(pool, bucket, replica)) {
        wipe_slot(pool, &model, bucket);
        pool.auditor.damaged_buckets.borrow_mut().insert((bucket, model.address.clone()));
    }
    // The operator does not try beside damage that may be anywhere.
    pool.auditor.damaged.take();
    Ok(())
}

/// The pool can heal only once the operator has salvaged a bucket, for `heal` waits for that.
async fn salvages_before(
    pool: &Rc<Pool>,
    heal: impl AsyncFnOnce() -> Result<(), String>,
) -> Result<(), String> {
    let has_salvaged = async || require(pool.counts.borrow().contains_key("buckets salvaged"), "no salvage");
    let heals = async {
        pool.eventually(ms(15_000), has_salvaged).await?;
        pool.world.sleep(ms(3000)).await;
        heal().await
    };
    let ledger = Ledger::new(pool.auditor.clone());
    futures::try_join!(salvages(pool, &ledger, true), heals).map(drop)
}

#[test]
fn the_operator_salvages_a_lost_bucket_that_has_none_of_the_keys() {
    play_on_seeds(3, one_key, async |pool, caller| {
        let boxes = &pool.network.boxes;
        lose_a_bucket(pool, &caller, PartitionId(0)).await?;
        ask(pool, Wish::Add { address: boxes[3].address.clone(), rack: String::new() }).await?;
        ask(pool, Wish::Drain { address: boxes[0].address.clone() }).await?;
        salvages(pool, &Ledger::new(pool.auditor.clone()), true).await?;
        has_left(pool, &boxes[0]).await
    });
}

/// As when the rebuild needs slots on a box that cannot be widened beside the lost bucket.
#[test]
fn the_operator_salvages_while_another_partition_waits_for_its_rebuild() {
    let adjust = |recipe: &mut Recipe| {
        one_key(recipe);
        (recipe.boxes, recipe.spares, recipe.geometry.partitions, recipe.geometry.arrays) = (6, 0, 2, 2);
    };
    play_on_seeds(3, adjust, async |pool, caller| {
        let (bucket, _) = pool.plan.geometry.locate(&pool.workload.name(0));
        done(put(pool, &caller, 0).await)?;
        ask(pool, Wish::Pace { bytes_per_s: Some(1) }).await?;
        let emptied = box_of(pool, bucket, Replica::A);
        roll_back(pool, &emptied, empty_disk(pool));
        emptied.boot(&pool.world);
        await_map(pool, "no replica is given up", |map| !is_all_active(map)).await?;
        lose_a_bucket(pool, &caller, PartitionId(1 - bucket.partition.0)).await?;
        salvages_before(pool, async || ask(pool, Wish::Pace { bytes_per_s: None }).await).await
    });
}

/// The first check misses a box, and so calls no bucket lost.
#[test]
fn the_operator_checks_again_while_the_pool_does_not_heal() {
    play_on_seeds(3, one_key, async |pool, caller| {
        let witness = &pool.network.witnesses[0];
        lose_a_bucket(pool, &caller, PartitionId(0)).await?;
        witness.lose_power(&pool.world);
        let is_cut = upon(pool, |pool, access, _| {
            let (third, until) = (pool.network.boxes[2].process(), pool.world.now() + ms(60_000));
            let strikes = access.sender.name == "operator";
            strikes.then(|| pool.network.cut(Some(access.sender.clone()), Some(third), until)).is_some()
        });
        salvages_before(pool, async || {
            witness.boot(&pool.world);
            Ok(())
        })
        .await?;
        is_cut.await
    });
}
