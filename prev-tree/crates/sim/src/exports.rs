//! Exports amid the storm. Each that succeeds enters the history as one read of all keys, so the checker demands an
//! instant at which the pool held just that.

use std::collections::BTreeMap;
use std::pin::pin;

use futures::future::select;
use history::{Item, Outcome, Reply};

use crate::demands::Demand;
use crate::kinds::Fault;
use crate::machine::World;
use crate::recipe::{Recipe, ms};
use crate::values;
use crate::workload::{Caller, Operation, Workload, stamp_ns};

/// One seed in so many has a second storm, with exports.
pub const ONE_IN: u64 = 8;

/// Its few keys are one group, and have no deadlines, for an export shows expired keys too. Servers die, and boxes are late.
pub fn draw_recipe(world: &World, waived: &[Demand]) -> Recipe {
    use Operation::*;
    let dice = &world.dice;
    let mut recipe = Recipe { exports: true, waived: waived.to_vec(), ..Recipe::draw(dice) };
    let mix = &mut recipe.mix;
    (mix.keys_per_tag, mix.tags_per_group) = (1, dice.within(2..=4));
    (mix.keys, mix.value_bytes_max, mix.expiring_one_in, mix.abandoned_one_in) =
        (mix.tags_per_group, 16, 0, 0);
    mix.operations = vec![(dice.pick(&[Transfer, Transfer, Put, Update]), 4), (Get, dice.pick(&[1, 4]))];
    mix.rest = ms(dice.pick(&[10, 40, 150]));
    recipe.faults.extend([(Fault::Crash, 6), (Fault::PauseBox, 4)]);
    recipe.plot_one_in = dice.pick(&[0, 1, 2]);
    recipe.mender.levels_max = dice.pick(&[0, 0, 2]);
    recipe.client.timeout = recipe.client.timeout.max(ms(200));
    (recipe.callers_per_server, recipe.storm) = (1, ms(1200));
    world.note(format_args!("{recipe:?}"));
    recipe
}

/// Runs in each server's process, for as long as the others call. It exports only while it `has_turn`.
pub async fn keep_exporting(
    world: &World,
    workload: &Workload,
    caller: &Caller,
    goes_on: impl Fn() -> bool,
    has_turn: impl Fn() -> bool,
    count: impl Fn(),
) {
    let storm = async {
        while goes_on() {
            world.sleep(ms(20)).await;
        }
    };
    let exports = async {
        loop {
            if has_turn() && export(world, workload, caller).await {
                count();
            }
            world.sleep(ms(1) + world.dice.up_to(ms(150))).await;
        }
    };
    select(pin!(storm), pin!(exports)).await;
}

/// Returns whether it has succeeded.
async fn export(world: &World, workload: &Workload, caller: &Caller) -> bool {
    let (began, mut contents) = (world.now(), BTreeMap::new());
    let take = |name, item: client::Item| {
        assert!(contents.insert(name, item.value).is_none(), "an export has a key twice");
        true
    };
    if caller.server.export(world.dice.pick(&[1, 8]), take).await.is_err() {
        return false;
    }
    let request = workload.mix.audit(0);
    let item = |key| {
        let value = values::decode(key, contents.get(&workload.name(key))?);
        Some(Item { value, version: None, expires_at_ms: None })
    };
    let outcome = Outcome::Done(Reply::Read(request.keys().map(item).collect()));
    let mut history = workload.history.borrow_mut();
    let index = history.begin(caller.id, request, stamp_ns(began), None);
    world.note(format_args!("{} has exported #{index} since {began:?}: {outcome:?}", caller.process.name));
    history.end(index, outcome, stamp_ns(world.now()));
    true
}
