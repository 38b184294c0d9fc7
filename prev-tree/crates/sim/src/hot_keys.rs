//! Folded transactions, under faults. Here each server has many callers, who all want the same few tags.

use std::rc::Rc;

use crate::kinds::Fault;
use crate::machine::World;
use crate::pool::Pool;
use crate::recipe::{Recipe, ms};
use crate::workload::Operation;

/// One seed in so many goes on to this storm.
pub const ONE_IN: u64 = 15;

pub fn draw_pool(seed: u64, traced: bool) -> Rc<Pool> {
    use Operation::*;
    let world = World::new(seed, traced);
    let mut recipe = Recipe::draw(&world.dice);
    let (dice, mix) = (&world.dice.named("hot keys"), &mut recipe.mix);
    (mix.keys_per_tag, mix.tags_per_group) = dice.pick(&[(1, 2), (1, 3), (1, 5), (2, 2)]);
    (mix.keys, mix.rest) = (mix.keys_per_tag * mix.tags_per_group, ms(dice.pick(&[4, 40])));
    mix.value_bytes_max = mix.value_bytes_max.min(100);
    if dice.one_in(2) {
        mix.operations = vec![(Transfer, 6), (Audit, 2), (Get, 1)];
    } else {
        mix.operations.extend([(Update, 30), (Snapshot, 4)]);
    }
    (recipe.servers, recipe.callers_per_server) = dice.pick(&[(1, 7), (2, 4)]);
    recipe.client.timeout = recipe.client.timeout.max(ms(200));
    recipe.faults.push((Fault::Crash, 2));
    recipe.faults_at_once_max = dice.pick(&[1, 1, 2]);
    recipe.mender.levels_max = dice.pick(&[0, 0, 1, 3]);
    Pool::new(world, recipe)
}
