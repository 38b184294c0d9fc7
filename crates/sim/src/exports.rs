//! Exports amid the storm. Each that succeeds enters the history as one read of all keys, so the checker demands an
//! instant at which the pool held just that.

use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;

use futures::future::select;
use history::{Item, Outcome, Reply};

use crate::demands::Demand;
use crate::kinds::Fault;
use crate::machine::World;
use crate::pool::{Pool, Role};
use crate::recipe::{Recipe, ms};
use crate::values;
use crate::workload::{Caller, Operation, stamp_ns};

/// One seed in so many has a second storm, with exports.
pub const ONE_IN: u64 = 8;

/// Its few keys are one group, and have no deadlines, for an export shows expired keys too. Servers die, and boxes are late.
pub fn draw_pool(seed: u64, waived: &[Demand], traced: bool) -> Rc<Pool> {
    use Operation::*;
    let world = World::new(!seed, traced);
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
    Pool::new(world, recipe)
}

/// Runs in each server's process, for as long as the others call. Only the oldest server exports.
pub async fn keep_exporting(pool: &Pool, caller: &Caller) {
    let storm = async {
        while pool.recipe.exports && pool.calling.get() {
            pool.world.sleep(ms(20)).await;
        }
    };
    let exports = async {
        loop {
            if pool.with_role(Role::Server).first().is_some_and(|oldest| oldest.id == caller.id) {
                export(pool, caller).await;
            }
            pool.world.sleep(ms(1) + pool.world.dice.up_to(ms(150))).await;
        }
    };
    select(pin!(storm), pin!(exports)).await;
}

async fn export(pool: &Pool, caller: &Caller) {
    let (began, mut contents) = (pool.world.now(), BTreeMap::new());
    let take = |name, item: client::Item| {
        assert!(contents.insert(name, item.value).is_none(), "an export has a key twice");
        true
    };
    if caller.server.export(pool.world.dice.pick(&[1, 8]), take).await.is_err() {
        return;
    }
    let request = pool.recipe.mix.audit(0);
    let item = |key| {
        let value = values::decode(key, contents.get(&pool.workload.name(key))?);
        Some(Item { value, version: None, expires_at_ms: None })
    };
    let outcome = Outcome::Done(Reply::Read(request.keys().map(item).collect()));
    let mut history = pool.workload.history.borrow_mut();
    let index = history.begin(caller.id, request, stamp_ns(began), None);
    pool.world
        .note(format_args!("{} has exported #{index} since {began:?}: {outcome:?}", caller.process.name));
    history.end(index, outcome, stamp_ns(pool.world.now()));
    pool.count("exports", 1);
}
