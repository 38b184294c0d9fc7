//! What is applied of a pipeline is its beginning, whoever cannot reach the decision of its batch.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::join;

use super::calm::{ONE_WAY, TIMEOUT};
use super::write_batches::{BUFFER_BYTES, KEYS, boxes_of};
use super::{Scene, Script};
use crate::machine::{ModelBox, Weather, World};
use crate::pool::Pool;
use crate::recipe::{Recipe, ms};
use crate::run::{Verdict, run};

/// The key of a pipeline's first write, which has the decision.
const FIRST: &str = "first";

/// Two gateways with so many `threads` each, on a calm network.
pub fn play_on_six_boxes(threads: usize, script: impl Script) -> Verdict {
    let world = World::new(0, false);
    let weather = Weather { delay: ONE_WAY, is_steady: true, ..Weather::CALM };
    let mut recipe = Recipe { spares: 0, card: None, drift: false, weather, ..Recipe::draw(&world.dice) };
    crate::scenarios::make_roomy(&mut recipe, 6, 8);
    (recipe.client.timeout, recipe.client.timing) = (TIMEOUT, Default::default());
    (recipe.wall_skew_ms, recipe.wrong_clock, recipe.meta.idle_sweep_every) = (0, None, ms(60_000));
    (recipe.lease_slots, recipe.scratch_bytes) = (32, 4 * recipe.scratch_bytes);
    recipe.client.cache_bytes = 1 << 20;
    run(Pool::new(world, recipe), async move |pool| {
        let scene = Scene::open(pool, threads).await?;
        scene.pool.world.sleep(ms(3000)).await;
        script(scene).await
    })
}

/// Two boxes of `key`, and some keys that have no copy on those.
fn two_boxes_and_keys_elsewhere(pool: &Pool, key: &str) -> (Vec<Rc<ModelBox>>, Vec<String>) {
    let near = boxes_of(pool, key);
    let out =
        Vec::from_iter(pool.network.boxes.iter().filter(|it| near.contains(&it.address)).take(2).cloned());
    let is_far = |key: &String| out.iter().all(|it| !boxes_of(pool, key).contains(&it.address));
    let keys = (0..1000).map(|number| format!("k{number}")).filter(is_far).take(KEYS).collect();
    (out, keys)
}

fn for_each<'a>(keys: impl IntoIterator<Item = &'a String>, command: &str) -> Vec<String> {
    keys.into_iter().map(|key| command.replace('$', key)).collect()
}

/// What befalls a batch's gateway as two boxes of its first key go out.
#[derive(Clone, Copy, PartialEq)]
enum Fault {
    Silence,
    /// They refuse its connections, so it knows at once.
    Reset,
    Crash,
}

/// The boxes go out so long `after` a pipeline was sent, which has a batch and then one more write. Another client appends to
/// every other key meanwhile.
async fn lose_the_decision(scene: Scene, after: Duration, fault: Fault) -> Result<(), String> {
    let Pool { world, network, .. } = &*scene.pool;
    let (out, others) = two_boxes_and_keys_elsewhere(&scene.pool, FIRST);
    let keys = [vec![FIRST.into()], others].concat();
    let [mut writer, mut rival] = [0, 1].map(|thread| scene.connect_with(thread, BUFFER_BYTES));
    for write in [vec!["CLIENT PATIENT ON".into()], for_each(&keys, "SET $ 0")].concat() {
        writer.pipeline(&[write]).await;
    }
    let fail_and_append = async {
        world.sleep(after).await;
        if fault == Fault::Reset {
            out.iter().for_each(|model| model.lose_power(world));
        } else {
            out.iter().for_each(|model| network.cut(None, Some(model.process()), world.now() + 3 * TIMEOUT));
        }
        (fault == Fault::Crash).then(|| scene.restart_gateway(0));
        rival.pipeline(&for_each(keys.iter().skip(1).step_by(2), "APPEND $ +")).await
    };
    let mut writes = for_each(&keys[..KEYS], "APPEND $ 1");
    writes.push(format!("EVAL \"return redis.call('append', KEYS[1], 1)\" 1 {}", keys[KEYS]));
    let (replies, appended) = join!(writer.pipeline(&writes), fail_and_append);
    out.iter().filter(|_| fault == Fault::Reset).for_each(|model| model.boot(world));
    world.sleep(4 * TIMEOUT).await;
    let values = rival.pipeline(&for_each(&keys, "GET $")).await;
    let story = format!("{replies:?} and {appended:?} have left {values:?}");

    let is_in_doubt = |place: usize| replies.get(place).is_none_or(|reply| reply.starts_with("-UNKNOWN"));
    let mut are_applied = Vec::new();
    for (place, value) in values.iter().enumerate() {
        let is_done = |reply: Option<&String>| reply.is_some_and(|it| it.starts_with(':'));
        let (is_applied, is_appended) = (value.contains('1'), value.contains('+'));
        if !value.starts_with('0')
            || value.len() != 1 + usize::from(is_applied) + usize::from(is_appended)
            || is_appended != (place % 2 == 1 && is_done(appended.get(place / 2)))
            || (!is_in_doubt(place) && is_applied != is_done(replies.get(place)))
        {
            return Err(story);
        }
        // The first write may fail by itself, for its own boxes are out.
        let has_failed_alone = place == 0 && !is_done(replies.first()) && !is_in_doubt(1);
        are_applied.extend((!has_failed_alone).then_some(is_applied));
    }
    if !appended.iter().all(|reply| reply == ":2" || reply == ":3" || reply.starts_with("-UNAVAILABLE")) {
        return Err(story);
    }
    let has_waited = appended.iter().any(|reply| reply.starts_with('-'));
    if has_waited && !is_in_doubt(1) {
        return Err(format!("keys wait, though the batch has ended: {story}"));
    }
    scene.pool.count("waits", has_waited.into());
    are_applied.iter().rev().is_sorted().then_some(()).ok_or(format!("a hole: {story}"))
}

fn lose_the_decision_at_each_moment(fault: Fault) {
    let mut waits = 0;
    for after in (1..40).map(|round| ms(round) * 3 / 2) {
        let verdict = play_on_six_boxes(1, async move |scene| lose_the_decision(scene, after, fault).await);
        assert_eq!(verdict.failure, None, "after {after:?}");
        waits += verdict.counts["waits"];
    }
    assert!(waits > 0, "the test has gone blunt");
}

#[test]
fn a_batch_whose_decision_is_out_of_reach_leaves_no_hole() {
    lose_the_decision_at_each_moment(Fault::Silence);
}

#[test]
fn no_write_behind_a_batch_in_doubt_is_applied() {
    lose_the_decision_at_each_moment(Fault::Reset);
}

#[test]
fn a_batch_leaves_no_hole_though_its_gateway_is_gone_too() {
    lose_the_decision_at_each_moment(Fault::Crash);
}

/// All boxes run. One gateway sends batch after batch, and the other, which only reads, cannot reach their decisions.
#[test]
fn a_gateway_that_is_cut_off_drops_no_write_of_another_and_still_reads() {
    let verdict = play_on_six_boxes(1, async |scene: Scene| {
        let Pool { world, network, .. } = &*scene.pool;
        let (out, others) = two_boxes_and_keys_elsewhere(&scene.pool, FIRST);
        let keys = [vec![FIRST.into()], others].concat();
        let [mut writer, mut reader] = [0, 1].map(|thread| scene.connect_with(thread, BUFFER_BYTES));
        writer.pipeline(&for_each(&keys, "INCR $")).await;
        let (gateway, until) = (scene.threads.borrow()[1].process.clone(), world.now() + 20 * TIMEOUT);
        out.iter().for_each(|model| network.cut(Some(gateway.clone()), Some(model.process()), until));
        world.sleep(TIMEOUT).await;
        let (acknowledged, is_over) = (Cell::new(1), Cell::new(false));
        let write = async {
            while !is_over.get() {
                let replies = writer.pipeline(&for_each(&keys, "INCR $")).await;
                acknowledged.update(|count| count + 1);
                if replies != vec![format!(":{}", acknowledged.get()); keys.len()] {
                    return Err(format!("pipeline {} is answered {replies:?}", acknowledged.get()));
                }
            }
            Ok(())
        };
        let read = async {
            let mut outcome = Ok(());
            for key in keys[1..].iter().cycle().take(200) {
                world.sleep(world.dice.any_scale(ms(40))).await;
                let (least, began) = (acknowledged.get(), world.now());
                let reply = reader.pipeline(&[format!("GET {key}")]).await;
                let took = world.now() - began;
                if !reply[0].parse().is_ok_and(|count: u64| count >= least) || took > ms(120) {
                    outcome = outcome.and(Err(format!("after {least} pipelines: {reply:?} in {took:?}")));
                }
            }
            is_over.set(true);
            outcome
        };
        let (written, read) = join!(write, read);
        written.and(read)
    });
    assert_eq!(verdict.failure, None);
}
