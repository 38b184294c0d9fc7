//! A gateway of one thread on a calm network, for scripts that bring their own faults.

use std::time::Duration;

use super::{Scene, Script};
use crate::machine::{Weather, World};
use crate::pool::Pool;
use crate::recipe::{Recipe, ms};
use crate::run::run;

const ONE_WAY: Duration = Duration::from_millis(1);
pub const TIMEOUT: Duration = Duration::from_secs(2);

pub fn play(script: impl Script) {
    for seed in 0..3 {
        let world = World::new(seed, false);
        let weather = Weather { delay: ONE_WAY, is_steady: true, ..Weather::CALM };
        let mut recipe = Recipe { card: None, drift: false, weather, ..Recipe::draw(&world.dice) };
        crate::scenarios::make_roomy(&mut recipe, 3, 2);
        (recipe.wall_skew_ms, recipe.wrong_clock, recipe.meta.idle_sweep_every) = (0, None, ms(60_000));
        (recipe.lease_slots, recipe.scratch_bytes) = (32, 4 * recipe.scratch_bytes);
        (recipe.client.timeout, recipe.client.cache_bytes) = (TIMEOUT, 1 << 20);
        recipe.client.timing.release_after = ms(60_000);
        let verdict = run(Pool::new(world, recipe), async move |pool| {
            let scene = Scene::open(pool, 1).await?;
            scene.pool.world.sleep(ms(3000)).await;
            script(scene).await
        });
        assert_eq!(verdict.failure, None, "seed {seed}");
    }
}
