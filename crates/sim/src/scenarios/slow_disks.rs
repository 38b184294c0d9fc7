//! Writes that need a box whose syncs are slow. Several in a row take longer than a step's limit.

use fabric::Flush;

use super::*;
use crate::machine::Weather;

/// Each frame with a flush takes 200 ms on the first `slow` boxes. All other settings are the defaults.
fn lone_writes_are_done(slow: usize, is_third_dead: bool) {
    let adjust = |recipe: &mut Recipe| {
        make_roomy(recipe, 3, 1);
        (recipe.client, recipe.meta, recipe.mender) = Default::default();
        (recipe.client.timeout, recipe.client.timing.clock.beat) = (ms(15_000), ms(20));
        (recipe.wall_skew_ms, recipe.wrong_clock, recipe.card) = (0, None, None);
        (recipe.on_disk, recipe.has_witness_boxes, recipe.weather) = (true, true, Weather::CALM);
    };
    // Beside a dead box only one pool in eight fails.
    play_on_seeds(if is_third_dead { 48 } else { 3 }, adjust, async move |pool, caller| {
        pool.world.sleep(ms(3000)).await;
        put_all(pool, &caller).await?;
        if is_third_dead {
            pool.network.boxes[2].lose_power(&pool.world);
        }
        drop(upon(pool, move |pool, access, _| {
            let syncs = matches!(access.verb, Verb::Cas { flush, .. } if flush != Flush::No);
            if syncs && pool.network.boxes[..slow].iter().any(|it| Rc::ptr_eq(it, access.target)) {
                pool.network.stall(access.sender.clone(), pool.world.now() + ms(200));
            }
            false
        }));
        pool.world.sleep(ms(3000)).await;
        for _ in 0..2 {
            put_all(pool, &caller).await.map_err(|why| format!("beside slow syncs, {why}"))?;
        }
        Ok(())
    });
}

/// docs/known-issues.md.
#[test]
#[should_panic(expected = "beside slow syncs, a call ended as")]
fn writes_are_done_beside_a_dead_box_and_one_that_syncs_slowly() {
    lone_writes_are_done(1, true);
}

/// docs/known-issues.md.
#[test]
#[should_panic(expected = "beside slow syncs, a call ended as")]
fn writes_are_done_when_all_boxes_sync_slowly() {
    lone_writes_are_done(3, false);
}
