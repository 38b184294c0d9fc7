//! What the search's operator does once a storm is over.

use super::*;
use crate::audit::Ledger;
use crate::endings::salvages;

/// No get meets the bucket, so only `check` tells of it.
#[test]
fn the_operator_salvages_a_lost_bucket_that_has_none_of_the_keys() {
    let adjust = |recipe: &mut Recipe| {
        one_partition(recipe);
        (recipe.geometry.buckets_per_partition, recipe.mix.keys, recipe.spares) = (2, 1, 1);
    };
    play_on_seeds(3, adjust, async |pool, caller| {
        let (geometry, boxes) = (&pool.plan.geometry, &pool.network.boxes);
        let mut names = (0..).map(|number| format!("other{number}"));
        let is_apart =
            |name: &String| geometry.locate(name.as_bytes()).0 != geometry.locate(&pool.workload.name(0)).0;
        let name = names.find(is_apart).expect("names never end");
        let (bucket, _) = geometry.locate(name.as_bytes());
        caller.server.put(name, "lost").await.map_err(|it| it.to_string())?;
        pool.world.sleep(ms(100)).await;
        for model in &boxes[..3] {
            wipe_slot(pool, model, bucket);
            pool.auditor.damaged_buckets.borrow_mut().insert((bucket, model.address.clone()));
        }
        // The operator does not try beside damage that may be anywhere.
        pool.auditor.damaged.take();
        ask(pool, Wish::Add { address: boxes[3].address.clone(), rack: String::new() }).await?;
        ask(pool, Wish::Drain { address: boxes[0].address.clone() }).await?;
        salvages(pool, &Ledger::new(pool.auditor.clone()), true).await?;
        has_left(pool, &boxes[0]).await
    });
}
