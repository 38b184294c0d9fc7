//! All boxes are put back to an earlier copy, while servers live on. That undoes writes, so these scripts run without
//! the audit and the history.

use client::internal::Recency;
use client::{Condition, Expiry, Server, Version};

use super::answers::said;
use super::transactions::another_server;
use super::*;
use crate::forks::{self, Images, copy};

fn play_with_restores(
    seeds: u64,
    script: impl AsyncFnOnce(&Rc<Pool>, Server) -> Result<(), String> + Copy + 'static,
) {
    for seed in 0..setting("SEEDS").unwrap_or(seeds) {
        let world = World::new(seed, false);
        let mut recipe = Recipe { boxes: 3, spares: 0, menders: 1, age: None, ..Recipe::draw(&world.dice) };
        make_roomy(&mut recipe, 3, 2);
        recipe.client.timeout = ms(60_000);
        // A version may fall if a mender's clock is behind by more than the time between two restores.
        recipe.wall_skew_ms = recipe.wall_skew_ms.min(30);
        let verdict = run(Pool::new(world, recipe), async move |pool| {
            pool.init().await?;
            script(&pool, another_server(&pool).await?.1.server).await
        });
        assert_eq!(verdict.failure, None, "seed {seed}");
    }
}

async fn restore(pool: &Rc<Pool>, images: &Images) -> Result<(), String> {
    forks::restore_with_gaps(pool, images, ms(200)).await;
    all_active(pool).await
}

/// Writes the seat a few times, and returns the version of each write.
async fn sell(server: &Server) -> Result<Vec<Version>, String> {
    let mut versions = Vec::new();
    for _ in 0..4 {
        said(server.put("seat", "sold").await)?;
        versions.push(said(server.get("seat").await)?.ok_or("the seat is gone")?.version);
    }
    Ok(versions)
}

#[test]
fn versions_go_on_rising_when_one_copy_is_restored_again_and_again() {
    play_with_restores(6, async |pool, server| {
        let mut versions = sell(&server).await?;
        let images = copy(pool);
        for _ in 0..3 {
            versions.extend(sell(&server).await?);
            restore(pool, &images).await?;
        }
        require(versions.is_sorted_by(|one, next| one < next), &format!("the seat has had {versions:?}"))
    });
}

/// A slot alone tells the version only of a write on the present floor.
#[test]
fn a_key_that_is_in_the_copy_keeps_its_version_and_its_watermark() {
    play_with_restores(6, async |pool, server| {
        let version = sell(&server).await?[3];
        pool.world.sleep(ms(100)).await;
        restore(pool, &copy(pool)).await?;
        let sight = async || said(server.find(b"seat").await).map(|found| found.sight());
        let glance =
            async || server.known_committed(b"seat", Recency::Latest).await.ok_or("no watermark".to_string());
        let watermark = pool.eventually(ms(3000), glance).await?;
        require(watermark.covers(sight().await?), "a key at rest is not covered")?;
        let sold = said(server.put_if("seat", "again", Expiry::Never, Condition::At(version)).await)?;
        require(sold > Some(version), &format!("a put at {version:?} has got {sold:?}"))?;
        require(!watermark.covers(sight().await?), "a later write is covered")
    });
}
