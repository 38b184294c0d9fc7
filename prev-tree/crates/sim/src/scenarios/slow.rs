//! Boxes that are slow, and nodes that are far away. A slow box must never be worse than a dead one.

use std::time::Duration;

use fabric::Flush;
use futures::future::select;

use super::*;
use crate::pool::Node;

/// Every patience is a fifth of its default.
pub fn brisk(recipe: &mut Recipe) {
    one_partition(recipe);
    for timing in [&mut recipe.client.timing, &mut recipe.mender.timing] {
        (timing.step_limit, timing.hang_up_after) = (ms(100), ms(600));
        timing.clock.beat = ms(50);
    }
    (recipe.mender.patience, recipe.mender.wait_for_third) = (ms(200), ms(600));
    (recipe.mender.round_every, recipe.mender.timeout) = (ms(20), ms(1000));
    (recipe.meta.idle_sweep_every, recipe.lease_slots) = (ms(500), 32);
}

fn bare(recipe: &mut Recipe) {
    brisk(recipe);
    recipe.has_witness_boxes = false;
}

/// Adds `round_trip` to all exchanges of the box or node that has this name.
pub fn move_away(pool: &Pool, name: &str, round_trip: Duration) {
    pool.network.distances.borrow_mut().insert(name.into(), round_trip / 2);
}

fn start_afar(pool: &Rc<Pool>, role: Role, round_trip: Duration) -> Rc<Node> {
    let node = pool.start(role);
    move_away(pool, &node.process.name, round_trip);
    node
}

/// The third box answers the verbs that are `chosen` after `delay`, for as long as the result is kept.
fn slow_down_third(pool: &Rc<Pool>, delay: Duration, chosen: fn(&Access, Place) -> bool) -> Rc<()> {
    let lasts = Rc::new(());
    let watched = Rc::downgrade(&lasts);
    drop(upon(pool, move |pool, access, place| {
        let slow = &pool.network.boxes[2];
        if watched.strong_count() > 0 && Rc::ptr_eq(access.target, slow) && chosen(access, place) {
            pool.network.stall(access.sender.clone(), pool.world.now() + delay);
        }
        false
    }));
    lasts
}

fn needs_sync(access: &Access, _: Place) -> bool {
    matches!(access.verb, Verb::Write { flush, .. } | Verb::Cas { flush, .. } if flush != Flush::No)
}

/// Waits until the first two boxes are active under their present boots, and then demands a get and a put.
async fn first_two_serve(pool: &Pool, caller: &Caller, limit: Duration) -> Result<(), String> {
    let serves = |map: &Map, index| map.is_serving(id(index), pool.network.boxes[index].greeting().boot);
    let both_serve = || pool.map().is_some_and(|map| serves(&map, 0) && serves(&map, 1));
    pool.eventually(limit, async || require(both_serve(), "a sound box stays out")).await?;
    pool.eventually(limit, async || done(get(pool, caller, 0).await)).await?;
    pool.eventually(limit, async || done(put(pool, caller, 0).await)).await
}

fn restart_beside_slow_third(restarted: usize, delay: Duration, chosen: fn(&Access, Place) -> bool) {
    play_on(brisk, async move |pool, caller| {
        put_all(pool, &caller).await?;
        let slowness = slow_down_third(pool, delay, chosen);
        restart(pool, &pool.network.boxes[..restarted]);
        first_two_serve(pool, &caller, ms(5000)).await?;
        drop(slowness);
        recovers(pool).await
    });
}

#[test]
fn one_box_restarts_beside_another_that_reads_its_slots_slowly() {
    restart_beside_slow_third(1, ms(150), |_, place| matches!(place, Place::Head { .. }));
}

#[test]
fn one_box_restarts_beside_another_that_syncs_slowly() {
    [ms(80), ms(120)].into_iter().for_each(|delay| restart_beside_slow_third(1, delay, needs_sync));
}

#[test]
fn all_boxes_restart_and_one_syncs_slowly() {
    [ms(80), ms(120)].into_iter().for_each(|delay| restart_beside_slow_third(3, delay, needs_sync));
}

/// docs/known-issues.md. Each map waits for the slow box, also after the wait for it has ended.
#[test]
#[should_panic(expected = "keys were closed for")]
fn slow_syncs_keep_keys_closed_no_longer_than_the_wait_for_the_third_box() {
    play_on(brisk, async |pool, caller| {
        put_all(pool, &caller).await?;
        let (_slowness, began) = (slow_down_third(pool, ms(80), needs_sync), pool.world.now());
        restart(pool, &pool.network.boxes);
        first_two_serve(pool, &caller, ms(5000)).await?;
        let (took, config) = (pool.world.now() - began, &pool.recipe.mender);
        require(took <= config.wait_for_third + config.patience, &format!("keys were closed for {took:?}"))
    });
}

/// The other two cannot pass without its notes.
#[test]
fn a_bare_pool_reopens_though_one_box_is_far_away() {
    play_on(bare, async |pool, caller| {
        put_all(pool, &caller).await?;
        move_away(pool, "box2", ms(120));
        restart(pool, &pool.network.boxes);
        first_two_serve(pool, &caller, ms(15_000)).await?;
        pool.network.distances.take();
        recovers(pool).await
    });
}

#[test]
fn a_new_server_does_not_wait_for_a_slow_box() {
    let adjust = |recipe: &mut Recipe| {
        brisk(recipe);
        recipe.client.timeout = ms(2000);
    };
    play_on(adjust, async |pool, _| {
        move_away(pool, "box2", ms(500));
        let server = pool.start(Role::Server);
        pool.world.sleep(ms(550)).await;
        done(get(pool, &server.caller().ok_or("the server has not connected")?, 0).await)
    });
}

#[test]
fn a_distant_mender_lets_boxes_in() {
    let adjust = |recipe: &mut Recipe| {
        brisk(recipe);
        recipe.spares = 1;
    };
    play_on(adjust, async |pool, caller| {
        put_all(pool, &caller).await?;
        kill_all(pool, Role::Mender);
        start_afar(pool, Role::Mender, ms(70));
        for model in &pool.network.boxes[..2] {
            restart(pool, [model]);
            first_two_serve(pool, &caller, ms(15_000)).await?;
        }
        ask(pool, Wish::Add { address: "box3".into(), rack: String::new() }).await
    });
}

/// Runs `script` while a box is out, and a server near the others raises their notches without a pause.
async fn beside_near_writes(
    pool: &Pool,
    caller: &Caller,
    script: impl Future<Output = Result<(), String>>,
) -> Result<(), String> {
    kill_all(pool, Role::Mender);
    pool.network.boxes[2].lose_power(&pool.world);
    let writes = async {
        loop {
            let _ = caller.server.put("near", "1").await;
        }
    };
    select(Box::pin(script), Box::pin(writes)).await.factor_first().0
}

#[test]
fn a_distant_mender_is_elected_while_a_near_server_raises_the_notches() {
    play_on(brisk, async |pool, caller| {
        let before = pool.map().map(|map| map.term);
        let elected = async {
            start_afar(pool, Role::Mender, ms(24));
            await_map(pool, "no mender is elected", |map| Some(map.term) > before).await
        };
        beside_near_writes(pool, &caller, elected).await
    });
}

#[test]
fn a_distant_server_writes_while_a_near_one_raises_the_notches() {
    let adjust = |recipe: &mut Recipe| {
        brisk(recipe);
        (recipe.geometry.buckets_per_partition, recipe.client.timeout) = (4, ms(2000));
    };
    play_on(adjust, async |pool, caller| {
        let bucket = |key: &str| pool.plan.geometry.locate(key.as_bytes()).0;
        let key = (0..).map(|it| format!("far{it}")).find(|it| bucket(it) != bucket("near")).unwrap();
        let written = async {
            let far = start_afar(pool, Role::Server, ms(30));
            let far = pool.eventually(ms(5000), async || far.caller().ok_or("no server".into())).await?;
            far.server.put(key, "1").await.map(drop).map_err(|error| format!("its first put: {error}"))
        };
        beside_near_writes(pool, &caller, written).await
    });
}

#[test]
fn a_leader_that_cannot_be_elected_gives_way() {
    play_on(brisk, async |pool, caller| {
        put_all(pool, &caller).await?;
        let (leader, network) = (pool.catalog.leader(), &pool.network);
        pool.start(Role::Mender);
        for model in [&network.boxes[2], &network.witnesses[0]] {
            network.cut(leader.clone(), Some(model.process()), pool.world.now() + ms(600_000));
        }
        for model in &network.boxes[..2] {
            restart(pool, [model]);
            first_two_serve(pool, &caller, ms(5000)).await?;
        }
        Ok(())
    });
}

#[test]
fn status_waits_for_boxes_that_answer_from_afar() {
    for far in ["box2", "operator"] {
        play_on_seeds(2, one_partition, async move |pool, _| {
            kill_all(pool, Role::Mender);
            kill_all(pool, Role::Meta);
            move_away(pool, far, ms(700));
            let status = mender::admin::status(pool.operator(), &pool.addresses()).await;
            require(status.as_ref().is_ok_and(|it| it.healthy), &format!("status says {status:?}"))
        });
    }
}
