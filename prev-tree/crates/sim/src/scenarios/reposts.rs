//! A post that was taken back, and the next one of its poster, wait in one combiner's batch.

use client::Error;
use futures::future::join_all;

use super::hot::{number_in, server_of};
use super::*;
use crate::machine::Weather;

/// With one box dead, the counter closes whenever the witness is out. Posts are still made, claimed and taken back.
/// The combiner's segments lapse meanwhile, so its first attempt afterwards ends before it has looked at its permits.
#[test]
fn an_increment_that_is_posted_again_counts_once() {
    let adjust = |recipe: &mut Recipe| {
        make_roomy(recipe, 3, 1);
        recipe.region_bytes = (1 << 20) + 2048 * (4096 + 136);
        (recipe.client, recipe.meta, recipe.mender) = Default::default();
        (recipe.client.timing.clock.beat, recipe.client.timing.release_after) = (ms(20), ms(20));
        recipe.client.timing.step_limit = ms(120);
        (recipe.client.combine_after_races, recipe.lease_slots) = (1, 16);
        (recipe.wall_skew_ms, recipe.wrong_clock, recipe.card, recipe.on_disk) = (0, None, None, false);
        (recipe.has_witness_boxes, recipe.more_witness_boxes, recipe.weather) = (true, 0, Weather::CALM);
    };
    play_on_seeds(4, adjust, async |pool, caller| {
        let (world, nodes) = (&pool.world, [(); 3].map(|()| pool.start(Role::Server)));
        let witness = pool.network.all_boxes().find(|it| it.address == "witness0").ok_or("no witness")?;
        world.sleep(ms(3000)).await;
        pool.network.boxes[2].lose_power(world);
        let (is_over, done, unknown) = (Cell::new(false), Cell::new(0), Cell::new(0));
        let keep_adding = async |node: &Rc<crate::pool::Node>| {
            while !is_over.get() {
                world.sleep(world.dice.up_to(ms(10))).await;
                match server_of(node).increment("sold", 1, 0..=i64::MAX).await {
                    Ok(_) => done.update(|count| count + 1),
                    Err(Error::Unknown) => unknown.update(|count| count + 1),
                    Err(_) => world.sleep(ms(5)).await,
                }
            }
        };
        let outages = async {
            for _ in 0..20 {
                world.sleep(ms(300) + world.dice.up_to(ms(20))).await;
                witness.lose_power(world);
                world.sleep(ms(60) + world.dice.up_to(ms(150))).await;
                witness.boot(world);
            }
            is_over.set(true);
        };
        futures::join!(join_all(nodes.iter().cycle().take(6).map(keep_adding)), outages);
        world.sleep(ms(3000)).await;
        require(nodes.iter().any(|node| server_of(node).stats().combined > 0), "nothing was combined")?;
        let sum = number_in(caller.server.get("sold").await.map_err(|error| error.to_string())?);
        let (done, unknown) = (done.get(), unknown.get());
        require((done..=done + unknown).contains(&sum), &format!("{done} done, {unknown} unknown, sum {sum}"))
    });
}
