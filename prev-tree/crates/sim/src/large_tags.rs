//! Tags that overflow, under faults. Here a bucket takes only a key or two of a tag, so tags overflow in the middle of the
//! storm, and their keys leave one by one.

use std::rc::Rc;

use crate::exports;
use crate::kinds::Fault;
use crate::machine::World;
use crate::pool::Pool;
use crate::recipe::{Recipe, ms};
use crate::workload::Operation;

/// The search has such a storm in one of so many seeds.
pub const ONE_IN: u64 = 16;

pub fn draw_pool(seed: u64, traced: bool) -> Rc<Pool> {
    use Operation::*;
    let world = World::new(seed, traced);
    let mut recipe = Recipe::draw(&world.dice);
    let (dice, mix) = (&world.dice_of("large tags"), &mut recipe.mix);
    (mix.keys_per_tag, mix.tags_per_group) = dice.pick(&[(2, 1), (3, 1), (4, 1), (2, 2)]);
    mix.keys = mix.keys_per_tag * mix.tags_per_group * dice.pick(&[1, 2, 3]);
    mix.value_bytes_max = mix.value_bytes_max.min(100);
    if dice.one_in(4) {
        mix.operations = vec![(Transfer, 4), (Audit, 2), (Get, 2)];
    } else {
        mix.operations.extend([(Update, dice.pick(&[1, 6])), (Snapshot, 1), (Delete, dice.pick(&[1, 4]))]);
    }
    if dice.one_in(4) {
        recipe = with_exports(&world, recipe.mix.keys_per_tag);
    }
    recipe.client.tag_keys_max = dice.within(1..=recipe.mix.keys_per_tag - 1);
    recipe.client.timeout = recipe.client.timeout.max(ms(200));
    // Any bucket has room for all keys, flags and intents.
    recipe.geometry.segment_bytes = 8192;
    recipe.region_bytes = (32 << 10) + 64 * (8192 + 136);
    recipe.faults.push((Fault::Crash, 2));
    recipe.faults_at_once_max = dice.pick(&[1, 1, 2]);
    recipe.mender.levels_max = dice.pick(&[0, 0, 1, 3]);
    recipe.scans = dice.one_in(3);
    Pool::new(world, recipe)
}

/// Each export is judged as one read of all keys, so they are few.
fn with_exports(world: &World, keys: usize) -> Recipe {
    let mut recipe = exports::draw_recipe(world, &[]);
    (recipe.mix.keys, recipe.mix.keys_per_tag, recipe.mix.tags_per_group) = (keys, keys, 1);
    recipe
}
