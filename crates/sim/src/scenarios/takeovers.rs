//! A meta that starts after another has died.

use super::transactions::another_server;
use super::*;

/// It must wait a second for the slot, and a second for the dead server. A write has two.
#[test]
fn a_new_meta_waits_for_the_old_one_and_for_dead_servers_at_once() {
    let adjust = |recipe: &mut Recipe| {
        (recipe.meta.take_over_after, recipe.meta.grace_patience) = (ms(1000), ms(1000))
    };
    play_on(adjust, async |pool, _| {
        another_server(pool).await?;
        [Role::Meta, Role::Mender, Role::Server].into_iter().for_each(|role| kill_all(pool, role));
        pool.world.sleep(ms(100)).await;
        let model = &pool.network.boxes[0];
        let sweeps = || model.word(layout::Scratch::of(model.greeting()).sweeps);
        let before = sweeps();
        pool.start(Role::Meta);
        pool.eventually(ms(1500), async || require(sweeps() > before, "no sweep has ended")).await
    });
}
